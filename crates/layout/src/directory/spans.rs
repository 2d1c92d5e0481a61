//! The bounds of a directory's zones, in time or on an index column.

use std::ops::Range;

use super::lazy::ByteLen;
use super::narrow::{AT_ONCE, Narrow, Offsets, at_any_width, plus};

/// A range of integers, ends included, or none, for each zone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Spans {
    starts: Narrow,
    /// From the start to the end, wrapping.
    widths: Narrow,
}

/// Stands for no range.
pub(super) const EMPTY: (i64, i64) = (0, -1);

impl ByteLen for Spans {
    fn byte_len(&self) -> usize {
        self.starts.byte_len() + self.widths.byte_len()
    }
}

impl Spans {
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    /// Shows each zone's start and end. A zone with no range ends before it starts.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(i64, i64)) {
        for first in (0..self.len()).step_by(AT_ONCE) {
            let part = first..self.len().min(first + AT_ONCE);
            let (starts, widths) = (self.starts.to_vec(part.clone()), self.widths.to_vec(part));
            starts.into_iter().zip(widths).for_each(|(start, width)| visit(start, start.wrapping_add(width)));
        }
    }

    /// See [`Narrow::push_all`].
    pub fn push_all(&mut self, starts: &[i64], widths: &[i64], room: usize) {
        self.starts.push_all(starts, room);
        self.widths.push_all(widths, room);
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

    /// The ranges of these zones. All are fetched first, so that the misses of the processor's caches overlap.
    #[inline]
    pub fn take(&self, zones: &[u32]) -> impl Iterator<Item = Option<(i64, i64)>> + use<> {
        let spans = self.starts.take(zones).into_iter().zip(self.widths.take(zones));
        spans.map(|(start, width)| {
            Some((start, start.wrapping_add(width))).filter(|(start, end)| start <= end)
        })
    }

    /// Where each zone's range starts, or 0 if it has none.
    pub fn raw_starts(&self) -> &Narrow {
        &self.starts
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
        at_any_width!(&self.starts.offsets, |starts| {
            at_any_width!(&self.widths.offsets, |widths| {
                let word = |(starts, widths): (&[_], &[_])| {
                    let mut margins = [-1; 64];
                    for ((own, &start), &width) in margins.iter_mut().zip(starts).zip(widths) {
                        *own = margin(plus(0, start) as i32, plus(0, width) as i32);
                    }
                    pack::word_where(&margins, |margin| margin >= 0)
                };
                starts.chunks(64).zip(widths.chunks(64)).map(word).collect()
            })
        })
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
