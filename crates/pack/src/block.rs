//! A block of up to 1,024 values, and the scans of one.
//!
//! A value is `(base + offset) * step`. Values outside the block's frame are *exceptions*: they have offset 0, and
//! are listed after the block with their places. Every scan does the frame in bulk, then corrects the exceptions.
//! Arithmetic wraps, and places are bounded where they are used, so that forged bytes cannot cause a panic.

use std::ops::Range;

use crate::Malformed;
use crate::frame::{Frame, PLACE_BITS};
use crate::plane::Plane;
use crate::selection::{count_ones, ones};
use crate::varint::{self, Cursor};

pub const BLOCK: usize = 1024;
pub const BLOCK_WORDS: usize = BLOCK / 64;

/// Up to this many values are cheaper to fetch one by one than to unpack in bulk.
const FEW: usize = 24;

/// Numbers in one frame: the low 32 bits of their offsets, then the rest.
#[derive(Clone, Copy)]
struct Framed<'a> {
    frame: Frame,
    low: Plane<'a>,
    high: Plane<'a>,
}

impl<'a> Framed<'a> {
    fn write(values: &[i64], frame: Frame, out: &mut Vec<u8>) {
        varint::put(out, varint::zigzag(frame.base));
        out.push(frame.width);
        for (shift, width) in [(0, frame.width.min(32)), (32, frame.width.saturating_sub(32))] {
            if width > 0 {
                let part = |&value: &i64| (value.wrapping_sub(frame.base) as u64 >> shift) as u32;
                Plane::write(&values.iter().map(part).collect::<Vec<_>>(), width, out);
            }
        }
    }

    fn read(cursor: &mut Cursor<'a>, len: usize) -> Result<Self, Malformed> {
        let frame = Frame { base: cursor.signed()?, width: cursor.at_most(64)? as u8 };
        let low = Plane::read(cursor, len, frame.width.min(32))?;
        let high = Plane::read(cursor, len, frame.width.saturating_sub(32))?;
        Ok(Framed { frame, low, high })
    }

    #[inline]
    fn offset(&self, index: usize) -> u64 {
        join(self.low.get(index), self.high.get(index))
    }

    #[inline]
    fn get(&self, index: usize) -> i64 {
        self.frame.base.wrapping_add_unsigned(self.offset(index))
    }

    /// Calls `scan` with the low halves of the offsets in `range`, and the high halves if there are any.
    #[inline]
    fn unpacked<T>(&self, range: Range<usize>, scan: impl FnOnce(&[u32], Option<&[u32]>) -> T) -> T {
        let mut low = [0; BLOCK];
        self.low.unpack(range.clone(), &mut low);
        if self.frame.width <= 32 {
            return scan(&low[range], None);
        }
        let mut high = [0; BLOCK];
        self.high.unpack(range.clone(), &mut high);
        scan(&low[range.clone()], Some(&high[range]))
    }
}

#[inline]
fn join(low: u32, high: u32) -> u64 {
    u64::from(low) | u64::from(high) << 32
}

pub struct Block<'a> {
    len: usize,
    step: u32,
    body: Framed<'a>,
    exceptions: usize,
    places: Plane<'a>,
    outliers: Framed<'a>,
}

impl<'a> Block<'a> {
    /// Appends a block of values that are already divided by their step.
    pub fn write(values: &[i64], frame: Frame, out: &mut Vec<u8>) {
        if values.iter().fold(true, |all, &value| all & frame.holds(value)) {
            Framed::write(values, frame, out);
            return varint::put(out, 0);
        }
        let (mut body, mut places, mut outliers) = (values.to_vec(), Vec::new(), Vec::new());
        for (place, value) in (0..).zip(&mut body).filter(|(_, value)| !frame.holds(**value)) {
            places.push(place);
            outliers.push(std::mem::replace(value, frame.base));
        }
        Framed::write(&body, frame, out);
        varint::put(out, places.len() as u64);
        Plane::write(&places, PLACE_BITS, out);
        Framed::write(&outliers, Frame::covering(&outliers), out);
    }

    #[inline]
    pub fn read(cursor: &mut Cursor<'a>, len: usize, step: u32) -> Result<Self, Malformed> {
        let body = Framed::read(cursor, len)?;
        let exceptions = cursor.at_most(len)?;
        let places = Plane::read(cursor, exceptions, PLACE_BITS)?;
        let outliers = if exceptions == 0 { body } else { Framed::read(cursor, exceptions)? };
        Ok(Block { len, step, body, exceptions, places, outliers })
    }

    /// The exceptions whose places are in `range`, as (place, index among the outliers).
    fn exceptions(&self, range: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        let (mut first, mut after) = (0, if range.start == 0 { 0 } else { self.exceptions });
        while first < after {
            let middle = (first + after) / 2;
            if (self.places.get(middle) as usize) < range.start {
                first = middle + 1;
            } else {
                after = middle;
            }
        }
        (first..self.exceptions)
            .map(|index| (self.places.get(index) as usize, index))
            .take_while(move |(place, _)| range.contains(place))
    }

    #[inline]
    fn scaled(&self, value: i64) -> i64 {
        value.wrapping_mul(self.step.into())
    }

