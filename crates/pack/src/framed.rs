//! The two parts of a block: a *body* of numbers in a frame, and *marks*, which are a few values with their places.

use std::ops::Range;

use crate::Malformed;
use crate::block::BLOCK;
use crate::frame::Frame;
use crate::plan::Plan;
use crate::plane::{CHUNK, Plane, Room};
use crate::tiers::Tiers;
use crate::varint::{self, Cursor};

pub const PLACE_BITS: u8 = BLOCK.ilog2() as u8;
/// Fewer than a chunk, so that each is found by one load.
pub const MOST_MARKS: usize = CHUNK - 1;

/// Added to a frame's width if its offsets are in tiers.
pub const TIERED: u8 = 128;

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
        frame.halves(values).for_each(|(width, half)| Plane::write(&half, width, out));
    }

    #[inline(always)]
    pub fn read(cursor: &mut Cursor<'a>, len: usize) -> Result<Self, Malformed> {
        let frame = Frame { base: cursor.signed()?, width: cursor.at_most(64)? as u8 };
        Framed::read_planes(cursor, len, frame)
    }

    #[inline(always)]
    fn read_planes(cursor: &mut Cursor<'a>, len: usize, frame: Frame) -> Result<Self, Malformed> {
        let low = Plane::read(cursor, len, frame.width.min(32))?;
        let high = Plane::read(cursor, len, frame.width.saturating_sub(32))?;
        Ok(Framed { frame, low, high })
    }
}

/// All the offsets of a block.
#[derive(Clone, Copy)]
pub enum Body<'a> {
    Plain(Framed<'a>),
    /// The low halves and the high halves.
    Tiered(Frame, [Tiers<'a>; 2]),
}

impl<'a> Body<'a> {
    /// `plans` has one for each half that the frame has.
    pub fn write_tiered(values: &[i64], frame: Frame, plans: &[Plan], out: &mut Vec<u8>) {
        varint::put(out, varint::zigzag(frame.base));
        out.push(frame.width + TIERED);
        frame.halves(values).zip(plans).for_each(|((_, half), plan)| Tiers::write(&half, plan.frames(), out));
    }

    #[inline(always)]
    pub fn read(cursor: &mut Cursor<'a>, len: usize) -> Result<Self, Malformed> {
        let (base, kind) = (cursor.signed()?, cursor.byte()?);
        let frame = Frame { base, width: kind % TIERED };
        match (kind >= TIERED, frame.width) {
            (false, 0..=64) => Framed::read_planes(cursor, len, frame).map(Body::Plain),
            (true, 1..=32) => Ok(Body::Tiered(frame, [Tiers::read(cursor, len)?, Tiers::default()])),
            (true, 33..=64) => {
                Ok(Body::Tiered(frame, [Tiers::read(cursor, len)?, Tiers::read(cursor, len)?]))
            }
            _ => Err(Malformed),
        }
    }

    #[inline]
    pub fn frame(&self) -> Frame {
        let (Body::Plain(Framed { frame, .. }) | Body::Tiered(frame, _)) = self;
        *frame
    }

    /// Whether fetching so many offsets one by one is cheaper than unpacking them in bulk.
    #[inline]
    pub fn are_few(&self, count: usize) -> bool {
        count <= if matches!(self, Body::Plain(_)) { 24 } else { 8 }
    }

    #[inline]
    pub fn offset(&self, index: usize) -> u64 {
        match self {
            Body::Plain(Framed { low, high, .. }) => join(low.get(index), high.get(index)),
            Body::Tiered(_, [low, high]) => join(low.get(index), high.get(index)),
        }
    }

    /// Calls `scan` with the low halves of the offsets, and the high halves if there are any. Each is at its own
    /// place, and only those in `range` mean anything.
    #[inline]
    pub fn unpacked<T>(
        &self,
        range: Range<usize>,
        Scratch { low, high, loom }: &mut Scratch,
        scan: impl FnOnce(&[u32; BLOCK], Option<&[u32; BLOCK]>) -> T,
    ) -> T {
        const EMPTY: Room = [0; _];
        let mut unpack = |half: usize, room: &mut Room| match self {
            Body::Plain(Framed { low, high, .. }) => [low, high][half].unpack(range.clone(), room),
            Body::Tiered(_, halves) => {
                halves[half].unpack(range.clone(), room, loom.get_or_insert_with(|| Box::new([EMPTY; 2])))
            }
        };
        let low = low.get_or_insert_with(|| Box::new(EMPTY));
        unpack(0, low);
        let high = (self.frame().width > 32).then(|| {
            let high = high.get_or_insert_with(|| Box::new(EMPTY));
            unpack(1, high);
            high
        });
        let block = <[u32]>::first_chunk;
        scan(block(&low[..]).expect("a room holds a block"), high.and_then(|high| block(&high[..])))
    }
}

/// Room to unpack in, which is cleared at most once for a whole scan.
#[derive(Default)]
pub struct Scratch {
    low: Option<Box<Room>>,
    high: Option<Box<Room>>,
    loom: Option<Box<[Room; 2]>>,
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
