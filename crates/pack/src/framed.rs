//! The two parts of a block: a *body* of numbers in a frame, and *marks*, which are a few values with their places.

use std::cell::Cell;
use std::ops::Range;

use crate::Malformed;
use crate::block::BLOCK;
use crate::frame::Frame;
use crate::plan::Plan;
use crate::plane::{CHUNK, Plane, Room};
use crate::tiers::{MOST_PICKED, Tiers};
use crate::varint::{self, Cursor};

pub const PLACE_BITS: u8 = BLOCK.ilog2() as u8;
/// Fewer than a chunk, so that each is found by one load.
pub const MOST_MARKS: usize = CHUNK - 1;

/// More marks than this are unpacked in bulk.
const FEW_MARKS: usize = 12;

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
        count <= if matches!(self, Body::Plain(_)) { 24 } else { MOST_PICKED }
    }

    /// Visits the offsets at `places`, which [are few](Self::are_few), each with its place.
    #[inline]
    pub fn pick(&self, places: impl Iterator<Item = usize>, mut visit: impl FnMut(usize, u64)) {
        match self {
            Body::Plain(Framed { frame, low, .. }) if frame.width <= 32 => {
                places.for_each(|place| visit(place, low.get(place).into()))
            }
            Body::Plain(Framed { low, high, .. }) => {
                places.for_each(|place| visit(place, join(low.get(place), high.get(place))))
            }
            Body::Tiered(frame, [low, high]) => {
                let (mut listed, mut count) = ([0; MOST_PICKED], 0);
                places.for_each(|place| (listed[count], count) = (place as u16, count + 1));
                let listed = &listed[..count];
                let (low, high) = (low.pick(listed), (frame.width > 32).then(|| high.pick(listed)));
                for (index, &place) in listed.iter().enumerate() {
                    visit(place.into(), join(low[index], high.as_ref().map_or(0, |high| high[index])));
                }
            }
        }
    }

    /// Calls `scan` with the low halves of the offsets, and the high halves if there are any. Each is at its own
    /// place, and only those in `range` mean anything.
    #[inline]
    pub fn unpacked<T>(
        &self,
        range: Range<usize>,
        scratch: &mut Scratch,
        scan: impl FnOnce(&mut Room, Option<&mut Room>) -> T,
    ) -> T {
        let Rooms { low, high, loom } = scratch.rooms();
        let mut unpack = |half: usize, room: &mut Room| match self {
            Body::Plain(Framed { low, high, .. }) => [low, high][half].unpack(range.clone(), room),
            Body::Tiered(_, halves) => halves[half].unpack(range.clone(), room, loom),
        };
        unpack(0, low);
        let high = (self.frame().width > 32).then(|| {
            unpack(1, high);
            high
        });
        scan(low, high)
    }
}

/// Room to unpack in. Each thread keeps its own between scans, so that it is in the cache and need not be cleared.
pub struct Scratch(Option<Box<Rooms>>);

struct Rooms {
    low: Room,
    high: Room,
    loom: [Room; 2],
}

thread_local! {
    static SPARE_ROOMS: Cell<Option<Box<Rooms>>> = const { Cell::new(None) };
}

impl Scratch {
    #[inline]
    fn rooms(&mut self) -> &mut Rooms {
        const EMPTY: Room = [0; _];
        self.0.get_or_insert_with(|| Box::new(Rooms { low: EMPTY, high: EMPTY, loom: [EMPTY; 2] }))
    }

    #[inline]
    pub fn room(&mut self) -> &mut Room {
        &mut self.rooms().low
    }
}

impl Default for Scratch {
    fn default() -> Self {
        Scratch(SPARE_ROOMS.try_with(Cell::take).ok().flatten())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = SPARE_ROOMS.try_with(|spare| spare.set(self.0.take()));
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
        let mut places = [0; CHUNK + 8];
        self.places.unpack(start..end, &mut places);
        for mark in start..end {
            let place = places[mark % CHUNK] as usize % BLOCK;
            picked[usize::from(count)] = mark as u8;
            count += (bits[place / 64] >> (place % 64) & 1) as u8;
        }
        for mark in picked[..count.into()].iter().map(|&mark| usize::from(mark)) {
            visit(places[mark] as usize % BLOCK, self.value(mark));
        }
    }

    /// Visits the place and value of each mark in `range`.
    #[inline(always)]
    pub fn within(&self, range: Range<usize>, mut visit: impl FnMut(usize, i64)) {
        let first = self.before(range.start);
        if self.len - first > FEW_MARKS && range.len() > BLOCK / 4 && self.values.frame.width <= 32 {
            let (mut places, mut offsets) = ([0; CHUNK + 8], [0; CHUNK + 8]);
            self.places.unpack(first..self.len, &mut places);
            self.values.low.unpack(first..self.len, &mut offsets);
            let marks = places[first..self.len].iter().map(|&place| place as usize).zip(&offsets[first..]);
            return marks.take_while(|(place, _)| range.contains(place)).for_each(|(place, &offset)| {
                visit(place, self.values.frame.base.wrapping_add(offset.into()))
            });
        }
        for mark in first..self.len {
            let place = self.place(mark);
            if !range.contains(&place) {
                break;
            }
            visit(place, self.value(mark));
        }
    }
}
