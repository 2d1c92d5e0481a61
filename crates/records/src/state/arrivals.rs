//! At which times a table has rows, and since which snapshot. It tells which snapshots a horizon outlives.
//!
//! It may claim a time that has no row, or too early a snapshot, and never the reverse. So it errs only towards refusing
//! a snapshot, and only once a table's times are scattered over more runs than are kept.

use std::ops::Range;

use layout::Snapshot;
use serde::{Deserialize, Serialize};

const MOST_RUNS: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Run {
    times: Range<i64>,
    /// No earlier snapshot sees a row among them.
    first: Snapshot,
}

impl Run {
    /// How much too early a snapshot could be refused if the two were one. A snapshot that sees a row of each is lost
    /// with the earlier row anyway, so a log whose rows come in order, with no pause, is a single run.
    fn cost_of_joining(&self, next: &Run) -> u64 {
        next.times.start.abs_diff(if self.first <= next.first { self.times.end } else { self.times.start })
    }

    fn join(&mut self, next: &Run) {
        (self.times.end, self.first) = (next.times.end, self.first.min(next.first));
    }
}

/// In order of time, and none before the horizon.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Arrivals(Vec<Run>);

impl Arrivals {
    /// Takes an append's [`crate::Commit::times`].
    pub fn note(&mut self, times: &[Range<i64>], horizon: i64, first: Snapshot) {
        let (runs, mut new) = (&mut self.0, Vec::new());
        for &Range { start, end } in times {
            let mut start = start.max(horizon);
            let later = &runs[runs.partition_point(|run| run.times.end <= start)..];
            for known in later.iter().take_while(|run| run.times.start < end) {
                new.push(start..known.times.start);
                start = known.times.end;
            }
            new.push(start..end);
        }
        new.retain(|times| !times.is_empty());
        if new.is_empty() {
            return;
        }
        runs.extend(new.into_iter().map(|times| Run { times, first }));
        runs.sort_by_key(|run| run.times.start);
        runs.dedup_by(|next, run| (run.cost_of_joining(next) == 0).then(|| run.join(next)).is_some());
        while runs.len() > MOST_RUNS {
            let cheapest = (1..runs.len()).min_by_key(|&next| runs[next - 1].cost_of_joining(&runs[next]));
            let place = cheapest.expect("there are many");
            let next = runs.remove(place);
            runs[place - 1].join(&next);
        }
    }

    /// As [`Self::note`], for rows that may have come before those that it has.
    pub fn note_earlier(&mut self, mut rows: Vec<(Range<i64>, Snapshot)>, horizon: i64) {
        rows.extend(self.0.drain(..).map(|run| (run.times, run.first)));
        rows.sort_by_key(|&(_, first)| first);
        rows.into_iter().for_each(|(times, first)| self.note(&[times], horizon, first));
    }

    /// Forgets the rows before a new horizon. If there were any, this gives their earliest time and snapshot.
    pub fn expire(&mut self, horizon: i64) -> Option<(i64, Snapshot)> {
        let passed = self.0.iter().take_while(|run| run.times.start < horizon);
        let earliest = passed.map(|run| (run.times.start, run.first)).reduce(|a, b| (a.0, a.1.min(b.1)));
        self.0.retain_mut(|run| {
            run.times.start = run.times.start.max(horizon);
            !run.times.is_empty()
        });
        earliest
    }
}
