//! Two starts from one cold copy elect the same leader in the same term, and so give different entries the same log ids.

#[allow(dead_code, reason = "other tests use the rest")]
mod common;

use std::fs;
use std::path::PathBuf;

use common::{Cluster, eventually};
use serde::{Deserialize, Serialize};
use shardcount_catalog::{CatalogError, Settings};

const PEERS: u32 = 15;

/// In place of the request for a peer's log. Its reply makes no sense to the caller.
#[derive(Serialize, Deserialize)]
struct Uncopied;

impl net::Request for Uncopied {
    type Reply = ();
    const NAME: &'static str = "catalog.fetch";
}

/// In place of a candidate's first request, and never answered.
#[derive(Serialize, Deserialize)]
struct Unheard;

impl net::Request for Unheard {
    type Reply = ();
    const NAME: &'static str = "raft.pre_vote";
}

/// A cluster with a cold copy of all peers but the onlooker. Nine voters have the best log in it, and four are behind.
struct Backup {
    cluster: Cluster,
    voters: Vec<u32>,
    onlooker: u32,
    files: Vec<(PathBuf, Vec<u8>)>,
}

impl Backup {
    async fn take() -> Backup {
        let cluster =
            Cluster::start(PEERS, Settings { voter_grace_ms: 600_000, ..Settings::default() }).await;
        let voters = cluster.voters().await;
        let onlooker = (0..PEERS).rfind(|id| !voters.contains(id)).unwrap();
        let mut backup = Backup { cluster, voters, onlooker, files: Vec::new() };
        backup.cluster.kill(backup.voters[9..].to_vec());
        backup.append("before", 1).await;
        backup
            .cluster
            .kill(backup.others().filter(|id| !backup.voters[9..].contains(id)).collect::<Vec<_>>());
        backup.voters[1..9].iter().for_each(|&id| backup.put_log(id, &backup.log_of(backup.voters[0])));
        let directories = backup.others().map(|id| backup.cluster.directory(id).join("catalog"));
        let paths = directories.flat_map(|it| fs::read_dir(it).unwrap()).map(|file| file.unwrap().path());
        backup.files = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
        backup
    }

    fn others(&self) -> impl Iterator<Item = u32> + use<> {
        let onlooker = self.onlooker;
        (0..PEERS).filter(move |&id| id != onlooker)
    }

    fn log_paths(&self, id: u32) -> [PathBuf; 2] {
        ["checkpoint", "log"].map(|name| self.cluster.directory(id).join("catalog").join(name))
    }

    fn log_of(&self, id: u32) -> [Vec<u8>; 2] {
        self.log_paths(id).map(|path| fs::read(path).unwrap())
    }

    fn put_log(&self, id: u32, log: &[Vec<u8>; 2]) {
        self.log_paths(id).iter().zip(log).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }

    /// Only the first voter can win. The four who are behind get no log, so it takes all nine, and that one backs no other.
    fn restore(&mut self) {
        self.others().for_each(|id| fs::remove_dir_all(self.cluster.directory(id).join("catalog")).unwrap());
        for (path, bytes) in &self.files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        // Nobody goes on until the last voter answers.
        let last = self.voters[12];
        self.cluster.launch(self.others().filter(|&id| id != last));
        self.voters[..9].iter().for_each(|&id| self.cluster.peer(id).net.serve(|_, Uncopied| async {}));
        self.cluster.peer(self.voters[0]).net.serve(|_, Unheard| std::future::pending());
        self.cluster.launch([last]);
    }

    async fn append(&self, producer: &str, rows: u64) {
        let (peer, table) = (self.cluster.peer(self.voters[0]), self.cluster.table);
        for sequence in 1..=rows {
            eventually(async || peer.append_as(table, Some((producer.into(), sequence))).await.ok()).await;
        }
    }

