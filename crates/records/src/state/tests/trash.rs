use std::time::Duration;

use layout::{HOUR, MINUTE};

use super::*;
use crate::{Hold, Purged, Tick};

const DAY: Duration = Duration::from_hours(24);
const OUTDATED: Outcome = Outcome::Refused(Refusal::Outdated);
const OVERTAKEN: Verdict = Some(Outcome::Refused(Refusal::Overtaken));

impl Script {
    fn tick(&self, seconds: u64, jump: i64) -> Command {
        let (clock, passed) = (self.followed.clock(), Duration::from_secs(seconds));
        let time = Some(clock.time.unwrap_or(0) + passed.as_micros() as i64 + jump);
        Command::Tick(Tick {
            after: clock.ticked,
            cell: CellId(0),
            passed,
            time,
            jump,
            most_lead: HOUR as u64,
        })
    }

    fn pass(&mut self, seconds: u64, jump: i64) {
        assert_eq!(self.run(self.tick(seconds, jump)), Outcome::Done);
    }

    fn drop_to_trash(&mut self) {
        self.run(Command::DropTable { table: self.table, cascade: false, to_trash: true });
    }

    fn undrop(&mut self) -> Outcome {
        self.run(Command::Undrop { table: self.table, name: "t".into() })
    }

    fn keep_for(&mut self, period: Option<Duration>) -> Snapshot {
        self.run(Command::SetRetention { table: self.table, period, restores: true });
        self.state.snapshot
    }

    fn expire_until(&mut self, horizon: i64) -> Outcome {
        let (period, seen) = (self.retention().period.unwrap(), Some(self.state.snapshot));
        self.run(Command::Expire { table: self.table, period, horizon, seen })
    }
}

#[test]
fn only_time_that_has_passed_since_the_drop_is_counted_and_only_once() {
    let mut script = Script::small(14);
    script.pass(0, 0);
    script.drop_to_trash();
    script.pass(500, 0);
    let of_a_second_detector = script.tick(60, 0);
    script.pass(60, 9000 * HOUR);
    assert_eq!(script.run(of_a_second_detector), OUTDATED);
    assert_eq!(script.followed.trashed(script.table).unwrap().age, Duration::from_mins(1));
}

#[test]
fn a_late_purge_spares_a_table_that_was_dropped_again() {
    for what in [Purged::Table, |_| Purged::All] {
        let mut script = Script::small(14);
        script.append_times(7, (0, 9));
        script.drop_to_trash();
        let late = script.proposal(Command::Purge { what: what(script.table), seen: script.state.snapshot });
        script.undrop();
        script.drop_to_trash();
        script.deliver(late);
        assert_eq!((script.undrop(), script.rows()), (Outcome::Done, 7));
        script.drop_to_trash();
        script.run(Command::Purge { what: what(script.table), seen: script.state.snapshot });
        assert_eq!((script.undrop(), script.rows()), (Outcome::Refused(Refusal::UnknownTable), 0));
    }
}

#[test]
fn a_commit_that_the_drop_refused_is_not_taken_once_the_table_is_back() {
    let mut script = Script::small(14);
    let Command::Commit(commit) = script.commit(script.home().id, 5, None) else { panic!() };
    let commit = script.proposal(Command::Commit(Commit { producer: Some(("p".into(), 1)), ..commit }));
    script.drop_to_trash();
    assert_eq!(script.deliver(commit.clone()), Some(Outcome::Refused(Refusal::UnknownTable)));
    script.undrop();
    script.deliver(commit);
    assert_eq!(script.rows(), 0);
}

#[test]
fn late_deletions_spare_rows_that_have_come_back_and_expired_again() {
    let mut script = Script::small(14);
    let (table, stripes) = (script.table, vec![script.append_times(100, (0, 9))]);
    script.keep_for(Some(DAY));
    script.expire_until(HOUR);
    let seen = script.state.snapshot;
    script.keep_for(None);
    script.keep_for(Some(DAY));
    script.expire_until(HOUR);
    assert_eq!(
        script.run(Command::DeleteExpired { table, floor: HOUR, stripes, seen: Some(seen) }),
        OUTDATED
    );
    script.run(Command::Purge { what: Purged::Expired(table), seen });
    assert_eq!((script.rows(), script.retention().floor), (100, i64::MIN));
}

#[test]
fn a_jump_holds_expiry_until_the_clocks_return_or_it_is_confirmed() {
    let mut script = Script::small(14);
    script.keep_for(Some(DAY));
    let confirmed_before = script.proposal(Command::ResumeExpiry);
    script.pass(1, 100 * HOUR);
    assert_eq!(script.deliver(confirmed_before), OVERTAKEN);
    assert_eq!((script.followed.clock().hold(), script.expire_until(HOUR)), (Some(Hold::Clocks), OUTDATED));
    script.pass(10_000_000, 0);
    script.pass(1, -100 * HOUR);
    assert_eq!((script.followed.clock().hold(), script.followed.clock().lead), (None, 0));

    script.pass(1, 100 * HOUR);
    script.run(Command::ResumeExpiry);
    let time = script.followed.clock().time.unwrap();
    assert_eq!(script.expire_until(crate::due_horizon(DAY, time)), Outcome::Done);
    script.run(Command::Purge { what: Purged::All, seen: script.state.snapshot });
    script.pass(0, -100 * HOUR);
    assert!(
        script.retention().closed_times().contains(&(time - 100 * HOUR)),
        "a fresh row would not be seen"
    );
}

