//! A sealed fragment's file: a header in an envelope, then the directory, the prefixes' checks and the lanes.
//!
//! The header has each section's place and checksum, so a lane is one read, checked by itself. The file is never
//! changed, only replaced.
//!
//! A scan of a few lines reads only their blocks. Blocks have no checksums on disk: they are taken from the first
//! read of the whole lane, once that has been checked, and kept with the descriptor. No byte is ever used unchecked.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use format::{Kind, Undecodable, store2};
use host::File;
use layout::{Digest, Directory, Edition, Lane, OnGrowth, Slot, StoredDirectory, StripeName, WIDTH};
use pack::{Outline, Packed, Selection};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::{self, Unreadable};
use crate::index::Generation;
use crate::open::Extent;
use crate::publish::FileName;
use crate::{FragmentError, Manifest};

/// One more read costs about as much as copying and checking this many bytes.
const READ_BYTES: usize = 3 << 10;
/// Small sections of a new file share a part, and so a write, of up to this many bytes.
const JOINED_BYTES: usize = 256 << 10;
/// What the allocator and a cache add to a copy.
const ALLOCATIONS: usize = 256;

/// The sections are as they were in version 2.
const HEADER: Kind<Header> = Kind {
    name: "fragment",
    version: 3,
    upgrade: |version, payload| match version {
        store2::VERSION => format::recast((format::decode::<store2::Header>(payload)?, None::<Edition>)),
        _ => Err(Undecodable::Version(version)),
    },
};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Section {
    /// From the end of the header.
    offset: u64,
    len: u32,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct Header {
    name: StripeName,
    slot: Slot,
    lines: usize,
    zones: usize,
    digests: [Digest; WIDTH],
    directory: Section,
    checks: Section,
    lanes: Vec<(Lane, Section)>,
    edition: Option<Edition>,
}

/// The bytes of a file that is being made. They are in parts, since one vector of them would be there twice as it grew.
#[derive(Default)]
pub struct Parts(Vec<Vec<u8>>);

impl Parts {
    pub fn byte_len(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn in_order(&self) -> &[Vec<u8>] {
        &self.0
    }

    fn add_section(&mut self, bytes: &[u8]) -> Section {
        let (offset, len) = (self.byte_len() as u64, bytes.len().try_into().expect("a lane is under 4 GiB"));
        match self.0.last_mut().filter(|last| last.len() + bytes.len() <= JOINED_BYTES) {
            Some(last) => {
                last.reserve_exact(bytes.len());
                last.extend_from_slice(bytes);
            }
            None => self.0.push(bytes.to_vec()),
        }
        Section { offset, len, checksum: xxh3_64(bytes) }
    }
}

/// The sections of a file that is being made.
pub struct Body {
    parts: Parts,
    directory: Section,
    checks: Section,
    lanes: Vec<(Lane, Section)>,
}

impl Body {
    pub fn new(manifest: &Manifest, directory: &Directory) -> Body {
        let mut parts = Parts::default();
        let directory = parts.add_section(&format::encode(&StoredDirectory::from(directory.clone())));
        let checks = Vec::from_iter(manifest.checks.iter().flat_map(|check| check.to_le_bytes()));
        Body { directory, checks: parts.add_section(&checks), parts, lanes: Vec::new() }
    }

    /// In order of lane.
    pub fn add(&mut self, lane: Lane, symbols: &Packed) {
        if !symbols.is_zero() {
            self.lanes.push((lane, self.parts.add_section(&symbols.to_bytes())));
        }
    }

    pub fn into_file(self, manifest: Manifest, slot: Slot, of: &Directory) -> Parts {
        let (Body { mut parts, directory, checks, lanes }, lines, zones) = (self, of.lines(), of.len());
        let Manifest { name, digests, edition, .. } = manifest;
        let header = Header { name, slot, lines, zones, digests, directory, checks, lanes, edition };
        parts.0[0] = [&envelope::wrap(HEADER, &header)[..], &parts.0[0]].concat();
        parts
    }
}

/// What is always in memory of a sealed fragment.
pub struct Sealed {
    pub name: StripeName,
    pub slot: Slot,
    pub extent: Extent,
    pub bytes: u64,
    pub generation: Generation,
    pub file_name: FileName,
    /// Set by every reader, and cleared by whoever would like to remove it.
    pub wanted: AtomicBool,
}

enum Sections {
    OnDisk(Arc<dyn File>),
    InMemory(Bytes),
}

/// An open descriptor or a copy, with its header.
pub struct SealedFile {
    sections: Sections,
    header: Header,
    body: u64,
    len: u64,
    /// For each lane of the header. `None` for one that is not made of blocks.
    guides: Box<[OnceLock<Option<Guide>>]>,
}

/// Where a lane's blocks are, and their checksums.
struct Guide {
    outline: Outline,
    checksums: Box<[u64]>,
}

impl Guide {
    fn of(lane: &Packed) -> Option<Guide> {
        let (outline, bytes) = (Outline::of(lane)?, lane.to_bytes());
        let checksum = |block| xxh3_64(&bytes[outline.bytes(block..block + 1)]);
        Some(Guide { checksums: (0..outline.blocks()).map(checksum).collect(), outline })
    }

    /// The runs of blocks to read for `lines`, unless reading the whole lane is about as quick.
    fn runs(&self, lines: &Selection, whole: usize) -> Option<Vec<Range<usize>>> {
        let runs = self.outline.runs(lines);
        let cost: usize = runs.iter().map(|run| READ_BYTES + self.outline.bytes(run.clone()).len()).sum();
        (cost < whole).then_some(runs)
    }

    fn vouches_for(&self, run: Range<usize>, bytes: &[u8]) -> bool {
        let start = self.outline.bytes(run.clone()).start;
        run.into_iter().all(|block| {
            let own = self.outline.bytes(block..block + 1);
            xxh3_64(&bytes[own.start - start..own.end - start]) == self.checksums[block]
        })
    }
}

impl SealedFile {
    pub fn read(file: Arc<dyn File>) -> Result<SealedFile, Unreadable> {
        let len = file.len()?;
        let body = envelope::measure(&*file, 0, len)?;
        let header = envelope::open(HEADER, &*file, 0, body)?;
        let guides = header.lanes.iter().map(|_| OnceLock::new()).collect();
        let sealed = SealedFile { header, sections: Sections::OnDisk(file), body: body as u64, len, guides };
        let within =
            |section: Section| section.offset.saturating_add(section.len.into()) <= len - sealed.body;
        let sound = usize::from(sealed.header.slot.0) < WIDTH
            && sealed.header.lines <= pack::MAX_LEN
            && sealed.header.zones <= sealed.header.lines
            && sealed.sections().all(within);
        if sound { Ok(sealed) } else { Err(Unreadable::Damaged) }
    }

    /// Whether a copy takes about as much memory as the kernel does for a descriptor.
    pub fn is_tiny(&self) -> bool {
        self.len - self.body <= READ_BYTES as u64
    }

    /// A copy, with about the memory that it takes. Each section is still checked when it is used.
    pub fn into_memory(self) -> Result<(SealedFile, usize), FragmentError> {
        let bytes = self.bytes(0, (self.len - self.body) as usize)?;
        let size = size_of::<Self>() + size_of_val(&self.header.lanes[..]) + bytes.len() + ALLOCATIONS;
        Ok((SealedFile { sections: Sections::InMemory(bytes), guides: Box::default(), ..self }, size))
    }

    fn bytes(&self, offset: u64, len: usize) -> Result<Bytes, FragmentError> {
        Ok(match &self.sections {
            Sections::OnDisk(file) => file.read(len, self.body + offset)?.into(),
            Sections::InMemory(bytes) => bytes.slice(offset as usize..offset as usize + len),
        })
    }

    pub fn describe(&self, generation: Generation, file_name: FileName) -> Sealed {
        let Header { name, slot, lines, zones, .. } = self.header;
        Sealed {
            name,
            slot,
            extent: Extent { lines, zones },
            bytes: self.len,
            generation,
            file_name,
            wanted: true.into(),
        }
    }

    pub fn is(&self, sealed: &Sealed) -> bool {
        (self.header.name, self.header.slot) == (sealed.name, sealed.slot)
    }

    fn sections(&self) -> impl Iterator<Item = Section> {
        let lanes = self.header.lanes.iter().map(|(_, section)| *section);
        [self.header.directory, self.header.checks].into_iter().chain(lanes)
    }

    fn section(&self, section: Section) -> Result<Bytes, FragmentError> {
        let bytes = self.bytes(section.offset, section.len as usize)?;
        if xxh3_64(&bytes) == section.checksum { Ok(bytes) } else { Err(FragmentError::Corrupt) }
    }

    pub fn manifest(&self) -> Result<Manifest, FragmentError> {
        let Header { name, digests, ref edition, .. } = self.header;
        Ok(Manifest { name, digests, checks: self.checks()?, edition: edition.clone() })
    }

    pub fn directory(&self) -> Result<Directory, FragmentError> {
        self.weighed_directory(Arc::new(drop))
    }

    pub fn weighed_directory(&self, on_growth: OnGrowth) -> Result<Directory, FragmentError> {
        let bytes = self.section(self.header.directory)?;
        let stored: StoredDirectory = format::decode(&bytes).or(Err(FragmentError::Undecodable))?;
        stored.unpack(self.header.zones, on_growth).or(Err(FragmentError::Undecodable))
    }

    pub fn checks(&self) -> Result<Vec<u32>, FragmentError> {
        Ok(self.section(self.header.checks)?.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect())
    }

    /// `None` for a lane of zeros. Given `lines`, it may be an excerpt that has only those.
    pub fn lane(&self, lane: Lane, lines: Option<&Selection>) -> Result<Option<Packed>, FragmentError> {
        let Ok(place) = self.header.lanes.binary_search_by_key(&lane, |(lane, _)| *lane) else {
            return Ok(None);
        };
        let section = self.header.lanes[place].1;
        let Sections::OnDisk(file) = &self.sections else { return self.packed(section).map(Some) };
        let guide = &self.guides[place];
        let lines = lines.filter(|_| section.len as usize > READ_BYTES);
        if let Some((guide, lines)) = guide.get().and_then(Option::as_ref).zip(lines)
            && let Some(runs) = guide.runs(lines, section.len as usize)
        {
            let why = Cell::new(FragmentError::Corrupt);
            let read = |run: Range<usize>, bytes: &mut [u8]| {
                let offset = self.body + section.offset + guide.outline.bytes(run.clone()).start as u64;
                let read = file.read_at(bytes, offset).map_err(|error| why.set(error.into()));
                let sound = read.is_ok() && guide.vouches_for(run, bytes);
                if sound { Ok(()) } else { Err(pack::Malformed) }
            };
            return guide.outline.excerpt(&runs, read).map(Some).map_err(|_| why.get());
        }
        if let Some(Some(guide)) = guide.get() {
            return guide.outline.whole(self.section(section)?).map(Some).or(Err(FragmentError::Undecodable));
        }
        let whole = self.packed(section)?;
        if lines.is_some() {
            guide.get_or_init(|| Guide::of(&whole));
        }
        Ok(Some(whole))
    }

    /// Those that are not all zeros.
    pub fn lanes(&self) -> Vec<Lane> {
        self.header.lanes.iter().map(|&(lane, _)| lane).collect()
    }

    fn packed(&self, section: Section) -> Result<Packed, FragmentError> {
        Packed::from_bytes(self.section(section)?).or(Err(FragmentError::Undecodable))
    }

    pub fn verify(&self) -> Result<(), FragmentError> {
        self.sections().try_for_each(|section| self.section(section).map(drop))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(crate::PIECE);
        format::shape::check(HEADER);
        format::shape::check(crate::bookmark::BOOKMARKS.kind);
        format::shape::check(crate::spent::SPENT.kind);
        format::shape::check(crate::unmarked::TABLES.kind);
        format::shape::check(crate::displaced::DISPLACED.kind);
        format::shape::check(crate::definitions::DEFINITIONS.kind);
        format::shape::check(Kind::<StoredDirectory>::first("fragment-directory", store2::VERSION));
    }
}
