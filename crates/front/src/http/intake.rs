//! Receives request bodies within a budget, so that no number of clients can exhaust a peer's memory, and no slow
//! client can hold up another.
//!
//! A body's first bytes are free, so a short request waits for nobody, and merely declaring a length takes nothing.
//! A longer one then takes its whole share at once, and so never waits while it holds any. It loses the share if it
//! falls behind while another waits. Tokens take turns, so one cannot fill the queue. Questions, small appends and
//! large ones each have a budget of their own: a bulk load must not queue ahead of the others.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use host::Memory;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use peer::{Error, Permit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::error::Refusal;
use crate::FREE_BYTES;
use crate::body::MAX_BODY_BYTES;
use crate::pace::Pace;

pub const SMALL_BODY_BYTES: usize = 1 << 20;
const SMALL_BUDGET_BYTES: usize = 16 << 20;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
const WAIT_FOR_BYTES: Duration = Duration::from_secs(10);
const RECHECK: Duration = Duration::from_millis(100);
/// While others wait, a body must come fast enough to fill its share in this time, which is less than they will wait.
const SECONDS_TO_FILL: usize = 8;

/// `K` tells one token from another.
pub struct Intake<K = Permit> {
    memory: Memory,
    questions: Budget<K>,
    small: Budget<K>,
    large: Budget<K>,
    unpacking: Budget<K>,
    /// For rows that take far more than their body.
    grown: Budget<K>,
}

/// Keep the share for as long as the body, or what was made of it, is in memory.
pub type Share = Option<OwnedSemaphorePermit>;

impl<K: PartialEq> Intake<K> {
    pub fn new(memory: Memory) -> Self {
        let [questions, small, large] =
            [SMALL_BUDGET_BYTES, SMALL_BUDGET_BYTES, MAX_BODY_BYTES].map(Budget::new);
        Self {
            memory,
            questions,
            small,
            large,
            unpacking: Budget::new(1),
            grown: Budget::new(MAX_BODY_BYTES),
        }
    }

    /// What a body unpacks to is not known beforehand, so one is unpacked at a time.
    pub async fn turn_to_unpack(&self, token: K) -> Result<OwnedSemaphorePermit, Error> {
        timeout(WAIT_FOR_ROOM, self.unpacking.take(token, 1)).await.ok().flatten().ok_or(Error::Overloaded)
    }

    /// One who asks for [`MAX_BODY_BYTES`] or more is alone.
    pub async fn room_to_grow(&self, token: K, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        let share = self.grown.take(token, bytes.min(MAX_BODY_BYTES));
        timeout(WAIT_FOR_ROOM, share).await.ok().flatten().ok_or(Error::Overloaded)
    }

    pub async fn question(&self, token: K, body: Body, limit: usize) -> Result<(Bytes, Share), Refusal> {
        self.receive(token, Upload::new(body, limit)?, 1, &self.questions).await
    }

    /// `growth` is how many times larger than text the body's contents are expected to be.
    pub async fn rows(&self, token: K, body: Body, growth: usize) -> Result<(Bytes, Share), Refusal> {
        let upload = Upload::new(body, MAX_BODY_BYTES)?;
        let budget = if upload.most * growth <= SMALL_BODY_BYTES { &self.small } else { &self.large };
        self.receive(token, upload, growth, budget).await
    }

    async fn receive(
        &self,
        token: K,
        mut upload: Upload,
        growth: usize,
        budget: &Budget<K>,
    ) -> Result<(Bytes, Share), Refusal> {
        while upload.bytes.len() <= FREE_BYTES {
            if upload.read().await?.is_none() {
                // What may grow has a share however short it is.
                if growth == 1 {
                    return Ok((upload.bytes.into(), None));
                }
                break;
            }
        }
        let share = self.share(token, budget, upload.most * growth).await?;
        upload.bytes.reserve_exact(upload.body.size_hint().lower() as usize);
        let mut pace = Pace::new(upload.most / SECONDS_TO_FILL);
        loop {
            let began = Instant::now();
            tokio::select! {
                biased;
                read = upload.read() => match read? {
                    Some(bytes) => pace.record(began.elapsed(), bytes),
                    None => return Ok((upload.bytes.into(), Some(share))),
                },
                () = budget.is_wanted_after(pace.slack()) => return Err(Error::Overloaded.into()),
            }
        }
    }

    async fn share(&self, token: K, budget: &Budget<K>, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        let share = async {
            let share = budget.take(token, bytes.min(MAX_BODY_BYTES)).await?;
            // The body and its rows are in memory together.
            self.memory.room(2 * bytes, WAIT_FOR_ROOM).await.ok()?;
            Some(share)
        };
        timeout(WAIT_FOR_ROOM, share).await.ok().flatten().ok_or(Error::Overloaded)
    }
}

