//! The heaviest values of each group: a count-min sketch of their weights, and some candidates.
//!
//! The sketch is linear, but cannot say which values to ask it about. So each task also names its
//! heaviest few with their weights, and its *slack*: the weight of the heaviest that it left out. Those
//! add up to certain limits on the weight of every value, named or not. Names too can be written as
//! counters that add up, so a rollup can hold all of it.
//!
//! The candidates depend on how the rows were cut into tasks, and an answer must not. So they are used
//! only where the limits prove which values are truly the heaviest, and otherwise the rows are asked.
//! The weights given are the sketch's, which are the same for any cut. They have no say in which values
//! are listed: the highest of many estimates are just those that break the bound.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hashbrown::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Cell, Counter, Tallier, Tally, merge_cells, places};
use crate::kernel::group::Column;
use crate::{Error, Result};

const DEPTH: u32 = 5;
const WIDTH_BITS: u32 = 11;
const WIDTH: i64 = 1 << WIDTH_BITS;
pub(crate) const CONFIDENCE: f64 = 0.99;

pub(crate) const MOST_WANTED: u32 = 100;
const NAMED_BY_A_TASK: usize = 256;
const NAMED_AT_MOST: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Frequent {
    cells: Tally,
    /// Each weighs at least its count, which is its weight in the tasks that named it.
    candidates: Tally,
    /// Each candidate weighs at most this more than the slack.
    #[serde(with = "crate::wire")]
    excesses: Vec<u64>,
    /// The most that any other value of the group weighs.
    #[serde(with = "crate::wire")]
    pub slacks: Vec<u64>,
}

/// Some of a group's values, heaviest first, by their weights and entries.
pub(crate) type Ranked = Vec<(u64, u32)>;

fn hashes(values: &Column) -> Vec<u64> {
    let mut hashes = vec![0; values.words.len()];
    values.hash_into(0, &mut hashes);
    hashes
}

fn cell(hash: u64, row: u32) -> i64 {
    i64::from(row) * WIDTH + ((hash >> (row * WIDTH_BITS)) as i64 & (WIDTH - 1))
}

/// The `most` heaviest entries of each group, and the weight of the next. Ties go to the lesser hash.
fn rank(tally: &Tally, weights: &[u64], most: usize, groups: usize) -> (Vec<Ranked>, Vec<u64>) {
    let (mut all, mut next, hashes) = (vec![Ranked::new(); groups], vec![0; groups], hashes(&tally.values));
    for ((entry, &group), &weight) in (0..).zip(&tally.groups).zip(weights) {
        all[group as usize].push((weight, entry));
    }
    let order = |&(weight, entry): &(u64, u32)| (Reverse(weight), hashes[entry as usize]);
    for (ranked, next) in all.iter_mut().zip(&mut next) {
        if ranked.len() > most {
            *next = ranked.select_nth_unstable_by_key(most, order).1.0;
            ranked.truncate(most);
        }
        ranked.sort_unstable_by_key(order);
    }
    (all, next)
}

fn entries(ranked: &[Ranked]) -> Vec<u32> {
    ranked.iter().flatten().map(|&(_, entry)| entry).collect()
}

/// By how much each of the [`entries`] is over its group's floor.
fn above(ranked: &[Ranked], floors: &[u64]) -> Vec<u64> {
    let groups = ranked.iter().zip(floors);
    groups.flat_map(|(ranked, floor)| ranked.iter().map(move |(weight, _)| weight - floor)).collect()
}

/// Of values with their exact weights, the `k` heaviest in each group.
pub(crate) fn heaviest(exact: &Tally, k: usize, groups: usize) -> Tally {
    exact.entries(&entries(&rank(exact, &exact.counts, k, groups).0))
}

impl Frequent {
    /// From a task's exact weights, whose sum the caller has found to fit.
    pub fn new(exact: &Tally, groups: usize) -> Self {
        let (mut cells, hashes) = (Tallier::default(), hashes(&exact.values));
        for row in 0..DEPTH {
            let places: Vec<i64> = hashes.iter().map(|&hash| cell(hash, row)).collect();
            cells.add_weighted(&exact.groups, &places, &exact.counts);
        }
        let (named, slacks) = rank(exact, &exact.counts, NAMED_BY_A_TASK, groups);
        let (candidates, excesses) = (exact.entries(&entries(&named)), above(&named, &slacks));
        Self { cells: cells.finish(), candidates, excesses, slacks }
    }

    /// The most that [`Self::new`] makes of so many exact weights. Where groups are small, it is several times those.
    pub fn most_bytes(weights: usize, groups: usize) -> usize {
        let cells = DEPTH as usize * weights.min(groups * WIDTH as usize);
        (3 * cells + 4 * weights.min(groups * NAMED_BY_A_TASK) + groups) * size_of::<u64>()
    }

    pub fn bytes(&self) -> usize {
        let limits = size_of_val(&self.excesses[..]) + size_of_val(&self.slacks[..]);
        self.cells.bytes() + self.candidates.bytes() + limits
    }

