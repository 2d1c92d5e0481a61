//! Small numbers for a vector's common values.
//!
//! A vector with a dictionary stores *codes*. The commonest value has code 0, the next 1, and so on. Every other value
//! follows them in its own order, as its distance from the least. So skew among wide values becomes a heavy tail, which
//! tiers already pack well, and no block knows that there is a dictionary.

use std::cmp::Reverse;
use std::collections::HashMap;

use foldhash::fast::FixedState;

use crate::block::BLOCK;
use crate::frame::Frame;

/// With the least value after them, they fill one block.
const MOST_ENTRIES: usize = BLOCK - 1;
/// A rarer value saves less than its entry takes.
const LEAST_COUNT: u32 = 3;
/// Codes must fit 64 bits however many entries come first.
const MOST_WIDTH: u8 = 62;

/// The common values in order of code, and then the least value.
pub struct Dictionary {
    /// What each code needs added to be its value. The last is for all further codes.
    shifts: Box<[i64]>,
}

impl Dictionary {
    /// `entries` is as [`Dictionary::propose`] gives it, and not empty.
    pub fn new(entries: Vec<i64>) -> Dictionary {
        Dictionary { shifts: (0..).zip(entries).map(|(code, value)| value.wrapping_sub(code)).collect() }
    }

    /// Entries for these values, and their codes, if they are likely to take fewer than `bits` bits so.
    pub fn propose(values: &[i64], bits: usize) -> Option<(Vec<i64>, Vec<i64>)> {
        let frame = Frame::covering(values);
        if frame.width > MOST_WIDTH || !has_repeats(values) {
            return None;
        }
        let mut codes =
            HashMap::<i64, u32, FixedState>::with_capacity_and_hasher(BLOCK, FixedState::default());
        values.iter().for_each(|&value| *codes.entry(value).or_default() += 1);
        let mut common: Vec<_> = codes.drain().filter(|&(_, count)| count >= LEAST_COUNT).collect();
        common.sort_unstable_by_key(|&(value, count)| (Reverse(count), value));
        // Codes come in whole bits, so a few more than a power of two would widen many for little.
        common.truncate(MOST_ENTRIES);

        let width = usize::from(frame.width);
        let coded = |(code, &(_, count)): (usize, _)| count as usize * (code + 1).ilog2() as usize + width;
        let others = values.len() - common.iter().map(|&(_, count)| count as usize).sum::<usize>();
        if common.iter().enumerate().map(coded).sum::<usize>() + others * width.min(bits / values.len())
            >= bits
        {
            return None;
        }
        codes.extend(common.iter().map(|&(value, _)| value).zip(0..));
        let code = |value: &i64| {
            codes.get(value).map_or(value - frame.base + common.len() as i64, |&code| code.into())
        };
        Some((
            common.iter().map(|&(value, _)| value).chain([frame.base]).collect(),
            values.iter().map(code).collect(),
        ))
    }

    /// Turns codes into their values.
    #[inline]
    pub fn look_up(&self, codes: &mut [i64]) {
        let Some(last) = self.shifts.len().checked_sub(1) else { return };
        for code in codes {
            *code = code.wrapping_add(self.shifts[(*code as u64).min(last as u64) as usize]);
        }
    }

    /// The codes of the values in `lo..=hi`, if they are one range.
    pub fn codes_between(&self, lo: i64, hi: i64) -> Option<(i64, i64)> {
        let (&shift, common) = self.shifts.split_last()?;
        let within = |&(code, shift): &(i64, &i64)| (lo..=hi).contains(&code.wrapping_add(*shift));
        match (0..).zip(common).find(within) {
            // A common value has no other code.
            Some((code, _)) => (lo == hi).then_some((code, code)),
            None => {
                let first = common.len() as i64;
                let code = |value: i64| value.saturating_sub(shift.wrapping_add(first)).saturating_add(first);
                Some((code(lo).max(first), code(hi)))
            }
        }
    }
}

/// Whether a sample has many values twice. It spares most vectors the counting.
fn has_repeats(values: &[i64]) -> bool {
    let mut sample: Vec<i64> = values.iter().copied().step_by(values.len().div_ceil(BLOCK)).collect();
    let len = sample.len();
    sample.sort_unstable();
    sample.dedup();
    sample.len() < len - len / 16
}
