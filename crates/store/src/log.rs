//! The write-ahead log: numbered segments of records, each record a staged piece or some receipts.
//!
//! A segment is never written again after a restart or a failed write, so a torn tail has nothing after it, and a
//! sync that failed is never retried on the same pages. Records have no order and no meaning but their own: losing
//! one loses only that piece.
//!
//! Receipts are here only to share the pieces' syncs. The [`Book`] gets them too, and is synced before their segment goes.
//!
//! An error of reading proves nothing. A segment stays for as long as something that is needed may be in the part of it
//! that could not be read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use host::Host;
use layout::{AppendId, Directory, GroupId, Slot, SlotSet, Snapshot, TableId};
use parking_lot::Mutex;

use crate::envelope::{self, Unreadable};
use crate::head::Head;
use crate::receipts::{Book, LOGGED};
use crate::room::{Purpose, check_room};
use crate::segment::{DIR, Logged, Place, Segment};
use crate::{BatchId, FragmentError, Receipt, Staged, StoreError};

const SEGMENT_BYTES: u64 = 8 << 20;

/// A piece in the log, and what must be known of it without reading it.
pub struct Record {
    pub append: AppendId,
    pub table: TableId,
    pub group: GroupId,
    pub born: Snapshot,
    /// See [`crate::Loose::newest`].
    pub newest: Option<i64>,
    pub batch: Option<BatchId>,
    pub slot: Slot,
    pub lines: usize,
    pub zones: usize,
    /// A restart may find several copies, and cannot tell which was synced: one whose sync failed, or was cut short by
    /// a kill, reads just as well from the kernel's cache. So all are kept until the record is written again.
    places: Mutex<Vec<Place>>,
    /// Why it was not found on the disk, if that happened before it was in a stripe.
    pub missed: OnceLock<FragmentError>,
}

impl Record {
    /// A record that is not written yet.
    pub fn new<P>(staged: &Staged<P>, slot: Slot, directory: &Directory) -> Arc<Record> {
        let Staged { append, table, group, born, .. } = *staged;
        let newest = directory.zones().try_fold(i64::MIN, |newest, zone| Some(zone.time?.1.max(newest)));
        let batch = staged.provenance.as_ref().map(|it| it.batch);
        let (lines, zones) = (directory.lines(), directory.len());
        let (places, missed) = Default::default();
        Arc::new(Record { append, table, group, born, newest, batch, slot, lines, zones, places, missed })
    }

    pub fn add_copy(&self, copy: &Record) {
        self.places.lock().extend(copy.places());
    }

    pub fn places(&self) -> Vec<Place> {
        self.places.lock().clone()
    }

    pub fn byte_len(&self) -> usize {
        self.places.lock().first().map_or(0, |place| place.len)
    }

    pub fn segment(&self) -> Segment {
        self.places.lock().first().expect("a record is written before it is staged").segment
    }

    pub fn read(&self) -> Result<Staged, Unreadable> {
        let staged = self.read_any(Place::open)?;
        if staged.append == self.append { Ok(staged) } else { Err(Unreadable::Damaged) }
    }

    /// The record's envelope, if it is sound.
    pub fn bytes(&self) -> Result<Vec<u8>, Unreadable> {
        self.read_any(Place::envelope)
    }

    /// It is damaged only if every copy is.
    fn read_any<T>(&self, read: impl Fn(&Place) -> Result<T, Unreadable>) -> Result<T, Unreadable> {
        let mut why = Unreadable::Damaged;
        for place in self.places() {
            match read(&place) {
                Ok(read) => return Ok(read),
                Err(Unreadable::Damaged) => {}
                Err(other) => why = other,
            }
        }
        Err(why)
    }
}

pub struct Log {
    host: Host,
    book: Arc<Book>,
    segments: BTreeMap<Segment, Contents>,
    /// The segments that could not be read to the end, each with what has been found in it.
    unread: BTreeMap<Segment, Found>,
    /// Those of each segment's records, dead or alive.
    appends: BTreeMap<Segment, Vec<AppendId>>,
    next: u64,
    /// Whether a segment has been begun since [`Log::take_doubt`], be it for new records or for tidying.
    has_begun: bool,
    head: Option<Head>,
}

