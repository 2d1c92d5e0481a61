//! Getting rid of the pieces of appends that were hedged, refused or cut short.
//!
//! Time only decides when to ask. A piece is dropped only once the catalog has made its commit impossible, and only
//! by a view in which every piece that did commit has been joined to its stripe.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CellId, Command, Group, View};
use layout::{GroupId, Snapshot};
use store::Store;
use tokio::time::Instant;

/// An append that takes longer than this to commit is refused, and has to be sent again.
const PATIENCE: Duration = Duration::from_secs(30);

/// Whether a piece that has not committed by the snapshot `seen`, at which its group was as given, never will.
pub(super) fn is_doomed(born: Snapshot, seen: Snapshot, group: Option<&Group>) -> bool {
    born <= seen && group.is_none_or(|group| !group.open || born < group.floor)
}

/// A view lacks all other cells' groups, so it dooms only its own cell's pieces.
pub(super) fn drop_doomed(store: &Store, view: &View) {
    store.drop_staged(|_, group, born| {
        CellId::of_group(group) == view.cell() && is_doomed(born, view.snapshot(), view.group(group))
    });
}

/// What was staged at the last look, and the snapshot then.
#[derive(Default)]
pub(super) struct Abandoned {
    oldest: BTreeMap<GroupId, Snapshot>,
    snapshot: Snapshot,
    looked: Option<Instant>,
}

impl Abandoned {
    /// Every stripe must have been extended by `view`. Returns the floors to raise.
    pub fn sweep(&mut self, store: &Store, view: &View, now: Instant) -> Vec<Command> {
        drop_doomed(store, view);
        if self.looked.is_some_and(|looked| now - looked < PATIENCE) {
            return Vec::new();
        }
        let current =
            Abandoned { oldest: store.oldest_staged(), snapshot: view.snapshot(), looked: Some(now) };
        let earlier = std::mem::replace(self, current);
        let floor = Snapshot(earlier.snapshot.0 + 1);
        let stuck = earlier.oldest.into_iter().filter(|(group, born)| self.oldest.get(group) == Some(born));
        stuck
            .filter(|&(_, born)| born < floor)
            .map(|(group, _)| Command::RaiseFloor { group, floor })
            .collect()
    }
}
