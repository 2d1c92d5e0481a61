//! What the catalog knows of an append or a stripe.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    /// What a slice costs to scan or to send: its lines, or more if its strings are long.
    pub weight: u64,
    /// Microseconds, ends included, rounded outward to the minute. `None` if no row has a time.
    pub time: Option<(i64, i64)>,
    /// Whether some rows have no time.
    pub untimed: bool,
    /// Whether every zone that has times lies within one hour.
    pub hourly: bool,
}

impl Default for Summary {
    fn default() -> Summary {
        Summary { rows: 0, weight: 0, time: None, untimed: false, hourly: true }
    }
}

impl Summary {
    /// Otherwise the weight may be that of the lines.
    pub fn has_long_strings(&self) -> bool {
        self.weight > self.rows / 4
    }

    pub fn merge(&mut self, other: &Summary) {
        self.rows += other.rows;
        self.weight += other.weight;
        self.time = hull(self.time, other.time);
        self.untimed |= other.untimed;
        self.hourly &= other.hourly;
    }
}

/// The smallest range that covers both.
pub fn hull(a: Option<(i64, i64)>, b: Option<(i64, i64)>) -> Option<(i64, i64)> {
    a.into_iter().chain(b).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}
