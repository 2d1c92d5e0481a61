//! The right answers, by plain loops over rows that are made again from the ledger.
//!
//! It parses no SQL and knows nothing of fragments: each query of the mix is written out by hand in
//! [`queries`]. Rows are made a few appends at a time and shown to every question, so memory goes to the
//! questions' groups and not to the rows.

mod compare;
mod fold;
mod queries;

use rayon::prelude::*;

pub use compare::{Expected, Verdict};
pub use fold::Fold;

use crate::ledger::Entry;
use crate::logs::{Rows, World};
use crate::mix::Question;

/// Enough appends for every core to make one at a time.
const ROWS_MADE_BY_A_CORE: u32 = 125_000;
/// Few enough rows to stay in the processors' caches while thousands of questions read them.
const ROWS_READ_AT_ONCE: u32 = 50_000;

/// What each question must answer at its snapshot.
pub fn expect(world: &World, entries: &[Entry], questions: &[(&Question, u64)]) -> Vec<Expected> {
    let folds = fold(world, entries, questions, |_| true).expect("nothing stops it");
    folds.into_par_iter().map(|fold| fold.finish(world)).collect()
}

/// What these entries add to each question at its snapshot. `go_on` hears of the rows as they are done, and may end
/// the work.
pub fn fold(
    world: &World,
    entries: &[Entry],
    questions: &[(&Question, u64)],
    go_on: impl Fn(u64) -> bool,
) -> Option<Vec<Box<dyn Fold>>> {
    let mut folds: Vec<_> = questions.iter().map(|(question, _)| queries::fold(question)).collect();
    for entries in runs(entries, ROWS_MADE_BY_A_CORE * crate::cores() as u32, |entry| entry.append.rows) {
        let made: Vec<(&Entry, Rows)> =
            entries.par_iter().map(|entry| (entry, world.rows(&entry.append))).collect();
        for made in runs(&made, ROWS_READ_AT_ONCE, |(entry, _)| entry.append.rows) {
            folds.par_iter_mut().zip(questions).with_max_len(4).for_each(|(fold, (question, snapshot))| {
                for (entry, rows) in made {
                    let times = entry.append.times();
                    let overlaps = times.start < question.time.end && question.time.start < times.end;
                    if overlaps && entry.snapshot <= *snapshot {
                        fold.add(rows);
                    }
                }
            });
        }
        if !go_on(entries.iter().map(|entry| u64::from(entry.append.rows)).sum()) {
            return None;
        }
    }
    Some(folds)
}

/// Cuts `items` into runs that each just reach `rows`.
pub(crate) fn runs<T>(items: &[T], rows: u32, rows_of: impl Fn(&T) -> u32) -> impl Iterator<Item = &[T]> {
    let mut so_far = 0;
    items.split_inclusive(move |item| {
        so_far += rows_of(item);
        let full = so_far >= rows;
        if full {
            so_far = 0;
        }
        full
    })
}

#[cfg(test)]
mod tests;
