//! Up to version 3, listeners counted each report of a running flow. Its final total would count those bytes again.
//!
//! Any listener may have heard the earlier reports. So final totals count only for flows that began after version 4 became
//! active, which it does once no peer runs an older binary. A flow's age is by its exporter's own clock, so the two clocks
//! need not agree.

use format::{Gate, V4};
use serde::{Deserialize, Serialize};

use super::Moment;

/// A message's time is in whole seconds, so a flow may be this much older than it seems.
const ROUNDING_MICROS: i128 = 1_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Changeover {
    /// Version 4 was final when this listener was first set up.
    #[default]
    Needless,
    Awaited,
    At(Moment),
}

impl Changeover {
    pub fn next(self, gate: Gate, now: Moment) -> Self {
        match self {
            _ if gate.active < V4 => Self::Awaited,
            Self::Awaited => Self::At(now),
            Self::Needless if gate.floor < V4 => Self::At(now),
            settled => settled,
        }
    }

    /// Whether it surely came before the start of a flow that is so many microseconds old.
    pub fn precedes(self, age: Option<i128>, now: Moment) -> bool {
        match self {
            Self::Needless => true,
            Self::Awaited => false,
            Self::At(then) => {
                age.is_some_and(|age| age.max(0) + ROUNDING_MICROS < now.saturating_sub(then).into())
            }
        }
    }
}
