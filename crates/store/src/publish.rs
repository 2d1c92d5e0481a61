//! Making, checking and removing sealed files.
//!
//! A file gets its name only once it is synced, and enters the index only once its name is. Only then do its pieces
//! leave the log, so at every moment the disk has one or the other. Nothing is published unless it matches the digest
//! that its encoder made: a fresh checksum over wrong symbols would hide them for ever.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use host::{Disk, Priority};
use layout::{StripeId, StripeName};
use pack::Packed;

use crate::envelope::Unreadable;
use crate::index::{Held, Index};
use crate::log::{Record, check_room};
use crate::sealed::{self, SealedFile};
use crate::segment::Segment;
use crate::{FragmentError, Shared, Store, StoreError, Whole};

const DIR: &str = "fragments";
/// Files are published one at a time, so one name will do, and a crash leaves at most one behind.
const UNFINISHED: &str = "fragments/unfinished";

pub fn path(stripe: StripeId) -> String {
    format!("{DIR}/{stripe}")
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
    for stripe in names.iter().filter_map(|name| name.parse().ok()).map(StripeId) {
        let held = match SealedFile::read(disk.open(&path(stripe))?) {
            Ok(file) => {
                Some(file.describe(index.next_generation())).filter(|sealed| sealed.name.id == stripe)
            }
            Err(Unreadable::Damaged) => None,
            Err(Unreadable::NewerFormat) => return Err(StoreError::NewerFormat(path(stripe))),
        };
        index.set(stripe, Some(held.map_or(Held::Damaged, |sealed| Held::Sealed(Arc::new(sealed)))));
    }
    Ok(())
}

impl Store {
    /// Turns the pieces of a closed stripe, named whole, into a sealed file. It may be repeated.
    pub async fn seal(&self, name: &StripeName) -> Result<(), StoreError> {
        let fragment = self.fragment(name)?;
        if self.is_sealed(name.id) {
            return Ok(());
        }
        let encode = move || match fragment.whole()? {
            whole if whole.is_authentic() => Ok(sealed::encode(&whole)),
            _ => {
                fragment.condemn();
                Err(StoreError::WrongDigest)
            }
        };
        // Not in the background: until it is done, the stripe costs log space, memory and catalog state.
        let bytes = self.0.host.compute(Priority::Normal, encode).await?;
        self.publish(name.id, bytes).await
    }

    /// Publishes a copied or rebuilt fragment in place of whatever is here of its stripe.
    pub async fn install(&self, mut whole: Whole) -> Result<(), StoreError> {
        let (stripe, disk) = (whole.manifest.name.id, self.0.host.disk().clone());
        self.0
            .host
            .blocking(move || check_room(&*disk))
            .await
            .inspect_err(|error| self.note_trouble(error))?;
        let encode = move || {
            whole.is_authentic().then(|| {
                // Rebuilt lanes were packed for speed.
                whole
                    .lanes
                    .iter_mut()
                    .for_each(|(_, symbols)| *symbols = Packed::compress(&symbols.to_vec()));
                sealed::encode(&whole)
            })
        };
        let bytes = self.0.host.compute(Priority::Background, encode).await.ok_or(StoreError::WrongDigest)?;
        self.publish(stripe, bytes).await
    }

    async fn publish(&self, stripe: StripeId, bytes: Vec<u8>) -> Result<(), StoreError> {
        let shared = self.0.clone();
        let publish = move || {
            let _alone = shared.publishing.lock();
            let disk = shared.host.disk();
            let file = disk.create(UNFINISHED)?;
            file.write_at(&bytes, 0)
                .and_then(|()| file.sync())
                .inspect_err(|_| drop(disk.remove(UNFINISHED)))?;
            let file = SealedFile::read(file).map_err(|_| FragmentError::Corrupt)?;
            disk.rename(UNFINISHED, &path(stripe))?;
            disk.sync_dir(DIR)?;
            let generation = shared.index.lock().next_generation();
            shared.set(stripe, Some(Held::Sealed(Arc::new(file.describe(generation)))));
            Ok(())
        };
        self.0.host.blocking(publish).await.inspect_err(|error| self.note_trouble(error))
    }

