//! Which of a table's rows have expired.
//!
//! Rows expire in two steps. First the table's *horizon* moves: from that snapshot on, no query sees a row with an
//! earlier time. So an answer depends only on its snapshot, and not on how rows fell into stripes or rollups. Later the
//! *floor* follows, and whatever lies wholly under it is deleted. Between the two, older snapshots can still be read.
//!
//! Rows with no time never expire. No clock is read here: the proposer has decided, and the log holds what it decided.

use std::time::Duration;

use layout::{Snapshot, TableId};
use serde::{Deserialize, Serialize};

use crate::{Stripe, View};

/// Microseconds, ends included.
type Span = (i64, i64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    /// How long rows are kept. With `None` no more expire, but none come back.
    pub period: Option<Duration>,
    /// Rows before this time may have been deleted.
    pub floor: i64,
    /// Each with the snapshot from which it holds, oldest first. Those under the floor are forgotten.
    pub(crate) horizons: Vec<(Snapshot, i64)>,
    /// No row that a horizon has passed has an earlier time than this, or was appended before this snapshot.
    pub(crate) earliest: (i64, Snapshot),
}

impl Default for Retention {
    fn default() -> Retention {
        Retention {
            period: None,
            floor: i64::MIN,
            horizons: Vec::new(),
            earliest: (i64::MAX, Snapshot(u64::MAX)),
        }
    }
}

impl Retention {
    /// The latest, or `i64::MIN` if nothing has expired.
    pub fn horizon(&self) -> i64 {
        self.horizons.last().map_or(self.floor, |&(_, time)| time)
    }

    /// The time before which a query of `window` at `snapshot` must leave rows out, if there is one. The error is the
    /// span of the rows that it would have to see, and that may be gone.
    pub fn horizon_for(&self, snapshot: Snapshot, window: Option<Span>) -> Result<Option<i64>, Span> {
        if let Some(&(_, horizon)) = self.horizons.iter().rfind(|&&(since, _)| since <= snapshot) {
            return Ok(Some(horizon));
        }
        let Some(last_gone) = self.floor.checked_sub(1) else { return Ok(None) };
        // The snapshot's own horizon was under the floor. The floor will do in its place if no row lay between them.
        let ((from, to), (earliest, first)) = (window.unwrap_or((i64::MIN, i64::MAX)), self.earliest);
        match (from.max(earliest), to.min(last_gone)) {
            (from, to) if from <= to && first <= snapshot => Err((from, to)),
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
