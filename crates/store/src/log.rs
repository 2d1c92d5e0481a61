//! The write-ahead log: numbered segments of records, each record a staged piece.
//!
//! A segment is never written again after a restart or a failed write, so a torn tail has nothing after it, and a
//! sync that failed is never retried on the same pages. Records have no order and no meaning but their own: losing
//! one loses only that piece.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use host::{Disk, File, Host};
use layout::{AppendId, Directory, GroupId, Slot, Snapshot};
use parking_lot::Mutex;

use crate::segment::{DIR, Place, Segment};
use crate::{Staged, StoreError};

const SEGMENT_BYTES: u64 = 8 << 20;
/// Below this no segment is begun and no fragment is taken in, so that sealing and the catalog still have room.
const RESERVE_BYTES: u64 = 64 << 20;

/// A piece in the log, and what must be known of it without reading it.
pub struct Record {
    pub append: AppendId,
    pub group: GroupId,
    pub born: Snapshot,
    pub slot: Slot,
    pub lines: usize,
    pub zones: usize,
    place: Mutex<Option<Place>>,
}

impl Record {
    /// A record that is not written yet.
    pub fn new(
        append: AppendId,
        group: GroupId,
        born: Snapshot,
        slot: Slot,
        directory: &Directory,
    ) -> Arc<Record> {
        let (lines, zones) = (directory.lines(), directory.len());
        Arc::new(Record { append, group, born, slot, lines, zones, place: Mutex::new(None) })
    }

    fn place(&self) -> Place {
        self.place.lock().clone().expect("a record is written before it is staged")
    }

    pub fn segment(&self) -> Segment {
        self.place().segment
    }

    pub fn read(&self) -> Option<Staged> {
        self.place().open().ok().filter(|staged| staged.append == self.append)
    }

    /// The record's envelope, if it is sound.
    pub fn bytes(&self) -> Option<Vec<u8>> {
        self.place().envelope()
    }
}

pub struct Log {
    host: Host,
    /// Each segment's length.
    segments: BTreeMap<Segment, u64>,
    next: u64,
    head: Option<(Segment, Arc<dyn File>)>,
}

/// Each segment's records, with their bytes in all.
fn by_segment(records: Vec<Arc<Record>>) -> BTreeMap<Segment, (u64, Vec<Arc<Record>>)> {
    let mut by_segment: BTreeMap<Segment, (u64, Vec<Arc<Record>>)> = BTreeMap::new();
    for record in records {
        let place = record.place();
        let (bytes, records) = by_segment.entry(place.segment).or_default();
        *bytes += place.len as u64;
        records.push(record);
    }
    by_segment
}

pub fn check_room(disk: &dyn Disk) -> Result<(), StoreError> {
    if disk.free_bytes()? < RESERVE_BYTES { Err(StoreError::Full) } else { Ok(()) }
}

/// What may be written before appends are refused.
pub fn spare_bytes(disk: &dyn Disk) -> u64 {
    disk.free_bytes().unwrap_or(0).saturating_sub(RESERVE_BYTES)
}

/// Whether `bytes` that could be computed again may be stored. They may take half of the reserve, so that the last rows
/// which a disk took can still be rolled up.
pub fn check_room_for_derived(disk: &dyn Disk, bytes: usize) -> Result<(), StoreError> {
    if disk.free_bytes()? < RESERVE_BYTES / 2 + bytes as u64 { Err(StoreError::Full) } else { Ok(()) }
}

impl Log {
    pub fn recover(host: Host, mut found: impl FnMut(Arc<Record>)) -> Result<Log, StoreError> {
        let mut segments = BTreeMap::new();
        for segment in Segment::list(&**host.disk())? {
            let file = host.disk().open(&segment.path())?;
            let end = file.len()?;
            let found = |place, Staged { append, group, born, piece, .. }: Staged| {
                let record = Record::new(append, group, born, piece.slot, &piece.directory);
                *record.place.lock() = Some(place);
                found(record);
            };
            segment.scan(&file, end, found).map_err(|_| StoreError::NewerFormat(segment.path()))?;
            segments.insert(segment, end);
        }
        let next = segments.last_key_value().map_or(0, |(last, _)| last.number + 1);
        Ok(Log { host, segments, next, head: None })
    }