#[test]
fn a_horizon_that_version_22_left_in_the_future_hides_no_fresh_row() {
    for is_deleted in [false, true] {
        let mut script = Script::small(14);
        let (table, horizon) = (script.table, 9000 * HOUR);
        script.run(Command::SetRetention { table, period: Some(DAY), restores: false });
        script.run(Command::Expire { table, period: DAY, horizon, seen: None });
        if is_deleted {
            script.run(Command::DeleteExpired { table, floor: horizon, stripes: Vec::new(), seen: None });
        }
        script.pass(0, 0);
        let retention = script.retention();
        assert_eq!(
            (retention.horizon() < 0, retention.closed_times().contains(&0)),
            (!is_deleted, is_deleted)
        );
    }
}

#[test]
fn only_rows_that_time_has_passed_are_not_sudden() {
    let mut script = Script::small(14);
    script.keep_for(Some(2 * DAY));
    script.append_times(100, (0, 99 * HOUR));
    script.expire_until(HOUR);
    script.keep_for(Some(DAY));
    [2, 3, 50].into_iter().for_each(|hours| _ = script.expire_until(hours * HOUR));
    assert_eq!(
        Vec::from_iter(script.retention().trash.iter().map(|rows| rows.is_sudden)),
        [false, true, false, true]
    );
}

#[test]
fn rows_that_version_22_was_about_to_delete_are_sudden_only_if_they_span_many_steps() {
    for (hours, is_sudden) in [(2, false), (50, true)] {
        let mut script = Script::small(14);
        let table = script.table;
        script.pass(1_000_000, 0);
        script.run(Command::SetRetention { table, period: Some(DAY), restores: false });
        script.run(Command::Expire { table, period: DAY, horizon: hours * HOUR, seen: None });
        script.run(Command::DeleteExpired { table, floor: HOUR, stripes: Vec::new(), seen: None });
        script.pass(1, 0);
        assert_eq!(script.retention().trash[0].is_sudden, is_sudden);
    }
}

#[test]
fn the_labels_of_dropped_tables_never_keep_a_table_from_being_made_anew() {
    let mut script = Script::small(14);
    let labels = Vec::from_iter((0..2000).map(|number| format!("site{number}")));
    for _ in 0..100 {
        script.use_new_table("switches");
        script.run(Command::AdmitLabels {
            table: script.table,
            column: layout::ColumnId(0),
            labels: labels.clone(),
        });
        script.drop_to_trash();
    }
    let bytes: usize = script.followed.trash().map(|trashed| trashed.table.labels.bytes()).sum();
    assert!((15 << 20..=16 << 20).contains(&bytes), "{bytes} bytes do not fill the labels' budget");
}

#[test]
fn the_records_of_a_short_retention_are_bounded_and_no_row_is_taken_for_older_than_it_is() {
    let mut script = Script::small(14);
    script.pass(0, 0);
    script.keep_for(Some(Duration::from_hours(1)));
    for minute in 1..=1440 {
        script.expire_until(minute * MINUTE);
        script.pass(60, 0);
    }
    let trash = &script.retention().trash;
    assert_eq!((trash.len(), script.retention().horizons.len()), (64, 256));
    assert!(trash.iter().all(|rows| rows.age.as_micros() as i64 == 1440 * MINUTE - rows.until));
    assert!(trash.windows(2).all(|pair| pair[1].until - pair[0].until < HOUR), "some wait too long");
}

proptest! {
    /// Rows at whole hours come, expire, come back and are purged, in any order.
    #[test]
    fn an_old_snapshot_sees_what_it_first_saw_or_is_refused(steps in prop::collection::vec((0..6u8, 0..40i64), 1..60)) {
        let mut script = Script::small(14);
        script.keep_for(Some(DAY));
        let (mut rows, mut seen) = (Vec::new(), Vec::new());
        for (step, hours) in steps {
            let (table, time) = (script.table, hours * HOUR);
            match step {
                0 | 1 if script.retention().closed_times().is_empty() => {
                    script.append_times(100, (time, time));
                    rows.push(time);
                }
                2 | 3 if script.retention().period.is_some() => _ = script.expire_until(time),
                4 => _ = script.keep_for((hours < 30).then(|| DAY + Duration::from_hours(hours as u64))),
                _ => _ = script.run(Command::DeleteExpired { table, floor: time, stripes: Vec::new(), seen: Some(script.state.snapshot) }),
            }
            let retention = script.retention();
            let from = |rows: &[i64], horizon: i64| rows.iter().filter(|&&time| time >= horizon).count();
            seen.push((script.state.snapshot, rows.len(), from(&rows, retention.horizon())));
            prop_assert_eq!(retention.trash.last().map_or(retention.floor, |rows| rows.until), retention.horizon());
            for &(snapshot, appended, count) in &seen {
                match retention.horizon_for(snapshot, None).map(|horizon| horizon.unwrap_or(i64::MIN)) {
                    Ok(horizon) => prop_assert!(horizon >= retention.floor && from(&rows[..appended], horizon) == count),
                    Err(_) => prop_assert!(snapshot < script.state.snapshot && retention.floor > i64::MIN),
                }
            }
        }
    }
}
