//! Finding zones without visiting them all: a stripe of small appends has thousands.
//!
//! What is kept here follows from the zones alone. It is made when someone first asks, and is never stored or sent.

use std::fmt::{self, Debug, Formatter};
use std::ops::Range;
use std::sync::OnceLock;

use code::{DATA, Slice};
use pack::{Ranked, Selection};

use super::by_time::{ByTime, SHELVES};
use super::covered::Covered;
use super::{Directory, HOUR, MINUTE, OnGrowth, Zone, wire};
use crate::ColumnId;

/// An hour's rows are strays if they take no more than one line in so many.
const STRAY_HOUR: usize = 64;
/// All strays together take no more than one line in so many.
const ALL_STRAYS: usize = 8;
/// No more hours than these are told apart in finding strays.
const MOST_HOURS: usize = 1024;
/// Among fewer zones, a line's is searched for.
pub(super) const MANY_ZONES: usize = 64;
/// With fewer chosen zones than one in so many, each sets its own lines.
const FEW_ZONES: usize = 24;

#[derive(Clone, Default)]
pub(super) struct Lookups {
    pub ends: Option<Ends>,
    pub on_growth: Option<OnGrowth>,
    filled: Box<[OnceLock<Selection>; DATA]>,
    times: OnceLock<Times>,
    by_time: OnceLock<Box<ByTime>>,
    first_lines: OnceLock<Box<Ranked>>,
    across_hours: OnceLock<Box<Selection>>,
    /// For each index column.
    covered: OnceLock<Box<[Option<Covered>]>>,
}

/// What every step asks of fields that a stored directory may not have unpacked.
#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub lines: usize,
    /// The first and the last.
    pub snapshots: (i64, i64),
}

#[derive(Clone, Copy)]
struct Times {
    /// In minutes.
    hull: Option<(i64, i64)>,
    has_untimed: bool,
}

impl Lookups {
    pub fn of_stored(ends: Ends, on_growth: OnGrowth) -> Lookups {
        Lookups { ends: Some(ends), on_growth: Some(on_growth), ..Lookups::default() }
    }

    pub fn forget(&mut self) {
        (self.ends, self.on_growth) = (None, None);
        self.filled.fill(OnceLock::new());
        self.times.take();
        self.by_time.take();
        self.first_lines.take();
        self.across_hours.take();
        self.covered.take();
    }

    fn grow(&self, bytes: usize) {
        self.on_growth.iter().for_each(|on_growth| on_growth(bytes));
    }
}

impl Debug for Lookups {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        out.write_str("..")
    }
}

impl PartialEq for Lookups {
    fn eq(&self, _: &Lookups) -> bool {
        true
    }
}

impl Eq for Lookups {}

impl Directory {
    /// The zones in which `selection` has a line, with their numbers. The cost follows those zones.
    #[inline]
    pub fn zones_of<'a>(&'a self, selection: &'a Selection) -> impl Iterator<Item = (usize, Zone)> + 'a {
        let (mut number, mut from) = (0, 0);
        std::iter::from_fn(move || {
            let line = selection.next_from(from)?;
            let is_before = |end: i64| end as usize <= line;
            if number + 1 < self.len() && is_before(self.line_ends.get(number)) {
                // No zone is empty, so the line is at most as many zones on as it is lines.
                let last = (self.len() - 1).min(number + line - from);
                number = self.line_ends.partition_point(number + 1..last, is_before);
            }
            let zone = (number < self.len()).then(|| self.zone(number))?;
            (number, from) = (number + 1, zone.lines.end);
            Some((number - 1, Zone { lines: zone.lines.start..from.min(selection.len()), ..zone }))
        })
    }

    /// The number of the zone that has this line.
    #[inline]
    pub(crate) fn zone_at(&self, line: usize) -> usize {
        if self.len() >= MANY_ZONES {
            return self.first_lines().before(line + 1) - 1;
        }
        self.line_ends.partition_point(0..self.len() - 1, |end| end as usize <= line)
    }

    /// The same for each of these lines.
    pub(crate) fn zones_with(&self, lines: &Selection) -> Vec<u32> {
        if self.len() < MANY_ZONES {
            return lines.ones().map(|line| self.zone_at(line) as u32).collect();
        }
        let mut zones = vec![0; lines.count()];
        self.first_lines().with_runs(lines, &mut zones, |own, zone| *own = zone as u32);
        zones
    }

    pub(crate) fn first_lines_of(&self, zones: &[u32]) -> Vec<i64> {
        self.line_ends.take_before(zones)
    }

