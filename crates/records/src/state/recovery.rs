//! Going on from an older state after the end of the log was lost, while the peers still hold what came of that end.
//!
//! It is safe because nothing that the lost entries may have named gets a second meaning. Snapshots and ids leap
//! ahead, no stripe that they may have extended is extended again, and no work that was begun under them can commit.
//! What a member has of a stripe is then the kept appends, perhaps with lost ones after them that no query names.
//! Such a stripe keeps its full name, and is never folded.
//! Columns are numbered in order and do not leap, but a stripe has no column that was added after it began.

use std::collections::BTreeMap;
use std::sync::Arc;

use layout::log::EntryId;
use layout::{Slot, SlotSet, Snapshot, StripeId, Table, TableId};
use net::PeerId;

use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::view::Holdings;
use crate::{CellId, Cuts, Outcome, Panels, Refusal, Salvage, Stripe, Target};

/// More moves than one stripe can have had in the lost entries.
pub(super) const MOVES_GAP: u32 = 1 << 16;

impl Stripe {
    /// As it was at the snapshot `cut`, if it has grown since and that is known. Its summary still covers the later appends.
    fn cut_back(&self, cut: Snapshot, cuts: &Cuts) -> Option<Stripe> {
        let noted = cuts.stripes.iter().rfind(|(name, last)| name.id == self.id && *last <= cut).copied();
        let (name, last) = match &self.entries {
            Some(entries) => self.name_at(cut).map(|name| (name, entries.seen_at(cut).2)),
            None => noted,
        }?;
        let entries = self.entries(0).map(|entries| Box::new(entries.take(name.appends as usize).collect()));
        Some(Stripe {
            appends: name.appends,
            digest: name.digest,
            last,
            entries,
            closed: false,
            ..self.clone()
        })
    }
}

impl Holdings {
    /// Unfolds the stripes that may have grown after the snapshot `cut`.
    fn unfold_after(&mut self, cut: Snapshot) {
        let mut by_table: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.folded.grown_since(cut).for_each(|it| by_table.entry(it.table).or_default().push(it.id));
        for (table, ids) in by_table {
            self.folded.take(table, &ids).into_iter().for_each(|it| self.stripes.insert(Arc::new(it)));
        }
    }
}

impl State {
    /// Goes on after the entry `kept`, which is this state's last. Nothing expires, and nothing that was given up is deleted,
    /// until an administrator says so.
    pub fn recover(&mut self, kept: EntryId, gap: u64) {
        self.forget_ended_salvage();
        let (earlier, highest) = (self.common.salvage.take(), self.highest_serial());
        for (cell, before) in self.holdings.clone() {
            let floors =
                before.groups.values().filter(|group| group.open).map(|group| (group.id, group.floor));
            self.holdings[&cell].floors_at_cut = floors.chain(before.floors_at_cut.clone()).collect();
            let first_lost = self.last_stripe_serial(cell) + 1;
            self.holdings[&cell].first_lost.push((self.snapshot, StripeId(cell.id(first_lost))));
            self.holdings[&cell].lost_serials.push(first_lost..highest + 1);
            let open = before.stripes.open().map(|it| (it.name(), it.last));
            self.holdings[&cell].cut =
                before.cut.iter().copied().filter(|_| earlier.is_some()).chain(open).collect();
        }
        let mut serials = earlier.map_or_else(Vec::new, |salvage| salvage.serials);
        serials.push(highest + 1..highest + gap + 1);
        self.skip(gap);
        self.hold_after_loss();
        self.changes.clear();
        self.common.cuts.push(kept);
        self.common.salvage = Some(Salvage { since: self.snapshot, serials, ..Salvage::default() });
    }

    /// A recovery may give those stripes other tails.
    fn forget_ended_salvage(&mut self) {
        if self.common.salvage.is_none() {
            for cell in Vec::from_iter(self.holdings.keys().copied()) {
                self.holdings[&cell].salvaged.clear();
            }
        }
    }

    /// Follows [`Self::recover`], for a table that a lost entry had purged.
    pub fn keep_purged(&mut self, table: TableId) {
        _ = self.drop_table(table, true, true);
        _ = self.purge(crate::Purged::Table(table), self.snapshot);
        self.changes.clear();
    }

    /// For a peer that has not answered a recovery.
    pub fn keep_down(&mut self, peer: PeerId) {
        _ = self.update_peer(peer, |peer| peer.up = false);
        self.changes.clear();
    }

