//! How a voter knows that `recover` has not given it up.
//!
//! Voters that were only paused or cut off would come back with the old roster, and be a majority of it. So a voter gives
//! marks only while it holds a short lease, and a recovery waits as long between its claim and its first answer.
//!
//! Every lease rests on a quorum of the arbiters (see `panel`), one of whom would know of a claim. As a rule only the leader
//! asks them, and the others borrow what is left of its lease. It is timed by a clock that goes on while the machine sleeps.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use host::Host;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Voter;
use super::arbiter::{ASK_LIMIT, Motion};
use crate::node::{Node, RETRY};
use crate::panel::Quorum;

pub(super) const LEASE: Duration = Duration::from_secs(5);
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// With no more than this left, a voter tries the other way to get a lease too.
const LAST_CALL: Duration = Duration::from_millis(2500);

pub(super) struct Lease {
    host: Host,
    /// By [`Host::uptime`].
    end: watch::Sender<Duration>,
}

impl Lease {
    pub fn new(host: Host) -> Lease {
        Lease { host, end: watch::Sender::default() }
    }

    pub fn holds(&self) -> bool {
        !self.left().is_zero()
    }

    pub async fn held(&self) {
        let _ = self.end.subscribe().wait_for(|&end| end > self.host.uptime()).await;
    }

    fn left(&self) -> Duration {
        self.end.borrow().saturating_sub(self.host.uptime())
    }

    /// It counts from the asking, so a reply that has lain in a paused process is worth nothing.
    async fn extend(&self, ask: impl Future<Output = Option<Duration>>) -> Option<()> {
        let asked = self.host.uptime();
        let by = ask.await?;
        self.end.send_modify(|end| *end = (*end).max(asked + by));
        Some(())
    }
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
            if self.lease.extend(self.ask_arbiters(node)).await.is_some() {
                sleep_until(asked + RENEW_EVERY).await;
            } else {
                sleep(RENEW_EVERY / 2).await;
            }
        }
    }

    async fn ask_arbiters(&self, node: &Node) -> Option<Duration> {
        let own = self.replica.read(|state| node.panels_in(state));
        let vouch = Motion::Vouch { log_end: self.log_end() };
        let agreed =
            node.within(ASK_LIMIT, node.carry(&vouch, Quorum::Lease, own.clone(), &[])).await.ok()??;
        // The panels of a later recovery never took its claim.
        (agreed.edition.recovery == own.edition.recovery).then_some(LEASE)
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
            let borrow = |lender| self.lease.extend(node.call(lender, Borrow));
            let _ = node.within(RENEW_EVERY, join_all(lenders.into_iter().map(borrow))).await;
            sleep_until(asked + if self.lease.left() > LAST_CALL { RENEW_EVERY } else { 4 * RETRY }).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use host::{Job, LocalDisk, Machine, Priority, Tcp};
    use parking_lot::Mutex;

    use super::*;

    /// Its uptime leaps, as when it wakes from sleep, and the monotonic clock knows nothing of that.
    #[derive(Default)]
    struct Sleeper(Mutex<Duration>);

    impl Machine for Sleeper {
        fn uptime(&self) -> Duration {
            *self.0.lock()
        }
        fn random(&self) -> u64 {
            0
        }
        fn wall_clock(&self) -> SystemTime {
            SystemTime::UNIX_EPOCH
        }
        fn cores(&self) -> usize {
            1
        }
        fn run_blocking(&self, _: Job) {}
        fn run_compute(&self, _: Priority, _: Job) {}
    }

    #[tokio::test]
    async fn a_lease_runs_out_while_the_machine_sleeps() {
        let machine = Arc::new(Sleeper::default());
        let lease = Lease::new(Host::new(Arc::new(LocalDisk::new("unused")), Arc::new(Tcp), machine.clone()));
        let suspend = || *machine.0.lock() += LEASE;
        lease.extend(async { Some(LEASE) }).await;
        assert!(lease.holds());
        suspend();
        assert!(!lease.holds());

        let late_reply = async {
            suspend();
            Some(LEASE)
        };
        lease.extend(late_reply).await;
        assert!(!lease.holds());
    }
}
