//! Makes sure that every stripe of a round has ten fragments within reach.
//!
//! Holders and rollups can answer for a stripe that has fewer, but the query must then fail. So each member is asked
//! whether it has its fragments, in one short message for all its groups. Ten of a group saying yes settles it. Only
//! otherwise are they asked which ones they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{Group, View};
use code::{DATA, PARITY};
use futures::future::{BoxFuture, OptionFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::GroupId;
use net::PeerId;
use rebuild::Encoded;
use tokio::time::Instant;

use super::sought::Lists;
use super::{Relay, Sought, Wanted};
use crate::error::{Failure, LostRange};
use crate::member::head::Canvass;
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

type Canvassed<'a> = Shared<BoxFuture<'a, Arc<BTreeMap<PeerId, Vec<GroupId>>>>>;

impl<'a> Relay<'a> {
    /// The ranges of the stripes that have too few fragments.
    pub(super) async fn census(
        &self,
        view: &View,
        sought: &Sought,
        asked: &mut Asked<'a>,
    ) -> Result<Vec<LostRange>, Failure> {
        let (doubtful, mut lost) = (self.doubtful(view, &sought.lists, asked).await, Vec::new());
        if !doubtful.is_empty() {
            for wave in sought.waves() {
                lost.extend(self.ask_in_full(view, &wave, &doubtful).await?);
                lost = LostRange::coalesce(lost);
            }
        }
        Ok(lost)
    }

    pub(super) async fn census_of_wave(
        &self,
        view: &View,
        wave: &[Wanted],
    ) -> Result<Vec<LostRange>, Failure> {
        let mut lists = Lists::default();
        wave.iter().for_each(|stripe| lists.add(stripe));
        let doubtful = self.doubtful(view, &lists.finish(), &mut Asked::new()).await;
        self.ask_in_full(view, wave, &doubtful).await
    }

    /// The groups of which ten members have not said that they have all.
    async fn doubtful(
        &self,
        view: &View,
        lists: &[Encoded<StripeList>],
        asked: &mut Asked<'a>,
    ) -> BTreeSet<GroupId> {
        let mut by_member: BTreeMap<PeerId, Vec<Encoded<StripeList>>> = BTreeMap::new();
        for list in lists {
            for peer in group(view, list.group).members {
                by_member.entry(peer).or_default().push(list.clone());
            }
        }
        let mut counts: BTreeMap<_, _> = lists.iter().map(|list| (list.group, Count::default())).collect();
        self.node.net.within(PATIENCE, self.count(by_member, &mut counts, asked)).await;

        let trusted = |id| {
            let awaited =
                group(view, id).members.into_iter().filter(|peer| !counts[&id].answered.contains(peer));
            awaited.filter(|&peer| self.round.aim == Aim::SecondOpinion && self.has_just_heard(peer)).count()
        };
        counts.iter().filter(|&(&id, count)| count.yes + trusted(id) < DATA).map(|(&id, _)| id).collect()
    }

    async fn ask_in_full(
        &self,
        view: &View,
        wave: &[Wanted],
        groups: &BTreeSet<GroupId>,
    ) -> Result<Vec<LostRange>, Failure> {
        let mut by_group: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
        for stripe in wave.iter().filter(|stripe| groups.contains(&stripe.group)) {
            by_group.entry(stripe.group).or_default().push(stripe.clone());
        }
        let sums = by_group.into_iter().map(|(id, stripes)| self.sum(group(view, id), stripes, None, 0));
        Ok(Gathered::all(sums.collect(), self.node).await?.lost)
    }

    fn has_just_heard(&self, peer: PeerId) -> bool {
        self.node
            .net
            .estimate(peer)
            .heard
            .is_some_and(|heard| Instant::from_std(heard).elapsed() < HEARD_WITHIN)
    }

    /// For each head, what the members of its branch tell it. Those that it does not bring word of are asked directly.
    fn canvasses(
        &self,
        by_member: &BTreeMap<PeerId, Vec<Encoded<StripeList>>>,
    ) -> BTreeMap<PeerId, Canvassed<'a>> {
        let (net, altered, mut by_head) =
            (&self.node.net, self.table.schema.altered(), BTreeMap::<_, Vec<_>>::new());
        for (&peer, lists) in by_member {
            if let Some(head) = self.branches().head_of(peer) {
                by_head
                    .entry(head)
                    .or_default()
                    .push((peer, Census { table: self.table.id, lists: lists.clone() }));
            }
        }
        let canvass = |head, members| async move {
            tokio::select! {
                biased;
                held = net.call(head, Canvass { altered, members }) => Arc::new(held.ok().and_then(Result::ok).unwrap_or_default()),
                () = net.stalled(head) => Arc::default(),
            }
        };
        by_head.into_iter().map(|(head, members)| (head, canvass(head, members).boxed().shared())).collect()
    }

    async fn count(
        &self,
        by_member: BTreeMap<PeerId, Vec<Encoded<StripeList>>>,
        counts: &mut BTreeMap<GroupId, Count>,
        replies: &mut Asked<'a>,
    ) {
        let (net, table) = (&self.node.net, self.table.id);
        let canvasses = self.canvasses(&by_member);
        let ask = |(peer, lists): (PeerId, Vec<Encoded<StripeList>>)| {
            let canvass = self.branches().head_of(peer).map(|head| canvasses[&head].clone());
            async move {
                if let Some(held) = OptionFuture::from(canvass).await.and_then(|it| it.get(&peer).cloned()) {
                    return (peer, lists, held);
                }
                let reply = net.call(peer, Census { table, lists: lists.clone() }).await;
                (peer, lists, reply.ok().and_then(Result::ok).unwrap_or_default())
            }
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

fn group(view: &View, id: GroupId) -> &Group {
    view.group(id).expect("a stripe's group is in the same view")
}
