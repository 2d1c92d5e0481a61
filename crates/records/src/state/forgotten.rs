//! Commits that the voters have forgotten, which takes over four bad disks.
//!
//! Nobody ran `recover`, so the catalog has gone on and does not know where its history forked. It can have forked only at a
//! blackout, so the stripes' ids leap at each, and the gap is reserved. The members say which other stripes only they know of,
//! and the alarm opens a [`Salvage`] of all those and of the loose pieces.

use std::ops::Range;

use layout::StripeId;

use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::forks::{LEAST_GAP, is_gap};
use crate::{CellId, Outcome, Refusal, Remainder, Salvage};

/// More ids than forgotten entries can have given out.
const MOST_FORGOTTEN: u64 = 1 << 24;
/// The same, if those entries may have had leaps.
const MOST_FORGOTTEN_WITH_LEAPS: u64 = 1 << 28;
/// The gaps differ by chance, since the forgotten entries may have had a leap from the same place. At two million ids each, 40 bits
/// last for half a million blackouts, and what a `recover` passes over covers five hundred.
const MOST_BY_CHANCE: u64 = 2 * LEAST_GAP;

impl State {
    fn leaps_stripe_ids(&self) -> bool {
        self.common.gate.floor >= format::V4
    }

    /// The common count stays, since the tables' ids rest on it.
    pub(super) fn leap_stripe_ids(&mut self, chance: u64) {
        if self.leaps_stripe_ids() {
            let last = self.highest_serial() + LEAST_GAP + chance % MOST_BY_CHANCE;
            Vec::from_iter(self.holdings.keys().copied())
                .into_iter()
                .for_each(|cell| self.pass_over(cell, last));
        }
    }

    /// Reserves the cell's serial numbers up to and with `last`.
    fn pass_over(&mut self, cell: CellId, last: u64) {
        let first = self.last_stripe_serial(cell) + 1;
        self.stripe_serials.insert(cell, last);
        self.change_cell(cell, CellChange::Reserved(first..last + 1));
    }

    /// The gaps of the blackouts during the open salvage, of which it has taken nothing. All that shows a loss there may be off.
    pub(super) fn unsearched_gaps(&self, cell: CellId) -> Vec<Range<u64>> {
        let Some(salvage) = self.common.salvage.as_ref().filter(|_| self.leaps_stripe_ids()) else {
            return Vec::new();
        };
        let (holdings, blackouts) =
            (&self.holdings[&cell], self.common.lost.leaps_after(salvage.since).count());
        let gaps = holdings.lost_serials.iter().rev().filter(|it| is_gap(it)).take(blackouts);
        let is_taken =
            |gap: &Range<u64>| holdings.salvaged.iter().any(|&id| gap.contains(&CellId::serial_of(id)));
        gaps.filter(|gap| !is_taken(gap)).cloned().collect()
    }

    pub(super) fn reserve(&mut self, cell: CellId, stripes: Vec<StripeId>) -> Decision {
        let view = self.view(cell);
        let most = if self.leaps_stripe_ids() { MOST_FORGOTTEN_WITH_LEAPS } else { MOST_FORGOTTEN };
        let end = self.highest_serial() + most;
        let fits = |&id: &_| CellId::of_stripe(id) == cell && CellId::serial_of(id) < end;
        if !self.holdings.contains_key(&cell) || !stripes.iter().all(fits) {
            return Err(Refusal::Outdated);
        }
        let (mut unlisted, mut has_cut) = (Vec::new(), false);
        for id in stripes {
            match view.stripe(id) {
                Some(stripe) if !stripe.is_sealed() && !stripe.keeps_name => {
                    self.close_stripe(id)?;
                    self.change_cell(cell, CellChange::Cut(id));
                    has_cut = true;
                }
                None if !view.is_reserved(id) => unlisted.push(CellId::serial_of(id)),
                _ => {}
            }
        }
        if self.leaps_stripe_ids() {
            // This history has given out the others itself, and purged their stripes.
            unlisted.retain(|&serial| serial > self.last_stripe_serial(cell));
            unlisted.iter().max().into_iter().for_each(|&last| self.pass_over(cell, last));
        } else if let Some((&first, &last)) = unlisted.iter().min().zip(unlisted.iter().max()) {
            self.serial = self.serial.max(last);
            self.stripe_serials.get_mut(&cell).into_iter().for_each(|own| *own = last.max(*own));
            self.change_cell(cell, CellChange::Reserved(first..last + 1));
        }
        // A search that did not know of these stripes would take their pieces singly. So it is refused, and made again.
        if (has_cut || !unlisted.is_empty())
            && let Some(mut salvage) =
                self.common.salvage.clone().filter(|_| self.common.phase().seeks_forgotten())
        {
            salvage.cells.insert(cell, (self.snapshot, Remainder::UNKNOWN));
            self.change_common(CommonChange::Salvage(Some(Box::new(salvage))));
        }
        Ok(Outcome::Done)
    }

    /// Many peers report one loss, and only the first changes anything.
    pub(super) fn note_forgotten(&mut self) -> Decision {
        if self.common.phase().is_alarmed() {
            return Ok(Outcome::Done);
        }
        // A piece that a search takes must not commit as well.
        for holdings in self.holdings.clone().values() {
            for group in holdings.groups.values().filter(|group| group.open) {
                self.raise_floor(group.id, self.snapshot)?;
            }
        }
        let serials = self.common.salvage.as_ref().map(|it| it.serials.clone()).unwrap_or_default();
        let salvage = Salvage { since: self.snapshot, serials, ..Salvage::default() };
        self.change_common(CommonChange::Salvage(Some(Box::new(salvage))));
        self.hold_after_loss();
        Ok(Outcome::Done)
    }
}
