//! A cell's stripes, with indexes by which a question costs what its answer holds, however old the cell is.
//!
//! The indexes are derived. They are neither stored nor sent, but rebuilt when the stripes are read, and every change of a
//! stripe goes through [`Stripes::update`], so none can be missed. An open stripe is listed only as open, since every peer
//! of its cell applies every append: each question looks at the few open stripes one by one.
//!
//! They are of the *loose* stripes. A [`View`] adds the folded ones to each answer: see `volumes`.

mod cohorts;
pub(crate) mod limits;
#[cfg(test)]
pub(crate) mod tests;
mod times;

use std::ops::{Index, RangeInclusive};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use itertools::{Either, Itertools};
use layout::{GroupId, Snapshot, StripeId, Summary, TableId};
use net::PeerId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::cohorts::{Cohort, Tally, by_placement};
use self::cohorts::{Cohorts, Kind};
use self::times::Times;
use crate::view::Holdings;
use crate::volumes::ALL_IDS;
use crate::{Stripe, StripeRef, View};

#[derive(Clone, Default)]
pub struct Stripes {
    by_id: OrdMap<StripeId, Arc<Stripe>>,
    by_table: OrdSet<(TableId, StripeId)>,
    open: OrdSet<(TableId, StripeId)>,
    unsealed: OrdSet<StripeId>,
    /// By the group that they are moving to.
    moving: OrdSet<(GroupId, StripeId)>,
    cohorts: Cohorts,
    times: Times,
}

/// All that the indexes know of a stripe.
#[derive(PartialEq)]
struct Listing {
    table: TableId,
    is_sealed: bool,
    moving_to: Option<GroupId>,
    closed: Option<Closed>,
}

#[derive(PartialEq)]
struct Closed {
    kind: Kind,
    summary: Summary,
    last: Snapshot,
}

impl Listing {
    fn of(stripe: &Stripe) -> Listing {
        let &Stripe { table, moving_to, summary, last, .. } = stripe;
        let closed = stripe.closed.then(|| Closed { kind: Kind::of(stripe), summary, last });
        Listing { table, is_sealed: stripe.is_sealed(), moving_to, closed }
    }
}

