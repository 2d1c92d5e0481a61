//! Sees to it that members have the appends that a round names, so that none has to ask for them.

use std::collections::BTreeMap;
use std::future::pending;

use catalog::View;
use futures::FutureExt;
use layout::Snapshot;
use net::PeerId;

use super::{Relay, Sought};

impl Relay<'_> {
    /// Does `work`, whose calls each go out behind the changes that their member lacks.
    pub(super) async fn with_news<T>(
        &self,
        view: &View,
        sought: &Sought,
        work: impl Future<Output = T>,
    ) -> T {
        if self.round.earlier.is_some() || view.cell() != self.node.catalog.view().cell() {
            return work.await;
        }
        tokio::select! {
            biased;
            never = self.node.catalog.send_news(self.needs(view, sought)).then(|()| pending()) => never,
            outcome = work => outcome,
        }
    }

    /// How new each member's view must be. A head passes the news on to its branch.
    fn needs(&self, view: &View, sought: &Sought) -> BTreeMap<PeerId, Snapshot> {
        let mut by_member = BTreeMap::new();
        for list in &sought.lists {
            let needed = list.snapshot.max(self.table.schema.altered());
            for peer in view.group(list.group).into_iter().flat_map(|group| group.members) {
                let most = by_member.entry(self.branches().first_hop(peer)).or_insert(needed);
                *most = needed.max(*most);
            }
        }
        by_member
    }
}
