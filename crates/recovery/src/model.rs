//! A model check of [`may_delete`], with the real [`Doubt`] and [`verdict`].
//!
//! One member has a piece of one append, which it may seal. A blackout may make the catalog forget the commit, and the member may
//! restart at any time or run throughout. Its view lags. The commit is remembered by a voter who comes back when it likes, or by
//! the member alone. A second loss of the same commit, and the search itself, are left to the simulation.

use layout::{AppendId, Snapshot, StripeId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{Doubt, HeldStripe, LoosePiece, Loss, Need, Phase, Sight, Standing, Testimony, Verdict};
use crate::{may_delete, verdict};

const APPEND: AppendId = AppendId(1);
const BORN: Snapshot = Snapshot(1);
const MOST_BLACKOUTS: u8 = 2;
const SAFETY: &str = "an acknowledged append is deleted only once it has been purged or found";

/// Each change takes a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    sight: Sight,
    has_commit: bool,
    is_floor_raised: bool,
    is_searching: bool,
    has_found: bool,
    is_table_purged: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Piece,
    File,
    Empty,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    catalog: Catalog,
    is_acknowledged: bool,
    blackouts: u8,
    is_voter_away: bool,
    /// Whether that voter has a commit which the catalog has not been told that it lacks.
    voter_remembers: bool,
    view: Catalog,
    disk: Disk,
    doubt: Doubt,
    has_restarted: bool,
    /// The view under which the voters have vouched, until the member has read the latest snapshot.
    asked: Option<Sight>,
    /// The member has seen the commit, and then a view without it.
    has_evidence: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit,
    RaiseFloor,
    PurgeTable,
    Blackout { forgets: bool, is_voter_away: bool },
    VoterReturns,
    VoterReports,
    MemberReports,
    Find,
    Refresh,
    Restart,
    Seal,
    Follow,
    Ask,
    ReadLatest,
    Sweep,
}

/// Each bug leaves out one safeguard.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Protocol {
    Sound,
    TiresOfWaiting,
    DoubtsOnlyAtItsStart,
    BelievesAnOldView,
    IgnoresItsEvidence,
    IgnoresTheSearch,
}

impl Catalog {
    fn change(&mut self, change: impl FnOnce(&mut Catalog)) {
        change(self);
        self.sight.snapshot.0 += 1;
    }

    fn phase(&self, protocol: Protocol) -> Phase {
        match self.is_searching && protocol != Protocol::IgnoresTheSearch {
            true => Phase::Searching { cause: Loss::Forgotten, is_confirmed: false },
            false => Phase::Normal,
        }
    }
}

impl World {
    fn sight(&self, protocol: Protocol) -> Sight {
        match protocol {
            Protocol::DoubtsOnlyAtItsStart => Sight { blackout: Snapshot(0), ..self.view.sight },
            _ => self.view.sight,
        }
    }

    fn standing(&self, protocol: Protocol) -> Standing {
        let has_evidence = self.has_evidence && !self.view.is_searching && !self.view.has_found;
        self.doubt.standing(self.sight(protocol), has_evidence && protocol != Protocol::IgnoresItsEvidence)
    }

    fn may_delete(&self, protocol: Protocol) -> bool {
        let (view, phase, standing) = (self.view, self.view.phase(protocol), self.standing(protocol));
        let is_listed = view.has_commit && !view.is_table_purged;
        let piece = LoosePiece {
            append: APPEND,
            born: BORN,
            seen: view.sight.snapshot,
            floor: Some(Snapshot(BORN.0 + u64::from(view.is_floor_raised))),
            is_listed,
            is_sought: false,
            is_suspect: self.doubt.suspects(self.sight(protocol), APPEND),
            is_outlived: view.is_table_purged,
        };
        // The id of a forgotten stripe lies in the blackout's gap.
        let is_in_gap = !view.has_commit && !view.has_found;
        let file = HeldStripe {
            stripe: StripeId(1),
            need: if is_listed || view != self.catalog { Need::Wanted } else { Need::Unlisted },
            is_sought: is_in_gap && phase.is_searching(),
            is_suspect: is_in_gap,
            is_to_be_copied: false,
        };
        match self.disk {
            Disk::Piece => may_delete(piece, phase, standing).is_ok(),
            Disk::File => may_delete(file, phase, standing).is_ok(),
            Disk::Empty => false,
        }
    }

    fn black_out(&mut self, forgets: bool, is_voter_away: bool) -> Option<()> {
        let catalog = &mut self.catalog;
        if forgets {
            let is_recent = catalog.has_commit && !catalog.is_floor_raised && !catalog.is_table_purged;
            // Somebody must remember. Otherwise every disk is as if there had been no commit.
            (is_recent && (is_voter_away || self.view.has_commit)).then_some(())?;
            (catalog.has_commit, self.voter_remembers) = (false, is_voter_away);
            // A view that has the commit gives way to one of the new history.
            self.has_evidence = self.view.has_commit && !is_voter_away;
        }
        catalog.change(|it| it.sight.blackout = Snapshot(it.sight.snapshot.0 + 1));
        self.is_voter_away |= is_voter_away;
        self.blackouts += 1;
        Some(())
    }

