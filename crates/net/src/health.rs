//! Telling a frozen peer from a busy one, and from a busy machine.
//!
//! Any byte from a peer is a sign of life, and pings are answered by its I/O task, so long work does not look
//! like a stall. How long silence is borne follows how long *other* peers have lately taken to answer: a
//! straggler is slow among its fellows. Where there are too few to compare, this peer's own delays and others' word
//! stand in for them. Health only steers hedges and choices. Being wrong costs time, never
//! an answer. [`crate::lag`] is about peers that are never silent, and slow all the same.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, sleep_until};

use crate::connection::Connection;
use crate::crowd::LARGE_FACTOR;
use crate::frame::{CallId, Millis, Mood};
use crate::hunger::Stretch;
use crate::lag::{Limits, Plight};
use crate::link::{Link, State};
use crate::{Net, PeerId};

const LEAST_PATIENCE: Duration = Duration::from_millis(20);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
const MEMORY: Duration = Duration::from_secs(3);
/// So many slow peers, or a fifth of those lately heard, never raise the patience: hedges are made for them.
pub(crate) const STRAGGLERS: usize = 4;
/// No peer is late at less, since doing without it for long costs more than hedging one stall.
const LEAST_LAG: Duration = Duration::from_millis(80);
/// After a call, the slowest answer of its peer counts as at most this many times what the call took.
const FORGIVEN_FACTOR: u32 = 4;
/// How many of its own timers a peer remembers.
const DELAYS: usize = 16;
const MOST_DELAY: Duration = Duration::from_millis(50);
/// For a long call, pings are at most so many patiences apart, and may go unanswered for as long.
const LONG_CALL_FACTOR: u32 = 3;
/// A peer that has lately timed fewer than so many also goes by what others say, up to a limit.
const ENOUGH_TO_JUDGE: usize = 12;
const MOST_HEARSAY: Duration = Duration::from_millis(200);
const HEARSAY_MEMORY: Duration = Duration::from_secs(30);
const MOST_DOUBT: Duration = Duration::from_millis(250);
/// Among many peers some are always a little late, and after a lull nobody remembers how late. So the watcher bears
/// this much for each peer that is known, up to a limit.
const FOR_EACH_PEER: Duration = Duration::from_micros(80);
const MOST_FOR_PEERS: Duration = Duration::from_millis(80);
/// What each dial that is under way may keep the others waiting.
const FOR_EACH_DIAL: Duration = Duration::from_millis(3);
/// A dial is three round trips and two signatures.
const DIAL_FACTOR: u32 = 4;
/// Timers are this late even on an idle machine.
const TIMER_SLACK: Duration = Duration::from_millis(3);

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Up,
    /// It answers, but its link, its disk or its scans are far slower than the other peers'.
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

/// Each peer's slowest recent answer.
#[derive(Default)]
pub(crate) struct Patience {
    slowest: BTreeMap<PeerId, (Duration, Instant)>,
    /// How late this peer's own timers have lately been, the newest last.
    delays: VecDeque<(Duration, Instant)>,
    /// What others have said that their own patience is.
    hearsay: BTreeMap<PeerId, (Duration, Instant)>,
    /// A relay asks for each of hundreds of pongs.
    known: Option<Estimate>,
    is_large: bool,
}

#[derive(Clone, Copy)]
struct Estimate {
    /// From what this peer has timed itself. Only this is passed on, so that no rumour outlives its cause.
    own: Duration,
    patience: Duration,
    when: Instant,
}

impl Patience {
    fn record(&mut self, peer: PeerId, took: Duration, now: Instant) {
        let outdone = |&(slowest, when): &(Duration, Instant)| took > slowest || now - when > MEMORY / 2;
        if self.slowest.get(&peer).is_none_or(outdone) {
            self.slowest.insert(peer, (took, now));
        }
    }

    /// A peer that awaits two or three others cannot compare them. But if it is kept off its own core, so are they.
    fn record_delay(&mut self, late: Duration, now: Instant) {
        self.delays.truncate(DELAYS - 1);
        self.delays.push_front((late, now));
    }

    /// A call that ends promptly shows that a far slower answer is history. Otherwise a peer that was itself frozen, or
    /// on a slow link, would go on thinking that everyone is slow, and would hedge nobody.
    pub(crate) fn forgive(&mut self, peer: PeerId, call_took: Duration) {
        if let Some((slowest, _)) = self.slowest.get_mut(&peer) {
            *slowest = (*slowest).min((call_took * FORGIVEN_FACTOR).max(LEAST_LAG / 3));
        }
    }

