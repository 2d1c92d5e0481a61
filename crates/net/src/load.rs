//! What this peer says of itself when it answers a ping: its host's queues, and its I/O thread's lag.

use std::time::Duration;

use flow::{CellLag, Lag, Load};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::health::now;
use crate::{Net, PeerId};

/// The lag is sampled at every tick, which wakes the peer anyway, and at most this often besides.
const BETWEEN_SAMPLES: Duration = Duration::from_millis(100);
/// Long enough for the thread to have gone to sleep.
const SAMPLE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Gauges {
    state: Mutex<State>,
    sample_wanted: Notify,
}

#[derive(Default)]
struct State {
    lag: Lag,
    sampled: Option<Instant>,
    is_refilling: bool,
    whole_from_day: Option<u16>,
    mirrored_from_day: Option<u16>,
}

impl Gauges {
    /// Pings come with each query, and when somebody has waited, so that is when the lag matters.
    pub fn sample_soon(&self) {
        let (now, sampled) = (Instant::now(), &mut self.state.lock().sampled);
        if sampled.is_none_or(|sampled| now - sampled >= BETWEEN_SAMPLES) {
            *sampled = Some(now);
            self.sample_wanted.notify_one();
        }
    }
}

impl Net {
    /// See [`host::Host::load_before`].
    pub fn load_before(&self, query: u64) -> flow::Load {
        self.0.host.load_before(query, self.usual().load)
    }

    pub fn load(&self) -> Load {
        let (load, state) = (self.0.host.load(), self.0.gauges.state.lock());
        Load {
            lag: state.lag.lately(now()),
            is_refilling: state.is_refilling,
            whole_from_day: state.whole_from_day,
            mirrored_from_day: state.mirrored_from_day,
            ..load
        }
    }

    /// With the last day since 1970 of which the peer lacks many fragments, if there is one. See [`Load::is_refilling`].
    pub fn set_refilling(&self, last_day: Option<i64>) {
        let state = &mut *self.0.gauges.state.lock();
        state.is_refilling = last_day.is_some();
        state.whole_from_day = last_day.and_then(|day| day.max(0).saturating_add(1).try_into().ok());
    }

    /// See [`Load::mirrored_from_day`].
    pub fn set_mirrored_from(&self, day: Option<i64>) {
        self.0.gauges.state.lock().mirrored_from_day = day.and_then(|day| day.max(1).try_into().ok());
    }

    /// It counts for a few seconds.
    pub fn hear_of_cell(&self, lag: CellLag<PeerId>) {
        self.0.estimates.lock().hear_of_cell(lag, now());
    }

    pub(crate) async fn keep_sampling_lag(self) {
        let (gauges, mut is_doubted) = (&self.0.gauges, false);
        loop {
            let mut due = self.0.host.next_tick();
            if is_doubted || timeout_at(due, gauges.sample_wanted.notified()).await.is_ok() {
                due = Instant::now() + SAMPLE;
                sleep_until(due).await;
            }
            let (late, now, mut state) = (due.elapsed(), now(), gauges.state.lock());
            is_doubted = state.lag.note(late, now);
            let lag = state.lag.lately(now);
            drop(state);
            self.0.estimates.lock().note_own_lag(lag);
        }
    }
}
