//! The values of an index column that some zone's bounds cover.
//!
//! A query about one switch goes to every cell, and all but one lack it. They learn that here, without a look at each zone.

use pack::Selection;

use super::Spans;

/// With bounds further apart, the bits would take too much memory.
const MOST_VALUES: u64 = 1 << 16;

#[derive(Clone)]
pub(super) struct Covered {
    first: i64,
    /// A bit for each value from the first on.
    values: Selection,
}

impl Covered {
    pub fn of(bounds: &Spans) -> Option<Covered> {
        let (mut first, mut last) = (i64::MAX, i64::MIN);
        bounds.for_each(|start, end| {
            if start <= end {
                (first, last) = (first.min(start), last.max(end));
            }
        });
        (last.abs_diff(first) < MOST_VALUES).then(|| {
            let place = |value: i64| value.abs_diff(first) as usize;
            let mut values = Selection::none(place(last) + 1);
            bounds.for_each(|start, end| {
                if start <= end {
                    values.set_range(place(start)..place(end) + 1);
                }
            });
            Covered { first, values }
        })
    }

    pub fn lacks(&self, lo: i64, hi: i64) -> bool {
        let from = lo.max(self.first).abs_diff(self.first);
        let next = (from < self.values.len() as u64).then(|| self.values.next_from(from as usize)).flatten();
        next.is_none_or(|next| self.first + next as i64 > hi)
    }

    pub fn byte_len(&self) -> usize {
        size_of::<Covered>() + size_of_val(self.values.words())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_lacks_just_what_no_zone_overlaps(
            zones in prop::collection::vec(prop::option::weighted(0.9, (0..300i64, 0..4i64)), 0..60),
            base in prop::sample::select(vec![-150, i64::MIN, i64::MAX - 303]),
            (lo, length) in (-20..320i64, 0..9i64),
            far in prop::sample::select(vec![(0, 0), (0, 0), (i64::MAX, 0), (0, i64::MAX)]),
        ) {
            let zones = Vec::from_iter(zones.into_iter().map(|it| it.map(|(at, more)| (base + at, base + at + more))));
            let (lo, hi) = (base.saturating_add(lo).saturating_sub(far.0), base.saturating_add(lo + length).saturating_add(far.1));
            let meets = zones.iter().flatten().any(|&(start, end)| start <= hi && lo <= end);
            let lacks = Covered::of(&Spans::of(zones.iter().copied())).map(|it| it.lacks(lo, hi));
            prop_assert_eq!(lacks, zones.iter().any(Option::is_some).then_some(!meets));
        }
    }

    #[test]
    fn bounds_that_are_far_apart_get_no_bits() {
        for bounds in [(0, 1 << 16), (i64::MIN, i64::MAX)] {
            assert!(Covered::of(&Spans::of([Some(bounds)].into_iter())).is_none());
        }
    }
}
