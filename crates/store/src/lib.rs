//! One peer's fragments on its disk.
//!
//! A piece is first *staged* in the log. Once its append is committed it is joined to its *open* stripe, and when the
//! stripe is closed its pieces are *sealed* into one file. The store acts on no commit that it remembers: after a restart the catalog
//! tells it again which pieces make which stripe. So an old disk cannot disagree with the catalog, only lack things.
//!
//! Every byte is checksummed on every read, and a fragment is served only under the exact name that it was stored
//! under. Damage makes a fragment missing, never wrong. The store knows nothing of other peers or of queries.
//! It deletes rows only with a [`Clearance`], or once it has a synced and checked copy of them.

mod bookmark;
mod caches;
mod cipher;
mod definitions;
mod displaced;
pub mod envelope;
mod fragment;
mod given_up;
mod head;
mod index;
mod log;
mod mirrors;
mod notes;
mod open;
mod owned;
mod publish;
mod receipts;
mod register;
mod remains;
mod room;
mod sealed;
mod sealing;
mod segment;
mod spent;
mod staging;
mod strays;
mod unmarked;
mod verify;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use format::{Kind, Undecodable};
use host::Host;
use layout::{
    AppendId, Edition, Entry, GroupId, Piece, Slot, SlotSet, Snapshot, StripeId, StripeName, TableId,
};
use parking_lot::Mutex;
use recovery::{Clearance, LoosePiece};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

pub use bookmark::Bookmark;
pub use cipher::Cipher;
pub use definitions::Definition;
pub use displaced::Replaceable;
pub use fragment::Fragment;
pub use given_up::{FoundFragment, FoundPiece, Inventory, Loose};
pub use mirrors::Worth;
pub use owned::{OwnedDisk, Owner};
pub use receipts::{Readable, Receipt, Source, Spared};
pub use room::{CATALOG_MIB, check_room_for_derived};
pub use spent::Spent;
pub use staging::Parcel;
pub use unmarked::{SealedAppend, Traces, Unmarked};
pub use whole::{Manifest, Whole};

use crate::caches::Caches;
use crate::envelope::Unreadable;
use crate::index::{Held, Index};
use crate::log::Log;
use crate::staging::Queue;

const PIECE: Kind<Staged> = Kind {
    name: "piece",
    // Those from 64 on are for the log's receipts.
    version: 3,
    upgrade: |version, payload| match version {
        format::store2::VERSION => {
            let format::store2::Staged { append, table, group, born, piece } = format::decode(payload)?;
            format::recast((append, table, group, born, None::<Provenance>, piece))
        }
        _ => Err(Undecodable::Version(version)),
    },
};

/// A piece of an append that may yet be committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged<P = Piece> {
    pub append: AppendId,
    pub table: TableId,
    pub group: GroupId,
    /// The snapshot that its sender knew. It can never commit once its group's floor is above this.
    pub born: Snapshot,
    /// `None` in version 2.
    pub provenance: Option<Provenance>,
    pub piece: P,
}

/// What it takes to make sense of a piece if the catalog loses its commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Provenance {
    pub batch: BatchId,
    pub edition: Arc<Edition>,
}

/// The same in all attempts at one append, and in a producer's retries of it until the next `recover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId(pub u64);

/// Why a fragment cannot be read here. In each case, ask another member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FragmentError {
    #[error("this peer does not hold the fragment")]
    Missing,
    #[error("this peer holds another version of the stripe")]
    Stale,
    #[error("the fragment does not match its checksum")]
    Corrupt,
    #[error("the disk gave an error instead of the fragment")]
    Unreadable,
    /// Its checksum is sound. It is kept, and the peer stops: see [`Store::met_another_version`].
    #[error("the fragment was written by another version of Shardcount")]
    Undecodable,
}

impl From<Unreadable> for FragmentError {
    fn from(why: Unreadable) -> Self {
        match why {
            Unreadable::Damaged => FragmentError::Corrupt,
            Unreadable::Undecodable(_) => FragmentError::Undecodable,
            Unreadable::Failed => FragmentError::Unreadable,
        }
    }
}

impl From<io::Error> for FragmentError {
    fn from(error: io::Error) -> Self {
        if host::is_shortage(&error) { FragmentError::Missing } else { Unreadable::from(error).into() }
    }
}

/// Why something was not stored. What was stored before is unharmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("the disk is full")]
    Full,
    #[error("the disk is too far behind")]
    Busy,
    #[error("the disk failed: {0}")]
    Disk(String),
    /// With the text of [`format::Undecodable::in_file`].
    #[error("{0}")]
    Undecodable(String),
    #[error("the fragment does not match the digest from when it was written")]
    WrongDigest,
    #[error(transparent)]
    Fragment(#[from] FragmentError),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StoreError::Full,
            _ => StoreError::Disk(error.to_string()),
        }
    }
}

/// What a store holds, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub staged_pieces: u64,
    pub open_fragments: u64,
    pub sealed_fragments: u64,
    pub sealed_bytes: u64,
    /// Fragments found damaged or unreadable since the store was opened.
    pub damaged: u64,
}

