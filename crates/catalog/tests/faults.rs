//! The replicated catalog under the faults that it promises to survive, and those it promises to refuse.

mod common;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use common::{Cluster, SEEDS, eventually};
use futures::future::join_all;
use parking_lot::Mutex;
use shardcount_catalog::{CatalogError, Command, RecoverError, Recovered, Settings};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const PEERS: u32 = 16;

async fn cluster() -> Cluster {
    Cluster::start(PEERS, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await
}

/// Adds exactly one row, sending again through an election. A retry that could add another might hide a lost one.
async fn append(cluster: &Cluster) -> layout::Snapshot {
    append_at(cluster, || cluster.bystander()).await
}

async fn append_at(cluster: &Cluster, peer: impl Fn() -> common::Peer) -> layout::Snapshot {
    static PRODUCERS: AtomicU64 = AtomicU64::new(0);
    let producer = Some((PRODUCERS.fetch_add(1, Relaxed).to_string(), 1));
    eventually(async || peer().append_as(cluster.table, producer.clone()).await.ok()).await
}

async fn rows(cluster: &Cluster) -> u64 {
    eventually(async || cluster.bystander().count().await.ok()).await.1
}

fn wipe(cluster: &Cluster, ids: &[u32]) {
    ids.iter().for_each(|&id| fs::remove_dir_all(cluster.directory(id)).unwrap());
}

fn files(cluster: &Cluster, id: u32) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(cluster.directory(id).join("catalog")).unwrap().map(|file| file.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

#[tokio::test]
async fn every_peer_of_every_cell_reads_what_any_was_told() {
    let cluster = Cluster::start(72, Settings { cell_size: 24, ..Settings::default() }).await;
    assert_eq!(cluster.peer(0).catalog.view().cells().len(), 3);
    let round = |id: u32| {
        let (cluster, reader) = (&cluster, cluster.peer((id * 7 + 1) % 72));
        async move {
            let acknowledged = append_at(cluster, || cluster.peer(id)).await;
            assert!(eventually(async || reader.count().await.ok()).await.0 >= acknowledged);
        }
    };
    join_all((0..72).map(round)).await;
    let root = cluster.bystander();
    let total = root.run(|catalog| async move {
        let (latest, mut rows) = (catalog.latest().await.unwrap(), 0);
        for cell in catalog.view().cells() {
            let view = catalog.cell_view(cell, latest).await.unwrap();
            rows += view.all_stripes().map(|stripe| stripe.summary.rows).sum::<u64>();
        }
        Ok(rows)
    });
    assert_eq!(total.await, Ok(72));
}

#[tokio::test]
async fn a_restarted_peer_pulls_once_for_all_who_wait() {
    let mut cluster = cluster().await;
    let (acknowledged, voters) = (append(&cluster).await, cluster.voters().await);
    let restarted = (0..PEERS).rfind(|id| !voters.contains(id)).unwrap();
    let pulls = Arc::new(AtomicU64::new(0));
    cluster.kill([restarted]);
    for &voter in &voters {
        let pulls = pulls.clone();
        cluster.peer(voter).net.on_frame(move |frame| {
            pulls.fetch_add((frame.from.0 == restarted && frame.name == "catalog.pull").into(), Relaxed);
        });
    }
    cluster.launch([restarted]);
    let wait = |catalog: shardcount_catalog::Catalog| async move {
        join_all((0..500).map(|_| catalog.view_at(acknowledged, None))).await;
        catalog.placed().await;
        Ok(())
    };
    cluster.peer(restarted).run(wait).await.unwrap();
    assert!(pulls.load(Relaxed) < 50, "{pulls:?} pulls");
}

#[tokio::test]
async fn reads_need_no_leader_and_appends_outlive_it() {
    let mut cluster = cluster().await;
    let voters = cluster.voters().await;
    let acknowledged = append(&cluster).await;
    cluster.freeze(voters[..4].to_vec());
    let (snapshot, count) = cluster.bystander().count().await.unwrap();
    assert!(snapshot >= acknowledged && count == 1);
    let second = append(&cluster).await;
    assert!(second > acknowledged);

    let probably_latest = |peer: common::Peer| async move {
        peer.run(|catalog| async move { catalog.probably_latest().await }).await
    };
    cluster.freeze([voters[4]]);
    assert_eq!(cluster.bystander().propose(Command::Admit(Vec::new())).await, Err(CatalogError::NoQuorum));
    assert_eq!(cluster.bystander().count().await, Err(CatalogError::NoQuorum));
    cluster.freeze([voters[5]]);
    assert!(eventually(async || probably_latest(cluster.bystander()).await.ok()).await >= second);
    cluster.freeze([voters[6]]);
    assert_eq!(probably_latest(cluster.bystander()).await, Err(CatalogError::NoQuorum));
    cluster.thaw();
    assert_eq!(eventually(async || cluster.peer(voters[0]).count().await.ok()).await.1, 2);
}

#[tokio::test]
async fn a_commit_on_nine_disks_survives_four_of_them_going_back() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    let voters = cluster.voters().await;
    let (forgetful, witnesses, laggards) = (voters[..4].to_vec(), &voters[4..9], voters[9..].to_vec());
    cluster.kill(laggards.clone());
    let old: Vec<_> = forgetful.iter().flat_map(|&id| files(&cluster, id)).collect();
    append(&cluster).await;
    cluster.kill(forgetful.iter().chain(witnesses).copied());
    old.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());

    // A majority agrees that nothing happened, and must not act on it, however long the others stay away.
    cluster.launch(forgetful.into_iter().chain(laggards));
    sleep(Duration::from_secs(12)).await;
    assert_eq!(cluster.bystander().count().await, Err(CatalogError::NoQuorum));
    assert_eq!(cluster.bystander().propose(Command::Admit(Vec::new())).await, Err(CatalogError::NoQuorum));

    cluster.revive([witnesses[0]]).await;
    assert_eq!(rows(&cluster).await, 1);
}

