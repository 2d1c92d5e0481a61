//! Reads every fragment once in each period, so that rot is repaired before four more fragments share it.
//!
//! A round has 64 steps, and a stripe is always read in the same one. A peer that restarts goes on from its bookmark, so
//! it passes over no stripe, whenever and however briefly it runs. The wall clock only says how much it has to make up.

use std::time::{Duration, UNIX_EPOCH};

use layout::StripeId;
use store::Bookmark;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Peer;

const STEPS: u64 = 64;
/// A round is shorter than the period by so many steps, since a stripe's turn moves about within its step.
const SLACK: u64 = 2;
/// A scrub that is behind goes so many times as fast, which still leaves the disk to queries.
const HURRY: u32 = 8;
/// The bookmark is moved at most once in a step, or in this time if that is shorter. A restart repeats no more.
const MARK_EVERY: Duration = Duration::from_secs(60);

/// Spreads the reads over time.
struct Pace {
    period: Duration,
    /// When the last turn came, and by how much that was late.
    last: Instant,
    behind: Duration,
}

impl Pace {
    /// Waits for a turn that is due `length` after the last.
    async fn turn(&mut self, length: Duration) {
        let wait = length.saturating_sub(self.behind).max(length / HURRY);
        // A timer takes a millisecond, which may be many turns.
        if self.behind.is_zero() || wait >= Duration::from_millis(1) {
            sleep_until(self.last + wait).await;
        }
        let before = std::mem::replace(&mut self.last, Instant::now());
        // After a long stall, one round makes up for all.
        self.behind = (self.behind + (self.last - before)).saturating_sub(length).min(self.period);
    }
}

impl Peer {
    pub(super) async fn scrub(self) {
        let (store, period) = (&self.0.store, Duration::from_millis(self.0.config.settings.scrub_ms));
        let length = (period / (STEPS + SLACK) as u32).max(Duration::from_millis(1));
        let now = || self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        let step_of = |id: StripeId| xxh3_64_with_seed(&id.0.to_le_bytes(), self.id().0.into()) % STEPS;

        let mut resumed = store.bookmark().await;
        let first = resumed.map_or_else(|| self.0.host.random(), |it| it.step) % STEPS;
        let unknown = if store.stripes().is_empty() { Duration::ZERO } else { period };
        let behind = resumed.and_then(|it| now().checked_sub(it.due)).unwrap_or(unknown).min(period);
        let (mut pace, mut next_mark) = (Pace { period, last: Instant::now(), behind }, Instant::now());
        for step in (first..).map(|step| step % STEPS) {
            let mut stripes = store.stripes();
            stripes.retain(|&id| step_of(id) == step);
            let Some(share) = length.checked_div(stripes.len() as u32) else {
                resumed = None;
                pace.turn(length).await;
                continue;
            };
            let done = resumed.take().map(|it| it.stripe);
            for stripe in stripes.into_iter().filter(|&id| Some(id) > done) {
                pace.turn(share).await;
                // The store condemns what is not sound, and that wakes the member.
                let _ = store.verify(stripe).await;
                if pace.last >= next_mark {
                    next_mark = pace.last + length.min(MARK_EVERY);
                    let due = now().saturating_sub(pace.behind);
                    if let Err(error) = store.set_bookmark(Bookmark { step, stripe, due }).await {
                        tracing::debug!(%error, "cannot note where the scrub is");
                    }
                }
            }
        }
    }
}
