//! Looking through this peer's rows for commits that the catalog has forgotten, after its start and after each blackout.
//!
//! The alarm then needs no voter to remember. A fragment whose id the catalog has passed over shows such a commit.

use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use recovery::Evidence;
use tokio::time::sleep;

use crate::Peer;

const RETRY: Duration = Duration::from_millis(200);

impl Peer {
    pub(super) async fn examine_evidence(self) {
        let (catalog, mut views) = (&self.0.catalog, self.0.catalog.watch());
        let mut view = catalog.placed().await;
        loop {
            let blackout = view.sight().blackout;
            // An old view may lack the search that has dealt with it.
            if self.has_file_in_a_gap(&view) {
                view = self.insist_on_fresh_view().await;
                if self.has_file_in_a_gap(&view) {
                    catalog.alarm().raise(view.sight().blackout.max(blackout), Evidence::Fragment);
                }
            }
            drop(view);
            *self.0.doubt.examined.lock() = Some(blackout);
            let next = views.wait_for(|view| view.sight().blackout > blackout).await;
            let Ok(next) = next.map(|view| view.clone()) else { return };
            view = next;
        }
    }

    /// An open search takes such files as it is.
    fn has_file_in_a_gap(&self, view: &View) -> bool {
        let has_one = |gap: std::ops::Range<_>| {
            self.0.store.first_stripe_from(gap.start).is_some_and(|first| gap.contains(&first))
        };
        !view.phase().is_searching() && view.gaps().any(has_one)
    }

    async fn insist_on_fresh_view(&self) -> Arc<View> {
        loop {
            match self.fresh_view().await {
                Ok(view) => return view,
                Err(error) => tracing::debug!(%error, "cannot see whether the catalog has lost a commit"),
            }
            sleep(RETRY).await;
        }
    }
}
