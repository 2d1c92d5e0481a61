//! Runs of stripe ids, by which a build lists thousands of stripes in a few bytes.
//!
//! A run stands for all of one table's stripes in one cell whose ids lie in it. A table's ids only rise there, so no
//! stripe ever joins a run that was made before it.

use std::ops::RangeInclusive;

use layout::{StripeId, TableId};
use serde::{Deserialize, Serialize};

use crate::View;

/// Its ends are included, and are ids that stripes have had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub first: StripeId,
    pub last: StripeId,
}

impl From<StripeId> for Run {
    fn from(id: StripeId) -> Run {
        Run { first: id, last: id }
    }
}

impl Run {
    pub fn ids(self) -> RangeInclusive<StripeId> {
        self.first..=self.last
    }

    /// The place of the one that has `id`, among `items` whose runs are in order and apart.
    pub fn find<T>(items: &[T], run: impl Fn(&T) -> Run, id: StripeId) -> Option<usize> {
        let place = items.partition_point(|item| run(item).last < id);
        (run(items.get(place)?).first <= id).then_some(place)
    }
}

pub(crate) fn sorted<'a>(runs: impl Iterator<Item = &'a Run>) -> Vec<Run> {
    let mut runs = Vec::from_iter(runs.copied());
    runs.sort();
    runs
}

/// Whether no id is in two of these, which are in order.
pub(crate) fn are_apart(runs: &[Run]) -> bool {
    runs.iter().all(|run| run.first <= run.last) && runs.is_sorted_by(|a, b| a.last < b.first)
}

/// The ids that are in none of `runs`, which are in order and apart.
pub(crate) fn gaps(runs: &[Run]) -> impl Iterator<Item = RangeInclusive<StripeId>> {
    let starts = [0].into_iter().chain(runs.iter().map(|run| run.last.0 + 1));
    let ends = runs.iter().map(|run| run.first.0.saturating_sub(1)).chain([u64::MAX]);
    starts.zip(ends).map(|(start, end)| StripeId(start)..=StripeId(end))
}

/// The ids that are in neither list, in order. A run of one list may overlap those of the other.
pub(crate) fn gaps_of_both(
    one: &[Run],
    other: &[Run],
) -> impl Iterator<Item = RangeInclusive<StripeId>> + use<> {
    let mut runs = sorted(one.iter().chain(other));
    runs.dedup_by(|next, run| {
        let overlaps = next.first <= run.last;
        run.last = if overlaps { run.last.max(next.last) } else { run.last };
        overlaps
    });
    Vec::from_iter(gaps(&runs)).into_iter()
}

impl View {
    /// Joins the neighbours among `runs` that have no stripe of the table between them, nor any of `others`. Both are in order.
    pub(crate) fn join_runs(&self, table: TableId, mut runs: Vec<Run>, others: &[Run]) -> Vec<Run> {
        runs.dedup_by(|next, run| {
            let other = others.get(others.partition_point(|other| other.last <= run.last));
            let joins = run.last < next.first
                && other.is_none_or(|other| other.first > next.first)
                && self.count_among(table, StripeId(run.last.0 + 1)..=StripeId(next.first.0 - 1)) == 0;
            run.last = if joins { next.last } else { run.last };
            joins
        });
        runs.shrink_to_fit();
        runs
    }
}
