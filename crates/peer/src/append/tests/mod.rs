//! Appends on whole peers in one process, whose disks can be made to hang or fail.

mod post;
mod receipts;
mod retries;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use catalog::{Command, Group};
use futures::future::join_all;
use host::{Disk, File, Host, LocalDisk, LocalMachine, Tcp};
use layout::{Schema, Slot, Table, Type};
use net::{PeerId, Request};
use parking_lot::{Condvar, Mutex};
use tempfile::TempDir;

use super::Ack;
use super::deliver::Put;
use crate::{Config, Error, Peer, Settings};

#[derive(Clone, Copy, Default, PartialEq)]
enum Syncs {
    #[default]
    Work,
    Hang,
    Fail,
    /// They work, but the first record of a segment cannot be read.
    BadSector,
}

type Switch = Arc<(Mutex<Syncs>, Condvar)>;

/// Troubles only the log of pieces, so that the catalog carries on.
struct Moody<T>(T, Switch);

impl Moody<LocalDisk> {
    fn wrap(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        if name.starts_with("log/") { Arc::new(Moody(file, self.1.clone())) } else { file }
    }
}

impl Disk for Moody<LocalDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.0.open(name)?))
    }
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.0.create(name)?))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.0.list(dir)
    }
    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.0.sync_dir(dir)
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for Moody<Arc<dyn File>> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if (offset..offset + buffer.len() as u64).contains(&100) && *self.1.0.lock() == Syncs::BadSector {
            return Err(io::Error::other("planted"));
        }
        self.0.read_at(buffer, offset)
    }
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }
    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }
    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }
    fn sync(&self) -> io::Result<()> {
        let mut syncs = self.1.0.lock();
        self.1.1.wait_while(&mut syncs, |syncs| *syncs == Syncs::Hang);
        if *syncs == Syncs::Fail { Err(io::Error::other("planted")) } else { Ok(()) }
    }
}

/// Of peers on free loopback ports, who are all seeds.
pub(crate) fn configs(count: u32, settings: Settings) -> Vec<Config> {
    // The ports are free for a moment, so clusters that start together must not share an address.
    static CLUSTERS: AtomicU8 = AtomicU8::new(1);
    let address = (Ipv4Addr::new(127, 0, 9, CLUSTERS.fetch_add(1, Relaxed)), 0);
    let ports: Vec<_> = (0..count).map(|_| TcpListener::bind(address).unwrap()).collect();
    let seeds: Vec<_> =
        (0..).map(PeerId).zip(ports.into_iter().map(|port| port.local_addr().unwrap().to_string())).collect();
    let config = |(id, listen): (PeerId, String)| Config {
        id,
        listen,
        advertise: None,
        seeds: seeds.clone(),
        founding: crate::Founding::AtOnce,
        domain: id.to_string(),
        zone: None,
        credentials: None,
        cluster: 1,
        root_token: crate::fingerprint("root"),
        root_verifier: crate::scram::verifier("root"),
        settings,
    };
    seeds.iter().cloned().map(config).collect()
}

/// Has the catalog decide an administrator's command, and waits until the peer's view has it.
pub(crate) async fn order_at(peer: &Peer, command: Command) {
    let asked = peer.authorize("root").await.unwrap().asked_at(peer.0.catalog.view().snapshot());
    let (snapshot, _) = peer.change(asked, command).await.unwrap();
    peer.0.catalog.view_at(snapshot, None).await.unwrap();
}

pub(crate) struct Cluster {
    pub peers: Vec<Peer>,
    switches: Vec<Switch>,
    table: Arc<Table>,
    dir: TempDir,
}

impl Cluster {
    pub async fn start(count: u32) -> Self {
        Self::with_settings(count, Settings::default()).await
    }

    pub async fn with_settings(count: u32, settings: Settings) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (mut peers, mut switches) = (Vec::new(), Vec::new());
        for config in configs(count, settings) {
            let switch = Switch::default();
            let disk = Moody(LocalDisk::new(dir.path().join(config.id.to_string())), switch.clone());
            let host = Host::new(Arc::new(disk), Arc::new(Tcp), Arc::new(LocalMachine::default()));
            peers.push(Peer::start(config, host).await.unwrap());
            switches.push(switch);
        }
        join_all(peers.iter().map(|peer| peer.0.catalog.placed())).await;
        let columns = ["a", "b", "c", "d"].map(|name| (name.to_owned(), Type::BigInt, false));
        let schema = Box::new(Schema::new(columns.into(), None, Vec::new()).unwrap());
        order_at(&peers[0], Command::CreateTable { name: "t".into(), schema }).await;
        let table = peers[0].table("t").await.unwrap();
        Self { peers, switches, table, dir }
    }

    fn set(&self, peer: PeerId, syncs: Syncs) {
        let (state, changed) = &*self.switches[peer.0 as usize];
        *state.lock() = syncs;
        changed.notify_all();
    }

    pub async fn append(&self, at: usize, sequence: u64, rows: i64) -> Result<Ack, Error> {
        self.append_as("switch".into(), at, sequence, rows).await
    }

    async fn append_as(&self, name: String, at: usize, sequence: u64, rows: i64) -> Result<Ack, Error> {
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows));
        let batch = RecordBatch::try_new(self.table.schema.arrow().clone(), vec![column; 4]).unwrap();
        self.peers[at].append(&self.table, batch, Some((name, sequence))).await
    }

    pub fn delete_log(&self, peer: PeerId) {
        std::fs::remove_dir_all(self.dir.path().join(peer.to_string()).join("log")).unwrap();
    }

    /// A small cluster has only one.
    pub async fn home(&self) -> Group {
        self.peers[0].fresh_view().await.unwrap().homes().next().unwrap().clone()
    }

    async fn committed_rows(&self) -> u64 {
        self.peers[0].fresh_view().await.unwrap().all_stripes().map(|stripe| stripe.summary.rows).sum()
    }
}

