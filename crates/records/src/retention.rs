//! Which of a table's rows have expired.
//!
//! Rows expire in two steps. First the table's *horizon* moves: from that snapshot on, no query sees a row with an
//! earlier time. So an answer depends only on its snapshot, and not on how rows fell into stripes or rollups. Later the
//! *floor* follows, and whatever lies wholly under it is deleted. Between the two, older snapshots can still be read.
//!
//! Rows with no time never expire. No clock is read here: the proposer has decided, and the log holds what it decided.

use std::ops::Range;
use std::time::Duration;

use layout::{Snapshot, TableId};
use serde::{Deserialize, Serialize};

use crate::{Stripe, View};

/// Microseconds, ends included.
type Span = (i64, i64);

/// More than a horizon has steps in a period of up to four years. Past it the oldest snapshots are all refused.
const MOST_OUTLIVED: usize = 1500;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    /// How long rows are kept. With `None` no more expire, but none come back.
    pub period: Option<Duration>,
    /// No more rows expire until the period is set again, since a recovery has given up a longer one.
    pub is_held: bool,
    /// Rows before this time may have been deleted.
    pub floor: i64,
    /// Each with the snapshot from which it holds, oldest first. Those under the floor are forgotten.
    pub(crate) horizons: Vec<(Snapshot, i64)>,
    /// The period from which the latest horizon was worked out.
    pub expired_by: Duration,
    /// No row that a horizon has passed has an earlier time than this.
    pub(crate) earliest: i64,
    /// The snapshots that saw a row which has expired since, oldest first.
    pub(crate) outlived: Vec<Range<Snapshot>>,
}

impl Default for Retention {
    fn default() -> Retention {
        Retention {
            period: None,
            is_held: false,
            floor: i64::MIN,
            horizons: Vec::new(),
            expired_by: Duration::ZERO,
            earliest: i64::MAX,
            outlived: Vec::new(),
        }
    }
}

impl Retention {
    /// The period after which rows expire now.
    pub fn in_force(&self) -> Option<Duration> {
        self.period.filter(|_| !self.is_held)
    }

    /// The latest, or `i64::MIN` if nothing has expired.
    pub fn horizon(&self) -> i64 {
        self.horizons.last().map_or(self.floor, |&(_, time)| time)
    }

    /// The times that no query sees any more, though the present period may keep them, because it was shorter once.
    /// A row among them must be refused: it would be acknowledged and then deleted before its time.
    pub fn closed_times(&self) -> Range<i64> {
        let longer_by = self.in_force().map(|period| period.saturating_sub(self.expired_by).as_micros());
        let from = longer_by.and_then(|micros| self.horizon().checked_sub(micros.try_into().ok()?));
        from.unwrap_or(i64::MIN)..self.horizon()
    }

    /// `floor` must not be past the horizon.
    pub(crate) fn raise_floor(&mut self, floor: i64) {
        self.floor = self.floor.max(floor);
        self.horizons.retain(|&(_, horizon)| horizon >= self.floor);
    }

    /// Notes that rows which were appended at `first` have expired at `now`.
    pub(crate) fn outlive(&mut self, mut first: Snapshot, now: Snapshot) {
        while let Some(last) = self.outlived.pop_if(|last| first <= last.end) {
            first = first.min(last.start);
        }
        self.outlived.push(first..now);
        if self.outlived.len() > MOST_OUTLIVED {
            self.outlived[0].start = self.outlived.remove(0).start;
        }
    }

    /// The time before which a query of `window` at `snapshot` must leave rows out, if there is one. The error is the
    /// span of the rows that it would have to see, and that may be gone.
    pub fn horizon_for(&self, snapshot: Snapshot, window: Option<Span>) -> Result<Option<i64>, Span> {
        if let Some(&(_, horizon)) = self.horizons.iter().rfind(|&&(since, _)| since <= snapshot) {
            return Ok(Some(horizon));
        }
        let Some(last_gone) = self.floor.checked_sub(1) else { return Ok(None) };
        // The snapshot's own horizon was under the floor. The floor will do in its place if no row lay between them.
        let (from, to) = window.unwrap_or((i64::MIN, i64::MAX));
        let is_outlived = self.outlived.iter().any(|snapshots| snapshots.contains(&snapshot));
        match (from.max(self.earliest), to.min(last_gone)) {
            (from, to) if from <= to && is_outlived => Err((from, to)),
            _ => Ok(Some(self.floor)),
        }
    }
}

impl Stripe {
    /// Whether it may have rows in `from..until`.
    pub fn has_rows_between(&self, from: i64, until: i64) -> bool {
        self.summary.time.is_some_and(|(first, last)| from.max(first) < until && from <= last)
    }

    /// Whether all its rows have times before this one.
    pub fn lies_before(&self, time: i64) -> bool {
        !self.summary.untimed && self.summary.time.is_some_and(|(_, last)| last < time)
    }
}

impl View {
    /// `None` for a table that has never had one.
    pub fn retention(&self, table: TableId) -> Option<&Retention> {
        self.common.retentions.get(&table)
    }

    pub fn retentions(&self) -> impl Iterator<Item = (TableId, &Retention)> {
        self.common.retentions.iter().map(|(&table, retention)| (table, retention))
    }
}

/// How far a table's rows have been deleted, as a peer notes it for a recovery.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub time: i64,
    /// That of the latest horizon, which is not before the floor. So it errs only towards closing too many times.
    pub expired_by: Duration,
}
