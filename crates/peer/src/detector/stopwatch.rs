//! How long this peer has known the catalog's last tick, by its monotonic clock.
//!
//! Every peer keeps this and tells the detector, so no time goes uncounted when the detector changes or restarts.
//! With the time that the tick recorded, it also tells a peer that its own wall clock is wrong.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use catalog::Clock;
use host::Host;
use layout::Snapshot;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::clocks::MOST_DELAY;
use crate::Peer;

/// A wall clock that is no further from the cluster's time is believed.
const MOST_ERROR: Duration = Duration::from_mins(1);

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
pub(crate) struct Stopwatch {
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
        let Stopwatch { heard } = self.0.stopwatch.clone();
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
        self.0.stopwatch.clone()
    }

    fn micros(&self, time: Duration) -> i64 {
        (time * self.0.host.wall_clock_pace()).as_micros() as i64
    }

    /// In microseconds, by this peer's wall clock unless the cluster's clocks show that to be wrong.
    pub(super) fn time(&self) -> i64 {
        let own = self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
        self.time_in_place_of(own).unwrap_or(own)
    }

    fn time_in_place_of(&self, own: i64) -> Option<i64> {
        let [Some(last), before] = *self.0.stopwatch.heard.lock() else { return None };
        let (ticked, since, slack) =
            (last.clock.time?, self.micros(last.at.elapsed()), self.micros(MOST_ERROR));
        // A tick may be from before a blackout, unless two were heard as far apart as they were made.
        let is_fresh = before.is_some_and(|before| {
            let (gap, delay) = (self.micros(last.at - before.at), self.micros(MOST_DELAY));
            before.clock.time.is_some_and(|then| gap > delay && (ticked - then - gap).abs() <= delay)
        });
        // After a jump that nobody has confirmed, the clocks may have been right before it or after.
        let (time, lead) = (ticked + since, last.clock.lead);
        let is_wrong = own < time - lead.max(0) - slack || is_fresh && own > time - lead.min(0) + slack;
        is_wrong.then_some(time)
    }
}
