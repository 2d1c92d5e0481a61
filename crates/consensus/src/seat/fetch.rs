//! Copying a voter's image, in pieces, from another peer or from this one's disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::files;
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Seat;
use crate::{Image, Ledger, LogId, StateMachine};

const CHUNK_BYTES: usize = 4 << 20;
const CHUNK_LIMIT: Duration = Duration::from_secs(10);
const MOST_PARCELS: usize = 16;

/// Asks for a piece of a peer's image. Offset 0 makes a new copy, which the other offsets continue.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    parcel: u64,
    offset: u64,
}

impl Request for Fetch {
    /// The piece, and whether it is the last.
    type Reply = (Bytes, bool);
    const NAME: &'static str = "catalog.fetch";
}

/// Encoded images that are being fetched, one for each peer at most.
#[derive(Default)]
pub(crate) struct Parcels(Mutex<BTreeMap<PeerId, (u64, Bytes)>>);

impl<S: StateMachine> Seat<S> {
    /// From disk unless Raft is running. What a survey is told then follows what was found there.
    pub(crate) async fn own_image(&self) -> io::Result<Option<Image<S>>> {
        let mut seat = self.voter.subscribe();
        // A voter that is starting takes the files and never gives them back.
        let _not_rewritten = tokio::select! {
            biased;
            Ok(voter) = seat.wait_for(Option::is_some) => return Ok(voter.as_ref().map(|voter| voter.image())),
            files = self.storage.files.lock() => files,
        };
        let disk = self.link.host.disk().clone();
        let image = self.link.host.blocking(move || Image::load(&*disk)).await;
        let found = image.as_ref().ok().and_then(|image| image.as_ref().map(Image::ledger));
        let mut stored = self.stored.lock();
        // The mark is on no disk.
        *stored = found.map(|found| Ledger { mark: stored.as_ref().and_then(|it| it.mark), ..found });
        image
    }

    pub(crate) async fn answer_fetch(self: Arc<Self>, from: PeerId, fetch: Fetch) -> Option<(Bytes, bool)> {
        let (parcel, bytes) = if fetch.offset == 0 {
            let image = self.own_image().await.ok()??;
            (fetch.parcel, self.link.host.blocking(move || format::encode(&image).into()).await)
        } else {
            self.parcels.0.lock().remove(&from).filter(|&(parcel, _)| parcel == fetch.parcel)?
        };
        let rest = bytes.slice(bytes.len().min(fetch.offset as usize)..);
        if rest.len() <= CHUNK_BYTES {
            return Some((rest, true));
        }
        let mut parcels = self.parcels.0.lock();
        if parcels.len() >= MOST_PARCELS {
            parcels.pop_first();
        }
        parcels.insert(from, (parcel, bytes));
        Some((rest.slice(..CHUNK_BYTES), false))
    }

    /// An image that goes as far as `at_least`: its own if that is among the sources, or else each one's in turn.
    pub async fn fetch_any(
        &self,
        sources: impl IntoIterator<Item = PeerId>,
        at_least: LogId,
    ) -> Option<Image<S>> {
        let mut sources: Vec<_> = sources.into_iter().collect();
        sources.sort_by_key(|&source| source != self.link.me());
        for source in sources {
            let image = match source == self.link.me() {
                true => self.own_image().await.ok().flatten(),
                false => self.fetch_image(source).await,
            };
            if let Some(image) = image.filter(|image| image.last() >= at_least) {
                return Some(image);
            }
        }
        None
    }

    pub(crate) async fn fetch_image(&self, from: PeerId) -> Option<Image<S>> {
        let (parcel, mut bytes) = (self.link.host.random(), Vec::new());
        while (bytes.len() as u64) < files::MOST_BYTES {
            let call = self
                .link
                .within(CHUNK_LIMIT, self.link.call(from, Fetch { parcel, offset: bytes.len() as u64 }));
            let (piece, last) = tokio::select! {
                reply = call => reply.ok()??,
                () = self.link.stays_stalled(from) => return None,
            };
            bytes.extend(piece);
            if last {
                return self.link.host.blocking(move || postcard::from_bytes(&bytes).ok()).await;
            }
        }
        None
    }
}
