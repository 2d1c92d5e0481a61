//! Moving a table's horizon and its floor, and forgetting the stripes under that.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use layout::{Snapshot, StripeId, TableId};

use super::{Decision, State};
use crate::change::CommonChange;
use crate::{Floor, Outcome, Refusal, Retention};

impl State {
    pub(super) fn retention(&self, table: TableId) -> Result<Retention, Refusal> {
        self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        Ok(self.common.retentions.get(&table).cloned().unwrap_or_default())
    }

    pub(super) fn put_retention(&mut self, table: TableId, retention: Retention) -> Decision {
        if retention != self.retention(table)? {
            self.change_common(CommonChange::Retention(table, Box::new(retention)));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn set_retention(
        &mut self,
        table: TableId,
        period: Option<Duration>,
        restores: bool,
    ) -> Decision {
        let before = self.retention(table)?;
        let is_shorter = period.unwrap_or(Duration::MAX) < before.in_force().unwrap_or(Duration::MAX);
        let mut retention = Retention { period, is_held: false, ..before };
        if restores {
            if is_shorter {
                retention.shortened = Some(self.snapshot);
            }
            let time = retention.reckoned_at().max(self.common.clock.sure_time().unwrap_or(i64::MIN));
            retention.restore(time, self.snapshot);
        }
        // A `RESET` of no retention must show too, since no undated retention may follow it.
        if self.common.gate.floor >= format::V4 && !self.common.retentions.contains_key(&table) {
            self.change_common(CommonChange::Retention(table, Box::default()));
        }
        self.put_retention(table, retention)
    }

    /// Refuses what was decided at the snapshot `seen`, if rows have come back since.
    fn check_seen(&self, retention: &Retention, seen: Option<Snapshot>) -> Result<(), Refusal> {
        match seen {
            Some(seen) if seen < retention.restored => Err(Refusal::Outdated),
            Some(seen) => self.check_no_recovery_since(seen),
            None => Ok(()),
        }
    }

    /// Refuses an append unless its writer has found no row in the table's closed times, as they are now.
    pub(super) fn check_times(&self, table: TableId, checked: &Range<i64>) -> Result<(), Refusal> {
        let Some(retention) = self.common.retentions.get(&table) else { return Ok(()) };
        let closed = match self.spares_needed_rows() {
            true => retention.refused_times(retention.floor),
            false => retention.closed_times(),
        };
        let is_checked = closed.is_empty() || checked.start <= closed.start && closed.end <= checked.end;
        is_checked.then_some(()).ok_or(Refusal::ClosedTimes)
    }

    /// Gives an append's rows that are behind the horizon, or the one that is due, their time in the trash.
    pub(super) fn keep_late_rows(&mut self, table: TableId, earliest: Option<i64>) -> Decision {
        match self.common.retentions.get(&table).zip(earliest) {
            Some((retention, earliest)) if earliest < retention.horizon() && self.spares_needed_rows() => {
                let mut retention = retention.clone();
                retention.keep_late_rows(earliest, self.common.clock.ticked, self.snapshot);
                self.put_retention(table, retention)
            }
            Some((retention, earliest)) if Some(earliest) < self.common.due_but_for_a_hold(table) => {
                self.put_retention(table, Retention { shortened: Some(self.snapshot), ..retention.clone() })
            }
            _ => Ok(Outcome::Done),
        }
    }

    /// Lowers a `floor` that was decided at the snapshot `seen`, if rows have arrived under it since.
    pub(super) fn spare_late_rows(&self, retention: &Retention, floor: i64, seen: Snapshot) -> i64 {
        if self.spares_needed_rows() { floor.min(retention.in_trash_since(seen)) } else { floor }
    }

    pub(super) fn note_arrival(&mut self, table: TableId, times: &[Range<i64>]) {
        let horizon = self.common.retentions.get(&table).map_or(i64::MIN, Retention::horizon);
        Arc::make_mut(self.arrivals.entry(table).or_default()).note(times, horizon, self.snapshot);
    }

    pub(super) fn expire(
        &mut self,
        table: TableId,
        period: Duration,
        horizon: i64,
        seen: Option<Snapshot>,
    ) -> Decision {
        let mut retention = self.retention(table)?;
        self.check_seen(&retention, seen)?;
        let is_held = self.common.clock.hold().is_some();
        if is_held || retention.in_force() != Some(period) || horizon <= retention.horizon() {
            return Err(Refusal::Outdated);
        }
        let passed = self.move_horizon(table, &mut retention, period, horizon);
        if seen.is_some() {
            retention.put_in_trash(passed, self.snapshot);
        }
        self.put_retention(table, retention)
    }

    /// Gives the earliest time and snapshot of the rows that it passes.
    fn move_horizon(
        &mut self,
        table: TableId,
        retention: &mut Retention,
        period: Duration,
        horizon: i64,
    ) -> Option<(i64, Snapshot)> {
        let passed = self.arrivals.get_mut(&table).and_then(|it| Arc::make_mut(it).expire(horizon));
        // The arrivals have forgotten the rows that came back, and never knew those that came behind a horizon.
        let again = retention.expire_restored(horizon);
        let passed = passed.into_iter().chain(again).reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
        if let Some((time, first)) = passed {
            retention.earliest = retention.earliest.min(time);
            retention.outlive(first, self.snapshot);
        }
        (retention.expired_by, retention.as_of) = (period, None);
        retention.horizons.push((self.snapshot, horizon));
        passed
    }

    /// Follows [`Self::skip`], for a floor that a lost entry had set. The stripes under it are forgotten later, as usual.
    pub fn keep_floor(&mut self, table: TableId, floor: Floor) {
        let trashed = self.common.trash.get(&table);
        if trashed.is_none() && !self.common.tables.contains_key(&table) {
            return;
        }
        let kept = trashed.map_or(self.common.retentions.get(&table), |it| it.retention.as_ref());
        let mut retention = kept.cloned().unwrap_or_default();
        if floor.time > retention.horizon() {
            self.move_horizon(table, &mut retention, floor.expired_by, floor.time);
        }
        retention.raise_floor(floor.time);
        match self.common.trash.get_mut(&table) {
            Some(trashed) => trashed.retention = Some(retention),
            None => drop(self.common.retentions.insert(table, retention)),
        }
    }

    pub(super) fn delete_expired(
        &mut self,
        table: TableId,
        floor: i64,
        stripes: Vec<StripeId>,
        seen: Option<Snapshot>,
    ) -> Decision {
        let mut retention = self.retention(table)?;
        self.check_seen(&retention, seen)?;
        if floor > retention.horizon() {
            return Err(Refusal::Outdated);
        }
        retention.raise_floor(seen.map_or(floor, |seen| self.spare_late_rows(&retention, floor, seen)));
        let floor = retention.floor;
        self.put_retention(table, retention)?;
        self.free_stripes(table, floor, stripes)
    }
}
