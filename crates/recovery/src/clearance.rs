//! The one decision that lets a store delete rows.
//!
//! A member says what it knows of the rows, and gets a [`Clearance`] or an [`Objection`]. The store deletes nothing without a
//! clearance. Each rests on facts that cannot be taken back: what the catalog has committed, and what the voters have vouched for.
//! The time that has passed is not among them.
//!
//! Replacing a piece or a fragment by a synced and checked copy on the same disk deletes no rows, and needs none.

use std::ops::Deref;

use layout::{AppendId, Snapshot, StripeId};

use crate::{Phase, Standing};

/// Permission to delete just these rows. Only [`may_delete`] makes one.
#[derive(Debug)]
#[must_use]
pub struct Clearance<R>(R);

impl<R> Deref for Clearance<R> {
    type Target = R;

    fn deref(&self) -> &R {
        &self.0
    }
}

/// Why rows stay for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// Their append may yet be committed.
    MayCommit,
    /// The catalog lists them, and no other peer is known to have them in this one's place.
    Needed,
    /// The voters may have forgotten their commit.
    InDoubt,
    /// A search may yet bring them into the trash.
    Sought,
    /// The peer has still to copy given-up rows out of them.
    NotCopied,
}

/// What a store can delete.
pub trait Rows {
    fn objection(&self, phase: Phase, standing: Standing) -> Option<Objection>;
}

/// `phase`, `standing` and the facts in `rows` must all be by one view, of the cell that the rows belong to.
pub fn may_delete<R: Rows>(rows: R, phase: Phase, standing: Standing) -> Result<Clearance<R>, Objection> {
    match rows.objection(phase, standing) {
        Some(objection) => Err(objection),
        // The search that would say what to spare is not open yet.
        None if standing == Standing::Diverged => Err(Objection::InDoubt),
        None => Ok(Clearance(rows)),
    }
}

/// A piece that has joined no stripe.
#[derive(Clone, Copy, Debug)]
pub struct LoosePiece {
    pub append: AppendId,
    /// The snapshot that its writer knew.
    pub born: Snapshot,
    /// The snapshot of the view.
    pub seen: Snapshot,
    /// Its group commits no piece that was born earlier. `None` if the group is closed or gone.
    pub floor: Option<Snapshot>,
    /// Whether the view has it in a stripe that this peer has yet to seal.
    pub is_listed: bool,
    /// Whether an entry that the open search looks for may have committed it.
    pub is_sought: bool,
    /// See [`crate::Doubt::suspects`].
    pub is_suspect: bool,
    /// Whether its rows would have been purged by now if it had been committed, with their table or as expired.
    pub is_outlived: bool,
}

/// Whether a piece that has not committed by the snapshot `seen` never will. See [`LoosePiece`].
pub fn is_doomed(born: Snapshot, seen: Snapshot, floor: Option<Snapshot>) -> bool {
    born <= seen && floor.is_none_or(|floor| born < floor)
}

impl Rows for LoosePiece {
    fn objection(&self, phase: Phase, standing: Standing) -> Option<Objection> {
        if !is_doomed(self.born, self.seen, self.floor) {
            Some(Objection::MayCommit)
        } else if self.is_listed {
            Some(Objection::Needed)
        } else if self.is_sought || self.is_suspect && phase.seeks_forgotten() {
            Some(Objection::Sought)
        } else {
            (self.is_suspect && standing != Standing::Member && !self.is_outlived)
                .then_some(Objection::InDoubt)
        }
    }
}

/// All that a peer has of one stripe, in a file or as pieces.
#[derive(Clone, Copy, Debug)]
pub struct HeldStripe {
    pub stripe: StripeId,
    pub need: Need,
    /// Whether it has appends that the open search looks for.
    pub is_sought: bool,
    /// Whether it has appends that the catalog lacks, and may have forgotten.
    pub is_suspect: bool,
    /// Whether a stripe of given-up rows is still to be made from it.
    pub is_to_be_copied: bool,
}

/// What the catalog wants of a [`HeldStripe`]. Only a view as new as a read from the voters can say that it wants nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The peer has a seat in the stripe, or the member who has its slot now is not known to hold that.
    Wanted,
    /// The slot's member has just said that it holds its fragment, or this copy is of no use.
    HandedOver,
    /// The catalog lacks the stripe.
    Unlisted,
}

impl Rows for HeldStripe {
    fn objection(&self, _: Phase, standing: Standing) -> Option<Objection> {
        if self.need == Need::Wanted {
            Some(Objection::Needed)
        } else if self.is_sought {
            Some(Objection::Sought)
        } else if self.is_suspect && standing != Standing::Member {
            Some(Objection::InDoubt)
        } else {
            self.is_to_be_copied.then_some(Objection::NotCopied)
        }
    }
}

/// The parts of the log that could not be read at the start. Nobody can tell what they held, so they count as a lost disk.
#[derive(Clone, Copy, Debug)]
pub struct UnreadLog {
    /// Whether the peer has every fragment that it should have, and no piece from before its start can still be committed.
    pub is_replaced: bool,
}

impl Rows for UnreadLog {
    fn objection(&self, _: Phase, _: Standing) -> Option<Objection> {
        (!self.is_replaced).then_some(Objection::Needed)
    }
}

/// A note that the catalog's rows no longer need. A search may need it to decode other rows, or to take them only once.
#[derive(Clone, Debug)]
pub struct SpareNote {
    pub path: String,
    /// Whether it may speak of rows that are [suspect](crate::Doubt::suspects).
    pub is_suspect: bool,
}

impl Rows for SpareNote {
    fn objection(&self, phase: Phase, standing: Standing) -> Option<Objection> {
        if phase.is_searching() {
            Some(Objection::Sought)
        } else {
            (self.is_suspect && standing != Standing::Member).then_some(Objection::InDoubt)
        }
    }
}
