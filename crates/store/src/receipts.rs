//! What this peer has heard of commits, for the day on which the catalog has lost them.
//!
//! A receipt that a client waits for is synced in the log, with the pieces of other appends. The *book* keeps all receipts for as long
//! as their pieces last, in files that are synced once a second. No append waits for those, so one that cannot be read or written fails none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use format::{Kind, record};
use host::{Disk, File};
use layout::log::EntryId;
use layout::{AppendId, Entry, Snapshot};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::envelope::{self, Unreadable};
use crate::notes::Notes;
use crate::room::Purpose;
use crate::{Shared, Store, StoreError};

const DIR: &str = "receipts";
const RUN: Kind<Run> = Kind::first("receipts", 1);
/// In the log, where no piece has such a version.
pub(crate) const LOGGED: Kind<Vec<Receipt>> = Kind::first("logged-receipts", 64);
const SINCE: Notes<Snapshot> = Notes { dir: "receipted", kind: Kind::first("receipted-since", 1) };
const SINCE_NAME: &str = "since";
/// A disk that is further behind gets no more, but for those in its log.
const MOST_WAITING: usize = 1 << 18;

/// An entry of the catalog's log has put the append into a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub append: AppendId,
    pub snapshot: Snapshot,
    /// An entry of the same history. If the peer's view had `snapshot`, it is from the leader that wrote that, and no earlier.
    pub heard: EntryId,
    pub source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// The catalog told a writer of the commit, and the writer has told this peer. At version 4 it is mostly the writer itself.
    Reply,
    /// This peer is a member of the stripe's group.
    Feed,
    /// Likewise, but the stripe is of a search's uncertain rows. So the entry was no commit.
    SetApart,
}

/// The receipts that a peer has, as far as its disk can be read.
#[derive(Debug, PartialEq, Eq)]
pub struct Readable {
    pub receipts: Vec<Receipt>,
    /// Whether there was no error of reading. After one, the lack of a receipt proves nothing.
    pub are_all: bool,
}

/// Receipts as they are stored, in about 12 bytes each and 35 for the run.
#[derive(Serialize, Deserialize)]
struct Run {
    source: Source,
    heard: EntryId,
    entries: Vec<Entry>,
}

fn encode(receipts: &[Receipt]) -> Vec<u8> {
    let run = |like: &[Receipt]| {
        let entries = like.iter().map(|it| Entry { append: it.append, snapshot: it.snapshot }).collect();
        envelope::wrap(RUN, &Run { source: like[0].source, heard: like[0].heard, entries })
    };
    receipts.chunk_by(|a, b| (a.source, a.heard) == (b.source, b.heard)).flat_map(run).collect()
}

fn path(number: u64) -> String {
    format!("{DIR}/{number:016x}")
}

fn numbers(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    Ok(disk.list(DIR)?.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()).collect())
}

/// Those before the first damage.
fn read(disk: &dyn Disk, number: u64) -> Result<Vec<Receipt>, Unreadable> {
    let file = disk.open(&path(number))?;
    let (bytes, mut receipts) = (file.read(file.len()? as usize, 0)?, Vec::new());
    let mut rest = &bytes[..];
    while let Some((_, after)) = record::split(rest) {
        let Run { source, heard, entries } = envelope::unwrap(RUN, &rest[..rest.len() - after.len()])?;
        let receipt = |Entry { append, snapshot }| Receipt { append, snapshot, heard, source };
        receipts.extend(entries.into_iter().map(receipt));
        rest = after;
    }
    Ok(receipts)
}

/// Locks are taken in the order of these fields.
pub(crate) struct Book {
    /// Held while all files are read, or some are merged. It has the number of the first file that is too young to be merged.
    young: Mutex<u64>,
    /// Held during a sync, so that a second caller does not return before it has ended.
    syncing: Mutex<()>,
    head: Mutex<Head>,
    waiting: Mutex<Waiting>,
    /// The files before this number are of earlier processes.
    first_own: u64,
}

