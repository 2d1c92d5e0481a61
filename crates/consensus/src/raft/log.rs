//! Raft's log: whole in memory, since checkpoints keep it short, and in one file that is only appended to.
//!
//! A single task writes, in order, with one sync for all that has queued up. A purge rewrites the file.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use format::files::{self, Parsed, Written};
use host::{Disk, File, Host};
use layout::log::EntryId;
use openraft::entry::RaftEntry;
use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::type_config::alias::MembershipOf;
use openraft::{EntryPayload, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedMutexGuard, mpsc, oneshot};
use tokio::time::Instant;

use super::checked::Checked;
use super::ids::{id_after, log_id, signed_id};
use super::image::{Checkpoint, Image, Storage};
use super::replica::Machine;
use super::saved::Saved;
use super::stored::LOG;
use super::{Batch, Entry, LogId, Types, Vote};
use crate::StateMachine;

/// About what an entry takes besides its proposals.
pub(crate) const ENTRY_BYTES: usize = 64;
const MOST_QUEUED: usize = 256;
/// Raft keeps some hundred entries that a checkpoint covers, whatever their size. Past this, only half as much is kept.
const MOST_BYTES: usize = 16 << 20;
/// The entries of one message end with the one that passes this.
const MESSAGE_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Vote(Vote),
    Entry(Entry),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Only `alarm` and `recover` read this, so it is not worth a sync of its own.
    Committed(LogId),
    /// Its own place in the file, all before which was synced. Damage there is rot, and not a torn write.
    Synced(u64),
}

/// Whether the file is missing, or has lost records that were synced.
pub(crate) fn is_damaged(disk: &dyn Disk) -> io::Result<bool> {
    let bytes = files::read_bytes(disk, LOG.name)?;
    let Parsed { records, end, .. } = files::parse(&bytes, LOG)?;
    let is_synced_up_to = |place: usize| {
        let mut record = Vec::new();
        files::push_record(&mut record, &Record::Synced(place as u64));
        bytes[place..].starts_with(&record)
    };
    // A file is made with a vote in it.
    Ok(records.is_empty() || (end..bytes.len()).any(is_synced_up_to))
}

/// The proposals come in the present version, whichever the file has.
pub(crate) fn load<S: StateMachine>(disk: &dyn Disk) -> io::Result<(Option<Vote>, Vec<Entry>)> {
    let (mut vote, mut entries) = (None, Vec::<Entry>::new());
    let Parsed { records, version, .. } = files::parse(&files::read_bytes(disk, LOG.name)?, LOG)?;
    for mut record in records {
        if let Record::Entry(Entry { payload: EntryPayload::Normal(batch), .. }) = &mut record {
            let proposals = Checkpoint::<S>::PROPOSALS.decode(version, &batch.plain()?);
            let proposals = proposals.map_err(|why| files::refusal(LOG.name, why))?;
            if version != LOG.version {
                *batch = Batch::of(batch.process, &proposals);
            }
        }
        match record {
            Record::Vote(newer) => vote = Some(newer),
            Record::Truncate(index) => entries.retain(|entry| entry.log_id.index < index),
            Record::Entry(entry)
                if entries.last().is_none_or(|it| it.log_id.index + 1 == entry.log_id.index) =>
            {
                entries.push(entry);
            }
            Record::Entry(_) => break,
            Record::Committed(_) | Record::Synced(_) => {}
        }
    }
    Ok((vote, entries))
}

/// The last entry that the file knows to be committed.
pub(crate) fn load_committed(disk: &dyn Disk) -> io::Result<Option<LogId>> {
    let committed = |record| if let Record::Committed(id) = record { Some(id) } else { None };
    Ok(files::read(disk, LOG)?.into_iter().filter_map(committed).max())
}

pub(crate) fn bytes_of(entry: &Entry) -> usize {
    if let EntryPayload::Normal(batch) = &entry.payload { batch.proposals.len() } else { 0 }
}

struct Contents {
    vote: Vote,
    committed: LogId,
    purged: LogId,
    entries: VecDeque<Entry>,
    /// The indexes of the membership entries among them.
    memberships: Vec<u64>,
    /// The size of all entries since the start, before they were compressed.
    written: u64,
    vote_sync: Duration,
}

impl Contents {
    fn push(&mut self, entry: Entry) {
        assert_eq!(entry.log_id.index, self.last().index + 1, "the log has no gaps");
        let plain = if let EntryPayload::Normal(batch) = &entry.payload { batch.plain_len } else { None };
        self.written += (ENTRY_BYTES + plain.unwrap_or(bytes_of(&entry))) as u64;
        if let EntryPayload::Membership(_) = &entry.payload {
            self.memberships.push(entry.log_id.index);
        }
        self.entries.push_back(entry);
    }

