//! A model of a confirmation by shares, around the real [`Counts`]. It has no clock: any step may be put off for ever, and a
//! voter may ask any arbiter and end its round at any time. So every way to deal the shares is among its runs, and so is every
//! choice of whom to pass over.
//!
//! Three arbiters sit, and a recovery needs just two of them, whichever they are. A voter may lag behind a change of the panel,
//! which seats three others. `records::panel` checks that the real quorums meet as these do.

use layout::log::Process;
use net::PeerId;
use records::panel::{Ayes, Count, Counts, Panel, Panels, Quorum};
use stateright::{Checker, HasDiscoveries, Model, Property};

const SEATS: usize = 3;
const MAJORITY: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    /// Whoever comes during a round gets its count.
    JoinsARoundUnderWay,
    /// A voter answers with the count of its last round.
    KeepsTheLastCount,
    /// The asker adds up numbers, and not seats.
    CountsAnArbiterTwice,
    /// An arbiter's aye counts though it tells of later panels.
    OverlooksLaterPanels,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Arbiter {
    has_claim: bool,
    has_change: bool,
}

/// The ayes so far, as a bit for each seat, and whether the asker gets them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    panel: usize,
    ayes: u8,
    is_for_asker: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    panel: usize,
    round: Option<Round>,
    last: Option<Round>,
    asker_waits: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    arbiters: [[Arbiter; SEATS]; 2],
    voters: [Voter; 2],
    is_changed: bool,
    is_recovered: bool,
    /// Once the asker has begun: whether that was after the recovery.
    began_late: Option<bool>,
    calls: u8,
    counts: Counts,
    sum: u32,
    is_confirmed: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Begin,
    Call(usize),
    BeginRound(usize),
    Vouch { voter: usize, seat: usize },
    EndRound(usize),
    StoreChange(usize),
    CommitChange,
    CatchUp(usize),
    Claim { panel: usize, seat: usize },
    Recover,
}

/// These are checked apart: together they make too many states.
#[derive(Clone, Copy, PartialEq)]
enum Setting {
    TwoVoters,
    /// One voter stands for two that are called in turn.
    ChangeOfThePanel,
}

struct Shares {
    setting: Setting,
    /// Before and after the change.
    panels: [Panels; 2],
    bug: Option<Bug>,
}

impl Shares {
    fn new(setting: Setting, bug: Option<Bug>) -> Shares {
        let panel = |first: u32| {
            let ids = || (first..).take(SEATS).map(PeerId);
            let processes = ids().map(|id| (id, Process(1))).collect();
            Panel::of(ids().map(|id| (id, String::new()))).naming(&processes, &Panel::default())
        };
        let old = Panels::first(panel(0));
        let new = old.changing_to(panel(SEATS as u32)).changed().unwrap();
        Shares { setting, panels: [old, new], bug }
    }

    fn count(&self, Round { panel, ayes, .. }: Round) -> Count {
        let seats = self.panels[panel].sitting.0.iter().enumerate().filter(|(seat, _)| ayes >> seat & 1 == 1);
        self.panels[panel].count(&Ayes::from_iter(seats.map(|(_, it)| (it.id, Process(1))))).unwrap()
    }

    fn reply(&self, world: &mut World, round: Round) {
        world.counts.add(self.count(round));
        world.is_confirmed |= world.counts.carried(Quorum::Confirm).is_some();
        if self.bug == Some(Bug::CountsAnArbiterTwice) {
            world.sum += round.ayes.count_ones();
            world.is_confirmed |= world.sum as usize >= MAJORITY;
        }
    }
}

fn most(panel: &[Arbiter; SEATS], test: fn(&Arbiter) -> bool) -> bool {
    panel.iter().filter(|it| test(it)).count() >= MAJORITY
}

