//! Makes sure that every stripe of a round has ten fragments within reach.
//!
//! Holders and rollups can answer for a stripe that has fewer, but the query must then fail. So each member is asked
//! whether it has its fragments, in one short message for all its groups. Ten of a group saying yes settles it. Only
//! otherwise are they asked which ones they lack.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::View;
use code::{DATA, PARITY};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::GroupId;
use net::PeerId;
use rebuild::Encoded;
use tokio::time::Instant;

use super::{Relay, Sought, Wanted};
use crate::error::{Failure, LostRange};
use crate::merge::Gathered;
use crate::protocol::{Aim, Census, StripeList};

/// How long the members that have not answered are waited for, before all are asked in full.
const PATIENCE: Duration = Duration::from_millis(500);

/// A peer whose link is full says every tick that it is alive.
const HEARD_WITHIN: Duration = host::TICK.saturating_mul(2);

/// What a group's members have said so far.
#[derive(Default)]
struct Count {
    yes: usize,
    no: usize,
    answered: Vec<PeerId>,
}

impl Count {
    fn is_settled(&self) -> bool {
        self.yes >= DATA || self.no > PARITY
    }
}

/// The calls to members, each of which gives what its member was asked, and the groups that it has.
pub(super) type Asked<'a> = FuturesUnordered<BoxFuture<'a, (PeerId, Vec<Encoded<StripeList>>, Vec<GroupId>)>>;

impl<'a> Relay<'a> {
    /// The ranges of the stripes that have too few fragments.
    pub(super) async fn census(
        &self,
        view: &View,
        sought: &Sought<'_>,
        asked: &mut Asked<'a>,
    ) -> Result<Vec<LostRange>, Failure> {
        let mut lost = Vec::new();
        for wave in sought.waves() {
            // Late answers to the last wave say nothing of this one.
            asked.clear();
            lost.extend(self.census_of_wave(view, &wave, asked).await?);
            lost = LostRange::coalesce(lost);
        }
        Ok(lost)
    }

    pub(super) async fn census_of_wave(
        &self,
        view: &View,
        wanted: &[Wanted],
        asked: &mut Asked<'a>,
    ) -> Result<Vec<LostRange>, Failure> {
        let mut by_group: BTreeMap<GroupId, Vec<&Wanted>> = BTreeMap::new();
        for stripe in wanted {
            by_group.entry(stripe.group).or_default().push(stripe);
        }
        let group = |id| view.group(id).expect("a stripe's group is in the same view");
        let mut by_member: BTreeMap<PeerId, Vec<Encoded<StripeList>>> = BTreeMap::new();
        for (&id, stripes) in &by_group {
            let snapshot = stripes.iter().map(|stripe| stripe.since).max().unwrap_or_default();
            let list =
                Encoded::new(StripeList::new(id, snapshot, stripes.iter().map(|stripe| stripe.name.id)));
            group(id).members.iter().for_each(|&peer| by_member.entry(peer).or_default().push(list.clone()));
        }
        let mut counts: BTreeMap<_, _> = by_group.keys().map(|&id| (id, Count::default())).collect();
        self.node.net.within(PATIENCE, self.count(by_member, &mut counts, asked)).await;

        let trusted = |id| {
            let awaited = group(id).members.into_iter().filter(|peer| !counts[&id].answered.contains(peer));
            awaited.filter(|&peer| self.round.aim == Aim::SecondOpinion && self.has_just_heard(peer)).count()
        };
        let doubtful = by_group.into_iter().filter(|&(id, _)| counts[&id].yes + trusted(id) < DATA);
        let ask_in_full = |(id, stripes): (_, Vec<&Wanted>)| {
            self.sum(group(id), stripes.into_iter().cloned().collect(), None, 0)
        };
        Ok(Gathered::all(doubtful.map(ask_in_full).collect(), self.node).await?.lost)
    }

    fn has_just_heard(&self, peer: PeerId) -> bool {
        self.node
            .net
            .estimate(peer)
            .heard
            .is_some_and(|heard| Instant::from_std(heard).elapsed() < HEARD_WITHIN)
    }

    async fn count(
        &self,
        by_member: BTreeMap<PeerId, Vec<Encoded<StripeList>>>,
        counts: &mut BTreeMap<GroupId, Count>,
        replies: &mut Asked<'a>,
    ) {
        let (net, table) = (&self.node.net, self.table.id);
        let ask = |(peer, lists): (PeerId, Vec<Encoded<StripeList>>)| async move {
            let census = Census { table, lists: lists.clone() };
            let reply = net.call(peer, census).await;
            (peer, lists, reply.ok().and_then(Result::ok).unwrap_or_default())
        };
        replies.extend(by_member.into_iter().map(ask).map(FutureExt::boxed));
        while !counts.values().all(Count::is_settled)
            && let Some((peer, lists, held)) = replies.next().await
        {
            for list in lists {
                let count = counts.entry(list.group).or_default();
                count.answered.push(peer);
                if held.contains(&list.group) { count.yes += 1 } else { count.no += 1 }
            }
        }
    }
}
