//! Going on from an older state after the end of the log was lost, while the peers still hold what came of that end.
//!
//! It is safe because nothing that the lost entries may have named gets a second meaning. Snapshots and ids leap
//! ahead, no stripe that they may have extended is extended again, and no work that was begun under them can commit.
//! What a member has of a stripe is then the kept appends, perhaps with lost ones after them that no query names.
//! Columns are numbered in order and do not leap, but a stripe has no column that was added after it began.

use std::sync::Arc;

use layout::{Slot, SlotSet, Snapshot, StripeId, TableId};
use net::PeerId;

use super::{Decision, State};
use crate::change::CellChange;
use crate::{CellId, Outcome, Panels, Refusal, Target};

/// More moves than one stripe can have had in the lost entries.
const MOVES_GAP: u32 = 1 << 16;

impl State {
    /// Passes over `gap` snapshots and ids. No view can follow this change by change: each is sent anew.
    pub fn skip(&mut self, gap: u64) {
        let resumed = Snapshot(self.snapshot.0 + gap);
        self.common.lost.push(Snapshot(self.snapshot.0 + 1)..resumed);
        self.snapshot = resumed;
        self.serial += gap;
        self.recent.forget_up_to(resumed);
        // A view that a lost entry made may have been read at the kept snapshots.
        self.freed_names.forget_up_to(resumed);
        self.filling.clear();
        for (cell, before) in self.holdings.clone() {
            let holdings = &mut self.holdings[&cell];
            for id in before.groups.keys() {
                // Members may have dropped an older piece, on the word of a lost entry.
                holdings.groups[id].floor = resumed;
            }
            for id in before.stripes.keys() {
                let stripe = Arc::make_mut(&mut holdings.stripes[id]);
                stripe.closed = true;
                // A lost entry may have abandoned its move, so no report from before counts. And like any stripe
                // that has moved, it is then read only by members who have caught up with the query's snapshot.
                stripe.arrived = SlotSet::EMPTY;
                stripe.moves += MOVES_GAP;
            }
        }
    }

    /// Goes with [`Self::skip`], for a table that has a retention.
    pub fn hold_retention(&mut self, table: TableId) {
        self.common.retentions[&table].is_held = true;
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
