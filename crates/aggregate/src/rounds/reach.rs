//! Where a top-k's slack applies.
//!
//! A task's slack stands for the groups that it did not name, and added up over a fleet it would outweigh any winner. But
//! a port's errors are only where its switch's are. So slacks are also added up for each value of each key column,
//! over the tasks that have that value. The greatest of one column's sums is as sound a slack as the sum of all.

use serde::{Deserialize, Serialize};

use super::leaders::round_up;
use super::terse::coarse;
use crate::Keys;
use crate::kernel::group::{Column, Fingerprints};

/// A task with more values than this in a column says nothing, nor does any reply that it is merged into.
const MOST_VALUES: usize = 1024;
const HASHED_AT_ONCE: usize = 2048;

/// For each key column, the fingerprints of its values with their slacks. Values that share one share a sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Reach(Vec<Slacks>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Slacks(#[serde(with = "crate::wire")] Vec<(u16, f32)>);

impl Reach {
    /// Of the keys of so many `tasks`. `None` also for keys of one column, whose values are the groups themselves.
    pub fn of(keys: &Keys, slack: f64, tasks: u64) -> Option<Reach> {
        let values = |column: &Column| {
            let (mut seen, mut values) = ([0u64; 1 << 10], Vec::new());
            for first in (0..keys.len()).step_by(HASHED_AT_ONCE) {
                let mut hashes = vec![0; HASHED_AT_ONCE.min(keys.len() - first)];
                column.hash_into(first, &mut hashes);
                for value in hashes.into_iter().map(Fingerprints::of) {
                    let (word, bit) = (&mut seen[usize::from(value / 64)], 1 << (value % 64));
                    if *word & bit == 0 {
                        *word |= bit;
                        values.push((value, round_up(slack)));
                    }
                }
                if values.len() > MOST_VALUES.saturating_mul(tasks as usize) {
                    return None;
                }
            }
            Some(Slacks(values))
        };
        (keys.columns.len() > 1).then(|| keys.columns.iter().map(values).collect::<Option<_>>().map(Reach))?
    }

    pub fn merge<'a>(parts: impl Iterator<Item = Option<&'a Reach>>) -> Option<Reach> {
        let parts: Vec<&Reach> = parts.collect::<Option<_>>()?;
        let add_up = |column: usize| {
            let (mut places, mut sums) = (hashbrown::HashMap::new(), Vec::new());
            for part in &parts {
                for &(value, slack) in &part.0.get(column)?.0 {
                    let place = *places.entry(value).or_insert_with(|| {
                        sums.push((value, 0.0));
                        sums.len() as u32 - 1
                    });
                    sums[place as usize].1 += f64::from(slack);
                }
            }
            Some(Slacks(sums.into_iter().map(|(value, sum)| (value, round_up(sum))).collect()))
        };
        (0..parts.first()?.0.len()).map(add_up).collect::<Option<_>>().map(Reach)
    }

    /// Any group of these tasks may score this much more than was said.
    pub fn add(&mut self, forgotten: f64) {
        self.slacks().for_each(|slack| *slack = round_up(f64::from(*slack) + forgotten));
    }

    pub fn coarsen(&mut self) {
        self.slacks().for_each(|slack| *slack = coarse(*slack));
    }

    fn slacks(&mut self) -> impl Iterator<Item = &mut f32> {
        self.0.iter_mut().flat_map(|values| &mut values.0).map(|(_, slack)| slack)
    }

    pub fn slack(&self) -> f64 {
        let greatest = |values: &Slacks| values.0.iter().fold(0f32, |most, &(_, slack)| most.max(slack));
        self.0.iter().map(greatest).fold(f32::INFINITY, f32::min).into()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|values| size_of_val(&values.0[..])).sum()
    }
}
