//! A member acknowledges a piece only if it could use it.
//!
//! A stripe is read from its first append on, so a piece is of no use behind one that the member lacks, and its append
//! would have 13 fragments. Such a stripe is closed first, and the piece then begins the next.
//!
//! A peer that starts cannot tell whether its disk is old. So it first has the catalog refuse whatever it may have
//! acknowledged before and is not committed yet. A view from after that shows all that it can ever lack of those. It
//! does the same when it finds that a piece has left its disk before it has heard of that piece's commit.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::Command;
use layout::{GroupId, Snapshot, TableId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Peer;

/// It takes a few commits. Writers that have other groups do not wait for it.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);

/// Where the peer lacks a part of an open stripe.
pub(super) type Gaps = BTreeSet<(GroupId, TableId)>;

#[derive(PartialEq)]
pub(super) struct Known {
    pub gaps: Gaps,
    /// How many of the fragments that the store has found damaged were looked at for that.
    pub damaged: u64,
    /// How many of the staged pieces that the store has missed are either in their stripes, or can never be.
    pub missed: u64,
}

/// `None` until the peer knows.
#[derive(Default)]
pub(crate) struct Intake(watch::Sender<Option<Known>>);

impl Intake {
    pub(super) fn set(&self, now: Known) {
        self.0.send_if_modified(|known| known.replace(now) != *known);
    }
}

impl Peer {
    pub(crate) async fn can_use_piece(&self, group: GroupId, table: TableId) -> bool {
        let (known, store) = (&self.0.intake.0, &self.0.store);
        let (damaged, missed) = (*store.damaged().borrow(), *store.missed().borrow());
        let fits = |known: &Option<Known>| {
            known.as_ref().is_some_and(|it| {
                it.damaged >= damaged && it.missed >= missed && !it.gaps.contains(&(group, table))
            })
        };
        if fits(&known.borrow()) {
            return true;
        }
        timeout(LONGEST_WAIT, known.subscribe().wait_for(fits)).await.is_ok()
    }

    /// Returns once the peer's view has every commit of a piece that it acknowledged before the call.
    pub(super) async fn settle_earlier_pieces(self) {
        self.0.catalog.placed().await;
        self.0.catalog.seen_to_commit().await;
        while self.try_to_settle().await.is_none() {
            sleep(RETRY).await;
        }
    }

    async fn try_to_settle(&self) -> Option<()> {
        let view = self.fresh_view().await.ok().filter(|view| !view.lists_elsewhere(self.id()))?;
        // Without a table there are no pieces, which spares a new cluster this.
        let has_tables = view.tables().next().is_some();
        let own =
            view.groups().filter(|group| has_tables && group.open && group.slot_of(self.id()).is_some());
        let floor = Snapshot(view.snapshot().0 + 1);
        let commands: Vec<_> = own.map(|group| Command::RaiseFloor { group: group.id, floor }).collect();
        if !commands.is_empty() {
            self.propose_all(commands).await.then_some(())?;
            self.fresh_view().await.ok()?;
        }
        Some(())
    }
}
