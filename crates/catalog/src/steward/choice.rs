//! Which peers should be the voters: 13 that answer, in as many failure domains as there are, and spread over the zones.
//!
//! A voter is replaced only by a learner that has caught up, and in one joint change, so that there are never
//! fewer than 13. Sound voters are replaced too, in `turns`. Nothing here does I/O: `chores` takes the steps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use consensus::VOTERS;
use net::PeerId;
use records::{Common, PeerInfo};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The least time that a learner is given to answer.
const ENLIST_LIMIT: Duration = Duration::from_secs(5);
/// A member silent for longer is not given a vote or the lead.
pub(super) const PRESENT: Duration = Duration::from_secs(1);
/// In a larger cluster, each look weighs about so many peers, drawn anew. Commits wait meanwhile.
const MOST_WEIGHED: usize = 256;

/// The leader's knowledge of one member.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub votes: bool,
    /// It counts from the start of the term, so a dead member is not silent then.
    pub silent_for: Duration,
    pub has_answered: bool,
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
    /// Empty, unless it is time to hand a vote on. Then the voters, those who have served longest first.
    pub in_turn: Vec<PeerId>,
    /// The order in which to try peers that are otherwise equal.
    pub lot: u64,
}

/// What speaks against a voter: how many others share its failure domain, how many too many share its zone, and then that it
/// is full or slow. So a vote never leaves a working peer for a domain that has more of them.
type Drawback = (usize, usize, bool);

impl Situation<'_> {
    fn voters(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.members.iter().filter(|(_, member)| member.votes).map(|(&peer, _)| peer)
    }

    fn info(&self, peer: PeerId) -> Option<&PeerInfo> {
        self.common.peers.get(&peer).map(|peer| &**peer)
    }

    /// Whoever takes its place is better.
    fn must_go(&self, peer: PeerId) -> bool {
        self.members[&peer].silent_for > self.grace
            || self.info(peer).is_none_or(|it| it.draining || it.stopping)
    }

    pub fn next_step(&self, may_try: impl Fn(&PeerInfo) -> bool) -> Option<Step> {
        let short = self.voters().count() < VOTERS;
        let voters: Vec<_> = self.voters().filter_map(|voter| self.info(voter)).collect();
        let others = |peer: PeerId, except: Option<PeerId>| {
            voters.iter().copied().filter(move |it| it.id != peer && Some(it.id) != except)
        };
        let geography = self.common.geography();
        let drawback = |peer: &PeerInfo, except: Option<PeerId>| -> Drawback {
            let in_zone = 1 + geography.beside(peer, others(peer.id, except));
            (
                others(peer.id, except).filter(|it| it.domain == peer.domain).count(),
                in_zone.saturating_sub(geography.fair_share(peer, VOTERS)),
                !peer.is_willing(),
            )
        };
        let going = self.voters().filter(|&it| self.must_go(it)).max_by_key(|it| self.members[it].silent_for);
        let mut flawed: Vec<_> = voters.iter().map(|voter| (drawback(voter, None), voter.id)).collect();
        flawed.retain(|&(drawback, voter)| drawback > Drawback::default() && voter != self.leader);
        flawed.sort_by_key(|&it| Reverse(it));
        let in_turn =
            self.in_turn.iter().filter(|&&it| it != self.leader && voters.iter().any(|voter| voter.id == it));
        let in_turn = Vec::from_iter(in_turn.filter_map(|&it| Some((drawback(self.info(it)?, None), it))));
        // `None` if its vote is not wanted. Otherwise whom it would replace, if anyone.
        let place_for = |peer: &PeerInfo| match going {
            _ if peer.draining => None,
            _ if short => Some(None),
            _ if peer.stopping => None,
            Some(voter) => Some(Some(voter)),
            None => {
                let is_as_good = |&&(own, it): &&(Drawback, PeerId)| drawback(peer, Some(it)) <= own;
                let worse = flawed.iter().find(|&&(worse, it)| drawback(peer, Some(it)) < worse);
                worse
                    .or_else(|| in_turn.iter().filter(|_| peer.is_eligible()).find(is_as_good))
                    .map(|&(_, it)| Some(it))
            }
        };

        if let Some((&learner, member)) = self.members.iter().find(|(_, member)| !member.votes) {
            let answers = member.silent_for <= ENLIST_LIMIT.max(self.grace);
            let Some(instead_of) = self.info(learner).and_then(place_for).filter(|_| answers) else {
                return Some(Step::Dismiss(learner));
            };
            return (member.caught_up && member.silent_for < PRESENT)
                .then_some(Step::Promote { learner, instead_of });
        }
        let is_willing = |voter| self.info(voter).is_some_and(|it| it.is_willing() && !it.stopping);
        let is_present = |it: &Member| it.has_answered && it.silent_for < PRESENT.min(self.grace);
        let is_heir = |&voter: &PeerId| is_willing(voter) && is_present(&self.members[&voter]);
        if !short
            && !is_willing(self.leader)
            && let Some(heir) = self.voters().find(is_heir)
        {
            return Some(Step::HandOver(heir));
        }
        // A turn is in no hurry, so it waits until all voters answer.
        let takes_turns = !short
            && going.is_none()
            && !in_turn.is_empty()
            && self.members.values().all(|member| member.silent_for < PRESENT);
        if takes_turns
            && self.in_turn.first() == Some(&self.leader)
            && let Some(heir) = in_turn.iter().rev().map(|&(_, voter)| voter).find(is_heir)
        {
            return Some(Step::HandOver(heir));
        }
        if !short && going.is_none() && flawed.is_empty() && !takes_turns {
            return None;
        }
        // While voters are short nobody can be marked up, so the mark is only a preference then.
        let outsiders =
            self.common.peers.values().filter(|it| (it.up || short) && !self.members.contains_key(&it.id));
        let lot = |peer: PeerId| xxh3_64_with_seed(&peer.0.to_le_bytes(), self.lot);
        let one_in = self.common.peers.len().div_ceil(MOST_WEIGHED) as u64;
        let drawn = outsiders.filter(|it| lot(it.id).is_multiple_of(one_in));
        let candidates = drawn.filter_map(|it| Some((it, place_for(it)?))).filter(|(it, _)| may_try(it));
        let beside = |peer: &PeerInfo, except| geography.beside(peer, others(peer.id, except));
        candidates
            .min_by_key(|&(it, instead_of)| {
                let turn = in_turn.iter().position(|&(_, voter)| Some(voter) == instead_of);
                (!it.up, drawback(it, instead_of), turn, beside(it, instead_of), lot(it.id))
            })
            .map(|(it, _)| Step::Enlist(it.id))
    }
}

