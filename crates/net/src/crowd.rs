//! Large clusters, and time limits that give way while their machines are crowded.
//!
//! Among 36 busy peers on one core, each has its turn once in 600 ms. Any fixed limit then throws work away just before
//! it ends, and doing it again keeps the core as busy.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use crate::Net;

/// See [`Net::is_large`].
pub const LARGE_PEERS: u32 = 500;
/// How many times as long the limits of a large cluster are, or may become.
pub(crate) const LARGE_FACTOR: u32 = 5;
/// The patience from which it counts as crowded.
const CROWDED: Duration = Duration::from_millis(250);
const STEPS: u32 = 4;

impl Net {
    /// Whether there are so many peers that they may share their cores by the dozen, and that some are late at any
    /// moment. What each does by the second is then done less often, and hedges wait longer.
    pub fn is_large(&self) -> bool {
        self.would_be_large(self.0.known.load(Relaxed))
    }

    pub fn would_be_large(&self, peers: usize) -> bool {
        peers > self.0.large.load(Relaxed)
    }

    /// In place of [`LARGE_PEERS`].
    pub fn count_as_large(&self, more_than: u32) {
        self.0.large.store(more_than as usize, Relaxed);
    }

    /// Whether a large cluster's machines are short of time. Everyone is then slow by turns, so whatever is done twice
    /// only keeps it so.
    pub fn is_crowded(&self) -> bool {
        self.is_large() && self.patience() >= CROWDED
    }

    /// A time limit that is stretched while the cluster is crowded, or no work would end before it was thrown away.
    pub fn stretched(&self, limit: Duration) -> Duration {
        if self.is_crowded() { limit * LARGE_FACTOR } else { limit }
    }

    /// Like [`sleep`], for a [`Net::stretched`] time. It is counted in steps, so that a crowd which gathers meanwhile is
    /// noticed, and a pause of this process uses up only one.
    pub async fn outlast(&self, limit: Duration) {
        let (step, mut slept) = (limit / STEPS, Duration::ZERO);
        while slept + step <= self.stretched(limit) && !step.is_zero() {
            sleep(step).await;
            slept += step;
        }
    }

    /// `None` if `work` has not ended within [`Net::outlast`].
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = self.outlast(limit) => None,
        }
    }

    /// How many times as long a dial or a silent connection is kept before it is given up. In a large cluster, machines
    /// that are behind with their packets would otherwise be kept so by the dials that follow. Hedges do not wait for it.
    pub(crate) fn endurance(&self) -> u32 {
        if self.is_large() { LARGE_FACTOR } else { 1 }
    }
}
