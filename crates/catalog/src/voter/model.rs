//! A model of returning voters: Raft cut down to votes and logs, with restarts that may lose any part of a
//! disk, and with `rejoin`'s two ways back, a message at a time.
//!
//! Candidates and leaders keep counting a vote or an acknowledgement after its sender has forgotten it, which
//! is where the danger lies. The voters do not change here.

use stateright::{Checker, HasDiscoveries, Model, Property};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A term and its leader, ordered as openraft orders them.
type Ballot = (u8, u8);
/// An entry is known by its leader and its place.
type Log = Vec<Ballot>;
type LogId = (Ballot, usize);

fn last(log: &Log) -> LogId {
    (log.last().copied().unwrap_or_default(), log.len())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    JustResumes,
    SurveysOnlyMajority,
    SkipsBarrier,
    ForgetsVote,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate { backers: u8 },
    Leader { matched: Vec<usize> },
    Surveying { heard: u8, best: (LogId, usize), promised: Ballot },
    AwaitingBarrier { leader: usize, barrier: LogId },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Peer {
    vote: Ballot,
    log: Log,
    role: Role,
    /// Its disk went back, and it still counts against the losses that are allowed.
    impaired: bool,
}

impl Peer {
    fn runs(&self) -> bool {
        !matches!(self.role, Role::Surveying { .. } | Role::AwaitingBarrier { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    peers: Vec<Peer>,
    restarts: u8,
    committed: Log,
    overwritten: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Win(usize),
    /// The first peer's next message to the second, whatever its role calls for.
    Call(usize, usize),
    AskBarrier(usize, usize),
    Copy(usize),
    /// With how many entries the disk goes back to, if it does.
    Restart(usize, Option<usize>),
}

struct Rejoining {
    voters: usize,
    terms: u8,
    entries: usize,
    restarts: u8,
    bug: Option<Bug>,
}

impl Rejoining {
    fn is_majority(&self, count: usize) -> bool {
        count > self.voters / 2
    }

    fn append(&self, leader: &mut Peer) -> Option<LogId> {
        leader.log.push(leader.vote);
        (leader.log.len() <= self.entries).then(|| last(&leader.log))
    }

    fn call(&self, world: &mut World, from: usize, to: usize) -> Option<()> {
        let [caller, callee] = world.peers.get_disjoint_mut([from, to]).ok()?;
        let obeys = callee.runs() && callee.vote <= caller.vote;
        match &mut caller.role {
            Role::Candidate { backers } if obeys && last(&callee.log) <= last(&caller.log) => {
                *backers |= 1 << to;
            }
            Role::Leader { matched } if obeys => {
                if !callee.log.starts_with(&caller.log) {
                    callee.log = caller.log.clone();
                }
                (matched[from], matched[to]) = (caller.log.len(), caller.log.len());
                if self.is_majority(matched.iter().filter(|&&length| length == caller.log.len()).count()) {
                    if caller.log.starts_with(&world.committed) {
                        world.committed = caller.log.clone();
                    }
                    world.overwritten |= !world.committed.starts_with(&caller.log);
                }
            }
            Role::Surveying { heard, best, promised } if *heard & 1 << to == 0 => {
                (*heard, *best) = (*heard | 1 << to, (*best).max((last(&callee.log), to)));
                *promised = callee.vote.max(*promised);
                return Some(());
            }
            _ => return None,
        }
        (callee.vote, callee.role) = (caller.vote, Role::Follower);
        Some(())
    }

    fn copy(&self, world: &mut World, peer: usize) -> Option<()> {
        let (source, at_least, promised) = match world.peers[peer].role {
            Role::Surveying { heard, best: (best, source), promised } => {
                let heard = heard.count_ones() as usize;
                let hasty = self.bug == Some(Bug::SurveysOnlyMajority) && self.is_majority(heard);
                (heard == self.voters || hasty).then_some((source, best, promised))?
            }
            Role::AwaitingBarrier { leader, barrier: (ballot, length) } => {
                let passed = world.committed.get(length - 1) == Some(&ballot);
                (passed || self.bug == Some(Bug::SkipsBarrier)).then_some((
                    leader,
                    (ballot, length),
                    (0, 0),
                ))?
            }
            _ => return None,
        };
        let Peer { vote, log, .. } =
            Some(world.peers[source].clone()).filter(|it| last(&it.log) >= at_least)?;
        let vote = if self.bug == Some(Bug::ForgetsVote) { last(&log).0 } else { vote.max(promised) };
        world.peers[peer] = Peer { vote, log, role: Role::Follower, ..world.peers[peer] };
        // The limit on losses holds over the whole of a survey, not only at each instant.
        if world
            .peers
            .iter()
            .all(|it| !matches!(it.role, Role::Surveying { heard, .. } if heard.count_ones() > 1))
        {
            world.peers.iter_mut().filter(|it| it.runs()).for_each(|it| it.impaired = false);
        }
        Some(())
    }

    fn restart(&self, world: &mut World, index: usize, back_to: Option<usize>) -> Option<()> {
        let peer = &mut world.peers[index];
        if let Some(length) = back_to {
            peer.log.truncate(length);
            (peer.vote, peer.impaired) = (last(&peer.log).0, true);
        }
        peer.role = match self.bug {
            Some(Bug::JustResumes) => Role::Follower,
            _ => Role::Surveying { heard: 1 << index, best: (last(&peer.log), index), promised: peer.vote },
        };
        world.restarts += 1;
        let impaired = world.peers.iter().filter(|peer| peer.impaired).count();
        (world.restarts <= self.restarts && !self.is_majority(impaired)).then_some(())
    }
}

impl Model for Rejoining {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let peer = Peer { vote: (0, 0), log: Vec::new(), role: Role::Follower, impaired: false };
        vec![World { peers: vec![peer; self.voters], restarts: 0, committed: Vec::new(), overwritten: false }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for (index, peer) in world.peers.iter().enumerate() {
            actions.extend([
                Action::Campaign(index),
                Action::Win(index),
                Action::Copy(index),
                Action::Restart(index, None),
            ]);
            actions.extend((0..=peer.log.len()).map(|length| Action::Restart(index, Some(length))));
            actions.extend(
                (0..self.voters).flat_map(|to| [Action::Call(index, to), Action::AskBarrier(index, to)]),
            );
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Campaign(index) => {
                let peer =
                    Some(&mut world.peers[index]).filter(|peer| peer.runs() && peer.vote.0 < self.terms)?;
                (peer.vote, peer.role) =
                    ((peer.vote.0 + 1, index as u8), Role::Candidate { backers: 1 << index });
            }
            Action::Win(index) => {
                let peer = &mut world.peers[index];
                let Role::Candidate { backers } = peer.role else { return None };
                self.is_majority(backers.count_ones() as usize).then_some(())?;
                peer.role = Role::Leader { matched: vec![0; self.voters] };
                self.append(peer)?;
            }
            Action::Call(from, to) => self.call(&mut world, from, to)?,
            Action::AskBarrier(peer, leader) => {
                (!world.peers[peer].runs() && matches!(world.peers[leader].role, Role::Leader { .. }))
                    .then_some(())?;
                let barrier = self.append(&mut world.peers[leader])?;
                world.peers[peer].role = Role::AwaitingBarrier { leader, barrier };
            }
            Action::Copy(peer) => self.copy(&mut world, peer)?,
            Action::Restart(peer, back_to) => self.restart(&mut world, peer, back_to)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("commits stay", |_, world| !world.overwritten),
            Property::<Self>::sometimes("all come back", |model, world| {
                world.restarts == model.restarts
                    && world.committed.len() > 1
                    && world.peers.iter().all(Peer::runs)
            }),
        ]
    }
}

const BUGS: [Bug; 4] = [Bug::JustResumes, Bug::SurveysOnlyMajority, Bug::SkipsBarrier, Bug::ForgetsVote];
const SMALL: Rejoining = Rejoining { voters: 3, terms: 2, entries: 3, restarts: 2, bug: None };

#[test]
fn three_voters_never_lose_a_commit() {
    let checker = SMALL.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_model_catches_each_planted_bug() {
    for bug in BUGS {
        let checker =
            Rejoining { bug: Some(bug), ..SMALL }.checker().finish_when(HasDiscoveries::AnyFailures);
        assert!(checker.spawn_bfs().join().discovery("commits stay").is_some(), "{bug:?} went unnoticed");
    }
}

/// Whether a random walk overwrites a commit. Faults are rare in it, or they would all come before any commit.
fn a_walk_fails(voters: usize, bug: Option<Bug>, seed: u64) -> bool {
    let model = Rejoining { voters, terms: 20, entries: 30, restarts: 20, bug };
    let (mut world, mut actions) = (model.init_states().remove(0), Vec::new());
    for step in 0..150 * voters as u64 {
        actions.clear();
        model.actions(&world, &mut actions);
        let draw = xxh3_64_with_seed(&step.to_le_bytes(), seed) as usize;
        let action = actions.swap_remove(draw % actions.len());
        let rare = matches!(action, Action::Restart(..) | Action::Campaign(_) | Action::AskBarrier(..));
        if !rare || (draw >> 32).is_multiple_of(voters) {
            world = model.next_state(&world, action).unwrap_or(world);
        }
    }
    world.overwritten
}

#[test]
fn five_and_nine_voters_lose_no_commit_on_walks_that_catch_plain_resuming() {
    for (voters, walks) in [(5, 10_000), (9, 2_000)] {
        assert_eq!((0..walks).find(|&seed| a_walk_fails(voters, None, seed)), None);
        assert!((0..walks).any(|seed| a_walk_fails(voters, Some(Bug::JustResumes), seed)));
    }
}
