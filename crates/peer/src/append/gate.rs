//! Admission: how many appends a peer works on at once.
//!
//! Appends that are under way all compete with pings, queries and the catalog for the same I/O threads, and slow
//! pings make clients and peers hedge, which is more work still. One that waits here, unread, costs nothing. So the
//! gate halves when deliveries are slow *and* pings are. That is for want of CPU or network, and not for a slow
//! disk, a straggler or an election. Once pings are prompt it doubles with each round of deliveries.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::Error;

/// Waiting, or having their turn.
const MAX_ADMITTED: usize = 1024;
/// Small deliveries at once, at most. One of any size may always run.
const WIDEST: u32 = 512;
/// So many small ones count as a large one, since they share their messages.
const SMALL_PER_LARGE: u32 = 16;
/// However narrow the gate. Fewer would cost as many messages and get less done, which keeps an overload alive.
const LEAST_SMALL: u32 = 64;
const SLOW_DELIVERY: Duration = Duration::from_millis(500);
const SLOW_PATIENCE: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Permits for the whole width, however narrow: a turn takes more of them instead.
const WHOLE: u32 = 1 << 20;

pub(super) struct Gate {
    admitted: Arc<Semaphore>,
    /// Only the first in line works out its share, so that none waits for a share of an earlier width.
    line: tokio::sync::Mutex<()>,
    delivering: Arc<Semaphore>,
    width: Mutex<Width>,
}

struct Width {
    deliveries: f32,
    halved: Option<Instant>,
}

/// An append's place among those that a peer has taken on. Keep it until the answer.
pub struct Admission {
    _place: OwnedSemaphorePermit,
    pub(super) asked: Instant,
    _turn: OwnedSemaphorePermit,
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            admitted: Arc::new(Semaphore::new(MAX_ADMITTED)),
            line: Default::default(),
            delivering: Arc::new(Semaphore::new(WHOLE as usize)),
            width: Mutex::new(Width { deliveries: WIDEST as f32, halved: None }),
        }
    }
}

impl Gate {
    pub(super) async fn enter(&self, small: bool) -> Result<Admission, Error> {
        let place = self.admitted.clone().try_acquire_owned().map_err(|_| Error::Overloaded)?;
        let asked = Instant::now();
        let turn = async {
            let _first = self.line.lock().await;
            let width = self.width.lock().deliveries as u32;
            let share = if small { WHOLE / width.max(LEAST_SMALL) } else { WHOLE / width * SMALL_PER_LARGE };
            self.delivering.clone().acquire_many_owned(share.min(WHOLE)).await
        };
        match timeout(MAX_WAIT, turn).await {
            Ok(Ok(turn)) => Ok(Admission { _place: place, asked, _turn: turn }),
            _ => Err(Error::Overloaded),
        }
    }

    /// For a delivery that `began` then and `took` so long, with its commit. It must still have its turn.
    /// `patience` is [`net::Net::patience`].
    pub(super) fn note(&self, began: Instant, took: Duration, patience: Duration) {
        let Width { deliveries, halved } = &mut *self.width.lock();
        if patience < SLOW_PATIENCE || took < SLOW_DELIVERY / 2 {
            *deliveries += 1.0;
        } else if took < SLOW_DELIVERY {
            *deliveries += 1.0 / *deliveries;
        } else if halved.is_none_or(|halved| halved < began) {
            let used = 1.0 - self.delivering.available_permits() as f32 / WHOLE as f32;
            (*deliveries, *halved) = (*deliveries * used / 2.0, Some(Instant::now()));
        }
        *deliveries = deliveries.clamp(1.0, WIDEST as f32);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Offers far too many, and returns how many got in.
    async fn round(gate: &Gate, small: bool, took_ms: u64, patience_ms: u64) -> usize {
        let admitted: Vec<_> = join_all((0..2000).map(|_| gate.enter(small))).await;
        let (began, [took, patience]) = (Instant::now(), [took_ms, patience_ms].map(Duration::from_millis));
        tokio::time::advance(took).await;
        admitted.iter().flatten().map(|_| gate.note(began, took, patience)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn the_gate_halves_only_while_deliveries_and_pings_are_both_slow_and_then_doubles() {
        let gate = Gate::default();
        assert_eq!(round(&gate, true, 2000, 20).await, 512);
        assert_eq!(round(&gate, false, 30, 500).await, 32);
        for expected in [512, 256, 128, 64, 64, 64] {
            assert_eq!(round(&gate, true, 2000, 500).await, expected);
        }
        assert_eq!(round(&gate, false, 2000, 500).await, 1);
        for expected in [64, 68, 136, 272] {
            assert_eq!(round(&gate, true, 30, 20).await, expected);
        }
    }
}
