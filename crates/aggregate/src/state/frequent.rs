//! The heaviest values of each group: a count-min sketch of their weights, and some candidates.
//!
//! The sketch is linear, but cannot say which values to ask it about. So each task also names its
//! heaviest few, and its *slack*: the weight of the heaviest that it left out. No value that nobody
//! named can weigh more than the sum of the slacks. Names too can be written as counters that add
//! up, so a rollup can hold all of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hashbrown::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Counter, Tallier, Tally, merge_cells};
use crate::group::Column;
use crate::{Error, Result};

const DEPTH: u32 = 5;
const WIDTH_BITS: u32 = 11;
const WIDTH: i64 = 1 << WIDTH_BITS;
/// An estimate is never too low, and too high by more than this share of the group's whole weight
/// with a probability of at most `e^-DEPTH`.
const ERROR: f64 = std::f64::consts::E / WIDTH as f64;
pub(crate) const CONFIDENCE: f64 = 0.99;

pub(crate) const MOST_WANTED: u32 = 100;
const NAMED_BY_A_TASK: usize = 256;
const NAMED_AT_MOST: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Frequent {
    cells: Tally,
    /// Its counts say how many tasks named each.
    pub candidates: Tally,
    #[serde(with = "crate::wire")]
    pub slacks: Vec<u64>,
}

/// Some of a group's candidates, heaviest first, by their weights and entries.
pub(crate) type Ranked = Vec<(u64, u32)>;

fn hashes(values: &Column) -> Vec<u64> {
    let mut hashes = vec![0; values.words.len()];
    values.hash_into(0, &mut hashes);
    hashes
}

fn cell(hash: u64, row: u32) -> i64 {
    i64::from(row) * WIDTH + ((hash >> (row * WIDTH_BITS)) as i64 & (WIDTH - 1))
}

/// The `most` heaviest entries of each group. Raises its slack to the weight of the next.
fn heaviest(tally: &Tally, weights: &[u64], most: usize, slacks: &mut [u64]) -> Vec<Ranked> {
    let (mut groups, hashes) = (vec![Ranked::new(); slacks.len()], hashes(&tally.values));
    for ((entry, &group), &weight) in (0..).zip(&tally.groups).zip(weights) {
        groups[group as usize].push((weight, entry));
    }
    let order = |&(weight, entry): &(u64, u32)| (Reverse(weight), hashes[entry as usize]);
    for (ranked, slack) in groups.iter_mut().zip(slacks) {
        if ranked.len() > most {
            *slack = ranked.select_nth_unstable_by_key(most, order).1.0.max(*slack);
            ranked.truncate(most);
        }
        ranked.sort_unstable_by_key(order);
    }
    groups
}

fn only(tally: &Tally, ranked: Vec<Ranked>) -> Tally {
    tally.entries(&ranked.into_iter().flatten().map(|(_, entry)| entry).collect::<Vec<_>>())
}

impl Frequent {
    /// From a task's exact weights, whose sum the caller has found to fit.
    pub fn new(exact: &Tally, groups: usize) -> Self {
        let (mut cells, hashes, mut slacks) = (Tallier::default(), hashes(&exact.values), vec![0; groups]);
        for row in 0..DEPTH {
            let places: Vec<i64> = hashes.iter().map(|&hash| cell(hash, row)).collect();
            cells.add_weighted(&exact.groups, &places, &exact.counts);
        }
        let mut candidates = only(exact, heaviest(exact, &exact.counts, NAMED_BY_A_TASK, &mut slacks));
        candidates.counts.fill(1);
        Self { cells: cells.finish(), candidates, slacks }
    }

    /// The most that [`Self::new`] makes of so many exact weights. Where groups are small, it is several times those.
    pub fn most_bytes(weights: usize, groups: usize) -> usize {
        let cells = DEPTH as usize * weights.min(groups * WIDTH as usize);
        (3 * (cells + weights.min(groups * NAMED_BY_A_TASK)) + groups) * size_of::<u64>()
    }

    pub fn bytes(&self) -> usize {
        self.cells.bytes() + self.candidates.bytes() + size_of_val(&self.slacks[..])
    }

    pub fn take(&self, groups: &[u32]) -> Self {
        let [cells, candidates] =
            [&self.cells, &self.candidates].map(|tally| tally.take(groups, self.slacks.len()));
        Self { cells, candidates, slacks: groups.iter().map(|&group| self.slacks[group as usize]).collect() }
    }

