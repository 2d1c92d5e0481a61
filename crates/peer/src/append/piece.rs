//! Pieces on their way to a member, and its part in an append: to sync them.
//!
//! The pieces that one turn of the runtime has for a member travel in one message, and fail or succeed together.
//! A member needs no view, so one that is behind delays nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use net::{Net, NetError, PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use store::{Parcel, Staged, Store};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::beat::Beat;

/// A larger piece travels alone, so that small ones overtake it.
const SHARED_BYTES: usize = 16 << 10;
/// The pieces of a beat arrive within about this part of it, and a member waits that long to sync them at once.
const LINGER_DIVISOR: u32 = 10;
/// Watching a member takes pings, which cost as much as the pieces. Most have been synced by now.
const UNWATCHED: Duration = Duration::from_millis(40);
/// The same for a first attempt in a large cluster, where peers queue for their machines' cores.
const UNWATCHED_IF_RELAXED: Duration = Duration::from_millis(150);

#[derive(Serialize, Deserialize)]
pub(super) struct Put(pub Vec<Staged<Parcel>>);

impl Request for Put {
    type Reply = Stored;
    const NAME: &'static str = "peer.put_pieces";
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    is_synced: bool,
    /// The member's own [`Beat::length`].
    beat_ms: u8,
}

/// Whether the pieces are synced.
type Receipt = Result<bool, NetError>;
type Bundle = (Vec<Staged<Parcel>>, Vec<oneshot::Sender<Receipt>>);

/// Its bundles are bounded by the gate.
#[derive(Clone)]
pub(super) struct Courier {
    net: Net,
    beat: Arc<Mutex<Beat>>,
    bundles: Arc<Mutex<BTreeMap<PeerId, Bundle>>>,
}

impl Courier {
    pub(super) fn start(net: Net, store: Store, beat: Arc<Mutex<Beat>>) -> Courier {
        let courier = Courier { net, beat: beat.clone(), bundles: Arc::default() };
        courier.net.serve(move |from, Put(pieces)| {
            let mut beat = beat.lock();
            let length = beat.length();
            beat.note(pieces.len());
            let store = store.clone();
            async move {
                let stored = store.put_all(pieces, length / LINGER_DIVISOR).await;
                let stored = stored.inspect_err(|error| tracing::warn!(%from, %error, "cannot store pieces"));
                Stored { is_synced: stored.is_ok(), beat_ms: length.as_millis() as u8 }
            }
        });
        courier
    }

    /// The call is cancelled once none of its pieces' receipts is awaited.
    pub(super) fn send(
        &self,
        member: PeerId,
        piece: Staged<Parcel>,
        is_relaxed: bool,
    ) -> oneshot::Receiver<Receipt> {
        let unwatched = if is_relaxed { UNWATCHED_IF_RELAXED.max(self.net.patience()) } else { UNWATCHED };
        let (done, receipt) = oneshot::channel();
        if piece.piece.byte_len() > SHARED_BYTES {
            tokio::spawn(self.clone().carry(member, (vec![piece], vec![done]), unwatched));
            return receipt;
        }
        let mut bundles = self.bundles.lock();
        if bundles.is_empty() {
            let courier = self.clone();
            tokio::spawn(async move {
                tokio::task::yield_now().await;
                for (member, bundle) in std::mem::take(&mut *courier.bundles.lock()) {
                    tokio::spawn(courier.clone().carry(member, bundle, unwatched));
                }
            });
        }
        let (pieces, waiters) = bundles.entry(member).or_default();
        pieces.push(piece);
        waiters.push(done);
        receipt
    }

    async fn carry(self, member: PeerId, (pieces, mut waiters): Bundle, unwatched: Duration) {
        let unwanted = async {
            for waiter in &mut waiters {
                waiter.closed().await;
            }
        };
        // Deliveries look at the member's health, which is kept fresh only while someone watches.
        let watch = async {
            sleep(unwatched).await;
            self.net.stalled(member).await;
            std::future::pending().await
        };
        let receipt = tokio::select! {
            biased;
            receipt = self.net.call(member, Put(pieces)) => receipt,
            () = unwanted => return,
            never = watch => never,
        };
        let receipt = receipt.map(|Stored { is_synced, beat_ms }| {
            self.beat.lock().hear(Duration::from_millis(beat_ms.into()));
            is_synced
        });
        waiters.into_iter().for_each(|waiter| _ = waiter.send(receipt));
    }
}
