//! A block whose values need very different widths, cut into *tiers* that each have their own frame.
//!
//! ```text
//! splits u8, then for each split: a bit for each value that is left, and a block of those whose bit is set;
//! then a block of the rest
//! ```
//! It is a prefix code whose bits are kept apart, so that every tier is still unpacked in bulk. A sum or a range never
//! puts the values back in order, and a range skips the tiers whose frames settle it.

use std::ops::Range;

use crate::Malformed;
use crate::block::{BLOCK, Block};
use crate::frame::{Frame, Shape};
use crate::framed::Scratch;
use crate::plan::{Step, first_step};
use crate::selection::is_clear;
use crate::sieve::{Bits, Sieve};
use crate::varint::Cursor;

const MOST_SPLITS: u8 = 3;

/// The tiers of a block from some tier on. They are parsed as they are scanned, so they must have been checked.
#[derive(Clone, Copy)]
pub struct Tiers<'a> {
    bytes: &'a [u8],
    len: usize,
    step: u32,
    splits: u8,
}

struct Split<'a> {
    sieve: Sieve,
    first: Block<'a>,
    rest: Tiers<'a>,
}

const CHECKED: &str = "the tiers have been checked";

impl<'a> Tiers<'a> {
    /// Appends a block of values that are already divided by their step.
    pub fn write(values: &[i64], out: &mut Vec<u8>) {
        let count = out.len();
        out.push(0);
        let mut rest = values.to_vec();
        loop {
            let frame = match first_step(&rest, out[count] < MOST_SPLITS) {
                Step::Last(shape) => return Block::write(&rest, shape, out),
                Step::Split(frame) => frame,
            };
            Sieve::of(&rest, |value| frame.holds(value)).write(rest.len(), out);
            let first = take_held(&mut rest, frame);
            Block::write(&first, Shape::quickest(&first), out);
            out[count] += 1;
        }
    }

    /// `bytes` are from a vector whose blocks have tiers, or from one whose blocks are all whole.
    #[inline]
    pub fn new(bytes: &'a [u8], tiered: bool, len: usize, step: u32) -> Result<Self, Malformed> {
        let mut cursor = Cursor(bytes);
        let splits = if tiered { cursor.at_most(MOST_SPLITS.into())? as u8 } else { 0 };
        Ok(Tiers { bytes: cursor.0, len, step, splits })
    }

    pub fn check(mut self) -> Result<(), Malformed> {
        while self.splits > 0 {
            self = self.split()?.rest;
        }
        self.last().map(drop)
    }

    #[inline]
    fn last(&self) -> Result<Block<'a>, Malformed> {
        Block::read(&mut Cursor(self.bytes), self.len, self.step)
    }

    #[inline]
    fn split(&self) -> Result<Split<'a>, Malformed> {
        let mut cursor = Cursor(self.bytes);
        let sieve = Sieve::read(&mut cursor, self.len)?;
        let first = Block::read(&mut cursor, sieve.count(), self.step)?;
        let rest = Tiers { bytes: cursor.0, len: self.len - sieve.count(), splits: self.splits - 1, ..*self };
        Ok(Split { sieve, first, rest })
    }

    pub fn decode(&self, range: Range<usize>, scratch: &mut Scratch, out: &mut Vec<i64>) {
        if range.is_empty() {
            return;
        }
        if self.splits == 0 {
            return self.last().expect(CHECKED).decode(range, scratch, out);
        }
        let Split { sieve, first, rest } = self.split().expect(CHECKED);
        let own = sieve.ranks(&range);
        let others = range.start - own.start..range.end - own.end;
        let sieve = if range.len() == self.len { sieve } else { sieve.cut(range) };
        scratch.with_values(|scratch, sides| {
            first.decode(own, scratch, sides);
            rest.decode(others, scratch, sides);
            sieve.join(sides, out);
        })
    }

    /// Appends the values whose bits are set in `words`.
    pub fn select(&self, words: &[u64], scratch: &mut Scratch, out: &mut Vec<i64>) {
        if is_clear(words) {
            return;
        }
        if self.splits == 0 {
            return self.last().expect(CHECKED).select(words, scratch, out);
        }
        let Split { sieve, first, rest } = self.split().expect(CHECKED);
        let (own, mut wanted) = (sieve.squeeze(words), Bits::default());
        wanted[..words.len()].copy_from_slice(words);
        scratch.with_values(|scratch, sides| {
            if !is_clear(&own) {
                first.select(&own, scratch, sides);
            }
            rest.select(&sieve.others().squeeze(words), scratch, sides);
            Sieve(Sieve(wanted).squeeze(&sieve.0)).join(sides, out);
        })
    }

    pub fn sum(&self, range: Range<usize>, scratch: &mut Scratch) -> i128 {
        if self.splits == 0 {
            return self.last().expect(CHECKED).sum(range, scratch);
        }
        let Split { sieve, first, rest } = self.split().expect(CHECKED);
        let own = sieve.ranks(&range);
        let others = range.start - own.start..range.end - own.end;
        first.sum(own, scratch).wrapping_add(rest.sum(others, scratch))
    }

    /// Clears the bits of values outside `lo..=hi`, which are already divided by the step.
    pub fn retain_between(&self, lo: i64, hi: i64, scratch: &mut Scratch, words: &mut [u64]) {
        if is_clear(words) {
            return;
        }
        if self.splits == 0 {
            return self.last().expect(CHECKED).retain_between(lo, hi, scratch, words);
        }
        let Split { sieve, first, rest } = self.split().expect(CHECKED);
        let (mut own, mut others) = (sieve.squeeze(words), sieve.others().squeeze(words));
        if !is_clear(&own) {
            first.retain_between(lo, hi, scratch, &mut own);
        }
        rest.retain_between(lo, hi, scratch, &mut others);
        let kept = sieve.spread(&own).into_iter().zip(sieve.others().spread(&others));
        words.iter_mut().zip(kept).for_each(|(word, (own, others))| *word &= own | others);
    }
}

/// Moves out the values that `frame` holds, with no branch: which they are cannot be predicted.
fn take_held(values: &mut Vec<i64>, frame: Frame) -> Vec<i64> {
    let (mut held, mut taken, mut left) = (vec![0; BLOCK], 0, 0);
    for place in 0..values.len() {
        let value = values[place];
        (held[taken], values[left]) = (value, value);
        taken += usize::from(frame.holds(value));
        left = place + 1 - taken;
    }
    held.truncate(taken);
    values.truncate(left);
    held
}
