//! The machines' wall clocks, on which only retention depends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use net::PeerId;

use crate::dice::Dice;
use crate::process::WallClock;
use crate::world::Millis;

/// The true time when a run begins, in microseconds.
pub const DAWN: i64 = 1_800_000_000 * 1_000_000;
pub const YEAR: i64 = 365 * 24 * layout::HOUR;

/// Clocks that keep the rows' time, but for a few.
pub struct Clocks {
    pace: u32,
    errors: BTreeMap<PeerId, i64>,
    common_error: Arc<AtomicI64>,
}

impl Clocks {
    /// Up to four are years ahead, and up to two behind.
    pub fn draw(dice: &Dice, peers: u32, pace: u32) -> Clocks {
        let errors = [YEAR, -YEAR, 30 * YEAR, -50 * YEAR, YEAR, YEAR];
        let wrong = dice.some(dice.roll(1..errors.len() as u64 + 1), (0..peers).map(PeerId));
        Clocks { pace, errors: wrong.into_iter().zip(errors).collect(), common_error: Arc::default() }
    }

    /// As a time server does that all follow.
    pub fn set_all_wrong_by(&self, micros: i64) {
        self.common_error.store(micros, Relaxed);
    }

    pub fn is_behind(&self, peer: PeerId) -> bool {
        self.errors.get(&peer).is_some_and(|&error| error < 0)
    }

    pub fn is_ahead(&self, peer: PeerId) -> bool {
        self.errors.get(&peer).is_some_and(|&error| error > 0)
    }

    pub fn true_time(&self, now: Millis) -> i64 {
        DAWN + now as i64 * 1000 * i64::from(self.pace)
    }

    pub fn of(&self, peer: PeerId, now: Millis) -> WallClock {
        let micros = self.true_time(now) + self.errors.get(&peer).unwrap_or(&0);
        WallClock {
            start: SystemTime::UNIX_EPOCH + Duration::from_micros(micros as u64),
            pace: self.pace,
            error: self.common_error.clone(),
        }
    }

    /// For runs without retention, where clocks disagree by up to a day and begin again at each restart.
    pub fn any(dice: &Dice) -> WallClock {
        let start = Duration::from_micros(DAWN as u64) + Duration::from_secs(dice.roll(0..86_400));
        WallClock { start: SystemTime::UNIX_EPOCH + start, pace: 1, error: Arc::default() }
    }
}
