//! Closed stripes by table and time.
//!
//! They are sorted by their latest time, so a window finds them from its start to one stripe's length beyond its end. A late
//! row makes a stripe as long as it is late, so stripes of very different lengths are sorted apart.

use std::ops::RangeInclusive;

use imbl::{OrdMap, OrdSet};
use layout::{HOUR, StripeId, TableId};

use super::{Closed, Stripes};
use crate::Stripe;

/// From one length to the next.
const STEP: u64 = 8;

#[derive(Clone, Default)]
pub(super) struct Times(OrdMap<Shelf, OrdSet<(i64, StripeId)>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shelf {
    table: TableId,
    untimed: bool,
    /// No stripe's times span more. `None` if they have no times.
    length: Option<u64>,
}

fn place(Closed { kind, summary, .. }: &Closed) -> (Shelf, i64) {
    let lengths = std::iter::successors(Some(HOUR as u64), |length| length.checked_mul(STEP));
    let length = |(first, last): (i64, i64)| {
        lengths.into_iter().find(|&length| last.abs_diff(first) <= length).unwrap_or(u64::MAX)
    };
    let shelf = Shelf { table: kind.table, untimed: summary.untimed, length: summary.time.map(length) };
    (shelf, summary.time.map_or(i64::MAX, |(_, last)| last))
}

impl Times {
    pub fn insert(&mut self, id: StripeId, stripe: &Closed) {
        let (shelf, last) = place(stripe);
        self.0.entry(shelf).or_default().insert((last, id));
    }

    pub fn remove(&mut self, id: StripeId, stripe: &Closed) {
        let (shelf, last) = place(stripe);
        self.0[&shelf].remove(&(last, id));
        if self.0[&shelf].is_empty() {
            self.0.remove(&shelf);
        }
    }
}

impl Stripes {
    /// The table's open stripes, and from each shelf those whose latest times are in the range that `ends` gives for it.
    fn shelved(
        &self,
        table: TableId,
        ends: impl Fn(&Shelf) -> Option<RangeInclusive<i64>>,
    ) -> impl Iterator<Item = &Stripe> {
        let shelves = self.times.0.range(Shelf { table, untimed: false, length: None }..);
        let closed =
            shelves.take_while(move |(shelf, _)| shelf.table == table).filter_map(move |(shelf, ids)| {
                let (from, to) = ends(shelf).filter(|ends| !ends.is_empty())?.into_inner();
                Some(ids.range((from, StripeId(0))..=(to, StripeId(u64::MAX))))
            });
        self.open_in(table).chain(closed.flatten().map(|&(_, id)| &self[id]))
    }

    pub(super) fn within(&self, table: TableId, (from, to): (i64, i64)) -> impl Iterator<Item = &Stripe> {
        let overlaps = move |(first, last): (i64, i64)| from.max(first) <= to.min(last);
        self.shelved(table, move |shelf| Some(from..=to.saturating_add_unsigned(shelf.length?)))
            .filter(move |stripe| stripe.summary.time.is_some_and(overlaps))
    }

    pub(super) fn untimed(&self, table: TableId) -> impl Iterator<Item = &Stripe> {
        self.shelved(table, |shelf| shelf.untimed.then_some(i64::MIN..=i64::MAX))
            .filter(|stripe| stripe.summary.untimed)
    }

    pub(super) fn before(&self, table: TableId, time: i64) -> impl Iterator<Item = &Stripe> {
        self.shelved(table, move |shelf| (!shelf.untimed).then_some(i64::MIN..=time))
            .filter(move |stripe| stripe.lies_before(time))
    }
}
