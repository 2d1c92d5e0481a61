//! Gathering the facts on which [`may_delete`] decides, from a view and the store.

use catalog::View;
use layout::{GroupId, Snapshot, StripeId};
use recovery::{Clearance, HeldStripe, LoosePiece, Need, Objection, Rows, may_delete};
use store::Loose;

use crate::Peer;

/// See [`LoosePiece::floor`].
pub(super) fn floor_of(view: &View, group: GroupId) -> Option<Snapshot> {
    view.group(group).filter(|group| group.open).map(|group| group.floor)
}

impl Peer {
    pub(crate) fn clear<R: Rows>(&self, view: &View, rows: R) -> Result<Clearance<R>, Objection> {
        may_delete(rows, view.phase(), self.standing(view))
    }

    pub(super) fn facts_of_piece(&self, view: &View, piece: &Loose, is_listed: bool) -> LoosePiece {
        let &Loose { append, group, born, .. } = piece;
        LoosePiece {
            append,
            born,
            seen: view.snapshot(),
            floor: floor_of(view, group),
            is_listed,
            is_sought: view.salvages_piece(group, born),
            is_suspect: self.0.doubt.suspects(view, append),
            is_outlived: self.0.doubt.is_outlived(view, piece),
        }
    }

    /// For a peer that has no seat in the stripe, and has handed over what it has of it.
    pub(crate) fn facts_of_stripe(&self, view: &View, id: StripeId) -> HeldStripe {
        let Some(stripe) = view.stripe(id) else {
            return HeldStripe {
                stripe: id,
                need: Need::Unlisted,
                is_sought: view.salvages_after(id).is_some(),
                is_suspect: view.is_reserved(id) && !view.has_salvaged(id),
                is_to_be_copied: view.is_copied(id),
            };
        };
        // A move need copy only the appends that were kept.
        let has_tail = self.0.store.appends_of(id) > stripe.appends;
        HeldStripe {
            stripe: id,
            need: Need::HandedOver,
            is_sought: has_tail && view.awaits_search(id),
            is_suspect: has_tail && view.may_have_a_forgotten_tail(&stripe),
            is_to_be_copied: false,
        }
    }
}