    /// Writes and syncs the records, and only then tells each where it now is.
    pub fn append(&mut self, records: &[(Arc<Record>, Vec<u8>)]) -> Result<(), StoreError> {
        // A head that was deleted would lose new records, and one that was cut short is on a disk that loses things.
        // An open file does not show the first, so it is looked up by name.
        let intact = |(segment, _): &(Segment, Arc<dyn File>)| {
            self.host.disk().open(&segment.path()).and_then(|file| file.len()).ok()
                == Some(self.segments[segment])
        };
        let (segment, file) = match self.head.take().filter(intact) {
            Some(head) => head,
            None => self.begin_segment()?,
        };
        let mut offset = self.segments[&segment];
        let parts = records.iter().flat_map(|(_, envelope)| [&segment.marker[..], envelope]);
        file.write_at(&parts.collect::<Vec<_>>().concat(), offset)?;
        file.sync()?;
        for (record, envelope) in records {
            let place = Place::new(segment, &file, offset, envelope.len());
            offset += place.len as u64;
            *record.place.lock() = Some(place);
        }
        self.segments.insert(segment, offset);
        self.head = (offset < SEGMENT_BYTES).then_some((segment, file));
        Ok(())
    }

    fn begin_segment(&mut self) -> Result<(Segment, Arc<dyn File>), StoreError> {
        check_room(&**self.host.disk())?;
        let segment = Segment { number: self.next, marker: self.host.random().to_le_bytes() };
        self.next += 1;
        self.segments.insert(segment, 0);
        let file = self.host.disk().create(&segment.path())?;
        self.host.disk().sync_dir(DIR)?;
        Ok((segment, file))
    }

    /// Whether a new segment can be written now.
    pub fn probe(&mut self) -> Result<(), StoreError> {
        let (_, file) = self.begin_segment()?;
        file.write_at(&[0; 4096], 0)?;
        Ok(file.sync()?)
    }

    /// Deletes the segments that hold none of the `live` records. One that holds few has them written again first,
    /// so that stragglers pin nothing; only one such is done in a call, since new pieces wait meanwhile.
    /// Says whether there may be more to do.
    pub fn reclaim(&mut self, live: Vec<Arc<Record>>) -> Result<bool, StoreError> {
        let by_segment = by_segment(live);
        self.head.take_if(|(segment, _)| !by_segment.contains_key(segment));
        let dead: Vec<_> = self.segments.keys().copied().filter(|s| !by_segment.contains_key(s)).collect();
        dead.into_iter().try_for_each(|segment| self.delete(segment))?;

        let head = self.head.as_ref().map(|(segment, _)| *segment);
        let sparse = |(segment, (bytes, _)): &(Segment, (u64, _))| {
            Some(*segment) != head && self.segments.get(segment).is_some_and(|len| bytes * 4 < *len)
        };
        let Some((segment, (_, records))) = by_segment.into_iter().find(sparse) else { return Ok(false) };
        self.rewrite(segment, records)?;
        Ok(true)
    }

    /// Like [`Log::reclaim`], but it leaves no byte of any other record, however few there are.
    pub fn keep_only(&mut self, live: Vec<Arc<Record>>) -> Result<(), StoreError> {
        let (mut by_segment, mut lengths) = (by_segment(live), self.segments.clone());
        lengths.retain(|segment, len| by_segment.get(segment).is_none_or(|(bytes, _)| bytes != len));
        self.head.take_if(|(segment, _)| lengths.contains_key(segment));
        for &segment in lengths.keys() {
            self.rewrite(segment, by_segment.remove(&segment).unwrap_or_default().1)?;
        }
        if !lengths.is_empty() {
            self.host.disk().sync_dir(DIR)?;
        }
        Ok(())
    }

    /// Deletes a segment, once these records of it have been written again.
    fn rewrite(&mut self, segment: Segment, records: Vec<Arc<Record>>) -> Result<(), StoreError> {
        // A damaged record is left behind. Whoever reads it next finds that out.
        let sound: Vec<_> =
            records.into_iter().filter_map(|it| it.bytes().map(|bytes| (it, bytes))).collect();
        if !sound.is_empty() {
            self.append(&sound)?;
        }
        Ok(self.delete(segment)?)
    }

    fn delete(&mut self, segment: Segment) -> io::Result<()> {
        crate::publish::remove_if_there(&**self.host.disk(), &segment.path())?;
        self.segments.remove(&segment);
        Ok(())
    }
}
