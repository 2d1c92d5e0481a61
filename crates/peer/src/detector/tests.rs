use catalog::{Outcome, Refusal};

use super::*;
use crate::append::tests::Cluster;
use crate::scram::Secret;

/// The detector was held up through the recovery, with a plan from a view in which a member was being drained.
#[tokio::test]
async fn a_drain_that_was_planned_before_a_recovery_is_not_carried_on() {
    let cluster = Cluster::start(22).await;
    let (home, voters) = (cluster.home().await, cluster.peers[0].0.catalog.voters());
    let (lost, left): (Vec<_>, Vec<_>) = cluster.peers.iter().partition(|it| voters[..5].contains(&it.id()));
    let (detector, settings) = (left[0], Default::default());
    let leaving = vec![*home.members.iter().find(|it| !voters[..5].contains(it)).unwrap()];
    let has_all = |view: &Arc<View>| view.peers_of(view.cell()).filter(|it| it.up).count() == 22;
    let before = detector.0.catalog.watch().wait_for(has_all).await.unwrap().clone();
    assert!(before.regroup(&leaving, &settings).is_some());

    // Their grace outlasts the test, so nobody else has a reason to replace the home.
    for peer in lost {
        peer.0.catalog.shutdown();
        peer.0.net.shutdown();
    }
    let (catalog, recovered) = (&detector.0.catalog, detector.recover("root").await.unwrap());
    catalog.view_at(recovered.resumed, None).await.unwrap();
    // Again while the seats are being filled, as any proposer does.
    let warrant = Secret::of("root").warrant();
    let decide = async |born, command: Command| loop {
        match catalog.propose_as_of(born, command.clone(), warrant).await {
            Ok((at, outcome)) => break (at, outcome),
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    };
    let has_its_home = async || {
        let (now, _) = decide(catalog.view().snapshot(), Command::Admit(Vec::new())).await;
        catalog.view_at(now, None).await.unwrap().homes().any(|it| it.id == home.id)
    };
    let check = async {
        assert!(has_its_home().await);
        let successor = catalog.view().regroup(&leaving, &settings).unwrap();
        assert!(
            !detector
                .clone()
                .carry_out(before.recovered_at(), Vec::new(), leaving.clone(), Default::default())
                .await
        );
        assert!(has_its_home().await);

        // The same for a proposal that was on its way.
        assert_eq!(decide(before.snapshot(), successor).await.1, Outcome::Refused(Refusal::Forbidden));
        assert!(has_its_home().await);
    };
    tokio::time::timeout(Duration::from_secs(90), check).await.unwrap();
}
