//! Pieces on their way to a member, and its part in an append: to sync them.
//!
//! The pieces that one turn of the runtime has for a member travel in one message, and fail or succeed together.
//! A member needs no view, so one that is behind delays nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::Members;
use futures::FutureExt;
use futures::future::BoxFuture;
use layout::WIDTH;
use net::{Health, Net, NetError, PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use store::{Parcel, Staged, Store};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Writer;
use super::beat::Beat;
use crate::Peer;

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

impl Peer {
    /// Each piece to its member: by post where that pays, and otherwise or after that directly.
    pub(super) fn send_pieces(
        &self,
        members: &Members,
        pieces: [Staged<Parcel>; WIDTH],
        is_first_attempt: bool,
    ) -> Vec<BoxFuture<'_, Receipt>> {
        let (Writer { courier, post, .. }, net) = (&self.0.writer, &self.0.net);
        let postman = self.postman();
        let letter = |(&member, piece)| postman.and_then(|_| Some((member, post.letter(member, piece)?)));
        let letters: Vec<_> = members.iter().zip(&pieces).filter_map(letter).collect();
        let posted: Vec<PeerId> = letters.iter().map(|&(member, _)| member).collect();
        let synced = postman.map(|postman| post.send(postman, letters).shared());
        let send = |(&member, piece)| match synced.clone().filter(|_| posted.contains(&member)) {
            None => courier.send(member, piece, is_first_attempt && net.is_large()).boxed(),
            Some(synced) => Box::pin(async move {
                if synced.await.contains(&member) {
                    Ok(true)
                } else {
                    courier.send(member, piece, false).await
                }
            }),
        };
        members.iter().zip(pieces).map(send).collect()
    }

    /// Commits go through the first feeder, so the last has the most time.
    fn postman(&self) -> Option<PeerId> {
        let view = self.0.net.is_large().then(|| self.0.catalog.view())?;
        view.feeders(view.cell()).into_iter().rfind(|&feeder| self.0.net.health(feeder) == Health::Up)
    }
}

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
    fn send(
        &self,
        member: PeerId,
        piece: Staged<Parcel>,
        is_relaxed: bool,
    ) -> impl Future<Output = Receipt> + use<> {
        let unwatched = if is_relaxed { UNWATCHED_IF_RELAXED.max(self.net.patience()) } else { UNWATCHED };
        let (done, receipt) = oneshot::channel();
        let receipt = receipt.map(move |receipt| receipt.unwrap_or(Err(NetError::Lost(member))));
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