#[derive(Default)]
struct Head {
    /// With its length. As in the log, no file is written again after a restart or a failure.
    file: Option<(Arc<dyn File>, u64)>,
    next: u64,
    unsynced: Unsynced,
    /// Those that have been written, until a sync has succeeded. One that fails may have dropped their pages.
    written: Vec<Receipt>,
}

#[derive(Default)]
struct Unsynced {
    files: Vec<Arc<dyn File>>,
    /// The numbers of the files that were made since the last sync.
    names: Vec<u64>,
}

#[derive(Default)]
struct Waiting {
    receipts: Vec<Receipt>,
    /// To be told once those have been written.
    waiters: Vec<oneshot::Sender<()>>,
    has_writer: bool,
    has_failed: bool,
}

impl Book {
    /// Fails if a file is of another version.
    pub fn open(disk: &dyn Disk) -> Result<Book, StoreError> {
        SINCE.check(disk)?;
        let numbers = numbers(disk)?;
        for &number in &numbers {
            if let Err(Unreadable::Undecodable(why)) = read(disk, number) {
                return Err(StoreError::Undecodable(why.in_file(&path(number))));
            }
        }
        let next = numbers.last().map_or(0, |last| last + 1);
        let head = Head { next, ..Head::default() }.into();
        Ok(Book {
            young: Mutex::new(0),
            syncing: Mutex::default(),
            head,
            waiting: Mutex::default(),
            first_own: next,
        })
    }
}

impl Head {
    fn take_number(&mut self) -> u64 {
        self.next += 1;
        self.next - 1
    }

    fn write(&mut self, disk: &dyn Disk, receipts: &[Receipt], purpose: Purpose) -> Result<(), StoreError> {
        let bytes = encode(receipts);
        let (file, len) = match self.file.take() {
            Some(open) => open,
            None => {
                purpose.check(disk, bytes.len())?;
                let number = self.take_number();
                let file = disk.create(&path(number))?;
                self.unsynced.names.push(number);
                (file, 0)
            }
        };
        purpose.write(disk, &*file, &bytes, len)?;
        if !self.unsynced.files.last().is_some_and(|last| Arc::ptr_eq(last, &file)) {
            self.unsynced.files.push(file.clone());
        }
        self.written.extend(receipts);
        self.file = Some((file, len + bytes.len() as u64));
        Ok(())
    }
}

impl Book {
    /// They are told to a search from now on, and are written with the next that are noted or synced.
    pub fn add(&self, receipts: impl IntoIterator<Item = Receipt>) {
        let mut waiting = self.waiting.lock();
        let room = MOST_WAITING.saturating_sub(waiting.receipts.len());
        waiting.receipts.extend(receipts.into_iter().take(room));
    }

    /// Like [`Book::add`], but it takes all, since their segment goes after the next sync.
    pub fn add_logged(&self, receipts: impl IntoIterator<Item = Receipt>) {
        self.waiting.lock().receipts.extend(receipts);
    }

    /// After a failure the receipts go on waiting.
    fn write(&self, disk: &dyn Disk, purpose: Purpose) -> Result<(), StoreError> {
        let mut head = self.head.lock();
        let (receipts, waiters) = {
            let mut waiting = self.waiting.lock();
            (std::mem::take(&mut waiting.receipts), std::mem::take(&mut waiting.waiters))
        };
        if receipts.is_empty() {
            return Ok(());
        }
        let written = head.write(disk, &receipts, purpose);
        let mut waiting = self.waiting.lock();
        waiting.has_failed = written.is_err();
        written.inspect_err(|_| waiting.receipts.extend(receipts))?;
        waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        Ok(())
    }

