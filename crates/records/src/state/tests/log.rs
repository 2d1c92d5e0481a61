//! The log holds effects: it means the same to every build, whatever policy wrote it.

use format::encode;

use super::churn::Churn;
use super::*;
use crate::{Members, Purpose};

/// Fourteen consecutive peers: a policy that `placement` would never follow.
fn run_of(first: u32) -> Members {
    std::array::from_fn(|slot| PeerId(first + slot as u32))
}

fn with(mut members: Members, slot: usize, peer: u32) -> Members {
    members[slot] = PeerId(peer);
    members
}

fn form(script: &mut Script, members: Members, purpose: Purpose) -> Outcome {
    let newest = script.followed.groups().map(|group| group.id).max();
    script.run(Command::FormGroup { members, purpose, newest })
}

/// Peers 0 to 29 in one cell and 30 to 43 in another, with no group, and without a call to `placement`.
fn admitted_by_hand() -> Script {
    let mut script = Script::new(0, 1, Settings { stripe_rows: 100, ..Settings::default() });
    for peer in (0..44).map(PeerId) {
        script.run(Command::Join {
            peer,
            address: String::new(),
            domain: String::new(),
            cell: None,
            program: None,
            zone: None,
        });
    }
    script.run(Command::Admit((0..44).map(|peer| (PeerId(peer), CellId(peer / 30))).collect()));
    script
}

/// If this fails, a log of the present version would be replayed wrongly: see `state::upgrade`. No change to `placement`
/// can make it fail.
#[test]
fn another_policy_needs_no_other_log() {
    let mut script = admitted_by_hand();
    let Outcome::Group(home) = form(&mut script, run_of(3), Purpose::Home) else { panic!() };
    let Outcome::Group(detour) = form(&mut script, with(run_of(3), 0, 29), Purpose::Detour(home)) else {
        panic!()
    };
    script.append(detour, 10, None);
    let Outcome::Group(next) = form(&mut script, with(run_of(3), 5, 0), Purpose::Successor(home)) else {
        panic!()
    };
    for to in [Target::New(with(run_of(3), 9, 20)), Target::Existing(next)] {
        let target = script.run_for_group(script.stripe().move_to(to));
        script.report(script.stripe().id, target, 0..14);
        assert_eq!(script.stripe().group, target);
    }
    assert_eq!(script.home().members, with(run_of(3), 5, 0));
    let past = [(3, 0), (29, 0), (12, 9), (20, 9), (8, 5), (0, 5)];
    assert_eq!(script.stripe().past, past.map(|(peer, slot)| (PeerId(peer), Slot(slot))));
}

#[test]
fn a_voter_with_other_ideas_of_placement_replays_the_same_groups() {
    let settings = Settings { stripe_rows: 100, cell_size: 40, ..Settings::default() };
    let mut churn = Churn::of(Script::new(80, 16, settings), 1);
    churn.live(20, 1);
    // Only `placement` reads the size of a cell, and the peers' domains.
    let mut other = State::new(ClusterId(1), Settings { cell_size: 14, ..settings });
    for (snapshot, mut entry) in (1..).map(Snapshot).zip(churn.script.log) {
        for proposal in &mut entry {
            if let Command::Join { domain, .. } = &mut proposal.command {
                domain.clear();
            }
        }
        other.apply(snapshot, entry);
    }
    assert_eq!(encode(&other.holdings), encode(&churn.script.state.holdings));
}

#[test]
fn no_policy_can_seat_a_drained_peer() {
    let mut script = admitted_by_hand();
    let Outcome::Group(home) = form(&mut script, run_of(0), Purpose::Home) else { panic!() };
    script.append(home, 10, None);
    script.run(Command::SetDraining { peer: PeerId(20), draining: true });
    let (members, refused) = (with(run_of(0), 5, 20), Outcome::Refused(Refusal::Outdated));
    for purpose in [Purpose::Home, Purpose::Detour(home), Purpose::Successor(home)] {
        assert_eq!(form(&mut script, members, purpose), refused);
    }
    assert_eq!(script.run(script.stripe().move_to(Target::New(members))), refused);
    script.run(Command::SetDraining { peer: PeerId(20), draining: false });
    assert!(matches!(form(&mut script, members, Purpose::Detour(home)), Outcome::Group(_)));
}

