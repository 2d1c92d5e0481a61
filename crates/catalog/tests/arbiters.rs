//! Who calls the arbiters, and what is written and acknowledged without them.

#[allow(dead_code, reason = "these tests need few of the faults")]
mod common;

use std::time::Duration;

use common::{Cluster, eventually};
use futures::future::join_all;
use shardcount_catalog::Settings;
use tokio::time::timeout;

/// So many that the voters are under half.
const PEERS: u32 = 40;

/// At first the panel is the 14 seeds, of whom just one is no voter. So only the whole panel has several voters call others.
async fn cluster() -> Cluster {
    let cluster = Cluster::start(PEERS, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
    let has_whole_panel = async || {
        let before = calls_to_arbiters(&cluster);
        cluster.bystander().count().await.ok()?;
        let callers =
            calls_to_arbiters(&cluster).into_iter().zip(before).filter(|(after, before)| after > before);
        (callers.count() >= 7).then_some(())
    };
    eventually(has_whole_panel).await;
    cluster
}

fn calls_to_arbiters(cluster: &Cluster) -> Vec<u64> {
    let calls = |id| cluster.peer(id).net.calls().get("catalog.arbitrate").copied().unwrap_or_default();
    (0..PEERS).map(calls).collect()
}

#[tokio::test]
async fn no_peer_makes_most_of_the_calls_to_the_arbiters() {
    const REQUESTS: u64 = 200;
    let cluster = cluster().await;
    let (peer, before) = (cluster.bystander(), calls_to_arbiters(&cluster));
    for _ in 0..REQUESTS / 2 {
        eventually(async || peer.append_as(cluster.table, None).await.ok()).await;
        eventually(async || peer.count().await.ok()).await;
    }
    let calls = calls_to_arbiters(&cluster).into_iter().zip(before).map(|(after, before)| after - before);
    let most = calls.max().unwrap();
    // A share takes two. One voter that asked all would make 39 for a read, and twice as many for an append.
    assert!((REQUESTS / 2..REQUESTS * 20).contains(&most), "{most} calls for {REQUESTS} requests");
}

#[tokio::test]
async fn appends_that_are_written_ahead_of_the_arbiters_are_not_acknowledged_without_them() {
    let mut cluster = cluster().await;
    let voters = cluster.voters().await;
    let (leader, table) = (cluster.peer(voters[0]), cluster.table);
    eventually(async || leader.append_as(table, None).await.ok()).await;
    cluster.freeze((0..PEERS).filter(|id| !voters.contains(id)).take(PEERS as usize / 2));

    let rows = || leader.catalog.view().all_stripes().map(|stripe| stripe.summary.rows).sum::<u64>();
    let append = || timeout(Duration::from_secs(6), leader.append_as(table, None));
    let are_refused = async || join_all([append(), append()]).await.iter().all(|it| !matches!(it, Ok(Ok(_))));
    assert!(are_refused().await);
    assert!(leader.count().await.is_err());
    let written = rows();
    assert!(are_refused().await);
    assert_eq!(rows(), written, "voters that may have been given up go on writing");

    cluster.thaw();
    eventually(async || leader.append_as(table, None).await.ok()).await;
}
