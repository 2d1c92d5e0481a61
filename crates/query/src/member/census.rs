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
            // It is read first, so that a loss during the search voids what was found.
            let epoch = (node.reader.sealed_losses(), view.recovered_at());
            let unknown = node.found.others(epoch, list.group, list.ids());
            if let Some(scan) = list.scan(&view, self.table, &unknown)
                && let Ok(local) = node.reader.local(&scan, relay).await
            {
                held.push(list.group);
                // Such a stripe has one name at all snapshots, and one file.
                let lasts = |id: &StripeId| view.stripe(*id).is_some_and(|stripe| stripe.is_sealed());
                let files =
                    unknown.into_iter().zip(&local.fragments).filter(|(_, fragment)| fragment.is_sealed());
                node.found.add(epoch, list.group, files.map(|(id, _)| id).filter(lasts).collect());
            }
        }
        Ok(held)
    }
}

impl StripeList {
    /// Some of the stripes by their full names, if `view` knows them all.
    fn scan(&self, view: &View, table: TableId, ids: &[StripeId]) -> Option<Scan> {
        let (group, snapshot) = (self.group, self.snapshot);
        let stripes = ids.iter().map(|&id| view.stripe(id)?.name_at(snapshot)).collect::<Option<_>>()?;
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
