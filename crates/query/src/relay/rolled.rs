//! Reads a rollup for what it covers, and the stripes for the rest.

use std::collections::BTreeMap;

use catalog::View;
use layout::GroupId;

use super::{Relay, Wanted};
use crate::error::Failure;
use crate::merge::Gathered;
use crate::rollups::Cover;

impl Relay<'_> {
    /// If a rollup cannot be read, it begins again without that one.
    pub(super) async fn read(&self, view: &View, wanted: &[Wanted]) -> Result<Gathered, Failure> {
        let mut unreadable = Vec::new();
        while let Some(cover) = Cover::best(self, view, wanted, &unreadable) {
            let known = unreadable.len();
            let read = async { cover.read(self).await.inspect_err(|_| unreadable.push(cover.rollup())) };
            match tokio::try_join!(read, self.scan(view, rest(wanted, &cover))) {
                Ok((mut gathered, rest)) => return gathered.add(rest, self.node).await.map(|()| gathered),
                Err(failure) if failure.ends_the_query() || unreadable.len() == known => return Err(failure),
                Err(_) => {}
            }
        }
        self.scan(view, wanted.to_vec()).await
    }
}

/// What `cover` leaves to the stripes.
fn rest(wanted: &[Wanted], cover: &Cover) -> Vec<Wanted> {
    let mut by_group: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
    for stripe in wanted.iter().filter_map(|stripe| cover.rest_of(stripe)) {
        by_group.entry(stripe.group).or_default().push(stripe);
    }
    by_group.values_mut().for_each(|stripes| Wanted::leave_few_to_tasks(stripes));
    by_group.into_values().flatten().collect()
}
