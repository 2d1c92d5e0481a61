//! What version 4 does with drops and appends that have no date, and with counts of expired rows.

use std::time::Duration;

use super::*;
use crate::{AppendRequest, Behind, Cause, Purged, UpgradeStep};

impl Script {
    pub(super) fn finalize(&mut self, version: format::Version) {
        self.state.common.gate.active = version;
        assert_eq!(self.run(Command::Upgrade(UpgradeStep::Finalize(version))), Outcome::Done);
    }

    pub(super) fn at_version(version: format::Version) -> Script {
        let mut script = Script::small(14);
        script.finalize(version);
        script
    }

    fn append_by_name(&mut self, sequence: u64, rows: u64) -> Outcome {
        let Command::Commit(commit) = self.commit(self.home().id, rows, Some(sequence)) else { panic!() };
        let request = Some(AppendRequest { sent_after: Some(Snapshot(0)), ..AppendRequest::default() });
        self.run(Command::Commit(Commit { request, ..commit }))
    }

    pub(super) fn purge_all(&mut self) {
        self.run(Command::Purge { what: Purged::All, seen: self.state.snapshot });
    }
}

fn of_a_dropped_table(latest: u64) -> Outcome {
    Outcome::Refused(Refusal::SequenceOfDroppedTable { latest })
}

fn is_committed(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Committed { .. })
}

#[test]
fn a_sequence_of_any_earlier_table_is_refused_for_good_unless_the_append_names_its_table() {
    let mut script = Script::at_version(format::V4);
    script.append_by_name(5, 1);
    script.remake();
    assert!(is_committed(script.run(script.commit(script.home().id, 1, Some(1)))));
    script.remake();
    script.purge_all();
    let (mut state, parts) = script.state.clone().split();
    assert_eq!(state.former_producers, Default::default());
    parts.for_each(|part| state.put_back(format::decode(&format::encode(&part)).unwrap(), None));
    assert_eq!(state.former_producers, script.state.former_producers);
    script.state = state;
    for (sequence, rows) in [(5, 1), (5, 1), (1, 1), (3, 0)] {
        assert_eq!(script.append_by_name(sequence, rows), of_a_dropped_table(5));
    }
    assert!(is_committed(script.append_by_name(6, 1)));
}

#[test]
fn a_dropped_tables_producer_keeps_its_note_only_from_version_5() {
    let note = crate::Note::new("far").unwrap();
    let noted = Outcome::Refused(Refusal::NoteOfDroppedTable { latest: 5, note });
    for (floor, refusal) in [(format::V4, of_a_dropped_table(5)), (format::V5, noted)] {
        let mut script = Script::at_version(floor);
        let Command::Commit(commit) = script.commit(script.home().id, 1, Some(5)) else { unreachable!() };
        let generation = Some(crate::Generation { number: 0, note });
        let request = Some(AppendRequest { generation, ..AppendRequest::default() });
        assert!(is_committed(script.run(Command::Commit(Commit { request, ..commit }))));
        script.remake();
        let (mut state, parts) = script.state.clone().split();
        parts.for_each(|part| state.put_back(format::decode(&format::encode(&part)).unwrap(), None));
        assert_eq!(state.former_producers, script.state.former_producers);
        assert_eq!(script.append_by_name(5, 1), refusal);
    }
}

#[test]
fn the_notes_of_version_3_go_on_counting() {
    let mut script = Script::small(14);
    script.state.common.gate = format::Gate::at(format::V3);
    script.append_by_name(2, 1);
    script.remake();
    assert_eq!(script.state.clone().split().1.count(), 2, "a cell, and the dropped table's producers");
    script.finalize(format::V4);
    assert_eq!([1, 2, 2].map(|sequence| script.append_by_name(sequence, 1)), [of_a_dropped_table(2); 3]);
}

#[test]
fn a_former_producer_takes_its_room_once_until_it_is_forgotten() {
    let mut script = Script::at_version(format::V4);
    script.append_by_name(1, 1);
    let (bytes, before_the_drop) = (script.state.producer_bytes(), script.state.snapshot);
    script.remake();
    assert_eq!(script.state.producer_bytes(), bytes);
    script.purge_all();
    assert_eq!(script.state.producer_bytes(), bytes);

    let forget = Command::ForgetFormerProducers { table: "t".into(), prefix: String::new() };
    let late = Proposal { born: before_the_drop, ..script.proposal(forget) };
    assert_eq!(script.deliver(late), Some(Outcome::Forgot(0)));
    let forget = Command::ForgetProducers { table: script.table, prefix: String::new() };
    assert_eq!((script.run(forget), script.state.producer_bytes()), (Outcome::Forgot(1), 0));
    assert!(is_committed(script.append_by_name(1, 1)));
}

#[test]
fn only_a_drop_with_a_date_may_age_out() {
    let mut script = Script::at_version(format::V4);
    let first = script.table;
    script.remake();
    script.run(Command::Discard { table: script.table, cascade: false });
    let trash = script.followed.trash().map(|it| (it.table.id, it.cause, it.awaits_purge()));
    assert_eq!(
        Vec::from_iter(trash),
        [(first, Cause::Dropped, true), (script.table, Cause::Discarded, false)]
    );
}

#[test]
fn a_producers_commit_is_refused_unless_its_count_holds_by_the_horizon() {
    let mut script = Script::at_version(format::V4);
    let (table, period) = (script.table, Duration::from_secs(1));
    script.run(Command::SetRetention { table, period: Some(period), restores: true });
    script.run(Command::Expire { table, period, horizon: 50, seen: Some(script.state.snapshot) });
    // Its rows have the times 10, 40 and 70.
    let mut count = |expired, horizons| {
        let Command::Commit(commit) = script.commit(script.home().id, 3, Some(1)) else { panic!() };
        let commit = Commit {
            summary: Summary { time: Some((0, 70)), ..commit.summary },
            no_rows_in: i64::MIN..10,
            request: Some(AppendRequest { expired, ..AppendRequest::default() }),
            ..commit
        };
        script.run(match horizons {
            Some(horizons) => Command::CommitWithExpired { commit, horizons },
            None => Command::Commit(commit),
        })
    };
    for (expired, horizons) in [(0, None), (1, Some(11..=40)), (3, Some(71..=i64::MAX))] {
        assert_eq!(count(expired, horizons), Outcome::Refused(Refusal::Miscounted));
    }
    let Outcome::Committed { behind, .. } = count(2, Some(41..=70)) else { panic!() };
    assert_eq!(behind, Some(Behind { horizon: 50, rows: 2 }));
}