impl Model for Shares {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        let (voters, panels) = if self.setting == Setting::TwoVoters { (2, 1) } else { (1, 2) };
        actions.extend([Action::Begin, Action::CommitChange, Action::Recover]);
        for voter in 0..voters {
            actions.extend(
                [Action::Call, Action::BeginRound, Action::EndRound, Action::CatchUp].map(|it| it(voter)),
            );
            actions.extend((0..SEATS).map(|seat| Action::Vouch { voter, seat }));
        }
        actions
            .extend((0..panels).flat_map(|panel| (0..SEATS).map(move |seat| Action::Claim { panel, seat })));
        actions.extend((0..SEATS).filter(|_| panels > 1).map(Action::StoreChange));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = Some(world).filter(|it| !it.is_confirmed)?.clone();
        match action {
            Action::Begin if world.began_late.is_none() => world.began_late = Some(world.is_recovered),
            Action::Call(voter) if world.began_late.is_some() && world.calls < 2 => {
                world.calls += 1;
                let it = &mut world.voters[voter];
                match (&mut it.round, it.last) {
                    (Some(round), _) if self.bug == Some(Bug::JoinsARoundUnderWay) => {
                        round.is_for_asker = true
                    }
                    (_, Some(last)) => self.reply(&mut world, last),
                    _ => it.asker_waits = true,
                }
            }
            // Also for other askers.
            Action::BeginRound(voter) if world.voters[voter].round.is_none() => {
                let it = &mut world.voters[voter];
                it.round = Some(Round {
                    panel: it.panel,
                    ayes: 0,
                    is_for_asker: std::mem::take(&mut it.asker_waits),
                });
            }
            Action::Vouch { voter, seat } => {
                let round = world.voters[voter].round.as_mut()?;
                let Arbiter { has_claim, has_change } = world.arbiters[round.panel][seat];
                (!has_claim && (!has_change || self.bug == Some(Bug::OverlooksLaterPanels))).then_some(())?;
                round.ayes |= 1 << seat;
            }
            Action::EndRound(voter) => {
                let round = world.voters[voter].round.take()?;
                world.voters[voter].last = Some(round).filter(|_| self.bug == Some(Bug::KeepsTheLastCount));
                if round.is_for_asker {
                    self.reply(&mut world, round);
                }
            }
            Action::StoreChange(seat) if !world.arbiters[0][seat].has_claim => {
                world.arbiters[0][seat].has_change = true
            }
            Action::CommitChange if most(&world.arbiters[0], |it| it.has_change) => world.is_changed = true,
            Action::CatchUp(voter) if world.is_changed => world.voters[voter].panel = 1,
            Action::Claim { panel, seat } => world.arbiters[panel][seat].has_claim = true,
            // From the new panel, from the old one where that tells of no change, or else from both.
            Action::Recover => {
                let [old, new] = world.arbiters.map(|panel| most(&panel, |it| it.has_claim));
                let is_untold = most(&world.arbiters[0], |it| it.has_claim && !it.has_change);
                (new && (old || world.is_changed) || is_untold).then_some(())?;
                world.is_recovered = true;
            }
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("given up", |_, it| !it.is_confirmed || it.began_late == Some(false)),
            Property::<Self>::sometimes("confirms", |_, it| it.is_confirmed),
            Property::<Self>::sometimes("asks late", |_, it| it.began_late == Some(true)),
        ]
    }
}

#[test]
fn nothing_that_begins_after_a_recovery_is_confirmed_for_the_voters_that_it_gave_up() {
    for setting in [Setting::TwoVoters, Setting::ChangeOfThePanel] {
        let checker = Shares::new(setting, None).checker().threads(2).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn the_model_catches_each_planted_bug() {
    let bugs = [
        (Setting::TwoVoters, Bug::JoinsARoundUnderWay),
        (Setting::TwoVoters, Bug::KeepsTheLastCount),
        (Setting::TwoVoters, Bug::CountsAnArbiterTwice),
        (Setting::ChangeOfThePanel, Bug::OverlooksLaterPanels),
    ];
    for (setting, bug) in bugs {
        let checker = Shares::new(setting, Some(bug)).checker().finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_bfs().join().assert_any_discovery("given up");
    }
}
