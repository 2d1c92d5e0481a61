//! Whole searches with three and five voters, random walks with five and nine, and the bugs that they must catch.

use stateright::{Checker, HasDiscoveries, Model};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Action, Bug, Peers, Rejoining};

const THREE: Rejoining = Rejoining {
    voters: 3,
    led: false,
    candidates: Peers::MAX,
    campaigns: 6,
    terms: 2,
    entries: 3,
    restarting: Peers::MAX,
    restarts: 2,
    bug: None,
};

/// The fewest voters of whom one may be silent while another forgets, which is what the fence is for. The roles are
/// dealt in advance, or the search would not end: a leader, a voter that restarts, a bystander and two candidates.
const FIVE: Rejoining = Rejoining {
    voters: 5,
    led: true,
    candidates: 0b11000,
    campaigns: 2,
    terms: u8::MAX,
    restarting: 0b00010,
    restarts: 1,
    ..THREE
};

fn search(model: Rejoining) {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn three_voters_never_lose_a_commit() {
    search(THREE);
}

#[test]
fn five_voters_never_lose_a_commit() {
    search(FIVE);
}

#[test]
fn the_searches_catch_each_planted_bug() {
    use Bug::*;
    let three = [JustResumes, SkipsBarrier, ForgetsVote, CountsLossesApart].map(|bug| (THREE, bug));
    for (model, bug) in three.into_iter().chain([(FIVE, SkipsFence), (FIVE, FencesOneTermHigher)]) {
        let checker =
            Rejoining { bug: Some(bug), ..model }.checker().finish_when(HasDiscoveries::AnyFailures);
        let found = checker.threads(2).spawn_dfs().join().discovery("commits stay");
        assert!(found.is_some(), "{bug:?} went unnoticed");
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
        &[Call(1, 0), Call(1, 2), Call(1, 3), Fence(1), Call(1, 0), Call(1, 2), Call(1, 3), Copy(1)],
        // It helps peer 0 to commit in term 4.
        &[Campaign(0), Call(0, 1), Call(0, 2), Win(0), Call(0, 1), Call(0, 2)],
        // Peer 4 wins with the forgotten vote.
        &[Call(4, 3), Win(4), Call(4, 1), Call(4, 3)],
    ];
    let play = |bug| {
        let model = Rejoining { campaigns: 4, candidates: Peers::MAX, bug, ..FIVE };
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
fn a_walk_fails(voters: usize, bug: Option<Bug>, seed: u64) -> bool {
    let model = Rejoining { voters, campaigns: 60, terms: 200, entries: 30, restarts: 20, bug, ..THREE };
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
fn five_and_nine_voters_lose_no_commit_on_walks_through_partitions() {
    for (voters, walks) in [(5, 10_000), (9, 2_000)] {
        assert_eq!((0..walks).find(|&seed| a_walk_fails(voters, None, seed)), None);
        assert!((0..walks).any(|seed| a_walk_fails(voters, Some(Bug::JustResumes), seed)));
    }
}
