//! The two parts of a block: numbers in a frame, and *marks*, which are a few values with their places.

use std::ops::Range;

use crate::Malformed;
use crate::block::BLOCK;
use crate::frame::Frame;
use crate::plane::{CHUNK, Plane};
use crate::varint::{self, Cursor};

pub const PLACE_BITS: u8 = BLOCK.ilog2() as u8;
/// Fewer than a chunk, so that each is found by one load.
pub const MOST_MARKS: usize = CHUNK - 1;

/// Numbers in one frame: the low 32 bits of their offsets, then the rest.
#[derive(Clone, Copy, Default)]
pub struct Framed<'a> {
    pub frame: Frame,
    low: Plane<'a>,
    high: Plane<'a>,
}

impl<'a> Framed<'a> {
    pub fn write(values: &[i64], frame: Frame, out: &mut Vec<u8>) {
        varint::put(out, varint::zigzag(frame.base));
        out.push(frame.width);
        for (shift, width) in [(0, frame.width.min(32)), (32, frame.width.saturating_sub(32))] {
            if width > 0 {
                let part = |&value: &i64| (value.wrapping_sub(frame.base) as u64 >> shift) as u32;
                Plane::write(&values.iter().map(part).collect::<Vec<_>>(), width, out);
            }
        }
    }

    #[inline(always)]
    pub fn read(cursor: &mut Cursor<'a>, len: usize) -> Result<Self, Malformed> {
        let frame = Frame { base: cursor.signed()?, width: cursor.at_most(64)? as u8 };
        let low = Plane::read(cursor, len, frame.width.min(32))?;
        let high = Plane::read(cursor, len, frame.width.saturating_sub(32))?;
        Ok(Framed { frame, low, high })
    }

    #[inline]
    pub fn offset(&self, index: usize) -> u64 {
        join(self.low.get(index), self.high.get(index))
    }

    /// Calls `scan` with the low halves of the offsets, and the high halves if there are any. Each is at its own
    /// place, and only those in `range` mean anything.
    #[inline]
    pub fn unpacked<T>(
        &self,
        range: Range<usize>,
        scratch: &mut Scratch,
        scan: impl FnOnce(&[u32; BLOCK], Option<&[u32; BLOCK]>) -> T,
    ) -> T {
        let low = scratch.low.get_or_insert_with(|| Box::new([0; BLOCK]));
        self.low.unpack(range.clone(), low);
        if self.frame.width <= 32 {
            return scan(low, None);
        }
        let high = scratch.high.get_or_insert_with(|| Box::new([0; BLOCK]));
        self.high.unpack(range, high);
        scan(low, Some(high))
    }
}

/// Room to unpack in, which is cleared at most once for a whole scan.
#[derive(Default)]
pub struct Scratch {
    low: Option<Box<[u32; BLOCK]>>,
    high: Option<Box<[u32; BLOCK]>>,
    spare: Vec<Vec<i64>>,
}

impl Scratch {
    /// Lends `work` an empty vector as well.
    #[inline]
    pub fn with_values(&mut self, work: impl FnOnce(&mut Scratch, &mut Vec<i64>)) {
        let mut values = self.spare.pop().unwrap_or_else(|| Vec::with_capacity(BLOCK + 8));
        values.clear();
        work(self, &mut values);
        self.spare.push(values);
    }
}

#[inline]
pub fn join(low: u32, high: u32) -> u64 {
    u64::from(low) | u64::from(high) << 32
}

#[derive(Clone, Copy, Default)]
pub struct Marks<'a> {
    pub len: usize,
    places: Plane<'a>,
    values: Framed<'a>,
}

impl<'a> Marks<'a> {
    pub fn write(places: &[u32], values: &[i64], out: &mut Vec<u8>) {
        assert!(places.len() <= MOST_MARKS);
        if !places.is_empty() {
            Plane::write(places, PLACE_BITS, out);
            Framed::write(values, Frame::covering(values), out);
        }
    }

    #[inline]
    pub fn read(cursor: &mut Cursor<'a>, len: usize) -> Result<Self, Malformed> {
        if len == 0 {
            return Ok(Marks::default());
        }
        Ok(Marks { len, places: Plane::read(cursor, len, PLACE_BITS)?, values: Framed::read(cursor, len)? })
    }

    /// Below [`BLOCK`], whatever the bytes are. Only honest places are in order, and within their block.
    #[inline(always)]
    pub fn place(&self, mark: usize) -> usize {
        self.places.get_plain(mark) as usize % BLOCK
    }

    #[inline(always)]
    pub fn value(&self, mark: usize) -> i64 {
        let Framed { frame, low, high } = &self.values;
        let high = if frame.width > 32 { high.get_plain(mark) } else { 0 };
        frame.base.wrapping_add_unsigned(join(low.get_plain(mark), high))
    }

    /// How many marks come before `place`.
    pub fn before(&self, place: usize) -> usize {
        let (mut first, mut after) = (0, if place == 0 { 0 } else { self.len });
        while first < after {
            let middle = (first + after) / 2;
            if self.place(middle) < place {
                first = middle + 1;
            } else {
                after = middle;
            }
        }
        first
    }

    /// Whether all the values are in `lo..=hi`, or none, if their frame is enough to tell.
    pub fn are_between(&self, lo: i64, hi: i64) -> Option<bool> {
        let frame = self.values.frame;
        let (least, most) = (frame.base, frame.base.saturating_add_unsigned(frame.max_offset()));
        if most < lo || hi < least { Some(false) } else { (lo <= least && most <= hi).then_some(true) }
    }

    /// Visits the place and value of each mark whose bit is set in `words`, all of which are in `hull`. They are picked
    /// out first, with no branch: whether a mark is selected cannot be predicted.
    #[inline(always)]
    pub fn among(&self, words: &[u64], hull: Range<usize>, mut visit: impl FnMut(usize, i64)) {
        if self.len == 0 {
            return;
        }
        let mut bits = [0; BLOCK / 64];
        bits[..words.len()].copy_from_slice(words);
        let (mut picked, mut count) = ([0u8; MOST_MARKS + 1], 0u8);
        let end = if hull.len() > BLOCK * 7 / 8 { self.len } else { self.before(hull.end) };
        let start = if hull.start < BLOCK / 8 { 0 } else { self.before(hull.start) };
        for mark in start..end {
            let place = self.place(mark);
            picked[usize::from(count)] = mark as u8;
            count += (bits[place / 64] >> (place % 64) & 1) as u8;
        }
        for mark in picked[..count.into()].iter().map(|&mark| usize::from(mark)) {
            visit(self.place(mark), self.value(mark));
        }
    }

    /// Visits the place and value of each mark in `range`.
    #[inline(always)]
    pub fn within(&self, range: Range<usize>, mut visit: impl FnMut(usize, i64)) {
        for mark in self.before(range.start)..self.len {
            let place = self.place(mark);
            if !range.contains(&place) {
                break;
            }
            visit(place, self.value(mark));
        }
    }
}
