//! The write-ahead log: numbered segments of records, each record a staged piece.
//!
//! A segment is never written again after a restart or a failed write, so a torn tail has nothing after it, and a
//! sync that failed is never retried on the same pages. Records have no order and no meaning but their own: losing
//! one loses only that piece.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use host::{Disk, File};
use layout::{AppendId, Directory, GroupId, Slot, Snapshot};
use parking_lot::Mutex;

use crate::envelope::{self, Unreadable};
use crate::{Staged, StoreError};

const DIR: &str = "log";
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

/// It keeps the file open, so a record can be read even after its segment is deleted.
#[derive(Clone)]
struct Place {
    segment: u64,
    file: Arc<dyn File>,
    offset: u64,
    len: usize,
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

    pub fn segment(&self) -> u64 {
        self.place().segment
    }

    pub fn read(&self) -> Option<Staged> {
        let Place { file, offset, len, .. } = self.place();
        envelope::open::<Staged>(&*file, offset, len).ok().filter(|staged| staged.append == self.append)
    }

    /// The record as it is stored, if it is sound.
    pub fn bytes(&self) -> Option<Vec<u8>> {
        let Place { file, offset, len, .. } = self.place();
        envelope::read(&*file, offset, len).ok()
    }
}

pub struct Log {
    disk: Arc<dyn Disk>,
    /// Each segment's length.
    segments: BTreeMap<u64, u64>,
    next: u64,
    head: Option<(u64, Arc<dyn File>)>,
}

fn path(segment: u64) -> String {
    format!("{DIR}/{segment:016x}")
}

pub fn segments(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    Ok(disk.list(DIR)?.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()).collect())
}

pub fn check_room(disk: &dyn Disk) -> Result<(), StoreError> {
    if disk.free_bytes()? < RESERVE_BYTES { Err(StoreError::Full) } else { Ok(()) }
}

impl Log {
    pub fn recover(disk: Arc<dyn Disk>, mut found: impl FnMut(Arc<Record>)) -> Result<Log, StoreError> {
        let mut segments = BTreeMap::new();
        for segment in self::segments(&*disk)? {
            let file = disk.open(&path(segment))?;
            let (mut offset, end) = (0, file.len()?);
            while let Some(len) = envelope::measure(&*file, offset, end) {
                match envelope::open::<Staged>(&*file, offset, len) {
                    Ok(Staged { append, group, born, piece, .. }) => {
                        let record = Record::new(append, group, born, piece.slot, &piece.directory);
                        *record.place.lock() = Some(Place { segment, file: file.clone(), offset, len });
                        found(record);
                    }
                    Err(Unreadable::NewerFormat) => return Err(StoreError::NewerFormat(path(segment))),
                    // If its length was spared, the records after it are still found.
                    Err(Unreadable::Damaged) => {}
                }
                offset += len as u64;
            }
            segments.insert(segment, end);
        }
        let next = segments.last_key_value().map_or(0, |(last, _)| last + 1);
        Ok(Log { disk, segments, next, head: None })
    }

    /// Writes and syncs the records, and only then tells each where it now is.
    pub fn append(&mut self, records: &[(Arc<Record>, Vec<u8>)]) -> Result<(), StoreError> {
        // Recovery would not find records written beyond a hole, which a truncated head would have, nor in a
        // head that was deleted. An open file does not show the second, so it is looked up by name.
        let intact = |(segment, _): &(u64, Arc<dyn File>)| {
            self.disk.open(&path(*segment)).and_then(|file| file.len()).ok() == Some(self.segments[segment])
        };
        let (segment, file) = match self.head.take().filter(intact) {
            Some(head) => head,
            None => self.begin_segment()?,
        };
        let mut offset = self.segments[&segment];
        match records {
            [(_, bytes)] => file.write_at(bytes, offset)?,
            _ => file.write_at(
                &records.iter().map(|(_, bytes)| &bytes[..]).collect::<Vec<_>>().concat(),
                offset,
            )?,
        }
        file.sync()?;
        for (record, bytes) in records {
            *record.place.lock() = Some(Place { segment, file: file.clone(), offset, len: bytes.len() });
            offset += bytes.len() as u64;
        }
        self.segments.insert(segment, offset);
        self.head = (offset < SEGMENT_BYTES).then_some((segment, file));
        Ok(())
    }

    fn begin_segment(&mut self) -> Result<(u64, Arc<dyn File>), StoreError> {
        check_room(&*self.disk)?;
        let segment = self.next;
        self.next += 1;
        self.segments.insert(segment, 0);
        let file = self.disk.create(&path(segment))?;
        self.disk.sync_dir(DIR)?;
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
        let mut by_segment: BTreeMap<u64, (u64, Vec<Arc<Record>>)> = BTreeMap::new();
        for record in live {
            let place = record.place();
            let (bytes, records) = by_segment.entry(place.segment).or_default();
            *bytes += place.len as u64;
            records.push(record);
        }
        self.head.take_if(|(segment, _)| !by_segment.contains_key(segment));
        let dead: Vec<u64> = self.segments.keys().copied().filter(|s| !by_segment.contains_key(s)).collect();
        dead.into_iter().try_for_each(|segment| self.delete(segment))?;

        let head = self.head.as_ref().map(|(segment, _)| *segment);
        let sparse = |(segment, (bytes, _)): &(u64, (u64, _))| {
            Some(*segment) != head && self.segments.get(segment).is_some_and(|len| bytes * 4 < *len)
        };
        let Some((segment, (_, records))) = by_segment.into_iter().find(sparse) else { return Ok(false) };
        // A damaged record is left behind. Whoever reads it next finds that out.
        let sound = records.into_iter().filter_map(|record| record.bytes().map(|bytes| (record, bytes)));
        self.append(&sound.collect::<Vec<_>>())?;
        self.delete(segment)?;
        Ok(true)
    }

    fn delete(&mut self, segment: u64) -> io::Result<()> {
        crate::publish::remove_if_there(&*self.disk, &path(segment))?;
        self.segments.remove(&segment);
        Ok(())
    }
}
