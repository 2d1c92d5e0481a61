//! The segment of the log that takes new records.
//!
//! A sync that makes a file longer also commits the file system's journal, which takes several blocks. So a head that gets
//! many small writes has zeros written ahead of them, and most syncs then write one block. To a reader the zeros are a torn
//! tail. No segment is used again, since it would keep rows that have been deleted. See journal/writing-ahead.md.

use std::io;
use std::sync::Arc;

use host::{Disk, File};

use crate::segment::Segment;

/// A head with fewer writes than this may get no more.
const FIRST_WRITES: u64 = 64;
/// For writes that are larger on average, the zeros would be more than the journal's blocks.
const SMALL_WRITE: u64 = 12 << 10;
const MOST_AHEAD: u64 = 256 << 10;

pub struct Head {
    pub segment: Segment,
    pub file: Arc<dyn File>,
    writes: u64,
    /// Of the file, with its zeros.
    len: u64,
    /// Where the last write began, if the file's length does not show that it is there.
    last: Option<u64>,
}

impl Head {
    pub fn new(segment: Segment, file: Arc<dyn File>) -> Head {
        Head { segment, file, writes: 0, len: 0, last: None }
    }

    /// How many zeros should follow a write that ends here.
    pub fn ahead_of(&self, end: u64) -> usize {
        let pays = end > self.len && self.writes >= FIRST_WRITES && end / self.writes <= SMALL_WRITE;
        if pays { end.min(MOST_AHEAD) as usize } else { 0 }
    }

    /// Notes a write of so many `bytes`, the first of them a marker.
    pub fn note(&mut self, offset: u64, bytes: usize) {
        let end = offset + bytes as u64;
        self.last = (end <= self.len).then_some(offset);
        (self.writes, self.len) = (self.writes + 1, self.len.max(end));
    }

    /// Whether the file that has its name now has the last write. An open file does not show that it was deleted, or that a
    /// copy has taken its place.
    pub fn is_in_place(&self, disk: &dyn Disk) -> io::Result<bool> {
        let (named, marker) = (disk.open(&self.segment.path())?, self.segment.marker);
        Ok(named.len()? == self.len
            && self
                .last
                .map(|offset| named.read(marker.len(), offset))
                .transpose()?
                .is_none_or(|it| it == marker))
    }
}
