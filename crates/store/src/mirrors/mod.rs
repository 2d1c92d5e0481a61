//! Other slots' slices, kept beside this peer's own fragment of their stripe (invariant 2).
//!
//! A mirror belongs to one sealed copy of that fragment. It is found only through it, under its name and with its
//! directory, and goes when that copy is replaced, condemned or removed. So a mirror never passes for another version of
//! its stripe, and never outlives its slot.
//!
//! Its files are laid out like a sealed fragment's, and read by the same code. They are encrypted, under a key that dies with
//! the process. Nothing here is needed (invariant 7), so nothing is synced, and what fails to be read is given up.

mod index;

use std::collections::BTreeSet;
use std::sync::Arc;

use host::Priority;
use layout::{ColumnId, Directory, Lane, Slice, StripeId, StripeName};
use pack::Packed;

use self::index::Part;
pub(crate) use self::index::{Key, Mirrors};
use crate::cipher::Decrypted;
use crate::index::Held;
use crate::publish::remove_if_there;
use crate::room::spare_bytes;
use crate::sealed::{Body, SealedFile};
use crate::{Fragment, FragmentError, Manifest, Shared, Store, StoreError};

pub(crate) const DIR: &str = "mirrors";
/// Where earlier versions kept what they were sent as stand-ins.
const FORMER_DIR: &str = "stash";

/// The mirrors of least worth give way first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Worth {
    /// A slice's first mirror comes before any second one.
    pub is_first: bool,
    /// Not if it has only the columns that queries had not read.
    pub may_be_queried: bool,
    /// Of its stripe's latest row, since 1970.
    pub minute: i32,
}

fn path(&(stripe, slice, file): &Key) -> String {
    format!("{DIR}/{stripe}.{}.{}", slice.0, file.0)
}

impl Store {
    /// Keeps these `columns` of a slice beside `own`, which must be sealed and named whole. `lanes` are in order, and those
    /// of zeros may be left out.
    ///
    /// Mirrors grow to four fifths of the room that is still left for rows. Past that, those of less worth make way, or it is
    /// [`StoreError::Full`].
    pub async fn keep_mirror(
        &self,
        own: &Fragment,
        slice: Slice,
        columns: &[ColumnId],
        lanes: Vec<(Lane, Packed)>,
        worth: Worth,
    ) -> Result<(), StoreError> {
        let (shared, name, slot) = (self.0.clone(), *own.name(), own.slot());
        let (fragment, own) = (own.whole_generation().ok_or(FragmentError::Stale)?, own.clone());
        let (columns, key) =
            (Arc::<[ColumnId]>::from(columns), (name.id, slice, self.0.index.lock().next_generation()));
        let encode = move || {
            let directory = own.directory()?;
            let fits = |(lane, symbols): &(Lane, Packed)| {
                columns.contains(&lane.column) && symbols.len() == directory.lane_len(*lane)
            };
            if !(lanes.is_sorted_by(|a, b| a.0 < b.0) && lanes.iter().all(fits)) {
                return Err(StoreError::WrongDigest);
            }
            let manifest = Manifest { name, digests: Default::default(), checks: Vec::new(), edition: None };
            let mut body = Body::new(&manifest, &Directory::default());
            lanes.into_iter().for_each(|(lane, symbols)| body.add(lane, &symbols));
            let plain = body.into_file(manifest, slot, &Directory::default()).in_order().concat();
            let len = plain.len().try_into().or(Err(StoreError::Full))?;
            Ok((Part { fragment, columns, len, worth }, shared.cipher.seal(key.2.0, 0, &plain)))
        };
        let (part, bytes) = self.0.host.compute(Priority::Background, encode).await?;
        let shared = self.0.clone();
        self.0.host.blocking(move || shared.write_mirror(key, part, &bytes)).await
    }

    /// Whether [`Fragment::mirror`] would find it, for a stripe that is named whole. It never blocks.
    pub fn has_mirror(&self, name: &StripeName, slice: Slice, column: ColumnId) -> bool {
        let index = self.0.index.lock();
        index.mirrors.of(name.id, slice).any(|(_, part)| part.columns.contains(&column))
            && index.stripes.get(&name.id).and_then(Held::sealed).is_some_and(|it| name.is_all_of(&it.name))
    }

    /// The columns that are kept of a slice.
    pub fn mirrored_columns(&self, stripe: StripeId, slice: Slice) -> Vec<ColumnId> {
        let index = self.0.index.lock();
        index.mirrors.of(stripe, slice).flat_map(|(_, part)| part.columns.iter().copied()).collect()
    }

    pub fn mirror_bytes(&self) -> u64 {
        self.0.index.lock().mirrors.bytes()
    }

    /// What may be written before appends are refused, once all mirrors have given way. It blocks.
    pub fn room(&self) -> u64 {
        self.0.room()
    }

    /// Has mirrors give way to so many bytes, which are about to be written beside the store. It blocks.
    pub fn make_way(&self, coming: usize) {
        self.0.make_way(coming);
    }

    /// It rises when other mirrors may be wanted than before, or some have been spoiled.
    pub fn mirror_changes(&self) -> u64 {
        self.0.index.lock().mirrors.changes
    }

