//! The one place where the catalog forgets stripes, after which their members delete them.
//!
//! A caller has decided that the rows may go. Their files may still hold other rows, which `recover` gave up:
//!
//! - A stripe stays listed while it [awaits a search](View::awaits_search). A purged table then keeps a record that nobody
//!   sees ([`Cause::Purged`]), and each report of a search frees what it can of that.
//! - A [`crate::Tail`] stays for as long as its copy, since the catalog never hears when the members have made that.

use std::collections::BTreeSet;

use layout::{StripeId, TableId};

use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::{Cause, CellId, Outcome, Trashed, View};

impl State {
    /// Entries of version 2 freed rows whatever still needed them, and must do so again when they are replayed.
    pub(super) fn spares_needed_rows(&self) -> bool {
        self.common.gate.floor >= format::V3
    }

    fn is_needed(&self, view: &View, stripe: StripeId) -> bool {
        self.spares_needed_rows() && view.awaits_search(stripe)
    }

    /// For a table that is no longer in use.
    pub(super) fn free_table(&mut self, trashed: &Trashed) {
        let (table, mut is_needed) = (trashed.table.id, false);
        if self.common.trash.contains_key(&table) {
            self.change_common(CommonChange::LeftTrash(table));
        }
        self.count_former_producers(&trashed.table);
        self.producers.drop_table(table);
        self.arrivals.remove(&table);
        self.filling = self.filling.clone().into_iter().filter(|((_, of, _), _)| *of != table).collect();
        for (cell, holdings) in self.holdings.clone() {
            let view = self.view(cell);
            let cut = holdings.cut.iter().filter_map(|(name, _)| holdings.stripes.get(name.id));
            let needed = cut.filter(|it| it.table == table && self.is_needed(&view, it.id));
            let needed = Vec::from_iter(needed.map(|stripe| stripe.id));
            if needed.is_empty() {
                self.change_cell(cell, CellChange::TableDropped(table));
            } else {
                self.change_cell(cell, CellChange::TableDroppedBut(table, needed));
                is_needed = true;
            }
            holdings.groups.keys().for_each(|&group| self.drop_if_spent(group));
            self.free_tails(cell);
        }
        if is_needed {
            let remnant = Trashed::new(trashed.table.clone(), Cause::Purged, trashed.at);
            self.put_in_trash(Trashed { lookup: trashed.lookup, ..remnant });
        }
    }

    /// Frees those of the table's `stripes` that lie wholly under its `floor`.
    pub(super) fn free_stripes(&mut self, table: TableId, floor: i64, stripes: Vec<StripeId>) -> Decision {
        let (mut groups, mut doomed) = (BTreeSet::new(), BTreeSet::new());
        for id in stripes {
            // An open stripe may have been given newer rows since the proposer looked.
            let Some(stripe) = self.stripe(id).ok().filter(|it| it.table == table && it.lies_before(floor))
            else {
                continue;
            };
            if self.common.salvage.is_some() && self.is_needed(&self.view(CellId::of_stripe(id)), id) {
                continue;
            }
            groups.extend(stripe.moving_to.into_iter().chain([stripe.group]));
            self.newest_deleted = stripe.last.max(self.newest_deleted);
            self.close_stripe(id)?;
            doomed.insert(id);
        }
        for ids in Vec::from_iter(doomed).chunk_by(|&a, &b| CellId::of_stripe(a) == CellId::of_stripe(b)) {
            let cell = CellId::of_stripe(ids[0]);
            self.change_cell(cell, CellChange::Deleted(table, ids.to_vec()));
            self.free_tails(cell);
        }
        groups.into_iter().for_each(|group| self.drop_if_spent(group));
        Ok(Outcome::Done)
    }

    /// Ends the salvage. From now on members delete whatever it has not taken.
    pub(super) fn free_unsalvaged(&mut self) {
        let cells = Vec::from_iter(self.holdings.keys().map(|&cell| (cell, self.unsearched_gaps(cell))));
        self.change_common(CommonChange::Salvage(None));
        let end = if self.spares_needed_rows() { CellChange::SearchEnded } else { CellChange::SalvageEnded };
        for (cell, gaps) in cells {
            self.change_cell(cell, end.clone());
            gaps.into_iter().rev().for_each(|gap| self.change_cell(cell, CellChange::Reserved(gap)));
            self.free_tails(cell);
        }
        self.free_remnants();
    }

    /// Frees what purged tables have kept for a search, as far as that is over.
    pub(super) fn free_remnants(&mut self) {
        for remnant in self.common.trash.clone().values().filter(|it| it.cause == Cause::Purged) {
            self.free_table(remnant);
        }
    }

    fn free_tails(&mut self, cell: CellId) {
        let holdings = &self.holdings[&cell];
        let spent = holdings.tails.keys().copied().filter(|&copy| holdings.stripe(copy).is_none());
        // While the search goes on, a tail also says that its appends have been taken.
        if self.spares_needed_rows() && self.common.salvage.is_none() {
            for copy in Vec::from_iter(spent) {
                self.change_cell(cell, CellChange::TailDropped(copy));
            }
        }
    }
}
