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
use peer::{Error, Peer, Permit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::FREE_BYTES;
use crate::body::MAX_BODY_BYTES;
use crate::http::Refusal;
use crate::pace::Pace;

pub const SMALL_BODY_BYTES: usize = 1 << 20;
const SMALL_BUDGET_BYTES: usize = 16 << 20;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
const WAIT_FOR_BYTES: Duration = Duration::from_secs(10);
const RECHECK: Duration = Duration::from_millis(100);
/// While others wait, a body must come fast enough to fill its share in this time, which is less than they will wait.
const SECONDS_TO_FILL: usize = 8;

/// Rows may take this, and so many times their body, without a share of the room to grow.
const FREE_ROOM: usize = 512 << 10;
const USUAL_ROOM: usize = 4;
/// Those that need more are read again with so many times as much.
const ROOM_STEP: usize = 4;
/// Rows that await their `COMMIT` keep their shares for this long, which is less than others will wait.
const WAIT_FOR_COMMIT: Duration = Duration::from_secs(5);

/// `K` tells one token from another.
pub struct Intake<K = Permit> {
    memory: Memory,
    questions: Budget<K>,
    small: Budget<K>,
    large: Budget<K>,
    /// For the start of a `COPY`, which does not declare its length.
    copies: Budget<K>,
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
            copies: Budget::new(SMALL_BUDGET_BYTES),
            unpacking: Budget::new(1),
            grown: Budget::new(MAX_BODY_BYTES),
        }
    }

    /// What a body unpacks to is not known beforehand, so one is unpacked at a time.
    pub async fn turn_to_unpack(&self, token: K) -> Result<OwnedSemaphorePermit, Error> {
        timeout(WAIT_FOR_ROOM, self.unpacking.take(token, 1)).await.ok().flatten().ok_or(Error::Overloaded)
    }

    /// One who asks for [`MAX_BODY_BYTES`] or more is alone.
    async fn room_to_grow(&self, token: K, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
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

    /// Most of these are short, and so begin with a small share. None who holds a large one waits for that.
    pub async fn copy<S: Source>(&self, token: K, source: S) -> Result<(Bytes, Share), S::Error>
    where
        K: Copy,
    {
        let (mut upload, mut share) = (Upload::new(source, MAX_BODY_BYTES)?, None);
        let mut has_ended = upload.read_what_is_free().await?;
        for (budget, bytes) in [(&self.copies, SMALL_BODY_BYTES), (&self.large, MAX_BODY_BYTES)] {
            if !has_ended {
                share = Some(self.share(token, budget, bytes).await?);
                has_ended = upload.read_in_pace(budget, bytes).await?;
            }
        }
        Ok((upload.bytes.into(), share))
    }

    /// For rows that stay in memory until their client says what becomes of them.
    pub fn lend(&self, shares: [Share; 2]) -> Loan {
        let shares = Vec::from_iter(shares.into_iter().flatten());
        let has_lent =
            |budget: &&Budget<K>| shares.iter().any(|it| Arc::ptr_eq(it.semaphore(), &budget.bytes));
        let lenders = [&self.copies, &self.large, &self.grown].into_iter().filter(has_lent);
        let waiting = lenders.map(|budget| Arc::downgrade(&budget.waiting)).collect();
        Loan { shares, waiting, until: Instant::now() + WAIT_FOR_COMMIT }
    }

    async fn receive(
        &self,
        token: K,
        mut upload: Upload<Body>,
        growth: usize,
        budget: &Budget<K>,
    ) -> Result<(Bytes, Share), Refusal> {
        // What may grow has a share however short it is.
        if upload.read_what_is_free().await? && growth == 1 {
            return Ok((upload.bytes.into(), None));
        }
        let share = self.share(token, budget, upload.most * growth).await?;
        upload.bytes.reserve_exact(upload.source.size_hint().lower() as usize);
        upload.read_in_pace(budget, upload.most).await?;
        Ok((upload.bytes.into(), Some(share)))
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

/// The memory that rows may take while they are read from their body.
pub struct Room {
    pub bytes: usize,
    pub share: Share,
}

impl Room {
    pub async fn for_body(peer: &Peer, bytes: usize) -> Self {
        peer.room_for_append(bytes).await;
        Self { bytes: FREE_ROOM + USUAL_ROOM * bytes, share: None }
    }

    pub async fn grow(&mut self, intake: &Intake, peer: &Peer, permit: Permit) -> Result<(), Error> {
        self.bytes = self.bytes.saturating_mul(ROOM_STEP);
        // Nobody waits for a share while holding one.
        drop(self.share.take());
        self.share = Some(intake.room_to_grow(permit, self.bytes).await?);
        peer.room_for_append(self.bytes).await;
        if self.bytes >= MAX_BODY_BYTES {
            self.bytes = usize::MAX;
        }
        Ok(())
    }
}

/// Shares that must be given back once they are wanted.
pub struct Loan {
    shares: Vec<OwnedSemaphorePermit>,
    /// See [`Budget::waiting`].
    waiting: Vec<Weak<()>>,
    until: Instant,
}

impl Loan {
    pub fn is_empty(&self) -> bool {
        self.shares.is_empty()
    }

    /// Returns once its time is up and some request waits for a share.
    pub fn called_in(&self) -> impl Future<Output = ()> + use<> {
        let (waiting, until) = (self.waiting.clone(), self.until);
        async move {
            while Instant::now() < until || waiting.iter().all(|it| it.strong_count() <= 1) {
                sleep(RECHECK).await;
            }
        }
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

/// Where a body's bytes come from.
pub trait Source {
    type Error: From<Error>;

    fn declared_length(&self) -> Option<u64>;

    /// `None` at the end.
    async fn next_bytes(&mut self) -> Result<Option<Bytes>, Self::Error>;
}

impl Source for Body {
    type Error = Refusal;

    fn declared_length(&self) -> Option<u64> {
        self.size_hint().exact()
    }

    async fn next_bytes(&mut self) -> Result<Option<Bytes>, Refusal> {
        // The fault may be this peer's, frozen or on a slow link, so the client must be told to try again.
        let stalled = |_| Error::Overloaded;
        let Some(frame) = timeout(WAIT_FOR_BYTES, self.frame()).await.map_err(stalled)? else {
            return Ok(None);
        };
        let frame = frame.map_err(|error| Refusal::bad_request(format!("the body is cut short: {error}")))?;
        Ok(Some(frame.into_data().unwrap_or_default()))
    }
}

/// A body on its way in.
struct Upload<S> {
    source: S,
    bytes: Vec<u8>,
    /// Its declared length, or else the limit.
    most: usize,
}

impl<S: Source> Upload<S> {
    fn new(source: S, limit: usize) -> Result<Self, Error> {
        let most = source.declared_length().map_or(limit, |bytes| bytes.try_into().unwrap_or(usize::MAX));
        if most > limit { Err(too_large(limit)) } else { Ok(Self { source, bytes: Vec::new(), most }) }
    }

    /// Whether the body has ended.
    async fn read_what_is_free(&mut self) -> Result<bool, S::Error> {
        while self.bytes.len() <= FREE_BYTES {
            if self.read().await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the body has ended before it outgrew its `share` of the budget.
    async fn read_in_pace<K: PartialEq>(
        &mut self,
        budget: &Budget<K>,
        share: usize,
    ) -> Result<bool, S::Error> {
        let mut pace = Pace::new(share / SECONDS_TO_FILL);
        while self.bytes.len() <= share {
            let began = Instant::now();
            tokio::select! {
                biased;
                read = self.read() => match read? {
                    Some(bytes) => pace.record(began.elapsed(), bytes),
                    None => return Ok(true),
                },
                () = budget.is_wanted_after(pace.slack()) => return Err(Error::Overloaded.into()),
            }
        }
        Ok(false)
    }

    /// How many more bytes came, or `None` at the end.
    async fn read(&mut self) -> Result<Option<usize>, S::Error> {
        let Some(chunk) = self.source.next_bytes().await? else { return Ok(None) };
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
