//! How fast a backlog is appended. After a region's outage a thousand peers have one, and none knows of the others.
//!
//! Each makes at most one full append a second, as many as a healthy listener does, and rests twice as long as an append has taken.
//! So a cluster that slows down is given less. A rest ends early once half a batch has arrived, so the backlog shrinks at any rate
//! that the cluster can take.

use std::time::Duration;

use super::backlog::BATCH_WEIGHT;

const REST_AFTER_A_FULL_BATCH: Duration = Duration::from_secs(1);
/// An append may have waited through the whole outage.
const LONGEST_REST: Duration = Duration::from_secs(4);

pub struct Rest {
    pub lasts: Duration,
    /// The weight of new records that ends it.
    pub until_arrived: u64,
}

/// After a batch of this weight that had waited on the disk. One that is as small as a healthy listener's needs next to none.
pub fn rest(weight: usize, took: Duration) -> Rest {
    let share = (weight as f64 / BATCH_WEIGHT as f64).min(1.0);
    let lasts = (2 * took).clamp(REST_AFTER_A_FULL_BATCH, LONGEST_REST).mul_f64(share);
    Rest { lasts, until_arrived: weight as u64 / 2 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rest_grows_with_the_batch_and_with_the_clusters_delay() {
        let millis = |weight, took| rest(weight, Duration::from_millis(took)).lasts.as_millis();
        assert_eq!([20, 900, 3_600_000].map(|took| millis(BATCH_WEIGHT, took)), [1000, 1800, 4000]);
        assert_eq!([BATCH_WEIGHT / 4, 4000].map(|weight| millis(weight, 20)), [250, 0]);
    }
}
