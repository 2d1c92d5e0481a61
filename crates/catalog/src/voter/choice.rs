//! Which peers should be the voters: 13 that answer, in as many failure domains as there are.
//!
//! A voter is replaced only by a learner that has caught up, and in one joint change, so that there are never
//! fewer than 13. Nothing here does I/O: `steward` takes the steps.

use std::collections::BTreeMap;
use std::time::Duration;

use net::PeerId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::VOTERS;
use crate::view::Common;

/// The least time that a learner is given to answer.
const ENLIST_LIMIT: Duration = Duration::from_secs(5);
/// A member silent for longer is not given a vote or the lead.
pub(super) const PRESENT: Duration = Duration::from_secs(1);

/// The leader's knowledge of one member.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub votes: bool,
    pub silent_for: Duration,
    pub caught_up: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Enlist(PeerId),
    Dismiss(PeerId),
    Promote { learner: PeerId, instead_of: Option<PeerId> },
    HandOver(PeerId),
}

pub(super) struct Situation<'a> {
    pub leader: PeerId,
    pub members: BTreeMap<PeerId, Member>,
    pub common: &'a Common,
    pub grace: Duration,
    /// The order in which to try peers that are otherwise equal.
    pub lot: u64,
}

impl Situation<'_> {
    fn voters(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.members.iter().filter(|(_, member)| member.votes).map(|(&peer, _)| peer)
    }

    /// How many voters other than `peer` and `except` share its failure domain.
    fn neighbours(&self, peer: PeerId, except: Option<PeerId>) -> usize {
        let domain = |peer| self.common.peers.get(&peer).map(|peer| &peer.domain);
        self.voters().filter(|&it| it != peer && Some(it) != except && domain(it) == domain(peer)).count()
    }

    fn is_unfit(&self, peer: PeerId) -> bool {
        self.members[&peer].silent_for > self.grace
            || self.common.peers.get(&peer).is_none_or(|it| !it.is_willing())
    }

    pub fn next_step(&self, reachable: impl Fn(PeerId) -> bool) -> Option<Step> {
        let short = self.voters().count() < VOTERS;
        let unfit =
            self.voters().filter(|&it| self.is_unfit(it)).max_by_key(|it| self.members[it].silent_for);
        let others = || self.voters().filter(|&voter| voter != self.leader);
        let crowded =
            others().max_by_key(|&it| self.neighbours(it, None)).filter(|&it| self.neighbours(it, None) > 0);
        let leaving = unfit.or(crowded).filter(|_| !short);
        let helps = |peer| {
            let spreads = |leaving| self.neighbours(peer, Some(leaving)) < self.neighbours(leaving, None);
            short || unfit.is_some() || leaving.is_some_and(spreads)
        };

        if let Some((&learner, member)) = self.members.iter().find(|(_, member)| !member.votes) {
            if !helps(learner) || member.silent_for > ENLIST_LIMIT.max(self.grace) {
                return Some(Step::Dismiss(learner));
            }
            return (member.caught_up && member.silent_for < PRESENT)
                .then_some(Step::Promote { learner, instead_of: leaving });
        }
        if leaving == Some(self.leader)
            && let Some(heir) =
                others().find(|&it| !self.is_unfit(it) && self.members[&it].silent_for < PRESENT)
        {
            return Some(Step::HandOver(heir));
        }
        if !short && leaving.is_none() {
            return None;
        }
        let candidates =
            self.common.peers.values().filter(|it| it.is_willing() && !self.members.contains_key(&it.id));
        // While voters are short nobody can be marked up, so the mark is only a preference then.
        let candidates = candidates.filter(|it| (it.up || short) && helps(it.id) && reachable(it.id));
        let lot = |peer: PeerId| xxh3_64_with_seed(&peer.0.to_le_bytes(), self.lot);
        candidates
            .min_by_key(|it| (!it.up, self.neighbours(it.id, leaving), lot(it.id)))
            .map(|it| Step::Enlist(it.id))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{CellId, PeerInfo};

    /// Takes every step, from peers 0 to 12 as voters. Returns the voters' machines.
    fn settle(machine_of: impl Fn(u32) -> u32, dead: &[u32]) -> Vec<u32> {
        let mut common = Common::default();
        for id in (0..70).map(PeerId) {
            let (address, domain, up) = (String::new(), machine_of(id.0).to_string(), !dead.contains(&id.0));
            let peer = PeerInfo {
                id,
                address,
                cell: CellId(0),
                domain,
                up,
                draining: false,
                condition: Default::default(),
            };
            common.peers.insert(id, Arc::new(peer));
        }
        let member = |peer: PeerId, votes| {
            let silent_for = Duration::from_secs(if dead.contains(&peer.0) { 60 } else { 0 });
            (peer, Member { votes, silent_for, caught_up: true })
        };
        let members = (0..13).map(|id| member(PeerId(id), true)).collect();
        let mut now = Situation { leader: PeerId(0), members, common: &common, grace: PRESENT, lot: 0 };
        for _ in 0..30 {
            match now.next_step(|_| true) {
                None => return now.voters().map(|voter| machine_of(voter.0)).collect(),
                Some(Step::Enlist(peer)) => now.members.extend([member(peer, false)]),
                Some(Step::Promote { learner, instead_of: Some(leaving) }) => {
                    now.members.remove(&leaving);
                    now.members.extend([member(learner, true)]);
                }
                other => panic!("{other:?} was not called for"),
            }
        }
        panic!("the voters never settle");
    }

    fn most_on_one(machines: &[u32]) -> usize {
        machines
            .iter()
            .map(|machine| machines.iter().filter(|other| *other == machine).count())
            .max()
            .unwrap()
    }

    #[test]
    fn voters_spread_as_far_as_the_machines_allow_and_then_stay() {
        assert_eq!(most_on_one(&settle(|peer| peer / 5, &[])), 1);
        assert_eq!(most_on_one(&settle(|peer| peer / 24, &[])), 5);
        assert_eq!(most_on_one(&settle(|_| 0, &[])), 13);
    }

    #[test]
    fn a_dead_voter_is_replaced_even_from_a_machine_that_has_one() {
        let machines = settle(|peer| peer % 13, &[4, 17, 30, 43, 56, 69]);
        assert!(machines.len() == 13 && !machines.contains(&4));
    }
}
