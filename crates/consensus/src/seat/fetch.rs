//! Copying a voter's image, in pieces, from another peer or from this one's disk.
//!
//! A state may take most of a peer's memory. So each piece is encoded when it is asked for and decoded when it comes, and all
//! who fetch from one peer share one image.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Seat;
use crate::raft::image::checksum_of_files;
use crate::raft::parts::Assembly;
use crate::raft::{Entry, Vote, log};
use crate::{Checkpoint, Image, Ledger, LogId, StateMachine};

const PIECE_BYTES: usize = 1 << 20;
const PIECE_LIMIT: Duration = Duration::from_secs(10);
const MOST_PARCELS: usize = 16;
/// An image that nobody has asked for in this long is let go.
const LINGER: Duration = Duration::from_secs(15);

/// Asks for a piece of a peer's image. Piece 0 makes a new parcel, which the others continue in order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    parcel: u64,
    piece: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    vote: Vote,
    committed: LogId,
    /// The next bytes of the checkpoint's records.
    checkpoint: Bytes,
    entries: Vec<Entry>,
    is_last: bool,
}

impl Request for Fetch {
    type Reply = Piece;
    const NAME: &'static str = "catalog.fetch";
}

/// What is left to send of an image.
struct Parcel {
    vote: Vote,
    committed: LogId,
    /// The end of the record that was begun.
    rest: Bytes,
    records: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    entries: std::vec::IntoIter<Entry>,
}

impl Parcel {
    fn of<S: StateMachine>(Image { vote, checkpoint, entries, committed, .. }: Image<S>) -> Parcel {
        let records = Box::new(checkpoint.records().fuse());
        Parcel { vote, committed, rest: Bytes::new(), records, entries: entries.into_iter() }
    }

    fn piece(&mut self) -> Piece {
        let (mut checkpoint, mut entries, mut room) = (Vec::new(), Vec::new(), PIECE_BYTES);
        while room > 0 {
            if !self.rest.is_empty() {
                checkpoint.extend_from_slice(&self.rest.split_to(room.min(self.rest.len())));
                room = PIECE_BYTES - checkpoint.len();
            } else if let Some(record) = self.records.next() {
                self.rest = record.into();
            } else if let Some(entry) = self.entries.next() {
                room = room.saturating_sub(log::ENTRY_BYTES + log::bytes_of(&entry));
                entries.push(entry);
            } else {
                break;
            }
        }
        let (vote, committed) = (self.vote, self.committed);
        Piece { vote, committed, checkpoint: checkpoint.into(), entries, is_last: room > 0 }
    }
}

/// The images that are in memory besides a running voter's, each with when it was last used.
pub(crate) struct Copies<S> {
    /// One for each peer at most, with the request that continues it.
    parcels: Mutex<BTreeMap<PeerId, (Instant, Fetch, Parcel)>>,
    /// What was read from the disk, with a checksum of the files.
    loaded: Mutex<Option<(Instant, u64, Image<S>)>>,
}

impl<S> Default for Copies<S> {
    fn default() -> Copies<S> {
        Copies { parcels: Mutex::default(), loaded: Mutex::default() }
    }
}

impl<S> Copies<S> {
    pub fn drop_unused(&self) {
        self.parcels.lock().retain(|_, (used, ..)| used.elapsed() < LINGER);
        self.loaded.lock().take_if(|(used, ..)| used.elapsed() >= LINGER);
    }

    pub fn drop_loaded(&self) {
        self.loaded.lock().take();
    }
}

impl<S: StateMachine> Seat<S> {
    /// From disk unless Raft is running. What a survey is told then follows what was found there.
    pub(crate) async fn own_image(&self) -> io::Result<Option<Image<S>>> {
        self.own_image_like(None).await
    }

