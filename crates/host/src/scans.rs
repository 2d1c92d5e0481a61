//! The age of a peer's oldest scan. One that has lost most of its core still answers pings at once, so it has to say.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// When each scan was queued that somebody still waits for.
#[derive(Clone, Default)]
pub(crate) struct Scans(Arc<Mutex<Vec<Instant>>>);

/// A scan counts until this is dropped.
pub(crate) struct Counted(Scans, Instant);

impl Scans {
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
        queued.swap_remove(place.expect("a scan was noted when it was queued"));
    }
}
