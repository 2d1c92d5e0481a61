//! Reads a rollup for what it covers, and the stripes for the rest.
//!
//! One home keeps a rollup for the whole cell, so reading it says nothing of the other groups. Yet no answer may be given
//! for stripes that have fewer than ten fragments within reach. So ten members of each group must say that they hold them.

use std::collections::BTreeMap;

use catalog::View;
use futures::stream::FuturesUnordered;
use layout::GroupId;

use super::{Relay, Wanted};
use crate::error::Failure;
use crate::merge::Gathered;
use crate::rollups::Cover;

impl Relay<'_> {
    /// If a rollup cannot be read, it begins again without that one.
    pub(super) async fn read(&self, view: &View, wanted: Vec<Wanted>) -> Result<Gathered, Failure> {
        let mut unreadable = Vec::new();
        while let Some(cover) = Cover::best(self, view, &wanted, &unreadable) {
            let known = unreadable.len();
            let read = async { cover.read(self).await.inspect_err(|_| unreadable.push(cover.rollup())) };
            match tokio::try_join!(read, self.read_rest(view, &wanted, &cover)) {
                Ok((mut gathered, rest)) => return gathered.add(rest, self.node).await.map(|()| gathered),
                Err(failure) if failure.ends_the_query() || unreadable.len() == known => return Err(failure),
                Err(_) => {}
            }
        }
        self.scan(view, wanted).await
    }

    async fn read_rest(
        &self,
        view: &View,
        wanted: &[Wanted],
        cover: &Cover<'_>,
    ) -> Result<Gathered, Failure> {
        let mut by_group: BTreeMap<GroupId, Vec<&Wanted>> = BTreeMap::new();
        for stripe in wanted {
            by_group
                .entry(view.stripe(stripe.name.id).ok_or(Failure::Dropped)?.group)
                .or_default()
                .push(stripe);
        }
        let (mut rest, checks) = (Vec::new(), FuturesUnordered::new());
        for (&group, stripes) in &by_group {
            let first = rest.len();
            rest.extend(stripes.iter().filter_map(|stripe| cover.rest_of(stripe)));
            Wanted::leave_few_to_tasks(&mut rest[first..]);
            if group != cover.keeper() && rest.len() - first < stripes.len() && !self.round.is_repeat {
                let group = view.group(group).expect("a stripe's group is in the same view");
                checks.push(self.sum(group, stripes.iter().copied().cloned().collect(), None, 0));
            }
        }
        let (mut gathered, checked) =
            tokio::try_join!(self.scan(view, rest), Gathered::all(checks, self.node))?;
        gathered.lost.extend(checked.lost);
        Ok(gathered)
    }
}