    /// The lines and rows of each of these zones.
    #[inline]
    pub fn sizes_of(&self, zones: &[u32]) -> impl Iterator<Item = (Range<usize>, usize)> + use<> {
        let sizes = self.line_ends.take(zones).into_iter().zip(self.rows.take(zones));
        sizes.map(|(end, rows)| (end as usize - (rows as usize).div_ceil(DATA)..end as usize, rows as usize))
    }

    /// The [`Directory::time`] of each of these zones.
    #[inline]
    pub fn times_of(&self, zones: &[u32]) -> impl Iterator<Item = Option<(i64, i64)>> + use<> {
        self.minutes.take(zones).map(|minutes| minutes.map(wire::from_minutes))
    }

    /// The first line of each zone.
    #[inline]
    pub(super) fn first_lines(&self) -> &Ranked {
        self.lookups.first_lines.get_or_init(|| {
            self.lookups.grow(self.lines() * 3 / 16);
            Box::new(Ranked::new(Selection::from_words(self.marks(|_, _| Some(0)), self.lines())))
        })
    }

    /// A bit for each line. `mark` is told a zone's rows and lines, and may choose one of those lines.
    #[inline(always)]
    fn marks(&self, mark: impl Fn(u32, u32) -> Option<u32>) -> Vec<u64> {
        let mut words = vec![0; self.lines().div_ceil(64)];
        // The word that is being filled stays in a register.
        let (mut first, mut place, mut word) = (0, 0, 0u64);
        self.rows.for_each(|rows| {
            let lines = (rows as u32).div_ceil(DATA as u32);
            let marked = mark(rows as u32, lines);
            let line = first + marked.unwrap_or(lines - 1) as usize;
            let is_same_word = std::mem::replace(&mut place, line / 64) == line / 64;
            word = word & u64::from(is_same_word).wrapping_neg() | u64::from(marked.is_some()) << (line % 64);
            (words[place], first) = (word, first + lines as usize);
        });
        words
    }

    /// The lines of these zones in which `slice` has a row. If there are none, the selection may be of no lines.
    pub fn lines_of(&self, zones: &Selection, slice: Slice) -> Selection {
        if zones.is_full() {
            return self.filled(slice).clone();
        } else if zones.count() > self.len() / FEW_ZONES {
            let mut lines = self.first_lines().runs(zones);
            lines.and(self.filled(slice));
            return lines;
        }
        let (mut lines, slice) = (Selection::few(self.lines()), usize::from(slice.0));
        for (own, rows) in self.sizes_of(&zones.places()) {
            lines.set_range(own.start..own.start + rows.saturating_sub(slice).div_ceil(DATA));
        }
        lines
    }

    /// A bit for each zone: whether its [`Directory::time`] is in more than one hour of the clock.
    pub fn zones_across_hours(&self) -> &Selection {
        self.lookups.across_hours.get_or_init(|| {
            let (mut zones, mut zone) = (Selection::few(self.len()), 0);
            self.minutes.for_each(|start, end| {
                if start < end && start.div_euclid(HOUR / MINUTE) != end.div_euclid(HOUR / MINUTE) {
                    zones.set(zone);
                }
                zone += 1;
            });
            self.lookups.grow(zones.byte_len());
            Box::new(zones)
        })
    }

    /// A bit for each zone: whether its [`Directory::time`] overlaps this span.
    pub fn zones_during(&self, (lo, hi): (i64, i64)) -> Selection {
        let bits = (lo <= hi).then(|| self.minutes.overlapping(lo.div_euclid(MINUTE), hi.div_euclid(MINUTE)));
        Selection::from_words(bits.unwrap_or_default(), self.len())
    }

    /// A bit for each zone: whether this span holds all of its [`Directory::time`].
    pub fn zones_within(&self, (lo, hi): (i64, i64)) -> Selection {
        let first = lo.checked_sub(1).map_or(i64::MIN, |before| before.div_euclid(MINUTE) + 1);
        let last = hi.checked_add(1).map_or(i64::MAX, |after| after.div_euclid(MINUTE) - 1);
        Selection::from_words(self.minutes.within(first, last), self.len())
    }

    /// The lines in which `slice` has a row.
    pub fn filled(&self, slice: Slice) -> &Selection {
        self.lookups.filled[usize::from(slice.0)].get_or_init(|| {
            self.lookups.grow(self.lines() / 8);
            if slice.0 == 0 {
                return Selection::all(self.lines());
            }
            let padding = |rows, lines: u32| {
                ((lines - 1) * DATA as u32 + u32::from(slice.0) >= rows).then_some(lines - 1)
            };
            Selection::from_words(self.marks(padding).into_iter().map(|word| !word).collect(), self.lines())
        })
    }