#[derive(Clone, Copy, Default)]
struct Contents {
    len: u64,
    /// Of its records, dead or alive.
    slots: SlotSet,
    has_receipts: bool,
}

#[derive(Default)]
struct Found {
    pieces: BTreeSet<AppendId>,
    /// By where their records end.
    receipts: BTreeSet<u64>,
}

/// Each segment's records, with their bytes in all.
fn by_segment(records: Vec<Arc<Record>>) -> BTreeMap<Segment, (u64, Vec<Arc<Record>>)> {
    let mut by_segment: BTreeMap<Segment, (u64, Vec<Arc<Record>>)> = BTreeMap::new();
    for record in records {
        for place in record.places() {
            let (bytes, records) = by_segment.entry(place.segment).or_default();
            *bytes += place.len as u64;
            records.push(record.clone());
        }
    }
    by_segment
}

impl Log {
    pub fn recover(host: Host, book: Arc<Book>, found: impl FnMut(Arc<Record>)) -> Result<Log, StoreError> {
        let listed = Segment::list(&**host.disk())?;
        let mut log = Log {
            host,
            book,
            segments: listed.iter().map(|&segment| (segment, Contents::default())).collect(),
            unread: listed.iter().map(|&segment| (segment, Found::default())).collect(),
            appends: BTreeMap::new(),
            next: listed.last().map_or(0, |last| last.number + 1),
            has_begun: false,
            head: None,
        };
        log.read_on(found)?;
        for segment in log.unread.keys() {
            tracing::warn!("{} cannot be read, and is kept until it can or is not needed", segment.path());
        }
        Ok(log)
    }

    /// Finds the records that have not been found yet.
    pub fn read_on(&mut self, mut found: impl FnMut(Arc<Record>)) -> Result<(), StoreError> {
        for segment in Vec::from_iter(self.unread.keys().copied()) {
            let (contents, known) =
                (self.segments.entry(segment).or_default(), self.unread.entry(segment).or_default());
            let mut scan = || {
                let file = self.host.disk().open(&segment.path())?;
                contents.len = file.len()?;
                segment.scan(&file, contents.len, |place, logged| match logged {
                    Logged::Receipts(receipts) if known.receipts.insert(place.end()) => {
                        contents.has_receipts = true;
                        self.book.add_logged(receipts);
                    }
                    Logged::Piece(staged) if known.pieces.insert(staged.append) => {
                        let record = Record::new(&staged, staged.piece.slot, &staged.piece.directory);
                        contents.slots.insert(record.slot);
                        self.appends.entry(segment).or_default().push(record.append);
                        record.places.lock().push(place);
                        found(record);
                    }
                    Logged::Receipts(_) | Logged::Piece(_) => {}
                })
            };
            match scan() {
                Ok(()) | Err(Unreadable::Damaged) => drop(self.unread.remove(&segment)),
                Err(Unreadable::Failed) => {}
                Err(Unreadable::Undecodable(why)) => {
                    return Err(StoreError::Undecodable(why.in_file(&segment.path())));
                }
            }
        }
        Ok(())
    }

    /// Whether records may have left the disk since this was last asked. A head that is gone is just given up.
    pub fn take_doubt(&mut self) -> bool {
        std::mem::take(&mut self.has_begun) || self.misses_a_segment()
    }

    /// Whether one has been deleted from outside. The head is looked up at each write, so alone it needs no listing.
    fn misses_a_segment(&self) -> bool {
        let lacks_one =
            |listed: Vec<Segment>| self.segments.keys().any(|it| listed.binary_search(it).is_err());
        self.segments.len() > 1 && Segment::list(&**self.host.disk()).is_ok_and(lacks_one)
    }

