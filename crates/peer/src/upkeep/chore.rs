//! What a peer owes one stripe, given the catalog's record and its own disk. No I/O.
//!
//! Sealing, repair, draining and folding a detour are all this one rule: get what your seat should hold, seal it, and
//! say so. It depends on no memory of earlier steps, so a restart with any disk just carries on.

use layout::Slot;

/// What the store has of a stripe, as the catalog names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// Nothing, or too little, or something damaged.
    Lacking,
    Pieces,
    Sealed,
}

/// A peer's part in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seat {
    None,
    Unreported,
    /// The catalog has been told that the peer has its sealed fragment.
    Reported,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Only a closed stripe can be rebuilt, and appends to this one would have just 13 usable fragments.
    /// No piece can join a file either, which an open stripe has if the catalog has gone back to a backup.
    Close,
    /// The same, because sealing a larger stripe would take more memory than this peer has. Pieces are taken meanwhile.
    CloseEarly,
    Acquire,
    Seal,
    ReportSealed,
    ReportArrived,
    /// The peer has or had this slot by a move that `recover` has undone. This comes before any other chore: the catalog
    /// might give it a second slot, and the fragment that this would replace may be the only copy.
    ReportForgotten(Slot),
    /// Whatever the peer has of the stripe can go, once no query wants it.
    Discard,
}

/// `seat` is in the stripe's group, and `next_seat` in the one that it is moving to.
pub fn chore(closed: bool, seat: Seat, next_seat: Seat, holding: Holding) -> Option<Chore> {
    match (holding, closed) {
        _ if seat == Seat::None && next_seat == Seat::None => Some(Chore::Discard),
        (Holding::Lacking | Holding::Sealed, false) => Some(Chore::Close),
        (Holding::Lacking, true) => Some(Chore::Acquire),
        (_, false) => None,
        (Holding::Pieces, true) => Some(Chore::Seal),
        (Holding::Sealed, true) if next_seat == Seat::Unreported => Some(Chore::ReportArrived),
        (Holding::Sealed, true) => (seat == Seat::Unreported).then_some(Chore::ReportSealed),
    }
}
