//! Folding stripes, and numbering them so that they fold well.

use layout::{StripeId, TableId};

use super::{Decision, State};
use crate::change::CellChange;
use crate::volumes::MOST_IN_A_VOLUME;
use crate::{CellId, Outcome, Refusal};

impl State {
    pub(super) fn fold(&mut self, table: TableId, mut ids: Vec<StripeId>, in_a_volume: u32) -> Decision {
        let view = self.view(CellId::of_stripe(*ids.first().ok_or(Refusal::Outdated)?));
        let ready = |id| view.holdings.stripes.get(id).filter(|it| it.table == table && view.may_fold(it));
        ids.retain(|&id| ready(id).is_some());
        ids.sort_unstable();
        ids.dedup();
        let last = ids.iter().filter_map(|&id| ready(id)).map(|stripe| stripe.last).max();
        self.newest_deleted = self.newest_deleted.max(last.ok_or(Refusal::Outdated)?);
        self.stripe_serials.entry(view.cell).or_insert(self.serial);
        let in_a_volume = (in_a_volume as usize).clamp(1, MOST_IN_A_VOLUME);
        self.change_cell(view.cell, CellChange::Folded { table, ids, in_a_volume });
        Ok(Outcome::Done)
    }

    /// From its first fold on, a cell counts its own stripes. The gaps between its ids would otherwise take a byte each.
    /// Its count never passes the common one.
    pub(super) fn next_stripe(&mut self, cell: CellId) -> StripeId {
        let common = self.next_serial();
        let own = self.stripe_serials.get_mut(&cell).map(|serial| {
            *serial += 1;
            *serial
        });
        StripeId(cell.id(own.unwrap_or(common)))
    }

    /// No stripe of the cell has a later serial number.
    pub(super) fn last_stripe_serial(&self, cell: CellId) -> u64 {
        self.stripe_serials.get(&cell).copied().unwrap_or(self.serial)
    }
}
