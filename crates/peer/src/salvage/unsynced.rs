//! Which of a member's own receipts may not be on its disk yet, so that a seal waits for a sync only if its stripe needs one.

use std::collections::VecDeque;

use layout::Snapshot;

#[derive(Default)]
pub(crate) struct Unsynced {
    noted: u64,
    /// For each lot of receipts, its number and its earliest snapshot.
    lots: VecDeque<(u64, Snapshot)>,
}

/// The lots that a sync covers if it begins after this was taken.
pub(super) struct Covered(u64);

impl Unsynced {
    /// The store has the lot already.
    pub(super) fn note(&mut self, earliest: Snapshot) {
        self.noted += 1;
        self.lots.push_back((self.noted, earliest));
    }

    pub(super) fn begin_sync(&self) -> Covered {
        Covered(self.noted)
    }

    pub(super) fn end_sync(&mut self, Covered(last): Covered) {
        self.lots.retain(|&(number, _)| number > last);
    }

    pub(super) fn has_any_up_to(&self, snapshot: Snapshot) -> bool {
        self.lots.iter().any(|&(_, earliest)| earliest <= snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_covers_only_what_was_noted_before_it_began() {
        let mut unsynced = Unsynced::default();
        unsynced.note(Snapshot(7));
        let covered = unsynced.begin_sync();
        unsynced.note(Snapshot(9));
        assert!(unsynced.has_any_up_to(Snapshot(7)) && !unsynced.has_any_up_to(Snapshot(6)));
        unsynced.end_sync(covered);
        assert!(unsynced.has_any_up_to(Snapshot(9)) && !unsynced.has_any_up_to(Snapshot(8)));
        // Voters that have forgotten use their snapshots again.
        unsynced.note(Snapshot(3));
        assert!(unsynced.has_any_up_to(Snapshot(3)));
    }
}
