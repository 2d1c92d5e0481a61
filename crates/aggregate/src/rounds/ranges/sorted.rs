//! A partial result in the order of its buckets, so that taking a run of them costs only what is taken.

use std::borrow::Cow;

use super::{BUCKET_BITS, BUCKETS, Buckets, Weights};
use crate::kernel::group::Column;
use crate::kernel::words::STRETCH;
use crate::state::{Ranks, State, Tally};
use crate::{Error, Job, Partial, Result};

/// So many hashes stay in the cache.
const HASHED_AT_ONCE: usize = 2048;

pub(super) struct Sorted<'a> {
    partial: &'a Partial,
    groups: Order,
    /// For each state that lists values, those and their order.
    lists: Vec<Option<(Cow<'a, Tally>, Order)>>,
    /// Where each group is in `groups`, if there are lists.
    places: Vec<u32>,
}

/// Things by their buckets.
struct Order {
    items: Vec<u32>,
    /// Where each bucket's begin, and where the last one's end.
    starts: Vec<u32>,
}

impl Order {
    fn new(buckets: &[u16]) -> Self {
        let mut starts = vec![0; BUCKETS + 1];
        buckets.iter().for_each(|&bucket| starts[usize::from(bucket) + 1] += 1);
        (0..BUCKETS).for_each(|bucket| starts[bucket + 1] += starts[bucket]);
        let (mut items, mut next) = (vec![0; buckets.len()], starts.clone());
        for (item, &bucket) in (0..).zip(buckets) {
            let next = &mut next[usize::from(bucket)];
            items[*next as usize] = item;
            *next += 1;
        }
        Self { items, starts }
    }

    fn of(&self, run: Buckets) -> &[u32] {
        &self.items[self.starts[run.numbers().start] as usize..self.starts[run.numbers().end] as usize]
    }

    /// Shares out what all the items take.
    fn weights(&self, bytes: usize) -> Weights {
        let each = bytes.div_ceil(self.items.len().max(1)) as u64;
        Weights(self.starts.windows(2).map(|ends| u64::from(ends[1] - ends[0]) * each).collect())
    }

    /// For items that differ in their `bytes`.
    fn own_weights(&self, bytes: impl Fn(usize) -> usize) -> Weights {
        let items = self.starts.windows(2).map(|ends| &self.items[ends[0] as usize..ends[1] as usize]);
        Weights(items.map(|items| items.iter().map(|&item| bytes(item as usize) as u64).sum()).collect())
    }

    /// Of a column with a row for each item. Each row gets its own copy of its string when its range is finished.
    fn column_weights(&self, column: &Column) -> Weights {
        let mut weights = self.weights(column.bytes() - column.heap.bytes());
        if !column.heap.is_empty() {
            let string = |row| column.heap.get(*column.words.get(row)?);
            weights.add(&self.own_weights(|row| string(row).map_or(0, <[u8]>::len)));
        }
        weights
    }
}

