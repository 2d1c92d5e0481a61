//! What the catalog knows of the time, without reading a clock.
//!
//! One cell's failure detector sends a [`Tick`] now and then. It says how long the last tick has been known, by monotonic
//! clocks, and what the wall clocks say now. A tick counts only if no other came in between, so no time is counted twice.
//! Time in which no peer ran is not counted at all, so the sum of the ticks is never more than has really passed.
//!
//! When the wall clocks move by more than has passed, the difference is their *lead*. Rows expire by the time without that
//! lead, and a large lead holds all expiry. A blackout looks the same as a jump, and is treated the same.

use std::time::Duration;

use layout::Snapshot;
use serde::{Deserialize, Serialize};

use crate::{CellId, View};

/// Times are in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clock {
    /// The snapshot of the last tick.
    pub ticked: Snapshot,
    /// The cell that sent it. Another sends the next only if that is overdue.
    pub keeper: CellId,
    /// What the wall clocks said then.
    pub time: Option<i64>,
    /// How far they have moved beyond the time that was seen to pass. It is negative if they have gone back.
    pub lead: i64,
    pub(crate) has_jumped: bool,
    pub(crate) is_recovered: bool,
    /// The snapshot of the last jump or recovery that held expiry.
    pub(crate) held_at: Snapshot,
}

/// Why nothing expires until an administrator confirms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hold {
    /// It also ends if the clocks return.
    Clocks,
    /// The lost entries may have lengthened a retention or brought a table back, so nothing is purged either.
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    /// [`Clock::ticked`], as the proposer knew it.
    pub after: Snapshot,
    pub cell: CellId,
    /// At least this much time has passed since that snapshot.
    pub passed: Duration,
    /// `None` until the clocks have first been read.
    pub time: Option<i64>,
    /// By how much the wall clocks have been set forward since.
    pub jump: i64,
    /// A larger lead holds expiry.
    pub most_lead: u64,
}

impl Clock {
    pub fn hold(&self) -> Option<Hold> {
        self.is_recovered.then_some(Hold::Recover).or(self.has_jumped.then_some(Hold::Clocks))
    }

    /// A time that had come at the last tick, whether the clocks were right before their jumps or after.
    pub fn sure_time(&self) -> Option<i64> {
        Some(self.time?.saturating_sub(self.lead.max(0)))
    }
}

impl View {
    pub fn clock(&self) -> &Clock {
        &self.common.clock
    }
}
