//! The age of the oldest job that a client waits for. A peer that has lost most of its core still answers pings at once, and
//! a job that is running is in no queue.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// When each job was queued.
#[derive(Clone, Default)]
pub(crate) struct Awaited(Arc<Mutex<Vec<Instant>>>);

/// A job counts until this is dropped.
pub(crate) struct Counted(Awaited, Instant);

impl Awaited {
    pub(crate) fn count(&self) -> Counted {
        let now = Instant::now();
        self.0.lock().push(now);
        Counted(self.clone(), now)
    }

    pub(crate) fn oldest(&self) -> Duration {
        self.0.lock().iter().min().map(Instant::elapsed).unwrap_or_default()
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut queued = self.0.0.lock();
        let place = queued.iter().position(|&time| time == self.1);
        queued.swap_remove(place.expect("a job was noted when it was queued"));
    }
}
