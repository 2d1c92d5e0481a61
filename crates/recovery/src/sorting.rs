//! Which pieces a member keeps for a commit that nobody remembers.
//!
//! An append is acknowledged before any receipt of it is synced. If the power fails in between and its voters forget it, every
//! disk is as if it had never committed, and the voters vouch in good faith. So after a blackout the cell *sorts* its loose
//! pieces: the whole appends go to the trash as uncertain, and only then may members drop the rest.

use std::collections::BTreeSet;

use layout::{AppendId, Snapshot};

use crate::Sight;

/// The outcome of a survey that had this member's pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sorted {
    /// The blackout that the survey came after, and the snapshot that has all that it took.
    pub sight: Sight,
    /// Those of which it could not tell yet.
    pub awaited: BTreeSet<AppendId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sorting {
    sorted: Sorted,
    /// The snapshot of the newest survey that was told of this member's pieces.
    offered: Snapshot,
}

impl Sorting {
    /// Whether a suspect piece from before the view's blackout must stay.
    pub fn awaits(&self, sight: Sight, append: AppendId) -> bool {
        let Sorted { sight: sorted, awaited } = &self.sorted;
        sight.blackout > sorted.blackout || sight.snapshot < sorted.snapshot || awaited.contains(&append)
    }

    /// A survey by a view at `snapshot` may put the awaited pieces into a stripe, until a later one has been committed.
    /// Returns what tells those pieces. It does not wait for this member's view to catch up, so it has none that may go meanwhile.
    pub fn offer(&mut self, snapshot: Snapshot) -> impl Fn(Sight, AppendId) -> bool + use<> {
        self.offered = self.offered.max(snapshot);
        let Sorted { sight: sorted, awaited } = self.sorted.clone();
        move |sight, append| sight.blackout > sorted.blackout || awaited.contains(&append)
    }

    /// Ignores an outcome that a survey which is still under way may overturn.
    pub fn accept(&mut self, sorted: Sorted) {
        if sorted.sight.snapshot > self.offered.max(self.sorted.sight.snapshot) {
            self.sorted = sorted;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const APPEND: AppendId = AppendId(1);

    fn sight(snapshot: u64, blackout: u64) -> Sight {
        Sight { snapshot: Snapshot(snapshot), blackout: Snapshot(blackout) }
    }

    fn sorted(snapshot: u64) -> Sorted {
        Sorted { sight: sight(snapshot, 10), awaited: BTreeSet::new() }
    }

    #[test]
    fn a_piece_stays_until_the_view_has_the_outcome_and_again_after_the_next_blackout() {
        let mut sorting = Sorting::default();
        assert!(sorting.awaits(sight(11, 10), APPEND));
        sorting.accept(sorted(12));
        let awaits = [sight(11, 10), sight(12, 10), sight(20, 20)].map(|it| sorting.awaits(it, APPEND));
        assert_eq!(awaits, [true, false, true]);
    }

    #[test]
    fn a_piece_that_was_offered_to_a_later_survey_stays_for_that() {
        let mut sorting = Sorting::default();
        assert!(sorting.offer(Snapshot(12))(sight(12, 10), APPEND));
        sorting.accept(sorted(12));
        assert!(sorting.awaits(sight(12, 10), APPEND));
        sorting.accept(sorted(13));
        assert!(!sorting.offer(Snapshot(13))(sight(13, 10), APPEND));
    }
}