#[tokio::test]
async fn a_blackout_ends_with_four_voters_dead_or_emptied() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    let (acknowledged, voters) = (append(&cluster).await, cluster.voters().await);
    cluster.kill(0..PEERS);
    wipe(&cluster, &voters[2..4]);
    cluster.revive((0..PEERS).filter(|id| !voters[..2].contains(id))).await;
    assert!(append(&cluster).await > acknowledged);
    assert_eq!(rows(&cluster).await, 2);
    cluster.revive(voters[..2].to_vec()).await;
    cluster.robust().await;
    assert_eq!(lost_snapshot(&cluster).await, None);
}

#[tokio::test]
async fn four_peers_that_a_blackout_took_from_fourteen_can_be_replaced_as_arbiters() {
    let mut cluster = Cluster::start(14, Settings { voter_grace_ms: 1000, ..Settings::default() }).await;
    cluster.kill(0..14);
    cluster.revive(4..18).await;
    for peer in (0..4).map(net::PeerId) {
        mark_down(&cluster, peer).await;
    }
}

/// A panel of 16 needs 12 after a blackout, and one of 17 needs 13.
#[tokio::test]
async fn a_dead_peer_that_is_about_to_be_an_arbiter_leaves_none_to_spare() {
    let mut cluster = Cluster::start(17, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
    let voters = cluster.voters().await;
    let peer = net::PeerId((0..17).find(|id| !voters.contains(id)).unwrap());
    cluster.kill([peer.0]);
    mark_down(&cluster, peer).await;
    let asker = cluster.bystander();
    let spare = async || asker.run(|it| async move { Ok(it.has_arbiters_to_spare(true).await) }).await;
    eventually(async || (spare().await == Ok(true)).then_some(())).await;

    eventually(async || asker.propose(Command::SetUp { peer, up: true }).await.ok()).await;
    // Any voter may be asked, so all must know.
    for voter in voters {
        eventually(async || cluster.peer(voter).count().await.ok()).await;
    }
    assert_eq!(spare().await, Ok(false));
}

/// Returns once it has left the panel of arbiters, if it should.
async fn mark_down(cluster: &Cluster, peer: net::PeerId) {
    let propose = async || cluster.bystander().propose(Command::SetUp { peer, up: false }).await.ok();
    let (since, _) = eventually(propose).await;
    let is_leaving =
        |catalog: shardcount_catalog::Catalog| async move { catalog.is_leaving_the_panel(peer, since).await };
    eventually(async || (cluster.bystander().run(is_leaving).await == Ok(false)).then_some(())).await;
}

#[tokio::test]
async fn five_dead_voters_are_waited_for_and_emptied_ones_count_as_back() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    let voters = cluster.voters().await;
    append(&cluster).await;
    cluster.kill(0..PEERS);
    wipe(&cluster, &voters[5..9]);
    cluster.launch((0..PEERS).filter(|id| !voters[..5].contains(id)));
    sleep(Duration::from_secs(12)).await;
    assert_eq!(cluster.bystander().count().await, Err(CatalogError::NoQuorum));
    cluster.revive([voters[0]]).await;
    assert_eq!(rows(&cluster).await, 1);
}

