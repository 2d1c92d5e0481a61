//! How a voter knows that `recover` has not given it up.
//!
//! Voters that were only paused or cut off would come back with the old roster, and be a majority of it. So a voter gives
//! marks only while it holds a short lease, and a recovery waits as long between its claim and its first answer.
//!
//! Every lease rests on the answers of half of a panel of arbiters. A claim is taken by over half of each panel, so one of
//! those who answer would tell of its roster. As a rule only the leader asks them, and the others borrow what is left of its lease.
//!
//! Left out: a recovery that does not know the old voters' panels, because many peers came or went in the end that was lost,
//! and none of those who take part remembers it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Voter;
use super::claim::Arbiters;
use crate::node::{Node, RETRY};

pub(super) const LEASE: Duration = Duration::from_secs(5);
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// With no more than this left, a voter tries the other way to get a lease too.
const LAST_CALL: Duration = Duration::from_millis(2500);
const ASK_LIMIT: Duration = Duration::from_secs(2);

/// When it ends.
#[derive(Default)]
pub(super) struct Lease(watch::Sender<Option<Instant>>);

impl Lease {
    pub fn holds(&self) -> bool {
        !self.left().is_zero()
    }

    pub async fn first_held(&self) {
        let _ = self.0.subscribe().wait_for(Option::is_some).await;
    }

    fn left(&self) -> Duration {
        self.0.borrow().map_or(Duration::ZERO, |end| end.saturating_duration_since(Instant::now()))
    }

    /// It counts from the asking, so a reply that has lain in a paused process is worth nothing.
    fn extend(&self, asked: Instant, by: Duration) {
        self.0.send_modify(|end| *end = (*end).max(Some(asked + by)));
    }
}

/// Any peer of the cluster answers. As with every call, a newer roster comes with the reply.
#[derive(Serialize, Deserialize)]
pub(super) struct Vouch;

impl Request for Vouch {
    type Reply = ();
    const NAME: &'static str = "catalog.vouch";
}

#[derive(Serialize, Deserialize)]
pub(super) struct Borrow;

impl Request for Borrow {
    /// What is left of a voter's lease.
    type Reply = Duration;
    const NAME: &'static str = "catalog.borrow";
}

impl Node {
    pub(super) async fn answer_borrow(self: Arc<Self>, _: PeerId, _: Borrow) -> Option<Duration> {
        Some(self.voter()?.lease.left()).filter(|left| !left.is_zero())
    }

    async fn is_vouched_for(&self, arbiters: &Arbiters) -> bool {
        let ask = |peer| async move { self.call(peer, Vouch).await.map(|()| peer) };
        let mut calls: FuturesUnordered<_> = arbiters.all().into_iter().map(ask).collect();
        let mut answered = BTreeSet::new();
        while let Some(peer) = calls.next().await {
            answered.extend(peer);
            if arbiters.can_vouch(&answered) {
                return true;
            }
        }
        false
    }
}

impl Voter {
    pub(super) async fn keep_lease(self: Arc<Self>, node: Arc<Node>) {
        tokio::join!(biased; self.keep_borrowing(&node), self.keep_asking_arbiters(&node));
    }

    async fn keep_asking_arbiters(&self, node: &Node) {
        loop {
            let (asked, spare) = (Instant::now(), self.lease.left().saturating_sub(LAST_CALL));
            if !self.leads() && !spare.is_zero() {
                sleep(spare.min(RENEW_EVERY)).await;
                continue;
            }
            let arbiters = self.replica.read(|state| node.arbiters(state));
            if node.within(ASK_LIMIT, node.is_vouched_for(&arbiters)).await == Ok(true) {
                self.lease.extend(asked, LEASE);
                sleep_until(asked + RENEW_EVERY).await;
            } else {
                sleep(RENEW_EVERY / 2).await;
            }
        }
    }

    async fn keep_borrowing(&self, node: &Node) {
        loop {
            let asked = Instant::now();
            let lenders = match self.leads() {
                false => Vec::from_iter(self.leader()),
                // It may reach little but the voters.
                true if self.lease.left() <= LAST_CALL => node.voters_by_health(),
                true => Vec::new(),
            };
            let borrow = |lender| async move {
                if let Some(left) = node.call(lender, Borrow).await {
                    self.lease.extend(asked, left);
                }
            };
            let _ = node.within(RENEW_EVERY, join_all(lenders.into_iter().map(borrow))).await;
            sleep_until(asked + if self.lease.left() > LAST_CALL { RENEW_EVERY } else { 4 * RETRY }).await;
        }
    }
}
