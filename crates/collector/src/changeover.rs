//! Up to version 3, listeners counted each report of a running flow. Its final total would count those bytes again.
//!
//! Any listener may have heard the earlier reports. So final totals count only for flows that began after their table's
//! [`Changeover`]. A flow's age is by its exporter's own clock, so that clock need not agree with the cluster's.

use std::time::{Duration, SystemTime};

use peer::Changeover;
use serde::{Deserialize, Serialize};

/// A message's time is in whole seconds, so a flow may be this much older than it seems.
const ROUNDING_MICROS: i128 = 1_000_000;

/// The earliest second in which a flow may have begun, counted from its listener's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Began(i32);

impl Began {
    /// Of a flow that was so many microseconds old when the listener had run for `elapsed`.
    pub fn of(age: Option<i128>, elapsed: Duration) -> Self {
        let micros = age.map(|age| elapsed.as_micros() as i128 - age.max(0) - ROUNDING_MICROS);
        Self(micros.and_then(|micros| micros.div_euclid(1_000_000).try_into().ok()).unwrap_or(i32::MIN))
    }

    /// `started` is the listener's start, by the cluster's clocks.
    pub fn surely_follows(self, changeover: Changeover, started: SystemTime) -> bool {
        let seconds = Duration::from_secs(self.0.unsigned_abs().into());
        let began = if self.0 < 0 { started.checked_sub(seconds) } else { started.checked_add(seconds) };
        match changeover {
            Changeover::Needless => true,
            Changeover::Awaited => false,
            Changeover::At(time) => self.0 > i32::MIN && began.is_some_and(|began| began > time),
        }
    }
}
