use std::time::Duration;

use super::*;
use crate::{Build, BuildId, Floor, Retention, Run};

const PERIOD: Duration = Duration::from_secs(60);
const OUTDATED: Outcome = Outcome::Refused(Refusal::Outdated);

impl Script {
    fn retaining() -> Script {
        let mut script = Script::small(14);
        script.run(Command::SetRetention { table: script.table, period: Some(PERIOD), restores: true });
        script
    }

    pub(super) fn append_times(&mut self, rows: u64, time: (i64, i64)) -> StripeId {
        let Command::Commit(mut commit) = self.commit(self.home().id, rows, None) else { panic!() };
        (commit.summary.time, commit.summary.untimed) = (Some(time), false);
        commit.times.push(time.0..time.1 + 1);
        self.run(Command::Commit(commit));
        self.stripe().id
    }

    fn expire(&mut self, horizon: i64) -> Outcome {
        self.run(Command::Expire {
            table: self.table,
            period: PERIOD,
            horizon,
            seen: Some(self.state.snapshot),
        })
    }

    fn delete(&mut self, floor: i64, stripes: &[StripeId]) -> Outcome {
        self.run(Command::DeleteExpired {
            table: self.table,
            floor,
            stripes: stripes.to_vec(),
            seen: Some(self.state.snapshot),
        })
    }

    pub(super) fn retention(&self) -> &Retention {
        self.followed.retention(self.table).unwrap()
    }
}

#[test]
fn a_snapshot_keeps_its_horizon_until_rows_that_it_sees_are_deleted() {
    let mut script = Script::retaining();
    let empty = script.state.snapshot;
    let stripes = [(10, 19), (20, 39)].map(|time| script.append_times(100, time));
    let whole = script.state.snapshot;
    script.expire(20);
    let first = script.state.snapshot;
    script.expire(30);
    let horizons = |script: &Script, window| {
        [empty, whole, first, script.state.snapshot].map(|at| script.retention().horizon_for(at, window))
    };
    assert_eq!(horizons(&script, None), [Ok(None), Ok(None), Ok(Some(20)), Ok(Some(30))]);

    script.delete(20, &stripes);
    assert_eq!(script.rows(), 100);
    assert_eq!(horizons(&script, None), [Ok(Some(20)), Err((10, 19)), Ok(Some(20)), Ok(Some(30))]);
    script.delete(30, &stripes);
    assert_eq!(horizons(&script, Some((25, 99))), [Ok(Some(30)), Err((25, 29)), Err((25, 29)), Ok(Some(30))]);
    assert_eq!(horizons(&script, Some((30, 99))), [Ok(Some(30)); 4]);
    assert_eq!((script.rows(), script.retention().horizons.len()), (100, 1));
}

#[test]
fn a_floor_from_a_lost_end_outlives_old_snapshots_and_takes_nothing_back() {
    let mut script = Script::retaining();
    let (table, empty) = (script.table, script.state.snapshot);
    script.append_times(100, (10, 39));
    let whole = script.state.snapshot;
    script.expire(20);
    let kept = script.state.snapshot;
    script.state.skip(100);
    let snapshots = [empty, whole, kept, script.state.snapshot];
    let mut keep = |table, time| {
        script.state.keep_floor(table, Floor { time, expired_by: PERIOD - Duration::from_micros(7) });
        let retention = script.state.common.retentions.get(&table)?;
        Some((snapshots.map(|at| retention.horizon_for(at, None)), retention.closed_times()))
    };
    assert_eq!(keep(table, 15), Some(([Ok(Some(15)), Err((10, 14)), Ok(Some(20)), Ok(Some(20))], 20..20)));
    let further = Some(([Ok(Some(30)), Err((10, 29)), Err((10, 29)), Ok(Some(30))], 23..30));
    assert_eq!(keep(table, 30), further);
    assert_eq!(keep(table, 20), further);
    assert_eq!(keep(TableId(table.0 + 50), 30), None, "it was made in the lost end");
}

#[test]
fn a_decision_from_an_old_view_deletes_nothing_that_is_retained() {
    let mut script = Script::retaining();
    let open = script.append_times(1, (10, 19));
    assert_eq!(script.delete(20, &[open]), OUTDATED, "the floor cannot pass the horizon");
    script.expire(20);
    script.append_times(1, (50, 59));
    script.delete(20, &[open]);
    assert_eq!(script.rows(), 2, "the stripe has been given newer rows");

    script.run(Command::SetRetention { table: script.table, period: Some(PERIOD * 2), restores: true });
    assert_eq!(script.expire(60), OUTDATED, "it was worked out from the shorter period");
    script.run(Command::DropTable { table: script.table, cascade: false, to_trash: false });
    assert_eq!(script.followed.retentions().count(), 0);
}

#[test]
fn a_deleted_stripe_takes_its_spent_groups_along_and_an_open_one_is_not_filled_again() {
    let mut script = Script::small(15);
    script.run(Command::SetRetention { table: script.table, period: Some(PERIOD), restores: true });
    let (moving, open) = (script.append_times(100, (0, 9)), script.append_times(1, (0, 9)));
    let mut members = script.home().members;
    members[0] = (0..15).map(PeerId).find(|peer| !members.contains(peer)).unwrap();
    script.run_for_group(Command::Move { stripe: moving, moves: 0, to: Target::New(members) });
    script.expire(10);
    script.delete(10, &[moving, open]);
    assert_eq!((script.rows(), script.followed.groups().len()), (0, 1));
    assert_ne!(script.append_times(1, (10, 19)), open);
}

