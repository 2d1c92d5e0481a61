//! Reads a rollup for what it covers, and the stripes for the rest.
//!
//! One home keeps a rollup for the whole cell, so reading it says nothing of the other groups. Yet no answer may be given
//! for stripes that have fewer than ten members within reach. So each group must show ten, whichever those are.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Group, View};
use code::DATA;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::GroupId;
use tokio::time::timeout;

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
                checks.push(self.check_reach(group, stripes));
            }
        }
        let (mut gathered, checked) =
            tokio::try_join!(self.scan(view, rest), Gathered::all(checks, self.node))?;
        gathered.lost.extend(checked.lost);
        Ok(gathered)
    }

    /// Finds the ranges of `stripes` that are lost. Members are asked what they hold only if ten do not answer a ping.
    async fn check_reach(&self, group: &Group, stripes: &[&Wanted]) -> Result<Gathered, Failure> {
        let (net, began) = (&self.node.net, self.began.into_std());
        let answers = |&peer| async move {
            let is_heard = || net.estimate(peer).heard.is_some_and(|heard| heard >= began);
            if !is_heard() {
                net.ping(peer, Duration::ZERO);
                net.answered(peer).await;
            }
            is_heard()
        };
        let answers: FuturesUnordered<_> = group.members.iter().map(answers).collect();
        let ten = answers.filter(|&is_heard| std::future::ready(is_heard)).take(DATA).count();
        if timeout(net.timeout(), ten).await == Ok(DATA) {
            return Ok(Gathered::default());
        }
        self.sum(group, stripes.iter().copied().cloned().collect(), None, 0).await
    }
}
