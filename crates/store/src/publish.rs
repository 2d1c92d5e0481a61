//! Making and removing sealed files.
//!
//! A file gets its name only once it is synced and read back, and enters the index only once its name is. Only then do its pieces
//! leave the log, so at every moment the disk has one or the other. Nothing is published unless it matches the digest
//! that its encoder made: a fresh checksum over wrong symbols would hide them for ever.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use host::{Disk, Priority};
use layout::{Slot, StripeId, StripeName};
use recovery::{Clearance, HeldStripe};
use tokio::sync::MutexGuard;

use crate::envelope::Unreadable;
use crate::index::{Generation, Held, Index};
use crate::register::Register;
use crate::room::{Purpose, check_room};
use crate::sealed::{Parts, Sealed, SealedFile};
use crate::sealing::Sealing;
use crate::{FragmentError, Replaceable, Shared, Store, StoreError, Whole};

pub const DIR: &str = "fragments";
/// Files are published one at a time, so one name will do, and a crash leaves at most one behind.
const UNFINISHED: &str = "fragments/unfinished";
const SPARE_SUFFIX: &str = ".spare";
/// A fragment is large if the budget of memory holds fewer like it. Each is there twice over while its file is made, and
/// two may be sealed and two repaired at once.
const LARGE_IN_A_BUDGET: usize = 16;

/// A file whose inode is damaged can be neither replaced nor removed, so its successor needs another name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileName {
    Usual,
    Spare,
}

impl FileName {
    pub fn of(self, stripe: StripeId) -> String {
        format!("{stripe}{}", if self == FileName::Spare { SPARE_SUFFIX } else { "" })
    }

    pub fn path(self, stripe: StripeId) -> String {
        format!("{DIR}/{}", self.of(stripe))
    }
}

