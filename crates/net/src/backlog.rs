//! A peer whose link is full is slow, and must not be taken for dead.
//!
//! Pings wait behind the bulk that is on its way in, perhaps for longer than silence is borne, but the way out is free. So
//! a peer that is reading bulk says unasked that it is alive: to the sender, and to everyone if its own pings are stuck too.

use std::time::Duration;

use host::TICK;
use tokio::time::Instant;

use crate::health::now;
use crate::{Net, PeerId};

/// More silent peers than may be out at once are likelier to be stuck in this peer's own link.
const MOST_OUT: usize = 4;
/// For how long a link is thought full after that was last seen.
const LASTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Backlog {
    looked: EachTick,
    seen: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct EachTick(Option<Instant>);

impl EachTick {
    pub fn is_due(&mut self) -> bool {
        let is_due = self.0.is_none_or(|last| last.elapsed() >= TICK);
        if is_due {
            self.0 = Some(Instant::now());
        }
        is_due
    }
}

impl Net {
    /// Silent peers alone may just be frozen. It takes one that is sending, and whose answer to a ping is late all the same.
    pub(crate) fn note_bulk(&self, from: PeerId) {
        if self.unanswered(from) >= TICK
            && self.0.backlog.lock().looked.is_due()
            && self.0.estimates.lock().overdue(TICK, now()) > MOST_OUT
        {
            self.0.backlog.lock().seen = Some(Instant::now());
            let links: Vec<_> = self.0.links.read().values().cloned().collect();
            links.iter().filter_map(|link| link.state.lock().current.clone()).for_each(|it| it.say_alive());
        }
    }

    /// Whether a connection's silence may only mean that others are filling this peer's link.
    pub(crate) fn is_link_full(&self) -> bool {
        self.was_link_full(LASTS)
    }

    pub(crate) fn was_link_full(&self, within: Duration) -> bool {
        self.0.backlog.lock().seen.is_some_and(|seen| seen.elapsed() < within)
    }
}
