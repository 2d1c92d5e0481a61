//! Finding out what the disk really has.
//!
//! An error of reading is neither damage nor health. The fragment does not count as held, so status says so and repair
//! begins. But nothing of it is deleted, and it is taken back once all of it can be read again.

use std::collections::BTreeMap;
use std::sync::Arc;

use host::Disk;
use layout::StripeId;
use recovery::{Clearance, UnreadLog};

use crate::index::Held;
use crate::log::Record;
use crate::open::Open;
use crate::publish::{self, DIR};
use crate::sealed::Sealed;
use crate::segment::Segment;
use crate::{FragmentError, Shared, Store, StoreError};

type Result<T = ()> = std::result::Result<T, FragmentError>;

impl Store {
    /// Condemns the fragments whose files have been deleted under the running peer, and all if the disk has died. It
    /// lists their directory if that has changed, and reads a little: from the device if the disk has given cause for doubt.
    pub async fn notice_missing(&self) {
        let shared = self.0.clone();
        self.0.host.blocking(move || shared.notice_missing()).await;
    }

    /// Reads all of a fragment from the device, past every cache, and condemns it unless it is sound.
    pub async fn verify(&self, stripe: StripeId) -> Result {
        let held = self.0.index.lock().stripes.get(&stripe).cloned();
        let shared = self.0.clone();
        let verify = move || {
            let (generation, outcome) = match &held {
                Some(Held::Sealed(sealed)) => (sealed.generation, shared.verify_file(sealed)),
                Some(Held::Open(open)) => (open.generation, shared.verify_pieces(open)),
                Some(Held::Condemned(..)) | None => return Err(FragmentError::Missing),
            };
            outcome.inspect_err(|&why| shared.condemn(stripe, generation, why))
        };
        self.0.host.blocking(verify).await
    }

    /// Takes back what could not be read of the stripe, if it can be now. Pieces that are found have yet to be joined.
    pub async fn read_again(&self, stripe: StripeId) {
        let (shared, has_unread) = (self.0.clone(), self.0.index.lock().has_unread);
        if has_unread || self.is_unreadable(stripe) {
            self.0.host.blocking(move || (shared.read_log_again(), shared.read_again(stripe))).await;
        }
    }

    /// Whether a copy of the stripe is here that may be sound, and cannot be read.
    pub fn is_unreadable(&self, stripe: StripeId) -> bool {
        matches!(
            self.0.index.lock().stripes.get(&stripe),
            Some(Held::Condemned(FragmentError::Unreadable, _))
        )
    }

    /// Lets go of the parts of the log that could not be read at the start.
    pub async fn give_up_unread(&self, _: Clearance<UnreadLog>) {
        if self.0.index.lock().has_unread {
            let shared = self.0.clone();
            let give_up = move || {
                let mut log = shared.log.lock();
                if shared.undecodable.initialized() {
                    return;
                }
                log.give_up_unread();
                let mut index = shared.index.lock();
                index.has_unread = false;
                index.note_deaths();
            };
            self.0.host.blocking(give_up).await;
        }
    }
}

/// A segment that has been deleted, or replaced by an older copy, is still read through its open file, but only until a
/// restart. This finds that out, and remembers how far it has seen each segment's records to go.
struct Lengths<'a>(&'a dyn Disk, BTreeMap<Segment, u64>);

impl Lengths<'_> {
    fn check(&mut self, record: &Record) -> Result {
        let (places, mut why) = (record.places(), FragmentError::Corrupt);
        for place in &places {
            let len = self.1.entry(place.segment).or_default();
            if *len < place.end() {
                match place.is_reached_on(self.0).map_err(FragmentError::from) {
                    Ok(true) => *len = place.end(),
                    Ok(false) | Err(FragmentError::Corrupt) => {}
                    Err(error) => why = error,
                }
            }
            if place.end() <= *len {
                return Ok(());
            }
        }
        // One that has been moved to another segment meanwhile is not gone.
        if record.segment() == places[0].segment { Err(why) } else { Ok(()) }
    }

    fn check_all(&mut self, open: &Open) -> Result {
        // The last of a segment vouches for the others.
        open.records().iter().rev().try_for_each(|record| self.check(record))
    }
}