#[derive(Clone)]
pub struct Store(Arc<Shared>);

/// Locks are taken in the order of these fields. Only `making_large`, `publishing`, `log` and `mirroring` are held while the disk is used.
struct Shared {
    host: Host,
    making_large: tokio::sync::Mutex<()>,
    publishing: Mutex<()>,
    /// The list that takes the next disowned piece.
    disowned: Mutex<Option<Spent>>,
    log: Mutex<Log>,
    mirroring: Mutex<()>,
    queue: Mutex<Queue>,
    index: Mutex<Index>,
    book: Arc<receipts::Book>,
    caches: Caches,
    /// Of the mirrors.
    cipher: Arc<Cipher>,
    undecodable: SetOnce<StoreError>,
}

impl Store {
    /// Recovers whatever is sound on the disk. The rest is missing. No file is changed.
    pub async fn open(host: Host) -> Result<Store, StoreError> {
        let recover = {
            let (host, queue) = (host.clone(), Mutex::new(Queue::new(&host)));
            move || {
                let mut index = Index::default();
                index.note_deaths();
                publish::recover(&**host.disk(), &mut index)?;
                bookmark::BOOKMARKS.check(&**host.disk())?;
                displaced::DISPLACED.check(&**host.disk())?;
                spent::SPENT.check(&**host.disk())?;
                definitions::DEFINITIONS.check(&**host.disk())?;
                unmarked::TABLES.check(&**host.disk())?;
                let book = Arc::new(receipts::Book::open(&**host.disk())?);
                let log = Log::recover(host.clone(), book.clone(), |record| index.stage(record))?;
                index.has_unread = log.has_unread();
                queue.lock().trouble = room::check_room(&**host.disk()).err();
                Ok(Store(Arc::new(Shared {
                    book,
                    caches: Caches::new(&host),
                    cipher: Arc::new(Cipher::new(&host)),
                    host,
                    making_large: <_>::default(),
                    publishing: Mutex::default(),
                    disowned: Mutex::default(),
                    log: Mutex::new(log),
                    mirroring: Mutex::default(),
                    queue,
                    index: Mutex::new(index),
                    undecodable: SetOnce::new(),
                })))
            }
        };
        host.blocking(recover).await
    }

    /// Resolves if a record that was not read at the start turns out to be sound and not to decode. The peer must stop
    /// then. Until it has, the record is neither served nor taken for damage.
    pub async fn met_another_version(&self) -> StoreError {
        self.0.undecodable.wait().await.clone()
    }

    /// Joins staged pieces to an open stripe, given its entries from a number on. It stops at a piece that is not here.
    pub fn extend<E: IntoIterator<Item = Entry>>(
        &self,
        stripe: StripeId,
        entries_from: impl FnOnce(usize) -> E,
    ) {
        let mut index = self.0.index.lock();
        let joined = index.stripes.get(&stripe).and_then(Held::pieces).map_or(0, |open| open.appends());
        index.extend(stripe, entries_from(joined).into_iter());
    }

    /// Lets a stripe's pieces join it if all are staged, though a file of another version has its id. An abandoned history leaves such
    /// files. One with further appends is passed over only if `name` is `whole`. It stays until the pieces are sealed in its place.
    pub fn pass_over_other_version(
        &self,
        name: &StripeName,
        whole: bool,
        mut entries: impl Iterator<Item = Entry>,
    ) {
        let Some(Held::Sealed(file)) = self.0.index.lock().stripes.get(&name.id).cloned() else { return };
        if file.name != *name
            && entries.all(|entry| self.0.index.lock().staged.contains_key(&entry.append))
            && (whole || matches!(self.0.prefix(&file, name), Err(FragmentError::Stale)))
        {
            let mut index = self.0.index.lock();
            if index.stripes.get(&name.id).and_then(Held::generation) == Some(file.generation) {
                index.set(name.id, None);
                self.0.caches.forget(file.generation);
            }
        }
    }

    /// Keeps a staged piece that is committed to the stripe, and cannot be joined since an earlier one is not here, until
    /// the stripe has a file.
    pub fn keep_for(&self, stripe: StripeId, append: AppendId) {
        self.0.index.lock().keep_for(stripe, append);
    }

    /// Forgets those of the pieces that are still staged.
    pub fn drop_staged(&self, pieces: impl IntoIterator<Item = Clearance<LoosePiece>>) {
        let mut index = self.0.index.lock();
        let before = index.staged.len();
        pieces.into_iter().for_each(|piece| drop(index.staged.remove(&piece.append)));
        if index.staged.len() < before {
            index.note_deaths();
        }
    }

    /// Some of the staged pieces, each with its group and when it was born.
    pub fn staged_where(
        &self,
        wanted: impl Fn(AppendId, Slot) -> bool,
    ) -> BTreeMap<AppendId, (GroupId, Snapshot)> {
        let index = self.0.index.lock();
        let records = index.staged.values().filter(|record| wanted(record.append, record.slot));
        records.map(|record| (record.append, (record.group, record.born))).collect()
    }

