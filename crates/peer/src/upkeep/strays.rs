//! What a peer has of a cell that it is no longer in.
//!
//! A peer changes its cell if it is removed and joins again, or if `recover` undoes as much. Its own view then says
//! nothing of its older fragments, and after a `recover` they may be the only copies of kept rows. So it fetches
//! their cell's view, and treats them as any fragment that has moved away: it deletes them once they are handed over.

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use catalog::{CellId, View};
use layout::StripeId;
use store::Store;
use tokio::time::sleep;

use super::chore::Chore;
use super::perform::ChoreError;
use crate::Peer;

/// Each look at a cell costs a voter a whole view.
const PAUSE: Duration = Duration::from_secs(5);

/// Pieces count if there is no fragment, since only their own cell searches a peer for rows that `recover` gave up.
pub(crate) fn cell_of_most(store: &Store) -> Option<CellId> {
    // Both lists are in order, and so by cell.
    let mut cells = Vec::from_iter(store.stripes().into_iter().map(CellId::of_stripe));
    if cells.is_empty() {
        cells.extend(store.oldest_staged().into_keys().map(CellId::of_group));
    }
    cells.chunk_by(CellId::eq).max_by_key(|same| same.len()).map(|same| same[0])
}

pub(crate) fn cells_on_disk(store: &Store) -> BTreeSet<CellId> {
    let from = |cell: CellId| store.first_stripe_from(cell.first_stripe()).map(CellId::of_stripe);
    let of_stripes = successors(from(CellId(0)), |cell| from(CellId(cell.0 + 1)).filter(|next| next > cell));
    of_stripes.chain(store.groups_of_loose_pieces().into_iter().map(CellId::of_group)).collect()
}

impl Peer {
    pub(super) async fn return_strays(self) {
        loop {
            sleep(PAUSE).await;
            let (mut cells, view) = (cells_on_disk(&self.0.store), self.0.catalog.view());
            cells.retain(|&cell| self.is_stranger_in(&view, cell));
            drop(view);
            for cell in cells {
                if let Err(error) = self.return_to(cell).await {
                    tracing::debug!(%cell, %error, "cannot see the cell of some fragments");
                }
            }
        }
    }

    fn is_stranger_in(&self, view: &View, cell: CellId) -> bool {
        view.peer(self.id()).is_some_and(|me| me.cell != cell)
    }

    async fn return_to(&self, cell: CellId) -> Result<(), ChoreError> {
        let catalog = &self.0.catalog;
        let view = catalog.cell_view(cell, catalog.latest().await?).await?;
        if !self.is_stranger_in(&view, cell) {
            return Ok(());
        }
        self.announce_strays(&view).await;
        for stripe in self.0.store.stripes() {
            if let Err(error) = self.return_stray(&view, stripe).await {
                tracing::debug!(%stripe, %error, "a fragment of another cell is kept for now");
            }
        }
        // This peer is in none of the cell's groups, so no piece is waiting to be joined to a stripe.
        self.drop_doomed(&view);
        Ok(())
    }

    async fn return_stray(&self, view: &Arc<View>, id: StripeId) -> Result<(), ChoreError> {
        match self.chore(view, id) {
            Some(Chore::Discard) => {
                self.hand_over(view, id).await?;
                if self.is_stranger_in(&self.0.catalog.view(), view.cell()) {
                    let clearance =
                        self.clear(view, self.facts_of_stripe(view, id)).map_err(ChoreError::Kept)?;
                    self.0.store.remove(clearance).await?;
                }
            }
            Some(report @ Chore::ReportForgotten(_)) => {
                self.clone().perform(view.clone(), id, report).await?
            }
            _ => {}
        }
        Ok(())
    }
}
