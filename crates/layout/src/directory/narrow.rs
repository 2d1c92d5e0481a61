//! Integers in as few bytes each as their distance from the first one needs.
//!
//! A peer keeps a million zones in memory once it has some hours of small appends, and any one must be found at once.
//! Within a stripe their times, snapshots and lines are close together, and some of their fields never change.

use std::ops::Range;

#[derive(Clone, Debug, Default)]
pub(crate) struct Narrow {
    first: i64,
    /// From `first`, wrapping.
    offsets: Offsets,
}

#[derive(Clone, Debug)]
enum Offsets {
    Zero(Vec<Nothing>),
    One(Vec<i8>),
    Two(Vec<i16>),
    Four(Vec<i32>),
    Eight(Vec<i64>),
}

impl Default for Offsets {
    fn default() -> Offsets {
        Offsets::Zero(Vec::new())
    }
}

/// An offset of zero, which takes no memory.
#[derive(Clone, Copy, Debug)]
struct Nothing;

impl From<Nothing> for i64 {
    #[inline]
    fn from(_: Nothing) -> i64 {
        0
    }
}

impl TryFrom<i64> for Nothing {
    type Error = ();

    fn try_from(offset: i64) -> Result<Nothing, ()> {
        if offset == 0 { Ok(Nothing) } else { Err(()) }
    }
}

macro_rules! at_any_width {
    ($of:expr, |$offsets:ident| $body:expr) => {
        match $of {
            Offsets::Zero($offsets) => $body,
            Offsets::One($offsets) => $body,
            Offsets::Two($offsets) => $body,
            Offsets::Four($offsets) => $body,
            Offsets::Eight($offsets) => $body,
        }
    };
}

#[inline]
fn plus(first: i64, offset: impl Into<i64>) -> i64 {
    first.wrapping_add(offset.into())
}

fn widened<T, U: From<T>>(offsets: Vec<T>) -> Vec<U> {
    offsets.into_iter().map(U::from).collect()
}

fn try_push<T: TryFrom<i64>>(offsets: &mut Vec<T>, offset: i64) -> bool {
    T::try_from(offset).map(|offset| offsets.push(offset)).is_ok()
}

impl Narrow {
    #[inline(always)]
    pub fn len(&self) -> usize {
        at_any_width!(&self.offsets, |offsets| offsets.len())
    }

    pub fn byte_len(&self) -> usize {
        size_of::<Self>() + at_any_width!(&self.offsets, |offsets| size_of_val(&offsets[..]))
    }

    #[inline(always)]
    pub fn get(&self, place: usize) -> i64 {
        at_any_width!(&self.offsets, |offsets| plus(self.first, offsets[place]))
    }

    /// The value before `place`, or 0 before the first.
    #[inline]
    pub fn before(&self, place: usize) -> i64 {
        place.checked_sub(1).map_or(0, |place| self.get(place))
    }

    pub fn iter(&self) -> impl Iterator<Item = i64> {
        (0..self.len()).map(|place| self.get(place))
    }

    /// The values at these places.
    pub fn take(&self, places: &[u32]) -> Vec<i64> {
        at_any_width!(&self.offsets, |offsets| places
            .iter()
            .map(|&place| plus(self.first, offsets[place as usize]))
            .collect())
    }

    /// Whether a few such offsets add up within 32 bits, and their values within 64.
    fn is_short(&self) -> bool {
        !matches!(self.offsets, Offsets::Four(_) | Offsets::Eight(_)) && self.first.unsigned_abs() < 1 << 60
    }

    pub fn to_vec(&self, places: Range<usize>) -> Vec<i64> {
        at_any_width!(&self.offsets, |offsets| offsets[places]
            .iter()
            .map(|&offset| plus(self.first, offset))
            .collect())
    }

    /// The first of `places` whose value is not `early`, or their end. The early ones must all come first.
    #[inline]
    pub fn partition_point(&self, places: Range<usize>, early: impl Fn(i64) -> bool) -> usize {
        let start = places.start;
        start
            + at_any_width!(&self.offsets, |offsets| offsets[places]
                .partition_point(|&offset| early(plus(self.first, offset))))
    }

