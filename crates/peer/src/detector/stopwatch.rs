//! How long this peer has known the catalog's last tick, by its monotonic clock.
//!
//! Every peer keeps this and tells the detector, so no time goes uncounted when the detector changes or restarts.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use catalog::Clock;
use host::Host;
use layout::Snapshot;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::clocks::MOST_DELAY;
use crate::Peer;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Lap {
    pub tick: Snapshot,
    pub passed: Duration,
    /// Whether the peer has heard of no earlier tick since it started.
    pub is_first: bool,
    /// Whether its wall clock has kept pace with its monotonic one since it heard of the tick before.
    pub is_steady: bool,
}

/// When a tick was heard of, by both clocks.
#[derive(Clone, Copy)]
struct Heard {
    clock: Clock,
    at: Instant,
    wall: SystemTime,
}

#[derive(Clone, Default)]
pub(super) struct Stopwatch {
    /// The last tick, and the one before it.
    heard: Arc<Mutex<[Option<Heard>; 2]>>,
}

impl Stopwatch {
    pub(super) fn read(&self, host: &Host) -> Option<Lap> {
        let ([last, before], pace) = (*self.heard.lock(), host.wall_clock_pace());
        let is_steady = before.is_some_and(|before| {
            let by_the_wall = host.wall_clock().duration_since(before.wall);
            by_the_wall.is_ok_and(|passed| (passed / pace).abs_diff(before.at.elapsed()) <= MOST_DELAY)
        });
        last.map(|Heard { clock, at, .. }| Lap {
            tick: clock.ticked,
            passed: at.elapsed(),
            is_first: before.is_none(),
            is_steady,
        })
    }
}

impl Peer {
    pub(super) fn start_stopwatch(&self) -> Stopwatch {
        let (catalog, host) = (self.0.catalog.clone(), self.0.host.clone());
        let stopwatch = Stopwatch::default();
        let heard = stopwatch.heard.clone();
        tokio::spawn(async move {
            let (mut clock, mut before) = (*catalog.placed().await.clock(), None);
            let mut views = catalog.watch();
            loop {
                let last = Heard { clock, at: Instant::now(), wall: host.wall_clock() };
                *heard.lock() = [Some(last), before.replace(last)];
                let Ok(view) = views.wait_for(|view| view.clock().ticked != clock.ticked).await else {
                    return;
                };
                clock = *view.clock();
            }
        });
        stopwatch
    }
}