    fn last(&self) -> LogId {
        self.entries.back().map_or(self.purged, |entry| entry.log_id)
    }

    /// How many of the entries are below `index`.
    fn below(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.log_id.index < index)
    }

    fn records(&self) -> Vec<Record> {
        let entries = self.entries.iter().cloned().map(Record::Entry);
        [Record::Vote(self.vote), Record::Committed(self.committed)].into_iter().chain(entries).collect()
    }
}

struct Write {
    records: Vec<Record>,
    /// Whether these replace the whole file.
    afresh: bool,
    done: IOFlushed<Types>,
}

#[derive(Clone)]
pub(crate) struct Log {
    contents: Arc<Mutex<Contents>>,
    /// As the writer last left it.
    tail: Arc<Mutex<Tail>>,
    writes: mpsc::Sender<Write>,
    /// Ends the writer, which other clones would keep alive.
    close: Arc<Mutex<Option<oneshot::Sender<()>>>>,
}

impl Log {
    /// Makes the disk hold `image`. The checkpoint goes first: should the power fail in between, the old log
    /// still continues it, or else was behind it.
    pub async fn create<S: StateMachine>(
        host: &Host,
        storage: &Storage,
        image: &Image<S>,
    ) -> io::Result<(Log, Writer)> {
        let (vote, purged) = (image.vote, image.checkpoint.last);
        let mut contents = Contents {
            vote,
            committed: image.committed,
            purged,
            entries: VecDeque::new(),
            memberships: Vec::new(),
            written: 0,
            vote_sync: Duration::ZERO,
        };
        image.entries.iter().for_each(|entry| contents.push(entry.clone()));
        let files = storage.files.clone().lock_owned().await;
        let (disk, checkpoint, records) = (host.disk().clone(), image.checkpoint.clone(), contents.records());
        let left = storage.checkpoint.clone();
        let create = move || {
            *left.lock() = Saved::inherited::<S>(&*disk).unwrap_or_default().replace(&*disk, &checkpoint)?;
            Tail::replacing(&*disk, records)
        };
        let tail = Arc::new(Mutex::new(host.blocking(create).await?));
        let contents = Arc::new(Mutex::new(contents));
        let ((writes, queued), (close, closed)) = (mpsc::channel(MOST_QUEUED), oneshot::channel());
        let (host, close) = (host.clone(), Arc::new(Mutex::new(Some(close))));
        let writer =
            Writer { host, contents: contents.clone(), tail: tail.clone(), queued, closed, _files: files };
        Ok((Log { contents, tail, writes, close }, writer))
    }

    pub fn close(&self) {
        self.close.lock().take();
    }

    /// Resolves once nothing more can be written.
    pub async fn closed(&self) {
        self.writes.closed().await;
    }

    pub fn contents(&self) -> (Vote, Vec<Entry>) {
        let contents = self.contents.lock();
        (contents.vote, contents.entries.iter().cloned().collect())
    }

    pub fn has(&self, id: LogId) -> bool {
        let contents = self.contents.lock();
        contents.entries.get(contents.below(id.index)).is_some_and(|entry| entry.log_id == id)
    }

    /// The last entry that has proposals, even if an empty list of them.
    pub fn last_signed(&self) -> Option<EntryId> {
        self.contents.lock().entries.iter().rev().find_map(signed_id)
    }

    pub fn last_membership_index(&self) -> Option<u64> {
        self.contents.lock().memberships.last().copied()
    }

    pub fn last_membership(&self) -> Option<MembershipOf<Types>> {
        let contents = self.contents.lock();
        contents.entries[contents.below(*contents.memberships.last()?)].get_membership()
    }

    pub fn position(&self) -> (Vote, LogId) {
        let contents = self.contents.lock();
        (contents.vote, contents.last())
    }

    /// How long its last vote took to reach the disk.
    pub fn vote_sync(&self) -> Duration {
        self.contents.lock().vote_sync
    }

    pub fn committed(&self) -> LogId {
        self.contents.lock().committed
    }

    /// The last committed entry, if this log leads there from `applied`, or else that. A voter that has just started has
    /// applied only its checkpoint.
    pub fn reached_from(&self, applied: EntryId) -> EntryId {
        let contents = self.contents.lock();
        let mut id = applied;
        for entry in contents.entries.range(contents.below(applied.index + 1)..) {
            if entry.log_id.index != id.index + 1 || entry.log_id.index > contents.committed.index {
                break;
            }
            id = id_after(id, entry);
        }
        if log_id(id) == contents.committed { id } else { applied }
    }