#[tokio::test]
async fn five_damaged_logs_are_not_taken_for_sound_ones() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    let voters = cluster.voters().await;
    let (witnesses, damaged, laggards) = (&voters[..4], &voters[4..9], &voters[9..]);
    cluster.kill(laggards.to_vec());
    let logs: Vec<_> = damaged.iter().map(|&id| cluster.directory(id).join("catalog/log")).collect();
    let sizes: Vec<_> = logs.iter().map(|log| fs::read(log).unwrap().len()).collect();
    for _ in 0..3 {
        append(&cluster).await;
    }
    cluster.kill((0..PEERS).filter(|id| !laggards.contains(id)));
    fs::remove_file(&logs[0]).unwrap();
    for (log, size) in logs.iter().zip(sizes).skip(1) {
        let mut bytes = fs::read(log).unwrap();
        bytes[size + 14] ^= 1;
        fs::write(log, bytes).unwrap();
    }
    cluster.launch((0..PEERS).filter(|id| !witnesses.contains(id)));
    sleep(Duration::from_secs(14)).await;
    assert_eq!(cluster.bystander().count().await, Err(CatalogError::NoQuorum));
}

/// The leader has seven followers and is heard, so nobody stands against it. It must be made to step down.
#[tokio::test]
async fn a_leader_that_cannot_commit_is_fenced_and_a_frozen_voter_comes_back_in_step() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    let voters = cluster.voters().await;
    append(&cluster).await;
    cluster.freeze([voters[8]]);
    cluster.kill(voters[1..5].to_vec());
    wipe(&cluster, &voters[1..4]);
    cluster.revive(voters[1..5].to_vec()).await;
    append(&cluster).await;
    cluster.thaw();
    cluster.robust().await;
    assert_eq!(eventually(async || cluster.peer(voters[8]).count().await.ok()).await.1, 2);
    assert_eq!(lost_snapshot(&cluster).await, None);
}

async fn lost_snapshot(cluster: &Cluster) -> Option<layout::Snapshot> {
    cluster.bystander().run(|catalog| async move { Ok(catalog.survey_lost_snapshot().await) }).await.unwrap()
}

/// Too many losses: a commit is on nine disks, eight go back, and the leader, who has the ninth, is frozen while
/// the rest go on. So is `onlooker`, who has seen the commit. Returns the leader and the commit,
/// which `later` more follow.
async fn lose_a_commit(
    cluster: &mut Cluster,
    onlooker: Option<u32>,
    later: usize,
) -> (u32, layout::Snapshot) {
    let voters = cluster.voters().await;
    let (witness, forgetful, laggards) = (voters[0], &voters[1..9], &voters[9..]);
    cluster.kill(laggards.to_vec());
    let old: Vec<_> = forgetful.iter().flat_map(|&id| files(cluster, id)).collect();
    let acknowledged = append(cluster).await;
    for _ in 0..later {
        append(cluster).await;
    }
    if let Some(onlooker) = onlooker {
        assert!(!voters.contains(&onlooker));
        assert!(eventually(async || cluster.peer(onlooker).count().await.ok()).await.0 >= acknowledged);
    }
    cluster.freeze([witness].into_iter().chain(onlooker));
    let others = (0..PEERS).filter(|&id| id != witness && Some(id) != onlooker);
    cluster.kill(others.clone().filter(|id| !laggards.contains(id)));
    old.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    cluster.launch(others);
    eventually(async || cluster.peer(laggards[0]).run(|it| async move { it.latest().await }).await.ok())
        .await;
    assert_eq!(lost_snapshot(cluster).await, None);
    (witness, acknowledged)
}