    /// Gives up the appends after `cut`, where an earlier recovery cut this history, in a checkpoint that is past it.
    /// The tables and replacements that came with them go too. Other changes stay, since no member has acted on their loss. [`Self::recover`] must follow.
    pub fn cut_back(&mut self, cut: Snapshot, cuts: &Cuts) {
        self.forget_ended_salvage();
        let highest = self.highest_serial();
        for cell in Vec::from_iter(self.holdings.keys().copied()) {
            let holdings = &mut self.holdings[&cell];
            holdings.chains.clear();
            holdings.floors_at_cut = holdings.groups.keys().map(|&group| (group, Snapshot(0))).collect();
            holdings.unfold_after(cut);
            let (noted, mut first_lost) = (cuts.first_lost_in(cell, cut), None);
            for stripe in holdings.stripes.clone().iter().filter(|stripe| stripe.last > cut) {
                // One that has ever been folded may have begun long after its `first`.
                if stripe.first > cut || stripe.name().is_short() && noted.is_some_and(|id| stripe.id >= id) {
                    holdings.stripes.remove(stripe.id);
                    holdings.salvaged.remove(&stripe.id);
                    first_lost.get_or_insert(CellId::serial_of(stripe.id));
                } else if let Some(kept) = stripe.cut_back(cut, cuts) {
                    holdings.stripes.insert(Arc::new(kept));
                } else if stripe.name().is_short() {
                    holdings.stripes.update(stripe.id, |stripe| stripe.last = cut);
                } else {
                    holdings.stripes.update(stripe.id, |stripe| stripe.keeps_name = true);
                }
            }
            holdings.lost_serials.extend(first_lost.map(|first_lost| first_lost..highest + 1));
            // Not the first that was removed: a salvaged stripe has an id from before the kept ones.
            holdings.first_lost.extend(noted.map(|id| (cut, id)));
        }
        self.undo_tables_after(cut);
        self.common.salvage.get_or_insert_default();
        self.producers.forget_after(cut, self.common.gate);
        for (id, table) in self.common.tables.clone().into_iter().filter(|(_, it)| it.schema.altered() > cut)
        {
            self.common.tables[&id] =
                Arc::new(Table { schema: table.schema.altered_at(cut), ..Table::clone(&table) });
        }
        for (id, contents) in self.common.lookups.clone() {
            self.common.lookups[&id].last_append = contents.last_append.min(cut);
        }
        self.snapshot = cut;
    }

    /// A replacement, or a table from a query, comes together with its rows. So neither may stay once those are given up.
    fn undo_tables_after(&mut self, cut: Snapshot) {
        let is_later = |id: &TableId| self.common.dates.get(id).is_some_and(|dates| dates.since > cut);
        let later = Vec::from_iter(self.common.tables.keys().copied().filter(is_later));
        for table in later {
            let first_replaced = self.common.versions_of(table).find(|version| version.at > cut);
            let kept =
                first_replaced.filter(|it| it.version.as_ref().is_some_and(|it| it.dates.since <= cut));
            if let Some(draft) = kept.map(|version| version.table.id)
                && self.undrop(draft, crate::draft_name(draft), self.snapshot).is_ok()
            {
                self.change_common(CommonChange::Replaced { table, draft, at: cut });
            }
            if self.holdings.keys().all(|&cell| self.view(cell).stripes(table).next().is_none()) {
                self.keep_purged(table);
            }
        }
        self.changes.clear();
    }

    /// Passes over `gap` snapshots and ids. No view can follow this change by change: each is sent anew.
    pub fn skip(&mut self, gap: u64) {
        let resumed = Snapshot(self.snapshot.0 + gap);
        self.common.lost.push(Snapshot(self.snapshot.0 + 1)..resumed);
        self.snapshot = resumed;
        self.serial = self.highest_serial() + gap;
        self.recent.forget_up_to(resumed);
        // A view that a lost entry made may have been read at the kept snapshots.
        self.freed_names.forget_up_to(resumed);
        self.filling.clear();
        self.stripe_serials = self.stripe_serials.keys().map(|&cell| (cell, self.serial)).collect();
        for (cell, before) in self.holdings.clone() {
            let holdings = &mut self.holdings[&cell];
            holdings.folded.add_moves(MOVES_GAP);
            for id in before.groups.keys() {
                // Members may have dropped an older piece, on the word of a lost entry.
                holdings.groups[id].floor = resumed;
            }
            for id in before.stripes.iter().map(|stripe| stripe.id) {
                holdings.stripes.update(id, |stripe| {
                    stripe.keeps_name |= !stripe.closed;
                    stripe.closed = true;
                    // A lost entry may have abandoned its move, so no report from before counts. And like any stripe
                    // that has moved, it is then read only by members who have caught up with the query's snapshot.
                    stripe.arrived = SlotSet::EMPTY;
                    stripe.moves += MOVES_GAP;
                });
            }
        }
    }

    pub(super) fn set_panels(&mut self, panels: Arc<Panels>) -> Decision {
        let (old, new) = (self.panels.edition, panels.edition);
        if new <= old || new.recovery != old.recovery {
            return Err(Refusal::Outdated);
        }
        self.panels = panels;
        Ok(Outcome::Done)
    }

    /// A peer takes no other slot while it waits for this, so a move that gave it one cannot have ended.
    pub(super) fn has_held(&mut self, id: StripeId, peer: PeerId, slot: Slot) -> Decision {
        let (cell, stripe) = (CellId::of_stripe(id), self.stripe(id)?.clone());
        if !self.view(cell).has_forgotten(&stripe, peer, slot) {
            return Ok(Outcome::Done);
        }
        if let Some(target) = stripe.moving_to
            && self.group(target)?.slot_of(peer).is_some()
        {
            self.start_move(id, stripe.moves, Target::Existing(stripe.group))?;
        }
        self.change_cell(cell, CellChange::Held(id, peer, slot));
        Ok(Outcome::Done)
    }
}
