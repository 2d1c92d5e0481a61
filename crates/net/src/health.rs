//! Telling a frozen peer from a busy one, and from a busy machine.
//!
//! Any byte from a peer is a sign of life, and pings are answered by its I/O task, so long work does not look
//! like a stall. How long silence is borne follows how long *other* peers have lately taken to answer: a
//! straggler is slow among its fellows. Health only steers hedges and choices. Being wrong costs time, never
//! an answer. [`crate::lag`] is about peers that are never silent, and slow all the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, sleep_until};

use crate::connection::Connection;
use crate::frame::CallId;
use crate::lag::Limits;
use crate::link::{Link, State};
use crate::{Net, PeerId};

const LEAST_PATIENCE: Duration = Duration::from_millis(20);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
const MEMORY: Duration = Duration::from_secs(3);
/// So many slow peers, or a fifth of those connected, never raise the patience: hedges are made for them.
const STRAGGLERS: usize = 4;
/// No peer is late at less, since doing without it for long costs more than hedging one stall.
const LEAST_LAG: Duration = Duration::from_millis(80);
/// After a call, the slowest answer of its peer counts as at most this many times what the call took.
const FORGIVEN_FACTOR: u32 = 4;
/// A dial is three round trips and two signatures.
const DIAL_FACTOR: u32 = 4;
/// Timers are this late even on an idle machine.
const TIMER_SLACK: Duration = Duration::from_millis(3);

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Up,
    /// It answers, but its link or its disk is far slower than the other peers'.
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

/// Each peer's slowest recent answer, of those slow enough to matter.
#[derive(Default)]
pub(crate) struct Patience {
    slowest: BTreeMap<PeerId, (Duration, Instant)>,
}

impl Patience {
    fn record(&mut self, peer: PeerId, took: Duration, now: Instant) {
        let outdone = |&(slowest, when): &(Duration, Instant)| took > slowest || now - when > MEMORY / 2;
        if took * 3 > LEAST_PATIENCE && self.slowest.get(&peer).is_none_or(outdone) {
            self.slowest.insert(peer, (took, now));
        }
    }

    /// A call that ends promptly shows that a far slower answer is history. Otherwise a peer that was itself frozen, or
    /// on a slow link, would go on thinking that everyone is slow, and would hedge nobody.
    pub(crate) fn forgive(&mut self, peer: PeerId, call_took: Duration) {
        if let Some((slowest, _)) = self.slowest.get_mut(&peer) {
            *slowest = (*slowest).min((call_took * FORGIVEN_FACTOR).max(LEAST_LAG / 3));
        }
    }

    fn at(&mut self, now: Instant, peers: usize) -> Duration {
        self.slowest.retain(|_, (_, when)| now - *when < MEMORY);
        let rank = STRAGGLERS.max(peers / 5);
        if self.slowest.len() <= rank {
            return LEAST_PATIENCE;
        }
        let mut times: Vec<_> = self.slowest.values().map(|&(took, _)| took).collect();
        (*times.select_nth_unstable_by(rank, |a, b| b.cmp(a)).1 * 3).min(MOST_PATIENCE)
    }
}

impl Net {
    /// From what is known here, without waiting. A peer never tried is Up.
    pub fn health(&self, peer: PeerId) -> Health {
        if peer == self.me() {
            return if self.0.host.read_waits() > self.limits().read_waits {
                Health::Late
            } else {
                Health::Up
            };
        }
        let Some(link) = self.0.links.read().get(&peer).cloned() else { return Health::Up };
        let mut state = link.state.lock();
        if state.health != Health::Up {
            link.want(self, &mut state);
        }
        if state.health == Health::Late {
            link.enlist(self, &mut state);
        }
        state.health
    }

    /// How long a ping may now go unanswered: 20 ms when peers are prompt, more when many are slow.
    pub fn patience(&self) -> Duration {
        let peers = self.0.open.load(Relaxed);
        self.0.patience.lock().at(Instant::now(), peers)
    }

    fn limits(&self) -> Limits {
        let disks = self.0.disk_patience.lock().at(Instant::now(), self.0.open.load(Relaxed));
        Limits { round_trip: LEAST_LAG.max(self.patience()), read_waits: LEAST_LAG.max(disks * 2) }
    }

    /// Resolves once `peer` is not Up, pinging it meanwhile. For this peer itself, that is if its disk is slow.
    pub async fn stalled(&self, peer: PeerId) {
        if peer == self.me() {
            while self.health(peer) == Health::Up {
                sleep(LEAST_PATIENCE * 2).await;
            }
            return;
        }
        let link = self.link(peer);
        let unwell = link.unwell.notified();
        if let Some(_waiter) = Waiter::join(self, &link) {
            unwell.await;
        }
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

    /// Watches every link that has waiters. One task and one timer do it, so that a backlog of waiters adds
    /// nothing to the load that caused it.
    pub(crate) async fn watch(self, mut wanted: UnboundedReceiver<Arc<Link>>) {
        let (mut links, mut excused) = (Vec::new(), false);
        let mut pause = Duration::ZERO;
        loop {
            if links.is_empty() {
                links.extend(wanted.recv().await);
            }
            let wake = Instant::now() + pause.max(LEAST_PATIENCE / 4);
            sleep_until(wake).await;
            let (late, patience) = (wake.elapsed(), self.patience());
            // If this process was held up, so perhaps were the others, and their answers may lie unread.
            excused = late > TIMER_SLACK && !excused;
            pause = if excused { late.min(MOST_PATIENCE / 4) } else { patience / 4 };
            tokio::task::yield_now().await;
            links.extend(std::iter::from_fn(|| wanted.try_recv().ok()));
            let limits = self.limits();
            links.retain(|link| link.look(&self, patience, limits, excused));
        }
    }
}

/// Keeps a link watched.
struct Waiter<'a>(&'a Link);