    async fn own_image_like(&self, like: Option<S>) -> io::Result<Option<Image<S>>> {
        let mut seat = self.voter.subscribe();
        // A voter that is starting takes the files and never gives them back.
        let _not_rewritten = tokio::select! {
            biased;
            Ok(voter) = seat.wait_for(Option::is_some) => return Ok(voter.as_ref().map(|voter| voter.image())),
            files = self.storage.files.lock() => files,
        };
        let (disk, earlier) = (self.link.host.disk().clone(), self.copies.loaded.lock().take());
        let load = move || {
            let checksum = checksum_of_files(&*disk).ok();
            let same = earlier.filter(|&(_, then, _)| Some(then) == checksum).map(|(.., image)| image);
            (checksum, if same.is_some() { Ok(same) } else { Image::load(&*disk, like.as_ref()) })
        };
        let (checksum, image) = self.link.host.blocking(load).await;
        let found = image.as_ref().ok().and_then(Option::as_ref);
        // What seemed damaged may only have been unreadable, and is read again the next time.
        *self.copies.loaded.lock() =
            checksum.zip(found.filter(|it| !it.damaged)).map(|(sum, it)| (Instant::now(), sum, it.clone()));
        let mut stored = self.stored.lock();
        // The mark is on no disk.
        *stored = found.map(|it| Ledger { mark: stored.as_ref().and_then(|it| it.mark), ..it.ledger() });
        image
    }

    /// The checkpoint on this peer's disk, if it goes further than `other`.
    pub(crate) async fn own_checkpoint_after(
        &self,
        other: &Checkpoint<S>,
    ) -> io::Result<Option<Checkpoint<S>>> {
        let disk = self.link.host.disk().clone();
        let last = self.link.host.blocking(move || Checkpoint::<S>::peek(&*disk)).await?;
        if last <= Some(other.last) {
            return Ok(None);
        }
        let own = self.own_image_like(Some(other.state.clone())).await?;
        Ok(own.map(|own| own.checkpoint).filter(|own| own.last > other.last))
    }

    pub(crate) async fn answer_fetch(self: Arc<Self>, from: PeerId, fetch: Fetch) -> Option<Piece> {
        if let Some(voter) = self.voter() {
            voter.pieces_fetched.lock().insert(from, fetch.piece);
        }
        let earlier = self.copies.parcels.lock().remove(&from);
        let mut parcel = match fetch.piece {
            0 => Parcel::of(self.own_image().await.ok()??),
            _ => earlier.filter(|(_, next, _)| (next.parcel, next.piece) == (fetch.parcel, fetch.piece))?.2,
        };
        let (piece, parcel) = self.link.host.blocking(move || (parcel.piece(), parcel)).await;
        let mut parcels = self.copies.parcels.lock();
        if !piece.is_last {
            if parcels.len() >= MOST_PARCELS {
                parcels.pop_first();
            }
            parcels.insert(from, (Instant::now(), Fetch { piece: fetch.piece + 1, ..fetch }, parcel));
        }
        Some(piece)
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
        self.copies.drop_loaded();
        let like = self.voter().map(|voter| voter.replica.read(S::clone));
        let mut assembly = Assembly::new(Checkpoint::<S>::FILE.version, like);
        let (mut fetch, mut entries) = (Fetch { parcel: self.link.host.random(), piece: 0 }, Vec::new());
        loop {
            let next = Fetch { piece: fetch.piece + 1, ..fetch };
            let call =
                self.link.within(PIECE_LIMIT, self.link.call(from, std::mem::replace(&mut fetch, next)));
            let Piece { vote, committed, checkpoint: bytes, entries: more, is_last } = tokio::select! {
                reply = call => reply.ok()??,
                () = self.link.stays_stalled(from) => return None,
            };
            entries.extend(more);
            assembly = self.link.host.blocking(move || assembly.push(&bytes).ok().map(|()| assembly)).await?;
            if is_last {
                return Some(Image {
                    vote,
                    checkpoint: assembly.finish()?,
                    entries,
                    committed,
                    damaged: false,
                });
            }
        }
    }
}