    /// Gives up the mirrors of all other slices. [`Store::sweep_mirrors`] removes their files.
    pub fn retain_mirrors(&self, wanted: &BTreeSet<(StripeId, Slice)>) {
        let mirrors = &mut self.0.index.lock().mirrors;
        let unwanted = mirrors.all().map(|(key, _)| *key).filter(|key| !wanted.contains(&(key.0, key.1)));
        Vec::from_iter(unwanted).iter().for_each(|key| _ = mirrors.remove(key));
    }

    /// Removes the files of the mirrors that have been given up. Once it has returned, the disk has no mirror of a stripe of
    /// which the store had no fragment.
    pub async fn sweep_mirrors(&self) {
        let shared = self.0.clone();
        self.0.host.blocking(move || shared.bury_mirrors()).await;
    }

    /// Whether [`Store::sweep_mirrors`] has anything to do.
    pub fn has_dead_mirrors(&self) -> bool {
        !self.0.index.lock().mirrors.dead.is_empty()
    }

    /// What has spoiled one mirror may have spoiled more. So if one has been found, this reads all the others.
    pub async fn check_mirrors_if_suspect(&self) {
        if !self.0.index.lock().mirrors.are_suspect {
            return;
        }
        let keys = Vec::from_iter(self.0.index.lock().mirrors.all().map(|(key, _)| *key));
        for key in keys {
            let shared = self.0.clone();
            let check = move || {
                let checked = shared.open_mirror(&key).and_then(|file| file.verify());
                checked.unwrap_or_else(|why| shared.spoil_mirror(&key, why));
            };
            self.0.host.compute(Priority::Background, check).await;
        }
        self.0.index.lock().mirrors.are_suspect = false;
    }

    /// Removes what earlier processes have left, which nobody can read any more. It must end before a mirror is kept.
    pub async fn remove_former_mirrors(&self) {
        let disk = self.0.host.disk().clone();
        let remove = move || {
            for dir in [DIR, FORMER_DIR] {
                disk.list(dir)
                    .into_iter()
                    .flatten()
                    .for_each(|name| _ = disk.remove(&format!("{dir}/{name}")));
            }
        };
        self.0.host.blocking(remove).await;
    }
}

impl Shared {
    fn room(&self) -> u64 {
        spare_bytes(&**self.host.disk()).saturating_add(self.index.lock().mirrors.bytes())
    }

    fn write_mirror(&self, key: Key, part: Part, bytes: &[u8]) -> Result<(), StoreError> {
        let (disk, new, room) = (&**self.host.disk(), part.bytes(), self.room());
        if !self.index.lock().mirrors.shrink(Some(part.worth), |kept| kept + new <= room / 9 * 4) {
            return Err(StoreError::Full);
        }
        self.bury_mirrors();
        let outcome = {
            let _alone = self.mirroring.lock();
            let written = disk.create(&path(&key)).and_then(|file| file.write_at(bytes, 0));
            let mut index = self.index.lock();
            let is_held = index.stripes.get(&key.0).and_then(Held::generation) == Some(part.fragment);
            let is_new = index
                .mirrors
                .of(key.0, key.1)
                .all(|(_, it)| !it.columns.iter().any(|id| part.columns.contains(id)));
            match written {
                Ok(()) if is_held && is_new => {
                    index.mirrors.insert(key, part);
                    return Ok(());
                }
                _ => index.mirrors.dead.push(key),
            }
            written.map_or_else(StoreError::from, |()| FragmentError::Stale.into())
        };
        self.bury_mirrors();
        Err(outcome)
    }

    /// Gives up mirrors until they take no more than the room that is left for rows once `coming` bytes have been written.
    pub(crate) fn make_way(&self, coming: usize) {
        let kept = self.index.lock().mirrors.bytes();
        if kept == 0 {
            return;
        }
        let room = self.room().saturating_sub(coming as u64);
        if 2 * kept > room {
            self.index.lock().mirrors.shrink(None, |kept| 2 * kept <= room);
            self.bury_mirrors();
        }
    }

    /// Removes the files of the mirrors that have been given up.
    pub(crate) fn bury_mirrors(&self) {
        let _alone = self.mirroring.lock();
        let mut dead = std::mem::take(&mut self.index.lock().mirrors.dead);
        dead.retain(|key| {
            self.caches.forget(key.2);
            remove_if_there(&**self.host.disk(), &path(key)).is_err()
        });
        self.index.lock().mirrors.dead.extend(dead);
    }

    pub(crate) fn open_mirror(&self, key: &Key) -> Result<SealedFile, FragmentError> {
        let len = self.index.lock().mirrors.get(key).ok_or(FragmentError::Missing)?.len as usize;
        let file = self.host.disk().open(&path(key))?;
        let file = Decrypted { file, cipher: self.cipher.clone(), number: key.2.0, len };
        Ok(SealedFile::read(Arc::new(file))?)
    }

    /// Unless the error says nothing against the file.
    pub(crate) fn spoil_mirror(&self, key: &Key, why: FragmentError) {
        if host::gives_up_haste() || why == FragmentError::Missing {
            return;
        }
        let mirrors = &mut self.index.lock().mirrors;
        if mirrors.remove(key) {
            tracing::debug!(stripe = %key.0, "a mirror is damaged, and will be fetched again: {why}");
            (mirrors.are_suspect, mirrors.changes) = (true, mirrors.changes + 1);
        }
    }
}
