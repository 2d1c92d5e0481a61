//! A block of up to 1,024 values, and the scans of one.
//!
//! A stored value is `base + offset`; its vector knows what that stands for. Values outside the block's frame are *exceptions*: they have offset 0, and
//! are marked after the block. Every scan does the frame in bulk, then corrects the exceptions. In a block of *runs*
//! there are no offsets, and each mark's value lasts until the next.
//! Offsets of very different widths are kept in [tiers](crate::tiers), which the scans see only unpacked.
//! Arithmetic wraps, and places are bounded where they are used, so that forged bytes cannot cause a panic.

use std::borrow::Cow;
use std::ops::Range;

use crate::Malformed;
use crate::eights::{STEP, at_most, squeeze, steps_of};
use crate::frame::{Frame, Shape};
use crate::framed::{Body, Framed, MOST_MARKS, Marks, Scratch, join};
use crate::plane::{Plane, Room};
use crate::selection::{count_ones, masks, ones};
use crate::varint::{self, Cursor};

pub const BLOCK: usize = 1024;
pub const BLOCK_WORDS: usize = BLOCK / 64;
/// Picking so many numbers from tiers takes as long as testing them all.
const FEW_TO_TEST: usize = 8;

/// Turns a stored value into what it stands for. It is part of the loop that fetches them.
pub trait Meaning: Fn(i64) -> i64 + Copy {}
impl<F: Fn(i64) -> i64 + Copy> Meaning for F {}

pub struct Block<'a> {
    len: usize,
    body: Body<'a>,
    marks: Marks<'a>,
    in_runs: bool,
}

impl<'a> Block<'a> {
    /// Appends a block.
    pub fn write(values: &[i64], shape: Shape, out: &mut Vec<u8>) {
        let (mut places, mut marked) = (Vec::new(), Vec::new());
        match shape {
            Shape::Runs => {
                Framed::write(values, Frame { base: values[0], width: 0 }, out);
                let changes = (1..).zip(values.windows(2)).filter(|(_, pair)| pair[0] != pair[1]);
                (places, marked) = changes.map(|(place, pair)| (place, pair[1])).unzip();
            }
            Shape::Framed(frame) => {
                Framed::write(&set_aside(values, frame, &mut places, &mut marked), frame, out)
            }
            Shape::Tiered(frame, plans) => {
                Body::write_tiered(&set_aside(values, frame, &mut places, &mut marked), frame, &plans, out)
            }
        }
        varint::put(out, places.len() as u64 * 2 + u64::from(matches!(shape, Shape::Runs)));
        Marks::write(&places, &marked, out);
    }

    /// Like [`Block::write`] with the quickest shape, for values that need no widening.
    pub fn write_narrow(values: &[u32], out: &mut Vec<u8>) {
        let (min, max) = values.iter().fold((u32::MAX, 0), |(min, max), &v| (min.min(v), max.max(v)));
        let width = (32 - (max - min).leading_zeros()) as u8;
        // A base is worth subtracting only if it saves a bit.
        let base = if max.unbounded_shr(width.into()) == 0 { 0 } else { min };
        varint::put(out, varint::zigzag(base.into()));
        out.push(width);
        if base == 0 {
            Plane::write(values, width, out);
        } else {
            Plane::write(&values.iter().map(|value| value - base).collect::<Vec<_>>(), width, out);
        }
        varint::put(out, 0);
    }

    #[inline]
    pub fn read(cursor: &mut Cursor<'a>, len: usize) -> Result<Self, Malformed> {
        let body = Body::read(cursor, len)?;
        let tail = cursor.at_most(MOST_MARKS * 2 + 1)?;
        Ok(Block { len, body, marks: Marks::read(cursor, tail / 2)?, in_runs: tail % 2 == 1 })
    }

    /// Visits the runs that cover `range`, in order and cut to it.
    #[inline]
    fn runs(&self, range: Range<usize>, mut visit: impl FnMut(Range<usize>, i64)) {
        let earlier = self.marks.before(range.start).checked_sub(1);
        let (mut start, mut value) =
            (range.start, earlier.map_or(self.body.frame().base, |mark| self.marks.value(mark)));
        self.marks.within(range.clone(), |place, next| {
            visit(start..place.max(start), value);
            (start, value) = (place.max(start), next);
        });
        visit(start..range.end, value);
    }

    /// Appends what the values in `range` stand for.
    pub fn decode(
        &self,
        range: Range<usize>,
        meaning: impl Meaning,
        scratch: &mut Scratch,
        out: &mut Vec<i64>,
    ) {
        if self.in_runs {
            return self.runs(range, |run, value| fill_to(out, out.len() + run.len(), meaning(value)));
        }
        let start = out.len();
        let base = self.body.frame().base;
        let value = move |offset: u64| meaning(base.wrapping_add_unsigned(offset));
        if self.body.frame().width == 0 {
            out.resize(start + range.len(), value(0));
        } else if self.body.are_few(range.len()) {
            self.body.pick(range.clone(), |_, offset| out.push(value(offset)));
        } else {
            self.body
                .unpacked(range.clone(), scratch, |low, high| widen(low, high, range.clone(), value, out));
        }
        self.marks.within(range.clone(), |place, value| out[start + place - range.start] = meaning(value));
    }