impl Drop for Cluster {
    /// The runtime would wait for ever for a hanging sync.
    fn drop(&mut self) {
        (0..self.peers.len() as u32).for_each(|peer| self.set(PeerId(peer), Syncs::Work));
    }
}

#[tokio::test]
async fn a_hanging_disk_is_passed_by_and_no_retry_gives_anyone_a_second_slot() {
    let cluster = Cluster::start(28).await;
    let given = Arc::new(Mutex::new(BTreeMap::<PeerId, BTreeSet<Slot>>::new()));
    for peer in &cluster.peers {
        let (given, me) = (given.clone(), peer.net().me());
        peer.net().on_frame(move |frame| {
            if frame.name == Put::NAME && !frame.is_reply {
                let Put(pieces) = postcard::from_bytes(frame.payload).unwrap();
                let slots = pieces.iter().map(|piece| piece.staged.piece.slot().unwrap());
                given.lock().entry(me).or_default().extend(slots);
            }
        });
    }
    let hanging = cluster.home().await.members[5];
    cluster.set(hanging, Syncs::Hang);

    let acks = join_all((0..28).map(|at| cluster.append(at, 1, 30))).await;
    assert!(acks[0].is_ok() && acks.iter().all(|ack| *ack == acks[0]), "{acks:?}");
    assert_eq!(cluster.committed_rows().await, 30);
    let view = cluster.peers[0].0.catalog.view();
    assert!(view.all_stripes().all(|stripe| !view.group(stripe.group).unwrap().members.contains(&hanging)));
    assert!(given.lock().len() >= 15 && given.lock().values().all(|slots| slots.len() == 1), "{given:?}");
}

#[tokio::test]
async fn thirteen_syncs_are_no_acknowledgement_but_an_earlier_one_is_still_recalled() {
    let cluster = Cluster::start(14).await;
    assert_eq!(cluster.append(0, 1, 0).await.unwrap().rows, 0);
    let first = cluster.append(0, 2, 30).await.unwrap();

    cluster.set(PeerId(9), Syncs::Fail);
    let outcomes = tokio::join!(cluster.append(1, 3, 7), cluster.append(2, 2, 30), cluster.append(3, 1, 5));
    assert_eq!(outcomes, (Err(Error::TooFewPeers), Ok(first), Err(Error::StaleSequence { latest: 2 })));

    cluster.set(PeerId(9), Syncs::Work);
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(cluster.committed_rows().await, 30);
    assert_eq!(cluster.append(1, 3, 7).await.unwrap().rows, 7);
    assert_eq!(cluster.committed_rows().await, 37);
}

#[tokio::test]
async fn concurrent_appends_share_messages_and_each_is_committed_once_past_a_failing_disk() {
    let cluster = Cluster::start(16).await;
    let bundles = Arc::new(Mutex::new(Vec::new()));
    for peer in &cluster.peers {
        let bundles = bundles.clone();
        peer.net().on_frame(move |frame| {
            if frame.name == Put::NAME && !frame.is_reply {
                bundles.lock().push(postcard::from_bytes::<Put>(frame.payload).unwrap().0.len());
            }
        });
    }
    cluster.set(cluster.home().await.members[5], Syncs::Fail);

    // Every producer sends to two peers at once, so bundles mix appends that count with ones that do not.
    let cluster = &Arc::new(cluster);
    let twice = |number: i64| async move {
        // A task each, as in a peer. One task would have to yield after a few appends, and so cut every bundle short.
        let send = async |at| {
            let (cluster, name) = (cluster.clone(), format!("switch {number}"));
            tokio::spawn(async move { cluster.append_as(name, at, 1, number).await }).await.unwrap()
        };
        let (one, other) = tokio::join!(send(0), send(1));
        assert_eq!((one.as_ref().unwrap().rows, &one), (number as u64, &other));
    };
    join_all((1..=40).map(twice)).await;
    assert_eq!(cluster.committed_rows().await, (1..=40).sum::<u64>());
    assert!(bundles.lock().iter().any(|&pieces| pieces > 10), "{bundles:?}");
}
