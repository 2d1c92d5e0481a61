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

use super::probes::Timings;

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
    pub debts: Vec<(PeerId, u32)>,
}

impl Answer {
    pub fn new(timings: Timings, clock: SystemTime) -> Answer {
        // An earlier time cannot be serialised.
        Answer { timings, clock: clock.max(SystemTime::UNIX_EPOCH), debts: Vec::new() }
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
                Some((peer, timeout(LONGEST_ANSWER, net.call(peer, Heartbeat { is_new })).await.ok()?.ok()?))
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
