//! Up to a block of 32-bit numbers that need very different widths, in *tiers* that each have a base and a width.
//!
//! ```text
//! a tier:  varint(base), width u8, varint(how many numbers are left for later tiers),
//!          a bit for each number that is set if it is in this tier (unless none are left), a plane of its own numbers
//! ```
//! It is a prefix code whose bits are kept apart from the numbers, so every tier is still unpacked in bulk, and the
//! tiers are woven together several numbers at a step. Forged counts and bits give wrong numbers, but never a panic.

use std::ops::Range;

use crate::Malformed;
use crate::block::{BLOCK, BLOCK_WORDS, Ranks, bits_within};
use crate::eights::{STEP, at_most, squeeze, steps_of, weave};
use crate::frame::Frame;
use crate::plane::{Plane, Room};
use crate::selection::{is_clear, narrow};
use crate::varint::{self, Cursor};

pub const MOST_SPLITS: usize = 3;
pub const MOST_PICKED: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Tiers<'a> {
    bytes: &'a [u8],
    len: usize,
}

struct Tier<'a> {
    base: u32,
    own: Plane<'a>,
    sieve: &'a [u8],
    rest: Tiers<'a>,
}

impl<'a> Tiers<'a> {
    /// Each of `frames` makes a tier of the numbers that it holds and no earlier one does. The rest make the last.
    pub fn write(numbers: &[u32], frames: &[Frame], out: &mut Vec<u8>) {
        assert!(frames.len() <= MOST_SPLITS);
        let mut rest = numbers.to_vec();
        for frame in frames.iter().chain(&[Frame { base: 0, width: 32 }]) {
            let (mut own, sieve) = take_held(&mut rest, *frame);
            let (base, most) = own.iter().fold((u32::MAX, 0), |(min, max), &n| (min.min(n), max.max(n)));
            let Some(span) = most.checked_sub(base) else { continue };
            let width = (32 - span.leading_zeros()) as u8;
            varint::put(out, base.into());
            out.push(width);
            varint::put(out, rest.len() as u64);
            if !rest.is_empty() {
                out.extend_from_slice(&sieve);
            }
            own.iter_mut().for_each(|number| *number -= base);
            Plane::write(&own, width, out);
        }
    }

    #[inline]
    pub fn read(cursor: &mut Cursor<'a>, len: usize) -> Result<Self, Malformed> {
        let all = Tiers { bytes: cursor.0, len };
        let mut rest = all;
        for _ in 0..=MOST_SPLITS {
            rest = rest.first()?.rest;
            if rest.len == 0 {
                cursor.0 = rest.bytes;
                return Ok(all);
            }
        }
        Err(Malformed)
    }