    /// The candidates, with their excesses for counts. Merged, it has its entries in the same order as they do.
    fn excess_tally(&self) -> Tally {
        Tally { counts: self.excesses.clone(), ..self.candidates.clone() }
    }

    pub fn take(&self, groups: &[u32]) -> Self {
        let places = places(groups, self.slacks.len());
        let excesses = self.candidates.groups.iter().zip(&self.excesses);
        let excesses = excesses.filter_map(|(&group, &excess)| places[group as usize].and(Some(excess)));
        let [cells, candidates] =
            [&self.cells, &self.candidates].map(|tally| tally.take(groups, self.slacks.len()));
        let slacks = groups.iter().map(|&group| self.slacks[group as usize]).collect();
        Self { cells, candidates, excesses: excesses.collect(), slacks }
    }

    pub fn merge(parts: Vec<(Self, &[u32])>, len: usize) -> Result<Self> {
        let excesses = Tally::merge(parts.iter().map(|(part, numbers)| (part.excess_tally(), *numbers)))?;
        let (mut cells, mut candidates, mut slacks) = (Vec::new(), Vec::new(), Vec::new());
        for (part, numbers) in parts {
            cells.push((part.cells, numbers));
            candidates.push((part.candidates, numbers));
            slacks.push((part.slacks, numbers));
        }
        let mut merged = Self {
            cells: Tally::merge(cells)?,
            candidates: Tally::merge(candidates)?,
            excesses: excesses.counts,
            slacks: merge_cells(slacks, len)?,
        };
        if merged.excesses.len() > NAMED_AT_MOST {
            // The greatest excess that is forgotten becomes part of the slack.
            let (kept, forgotten) = rank(&merged.candidates, &merged.excesses, NAMED_AT_MOST, len);
            merged.candidates = merged.candidates.entries(&entries(&kept));
            merged.excesses = above(&kept, &forgotten);
            for (slack, forgotten) in merged.slacks.iter_mut().zip(forgotten) {
                slack.merge(forgotten)?;
            }
        }
        Ok(merged)
    }

    /// None is too low.
    fn estimates(&self, of: &Tally) -> Vec<u64> {
        let places = self.cells.groups.iter().copied().zip(self.cells.values.words.iter().copied());
        let cells: HashMap<(i64, i64), u64> = places.zip(self.cells.counts.iter().copied()).collect();
        let estimate = |(&group, hash): (&i64, u64)| {
            (0..DEPTH)
                .map(|row| cells.get(&(group, cell(hash, row))).copied().unwrap_or(0))
                .fold(u64::MAX, u64::min)
        };
        of.groups.iter().zip(hashes(&of.values)).map(estimate).collect()
    }

    /// The values that [`heaviest`] would find in each group where they are certain, and the other groups.
    pub fn certain(&self, k: usize) -> (Tally, Vec<u32>) {
        let Self { candidates, excesses, slacks, .. } = self;
        let (mut top, _) = rank(candidates, &candidates.counts, k, slacks.len());
        let (estimates, hashes) = (self.estimates(candidates), hashes(&candidates.values));
        let order = |weight: u64, entry: usize| (Reverse(weight), hashes[entry]);
        // At worst, the last of the list weighs its least, and every other value its most.
        let last_of = |group: usize| top[group].get(k - 1).copied().filter(|last| last.0 > slacks[group]);
        let mut is_certain: Vec<_> =
            (0..slacks.len()).map(|group| slacks[group] == 0 || last_of(group).is_some()).collect();
        for (entry, &group) in candidates.groups.iter().enumerate() {
            let group = group as usize;
            let Some((weight, last)) = last_of(group) else { continue };
            let most = estimates[entry].min(slacks[group].saturating_add(excesses[entry]));
            let may_lead = |weight_then| order(weight_then, entry) <= order(weight, last as usize);
            is_certain[group] &= may_lead(candidates.counts[entry]) || !may_lead(most);
        }
        let doubtful: Vec<u32> =
            (0..slacks.len() as u32).filter(|&group| !is_certain[group as usize]).collect();
        doubtful.iter().for_each(|&group| top[group as usize].clear());
        (candidates.entries(&entries(&top)), doubtful)
    }

    /// The entries of each group, by their estimated weights.
    pub fn weigh(&self, listed: &Tally) -> Vec<Ranked> {
        rank(listed, &self.estimates(listed), usize::MAX, self.slacks.len()).0
    }

    /// With [`CONFIDENCE`], none of a group's `k` estimates is too high by more than its error.
    ///
    /// In one row, others add over `times` the mean weight of a cell to a value's with a probability of under `1 / times`.
    pub fn errors(&self, k: u32) -> Vec<f64> {
        let mut totals = vec![0u128; self.slacks.len()];
        for (&group, &weight) in self.cells.groups.iter().zip(&self.cells.counts) {
            totals[group as usize] += u128::from(weight);
        }
        let mean = |total: u128| total as f64 / f64::from(DEPTH) / WIDTH as f64;
        let times = (f64::from(k) / (1.0 - CONFIDENCE)).powf(1.0 / f64::from(DEPTH));
        totals.into_iter().map(|total| (times * mean(total)).ceil()).collect()
    }
}

