//! HyperLogLog with 2^14 registers, whose standard error of 0.81% puts 3% at 3.7 deviations.
//!
//! Registers alone would break the bound for small counts: two of thirty values share one in 3% of
//! groups, and one lost value is then 3.3%. So a sketch starts as a set of 26-bit hashes, which is
//! nearly exact and also smaller. Either way it depends only on the set of values seen.

use bytes::Bytes;
use hashbrown::HashTable;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Cell;
use crate::kernel::words::mix;
use crate::{Error, Result};

pub(crate) const ERROR: f64 = 0.03;
pub(crate) const CONFIDENCE: f64 = 0.999;

const BITS: u32 = 14;
const REGISTERS: usize = 1 << BITS;
const MARK_BITS: u32 = 26;
const RANK_BITS: u32 = 32 - MARK_BITS;
/// With one more, a float holds them exactly.
const QUICK_BITS: u32 = 23;
const MOST_MARKS: usize = 1792;
const TOO_HIGH: u8 = 15;
pub(crate) const FEW_SKETCHES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HyperLogLog {
    /// A mark is a hash's first bits, then its rank. All that registers would know is in it.
    Sparse(#[serde(serialize_with = "write_marks", deserialize_with = "read_marks")] HashTable<u32>),
    Dense(#[serde(serialize_with = "write_registers", deserialize_with = "read_registers")] Vec<u8>),
}

impl Default for HyperLogLog {
    fn default() -> Self {
        Self::Sparse(HashTable::new())
    }
}

fn place(&mark: &u32) -> u64 {
    u64::from(mark).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ u64::from(mark >> RANK_BITS)
}

#[inline]
fn mark_of(hash: u64) -> u32 {
    let rank = (hash << BITS | 1 << (BITS - 1)).leading_zeros() + 1;
    ((hash >> (64 - MARK_BITS)) as u32) << RANK_BITS | rank
}

/// The same, unless its rank is above [`QUICK_BITS`]. Vectors cannot count leading zeros, but they can find a float's exponent.
#[inline]
fn quick_mark_of(hash: u64) -> u32 {
    let bits = (hash >> (64 - BITS - QUICK_BITS)) as u32 % (1 << QUICK_BITS);
    let exponent = ((2 * bits + 1) as i32 as f32).to_bits() >> 23;
    ((hash >> (64 - MARK_BITS)) as u32) << RANK_BITS | (128 + QUICK_BITS - exponent)
}

/// A task's sketches are young, so a branch here would go either way.
#[inline]
fn raise(register: &mut u8, mark: u32) {
    *register = ((mark % (1 << RANK_BITS)) as u8).max(*register);
}

impl HyperLogLog {
    #[inline]
    pub fn add(&mut self, hash: u64) {
        self.mark(mark_of(hash));
    }

    /// Adds each word to the sketch of its group, of which there are at most [`FEW_SKETCHES`]. The registers are found
    /// once for all rows, and the rows of sparse sketches are left for afterwards.
    pub fn add_to_few(sketches: &mut [Self], groups: &[u32], words: &[i64]) {
        const AT_ONCE: usize = 512;
        let mut later = Vec::new();
        let mut dense: [Option<&mut [u8; REGISTERS]>; FEW_SKETCHES] = [const { None }; _];
        for (group, sketch) in sketches.iter_mut().enumerate() {
            match sketch {
                Self::Dense(registers) => dense[group] = registers.first_chunk_mut(),
                // It will probably fill, and growing step by step would take as long as the filling.
                Self::Sparse(marks) if marks.len() > MOST_MARKS / 16 => {
                    marks.reserve(MOST_MARKS.saturating_sub(marks.len()), place)
                }
                Self::Sparse(_) => {}
            }
        }
        // Behind each hash's long chain of steps, few registers would be fetched at once.
        let mut marks = [0; AT_ONCE];
        for (groups, words) in groups.chunks(AT_ONCE).zip(words.chunks(AT_ONCE)) {
            let marks = &mut marks[..words.len()];
            marks.iter_mut().zip(words).for_each(|(mark, &word)| *mark = quick_mark_of(mix(word as u64)));
            if marks.iter().fold(false, |any, mark| any | (mark % (1 << RANK_BITS) > QUICK_BITS)) {
                marks.iter_mut().zip(words).for_each(|(mark, &word)| *mark = mark_of(mix(word as u64)));
            }
            for (&group, &mark) in groups.iter().zip(&*marks) {
                match &mut dense[group as usize % FEW_SKETCHES] {
                    Some(registers) => raise(&mut registers[(mark >> (32 - BITS)) as usize], mark),
                    None => later.push((group, mark)),
                }
            }
        }
        later.into_iter().for_each(|(group, mark)| sketches[group as usize].mark(mark));
    }

    #[inline]
    fn mark(&mut self, mark: u32) {
        let Self::Dense(registers) = self else { return self.mark_sparse(mark) };
        raise(&mut registers[(mark >> (32 - BITS)) as usize], mark);
    }

    #[inline(never)]
    fn mark_sparse(&mut self, mark: u32) {
        if let Self::Sparse(marks) = self {
            if marks.len() < MOST_MARKS {
                marks.entry(place(&mark), |&known| known == mark, place).or_insert(mark);
            } else if marks.find(place(&mark), |&known| known == mark).is_none() {
                self.replace(Self::Dense(vec![0; REGISTERS]));
                self.mark(mark);
            }
        }
    }

    /// Becomes the union of `other` and this sparse sketch.
    #[cold]
    fn replace(&mut self, other: Self) {
        if let Self::Sparse(marks) = std::mem::replace(self, other) {
            marks.into_iter().for_each(|mark| self.mark(mark));
        }
    }

    /// By Ertl's estimator ("New cardinality estimation algorithms for HyperLogLog sketches"), which
    /// has no bias to correct. With 64-bit hashes its term for full registers never matters.
    pub fn estimate(&self) -> u64 {
        let registers = match self {
            Self::Sparse(marks) => return marks.len() as u64,
            Self::Dense(registers) => registers,
        };
        let mut census = [0u32; 256];
        registers.iter().for_each(|&rank| census[usize::from(rank)] += 1);
        let m = REGISTERS as f64;
        let filled = census[1..].iter().rev().fold(0.0, |sum, &count| (sum + f64::from(count)) / 2.0);
        let mut power = f64::from(census[0]) / m;
        let mut empty = power;
        for doublings in 0..32 {
            power *= power;
            empty += power * 2f64.powi(doublings);
        }
        (m * m / (2.0 * std::f64::consts::LN_2) / (m * empty + filled)).round() as u64
    }
}

impl Cell for HyperLogLog {
    fn merge(&mut self, other: Self) -> Result<()> {
        match (&mut *self, other) {
            (_, Self::Dense(theirs)) if theirs.len() != REGISTERS => return Err(Error::Mismatch),
            (Self::Dense(ours), Self::Dense(theirs)) => {
                ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours = theirs.max(*ours));
            }
            (_, Self::Sparse(marks)) => marks.into_iter().for_each(|mark| self.mark(mark)),
            (Self::Sparse(_), dense) => self.replace(dense),
        }
        Ok(())
    }

    fn extra_bytes(&self) -> usize {
        match self {
            Self::Sparse(marks) => marks.allocation_size(),
            Self::Dense(registers) => registers.len(),
        }
    }
}

/// Half a byte for each register, and then the ranks of the few that are too high for that. Every task sends a sketch
/// of every group to one relay, which would spend longer receiving them than the tasks do making them.
fn write_registers<S: Serializer>(registers: &[u8], to: S) -> Result<S::Ok, S::Error> {
    let (low, high) = registers.split_at(registers.len() / 2);
    let mut bytes: Vec<u8> =
        low.iter().zip(high).map(|(&low, &high)| low.min(TOO_HIGH) | high.min(TOO_HIGH) << 4).collect();
    for registers in registers.chunks(64).filter(|registers| has_too_high(registers)) {
        bytes.extend(registers.iter().filter(|&&rank| rank >= TOO_HIGH));
    }
    to.serialize_bytes(&bytes)
}

fn read_registers<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    let (bytes, short) = (Bytes::deserialize(from)?, || D::Error::custom("a sketch is cut short"));
    let (halves, mut ranks) = bytes.split_at_checked(REGISTERS / 2).ok_or_else(short)?;
    let mut registers = Vec::with_capacity(REGISTERS);
    registers.extend(halves.iter().map(|halves| halves & TOO_HIGH));
    registers.extend(halves.iter().map(|halves| halves >> 4));
    for registers in registers.chunks_mut(64).filter(|registers| has_too_high(registers)) {
        for register in registers.iter_mut().filter(|rank| **rank == TOO_HIGH) {
            *register = *ranks.split_off_first().ok_or_else(short)?;
        }
    }
    Ok(registers)
}

