//! `WHERE` and `GROUP BY` as a loop, and the states that are more than a sum.

use std::marker::PhantomData;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::compare::{Expected, Shape};
use crate::crew::{pack, unpack};
use crate::logs::{Fault, Flow, Millis, Rows, World};

/// One question's answer in the making.
pub trait Fold: Send {
    /// Adds those within `time` of rows that are in order of time.
    fn add(&mut self, rows: &Rows, time: Range<Millis>);
    /// Its groups, for another machine's fold of the same question to absorb.
    fn pack(self: Box<Self>) -> Bytes;
    /// False if they are not what `pack` made.
    fn absorb(&mut self, packed: &[u8]) -> bool;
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

/// What a group keeps of its rows.
pub trait State: Default + Send + Serialize + DeserializeOwned + 'static {
    /// Takes in the state of other rows.
    fn absorb(&mut self, other: Self);
}

/// The state of each key that some row has, in no order.
pub type Groups<S> = Vec<(usize, S)>;

/// Keys below this index a list, and the rest are hashed.
const SMALL_KEYS: usize = 1 << 14;

#[derive(Default)]
struct States<S> {
    small: Vec<Option<S>>,
    large: HashMap<usize, S>,
}

impl<S: State> States<S> {
    #[inline]
    fn of(&mut self, key: usize) -> &mut S {
        if key >= self.small.len() {
            if key >= SMALL_KEYS {
                return self.large.entry(key).or_default();
            }
            self.small.resize_with(key + 1, || None);
        }
        self.small[key].get_or_insert_default()
    }

    fn into_groups(self) -> Groups<S> {
        let small = self.small.into_iter().enumerate().filter_map(|(key, state)| Some((key, state?)));
        small.chain(self.large).collect()
    }
}

struct Grouping<R, S, Key, Update, Finish> {
    rows_in_range: u64,
    states: States<S>,
    key: Key,
    update: Update,
    finish: Finish,
    row: PhantomData<fn(&R)>,
}

/// Folds the rows for which `key` gives a group.
pub fn grouping<R: Row, S: State>(
    key: impl Fn(&R) -> Option<usize> + Send + 'static,
    update: impl Fn(&mut S, &R) + Send + 'static,
    finish: impl FnOnce(Groups<S>, &World) -> Shape + Send + 'static,
) -> Box<dyn Fold> {
    Box::new(Grouping { rows_in_range: 0, states: States::default(), key, update, finish, row: PhantomData })
}

impl<R, S, Key, Update, Finish> Fold for Grouping<R, S, Key, Update, Finish>
where
    R: Row,
    S: State,
    Key: Fn(&R) -> Option<usize> + Send,
    Update: Fn(&mut S, &R) + Send,
    Finish: FnOnce(Groups<S>, &World) -> Shape + Send,
{
    fn add(&mut self, rows: &Rows, time: Range<Millis>) {
        let rows = R::of(rows);
        let rows = &rows[rows.partition_point(|row| row.time() < time.start)..];
        let rows = &rows[..rows.partition_point(|row| row.time() < time.end)];
        self.rows_in_range += rows.len() as u64;
        for row in rows {
            if let Some(key) = (self.key)(row) {
                (self.update)(self.states.of(key), row);
            }
        }
    }

    fn pack(self: Box<Self>) -> Bytes {
        pack(&(self.rows_in_range, self.states.into_groups()))
    }

    fn absorb(&mut self, packed: &[u8]) -> bool {
        let Some((rows_in_range, groups)) = unpack::<(u64, Groups<S>)>(packed) else { return false };
        self.rows_in_range += rows_in_range;
        groups.into_iter().for_each(|(key, state)| self.states.of(key).absorb(state));
        true
    }

    fn finish(self: Box<Self>, world: &World) -> Expected {
        Expected { shape: (self.finish)(self.states.into_groups(), world), rows_in_range: self.rows_in_range }
    }
}

/// Sums.
impl<const N: usize> State for [i64; N]
where
    [i64; N]: Default + Serialize + DeserializeOwned,
{
    fn absorb(&mut self, other: Self) {
        self.iter_mut().zip(other).for_each(|(sum, value)| *sum += value);
    }
}

impl<A: State, B: State> State for (A, B) {
    fn absorb(&mut self, other: Self) {
        self.0.absorb(other.0);
        self.1.absorb(other.1);
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Least(pub Option<i16>);

impl State for Least {
    fn absorb(&mut self, other: Least) {
        self.0 = self.0.into_iter().chain(other.0).min();
    }
}

/// A bag of values: a count for each of the small ones, and a list of the few that are large.
#[derive(Default, Serialize, Deserialize)]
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
        let small: usize = self.counts.iter().map(|&count| count as usize).sum();
        let rank = ((small + self.large.len()) * percent).div_ceil(100).max(1);
        let mut passed = 0;
        let reaches = |&count: &u32| {
            passed += count as usize;
            passed >= rank
        };
        self.counts.iter().position(reaches).map(|value| value as i64).or_else(|| {
            let mut large = self.large.clone();
            large.sort_unstable();
            large.get(rank - small - 1).map(|&value| value.into())
        })
    }
}

impl State for Tally {
    fn absorb(&mut self, other: Tally) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.large.extend(other.large);
    }
}

/// Which values occurred, a bit for each.
#[derive(Default, Serialize, Deserialize)]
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

impl State for Seen {
    fn absorb(&mut self, other: Seen) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(other.0).for_each(|(word, more)| *word |= more);
    }
}
