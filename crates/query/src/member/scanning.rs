//! The large steps that are under way at this peer, so that a hedge takes no core from them.
//!
//! Where cores are full, batches are late because of other queries, and doing them twice makes those later still. A hedge
//! that waits costs nothing if its batch ends meanwhile. See journal/one-hedge.md.

use std::sync::Arc;

use flow::Claim;
use tokio::sync::watch;
use tokio::time::timeout;

/// The queue puts a query that is so many times as costly behind the hedge anyway.
const FAR_COSTLIER: u32 = 4;

#[derive(Default)]
pub(crate) struct Scanning(Arc<watch::Sender<Vec<Claim>>>);

/// A step counts until this is dropped.
pub(super) struct Step(Arc<watch::Sender<Vec<Claim>>>, Claim);

impl Scanning {
    pub(super) fn begin(&self, claim: Claim) -> Step {
        self.0.send_modify(|steps| steps.push(claim));
        Step(self.0.clone(), claim)
    }

    /// Resolves once no other query is scanning here, or at the latest when this one is twice as old: the batch may be far behind.
    pub(super) async fn turn_of_a_hedge(&self, own: Claim) {
        let goes_first =
            |other: &Claim| other.query != own.query && other.cost <= own.cost.saturating_mul(FAR_COSTLIER);
        _ = timeout(own.age, self.0.subscribe().wait_for(|steps| !steps.iter().any(goes_first))).await;
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        self.0.send_modify(|steps| {
            _ = steps.iter().position(|it| *it == self.1).map(|at| steps.swap_remove(at))
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hedge_waits_for_like_queries_and_not_for_ever() {
        let claim =
            |query, cost| Claim { query, age: Duration::from_millis(300), cost: Duration::from_millis(cost) };
        for (other, runs_for, waits) in [
            (claim(2, 10), 100, 100),
            (claim(2, 10), 900, 300),
            (claim(1, 10), 100, 0),
            (claim(2, 50), 100, 0),
        ] {
            let (scanning, began) = (Scanning::default(), Instant::now());
            let step = scanning.begin(other);
            let scan = async {
                sleep(Duration::from_millis(runs_for)).await;
                drop(step);
            };
            let hedge = async {
                scanning.turn_of_a_hedge(claim(1, 10)).await;
                began.elapsed()
            };
            assert_eq!(tokio::join!(scan, hedge).1, Duration::from_millis(waits));
        }
    }
}
