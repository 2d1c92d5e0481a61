//! How long a peer's I/O thread has lately waited for its turn, by how late its timers were.
//!
//! On a crowded core that wait is most of a call's time, and no queue shows it. It comes in bursts, with each query, so the
//! peak is kept and fades.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::CROWDED;
use crate::estimate::usual_of;

/// A timer is up to this late on an idle machine.
const GRAIN: Duration = Duration::from_millis(2);
/// One timer that is later may only mean that the process was frozen.
const DOUBTFUL: Duration = Duration::from_millis(250);
const HALF_LIFE: Duration = Duration::from_secs(1);
/// A cell has three feeders, a postman, a detector and perhaps some voters.
const BUSIEST: usize = 8;

#[derive(Default)]
pub struct Lag {
    peak: Option<(Duration, Instant)>,
    /// What the last timer showed, if that is not believed yet.
    doubted: Option<Duration>,
}

impl Lag {
    /// Notes that a timer was so `late`. Says whether to set another at once, since this one is not believed by itself.
    pub fn note(&mut self, late: Duration, now: Instant) -> bool {
        let late = late.saturating_sub(GRAIN);
        let late = match self.doubted.take() {
            None if late > DOUBTFUL.max(self.lately(now) * 2) => {
                self.doubted = Some(late);
                return true;
            }
            Some(doubted) => doubted.min(late * 4),
            None => late,
        };
        self.peak = Some((late.max(self.lately(now)), now));
        false
    }

    pub fn lately(&self, now: Instant) -> Duration {
        let fade = |(peak, then): (Duration, Instant)| {
            peak.mul_f32((-(now - then).div_duration_f32(HALF_LIFE)).exp2())
        };
        self.peak.filter(|(peak, _)| !peak.is_zero()).map(fade).unwrap_or_default()
    }
}

/// The lags of a cell's peers, for those who hear from few of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CellLag<P> {
    pub usual: Duration,
    /// A crowded core is shared evenly, so the few peers with duties for the whole cell fall far further behind.
    pub busiest: Vec<(P, Duration)>,
}

impl<P> CellLag<P> {
    pub fn of(mut lags: Vec<(P, Duration)>) -> Self {
        let usual = usual_of(lags.iter().map(|&(_, lag)| lag));
        lags.retain(|&(_, lag)| usual >= CROWDED && lag > usual);
        lags.sort_by_key(|&(_, lag)| std::cmp::Reverse(lag));
        lags.truncate(BUSIEST);
        CellLag { usual, busiest: lags }
    }
}

impl<P> Default for CellLag<P> {
    fn default() -> Self {
        CellLag { usual: Duration::ZERO, busiest: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{epoch, ms};

    #[test]
    fn a_burst_is_remembered_for_a_while_and_a_freeze_not_at_all() {
        let (mut lag, now) = (Lag::default(), epoch());
        assert!(lag.note(ms(5_000), now) && !lag.note(ms(1), now));
        assert_eq!(lag.lately(now), Duration::ZERO);
        assert!(!lag.note(ms(82), now) && !lag.note(ms(1), now));
        assert!(lag.lately(now + HALF_LIFE).abs_diff(ms(40)) < ms(1));
        assert!(lag.note(ms(902), now) && !lag.note(ms(302), now));
        assert!(lag.lately(now).abs_diff(ms(900)) < ms(1));
    }
}