impl<'a> Waiter<'a> {
    /// `None` if there is nothing to wait for.
    fn join(net: &Net, link: &'a Arc<Link>) -> Option<Self> {
        let mut state = link.state.lock();
        link.want(net, &mut state);
        if state.health != Health::Up || state.current.is_none() {
            return None;
        }
        if state.waiters == 0 {
            state.awaited = Instant::now();
        }
        state.waiters += 1;
        link.enlist(net, &mut state);
        Some(Self(link))
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiters -= 1;
    }
}

impl Link {
    fn enlist(self: &Arc<Self>, net: &Net, state: &mut State) {
        if !std::mem::replace(&mut state.watched, true) {
            net.0.to_watch.send(self.clone()).ok();
        }
    }

    /// Pings, suspects or judges the peer if that is due. Says whether to go on: while anyone waits, and while a peer
    /// that somebody may want is late or in doubt.
    fn look(self: &Arc<Self>, net: &Net, patience: Duration, limits: Limits, excused: bool) -> bool {
        let mut state = self.state.lock();
        let is_doubtful = state.alive == Health::Late || state.lag.is_in_doubt();
        state.watched = state.waiters > 0 || is_doubtful && state.is_connected() && state.is_of_interest();
        if !state.watched {
            return false;
        } else if state.waiters > 0 {
            self.want(net, &mut state);
        }
        if !excused {
            self.judge(&mut state, limits);
        }
        let allowed =
            if state.is_connected() { patience.max(state.lag.allowance()) } else { patience * DIAL_FACTOR };
        // Most calls end within half a patience, and cost no ping.
        let is_quiet = state.waiters > 0 && state.heard.elapsed() >= patience / 2;
        let is_due = state.awaited.elapsed() >= patience / 2 && (is_quiet || state.lag.wants_ping());
        match (state.current.clone(), state.asked) {
            (Some(connection), None) if is_due => {
                connection.ping(state.lag.ping());
                state.asked = Some(Instant::now());
            }
            (_, Some(asked)) if asked.elapsed() >= allowed && !excused => {
                drop(state);
                self.suspect(net);
            }
            _ => {}
        }
        true
    }

    fn judge(&self, state: &mut State, limits: Limits) {
        state.alive = if state.lag.is_late(limits) { Health::Late } else { Health::Up };
        if !state.health.is_silent() && state.health != state.alive {
            state.health = state.alive;
            if state.health == Health::Late {
                self.unwell.notify_waiters();
            }
        }
    }

    pub(crate) fn answered(
        self: &Arc<Self>,
        net: &Net,
        connection: &Arc<Connection>,
        ping: CallId,
        read_waits: Duration,
    ) {
        let (limits, now, mut state) = (net.limits(), Instant::now(), self.state.lock());
        if state.uses(connection)
            && let Some(took) = state.lag.pong(ping, read_waits, limits)
        {
            net.0.patience.lock().record(self.peer, took, now);
            net.0.disk_patience.lock().record(self.peer, read_waits, now);
            // That a peer is late is left to the watcher, which by then has the other peers' pongs to compare.
            if !state.lag.is_late(limits) {
                self.judge(&mut state, limits);
            }
            if state.lag.is_in_doubt() {
                self.enlist(net, &mut state);
            }
        }
    }

    pub(crate) fn heard(&self, net: &Net) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.heard = now;
        if state.is_connected() {
            state.health = state.alive;
            if let Some(asked) = state.asked.take() {
                net.0.patience.lock().record(self.peer, now - asked, now);
            }
        }
    }

    pub(crate) fn ping(&self, connection: &Arc<Connection>) {
        let mut state = self.state.lock();
        if !state.uses(connection) {
            return connection.ping(CallId::default());
        }
        state.asked.get_or_insert_with(Instant::now);
        connection.ping(state.lag.ping());
    }

    pub(crate) fn awaits_answer(&self) -> bool {
        self.state.lock().asked.is_some()
    }

    /// Only with a ping or a dial under way, whose answer or failure will settle the matter.
    pub(crate) fn suspect(&self, net: &Net) {
        let mut state = self.state.lock();
        if !state.health.is_silent() && state.asked.is_some() {
            state.health = Health::Suspect;
            self.unwell.notify_waiters();
            net.0.stalls.fetch_add(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_ignores_four_stragglers_follows_a_slow_crowd_and_forgets() {
        let (mut patience, now) = (Patience::default(), Instant::now());
        (0..4).for_each(|peer| patience.record(PeerId(peer), Duration::from_secs(5), now));
        assert_eq!(patience.at(now, 14), LEAST_PATIENCE);
        (4..14).for_each(|peer| patience.record(PeerId(peer), Duration::from_millis(50), now));
        assert_eq!(patience.at(now, 14), Duration::from_millis(150));
        assert_eq!(patience.at(now, 140), LEAST_PATIENCE);
        (0..14).for_each(|peer| patience.forgive(PeerId(peer), Duration::from_millis(10)));
        assert_eq!(patience.at(now, 14), Duration::from_millis(120));
        assert_eq!(patience.at(now + MEMORY, 14), LEAST_PATIENCE);
    }
}
