//! A member says in which groups it has every fragment that a round counts on.

use catalog::View;
use layout::{Snapshot, TableId};
use net::{PeerId, Request};
use rebuild::Scan;

use crate::Node;
use crate::protocol::{Census, StripeList};

impl Census {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let mut held = Vec::new();
        for list in &self.lists {
            let view = node.catalog.view_at(list.snapshot, Some(relay)).await?;
            if let Some(scan) = list.scan(&view, self.table)
                && node.reader.local(&scan, relay).await.is_ok()
            {
                held.push(list.group);
            }
        }
        Ok(held)
    }
}

impl StripeList {
    /// The stripes by their full names, if `view` knows them all.
    fn scan(&self, view: &View, table: TableId) -> Option<Scan> {
        let (group, snapshot) = (self.group, self.snapshot);
        let stripes = self.ids().map(|id| view.stripe(id)?.name_at(snapshot)).collect::<Option<_>>()?;
        Some(Scan {
            table,
            group,
            members: view.group(group)?.members,
            stripes,
            snapshot,
            altered: Snapshot::default(),
        })
    }
}
