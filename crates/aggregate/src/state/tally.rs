//! How often each value occurs in each group, for all groups in one sparse list.
//!
//! The same list serves as a set. An entry is then a block of 64 neighbouring words, and in place of a
//! count it has a bit for each. Identifiers are usually dense, so that is up to 64 times smaller.

use expr::words::Words;
use serde::{Deserialize, Serialize};

use super::bins::Bins;
use super::places;
use crate::kernel::group::{Column, Interner, Keys, Numberer, Union};
use crate::rounds::Paged;
use crate::{Error, Result};

/// A hash table of more entries leaves the cache, so they go to [`Bins`].
const MOST_HASHED: usize = 1 << 14;
const FITS: &str = "a tallier is given no more than fits a count";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    #[serde(with = "crate::wire")]
    pub groups: Vec<i64>,
    pub values: Column,
    #[serde(with = "crate::wire::counts")]
    pub counts: Vec<u64>,
    pub is_set: bool,
    #[serde(skip)]
    pub paged: Paged,
}

impl Tally {
    fn new(pairs: Keys, counts: Vec<u64>, is_set: bool) -> Self {
        let [groups, values] = <[Column; 2]>::try_from(pairs.columns).expect("pairs have two columns");
        Self { groups: groups.words, values, counts, is_set, ..Self::default() }
    }

    /// Only a merge joins entries that are equal.
    pub fn push(&mut self, group: u32, value: i64, count: u64) {
        self.groups.push(group.into());
        self.values.push(Some(value));
        self.counts.push(count);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.groups[..]) + self.values.bytes() + size_of_val(&self.counts[..])
    }

    pub fn entries(&self, entries: &[u32]) -> Self {
        Self {
            groups: entries.iter().map(|&entry| self.groups[entry as usize]).collect(),
            values: self.values.take(entries),
            counts: entries.iter().map(|&entry| self.counts[entry as usize]).collect(),
            is_set: self.is_set,
            paged: Paged::default(),
        }
    }

    /// By group, and then by a hash of the value.
    pub fn sorted(&self) -> Self {
        let mut hashes = vec![0; self.groups.len()];
        self.values.hash_into(0, &mut hashes);
        let mut entries = Vec::from_iter(0..hashes.len() as u32);
        entries.sort_unstable_by_key(|&entry| (self.groups[entry as usize], hashes[entry as usize]));
        self.entries(&entries)
    }

    /// Keeps these of `len` groups, numbered anew.
    pub fn take(&self, groups: &[u32], len: usize) -> Self {
        let places = places(groups, len);
        let kept = (0..).zip(&self.groups).filter(|&(_, &group)| places[group as usize].is_some());
        let mut taken = self.entries(&kept.map(|(entry, _)| entry).collect::<Vec<_>>());
        taken.groups.iter_mut().for_each(|group| *group = places[*group as usize].map_or(0, i64::from));
        taken
    }

    /// Each part comes with the new numbers of its groups.
    pub fn merge<'n>(parts: impl IntoIterator<Item = (Self, &'n [u32])>) -> Result<Self> {
        let parts = Vec::from_iter(parts);
        if parts.iter().map(|(part, _)| part.counts.len()).sum::<usize>() > 2 * MOST_HASHED {
            return Self::merge_in_bins(parts);
        }
        let mut union = Union::new(2).expecting(parts.iter().map(|(part, _)| part.counts.len()));
        let (mut counts, mut is_set) = (Vec::new(), false);
        for (mut part, numbers) in parts {
            part.renumber(numbers)?;
            let groups = Column { words: part.groups, ..Column::default() };
            let entries = union.number(&Keys::new(part.counts.len(), vec![groups, part.values]))?;
            counts.resize(union.len(), 0);
            is_set |= part.is_set;
            if part.is_set {
                entries.iter().zip(part.counts).for_each(|(&entry, bits)| counts[entry as usize] |= bits);
            } else {
                add_counts(&entries, &part.counts, &mut counts)?;
            }
        }
        Ok(Self::new(union.finish(), counts, is_set))
    }

    fn merge_in_bins(parts: Vec<(Self, &[u32])>) -> Result<Self> {
        let (mut bins, mut interner) =
            (Bins::new(parts.iter().any(|(part, _)| part.is_set)), Interner::default());
        for (mut part, numbers) in parts {
            part.renumber(numbers)?;
            let Self { groups, values: Column { mut words, nulls, heap }, counts, .. } = part;
            if [groups.len(), words.len()] != [counts.len(); 2] || !nulls.is_empty() {
                return Err(Error::Mismatch);
            }
            heap.rename(&mut words, &mut interner);
            bins.add(&groups, &words, counts.into_iter())?;
        }
        let mut merged = bins.finish()?;
        merged.values.heap = interner.heap;
        Ok(merged)
    }

    /// Gives its groups their new `numbers`.
    pub fn renumber(&mut self, numbers: &[u32]) -> Result<()> {
        for group in &mut self.groups {
            let Some(&number) = numbers.get(*group as usize) else { return Err(Error::Mismatch) };
            *group = number.into();
        }
        Ok(())
    }

    /// For each group, the entry that holds its `rank`th value, counting from 1 in the order of
    /// `key`, and the rank within that entry.
    pub fn seek(&self, ranks: &[Option<u64>], key: &[impl Ord + Copy]) -> Vec<Option<(u32, u64)>> {
        let mut order: Vec<_> = (0..self.counts.len()).map(|entry| (key[entry], entry as u32)).collect();
        order.sort_unstable();
        let (mut ranks, mut found) = (ranks.to_vec(), vec![None; ranks.len()]);
        for (_, entry) in order {
            let (group, count) = (self.groups[entry as usize] as usize, self.counts[entry as usize]);
            ranks[group] = match ranks[group] {
                Some(rank) if rank > count => Some(rank - count),
                reached => {
                    found[group] = found[group].or(reached.map(|rank| (entry, rank)));
                    None
                }
            };
        }
        found
    }

    /// How many values each of `len` groups has.
    pub fn totals(&self, len: usize) -> Vec<u64> {
        let mut totals = vec![0; len];
        self.groups.iter().zip(&self.counts).for_each(|(&group, count)| totals[group as usize] += count);
        totals
    }
}