    pub fn bytes_written(&self) -> u64 {
        self.contents.lock().written
    }

    pub fn bytes_held(&self) -> usize {
        self.contents.lock().entries.iter().map(|entry| size_of::<Entry>() + bytes_of(entry)).sum()
    }

    /// If the log takes too many bytes, the index up to which it should be purged.
    pub fn excess(&self) -> Option<u64> {
        let contents = self.contents.lock();
        let passing = |limit| {
            let mut bytes = 0;
            contents.entries.iter().rev().find(|entry| {
                bytes += bytes_of(entry);
                bytes > limit
            })
        };
        passing(MOST_BYTES).and_then(|_| passing(MOST_BYTES / 2)).map(|entry| entry.log_id.index)
    }

    /// Writes the file anew from memory.
    pub async fn rewrite(&self) -> io::Result<()> {
        self.write(true, IOFlushed::noop(), |contents| contents.records()).await
    }

    /// Does that if the file is not as it was left. It is read beside the writer, so that no commit waits for it.
    pub async fn mend(&self, host: &Host) -> io::Result<()> {
        let (disk, Tail { file, written, checked, .. }) = (host.disk().clone(), self.tail.lock().clone());
        let is_lost = host.blocking(move || checked.is_lost(&*disk, LOG.name, &written)).await;
        // The writer makes its own check, and ends any rewrite that would explain what was found.
        let (done, checked) = Types::oneshot();
        self.write(false, IOFlushed::signal(done), |_| Vec::new()).await?;
        checked.await.map_err(io::Error::other)??;
        if is_lost && Arc::ptr_eq(&file, &self.tail.lock().file) {
            files::warn_of_change(LOG.name);
            self.rewrite().await?;
        }
        Ok(())
    }

    /// Changes the contents and queues the records in one step, so that the file has the order of memory.
    async fn write(
        &self,
        afresh: bool,
        done: IOFlushed<Types>,
        change: impl FnOnce(&mut Contents) -> Vec<Record>,
    ) -> io::Result<()> {
        let place = self.writes.reserve().await.map_err(|_| io::Error::other("the log is closed"))?;
        let mut contents = self.contents.lock();
        place.send(Write { records: change(&mut contents), afresh, done });
        Ok(())
    }
}

/// The open file, as it was left.
#[derive(Clone)]
struct Tail {
    file: Arc<dyn File>,
    written: Written,
    is_synced: bool,
    checked: Checked,
}

impl Tail {
    fn replacing(disk: &dyn Disk, records: Vec<Record>) -> io::Result<Tail> {
        let (file, written) = files::replace(disk, LOG, records)?;
        Ok(Tail { file, written, is_synced: true, checked: Checked::default() })
    }

    /// `None` if the file has been cut, deleted or replaced, so that the records would be lost.
    fn append(mut self, disk: &dyn Disk, records: &[Record]) -> io::Result<Option<Tail>> {
        // A write beyond the end would hide that it was cut.
        let was_cut = self.file.len()? != self.written.len;
        if !was_cut && !records.is_empty() {
            let mut bytes = Vec::new();
            if self.is_synced {
                files::push_record(&mut bytes, &Record::Synced(self.written.len));
            }
            records.iter().for_each(|record| files::push_record(&mut bytes, record));
            self.file.write_at(&bytes, self.written.len)?;
            self.written.add(&bytes);
            self.is_synced = !records.iter().all(|record| matches!(record, Record::Committed(_)));
            if !self.is_synced {
                return Ok(Some(self));
            }
            self.file.sync()?;
        }
        let has_changed = files::has_changed(disk, LOG.name, |file| Ok(file.len()? == self.written.len));
        Ok((!has_changed && !was_cut).then_some(self))
    }
}

pub(crate) struct Writer {
    host: Host,
    contents: Arc<Mutex<Contents>>,
    tail: Arc<Mutex<Tail>>,
    queued: mpsc::Receiver<Write>,
    closed: oneshot::Receiver<()>,
    _files: OwnedMutexGuard<()>,
}

