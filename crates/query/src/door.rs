//! How many queries a root lets in at once.
//!
//! Every query costs all peers' I/O threads some messages. When those threads cannot keep up, queries that
//! all run at once all time out, and their clients send them again. Slow pings all round are the sign of that
//! which every root sees alike. So the slower the pings, the more of the door a query takes up.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::QueryError;

const WIDTH: u32 = 1024;
/// Of [`net::Net::patience`]. From the first, eight queries fit; at the second, one.
const CROWDED: Duration = Duration::from_millis(100);
const JAMMED: Duration = Duration::from_millis(400);
const MOST_WAIT: Duration = Duration::from_secs(3);

pub(crate) struct Door(Semaphore);

impl Default for Door {
    fn default() -> Door {
        Door(Semaphore::new(WIDTH as usize))
    }
}

impl Door {
    pub async fn enter(&self, patience: Duration) -> Result<SemaphorePermit<'_>, QueryError> {
        // Just over half, so that a long query from better times keeps nobody out.
        let jammed = WIDTH / 2 + 1;
        let share = (f64::from(jammed) * patience.min(JAMMED).div_duration_f64(JAMMED)) as u32;
        let entering = self.0.acquire_many(if patience < CROWDED { 1 } else { share });
        timeout(MOST_WAIT, entering).await.ok().and_then(Result::ok).ok_or(QueryError::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_narrows_as_pings_slow_down_and_is_wide_again_at_once() {
        let door = Door::default();
        for (patience, expected) in [(20, 200), (100, 8), (1000, 1), (20, 200)] {
            let entries = join_all((0..200).map(|_| door.enter(Duration::from_millis(patience)))).await;
            assert_eq!(entries.iter().flatten().count(), expected);
        }
    }
}
