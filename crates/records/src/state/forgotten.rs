//! Commits that the voters have forgotten, which takes over four bad disks.
//!
//! Nobody ran `recover`, so the catalog has gone on and does not know where its history forked. The members say which stripes
//! only they know of, and the alarm opens a [`Salvage`] of those and of all loose pieces.

use layout::StripeId;

use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::{CellId, Outcome, Refusal, Remainder, Salvage};

/// More ids than forgotten entries can have given out.
const MOST_FORGOTTEN: u64 = 1 << 24;

impl State {
    pub(super) fn reserve(&mut self, cell: CellId, stripes: Vec<StripeId>) -> Decision {
        let view = self.view(cell);
        let fits =
            |&id: &_| CellId::of_stripe(id) == cell && CellId::serial_of(id) < self.serial + MOST_FORGOTTEN;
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
        if let Some((&first, &last)) = unlisted.iter().min().zip(unlisted.iter().max()) {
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
