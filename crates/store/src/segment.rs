//! One file of the log: records end to end, each the segment's *sync marker* and then an envelope.
//!
//! A record is found by its own bytes alone. After damage the reader trusts no length, and searches for the next
//! marker. So a piece that reads well now is there after a restart, whatever has rotted before it in the file.
//!
//! The marker is random and never leaves the peer, so no client's string can pass for a record. It is kept in the
//! file's name, where damage to the contents cannot reach it.

use std::io;
use std::sync::Arc;

use host::{Disk, File};

use crate::envelope::{self, Unreadable};
use crate::receipts::LOGGED;
use crate::{PIECE, Receipt, Staged};

pub const DIR: &str = "log";
const MARKER_BYTES: usize = 8;
/// A search reads this much at a time, and passes over what cannot be read.
const SEARCH_BYTES: u64 = 4096;

/// What a record holds. Its envelope's version tells which.
pub enum Logged {
    Piece(Staged),
    Receipts(Vec<Receipt>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub number: u64,
    pub marker: [u8; MARKER_BYTES],
}

impl Segment {
    /// Oldest first.
    pub fn list(disk: &dyn Disk) -> io::Result<Vec<Segment>> {
        let parse = |name: &String| {
            let (number, marker) = name.split_once('-')?;
            let hex = |digits| u64::from_str_radix(digits, 16).ok();
            Some(Segment { number: hex(number)?, marker: hex(marker)?.to_be_bytes() })
        };
        Ok(disk.list(DIR)?.iter().filter_map(parse).collect())
    }

    pub fn path(self) -> String {
        format!("{DIR}/{:016x}-{:016x}", self.number, u64::from_be_bytes(self.marker))
    }

    /// Finds every sound record among the file's first `end` bytes. With [`Unreadable::Failed`] there may be more.
    pub fn scan(
        self,
        file: &Arc<dyn File>,
        end: u64,
        mut found: impl FnMut(Place, Logged),
    ) -> Result<(), Unreadable> {
        let open_at = |offset| {
            let len = envelope::measure(&**file, offset + MARKER_BYTES as u64, end)?;
            let place = Place::new(self, file, offset, len);
            place.open_either().map(|logged| (place, logged))
        };
        let (mut offset, mut failed) = (0, false);
        while offset < end {
            match open_at(offset) {
                Ok((place, logged)) => {
                    offset += place.len as u64;
                    found(place, logged);
                }
                Err(why @ Unreadable::Undecodable(_)) => return Err(why),
                Err(why) => {
                    failed |= why == Unreadable::Failed;
                    offset = self.find_marker(&**file, offset + 1, end, &mut failed).unwrap_or(end);
                }
            }
        }
        if failed { Err(Unreadable::Failed) } else { Ok(()) }
    }

    fn find_marker(self, file: &dyn File, from: u64, end: u64, failed: &mut bool) -> Option<u64> {
        // The reads overlap, so that no marker is split between two.
        (from..end).step_by(SEARCH_BYTES as usize - MARKER_BYTES).find_map(|offset| {
            let bytes = file.read(SEARCH_BYTES.min(end - offset) as usize, offset);
            *failed |= bytes.is_err();
            Some(offset + bytes.ok()?.windows(MARKER_BYTES).position(|window| window == self.marker)? as u64)
        })
    }
}

/// Where a record is. It keeps the file open, so the record can be read even after its segment is deleted.
#[derive(Clone)]
pub struct Place {
    pub segment: Segment,
    /// With its marker.
    pub len: usize,
    file: Arc<dyn File>,
    offset: u64,
}

impl Place {
    pub fn new(segment: Segment, file: &Arc<dyn File>, offset: u64, envelope_len: usize) -> Place {
        Place { segment, len: MARKER_BYTES + envelope_len, file: file.clone(), offset }
    }

    pub fn end(&self) -> u64 {
        self.offset + self.len as u64
    }

    /// Whether the file that has its segment's name now, which need not be the one that is open, has got as far as this record.
    /// An older copy may be as long, with the zeros that were [written ahead](crate::head).
    pub fn is_reached_on(&self, disk: &dyn Disk) -> io::Result<bool> {
        let named = disk.open(&self.segment.path())?;
        // Damage, and errors of reading, are for the record's readers to find.
        let is_blank = || named.read(MARKER_BYTES, self.offset).is_ok_and(|it| it == [0; MARKER_BYTES]);
        Ok(self.end() <= named.len()? && !is_blank())
    }

    pub fn open(&self) -> Result<Staged, Unreadable> {
        envelope::unwrap(PIECE, &self.read()?[MARKER_BYTES..])
    }

    fn open_either(&self) -> Result<Logged, Unreadable> {
        let bytes = self.read()?;
        match envelope::check(&bytes[MARKER_BYTES..])? {
            (version, content) if version == LOGGED.version => {
                LOGGED.decode(version, content).map(Logged::Receipts)
            }
            (version, content) => PIECE.decode(version, content).map(Logged::Piece),
        }
        .map_err(Unreadable::Undecodable)
    }

    /// The record's envelope, if it is sound.
    pub fn envelope(&self) -> Result<Vec<u8>, Unreadable> {
        let mut bytes = self.read()?;
        bytes.drain(..MARKER_BYTES);
        envelope::check(&bytes)?;
        Ok(bytes)
    }

    /// Of its whole segment.
    pub fn forget_cached(&self) {
        self.file.forget_cached();
    }

    /// A record without its marker is damaged, since a restart would not find it.
    fn read(&self) -> Result<Vec<u8>, Unreadable> {
        let bytes = self.file.read(self.len, self.offset)?;
        if bytes.starts_with(&self.segment.marker) { Ok(bytes) } else { Err(Unreadable::Damaged) }
    }
}
