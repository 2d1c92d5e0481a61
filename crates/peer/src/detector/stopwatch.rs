//! How long this peer has known the catalog's last tick, by its monotonic clock.
//!
//! Every peer keeps this and tells the detector, so no time goes uncounted when the detector changes or restarts.

use std::sync::Arc;
use std::time::Duration;

use layout::Snapshot;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Peer;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Lap {
    pub tick: Snapshot,
    pub passed: Duration,
    /// Whether the peer has heard of no earlier tick since it started.
    pub is_first: bool,
}

#[derive(Clone, Default)]
pub(super) struct Stopwatch(Arc<Mutex<Option<(Lap, Instant)>>>);

impl Stopwatch {
    pub fn read(&self) -> Option<Lap> {
        self.0.lock().map(|(lap, began)| Lap { passed: began.elapsed(), ..lap })
    }
}

impl Peer {
    pub(super) fn start_stopwatch(&self) -> Stopwatch {
        let (stopwatch, catalog) = (Stopwatch::default(), self.0.catalog.clone());
        let lap = stopwatch.0.clone();
        tokio::spawn(async move {
            let (mut tick, mut is_first) = (catalog.placed().await.clock().ticked, true);
            let mut views = catalog.watch();
            loop {
                *lap.lock() = Some((Lap { tick, passed: Duration::ZERO, is_first }, Instant::now()));
                let Ok(view) = views.wait_for(|view| view.clock().ticked != tick).await else { return };
                (tick, is_first) = (view.clock().ticked, false);
            }
        });
        stopwatch
    }
}
