//! The right answers, by plain loops over rows that are made again from the ledger.
//!
//! It parses no SQL and knows nothing of fragments: each query of the mix is written out by hand in
//! [`queries`] or [`unforeseen`]. Rows are made a few appends at a time and shown to every question, so memory goes to the
//! questions' groups and not to the rows.
//!
//! Long questions that differ only in their time and snapshot have nine rows in ten in common. Those are folded
//! once, and added to each.

mod compare;
mod fold;
mod queries;
mod unforeseen;

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;

pub use compare::{Expected, Verdict};
pub use fold::Fold;

use crate::ledger::Entry;
use crate::logs::{Millis, Rows, World};
use crate::mix::Question;

/// Their groups take about 300 MB over 6 million rows. For more questions the rows are made once more.
pub const QUESTIONS_A_CORE_AT_ONCE: usize = 350;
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
    let mut parts: Vec<Part> =
        questions.iter().map(|&(question, snapshot)| Part::new(question, snapshot, world)).collect();
    let families = families(questions);
    for members in &families {
        let common = members.iter().map(|&member| parts[member].scope.clone()).reduce(Scope::within);
        let common = common.expect("a family has members");
        members.iter().for_each(|&member| parts[member].except = Some(common.clone()));
        parts.push(Part { scope: common, ..Part::new(questions[members[0]].0, 0, world) });
    }
    for entries in runs(entries, ROWS_MADE_BY_A_CORE * crate::cores() as u32, |entry| entry.append.rows) {
        let made: Vec<(&Entry, Rows)> =
            entries.par_iter().map(|entry| (entry, in_order(world.rows(&entry.append)))).collect();
        for made in runs(&made, ROWS_READ_AT_ONCE, |(entry, _)| entry.append.rows) {
            let add = |part: &mut Part| made.iter().for_each(|(entry, rows)| part.add(rows, entry.snapshot));
            parts.par_iter_mut().with_max_len(4).for_each(add);
        }
        if !go_on(entries.iter().map(|entry| u64::from(entry.append.rows)).sum()) {
            return None;
        }
    }
    for (members, common) in families.iter().zip(parts.split_off(questions.len())) {
        let common = common.fold.pack();
        let members = parts.par_iter_mut().enumerate().filter(|(place, _)| members.contains(place));
        members.for_each(|(_, part)| assert!(part.fold.absorb(&common)));
    }
    Some(parts.into_iter().map(|part| part.fold).collect())
}

/// The places of long questions that are alike but for their time, where there are two or more.
fn families(questions: &[(&Question, u64)]) -> Vec<Vec<usize>> {
    let mut families: BTreeMap<String, Vec<usize>> = BTreeMap::new();
    for (place, &(question, _)) in
        questions.iter().enumerate().filter(|(_, (question, _))| question.span.is_long())
    {
        families.entry(Question { time: 0..0, ..question.clone() }.sql()).or_default().push(place);
    }
    families.into_values().filter(|members| members.len() > 1).collect()
}

/// The rows of a snapshot that lie within a time.
#[derive(Clone)]
struct Scope {
    time: Range<Millis>,
    snapshot: u64,
}

impl Scope {
    fn within(self, other: Scope) -> Scope {
        let time = self.time.start.max(other.time.start)..self.time.end.min(other.time.end);
        Scope { time, snapshot: self.snapshot.min(other.snapshot) }
    }
}

/// A fold, and the rows that it is shown.
struct Part {
    fold: Box<dyn Fold>,
    scope: Scope,
    /// Within the scope, and left to another part.
    except: Option<Scope>,
}

impl Part {
    fn new(question: &Question, snapshot: u64, world: &World) -> Part {
        Part {
            fold: unforeseen::fold(question, world).unwrap_or_else(|| queries::fold(question)),
            scope: Scope { time: question.time.clone(), snapshot },
            except: None,
        }
    }

    /// `rows` came with `snapshot`.
    fn add(&mut self, rows: &Rows, snapshot: u64) {
        let time = &self.scope.time;
        match &self.except {
            Some(except) if snapshot <= except.snapshot && !except.time.is_empty() => {
                self.fold.add(rows, time.start..except.time.start);
                self.fold.add(rows, except.time.end..time.end);
            }
            _ if snapshot <= self.scope.snapshot => self.fold.add(rows, time.clone()),
            _ => {}
        }
    }
}

/// By time. Only the late ones are not already.
fn in_order(mut rows: Rows) -> Rows {
    match &mut rows {
        Rows::Traffic(flows) => flows.sort_by_key(|flow| flow.ts),
        Rows::Errors(faults) => faults.sort_by_key(|fault| fault.ts),
    }
    rows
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