    pub fn push(&mut self, value: i64) {
        if self.len() == 0 {
            self.first = value;
        }
        while !at_any_width!(&mut self.offsets, |offsets| try_push(offsets, value.wrapping_sub(self.first))) {
            self.offsets = match std::mem::take(&mut self.offsets) {
                Offsets::Zero(offsets) => Offsets::One(vec![0; offsets.len()]),
                Offsets::One(offsets) => Offsets::Two(widened(offsets)),
                Offsets::Two(offsets) => Offsets::Four(widened(offsets)),
                Offsets::Four(offsets) => Offsets::Eight(widened(offsets)),
                Offsets::Eight(_) => unreachable!("any offset fits a word"),
            };
        }
    }

    pub fn prefix(&self, len: usize) -> Narrow {
        let mut prefix = self.clone();
        at_any_width!(&mut prefix.offsets, |offsets| offsets.truncate(len));
        prefix
    }
}

impl Extend<i64> for Narrow {
    fn extend<I: IntoIterator<Item = i64>>(&mut self, values: I) {
        values.into_iter().for_each(|value| self.push(value));
    }
}

impl FromIterator<i64> for Narrow {
    fn from_iter<I: IntoIterator<Item = i64>>(values: I) -> Narrow {
        const NOT_WORTH_SHRINKING: usize = 64;
        let mut narrow = Narrow::default();
        narrow.extend(values);
        at_any_width!(&mut narrow.offsets, |offsets| offsets.shrink_to(NOT_WORTH_SHRINKING));
        narrow
    }
}

impl PartialEq for Narrow {
    fn eq(&self, other: &Narrow) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Narrow {}

/// A range of integers, ends included, or none, for each zone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Spans {
    starts: Narrow,
    /// From the start to the end, wrapping.
    widths: Narrow,
}

/// Stands for no range.
pub(super) const EMPTY: (i64, i64) = (0, -1);

impl Spans {
    pub fn byte_len(&self) -> usize {
        self.starts.byte_len() + self.widths.byte_len()
    }

    #[inline(always)]
    pub fn get(&self, zone: usize) -> Option<(i64, i64)> {
        let start = self.starts.get(zone);
        Some((start, start.wrapping_add(self.widths.get(zone)))).filter(|(start, end)| start <= end)
    }

    pub fn iter(&self) -> impl Iterator<Item = Option<(i64, i64)>> {
        (0..self.starts.len()).map(|zone| self.get(zone))
    }

    /// Where the ranges of these zones start.
    pub fn starts(&self, zones: Range<usize>) -> Vec<Option<i64>> {
        let spans = self.starts.to_vec(zones.clone()).into_iter().zip(self.widths.to_vec(zones));
        spans.map(|(start, width)| (start <= start.wrapping_add(width)).then_some(start)).collect()
    }

    /// The same for zones that are listed.
    #[inline]
    pub fn starts_at(&self, zones: &[u32]) -> impl Iterator<Item = Option<i64>> + use<> {
        let spans = self.starts.take(zones).into_iter().zip(self.widths.take(zones));
        spans.map(|(start, width)| (start <= start.wrapping_add(width)).then_some(start))
    }

    /// A bit for each zone: whether its range overlaps `lo..=hi`.
    pub fn overlapping(&self, lo: i64, hi: i64) -> Vec<u64> {
        if lo <= hi { self.having((i64::MIN, hi), (lo, i64::MAX)) } else { Vec::new() }
    }

    /// A bit for each zone: whether it has a range, and that is within `lo..=hi`.
    pub fn within(&self, lo: i64, hi: i64) -> Vec<u64> {
        self.having((lo, i64::MAX), (i64::MIN, hi))
    }