impl Writer {
    /// Ends at the first error, after which the file's contents are unknown.
    pub async fn write_all<S: StateMachine>(mut self, machine: Machine<S>) {
        loop {
            let mut writes = Vec::new();
            tokio::select! {
                biased;
                _ = &mut self.closed => return,
                _ = self.queued.recv_many(&mut writes, MOST_QUEUED) => {}
            }
            let written = self.write(&mut writes, &machine).await.map(|tail| *self.tail.lock() = tail);
            for write in writes {
                write
                    .done
                    .io_completed(written.as_ref().map(drop).map_err(|it| io::Error::other(it.to_string())));
            }
            if written.is_err() {
                return;
            }
        }
    }

    async fn write<S: StateMachine>(
        &mut self,
        writes: &mut Vec<Write>,
        machine: &Machine<S>,
    ) -> io::Result<Tail> {
        let fresh = writes.iter().rposition(|write| write.afresh);
        let mut records: Vec<_> =
            writes[fresh.unwrap_or(0)..].iter_mut().flat_map(|it| it.records.drain(..)).collect();
        if fresh.is_none() {
            let (disk, tail) = (self.host.disk().clone(), self.tail.lock().clone());
            if let Some(tail) = self.host.blocking(move || tail.append(&*disk, &records)).await? {
                return Ok(tail);
            }
            files::warn_of_change(LOG.name);
            // The log is of no use without its checkpoint, which may have gone the same way.
            machine.mend().await?;
            // The contents have all that is queued, too.
            let contents = self.contents.lock();
            writes.extend(std::iter::from_fn(|| self.queued.try_recv().ok()));
            records = contents.records();
        }
        let disk = self.host.disk().clone();
        self.host.blocking(move || Tail::replacing(&*disk, records)).await
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let contents = self.contents.lock();
        let first = match range.start_bound() {
            std::ops::Bound::Included(&index) => contents.below(index),
            std::ops::Bound::Excluded(&index) => contents.below(index + 1),
            std::ops::Bound::Unbounded => 0,
        };
        Ok(contents
            .entries
            .range(first..)
            .take_while(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (entries, mut bytes) = (self.try_get_log_entries(start..end).await?, 0);
        let fits = |entry: &Entry| {
            let before = bytes;
            bytes += bytes_of(entry);
            before < MESSAGE_BYTES
        };
        Ok(entries.into_iter().take_while(fits).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.contents.lock().vote))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Log;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents.lock();
        Ok(LogState { last_purged_log_id: Some(contents.purged), last_log_id: Some(contents.last()) })
    }

    async fn get_log_reader(&mut self) -> Log {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let ((done, saved), began) = (Types::oneshot(), Instant::now());
        let change = |contents: &mut Contents| {
            contents.vote = *vote;
            vec![Record::Vote(*vote)]
        };
        self.write(false, IOFlushed::signal(done), change).await?;
        saved.await.map_err(io::Error::other)??;
        self.contents.lock().vote_sync = began.elapsed();
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let change = |contents: &mut Contents| {
            contents.committed = committed.into_iter().fold(contents.committed, LogId::max);
            vec![Record::Committed(contents.committed)]
        };
        self.write(false, IOFlushed::noop(), change).await
    }

    async fn append<I>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let change = |contents: &mut Contents| {
            entries.into_iter().inspect(|entry| contents.push(entry.clone())).map(Record::Entry).collect()
        };
        self.write(false, done, change).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let first = last.map_or(0, |last| last.index + 1);
        let change = |contents: &mut Contents| {
            contents.entries.truncate(contents.below(first));
            contents.memberships.retain(|&index| index < first);
            vec![Record::Truncate(first)]
        };
        self.write(false, IOFlushed::noop(), change).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let change = |contents: &mut Contents| {
            contents.entries.drain(..contents.below(last.index + 1));
            contents.memberships.retain(|&index| index > last.index);
            contents.purged = last;
            contents.records()
        };
        self.write(true, IOFlushed::noop(), change).await
    }
}

#[cfg(test)]
mod tests {
    use host::LocalDisk;

    use super::*;

    #[test]
    fn a_torn_write_is_no_damage_but_a_flipped_bit_before_a_sync_is() {
        let dir = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(dir.path());
        assert!(is_damaged(&disk).unwrap(), "it is missing");
        let (file, _) = files::replace(&disk, LOG, [Record::Vote(Vote::new(1, 0))]).unwrap();
        let mut bytes = files::read_bytes(&disk, LOG.name).unwrap();
        let synced = bytes.len();
        for record in [Record::Synced(synced as u64), Record::Truncate(1), Record::Truncate(2)] {
            files::push_record(&mut bytes, &record);
        }
        for place in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[place] ^= 16;
            file.write_at(&flipped, 0).unwrap();
            assert_eq!(is_damaged(&disk).unwrap(), place < synced, "at {place}");
        }
    }
}
