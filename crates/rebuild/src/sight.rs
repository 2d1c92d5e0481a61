//! Who may be sent what (invariant 1).
//!
//! A peer that has ever been given a slot of a stripe is judged by that slot, also once the stripe
//! has moved on, until it has vacated the slot. Any other peer is blind to one family of the table, which its id fixes.

use layout::{Digest, FamilySet, Slice, Slot, StripeName, Table, TableId};
use net::PeerId;

use crate::{Context, ReadError, Result, Scan};

/// The families of `slice` that `peer` may receive.
pub fn sees(table: &Table, scan: &Scan, peer: PeerId, slice: Slice) -> FamilySet {
    sight(table, scan.slot_of(peer), peer, slice)
}

fn sight(table: &Table, slot: Option<Slot>, peer: PeerId, slice: Slice) -> FamilySet {
    let diagonal = table.schema.diagonal();
    slot.map(|slot| diagonal.sees(slot, slice)).unwrap_or_else(|| {
        let blind = outsiders_blind_family(table.id, peer, diagonal.families() as u64);
        diagonal.all().iter().filter(|family| u64::from(family.0) != blind).collect()
    })
}

/// Each run of ids is dealt every family once, so that few outsiders suffice to have one blind to each. The runs begin at
/// different families, or a cell that has every fourth id might be blind to just one.
fn outsiders_blind_family(table: TableId, peer: PeerId, families: u64) -> u64 {
    let id = u64::from(peer.0);
    (Digest(table.0).mix(id / families).0 % families + id) % families
}

impl Context {
    /// The slot of a stripe that `peer` has, had, or is about to get.
    fn seat(&self, name: &StripeName, peer: PeerId) -> Option<Slot> {
        let named = self.scan.slot_of(peer);
        let Some(stripe) = self.view.stripe(name.id) else { return named };
        // An old scan may name a slot that the peer has vacated since.
        let mut groups = [stripe.group].into_iter().chain(stripe.moving_to);
        let present = groups.find_map(|group| self.view.group(group)?.slot_of(peer));
        present.or(named).or_else(|| stripe.past.iter().find(|past| past.0 == peer).map(|past| past.1))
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

    /// Refuses unless `peer` may be sent any slice of these families, or what tells of one.
    pub(crate) fn check_decoder(&self, peer: PeerId, families: FamilySet) -> Result<()> {
        self.check_seat(peer, |seat| seat.is_some_and(|slot| self.may_decode(slot, families)))
    }

    pub(crate) fn may_decode(&self, slot: Slot, families: FamilySet) -> bool {
        families.iter().all(|family| self.table.schema.diagonal().may_decode(slot, family))
    }

    /// The families of columns that another peer named.
    pub(crate) fn families_of(&self, columns: &[layout::ColumnId]) -> Result<FamilySet> {
        let known = columns.iter().all(|column| usize::from(column.0) < self.table.schema.columns().len());
        known.then(|| self.table.schema.families_of(columns)).ok_or(ReadError::Inconsistent)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn outsiders_are_blind_to_the_families_evenly() {
        for (table, families) in (1..20).flat_map(|table| (2..=8).map(move |families| (table, families))) {
            let blind = |id: u64| outsiders_blind_family(TableId(table), PeerId(id as u32), families);
            let covers_all =
                |ids: Vec<u64>| BTreeSet::from_iter(ids.into_iter().map(blind)).len() as u64 == families;
            assert!((0..20).all(|run| covers_all((run * families..(run + 1) * families).collect())));
            assert!(covers_all((0..126).map(|peer| peer * families).collect()));
        }
    }
}
