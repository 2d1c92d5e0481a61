//! Telling a frozen peer from a busy one, and from a busy machine.
//!
//! Any byte from a peer is a sign of life, and pings are answered by its I/O task, so long work does not look
//! like a stall. How long silence is borne follows how long *other* peers have lately taken to answer: a
//! straggler is slow among its fellows. Health only steers hedges and choices. Being wrong costs time, never
//! an answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::connection::Connection;
use crate::link::Link;
use crate::{Net, PeerId};

const LEAST_PATIENCE: Duration = Duration::from_millis(20);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
const MEMORY: Duration = Duration::from_secs(3);
/// So many slow peers, or a fifth of those connected, never raise the patience: hedges are made for them.
const STRAGGLERS: usize = 4;
/// A dial is three round trips and two signatures.
const DIAL_FACTOR: u32 = 4;
/// Timers are this late even on an idle machine.
const TIMER_SLACK: Duration = Duration::from_millis(3);

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Up,
    /// It has not answered a ping in time.
    Suspect,
    /// There is no connection to it, and the last one broke or could not be made.
    Down,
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
        let Some(link) = self.0.links.read().get(&peer).cloned() else { return Health::Up };
        let mut state = link.state.lock();
        if state.health != Health::Up {
            link.want(self, &mut state);
        }
        state.health
    }

    /// How long a ping may now go unanswered: 20 ms when peers are prompt, more when many are slow.
    pub fn patience(&self) -> Duration {
        let peers = self.0.open.load(Relaxed);
        self.0.patience.lock().at(Instant::now(), peers)
    }

    /// Resolves once `peer` is not Up, pinging it meanwhile whenever it falls quiet. Never for this peer itself.
    pub async fn stalled(&self, peer: PeerId) {
        if peer == self.me() {
            return std::future::pending().await;
        }
        let link = self.link(peer);
        // Most calls end within the first wait, and cost no ping.
        let mut wake = Instant::now() + LEAST_PATIENCE / 2;
        let mut excused = Duration::ZERO;
        while self.health(peer) == Health::Up {
            sleep_until(wake).await;
            let late = wake.elapsed();
            // If this process was held up, so perhaps was the other, and its answer may lie unread.
            excused = if late > TIMER_SLACK && excused.is_zero() {
                late.min(MOST_PATIENCE / 4)
            } else {
                Duration::ZERO
            };
            tokio::task::yield_now().await;
            match link.next_look(self) {
                Some(time) => (wake, excused) = (time, Duration::ZERO),
                None if excused.is_zero() => return link.suspect(self),
                None => wake = Instant::now() + excused,
            }
        }
    }
}

impl Link {
    /// Pings if that is due, and says when to look again. `None` if the answer is overdue.
    fn next_look(self: &Arc<Self>, net: &Net) -> Option<Instant> {
        let (now, patience) = (Instant::now(), net.patience());
        let mut state = self.state.lock();
        self.want(net, &mut state);
        let connection = state.current.clone()?;
        if state.asked.is_none() && now >= state.heard + patience / 2 {
            connection.ping();
            state.asked = Some(now);
        }
        let Some(asked) = state.asked else { return Some(state.heard + patience / 2) };
        let due = asked + if state.is_connected() { patience } else { patience * DIAL_FACTOR };
        // An answer does not wake the waiter, so it looks in between to keep the pings coming.
        (now < due).then(|| due.min(now + patience / 2))
    }

    pub(crate) fn heard(&self, net: &Net) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.heard = now;
        if state.is_connected() {
            state.health = Health::Up;
            if let Some(asked) = state.asked.take() {
                net.0.patience.lock().record(self.peer, now - asked, now);
            }
        }
    }

    pub(crate) fn ping(&self, connection: &Arc<Connection>) {
        let mut state = self.state.lock();
        if state.uses(connection) {
            state.asked.get_or_insert_with(Instant::now);
        }
        connection.ping();
    }

    pub(crate) fn awaits_answer(&self) -> bool {
        self.state.lock().asked.is_some()
    }

    /// Only with a ping or a dial under way, whose answer or failure will settle the matter.
    pub(crate) fn suspect(&self, net: &Net) {
        let mut state = self.state.lock();
        if state.health == Health::Up && state.asked.is_some() {
            state.health = Health::Suspect;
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
        assert_eq!(patience.at(now + MEMORY, 14), LEAST_PATIENCE);
    }
}
