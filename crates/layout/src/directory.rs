//! A fragment's zones: runs of lines, with their snapshots and bounds. It is the same on all 14.
//!
//! Row `i` of a zone is in slice `i % 10` and line `i / 10`, so only a zone's last line is padded.

mod by_time;
mod covered;
mod lazy;
mod lookup;
mod narrow;
mod spans;
mod starts;
mod stored;
mod wire;

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use code::{DATA, Slice};
use serde::{Deserialize, Serialize};

pub use self::lazy::OnGrowth;
use self::lazy::{ByteLen, Lazy};
use self::lookup::Lookups;
use self::narrow::Narrow;
use self::spans::Spans;
pub use self::stored::StoredDirectory;
use crate::summary::hull;
use crate::{ColumnId, Digest, Lane, Part, Snapshot, Summary};

pub const MAX_ZONE_LINES: usize = 512;
/// This many words of strings weigh as much as a line.
pub const WORDS_TO_A_LINE: usize = 8;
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

/// Of a zone's flags. The bits above it say which index columns have NULLs.
const STARTS_APPEND: i64 = 1;

/// Each field has one entry for each zone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "wire::Wire", into = "wire::Wire")]
pub struct Directory {
    line_ends: Lazy<Narrow>,
    rows: Arc<Narrow>,
    flags: Lazy<Narrow>,
    snapshots: Lazy<Narrow>,
    minutes: Lazy<Spans>,
    /// Each index column's bounds.
    index: Vec<(ColumnId, Lazy<Spans>)>,
    /// Where each zone's heap words end, for the columns that have any, in order of column.
    heaps: Vec<(ColumnId, Lazy<Narrow>)>,
    lookups: Lookups,
}

