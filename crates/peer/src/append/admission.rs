//! How many appends a peer works on at once. One that waits here has not been parsed yet, and costs little.

use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use layout::DATA;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::Error;

/// Waiting, or being worked on.
const MOST_ADMITTED: usize = 1024;
const MOST_SMALL: usize = 256;
/// So many small ones count as a large one, since they share their messages.
const SMALL_PER_LARGE: u32 = 16;
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// In a cell. Each takes about 6 KiB at every member.
const MOST_AWAITING_SEALS: usize = 2048;
pub(super) const PAUSE_FOR_SEALS: Duration = Duration::from_secs(1);

/// A stripe that ten have sealed does not count, so that up to four members that are slow or away hold up no append.
pub(super) fn seals_are_behind(view: &View) -> bool {
    let unsealed = view.unsealed_stripes();
    unsealed.len() > MOST_AWAITING_SEALS
        && unsealed.filter(|it| it.closed && it.sealed.len() < DATA).nth(MOST_AWAITING_SEALS).is_some()
}

pub(super) struct Permits {
    admitted: Arc<Semaphore>,
    working: Arc<Semaphore>,
}

/// An append's place among those that a peer has taken on. Keep it until the answer.
pub struct Admission {
    _permits: [OwnedSemaphorePermit; 2],
    pub(super) asked: Instant,
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            admitted: Arc::new(Semaphore::new(MOST_ADMITTED)),
            working: Arc::new(Semaphore::new(MOST_SMALL)),
        }
    }
}

impl Permits {
    pub(super) async fn admit(&self, small: bool) -> Result<Admission, Error> {
        let admitted = self.admitted.clone().try_acquire_owned().map_err(|_| Error::Overloaded)?;
        let asked = Instant::now();
        let working = self.working.clone().acquire_many_owned(if small { 1 } else { SMALL_PER_LARGE });
        match timeout(LONGEST_WAIT, working).await {
            Ok(Ok(working)) => Ok(Admission { _permits: [admitted, working], asked }),
            _ => Err(Error::Overloaded),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_cut_to_the_limit_and_leaves_no_trace() {
        let permits = Permits::default();
        for (small, expected) in [(true, 256), (false, 16), (true, 256)] {
            let admitted = join_all((0..2000).map(|_| permits.admit(small))).await;
            assert_eq!(admitted.iter().flatten().count(), expected);
        }
    }
}
