use catalog::{Outcome, Refusal};

use super::*;
use crate::append::tests::Cluster;

/// The detector was held up through the recovery, with a plan from a view in which a member was being drained.
#[tokio::test]
async fn a_drain_that_was_planned_before_a_recovery_is_not_carried_on() {
    let cluster = Cluster::start(20).await;
    let (home, voters) = (cluster.home().await, cluster.peers[0].0.catalog.voters());
    let (lost, left): (Vec<_>, Vec<_>) = cluster.peers.iter().partition(|it| voters[..5].contains(&it.id()));
    let (detector, settings) = (left[0], Default::default());
    let leaving = vec![*home.members.iter().find(|it| !voters[..5].contains(it)).unwrap()];
    let has_all = |view: &Arc<View>| view.peers_of(view.cell()).filter(|it| it.up).count() == 20;
    let before = detector.0.catalog.watch().wait_for(has_all).await.unwrap().clone();
    assert!(before.regroup(&leaving, &settings).is_some());

    // Their ports still answer heartbeats, so nobody else has a reason to replace the home.
    lost.iter().for_each(|peer| peer.0.catalog.shutdown());
    let recovered = detector.recover("root").await.unwrap();
    detector.0.catalog.view_at(recovered.resumed, None).await.unwrap();
    assert!(detector.await_voters().await);

    let has_its_home = async || detector.fresh_view().await.unwrap().homes().any(|it| it.id == home.id);
    assert!(!detector.clone().carry_out(before.recovered_at(), Vec::new(), leaving.clone()).await);
    assert!(has_its_home().await);

    // The same for a proposal that was on its way.
    let successor = detector.0.catalog.view().regroup(&leaving, &settings).unwrap();
    let warrant = detector.authorize("root").await.unwrap().asked_at(before.snapshot()).secret.warrant();
    let (_, outcome) = detector.0.catalog.propose_as_of(before.snapshot(), successor, warrant).await.unwrap();
    assert_eq!(outcome, Outcome::Refused(Refusal::Forbidden));
    assert!(has_its_home().await);
}
