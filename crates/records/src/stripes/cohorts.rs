//! Stripes that are placed alike, so that what placement and status say of one holds for all of them.

use imbl::{OrdMap, OrdSet};
use layout::{GroupId, Slot, Snapshot, StripeId, Summary, TableId};
use net::PeerId;

use super::{Closed, Stripes};
use crate::Stripe;

/// Weights are counted to so many bits.
const WEIGHT_BITS: u32 = 6;

/// Stripes of one table with the same group, target and past. An open stripe is a cohort by itself.
#[derive(Clone, Copy)]
pub struct Cohort<'a> {
    /// Any one of them.
    pub sample: &'a Stripe,
    pub tally: Tally,
    /// About the greatest weight of any: at most a 32nd less.
    pub heaviest: u64,
    closed: Option<(&'a Stripes, &'a Roll)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub stripes: usize,
    pub rows: u64,
    pub weight: u64,
}

#[derive(Clone, Default)]
pub(super) struct Cohorts(OrdMap<Kind, Roll>);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind {
    group: GroupId,
    pub table: TableId,
    moving_to: Option<GroupId>,
    past: Vec<(PeerId, Slot)>,
}

#[derive(Clone, Default)]
struct Roll {
    /// Each with the snapshot of its last append.
    ids: OrdSet<(Snapshot, StripeId)>,
    rows: u64,
    weight: u64,
    /// How many have each weight, rounded down.
    weights: OrdMap<u64, u32>,
}

impl Kind {
    pub fn of(stripe: &Stripe) -> Kind {
        let &Stripe { group, table, moving_to, .. } = stripe;
        Kind { group, table, moving_to, past: stripe.past.clone() }
    }
}

fn rounded(weight: u64) -> u64 {
    let spare = (u64::BITS - weight.leading_zeros()).saturating_sub(WEIGHT_BITS);
    weight >> spare << spare
}

impl Cohorts {
    pub fn insert(&mut self, id: StripeId, Closed { kind, summary, last }: Closed) {
        let roll = self.0.entry(kind).or_default();
        roll.ids.insert((last, id));
        roll.rows += summary.rows;
        roll.weight += summary.weight;
        *roll.weights.entry(rounded(summary.weight)).or_default() += 1;
    }

    pub fn remove(&mut self, id: StripeId, Closed { kind, summary, last }: &Closed) {
        let (roll, weight) = (&mut self.0[kind], rounded(summary.weight));
        roll.ids.remove(&(*last, id));
        roll.rows -= summary.rows;
        roll.weight -= summary.weight;
        roll.weights[&weight] -= 1;
        if roll.ids.is_empty() {
            self.0.remove(kind);
        } else if roll.weights[&weight] == 0 {
            roll.weights.remove(&weight);
        }
    }
}

impl<'a> Cohort<'a> {
    fn open(sample: &'a Stripe) -> Cohort<'a> {
        let Summary { rows, weight, .. } = sample.summary;
        Cohort { sample, tally: Tally { stripes: 1, rows, weight }, heaviest: weight, closed: None }
    }

    fn closed(stripes: &'a Stripes, roll: &'a Roll) -> Cohort<'a> {
        let (&(_, id), &(heaviest, _)) =
            roll.ids.get_min().zip(roll.weights.get_max()).expect("no cohort is empty");
        let tally = Tally { stripes: roll.ids.len(), rows: roll.rows, weight: roll.weight };
        Cohort { sample: &stripes[id], tally, heaviest, closed: Some((stripes, roll)) }
    }

    /// The one with the latest append first.
    pub fn stripes(self) -> impl Iterator<Item = &'a Stripe> {
        let closed = self.closed.map(|(stripes, roll)| roll.ids.iter().rev().map(|&(_, id)| &stripes[id]));
        closed.into_iter().flatten().chain(self.closed.is_none().then_some(self.sample))
    }
}

impl Stripes {
    pub fn cohorts(&self) -> impl Iterator<Item = Cohort<'_>> {
        self.cohorts.0.values().map(|roll| Cohort::closed(self, roll)).chain(self.open().map(Cohort::open))
    }

    pub fn cohorts_of(&self, table: TableId) -> impl Iterator<Item = Cohort<'_>> {
        let closed = self.cohorts.0.iter().filter(move |(kind, _)| kind.table == table);
        closed.map(|(_, roll)| Cohort::closed(self, roll)).chain(self.open_in(table).map(Cohort::open))
    }

    pub(super) fn cohorts_in(&self, group: GroupId) -> impl Iterator<Item = Cohort<'_>> {
        let first = Kind { group, table: TableId(0), moving_to: None, past: Vec::new() };
        let closed = self.cohorts.0.range(first..).take_while(move |(kind, _)| kind.group == group);
        let open = self.open().filter(move |stripe| stripe.group == group);
        closed.map(|(_, roll)| Cohort::closed(self, roll)).chain(open.map(Cohort::open))
    }

    /// Those of the table that have an append after `snapshot`.
    pub fn grown_since(&self, table: TableId, snapshot: Snapshot) -> impl Iterator<Item = &Stripe> {
        self.cohorts_of(table).flat_map(move |it| it.stripes().take_while(move |it| it.last > snapshot))
    }
}
