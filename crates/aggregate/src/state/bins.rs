//! The entries of a large tally while it is made.
//!
//! One hash table of them would miss the cache for every row. So rows are only appended, each to the bin of its hash, and
//! the equal entries of a bin are joined when it is full. That table is small.

use super::Tally;
use crate::{Error, Result};

const BIN_BITS: u32 = 8;
/// A bin grows to so many entries before any are joined.
const LEAST_FULL: usize = 512;

#[derive(Clone, Copy)]
struct Entry {
    value: i64,
    /// A count, or the bits of a set.
    amount: u64,
    group: u32,
    /// The bits of its hash after those that chose its bin.
    hash: u32,
}

pub(super) struct Bins {
    bins: Box<[Vec<Entry>; 1 << BIN_BITS]>,
    is_set: bool,
    /// For the bin whose entries are being joined: the places of its entries, counted from 1.
    table: Vec<u32>,
}

impl Bins {
    pub fn new(is_set: bool) -> Self {
        Self { bins: Box::new(std::array::from_fn(|_| Vec::new())), is_set, table: Vec::new() }
    }

    /// At least as many as differ.
    pub fn len(&self) -> usize {
        self.bins.iter().map(Vec::len).sum()
    }

    pub fn bytes(&self) -> usize {
        self.bins.iter().map(|bin| bin.capacity() * size_of::<Entry>()).sum()
    }

    pub fn add(&mut self, groups: &[i64], values: &[i64], amounts: impl Iterator<Item = u64>) -> Result<()> {
        for ((&group, &value), amount) in groups.iter().zip(values).zip(amounts) {
            let folded = u128::from((value ^ group.rotate_right(27)) as u64) * 0xd6e8_feb8_6659_fd93;
            let hash = (folded as u64 ^ (folded >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let bin = &mut self.bins[(hash >> (64 - BIN_BITS)) as usize];
            if bin.len() == bin.capacity() && bin.len() >= LEAST_FULL {
                join_equals(bin, self.is_set, &mut self.table)?;
                bin.reserve_exact(bin.len());
            }
            bin.push(Entry { value, amount, group: group as u32, hash: (hash >> (32 - BIN_BITS)) as u32 });
        }
        Ok(())
    }

    /// It has no heap yet.
    pub fn finish(mut self) -> Result<Tally> {
        self.bins.iter_mut().try_for_each(|bin| join_equals(bin, self.is_set, &mut self.table))?;
        let (len, mut tally) = (self.len(), Tally { is_set: self.is_set, ..Tally::default() });
        (tally.groups, tally.values.words) = (Vec::with_capacity(len), Vec::with_capacity(len));
        tally.counts.reserve_exact(len);
        for entries in self.bins.iter_mut().map(std::mem::take) {
            tally.groups.extend(entries.iter().map(|entry| i64::from(entry.group)));
            tally.values.words.extend(entries.iter().map(|entry| entry.value));
            tally.counts.extend(entries.iter().map(|entry| entry.amount));
        }
        Ok(tally)
    }
}

fn join_equals(bin: &mut Vec<Entry>, is_set: bool, table: &mut Vec<u32>) -> Result<()> {
    let (entries, mut kept) = (&mut bin[..], 0);
    // So sparse that a search seldom meets another entry, which would be a mispredicted branch.
    let slots = (4 * entries.len()).next_power_of_two();
    table.clear();
    table.resize(slots, 0);
    for next in 0..entries.len() {
        let entry = entries[next];
        let mut slot = ((u64::from(entry.hash) * slots as u64) >> 32) as usize;
        loop {
            let Some(place) = table[slot].checked_sub(1) else {
                (entries[kept], kept) = (entry, kept + 1);
                table[slot] = kept as u32;
                break;
            };
            let known = &mut entries[place as usize];
            if (known.value == entry.value) & (known.group == entry.group) {
                let joined = if is_set {
                    Some(known.amount | entry.amount)
                } else {
                    known.amount.checked_add(entry.amount)
                };
                let Some(joined) = joined else { return Err(Error::Overflow) };
                known.amount = joined;
                break;
            }
            slot = (slot + 1) & (slots - 1);
        }
    }
    bin.truncate(kept);
    Ok(())
}

#[cfg(test)]
#[test]
fn each_pair_comes_out_once_with_all_of_its_amounts() {
    use std::collections::BTreeMap;

    use crate::kernel::words::mix;
    for is_set in [false, true] {
        let (mut bins, mut truth) = (Bins::new(is_set), BTreeMap::new());
        for row in 0..1_500_000 {
            let (group, value, amount) =
                (row as i64 % 3, mix(row) as i64 >> (row % 24 + 40), 1 << (mix(!row) % 20));
            let all: &mut u64 = truth.entry((group, value)).or_default();
            *all = if is_set { *all | amount } else { *all + amount };
            bins.add(&[group], &[value], [amount].into_iter()).unwrap();
        }
        let Tally { groups, values, counts, .. } = bins.finish().unwrap();
        let mut entries = Vec::from_iter(groups.into_iter().zip(values.words).zip(counts));
        entries.sort_unstable();
        assert!(entries.into_iter().eq(truth));
    }
}