fn has_too_high(registers: &[u8]) -> bool {
    registers.iter().fold(0, |most, &rank| rank.max(most)) >= TOO_HIGH
}

fn write_marks<S: Serializer>(marks: &HashTable<u32>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(marks.iter().map(|mark| mark.to_le_bytes()))
}

fn read_marks<'de, D: Deserializer<'de>>(from: D) -> Result<HashTable<u32>, D::Error> {
    let marks = Vec::<[u8; 4]>::deserialize(from)?;
    let mut table = HashTable::with_capacity(marks.len());
    for mark in marks.into_iter().map(u32::from_le_bytes) {
        table.insert_unique(place(&mark), mark, place);
    }
    Ok(table)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn registers_of_every_rank_survive_the_wire() {
        let registers: Vec<u8> =
            (0..REGISTERS as u64).map(|place| (mix(place) % 52 * (place / 100 % 2)) as u8).collect();
        let sent = postcard::to_stdvec(&HyperLogLog::Dense(registers.clone())).unwrap();
        assert!(matches!(postcard::from_bytes(&sent), Ok(HyperLogLog::Dense(back)) if back == registers));
    }

    #[test]
    fn quick_marks_are_the_same_or_show_that_they_are_not() {
        for hash in
            (0..64_000).map(|seed| mix(seed) & !(u64::MAX >> BITS) | mix(!seed) >> BITS >> (seed % 51))
        {
            let is_high = |mark: u32| mark % (1 << RANK_BITS) > QUICK_BITS;
            assert!(quick_mark_of(hash) == mark_of(hash) || is_high(quick_mark_of(hash)), "{hash:x}");
            assert_eq!(is_high(quick_mark_of(hash)), is_high(mark_of(hash)));
        }
    }

    #[test]
    fn the_bound_holds_at_every_size_on_consecutive_values() {
        const SIZES: [u64; 10] = [1, 20, 33, 66, 500, 1_793, 5_000, 40_000, 80_000, 200_000];
        let mut misses = [0; SIZES.len()];
        for trial in 0..2_000 {
            let (mut sketch, mut seen) = (HyperLogLog::default(), 0);
            for (size, misses) in SIZES.into_iter().zip(&mut misses) {
                (seen..size).for_each(|value| sketch.add(mix(trial * 1_000_000 + value)));
                seen = size;
                *misses += u32::from(sketch.estimate().abs_diff(size) as f64 > ERROR * size as f64);
            }
        }
        assert!(misses.iter().all(|&misses| misses <= 2), "{misses:?}");
    }
}
