//! A member says in which groups it has every fragment that a round counts on.
//!
//! Every query asks that of every stripe in its span, also of those that a rollup answers for. Looking one up in the view and
//! in the store was all that such a stripe cost. So a member remembers the sealed ones that it has found, until its store loses any.

use std::collections::BTreeMap;

use catalog::View;
use layout::{GroupId, Snapshot, StripeId, TableId};
use net::{PeerId, Request};
use parking_lot::Mutex;
use rebuild::Scan;

use crate::Node;
use crate::protocol::{Census, StripeList};

/// Two years of a peer's fragments. Stripes that have left their groups stay here until all is forgotten.
const MOST_FOUND: usize = 1 << 17;
/// So many are looked up before other work gets its turn.
const AT_ONCE: usize = 1024;

/// What must be the same as when a stripe was found: the store's losses, and the last `recover`, which may rename stripes.
type Epoch = (u64, Option<Snapshot>);

#[derive(Default)]
pub(crate) struct Found(Mutex<Sealed>);

#[derive(Default)]
struct Sealed {
    epoch: Epoch,
    /// In order.
    by_group: BTreeMap<GroupId, Vec<StripeId>>,
    count: usize,
}

impl Found {
    /// Those of `ids` that have not been found in this epoch.
    fn others(&self, epoch: Epoch, group: GroupId, ids: impl Iterator<Item = StripeId>) -> Vec<StripeId> {
        let mut sealed = self.0.lock();
        if sealed.epoch != epoch || sealed.count > MOST_FOUND {
            *sealed = Sealed { epoch, ..Sealed::default() };
        }
        let (found, mut next) = (sealed.by_group.get(&group).map_or(&[][..], Vec::as_slice), 0);
        let is_other = |id: &StripeId| {
            let place = if found.get(next) == Some(id) { Ok(next) } else { found.binary_search(id) };
            place.inspect(|place| next = place + 1).is_err()
        };
        ids.filter(is_other).collect()
    }

    fn add(&self, epoch: Epoch, group: GroupId, ids: Vec<StripeId>) {
        let mut sealed = self.0.lock();
        if sealed.epoch == epoch && !ids.is_empty() {
            sealed.count += ids.len();
            let found = sealed.by_group.entry(group).or_default();
            found.extend(ids);
            found.sort();
            found.dedup();
        }
    }
}

impl Census {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let mut held = Vec::new();
        for list in &self.lists {
            let view = node.catalog.view_at(list.snapshot, Some(relay)).await?;
            if list.find(node, relay, &view, self.table).await.is_some() {
                held.push(list.group);
            }
        }
        Ok(held)
    }
}

impl StripeList {
    /// `None` unless `view` knows them all, and this member has them.
    async fn find(&self, node: &Node, relay: PeerId, view: &View, table: TableId) -> Option<()> {
        let (group, snapshot, members) = (self.group, self.snapshot, view.group(self.group)?.members);
        // It is read first, so that a loss during the search voids what was found.
        let epoch = (node.reader.sealed_losses(), view.recovered_at());
        let unknown = node.found.others(epoch, group, self.ids());
        let mut rest = &unknown[..];
        loop {
            let ids = rest.split_off(..rest.len().min(AT_ONCE))?;
            // A stripe that all have sealed has one name at all snapshots, and one file.
            let named = |&id| view.stripe(id).and_then(|it| Some((it.name_at(snapshot)?, it.is_sealed())));
            let (stripes, lasting): (Vec<_>, Vec<_>) = ids.iter().map(named).collect::<Option<_>>()?;
            let scan = Scan { table, group, members, stripes, snapshot, altered: Snapshot::default() };
            let fragments = node.reader.local(&scan, relay).await.ok()?.fragments;
            let files =
                fragments.iter().zip(lasting).filter(|(fragment, lasts)| *lasts && fragment.is_sealed());
            node.found.add(epoch, group, files.map(|(fragment, _)| fragment.name().id).collect());
            if rest.is_empty() {
                return Some(());
            }
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_found_holds_only_for_its_group_and_until_a_loss() {
        let (found, group, ids) =
            (Found::default(), GroupId(1), |ids: &[u64]| Vec::from_iter(ids.iter().copied().map(StripeId)));
        let others = |losses, group| found.others((losses, None), group, ids(&[2, 3, 5, 9, 1]).into_iter());
        found.add((0, None), group, ids(&[9, 1, 3, 4]));
        assert_eq!(others(0, group), ids(&[2, 5]));
        assert_eq!(others(0, GroupId(2)).len(), 5);
        assert_eq!(others(1, group).len(), 5);
        found.add((0, None), group, ids(&[2]));
        assert_eq!(others(1, group).len(), 5, "it was found before the loss");
    }
}
