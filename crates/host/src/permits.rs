//! Bounds how many scans hold memory at once, also while they wait for other peers.
//!
//! Without it, every query of a burst would build its tables, and none would have room to finish. Permits go out in the
//! [`Queue`]'s order. Whoever has one must not wait for another, here or on any peer.

use std::sync::Arc;
use std::time::Duration;

use flow::{Claim, Priority, Queue, Tier};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

const PERMITS: usize = 6;
/// A query can have so many in any case, if it is far cheaper than the other holders. They may be waiting for a slow peer.
const LEAST: usize = 2;
const FAR_CHEAPER: u32 = 2;

#[derive(Clone, Default)]
pub(crate) struct Permits(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// What each holder's query costs.
    taken: Vec<Duration>,
    waiting: Queue<(Duration, oneshot::Sender<Permit>)>,
}

/// Given back when it is dropped.
pub struct Permit(Option<Permits>, Duration);

impl State {
    fn admits(&self, cost: Duration) -> bool {
        let alike = self.taken.iter().filter(|&&other| other <= cost.saturating_mul(FAR_CHEAPER)).count();
        self.taken.len() < PERMITS || alike < LEAST
    }
}

impl Permits {
    pub(crate) async fn take(&self, claim: Claim) -> Permit {
        let give_now = |state: &mut State| state.admits(claim.cost).then(|| state.taken.push(claim.cost));
        if give_now(&mut self.0.lock()).is_some() {
            return Permit(Some(self.clone()), claim.cost);
        }
        let (give, given) = oneshot::channel();
        self.0.lock().waiting.push(Priority::Scan(claim), (claim.cost, give), Instant::now().into_std());
        self.hand_out();
        given.await.expect("a waiter stays in the queue until it is served")
    }

    pub(crate) fn wait(&self) -> Duration {
        self.0.lock().waiting.wait(Tier::Long, Instant::now().into_std())
    }

    fn hand_out(&self) {
        let mut state = self.0.lock();
        while state
            .waiting
            .next_scan()
            .is_some_and(|(cost, waiter)| waiter.is_closed() || state.admits(*cost))
            && let Some(((cost, waiter), _)) = state.waiting.pop(Tier::Long)
        {
            match waiter.send(Permit(Some(self.clone()), cost)) {
                Ok(()) => state.taken.push(cost),
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(permits) = self.0.take() else { return };
        {
            let taken = &mut permits.0.lock().taken;
            let place = taken.iter().position(|&cost| cost == self.1);
            taken.swap_remove(place.expect("a permit was noted when it was given"));
        }
        permits.hand_out();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_free_permit_goes_to_the_cheapest_query_that_still_waits() {
        let permits = Permits::default();
        let take =
            |query| permits.take(Claim { query, age: Duration::ZERO, cost: Duration::from_secs(query) });
        let mut taken = join_all((0..PERMITS).map(|_| take(0))).await;
        let [mut dear, mut cheap, mut gone] = [300, 200, 100].map(|query| take(query).boxed());
        assert!([&mut dear, &mut cheap, &mut gone].into_iter().all(|take| take.now_or_never().is_none()));
        drop((gone, taken.pop()));
        assert!((&mut dear).now_or_never().is_none());
        drop(cheap.await);
        dear.await;
    }

    #[tokio::test]
    async fn a_far_cheaper_query_does_not_wait_for_those_that_hold_all_the_permits() {
        let permits = Permits::default();
        let take =
            |cost| permits.take(Claim { query: cost, age: Duration::ZERO, cost: Duration::from_secs(cost) });
        let _dear = join_all((0..PERMITS).map(|_| take(100))).await;
        assert!(take(60).now_or_never().is_none());
        let cheap = [10, 10, 10].map(|cost| take(cost).now_or_never());
        assert_eq!(cheap.map(|permit| permit.is_some()), [true, true, false]);
    }
}