    /// Appends the low 32 bits of the stored values in `range`.
    pub fn decode_narrow(&self, range: Range<usize>, scratch: &mut Scratch, out: &mut Vec<u32>) {
        if self.in_runs {
            return self.runs(range, |run, value| out.resize(out.len() + run.len(), value as u32));
        }
        let (start, base) = (out.len(), self.body.frame().base as u32);
        self.body.unpacked(range.clone(), scratch, |low, _| {
            out.extend(low[range.clone()].iter().map(|low| low.wrapping_add(base)))
        });
        self.marks.within(range.clone(), |place, value| out[start + place - range.start] = value as u32);
    }

    /// Appends the values whose bits are set in `words`.
    pub fn select(&self, words: &[u64], meaning: impl Meaning, scratch: &mut Scratch, out: &mut Vec<i64>) {
        let count = count_ones(words);
        if count == self.len {
            return self.decode(0..self.len, meaning, scratch, out);
        }
        let (start, hull) = (out.len(), hull(words));
        if self.in_runs {
            let ranks = Ranks::new(words);
            return self.runs(hull, |run, value| fill_to(out, start + ranks.before(run.end), meaning(value)));
        }
        let base = self.body.frame().base;
        let value = move |offset: u64| meaning(base.wrapping_add_unsigned(offset));
        if self.body.frame().width == 0 {
            out.resize(start + count, value(0));
        } else if self.body.are_few(count) {
            self.body.pick(ones(words), |_, offset| out.push(value(offset)));
        } else {
            self.body.unpacked(hull.clone(), scratch, |low, mut high| {
                keep_only(words, low);
                high.iter_mut().for_each(|high| keep_only(words, high));
                widen(low, high, 0..count, value, out)
            });
        }
        if self.marks.len > 0 {
            let (out, ranks) = (&mut out[start..], Ranks::new(words));
            self.marks.among(words, hull, |place, value| out[ranks.before(place)] = meaning(value));
        }
    }

    pub fn sum(&self, range: Range<usize>, scratch: &mut Scratch) -> i128 {
        let mut marked = 0i128;
        if self.in_runs {
            self.runs(range, |run, value| marked += i128::from(value) * run.len() as i128);
            return marked;
        }
        let total = |plane: &mut Room| {
            i128::from(plane[range.clone()].iter().map(|&half| u64::from(half)).sum::<u64>())
        };
        let offsets = if self.body.frame().width == 0 {
            0
        } else if self.body.are_few(range.len()) {
            let mut sum = 0;
            self.body.pick(range.clone(), |_, offset| sum += i128::from(offset));
            sum
        } else {
            self.body.unpacked(range.clone(), scratch, |low, high| total(low) + (high.map_or(0, total) << 32))
        };
        let base = i128::from(self.body.frame().base);
        self.marks.within(range.clone(), |_, value| marked += i128::from(value) - base);
        base * range.len() as i128 + offsets + marked
    }

    /// Clears the bits of values outside `lo..=hi`.
    pub fn retain_between(&self, lo: i64, hi: i64, scratch: &mut Scratch, words: &mut [u64]) {
        let (mut keep, hull) = ([0; BLOCK_WORDS], hull(words));
        if self.in_runs {
            self.runs(hull, |run, value| {
                if (lo..=hi).contains(&value) {
                    masks(run, BLOCK).for_each(|(index, mask)| keep[index] |= mask);
                }
            });
        } else {
            keep = self.frame_between(lo, hi, scratch, words);
            // Every exception got the verdict of offset 0, so those that differ from it are flipped.
            let base = (lo..=hi).contains(&self.body.frame().base);
            let flip = |place: usize, value: i64| {
                keep[place / 64] ^= u64::from(((lo <= value) & (value <= hi)) != base) << (place % 64);
            };
            match self.marks.are_between(lo, hi) {
                Some(verdict) if verdict == base => {}
                _ if count_ones(words) > self.len / 2 => self.marks.within(hull, flip),
                _ => self.marks.among(words, hull, flip),
            }
        }
        words.iter_mut().zip(keep).for_each(|(word, keep)| *word &= keep);
    }

    fn frame_between(&self, lo: i64, hi: i64, scratch: &mut Scratch, wanted: &[u64]) -> [u64; BLOCK_WORDS] {
        let frame = self.body.frame();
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
        let count = count_ones(wanted);
        if let Body::Tiered(Frame { width: ..=32, .. }, [low, _]) = &self.body
            && count > FEW_TO_TEST
        {
            return low.between(first as u32, (first + span) as u32, scratch.room());
        }
        if self.body.are_few(count) {
            self.body
                .pick(ones(wanted), |at, offset| keep[at / 64] |= u64::from(inside(offset)) << (at % 64));
            return keep;
        }
        self.body.unpacked(hull(wanted), scratch, |low, high| {
            let Some(high) = high else { return bits_within(&low[..BLOCK], first as u32, span as u32) };
            // A byte for each value, and only then bits: both loops vectorise.
            bits_of(&std::array::from_fn(|place| u8::from(inside(join(low[place], high[place])))))
        })
    }
}