    fn at(&mut self, now: Instant) -> Duration {
        self.estimate(now).patience
    }

    fn estimate(&mut self, now: Instant) -> Estimate {
        if let Some(known) = self.known.filter(|known| now - known.when < TIMER_SLACK) {
            return known;
        }
        let factor = if self.is_large { LARGE_FACTOR } else { 1 };
        let memory = MEMORY.max(self.known.map_or(Duration::ZERO, |known| known.own * 2));
        self.slowest.retain(|_, (_, when)| now - *when < memory);
        self.delays.retain(|(_, when)| now - *when < memory);
        self.hearsay.retain(|_, (_, when)| now - *when < HEARSAY_MEMORY);
        let answers =
            nth_longest(self.slowest.values().map(|it| it.0), STRAGGLERS.max(self.slowest.len() / 5));
        // The longest may have been a freeze.
        let delays = nth_longest(self.delays.iter().map(|it| it.0), 1).min(MOST_DELAY * factor * factor);
        let own = (answers.max(delays) * 3).clamp(LEAST_PATIENCE, MOST_PATIENCE * factor);
        // A root, or a lead, times too few peers to know the crowd that its query is about to meet. Relays do.
        // Only fresh word can make it take the cluster for crowded.
        let believed = |&(said, when): &(Duration, Instant)| {
            said.min(MOST_HEARSAY * if now - when < MEMORY { factor } else { 1 })
        };
        let said = match self.slowest.len() < ENOUGH_TO_JUDGE {
            true => nth_longest(self.hearsay.values().map(believed), self.hearsay.len() / 4),
            false => Duration::ZERO,
        };
        *self.known.insert(Estimate { own, patience: own.max(said), when: now })
    }
}

/// Counting from 0, and zero if there are not so many.
fn nth_longest(times: impl Iterator<Item = Duration>, n: usize) -> Duration {
    let mut times: Vec<_> = times.collect();
    if n < times.len() { *times.select_nth_unstable_by(n, |a, b| b.cmp(a)).1 } else { Duration::ZERO }
}

