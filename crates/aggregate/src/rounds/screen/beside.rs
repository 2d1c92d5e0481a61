//! For measures that are beside the keys: numbers the rows of heavy keys, and bounds the others by their own values.
//!
//! The rare keys, which are most, then never get a place in a table.

use std::sync::Arc;

use expr::words::{double, flip};
use expr::{Expr, ValueType};
use layout::Table;

use super::tracker::{Tracker, UNBOUNDED};
use super::{Bounds, Depth, Pooled, Weights};
use crate::kernel::batch::Program;
use crate::kernel::group::Hasher;
use crate::{Batch, Error, Keys, Result, States};

/// Nine rows in ten should weigh no more than about this.
const USUAL_WEIGHT: f64 = 16.0;
/// The first rows count for no more than this in the mean, which one great row would otherwise decide.
const MOST_IN_MEAN: f64 = 1024.0;
const MOST_WEIGHT: i32 = 1 << 24;

/// Takes a [`Grouper`](crate::Grouper)'s place. The rows that it leaves unread get group 0, which is dropped in the end.
pub struct Skimmer {
    tracker: Tracker,
    /// Without one, each row weighs 1.
    argument: Option<Program>,
    nulls_first: bool,
    insists: bool,
    /// The values of the first rows.
    sample: Vec<f64>,
    /// A unit of weight is worth 2 to this power.
    exponent: i32,
    weights: Vec<i32>,
    has_given_up: bool,
}

/// What a [`Skimmer`] has found.
pub struct Skimmed {
    pub keys: Keys,
    pub states: Vec<States>,
    /// With what a unit of weight is worth, unless all rows have been read.
    pub unread: Option<(Bounds, f64)>,
    pub pooled: Pooled,
}

impl Skimmer {
    /// For the sum of `argument` or else a count, in descending order. A test `insists` on it, even where it does not pay.
    pub fn new(
        keys: &[Expr],
        (argument, nulls_first): (Option<&Expr>, bool),
        table: &Arc<Table>,
        rows: usize,
        depth: Depth,
        insists: bool,
    ) -> Result<Self> {
        Ok(Self {
            tracker: Tracker::new(keys, table, rows, depth, insists)?,
            argument: argument.map(|argument| Program::new(argument, table)).transpose()?,
            nulls_first,
            insists,
            sample: Vec::new(),
            exponent: 0,
            weights: Vec::new(),
            has_given_up: argument.is_some_and(|argument| !argument.ty.fits_word()),
        })
    }

    /// Whether it has given up, and need be shown no more.
    pub fn is_spoilt(&self) -> bool {
        self.has_given_up || self.tracker.is_spoilt()
    }

    pub fn bytes(&self) -> usize {
        self.tracker.bytes()
    }

    /// The part of [`Self::bytes`] that is strings.
    pub fn text_bytes(&self) -> usize {
        self.tracker.roster.text_bytes()
    }

    pub fn groups(&self) -> usize {
        self.tracker.roster.len()
    }

    /// Appends the group numbers of the next rows.
    pub fn number(&mut self, batch: &Batch, numbers: &mut Vec<u32>) -> Result<()> {
        let first = self.tracker.cells.len();
        self.weigh(batch)?;
        self.tracker.add(batch, &self.weights)?;
        self.tracker.numbers_from(first, numbers);
        if self.tracker.awaits_seats() {
            let mean_weight = self.choose_unit();
            // A winner that is no common key would be incomplete, and cost every task another pass.
            self.has_given_up |= !self.tracker.seat(mean_weight) && !self.insists;
        }
        Ok(())
    }

    fn are_doubles(&self) -> bool {
        self.argument.as_ref().is_some_and(|argument| argument.ty() == ValueType::Double)
    }

    fn weigh(&mut self, batch: &Batch) -> Result<()> {
        let are_doubles = self.are_doubles();
        self.weights.clear();
        if let Some(argument) = &mut self.argument {
            let words = argument.words(batch, &mut Hasher)?;
            // A group with nothing but NULLs would win. Otherwise a NULL may have any weight.
            self.has_given_up |= self.nulls_first && words.nulls.is_some();
            if !self.tracker.has_seats() {
                let value = |word| if are_doubles { double(flip(word)) } else { word as f64 };
                self.sample.extend((0..batch.rows).map(|row| words.get(row).map_or(0.0, value)));
            } else if are_doubles {
                let unit = 2f64.powi(self.exponent);
                self.weights.extend(words.values.iter().map(|&word| match double(flip(word)) / unit {
                    units if units <= MOST_WEIGHT.into() => (units.ceil() as i32).max(1),
                    _ => UNBOUNDED,
                }));
            } else {
                let shift = self.exponent;
                self.weights.extend(words.values.iter().map(|&word| {
                    match (word.max(1) - 1) as u64 >> shift {
                        below if below as i64 >= MOST_WEIGHT.into() => UNBOUNDED,
                        below => below as i32 + 1,
                    }
                }));
            }
        }
        self.weights.resize(batch.rows, 1);
        Ok(())
    }

    /// Returns what the first rows would have weighed, on average.
    fn choose_unit(&mut self) -> f64 {
        let mut sample = std::mem::take(&mut self.sample);
        if sample.is_empty() {
            return 1.0;
        }
        let tenth = sample.len() / 10;
        let usual = *sample.select_nth_unstable_by(tenth, |a, b| b.total_cmp(a)).1;
        let exponent = if usual > 0.0 { (usual / USUAL_WEIGHT).log2() as i32 } else { 0 };
        self.exponent = if self.are_doubles() { exponent.clamp(-100, 80) } else { exponent.clamp(0, 62) };
        let unit = 2f64.powi(self.exponent);
        let weight =
            |value: &f64| if value / unit < MOST_IN_MEAN { (value / unit).max(1.0) } else { MOST_IN_MEAN };
        sample.iter().map(weight).sum::<f64>() / sample.len() as f64
    }

    /// `states` are of all its [groups](Self::groups). `None` if it has given up.
    pub fn finish(self, states: Vec<States>) -> Result<Option<Skimmed>> {
        if self.is_spoilt() {
            return Ok(None);
        }
        let (tracker, groups) = (&self.tracker, Vec::from_iter(1..self.groups() as u32));
        let slack = tracker.slack().try_into().map_err(|_| Error::Mismatch)?;
        let unread = (slack > 0).then(|| {
            let weights = Weights { hashes: Vec::new(), excesses: Vec::new(), slack };
            (Bounds { complete: tracker.complete_among(&groups), weights }, 2f64.powi(self.exponent))
        });
        let states = states.iter().map(|states| states.take(&groups, self.groups())).collect();
        Ok(Some(Skimmed {
            keys: tracker.roster.keys(&groups)?,
            states,
            unread,
            pooled: self.tracker.into_pooled(),
        }))
    }
}