    /// With `closes`, later receipts go to another file. No writing waits for the sync. After a failure they wait to be written anew.
    fn sync_written(&self, _alone: &MutexGuard<()>, disk: &dyn Disk, closes: bool) -> Result<(), StoreError> {
        let (Unsynced { files, names }, count) = {
            let mut head = self.head.lock();
            head.file.take_if(|_| closes);
            (std::mem::take(&mut head.unsynced), head.written.len())
        };
        let synced = files.iter().try_for_each(|file| file.sync());
        let synced = synced.and_then(|()| if names.is_empty() { Ok(()) } else { disk.sync_dir(DIR) });
        let mut head = self.head.lock();
        if synced.is_ok() {
            head.written.drain(..count);
        } else {
            head.file = None;
            self.waiting.lock().receipts.append(&mut head.written);
            drop(head);
            // Or a disk that syncs nothing would get one more copy each second.
            names.into_iter().for_each(|number| _ = disk.remove(&path(number)));
        }
        Ok(synced?)
    }

    /// Makes all that have been added durable.
    pub fn sync(&self, disk: &dyn Disk, purpose: Purpose) -> Result<(), StoreError> {
        // Or another's sync could fail in between, and this one find nothing left to do.
        let alone = self.syncing.lock();
        self.write(disk, purpose).and(self.sync_written(&alone, disk, false))
    }

    fn is_synced(&self) -> bool {
        let alone = self.syncing.try_lock();
        let is_idle = |head: &Head| head.written.is_empty() && self.waiting.lock().receipts.is_empty();
        alone.is_some() && self.head.try_lock().is_some_and(|head| is_idle(&head))
    }
}

impl Shared {
    fn merge_receipts(&self, spared: Spared<impl Fn(&Receipt) -> bool>) -> Result<(), StoreError> {
        let (mut young, disk) = (self.book.young.lock(), &**self.host.disk());
        self.book.sync_written(&self.book.syncing.lock(), disk, true)?;
        let first = if spared.of_earlier_processes { self.book.first_own } else { 0 };
        let old = first..std::mem::replace(&mut *young, self.book.head.lock().next);
        let old = Vec::from_iter(numbers(disk)?.into_iter().filter(|number| old.contains(number)));
        let Some(&last) = old.last() else { return Ok(()) };
        let Some(logged) = self.log.lock().appends() else { return Ok(()) };
        let logged = BTreeSet::from_iter(logged);
        let (mut merged, mut kept, mut count) = (Vec::new(), Vec::new(), 0);
        for number in old {
            match read(disk, number) {
                Ok(receipts) => {
                    count += receipts.len();
                    kept.extend(
                        receipts.into_iter().filter(|it| logged.contains(&it.append) || (spared.others)(it)),
                    );
                }
                Err(Unreadable::Damaged) => {}
                Err(_) => continue,
            }
            merged.push(number);
        }
        // A start notes the receipts of unsealed stripes again.
        let mut seen = BTreeSet::new();
        kept.retain(|it| seen.insert((it.append, it.snapshot, it.heard.writer())));
        if merged.last() != Some(&last) || merged.len() == 1 && count > 0 && kept.len() == count {
            return Ok(());
        }
        if !kept.is_empty() {
            let draft = format!("{DIR}/unfinished");
            let write = || {
                let file = disk.create(&draft)?;
                Purpose::Upkeep.write(disk, &*file, &encode(&kept), 0)?;
                file.sync()?;
                disk.rename(&draft, &path(last))?;
                Ok::<_, StoreError>(disk.sync_dir(DIR)?)
            };
            write().inspect_err(|_| _ = disk.remove(&draft))?;
            merged.pop();
        }
        Ok(merged.into_iter().try_for_each(|number| disk.remove(&path(number)))?)
    }
}

/// The receipts that stay though the log has nothing of their appends.
pub struct Spared<F> {
    pub of_earlier_processes: bool,
    pub others: F,
}

impl Store {
    /// Returns at once. They are written without a sync, and so outlast the process.
    pub fn note_receipts(&self, receipts: impl IntoIterator<Item = Receipt>) {
        self.0.book.add(receipts);
        let mut waiting = self.0.book.waiting.lock();
        if !waiting.receipts.is_empty()
            && !waiting.has_failed
            && !std::mem::replace(&mut waiting.has_writer, true)
        {
            tokio::spawn(self.clone().write_receipts());
        }
    }

