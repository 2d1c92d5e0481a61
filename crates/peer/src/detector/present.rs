//! The value of `now()` and a listener's time of arrival, which must not rest on one peer's clock.
//!
//! A peer asks others each time, and goes by what over four say. It keeps nothing, since a pause of its machine may stop all its clocks.
//! Only a statement that reads the time asks for it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Error, Peer};

/// Clocks that differ by no more agree.
const MOST_SKEW: Duration = Duration::from_secs(5);
const LONGEST_WAIT: Duration = Duration::from_millis(2500);
const ASK_AGAIN: Duration = Duration::from_millis(400);
const MOST_WRONG: usize = 4;
/// Enough to outvote the wrong clocks, though four peers be frozen.
const AT_ONCE: usize = 3 * MOST_WRONG;
const MOST_ASKED: usize = 4 * AT_ONCE;

#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Request for ReadClock {
    type Reply = SystemTime;
    const NAME: &'static str = "peer.read_clock";
}

/// A time, and when it was.
type Moment = (SystemTime, Instant);

/// When a statement or its transaction began. What the time was then is found out only if it is read, and all clones get the same.
#[derive(Clone)]
pub struct Began {
    at: Instant,
    time: Arc<OnceLock<SystemTime>>,
}

impl Began {
    pub fn now() -> Self {
        Self { at: Instant::now(), time: Arc::default() }
    }

    pub(crate) fn known_time(&self) -> Option<SystemTime> {
        self.time.get().copied()
    }
}

impl Peer {
    pub(super) fn serve_clock(&self) {
        let host = self.0.host.clone();
        // An earlier time cannot be serialised.
        self.0.net.serve(move |_, ReadClock| std::future::ready(host.wall_clock().max(UNIX_EPOCH)));
    }

    /// The value of `now()`. The voters are asked first, since the statement needs nine of them anyway.
    pub(crate) async fn time_of(&self, began: &Began) -> Result<SystemTime, Error> {
        let now = self.witnessed_now(&self.0.catalog.voters()).await.ok_or(Error::NoQuorum)?;
        let since = began.at.elapsed() * self.0.host.wall_clock_pace();
        Ok(*began.time.get_or_init(|| now.checked_sub(since).unwrap_or(now)))
    }

    /// `None` if too few others answer.
    pub async fn checked_now(&self) -> Option<SystemTime> {
        self.witnessed_now(&[]).await
    }

    async fn witnessed_now(&self, preferred: &[PeerId]) -> Option<SystemTime> {
        let moment = Box::pin(self.ask_the_time(preferred)).await?;
        Some(if self.agrees_with(moment) { self.0.host.wall_clock() } else { self.carried_on(moment) })
    }

    fn carried_on(&self, (time, at): Moment) -> SystemTime {
        time.checked_add(at.elapsed() * self.0.host.wall_clock_pace()).unwrap_or(time)
    }

    fn agrees_with(&self, moment: Moment) -> bool {
        let skew = self.0.host.wall_clock().duration_since(self.carried_on(moment));
        skew.unwrap_or_else(|behind| behind.duration()) <= MOST_SKEW * self.0.host.wall_clock_pace()
    }

    /// `None` if too few answer to outvote the wrong clocks.
    async fn ask_the_time(&self, preferred: &[PeerId]) -> Option<Moment> {
        let knows_nobody = || self.0.catalog.view().peers().next().is_none();
        if knows_nobody() && self.fresh_view().await.is_err() && knows_nobody() {
            return None;
        }
        let deadline = Instant::now() + self.0.net.stretched(LONGEST_WAIT);
        let rounds = async {
            loop {
                if let Some(moment) = self.hear_witnesses(preferred).await {
                    return moment;
                }
                sleep(ASK_AGAIN).await;
            }
        };
        timeout_at(deadline, rounds).await.ok()
    }

    async fn hear_witnesses(&self, preferred: &[PeerId]) -> Option<Moment> {
        let ask =
            async |(peer, clock)| ((peer, clock), self.0.net.call(peer, ReadClock).await, Instant::now());
        let mut failed = Vec::new();
        let mut unasked = self.witnesses(preferred).into_iter().map(ask);
        let mut calls = FuturesUnordered::from_iter(unasked.by_ref().take(AT_ONCE));
        let mut moments = BTreeMap::from([(self.id(), (self.0.host.wall_clock(), Instant::now()))]);
        loop {
            match timeout(ASK_AGAIN, calls.next()).await {
                Ok(reply) => match reply? {
                    ((_, clock), Ok(time), at) => _ = moments.insert(clock, (time, at)),
                    (witness, Err(_), _) => {
                        failed.push(witness);
                        calls.extend(unasked.next());
                    }
                },
                // Silent peers keep this round from ending, and the others may be in reach by now.
                Err(_) => calls.extend(unasked.by_ref().take(AT_ONCE).chain(failed.drain(..).map(ask))),
            }
            let times = moments.values().map(|&moment| self.carried_on(moment)).collect();
            if let Some(time) = settled(times, MOST_SKEW * self.0.host.wall_clock_pace()) {
                return Some((time, Instant::now()));
            }
        }
    }

    /// The `preferred` peers and those that follow this one, from one machine after another, each with the first peer that shares its clock.
    /// Under nine machines cannot outvote four, so there each peer counts.
    fn witnesses(&self, preferred: &[PeerId]) -> Vec<(PeerId, PeerId)> {
        let (view, net, mut machines) = (self.0.catalog.view(), &self.0.net, BTreeMap::<_, Vec<_>>::new());
        let distance =
            |peer: PeerId| (peer != net.me() && !preferred.contains(&peer), peer.0.wrapping_sub(net.me().0));
        view.peers().for_each(|peer| machines.entry(&peer.domain).or_default().push(peer.id));
        let (are_enough, mut ranked) = (machines.len() > 2 * MOST_WRONG, Vec::new());
        for mut peers in machines.into_values() {
            peers.sort_by_key(|&peer| distance(peer));
            for (turn, &peer) in peers.iter().enumerate() {
                // One that is marked as down may have just come back.
                let rank = (net.is_down(peer), peers[0] == net.me(), turn, distance(peer));
                ranked.push((rank, (peer, if are_enough { peers[0] } else { peer })));
            }
        }
        ranked.sort_unstable();
        ranked
            .into_iter()
            .map(|(_, it)| it)
            .filter(|&(_, clock)| clock != net.me())
            .take(MOST_ASKED)
            .collect()
    }
}

/// A time that a right clock vouches for, if at most [`MOST_WRONG`] of these are wrong.
fn settled(mut times: Vec<SystemTime>, skew: Duration) -> Option<SystemTime> {
    times.sort_unstable();
    if times.len() > 2 * MOST_WRONG {
        return Some(times[times.len() / 2]);
    }
    let agree =
        |run: &&[SystemTime]| run[MOST_WRONG].duration_since(run[0]).is_ok_and(|spread| spread <= skew);
    times.windows(MOST_WRONG + 1).find(agree).map(|run| run[MOST_WRONG / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_wrong_clocks_settle_nothing() {
        let at = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let of = |seconds: &[u64]| settled(seconds.iter().copied().map(at).collect(), MOST_SKEW);
        assert_eq!(of(&[0, 0, 0, 0, 900, 900, 900, 900]), None);
        assert_eq!(of(&[0, 0, 0, 0, 900, 910, 920, 930, 940]), Some(at(900)));
        assert_eq!(of(&[0, 900, 901, 902, 903, 904]), Some(at(902)));
    }
}
