//! Pieces are sent only when their member has said that their turn has come, but for a few small ones of each writer.
//!
//! A message is taken in whether or not there is room for it, and any number of writers may have a piece for the same member.
//! So those that are on their way or wait for its disk have a bound, and the rest stay with their writers, who hold them anyway.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use layout::AppendId;
use net::Request;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::Peer;

/// Of batches that one writer has sent a member without a turn, and has had no answer to. So a small append costs no round trip
/// while the member keeps up, and all the writers of a cell add about [`BYTES_AT_ONCE`] when it does not.
pub(in crate::append) const BYTES_UNASKED: usize = 128 << 10;
/// It is small beside the room between the budget and the limit, since the member's own append may take all of the budget.
const BYTES_AT_ONCE: usize = 16 << 20;
/// A piece is copied when it is decoded, and again when it is written.
const COPIES: usize = 2;
/// A writer that is slow or gone holds up the others for no longer. Its piece is still taken.
const TIME_TO_COME: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(in crate::append) struct AwaitTurn {
    /// Of the first of the pieces that travel together.
    pub append: AppendId,
    pub bytes: usize,
}

impl Request for AwaitTurn {
    type Reply = ();
    const NAME: &'static str = "peer.await_turn";
}

pub(in crate::append) struct Turns {
    bytes: Arc<Semaphore>,
    /// Of pieces that have not come yet.
    given: Mutex<BTreeMap<AppendId, OwnedSemaphorePermit>>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { bytes: Arc::new(Semaphore::new(BYTES_AT_ONCE)), given: Mutex::default() }
    }
}

impl Turns {
    /// Keep it until the piece is on the disk.
    pub(super) fn take(&self, append: AppendId) -> Option<OwnedSemaphorePermit> {
        self.given.lock().remove(&append)
    }
}

impl Peer {
    pub(super) async fn await_turn(self, AwaitTurn { append, bytes }: AwaitTurn) {
        let (turns, bytes) = (&self.0.writer.turns, bytes.min(BYTES_AT_ONCE));
        let turn = turns.bytes.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed");
        self.room_for_append(COPIES * bytes).await;
        turns.given.lock().insert(append, turn);
        tokio::spawn(async move {
            sleep(TIME_TO_COME).await;
            self.0.writer.turns.take(append);
        });
    }
}
