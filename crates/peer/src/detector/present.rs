//! The value of `now()` and a listener's time of arrival, which must not rest on one peer's clock.
//!
//! A peer believes its own clock while that agrees with the catalog's last tick. If they differ, either may be wrong: the tick
//! may be from before a blackout, or have been heard of late. So the peer asks others, and goes by the median until the next tick.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::Peer;

/// Clocks that differ by no more agree.
const MOST_SKEW: Duration = Duration::from_secs(5);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Twice as many are asked, so that dead peers cost no time.
const WITNESSES: usize = 4;

#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Request for ReadClock {
    type Reply = SystemTime;
    const NAME: &'static str = "peer.read_clock";
}

/// A time, and when it was.
pub(super) type Moment = (SystemTime, Instant);

/// What other peers last said, and the tick that was the latest then.
#[derive(Default)]
pub(crate) struct Witnessed(Mutex<Option<(Snapshot, Moment)>>);

impl Peer {
    pub(super) fn serve_clock(&self) {
        let host = self.0.host.clone();
        // An earlier time cannot be serialised.
        self.0.net.serve(move |_, ReadClock| std::future::ready(host.wall_clock().max(UNIX_EPOCH)));
    }

    pub async fn now(&self) -> SystemTime {
        self.checked_now().await.unwrap_or_else(|| self.0.host.wall_clock())
    }

    /// `None` while this peer's clock is in doubt, and too few others answer.
    pub async fn checked_now(&self) -> Option<SystemTime> {
        let (host, tick) = (&self.0.host, self.0.catalog.view().clock().ticked);
        let witnessed = self.0.witnessed.0.lock().filter(|(then, _)| *then == tick);
        let known = witnessed.map(|(_, moment)| moment).or(self
            .0
            .stopwatch
            .last_tick()
            .filter(|&it| self.agrees_with(it)));
        let moment = match known {
            Some(moment) => Some(moment),
            None if self.0.net.gate().active < format::V3 => {
                return Some(UNIX_EPOCH + Duration::from_micros(self.time().max(0) as u64));
            }
            None => Box::pin(self.ask_the_time())
                .await
                .inspect(|&it| *self.0.witnessed.0.lock() = Some((tick, it))),
        };
        moment.map(|it| if self.agrees_with(it) { host.wall_clock() } else { self.carried_on(it) })
    }

    fn carried_on(&self, (time, at): Moment) -> SystemTime {
        time.checked_add(at.elapsed() * self.0.host.wall_clock_pace()).unwrap_or(time)
    }

    fn agrees_with(&self, moment: Moment) -> bool {
        let skew = self.0.host.wall_clock().duration_since(self.carried_on(moment));
        skew.unwrap_or_else(|behind| behind.duration()) <= MOST_SKEW * self.0.host.wall_clock_pace()
    }

    /// `None` if too few answer to outvote a clock.
    async fn ask_the_time(&self) -> Option<Moment> {
        let deadline = Instant::now() + self.0.net.stretched(LONGEST_WAIT);
        timeout_at(deadline, self.0.catalog.placed()).await.ok()?;
        let ask = async |peer| Some((self.0.net.call(peer, ReadClock).await.ok()?, Instant::now()));
        let mut calls = FuturesUnordered::from_iter(self.witnesses().into_iter().map(ask));
        let mut moments = vec![(self.0.host.wall_clock(), Instant::now())];
        while moments.len() <= WITNESSES
            && let Ok(Some(moment)) = timeout_at(deadline, calls.next()).await
        {
            moments.extend(moment);
        }
        moments.sort_unstable();
        (moments.len() > 2).then(|| moments[moments.len() / 2])
    }

    /// From as many machines as can be, since the peers of one share its clock.
    fn witnesses(&self) -> Vec<PeerId> {
        let (view, net, mut seen) = (self.0.catalog.view(), &self.0.net, BTreeMap::<&str, usize>::new());
        let (own, others): (Vec<_>, Vec<_>) = view.peers().partition(|peer| peer.id == net.me());
        let live = own.into_iter().chain(others.into_iter().filter(|peer| !net.is_down(peer.id)));
        let mut ranked =
            Vec::from_iter(live.map(|peer| {
                (*seen.entry(&peer.domain).and_modify(|count| *count += 1).or_default(), peer.id)
            }));
        ranked.sort_unstable();
        ranked
            .into_iter()
            .map(|(_, peer)| peer)
            .filter(|&peer| peer != net.me())
            .take(2 * WITNESSES)
            .collect()
    }
}
