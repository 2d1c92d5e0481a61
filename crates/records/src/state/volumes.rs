//! Folding stripes, and numbering them so that they fold well.

use std::collections::BTreeMap;

use layout::{Digest, GroupId, Slot, SlotSet, StripeId, StripeName, Summary, TableId};
use net::PeerId;

use super::{Decision, State};
use crate::change::CellChange;
use crate::volumes::{MOST_IN_A_VOLUME, WIDE_NAMES};
use crate::{CellId, Outcome, Refusal, Stripe};

/// A stripe for [`State::add_folded`].
pub struct Sealed {
    pub table: TableId,
    pub group: GroupId,
    pub moves: u32,
    pub past: Vec<(PeerId, Slot)>,
    pub summary: Summary,
    pub digest: Digest,
}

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
        let names = if self.common.gate.floor >= format::V3 { WIDE_NAMES } else { 0 };
        let in_a_volume = (in_a_volume as usize).clamp(1, MOST_IN_A_VOLUME) | names;
        self.change_cell(view.cell, CellChange::Folded { table, ids, in_a_volume });
        Ok(Outcome::Done)
    }

    pub(super) fn widen(&mut self, mut names: Vec<StripeName>) -> Decision {
        let view = self.view(CellId::of_stripe(names.first().ok_or(Refusal::Outdated)?.id));
        names.retain(|name| view.is_widened_by(name));
        self.change_cell(view.cell, CellChange::Widened(names));
        Ok(Outcome::Done)
    }

    /// For benchmarks: gives a cell stripes that no peer holds, as if they had been appended, sealed and folded. That would
    /// take 15 commands for each. No view can follow this.
    pub fn add_folded(&mut self, cell: CellId, stripes: Vec<Sealed>) {
        self.stripe_serials.entry(cell).or_insert(self.serial);
        let mut by_table: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for Sealed { table, group, moves, past, summary, digest } in stripes {
            by_table.entry(table).or_default().push(Stripe {
                id: self.next_stripe(cell),
                table,
                group,
                moving_to: None,
                moves,
                closed: true,
                summary,
                first: self.snapshot,
                last: self.snapshot,
                appends: 1,
                digest,
                sealed: Slot::all().collect(),
                arrived: SlotSet::EMPTY,
                past,
                keeps_name: false,
                entries: None,
            });
        }
        let folded = &mut self.holdings[&cell].folded;
        by_table
            .into_iter()
            .for_each(|(table, stripes)| folded.add(table, &stripes, MOST_IN_A_VOLUME | WIDE_NAMES));
    }

    /// From its first fold on, a cell counts its own stripes. The gaps between its ids would otherwise take a byte each.
    /// Only a blackout takes its count past the common one, and a cell that is founded later begins there too.
    pub(super) fn next_stripe(&mut self, cell: CellId) -> StripeId {
        if !self.stripe_serials.contains_key(&cell) && self.highest_serial() > self.serial {
            self.stripe_serials.insert(cell, self.highest_serial());
        }
        let common = self.next_serial();
        let own = self.stripe_serials.get_mut(&cell).map(|serial| {
            *serial += 1;
            *serial
        });
        StripeId(cell.id(own.unwrap_or(common)))
    }

    pub(super) fn highest_serial(&self) -> u64 {
        self.stripe_serials.values().copied().fold(self.serial, u64::max)
    }

    /// No stripe of the cell has a later serial number.
    pub(super) fn last_stripe_serial(&self, cell: CellId) -> u64 {
        self.stripe_serials.get(&cell).copied().unwrap_or(self.serial)
    }
}