    async fn has_alarm(&self) -> bool {
        let leader = self.cluster.peer(self.voters[0]);
        leader.run(|it| async move { Ok(it.survey_lost_snapshot().await) }).await.unwrap().is_some()
    }
}

async fn a_peer_runs_through_a_restore(lost: u64, made: u64) {
    let mut backup = Backup::take().await;
    let onlooker = backup.cluster.peer(backup.onlooker);
    backup.restore();
    backup.append("lost", lost).await;
    assert_eq!(eventually(async || onlooker.count().await.ok()).await.1, 1 + lost);
    assert!(!backup.has_alarm().await);

    backup.cluster.freeze([backup.onlooker]);
    backup.cluster.kill(backup.others());
    backup.restore();
    backup.append("made", made).await;
    backup.cluster.thaw();
    let alarm = async || {
        assert_eq!(onlooker.count().await, Err(CatalogError::NoQuorum));
        let notices = onlooker.run(|it| async move {
            Ok(tokio::time::timeout(std::time::Duration::from_secs(3), it.forked()).await.is_ok())
        });
        (notices.await.unwrap() && backup.has_alarm().await).then_some(())
    };
    eventually(alarm).await;
}

#[tokio::test]
async fn a_view_that_is_behind_the_new_history_is_given_up() {
    a_peer_runs_through_a_restore(3, 20).await;
}

#[tokio::test]
async fn a_view_that_is_ahead_of_the_new_history_is_given_up() {
    a_peer_runs_through_a_restore(20, 3).await;
}

/// Returns a log of the lost history, while the cluster runs with the new one.
async fn restore_twice(lost: u64, made: u64) -> (Backup, [Vec<u8>; 2]) {
    let mut backup = Backup::take().await;
    backup.cluster.kill([backup.onlooker]);
    backup.restore();
    backup.append("lost", lost).await;
    backup.cluster.kill(backup.others());
    let log = backup.log_of(backup.voters[0]);
    backup.restore();
    backup.append("made", made).await;
    assert!(!backup.has_alarm().await);
    (backup, log)
}

#[tokio::test]
async fn a_voter_that_comes_back_with_the_other_history_raises_the_alarm() {
    let (mut backup, lost) = restore_twice(3, 20).await;
    let late = backup.voters[12];
    backup.cluster.kill([late]);
    backup.put_log(late, &lost);
    backup.cluster.launch([late]);
    eventually(async || backup.has_alarm().await.then_some(())).await;
}

#[tokio::test]
async fn after_a_blackout_the_longer_log_of_the_other_history_is_passed_over() {
    let (mut backup, lost) = restore_twice(40, 3).await;
    backup.cluster.kill(backup.others());
    // All nine then know of the commits, however far each had come with writing that down.
    backup.voters[1..9].iter().for_each(|&id| backup.put_log(id, &backup.log_of(backup.voters[0])));
    backup.put_log(backup.voters[12], &lost);
    backup.cluster.launch(backup.others());
    let voter = backup.cluster.peer(backup.voters[0]);
    assert_eq!(eventually(async || voter.count().await.ok()).await.1, 1 + 3);
}

#[tokio::test]
async fn so_is_a_log_of_the_other_history_that_ends_in_the_same_id() {
    let (mut backup, lost) = restore_twice(3, 2).await;
    // A retry takes an entry, and adds no row.
    let (leader, table) = (backup.cluster.peer(backup.voters[0]), backup.cluster.table);
    eventually(async || leader.append_as(table, Some(("made".into(), 2))).await.ok()).await;
    backup.cluster.kill(backup.others());
    backup.voters[1..9].iter().for_each(|&id| backup.put_log(id, &backup.log_of(backup.voters[0])));
    backup.put_log(backup.voters[12], &lost);
    backup.cluster.launch(backup.others());
    let late = backup.cluster.peer(backup.voters[12]);
    assert_eq!(eventually(async || late.count().await.ok()).await.1, 1 + 2);
}
