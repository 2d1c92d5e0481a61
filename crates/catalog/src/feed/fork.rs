//! Noticing that a view and the voters have different histories, which takes more than 4 bad disks.
//!
//! The voters have then lost commits, and given their snapshots and ids to others. New changes laid on the old view
//! would make a state that never was. Nor is a new view enough, since the peer's caches go by the same ids. So the
//! peer takes no more changes, refuses all that needs the catalog, and has its process start afresh.
//!
//! Two histories are told apart by who wrote the entry at some index (see [`EntryId`]). A peer cannot tell which is the
//! voters', and need not: a needless restart does no harm.

use layout::Snapshot;

use super::{Feed, Update};
use crate::node::Node;
use crate::voter::{CheckCommit, EntryId, LogId};
use crate::{CatalogError, View};

impl View {
    pub(crate) fn last(&self) -> Option<EntryId> {
        Some(EntryId { log_id: LogId::new(self.leader?, self.snapshot.0), process: self.process })
    }

    /// The last entry of each writer from `since` on.
    pub(super) fn ends_since(&self, since: Snapshot) -> Vec<EntryId> {
        self.last().map(|last| self.term_ends.since(last, since.0)).unwrap_or_default()
    }

    fn contradicts(&self, entry: EntryId) -> bool {
        self.last().is_some_and(|last| self.term_ends.contradicts(last, entry))
    }

    pub(super) fn forks_from(&self, update: &Update) -> bool {
        let Some(last) = self.last() else { return false };
        match update {
            Update::Whole(view) => {
                view.contradicts(last) || view.last().is_some_and(|it| self.contradicts(it))
            }
            Update::Changes { since, ends, .. } => {
                let writer = ends.iter().find(|end| *since <= self.snapshot && end.index() >= last.index());
                writer.is_some_and(|end| end.writer() != last.writer())
                    || ends.iter().any(|&end| self.contradicts(end))
            }
        }
    }

    /// The same, but as of the last of `ends`.
    pub(super) fn advanced(&self, ends: &[EntryId]) -> View {
        let mut view = self.clone();
        for &end in ends.iter().filter(|end| end.index() > self.snapshot.0) {
            view.last().into_iter().for_each(|last| view.term_ends.advance(last, end));
            view.snapshot = Snapshot(end.index());
            (view.leader, view.process) = (Some(end.log_id.leader_id), end.process);
        }
        view
    }
}

impl Feed {
    pub fn check_unforked(&self) -> Result<(), CatalogError> {
        if self.forked.is_cancelled() { Err(CatalogError::NoQuorum) } else { Ok(()) }
    }

    /// A view that is ahead of the voters gets no changes, so what they call the latest entry is checked too.
    pub fn check_against(&self, latest: EntryId) -> Result<(), CatalogError> {
        if self.view().contradicts(latest) {
            self.forked.cancel();
        }
        self.check_unforked()
    }

    pub fn start_afresh(&self) {
        self.forked.cancel();
    }

    pub(super) async fn halt_if_forked(&self) {
        if self.forked.is_cancelled() {
            std::future::pending().await
        }
    }
}

impl Node {
    /// Resolves once the view has forked and the voters have been told, since the restart destroys the evidence.
    pub async fn forked(&self) {
        self.feed.forked.cancelled().await;
        let view = self.feed.view();
        if let Some(last) = view.last() {
            self.ask_if_lost(&CheckCommit {
                committed: last.log_id,
                last,
                term_ends: view.term_ends.clone(),
            })
            .await;
        }
    }
}
