//! A fragment's zones: runs of lines, with their snapshots and bounds. It is the same on all 14.
//!
//! Row `i` of a zone is in slice `i % 10` and line `i / 10`, so only a zone's last line is padded.

mod lookup;
mod wire;

use std::ops::Range;

use code::{DATA, Slice};
use serde::{Deserialize, Serialize};

use self::lookup::Lookups;
pub use self::lookup::Period;
use crate::summary::hull;
use crate::{ColumnId, Digest, Lane, Part, Snapshot, Summary};

pub const MAX_ZONE_LINES: usize = 512;
/// This many words of strings weigh as much as a line.
const WORDS_TO_A_LINE: usize = 8;
pub const MINUTE: i64 = 60_000_000;
pub const HOUR: i64 = 60 * MINUTE;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Zone {
    pub lines: Range<usize>,
    pub rows: u32,
    /// Microseconds, ends included. Either every row of a zone has a time or none has.
    pub time: Option<(i64, i64)>,
    pub snapshot: Snapshot,
}

impl Zone {
    /// The time column is stored less this.
    #[inline]
    pub(crate) fn time_base(&self) -> i64 {
        self.time.map_or(0, |(first, _)| first)
    }

    /// The lines in which `slice` has a row, and not padding.
    #[inline]
    pub fn lines_of(&self, slice: Slice) -> Range<usize> {
        self.lines.start..self.lines.start + (self.rows as usize + DATA - 1 - usize::from(slice.0)) / DATA
    }
}

/// A range that is empty for `None`, which takes a third less memory than an `Option`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span(i64, i64);

impl Span {
    fn new(range: Option<(i64, i64)>) -> Span {
        range.map_or(Span(0, -1), |(lo, hi)| Span(lo, hi))
    }

    #[inline]
    fn get(self) -> Option<(i64, i64)> {
        (self.0 <= self.1).then_some((self.0, self.1))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Record {
    time: Span,
    snapshot: Snapshot,
    first_line: u32,
    rows: u16,
    starts_append: bool,
    /// A bit for each index column.
    nulls: u8,
}

impl Record {
    #[inline]
    fn zone(&self) -> Zone {
        let first = self.first_line as usize;
        let lines = first..first + usize::from(self.rows).div_ceil(DATA);
        Zone { lines, rows: self.rows.into(), time: self.time.get(), snapshot: self.snapshot }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "wire::Wire", into = "wire::Wire")]
pub struct Directory {
    zones: Vec<Record>,
    /// Each index column's bounds, by zone.
    index: Vec<(ColumnId, Vec<Span>)>,
    /// Where each zone's heap words end, for the columns that have any, in order of column.
    heaps: Vec<(ColumnId, Vec<u32>)>,
    lookups: Lookups,
}

impl Directory {
    /// How many zones there are.
    pub fn len(&self) -> usize {
        self.zones.len()
    }

    pub fn is_empty(&self) -> bool {
        self.zones.is_empty()
    }

    pub fn lines(&self) -> usize {
        self.lines_before(self.len())
    }

    /// How many lines the first `zones` zones have.
    pub fn lines_before(&self, zones: usize) -> usize {
        self.zones[..zones].last().map_or(0, |last| last.zone().lines.end)
    }

    /// How many zones a snapshot sees.
    pub fn zones_at(&self, snapshot: Snapshot) -> usize {
        match self.zones.last() {
            Some(last) if last.snapshot <= snapshot => self.len(),
            _ => self.zones.partition_point(|zone| zone.snapshot <= snapshot),
        }
    }

    #[inline]
    pub fn zone(&self, zone: usize) -> Zone {
        self.zones[zone].zone()
    }

    #[inline]
    pub fn zones(&self) -> impl ExactSizeIterator<Item = Zone> + DoubleEndedIterator + Clone + '_ {
        self.zones.iter().map(Record::zone)
    }

    /// The zones of each append, in order.
    pub fn appends(&self) -> impl Iterator<Item = Range<usize>> + '_ {
        self.zones.chunk_by(|_, next| !next.starts_append).scan(0, |end, zones| {
            *end += zones.len();
            Some(*end - zones.len()..*end)
        })
    }

    /// The least and greatest value of an index column. `None` if the zone has only NULLs there, or
    /// if it is not an index column.
    #[inline]
    pub fn bounds(&self, column: ColumnId, zone: usize) -> Option<(i64, i64)> {
        self.index.iter().find(|(id, _)| *id == column)?.1[zone].get()
    }

    /// Whether the zone may have NULLs in `column`. It is exact for index columns.
    #[inline]
    pub fn has_nulls(&self, column: ColumnId, zone: usize) -> bool {
        let place = self.index.iter().position(|(id, _)| *id == column);
        place.is_none_or(|place| (self.zones[zone].nulls >> place) & 1 == 1)
    }

    /// Whether the column's High lane is a heap, with words in it.
    pub fn has_heap(&self, column: ColumnId) -> bool {
        self.heap_ends(column).is_some()
    }

    /// Where each zone's heap words end.
    pub(crate) fn heap_ends(&self, column: ColumnId) -> Option<&[u32]> {
        self.heaps.iter().find(|(id, _)| *id == column).map(|(_, ends)| &ends[..])
    }

    /// Which symbols of a lane belong to these zones.
    pub fn span(&self, lane: Lane, zones: Range<usize>) -> Range<usize> {
        match self.heap_ends(lane.column).filter(|_| lane.part == Part::High) {
            Some(ends) => {
                let before = |zones: usize| ends[..zones].last().map_or(0, |&end| end as usize);
                before(zones.start)..before(zones.end)
            }
            None => self.lines_before(zones.start)..self.lines_before(zones.end),
        }
    }

