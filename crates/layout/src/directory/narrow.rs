//! Integers in as few bytes each as their distance from the first one needs.
//!
//! A peer keeps a million zones in memory once it has some hours of small appends, and any one must be found at once.
//! Within a stripe their times, snapshots and lines are close together, and some of their fields never change.

use std::ops::Range;

use super::lazy::ByteLen;

/// So many values at a time are 64 bits wide on their way, and stay in the nearest cache.
pub(super) const AT_ONCE: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(crate) struct Narrow {
    pub(super) first: i64,
    /// From `first`, wrapping.
    pub(super) offsets: Offsets,
}

#[derive(Clone, Debug)]
pub(super) enum Offsets {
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
pub(super) struct Nothing;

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

pub(super) use at_any_width;

impl Offsets {
    /// In bytes.
    fn width(&self) -> usize {
        fn of<T>(_: &[T]) -> usize {
            size_of::<T>()
        }
        at_any_width!(self, |offsets| of(offsets))
    }

    fn widen(&mut self) {
        *self = match std::mem::take(self) {
            Offsets::Zero(offsets) => Offsets::One(vec![0; offsets.len()]),
            Offsets::One(offsets) => Offsets::Two(widened(offsets)),
            Offsets::Two(offsets) => Offsets::Four(widened(offsets)),
            Offsets::Four(offsets) => Offsets::Eight(widened(offsets)),
            Offsets::Eight(_) => unreachable!("any offset fits a word"),
        };
    }
}

#[inline]
pub(super) fn plus(first: i64, offset: impl Into<i64>) -> i64 {
    first.wrapping_add(offset.into())
}

fn widened<T, U: From<T>>(offsets: Vec<T>) -> Vec<U> {
    offsets.into_iter().map(U::from).collect()
}

fn try_push<T: TryFrom<i64>>(offsets: &mut Vec<T>, offset: i64) -> bool {
    T::try_from(offset).map(|offset| offsets.push(offset)).is_ok()
}

/// The offsets must fit.
fn narrowed<T: Offset>(offsets: &mut Vec<T>, first: i64, values: &[i64], room: usize) {
    offsets.reserve_exact(room.saturating_sub(offsets.len()));
    offsets.extend(values.iter().map(|value| T::low_bits(value.wrapping_sub(first))));
}

trait Offset {
    fn low_bits(offset: i64) -> Self;
}

impl Offset for Nothing {
    fn low_bits(_: i64) -> Nothing {
        Nothing
    }
}

macro_rules! offsets {
    ($($width:ty),*) => {$(
        impl Offset for $width {
            #[inline(always)]
            fn low_bits(offset: i64) -> $width {
                offset as $width
            }
        }
    )*};
}

offsets!(i8, i16, i32, i64);

impl ByteLen for Narrow {
    fn byte_len(&self) -> usize {
        size_of::<Self>() + at_any_width!(&self.offsets, |offsets| size_of_val(&offsets[..]))
    }
}

impl Narrow {
    /// `fill` puts the values of some places into an empty vector.
    pub fn by_parts(len: usize, mut fill: impl FnMut(Range<usize>, &mut Vec<i64>)) -> Narrow {
        let (mut narrow, mut values) = (Narrow::default(), Vec::new());
        for start in (0..len).step_by(AT_ONCE) {
            values.clear();
            fill(start..len.min(start + AT_ONCE), &mut values);
            narrow.push_all(&values, len);
        }
        narrow
    }

    /// It makes room for so many values in all.
    pub fn push_all(&mut self, values: &[i64], room: usize) {
        if let (0, Some(&first)) = (self.len(), values.first()) {
            self.first = first;
        }
        // The sign goes to the lowest bit, so the highest that is set in any tells the width.
        let offsets = values.iter().map(|value| value.wrapping_sub(self.first));
        let bits = offsets.fold(0, |bits, offset| bits | (offset << 1) ^ (offset >> 63)) as u64;
        let bytes = (u64::BITS - bits.leading_zeros()).div_ceil(8) as usize;
        while self.offsets.width() < bytes {
            self.offsets.widen();
        }
        at_any_width!(&mut self.offsets, |offsets| narrowed(offsets, self.first, values, room));
    }

    /// As in [`Narrow::iter`], for less.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(i64)) {
        at_any_width!(&self.offsets, |offsets| offsets.iter().for_each(|&it| visit(plus(self.first, it))));
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        at_any_width!(&self.offsets, |offsets| offsets.len())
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

    /// Like [`Narrow::before`], for each of these places.
    pub fn take_before(&self, places: &[u32]) -> Vec<i64> {
        at_any_width!(&self.offsets, |offsets| places
            .iter()
            .map(|&place| offsets.get((place as usize).wrapping_sub(1)).map_or(0, |&it| plus(self.first, it)))
            .collect())
    }

    /// Whether a few such offsets add up within 32 bits, and their values within 64.
    pub(super) fn is_short(&self) -> bool {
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
            self.offsets.widen();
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
                let at_once = Narrow::by_parts(values.len(), |part, out| out.extend(&values[part]));
                assert_eq!((&at_once, at_once.byte_len()), (&narrow, narrow.byte_len()));
            }
            assert_eq!(narrow.prefix(3), values[..3].iter().copied().collect());
        }
    }
}