pub fn remove_if_there(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove(name).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub fn recover(disk: &dyn Disk, index: &mut Index) -> Result<(), StoreError> {
    let names = disk.list(DIR)?;
    if !names.is_empty() {
        // After a kill, a name may be visible and still not be durable.
        disk.sync_dir(DIR)?;
    }
    let stripes = names.iter().filter_map(|name| name.trim_end_matches(SPARE_SUFFIX).parse().ok());
    let register = Register::load(disk);
    for stripe in BTreeSet::from_iter(stripes.map(StripeId)) {
        let (generation, has_spare) =
            (index.next_generation(), names.binary_search(&FileName::Spare.of(stripe)).is_ok());
        if !has_spare && let Some(sealed) = register.find(disk, stripe, generation) {
            index.set(stripe, Some(Held::Sealed(Arc::new(sealed))));
            index.unregistered.remove(&stripe);
            continue;
        }
        let held = match find(disk, stripe, generation) {
            Ok(sealed) => Held::Sealed(Arc::new(sealed)),
            Err(Unreadable::Undecodable(why)) => {
                return Err(StoreError::Undecodable(why.in_file(&FileName::Usual.path(stripe))));
            }
            Err(why) => Held::Condemned(why.into(), None),
        };
        index.set(stripe, Some(held));
    }
    Ok(())
}

/// Reads the header of the stripe's file.
pub fn find(disk: &dyn Disk, stripe: StripeId, generation: Generation) -> Result<Sealed, Unreadable> {
    let read = |name: FileName| {
        let sealed = SealedFile::read(disk.open(&name.path(stripe))?)?.describe(generation, name);
        if sealed.name.id == stripe { Ok(sealed) } else { Err(Unreadable::Damaged) }
    };
    read(FileName::Spare).or_else(|spare| match spare {
        Unreadable::Undecodable(_) => Err(spare),
        _ => read(FileName::Usual).map_err(|usual| if usual == Unreadable::Damaged { spare } else { usual }),
    })
}

impl Store {
    /// Removes the file that a crash left half written. It never was the only copy, and would outlive its table.
    pub async fn remove_unfinished(&self) {
        let shared = self.0.clone();
        let remove = move || {
            let _alone = shared.publishing.lock();
            _ = shared.host.disk().remove(UNFINISHED);
        };
        self.0.host.blocking(remove).await;
    }

    /// Turns the pieces of a closed stripe, named whole, into a sealed file. It may be repeated.
    pub async fn seal(&self, name: &StripeName) -> Result<(), StoreError> {
        let fragment = self.fragment(name)?;
        let slot = fragment.slot();
        if self.is_sealed(name.id) {
            return Ok(());
        }
        self.check(|shared| Purpose::Upkeep.check(&**shared.host.disk(), 0)).await?;
        // Not in the background: until it is done, the stripe costs log space, memory and catalog state.
        let (host, priority) = (&self.0.host, Priority::Normal);
        // Joined pieces stay in memory whatever the cache does, so none are joined while it waits.
        let _turn = self.turn_for(fragment.logged_bytes()).await;
        fragment.join_in_turns().await?;
        let own = fragment.clone();
        let begin = move || {
            Ok::<_, FragmentError>((Sealing::new(own.manifest()?, slot, own.directory()?), own.into_lanes()?))
        };
        let (sealing, lanes) = host.compute(priority, begin).await?;
        let bytes = sealing.run(host, priority, lanes).await;
        if matches!(bytes, Err(StoreError::WrongDigest)) {
            fragment.condemn(FragmentError::Corrupt);
        }
        drop(fragment);
        self.publish(*name, slot, None, bytes?, Purpose::Upkeep).await
    }

    /// Whether a fragment is worth fetching. One that the peer should have already may go into the reserve, as the
    /// one that it replaces did.
    pub async fn check_room_to_install(&self, is_replacement: bool) -> Result<(), StoreError> {
        self.check(move |shared| {
            let disk = &**shared.host.disk();
            if is_replacement { Purpose::Repair.check(disk, 0) } else { check_room(disk) }?;
            shared.probe_publishing()
        })
        .await
    }

    /// Publishes a copied or rebuilt fragment in place of whatever is here of its stripe, unless that is of another slot.
    pub async fn install(&self, whole: Whole) -> Result<(), StoreError> {
        self.install_over(whole, None).await
    }

    /// Like [`Store::install`], and it also replaces a fragment that is `needless`. A full disk lets a rotten one of those go first.
    pub async fn install_over(&self, whole: Whole, needless: Option<Replaceable>) -> Result<(), StoreError> {
        let Whole { manifest, slot, directory, lanes } = whole;
        let (name, host) = (manifest.name, &self.0.host);
        let needless = needless.and_then(|it| it.slot_in(name.id));
        let _turn = self.turn_for(lanes.iter().map(|(_, lane)| lane.byte_len()).sum()).await;
        let begin = move || Sealing::new(manifest, slot, Arc::new(directory));
        let sealing = host.compute(Priority::Repair, begin).await;
        let bytes = sealing.run(host, Priority::Repair, lanes.into_iter().map(Ok)).await?;
        self.publish(name, slot, needless, bytes, Purpose::Repair).await
    }

    /// Waits until no other large file is being made, if a fragment of so many `bytes` is large.
    async fn turn_for(&self, bytes: usize) -> Option<MutexGuard<'_, ()>> {
        let is_large = bytes > self.0.host.memory().usage().budget / LARGE_IN_A_BUDGET;
        if is_large { Some(self.0.making_large.lock().await) } else { None }
    }

    async fn publish(
        &self,
        name: StripeName,
        slot: Slot,
        needless: Option<Slot>,
        bytes: Parts,
        purpose: Purpose,
    ) -> Result<(), StoreError> {
        let StripeName { id: stripe, appends, .. } = name;
        let publish = self.check(move |shared| {
            let _alone = shared.publishing.lock();
            if shared.index.lock().slot_of(stripe).is_some_and(|held| held != slot && Some(held) != needless)
            {
                return Ok(false);
            }
            let disk = &**shared.host.disk();
            let (name, other) = match disk.open(&FileName::Usual.path(stripe)).map_err(FragmentError::from) {
                Err(FragmentError::Unreadable) => (FileName::Spare, FileName::Usual),
                _ => (FileName::Usual, FileName::Spare),
            };
            shared.make_way(bytes.byte_len());
            let write = || {
                if needless.is_some() {
                    shared.make_room_to_replace(stripe, bytes.byte_len())?;
                }
                let file = disk.create(UNFINISHED)?;
                purpose.check(disk, bytes.byte_len())?;
                let mut offset = 0;
                for part in bytes.in_order() {
                    purpose.write(disk, &*file, part, offset)?;
                    offset += part.len() as u64;
                }
                file.sync()?;
                file.forget_cached();
                let file = SealedFile::read(file).map_err(FragmentError::from)?;
                file.verify()?;
                shared.note_spent(stripe, appends as usize);
                disk.rename(UNFINISHED, &name.path(stripe))?;
                Ok::<_, StoreError>(file)
            };
            let file = write().inspect_err(|_| _ = disk.remove(UNFINISHED))?;
            disk.sync_dir(DIR)?;
            let generation = shared.index.lock().next_generation();
            shared.set(stripe, Some(Held::Sealed(Arc::new(file.describe(generation, name)))));
            _ = disk.remove(&other.path(stripe));
            shared.bury_mirrors();
            Ok(true)
        });
        if publish.await? { Ok(()) } else { Err(FragmentError::Stale.into()) }
    }

    /// Uses the disk, which is in trouble if that fails.
    async fn check<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Shared) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let shared = self.0.clone();
        self.0
            .host
            .blocking(move || work(&shared))
            .await
            .inspect_err(|error| self.note_trouble(error.clone()))
    }

    /// Notes it as trouble if the disk is full, whoever has filled it.
    pub async fn check_room(&self) -> Result<(), StoreError> {
        self.check(|shared| {
            shared.make_way(0);
            check_room(&**shared.host.disk())
        })
        .await
    }

    /// Whether a reader has named the stripe since this was last asked.
    pub fn was_read(&self, stripe: StripeId) -> bool {
        let index = self.0.index.lock();
        matches!(index.stripes.get(&stripe), Some(Held::Sealed(sealed)) if sealed.wanted.swap(false, Ordering::Relaxed))
    }

    pub async fn remove(&self, cleared: Clearance<HeldStripe>) -> Result<(), StoreError> {
        let (shared, stripe) = (self.0.clone(), cleared.stripe);
        let remove = move || {
            let _alone = shared.publishing.lock();
            shared.note_spent(stripe, usize::MAX);
            shared.disown_if_deleted(stripe);
            shared.set(stripe, None);
            shared.bury_mirrors();
            let removed = [FileName::Spare, FileName::Usual]
                .map(|name| remove_if_there(&**shared.host.disk(), &name.path(stripe)));
            // A file that is forgotten would never be deleted.
            let remember = |_: &_| shared.set(stripe, Some(Held::Condemned(FragmentError::Unreadable, None)));
            Ok(removed.into_iter().collect::<io::Result<()>>().inspect_err(remember)?)
        };
        self.0.host.blocking(remove).await
    }
}