impl Stripes {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, id: StripeId) -> Option<&Stripe> {
        self.by_id.get(&id).map(Arc::as_ref)
    }

    /// By id.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Stripe> {
        self.by_id.values().map(Arc::as_ref)
    }

    /// Those that are new, different or gone. The cost follows the changes.
    pub fn changed_since(&self, earlier: &Stripes) -> Vec<StripeId> {
        use imbl::ordmap::DiffItem::{Add, Remove, Update};
        let changes = earlier.by_id.diff(&self.by_id);
        changes.map(|(Add(&id, _) | Remove(&id, _) | Update { new: (&id, _), .. })| id).collect()
    }

    pub fn insert(&mut self, stripe: Arc<Stripe>) {
        let (id, new) = (stripe.id, Listing::of(&stripe));
        let old = self.by_id.insert(id, stripe).as_deref().map(Listing::of);
        self.relist(id, old, Some(new));
    }

    pub fn update(&mut self, id: StripeId, change: impl FnOnce(&mut Stripe)) {
        let stripe = Arc::make_mut(&mut self.by_id[&id]);
        let old = Listing::of(stripe);
        change(stripe);
        let new = Listing::of(stripe);
        self.relist(id, Some(old), Some(new));
    }

    pub fn remove(&mut self, id: StripeId) {
        let old = self.by_id.remove(&id).as_deref().map(Listing::of);
        self.relist(id, old, None);
    }

    fn relist(&mut self, id: StripeId, old: Option<Listing>, new: Option<Listing>) {
        if old == new {
            return;
        }
        match (&old, &new) {
            (None, Some(new)) => _ = self.by_table.insert((new.table, id)),
            (Some(old), None) => _ = self.by_table.remove(&(old.table, id)),
            _ => {}
        }
        if let Some(Listing { table, moving_to, closed, .. }) = old {
            self.unsealed.remove(&id);
            moving_to.into_iter().for_each(|target| _ = self.moving.remove(&(target, id)));
            match closed {
                Some(closed) => {
                    self.times.remove(id, &closed);
                    self.cohorts.remove(id, &closed);
                }
                None => _ = self.open.remove(&(table, id)),
            }
        }
        if let Some(Listing { table, is_sealed, moving_to, closed }) = new {
            self.unsealed.extend((!is_sealed).then_some(id));
            self.moving.extend(moving_to.map(|target| (target, id)));
            match closed {
                Some(closed) => {
                    self.times.insert(id, &closed);
                    self.cohorts.insert(id, closed);
                }
                None => _ = self.open.insert((table, id)),
            }
        }
    }

    /// By id.
    pub fn of(&self, table: TableId) -> impl Iterator<Item = &Stripe> {
        self.among(table, ALL_IDS)
    }

    fn among(
        &self,
        table: TableId,
        ids: RangeInclusive<StripeId>,
    ) -> impl DoubleEndedIterator<Item = &Stripe> {
        let ids = (!ids.is_empty()).then(|| self.by_table.range((table, *ids.start())..=(table, *ids.end())));
        ids.into_iter().flatten().map(|&(_, id)| &self[id])
    }

    pub fn open(&self) -> impl Iterator<Item = &Stripe> {
        self.open.iter().map(|&(_, id)| &self[id])
    }

    fn open_in(&self, table: TableId) -> impl Iterator<Item = &Stripe> {
        self.open.range((table, StripeId(0))..=(table, StripeId(u64::MAX))).map(|&(_, id)| &self[id])
    }

    pub fn unsealed(&self) -> impl ExactSizeIterator<Item = &Stripe> {
        self.unsealed.iter().map(|&id| &self[id])
    }

    pub fn count_moving(&self) -> usize {
        self.moving.len()
    }

    /// Whether any is in the group, or is moving to it.
    pub fn uses(&self, group: GroupId) -> bool {
        let mut coming = self.moving.range((group, StripeId(0))..=(group, StripeId(u64::MAX)));
        coming.next().is_some() || self.cohorts_in(group).next().is_some()
    }
}

impl Index<StripeId> for Stripes {
    type Output = Stripe;

    fn index(&self, id: StripeId) -> &Stripe {
        &self.by_id[&id]
    }
}

impl std::fmt::Debug for Stripes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.by_id.fmt(f)
    }
}

impl Serialize for Stripes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.by_id.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Stripes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Stripes, D::Error> {
        let by_id = OrdMap::<StripeId, Arc<Stripe>>::deserialize(deserializer)?;
        let mut stripes = Stripes { by_id: by_id.clone(), ..Stripes::default() };
        by_id.iter().for_each(|(&id, stripe)| stripes.relist(id, None, Some(Listing::of(stripe))));
        Ok(stripes)
    }
}

/// `folded` are in order of id, and so is the result.
fn by_id<'a>(
    loose: impl Iterator<Item = &'a Stripe>,
    folded: impl Iterator<Item = Stripe>,
) -> impl Iterator<Item = StripeRef<'a>> {
    let loose = loose.sorted_unstable_by_key(|stripe| stripe.id);
    folded.map(StripeRef::Folded).merge_by(loose.map(StripeRef::Loose), |a, b| a.id < b.id)
}

