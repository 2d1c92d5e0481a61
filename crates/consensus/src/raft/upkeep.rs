//! Keeping a running voter's files short and sound. It has all that they hold in memory, so it can always write them anew.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Voter;
use crate::StateMachine;

/// A checkpoint is due once the log has grown by twice what the last one wrote, so that it adds only half to what the disk
/// must take. The log is in memory and is applied anew after a blackout, so it grows by no more than the most, unless that
/// is under a quarter of the checkpoint.
const LEAST_LOG_BYTES: u64 = 1 << 20;
const MOST_LOG_BYTES: u64 = 32 << 20;
pub(crate) const VOTERS_LOOK: Duration = Duration::from_secs(1);
pub(crate) const OTHERS_LOOK: Duration = Duration::from_secs(5);
/// Large files are read less often: a pause is so many times as long as the look before it, up to that of the others.
const REST: u32 = 20;

impl<S: StateMachine> Voter<S> {
    /// Begins a checkpoint, and purges the log, if either is due.
    pub async fn compact(&self) {
        let (written, saved) = (self.log.bytes_written(), self.machine.saved_bytes());
        let due = (2 * saved).clamp(LEAST_LOG_BYTES, MOST_LOG_BYTES).max(saved / 4);
        if written - self.checkpointed.load(Relaxed) > due {
            self.checkpointed.store(written, Relaxed);
            let _ = self.raft.trigger().snapshot().await;
        }
        if let Some(index) = self.log.excess() {
            let _ = self.raft.trigger().purge_log(index).await;
        }
    }

    /// About how much memory the log takes.
    pub fn log_bytes(&self) -> usize {
        self.log.bytes_held()
    }

    /// Nothing reads a running voter's files, so damage would go unseen until a blackout needed them.
    pub(super) async fn keep_files_fresh(self: Arc<Self>) {
        loop {
            sleep(self.replica.read(S::rewrite_period)).await;
            if let Err(error) = self.machine.rewrite().await.and(self.log.rewrite().await) {
                tracing::warn!(%error, "cannot rewrite the catalog's files");
            }
        }
    }

    pub(super) async fn watch_files(self: Arc<Self>) {
        let mut pause = VOTERS_LOOK;
        loop {
            sleep(pause).await;
            let began = Instant::now();
            if let Err(error) = self.machine.mend().await.and(self.log.mend(&self.link.host).await) {
                tracing::warn!(%error, "cannot mend the catalog's files");
                // Otherwise it would pass for a sound voter.
                return self.log.close();
            }
            pause = (began.elapsed() * REST).clamp(VOTERS_LOOK, OTHERS_LOOK);
        }
    }
}