    pub fn decode(&self, range: Range<usize>, out: &mut Vec<i64>) {
        let start = out.len();
        let (base, step) = (self.scaled(self.body.frame.base), u64::from(self.step));
        let value = |offset: u64| base.wrapping_add_unsigned(offset.wrapping_mul(step));
        if self.body.frame.width == 0 {
            out.resize(start + range.len(), base);
        } else if range.len() <= FEW {
            out.extend(range.clone().map(|index| value(self.body.offset(index))));
        } else {
            self.body.unpacked(range.clone(), |low, high| match high {
                None => out.extend(low.iter().map(|&low| value(low.into()))),
                Some(high) => out.extend(low.iter().zip(high).map(|(&low, &high)| value(join(low, high)))),
            });
        }
        for (place, index) in self.exceptions(range.clone()) {
            out[start + place - range.start] = self.scaled(self.outliers.get(index));
        }
    }

    /// Appends the values whose bits are set in `words`.
    pub fn select(&self, words: &[u64], out: &mut Vec<i64>) {
        let count = count_ones(words);
        if count == self.len {
            return self.decode(0..self.len, out);
        }
        let start = out.len();
        let (base, step) = (self.scaled(self.body.frame.base), u64::from(self.step));
        let value = |offset: u64| base.wrapping_add_unsigned(offset.wrapping_mul(step));
        out.resize(start + count, base);
        let out = &mut out[start..];
        if self.body.frame.width > 0 && count <= FEW {
            gather(words, out, |index| value(self.body.offset(index)));
        } else if self.body.frame.width > 0 {
            self.body.unpacked(0..self.len, |low, high| match high {
                None => gather(words, out, |index| value(low[index].into())),
                Some(high) => gather(words, out, |index| value(join(low[index], high[index]))),
            });
        }
        if self.exceptions == 0 {
            return;
        }
        let mut before = [0; BLOCK_WORDS + 1];
        for (index, word) in words.iter().enumerate() {
            before[index + 1] = before[index] + word.count_ones() as usize;
        }
        for (place, index) in self.exceptions(0..words.len() * 64) {
            let (word, bit) = (words[place / 64], 1 << (place % 64));
            if word & bit != 0 {
                let rank = before[place / 64] + (word & (bit - 1)).count_ones() as usize;
                out[rank] = self.scaled(self.outliers.get(index));
            }
        }
    }

    pub fn sum(&self, range: Range<usize>) -> i128 {
        let total = |plane: &[u32]| i128::from(plane.iter().map(|&half| u64::from(half)).sum::<u64>());
        let offsets = if self.body.frame.width == 0 {
            0
        } else if range.len() <= FEW {
            range.clone().map(|index| i128::from(self.body.offset(index))).sum()
        } else {
            self.body.unpacked(range.clone(), |low, high| total(low) + (high.map_or(0, total) << 32))
        };
        let base = i128::from(self.body.frame.base);
        let excess = |(_, index)| i128::from(self.outliers.get(index)) - base;
        let outliers: i128 = self.exceptions(range.clone()).map(excess).sum();
        (base * range.len() as i128 + offsets + outliers).wrapping_mul(self.step.into())
    }

    /// Clears the bits of values outside `lo..=hi`, which are already divided by the step.
    pub fn retain_between(&self, lo: i64, hi: i64, words: &mut [u64]) {
        let mut keep = self.frame_between(lo, hi, words);
        for (place, index) in self.exceptions(0..self.len) {
            let inside = (lo..=hi).contains(&self.outliers.get(index));
            keep[place / 64] = keep[place / 64] & !(1 << (place % 64)) | u64::from(inside) << (place % 64);
        }
        words.iter_mut().zip(keep).for_each(|(word, keep)| *word &= keep);
    }

    fn frame_between(&self, lo: i64, hi: i64, wanted: &[u64]) -> [u64; BLOCK_WORDS] {
        let frame = self.body.frame;
        let first = (i128::from(lo) - i128::from(frame.base)).max(0);
        let last = (i128::from(hi) - i128::from(frame.base)).min(frame.max_offset().into());
        let mut keep = [0; BLOCK_WORDS];
        if first > last {
            return keep;
        }
        let (first, span) = (first as u64, (last - first) as u64);
        if span == frame.max_offset() {
            return [u64::MAX; BLOCK_WORDS];
        }
        let inside = |offset: u64| offset.wrapping_sub(first) <= span;
        if count_ones(wanted) <= FEW {
            ones(wanted).for_each(|at| keep[at / 64] |= u64::from(inside(self.body.offset(at))) << (at % 64));
            return keep;
        }
        // A byte for each value, then eight bytes to eight bits by one multiplication: both loops vectorise.
        let mut flags = [0u8; BLOCK];
        self.body.unpacked(0..self.len, |low, high| match high {
            None => flags.iter_mut().zip(low).for_each(|(flag, low)| {
                *flag = u8::from(low.wrapping_sub(first as u32) <= span as u32);
            }),
            Some(high) => flags.iter_mut().zip(low.iter().zip(high)).for_each(|(flag, (&low, &high))| {
                *flag = u8::from(inside(join(low, high)));
            }),
        });
        let bits =
            |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
        for (keep, flags) in keep.iter_mut().zip(flags.as_chunks::<8>().0.as_chunks::<8>().0) {
            *keep = u64::from_le_bytes(flags.map(bits));
        }
        keep
    }
}

/// Fills `out`, which has room for exactly the set bits of `words`.
#[inline]
fn gather(words: &[u64], mut out: &mut [i64], value: impl Fn(usize) -> i64) {
    for (index, &word) in words.iter().enumerate() {
        let places = out.split_off_mut(..word.count_ones() as usize).expect("the bits were counted");
        if word == u64::MAX {
            places.iter_mut().enumerate().for_each(|(bit, place)| *place = value(index * 64 + bit));
            continue;
        }
        let mut rest = word;
        for place in places {
            *place = value(index * 64 + rest.trailing_zeros() as usize);
            rest &= rest - 1;
        }
    }
}