    #[inline(always)]
    fn first(&self) -> Result<Tier<'a>, Malformed> {
        let mut cursor = Cursor(self.bytes);
        let (base, width) = (cursor.at_most(u32::MAX as usize)? as u32, cursor.at_most(32)? as u8);
        let left = cursor.at_most(self.len)?;
        let sieve = cursor.take(if left > 0 { self.len.div_ceil(8) } else { 0 })?;
        let own = Plane::read(&mut cursor, self.len - left, width)?;
        Ok(Tier { base, own, sieve, rest: Tiers { bytes: cursor.0, len: left } })
    }

    /// The numbers at up to [`MOST_PICKED`] places, which is cheaper than unpacking them all. Whether a number is in
    /// a tier cannot be predicted, so that is no branch.
    pub fn pick(mut self, places: &[u16]) -> [u32; MOST_PICKED] {
        let mut numbers = [0; MOST_PICKED];
        // Each is an index into `numbers`, and a place among those that are left or are in this tier.
        let (mut left, mut mine) = ([(0u16, 0u16); MOST_PICKED], [(0u16, 0u16); MOST_PICKED]);
        left.iter_mut().zip((0..).zip(places)).for_each(|(left, (index, &place))| *left = (index, place));
        let mut count = places.len();
        while count > 0 && self.len > 0 {
            let Tier { base, own, sieve, rest } = self.first().expect("it was read");
            let (mut taken, mut passed) = (0, 0);
            if rest.len == 0 {
                (mine, taken) = (left, count);
            } else {
                let ranks = Ranks::new(&words_of(sieve));
                for next in 0..count {
                    let (index, place) = left[next % MOST_PICKED];
                    let (rank, is_mine) = ranks.of(usize::from(place) % BLOCK);
                    mine[taken % MOST_PICKED] = (index, rank as u16);
                    left[passed % MOST_PICKED] = (index, place - rank as u16);
                    (taken, passed) = (taken + usize::from(is_mine), passed + usize::from(!is_mine));
                }
            }
            for &(index, rank) in &mine[..taken] {
                numbers[usize::from(index) % MOST_PICKED] = base.wrapping_add(own.get(rank.into()));
            }
            (self, count) = (rest, passed);
        }
        numbers
    }

    /// A bit for each number: whether it is in `first..=last`. Nothing is woven but the bits, and a tier whose base and
    /// width settle it is not unpacked.
    pub fn between(&self, first: u32, last: u32, room: &mut Room) -> [u64; BLOCK_WORDS] {
        let Tier { base, own, sieve, rest } = self.first().expect("it was read");
        let most = base.saturating_add(own.most());
        let mine = if most < first || last < base {
            [0; _]
        } else if first <= base && most <= last {
            [u64::MAX; _]
        } else {
            let len = self.len - rest.len;
            own.unpack(0..len, room);
            room[len..][..8].fill(0);
            bits_within(&room[..len.next_multiple_of(8)], first.wrapping_sub(base), last - first)
        };
        if rest.len == 0 {
            return mine;
        }
        let spread = |mut places: [u64; BLOCK_WORDS], bits: [u64; BLOCK_WORDS]| {
            if is_clear(&bits) {
                return bits;
            }
            narrow(&mut places, &bits);
            places
        };
        let sieve = words_of(sieve);
        let (mine, others) =
            (spread(sieve, mine), spread(sieve.map(|word| !word), rest.between(first, last, room)));
        std::array::from_fn(|index| mine[index] | others[index])
    }

    /// Puts at least the numbers of `range` at their own places in `out`.
    pub fn unpack(&self, range: Range<usize>, out: &mut Room, [own, rest]: &mut [Room; 2]) {
        let base = self.unpack_less_base(range.clone(), out, rest, own);
        if base > 0 {
            out[range].iter_mut().for_each(|number| *number = number.wrapping_add(base));
        }
    }

    /// Returns what is still to be added to each, which weaving does for nothing.
    fn unpack_less_base(
        &self,
        range: Range<usize>,
        out: &mut Room,
        others: &mut Room,
        mine: &mut Room,
    ) -> u32 {
        let Tier { base, own, sieve, rest } = self.first().expect("it was read");
        if rest.len == 0 {
            own.unpack(range, out);
            return base;
        }
        let steps = range.start / 8..range.end.div_ceil(8);
        let ranks = |step: usize| match step == sieve.len() {
            true => (self.len - rest.len, rest.len),
            false => {
                let set = count_ones(&sieve[..step]);
                (set.min(self.len - rest.len), (step * 8 - set).min(rest.len))
            }
        };
        let ((mut next_mine, mut next_other), ends) = (ranks(steps.start), ranks(steps.end));
        let other_base = rest.unpack_less_base(next_other..ends.1, others, out, mine);
        own.unpack(next_mine..ends.0, mine);

        let step = |room: &Room, at: usize| *room[at % BLOCK..].first_chunk().expect("a room has slack");
        for (eight, &bits) in out.as_chunks_mut::<8>().0[steps.clone()].iter_mut().zip(&sieve[steps.clone()])
        {
            for (woven, bits) in eight.as_chunks_mut().0.iter_mut().zip(steps_of(bits.into(), 8)) {
                *woven = weave((step(mine, next_mine), base), (step(others, next_other), other_base), bits);
                let taken = bits.count_ones() as usize;
                (next_mine, next_other) = (next_mine + taken, next_other + STEP - taken);
            }
        }
        // Forged counts or bits must not show what an earlier scan left in the rooms.
        let padding = (steps.end * 8).saturating_sub(self.len);
        if (next_mine, next_other) != (ends.0, ends.1 + padding)
            || padding > 0 && sieve[steps.end - 1] >> (8 - padding) != 0
        {
            out[range].fill(0);
        }
        0
    }
}

#[inline]
fn words_of(sieve: &[u8]) -> [u64; BLOCK_WORDS] {
    let mut words = [[0; 8]; BLOCK_WORDS];
    words.as_flattened_mut()[..sieve.len()].copy_from_slice(sieve);
    words.map(u64::from_le_bytes)
}

fn count_ones(bytes: &[u8]) -> usize {
    let (words, rest) = bytes.as_chunks();
    let counts = words.iter().map(|&word| u64::from_le_bytes(word).count_ones());
    counts.chain(rest.iter().map(|byte| byte.count_ones())).sum::<u32>() as usize
}

/// Moves out the numbers that `frame` holds, and says which they were. That cannot be predicted, so it is no branch.
fn take_held(numbers: &mut Vec<u32>, frame: Frame) -> (Vec<u32>, Vec<u8>) {
    let (len, first) = (numbers.len(), frame.base as u32);
    let span = frame.max_offset().min((u32::MAX - first).into()) as u32;
    if span == u32::MAX {
        return (std::mem::take(numbers), Vec::new());
    }
    numbers.resize(len.next_multiple_of(8), 0);
    let (mut held, mut sieve, mut taken) = (vec![0; numbers.len()], vec![0; len.div_ceil(8)], 0);
    for (place, bits) in (0..).step_by(8).zip(&mut sieve) {
        let eight: [u32; 8] = *numbers[place..].first_chunk().expect("they were padded");
        *bits = at_most(eight, first, span) & (u8::MAX >> (place + 8).saturating_sub(len));
        let steps = eight.as_chunks().0.iter().zip(steps_of((*bits).into(), 8));
        for (place, (&step, bits)) in (place..).step_by(STEP).zip(steps) {
            held[taken..][..STEP].copy_from_slice(&squeeze(step, bits));
            numbers[place - taken..][..STEP].copy_from_slice(&squeeze(step, !bits));
            taken += bits.count_ones() as usize;
        }
    }
    held.truncate(taken);
    numbers.truncate(len - taken);
    (held, sieve)
}
