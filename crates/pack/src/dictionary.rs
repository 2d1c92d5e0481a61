//! Small numbers for a vector's common values.
//!
//! A vector with a dictionary stores *codes*. The commonest value has code 0, the next 1, and so on. Every other value
//! follows them in its own order, as its distance from the least. So skew among wide values becomes a heavy tail, which
//! tiers already pack well, and no block knows that there is a dictionary.

use std::cmp::Reverse;
use std::collections::HashMap;

use foldhash::fast::FixedState;

use crate::block::{BLOCK, Meaning};
use crate::frame::Frame;

/// With the least value after them, they fill one block.
const MOST_ENTRIES: usize = BLOCK - 1;
/// A rarer value saves less than its entry takes.
const LEAST_COUNT: u32 = 3;
/// Codes must fit 64 bits however many entries come first.
const MOST_WIDTH: u8 = 62;

pub struct Dictionary {
    /// What each code needs added to be its value. The last is for all further codes. Its fixed length spares the
    /// loops that use it a check.
    shifts: [i64; BLOCK],
    /// How many common values there are.
    common: usize,
}

impl Dictionary {
    /// `entries` are as in a [`Coder`]: at least one, and at most a block.
    pub fn new(entries: &[i64]) -> Dictionary {
        let common = entries.len() - 1;
        let mut shifts = [entries[common].wrapping_sub(common as i64); BLOCK];
        shifts
            .iter_mut()
            .zip(0..)
            .zip(entries)
            .for_each(|((shift, code), value)| *shift = value.wrapping_sub(code));
        Dictionary { shifts, common }
    }

    /// What a code stands for.
    #[inline]
    pub fn meaning(&self) -> impl Meaning {
        let shifts = &self.shifts;
        move |code: i64| {
            // All ones for a code past the table. `min` would become a branch, which cannot be predicted.
            let beyond = (MOST_ENTRIES as i64).wrapping_sub(code) >> 63;
            code.wrapping_add(shifts[(code | beyond) as usize % BLOCK])
        }
    }

    /// The codes of the values in `lo..=hi`, if they are one range.
    pub fn codes_between(&self, lo: i64, hi: i64) -> Option<(i64, i64)> {
        let (common, shift) = (&self.shifts[..self.common], self.shifts[self.common]);
        let least = shift.wrapping_add(self.common as i64);
        let lo = lo.max(least);
        if hi < lo {
            return Some((0, -1));
        }
        let within = |&(code, shift): &(i64, &i64)| (lo..=hi).contains(&code.wrapping_add(*shift));
        match (0..).zip(common).find(within) {
            // A common value has no other code.
            Some((code, _)) => (lo == hi).then_some((code, code)),
            None => {
                let first = common.len() as i64;
                let code = |value: i64| value.saturating_sub(least).saturating_add(first);
                Some((code(lo), code(hi)))
            }
        }
    }
}

/// The encoder's side of a dictionary.
pub struct Coder {
    /// The common values in order of code, and then the least value.
    pub entries: Vec<i64>,
    codes: HashMap<i64, u32, FixedState>,
}

impl Coder {
    /// `None` if the values plainly have no use for one.
    pub fn of(values: &[i64]) -> Option<Coder> {
        let frame = Frame::covering(values);
        if frame.width > MOST_WIDTH || !has_repeats(values) {
            return None;
        }
        let mut codes =
            HashMap::with_capacity_and_hasher(values.len().min(16 * BLOCK), FixedState::default());
        values.iter().for_each(|&value| *codes.entry(value).or_default() += 1);
        let mut common: Vec<_> = codes.drain().filter(|&(_, count)| count >= LEAST_COUNT).collect();
        common.sort_unstable_by_key(|&(value, count)| (Reverse(count), value));
        let mut entries: Vec<i64> = common.into_iter().take(MOST_ENTRIES).map(|(value, _)| value).collect();
        codes.extend(entries.iter().copied().zip(0..));
        entries.push(frame.base);
        Some(Coder { entries, codes })
    }

    pub fn codes(&self, values: &[i64]) -> Vec<i64> {
        let (least, common) = self.entries.split_last().expect("there is a least value");
        let code = |value: &i64| {
            self.codes.get(value).map_or(value - least + common.len() as i64, |&code| code.into())
        };
        values.iter().map(code).collect()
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
