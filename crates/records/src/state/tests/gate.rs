use std::time::Duration;

use format::{Gate, Program, Version};

use super::*;

const OLD: Version = Version::FIRST_GATED;
const NEW: Version = Version(3);
const LACKING: Outcome = Outcome::Refused(Refusal::PeersLackVersion);
const OUTDATED: Outcome = Outcome::Refused(Refusal::Outdated);

/// The peer joins as it did at first, but for its program.
fn restart(script: &mut Script, id: u32, newest: Version) -> Outcome {
    let mut join = script.log[id as usize][0].command.clone();
    let Command::Join { program, .. } = &mut join else { panic!("the log begins with the joins") };
    *program = Some(Program { newest, ..Program::default() });
    script.run(join)
}

fn activate(without_absent: bool) -> Command {
    Command::Upgrade(UpgradeStep::Activate { version: NEW, without_absent })
}

fn upgraded(peers: std::ops::Range<u32>) -> Script {
    let mut script = Script::small(15);
    peers.for_each(|peer| assert_eq!(restart(&mut script, peer, NEW), Outcome::Done));
    script
}

#[test]
fn only_a_peer_that_is_down_and_has_no_vote_may_be_passed_over_and_then_it_stays_down() {
    let (mut script, peer) = (upgraded(1..15), PeerId(0));
    assert_eq!(script.run(activate(true)), LACKING);
    script.run(Command::SetUp { peer, up: false });
    assert_eq!(script.run(activate(false)), LACKING);
    script.state.seated = vec![peer];
    assert_eq!(script.run(activate(true)), LACKING);
    script.state.seated.clear();
    assert_eq!(script.run(activate(true)), Outcome::Done);
    assert_eq!(script.followed.gate(), Gate { active: NEW, floor: OLD });

    assert_eq!(restart(&mut script, 0, OLD), LACKING);
    assert!(!script.followed.is_up(peer));
    assert_eq!(restart(&mut script, 0, NEW), Outcome::Done);
    assert!(script.followed.is_up(peer));
}

#[test]
fn a_table_whose_producers_version_2_forgot_begins_a_new_era_with_version_3() {
    for (prefix, is_forgotten) in [("a", true), ("b", false)] {
        let mut script = upgraded(0..15);
        script.run(script.commit_as("a", 1));
        script.run(Command::ForgetProducers { table: script.table, prefix: prefix.into() });
        script.run(activate(false));
        assert_eq!(script.followed.era_of_producers(script.table), None);
        script.run(Command::Upgrade(UpgradeStep::Finalize(NEW)));
        assert_eq!(script.followed.era_of_producers(script.table).is_some(), is_forgotten);
    }
}

#[test]
fn the_floor_rises_only_to_the_active_version_and_never_falls() {
    let mut script = upgraded(0..15);
    let mut step = |step| (script.run(Command::Upgrade(step)), script.followed.gate());
    let to = |version| UpgradeStep::Activate { version, without_absent: true };
    assert_eq!(step(UpgradeStep::Finalize(NEW)), (OUTDATED, Gate::at(OLD)));
    step(to(NEW));
    assert_eq!(step(UpgradeStep::Revert(OLD)), (Outcome::Done, Gate::at(OLD)));
    step(to(NEW));
    assert_eq!(step(UpgradeStep::Finalize(NEW)), (Outcome::Done, Gate::at(NEW)));
    for back in [UpgradeStep::Revert(OLD), UpgradeStep::Finalize(OLD), to(OLD)] {
        assert_eq!(step(back), (OUTDATED, Gate::at(NEW)));
    }
    assert_eq!(step(to(Version(4))), (LACKING, Gate::at(NEW)));
}

#[test]
fn a_late_activation_does_not_undo_a_revert() {
    let mut script = upgraded(0..15);
    let late = script.proposal(activate(false));
    script.run(Command::Upgrade(UpgradeStep::Revert(OLD)));
    assert_eq!(script.deliver(late), Some(Outcome::Refused(Refusal::Overtaken)));
    assert_eq!(script.followed.gate(), Gate::at(OLD));
}

#[test]
fn a_migration_asks_no_peer_and_no_number_after_the_old_log_names_anything() {
    let mut script = Script::small(15);
    let old_end = script.state.snapshot;
    (0..3).for_each(|id| _ = restart(&mut script, id, format::V4));
    let since_1970 = Duration::from_secs(1_800_000_000);
    let migrate = Command::Migrate { to: format::V4, old_end, since_1970, chance: 0 };
    assert_eq!(script.run(migrate.clone()), Outcome::Done);
    assert_eq!(script.followed.gate(), Gate::at(format::V4));
    let numbers = script.followed.common().lost.clone();
    assert_eq!(numbers.numbered(old_end.0), Some(old_end));
    assert!((1..1000).all(|later| numbers.numbered(old_end.0 + later).is_none()));

    script.run(migrate);
    assert_eq!(script.followed.common().lost.offset(), numbers.offset(), "a second one does nothing");
}

#[test]
fn a_recovery_migrates_only_what_its_program_does_not_serve() {
    let program = Program { newest: format::V4, oldest: NEW, ..Program::default() };
    for (noted, floor) in
        [(None, format::V4), (Some(OLD), format::V4), (Some(NEW), NEW), (Some(format::V4), format::V4)]
    {
        let mut script = upgraded(0..15);
        script.run(activate(false));
        script.state.keep_gate(noted, program);
        assert_eq!(script.state.common.gate, Gate::at(floor));
    }
}

#[test]
fn a_migration_keeps_rows_and_replies_and_has_the_effects_of_each_finalizing() {
    let mut script = Script::small(15);
    let (group, table) = (script.home().id, script.table);
    let first = script.append(group, 7, Some(1));
    script.run(script.commit_as("a", 1));
    script.run(Command::ForgetProducers { table, prefix: "a".into() });
    let (old_end, rows, stripe) = (script.state.snapshot, script.rows(), script.stripe().id);
    // Each new leader begins with an empty entry.
    (0..2).for_each(|_| _ = script.write(Vec::new()));
    let since_1970 = Duration::from_secs(1_800_000_000);
    script.run(Command::Migrate { to: format::V4, old_end, since_1970, chance: 0 });

    assert!(script.followed.era_of_producers(table).is_some());
    assert_eq!((script.append(group, 7, Some(1)), script.rows()), (first, rows));
    let numbers = script.followed.common().lost.clone();
    assert!((0..=old_end.0).all(|old| numbers.numbered(old) == Some(Snapshot(old))));
    assert!((1..=3).all(|later| numbers.numbered(old_end.0 + later).is_none()));
    let schema = Box::new(script.state.common.tables[&table].schema.clone());
    let later = script.run(Command::CreateTable { name: "later".into(), schema });
    assert!(matches!(later, Outcome::Table(id) if id.0 > numbers.offset()));
    assert!(script.followed.gaps().any(|gap| gap.start > stripe));
}