impl Directory {
    /// How many zones there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn lines(&self) -> usize {
        self.lines_before(self.len())
    }

    /// How many lines the first `zones` zones have.
    #[inline]
    pub fn lines_before(&self, zones: usize) -> usize {
        match self.lookups.ends {
            Some(ends) if zones == self.len() => ends.lines,
            _ if zones == 0 => 0,
            _ => self.line_ends.before(zones) as usize,
        }
    }

    /// How many zones a snapshot sees.
    pub fn zones_at(&self, snapshot: Snapshot) -> usize {
        let is_seen = |committed: i64| committed as u64 <= snapshot.0;
        let last =
            self.lookups.ends.map_or_else(|| self.snapshots.before(self.len()), |ends| ends.snapshots.1);
        match is_seen(last) {
            true => self.len(),
            false => self.snapshots.partition_point(0..self.len(), is_seen),
        }
    }

    /// How many of the first zones no snapshot sees. They are at snapshot 0, at which nothing is committed.
    pub fn hidden_zones(&self) -> usize {
        let first = || self.lookups.ends.map_or_else(|| self.snapshots.get(0), |ends| ends.snapshots.0);
        if self.is_empty() || first() != 0 { 0 } else { self.zones_at(Snapshot(0)) }
    }

    /// Hides the first appends, in the copy of a stripe whose later appends `recover` gave up. No digest changes.
    pub fn hide(&mut self, appends: usize) {
        let zones = self.appends().take(appends).last().map_or(0, |last| last.end);
        self.snapshots = repeat_n(0, zones).chain(self.snapshots.iter().skip(zones)).collect();
        self.lookups.forget();
    }

    #[inline(always)]
    pub fn zone(&self, zone: usize) -> Zone {
        let (rows, end) = (self.rows.get(zone) as usize, self.line_ends.get(zone) as usize);
        let snapshot = Snapshot(self.snapshots.get(zone) as u64);
        Zone { lines: end - rows.div_ceil(DATA)..end, rows: rows as u32, time: self.time(zone), snapshot }
    }

    /// As in [`Directory::zone`], for less.
    #[inline]
    pub fn time(&self, zone: usize) -> Option<(i64, i64)> {
        self.minutes.get(zone).map(wire::from_minutes)
    }

    fn starts_append(&self, zone: usize) -> bool {
        self.flags.get(zone) & STARTS_APPEND != 0
    }

    /// A bit for each index column.
    #[inline]
    fn nulls(&self, zone: usize) -> u64 {
        self.flags.get(zone) as u64 >> 1
    }

    #[inline]
    pub fn zones(&self) -> impl ExactSizeIterator<Item = Zone> + DoubleEndedIterator + Clone + '_ {
        (0..self.len()).map(|zone| self.zone(zone))
    }

    /// The zones of each append, in order.
    pub fn appends(&self) -> impl Iterator<Item = Range<usize>> + '_ {
        let ends = (1..=self.len()).filter(|&next| next == self.len() || self.starts_append(next));
        ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end))
    }

    /// The least and greatest value of an index column. `None` if the zone has only NULLs there, or
    /// if it is not an index column.
    #[inline]
    pub fn bounds(&self, column: ColumnId, zone: usize) -> Option<(i64, i64)> {
        self.index.iter().find(|(id, _)| *id == column)?.1.get(zone)
    }

    /// Whether the zone may have NULLs in `column`. It is exact for index columns.
    #[inline]
    pub fn has_nulls(&self, column: ColumnId, zone: usize) -> bool {
        let place = self.index.iter().position(|(id, _)| *id == column);
        place.is_none_or(|place| (self.nulls(zone) >> place) & 1 == 1)
    }

    /// Whether the column's High lane is a heap, with words in it.
    pub fn has_heap(&self, column: ColumnId) -> bool {
        self.heaps.iter().any(|(id, _)| *id == column)
    }

    /// Where each zone's heap words end.
    pub(crate) fn heap_ends(&self, column: ColumnId) -> Option<&Narrow> {
        self.heaps.iter().find(|(id, _)| *id == column).map(|(_, ends)| &**ends)
    }

    /// Where the lines of each of these zones end.
    pub(crate) fn line_ends(&self, zones: Range<usize>) -> Vec<i64> {
        self.line_ends.to_vec(zones)
    }

    /// Which symbols of a lane belong to these zones.
    pub fn span(&self, lane: Lane, zones: Range<usize>) -> Range<usize> {
        match self.heap_ends(lane.column).filter(|_| lane.part == Part::High) {
            Some(ends) => ends.before(zones.start) as usize..ends.before(zones.end) as usize,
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
            self.index = other.index.iter().map(|(column, _)| (*column, Lazy::default())).collect();
        }
        assert!(self.index.iter().map(|index| index.0).eq(other.index.iter().map(|index| index.0)));
        for ((_, bounds), (_, more)) in self.index.iter_mut().zip(&other.index) {
            bounds.append(more);
        }
        self.line_ends.extend(other.line_ends.iter().map(|end| end + lines as i64));
        Arc::make_mut(&mut self.rows).extend(other.rows.iter());
        self.flags.extend(other.flags.iter());
        self.snapshots.extend(repeat_n(snapshot.0 as i64, other.len()));
        self.minutes.append(&other.minutes);
        for (column, _) in &other.heaps {
            if let Err(place) = self.heaps.binary_search_by_key(column, |heap| heap.0) {
                self.heaps.insert(place, (*column, repeat_n(0, before).collect()));
            }
        }
        for (column, ends) in &mut self.heaps {
            let (words, more) = (ends.before(before), other.heap_ends(*column));
            ends.extend((0..other.len()).map(|zone| words + more.map_or(0, |more| more.get(zone))));
            assert!(u32::try_from(ends.before(ends.len())).is_ok(), "a heap is under 28 GiB");
        }
        before..self.len()
    }

    /// The directory as it was when it had `zones` zones.
    pub fn prefix(&self, zones: usize) -> Directory {
        let heaps = self.heaps.iter().filter(|(_, ends)| ends.before(zones) > 0);
        Directory {
            line_ends: self.line_ends.prefix(zones).into(),
            rows: self.rows.prefix(zones).into(),
            flags: self.flags.prefix(zones).into(),
            snapshots: self.snapshots.prefix(zones).into(),
            minutes: self.minutes.prefix(zones).into(),
            index: self.index.iter().map(|(column, bounds)| (*column, bounds.prefix(zones).into())).collect(),
            heaps: heaps.map(|(column, ends)| (*column, ends.prefix(zones).into())).collect(),
            lookups: Lookups::default(),
        }
    }

    /// The directory that these zones would have by themselves.
    pub fn of_zones(&self, zones: Range<usize>) -> Directory {
        let less = |all: &Narrow, base| zones.clone().map(|zone| all.get(zone) - base).collect::<Narrow>();
        let ends = |all: &Narrow| Lazy::from(less(all, all.before(zones.start)));
        let spans = |all: &Spans| Lazy::from(Spans::of(zones.clone().map(|zone| all.get(zone))));
        let heaps = self.heaps.iter().map(|(column, all)| (*column, ends(all)));
        Directory {
            line_ends: ends(&self.line_ends),
            rows: less(&self.rows, 0).into(),
            flags: less(&self.flags, 0).into(),
            snapshots: less(&self.snapshots, 0).into(),
            minutes: spans(&self.minutes),
            index: self.index.iter().map(|(column, bounds)| (*column, spans(bounds))).collect(),
            heaps: heaps.filter(|(_, ends)| ends.before(zones.len()) > 0).collect(),
            lookups: Lookups::default(),
        }
    }

    pub fn summary(&self) -> Summary {
        let within_an_hour = |(lo, hi): (i64, i64)| lo.div_euclid(HOUR) == hi.div_euclid(HOUR);
        // The catalog weighs a stripe by adding up its appends.
        let weight = |zones: Range<usize>| {
            let words = self.heaps.iter().map(|(_, ends)| ends.before(zones.end) - ends.before(zones.start));
            let lines = self.lines_before(zones.end) - self.lines_before(zones.start);
            lines.max(words.sum::<i64>() as usize / WORDS_TO_A_LINE) as u64
        };
        Summary {
            rows: self.zones().map(|zone| u64::from(zone.rows)).sum(),
            weight: self.appends().map(weight).sum(),
            time: self.zones().map(|zone| zone.time).fold(None, hull),
            untimed: self.zones().any(|zone| zone.time.is_none()),
            hourly: self.zones().all(|zone| zone.time.is_none_or(within_an_hour)),
        }
    }

    /// The memory that it takes, without the growth that [`StoredDirectory::unpack`] reports.
    pub fn byte_len(&self) -> usize {
        let columns = [&self.line_ends, &self.flags, &self.snapshots].into_iter();
        let columns = columns.chain(self.heaps.iter().map(|(_, ends)| ends)).map(Lazy::first_byte_len);
        let spans =
            self.index.iter().map(|(_, bounds)| bounds).chain([&self.minutes]).map(Lazy::first_byte_len);
        let lookups = if self.lookups.on_growth.is_some() { 0 } else { self.len() * 4 + self.lines() };
        self.rows.byte_len() + columns.chain(spans).sum::<usize>() + lookups
    }

    /// Covers all that was known of these zones before they were committed.
    pub(crate) fn digest(&self, zones: Range<usize>) -> Digest {
        zones.fold(Digest::EMPTY, |digest, zone| {
            let spans = self.index.iter().map(|(_, bounds)| bounds.get(zone)).chain([self.time(zone)]);
            let digest = digest.mix(self.rows.get(zone) as u64).mix(self.nulls(zone));
            let spans = spans.map(|span| span.unwrap_or(spans::EMPTY));
            spans.fold(digest, |digest, span| digest.mix(span.0 as u64).mix(span.1 as u64))
        })
    }

    /// Adds a zone to the directory of a single append.
    pub(crate) fn push(&mut self, rows: usize, time: Option<(i64, i64)>) {
        assert!((1..=MAX_ZONE_LINES * DATA).contains(&rows));
        let (flags, end) =
            (if self.is_empty() { STARTS_APPEND } else { 0 }, self.lines() + rows.div_ceil(DATA));
        self.flags.push(flags);
        self.line_ends.push(end as i64);
        Arc::make_mut(&mut self.rows).push(rows as i64);
        self.snapshots.push(0);
        self.minutes.push(time.map(|(lo, hi)| (lo.div_euclid(MINUTE), hi.div_euclid(MINUTE))));
    }

    /// Takes each zone's bounds, and whether it has NULLs.
    pub(crate) fn add_index(&mut self, column: ColumnId, zones: &[(Option<(i64, i64)>, bool)]) {
        let bit = self.index.len() + 1;
        let flags = self.flags.iter().zip(zones).map(|(flags, &(_, nulls))| flags | i64::from(nulls) << bit);
        self.flags = flags.collect();
        self.index.push((column, Spans::of(zones.iter().map(|&(bounds, _)| bounds)).into()));
    }

    pub(crate) fn add_heap(&mut self, column: ColumnId, ends: Vec<u32>) {
        assert!(ends.len() == self.len() && self.heaps.last().is_none_or(|last| last.0 < column));
        self.heaps.push((column, ends.into_iter().map(i64::from).collect()));
    }
}