impl Shared {
    fn lengths(&self) -> Lengths<'_> {
        Lengths(&**self.host.disk(), BTreeMap::new())
    }

    /// Marks the staged pieces that have left the disk, and condemns the open stripes whose pieces have.
    pub(crate) fn notice_missing_pieces(&self) {
        let mut lengths = self.lengths();
        let staged = Vec::from_iter(self.index.lock().staged.values().cloned());
        for record in staged {
            if let Err(why @ (FragmentError::Corrupt | FragmentError::Unreadable)) = lengths.check(&record)
                && record.missed.set(why).is_ok()
            {
                self.index.lock().missed.send_modify(|count| *count += 1);
            }
        }
        // Only now, since a piece may have been joined before it was marked.
        let open = Vec::from_iter(self.index.lock().open().cloned());
        for open in open {
            if let Err(why) = lengths.check_all(&open) {
                self.condemn(open.id, open.generation, why);
            }
        }
    }

    fn verify_file(&self, sealed: &Sealed) -> Result {
        self.open_file(sealed, true)?.verify()
    }

    fn verify_pieces(&self, open: &Open) -> Result {
        self.lengths().check_all(open)?;
        let records = open.records();
        let places = records.iter().flat_map(|record| record.places()).map(|place| (place.segment, place));
        BTreeMap::from_iter(places).values().for_each(|place| place.forget_cached());
        Ok(records.iter().try_for_each(|record| record.bytes().map(drop))?)
    }

    pub(crate) fn read_log_again(&self) {
        let mut log = self.log.lock();
        if let Err(error) = log.read_on(|record| self.index.lock().stage(record)) {
            _ = self.undecodable.set(error);
        }
        let mut index = self.index.lock();
        if std::mem::replace(&mut index.has_unread, log.has_unread()) != log.has_unread() {
            index.note_deaths();
        }
    }

    fn read_again(&self, stripe: StripeId) {
        let _alone = self.publishing.lock();
        let held = self.index.lock().stripes.get(&stripe).cloned();
        let Some(Held::Condemned(FragmentError::Unreadable, pieces)) = held else { return };
        let read = || match &pieces {
            Some(open) => self.verify_pieces(open).map(|()| Held::Open(open.clone())),
            None => {
                let generation = self.index.lock().next_generation();
                let sealed = publish::find(&**self.host.disk(), stripe, generation)?;
                self.verify_file(&sealed)?;
                // It may be a replacement whose name could not be synced.
                self.host.disk().sync_dir(DIR)?;
                Ok(Held::Sealed(Arc::new(sealed)))
            }
        };
        match read() {
            Ok(held) => self.set(stripe, Some(held)),
            Err(why @ FragmentError::Corrupt) => self.set(stripe, Some(Held::Condemned(why, pieces))),
            Err(FragmentError::Undecodable) => self.stop_for(stripe),
            Err(_) => {}
        }
    }

    fn notice_missing(&self) {
        let version = self.host.disk().version(DIR);
        let has_trouble =
            self.queue.lock().trouble.as_ref().is_some_and(|trouble| *trouble != StoreError::Full);
        let (unsealed, oldest, is_listed) = {
            let index = self.index.lock();
            let unsealed = Vec::from_iter(index.unsealed().map(|(_, held)| held.clone()));
            let oldest = index.stripes.values().find_map(Held::sealed).cloned();
            (unsealed, oldest, version.is_some() && index.listed == version)
        };
        // Otherwise every status would push a fragment out of the cache, and make the disk look slow to queries.
        let is_doubted = has_trouble
            || unsealed.iter().any(|held| matches!(held, Held::Condemned(FragmentError::Unreadable, _)));
        // A dead disk is still listed from the kernel's cache. One read that works shows that it lives.
        let mut lives = is_listed && oldest.is_some_and(|sealed| self.open_file(&sealed, is_doubted).is_ok());
        if !lives {
            lives = self.notice_missing_files(is_doubted);
            self.index.lock().listed = version.filter(|_| lives);
        }
        let mut lengths = self.lengths();
        for held in unsealed {
            let Held::Open(open) = held else { continue };
            let mut look = || {
                lengths.check_all(&open)?;
                if let Some(first) = open.records().first().filter(|_| !lives) {
                    first.places().iter().filter(|_| is_doubted).for_each(|place| place.forget_cached());
                    lives = first.bytes().map(|_| true)?;
                }
                Ok(())
            };
            if let Err(why) = look() {
                self.condemn(open.id, open.generation, why);
            }
        }
    }

    /// Returns whether one of them could be read.
    fn notice_missing_files(&self, from_device: bool) -> bool {
        // Before the listing: a file has its name before it is in the index, and leaves the index first.
        let held = Vec::from_iter(self.index.lock().stripes.values().filter_map(Held::sealed).cloned());
        let (files, mut lives) = (self.host.disk().list(DIR).map_err(FragmentError::from), false);
        for sealed in held {
            let mut look = || {
                let files = files.as_ref().map_err(|&why| why)?;
                files.binary_search(&sealed.file_name.of(sealed.name.id)).or(Err(FragmentError::Corrupt))?;
                lives = lives || self.open_file(&sealed, from_device).map(|_| true)?;
                Ok(())
            };
            if let Err(why) = look() {
                self.condemn(sealed.name.id, sealed.generation, why);
            }
        }
        lives
    }
}