    /// For version 4. Says whether the receipt would now outlast the process. It takes as long as the disk does.
    pub async fn write_receipt(&self, receipt: Receipt) -> bool {
        let (waiter, written) = oneshot::channel();
        {
            let mut waiting = self.0.book.waiting.lock();
            if waiting.receipts.len() >= MOST_WAITING {
                return false;
            }
            waiting.receipts.push(receipt);
            if waiting.has_failed {
                return false;
            }
            waiting.waiters.push(waiter);
        }
        self.note_receipts([]);
        written.await.is_ok()
    }

    /// After a failure, only [`Store::sync_receipts`] tries again until one has succeeded.
    async fn write_receipts(self) {
        loop {
            let shared = self.0.clone();
            let written =
                self.0.host.blocking(move || shared.book.write(&**shared.host.disk(), Purpose::Upkeep)).await;
            let mut waiting = self.0.book.waiting.lock();
            let written = written.inspect_err(|error| tracing::debug!(%error, "cannot write receipts"));
            if written.is_err() || waiting.receipts.is_empty() {
                waiting.waiters.clear();
                waiting.has_writer = false;
                return;
            }
        }
    }

    /// Makes all that have been noted durable.
    pub async fn sync_receipts(&self) -> Result<(), StoreError> {
        if self.0.book.is_synced() {
            return Ok(());
        }
        let shared = self.0.clone();
        self.0.host.blocking(move || shared.book.sync(&**shared.host.disk(), Purpose::Upkeep)).await
    }

    /// An append may have several.
    pub async fn receipts(&self, wanted: impl Fn(&Receipt) -> bool + Send + 'static) -> Readable {
        let shared = self.0.clone();
        let find = move || {
            if shared.index.lock().has_unread {
                shared.read_log_again();
            }
            let mut are_all = !shared.index.lock().has_unread;
            let (_unmerged, disk) = (shared.book.young.lock(), &**shared.host.disk());
            let unsynced = {
                let head = shared.book.head.lock();
                [&head.written[..], &shared.book.waiting.lock().receipts].concat()
            };
            let numbers = numbers(disk).inspect_err(|_| are_all = false).unwrap_or_default();
            let stored = numbers.into_iter().flat_map(|number| {
                read(disk, number)
                    .inspect_err(|why| are_all &= *why != Unreadable::Failed)
                    .unwrap_or_default()
            });
            let receipts = stored.chain(unsynced).filter(wanted).collect();
            Readable { receipts, are_all }
        };
        self.0.host.blocking(find).await
    }

    /// For each leader that was [heard](Receipt::heard), the receipt with the highest snapshot.
    pub async fn last_receipted(&self) -> Readable {
        let Readable { mut receipts, are_all } = self.receipts(|_| true).await;
        receipts.sort_by_key(|it| it.snapshot);
        let last = BTreeMap::from_iter(receipts.into_iter().map(|it| (it.heard.writer(), it)));
        Readable { receipts: last.into_values().collect(), are_all }
    }

    /// Forgets the receipts that were noted before the last call, unless the log has a piece of their append, dead or alive.
    pub async fn forget_receipts(
        &self,
        spared: Spared<impl Fn(&Receipt) -> bool + Send + 'static>,
    ) -> Result<(), StoreError> {
        let shared = self.0.clone();
        self.0.host.blocking(move || shared.merge_receipts(spared)).await
    }

    /// Notes that peers keep receipts of the commits after this snapshot. Only the first call counts.
    pub async fn begin_receipts(&self, since: Snapshot) -> Result<(), StoreError> {
        let disk = self.0.host.disk().clone();
        let write = move || {
            SINCE.read(&*disk, SINCE_NAME).map(drop).or_else(|_| SINCE.write(&*disk, SINCE_NAME, &since))
        };
        self.0.host.blocking(write).await
    }

    pub async fn receipts_since(&self) -> Option<Snapshot> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || SINCE.read(&*disk, SINCE_NAME).ok()).await
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(super::RUN);
        format::shape::check(super::LOGGED);
        format::shape::check(super::SINCE.kind);
    }
}
