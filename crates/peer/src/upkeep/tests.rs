//! Chores on whole peers in one process.

use std::time::Duration;

use catalog::Command;

use super::chore::Chore;
use crate::append::tests::Cluster;

#[tokio::test]
async fn a_view_that_is_older_than_a_stripe_discards_no_fragment_of_it() {
    let cluster = Cluster::start(15).await;
    let old = cluster.peers[0].fresh_view().await.unwrap();
    cluster.append(0, 1, 30).await.unwrap();
    let view = cluster.peers[0].fresh_view().await.unwrap();
    let stripe = view.all_stripes().next().unwrap();
    let members = view.group(stripe.group).unwrap().members;
    let holder = &cluster.peers[members[0].0 as usize];
    let outsider = cluster.peers.iter().find(|peer| !members.contains(&peer.id())).unwrap();
    let whole = holder.0.reader.fragment(&view, &stripe.name()).unwrap().whole().unwrap();

    // As if the slot had moved away from the outsider.
    let has_held = Command::HasHeld { stripe: stripe.id, peer: outsider.id(), slot: whole.slot };
    assert!(outsider.propose_all(vec![has_held]).await);
    // Its own upkeep passes over the stripe meanwhile, and does not look again while nothing changes.
    tokio::time::sleep(Duration::from_millis(200)).await;
    outsider.0.store.install(whole).await.unwrap();
    outsider.clone().perform(old, stripe.id, Chore::Discard).await.unwrap();
    assert!(outsider.0.store.has_any_of(stripe.id));
}