    fn open_search(&mut self) {
        self.catalog.change(|it| (it.is_searching, it.is_floor_raised) = (true, true));
    }

    fn testimony(&self, protocol: Protocol) -> Testimony {
        match (self.is_voter_away, self.voter_remembers) {
            (true, _) if protocol == Protocol::TiresOfWaiting => Testimony::Checked,
            (true, _) => Testimony::Silent,
            (false, true) => Testimony::Checking,
            (false, false) => Testimony::Checked,
        }
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let catalog = Catalog { sight: Sight { snapshot: BORN, ..Sight::default() }, ..Catalog::default() };
        vec![World { catalog, view: catalog, ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Commit, RaiseFloor, PurgeTable, VoterReturns, VoterReports, MemberReports, Find]);
        steps.extend([Refresh, Restart, Seal, Follow, Ask, ReadLatest, Sweep]);
        for forgets in [false, true] {
            steps.extend([false, true].map(|is_voter_away| Blackout { forgets, is_voter_away }));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, catalog, sight) = (before.clone(), before.catalog, before.sight(*self));
        match step {
            Step::Commit
                if !catalog.is_floor_raised && !catalog.is_table_purged && !world.is_acknowledged =>
            {
                world.catalog.change(|it| it.has_commit = true);
                world.is_acknowledged = true;
            }
            Step::RaiseFloor if !catalog.is_floor_raised => {
                world.catalog.change(|it| it.is_floor_raised = true)
            }
            Step::PurgeTable if !catalog.is_table_purged => {
                world.catalog.change(|it| it.is_table_purged = true)
            }
            Step::Blackout { forgets, is_voter_away } if world.blackouts < MOST_BLACKOUTS => {
                world.black_out(forgets, is_voter_away)?;
            }
            Step::VoterReturns => world.is_voter_away = false,
            Step::VoterReports if world.voter_remembers && !world.is_voter_away => {
                world.voter_remembers = false;
                world.open_search();
            }
            Step::MemberReports if world.has_evidence && !catalog.is_searching && !catalog.has_found => {
                world.open_search();
            }
            Step::Find if catalog.is_searching => {
                world.catalog.change(|it| (it.is_searching, it.has_found) = (false, true));
            }
            Step::Refresh => world.view = catalog,
            // It takes no step before it has a view.
            Step::Restart if !world.has_restarted => {
                let pieces = (world.disk == Disk::Piece).then_some(APPEND);
                (world.doubt, world.asked, world.view) = (Doubt::at_start(pieces), None, catalog);
                world.has_restarted = true;
            }
            Step::Seal if world.view.has_commit && world.disk == Disk::Piece => world.disk = Disk::File,
            Step::Follow => world.doubt.follow(sight, || vec![APPEND]),
            Step::Ask if verdict(&[world.testimony(*self)]) == Verdict::Vouched => world.asked = Some(sight),
            Step::ReadLatest => {
                let latest = if *self == Protocol::BelievesAnOldView { world.view } else { catalog };
                world.doubt.vouch(world.asked.take()?, latest.sight.snapshot);
            }
            Step::Sweep if world.may_delete(*self) => world.disk = Disk::Empty,
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, world: &World| {
                let is_disposed_of = world.catalog.is_table_purged || world.catalog.has_found;
                world.disk != Disk::Empty || !world.is_acknowledged || is_disposed_of
            }),
            Property::always("a member keeps no piece that never committed", |&protocol, world: &World| {
                let is_due =
                    !world.is_acknowledged && world.view.is_floor_raised && world.disk == Disk::Piece;
                !is_due || world.standing(protocol) != Standing::Member || world.may_delete(protocol)
            }),
            Property::sometimes(
                "a piece goes with its table while a voter is away",
                |&protocol, world: &World| {
                    let is_in_doubt = world.has_restarted && world.standing(protocol) == Standing::Unvouched;
                    is_in_doubt
                        && world.is_voter_away
                        && world.disk == Disk::Piece
                        && world.may_delete(protocol)
                },
            ),
            Property::sometimes("a forgotten file is found, and then deleted", |&protocol, world: &World| {
                world.view.has_found && world.disk == Disk::File && world.may_delete(protocol)
            }),
        ]
    }
}

#[test]
fn no_order_of_blackouts_and_returns_deletes_an_acknowledged_append() {
    let checked = Protocol::Sound.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn every_safeguard_is_needed() {
    use Protocol::*;
    for bug in [TiresOfWaiting, DoubtsOnlyAtItsStart, BelievesAnOldView, IgnoresItsEvidence, IgnoresTheSearch]
    {
        let checked = bug.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checked.discovery(SAFETY).is_some(), "{bug:?} went unseen");
    }
}