    /// A bit for each zone whose range has one of these starts, and one of these ends.
    fn having(&self, starts: (i64, i64), ends: (i64, i64)) -> Vec<u64> {
        if !self.starts.is_short() || !self.widths.is_short() {
            let (all, holds) =
                (0..self.starts.len(), |(lo, hi): (i64, i64), value| (lo <= value) & (value <= hi));
            let spans =
                Vec::from_iter(self.starts.to_vec(all.clone()).into_iter().zip(self.widths.to_vec(all)));
            return pack::bits_where(&spans, |(start, width)| {
                let end = start.wrapping_add(width);
                holds(starts, start) & holds(ends, end) & (start <= end)
            });
        }
        // Beyond every sum of two short offsets.
        const FAR: i64 = 1 << 20;
        let offset = |value: i64, first: i64| value.saturating_sub(first).clamp(-FAR, FAR) as i32;
        let offsets = |(lo, hi), first| (offset(lo, first), offset(hi, first));
        let (starts, ends) =
            (offsets(starts, self.starts.first), offsets(ends, self.starts.first + self.widths.first));
        let no_width = offset(0, self.widths.first);
        // Negative just if some bound is missed. Comparisons would not vectorise.
        let margin = move |start: i32, width: i32| {
            let end = start + width;
            (start - starts.0) | (starts.1 - start) | (end - ends.0) | (ends.1 - end) | (width - no_width)
        };
        let margins: Vec<i32> = at_any_width!(&self.starts.offsets, |starts| {
            at_any_width!(&self.widths.offsets, |widths| {
                let spans = starts.iter().zip(widths);
                spans
                    .map(move |(&start, &width)| margin(plus(0, start) as i32, plus(0, width) as i32))
                    .collect()
            })
        });
        pack::bits_where(&margins, |margin| margin >= 0)
    }

    pub fn push(&mut self, range: Option<(i64, i64)>) {
        let (start, end) = range.unwrap_or(EMPTY);
        self.starts.push(start);
        self.widths.push(end.wrapping_sub(start));
    }

    pub fn append(&mut self, other: &Spans) {
        self.starts.extend(other.starts.iter());
        self.widths.extend(other.widths.iter());
    }

    pub fn prefix(&self, zones: usize) -> Spans {
        Spans { starts: self.starts.prefix(zones), widths: self.widths.prefix(zones) }
    }

    pub fn of(ranges: impl Iterator<Item = Option<(i64, i64)>> + Clone) -> Spans {
        let ranges = ranges.map(|range| range.unwrap_or(EMPTY));
        let widths = ranges.clone().map(|(start, end)| end.wrapping_sub(start)).collect();
        Spans { starts: ranges.map(|(start, _)| start).collect(), widths }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_widens_only_as_far_as_it_must_and_loses_nothing() {
        for first in [0, -5, i64::MAX, i64::MIN] {
            let (mut values, mut narrow) = (Vec::new(), Narrow::default());
            let offsets =
                [(0, 0), (0, 0), (-128, 1), (127, 1), (128, 2), (-32769, 4), (1 << 31, 8), (i64::MIN, 8)];
            for (offset, bytes) in offsets {
                values.push(first.wrapping_add(offset));
                narrow.push(first.wrapping_add(offset));
                assert_eq!(narrow.iter().collect::<Vec<_>>(), values);
                assert_eq!(narrow.byte_len() - size_of::<Narrow>(), bytes * values.len());
            }
            assert_eq!(narrow.prefix(3), values[..3].iter().copied().collect());
        }
    }

    #[test]
    fn spans_are_judged_alike_at_every_width() {
        for (first, step) in
            [(0, 1), (-70, 300), (29_000_000, 1), (5, 1 << 20), (i64::MAX - 200, 1), (i64::MIN, 1)]
        {
            let range = |zone: i64| {
                (first != 0 || zone % 9 > 0).then(|| (first + zone * step, first + (zone + zone % 5) * step))
            };
            let spans = Spans::of((0..100).map(range));
            let bounds = [i64::MIN, first, first + 30 * step, first + 77 * step, i64::MAX];
            for (lo, hi) in bounds.into_iter().flat_map(|lo| bounds.map(|hi| (lo, hi))) {
                let zones = |bits: Vec<u64>| Vec::from_iter(pack::places(&bits).into_iter().map(i64::from));
                let those = |test: &dyn Fn((i64, i64)) -> bool| {
                    Vec::from_iter((0..100).filter(|&zone| range(zone).is_some_and(test)))
                };
                assert_eq!(
                    zones(spans.overlapping(lo, hi)),
                    those(&|(start, end)| start.max(lo) <= end.min(hi))
                );
                assert_eq!(zones(spans.within(lo, hi)), those(&|(start, end)| lo <= start && end <= hi));
            }
        }
    }

    #[test]
    fn spans_tell_no_range_from_the_widest() {
        let ranges = [Some((3, 9)), None, Some((i64::MIN, i64::MAX)), Some((-1, -1)), Some((10, i64::MAX))];
        let spans = Spans::of(ranges.into_iter());
        assert!(spans.iter().eq(ranges));
        assert_eq!([spans.overlapping(-1, 3), spans.overlapping(10, 10)], [[0b01101], [0b10100]]);
    }
}
