//! Who may be sent what (invariant 1).
//!
//! A peer that has ever been given a slot of a stripe is judged by that slot, also once the stripe
//! has moved on. Any other peer is blind to one family of the table, which its id fixes.

use layout::{Digest, FamilySet, Slice, Slot, StripeName, Table};
use net::PeerId;

use crate::{Context, ReadError, Result, Scan};

/// The families of `slice` that `peer` may receive.
pub fn sees(table: &Table, scan: &Scan, peer: PeerId, slice: Slice) -> FamilySet {
    sight(table, scan.slot_of(peer), peer, slice)
}

fn sight(table: &Table, slot: Option<Slot>, peer: PeerId, slice: Slice) -> FamilySet {
    let diagonal = table.schema.diagonal();
    slot.map(|slot| diagonal.sees(slot, slice)).unwrap_or_else(|| {
        let blind = Digest(table.id.0).mix(peer.0.into()).0 % diagonal.families() as u64;
        diagonal.all().iter().filter(|family| u64::from(family.0) != blind).collect()
    })
}

impl Context {
    /// The slot of a stripe that `peer` has, had, or is about to get.
    fn seat(&self, name: &StripeName, peer: PeerId) -> Option<Slot> {
        self.scan.slot_of(peer).or_else(|| {
            let stripe = self.view.stripe(name.id)?;
            let groups = [stripe.group].into_iter().chain(stripe.moving_to);
            let present = groups.filter_map(|group| self.view.group(group)?.slot_of(peer));
            present.chain(stripe.past.iter().filter(|past| past.0 == peer).map(|past| past.1)).next()
        })
    }

    /// Refuses unless `allowed` holds for the peer's seat in every stripe.
    pub(crate) fn check_seat(&self, peer: PeerId, allowed: impl Fn(Option<Slot>) -> bool) -> Result<()> {
        // Once a stripe has expired, nothing tells who had it before the scan's members.
        let is_known =
            |name: &StripeName| self.scan.slot_of(peer).is_some() || self.view.stripe(name.id).is_some();
        let all = self.scan.stripes.iter().all(|name| is_known(name) && allowed(self.seat(name, peer)));
        all.then_some(()).ok_or(ReadError::Blind)
    }

    /// Refuses unless `peer` may see these families of `slice`.
    pub(crate) fn check_sight(&self, peer: PeerId, slice: Slice, families: FamilySet) -> Result<()> {
        self.check_seat(peer, |seat| sight(&self.table, seat, peer, slice).contains_all(families))
    }

    /// The families of columns that another peer named.
    pub(crate) fn families_of(&self, columns: &[layout::ColumnId]) -> Result<FamilySet> {
        let known = columns.iter().all(|column| usize::from(column.0) < self.table.schema.columns().len());
        known.then(|| self.table.schema.families_of(columns)).ok_or(ReadError::Inconsistent)
    }
}
