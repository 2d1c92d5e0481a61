//! Admission: how many appends a peer works on at once.
//!
//! Appends that are under way all compete with pings, queries and the catalog for the same I/O threads, and slow
//! pings make clients and peers hedge, which is more work still. One that waits here costs nothing. So the gate
//! narrows as pings slow down, which they do for want of CPU or network, and not for a slow disk or an election.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::Error;

/// Waiting, being delivered, or being committed.
const MAX_ADMITTED: usize = 256;
/// Large deliveries at once while pings are prompt. It is never under two.
const WIDTH: u32 = 32;
/// So many small ones count as a large one, since they share their messages.
const SMALL_PER_LARGE: u32 = 4;
const PROMPT: Duration = Duration::from_millis(20);
const MAX_WAIT: Duration = Duration::from_secs(3);

pub(super) struct Gate {
    admitted: Semaphore,
    delivering: Semaphore,
}

/// Drop `turn` once the pieces are synced, and `_place` with the answer.
pub(super) struct Pass<'a> {
    pub _place: SemaphorePermit<'a>,
    pub turn: Option<SemaphorePermit<'a>>,
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            admitted: Semaphore::new(MAX_ADMITTED),
            delivering: Semaphore::new((WIDTH * SMALL_PER_LARGE) as usize),
        }
    }
}

impl Gate {
    /// `patience` is [`net::Net::patience`].
    pub(super) async fn enter(&self, patience: Duration, small: bool) -> Result<Pass<'_>, Error> {
        let place = self.admitted.try_acquire().map_err(|_| Error::Overloaded)?;
        let share = (patience.div_duration_f32(PROMPT) as u32).clamp(1, WIDTH / 2);
        let share = if small { share } else { share * SMALL_PER_LARGE };
        match timeout(MAX_WAIT, self.delivering.acquire_many(share)).await {
            Ok(Ok(turn)) => Ok(Pass { _place: place, turn: Some(turn) }),
            _ => Err(Error::Overloaded),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_gate_narrows_with_slow_pings_and_opens_again_at_once() {
        let gate = Gate::default();
        for (patience, expected) in [(20, 32), (80, 8), (1000, 2), (20, 32)] {
            for (small, expected) in [(false, expected), (true, expected * 4)] {
                let passes =
                    join_all((0..1000).map(|_| gate.enter(Duration::from_millis(patience), small))).await;
                assert_eq!(passes.iter().flatten().count(), expected);
            }
        }
    }
}
