//! How a voter knows that `recover` has not given it up.
//!
//! Voters that were only paused or cut off would come back with the old roster, and be a majority of it. So a voter gives
//! marks only while it holds a short lease, and a recovery waits as long between its claim and its first answer.
//!
//! - Half of the arbiters renew a lease by answering. One of them has taken any claim, and tells of its roster.
//! - So does a leader with a quorum, which is far cheaper, and `recover` does not replace a catalog that it can commit to.
//!   But once the leader's own lease has run out, all may have been paused together. Its word then counts only after the
//!   arbiters have been asked in vain for some time.
//!
//! Left out: a quorum of voters that is cut off from the recovery and from all its arbiters. To them that is the same as
//! half of the peers being off, which must not stop the catalog.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Voter;
use crate::node::{Node, RETRY};

pub(super) const LEASE: Duration = Duration::from_secs(5);
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// The arbiters are left alone while more than this is left, since a new leader may come first.
const LAST_CALL: Duration = Duration::from_millis(2500);
/// How long a voter that has lost its lease asks the arbiters, before it takes them to be off.
const PATIENCE: Duration = Duration::from_secs(10);

/// When it ends.
#[derive(Default)]
pub(super) struct Lease(watch::Sender<Option<Instant>>);

impl Lease {
    pub fn holds(&self) -> bool {
        self.0.borrow().is_some_and(|end| Instant::now() < end)
    }

    pub async fn first_held(&self) {
        let _ = self.0.subscribe().wait_for(Option::is_some).await;
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct HasQuorum;

impl Request for HasQuorum {
    /// Whether it holds a lease too. There is no reply but from a leader with a quorum.
    type Reply = bool;
    const NAME: &'static str = "catalog.has_quorum";
}

impl Node {
    pub(super) async fn answer_has_quorum(self: Arc<Self>, _: PeerId, _: HasQuorum) -> Option<bool> {
        self.voter().filter(|voter| voter.leads() && voter.is_in_touch()).map(|voter| voter.lease.holds())
    }

    /// Whether half of them answer and know the cluster. Any newer roster among those is then known here.
    async fn hears_half_of(&self, arbiters: &[PeerId]) -> bool {
        let mut surveys: FuturesUnordered<_> = arbiters.iter().map(|&peer| self.survey([peer])).collect();
        let mut informed = 0;
        while let Some(heard) = surveys.next().await {
            informed += heard.values().filter(|standing| standing.roster.is_some()).count();
            if informed * 2 >= arbiters.len() {
                return true;
            }
        }
        false
    }
}

impl Voter {
    pub(super) async fn keep_lease(self: Arc<Self>, node: Arc<Node>) {
        loop {
            // It counts from the asking, so a reply that has lain in a paused process is worth nothing.
            let asked = tokio::select! {
                biased;
                asked = self.renew_by_leader(&node) => asked,
                asked = self.renew_by_arbiters(&node) => asked,
            };
            self.lease.0.send_replace(Some(asked + LEASE));
            sleep_until(asked + RENEW_EVERY).await;
        }
    }

    async fn renew_by_leader(&self, node: &Node) -> Instant {
        loop {
            let asked = Instant::now();
            if self.ask_leader(node).await == Some(true) {
                return asked;
            }
            sleep(4 * RETRY).await;
        }
    }

    async fn renew_by_arbiters(&self, node: &Node) -> Instant {
        let end = *self.lease.0.borrow();
        sleep_until(end.map_or_else(Instant::now, |end| end - LAST_CALL)).await;
        // One that has just started was not merely paused, and those that `recover` gave up must not be started.
        let mut patience = if end.is_some() { PATIENCE } else { Duration::ZERO };
        loop {
            let (asked, arbiters) = (Instant::now(), self.replica.read(|state| node.arbiters(state)));
            if node.hears_half_of(&arbiters).await
                || patience.is_zero() && self.ask_leader(node).await.is_some()
            {
                return asked;
            }
            sleep(RENEW_EVERY / 2).await;
            // If it took longer, this peer may have been paused again.
            patience = patience.saturating_sub(asked.elapsed().min(LAST_CALL));
        }
    }

    async fn ask_leader(&self, node: &Node) -> Option<bool> {
        node.within(RENEW_EVERY, node.call(self.leader()?, HasQuorum)).await.ok()?
    }
}
