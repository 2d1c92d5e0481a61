//! Whole searches with three to five voters, random walks with up to 13, and the bugs that they must catch.

use layout::log::LOSSES;
use stateright::{Checker, HasDiscoveries, Model};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Action, Bug, Peers, Rejoining};
use crate::VOTERS;
use crate::raft::quorum::quorum;

/// The real rule for one loss in place of four. Most bugs show only when a second disk goes bad after the first has
/// rejoined. For two restarts the roles are dealt in advance, or the search would have over 100 million states: a leader,
/// two voters that restart and a candidate.
const FOUR: Rejoining = Rejoining {
    voters: 4,
    quorum: 3,
    bad_disks: 1,
    spared: false,
    led: true,
    proposed: true,
    candidates: 0b1000,
    campaigns: Some(1),
    terms: u8::MAX,
    entries: 3,
    restarting: 0b0110,
    restarts: 2,
    bug: None,
};

/// The leader is among those who restart, and either of the other two stands.
const FOUR_WITH_LEADER: Rejoining = Rejoining { candidates: 0b1100, restarting: 0b0011, ..FOUR };

/// Nobody leads at first. Anyone may restart, and anyone may stand, as often as two terms allow.
const FOUR_IN_ANY_ROLES: Rejoining = Rejoining {
    led: false,
    proposed: false,
    candidates: Peers::MAX,
    campaigns: None,
    terms: 2,
    restarting: Peers::MAX,
    restarts: 1,
    ..FOUR
};

/// Any roles with two restarts. Two of three share a sound disk with any commit only if bad disks are kept out of a survey.
const THREE: Rejoining = Rejoining { voters: 3, quorum: 2, spared: true, restarts: 2, ..FOUR_IN_ANY_ROLES };

/// A harder test of the fence alone. With a bare majority a single forgotten vote can do harm, which brings the fence's
/// margin within reach of a search. In return only sound disks count in a survey.
const FIVE: Rejoining = Rejoining {
    voters: 5,
    bad_disks: 2,
    spared: true,
    proposed: false,
    candidates: 0b11000,
    campaigns: Some(2),
    restarting: 0b00010,
    restarts: 1,
    ..FOUR
};

fn search(model: Rejoining) {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn loses_a_commit(model: Rejoining) -> bool {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
    checker.threads(2).spawn_dfs().join().discovery("commits stay").is_some()
}

#[test]
fn four_voters_never_lose_a_commit() {
    search(FOUR);
}

#[test]
fn nor_when_the_leader_restarts() {
    search(FOUR_WITH_LEADER);
}

#[test]
fn nor_whoever_stands_and_restarts() {
    search(FOUR_IN_ANY_ROLES);
}

#[test]
fn three_voters_never_lose_a_commit() {
    search(THREE);
}

#[test]
fn a_bare_majority_or_one_more_bad_disk_loses_a_commit() {
    assert!(loses_a_commit(Rejoining { voters: 3, quorum: 2, candidates: 0b100, ..FOUR }));
    assert!(loses_a_commit(Rejoining { spared: false, ..THREE }));
    assert!(loses_a_commit(Rejoining { bad_disks: 2, ..FOUR }));
}

#[test]
fn five_voters_never_lose_a_commit() {
    search(FIVE);
}

#[test]
fn the_searches_catch_each_planted_bug() {
    use Bug::*;
    let three = [JustResumes, SkipsBarrier, ForgetsVote].map(|bug| (THREE, bug));
    let four = [JustResumes, ForgetsVote, SurveysTooFew, SkipsFence].map(|bug| (FOUR, bug));
    let five = [SkipsFence, FencesOneTermHigher].map(|bug| (FIVE, bug));
    let barrier = (Rejoining { campaigns: Some(2), ..FOUR_WITH_LEADER }, SkipsBarrier);
    for (model, bug) in three.into_iter().chain(four).chain(five).chain([barrier]) {
        assert!(loses_a_commit(Rejoining { bug: Some(bug), ..model }), "{bug:?} went unnoticed in {model:?}");
    }
}

/// It takes four campaigns, which is beyond a whole search.
#[test]
fn a_candidate_cannot_climb_over_the_fence_unheard() {
    use Action::*;
    let script: [&[Action]; 4] = [
        // Peer 4 reaches term 4, and only peer 1 knows, who then forgets its vote.
        &[Campaign(4), Campaign(4), Campaign(4), Call(4, 1), Restart(1, Some(1))],
        // Peer 1 comes back behind a fence at term 3.
        &[Call(1, 0), Call(1, 2), Call(1, 3), Fence(1), Call(1, 0), Call(1, 2), Call(1, 3), Copy(1, 3)],
        // It helps peer 0 to commit in term 4.
        &[Campaign(0), Call(0, 1), Call(0, 2), Win(0), Call(0, 1), Call(0, 2)],
        // Peer 4 wins with the forgotten vote.
        &[Call(4, 3), Win(4), Call(4, 1), Call(4, 3)],
    ];
    let play = |bug| {
        let model = Rejoining { campaigns: Some(4), candidates: Peers::MAX, bug, ..FIVE };
        script.concat().into_iter().try_fold(model.init_states().remove(0), |world, action| {
            let mut steps = model.next_steps(&world).into_iter();
            steps.find(|&(offered, _)| offered == action).map(|(_, next)| next).ok_or(action)
        })
    };
    assert!(play(Some(Bug::PreVoteLeavesNoTerm)).unwrap().overwritten);
    assert_eq!(play(None), Err(Campaign(4)));
}

/// Whether a random walk overwrites a commit. The network is split in two at random, and anew now and then. Faults
/// are rare, or they would all come before any commit.
fn a_walk_fails([voters, quorum, bad_disks]: [usize; 3], bug: Option<Bug>, seed: u64) -> bool {
    let anyone = Rejoining { bug, ..FOUR_IN_ANY_ROLES };
    let model = Rejoining {
        voters,
        quorum,
        bad_disks,
        campaigns: Some(60),
        terms: 200,
        entries: 30,
        restarts: 20,
        ..anyone
    };
    let (mut world, mut actions, mut side) = (model.init_states().remove(0), Vec::new(), 0);
    for step in 0..300 * voters as u64 {
        let draw = xxh3_64_with_seed(&step.to_le_bytes(), seed) as usize;
        if (draw >> 40).is_multiple_of(12 * voters) {
            side = (draw >> 8) & (draw >> 20);
        }
        actions.clear();
        model.actions(&world, &mut actions);
        let Some(&action) = actions.get(draw % actions.len().max(1)) else { break };
        let happens = match action {
            Action::Call(from, to) | Action::TellTerm(from, to) => (side >> from) & 1 == (side >> to) & 1,
            Action::Restart(..) | Action::Campaign(_) | Action::AskBarrier(..) => {
                (draw >> 32).is_multiple_of(voters)
            }
            _ => true,
        };
        if happens {
            world = model.next_state(&world, action).unwrap_or(world);
        }
    }
    world.overwritten
}

#[test]
fn up_to_thirteen_voters_lose_no_commit_on_walks_through_partitions() {
    for (rule, walks) in [([4, 3, 1], 10_000), ([7, 5, 2], 4_000), ([VOTERS, quorum(VOTERS), LOSSES], 2_000)]
    {
        assert_eq!((0..walks).find(|&seed| a_walk_fails(rule, None, seed)), None);
        assert!((0..walks).any(|seed| a_walk_fails(rule, Some(Bug::JustResumes), seed)), "{rule:?}");
    }
}
