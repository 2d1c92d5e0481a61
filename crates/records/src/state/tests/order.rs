//! An operator's change that arrives after a later one.

use std::time::Duration;

use super::*;
use crate::state::order::MOST_SUBJECTS;
use crate::{AccessChange, Fingerprint, Role};

const DONE: Verdict = Some(Outcome::Done);
const OVERTAKEN: Verdict = Some(Outcome::Refused(Refusal::Overtaken));

fn keep(table: TableId, seconds: u64) -> Command {
    Command::SetRetention { table, period: Some(Duration::from_secs(seconds)), restores: true }
}

fn create(script: &Script, name: &str) -> Command {
    let schema = Box::new(script.followed.table("t").unwrap().schema.clone());
    Command::CreateTable { name: name.into(), schema }
}

#[test]
fn a_late_retention_is_refused_even_if_the_later_one_changed_nothing() {
    let mut script = Script::small(14);
    for _ in 0..2 {
        let late = script.proposal(keep(script.table, 1));
        script.run(keep(script.table, 90));
        assert_eq!(script.deliver(late), OVERTAKEN);
    }
    assert_eq!(script.run(keep(script.table, 1)), Outcome::Done);
}

#[test]
fn changes_of_different_things_and_equal_changes_go_side_by_side() {
    let mut script = Script::small(14);
    let commands = [create(&script, "t"), create(&script, "u"), keep(script.table, 9), keep(script.table, 9)];
    let entry = commands.map(|command| script.proposal(command)).to_vec();
    let verdicts = script.write(entry);
    assert_eq!(verdicts[0], Some(Outcome::Refused(Refusal::TableExists)));
    assert!(matches!(verdicts[1], Some(Outcome::Table(_))));
    assert_eq!(verdicts[2..], [DONE, DONE]);
}

#[test]
fn a_late_drop_spares_a_table_that_has_been_asked_for_since() {
    let mut script = Script::small(14);
    let late = script.proposal(Command::DropTable { table: script.table, cascade: false, to_trash: false });
    script.run(create(&script, "t"));
    assert_eq!(script.deliver(late), OVERTAKEN);
}

#[test]
fn a_late_revocation_spares_the_next_token_of_that_name() {
    let mut script = Script::small(14);
    let grant = |byte| {
        let (name, token) = ("a".into(), Fingerprint([byte; 32]));
        Command::Access(AccessChange::Grant { name, role: Role::Read, token, verifier: Default::default() })
    };
    let revoke = Command::Access(AccessChange::RevokeToken { name: "a".into() });
    script.run(grant(1));
    let late = script.proposal(revoke.clone());
    script.run(revoke);
    script.run(grant(2));
    assert_eq!(script.deliver(late), OVERTAKEN);
}

#[test]
fn no_delivery_of_an_undrain_undoes_a_later_drain() {
    let mut script = Script::small(16);
    let set = |draining| Command::SetDraining { peer: PeerId(3), draining };
    let answered = script.proposal(set(false));
    script.deliver(answered.clone());
    let late = script.proposal(set(false));
    script.run(set(true));
    assert_eq!([script.deliver(answered), script.deliver(late)], [DONE, OVERTAKEN]);
    assert!(script.followed.peer(PeerId(3)).unwrap().draining);
}

#[test]
fn a_late_forgetting_spares_producers_that_have_committed_since() {
    let mut script = Script::small(14);
    let late = script.proposal(Command::ForgetProducers { table: script.table, prefix: String::new() });
    let commit = |script: &mut Script| script.run(script.commit(script.home().id, 5, Some(1)));
    let first = commit(&mut script);
    assert_eq!(script.deliver(late), Some(Outcome::Forgot(0)));
    assert_eq!(commit(&mut script), first);
}

#[test]
fn a_late_change_is_refused_also_once_the_later_one_has_been_forgotten() {
    let mut script = Script::small(14);
    let late = script.proposal(keep(script.table, 1));
    script.run(keep(script.table, 90));
    for peer in 0..MOST_SUBJECTS as u32 {
        script.run(Command::Remove { peer: PeerId(100 + peer), silent: Vec::new() });
    }
    assert_eq!(script.deliver(late), OVERTAKEN);
    assert_eq!(script.run(keep(script.table, 1)), Outcome::Done);
}
