//! `WHERE` and `GROUP BY` as a loop, and the states that are more than a sum.

use std::iter::repeat_n;
use std::marker::PhantomData;
use std::ops::Range;

use super::compare::{Expected, Shape};
use crate::logs::{Fault, Flow, Millis, Rows, World};

/// One question's answer in the making.
pub trait Fold: Send {
    fn add(&mut self, rows: &Rows);
    fn finish(self: Box<Self>, world: &World) -> Expected;
}

pub trait Row: Sized + 'static {
    /// Nothing, if the rows are another table's.
    fn of(rows: &Rows) -> &[Self];
    fn time(&self) -> Millis;
}

impl Row for Flow {
    fn of(rows: &Rows) -> &[Flow] {
        if let Rows::Traffic(flows) = rows { flows } else { &[] }
    }

    fn time(&self) -> Millis {
        self.ts
    }
}

impl Row for Fault {
    fn of(rows: &Rows) -> &[Fault] {
        if let Rows::Errors(faults) = rows { faults } else { &[] }
    }

    fn time(&self) -> Millis {
        self.ts
    }
}

/// The state of each key, which is a small number. `None` for a key that no row has.
pub type Groups<S> = Vec<Option<S>>;

struct Grouping<R, S, Key, Update, Finish> {
    time: Range<Millis>,
    rows_in_range: u64,
    groups: Groups<S>,
    key: Key,
    update: Update,
    finish: Finish,
    row: PhantomData<fn(&R)>,
}

/// Folds the rows within `time` for which `key` gives a group.
pub fn grouping<R: Row, S: Default + Send + 'static>(
    time: Range<Millis>,
    key: impl Fn(&R) -> Option<usize> + Send + 'static,
    update: impl Fn(&mut S, &R) + Send + 'static,
    finish: impl FnOnce(Groups<S>, &World) -> Shape + Send + 'static,
) -> Box<dyn Fold> {
    Box::new(Grouping { time, rows_in_range: 0, groups: Vec::new(), key, update, finish, row: PhantomData })
}

impl<R, S, Key, Update, Finish> Fold for Grouping<R, S, Key, Update, Finish>
where
    R: Row,
    S: Default + Send,
    Key: Fn(&R) -> Option<usize> + Send,
    Update: Fn(&mut S, &R) + Send,
    Finish: FnOnce(Groups<S>, &World) -> Shape + Send,
{
    fn add(&mut self, rows: &Rows) {
        let (time, mut in_range) = (self.time.clone(), 0);
        for row in R::of(rows).iter().filter(|row| time.contains(&row.time())) {
            in_range += 1;
            let Some(key) = (self.key)(row) else { continue };
            if key >= self.groups.len() {
                self.groups.resize_with(key + 1, || None);
            }
            (self.update)(self.groups[key].get_or_insert_default(), row);
        }
        self.rows_in_range += in_range;
    }

    fn finish(self: Box<Self>, world: &World) -> Expected {
        Expected { shape: (self.finish)(self.groups, world), rows_in_range: self.rows_in_range }
    }
}

/// A bag of values: a count for each of the small ones, and a list of the few that are large.
#[derive(Default)]
pub struct Tally {
    counts: Vec<u32>,
    large: Vec<u32>,
}

impl Tally {
    const SMALL: usize = 1 << 17;

    pub fn add(&mut self, value: Option<u32>) {
        let Some(value) = value else { return };
        self.counts.resize(Tally::SMALL, 0);
        match self.counts.get_mut(value as usize) {
            Some(count) => *count += 1,
            None => self.large.push(value),
        }
    }

    /// The value at rank `max(1, ceil(percent / 100 * n))`.
    pub fn quantile(&self, percent: usize) -> Option<i64> {
        let mut large = self.large.clone();
        large.sort_unstable();
        let small = (0..).zip(&self.counts).flat_map(|(value, &count)| repeat_n(value, count as usize));
        let mut sorted = small.chain(large);
        let count = self.counts.iter().map(|&count| count as usize).sum::<usize>() + self.large.len();
        sorted.nth((count * percent).div_ceil(100).max(1) - 1).map(i64::from)
    }
}

/// Which values occurred, a bit for each.
#[derive(Default)]
pub struct Seen(Vec<u64>);

impl Seen {
    pub fn add(&mut self, value: u32) {
        let word = value as usize / 64;
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        self.0[word] |= 1 << (value % 64);
    }

    pub fn count(&self) -> i64 {
        self.0.iter().map(|word| i64::from(word.count_ones())).sum()
    }
}
