//! Noticing that a view and the voters have different histories, which takes more than 4 bad disks.
//!
//! The voters have then lost commits, and given their snapshots and ids to others. New changes laid on the old view
//! would make a state that never was. Nor is a new view enough, since the peer's caches go by the same ids. So the
//! peer takes no more changes, refuses all that needs the catalog, and has its process start afresh.
//!
//! Two histories are told apart by who wrote the entry at some index (see [`EntryId`]). A peer cannot tell which is the
//! voters', and need not: a needless restart does no harm.

use layout::log::EntryId;

use super::Views;
use crate::CatalogError;

impl Views {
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

    pub async fn halt_if_forked(&self) {
        if self.forked.is_cancelled() {
            std::future::pending().await
        }
    }
}
