//! Getting rid of the pieces of appends that were hedged, refused or cut short.
//!
//! Time only decides when to ask. A piece is dropped only once the catalog has made its commit impossible, and only
//! by a view that does not have it in any stripe that is still to be sealed here. One from before a `recover` may
//! have been committed by an entry that is lost, so it is withheld for as long as the salvage is open. So is one that
//! the voters may have forgotten, until they have vouched for the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CellId, Command, View};
use layout::{AppendId, GroupId, Snapshot};
use recovery::{Objection, Standing, is_doomed};
use store::{Loose, Store};
use tokio::time::Instant;

use super::clearance::floor_of;
use crate::Peer;

/// An append that takes longer than this to commit is refused, and has to be sent again.
const PATIENCE: Duration = Duration::from_secs(30);

impl Peer {
    /// Every stripe must have been extended by `view`. That lacks all other cells' groups, so it dooms only its own cell's pieces.
    pub(super) fn drop_doomed(&self, view: &View) {
        let (store, standing) = (&self.0.store, self.standing(view));
        let mut loose = store.loose_pieces();
        self.follow_doubt(view, &loose);
        let is_own = |piece: &Loose| CellId::of_group(piece.group) == view.cell();
        if view.phase().is_searching() {
            loose.retain(|piece| !piece.is_withheld);
        } else {
            store.stage_withheld();
            let is_unjudged = |it: &&Loose| !is_own(it) || it.born > view.snapshot();
            let stay = loose.iter().filter(|it| it.is_withheld && standing != Standing::Member);
            store.withhold(stay.filter(is_unjudged).map(|piece| piece.append));
        }
        loose.retain(|it| is_own(it) && is_doomed(it.born, view.snapshot(), floor_of(view, it.group)));
        let (listed, mut cleared) = (keep_committed(store, view, &loose), Vec::new());
        for piece in &loose {
            match self.clear(view, self.facts_of_piece(view, piece, listed.contains(&piece.append))) {
                Ok(clearance) => cleared.push(clearance),
                Err(Objection::Sought | Objection::InDoubt) => store.withhold([piece.append]),
                Err(Objection::MayCommit | Objection::Needed | Objection::NotCopied) => {}
            }
        }
        store.drop_staged(cleared);
    }
}

/// Has the store keep those of the `doomed` pieces that did commit. Returns the ones that must stay staged for that.
fn keep_committed(store: &Store, view: &View, doomed: &[Loose]) -> BTreeSet<AppendId> {
    let Some(oldest) = doomed.iter().map(|piece| piece.born).min() else { return BTreeSet::new() };
    let doomed = BTreeSet::from_iter(doomed.iter().map(|piece| piece.append));
    // A piece that did commit is still staged if one before it is missing, perhaps only for an error of reading.
    for stripe in view.unsealed_stripes().filter(|stripe| stripe.last > oldest && !store.is_sealed(stripe.id))
    {
        for entry in stripe.entries(0).into_iter().flatten().filter(|it| doomed.contains(&it.append)) {
            store.keep_for(stripe.id, entry.append);
        }
    }
    // The file of an open stripe may be of an abandoned history. Its pieces then take that file's place once it is closed.
    let mut listed = BTreeSet::new();
    for stripe in view.open_stripes().filter(|stripe| store.is_sealed(stripe.id)) {
        listed.extend(stripe.entries(0).into_iter().flatten().map(|entry| entry.append));
    }
    listed
}

/// What was staged at the last look, and the snapshot then.
#[derive(Default)]
pub(super) struct Abandoned {
    oldest: BTreeMap<GroupId, Snapshot>,
    snapshot: Snapshot,
    looked: Option<Instant>,
}

impl Abandoned {
    /// Returns the floors to raise.
    pub fn sweep(&mut self, store: &Store, view: &View, now: Instant) -> Vec<Command> {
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
