//! Appends on whole peers in one process, whose disks can be made to hang or fail.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use catalog::Command;
use futures::future::join_all;
use host::{Disk, File, Host, LocalDisk, LocalMachine, Tcp};
use layout::{Schema, Slot, Table, Type};
use net::{PeerId, Request};
use parking_lot::{Condvar, Mutex};
use tempfile::TempDir;

use super::piece::Put;
use super::post::{Deliver, Mail};
use super::{Ack, choice};
use crate::{Config, Error, Peer, Settings};

#[derive(Clone, Copy, Default, PartialEq)]
enum Syncs {
    #[default]
    Work,
    Hang,
    Fail,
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

struct Cluster {
    peers: Vec<Peer>,
    switches: Vec<Switch>,
    table: Arc<Table>,
    _dir: TempDir,
}

impl Cluster {
    async fn start(count: u32) -> Self {
        Self::with(count, Settings::default()).await
    }

    async fn with(count: u32, settings: Settings) -> Self {
        let dir = tempfile::tempdir().unwrap();
        // The ports are free for a moment, so clusters that start together must not share an address.
        static CLUSTERS: AtomicU8 = AtomicU8::new(1);
        let address = (Ipv4Addr::new(127, 0, 9, CLUSTERS.fetch_add(1, Relaxed)), 0);
        let ports: Vec<_> = (0..count).map(|_| TcpListener::bind(address).unwrap()).collect();
        let seeds: Vec<_> = (0..)
            .map(PeerId)
            .zip(ports.into_iter().map(|port| port.local_addr().unwrap().to_string()))
            .collect();
        let (mut peers, mut switches) = (Vec::new(), Vec::new());
        for (id, listen) in seeds.clone() {
            let switch = Switch::default();
            let disk = Moody(LocalDisk::new(dir.path().join(id.to_string())), switch.clone());
            let host = Host::new(Arc::new(disk), Arc::new(Tcp), Arc::new(LocalMachine::default()));
            let config = Config {
                id,
                listen,
                advertise: None,
                seeds: seeds.clone(),
                domain: id.to_string(),
                credentials: None,
                cluster: 1,
                root_token: crate::fingerprint("root"),
                settings,
            };
            peers.push(Peer::start(config, host).await.unwrap());
            switches.push(switch);
        }
        join_all(peers.iter().map(|peer| peer.0.catalog.placed())).await;
        let columns = ["a", "b", "c", "d"].map(|name| (name.to_owned(), Type::BigInt, false));
        let schema = Box::new(Schema::new(columns.into(), None, Vec::new()).unwrap());
        peers[0].0.catalog.propose(Command::CreateTable { name: "t".into(), schema }).await.unwrap();
        let table = peers[0].table("t").await.unwrap();
        Self { peers, switches, table, _dir: dir }
    }

    fn set(&self, peer: PeerId, syncs: Syncs) {
        let (state, changed) = &*self.switches[peer.0 as usize];
        *state.lock() = syncs;
        changed.notify_all();
    }

    async fn append(&self, at: usize, sequence: u64, rows: i64) -> Result<Ack, Error> {
        self.append_as("switch".into(), at, sequence, rows).await
    }

    async fn append_as(&self, name: String, at: usize, sequence: u64, rows: i64) -> Result<Ack, Error> {
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows));
        let batch = RecordBatch::try_new(self.table.schema.arrow().clone(), vec![column; 4]).unwrap();
        self.peers[at].append(&self.table, batch, Some((name, sequence))).await
    }

    /// A member of the group that this sequence is meant for.
    fn member_for(&self, sequence: u64) -> PeerId {
        let lot = choice::lot(&self.peers[0].0.host, &Some(("switch".into(), sequence)));
        choice::home(&self.peers[0].0.catalog.view(), lot).unwrap().members[5]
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
                let slots = pieces.iter().map(|staged| staged.piece.open().unwrap().slot);
                given.lock().entry(me).or_default().extend(slots);
            }
        });
    }
    let hanging = cluster.member_for(1);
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
async fn appends_on_a_beat_share_messages_and_each_is_committed_once_past_a_failing_disk() {
    let cluster = Cluster::start(16).await;
    let bundles = Arc::new(Mutex::new(Vec::new()));
    for peer in &cluster.peers {
        let bundles = bundles.clone();
        peer.net().on_frame(move |frame| {
            if frame.name == Put::NAME && !frame.is_reply {
                bundles.lock().push(postcard::from_bytes::<Put>(frame.payload).unwrap().0.len());
            }
        });
        peer.0.writer.beat.lock().length();
        peer.0.writer.beat.lock().note(1_000_000);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.set(cluster.member_for(1), Syncs::Fail);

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

#[tokio::test]
async fn a_postman_cannot_read_what_it_carries_and_is_not_needed() {
    let catalog = catalog::Settings { cell_size: 16, expected_peers: 32, ..Default::default() };
    let cluster = Cluster::with(32, Settings { catalog, large_peers: 0, ..Settings::default() }).await;
    let view = cluster.peers[0].0.catalog.view();
    let feeders = view.feeders(view.cell());
    let postman = *feeders.last().unwrap();
    let writer = view.peers_of(view.cell()).find(|peer| !feeders.contains(&peer.id)).unwrap().id.0 as usize;
    let [pieces, mail] = [(); 2].map(|()| Arc::new(Mutex::new(Vec::<Vec<u8>>::new())));
    let delivered = Arc::new(Mutex::new(0));
    for peer in &cluster.peers {
        let (pieces, mail, delivered) = (pieces.clone(), mail.clone(), delivered.clone());
        peer.net().on_frame(move |frame| match (frame.name, frame.is_reply) {
            (Put::NAME, false) => {
                let Put(staged) = postcard::from_bytes(frame.payload).unwrap();
                pieces.lock().extend(staged.iter().map(|staged| postcard::to_stdvec(&staged.piece).unwrap()));
            }
            (Mail::NAME, false) => mail.lock().push(frame.payload.to_vec()),
            (Deliver::NAME, true) => {
                let synced: Vec<bool> = postcard::from_bytes(frame.payload).unwrap();
                *delivered.lock() += synced.into_iter().filter(|&synced| synced).count();
            }
            _ => {}
        });
    }
    // The rows are the same each time, and so are their pieces. The first go directly, while the keys are fetched.
    for sequence in 1..=10 {
        cluster.append(writer, sequence, 30).await.unwrap();
    }
    assert!(pieces.lock().len() >= 13 && *delivered.lock() >= 13, "{delivered:?}");
    let shows = |mail: &Vec<u8>| {
        pieces.lock().iter().any(|piece| mail.windows(piece.len()).any(|part| part == piece))
    };
    assert!(!mail.lock().iter().any(shows));

    // A member that cannot sync is not reported as synced, and a dead postman is done without.
    let failing = cluster.member_for(11);
    cluster.set(failing, Syncs::Fail);
    let Ack { snapshot, .. } = cluster.append(writer, 11, 30).await.unwrap();
    let view = cluster.peers[0].fresh_view().await.unwrap();
    let stripe = view.all_stripes().find(|stripe| stripe.unchanged_since(snapshot) == snapshot).unwrap();
    assert!(!view.group(stripe.group).unwrap().members.contains(&failing));
    cluster.set(failing, Syncs::Work);
    cluster.peers[postman.0 as usize].net().shutdown();
    cluster.append(writer, 12, 30).await.unwrap();
    let view = cluster.peers[writer].fresh_view().await.unwrap();
    assert_eq!(view.all_stripes().map(|stripe| stripe.summary.rows).sum::<u64>(), 12 * 30);
}