struct Budget<K> {
    bytes: Arc<Semaphore>,
    /// A queue for each token that has requests waiting. Only the first of each is in the semaphore's queue.
    queues: Mutex<Vec<(K, Weak<tokio::sync::Mutex<()>>)>>,
    /// Each request in the semaphore's queue holds a clone.
    waiting: Arc<()>,
}

impl<K: PartialEq> Budget<K> {
    fn new(bytes: usize) -> Self {
        Self { bytes: Arc::new(Semaphore::new(bytes)), queues: Mutex::default(), waiting: Arc::default() }
    }

    async fn take(&self, token: K, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let queue = self.queue_of(token);
        let _first = queue.lock().await;
        if let Ok(share) = self.bytes.clone().try_acquire_many_owned(bytes as u32) {
            return Some(share);
        }
        let _waiting = self.waiting.clone();
        self.bytes.clone().acquire_many_owned(bytes as u32).await.ok()
    }

    fn queue_of(&self, token: K) -> Arc<tokio::sync::Mutex<()>> {
        let mut queues = self.queues.lock();
        queues.retain(|(_, queue)| queue.strong_count() > 0);
        let known = queues.iter().find(|(owner, _)| *owner == token).and_then(|(_, queue)| queue.upgrade());
        known.unwrap_or_else(|| {
            let queue = Arc::default();
            queues.push((token, Arc::downgrade(&queue)));
            queue
        })
    }

    /// Returns once `slack` has passed and some request waits for a share.
    async fn is_wanted_after(&self, slack: Duration) {
        sleep(slack).await;
        while Arc::strong_count(&self.waiting) == 1 {
            sleep(RECHECK).await;
        }
    }
}

/// A body on its way in.
struct Upload {
    body: Body,
    bytes: Vec<u8>,
    /// Its declared length, or else the limit.
    most: usize,
}

impl Upload {
    fn new(body: Body, limit: usize) -> Result<Self, Error> {
        let most = body.size_hint().exact().map_or(limit, |bytes| bytes.try_into().unwrap_or(usize::MAX));
        if most > limit { Err(too_large(limit)) } else { Ok(Self { body, bytes: Vec::new(), most }) }
    }

    /// How many more bytes came, or `None` at the end.
    async fn read(&mut self) -> Result<Option<usize>, Refusal> {
        // The fault may be this peer's, frozen or on a slow link, so the client must be told to try again.
        let stalled = |_| Error::Overloaded;
        let Some(frame) = timeout(WAIT_FOR_BYTES, self.body.frame()).await.map_err(stalled)? else {
            return Ok(None);
        };
        let frame = frame.map_err(|error| Refusal::bad_request(format!("the body is cut short: {error}")))?;
        let chunk = frame.into_data().unwrap_or_default();
        if self.bytes.len() + chunk.len() > self.most {
            return Err(too_large(self.most).into());
        }
        self.bytes.extend_from_slice(&chunk);
        Ok(Some(chunk.len()))
    }
}

fn too_large(limit: usize) -> Error {
    Error::TooLarge(format!("the body is over {} MiB; send less at a time", limit >> 20))
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    async fn send(intake: &Intake<&str>, token: &'static str, bytes: usize) -> Option<Share> {
        intake.rows(token, vec![0; bytes].into(), 1).await.ok().map(|(_, share)| share)
    }

    /// Sends enough to get a share, and then a byte a second for a minute.
    async fn trickle(intake: &Intake<&str>) -> bool {
        let drops = stream::iter(0..60).then(|_| sleep(Duration::from_secs(1))).map(|()| vec![0]);
        let chunks = stream::iter([vec![0; 2 * FREE_BYTES]]).chain(drops).map(Ok::<_, std::io::Error>);
        intake.rows("slow", Body::from_stream(chunks), 1).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_budget_refuses_large_bodies_and_lets_small_ones_pass() {
        let intake = Intake::new(Memory::unlimited());
        let held = send(&intake, "a", MAX_BODY_BYTES).await.unwrap();
        assert!(send(&intake, "a", 2 * SMALL_BODY_BYTES).await.is_none());
        assert!(send(&intake, "a", SMALL_BODY_BYTES).await.is_some());
        drop(held);
        assert!(send(&intake, "a", 2 * SMALL_BODY_BYTES).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_taken_unless_another_waits_and_many_do_not_fill_the_queue() {
        let intake = Intake::new(Memory::unlimited());
        assert!(trickle(&intake).await);
        let slow = futures::future::join_all((0..100).map(|_| trickle(&intake)));
        let prompt = async { send(&intake, "prompt", 2 * SMALL_BODY_BYTES).await.is_some() };
        assert!(tokio::join!(slow, prompt).1);
    }
}
