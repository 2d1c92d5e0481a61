//! A round of heartbeats. An answer counts in the round in which it comes, so peers on a crowded machine, whose answers all
//! take a few rounds, are not taken for absent.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use net::{Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use super::clocks::Bounds;
use super::probes::Timings;
use super::stopwatch::Lap;

const LONGEST_ANSWER: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct Heartbeat {
    /// Whether the detector has just begun, and wants [`Answer::debts`].
    pub is_new: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Answer {
    pub timings: Timings,
    pub clock: SystemTime,
    pub lap: Option<Lap>,
    /// Whether its disk has no room. One that fails in another way is not full.
    pub is_full: bool,
    pub debts: Vec<(PeerId, u32)>,
    /// From when the detector asked until it had this answer.
    #[serde(skip)]
    pub call: Option<(Instant, Instant)>,
}

impl Answer {
    /// What the peer's wall clock says `now`.
    pub fn clock_at(&self, now: Instant, pace: u32) -> Bounds {
        let if_read_at = |read: Instant| {
            let time =
                self.clock.duration_since(SystemTime::UNIX_EPOCH).ok()?.checked_add((now - read) * pace)?;
            time.as_micros().try_into().ok()
        };
        let (asked, answered) = self.call.unzip();
        Bounds { least: answered.and_then(if_read_at), most: asked.and_then(if_read_at) }
    }
}

impl Request for Heartbeat {
    type Reply = Answer;
    const NAME: &'static str = "peer.heartbeat";
}

#[derive(Default)]
pub(super) struct Heartbeats {
    calls: FuturesUnordered<BoxFuture<'static, Option<(PeerId, Answer)>>>,
    has_called: bool,
}

impl Heartbeats {
    /// Those who answer by `deadline`.
    pub async fn call(
        &mut self,
        net: &Net,
        peers: impl Iterator<Item = PeerId>,
        deadline: Instant,
    ) -> BTreeMap<PeerId, Answer> {
        let is_new = !std::mem::replace(&mut self.has_called, true);
        for peer in peers {
            let net = net.clone();
            let call = async move {
                let asked = Instant::now();
                let answer =
                    timeout(LONGEST_ANSWER, net.call(peer, Heartbeat { is_new })).await.ok()?.ok()?;
                Some((peer, Answer { call: Some((asked, Instant::now())), ..answer }))
            };
            self.calls.push(call.boxed());
        }
        let mut present = BTreeMap::new();
        while let Ok(Some(answer)) = timeout_at(deadline, self.calls.next()).await {
            present.extend(answer);
        }
        present
    }
}