    fn note_trouble(&self, error: &StoreError) {
        self.0.queue.lock().trouble = Some(error.clone());
    }

    /// Whether a reader has named the stripe since this was last asked.
    pub fn was_read(&self, stripe: StripeId) -> bool {
        let index = self.0.index.lock();
        matches!(index.stripes.get(&stripe), Some(Held::Sealed(sealed)) if sealed.wanted.swap(false, Ordering::Relaxed))
    }

    pub async fn remove(&self, stripe: StripeId) -> Result<(), StoreError> {
        let shared = self.0.clone();
        let remove = move || {
            let _alone = shared.publishing.lock();
            shared.set(stripe, None);
            Ok(remove_if_there(&**shared.host.disk(), &path(stripe))?)
        };
        self.0.host.blocking(remove).await
    }

    /// Condemns the fragments whose files have been deleted under the running peer. It only lists directories.
    pub async fn notice_missing(&self) {
        let shared = self.0.clone();
        self.0.host.blocking(move || _ = shared.notice_missing()).await;
    }

    /// Reads all of a fragment from the disk, past every cache of ours, and condemns it if it is damaged or gone.
    pub async fn verify(&self, stripe: StripeId) -> Result<(), FragmentError> {
        let held = self.0.index.lock().stripes.get(&stripe).cloned();
        let shared = self.0.clone();
        let verify = move || {
            let (generation, outcome) = match held {
                Some(Held::Sealed(sealed)) => {
                    (sealed.generation, shared.open_file(&sealed).and_then(|file| file.verify()))
                }
                Some(ref held @ Held::Open(ref open)) => {
                    // A deleted segment is still read through its open file, but only until a restart.
                    let (records, segments) =
                        (held.records_by_segment(), Segment::list(&**shared.host.disk()));
                    let sound = !segments.is_ok_and(|segments| is_any_gone(&records, &segments))
                        && open.records().iter().all(|record| record.bytes().is_some());
                    (open.generation, if sound { Ok(()) } else { Err(FragmentError::Corrupt) })
                }
                Some(Held::Damaged) | None => return Err(FragmentError::Missing),
            };
            if outcome == Err(FragmentError::Corrupt) {
                shared.condemn(stripe, generation);
            }
            outcome
        };
        self.0.host.blocking(verify).await
    }
}

/// `records` must be taken before `segments` are listed. One that has been moved to another segment since is not gone.
fn is_any_gone(records: &[(Segment, Arc<Record>)], segments: &[Segment]) -> bool {
    records.iter().any(|(segment, record)| !segments.contains(segment) && record.segment() == *segment)
}

impl Shared {
    fn notice_missing(&self) -> io::Result<()> {
        // Before the listing: a file has its name before it is in the index, and leaves the index first.
        let held: Vec<_> = self.index.lock().stripes.iter().map(|(&id, held)| (id, held.clone())).collect();
        let records: Vec<_> = held.iter().map(|(_, held)| held.records_by_segment()).collect();
        let (files, segments) = (self.host.disk().list(DIR)?, Segment::list(&**self.host.disk())?);
        for ((stripe, held), records) in held.into_iter().zip(records) {
            match held {
                Held::Sealed(sealed) if files.binary_search(&stripe.to_string()).is_err() => {
                    self.condemn(stripe, sealed.generation);
                }
                Held::Open(open) if is_any_gone(&records, &segments) => self.condemn(stripe, open.generation),
                _ => {}
            }
        }
        Ok(())
    }

    fn set(&self, stripe: StripeId, held: Option<Held>) {
        if let Some(replaced) = self.index.lock().set(stripe, held) {
            self.caches.forget(replaced);
        }
    }
}