/// A name is written at a slot given by its hash, as limbs: 1, its length, then its bytes. Summed,
/// each limb is multiplied by the first. Two names in one slot spoil each other, so each has two.
const SLOT_BITS: u32 = 26;
const LIMB_BITS: u32 = 5;
const LIMBS: usize = 1 << LIMB_BITS;
/// Above so many bits, the first two limbs hold the name's weight and its excess. More limbs would be more keys of a rollup.
const LOW_BITS: u32 = 48;
const SLACK: i32 = DEPTH as i32 * WIDTH as i32;

type Limbs = [i128; LIMBS];
/// A group, a name, and its weight and excess.
type Named = (u32, Vec<u8>, [i128; 2]);

/// Two parts of one hash. Under two seeds, short names come in pairs that have each other's hashes.
fn slots(name: &[u8]) -> [i32; 2] {
    let hash = xxh3_64(name);
    [0, SLOT_BITS].map(|shift| ((hash >> shift) % (1 << SLOT_BITS)) as i32)
}

/// The name in a slot, if it is alone there.
fn read_name(slot: i32, limbs: &Limbs) -> Option<Vec<u8>> {
    let mut limbs = *limbs;
    limbs[..2].iter_mut().for_each(|limb| *limb &= (1 << LOW_BITS) - 1);
    let times = Some(limbs[0]).filter(|&times| times > 0)?;
    let once = |&limb: &i128| u64::try_from(limb / times).ok().filter(|_| limb % times == 0);
    let limbs: Vec<u64> = limbs.iter().map(once).collect::<Option<_>>()?;
    let name: Vec<u8> =
        limbs[2..].iter().flat_map(|limb| limb.to_le_bytes()).take(limbs[1] as usize).collect();
    slots(&name).contains(&slot).then_some(name)
}

/// Every name. Each that is read is taken out of both its slots, which may leave another alone.
/// If anything is left, a name of unknown weight cannot be read, and no answer may rest on the others.
fn read_names(mut written: BTreeMap<(u32, i32), Limbs>) -> Result<Vec<Named>> {
    let (mut names, mut untried) = (Vec::new(), written.keys().copied().collect_vec());
    while let Some((group, slot)) = untried.pop() {
        let limbs = written[&(group, slot)];
        let Some(name) = read_name(slot, &limbs) else { continue };
        for slot in slots(&name).into_iter().dedup() {
            let left = written.get_mut(&(group, slot)).ok_or(Error::Mismatch)?;
            left.iter_mut().zip(limbs).for_each(|(left, limb)| *left -= limb);
            untried.push((group, slot));
        }
        names.push((group, name, [limbs[0] >> LOW_BITS, limbs[1] >> LOW_BITS]));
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
        let mut unnamed = vec![0; self.slacks.len()];
        for (entry, (&group, &word)) in self.candidates.groups.iter().zip(&values.words).enumerate() {
            let name = values
                .heap
                .get(word)
                .map_or_else(|| [&[0], &word.to_le_bytes()[..]].concat(), |bytes| [&[1], bytes].concat());
            if name.len() > 8 * (LIMBS - 2) {
                // Its excess joins the slack, which must not be zero: that says that every value is named.
                unnamed[group as usize] = self.excesses[entry].max(unnamed[group as usize]).max(1);
                continue;
            }
            let limb = |bytes: &[u8]| bytes.iter().rev().fold(0, |limb, &byte| limb << 8 | i128::from(byte));
            let head = [(self.candidates.counts[entry], 1), (self.excesses[entry], name.len() as i128)];
            let head = head.map(|(high, low)| i128::from(high) << LOW_BITS | low);
            for (place, limb) in (0..).zip(head.into_iter().chain(name.chunks(8).map(limb))) {
                slots(&name)
                    .into_iter()
                    .dedup()
                    .for_each(|slot| put(group as u32, !(slot << LIMB_BITS | place), limb));
            }
        }
        for ((group, &slack), unnamed) in (0..).zip(&self.slacks).zip(unnamed) {
            put(group, SLACK, i128::from(slack) + i128::from(unnamed));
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
        for (group, name, limits) in read_names(names)? {
            let word = match &name[..] {
                [0, word @ ..] => i64::from_le_bytes(word.try_into().map_err(|_| Error::Mismatch)?),
                [_, bytes @ ..] => sketch.candidates.values.heap.push(bytes),
                [] => return Err(Error::Mismatch),
            };
            let [weight, excess] = limits.map(|limit| u64::try_from(limit).map_err(|_| Error::Overflow));
            sketch.candidates.push(group, word, weight?);
            sketch.excesses.push(excess?);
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
        assert!(read_names(written).unwrap().into_iter().map(|(_, name, _)| name).sorted().eq(names));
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