impl Shared {
    /// A full disk may have no room for a large fragment beside its rotten copy. That copy then goes first, so
    /// other peers must have all that is sound in it. One that is only unreadable stays.
    fn make_room_to_replace(&self, stripe: StripeId, bytes: usize) -> io::Result<()> {
        let (disk, path) = (&**self.host.disk(), FileName::Usual.path(stripe));
        let is_rotten = matches!(
            self.index.lock().stripes.get(&stripe),
            Some(Held::Condemned(FragmentError::Corrupt, None))
        );
        if is_rotten
            && Purpose::Repair.check(disk, bytes) == Err(StoreError::Full)
            && let Ok(freed) = disk.open(&path).and_then(|file| file.len())
            && Purpose::Repair.check(disk, bytes.saturating_sub(freed as usize)).is_ok()
        {
            disk.remove(&path)?;
        }
        Ok(())
    }

    /// Whether a file can be made among the fragments.
    pub(crate) fn probe_publishing(&self) -> Result<(), StoreError> {
        let _alone = self.publishing.lock();
        let made = self.host.disk().create(UNFINISHED);
        let removed = self.host.disk().remove(UNFINISHED);
        Ok(made.and(removed)?)
    }

    pub(crate) fn set(&self, stripe: StripeId, held: Option<Held>) {
        if let Some(replaced) = self.index.lock().set(stripe, held) {
            self.caches.forget(replaced);
        }
    }
}
