//! Old stripes, *folded* so that a year of them fits into a voter's memory. See `journal/volumes.md`.
//!
//! A fold changes how a stripe is recorded, and nothing on any member's disk. A folded stripe is found by its id, its time
//! and its group like any other, as a [`StripeRef`], so no caller can take it for one that is gone. A command that changes
//! it first *unfolds* it, which needs nothing but the catalog.
//!
//! What safety rests on is kept exactly: its id, table, group, count of moves and past. The rest may only grow, or is a guess:
//!
//! | | when it is folded |
//! | --- | --- |
//! | the end of its times | the same minute, so it expires when it would have |
//! | the start of its times | earlier, by up to a quarter of their length |
//! | its first and last snapshots | those of its whole volume. Members cut a sealed stripe by its directory anyway |
//! | its weight | up to a quarter more |
//! | its rows | within a 32nd |
//! | its name | [short](layout::StripeName::short), which is why one that [keeps its name](Stripe::keeps_name) is never folded |

mod bits;
mod index;
mod narrow;
mod policy;
mod volume;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref, RangeInclusive};
use std::sync::{Arc, OnceLock};

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use layout::{Digest, GroupId, Slot, SlotSet, Snapshot, StripeId, StripeName, Summary, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use self::index::Index;
use self::volume::{Row, Span, Volume};
use crate::{Stripe, Tally};

/// A change of one folded stripe writes its volume anew, and no volume has over twice as many.
pub(crate) const MOST_IN_A_VOLUME: usize = 1024;

/// From version 3 on, a fold adds this to the size of its volumes. Without it, a stripe keeps only a byte of its digest.
pub(crate) const WIDE_NAMES: usize = 1 << 16;

pub(crate) const ALL_IDS: RangeInclusive<StripeId> = StripeId(0)..=StripeId(u64::MAX);

/// A stripe that a view has. It is not `Clone`, so that `clone` gives a [`Stripe`].
#[derive(Debug, PartialEq, Eq)]
pub enum StripeRef<'a> {
    Loose(&'a Stripe),
    Folded(Stripe),
}

impl Deref for StripeRef<'_> {
    type Target = Stripe;

    fn deref(&self) -> &Stripe {
        match self {
            StripeRef::Loose(stripe) => stripe,
            StripeRef::Folded(stripe) => stripe,
        }
    }
}

/// Never used twice in one history of a cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PileId(pub u32);

/// The folded stripes of one table that have had the same holders and moves. A year of detours and repairs makes some 1,500 in a cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pile {
    pub table: TableId,
    pub group: GroupId,
    moves: u32,
    untimed: bool,
    hourly: bool,
    /// Piles of other tables often have the same, and share it.
    pub past: Arc<[(PeerId, Slot)]>,
    /// At least that of any.
    pub last: Snapshot,
    pub tally: Tally,
    /// At least the weight of any.
    pub heaviest: u64,
}

/// One cell's folded stripes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Folded {
    /// A volume has the table's folded stripes from its key up to the next one's.
    volumes: OrdMap<(TableId, StripeId), Arc<Volume>>,
    piles: OrdMap<PileId, Arc<Pile>>,
    next_pile: PileId,
    /// The tables that have had any, each with how many more rows it has than its records say.
    uncounted_rows: OrdMap<TableId, i64>,
    len: usize,
    bytes: usize,
    /// Made when it is first needed. From then on every change keeps it current.
    #[serde(skip)]
    index: Arc<OnceLock<Index>>,
}

/// What the stripes of one table must have in common to share a pile.
type Likeness<'a> = (GroupId, u32, [bool; 2], &'a [(PeerId, Slot)]);

fn likeness(stripe: &Stripe) -> Likeness<'_> {
    (stripe.group, stripe.moves, [stripe.summary.untimed, stripe.summary.hourly], &stripe.past)
}

fn share<K: Ord + Clone, V: PartialEq>(own: &mut OrdMap<K, Arc<V>>, other: &OrdMap<K, Arc<V>>) {
    for (key, value) in other {
        if let Some(own) = own.get_mut(key).filter(|own| *own == value) {
            *own = value.clone();
        }
    }
}

