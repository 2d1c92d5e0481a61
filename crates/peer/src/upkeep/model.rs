//! A model check of commits against sealing, moves, repair and deletion, with the real [`chore`] and [`is_doomed`].
//!
//! One stripe takes two appends under a 2 + 1 code, and may move back and forth between two groups that differ in
//! their last slot. Views lag, reports are delayed, and one peer restarts with an old view or an empty disk. The
//! catalog is written again here, in a few lines; Raft, digests and torn writes are tested elsewhere.

use std::collections::BTreeSet;

use layout::Snapshot;
use recovery::is_doomed;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::chore::{Chore, Holding, Seat, chore};

const GROUPS: [[usize; 3]; 2] = [[0, 1, 2], [0, 1, 3]];
const NEEDED: usize = 2;
const APPENDS: [u8; 2] = [0b01, 0b10];
const MOST_MOVES: u8 = 3;
/// Only the peers that come and go lag and restart. Letting peer 0 do so too takes minutes.
const LAGGING: [usize; 2] = [2, 3];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    committed: u8,
    closed: bool,
    floor_raised: bool,
    group: usize,
    moving: bool,
    moves: u8,
    arrived: [bool; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    view: Record,
    pieces: u8,
    sealed: u8,
    deleting: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    catalog: Record,
    nodes: [Node; 4],
    sent: u8,
    reports: BTreeSet<(usize, u8)>,
    restarted: bool,
    emptied: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Send(u8),
    Commit(u8),
    RaiseFloor,
    StartOrAbandonMove,
    Deliver(usize, u8),
    Refresh(usize),
    Work(usize),
    Sweep(usize),
    FinishDeleting(usize),
    Restart(usize),
    Empty(usize),
}

/// Each bug leaves out one safeguard.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Protocol {
    Sound,
    CountsLateReports,
    DiscardsOnAnOldView,
    ReportsWhileDeleting,
    CommitsBelowTheFloor,
}

impl Node {
    fn has(&self, appends: u8) -> bool {
        (self.pieces | self.sealed) & appends == appends
    }

    /// Reports of sealing only let the catalog forget entries, and are left out.
    fn chore(&self, me: usize, view: Record) -> Option<Chore> {
        let seat = if GROUPS[view.group].contains(&me) { Seat::Reported } else { Seat::None };
        let next_seat = match view.moving && GROUPS[1 - view.group].contains(&me) {
            false => Seat::None,
            true if view.arrived[me] => Seat::Reported,
            true => Seat::Unreported,
        };
        let holding = match self.has(view.committed) {
            false => Holding::Lacking,
            true if self.sealed != 0 => Holding::Sealed,
            true => Holding::Pieces,
        };
        chore(view.closed, seat, next_seat, holding)
    }
}

impl World {
    fn holders(&self, group: usize) -> usize {
        GROUPS[group].iter().filter(|&&peer| self.nodes[peer].has(self.catalog.committed)).count()
    }

    fn work(&mut self, me: usize, protocol: Protocol) -> Option<()> {
        let node = self.nodes[me];
        if node.deleting && protocol != Protocol::ReportsWhileDeleting {
            return None;
        }
        match node.chore(me, node.view)? {
            Chore::Close | Chore::CloseEarly => self.catalog.closed = true,
            Chore::Acquire if self.holders(node.view.group) < NEEDED => return None,
            Chore::Acquire | Chore::Seal => {
                (self.nodes[me].sealed, self.nodes[me].pieces) = (node.view.committed, 0)
            }
            Chore::ReportArrived if !LAGGING.contains(&me) => self.deliver(me, node.view.moves, protocol),
            Chore::ReportArrived => drop(self.reports.insert((me, node.view.moves))),
            Chore::ReportSealed | Chore::ReportForgotten(_) => unreachable!("they are left out"),
            Chore::Discard => {
                let view = if protocol == Protocol::DiscardsOnAnOldView { node.view } else { self.catalog };
                self.nodes[me].deleting = node.sealed != 0 && node.chore(me, view) == Some(Chore::Discard);
            }
        }
        Some(())
    }