    pub fn merge(parts: Vec<(Self, &[u32])>, len: usize) -> Result<Self> {
        let (mut cells, mut candidates, mut slacks) = (Vec::new(), Vec::new(), Vec::new());
        for (part, numbers) in parts {
            cells.push((part.cells, numbers));
            candidates.push((part.candidates, numbers));
            slacks.push((part.slacks, numbers));
        }
        let mut merged = Self {
            cells: Tally::merge(cells)?,
            candidates: Tally::merge(candidates)?,
            slacks: merge_cells(slacks, len)?,
        };
        if merged.candidates.counts.len() > NAMED_AT_MOST {
            let kept = heaviest(&merged.candidates, &merged.estimates(), NAMED_AT_MOST, &mut merged.slacks);
            merged.candidates = only(&merged.candidates, kept);
        }
        Ok(merged)
    }

    fn estimates(&self) -> Vec<u64> {
        let places = self.cells.groups.iter().copied().zip(self.cells.values.words.iter().copied());
        let cells: HashMap<(i64, i64), u64> = places.zip(self.cells.counts.iter().copied()).collect();
        let estimate = |(&group, hash): (&i64, u64)| {
            (0..DEPTH)
                .map(|row| cells.get(&(group, cell(hash, row))).copied().unwrap_or(0))
                .fold(u64::MAX, u64::min)
        };
        self.candidates.groups.iter().zip(hashes(&self.candidates.values)).map(estimate).collect()
    }

    /// Each group's `k` heaviest, and an error: no weight given is too high by more, and no value
    /// left out is heavier by more than the last one given.
    pub fn top(&self, k: usize) -> (Vec<Ranked>, f64) {
        let (mut slacks, mut totals) = (self.slacks.clone(), vec![0.0; self.slacks.len()]);
        let top = heaviest(&self.candidates, &self.estimates(), k, &mut slacks);
        for (&group, &weight) in self.cells.groups.iter().zip(&self.cells.counts) {
            totals[group as usize] += weight as f64 / f64::from(DEPTH);
        }
        let error = |((ranked, slack), total): ((&Ranked, u64), f64)| {
            (slack.saturating_sub(ranked.last().map_or(0, |last| last.0)) as f64).max(ERROR * total)
        };
        let error = top.iter().zip(slacks).zip(totals).map(error).fold(0.0, f64::max);
        (top, error.ceil())
    }
}

/// A name is written at a slot given by its hash, as limbs: 1, its length, then its bytes. Summed,
/// each limb is multiplied by the first. Two names in one slot spoil each other, so each has two.
const SLOT_BITS: u32 = 26;
const LIMB_BITS: u32 = 5;
const LIMBS: usize = 1 << LIMB_BITS;
const SLACK: i32 = DEPTH as i32 * WIDTH as i32;

type Limbs = [i128; LIMBS];

/// Two parts of one hash. Under two seeds, short names come in pairs that have each other's hashes.
fn slots(name: &[u8]) -> [i32; 2] {
    let hash = xxh3_64(name);
    [0, SLOT_BITS].map(|shift| ((hash >> shift) % (1 << SLOT_BITS)) as i32)
}

/// The name in a slot, if it is alone there.
fn read_name(slot: i32, limbs: &Limbs) -> Option<Vec<u8>> {
    let times = Some(limbs[0]).filter(|&times| times > 0)?;
    let once = |&limb: &i128| u64::try_from(limb / times).ok().filter(|_| limb % times == 0);
    let limbs: Vec<u64> = limbs.iter().map(once).collect::<Option<_>>()?;
    let name: Vec<u8> =
        limbs[2..].iter().flat_map(|limb| limb.to_le_bytes()).take(limbs[1] as usize).collect();
    slots(&name).contains(&slot).then_some(name)
}

/// Every name, with its group. Each that is read is taken out of both its slots, which may leave another alone.
/// If anything is left, a name of unknown weight cannot be read, and no answer may rest on the others.
fn read_names(mut written: BTreeMap<(u32, i32), Limbs>) -> Result<Vec<(u32, Vec<u8>)>> {
    let (mut names, mut untried) = (Vec::new(), written.keys().copied().collect_vec());
    while let Some((group, slot)) = untried.pop() {
        let limbs = written[&(group, slot)];
        let Some(name) = read_name(slot, &limbs) else { continue };
        let [first, second] = slots(&name);
        for slot in [first, second].into_iter().dedup() {
            let left = written.get_mut(&(group, slot)).ok_or(Error::Mismatch)?;
            left.iter_mut().zip(limbs).for_each(|(left, limb)| *left -= limb);
            untried.push((group, slot));
        }
        names.push((group, name));
    }
    if written.values().flatten().all(|&limb| limb == 0) { Ok(names) } else { Err(Error::Mismatch) }
}