    /// Those of which a restart would find a piece. `None` while a part cannot be read.
    pub fn appends(&self) -> Option<Vec<AppendId>> {
        (!self.has_unread()).then(|| self.appends.values().flatten().copied().collect())
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// From now on, what has not been found counts as dead.
    pub fn give_up_unread(&mut self) {
        self.unread.clear();
    }

    /// Writes and syncs new records, and only then tells each where it is. A full disk still takes receipts that come alone.
    pub fn append(
        &mut self,
        records: &[(Arc<Record>, Vec<u8>)],
        receipts: &[Receipt],
    ) -> Result<(), StoreError> {
        if records.is_empty() {
            return self.write(records, receipts, Purpose::Upkeep);
        }
        check_room(&**self.host.disk())?;
        self.write(records, receipts, Purpose::Rows)
    }

    fn write(
        &mut self,
        records: &[(Arc<Record>, Vec<u8>)],
        receipts: &[Receipt],
        purpose: Purpose,
    ) -> Result<(), StoreError> {
        let of_receipts = (!receipts.is_empty()).then(|| envelope::wrap_parts(LOGGED, &receipts, &[]));
        let envelopes = || records.iter().map(|(_, envelope)| envelope).chain(&of_receipts);
        purpose.check(&**self.host.disk(), envelopes().map(Vec::len).sum())?;
        // A head that was deleted would lose new records, and one that was cut short is on a disk that loses things.
        let intact = |head: &Head| head.is_in_place(&**self.host.disk()).unwrap_or(false);
        let mut head = match self.head.take().filter(intact) {
            Some(head) => head,
            None => self.begin_segment()?,
        };
        let (segment, file) = (head.segment, head.file.clone());
        let Contents { len, slots, has_receipts } = self.segments.entry(segment).or_default();
        let parts = envelopes().flat_map(|envelope| [&segment.marker[..], envelope]);
        let (disk, mut bytes) = (&**self.host.disk(), parts.collect::<Vec<_>>().concat());
        let end = *len + bytes.len() as u64;
        if let zeros @ 1.. = head.ahead_of(end).min(SEGMENT_BYTES.saturating_sub(end) as usize)
            && check_room(disk).is_ok()
        {
            bytes.resize(bytes.len() + zeros, 0);
        }
        head.note(*len, bytes.len());
        let write = || {
            purpose.write(disk, &*file, &bytes, *len)?;
            file.sync()?;
            // A copy that has taken the head's place has looked the same until now.
            let is_there = head.is_in_place(disk)?;
            is_there.then_some(()).ok_or_else(|| StoreError::Disk(format!("{} was replaced", segment.path())))
        };
        write().inspect_err(|_| _ = file.set_len(*len))?;
        for (record, envelope) in records {
            let place = Place::new(segment, &file, *len, envelope.len());
            *len += place.len as u64;
            slots.insert(record.slot);
            self.appends.entry(segment).or_default().push(record.append);
            *record.places.lock() = vec![place];
        }
        *len = end;
        *has_receipts |= !receipts.is_empty();
        self.book.add_logged(receipts.iter().copied());
        self.head = (*len < SEGMENT_BYTES).then_some(head);
        Ok(())
    }

    fn begin_segment(&mut self) -> Result<Head, StoreError> {
        let disk = self.host.disk();
        let segment = Segment { number: self.next, marker: self.host.random().to_le_bytes() };
        self.next += 1;
        self.has_begun = true;
        let file = disk.create(&segment.path()).inspect_err(|_| _ = disk.remove(&segment.path()))?;
        self.segments.insert(segment, Contents::default());
        disk.sync_dir(DIR)?;
        Ok(Head::new(segment, file))
    }

    /// Whether a new segment can be written and read now.
    pub fn probe(&mut self) -> Result<(), StoreError> {
        check_room(&**self.host.disk())?;
        let file = self.begin_segment()?.file;
        file.write_at(&[0; 4096], 0).and_then(|()| file.sync())?;
        file.forget_cached();
        Ok(file.read_at(&mut [0; 4096], 0)?)
    }

    /// Deletes the segments that hold none of the `live` records. One that holds few has them written again first,
    /// so that stragglers pin nothing; only one such is done in a call, since new pieces wait meanwhile.
    /// Says whether there may be more to do. A segment that fails keeps no other from being freed.
    pub fn reclaim(&mut self, live: Vec<Arc<Record>>) -> Result<bool, StoreError> {
        let (by_segment, mut outcome) = (by_segment(live), Ok(false));
        self.head.take_if(|head| !by_segment.contains_key(&head.segment));
        let is_dead = |it: &Segment| !by_segment.contains_key(it) && !self.unread.contains_key(it);
        for segment in Vec::from_iter(self.segments.keys().copied().filter(is_dead)) {
            if let Err(error) = self.delete(segment) {
                outcome = Err(error);
            }
        }

        // On a full disk, sealing can go on only as fast as the log lets go of what has been sealed.
        let is_full = check_room(&**self.host.disk()) == Err(StoreError::Full);
        let live_eighths = if is_full { 7 } else { 2 };
        for (segment, (bytes, records)) in by_segment {
            let is_sparse = self.segments.get(&segment).is_some_and(|it| bytes * 8 < it.len * live_eighths);
            let is_head = self.head.as_ref().is_some_and(|head| head.segment == segment);
            if is_sparse && (is_full || !is_head) && !self.unread.contains_key(&segment) {
                match self.rewrite(segment, records) {
                    Ok(()) => return self.delete(segment).map(|()| true),
                    Err(error @ StoreError::Fragment(_)) => outcome = Err(error),
                    Err(error) => return Err(error),
                }
            }
        }
        outcome
    }

    /// Like [`Log::reclaim`], but it leaves no byte of any other record, however few there are. Gives the slots of
    /// the segments that have to stay, since they cannot be removed, or not all that is needed of them can be read.
    pub fn keep_only(&mut self, live: Vec<Arc<Record>>) -> Result<Option<SlotSet>, StoreError> {
        let (mut by_segment, mut mixed, mut left) = (by_segment(live), self.segments.clone(), None);
        mixed.retain(|segment, it| by_segment.get(segment).is_none_or(|(bytes, _)| *bytes != it.len));
        self.head.take_if(|head| mixed.contains_key(&head.segment));
        for (&segment, contents) in &mixed {
            let rewritten = match self.unread.contains_key(&segment) {
                true => Err(FragmentError::Unreadable.into()),
                false => self.rewrite(segment, by_segment.remove(&segment).unwrap_or_default().1),
            };
            let stays = match rewritten {
                Ok(()) => self.delete(segment).is_err(),
                Err(StoreError::Fragment(_)) => true,
                Err(error) => return Err(error),
            };
            if stays {
                left = Some(contents.slots.union(left.unwrap_or_default()));
            }
        }
        if !mixed.is_empty() {
            self.host.disk().sync_dir(DIR)?;
        }
        Ok(left)
    }

    /// Writes these records of a segment again, so that it can be deleted.
    fn rewrite(&mut self, segment: Segment, records: Vec<Arc<Record>>) -> Result<(), StoreError> {
        let mut sound = Vec::new();
        for record in records {
            match record.bytes() {
                Ok(bytes) => sound.push((record, bytes)),
                Err(Unreadable::Failed) => return Err(FragmentError::Unreadable.into()),
                // A damaged record is left behind. Whoever reads it next finds that out.
                Err(_) => {}
            }
        }
        self.head.take_if(|head| head.segment == segment);
        if !sound.is_empty() {
            self.write(&sound, &[], Purpose::Compaction)?;
        }
        Ok(())
    }

    fn delete(&mut self, segment: Segment) -> Result<(), StoreError> {
        if self.segments.get(&segment).is_some_and(|it| it.has_receipts) {
            self.book.sync(&**self.host.disk(), Purpose::Freeing)?;
        }
        crate::publish::remove_if_there(&**self.host.disk(), &segment.path())?;
        self.segments.remove(&segment);
        self.appends.remove(&segment);
        Ok(())
    }
}
