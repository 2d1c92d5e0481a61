//! Integer sums while a task scans: one word a group, so that three times as many stay in the cache.
//!
//! A cell has a count in its top bits, and below it the sum of so many values, each raised by a bias so that it is not
//! negative. The sum has room for a full count, so a cell is full just when adding to it carries out. It is then
//! spilled into a [`Total`]. That takes thousands of rows, so few groups have one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::total::Total;
use crate::kernel::words::{indices, reorder};
use crate::wire::Record;

const VALUE_BITS: u32 = 40;
const SUM_BITS: u32 = 64 - (64 - VALUE_BITS) / 2;
/// Among so few groups, a row would often wait for the one before to be added to the same cell.
const FEW_GROUPS: usize = 64;
const COPIES: usize = 4;
/// No copy of a cell can fill with these.
const ROWS_AT_ONCE: usize = COPIES << (63 - SUM_BITS);
const BIAS: i64 = 1 << (VALUE_BITS - 1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Running {
    #[serde(with = "crate::wire")]
    cells: Vec<Short>,
    spilled: BTreeMap<u32, [i64; 3]>,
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
        size_of_val(&self.cells[..]) + self.spilled.len() * 2 * size_of::<Total>()
    }

    pub fn resize(&mut self, groups: usize) {
        self.cells.resize(groups, Short(0));
    }

    pub fn shrink_to_fit(&mut self) {
        self.cells.shrink_to_fit();
    }

    /// Adds nothing, and says so, if a value is too wide for a cell.
    #[must_use]
    pub fn add(&mut self, groups: &[u32], values: &[i64]) -> bool {
        if values.iter().fold(0, |bits, value| bits | value.wrapping_add(BIAS)) >> VALUE_BITS != 0 {
            return false;
        }
        let (are_few, cells) = (self.len() <= FEW_GROUPS.min(values.len() / 16), &mut self.cells[..]);
        let mut add = |group: u32, more: Short| {
            let cell = &mut cells[group as usize];
            match cell.0.checked_add(more.0) {
                Some(sum) => cell.0 = sum,
                None => spill(&mut self.spilled, group, total_of(std::mem::replace(cell, more))),
            }
        };
        if !are_few {
            groups.iter().zip(values).for_each(|(&group, &value)| add(group, Short::join([value, 1])));
            return true;
        }
        for (groups, values) in groups.chunks(ROWS_AT_ONCE).zip(values.chunks(ROWS_AT_ONCE)) {
            for (group, copies) in (0..).zip(&sums_of_few(groups, values)) {
                copies.iter().filter(|&&copy| copy != 0).for_each(|&copy| add(group, Short(copy)));
            }
        }
        true
    }

    /// When all the rows are of one group.
    pub fn add_total(&mut self, group: u32, total: Total) {
        spill(&mut self.spilled, group, total);
    }

    #[inline]
    pub fn total(&self, group: usize) -> Total {
        let short = total_of(self.cells[group]);
        self.spilled.get(&(group as u32)).map_or(short, |&spilled| plus(Total::join(spilled), short))
    }

    pub fn totals(&self) -> impl Iterator<Item = Total> {
        let mut spilled = self.spilled.iter();
        let mut next = spilled.next();
        (0..).zip(&self.cells).map(move |(group, &cell)| match next {
            Some((&its, &total)) if its == group => {
                next = spilled.next();
                plus(Total::join(total), total_of(cell))
            }
            _ => total_of(cell),
        })
    }

    /// The groups that have a value, in order.
    pub fn occupied(&self) -> Vec<u32> {
        let mut groups = indices(&self.cells, |cell| cell.0 != 0);
        // Only `add_total` leaves a cell empty.
        for &group in self.spilled.keys().filter(|&&group| self.cells[group as usize].0 == 0) {
            groups.insert(groups.partition_point(|&other| other < group), group);
        }
        groups
    }

    /// See [`reorder`].
    pub fn reorder(&mut self, order: &[u32]) {
        reorder(&mut self.cells, order);
        if !self.spilled.is_empty() {
            self.spilled =
                (0..).zip(order).filter_map(|(to, from)| Some((to, *self.spilled.get(from)?))).collect();
        }
    }

    /// Keeps these groups, which are in order, and numbers them anew.
    pub fn keep(&mut self, groups: &[u32]) {
        self.cells = groups.iter().map(|&group| self.cells[group as usize]).collect();
        let renumber =
            |(group, total): (&u32, &[i64; 3])| Some((groups.binary_search(group).ok()? as u32, *total));
        self.spilled = self.spilled.iter().filter_map(renumber).collect();
    }
}

