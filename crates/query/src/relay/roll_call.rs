//! Finds the members that answer this relay, and cannot reach each other.
//!
//! A lead would find a broken link by itself, but in a second for every step, and the next lead anew. Those seconds add up.
//! So when a round has stalled, the members of the groups that it waits for are asked whom they hear, and the round does
//! without the fewest that account for all broken links. See journal/roll-call.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flow::STRAGGLERS;
use flow::timing::STALL;
use futures::future::join_all;
use layout::{DATA, GroupId};
use net::{Net, PeerId};
use parking_lot::Mutex;
use rebuild::Scan;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// A group is asked no more often.
const EVERY: Duration = Duration::from_secs(2);

/// Those of one round. They end when this is dropped.
#[derive(Default)]
pub(super) struct RollCalls {
    /// The groups that have been asked lately, with their members that are cut off.
    found: Arc<Mutex<BTreeMap<GroupId, Vec<PeerId>>>>,
    calls: JoinSet<()>,
}

impl RollCalls {
    /// For how long no reply must have counted, in a round that has so much `work` for a peer.
    pub fn stall(net: &Net, work: Duration) -> Duration {
        net.usual().sure_after(STALL / 2) + work * 2
    }

    /// Asks the few groups that most of the `open` tasks belong to, since each costs 182 pings. One that has a member cut
    /// off is asked until it has none.
    pub fn ask<'s>(&mut self, net: &Net, open: impl Iterator<Item = &'s Scan>) {
        while self.calls.try_join_next().is_some() {}
        let (mut found, mut awaited) = (self.found.lock(), BTreeMap::new());
        for scan in open.filter(|scan| !found.contains_key(&scan.group)) {
            awaited.entry(scan.group).or_insert((0, scan)).0 += 1;
        }
        let mut awaited = Vec::from_iter(awaited.into_values());
        awaited.sort_by_key(|&(tasks, _)| Reverse(tasks));
        for (_, &Scan { group, members, .. }) in awaited.into_iter().take(STRAGGLERS) {
            found.insert(group, Vec::new());
            let (net, found) = (net.clone(), self.found.clone());
            self.calls.spawn(async move {
                loop {
                    let cut_off = to_do_without(whom_they_hear(&net, &members).await);
                    let is_whole = cut_off.is_empty();
                    found.lock().insert(group, cut_off);
                    sleep(net.stretched(EVERY)).await;
                    if is_whole {
                        return drop(found.lock().remove(&group));
                    }
                }
            });
        }
    }

    pub fn cut_off(&self) -> BTreeSet<PeerId> {
        self.found.lock().values().flatten().copied().collect()
    }
}

/// Of the members that answer.
async fn whom_they_hear(net: &Net, members: &[PeerId]) -> BTreeMap<PeerId, Vec<PeerId>> {
    let ask = async |&member| {
        tokio::select! {
            biased;
            heard = net.heard_by(member, members) => Some((member, heard?)),
            () = net.stays_silent(member, STALL / 2) => None,
        }
    };
    join_all(members.iter().map(ask)).await.into_iter().flatten().collect()
}

/// Those with the most broken links, until none is broken or only ten members are left. Both ends must say that a link is
/// broken: a member that was held up for a moment has heard the others.
fn to_do_without(mut heard: BTreeMap<PeerId, Vec<PeerId>>) -> Vec<PeerId> {
    let mut cut_off = Vec::new();
    while heard.len() > DATA {
        let broken = |a: &PeerId| {
            heard.keys().filter(|&b| a != b && !heard[a].contains(b) && !heard[b].contains(a)).count()
        };
        let Some(&worst) = heard.keys().filter(|it| broken(it) > 0).max_by_key(|it| broken(it)) else {
            break;
        };
        heard.remove(&worst);
        cut_off.push(worst);
    }
    cut_off
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first `answering` of 14 members say whom they hear.
    fn found(answering: u32, is_unheard: impl Fn(u32, u32) -> bool) -> BTreeSet<u32> {
        let heard_by = |a| (0..answering).filter(|&b| !is_unheard(a, b)).map(PeerId).collect();
        to_do_without((0..answering).map(|a| (PeerId(a), heard_by(a))).collect())
            .iter()
            .map(|it| it.0)
            .collect()
    }

    #[test]
    fn the_members_that_account_for_the_broken_links_are_done_without() {
        let only_the_relay = |a: u32, b: u32| a != b && a.min(b) > 0 && a.min(b) <= 4;
        assert_eq!(found(14, only_the_relay), [1, 2, 3, 4].into());
        assert_eq!(found(14, |a, b| a.min(b) == 2 && a.max(b) > 10), [2].into());
        assert_eq!(found(14, |a, b| a + b == 1).len(), 1);
    }

    #[test]
    fn neither_a_pause_nor_a_silent_member_is_a_broken_link_and_ten_always_stay() {
        assert_eq!(found(14, |_, b| b == 5), [].into());
        assert_eq!(found(11, |_, _| false), [].into());
        assert_eq!(found(12, |_, _| true).len(), 2);
    }
}
