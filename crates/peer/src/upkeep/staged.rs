//! Getting rid of the pieces of appends that were hedged, refused or cut short.
//!
//! Time only decides when to ask. A piece is dropped only once the catalog has made its commit impossible, and only
//! by a view that does not have it in any stripe that is still to be sealed here. One from before a `recover` may
//! have been committed by an entry that is lost, so it is withheld for as long as the salvage is open. So is one that
//! the voters may have forgotten, for as long as that is in [`Doubt`].

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CellId, Command, Group, View};
use layout::{GroupId, Snapshot};
use store::Store;
use tokio::time::Instant;

use crate::salvage::Doubt;

/// An append that takes longer than this to commit is refused, and has to be sent again.
const PATIENCE: Duration = Duration::from_secs(30);

/// Whether a piece that has not committed by the snapshot `seen`, at which its group was as given, never will.
pub(super) fn is_doomed(born: Snapshot, seen: Snapshot, group: Option<&Group>) -> bool {
    born <= seen && group.is_none_or(|group| !group.open || born < group.floor)
}

/// A view lacks all other cells' groups, so it dooms only its own cell's pieces.
pub(super) fn drop_doomed(store: &Store, view: &View, doubt: &Doubt) {
    if view.salvage().is_none() && !doubt.lasts_in(view) {
        store.stage_withheld();
    }
    let mut doomed = store.staged_where(|_, _| true);
    doomed.retain(|_, &mut (group, born)| {
        CellId::of_group(group) == view.cell() && is_doomed(born, view.snapshot(), view.group(group))
    });
    let Some(oldest) = doomed.values().map(|&(_, born)| born).min() else { return };
    // A piece that did commit is still staged if one before it is missing, perhaps only for an error of reading.
    for stripe in view.unsealed_stripes().filter(|stripe| stripe.last > oldest && !store.is_sealed(stripe.id))
    {
        for entry in stripe.entries(0).into_iter().flatten().filter(|it| doomed.contains_key(&it.append)) {
            store.keep_for(stripe.id, entry.append);
        }
    }
    // The file of an open stripe may be of an abandoned history. Its pieces then take that file's place once it is closed.
    for stripe in view.open_stripes().filter(|stripe| store.is_sealed(stripe.id)) {
        stripe.entries(0).into_iter().flatten().for_each(|entry| _ = doomed.remove(&entry.append));
    }
    let given_up = doomed.iter().filter(|&(&append, &(group, born))| {
        view.salvages_piece(group, born) || doubt.spares_piece(view, append)
    });
    store.withhold(given_up.map(|(&append, _)| append));
    store.drop_staged(|append, _, _| doomed.contains_key(&append));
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
    pub fn sweep(&mut self, store: &Store, view: &View, doubt: &Doubt, now: Instant) -> Vec<Command> {
        drop_doomed(store, view, doubt);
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
