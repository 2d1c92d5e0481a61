//! The records between a listener's socket and its appends. They count against the bound until they are committed.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

use crate::record::Record;

/// About 20,000 records, or 25 minutes of one switch's.
const QUEUE_BYTES: usize = 5 << 20;
/// The rest of the queue takes what arrives while a batch is on its way.
const BATCH_BYTES: usize = QUEUE_BYTES / 4;
/// How long a record waits for others to share its append.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Queue {
    records: mpsc::UnboundedSender<Record>,
    room: Arc<Semaphore>,
}

pub struct Batches {
    records: mpsc::UnboundedReceiver<Record>,
    room: Arc<Semaphore>,
}

pub fn bounded() -> (Queue, Batches) {
    let ((sender, receiver), room) = (mpsc::unbounded_channel(), Arc::new(Semaphore::new(QUEUE_BYTES)));
    (Queue { records: sender, room: room.clone() }, Batches { records: receiver, room })
}

impl Queue {
    /// Whether there was room.
    pub fn offer(&self, record: Record) -> bool {
        let room = self.room.try_acquire_many(record.bytes() as u32).map(|room| room.forget());
        room.is_ok() && self.records.send(record).is_ok()
    }

    /// Waits for room.
    pub async fn push(&self, record: Record) {
        self.room.acquire_many(record.bytes() as u32).await.expect("it is never closed").forget();
        _ = self.records.send(record);
    }
}

impl Batches {
    pub async fn next(&mut self) -> Option<Vec<Record>> {
        let first = self.records.recv().await?;
        let (deadline, mut bytes, mut batch) = (Instant::now() + LINGER, first.bytes(), vec![first]);
        while bytes < BATCH_BYTES
            && let Ok(Some(record)) = timeout_at(deadline, self.records.recv()).await
        {
            bytes += record.bytes();
            batch.push(record);
        }
        Some(batch)
    }

    pub fn release(&self, batch: Vec<Record>) {
        self.room.add_permits(batch.iter().map(Record::bytes).sum());
    }
}
