//! Pings, and what [`flow::Estimates`] makes of them.
//!
//! A peer is pinged only while somebody waits for it. Health only steers hedges and choices, so being wrong costs time,
//! never an answer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flow::{Estimate, Load, Usual};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::link::Link;
use crate::{Net, PeerId};

/// A peer that is awaited is looked at so many times in a timeout.
const STEPS: u32 = 4;

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Up,
    /// It answers, but its link, its disk or its short work is far slower than the other peers'.
    Late,
    /// It has not answered a ping in time.
    Suspect,
    /// There is no connection to it, and the last one broke or could not be made.
    Down,
}

impl Health {
    /// Whether waiting for it may be in vain. A peer that is only late is hedged, but never given up.
    pub fn is_silent(self) -> bool {
        self >= Health::Suspect
    }
}

pub(crate) fn now() -> std::time::Instant {
    Instant::now().into_std()
}

impl Net {
    /// From what is known here, without waiting. A peer never tried is Up.
    pub fn health(&self, peer: PeerId) -> Health {
        let (estimate, is_down) = (self.estimate(peer), self.is_down(peer));
        if !is_down && estimate.is_prompt() {
            return Health::Up;
        }
        let usual = self.usual();
        let health = match () {
            () if is_down => Health::Down,
            () if estimate.is_silent(&usual) => Health::Suspect,
            () if estimate.has_slow_link(&usual) || estimate.has_slow_machine(&usual) => Health::Late,
            () => return Health::Up,
        };
        // Nobody may call it now, so only this shows when it is better.
        self.ping(peer, usual.sure_after(Duration::ZERO));
        health
    }

    pub fn is_down(&self, peer: PeerId) -> bool {
        self.0.links.read().get(&peer).is_some_and(|link| link.state.lock().is_down)
    }

    pub fn estimate(&self, peer: PeerId) -> Estimate {
        if peer == self.me() {
            return Estimate { load: self.load(), heard: Some(now()), ..Estimate::default() };
        }
        self.0.estimates.lock().of(peer, now())
    }

    pub fn usual(&self) -> Usual {
        self.0.estimates.lock().usual(now())
    }

    /// How long a ping may now go unanswered: 20 ms when peers are prompt, more when many are slow.
    pub fn timeout(&self) -> Duration {
        self.usual().timeout
    }

    /// For how long a ping or a dial has gone unanswered.
    pub fn unanswered(&self, peer: PeerId) -> Duration {
        self.0.estimates.lock().unanswered(peer, now()).unwrap_or_default()
    }

    /// Pings or dials `peer`, unless that is under way or it has answered within `gap`.
    pub fn ping(&self, peer: PeerId, gap: Duration) {
        if peer != self.me() {
            self.connect(peer);
            self.link(peer).ping(self, gap);
        }
    }

    /// Dials `peer`, unless there is a connection.
    pub fn connect(&self, peer: PeerId) {
        if peer != self.me() {
            let link = self.link(peer);
            link.want(self, &mut link.state.lock());
        }
    }

    /// Resolves once no ping or dial to `peer` is under way.
    pub async fn answered(&self, peer: PeerId) {
        if peer != self.me() {
            let link = self.link(peer);
            let changed = link.changed.notified();
            if link.awaits_answer(self) {
                changed.await;
            }
        }
    }

    /// Resolves once `peer` is not Up, pinging it meanwhile. For this peer itself, that is if its machine is slow.
    pub async fn stalled(&self, peer: PeerId) {
        let (began, link) = (Instant::now(), self.link(peer));
        while self.health(peer) == Health::Up {
            // Most calls end within the first gap, and cost no ping.
            let gap = self.usual().ping_gap(began.elapsed());
            let pause = if link.awaits_answer(self) { self.timeout() / STEPS } else { gap };
            if timeout(pause, link.changed.notified()).await.is_err() {
                // If this process was held up, the answer may lie unread.
                tokio::task::yield_now().await;
                self.ping(peer, gap);
            }
        }
        self.0.stalls.fetch_add((self.health(peer) == Health::Suspect).into(), Relaxed);
    }

    /// Resolves once `peer` has stalled and is still silent after `grace`, for calls that are costly to give up.
    pub async fn stays_silent(&self, peer: PeerId, grace: Duration) {
        loop {
            self.stalled(peer).await;
            sleep(grace).await;
            if self.health(peer).is_silent() {
                return;
            }
        }
    }
}

impl Link {
    pub(crate) fn ping(&self, net: &Net, gap: Duration) {
        let state = self.state.lock();
        if let Some(connection) = state.current.as_ref().filter(|_| !state.is_down)
            && net.0.estimates.lock().ping(self.peer, gap, now())
        {
            net.count_call("ping");
            connection.ping();
            net.0.gauges.sample_soon();
        }
    }

    pub(crate) fn answered(&self, net: &Net, load: Load) {
        let is_surprising = net.0.estimates.lock().answered(self.peer, load, now());
        if is_surprising {
            self.ping(net, Duration::ZERO);
        }
        self.changed.notify_waiters();
    }

    pub(crate) fn heard(&self, net: &Net) {
        net.0.estimates.lock().heard(self.peer, now());
    }

    pub(crate) fn awaits_answer(&self, net: &Net) -> bool {
        net.0.estimates.lock().unanswered(self.peer, now()).is_some()
    }
}
