//! The loop by which a peer builds the chains that fall to it, and keeps its own sheets complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{BuildId, View};
use net::PeerId;
use tokio::time::Instant;

use super::build::Chain;
use crate::Node;

/// The least time between two looks at a catalog that changes with every append.
const PACE: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(2);
/// How long sheets that the catalog does not list are kept: for a build that is about to be
/// recorded, or a query that is still reading one that was merged.
const LINGER: Duration = Duration::from_secs(10);

pub(crate) async fn tend(node: Arc<Node>) {
    node.rollups.recover().await;
    let mut views = node.catalog.watch();
    let mut unlisted: BTreeMap<BuildId, Instant> = BTreeMap::new();
    loop {
        let view = views.borrow_and_update().clone();
        let (listed, failed) = work(&node, &view).await;

        let (now, held) = (Instant::now(), node.rollups.held());
        let strays = held.difference(&listed).filter(|_| view.peer(node.net.me()).is_some());
        unlisted = strays.map(|build| (*build, unlisted.get(build).copied().unwrap_or(now))).collect();
        for (&build, _) in unlisted.iter().filter(|(_, since)| now - **since > LINGER) {
            node.rollups.remove(build).await;
        }

        tokio::time::sleep(if failed { RETRY } else { PACE }).await;
        // Damage is found by reads, which do not change the catalog, so look again now and then.
        let _ = tokio::time::timeout(if failed { Duration::ZERO } else { LINGER }, views.changed()).await;
    }
}

/// Returns the builds that this peer should hold, and whether anything must be tried again.
async fn work(node: &Node, view: &View) -> (BTreeSet<BuildId>, bool) {
    let (me, held) = (node.net.me(), node.rollups.held());
    let (mut listed, mut failed) = (BTreeSet::new(), false);
    for rollup in view.rollups() {
        let Some(group) = view.keeper(rollup.id) else { continue };
        let Some(slot) = group.slot_of(me) else { continue };
        let chain = Chain { node, view, group, rollup };
        for build in chain.builds() {
            listed.insert(build.id);
            failed |= !held.contains(&build.id) && chain.mend(build, slot).await.is_err();
        }
        failed |= builder(&chain) == Some(me) && chain.advance().await.is_err();
    }
    (listed, failed)
}

/// Chains are dealt round the members. Two who both believe it their turn only waste work.
fn builder(chain: &Chain) -> Option<PeerId> {
    let members = chain.group.members;
    let first = (chain.group.id.0 + chain.rollup.id.0) as usize % members.len();
    members.into_iter().cycle().skip(first).take(members.len()).find(|&peer| chain.view.is_up(peer))
}
