//! Catalogs on real sockets and disks, each on a thread of its own that a test can freeze or end.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use host::Host;
use layout::{AppendId, Schema, Snapshot, Summary, TableId, Type};
use net::{Net, PeerId};
use shardcount_catalog::{Catalog, CatalogError, Command, Commit, Config, Outcome, Refusal, Settings};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Only a broken catalog takes this long.
const PATIENCE: Duration = Duration::from_secs(60);
pub const SEEDS: u32 = 14;

#[derive(Clone)]
pub struct Peer {
    pub catalog: Catalog,
    pub net: Net,
    runtime: Handle,
}

impl Peer {
    /// Runs on the peer's own thread, as its clients' requests would. If the peer dies, the result is in doubt.
    pub async fn run<T: Send + 'static, F>(&self, work: impl FnOnce(Catalog) -> F) -> Result<T, CatalogError>
    where
        F: Future<Output = Result<T, CatalogError>> + Send + 'static,
    {
        match self.runtime.spawn(work(self.catalog.clone())).await {
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            result => result.unwrap_or(Err(CatalogError::NoQuorum)),
        }
    }

    pub async fn propose(&self, command: Command) -> Result<(Snapshot, Outcome), CatalogError> {
        self.run(|catalog| async move { catalog.propose(command).await }).await
    }

    /// Commits one row, to the first group of its cell.
    pub async fn append_as(
        &self,
        table: TableId,
        producer: Option<(String, u64)>,
    ) -> Result<Snapshot, CatalogError> {
        self.append_at(table, producer, Vec::new()).await
    }

    /// The same, with [`Commit::times`].
    pub async fn append_at(
        &self,
        table: TableId,
        producer: Option<(String, u64)>,
        times: Vec<std::ops::Range<i64>>,
    ) -> Result<Snapshot, CatalogError> {
        static APPENDS: AtomicU64 = AtomicU64::new(1);
        let view = self.catalog.view();
        let group = view.groups().next().ok_or(CatalogError::Overloaded)?.id;
        let summary = Summary { rows: 1, weight: 1, time: None, untimed: true, hourly: true };
        let append = AppendId(APPENDS.fetch_add(1, Relaxed));
        let commit = Commit {
            table,
            group,
            append,
            born: view.snapshot(),
            summary,
            lookup_bytes: 0,
            outlasts: false,
            times,
            no_rows_in: 0..0,
            producer,
            author: shardcount_catalog::Author::Peer,
            digest: 0,
            request: Some(Default::default()),
        };
        match self.propose(Command::Commit(commit)).await? {
            (_, Outcome::Committed { snapshot, .. } | Outcome::CommittedBefore { snapshot, .. }) => {
                Ok(snapshot)
            }
            (_, other) => panic!("a commit gave {other:?}"),
        }
    }

    /// The latest snapshot, and the rows that this peer's cell has by then at least.
    pub async fn count(&self) -> Result<(Snapshot, u64), CatalogError> {
        self.run(|catalog| async move {
            let snapshot = catalog.latest().await?;
            let view = catalog.view_at(snapshot, None).await?;
            Ok((snapshot, view.all_stripes().map(|stripe| stripe.summary.rows).sum()))
        })
        .await
    }
}

struct Process {
    peer: Peer,
    stop: oneshot::Sender<()>,
    thread: std::thread::JoinHandle<()>,
    thaw: Option<mpsc::Sender<()>>,
}

pub struct Cluster {
    home: tempfile::TempDir,
    /// Loopback addresses of its own, so that a peer can come back at the same port.
    subnet: u32,
    /// For the peers that are launched from now on.
    pub settings: Settings,
    running: BTreeMap<u32, Process>,
    pub table: TableId,
}

impl Cluster {
    pub async fn start(peers: u32, settings: Settings) -> Cluster {
        static CLUSTERS: AtomicU32 = AtomicU32::new(1);
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_thread_names(true).try_init();
        let mut cluster = Cluster {
            home: tempfile::tempdir().unwrap(),
            subnet: CLUSTERS.fetch_add(1, Relaxed),
            settings: Settings { expected_peers: peers, ..settings },
            running: BTreeMap::new(),
            table: TableId(0),
        };
        cluster.revive(0..peers).await;
        let columns = ["a", "b"].map(|name| (name.to_owned(), Type::Int, true));
        let schema = Box::new(Schema::new(columns.to_vec(), None, Vec::new()).unwrap());
        let (peer, command) = (cluster.peer(0), Command::CreateTable { name: "t".into(), schema });
        // On a busy machine elections may outlast a proposal, which is then in doubt.
        let attempts = AtomicU32::new(0);
        let decided = async || {
            attempts.fetch_add(1, Relaxed);
            Some(peer.propose(command.clone()).await).filter(|it| *it != Err(CatalogError::NoQuorum))
        };
        let (snapshot, outcome) = eventually(decided).await.unwrap();
        let made_before = attempts.into_inner() > 1 && outcome == Outcome::Refused(Refusal::TableExists);
        assert!(made_before || matches!(outcome, Outcome::Table(_)), "{outcome:?}");
        let view = async || peer.run(|it| async move { it.view_at(snapshot, None).await }).await.ok();
        cluster.table = eventually(view).await.table("t").unwrap().id;
        cluster.robust().await;
        cluster
    }

