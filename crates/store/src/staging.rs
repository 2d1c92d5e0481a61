//! Group commit: whatever arrives while the disk syncs one batch of pieces makes the next batch.

use std::sync::Arc;

use bytes::Bytes;
use layout::Piece;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::log::Record;
use crate::{FragmentError, Shared, Staged, Store, StoreError, envelope};

/// Beyond this the disk is not keeping up, and the sender is better off with another group.
const MAX_WAITING_BYTES: usize = 48 << 20;

/// A piece in postcard, as it travels and as it is logged. Only its slot and directory, which lead, are read
/// on the way, which saves a member dozens of allocations. The lanes are checked when they are first used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel(Bytes);

impl From<Piece> for Parcel {
    fn from(piece: Piece) -> Parcel {
        let bytes = postcard::to_extend(&piece, Vec::with_capacity(1024));
        Parcel(bytes.expect("writing to memory cannot fail").into())
    }
}

impl Parcel {
    pub fn open(&self) -> Result<Piece, FragmentError> {
        postcard::from_bytes(&self.0).map_err(|_| FragmentError::Corrupt)
    }
}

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
    pub async fn put(&self, staged: Staged<impl Into<Parcel>>) -> Result<(), StoreError> {
        let Staged { append, table, group, born, piece } = staged;
        let Parcel(piece) = piece.into();
        let (slot, directory) = postcard::from_bytes(&piece).map_err(|_| FragmentError::Corrupt)?;
        let record = Record::new(append, group, born, slot, &directory);
        let bytes = envelope::wrap_with(&Staged { append, table, group, born, piece: () }, &piece);
        drop((piece, directory));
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
