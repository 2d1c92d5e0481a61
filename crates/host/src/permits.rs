//! Bounds how many scans hold memory at once, also while they wait for other peers.
//!
//! Without it, every query of a burst would build its tables, and none would have room to finish. Permits go out in the
//! [`Queue`]'s order. Whoever has one must not wait for another, here or on any peer.

use std::sync::Arc;
use std::time::Duration;

use flow::{Claim, Priority, Queue, Tier, TokenTag};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

const PERMITS: usize = 6;
/// A query can have so many in any case, if it is far cheaper than the other holders. They may be waiting for a slow peer.
/// A token can have so many while others hold the rest.
const LEAST: usize = 2;
const FAR_CHEAPER: u32 = 2;

#[derive(Clone, Default)]
pub(crate) struct Permits(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    taken: Vec<Claim>,
    waiting: Queue<(Claim, oneshot::Sender<Permit>)>,
}

/// Given back when it is dropped.
pub struct Permit(Option<Permits>, Claim);

/// With only one token, this allows nothing that would not be allowed anyway.
fn is_owed(taken: &[Claim], query: u64) -> bool {
    let own = taken.iter().filter(|other| TokenTag::of(other.query) == TokenTag::of(query));
    own.count() < LEAST && taken.len() < PERMITS + LEAST
}

impl State {
    fn admits(&self, claim: Claim) -> bool {
        let alike =
            self.taken.iter().filter(|other| other.cost <= claim.cost.saturating_mul(FAR_CHEAPER)).count();
        self.taken.len() < PERMITS || alike < LEAST || is_owed(&self.taken, claim.query)
    }

    fn next_waiter(&mut self) -> Option<(Claim, oneshot::Sender<Permit>)> {
        let (claim, waiter) = self.waiting.next_scan()?;
        let takes_first = waiter.is_closed() || self.admits(*claim);
        Some(self.waiting.pop_scan_of(|query| takes_first || is_owed(&self.taken, query))?.0)
    }
}

impl Permits {
    pub(crate) async fn take(&self, claim: Claim) -> Permit {
        let give_now = |state: &mut State| state.admits(claim).then(|| state.taken.push(claim));
        if give_now(&mut self.0.lock()).is_some() {
            return Permit(Some(self.clone()), claim);
        }
        let (give, given) = oneshot::channel();
        self.0.lock().waiting.push(Priority::Scan(claim), (claim, give), Instant::now().into_std());
        self.hand_out();
        given.await.expect("a waiter stays in the queue until it is served")
    }

    pub(crate) fn wait(&self) -> Duration {
        self.0.lock().waiting.wait(Tier::Long, Instant::now().into_std())
    }

    fn hand_out(&self) {
        let mut state = self.0.lock();
        while let Some((claim, waiter)) = state.next_waiter() {
            match waiter.send(Permit(Some(self.clone()), claim)) {
                Ok(()) => state.taken.push(claim),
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
            let place = taken.iter().position(|&claim| claim == self.1);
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

    #[tokio::test]
    async fn another_token_has_two_permits_however_many_of_the_first_tokens_queries_wait() {
        let permits = Permits::default();
        let take = |token, age| {
            let query = TokenTag(token).query_id(0);
            permits.take(Claim { query, age: Duration::from_secs(age), cost: Duration::from_secs(1) }).boxed()
        };
        let _held = join_all((0..PERMITS).map(|_| take(1, 1))).await;
        let mut panels = join_all([take(2, 0), take(2, 0)]).await;
        let (mut older, mut third) = (take(1, 1), take(2, 0));
        assert!([&mut older, &mut third].into_iter().all(|take| take.now_or_never().is_none()));
        panels.pop();
        assert!(third.now_or_never().is_some() && older.now_or_never().is_none());
    }
}