impl Frequent {
    /// Cells are components from 0, then comes the slack, and names are below 0.
    pub fn counters(&self, mut put: impl FnMut(u32, i32, i128)) -> Result<()> {
        let (cells, values) = (&self.cells, &self.candidates.values);
        for ((&group, &cell), &weight) in cells.groups.iter().zip(&cells.values.words).zip(&cells.counts) {
            put(group as u32, cell as i32, weight.into());
        }
        (0..).zip(&self.slacks).for_each(|(group, &slack)| put(group, SLACK, slack.into()));
        for (&group, &word) in self.candidates.groups.iter().zip(&values.words) {
            let name = values
                .heap
                .get(word)
                .map_or_else(|| [&[0], &word.to_le_bytes()[..]].concat(), |bytes| [&[1], bytes].concat());
            if name.len() > 8 * (LIMBS - 2) {
                return Err(Error::TooLarge);
            }
            let limb = |bytes: &[u8]| bytes.iter().rev().fold(0, |limb, &byte| limb << 8 | i128::from(byte));
            for (place, limb) in
                (0..).zip([1, name.len() as i128].into_iter().chain(name.chunks(8).map(limb)))
            {
                slots(&name)
                    .into_iter()
                    .for_each(|slot| put(group as u32, !(slot << LIMB_BITS | place), limb));
            }
        }
        Ok(())
    }

    pub fn from_counters(groups: usize, counters: impl Iterator<Item = Counter>) -> Result<Self> {
        let mut sketch = Self { slacks: vec![0; groups], ..Self::default() };
        let mut names: BTreeMap<(u32, i32), Limbs> = BTreeMap::new();
        for Counter { group, component, value } in counters {
            let weight = || u64::try_from(value).map_err(|_| Error::Overflow);
            match component {
                ..0 => {
                    names.entry((group, !component >> LIMB_BITS)).or_default()[!component as usize % LIMBS] +=
                        value
                }
                SLACK => *sketch.slacks.get_mut(group as usize).ok_or(Error::Mismatch)? += weight()?,
                _ => sketch.cells.push(group, component.into(), weight()?),
            }
        }
        for (group, name) in read_names(names)? {
            let word = match &name[..] {
                [0, word @ ..] => i64::from_le_bytes(word.try_into().map_err(|_| Error::Mismatch)?),
                [_, bytes @ ..] => sketch.candidates.values.heap.push(bytes),
                [] => return Err(Error::Mismatch),
            };
            sketch.candidates.push(group, word, 1);
        }
        Self::merge(vec![(sketch, &(0..groups as u32).collect::<Vec<_>>())], groups)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(names: impl IntoIterator<Item = [u8; 8]>) -> BTreeMap<(u32, i32), Limbs> {
        let mut written = BTreeMap::new();
        for (name, slot) in names.into_iter().flat_map(|name| slots(&name).map(|slot| (name, slot))) {
            let limbs: &mut Limbs = written.entry((0, slot)).or_default();
            limbs
                .iter_mut()
                .zip([1, 8, u64::from_le_bytes(name)])
                .for_each(|(sum, limb)| *sum += i128::from(limb));
        }
        written
    }

    #[test]
    fn names_that_share_slots_are_all_read() {
        let names = (0..50_000u64).map(u64::to_be_bytes).collect_vec();
        let written = written(names.clone());
        assert!(written.values().filter(|limbs| limbs[0] > 1).count() > 20);
        assert!(read_names(written).unwrap().into_iter().map(|(_, name)| name).sorted().eq(names));
    }

    #[test]
    fn a_name_that_cannot_be_read_fails_the_reading() {
        let mut written = written([*b"sw01oslo", *b"sw02oslo"]);
        for slot in slots(b"sw01oslo") {
            written.get_mut(&(0, slot)).unwrap()[2] += 1;
        }
        assert_eq!(read_names(written), Err(Error::Mismatch));
    }
}
