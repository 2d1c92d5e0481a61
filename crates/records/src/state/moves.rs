//! Moving many stripes with one command. Each stripe is checked and changed just as by a command of its own.

use std::collections::BTreeMap;

use layout::{GroupId, StripeId, TableId};
use net::PeerId;

use super::{Decision, State};
use crate::change::CellChange;
use crate::placement::{BEGUN_IN_A_ROUND, MOST_MOVING};
use crate::{CellId, Outcome, Refusal, StripeRef, Target};

impl State {
    pub(super) fn start_moves(&mut self, mut stripes: Vec<(StripeId, u32)>, to: Target) -> Decision {
        let moving: usize = self.holdings.values().map(|holdings| holdings.stripes.count_moving()).sum();
        let mut room = MOST_MOVING.saturating_sub(moving);
        let mut folded = BTreeMap::<(CellId, TableId), Vec<StripeId>>::new();
        stripes.truncate(BEGUN_IN_A_ROUND);
        stripes.sort_unstable();
        stripes.dedup();
        stripes.retain(|&(id, moves)| {
            let Some(stripe) = self.stripe(id).ok().filter(|stripe| stripe.moves == moves) else {
                return false;
            };
            let Some(rest) = room.checked_sub(usize::from(stripe.moving_to.is_none())) else { return false };
            room = rest;
            if let StripeRef::Folded(stripe) = stripe {
                folded.entry((CellId::of_stripe(id), stripe.table)).or_default().push(id);
            }
            true
        });
        for ((cell, table), ids) in folded {
            self.change_cell(cell, CellChange::Unfolded(table, ids));
        }
        done_if_any(stripes.into_iter().map(|(id, moves)| self.start_move(id, moves, to)))
    }

    pub(super) fn holds_many(&mut self, peer: PeerId, stripes: Vec<(StripeId, GroupId, u32)>) -> Decision {
        done_if_any(stripes.into_iter().map(|(id, group, moves)| self.holds(id, group, peer, moves)))
    }
}

/// It takes every decision.
fn done_if_any(decisions: impl Iterator<Item = Decision>) -> Decision {
    let done = decisions.filter(Result::is_ok).count();
    (done > 0).then_some(Outcome::Done).ok_or(Refusal::Outdated)
}