impl<'a> Sorted<'a> {
    pub fn new(partial: &'a Partial, by: &[usize]) -> Result<Self> {
        let buckets = buckets_of(partial, by)?;
        let in_order = |tally: Cow<'a, Tally>| {
            let theirs = tally.groups.iter().map(|&group| buckets.get(group as usize).copied());
            let order = Order::new(&theirs.collect::<Option<Vec<_>>>().ok_or(Error::Mismatch)?);
            Ok((tally, order))
        };
        let lists = partial.states.iter().map(|state| list_of(state).map(in_order).transpose());
        let (lists, groups) = (lists.collect::<Result<Vec<_>>>()?, Order::new(&buckets));
        let mut places = Vec::new();
        if lists.iter().any(Option::is_some) {
            places.resize(partial.len(), 0);
            (0..).zip(&groups.items).for_each(|(place, &group)| places[group as usize] = place);
        }
        Ok(Self { partial, groups, lists, places })
    }

    pub fn weights(&self, job: &Job) -> Weights {
        let mut weights = self.groups.weights(0);
        self.partial.keys.columns.iter().for_each(|key| weights.add(&self.groups.column_weights(key)));
        for ((state, measure), list) in self.partial.states.iter().zip(&job.measures).zip(&self.lists) {
            let least = measure.group_bytes();
            match (state, list) {
                (_, Some((tally, order))) => {
                    weights.add(&order.weights(tally.bytes() - tally.values.bytes()));
                    weights.add(&order.column_weights(&tally.values));
                }
                (State::Extremes(best), _) => {
                    let string = |group: usize| best.get(group)?.bytes.as_deref();
                    weights
                        .add(&self.groups.own_weights(|group| least + string(group).map_or(0, <[u8]>::len)));
                }
                _ => weights.add(&self.groups.weights(state.bytes().max(self.partial.len() * least))),
            }
        }
        weights
    }

    pub fn take(&self, run: Buckets) -> Partial {
        let (groups, before) = (self.groups.of(run), self.groups.starts[run.numbers().start]);
        let take = |(state, list): (&State, &Option<(Cow<Tally>, Order)>)| {
            let Some((tally, order)) = list else { return state.take(groups, self.partial.len()) };
            let mut tally = tally.entries(order.of(run));
            tally.groups.iter_mut().for_each(|group| *group = (self.places[*group as usize] - before).into());
            if !matches!(state, State::Ranks(_)) {
                return State::Tally(tally);
            }
            // They leave their task, so nothing may tell their rows.
            let mut ranks = Ranks::default();
            ranks.add(&tally.groups, &tally.values.words);
            State::Ranks(ranks.sorted())
        };
        let states = self.partial.states.iter().zip(&self.lists).map(take).collect();
        Partial { keys: self.partial.keys.take(groups), states }
    }
}

/// Sorts each [`STRETCH`] of the groups by itself. Taking one run after another then reads each stretch from its start to
/// its end, where nearly every group would have been a miss of the cache.
pub(super) fn sort_stretches(partial: &mut Partial, by: &[usize]) -> Result<()> {
    let len = partial.len();
    let is_sound = partial.keys.columns.iter().all(|column| column.words.len() == len);
    if len <= STRETCH
        || !is_sound
        || !partial.states.iter().all(|state| state.is_by_group() && state.fits(len))
    {
        return Ok(());
    }
    let mut order = Vec::with_capacity(len);
    for buckets in buckets_of(partial, by)?.chunks(STRETCH) {
        let first = order.len() as u32;
        order.extend(Order::new(buckets).items.into_iter().map(|item| first + item));
    }
    partial.keys.reorder(&order);
    partial.states.iter_mut().for_each(|state| state.reorder(&order));
    Ok(())
}

fn buckets_of(partial: &Partial, by: &[usize]) -> Result<Vec<u16>> {
    let columns = by.iter().map(|&place| partial.keys.columns.get(place).ok_or(Error::Mismatch));
    let (columns, mut buckets) = (columns.collect::<Result<Vec<_>>>()?, Vec::with_capacity(partial.len()));
    for first in (0..partial.len()).step_by(HASHED_AT_ONCE) {
        let mut hashes = vec![0; HASHED_AT_ONCE.min(partial.len() - first)];
        columns.iter().for_each(|column| column.hash_into(first, &mut hashes));
        buckets.extend(hashes.into_iter().map(|hash| (hash >> (64 - BUCKET_BITS)) as u16));
    }
    Ok(buckets)
}

fn list_of(state: &State) -> Option<Cow<'_, Tally>> {
    match state {
        State::Tally(tally) => Some(Cow::Borrowed(tally)),
        State::Ranks(ranks) => {
            let mut tally = Tally::default();
            ranks.pairs().for_each(|(group, value)| tally.push(group as u32, value, 1));
            Some(Cow::Owned(tally))
        }
        _ => None,
    }
}
