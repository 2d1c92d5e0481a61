//! The groups that a top-k's first reply already has in full, which often spares it the second round.
//!
//! Beside its bounds, a reply may carry the states of a few groups. It then has *all* of its rows that are of any group
//! with one of their hashes. A merged reply keeps the hashes that each of its parts has settled, and a part that is whole
//! has settled every hash. Any choice of hashes is sound, and so is none, which is what peers before version 5 choose.

use hashbrown::HashSet;

use super::Groups;
use super::leaders::{Leaders, nth_greatest};
use crate::kernel::words::indices;
use crate::state::State;
use crate::{Partial, Result};

/// For each winner, so many groups are settled for their scores, and so many for their rows. Some more are, of each kind.
const BY_SCORE: usize = 2;
const BY_ROWS: usize = 3;
const SPARE: usize = 16;
const MOST_BYTES: usize = 32 << 10;
/// A task with more groups has too many rows for a winner to score low in it by chance.
const FEW_GROUPS: usize = 1 << 16;

impl Leaders {
    /// The hashes of the groups that are likeliest to win. One task's sums are a noisy sample, and its counts less so.
    pub(super) fn likeliest(self, partial: &Partial, bytes_each: usize) -> Result<Vec<u64>> {
        let (by_score, by_rows) = (self.limit() * BY_SCORE + SPARE, self.limit() * BY_ROWS + SPARE);
        if partial.is_empty() || (by_score + by_rows).saturating_mul(bytes_each) > MOST_BYTES {
            return Ok(Vec::new());
        }
        let mut scores = Vec::with_capacity(partial.len());
        self.ranking.score_each(partial, |_, score| scores.push(score))?;
        let mut chosen = greatest(&scores, by_score);
        if partial.len() <= FEW_GROUPS {
            let rows = match &partial.states[self.ranking.measure] {
                State::Running(sums) => sums.totals().map(|total| total.count as f64).collect(),
                State::Totals(totals) => totals.iter().map(|total| total.count as f64).collect(),
                State::Exact(sums) => sums.iter().map(|sum| sum.count as f64).collect(),
                _ => Vec::new(),
            };
            chosen.extend(greatest(&rows, by_rows));
        }
        Ok(partial.keys.take(&chosen).hashes())
    }
}

/// The places of at most so many of the greatest `values`.
fn greatest(values: &[f64], most: usize) -> Vec<u32> {
    let floor = nth_greatest(values, most).unwrap_or(f64::NEG_INFINITY);
    indices(values, |value| value > floor)
}

/// All the groups with these `hashes`, with the states of the measures that are `wanted`.
pub(super) fn with_hashes(
    partial: &Partial,
    hashes: Vec<u64>,
    wanted: impl Fn(usize) -> bool,
) -> Result<Partial> {
    if hashes.is_empty() || partial.is_empty() {
        return Ok(Partial::default());
    }
    let groups = Groups::listed(hashes).select(&partial.keys);
    partial.take(&Vec::from_iter(groups.into_iter().map(|(group, _)| group)), wanted)
}

/// What all of some replies have settled. Each comes with whether it is whole, and some are not.
pub(super) fn in_common(parts: Vec<(Partial, bool)>) -> Result<Vec<Partial>> {
    let mut common: Option<Vec<u64>> = None;
    for (partial, _) in parts.iter().filter(|(_, is_whole)| !is_whole) {
        let its = HashSet::<u64>::from_iter(partial.keys.hashes());
        let common = common.get_or_insert_with(|| partial.keys.hashes());
        common.retain(|hash| its.contains(hash));
        if common.is_empty() {
            break;
        }
    }
    let common = common.unwrap_or_default();
    parts.iter().map(|(partial, _)| with_hashes(partial, common.clone(), |_| true)).collect()
}