#[tokio::test]
async fn a_voter_that_restarts_too_late_to_save_a_commit_raises_the_alarm() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    // Not yet for the first leader. If that replaced a laggard, the newcomer would know of the commit, and all would wait.
    cluster.settings.voter_grace_ms = 1000;
    // A leader replies before its disk has the word that the entry is committed. That word is synced with the next entry.
    let (witness, acknowledged) = lose_a_commit(&mut cluster, None, 1).await;
    cluster.kill([witness]);
    cluster.robust().await;
    cluster.launch([witness]);
    assert!(eventually(async || lost_snapshot(&cluster).await).await >= acknowledged);
}

#[tokio::test]
async fn a_voter_that_wakes_too_late_to_save_a_commit_raises_the_alarm() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    let (_, acknowledged) = lose_a_commit(&mut cluster, None, 0).await;
    cluster.thaw();
    assert!(eventually(async || lost_snapshot(&cluster).await).await >= acknowledged);
    cluster.robust().await;
}

#[tokio::test]
async fn a_lost_commit_that_only_a_view_still_has_raises_the_alarm() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    let (witness, acknowledged) = lose_a_commit(&mut cluster, Some(PEERS - 1), 0).await;
    cluster.kill([witness]);
    cluster.thaw();
    assert!(eventually(async || lost_snapshot(&cluster).await).await >= acknowledged);
}

#[tokio::test]
async fn a_blackout_with_empty_and_rotten_disks_founds_no_second_cluster() {
    let mut cluster = cluster().await;
    append(&cluster).await;
    cluster.kill(0..PEERS);
    wipe(&cluster, &[0, 1]);
    for (path, mut bytes) in [2, 3].into_iter().flat_map(|id| files(&cluster, id)) {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 4;
        fs::write(path, bytes).unwrap();
    }
    cluster.launch(0..4);
    assert_eq!(cluster.peer(0).count().await, Err(CatalogError::NoQuorum));
    cluster.revive(4..PEERS).await;
    cluster.robust().await;
    assert_eq!(cluster.peer(0).count().await.unwrap().1, 1);
}

#[tokio::test]
async fn running_voters_replace_their_lost_files() {
    let mut cluster = Cluster::start(PEERS, Settings { rewrite_ms: 500, ..Settings::default() }).await;
    let voters = cluster.voters().await;
    append(&cluster).await;
    let paths =
        |&id: &u32| ["checkpoint", "log"].map(|name| cluster.directory(id).join("catalog").join(name));
    let paths: Vec<_> = voters.iter().flat_map(paths).collect();
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    eventually(async || paths.iter().all(|path| path.exists()).then_some(())).await;
    cluster.kill(0..PEERS);
    cluster.revive(0..PEERS).await;
    assert_eq!(rows(&cluster).await, 1);
}

#[tokio::test]
async fn lost_voters_are_replaced_until_none_of_the_first_is_left() {
    let mut cluster =
        Cluster::start(SEEDS + 12, Settings { voter_grace_ms: 1000, ..Settings::default() }).await;
    let first = cluster.voters().await;
    for lost in first.chunks(4) {
        append(&cluster).await;
        cluster.kill(lost.to_vec());
        let catalog = cluster.bystander().catalog;
        eventually(async || catalog.voters().iter().all(|voter| !lost.contains(&voter.0)).then_some(()))
            .await;
        cluster.robust().await;
        // As the detectors would, or in the end half of the arbiters would be dead.
        for &peer in lost {
            mark_down(&cluster, net::PeerId(peer)).await;
        }
    }
    cluster.revive(first.clone()).await;
    assert_eq!(cluster.peer(first[0]).count().await.unwrap().1, 4);
}

#[tokio::test]
async fn a_draining_leader_hands_over_and_leaves() {
    let cluster = cluster().await;
    let peer = net::PeerId(cluster.voters().await[0]);
    cluster.bystander().propose(Command::SetDraining { peer, draining: true }).await.unwrap();
    eventually(async || (!cluster.bystander().catalog.voters().contains(&peer)).then_some(())).await;
    cluster.robust().await;
}

#[tokio::test]
async fn a_voter_that_slept_through_checkpoints_gets_one() {
    let mut cluster = cluster().await;
    let sleeper = cluster.voters().await[12];
    cluster.freeze([sleeper]);
    let peer = cluster.bystander();
    for _ in 0..700 {
        let nobody = vec![(net::PeerId(u32::MAX), Default::default()); 1000];
        let _ = peer.propose(Command::Admit(nobody)).await;
    }
    append(&cluster).await;
    cluster.thaw();
    let others = cluster.voters().await.into_iter().filter(|&voter| voter != sleeper);
    cluster.kill(others.skip(8).collect::<Vec<_>>());
    append(&cluster).await;
    assert_eq!(eventually(async || cluster.peer(sleeper).count().await.ok()).await.1, 2);
}

