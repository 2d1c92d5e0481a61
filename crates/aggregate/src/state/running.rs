//! Integer sums while a task scans: one word a group, so that three times as many stay in the cache.
//!
//! A cell has a count in its top bits, and below it the sum of so many values, each raised by a bias so that it is not
//! negative. The sum has room for a full count, so a cell is full just when adding to it carries out. It is then
//! spilled into a [`Total`]. Groups are numbered by first sight, so those that fill their cells come early, and few
//! totals are needed.

use serde::{Deserialize, Serialize};

use super::total::Total;
use crate::wire::Record;

const VALUE_BITS: u32 = 40;
const SUM_BITS: u32 = 64 - (64 - VALUE_BITS) / 2;
const BIAS: i64 = 1 << (VALUE_BITS - 1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Running {
    #[serde(with = "crate::wire")]
    cells: Vec<Short>,
    /// For the first few groups.
    #[serde(with = "crate::wire")]
    spilled: Vec<Total>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Short(u64);

impl Record<2> for Short {
    /// The sum and the count.
    #[inline]
    fn split(&self) -> [i64; 2] {
        let count = (self.0 >> SUM_BITS) as i64;
        [(self.0 % (1 << SUM_BITS)) as i64 - count * BIAS, count]
    }

    #[inline]
    fn join([sum, count]: [i64; 2]) -> Self {
        Self(sum.wrapping_add(count.wrapping_mul((1 << SUM_BITS) + BIAS)) as u64)
    }
}

impl Running {
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.cells[..]) + size_of_val(&self.spilled[..])
    }

    pub fn resize(&mut self, groups: usize) {
        self.cells.resize(groups, Short(0));
    }

    pub fn shrink_to_fit(&mut self) {
        self.cells.shrink_to_fit();
        self.spilled.shrink_to_fit();
    }

    pub fn add(&mut self, groups: &[u32], values: &[i64]) {
        let rows = groups.iter().map(|&group| group as usize).zip(values);
        if values.iter().fold(0, |bits, value| bits | value.wrapping_add(BIAS)) >> VALUE_BITS != 0 {
            self.spilled.resize(self.cells.len(), Total::default());
            return rows.for_each(|(group, &value)| self.spilled[group].add(value));
        }
        let cells = &mut self.cells[..];
        for (group, &value) in rows {
            let one = Short::join([value, 1]);
            match cells[group].0.checked_add(one.0) {
                Some(sum) => cells[group].0 = sum,
                None => spill(&mut self.spilled, group, total_of(std::mem::replace(&mut cells[group], one))),
            }
        }
    }

    /// When all the rows are of one group.
    pub fn add_total(&mut self, group: usize, total: Total) {
        spill(&mut self.spilled, group, total);
    }

    #[inline]
    pub fn total(&self, group: usize) -> Total {
        let short = total_of(self.cells[group]);
        self.spilled.get(group).map_or(short, |&spilled| plus(spilled, short))
    }

    pub fn totals(&self) -> impl Iterator<Item = Total> {
        (0..self.len()).map(|group| self.total(group))
    }
}

#[inline]
fn total_of(cell: Short) -> Total {
    let [sum, count] = cell.split();
    Total::new(sum.into(), count as u64)
}

/// One task has too few rows to overflow either.
#[inline]
fn plus(a: Total, b: Total) -> Total {
    Total::new(a.sum().wrapping_add(b.sum()), a.count.wrapping_add(b.count))
}

#[cold]
fn spill(spilled: &mut Vec<Total>, group: usize, total: Total) {
    spilled.resize(spilled.len().max(group + 1), Total::default());
    spilled[group] = plus(spilled[group], total);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_that_fill_with_extreme_values_lose_nothing() {
        for value in [BIAS - 1, -BIAS, BIAS, -BIAS - 1, -1, i64::MAX, i64::MIN] {
            let mut running = Running::default();
            running.resize(3);
            for rows in 1..=9000 {
                running.add(&[1], &[value]);
                let total = running.total(1);
                assert_eq!((total.sum(), total.count), (i128::from(value) * i128::from(rows), rows));
                assert_eq!(Short::join(running.cells[1].split()).0, running.cells[1].0);
            }
            assert_eq!((running.total(0).count, running.total(2).count), (0, 0));
        }
    }
}