#[test]
fn a_build_is_replaced_only_in_the_chain_and_under_the_floor_that_its_builder_saw() {
    let mut script = Script::retaining();
    script.run(Command::CreateRollup {
        table: script.table,
        name: "r".into(),
        definition: Vec::new(),
        is_default: false,
    });
    let (home, rollup) = (script.home(), script.followed.rollups().next().unwrap().id);
    let rechain = |view: &View, replace, id, stripes: &[StripeId]| {
        let runs = stripes.iter().copied().map(Run::from).collect();
        let (summary, last, stripes) = (Summary::default(), Snapshot(1), stripes.len());
        let (id, builder) = (BuildId(id), home.members[0]);
        let build = Build { id, builder, runs, stripes, summary, last, sheets: Vec::new(), trimmed: false };
        Command::Rechain(view.rechain(home.id, rollup, replace, Some(build)))
    };
    let [a, b, c] = [(0, 9), (10, 19), (0, 9)].map(|time| script.append_times(100, time));
    script.run(rechain(&script.followed, 0..0, 1, &[a]));
    script.run(rechain(&script.followed, 1..1, 2, &[b]));
    script.expire(10);
    script.delete(10, &[a, c]);
    assert_eq!(script.run(rechain(&script.followed, 2..2, 3, &[c])), OUTDATED, "its stripe is gone");

    let merge = rechain(&script.followed, 0..2, 4, &[a, b]);
    assert_eq!(script.run(rechain(&script.followed, 0..1, 5, &[])), Outcome::Done);
    assert_eq!(script.run(merge), OUTDATED, "the first build has changed, though the last has not");

    let from_lost_view = View { snapshot: Snapshot(script.state.snapshot.0 + 1), ..script.followed.clone() };
    script.state.skip(100);
    assert_eq!(script.run(rechain(&from_lost_view, 1..2, 6, &[b])), OUTDATED);
    assert_eq!(script.run(rechain(&script.followed, 1..2, 6, &[b])), Outcome::Done);
}

#[test]
fn a_late_row_costs_only_the_snapshots_that_saw_it() {
    let mut script = Script::retaining();
    let mut snapshots = Vec::new();
    for (time, horizon) in [((10, 19), Some(20)), ((50, 59), None), ((25, 29), Some(30))] {
        script.append_times(1, time);
        snapshots.push(script.state.snapshot);
        horizon.into_iter().for_each(|horizon| _ = script.expire(horizon));
        script.run(Command::CloseStripe { stripe: script.stripe().id });
    }
    script.delete(30, &[]);
    let answered = snapshots.iter().map(|&at| script.retention().horizon_for(at, None).is_ok());
    assert_eq!(Vec::from_iter(answered), [false, true, false]);
}

#[test]
fn rows_on_both_sides_of_earlier_ones_are_all_noted() {
    let mut script = Script::retaining();
    script.append_times(1, (20, 20));
    script.append_times(21, (10, 30));
    script.expire(25);
    let snapshot = script.state.snapshot;
    script.expire(40);
    script.delete(40, &[]);
    assert!(script.retention().horizon_for(snapshot, None).is_err());
}

/// With rows at a few times it is exact. With more than the catalog keeps apart, it still gives no wrong answer.
#[test]
fn a_snapshot_is_refused_if_it_saw_a_row_that_is_gone_and_otherwise_only_among_very_many_times() {
    for (seed, (appends, reach)) in (0..).zip([[(200, 300); 8].as_slice(), &[(1500, 100_000)]].concat()) {
        let (mut script, mut draws) = (Script::retaining(), 0u64..);
        let mut below = |end: i64| {
            (xxhash_rust::xxh3::xxh3_64_with_seed(&draws.next().unwrap().to_le_bytes(), seed) % end as u64)
                as i64
        };
        let (mut horizon, mut rows, mut seen) = (i64::MIN, Vec::new(), Vec::new());
        for _ in 0..appends {
            // Mostly late rows, or else the first append's would outlive every snapshot.
            let time = horizon.max(0) - 3 + below(8) + below(reach) * below(2) * i64::from(rows.len() > 100);
            script.append_times(1, (time, time));
            rows.push(time);
            seen.push((script.state.snapshot, rows.iter().copied().filter(|&it| it >= horizon).min()));
            if below(3) == 0 {
                horizon = horizon.max(0) + 1 + below(6);
                script.expire(horizon);
                script.delete(horizon, &[]);
                for &(snapshot, earliest) in &seen {
                    let is_refused = script.retention().horizon_for(snapshot, None).is_err();
                    let has_lost_a_row = earliest.is_some_and(|time| time < horizon);
                    assert!(is_refused == has_lost_a_row || is_refused && appends > 512, "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn a_commit_is_checked_against_the_times_that_are_closed_when_it_arrives() {
    const REFUSED: Outcome = Outcome::Refused(Refusal::ClosedTimes);
    let mut script = Script::retaining();
    script.append_times(1, (10, 19));
    script.expire(20);
    script.delete(20, &[]);
    let mut commit_under = |period, no_rows_in| {
        script.run(Command::SetRetention { table: script.table, period, restores: true });
        let Command::Commit(commit) = script.commit(script.home().id, 1, None) else { panic!() };
        script.run(Command::Commit(Commit { no_rows_in, ..commit }))
    };
    let longer = Some(PERIOD + Duration::from_micros(5));
    assert_ne!(commit_under(Some(PERIOD), 0..0), REFUSED);
    assert_eq!(commit_under(longer, 0..0), REFUSED, "its writer has not heard of the change");
    assert_ne!(commit_under(longer, 15..20), REFUSED);
    assert_eq!(commit_under(None, 15..20), REFUSED);
    assert_ne!(commit_under(None, i64::MIN..20), REFUSED);
    assert_ne!(commit_under(Some(PERIOD / 2), 0..0), REFUSED);
}
