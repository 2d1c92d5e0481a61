//! Finding zones without visiting them all: a stripe of small appends has thousands.
//!
//! What is kept here follows from the zones alone. It is made when someone first asks, and is never stored or sent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use code::{DATA, Slice};
use pack::{Ranked, Selection};

use super::{Directory, HOUR, MINUTE, Zone};
use crate::ColumnId;
use crate::summary::hull;

/// An hour's rows are strays if they take no more than one line in so many.
const STRAY_HOUR: usize = 64;
/// All strays together take no more than one line in so many.
const ALL_STRAYS: usize = 8;
/// Among fewer zones, a line's is searched for.
pub(super) const MANY_ZONES: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Lookups {
    filled: Box<[OnceLock<Selection>; DATA]>,
    periods: OnceLock<Periods>,
    first_lines: OnceLock<Box<Ranked>>,
}

impl Lookups {
    pub fn forget(&mut self) {
        self.filled.fill(OnceLock::new());
        self.periods.take();
        self.first_lines.take();
    }
}

impl PartialEq for Lookups {
    fn eq(&self, _: &Lookups) -> bool {
        true
    }
}

impl Eq for Lookups {}

type Time = Option<(i64, i64)>;

#[derive(Clone, Debug, Default)]
struct Periods {
    /// Each with its part of `zones`.
    times: Vec<(Time, Range<u32>)>,
    zones: Vec<u32>,
}

/// The zones that begin in the same hour and end in the same hour, or those that have no time. Late rows put zones of
/// any hour anywhere in a stripe, so bounds on runs of neighbours would rule out little.
pub struct Period<'a> {
    /// Holds the times of them all.
    pub time: Time,
    pub zones: &'a [u32],
}

impl Periods {
    fn of(directory: &Directory) -> Periods {
        let mut by_hours: BTreeMap<Time, (Time, Vec<u32>)> = BTreeMap::new();
        for (number, time) in (0..).zip((0..directory.len()).map(|zone| directory.time(zone))) {
            let hours = time.map(|(lo, hi)| (lo.div_euclid(HOUR), hi.div_euclid(HOUR)));
            let (all, zones) = by_hours.entry(hours).or_default();
            *all = hull(*all, time);
            zones.push(number);
        }
        let mut periods = Periods { times: Vec::new(), zones: Vec::with_capacity(directory.len()) };
        for (time, zones) in by_hours.into_values() {
            let start = periods.zones.len() as u32;
            periods.zones.extend(zones);
            periods.times.push((time, start..periods.zones.len() as u32));
        }
        periods
    }
}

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

    /// The first line of each zone.
    #[inline]
    pub(super) fn first_lines(&self) -> &Ranked {
        self.lookups.first_lines.get_or_init(|| {
            let mut lines = Selection::none(self.lines());
            (0..self.len()).for_each(|zone| lines.set(self.lines_before(zone)));
            Box::new(Ranked::new(lines))
        })
    }

    /// The lines of these zones in which `slice` has a row. It costs the same however many they are.
    pub fn lines_of(&self, zones: &Selection, slice: Slice) -> Selection {
        let mut lines = self.first_lines().runs(zones);
        lines.and(self.filled(slice));
        lines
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
            let mut lines = Selection::none(self.lines());
            self.zones().for_each(|zone| lines.set_range(zone.lines_of(slice)));
            lines
        })
    }

    /// Every zone is in exactly one.
    pub fn periods(&self) -> impl Iterator<Item = Period<'_>> + Clone {
        let Periods { times, zones } = self.lookups.periods.get_or_init(|| Periods::of(self));
        times
            .iter()
            .map(|(time, own)| Period { time: *time, zones: &zones[own.start as usize..own.end as usize] })
    }

    /// The lines of the hours in which the stripe has only a few rows. As a rule those are its late rows.
    pub fn strays(&self) -> Selection {
        let lines_of = |&zone: &u32| self.lines_before(zone as usize)..self.lines_before(zone as usize + 1);
        let size = |period: &Period| period.zones.iter().map(|zone| lines_of(zone).len()).sum::<usize>();
        let mut periods: Vec<_> = self.periods().map(|period| (size(&period), period.zones)).collect();
        periods.sort_unstable();
        let (mut strays, mut count) = (Selection::none(self.lines()), 0);
        for (lines, zones) in periods {
            count += lines;
            if lines > strays.len() / STRAY_HOUR || count > strays.len() / ALL_STRAYS {
                break;
            }
            zones.iter().for_each(|zone| strays.set_range(lines_of(zone)));
        }
        strays
    }

    /// A bit for each zone: whether its [`Directory::bounds`] on `column` overlap `lo..=hi`.
    pub fn zones_overlapping(&self, column: ColumnId, lo: i64, hi: i64) -> Selection {
        let bounds = self.index.iter().find(|(id, _)| *id == column);
        Selection::from_words(bounds.map_or(Vec::new(), |(_, bounds)| bounds.overlapping(lo, hi)), self.len())
    }
}