/// Neighbouring rows go to different copies of their group's cell.
#[inline(never)]
fn sums_of_few(groups: &[u32], values: &[i64]) -> [[u64; COPIES]; FEW_GROUPS] {
    let mut cells = [[0; COPIES]; FEW_GROUPS];
    let mut add = |groups: &[u32], values: &[i64]| {
        for (copy, (&group, &value)) in (0..COPIES).zip(groups.iter().zip(values)) {
            cells[group as usize % FEW_GROUPS][copy] += Short::join([value, 1]).0;
        }
    };
    let (groups, values) = (groups.as_chunks::<COPIES>(), values.as_chunks::<COPIES>());
    groups.0.iter().zip(values.0).for_each(|(groups, values)| add(groups, values));
    add(groups.1, values.1);
    cells
}

/// Adds 1 for each row to its group's count, with copies likewise if the groups are few.
pub(super) fn add_counts(counts: &mut [u64], groups: &[u32]) {
    if counts.len() > FEW_GROUPS.min(groups.len() / 16) {
        return groups.iter().for_each(|&group| counts[group as usize] += 1);
    }
    let (mut cells, (whole, rest)) = ([[0u64; COPIES]; FEW_GROUPS], groups.as_chunks::<COPIES>());
    for groups in whole {
        (0..COPIES).zip(groups).for_each(|(copy, &group)| cells[group as usize % FEW_GROUPS][copy] += 1);
    }
    rest.iter().for_each(|&group| counts[group as usize] += 1);
    counts.iter_mut().zip(cells).for_each(|(count, copies)| *count += copies.iter().sum::<u64>());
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
fn spill(spilled: &mut BTreeMap<u32, [i64; 3]>, group: u32, total: Total) {
    let so_far = spilled.entry(group).or_default();
    *so_far = plus(Total::join(*so_far), total).split();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_that_fill_with_extreme_values_lose_nothing() {
        for value in [BIAS - 1, -BIAS, -1] {
            let mut running = Running::default();
            running.resize(3);
            for rows in 1..=9000 {
                assert!(running.add(&[1], &[value]));
                let total = running.total(1);
                assert_eq!((total.sum(), total.count), (i128::from(value) * i128::from(rows), rows));
                assert_eq!(Short::join(running.cells[1].split()).0, running.cells[1].0);
            }
            assert_eq!((running.total(0).count, running.total(2).count), (0, 0));
            assert!(running.totals().map(|total| total.count).eq([0, 9000, 0]));
            assert_eq!(running.occupied(), [1]);
            running.keep(&[1]);
            assert_eq!((running.len(), running.total(0).sum()), (1, i128::from(value) * 9000));
        }
    }

    #[test]
    fn long_batches_of_few_groups_lose_nothing() {
        for value in [BIAS - 1, -BIAS, -1] {
            let (mut running, groups) =
                (Running::default(), Vec::from_iter((0..40_003).map(|row| row / 39_000 * 63)));
            running.resize(FEW_GROUPS);
            assert!(running.add(&groups, &vec![value; groups.len()]));
            assert_eq!(running.occupied(), [0, 63]);
            for (total, rows) in [(running.total(0), 39_000), (running.total(63), 1003)] {
                assert_eq!((total.sum(), total.count), (i128::from(value) * i128::from(rows), rows));
            }
        }
    }

    #[test]
    fn few_groups_are_counted_as_many_are() {
        let groups = Vec::from_iter((0..4099).map(|row: u32| row * row % FEW_GROUPS as u32));
        let (mut few, mut many) = ([1; FEW_GROUPS], [1; FEW_GROUPS + 1]);
        add_counts(&mut few, &groups);
        add_counts(&mut many, &groups);
        assert_eq!(few, many[..FEW_GROUPS]);
    }

    #[test]
    fn values_that_fit_no_cell_are_refused() {
        let mut running = Running::default();
        running.resize(1);
        for value in [BIAS, -BIAS - 1, i64::MAX, i64::MIN] {
            assert!(!running.add(&[0, 0], &[1, value]));
        }
        assert_eq!(running.total(0).count, 0);
    }
}