impl Pile {
    fn likeness(&self) -> Likeness<'_> {
        (self.group, self.moves, [self.untimed, self.hourly], &self.past)
    }

    /// What its stripes share. Its id, name and sizes are none of theirs.
    pub fn sample(&self) -> Stripe {
        let &Pile { table, group, moves, untimed, hourly, last, .. } = self;
        Stripe {
            id: StripeId(0),
            table,
            group,
            moving_to: None,
            moves,
            closed: true,
            summary: Summary { untimed, hourly, ..Summary::default() },
            first: last,
            last,
            appends: 0,
            digest: Digest::EMPTY,
            sealed: Slot::all().collect(),
            arrived: SlotSet::EMPTY,
            past: self.past.to_vec(),
            keeps_name: false,
            entries: None,
        }
    }

    fn stripe(&self, Row { id, check, time, rows, weight, first, last, .. }: Row) -> Stripe {
        let sample = self.sample();
        let summary = Summary { rows, weight, time, ..sample.summary };
        Stripe { id, summary, first, last, digest: Digest(check), ..sample }
    }

    /// As if it shared its past with one other.
    fn bytes(&self) -> usize {
        const ALLOCATIONS: usize = 64;
        size_of::<Pile>() + ALLOCATIONS + size_of_val(&*self.past) / 2
    }
}

impl Folded {
    pub fn len(&self) -> usize {
        self.len
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn piles(&self) -> impl Iterator<Item = (PileId, &Pile)> {
        self.piles.iter().map(|(&id, pile)| (id, &**pile))
    }

    /// By id.
    pub fn piles_of(&self, table: TableId) -> impl Iterator<Item = (PileId, &Pile)> {
        self.index().piles_of(table).map(|id| (id, &*self.piles[&id]))
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| Index::of(self))
    }

    /// Call it before the change that it is to follow.
    fn index_mut(&mut self) -> &mut Index {
        self.index();
        Arc::make_mut(&mut self.index).get_mut().expect("it has just been made")
    }

    pub fn uncounted_rows(&self, table: TableId) -> i64 {
        self.uncounted_rows.get(&table).copied().unwrap_or(0)
    }

    /// The most rows that some of the table's stripes may have, whose records add up to `counted`.
    pub fn most_rows(&self, table: TableId, counted: u64) -> u64 {
        if self.uncounted_rows.contains_key(&table) { volume::most_rows(counted) } else { counted }
    }

    /// The volume that the stripe is in, or would be put into.
    fn volume_for(&self, table: TableId, id: StripeId) -> Option<(StripeId, &Arc<Volume>)> {
        let (&(of, key), volume) = self.volumes.get_prev(&(table, id))?;
        (of == table).then_some((key, volume))
    }