impl Net {
    /// From what is known here, without waiting. A peer never tried is Up.
    pub fn health(&self, peer: PeerId) -> Health {
        if peer == self.me() {
            return if self.0.host.read_waits() > self.limits().read_waits || self.is_starved() {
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
        self.estimate().patience
    }

    fn estimate(&self) -> Estimate {
        let mut patience = self.0.patience.lock();
        patience.is_large = self.is_large();
        patience.estimate(Instant::now())
    }

    /// Like [`Net::stalled`], for a call whose hedge is costly. Where cores are crowded stalls come and go, so there it
    /// waits to see whether this one lasts.
    pub async fn stalled_for_good(&self, peer: PeerId) {
        loop {
            self.stalled(peer).await;
            let doubt = (self.patience() - LEAST_PATIENCE).min(MOST_DOUBT);
            // One that is late has been so for several pings already.
            if doubt.is_zero() || matches!(self.health(peer), Health::Late | Health::Down) {
                return;
            }
            sleep(doubt).await;
            if self.health(peer) != Health::Up {
                return;
            }
        }
    }

    /// For a ping or a pong to carry.
    pub(crate) fn mood(&self) -> Mood {
        let Millis([a, b]) = Millis::of(self.estimate().own);
        [a, b, self.own_stretch().0]
    }

    pub(crate) fn hear_mood(&self, peer: PeerId, [a, b, stretch]: Mood) {
        let now = Instant::now();
        self.0.patience.lock().hearsay.insert(peer, (Millis([a, b]).into(), now));
        self.0.hunger.lock().hear(peer, Stretch(stretch), now);
    }

    /// The patience, or more if there are many peers.
    pub fn silence_borne(&self) -> Duration {
        self.patience().max((FOR_EACH_PEER * self.0.known.load(Relaxed) as u32).min(MOST_FOR_PEERS))
    }

    fn limits(&self) -> Limits {
        let disks = self.0.disk_patience.lock().at(Instant::now());
        // All the peers of a machine that is a little slower than the rest would be late together.
        let round_trip = self.silence_borne() * if self.is_large() { 2 } else { 1 };
        Limits { round_trip: LEAST_LAG.max(round_trip), read_waits: LEAST_LAG.max(disks * 2) }
    }

    /// Resolves once `peer` is not Up, pinging it meanwhile. For this peer itself, that is if its disk is slow or it is starved.
    pub async fn stalled(&self, peer: PeerId) {
        if peer == self.me() {
            let began = Instant::now();
            while self.health(peer) == Health::Up {
                sleep(began.elapsed().min(MOST_PATIENCE * 2).max(self.patience() * 2)).await;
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
    /// nothing to the load that caused it. On a crowded core waking costs as much as a message, so it sleeps until
    /// something is due, and not at all for calls that have ended.
    pub(crate) async fn watch(self, mut wanted: UnboundedReceiver<Arc<Link>>) {
        let (mut links, mut excused) = (Vec::<Arc<Link>>::new(), false);
        let mut wake: Option<Instant> = None;
        loop {
            tokio::select! {
                biased;
                () = sleep_until(wake.unwrap_or_else(Instant::now)), if wake.is_some() => {}
                () = self.0.waiters_changed.notified() => {
                    links.extend(std::iter::from_fn(|| wanted.try_recv().ok()));
                    if self.0.waiters.load(Relaxed) == 0 {
                        links.retain(|link| link.state.lock().stays_watched());
                    }
                    let first = Instant::now() + first_ping(self.silence_borne());
                    wake = (!links.is_empty()).then(|| wake.unwrap_or(first).min(first));
                    continue;
                }
            }
            let late = wake.map_or(Duration::ZERO, |wake| wake.elapsed());
            self.0.patience.lock().record_delay(late, Instant::now());
            // If this process was held up, so perhaps were the others, and their answers may lie unread.
            excused = late > TIMER_SLACK && !excused;
            tokio::task::yield_now().await;
            let (patience, limits) = (self.silence_borne(), self.limits());
            let dials = links.iter().filter(|link| !link.state.lock().is_connected()).count() as u32;
            let for_dials = patience * DIAL_FACTOR + FOR_EACH_DIAL * dials;
            let mut pause = MOST_PATIENCE;
            links.retain(|link| {
                link.look(&self, patience, for_dials, limits, excused)
                    .inspect(|&due| pause = pause.min(due))
                    .is_some()
            });
            let least = if excused { late.min(patience) } else { Duration::ZERO }.max(patience / 8);
            wake = (!links.is_empty()).then(|| Instant::now() + pause.max(least));
        }
    }
}

/// Most calls end within this, and cost no ping.
fn first_ping(patience: Duration) -> Duration {
    patience / 2
}

impl State {
    /// While anyone waits, and while a peer that somebody may want is late or in doubt.
    fn stays_watched(&mut self) -> bool {
        self.watched = self.waiters > 0 || self.is_doubtful() && self.is_connected() && self.is_of_interest();
        self.watched
    }

    fn is_doubtful(&self) -> bool {
        self.alive == Health::Late || self.lag.is_in_doubt()
    }
}

/// Keeps a link watched.
struct Waiter<'a>(&'a Net, &'a Link);

impl<'a> Waiter<'a> {
    /// `None` if there is nothing to wait for.
    fn join(net: &'a Net, link: &'a Arc<Link>) -> Option<Self> {
        let mut state = link.state.lock();
        link.want(net, &mut state);
        if state.health != Health::Up || state.current.is_none() {
            return None;
        }
        if state.waiters == 0 {
            state.awaited = Instant::now();
        }
        state.joined = Instant::now();
        state.waiters += 1;
        net.0.waiters.fetch_add(1, Relaxed);
        link.enlist(net, &mut state);
        net.0.waiters_changed.notify_one();
        Some(Self(net, link))
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let Self(Net(shared), link) = self;
        link.state.lock().waiters -= 1;
        if shared.waiters.fetch_sub(1, Relaxed) == 1 {
            shared.waiters_changed.notify_one();
        }
    }
}

impl Link {
    fn enlist(self: &Arc<Self>, net: &Net, state: &mut State) {
        if !std::mem::replace(&mut state.watched, true) {
            net.0.to_watch.send(self.clone()).ok();
            net.0.waiters_changed.notify_one();
        }
    }

    /// Pings, suspects or judges the peer if that is due. Says how soon to look again, if at all.
    fn look(
        self: &Arc<Self>,
        net: &Net,
        patience: Duration,
        for_dials: Duration,
        limits: Limits,
        excused: bool,
    ) -> Option<Duration> {
        let mut state = self.state.lock();
        if !state.stays_watched() {
            return None;
        } else if state.waiters > 0 {
            self.want(net, &mut state);
        }
        if !excused {
            self.judge(&mut state, limits);
        }
        // The longer a call has taken, the less a moment matters to it, and the more its hedge would cost.
        let age = if state.is_doubtful() { Duration::ZERO } else { state.joined.elapsed() };
        let most = patience * LONG_CALL_FACTOR;
        let allowed = match state.is_connected() {
            true => (age / 4).clamp(patience, most).max(state.lag.allowance()),
            false => for_dials,
        };
        let quiet = if patience > LEAST_PATIENCE * 2 { age } else { age / 2 };
        let gap = if state.waiters > 0 { quiet.clamp(first_ping(patience), most) } else { patience * 2 };
        if let Some(asked) = state.asked {
            let left = allowed.saturating_sub(asked.elapsed());
            if left.is_zero() && !excused {
                drop(state);
                self.suspect(net);
                return Some(gap);
            }
            return Some(left.min(gap));
        }
        let until_quiet = if state.waiters > 0 { gap.saturating_sub(state.heard.elapsed()) } else { most };
        let until_ping = until_quiet
            .min(state.lag.until_probe(gap))
            .max(first_ping(patience).saturating_sub(state.awaited.elapsed()));
        // Pings that are nearly due go with those that are.
        match state.current.clone().filter(|_| until_ping <= gap / 4) {
            Some(connection) => {
                net.count_call("ping");
                connection.ping(state.lag.ping(), net.mood());
                state.asked = Some(Instant::now());
                Some(allowed.min(gap.max(age)))
            }
            None => Some(until_ping),
        }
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
        plight: Plight,
    ) {
        let (limits, now, mut state) = (net.limits(), Instant::now(), self.state.lock());
        if state.uses(connection)
            && let Some(took) = state.lag.pong(ping, plight, limits)
        {
            net.0.patience.lock().record(self.peer, took, now);
            net.0.disk_patience.lock().record(self.peer, plight.read_waits, now);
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

    pub(crate) fn ping(&self, net: &Net, connection: &Arc<Connection>) {
        let mut state = self.state.lock();
        if !state.uses(connection) {
            return connection.ping(CallId::default(), net.mood());
        }
        state.asked.get_or_insert_with(Instant::now);
        connection.ping(state.lag.ping(), net.mood());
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

    /// Works it out anew.
    fn at(patience: &mut Patience, now: Instant) -> u128 {
        patience.known = None;
        patience.at(now).as_millis()
    }

    #[test]
    fn patience_ignores_four_stragglers_follows_a_slow_crowd_and_forgets() {
        let (patience, now) = (&mut Patience::default(), Instant::now());
        (0..4).for_each(|peer| patience.record(PeerId(peer), Duration::from_secs(5), now));
        assert_eq!(at(patience, now), 20);
        (4..14).for_each(|peer| patience.record(PeerId(peer), Duration::from_millis(50), now));
        assert_eq!(at(patience, now), 150);
        (0..14).for_each(|peer| patience.forgive(PeerId(peer), Duration::from_millis(10)));
        assert_eq!(at(patience, now), 120);
        (14..140).for_each(|peer| patience.record(PeerId(peer), Duration::from_millis(1), now));
        assert_eq!(at(patience, now), 20);
        (0..140).for_each(|peer| patience.record(PeerId(peer), Duration::from_millis(50), now));
        assert_eq!((at(patience, now), at(patience, now + MEMORY)), (150, 20));
    }

    #[test]
    fn hearsay_counts_only_for_one_who_has_timed_few_and_is_not_passed_on() {
        let (patience, now) = (&mut Patience::default(), Instant::now());
        patience.hearsay.insert(PeerId(0), (Duration::from_secs(1), now));
        assert_eq!((at(patience, now), patience.estimate(now).own), (200, LEAST_PATIENCE));
        (0..14).for_each(|peer| patience.record(PeerId(peer), Duration::from_millis(1), now));
        assert_eq!([now, now + MEMORY, now + HEARSAY_MEMORY].map(|when| at(patience, when)), [20, 200, 20]);
    }

    #[test]
    fn patience_follows_a_crowded_core_but_not_one_freeze() {
        let (patience, now) = (&mut Patience::default(), Instant::now());
        patience.record_delay(Duration::from_secs(5), now);
        assert_eq!(at(patience, now), 20);
        patience.record_delay(Duration::from_millis(25), now);
        assert_eq!(at(patience, now), 75);
        (0..DELAYS).for_each(|_| patience.record_delay(Duration::from_millis(1), now));
        assert_eq!(at(patience, now), 20);
    }
}