    /// How many symbols a lane has, if it is not all zeros.
    pub fn lane_len(&self, lane: Lane) -> usize {
        self.span(lane, 0..self.len()).len()
    }

    /// Adds an append's zones, committed at `snapshot`, and returns their numbers.
    ///
    /// The append's symbols of a lane belong at [`Directory::span`] of those zones. Take spans from
    /// the joined directory: an append with no heap has no words in its stripe's heap.
    pub fn append(&mut self, other: &Directory, snapshot: Snapshot) -> Range<usize> {
        let (before, lines) = (self.len(), self.lines());
        assert!(u32::try_from(lines + other.lines()).is_ok(), "a stripe has too many lines");
        self.lookups.forget();
        if before == 0 {
            self.index = other.index.iter().map(|(column, _)| (*column, Vec::new())).collect();
        }
        assert!(self.index.iter().map(|index| index.0).eq(other.index.iter().map(|index| index.0)));
        for ((_, bounds), (_, more)) in self.index.iter_mut().zip(&other.index) {
            bounds.extend_from_slice(more);
        }
        let moved = |zone: &Record| Record { snapshot, first_line: zone.first_line + lines as u32, ..*zone };
        self.zones.extend(other.zones.iter().map(moved));
        for (column, _) in &other.heaps {
            if let Err(place) = self.heaps.binary_search_by_key(column, |heap| heap.0) {
                self.heaps.insert(place, (*column, vec![0; before]));
            }
        }
        for (column, ends) in &mut self.heaps {
            let words = ends.last().copied().unwrap_or(0);
            let more = other.heap_ends(*column).unwrap_or_default();
            ends.extend(more.iter().map(|end| end.checked_add(words).expect("a heap is under 28 GiB")));
            ends.resize(self.zones.len(), words);
        }
        before..self.len()
    }

    /// The directory as it was when it had `zones` zones.
    pub fn prefix(&self, zones: usize) -> Directory {
        let heaps = self.heaps.iter().map(|(column, ends)| (*column, ends[..zones].to_vec()));
        Directory {
            zones: self.zones[..zones].to_vec(),
            index: self.index.iter().map(|(column, bounds)| (*column, bounds[..zones].to_vec())).collect(),
            heaps: heaps.filter(|(_, ends)| ends.last() > Some(&0)).collect(),
            lookups: Lookups::default(),
        }
    }

    pub fn summary(&self) -> Summary {
        let within_an_hour = |(lo, hi): (i64, i64)| lo.div_euclid(HOUR) == hi.div_euclid(HOUR);
        let heap_words: usize =
            self.heaps.iter().filter_map(|(_, ends)| ends.last()).map(|&end| end as usize).sum();
        Summary {
            rows: self.zones().map(|zone| u64::from(zone.rows)).sum(),
            weight: self.lines().max(heap_words / WORDS_TO_A_LINE) as u64,
            time: self.zones().map(|zone| zone.time).fold(None, hull),
            untimed: self.zones().any(|zone| zone.time.is_none()),
            hourly: self.zones().all(|zone| zone.time.is_none_or(within_an_hour)),
        }
    }

    /// The memory that it takes.
    pub fn byte_len(&self) -> usize {
        self.len() * (size_of::<Record>() + self.index.len() * size_of::<Span>() + self.heaps.len() * 4 + 4)
            + self.lines() / 2
    }

    /// Covers all that was known of these zones before they were committed.
    pub(crate) fn digest(&self, zones: Range<usize>) -> Digest {
        zones.fold(Digest::EMPTY, |digest, zone| {
            let Record { time, rows, nulls, .. } = self.zones[zone];
            let spans = self.index.iter().map(|(_, bounds)| bounds[zone]).chain([time]);
            let digest = digest.mix(rows.into()).mix(nulls.into());
            spans.fold(digest, |digest, span| digest.mix(span.0 as u64).mix(span.1 as u64))
        })
    }

    /// Adds a zone to the directory of a single append.
    pub(crate) fn push(&mut self, rows: usize, time: Option<(i64, i64)>) {
        assert!((1..=MAX_ZONE_LINES * DATA).contains(&rows));
        let outward =
            |(lo, hi): (i64, i64)| wire::from_minutes((lo.div_euclid(MINUTE), hi.div_euclid(MINUTE)));
        self.zones.push(Record {
            time: Span::new(time.map(outward)),
            snapshot: Snapshot(0),
            first_line: self.lines() as u32,
            rows: rows as u16,
            starts_append: self.is_empty(),
            nulls: 0,
        });
    }

    /// Takes each zone's bounds, and whether it has NULLs.
    pub(crate) fn add_index(
        &mut self,
        column: ColumnId,
        zones: impl Iterator<Item = (Option<(i64, i64)>, bool)>,
    ) {
        let place = self.index.len();
        let bounds = self.zones.iter_mut().zip(zones).map(|(zone, (bounds, nulls))| {
            zone.nulls |= u8::from(nulls) << place;
            Span::new(bounds)
        });
        self.index.push((column, bounds.collect()));
    }

    pub(crate) fn add_heap(&mut self, column: ColumnId, ends: Vec<u32>) {
        assert!(ends.len() == self.len() && self.heaps.last().is_none_or(|last| last.0 < column));
        self.heaps.push((column, ends));
    }
}