    /// Those that may have some of these stripes.
    fn volumes(
        &self,
        table: TableId,
        ids: &RangeInclusive<StripeId>,
    ) -> impl DoubleEndedIterator<Item = &Volume> + use<'_> {
        let first = self.volume_for(table, *ids.start()).map_or(*ids.start(), |(key, _)| key);
        let volumes = (!ids.is_empty()).then(|| self.volumes.range((table, first)..=(table, *ids.end())));
        volumes.into_iter().flatten().map(|(_, volume)| &**volume)
    }

    fn stripe(&self, row: Row) -> Stripe {
        self.piles[&row.pile].stripe(row)
    }

    pub fn get(&self, id: StripeId) -> Option<Stripe> {
        let (_, volume) = self.volume_for(self.index().table_of(id)?, id)?;
        volume.rows_from(id).next().filter(|row| row.id == id).map(|row| self.stripe(row))
    }

    /// By table and id.
    pub fn iter(&self) -> impl Iterator<Item = Stripe> {
        self.volumes.values().flat_map(|volume| volume.rows()).map(|row| self.stripe(row))
    }

    /// By id, as are the next four.
    pub fn among(&self, table: TableId, ids: RangeInclusive<StripeId>) -> impl Iterator<Item = Stripe> {
        let (volumes, (first, last)) = (self.volumes(table, &ids), ids.into_inner());
        let rows = volumes.flat_map(move |volume| volume.rows_from(first));
        rows.take_while(move |row| row.id <= last).map(|row| self.stripe(row))
    }

    pub fn within(&self, table: TableId, (from, to): Span) -> impl Iterator<Item = Stripe> {
        let overlaps = move |row: &Row| row.time.is_some_and(|(first, last)| from.max(first) <= to.min(last));
        self.select(table, move |volume| volume.may_overlap((from, to)), overlaps)
    }

    pub fn before(&self, table: TableId, time: i64) -> impl Iterator<Item = Stripe> {
        let is_before = move |row: &Row| row.time.is_some_and(|(_, last)| last < time);
        self.select(table, move |volume| volume.earliest_end < time, is_before)
            .filter(move |stripe| stripe.lies_before(time))
    }

    pub fn untimed(&self, table: TableId) -> impl Iterator<Item = Stripe> {
        let piles = self.piles_of(table).filter(|(_, pile)| pile.untimed);
        self.in_piles(table, piles.map(|(id, _)| id).collect())
    }

    /// `piles` are in order.
    pub fn in_piles(&self, table: TableId, piles: Vec<PileId>) -> impl Iterator<Item = Stripe> {
        let (wanted, same) = (piles.clone(), piles);
        let has_any =
            move |volume: &Volume| wanted.iter().any(|pile| volume.piles.binary_search(pile).is_ok());
        self.select(table, has_any, move |row| same.binary_search(&row.pile).is_ok())
    }

    fn select(
        &self,
        table: TableId,
        may_have: impl Fn(&Volume) -> bool,
        is_wanted: impl Fn(&Row) -> bool,
    ) -> impl Iterator<Item = Stripe> {
        let volumes = self.volumes(table, &ALL_IDS).filter(move |volume| may_have(volume));
        volumes.flat_map(Volume::rows).filter(is_wanted).map(|row| self.stripe(row))
    }

    /// Those among `ids`, of one pile or of all, by falling id.
    pub fn newest_first(
        &self,
        table: TableId,
        ids: RangeInclusive<StripeId>,
        pile: Option<PileId>,
    ) -> impl Iterator<Item = Stripe> {
        let has_any = move |it: &&Volume| pile.is_none_or(|pile| it.piles.binary_search(&pile).is_ok());
        let volumes = self.volumes(table, &ids).rev().filter(has_any);
        let rows = volumes.flat_map(|volume| Vec::from_iter(volume.rows()).into_iter().rev());
        let is_wanted = move |row: &Row| ids.contains(&row.id) && pile.is_none_or(|pile| row.pile == pile);
        rows.filter(is_wanted).map(|row| self.stripe(row))
    }

    /// By table and id. It reads each volume once.
    pub fn in_groups(&self, is_wanted: impl Fn(GroupId) -> bool) -> impl Iterator<Item = Stripe> {
        let mut by_table: BTreeMap<TableId, Vec<PileId>> = BTreeMap::new();
        for (id, pile) in self.piles().filter(|(_, pile)| is_wanted(pile.group)) {
            by_table.entry(pile.table).or_default().push(id);
        }
        by_table.into_iter().flat_map(|(table, piles)| self.in_piles(table, piles))
    }

    /// The group's stripes in a few volumes that `lot` draws, each with its pile.
    pub fn some_in(&self, group: GroupId, lot: u64) -> impl Iterator<Item = (Stripe, PileId)> {
        const VOLUMES: usize = 32;
        let piles = BTreeSet::from_iter(self.piles().filter(|(_, it)| it.group == group).map(|(id, _)| id));
        let mut volumes = Vec::from_iter(self.volumes.values());
        volumes.sort_by_cached_key(|volume| Digest(lot).mix(volume.ids.0.0));
        let has_any = |volume: &&Arc<Volume>| volume.piles.iter().any(|pile| piles.contains(pile));
        let drawn = Vec::from_iter(volumes.into_iter().filter(has_any).take(VOLUMES));
        let rows = drawn.into_iter().flat_map(|volume| volume.rows());
        rows.filter(move |row| piles.contains(&row.pile)).map(|row| (self.stripe(row), row.pile))
    }

    pub fn count_among(&self, table: TableId, ids: &RangeInclusive<StripeId>) -> usize {
        self.volumes(table, ids).map(|volume| volume.count_within(ids)).sum()
    }

    /// Those that may have an append after `snapshot`.
    pub fn grown_since(&self, snapshot: Snapshot) -> impl Iterator<Item = Stripe> {
        let volumes = self.volumes.values().filter(move |volume| volume.last > snapshot);
        volumes.flat_map(|volume| volume.rows()).map(|row| self.stripe(row))
    }

    pub fn of_table_grown_since(&self, table: TableId, snapshot: Snapshot) -> impl Iterator<Item = Stripe> {
        self.select(table, move |volume| volume.last > snapshot, |_| true)
    }

    /// Those that are new, gone, or placed or named differently, if both are of one history. The cost follows the changes.
    pub fn changed_since(&self, earlier: &Folded) -> Vec<StripeId> {
        let placed =
            |volume: &Volume| BTreeSet::from_iter(volume.rows().map(|row| (row.id, row.pile, row.check)));
        let mut changed = Vec::new();
        for item in earlier.volumes.diff(&self.volumes) {
            match item {
                DiffItem::Add(_, only) | DiffItem::Remove(_, only) => {
                    changed.extend(only.rows().map(|row| row.id))
                }
                DiffItem::Update { old: (_, old), new: (_, new) } => {
                    changed.extend(placed(old).symmetric_difference(&placed(new)).map(|&(id, ..)| id));
                }
            }
        }
        changed
    }

    /// Takes in stripes of one table, in order of id. A volume that has `most` takes no later ones. See also [`WIDE_NAMES`].
    pub fn add(&mut self, table: TableId, stripes: &[Stripe], most: usize) {
        let shorten = if most & WIDE_NAMES == 0 { StripeName::by_one_byte } else { StripeName::short };
        let most = most & !WIDE_NAMES;
        self.index_mut().set(stripes.iter().map(|stripe| stripe.id), Some(table));
        let known = Vec::from_iter(self.index().piles_of(table).map(|id| (id, self.piles[&id].clone())));
        let mut piles = BTreeMap::from_iter(known.iter().map(|(id, pile)| (pile.likeness(), *id)));
        let row = |stripe| {
            let pile = *piles.entry(likeness(stripe)).or_insert_with(|| self.new_pile(stripe));
            self.count_in(stripe, pile, shorten(stripe.name()).digest.0)
        };
        let rows = Vec::from_iter(stripes.iter().map(row));
        let mut rest = &rows[..];
        while let Some(first) = rest.first() {
            let later = (Bound::Excluded((table, first.id)), Bound::Included((table, *ALL_IDS.end())));
            let next = self.volumes.range(later).next().map_or(*ALL_IDS.end(), |(&(_, key), _)| key);
            let new;
            (new, rest) = rest.split_at(rest.partition_point(|row| row.id < next));
            let (key, mut rows) = match self.volume_for(table, first.id) {
                Some((key, volume)) if volume.len < most || first.id < volume.ids.1 => {
                    (key, volume.rows().collect())
                }
                _ => (first.id, Vec::new()),
            };
            let last_old = rows.last().map(|row: &Row| row.id);
            rows.extend(new);
            rows.sort_by_key(|row| row.id);
            // The old rows stay together, since they would carry this volume's first snapshot on into the next.
            let together = rows.partition_point(|row| Some(row.id) <= last_old);
            let (head, tail) = rows.split_at(together.clamp(most, 2 * most).min(rows.len()));
            self.put((table, key), head);
            tail.chunks(most).for_each(|rows| self.put((table, rows[0].id), rows));
        }
    }

    /// Takes out those of the table's stripes that are here. `ids` are in order.
    pub fn take(&mut self, table: TableId, mut ids: &[StripeId]) -> Vec<Stripe> {
        let mut taken = Vec::new();
        while let Some(&first) = ids.first() {
            let Some((key, volume)) = self.volume_for(table, first).filter(|(_, it)| first <= it.ids.1)
            else {
                ids = &ids[1..];
                continue;
            };
            let here;
            (here, ids) = ids.split_at(ids.partition_point(|&id| id <= volume.ids.1));
            let (out, kept): (Vec<_>, Vec<_>) =
                volume.rows().partition(|row| here.binary_search(&row.id).is_ok());
            self.index_mut().set(out.iter().map(|row| row.id), None);
            self.put((table, key), &kept);
            taken.extend(out.into_iter().map(|row| self.count_out(row)));
        }
        taken
    }

    /// Nobody knows any more how many rows these had, so they are taken to have had their share of the uncounted.
    pub fn delete(&mut self, table: TableId, ids: &[StripeId]) {
        let before = self.count_among(table, &ALL_IDS) as i64;
        let deleted = self.take(table, ids).len() as i64;
        if let Some(rows) = self.uncounted_rows.get_mut(&table) {
            *rows -= *rows * deleted / before.max(1);
        }
    }

    pub fn drop_table(&mut self, table: TableId) {
        let ids = Vec::from_iter(self.volumes(table, &ALL_IDS).flat_map(Volume::rows).map(|row| row.id));
        self.index_mut().set(ids.into_iter(), None);
        let keys =
            self.volumes.range((table, *ALL_IDS.start())..=(table, *ALL_IDS.end())).map(|(&key, _)| key);
        Vec::from_iter(keys).into_iter().for_each(|key| self.put(key, &[]));
        Vec::from_iter(self.index().piles_of(table)).into_iter().for_each(|id| self.remove_pile(table, id));
        self.uncounted_rows.remove(&table);
    }

    /// Frees its copies of what `other` has too.
    pub fn share_with(&mut self, other: &Folded) {
        share(&mut self.volumes, &other.volumes);
        share(&mut self.piles, &other.piles);
    }

    /// Frees all but one copy of each past, once it has been decoded.
    pub fn share_pasts(&mut self) {
        let mut pasts = BTreeSet::new();
        for id in Vec::from_iter(self.piles.keys().copied()) {
            let past = &mut Arc::make_mut(&mut self.piles[&id]).past;
            *past = pasts.get(past).unwrap_or(past).clone();
            pasts.insert(past.clone());
        }
    }

    /// For every stripe.
    pub fn add_moves(&mut self, moves: u32) {
        self.piles.clone().keys().for_each(|id| Arc::make_mut(&mut self.piles[id]).moves += moves);
    }

    fn put(&mut self, key: (TableId, StripeId), rows: &[Row]) {
        let old = match rows {
            [] => self.volumes.remove(&key),
            rows => {
                let volume = Volume::of(rows);
                (self.len, self.bytes) = (self.len + volume.len, self.bytes + volume.bytes());
                self.volumes.insert(key, Arc::new(volume))
            }
        };
        if let Some(old) = old {
            (self.len, self.bytes) = (self.len - old.len, self.bytes - old.bytes());
        }
    }

    fn count_in(&mut self, stripe: &Stripe, pile: PileId, check: u64) -> Row {
        let &Stripe { id, table, first, last, summary: Summary { rows, weight, time, .. }, .. } = stripe;
        let row = Row { id, pile, check, time, rows, weight, first, last }.rounded();
        *self.uncounted_rows.entry(table).or_default() += rows as i64 - row.rows as i64;

        let Pile { last: latest, tally, heaviest, .. } = Arc::make_mut(&mut self.piles[&pile]);
        *tally = Tally {
            stripes: tally.stripes + 1,
            rows: tally.rows + row.rows,
            weight: tally.weight + row.weight,
        };
        (*latest, *heaviest) = (last.max(*latest), row.weight.max(*heaviest));
        row
    }

    fn count_out(&mut self, row: Row) -> Stripe {
        let stripe = self.stripe(row);
        let pile = Arc::make_mut(&mut self.piles[&row.pile]);
        let tally = pile.tally;
        pile.tally = Tally {
            stripes: tally.stripes - 1,
            rows: tally.rows - row.rows,
            weight: tally.weight - row.weight,
        };
        if pile.tally.stripes == 0 {
            self.remove_pile(stripe.table, row.pile);
        }
        stripe
    }

    fn remove_pile(&mut self, table: TableId, id: PileId) {
        self.index_mut().piles.remove(&(table, id));
        self.bytes -= self.piles.remove(&id).expect("it is listed").bytes();
    }

    fn new_pile(&mut self, stripe: &Stripe) -> PileId {
        let &Stripe { table, group, moves, last, summary: Summary { untimed, hourly, .. }, .. } = stripe;
        let known = self.piles.values().rev().find(|pile| *pile.past == stripe.past);
        let past = known.map_or_else(|| stripe.past.as_slice().into(), |pile| pile.past.clone());
        let pile =
            Pile { table, group, moves, untimed, hourly, past, last, tally: Tally::default(), heaviest: 0 };
        let id = self.next_pile;
        (self.next_pile, self.bytes) = (PileId(id.0 + 1), self.bytes + pile.bytes());
        self.index_mut().piles.insert((table, id));
        self.piles.insert(id, Arc::new(pile));
        id
    }
}