#[tokio::test]
async fn five_lost_voters_need_an_operator() {
    let mut cluster = Cluster::start(PEERS, Settings { voter_grace_ms: 1000, ..Settings::default() }).await;
    let try_to_recover = async |peer: common::Peer| {
        peer.run(|catalog| async move { Ok(catalog.recover(records::Author::Root).await) }).await.unwrap()
    };
    assert_eq!(try_to_recover(cluster.bystander()).await.unwrap_err(), RecoverError::NotNeeded);
    let acknowledged = append(&cluster).await;
    let voters = cluster.voters().await;
    let lost = voters[8..].to_vec();
    cluster.kill(0..PEERS);
    wipe(&cluster, &lost);
    cluster.launch(0..PEERS);
    assert_eq!(cluster.bystander().count().await, Err(CatalogError::NoQuorum));

    assert!(try_to_recover(cluster.bystander()).await.unwrap().kept >= acknowledged);
    cluster.robust().await;
    assert!(append(&cluster).await > acknowledged);
    assert_eq!(eventually(async || cluster.peer(lost[0]).count().await.ok()).await.1, 2);
}

#[tokio::test]
async fn of_recoveries_at_once_exactly_one_succeeds() {
    // Thirteen are left.
    let mut cluster = Cluster::start(18, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
    let (acknowledged, voters) = (append(&cluster).await, cluster.voters().await);
    cluster.kill(voters[8..].to_vec());
    // At a voter, at others, twice at one peer, and late enough to hear of the winner on the way.
    let recover = async |(id, delay)| {
        sleep(Duration::from_millis(delay)).await;
        cluster
            .peer(id)
            .run(|catalog| async move { Ok(catalog.recover(records::Author::Root).await) })
            .await
            .unwrap()
    };
    let outcomes =
        join_all([(voters[1], 0), (17, 0), (17, 0), (16, 0), (15, 20), (14, 300)].map(recover)).await;
    assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
    cluster.robust().await;
    assert!(append(&cluster).await > acknowledged);
    assert_eq!(rows(&cluster).await, 2);
}

/// In place of Raft's message with entries, and with how far they are committed.
#[derive(serde::Serialize, serde::Deserialize)]
struct Unheard;

impl net::Request for Unheard {
    type Reply = ();
    const NAME: &'static str = "raft.append";
}

#[tokio::test]
async fn a_recovery_keeps_an_append_whose_leader_was_lost_just_after_acknowledging_it() {
    lose_the_leader_just_after_an_append(false).await;
}

#[tokio::test]
async fn it_does_so_even_if_the_other_voters_restart_and_forget_that_it_was_committed() {
    lose_the_leader_just_after_an_append(true).await;
}

/// The followers that are left take the append's entry, and then listen to the leader no more, as in an election.
async fn lose_the_leader_just_after_an_append(the_rest_restart: bool) {
    const PRODUCER: &str = "the last before the loss";
    // An election that comes before the acknowledgement spoils an attempt.
    for _ in 0..5 {
        let mut cluster =
            Cluster::start(18, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
        let voters = cluster.voters().await;
        for &voter in &voters[5..] {
            let net = cluster.peer(voter).net;
            cluster.peer(voter).net.on_frame(move |frame| {
                let has_it = frame.payload.windows(PRODUCER.len()).any(|it| it == PRODUCER.as_bytes());
                if frame.name == <Unheard as net::Request>::NAME && has_it {
                    net.serve(|_, Unheard| std::future::pending());
                }
            });
        }
        let leader = cluster.peer(voters[0]);
        let Ok(acknowledged) = leader.append_as(cluster.table, Some((PRODUCER.into(), 1))).await else {
            continue;
        };
        cluster.kill(voters[..5].to_vec());
        if the_rest_restart {
            cluster.kill(voters[5..].to_vec());
            cluster.launch(voters[5..].to_vec());
        }
        let kept = recover(cluster.bystander()).await.kept;
        return assert!(kept >= acknowledged, "{acknowledged} was acknowledged, and {kept} kept");
    }
    panic!("no append was acknowledged");
}

/// In place of the request for a peer's log. Its reply makes no sense to the caller.
#[derive(serde::Serialize, serde::Deserialize)]
struct Uncopied;

impl net::Request for Uncopied {
    type Reply = ();
    const NAME: &'static str = "catalog.fetch";
}

/// Five voters come back just before a recovery claims the cluster, an append is acknowledged, and then `mishap` happens.
/// Returns the append's snapshot and the recovery's outcome.
async fn recover_past_a_late_append(
    mishap: impl AsyncFnOnce(&Cluster, &[u32]),
) -> (layout::Snapshot, Result<Recovered, RecoverError>) {
    /// One for the arbiters, and one for the state.
    const COPIES_BEFORE_CLAIM: u64 = 2;
    let mut cluster = cluster().await;
    let voters = cluster.voters().await;
    let operator = cluster.peer((0..PEERS).find(|id| !voters.contains(id)).unwrap());
    cluster.freeze(voters[8..].to_vec());
    let copies = Arc::new(AtomicU64::new(0));
    for &voter in &voters[..8] {
        let copies = copies.clone();
        cluster.peer(voter).net.on_frame(move |frame| {
            copies.fetch_add(u64::from(frame.name == <Uncopied as net::Request>::NAME), Relaxed);
        });
    }
    let (go_on, held) = std::sync::mpsc::channel::<()>();
    let (held, seen) = (Mutex::new(held), copies.clone());
    operator.net.on_frame(move |_| {
        if seen.load(Relaxed) >= COPIES_BEFORE_CLAIM {
            let _ = held.lock().recv();
        }
    });
    let recovery = operator.run(|catalog| async move { Ok(catalog.recover(records::Author::Root).await) });
    let meanwhile = async {
        eventually(async || (copies.load(Relaxed) >= COPIES_BEFORE_CLAIM).then_some(())).await;
        cluster.thaw();
        let acknowledged = append_at(&cluster, || cluster.peer(voters[0])).await;
        mishap(&cluster, &cluster.voters().await).await;
        drop(go_on);
        acknowledged
    };
    let (outcome, acknowledged) = tokio::join!(recovery, meanwhile);
    (acknowledged, outcome.unwrap())
}

#[tokio::test]
async fn a_recovery_that_cannot_copy_the_longest_log_takes_the_next() {
    let (acknowledged, outcome) = recover_past_a_late_append(async |cluster, voters| {
        let leader = cluster.peer(voters[0]);
        for &follower in &voters[1..] {
            cluster.peer(follower).net.serve(|_, Unheard| std::future::pending());
        }
        leader.net.serve(|_, Uncopied| std::future::ready(()));
        // Only the leader's log gets this entry.
        let _ = timeout(Duration::from_millis(200), leader.append_as(cluster.table, None)).await;
    })
    .await;
    let kept = outcome.unwrap().kept;
    assert!(kept >= acknowledged, "{acknowledged} was acknowledged, and {kept} kept");
}

#[tokio::test]
async fn a_recovery_that_can_copy_no_log_after_its_claim_loses_nothing_unsaid() {
    let (acknowledged, outcome) = recover_past_a_late_append(async |cluster, voters| {
        voters.iter().for_each(|&it| cluster.peer(it).net.serve(|_, Uncopied| std::future::ready(())));
    })
    .await;
    match outcome {
        Ok(Recovered { kept, .. }) => assert!(kept >= acknowledged, "{acknowledged} was lost"),
        Err(error) => assert!(error.to_string().contains("could not be copied"), "{error}"),
    }
}

#[tokio::test]
async fn half_of_the_peers_cannot_recover_since_the_other_half_might() {
    let mut cluster = cluster().await;
    cluster.freeze(0..PEERS / 2);
    let outcome = cluster
        .bystander()
        .run(|catalog| async move { Ok(catalog.recover(records::Author::Root).await) })
        .await;
    assert_eq!(outcome.unwrap().unwrap_err(), RecoverError::TooFewPeers);
    cluster.thaw();
    cluster.robust().await;
}

/// What the clients have been told so far.
#[derive(Default)]
struct Told {
    peers: Vec<common::Peer>,
    snapshot: layout::Snapshot,
    acknowledged: u64,
    attempted: u64,
}

async fn client(told: Arc<Mutex<Told>>, table: layout::TableId, mut turn: usize) {
    loop {
        turn += 1;
        let (peer, before, rows_before) = {
            let told = &mut *told.lock();
            told.attempted += 1;
            (told.peers[turn % told.peers.len()].clone(), told.snapshot, told.acknowledged)
        };
        let hung_up = Duration::from_millis(300);
        let (read, written) =
            tokio::join!(timeout(hung_up, peer.count()), timeout(hung_up, peer.append_as(table, None)));
        {
            let told = &mut *told.lock();
            if let Ok(Ok((snapshot, rows))) = read {
                assert!(snapshot >= before, "read {snapshot} after {before} was given out");
                assert!(
                    (rows_before..=told.attempted).contains(&rows),
                    "{rows} rows after {rows_before} commits"
                );
                told.snapshot = told.snapshot.max(snapshot);
            }
            if let Ok(Ok(snapshot)) = written {
                assert!(snapshot > before, "committed at {snapshot} after {before} was given out");
                (told.snapshot, told.acknowledged) = (told.snapshot.max(snapshot), told.acknowledged + 1);
            }
        }
        sleep(Duration::from_millis(5)).await;
    }
}

/// `CATALOG_ROUNDS=100 CATALOG_SEED=7` makes a longer and another run. Voters are replaced all the while.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_are_never_misled_under_random_faults() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse::<u64>().unwrap());
    let mut draw = setting("CATALOG_SEED", 1);
    let mut below = |limit: u64| {
        draw = xxhash_rust::xxh3::xxh3_64(&draw.to_le_bytes());
        draw % limit
    };
    let mut cluster = Cluster::start(PEERS, Settings { voter_grace_ms: 600, ..Settings::default() }).await;
    let everyone = |cluster: &Cluster| (0..PEERS).map(|id| cluster.peer(id)).collect();
    let told = Arc::new(Mutex::new(Told { peers: everyone(&cluster), ..Told::default() }));
    let clients: Vec<_> =
        (0..16).map(|turn| tokio::spawn(client(told.clone(), cluster.table, turn))).collect();
    for _ in 0..setting("CATALOG_ROUNDS", 5) {
        let mut victims = cluster.voters().await;
        victims.drain(..below(2) as usize);
        victims.truncate(1 + below(4) as usize);
        let (old, disks) = (victims.iter().flat_map(|&id| files(&cluster, id)).collect::<Vec<_>>(), below(3));
        if below(2) == 0 {
            cluster.freeze(victims.clone());
        }
        sleep(Duration::from_millis(below(3000))).await;
        cluster.thaw();
        let killed = if below(2) == 0 { victims.clone() } else { (0..PEERS).collect() };
        cluster.kill(killed.clone());
        match disks {
            0 => wipe(&cluster, &victims),
            1 => old.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap()),
            _ => {}
        }
        sleep(Duration::from_millis(below(1500))).await;
        cluster.launch(killed);
        told.lock().peers = everyone(&cluster);
        cluster.robust().await;
    }
    stop(clients).await;
    let acknowledged = told.lock().acknowledged;
    assert!(acknowledged > 0 && rows(&cluster).await >= acknowledged);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_came_back_under_load_can_carry_the_quorum() {
    let mut cluster = cluster().await;
    let voters = cluster.voters().await;
    let told = Arc::new(Mutex::new(Told { peers: vec![cluster.bystander()], ..Told::default() }));
    let load: Vec<_> = (0..4).map(|turn| tokio::spawn(client(told.clone(), cluster.table, turn))).collect();
    // Each four can come back only if the others, who have just done so, commit with the leader.
    for four in [&voters[1..5], &voters[5..9], &voters[9..], &voters[1..5]] {
        cluster.kill(four.to_vec());
        wipe(&cluster, &four[..2]);
        sleep(Duration::from_secs(1)).await;
        cluster.revive(four.to_vec()).await;
    }
    stop(load).await;
}

async fn stop(clients: Vec<tokio::task::JoinHandle<()>>) {
    for client in clients {
        client.abort();
        assert!(client.await.unwrap_err().is_cancelled());
    }
}

/// Tries until it succeeds.
async fn recover(peer: common::Peer) -> Recovered {
    eventually(async || {
        peer.run(|it| async move { Ok(it.recover(records::Author::Root).await) }).await.unwrap().ok()
    })
    .await
}

#[tokio::test]
async fn a_recovery_that_stalls_keeps_what_was_acknowledged_meanwhile() {
    let mut cluster = Cluster::start(18, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
    let (voters, recovering) = (cluster.voters().await, cluster.bystander());
    cluster.kill(voters[8..].to_vec());
    // It stops when it has copied the best log for the second time, just before its claim.
    let (copied, stalled, (go_on, wait)) =
        (Arc::new(AtomicU64::new(0)), Arc::new(Notify::new()), std::sync::mpsc::channel::<()>());
    let (copies, stalls, wait) = (copied.clone(), stalled.clone(), Mutex::new(wait));
    recovering.net.on_frame(move |frame| {
        if frame.name == "catalog.fetch" && frame.is_reply && copies.fetch_add(1, Relaxed) == 1 {
            stalls.notify_one();
            let _ = wait.lock().recv();
        }
    });
    let meanwhile = async {
        stalled.notified().await;
        cluster.revive(voters[8..].to_vec()).await;
        let acknowledged = append_at(&cluster, || cluster.peer(voters[0])).await;
        drop(go_on);
        acknowledged
    };
    let recovery = eventually(async || {
        let outcome = recovering.run(|it| async move { Ok(it.recover(records::Author::Root).await) }).await;
        (copied.load(Relaxed) > 1).then_some(outcome)
    });
    let (recovery, acknowledged) = tokio::join!(recovery, meanwhile);
    assert_eq!(rows(&cluster).await, 1, "{acknowledged} was acknowledged, and then came {recovery:?}");
}

#[tokio::test]
async fn the_log_of_a_recovery_that_was_lost_does_not_outrank_later_ones() {
    let mut cluster = Cluster::start(18, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
    let early = cluster.voters().await[8..].to_vec();
    cluster.kill(early.clone());
    recover(cluster.bystander()).await;
    cluster.robust().await;

    // Only a paused peer keeps that recovery's log. The next starts from the older ones, at a peer with a lower id.
    let lost = cluster.voters().await[1..].to_vec();
    cluster.freeze([cluster.voters().await[0]]);
    cluster.kill(lost.clone());
    for &peer in &lost {
        fs::remove_file(cluster.directory(peer).join("catalog/checkpoint")).unwrap();
    }
    let lowest = *early.iter().min().unwrap();
    cluster.launch([lost, early].concat());
    recover(cluster.peer(lowest)).await;
    cluster.robust().await;
    let acknowledged = append(&cluster).await;

    let voters = cluster.voters().await;
    cluster.thaw();
    cluster.kill(voters[8..].to_vec());
    let kept = recover(cluster.peer(voters[0])).await.kept;
    assert!(kept >= acknowledged, "{acknowledged} was acknowledged, and {kept} kept");
}

/// A request for a voter's mark: the cluster, the roster twice, and the term, leader, index and process of an entry to cover.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Exchange([u64; 3], Option<[u64; 4]>);

impl net::Request for Exchange {
    type Reply = (Option<()>, Option<[u64; 4]>);
    const NAME: &'static str = "catalog.exchange";
}

/// A leader that wakes after a recovery follows the new roster with the mark that it was spreading.
#[tokio::test]
async fn the_new_voters_help_to_acknowledge_no_entry_that_was_given_up() {
    let mut cluster = Cluster::start(18, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
    cluster.kill(cluster.voters().await[8..].to_vec());
    let (voter, seen) = (cluster.bystander(), Arc::new(Mutex::new(None)));
    let kept = recover(voter.clone()).await.kept.0;
    cluster.robust().await;
    let (sees, reader) = (seen.clone(), cluster.peer(cluster.voters().await.into_iter().min().unwrap()));
    voter.net.on_frame(move |frame| {
        if frame.name == <Exchange as net::Request>::NAME && !frame.is_reply {
            *sees.lock() = postcard::from_bytes::<Exchange>(frame.payload).ok();
        }
    });
    let covers = async |index| {
        reader.count().await.ok()?;
        let (Exchange(head, _), net, to) = ((*seen.lock())?, reader.net.clone(), voter.net.me());
        let ask = |_| async move { Ok(net.call(to, Exchange(head, Some([1, 0, index, 0]))).await) };
        reader.run(ask).await.unwrap().ok()?.1
    };
    eventually(async || covers(kept).await).await;
    assert_eq!(covers(kept + 1).await, None);
}