    fn times(&self) -> Times {
        *self.lookups.times.get_or_init(|| {
            let (mut first, mut last, mut has_untimed) = (i64::MAX, i64::MIN, false);
            self.minutes.for_each(|start, end| {
                has_untimed |= end < start;
                first = first.min(if end < start { i64::MAX } else { start });
                last = last.max(if end < start { i64::MIN } else { end });
            });
            Times { hull: (first <= last).then_some((first, last)), has_untimed }
        })
    }

    /// Whether this span holds all of every zone's [`Directory::time`].
    pub fn is_within(&self, (lo, hi): (i64, i64)) -> bool {
        let Times { hull, has_untimed } = self.times();
        !has_untimed && hull.map(wire::from_minutes).is_none_or(|(first, last)| lo <= first && last <= hi)
    }

    /// Whether some of this span lies between the first and the last of all zones' times.
    pub fn spans(&self, (lo, hi): (i64, i64)) -> bool {
        self.times().hull.map(wire::from_minutes).is_some_and(|(first, last)| first <= hi && lo <= last)
    }

    /// The zones whose [`Directory::time`] overlaps this span, and a few others that come near it, in no order. Those with
    /// no row in `slice` may be left out.
    pub fn zones_near(&self, (lo, hi): (i64, i64), slice: Slice) -> [&[u32]; SHELVES] {
        let (lo, hi) = (lo.div_euclid(MINUTE), hi.div_euclid(MINUTE));
        let Some(hull) = self.times().hull.filter(|&(first, last)| first <= hi && lo <= last) else {
            return [&[]; SHELVES];
        };
        let by_time = self.lookups.by_time.get_or_init(|| {
            let by_time = ByTime::of(&self.minutes, &self.rows, hull);
            self.lookups.grow(by_time.byte_len());
            Box::new(by_time)
        });
        by_time.near(lo, hi, slice.0 == 0)
    }

    /// The lines of the hours in which the stripe has only a few rows. As a rule those are its late rows.
    pub fn strays(&self) -> Selection {
        let Some((first, last)) = self.times().hull else { return Selection::none(self.lines()) };
        // The hours of a wrong clock share the places of others.
        let places = (last.abs_diff(first) as usize / 60 + 2).min(MOST_HOURS).next_power_of_two();
        let (mut hours, mut sizes) = (Vec::with_capacity(self.len()), vec![0; places]);
        self.minutes.for_each(|start, _| {
            hours.push((start.div_euclid(HOUR / MINUTE) as usize & (places - 1)) as u16)
        });
        let mut hour = hours.iter();
        self.rows.for_each(|rows| {
            sizes[usize::from(*hour.next().unwrap_or(&0))] += (rows as usize).div_ceil(DATA)
        });

        let mut by_size = Vec::from_iter(sizes.into_iter().zip(0..));
        by_size.sort_unstable();
        let (mut is_stray, mut count) = (vec![false; places], 0);
        for (lines, hour) in by_size {
            count += lines;
            is_stray[hour] = lines <= self.lines() / STRAY_HOUR && count <= self.lines() / ALL_STRAYS;
        }
        let zones = pack::bits_where(&hours, |hour| is_stray[usize::from(hour)]);
        self.first_lines().runs(&Selection::from_words(zones, self.len()))
    }

    /// Whether it is a sealed stripe's. An open one's changes before nearly every query, so sorting its zones would not pay.
    pub fn is_lasting(&self) -> bool {
        self.lookups.on_growth.is_some()
    }

    /// Whether it is quickly known that no zone's [`Directory::bounds`] on `column` overlap `lo..=hi`.
    pub fn lacks(&self, column: ColumnId, lo: i64, hi: i64) -> bool {
        if !self.is_lasting() || self.len() < MANY_ZONES {
            return false;
        }
        let covered = self.lookups.covered.get_or_init(|| {
            let all = Box::from_iter(self.index.iter().map(|(_, bounds)| Covered::of(bounds)));
            self.lookups.grow(all.iter().flatten().map(Covered::byte_len).sum());
            all
        });
        let own = self.index.iter().zip(covered).find(|((id, _), _)| *id == column);
        own.and_then(|(_, covered)| covered.as_ref()).is_some_and(|covered| covered.lacks(lo, hi))
    }

    /// A bit for each zone: whether its [`Directory::bounds`] on `column` overlap `lo..=hi`.
    pub fn zones_overlapping(&self, column: ColumnId, lo: i64, hi: i64) -> Selection {
        let bounds = self.index.iter().find(|(id, _)| *id == column);
        Selection::from_words(bounds.map_or(Vec::new(), |(_, bounds)| bounds.overlapping(lo, hi)), self.len())
    }
}
