//! Stripes that are placed alike, so that what placement and status say of one holds for all of them.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};
use itertools::Either;
use layout::{GroupId, Slot, Snapshot, StripeId, Summary, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use super::{Closed, Stripes};
use crate::volumes::{ALL_IDS, Folded, Pile, PileId};
use crate::{Stripe, StripeRef};

/// Weights are counted to so many bits.
const WEIGHT_BITS: u32 = 6;

/// Stripes of one table with the same group, target and past. An open stripe is a cohort by itself.
#[derive(Clone, Copy)]
pub struct Cohort<'a> {
    pub table: TableId,
    pub group: GroupId,
    pub moving_to: Option<GroupId>,
    pub past: &'a [(PeerId, Slot)],
    pub tally: Tally,
    /// About the greatest weight of any: at most a 32nd less. If they are folded, the greatest that any has had.
    pub heaviest: u64,
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Open(&'a Stripe),
    Closed(&'a Stripes, &'a Roll),
    Folded(&'a Folded, PileId, &'a Pile),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    fn like(sample: &'a Stripe, tally: Tally, heaviest: u64, source: Source<'a>) -> Cohort<'a> {
        let &Stripe { table, group, moving_to, ref past, .. } = sample;
        Cohort { table, group, moving_to, past, tally, heaviest, source }
    }

    fn open(sample: &'a Stripe) -> Cohort<'a> {
        let Summary { rows, weight, .. } = sample.summary;
        Cohort::like(sample, Tally { stripes: 1, rows, weight }, weight, Source::Open(sample))
    }

    fn closed(stripes: &'a Stripes, roll: &'a Roll) -> Cohort<'a> {
        let (&(_, id), &(heaviest, _)) =
            roll.ids.get_min().zip(roll.weights.get_max()).expect("no cohort is empty");
        let tally = Tally { stripes: roll.ids.len(), rows: roll.rows, weight: roll.weight };
        Cohort::like(&stripes[id], tally, heaviest, Source::Closed(stripes, roll))
    }

    /// A stripe that is placed as they are. If they are folded, its id and its summary are none of theirs.
    pub fn sample(self) -> StripeRef<'a> {
        match self.source {
            Source::Folded(.., pile) => StripeRef::Folded(pile.sample()),
            _ => StripeRef::Loose(self.loose().next().expect("no cohort is empty")),
        }
    }

    /// The newest comes first. If they are folded, it reads their volumes.
    pub fn stripes(self) -> impl Iterator<Item = StripeRef<'a>> {
        match self.source {
            Source::Folded(folded, pile, _) => {
                Either::Left(folded.newest_first(self.table, ALL_IDS, Some(pile)).map(StripeRef::Folded))
            }
            _ => Either::Right(self.loose().map(StripeRef::Loose)),
        }
    }

    fn loose(self) -> impl Iterator<Item = &'a Stripe> {
        match self.source {
            Source::Closed(stripes, roll) => Either::Left(roll.ids.iter().rev().map(|&(_, id)| &stripes[id])),
            Source::Open(stripe) => Either::Right(Some(stripe).into_iter()),
            Source::Folded(..) => Either::Right(None.into_iter()),
        }
    }

    /// None of them has a later append.
    pub fn last(self) -> Snapshot {
        self.sample().last
    }
}

/// Has `judge` decide once for the cohorts of all tables that are placed alike. It must go only by a stripe's group, target and past.
pub fn by_placement<'a, T: Copy>(mut judge: impl FnMut(&Stripe) -> T) -> impl FnMut(Cohort<'a>) -> T {
    let mut known = BTreeMap::new();
    move |it| *known.entry((it.group, it.moving_to, it.past)).or_insert_with(|| judge(&it.sample()))
}

impl Folded {
    pub(crate) fn cohorts(&self) -> impl Iterator<Item = Cohort<'_>> {
        self.piles().map(|(id, pile)| Cohort {
            table: pile.table,
            group: pile.group,
            moving_to: None,
            past: &pile.past,
            tally: pile.tally,
            heaviest: pile.heaviest,
            source: Source::Folded(self, id, pile),
        })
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

    pub fn cohorts_in(&self, group: GroupId) -> impl Iterator<Item = Cohort<'_>> {
        let first = Kind { group, table: TableId(0), moving_to: None, past: Vec::new() };
        let closed = self.cohorts.0.range(first..).take_while(move |(kind, _)| kind.group == group);
        let open = self.open().filter(move |stripe| stripe.group == group);
        closed.map(|(_, roll)| Cohort::closed(self, roll)).chain(open.map(Cohort::open))
    }

    /// Those of the table that have an append after `snapshot`.
    pub fn grown_since(&self, table: TableId, snapshot: Snapshot) -> impl Iterator<Item = &Stripe> {
        self.cohorts_of(table).flat_map(move |it| it.loose().take_while(move |it| it.last > snapshot))
    }
}
