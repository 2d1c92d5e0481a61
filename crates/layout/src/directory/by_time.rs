//! A directory's zones by when they begin.
//!
//! Late rows put zones of any minute anywhere in a stripe, so bounds on runs of neighbours would rule out little. An end of a
//! window meets a dozen of a stripe's 40,000 zones, and finds them here without a look at the others.

use super::{Narrow, Spans};

/// A search goes back as far as the longest zone of a shelf, so the few long zones have shelves of their own. These are the
/// most minutes from a zone's first to its last on each but the last: for punctual appends, and for an hour.
const LENGTHS: [u64; 2] = [1, 59];
/// One more is for the zones of a single row, as most late ones are. Nine slices in ten pass over it.
const LONE: usize = LENGTHS.len() + 1;
pub const SHELVES: usize = LONE + 1;
/// There are no fewer buckets than this, unless there are fewer minutes.
const LEAST_BUCKETS: usize = 32;

/// Zones with no time are on no shelf.
#[derive(Clone, Debug)]
pub(super) struct ByTime([Shelf; SHELVES]);

/// Zones in buckets of equally many minutes.
#[derive(Clone, Debug)]
struct Shelf {
    first: i64,
    /// A bucket has two to this power of minutes.
    shift: u32,
    /// No zone ends more minutes after it begins.
    longest: u64,
    /// Where each bucket begins in `zones`, and where the last ends.
    starts: Vec<u32>,
    zones: Vec<u32>,
}

impl ByTime {
    /// All the `minutes` are from `first` to `last`.
    pub fn of(minutes: &Spans, rows: &Narrow, (first, last): (i64, i64)) -> ByTime {
        let most = minutes.len().max(LEAST_BUCKETS) as u64;
        let shift = u64::BITS - (last.abs_diff(first) / most).leading_zeros();
        let buckets = (last.abs_diff(first) >> shift) as usize + 1;
        // All shelves are sorted at once, the buckets of one after those of another, and then the zones with no time.
        let (mut keys, mut longest) = (Vec::with_capacity(minutes.len()), [0; SHELVES]);
        minutes.for_each(|start, end| {
            let (length, bucket) = (end.abs_diff(start), (start.abs_diff(first) >> shift) as usize);
            let by_length = LENGTHS.iter().filter(|&&most| length > most).count();
            let shelf = if rows.get(keys.len()) == 1 { LONE } else { by_length };
            if start <= end && length > longest[shelf] {
                longest[shelf] = length;
            }
            keys.push(if start <= end { shelf * buckets + bucket } else { SHELVES * buckets } as u32);
        });
        let mut starts = vec![0u32; SHELVES * buckets + 1];
        keys.iter().for_each(|&key| starts[key as usize] += 1);
        (1..starts.len()).for_each(|key| starts[key] += starts[key - 1]);
        let mut zones = vec![0; keys.len()];
        for (zone, &key) in keys.iter().enumerate().rev() {
            starts[key as usize] -= 1;
            zones[starts[key as usize] as usize] = zone as u32;
        }
        ByTime(std::array::from_fn(|shelf| {
            let own = &starts[shelf * buckets..=(shelf + 1) * buckets];
            let zones = zones[own[0] as usize..own[buckets] as usize].to_vec();
            let starts =
                if zones.is_empty() { Vec::new() } else { own.iter().map(|at| at - own[0]).collect() };
            Shelf { first, shift, longest: longest[shelf], starts, zones }
        }))
    }

    /// All zones that have one of these minutes, and some that come near them. Those of a single row only `with_lone`.
    pub fn near(&self, lo: i64, hi: i64, with_lone: bool) -> [&[u32]; SHELVES] {
        std::array::from_fn(|shelf| if shelf != LONE || with_lone { self.0[shelf].near(lo, hi) } else { &[] })
    }

    pub fn byte_len(&self) -> usize {
        self.0.iter().map(|shelf| size_of::<Shelf>() + 4 * (shelf.starts.len() + shelf.zones.len())).sum()
    }
}

impl Shelf {
    fn near(&self, lo: i64, hi: i64) -> &[u32] {
        if self.zones.is_empty() || hi < self.first.max(lo) {
            return &[];
        }
        let bucket = |minute: i64| minute.max(self.first).abs_diff(self.first) >> self.shift;
        let start = |bucket: u64| self.starts[bucket.min(self.starts.len() as u64 - 1) as usize] as usize;
        &self.zones
            [start(bucket(lo.saturating_sub_unsigned(self.longest)))..start(bucket(hi).saturating_add(1))]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::summary::hull;

    proptest! {
        #[test]
        fn no_zone_of_a_span_is_missed_or_given_twice(
            zones in prop::collection::vec(prop::option::weighted(0.9, (-300..300i64, 0..7i64)), 0..200),
            scale in prop::sample::select(vec![1, 7, 1 << 40, i64::MAX / 400]),
            (lo, length) in (-320..320i64, -1..20i64),
        ) {
            let span = |(start, length): (i64, i64)| (start * scale, (start + length.pow(3) / 3) * scale);
            let zones = Vec::from_iter(zones.into_iter().map(|zone| zone.map(span)));
            let rows = Narrow::from_iter((0..zones.len() as i64).map(|zone| 1 + zone % 3));
            let by_time = ByTime::of(&Spans::of(zones.iter().copied()), &rows, zones.iter().copied().fold(None, hull).unwrap_or_default());
            let (lo, hi) = (lo * scale, (lo + length) * scale);
            let near = by_time.near(lo, hi, true).concat();
            let of_more_rows = Vec::from_iter(near.iter().copied().filter(|zone| zone % 3 > 0));
            prop_assert_eq!(by_time.near(lo, hi, false).concat(), of_more_rows);
            for (number, zone) in (0..).zip(&zones) {
                let meets = zone.is_some_and(|(start, end)| start.max(lo) <= end.min(hi));
                let times = near.iter().filter(|&&found| found == number).count();
                prop_assert!(usize::from(meets) <= times && times <= usize::from(zone.is_some()));
            }
        }
    }
}