    fn address(&self, id: u32) -> String {
        format!("127.{}.{}.{}:{}", self.subnet, id / 200, 1 + id % 200, 10_000 + std::process::id() % 20_000)
    }

    pub fn directory(&self, id: u32) -> PathBuf {
        self.home.path().join(id.to_string())
    }

    pub fn peer(&self, id: u32) -> Peer {
        self.running[&id].peer.clone()
    }

    /// The last peer that runs, which is no voter at first.
    pub fn bystander(&self) -> Peer {
        self.running.values().rfind(|process| process.thaw.is_none()).unwrap().peer.clone()
    }

    /// Starts peers, and does not wait for them to find the cluster.
    pub fn launch(&mut self, ids: impl IntoIterator<Item = u32>) {
        for id in ids {
            let seeds = (0..SEEDS).map(|seed| (PeerId(seed), self.address(seed))).collect();
            let config = Config {
                last_term_of_copy: None,
                vote_turn: Duration::ZERO,
                domain: format!("rack{id}"),
                cell: None,
                zone: None,
                seeds,
                founding: shardcount_catalog::Founding::AtOnce,
                settings: self.settings,
            };
            let listen =
                net::Config { id: PeerId(id), listen: self.address(id), advertise: None, credentials: None };
            let host = Host::real(self.directory(id));
            let ((started, peer), (stop, stopped)) = (mpsc::channel(), oneshot::channel());
            let thread = std::thread::Builder::new().name(format!("p{id}")).spawn(move || {
                Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
                    let net = Net::start(listen, host.clone()).await.unwrap();
                    let catalog = Catalog::start(config, host, net.clone()).await.unwrap();
                    started.send(Peer { catalog, net, runtime: Handle::current() }).unwrap();
                    let _ = stopped.await;
                });
            });
            self.running.insert(
                id,
                Process { peer: peer.recv().unwrap(), stop, thread: thread.unwrap(), thaw: None },
            );
        }
    }

    /// Starts peers, and waits until each answers.
    pub async fn revive(&mut self, ids: impl IntoIterator<Item = u32> + Clone) {
        self.launch(ids.clone());
        for id in ids {
            eventually(async || self.peer(id).count().await.ok()).await;
        }
    }

    pub fn kill(&mut self, ids: impl IntoIterator<Item = u32>) {
        let dying: Vec<_> = ids.into_iter().map(|id| self.running.remove(&id).unwrap()).collect();
        let threads: Vec<_> =
            dying.into_iter().map(|process| (process.stop.send(()), process.thread).1).collect();
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    }

    pub fn freeze(&mut self, ids: impl IntoIterator<Item = u32>) {
        for id in ids {
            let (process, (thaw, thawed)) = (self.running.get_mut(&id).unwrap(), mpsc::channel::<()>());
            let frozen = Arc::new(std::sync::Barrier::new(2));
            let inside = frozen.clone();
            process.peer.runtime.spawn(async move { (inside.wait(), thawed.recv()) });
            frozen.wait();
            process.thaw = Some(thaw);
        }
    }

    pub fn thaw(&mut self) {
        self.running.values_mut().for_each(|process| process.thaw = None);
    }

    /// The voters, with the leader first.
    pub async fn voters(&self) -> Vec<u32> {
        let peer = self.peer(self.bystander().catalog.voters()[0].0);
        let leader = eventually(async || peer.catalog.leader()).await;
        let mut voters = peer.catalog.voters();
        voters.sort_by_key(|&voter| voter != leader);
        voters.into_iter().map(|voter| voter.0).collect()
    }

    pub async fn robust(&self) {
        let robust = async || self.bystander().run(|catalog| async move { Ok(catalog.robust().await) }).await;
        eventually(async || (robust().await == Ok(true)).then_some(())).await;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(self.running.keys().copied().collect::<Vec<_>>());
    }
}

pub async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(done) => return done,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, attempts).await.expect("it never happened")
}