    /// Every slot of which anything may be on the disk.
    pub fn slots(&self) -> SlotSet {
        self.0.index.lock().slots()
    }

    /// For each group with staged pieces, when the oldest was born.
    pub fn oldest_staged(&self) -> BTreeMap<GroupId, Snapshot> {
        let mut oldest = BTreeMap::new();
        for record in self.0.index.lock().staged.values() {
            let born = oldest.entry(record.group).or_insert(record.born);
            *born = record.born.min(*born);
        }
        oldest
    }

    /// Reads the sound pieces that are in no stripe. Right after opening, that is all of the log. It blocks.
    pub fn staged(&self) -> impl Iterator<Item = Staged> + use<> {
        let records: Vec<_> = self.0.index.lock().staged.values().cloned().collect();
        records.into_iter().filter_map(|record| record.read().ok())
    }

    /// Every stripe of which something is here, damaged or not.
    pub fn stripes(&self) -> Vec<StripeId> {
        self.0.index.lock().stripes.keys().copied().collect()
    }

    /// The first of those from this id on.
    pub fn first_stripe_from(&self, stripe: StripeId) -> Option<StripeId> {
        self.0.index.lock().stripes.range(stripe..).next().map(|(&id, _)| id)
    }

    /// How often a sealed fragment has been removed, replaced or condemned.
    pub fn sealed_losses(&self) -> u64 {
        self.0.index.lock().sealed_losses
    }

    /// The stripes of which something has come since this was last asked, whoever brought it.
    pub fn take_newcomers(&self) -> BTreeSet<StripeId> {
        std::mem::take(&mut self.0.index.lock().newcomers)
    }

    pub fn has_any_of(&self, stripe: StripeId) -> bool {
        self.0.index.lock().stripes.contains_key(&stripe)
    }

    /// Whether this slot's share of the named appends is here, as far as is known without reading its symbols.
    pub fn holds(&self, name: &StripeName, slot: Slot) -> bool {
        let held = self.0.index.lock().stripes.get(&name.id).cloned();
        match held {
            Some(Held::Open(open)) => open.slot == slot && open.prefix(name).is_ok(),
            Some(Held::Sealed(sealed)) => sealed.slot == slot && self.0.prefix(&sealed, name).is_ok(),
            Some(Held::Condemned(..)) | None => false,
        }
    }

    pub fn is_sealed(&self, stripe: StripeId) -> bool {
        matches!(self.0.index.lock().stripes.get(&stripe), Some(Held::Sealed(_)))
    }

    /// Whether the stripe's file has more appends than a full name says.
    pub fn has_more_than(&self, name: &StripeName) -> bool {
        matches!(self.0.index.lock().stripes.get(&name.id), Some(Held::Sealed(it)) if it.name.appends > name.appends)
    }

    /// How many appends the stripe has here, in its file or as pieces.
    pub fn appends_of(&self, stripe: StripeId) -> u32 {
        match self.0.index.lock().stripes.get(&stripe) {
            Some(Held::Sealed(sealed)) => sealed.name.appends,
            held => held.and_then(Held::pieces).map_or(0, |open| open.name().appends),
        }
    }

    /// That of the stripe's sound file, or of its pieces.
    pub fn slot_of(&self, stripe: StripeId) -> Option<Slot> {
        self.0.index.lock().slot_of(stripe)
    }

    pub fn sealed_name(&self, stripe: StripeId) -> Option<StripeName> {
        match self.0.index.lock().stripes.get(&stripe)? {
            Held::Sealed(sealed) => Some(sealed.name),
            Held::Open(_) | Held::Condemned(..) => None,
        }
    }

    pub fn sealed_slot(&self, stripe: StripeId) -> Option<Slot> {
        match self.0.index.lock().stripes.get(&stripe)? {
            Held::Sealed(sealed) => Some(sealed.slot),
            Held::Open(_) | Held::Condemned(..) => None,
        }
    }

    /// The named appends of a stripe. It reads the disk only to check a name of part of a sealed stripe.
    pub fn fragment(&self, name: &StripeName) -> Result<Fragment, FragmentError> {
        let held = self.0.index.lock().stripes.get(&name.id).cloned();
        Fragment::of(&self.0, held.ok_or(FragmentError::Missing)?, name)
    }

    /// How many fragments have been found damaged. Whoever repairs looks again when it rises.
    pub fn damaged(&self) -> tokio::sync::watch::Receiver<u64> {
        self.0.index.lock().damaged.subscribe()
    }

    /// How many pieces were found to have left the disk before they were in a stripe. Each condemns the one that it joins.
    pub fn missed(&self) -> tokio::sync::watch::Receiver<u64> {
        self.0.index.lock().missed.subscribe()
    }

    pub fn shed_caches(&self) {
        self.0.caches.clear();
    }

    pub fn usage(&self) -> Usage {
        self.0.index.lock().usage()
    }
}
