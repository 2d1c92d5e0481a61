//! Group commit: whatever arrives while the disk syncs one batch of pieces makes the next batch.

use std::sync::Arc;

use tokio::sync::oneshot;

use crate::log::Record;
use crate::{Shared, Staged, Store, StoreError, envelope};

/// Beyond this the disk is not keeping up, and the sender is better off with another group.
const MAX_WAITING_BYTES: usize = 48 << 20;

#[derive(Default)]
pub struct Queue {
    records: Vec<(Arc<Record>, Vec<u8>)>,
    waiters: Vec<oneshot::Sender<Result<(), StoreError>>>,
    bytes: usize,
    writing: bool,
    /// Why the last write failed, if it did.
    pub trouble: Option<StoreError>,
}

impl Store {
    /// Returns once the piece would survive a power loss.
    pub async fn put(&self, staged: Staged) -> Result<(), StoreError> {
        let (record, bytes) = (Record::of(&staged), envelope::wrap(&staged));
        drop(staged);
        let (done, outcome) = oneshot::channel();
        let idle = {
            let mut queue = self.0.queue.lock();
            if queue.bytes > MAX_WAITING_BYTES {
                return Err(StoreError::Busy);
            }
            queue.bytes += bytes.len();
            queue.records.push((record, bytes));
            queue.waiters.push(done);
            !std::mem::replace(&mut queue.writing, true)
        };
        if idle {
            let shared = self.0.clone();
            drop(self.0.host.blocking(move || while shared.write_batch() {}));
        }
        outcome.await.unwrap_or(Err(StoreError::Busy))
    }

    /// Why this disk should be given no new pieces, if it should not.
    pub fn trouble(&self) -> Option<StoreError> {
        self.0.queue.lock().trouble.clone()
    }

    /// Frees the log of what is sealed or dropped, and tries a troubled disk again. Call it every second or so.
    pub async fn tidy(&self) -> Result<(), StoreError> {
        let troubled = self.trouble().is_some();
        if !troubled && self.0.log.try_lock().is_some_and(|log| log.is_empty()) {
            return Ok(());
        }
        let shared = self.0.clone();
        let tidy = move || {
            let mut log = shared.log.lock();
            let live = shared.index.lock().records();
            let reclaimed = log.reclaim(live);
            if troubled {
                let trouble = log.probe().err();
                shared.queue.lock().trouble = trouble;
            }
            reclaimed
        };
        self.0.host.blocking(tidy).await
    }
}

impl Shared {
    /// Returns false if there was nothing to write.
    fn write_batch(&self) -> bool {
        // The log stays locked until the records are in the index, so that tidying never takes them for dead.
        let mut log = self.log.lock();
        let (records, waiters) = {
            let mut queue = self.queue.lock();
            queue.writing = !queue.records.is_empty();
            queue.bytes = 0;
            (std::mem::take(&mut queue.records), std::mem::take(&mut queue.waiters))
        };
        if records.is_empty() {
            return false;
        }
        let outcome = log.append(&records);
        self.queue.lock().trouble = outcome.clone().err();
        if outcome.is_ok() {
            let mut index = self.index.lock();
            records.into_iter().for_each(|(record, _)| index.stage(record));
        }
        waiters.into_iter().for_each(|waiter| drop(waiter.send(outcome.clone())));
        true
    }
}
