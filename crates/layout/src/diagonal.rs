//! Which slot stores what, and which slot may be shown what (invariant 1).
//!
//! Each family's codeword is rotated over the slots, so no slot stores two families of one slice.
//! Queries move raw values, though, and a slot might collect a record piece by piece. So for each
//! slice, every slot is *blind* to one family, for ever, and is never sent its values.
//!
//! With three or more families a slot is never blind to a family whose parity it stores. So neither
//! a lone row's parity nor decoding that whole family can complete a record. And of any two holders of a
//! slice, at least one may see the other's family, so keys and measures can meet without a third peer.
//!
//! With two, a slot that stores one family's parity also stores a slice of the other. It must never
//! learn enough of the first to solve its parity for a row of which it knows the rest. Rows fill a
//! line from slice 0, so the parity gives away the first slice that it has not been shown, in lines
//! that end there. It is blind to both families of that slice.

use std::sync::OnceLock;

use code::{DATA, PARITY, Position, Slice, WIDTH};

use crate::{Family, FamilySet, Slot};

pub const MAX_FAMILIES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Diagonal {
    families: u8,
}

impl Diagonal {
    pub fn new(families: usize) -> Diagonal {
        assert!((2..=MAX_FAMILIES).contains(&families), "a table cannot have {families} families");
        Diagonal { families: families as u8 }
    }

    /// How many families there are.
    #[inline]
    pub fn families(self) -> usize {
        self.families.into()
    }

    #[inline]
    pub fn all(self) -> FamilySet {
        (0..self.families).map(Family).collect()
    }

    #[inline]
    pub fn position(self, family: Family, slot: Slot) -> Position {
        Position(((usize::from(slot.0) + WIDTH - self.rotation(family)) % WIDTH) as u8)
    }

    #[inline]
    pub fn slot(self, family: Family, position: Position) -> Slot {
        Slot(((usize::from(position.0) + self.rotation(family)) % WIDTH) as u8)
    }

    #[inline]
    pub fn holder(self, family: Family, slice: Slice) -> Slot {
        self.slot(family, slice.position())
    }

    pub fn parity_slots(self, family: Family) -> [Slot; PARITY] {
        std::array::from_fn(|parity| self.slot(family, Position((DATA + parity) as u8)))
    }

    /// The families of `slice` whose raw values `slot` may receive. It is blind to the rest.
    pub fn sees(self, slot: Slot, slice: Slice) -> FamilySet {
        static SIGHT: [OnceLock<[[FamilySet; WIDTH]; DATA]>; MAX_FAMILIES + 1] =
            [const { OnceLock::new() }; MAX_FAMILIES + 1];
        let of_slice = |slice| match self.families {
            2 => std::array::from_fn(|slot| self.sight_of_two(Slot(slot as u8), Slice(slice as u8))),
            _ => self.balanced_sight(Slice(slice as u8)),
        };
        let sight = SIGHT[self.families()].get_or_init(|| std::array::from_fn(of_slice));
        sight[usize::from(slice.0)][usize::from(slot.0)]
    }

    /// Whether `slot` may be sent ten positions of `family`, which shows it every slice.
    #[inline]
    pub fn may_decode(self, slot: Slot, family: Family) -> bool {
        self.families > 2 && self.position(family, slot).slice().is_none()
    }

    #[inline]
    fn rotation(self, family: Family) -> usize {
        assert!(family.0 < self.families, "there is no family {family}");
        WIDTH * usize::from(family.0) / self.families()
    }

    /// Matches the slots with 14 seats, which are shared evenly among the families.
    fn balanced_sight(self, slice: Slice) -> [FamilySet; WIDTH] {
        let family_of = |seat: usize| Family(((seat + usize::from(slice.0)) % self.families()) as u8);
        // A holder is blind to the family on one side of its own: the side whose parity it does not store.
        let side = if usize::from(slice.0) < DATA / 2 { self.families - 1 } else { 1 };
        let fits = |slot, seat| {
            let own = self.all().iter().find(|&family| self.holder(family, slice) == slot);
            self.position(family_of(seat), slot).slice().is_some_and(|held| held != slice)
                && own.is_none_or(|own| family_of(seat) == Family((own.0 + side) % self.families))
        };
        let mut seats = [None; WIDTH];
        for slot in Slot::all() {
            assert!(find_seat(slot, &fits, &mut seats, &mut [false; WIDTH]), "no balanced choice exists");
        }
        let mut sight = [self.all(); WIDTH];
        for (seat, slot) in seats.into_iter().flatten().enumerate() {
            sight[usize::from(slot.0)].remove(family_of(seat));
        }
        sight
    }

    /// Half of the parity slots give up slice 0 and half slice 1, which leaves each family of each
    /// slice five slots that may see it.
    fn sight_of_two(self, slot: Slot, slice: Slice) -> FamilySet {
        let held = |family| self.position(Family(family), slot).slice();
        let seen = match (0..2).find(|&family| held(family).is_none()) {
            Some(parity) => match slice.0.cmp(&(slot.0 % 2)) {
                std::cmp::Ordering::Less => Some(parity),
                std::cmp::Ordering::Equal => None,
                std::cmp::Ordering::Greater => Some(1 - parity),
            },
            None => (0..2).find(|&family| held(family) == Some(slice)).or(Some((slot.0 + slice.0) % 2)),
        };
        seen.map(Family).into_iter().collect()
    }
}

/// One step of bipartite matching: seats `slot`, moving others if need be.
fn find_seat(
    slot: Slot,
    fits: &impl Fn(Slot, usize) -> bool,
    seats: &mut [Option<Slot>; WIDTH],
    tried: &mut [bool; WIDTH],
) -> bool {
    for seat in 0..WIDTH {
        if fits(slot, seat)
            && !std::mem::replace(&mut tried[seat], true)
            && seats[seat].is_none_or(|sitter| find_seat(sitter, fits, seats, tried))
        {
            seats[seat] = Some(slot);
            return true;
        }
    }
    false
}
