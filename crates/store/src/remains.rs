//! Reads a [`Scrap`] from whatever is here of its stripe, even if that is condemned or has gaps.
//!
//! Each piece and each lane of a file has a checksum of its own, so what is read is as sure as from a sound fragment.

use std::ops::Range;
use std::sync::Arc;

use layout::{Directory, Edition, Entry, Lane, Part, Scrap, Slot, Snapshot, StripeName};
use pack::Packed;

use crate::index::{Generation, Held};
use crate::log::Record;
use crate::open::{Extent, Joined};
use crate::sealed::SealedFile;
use crate::{Fragment, FragmentError, Manifest, Store, publish};

type Result<T> = std::result::Result<T, FragmentError>;

pub(crate) struct Remains {
    pub slot: Slot,
    pub extent: Extent,
    part: Part,
    source: Source,
}

enum Source {
    Piece(Arc<Record>, Snapshot),
    File(SealedFile),
    Zones(SealedFile, Range<usize>),
}

impl Store {
    /// `entry` is that of the scrap's append, while the catalog has it. This reads the header of the stripe's file.
    pub fn scrap(&self, scrap: Scrap, entry: Option<Entry>) -> Result<Fragment> {
        let (slot, extent, source) = match entry.and_then(|entry| self.piece(scrap, entry)) {
            Some(piece) => piece,
            None => self.part_of_file(scrap)?,
        };
        Ok(Fragment::of_remains(&self.0, scrap.name(), Remains { slot, extent, part: scrap.part, source }))
    }

    fn piece(&self, scrap: Scrap, entry: Entry) -> Option<(Slot, Extent, Source)> {
        let index = self.0.index.lock();
        let open = index.stripes.get(&scrap.stripe.id).and_then(Held::pieces);
        let joined = open.and_then(|open| open.record(scrap.append? as usize, entry.append));
        let record = joined.or_else(|| index.loose(entry.append).cloned())?;
        let extent = Extent { lines: record.lines, zones: record.zones };
        Some((record.slot, extent, Source::Piece(record, entry.snapshot)))
    }

    fn part_of_file(&self, scrap: Scrap) -> Result<(Slot, Extent, Source)> {
        let sealed = publish::find(&**self.0.host.disk(), scrap.stripe.id, Generation::default())?;
        if !scrap.stripe.is_all_of(&sealed.name) {
            return Err(FragmentError::Stale);
        }
        let file = self.0.open_file(&sealed, false)?;
        let Some(append) = scrap.append else { return Ok((sealed.slot, sealed.extent, Source::File(file))) };
        let directory = file.directory()?;
        let zones = directory.appends().nth(append as usize).ok_or(FragmentError::Stale)?;
        let lines = directory.lines_before(zones.end) - directory.lines_before(zones.start);
        Ok((sealed.slot, Extent { lines, zones: zones.len() }, Source::Zones(file, zones)))
    }
}

impl Remains {
    pub fn directory(&self) -> Result<Directory> {
        match &self.source {
            Source::Piece(record, snapshot) => {
                let mut directory = Directory::default();
                directory.append(&record.read()?.piece.directory, *snapshot);
                Ok(directory)
            }
            Source::File(file) => file.directory(),
            Source::Zones(file, zones) => Ok(file.directory()?.of_zones(zones.clone())),
        }
    }

    /// A lane of zeros may have any length.
    pub fn lane(&self, lane: Lane) -> Result<Packed> {
        match &self.source {
            _ if lane.part != self.part => Ok(Packed::default()),
            Source::Piece(record, snapshot) => {
                let mut joined = Joined::default();
                joined.add(&record.read()?, *snapshot)?;
                Ok(joined.lane(lane, self.extent.zones))
            }
            Source::File(file) => Ok(file.lane(lane, None)?.unwrap_or_default()),
            Source::Zones(file, zones) => {
                let mut symbols = Vec::new();
                if let Some(all) = file.lane(lane, None)? {
                    all.decode(file.directory()?.span(lane, zones.clone()), &mut symbols);
                }
                Ok(Packed::encode(&symbols))
            }
        }
    }

    /// That of a piece has the piece's own digests: see [`Manifest::of_pieces`]. A file has none for a single append.
    pub fn manifest(&self, name: StripeName) -> Result<Manifest> {
        match &self.source {
            Source::Piece(record, _) => {
                let staged = record.read()?;
                let edition = staged.provenance.map(|it| Edition::clone(&it.edition));
                Ok(Manifest { name, digests: staged.piece.digests, checks: Vec::new(), edition })
            }
            Source::File(file) => file.manifest(),
            Source::Zones(..) => Err(FragmentError::Stale),
        }
    }
}
