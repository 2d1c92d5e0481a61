//! The records between a listener's socket and its spool. They count against the bound until they are committed, or on the disk.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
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
    held: Held,
    room: Room,
}

pub struct Chunks {
    records: mpsc::UnboundedReceiver<Record>,
    held: Held,
    pub room: Room,
}

/// From when until when the first datagrams were left in the kernel.
type Held = Arc<Mutex<Option<(Instant, Instant)>>>;

#[derive(Clone)]
pub struct Room(Arc<Semaphore>);

pub fn bounded() -> (Queue, Chunks) {
    let ((sender, receiver), room) = (mpsc::unbounded_channel(), Room(Arc::new(Semaphore::new(QUEUE_BYTES))));
    let held = Held::default();
    (
        Queue { records: sender, held: held.clone(), room: room.clone() },
        Chunks { records: receiver, held, room },
    )
}

impl Queue {
    /// The records that come next have waited since then.
    pub fn note_held_since(&self, then: Instant) {
        *self.held.lock() = Some((then, Instant::now()));
    }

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
    /// With the time at which it came. `None` once the queue is closed and empty.
    pub async fn first(&mut self) -> Option<(Record, Instant)> {
        let record = self.records.recv().await?;
        let held = self.held.lock().take().filter(|(_, until)| until.elapsed() < LINGER);
        Some((record, held.map_or_else(Instant::now, |(since, _)| since)))
    }

    /// The `first` record with those that soon follow it, and the room that they all take.
    pub async fn fill(&mut self, first: Record, since: Instant) -> (Vec<Record>, usize) {
        let (deadline, mut bytes, mut chunk) = (since + LINGER, first.bytes(), vec![first]);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dating::Supplied;
    use crate::record::{Content, Time};

    #[tokio::test(start_paused = true)]
    async fn records_that_waited_in_the_kernel_are_as_old_as_that_and_do_not_linger() {
        let ((queue, mut chunks), came) = (bounded(), Instant::now());
        let (sender, content) = ([192, 0, 2, 1].into(), Content::Flow(Default::default()));
        tokio::time::sleep(crate::intake::PATIENCE).await;
        queue.note_held_since(came);
        assert!(queue.offer(Record { time: Time::default(), supplied: Supplied::Nothing, sender, content }));
        let (first, since) = chunks.first().await.unwrap();
        assert_eq!(chunks.fill(first, since).await.0.len(), 1);
        assert_eq!((since, came.elapsed()), (came, crate::intake::PATIENCE));
    }
}
