//! The effects of commands. Voters decide, and everyone applies the same changes by the same code, so a
//! view cannot drift from the state it follows.

use std::sync::Arc;
use std::time::Duration;

use layout::{
    ColumnId, Digest, Entry, GroupId, Slot, SlotSet, Snapshot, SqlView, StripeId, Summary, Table, TableId,
};
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::dates::Dates;
use crate::lookups::Contents;
use crate::rollups::Chain;
use crate::stripes::Stripes;
use crate::view::{Common, Holdings};
use crate::{CellId, Group, Members, PeerInfo, Rechain, Rollup, RollupId, Stripe, StripeRef, View};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Common(CommonChange),
    Cell(CellId, CellChange),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommonChange {
    Table(Arc<Table>),
    TableDropped(TableId, Snapshot),
    Labels {
        table: TableId,
        column: ColumnId,
        labels: Vec<String>,
    },
    Lookup(TableId, Contents),
    SqlView(Arc<SqlView>),
    /// It is dropped, or about to be replaced, at this snapshot.
    SqlViewEnded(TableId, Snapshot),
    Dates(TableId, Dates),
    Rollup(Arc<Rollup>),
    RollupDropped(RollupId),
    Peer(Arc<PeerInfo>),
    PeerRemoved(PeerId),
    Access(crate::AccessChange),
    Retention(TableId, Box<crate::Retention>),
    Trashed(Box<crate::Trashed>),
    /// It is purged, or about to be brought back.
    LeftTrash(TableId),
    /// So much time has passed for all that was in the trash at the snapshot `since`.
    TrashAged {
        since: Snapshot,
        passed: Duration,
    },
    Clock(crate::Clock),
    Gate(format::Gate),
    Salvage(Option<Box<crate::Salvage>>),
    Replaced {
        table: TableId,
        draft: TableId,
        at: Snapshot,
    },
    Leap {
        at: Snapshot,
        offset: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellChange {
    Group(Box<Group>),
    GroupDropped(GroupId),
    /// Adds an append to a stripe, which its first append creates.
    Appended {
        stripe: StripeId,
        table: TableId,
        group: GroupId,
        entry: Entry,
        summary: Summary,
    },
    Closed(StripeId),
    Sealed(StripeId, SlotSet),
    Moving(StripeId, Option<GroupId>),
    Arrived(StripeId, SlotSet),
    Moved(StripeId),
    /// The peer has held this slot, and none that it was given since.
    Held(StripeId, PeerId, Slot),
    Rechained(Rechain),
    ChainsInherited {
        from: GroupId,
        by: GroupId,
    },
    TableDropped(TableId),
    /// All their rows have expired. They are of this table, and in order.
    Deleted(TableId, Vec<StripeId>),
    /// They are in order.
    Folded {
        table: TableId,
        ids: Vec<StripeId>,
        in_a_volume: usize,
    },
    Salvaged(Arc<Stripe>, Option<Arc<crate::Tail>>),
    /// As [`Self::SearchEnded`], but the tails go too. Only version 2 has it.
    SalvageEnded,
    SearchEnded,
    /// That of this copy.
    TailDropped(StripeId),
    /// These stripes stay. None of them is folded.
    TableDroppedBut(TableId, Vec<StripeId>),
    /// Members may have sealed this closed stripe with further appends.
    Cut(StripeId),
    /// Forgotten entries may have given these serial numbers to stripes.
    Reserved(std::ops::Range<u64>),
    /// The peer no longer counts as having held a slot.
    Vacated(StripeId, PeerId),
    Widened(Vec<layout::StripeName>),
    /// These folded stripes of the table become loose. They are in order.
    Unfolded(TableId, Vec<StripeId>),
}

impl Change {
    pub fn concerns(&self, cell: CellId) -> bool {
        !matches!(self, Change::Cell(other, _) if *other != cell)
    }
}

impl View {
    pub fn apply(&mut self, change: &Change) {
        assert!(change.concerns(self.cell), "a change of another cell");
        match change {
            Change::Common(change) => self.common.apply(change),
            Change::Cell(_, change) => self.holdings.apply(change),
        }
    }
}

impl Common {
    pub fn apply(&mut self, change: &CommonChange) {
        match change {
            CommonChange::Table(table) => drop(self.tables.insert(table.id, table.clone())),
            CommonChange::TableDropped(table, at) => {
                let dropped = self.tables.remove(table).expect("only known tables are dropped");
                let dates = self.dates.remove(table).expect("every table has dates");
                self.past.keep_table(&dropped, dates, *at);
                self.lookups.remove(table);
                self.retentions.remove(table);
            }
            CommonChange::Retention(table, retention) => {
                drop(self.retentions.insert(*table, *retention.clone()))
            }
            CommonChange::Trashed(trashed) => drop(self.trash.insert(trashed.table.id, *trashed.clone())),
            CommonChange::LeftTrash(table) => drop(self.trash.remove(table)),
            CommonChange::TrashAged { since, passed } => self.age_trash(*since, *passed),
            CommonChange::Salvage(salvage) => self.salvage = salvage.as_deref().cloned(),
            CommonChange::Gate(gate) => self.gate = *gate,
            CommonChange::Replaced { table, draft, at } => self.replace(*table, *draft, *at),
            CommonChange::Leap { at, offset } => {
                self.lost.leap(*at, *offset);
                self.access.void_invitations();
            }
            CommonChange::Clock(clock) => self.clock = *clock,
            CommonChange::Lookup(table, contents) => drop(self.lookups.insert(*table, *contents)),
            CommonChange::Labels { table, column, labels } => {
                let table = Arc::make_mut(&mut self.tables[table]);
                for label in labels {
                    table.labels.admit(*column, label);
                }
            }
            CommonChange::SqlView(view) => drop(self.sql_views.insert(view.id, view.clone())),
            CommonChange::SqlViewEnded(id, at) => {
                let view = self.sql_views.remove(id).expect("only known views end");
                let dates = self.dates.remove(id).expect("every view has dates");
                self.past.keep_view(view, dates, *at);
            }
            CommonChange::Dates(id, dates) => drop(self.dates.insert(*id, dates.clone())),
            CommonChange::Rollup(rollup) => drop(self.rollups.insert(rollup.id, rollup.clone())),
            CommonChange::RollupDropped(rollup) => drop(self.rollups.remove(rollup)),
            CommonChange::Peer(peer) => {
                self.cells.entry(peer.cell).or_default().insert(peer.id);
                let has_moved = |old: Arc<PeerInfo>| {
                    (&old.address, &old.domain, &old.zone) != (&peer.address, &peer.domain, &peer.zone)
                };
                if self.peers.insert(peer.id, peer.clone()).is_none_or(has_moved) {
                    (self.lines, self.geography) = Default::default();
                }
            }
            CommonChange::Access(change) => self.access.apply(change),
            CommonChange::PeerRemoved(id) => {
                let peer = self.peers.remove(id).expect("only known peers are removed");
                self.cells[&peer.cell].remove(id);
                self.access.note_removed(*id);
                (self.lines, self.geography) = Default::default();
            }
        }
    }
}

impl Holdings {
    pub fn apply(&mut self, change: &CellChange) {
        match *change {
            CellChange::Group(ref group) => drop(self.groups.insert(group.id, Group::clone(group))),
            CellChange::GroupDropped(group) => drop(self.groups.remove(&group)),
            CellChange::Appended { stripe, table, group, entry, ref summary } => {
                self.append(stripe, table, group, entry, summary);
            }
            CellChange::Closed(stripe) => self.stripes.update(stripe, |it| it.closed = true),
            CellChange::Sealed(stripe, slots) => self.stripes.update(stripe, |it| it.set_sealed(slots)),
            CellChange::Moving(stripe, target) => self.start_move(stripe, target),
            CellChange::Arrived(stripe, slots) => self.stripes.update(stripe, |it| it.arrived = slots),
            CellChange::Moved(stripe) => self.stripes.update(stripe, Stripe::end_move),
            CellChange::Held(stripe, peer, slot) => self.unfolded(stripe).update(stripe, |it| {
                it.past.retain(|&(holder, _)| holder != peer);
                it.past.push((peer, slot));
            }),
            CellChange::Vacated(stripe, peer) => {
                self.unfolded(stripe).update(stripe, |it| it.past.retain(|&(holder, _)| holder != peer));
            }
            CellChange::ChainsInherited { from, by } => {
                let heir = |(rollup, chain): (_, Chain)| {
                    (rollup, Chain { home: if chain.home == from { by } else { chain.home }, ..chain })
                };
                self.chains = std::mem::take(&mut self.chains).into_iter().map(heir).collect();
            }
            CellChange::Rechained(Rechain { group, rollup, ref replace, ref build, .. }) => {
                let mut builds = self.chains.remove(&rollup).map_or_else(Vec::new, |chain| chain.builds);
                builds.splice(replace.clone(), build.clone());
                if !builds.is_empty() {
                    self.chains.insert(rollup, Chain::new(group, builds));
                }
            }
            CellChange::Salvaged(ref stripe, ref tail) => {
                self.salvaged.insert(tail.as_ref().map_or(stripe.id, |tail| tail.kept.id));
                self.tails.extend(tail.clone().map(|tail| (stripe.id, tail)));
                self.stripes.insert(stripe.clone());
            }
            CellChange::SalvageEnded => {
                (self.floors_at_cut, self.lost_serials, self.salvaged, self.tails) = Default::default();
            }
            CellChange::SearchEnded => {
                (self.floors_at_cut, self.lost_serials) = Default::default();
                // A kept stripe's files still have its tail, which the search after an alarm must not take again.
                let cut = self.cut.iter().map(|(name, _)| name.id);
                self.salvaged = cut.filter(|id| self.salvaged.contains(id)).collect();
            }
            CellChange::Cut(id) => {
                self.stripes.update(id, |it| it.keeps_name = true);
                self.cut.insert((self.stripes[id].name(), self.stripes[id].last));
            }
            CellChange::Reserved(ref serials) => self.lost_serials.push(serials.clone()),
            CellChange::Widened(ref names) => self.widen(names),
            CellChange::Unfolded(table, ref ids) => self.unfold(table, ids),
            CellChange::TailDropped(copy) => drop(self.tails.remove(&copy)),
            CellChange::Deleted(table, ref ids) => {
                let loose = |id: &StripeId| self.stripes.get(*id).is_some();
                let (loose, folded): (Vec<_>, Vec<_>) = ids.iter().copied().partition(loose);
                loose.into_iter().for_each(|id| self.stripes.remove(id));
                self.folded.delete(table, &folded);
            }
            CellChange::Folded { table, ref ids, in_a_volume } => {
                let stripes = Vec::from_iter(ids.iter().map(|&id| self.stripes[id].clone()));
                ids.iter().for_each(|&id| self.stripes.remove(id));
                self.folded.add(table, &stripes, in_a_volume);
            }
            CellChange::TableDropped(table) => self.drop_table(table, &[]),
            CellChange::TableDroppedBut(table, ref spared) => self.drop_table(table, spared),
        }
    }

    fn drop_table(&mut self, table: TableId, spared: &[StripeId]) {
        let all = Vec::from_iter(self.stripes.of(table).map(|stripe| stripe.id));
        all.into_iter().filter(|id| !spared.contains(id)).for_each(|id| self.stripes.remove(id));
        self.folded.drop_table(table);
    }

    /// The loose stripes, once this one is among them.
    fn unfolded(&mut self, id: StripeId) -> &mut Stripes {
        if let Some(StripeRef::Folded(Stripe { table, .. })) = self.stripe(id) {
            self.unfold(table, &[id]);
        }
        &mut self.stripes
    }

    fn unfold(&mut self, table: TableId, ids: &[StripeId]) {
        self.folded.take(table, ids).into_iter().for_each(|stripe| self.stripes.insert(Arc::new(stripe)));
    }

    fn append(&mut self, id: StripeId, table: TableId, group: GroupId, entry: Entry, summary: &Summary) {
        if self.stripes.get(id).is_none() {
            // The members that a detour leaves out may have been sent pieces by an earlier attempt.
            let used = &self.groups[&group];
            let displaced = crate::seats(&self.groups[&used.home()].members)
                .filter(|(peer, _)| !used.members.contains(peer));
            self.stripes.insert(Arc::new(Stripe {
                id,
                table,
                group,
                moving_to: None,
                moves: 0,
                closed: false,
                summary: *summary,
                first: entry.snapshot,
                last: entry.snapshot,
                appends: 0,
                digest: Digest::EMPTY,
                sealed: SlotSet::default(),
                arrived: SlotSet::default(),
                past: displaced.collect(),
                keeps_name: false,
                entries: Some(Box::default()),
            }));
        }
        self.stripes.update(id, |stripe| stripe.append(entry, summary));
    }

    fn start_move(&mut self, id: StripeId, target: Option<GroupId>) {
        let group = self.unfolded(id)[id].group;
        let from = self.groups[&group].members;
        let to = target.map_or(from, |target| self.groups[&target].members);
        self.stripes.update(id, |stripe| stripe.start_move(target, &from, &to));
    }
}

impl Stripe {
    fn append(&mut self, entry: Entry, summary: &Summary) {
        assert!(!self.closed, "an append to a closed stripe");
        if self.appends > 0 {
            self.summary.merge(summary);
        }
        self.appends += 1;
        self.last = entry.snapshot;
        self.digest = self.digest.then(entry);
        self.entries.as_mut().expect("an open stripe has entries").push(entry);
    }

    fn end_move(&mut self) {
        self.group = self.moving_to.take().expect("only a move that has begun ends");
        // A slot that has not arrived has the same member as before, who may yet need the entries to seal.
        let sealed = std::mem::take(&mut self.arrived).union(self.sealed);
        self.set_sealed(sealed);
    }

    fn start_move(&mut self, target: Option<GroupId>, from: &Members, to: &Members) {
        self.moving_to = target;
        self.moves += 1;
        self.arrived = SlotSet::default();
        for (leaving, coming) in crate::seats(from).zip(crate::seats(to)).filter(|(a, b)| a != b) {
            for seat in [leaving, coming] {
                if !self.past.contains(&seat) {
                    self.past.push(seat);
                }
            }
        }
    }
}
