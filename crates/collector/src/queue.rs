//! The records between a listener's socket and its spool. They count against the bound until they are committed, or on the disk.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

use crate::record::Record;

/// About 15,000 records as they come, and several times as many once they are encoded.
pub const QUEUE_BYTES: usize = 5 << 20;
/// One fits into the smallest spool.
const CHUNK_BYTES: usize = 768 << 10;
/// How long a record waits for others to share its append.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Queue {
    records: mpsc::UnboundedSender<Record>,
    room: Room,
}

pub struct Chunks {
    records: mpsc::UnboundedReceiver<Record>,
    pub room: Room,
}

#[derive(Clone)]
pub struct Room(Arc<Semaphore>);

pub fn bounded() -> (Queue, Chunks) {
    let ((sender, receiver), room) = (mpsc::unbounded_channel(), Room(Arc::new(Semaphore::new(QUEUE_BYTES))));
    (Queue { records: sender, room: room.clone() }, Chunks { records: receiver, room })
}

impl Queue {
    /// Whether there was room.
    pub fn offer(&self, record: Record) -> bool {
        let room = self.room.0.try_acquire_many(record.bytes() as u32).map(|room| room.forget());
        room.is_ok() && self.records.send(record).is_ok()
    }

    /// Waits for room.
    pub async fn push(&self, record: Record) {
        self.room.0.acquire_many(record.bytes() as u32).await.expect("it is never closed").forget();
        _ = self.records.send(record);
    }
}

impl Chunks {
    /// `None` once the queue is closed and empty.
    pub async fn first(&mut self) -> Option<Record> {
        self.records.recv().await
    }

    /// The `first` record with those that soon follow it, and the room that they all take.
    pub async fn fill(&mut self, first: Record) -> (Vec<Record>, usize) {
        let (deadline, mut bytes, mut chunk) = (Instant::now() + LINGER, first.bytes(), vec![first]);
        while bytes < CHUNK_BYTES
            && let Ok(Some(record)) = timeout_at(deadline, self.records.recv()).await
        {
            bytes += record.bytes();
            chunk.push(record);
        }
        (chunk, bytes)
    }
}

impl Room {
    pub fn release(&self, bytes: usize) {
        self.0.add_permits(bytes);
    }
}
