//! Receives request bodies within a budget, so that no number of clients can exhaust a peer's memory.
//!
//! A request takes its whole share before its first byte is read, and so never waits while it holds any.
//! Large bodies have a share of their own: a bulk load must not queue ahead of queries or small appends.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use host::Memory;
use http_body_util::BodyExt;
use peer::Error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::error::Refusal;

pub const MAX_BODY_BYTES: usize = 64 << 20;
pub const SMALL_BODY_BYTES: usize = 1 << 20;
const SMALL_BUDGET_BYTES: usize = 16 << 20;
/// What any request is taken to cost beyond its body.
const OVERHEAD_BYTES: usize = 8 << 10;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
const WAIT_FOR_BYTES: Duration = Duration::from_secs(10);

pub struct Intake {
    memory: Memory,
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

/// Keep the share for as long as the body, or what was made of it, is in memory.
pub type Share = OwnedSemaphorePermit;

impl Intake {
    pub fn new(memory: Memory) -> Self {
        let budget = |bytes| Arc::new(Semaphore::new(bytes));
        Self { memory, small: budget(SMALL_BUDGET_BYTES), large: budget(MAX_BODY_BYTES) }
    }

    /// `growth` is how many times larger than text the body's contents are expected to be.
    pub async fn receive(
        &self,
        mut body: Body,
        limit: usize,
        growth: usize,
    ) -> Result<(Bytes, Share), Refusal> {
        let too_large =
            || Error::TooLarge(format!("the body is over {} MiB; send less at a time", limit >> 20));
        let declared = body.size_hint().exact().map(|bytes| usize::try_from(bytes).unwrap_or(usize::MAX));
        if declared.is_some_and(|bytes| bytes > limit) {
            return Err(too_large().into());
        }
        let share = self.share(declared.unwrap_or(limit) * growth).await?;
        let mut bytes = Vec::with_capacity(declared.unwrap_or(0));
        // The fault may be this peer's, frozen or on a slow link, so the client must be told to try again.
        let stalled = |_| Error::Overloaded;
        while let Some(frame) = timeout(WAIT_FOR_BYTES, body.frame()).await.map_err(stalled)? {
            let frame =
                frame.map_err(|error| Refusal::bad_request(format!("the body is cut short: {error}")))?;
            let chunk = frame.into_data().unwrap_or_default();
            if bytes.len() + chunk.len() > limit {
                return Err(too_large().into());
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes.into(), share))
    }

    async fn share(&self, bytes: usize) -> Result<Share, Error> {
        let budget = if bytes <= SMALL_BODY_BYTES { &self.small } else { &self.large };
        let cost = (bytes + OVERHEAD_BYTES).min(MAX_BODY_BYTES) as u32;
        let share = async {
            let share = budget.clone().acquire_many_owned(cost).await.ok()?;
            // The body and its rows are in memory together.
            self.memory.room(2 * bytes, WAIT_FOR_ROOM).await.ok()?;
            Some(share)
        };
        timeout(WAIT_FOR_ROOM, share).await.ok().flatten().ok_or(Error::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_budget_refuses_large_bodies_and_lets_small_ones_pass() {
        let intake = Intake::new(Memory::unlimited());
        let held = intake.share(MAX_BODY_BYTES).await.unwrap();
        assert_eq!(intake.share(2 * SMALL_BODY_BYTES).await.unwrap_err().code(), "overloaded");
        assert!(intake.share(SMALL_BODY_BYTES).await.is_ok());
        drop(held);
        assert!(intake.share(2 * SMALL_BODY_BYTES).await.is_ok());
    }
}
