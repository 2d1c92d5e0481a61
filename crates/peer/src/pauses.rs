//! Whether a request may have waited, in whole or in part, while this process was paused.
//!
//! Nothing in a request says how old it is. But a process can see that it has missed its own ticks.

use std::time::Duration;

use layout::{Snapshot, TableId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Peer;

/// So long without a tick is a pause.
const PAUSE: Duration = Duration::from_secs(2);
/// What waited through one has begun to be read this long after it. New requests are suspected until then too.
const UNREAD: Duration = Duration::from_millis(500);

/// What a peer had heard of at some moment.
#[derive(Clone, Copy, Debug)]
pub struct Known {
    pub snapshot: Snapshot,
    /// Any table that it had not heard of has a greater id.
    pub newest_table: TableId,
}

/// When a peer began to read a request.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    at: Instant,
    /// From before the pause, if one had just ended.
    known: Known,
}

#[derive(Default)]
pub(crate) struct Pauses(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each is a moment, and what this peer knew: at the last look, and before the pause that ended then.
    looked: Option<(Instant, Known)>,
    woke: Option<(Instant, Known)>,
    /// When a query that it began to read after the last pause was first done.
    answered: Option<Instant>,
}

impl State {
    /// Just after a pause it gives what was known before that, and otherwise `known`.
    fn look(&mut self, now: Instant, mut known: Known) -> Known {
        if let Some((looked, then)) = self.looked {
            known.snapshot = known.snapshot.max(then.snapshot);
            if now - looked >= PAUSE {
                // Requests from an earlier pause may still be unread.
                self.woke = Some((now, self.just_woken(looked).unwrap_or(then)));
                self.answered = None;
            }
        }
        self.looked = Some((now, known));
        self.just_woken(now).unwrap_or(known)
    }

    /// What was known before the last pause, unless that was long over `at` that time.
    fn just_woken(&self, at: Instant) -> Option<Known> {
        let is_early = self.answered.is_none_or(|answered| at <= answered);
        self.woke.filter(|&(woke, _)| is_early && at < woke + UNREAD).map(|(_, before)| before)
    }
}

impl Peer {
    /// To be called as soon as a request begins to arrive.
    pub fn arrival(&self) -> Arrival {
        self.look_for_a_pause(Snapshot(0))
    }

    /// The latest snapshot that this peer knows of. A request that follows a reply was sent after what was known then.
    pub fn heard_of(&self) -> Snapshot {
        let told = self.0.pauses.0.lock().looked.map(|(_, known)| known.snapshot);
        self.0.catalog.view().snapshot().max(told.unwrap_or_default())
    }

    /// What this peer knew before it was paused, if the request may have waited through that. Its sender may have given
    /// it up, and so it must not act on anything newer.
    pub fn before_a_pause(&self, arrival: Arrival) -> Option<Known> {
        self.arrival();
        self.0.pauses.0.lock().just_woken(arrival.at).map(|_| arrival.known)
    }

    /// A query takes many turns of the event loop. So whatever waited beside it has begun to be read by now.
    pub(crate) fn note_answered(&self, arrival: Arrival) {
        self.arrival();
        let mut state = self.0.pauses.0.lock();
        if state.woke.is_some_and(|(woke, _)| woke <= arrival.at) {
            state.answered.get_or_insert_with(Instant::now);
        }
    }

    /// The snapshot for [`Self::change`], given the `latest` that the voters have told since the request arrived.
    pub(crate) fn asked_at(&self, arrival: Arrival, latest: Snapshot) -> Snapshot {
        self.before_a_pause(arrival).map_or(latest, |known| known.snapshot.min(latest))
    }

    /// This peer has `heard` of a snapshot that its view may not have yet.
    pub(crate) fn look_for_a_pause(&self, heard: Snapshot) -> Arrival {
        let view = self.0.catalog.view();
        let newest_table = view.tables().map(|table| table.id).max().unwrap_or(TableId(0));
        let known = Known { snapshot: view.snapshot().max(heard), newest_table };
        let mut state = self.0.pauses.0.lock();
        let at = Instant::now();
        Arrival { at, known: state.look(at, known) }
    }

    pub(crate) async fn keep_ticking(self) {
        loop {
            self.arrival();
            self.0.heard.note(self.heard_of());
            let tick = self.0.host.next_tick();
            sleep_until(tick).await;
            self.0.ticks.note(tick.elapsed());
        }
    }
}
