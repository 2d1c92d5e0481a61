//! Reads every fragment once in each period, so that rot is repaired before four more fragments share it.
//!
//! A round has 64 steps, and a stripe is always read in the same one. The wall clock says where to begin, so a peer that
//! restarts goes on where it was. A wrong clock only makes it begin elsewhere.

use std::time::{Duration, UNIX_EPOCH};

use layout::StripeId;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Peer;

const STEPS: u64 = 64;
/// A round is shorter than the period by so many steps, since a stripe's turn moves about within its step.
const SLACK: u64 = 2;
/// A peer that starts takes this many earlier steps again, in case it was off for them.
const MADE_UP: u64 = 2;

impl Peer {
    pub(super) async fn scrub(self) {
        let period = Duration::from_millis(self.0.config.settings.scrub_ms);
        let length = (period / (STEPS + SLACK) as u32).max(Duration::from_millis(1));
        let now = self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        let first = (now.as_nanos() / length.as_nanos()) as u64 + STEPS - MADE_UP;
        let step_of = |id: StripeId| xxh3_64_with_seed(&id.0.to_le_bytes(), self.id().0.into()) % STEPS;
        let mut due = Instant::now();
        for step in first.. {
            // Twice as fast until it has caught up.
            let length = if step < first + 2 * MADE_UP { length / 2 } else { length };
            let mut stripes = self.0.store.stripes();
            stripes.retain(|&id| step_of(id) == step % STEPS);
            for (done, &stripe) in stripes.iter().enumerate() {
                sleep_until(due + length * (done as u32 + 1) / stripes.len() as u32).await;
                // The store condemns what is not sound, and that wakes the member.
                let _ = self.0.store.verify(stripe).await;
            }
            // After a long stall, one round makes up for all.
            due = (due + length).max(Instant::now().checked_sub(period).unwrap_or(due));
            sleep_until(due).await;
        }
    }
}