impl View {
    /// This cell's stripes of one table, by id.
    pub fn stripes(&self, table: TableId) -> impl Iterator<Item = StripeRef<'_>> {
        self.stripes_among(table, ALL_IDS)
    }

    /// By id.
    pub fn stripes_among(
        &self,
        table: TableId,
        ids: RangeInclusive<StripeId>,
    ) -> impl Iterator<Item = StripeRef<'_>> {
        by_id(self.holdings.stripes.among(table, ids.clone()), self.holdings.folded.among(table, ids))
    }

    /// By falling id.
    pub fn newest_among(
        &self,
        table: TableId,
        ids: RangeInclusive<StripeId>,
    ) -> impl Iterator<Item = StripeRef<'_>> {
        let loose = self.holdings.stripes.among(table, ids.clone()).rev().map(StripeRef::Loose);
        self.holdings
            .folded
            .newest_first(table, ids, None)
            .map(StripeRef::Folded)
            .merge_by(loose, |a, b| a.id > b.id)
    }

    pub fn count_among(&self, table: TableId, ids: RangeInclusive<StripeId>) -> usize {
        self.holdings.folded.count_among(table, &ids) + self.holdings.stripes.among(table, ids).count()
    }

    pub fn has_stripes(&self, table: TableId) -> bool {
        self.holdings.stripes.of(table).next().is_some()
            || self.holdings.folded.among(table, ALL_IDS).next().is_some()
    }

    /// Those whose times overlap the `window`, whose ends are included. With none, all. By id.
    pub fn stripes_within(
        &self,
        table: TableId,
        window: Option<(i64, i64)>,
    ) -> impl Iterator<Item = StripeRef<'_>> {
        let Holdings { stripes, folded, .. } = &self.holdings;
        match window {
            Some(window) => Either::Left(by_id(stripes.within(table, window), folded.within(table, window))),
            None => Either::Right(self.stripes(table)),
        }
    }

    /// Whether some stripe may have rows in `from..until`.
    pub fn has_rows_between(&self, table: TableId, from: i64, until: i64) -> bool {
        let (Holdings { stripes, folded, .. }, window) = (&self.holdings, (from, until.saturating_sub(1)));
        from < until
            && (stripes.within(table, window).next().is_some()
                || folded.within(table, window).next().is_some())
    }

    /// Those that have some rows without a time, by id.
    pub fn untimed_stripes(&self, table: TableId) -> impl Iterator<Item = StripeRef<'_>> {
        by_id(self.holdings.stripes.untimed(table), self.holdings.folded.untimed(table))
    }

    /// Those whose rows all have times before this one, in no order.
    pub fn stripes_before(&self, table: TableId, time: i64) -> impl Iterator<Item = StripeRef<'_>> {
        let folded = self.holdings.folded.before(table, time).map(StripeRef::Folded);
        folded.chain(self.holdings.stripes.before(table, time).map(StripeRef::Loose))
    }

    /// Those that may have an append after `snapshot`, in no order.
    pub fn stripes_grown_since(
        &self,
        table: TableId,
        snapshot: Snapshot,
    ) -> impl Iterator<Item = StripeRef<'_>> {
        let folded = self.holdings.folded.of_table_grown_since(table, snapshot).map(StripeRef::Folded);
        self.holdings.stripes.grown_since(table, snapshot).map(StripeRef::Loose).chain(folded)
    }

    /// All of which a peer may be owed a fragment or have pieces: the loose ones, and the folded ones of its own groups.
    pub fn stripes_concerning(&self, peer: PeerId) -> impl Iterator<Item = StripeRef<'_>> {
        let Holdings { groups, stripes, folded, .. } = &self.holdings;
        let folded = folded.in_groups(move |group| groups[&group].members.contains(&peer));
        folded.map(StripeRef::Folded).chain(stripes.iter().map(StripeRef::Loose))
    }

    /// By table and id.
    pub fn open_stripes(&self) -> impl Iterator<Item = &Stripe> {
        self.holdings.stripes.open()
    }

    /// Those that not all 14 have sealed, the open ones included. By id.
    pub fn unsealed_stripes(&self) -> impl ExactSizeIterator<Item = &Stripe> {
        self.holdings.stripes.unsealed()
    }

    pub fn moving_stripes(&self) -> impl ExactSizeIterator<Item = &Stripe> {
        let stripes = &self.holdings.stripes;
        stripes.moving.iter().map(|&(_, id)| &stripes[id])
    }

    /// Each stripe is in one of them.
    pub fn cohorts(&self) -> impl Iterator<Item = Cohort<'_>> {
        self.holdings.stripes.cohorts().chain(self.holdings.folded.cohorts())
    }

    pub fn cohorts_in(&self, group: GroupId) -> impl Iterator<Item = Cohort<'_>> {
        let folded = self.holdings.folded.cohorts().filter(move |cohort| cohort.group == group);
        self.holdings.stripes.cohorts_in(group).chain(folded)
    }
}