/// Whether two of `voters` share a failure domain, though there are enough domains for each to have its own.
pub fn are_needlessly_crowded(common: &Common, voters: &[PeerId]) -> bool {
    let domains = |peers: &mut dyn Iterator<Item = &Arc<PeerInfo>>| {
        peers.map(|peer| &peer.domain).collect::<BTreeSet<_>>().len()
    };
    domains(&mut voters.iter().filter_map(|voter| common.peers.get(voter))) < voters.len()
        && domains(&mut common.peers.values().filter(|peer| peer.up && !peer.draining)) >= voters.len()
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::super::turns::Turns;
    use super::*;
    use crate::{CellId, Condition};

    /// Takes every step, from peers 0 to 12 as voters. Returns the voters' machines.
    fn settle(machine_of: impl Fn(u32) -> u32, dead: &[u32]) -> Vec<u32> {
        settle_where(machine_of, dead, |_| {})
    }

    fn settle_where(
        machine_of: impl Fn(u32) -> u32,
        dead: &[u32],
        change: impl Fn(&mut PeerInfo),
    ) -> Vec<u32> {
        let common = cluster(&machine_of, dead, change);
        let member = |peer: PeerId, votes| {
            let silent_for = Duration::from_secs(if dead.contains(&peer.0) { 60 } else { 0 });
            (peer, Member { votes, silent_for, has_answered: true, caught_up: true })
        };
        let members = (0..13).map(|id| member(PeerId(id), true)).collect();
        let mut now = Situation {
            leader: PeerId(0),
            members,
            common: &common,
            grace: PRESENT,
            in_turn: Vec::new(),
            lot: 0,
        };
        for _ in 0..30 {
            match now.next_step(|_| true) {
                None => {
                    assert!(!are_needlessly_crowded(&common, &Vec::from_iter(now.voters())));
                    return now.voters().map(|voter| machine_of(voter.0)).collect();
                }
                Some(Step::HandOver(heir)) => now.leader = heir,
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

    fn cluster(machine_of: impl Fn(u32) -> u32, dead: &[u32], change: impl Fn(&mut PeerInfo)) -> Common {
        let mut common = Common::default();
        for id in (0..70).map(PeerId) {
            let (address, domain, up) = (String::new(), machine_of(id.0).to_string(), !dead.contains(&id.0));
            let mut peer = PeerInfo {
                id,
                address,
                cell: CellId(0),
                domain,
                up,
                draining: false,
                drained: false,
                condition: Default::default(),
                program: None,
                zone: None,
                stopping: false,
            };
            change(&mut peer);
            common.peers.insert(id, Arc::new(peer));
        }
        common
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
    fn voters_spread_over_the_zones() {
        for (zones, most) in [(12, 2), (7, 2), (5, 3), (4, 4)] {
            let zone_of = |peer: u32| peer * zones / 70;
            let voters =
                settle_where(|peer| peer, &[], |it| it.zone = zone_of(it.id.0).to_string().parse().ok());
            assert_eq!(most_on_one(&Vec::from_iter(voters.into_iter().map(zone_of))), most);
        }
    }

    #[test]
    fn with_no_zones_named_no_twelfth_of_the_machines_in_a_row_has_four_voters() {
        let voters = settle(|peer| peer, &[]);
        assert!(voters.windows(4).all(|four| four[3] - four[0] >= 6), "{voters:?}");
    }

    #[test]
    fn voters_that_stop_hand_over_unless_all_peers_do() {
        let voters = |stopping| settle_where(|peer| peer, &[], |it| it.stopping = it.id.0 < stopping);
        assert!(voters(5).iter().all(|&voter| voter >= 5));
        assert_eq!(voters(70), Vec::from_iter(0..13));
    }

    #[test]
    fn full_voters_keep_their_votes_rather_than_crowd_one_machine() {
        let fill = |peer: &mut PeerInfo| {
            peer.condition = if peer.id.0 < 20 { Condition::Full } else { Condition::Sound };
            peer.draining = (1..4).contains(&peer.id.0);
        };
        let machines = settle_where(|peer| peer.min(20), &[5], fill);
        assert!(most_on_one(&machines) == 1 && machines.contains(&20), "{machines:?}");
        assert!([1, 2, 3, 5].iter().all(|gone| !machines.contains(gone)), "{machines:?}");
    }

    #[test]
    fn votes_go_round_one_at_a_time_and_stay_spread_over_the_zones() {
        let common = cluster(|peer| peer, &[], |it| it.zone = (it.id.0 % 7).to_string().parse().ok());
        let (start, turn) = (Instant::now(), Duration::from_secs(13 * 60));
        let member =
            |votes| Member { votes, silent_for: Duration::ZERO, has_answered: true, caught_up: true };
        let members = (0..13).map(|id| (PeerId(id), member(true))).collect();
        let mut now = Situation {
            leader: PeerId(0),
            members,
            common: &common,
            grace: PRESENT,
            in_turn: Vec::new(),
            lot: 0,
        };
        // What each member has seen since it was enlisted, and when that was.
        let mut seen = BTreeMap::from_iter(now.voters().map(|voter| (voter, (Turns::new(turn), start))));
        let (mut served, mut changes_of_leader) = (Vec::new(), 0);
        for second in 0..20 * turn.as_secs() {
            let time = start + Duration::from_secs(second);
            seen.values_mut().for_each(|(turns, _)| turns.observe(now.voters(), time));
            (now.in_turn, now.lot) = (seen[&now.leader].0.due(now.leader, 70, time), second);
            match now.next_step(|_| true) {
                None => {}
                Some(Step::HandOver(heir)) => (now.leader, changes_of_leader) = (heir, changes_of_leader + 1),
                Some(Step::Enlist(peer)) => {
                    now.members.insert(peer, member(false));
                    seen.insert(peer, (Turns::new(turn), time));
                }
                Some(Step::Promote { learner, instead_of: Some(leaving) }) => {
                    now.members.remove(&leaving);
                    now.members.insert(learner, member(true));
                    served.push((leaving, time - seen.remove(&leaving).unwrap().1));
                }
                other => panic!("{other:?} was not called for"),
            }
            assert!(most_on_one(&Vec::from_iter(now.voters().map(|voter| voter.0 % 7))) <= 2);
        }
        assert!(
            (240..=260).contains(&served.len()) && changes_of_leader <= 20,
            "{served:?} {changes_of_leader}"
        );
        assert!(served.iter().all(|&(_, time)| time < turn * 21 / 10), "{served:?}");
        assert!(BTreeSet::from_iter(served.iter().map(|&(peer, _)| peer)).len() > 60);

        now.members.retain(|_, member| member.votes);
        now.in_turn = now.voters().collect();
        assert!(now.next_step(|_| true).is_some());
        now.grace = Duration::MAX;
        now.members.values_mut().next().unwrap().silent_for = PRESENT;
        assert_eq!(now.next_step(|_| true), None);
    }

    #[test]
    fn a_dead_voter_is_replaced_even_from_a_machine_that_has_one() {
        let machines = settle(|peer| peer % 13, &[4, 17, 30, 43, 56, 69]);
        assert!(machines.len() == 13 && !machines.contains(&4));
    }
}