/// A bit for each of up to a block of numbers, in whole eights: whether it is at most `span` above `first`.
#[inline]
pub fn bits_within(numbers: &[u32], first: u32, span: u32) -> [u64; BLOCK_WORDS] {
    let mut bytes = [[0; 8]; BLOCK_WORDS];
    for (bits, &eight) in bytes.as_flattened_mut().iter_mut().zip(numbers.as_chunks().0) {
        *bits = at_most(eight, first, span);
    }
    bytes.map(u64::from_le_bytes)
}

/// Flags of 0 or 1 as bits, eight by one multiplication.
#[inline]
pub fn bits_of(flags: &[u8; BLOCK]) -> [u64; BLOCK_WORDS] {
    let bits = |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    let words = flags.as_chunks::<8>().0.as_chunks::<8>().0;
    std::array::from_fn(|word| u64::from_le_bytes(words[word].map(bits)))
}

/// The values with the frame's base for each exception, which is added to `places` and `marked`.
fn set_aside<'v>(
    values: &'v [i64],
    frame: Frame,
    places: &mut Vec<u32>,
    marked: &mut Vec<i64>,
) -> Cow<'v, [i64]> {
    if values.iter().fold(true, |all, &value| all & frame.holds(value)) {
        return values.into();
    }
    let mut body = values.to_vec();
    for (place, value) in (0..).zip(&mut body).filter(|(_, value)| !frame.holds(**value)) {
        places.push(place);
        marked.push(std::mem::replace(value, frame.base));
    }
    body.into()
}

/// From the first set bit to the last.
#[inline]
fn hull(words: &[u64]) -> Range<usize> {
    let is_set = |&word: &u64| word != 0;
    words.iter().position(is_set).zip(words.iter().rposition(is_set)).map_or(0..0, |(first, last)| {
        first * 64 + words[first].trailing_zeros() as usize
            ..last * 64 + 64 - words[last].leading_zeros() as usize
    })
}

/// Counts the set bits before any place of a block.
pub struct Ranks {
    /// With one more, for the place after the last.
    words: [u64; BLOCK_WORDS + 1],
    before_word: [u16; BLOCK_WORDS + 1],
}

impl Ranks {
    #[inline]
    pub fn new(bits: &[u64]) -> Self {
        let (mut words, mut before_word) = ([0; BLOCK_WORDS + 1], [0; BLOCK_WORDS + 1]);
        for (index, word) in (0..BLOCK_WORDS).map(|index| (index, bits.get(index).copied().unwrap_or(0))) {
            (words[index], before_word[index + 1]) = (word, before_word[index] + word.count_ones() as u16);
        }
        Ranks { words, before_word }
    }

    #[inline]
    fn before(&self, place: usize) -> usize {
        self.of(place).0
    }

    /// With whether the place's own bit is set.
    #[inline]
    pub fn of(&self, place: usize) -> (usize, bool) {
        let word = self.words[place / 64];
        let in_word = (word & ((1 << (place % 64)) - 1)).count_ones() as usize;
        (usize::from(self.before_word[place / 64]) + in_word, word >> (place % 64) & 1 == 1)
    }
}

/// Moves the numbers whose bits are set in `words` to the front.
fn keep_only(words: &[u64], room: &mut Room) {
    let mut kept = 0;
    for (index, &word) in (0..BLOCK_WORDS).zip(words).filter(|(_, word)| **word != 0) {
        if word == u64::MAX {
            let all: [u32; 64] = *room[index * 64..].first_chunk().expect("it is within the block");
            room[kept..][..64].copy_from_slice(&all);
            kept += 64;
            continue;
        }
        for (step, bits) in steps_of(word, 64).enumerate() {
            let numbers = *room[index * 64 + step * STEP..].first_chunk().expect("it is within the block");
            room[kept % BLOCK..][..STEP].copy_from_slice(&squeeze(numbers, bits));
            kept += bits.count_ones() as usize;
        }
    }
}

/// Appends the values of the offsets in `range`.
#[inline]
fn widen(
    low: &Room,
    high: Option<&mut Room>,
    range: Range<usize>,
    value: impl Fn(u64) -> i64 + Copy,
    out: &mut Vec<i64>,
) {
    let low = low[range.clone()].iter();
    match high {
        None => out.extend(low.map(move |&low| value(low.into()))),
        Some(high) => out.extend(low.zip(&high[range]).map(move |(&low, &high)| value(join(low, high)))),
    }
}

/// Lengthens `out` to `len` with `value`. Runs are short and their lengths cannot be predicted, so it writes more
/// than most need.
#[inline]
fn fill_to(out: &mut Vec<i64>, len: usize, value: i64) {
    if len <= out.len() + 16 && out.len() + 16 <= out.capacity() {
        out.extend([value; 16]);
        out.truncate(len);
    } else {
        out.resize(len, value);
    }
}
