//! A model of the read, around the real [`Tally`]: two of three voters, of whom one is replaced by a fourth
//! peer, with restarts, and with a writer and a reader whose every message may be late.

use net::PeerId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Among, Tally};
use crate::VOTERS;

const ROSTERS: [[usize; 3]; 2] = [[0, 1, 2], [0, 1, 3]];
const MOST_COMMITS: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    NoWriteBack,
    AnswersAfterRestart,
    AnswersDuringChange,
}

/// How far a voter has come in the change of voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Before,
    Logged,
    Applied,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Operation {
    roster: usize,
    /// What a writer spreads.
    at_least: Option<u8>,
    /// The highest snapshot given out when it began.
    floor: u8,
    tally: Tally<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    committed: u8,
    change: Option<u8>,
    marks: [Option<u8>; 4],
    stages: [Stage; 4],
    /// The writer's, then the reader's.
    operations: [Option<Operation>; 2],
    restarted: bool,
    given: u8,
    stale: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Begin { client: usize, roster: usize },
    Exchange { client: usize, voter: usize, write_back: bool },
    Apply(usize),
    Restart(usize),
    PassBarrier(usize),
    LogChange(usize),
    CommitChange,
}

/// The faults are checked one kind at a time: together they make too many states.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Restart,
    Change,
}

struct Reads(Fault, Option<Bug>);

impl World {
    fn commit(&mut self) -> Option<u8> {
        self.committed += 1;
        (self.committed <= MOST_COMMITS).then_some(self.committed)
    }
}

impl Reads {
    fn exchange(&self, world: &mut World, client: usize, voter: usize, write_back: bool) -> Option<()> {
        let operation = world.operations[client].as_mut().filter(|it| ROSTERS[it.roster].contains(&voter))?;
        let at_least = if write_back { Some(operation.tally.bound()?) } else { operation.at_least };
        let mark = world.marks[voter].as_mut()?;
        *mark = (*mark).max(at_least.unwrap_or(0));
        let stage = world.stages[voter];
        let overlooked =
            stage == Stage::Logged && operation.roster == 0 && self.1 == Some(Bug::AnswersDuringChange);
        if stage != [Stage::Before, Stage::Applied][operation.roster] && !overlooked {
            return Some(());
        }
        operation.tally.add(PeerId(voter as u32), *mark);
        let hasty = client == 1 && self.1 == Some(Bug::NoWriteBack);
        let wanted = operation.at_least.or(operation.tally.bound());
        if let Some(wanted) = wanted.filter(|&wanted| hasty || operation.tally.enough_have(wanted)) {
            world.stale |= wanted < operation.floor;
            world.given = world.given.max(wanted);
            world.operations[client] = None;
        }
        Some(())
    }
}

impl Model for Reads {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let (marks, stages, operations) = ([Some(0); 4], [Stage::Before; 4], [None, None]);
        vec![World {
            committed: 0,
            change: None,
            marks,
            stages,
            operations,
            restarted: false,
            given: 0,
            stale: false,
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        actions.push(Action::CommitChange);
        for voter in 0..4 {
            actions.extend(
                [Action::Apply, Action::Restart, Action::PassBarrier, Action::LogChange].map(|it| it(voter)),
            );
            let kinds = [(0, false), (1, false), (1, true)];
            actions.extend(kinds.map(|(client, write_back)| Action::Exchange { client, voter, write_back }));
        }
        actions.extend((0..4).map(|both| Action::Begin { client: both / 2, roster: both % 2 }));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Begin { client, roster } if roster == 0 || world.change.is_some() => {
                let at_least = if client == 0 { Some(world.commit()?) } else { None };
                world.operations[client] =
                    Some(Operation { roster, at_least, floor: world.given, tally: Tally::new(2) });
            }
            Action::Exchange { client, voter, write_back } => {
                self.exchange(&mut world, client, voter, write_back)?
            }
            Action::Apply(voter) => {
                world.marks[voter] = world.marks[voter].and(Some(world.committed));
                if world.change.is_some() {
                    world.stages[voter] = Stage::Applied;
                }
            }
            Action::Restart(voter) if !world.restarted && self.0 == Fault::Restart => {
                world.restarted = true;
                world.marks[voter] = (self.1 == Some(Bug::AnswersAfterRestart)).then_some(0);
            }
            Action::PassBarrier(voter) if world.marks[voter].is_none() => {
                world.marks[voter] = Some(world.commit()?)
            }
            Action::LogChange(voter) if self.0 == Fault::Change && world.stages[voter] == Stage::Before => {
                world.stages[voter] = Stage::Logged
            }
            Action::CommitChange if world.change.is_none() => {
                let logged = |voters: &[usize; 3]| {
                    voters.iter().filter(|&&it| world.stages[it] != Stage::Before).count()
                };
                ROSTERS.iter().all(|voters| logged(voters) >= 2).then_some(())?;
                world.change = Some(world.commit()?);
            }
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("fresh", |_, world| !world.stale),
            Property::<Self>::sometimes("goes on", |_, it| {
                (it.restarted || it.change.is_some()) && it.given == MOST_COMMITS
            }),
        ]
    }
}

#[test]
fn a_read_covers_every_snapshot_given_out_before_it() {
    for fault in [Fault::Restart, Fault::Change] {
        let checker = Reads(fault, None).checker().threads(2).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn the_model_catches_each_planted_bug() {
    let bugs = [
        (Fault::Restart, Bug::NoWriteBack),
        (Fault::Restart, Bug::AnswersAfterRestart),
        (Fault::Change, Bug::AnswersDuringChange),
    ];
    for (fault, bug) in bugs {
        let checker = Reads(fault, Some(bug)).checker().finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_bfs().join().assert_any_discovery("fresh");
    }
}

#[test]
fn four_voters_that_were_away_and_four_second_processes_hide_no_mark() {
    let mut tally = Tally::new(Among::Quorum.of(VOTERS));
    for voter in 0..13 {
        tally.add(PeerId(voter), u8::from(voter >= 8));
        assert_eq!(tally.bound(), (voter >= 8).then_some(1));
    }
    assert!(!tally.enough_have(1), "it must be written back before it is given out");
}