#[test]
fn a_drain_ends_only_while_the_cell_has_14_others_and_then_for_good() {
    let (mut script, peer) = (admitted_by_hand(), PeerId(20));
    let set_up = |script: &mut Script, up| {
        for peer in (13..30).map(PeerId).filter(|&it| it != peer) {
            script.run(Command::SetUp { peer, up });
        }
    };
    let seat = |script: &mut Script| form(script, with(run_of(0), 13, 20), Purpose::Home);
    let refused = Outcome::Refused;
    assert_eq!(script.run(Command::EndDrain { peer, silent: Vec::new() }), refused(Refusal::Outdated));
    script.run(Command::SetDraining { peer, draining: true });
    set_up(&mut script, false);
    assert_eq!(script.run(Command::EndDrain { peer, silent: Vec::new() }), refused(Refusal::TooFewPeers));
    assert_eq!(script.run(Command::Remove { peer, silent: Vec::new() }), refused(Refusal::TooFewPeers));

    set_up(&mut script, true);
    assert_eq!(script.run(Command::EndDrain { peer, silent: Vec::new() }), Outcome::Done);
    set_up(&mut script, false);
    script.run(Command::SetDraining { peer, draining: true });
    assert_eq!(seat(&mut script), refused(Refusal::Outdated));
    assert_eq!(script.run(Command::EndDrain { peer, silent: Vec::new() }), Outcome::Done);

    script.run(Command::SetDraining { peer, draining: false });
    script.run(Command::SetDraining { peer, draining: true });
    assert!(matches!(seat(&mut script), Outcome::Group(_)));
    set_up(&mut script, true);
    assert_eq!(script.run(Command::EndDrain { peer, silent: Vec::new() }), refused(Refusal::StillMember));
}

#[test]
fn no_policy_can_seat_a_peer_twice_or_give_it_a_second_slot() {
    let mut script = admitted_by_hand();
    let refused = Outcome::Refused(Refusal::UnsafeMembers);
    for stranger in [0, 30, 99] {
        assert_eq!(form(&mut script, with(run_of(0), 7, stranger), Purpose::Home), refused);
    }
    let Outcome::Group(shifted) = form(&mut script, run_of(1), Purpose::Home) else { panic!() };
    let Outcome::Group(home) = form(&mut script, run_of(0), Purpose::Home) else { panic!() };
    script.append(home, 100, None);
    let stale = script.stripe().move_to(Target::New(run_of(15)));
    script.run_for_group(script.stripe().move_to(Target::New(with(run_of(0), 2, 20))));
    assert_eq!(script.run(stale), Outcome::Refused(Refusal::Outdated));
    for to in [Target::Existing(shifted), Target::New(with(run_of(0), 3, 20)), Target::New(run_of(30))] {
        assert_eq!(script.run(script.stripe().move_to(to)), refused);
    }
}

#[test]
fn a_peer_that_reports_a_forgotten_slot_gets_no_other() {
    for is_moving in [false, true] {
        let mut script = admitted_by_hand();
        let Outcome::Group(home) = form(&mut script, run_of(0), Purpose::Home) else { panic!() };
        script.append(home, 100, None);
        let seat = |script: &mut Script, slot| {
            script.run(script.stripe().move_to(Target::New(with(run_of(0), slot, 20))))
        };
        if is_moving {
            seat(&mut script, 3);
        }
        let report = Command::HasHeld { stripe: script.stripe().id, peer: PeerId(20), slot: Slot(2) };
        script.run(report.clone());
        assert_eq!(script.stripe().moving_to, None);
        assert_eq!(seat(&mut script, 3), Outcome::Refused(Refusal::UnsafeMembers));
        let Outcome::Group(target) = seat(&mut script, 2) else { panic!() };
        script.run(report);
        assert_eq!(script.stripe().moving_to, Some(target));
    }
}