fn add_counts(entries: &[u32], added: &[u64], counts: &mut [u64]) -> Result<()> {
    for (&entry, &added) in entries.iter().zip(added) {
        let count = &mut counts[entry as usize];
        let Some(sum) = count.checked_add(added) else { return Err(Error::Overflow) };
        *count = sum;
    }
    Ok(())
}

/// All that it is given must fit a count together.
pub(crate) struct Tallier {
    pairs: Numberer,
    counts: Vec<u64>,
    is_set: bool,
    /// Take the place of those two once they are large.
    bins: Option<Bins>,
    pub interner: Interner,
}

impl Default for Tallier {
    fn default() -> Self {
        Self {
            pairs: Numberer::new(2),
            counts: Vec::new(),
            is_set: false,
            bins: None,
            interner: Interner::default(),
        }
    }
}

impl Tallier {
    fn join(&mut self, groups: &[i64], values: &[i64], amounts: impl Iterator<Item = u64>) {
        if self.pairs.len() > MOST_HASHED && self.pairs.is_hashed() {
            let [groups, values] = &std::mem::replace(&mut self.pairs, Numberer::new(2)).finish().columns[..]
            else {
                unreachable!("pairs have two columns")
            };
            let counts = std::mem::take(&mut self.counts).into_iter();
            self.bins.insert(Bins::new(self.is_set)).add(&groups.words, &values.words, counts).expect(FITS);
        }
        if let Some(bins) = &mut self.bins {
            return bins.add(groups, values, amounts).expect(FITS);
        }
        let mut entries = Vec::new();
        self.pairs.number(&[Words::dense(groups), Words::dense(values)], values.len(), &mut entries);
        self.counts.resize(self.pairs.len(), 0);
        let (counts, rows) = (&mut self.counts[..], entries.into_iter().zip(amounts));
        match self.is_set {
            true => rows.for_each(|(entry, bits)| counts[entry as usize] |= bits),
            false => rows.for_each(|(entry, count)| counts[entry as usize] += count),
        }
    }

    pub fn add(&mut self, groups: &[i64], values: &[i64]) {
        self.join(groups, values, values.iter().map(|_| 1));
    }

    /// Names mean nothing outside this task, so each has a block to itself.
    pub fn add_members(&mut self, groups: &[i64], values: &[i64], has_names: bool) {
        // Names and other words come in no order, so telling them apart is no branch.
        let of_name = move |word: i64| word >> 63 & -i64::from(has_names);
        let blocks = Vec::from_iter(values.iter().map(|&word| word >> (6 & !of_name(word))));
        self.is_set = true;
        self.join(groups, &blocks, values.iter().map(|&word| 1 << (word & 63 & !of_name(word))));
    }

    pub fn add_weighted(&mut self, groups: &[i64], values: &[i64], weights: &[u64]) {
        self.join(groups, values, weights.iter().copied());
    }

    /// Or more.
    pub fn distinct(&self) -> usize {
        self.bins.as_ref().map_or(self.counts.len(), Bins::len)
    }

    pub fn bytes(&self) -> usize {
        self.pairs.bytes()
            + size_of_val(&self.counts[..])
            + self.bins.as_ref().map_or(0, Bins::bytes)
            + self.interner.bytes()
    }

    pub fn finish(self) -> Tally {
        let mut tally = match self.bins {
            Some(bins) => bins.finish().expect(FITS),
            None => Tally::new(self.pairs.finish(), self.counts, self.is_set),
        };
        tally.values.heap = self.interner.heap;
        tally
    }
}
