//! What a view can tell of the histories that the catalog has left without a `recover`.
//!
//! The log can go back only at a blackout of the voters, and the first change after each is a leap (see `numbering`).

use std::ops::Range;

use layout::log::{EntryId, Leader};
use layout::{Snapshot, StripeId};
use recovery::Sight;

use crate::View;

/// At each blackout the stripes' serial numbers pass over at least so many, which forgotten entries may have given out.
pub(crate) const LEAST_GAP: u64 = 1 << 20;

pub(crate) fn is_gap(serials: &Range<u64>) -> bool {
    serials.end >= serials.start + LEAST_GAP
}

impl View {
    pub fn sight(&self) -> Sight {
        let leap = self.common.lost.last_leap();
        let blackout = if Some(leap) > self.recovered_at() { leap } else { Snapshot(0) };
        Sight { snapshot: self.snapshot, blackout }
    }

    /// The ids that this history has passed over, and no search has ended for. Only a forgotten commit can have made such a stripe.
    pub fn gaps(&self) -> impl Iterator<Item = Range<StripeId>> {
        let id = |serial| StripeId(self.cell.id(serial));
        self.holdings.lost_serials.iter().filter(|it| is_gap(it)).map(move |it| id(it.start)..id(it.end))
    }

    /// Whether this history lacks a commit at `snapshot`, of which a peer learnt when its view ended in `heard`. That view had
    /// every leap before the commit. This one must be as new as a read from the voters. What `recover` gave up does not count.
    pub fn has_forgotten_commit(&self, heard: EntryId, snapshot: Snapshot) -> bool {
        let seen = Snapshot(heard.index);
        if self.has_lost(snapshot) || self.has_lost(seen) {
            return false;
        }
        // A leader commits no append before its leap.
        let is_past = |leap| {
            snapshot >= leap || self.leader_at(snapshot).is_some_and(|it| Some(it) == self.leader_at(leap))
        };
        snapshot.max(seen) > self.snapshot
            || self.contradicts(heard)
            || snapshot > seen && self.common.lost.leaps_after(seen).last().is_some_and(is_past)
    }

    fn leader_at(&self, snapshot: Snapshot) -> Option<Leader> {
        Some(self.ends_since(snapshot).first()?.leader)
    }
}