    fn deliver(&mut self, peer: usize, moves: u8, protocol: Protocol) {
        self.reports.remove(&(peer, moves));
        let record = &mut self.catalog;
        let target = GROUPS[1 - record.group];
        if record.moving
            && target.contains(&peer)
            && (moves == record.moves || protocol == Protocol::CountsLateReports)
        {
            record.arrived[peer] = true;
            if target.iter().all(|&member| record.arrived[member]) {
                *record = Record { group: 1 - record.group, moving: false, arrived: [false; 4], ..*record };
            }
        }
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(APPENDS.into_iter().flat_map(|append| [Step::Send(append), Step::Commit(append)]));
        steps.extend([
            Step::RaiseFloor,
            Step::StartOrAbandonMove,
            Step::Work(0),
            Step::Work(1),
            Step::Empty(0),
        ]);
        steps.extend(world.reports.iter().map(|&(peer, moves)| Step::Deliver(peer, moves)));
        let each = [Step::Refresh, Step::Work, Step::Sweep, Step::FinishDeleting, Step::Restart, Step::Empty];
        steps.extend(each.into_iter().flat_map(|step| LAGGING.map(step)));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let record = &mut world.catalog;
        match step {
            Step::Send(append) if world.sent == append - 1 => {
                world.sent |= append;
                GROUPS[0].iter().for_each(|&peer| world.nodes[peer].pieces |= append);
            }
            Step::Commit(append) if world.sent & append != 0 && !record.closed => {
                (!record.floor_raised || *self == Protocol::CommitsBelowTheFloor)
                    .then(|| record.committed |= append)?;
            }
            Step::RaiseFloor => record.floor_raised = true,
            Step::StartOrAbandonMove if record.committed != 0 && record.moves < MOST_MOVES => {
                (record.closed, record.moving, record.arrived) = (true, !record.moving, [false; 4]);
                record.moves += 1;
            }
            Step::Deliver(peer, moves) => world.deliver(peer, moves, *self),
            Step::Refresh(peer) => {
                // It looks at no arrival but its own.
                let arrived = std::array::from_fn(|other| other == peer && record.arrived[peer]);
                world.nodes[peer].view = Record { arrived, ..*record };
            }
            Step::Work(peer) => world.work(peer, *self)?,
            Step::Sweep(peer) => {
                let node = &mut world.nodes[peer];
                let floor = Snapshot(node.view.floor_raised.into());
                is_doomed(Snapshot(0), floor, Some(floor)).then(|| node.pieces &= node.view.committed)?;
            }
            Step::FinishDeleting(peer) if world.nodes[peer].deleting => {
                world.nodes[peer] = Node { view: world.nodes[peer].view, ..Node::default() };
            }
            Step::Restart(peer) if !world.restarted && world.emptied.is_none() => {
                world.restarted = true;
                world.nodes[peer] = Node { view: Record::default(), deleting: false, ..world.nodes[peer] };
            }
            Step::Empty(peer) if !world.restarted && world.emptied.is_none() => {
                (world.emptied, world.nodes[peer]) = (Some(peer), Node::default());
            }
            _ => return None,
        }
        (world.nodes[0].view, world.nodes[1].view) = (world.catalog, world.catalog);
        // A report of an earlier move changes nothing unless it is counted, so it need not be remembered.
        let moves = world.catalog.moves;
        world
            .reports
            .retain(|&(peer, of)| of == moves || (*self == Protocol::CountsLateReports && peer == 3));
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("only a lost disk lacks a committed append", |_, world: &World| {
                let whole = |peer: usize| {
                    world.emptied == Some(peer) || world.nodes[peer].has(world.catalog.committed)
                };
                GROUPS[world.catalog.group].into_iter().all(whole)
            }),
            Property::sometimes("a stripe moves, and an emptied member is repaired", |_, world: &World| {
                (world.catalog.committed, world.catalog.group, world.emptied, world.holders(1))
                    == (0b11, 1, Some(0), 3)
            }),
        ]
    }
}

#[test]
fn no_interleaving_of_commits_and_repair_loses_a_fragment() {
    let checked = Protocol::Sound.checker().threads(2).spawn_dfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn every_safeguard_is_needed() {
    use Protocol::*;
    for bug in [CountsLateReports, DiscardsOnAnOldView, ReportsWhileDeleting, CommitsBelowTheFloor] {
        let checked = bug.checker().finish_when(HasDiscoveries::AnyFailures).threads(2).spawn_bfs().join();
        assert!(
            checked.discovery("only a lost disk lacks a committed append").is_some(),
            "{bug:?} went unseen"
        );
    }
}
