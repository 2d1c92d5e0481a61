//! What the catalog costs its callers: `cargo bench -p shardcount-catalog [-- load|faults|fleet|cells|larchmont|narrow]`.

#![allow(clippy::disallowed_methods, reason = "a benchmark is not replayed")]

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use common::{Cluster, Peer, eventually};
use futures::future::join_all;
use layout::{StripeId, TableId};
use net::PeerId;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use shardcount_catalog::{Catalog, Command, Settings};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PEERS: u32 = 28;

#[derive(Clone, Default)]
struct Waits(Arc<Mutex<(Vec<Duration>, usize)>>);

impl Waits {
    async fn time<T, E>(self, work: impl Future<Output = Result<T, E>>) {
        let began = Instant::now();
        let failed = work.await.is_err();
        let mut waits = self.0.lock();
        waits.0.push(began.elapsed());
        waits.1 += usize::from(failed);
    }

    fn summary(&self) -> String {
        let (waits, failed) = &mut *self.0.lock();
        waits.sort();
        let at = |share: f64| {
            waits.get(((waits.len().max(1) - 1) as f64 * share) as usize).copied().unwrap_or_default()
        };
        format!(
            "{} ({failed} failed): p50 {:.2?} p99 {:.2?} max {:.2?}",
            waits.len(),
            at(0.5),
            at(0.99),
            at(1.0)
        )
    }
}

fn cpu(of: UsageWho) -> Duration {
    let usage = getrusage(of).unwrap();
    Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
}

async fn load(name: &str, peers: Vec<Peer>, table: TableId, rate: usize) {
    load_with_reads(name, peers, table, rate, 200).await;
}

/// Commits and reads at these rates a second, in an open loop, at the peers that are not voters.
async fn load_with_reads(name: &str, peers: Vec<Peer>, table: TableId, rate: usize, read_rate: usize) {
    static SEQUENCE: AtomicU64 = AtomicU64::new(1);
    let (commits, reads) = (Waits::default(), Waits::default());
    let (mut ticks, mut turns, mut tasks) =
        (interval(Duration::from_millis(1)), peers.iter().cycle(), Vec::new());
    let before = cpu(UsageWho::RUSAGE_SELF);
    for tick in 0..5000 {
        ticks.tick().await;
        for peer in turns.by_ref().take((tick + 1) * rate / 1000 - tick * rate / 1000) {
            // Each comes round again after about as long as a run lasts.
            let sequence = SEQUENCE.fetch_add(1, Relaxed);
            let (peer, producer) =
                (peer.clone(), Some(((sequence % (rate as u64 * 5)).to_string(), sequence)));
            tasks.push(tokio::spawn(
                commits.clone().time(async move { peer.append_as(table, producer).await }),
            ));
        }
        if tick % (1000 / read_rate) == 0 {
            let (peer, reads) = (peers[tick / 5 % peers.len()].clone(), reads.clone());
            let read = |catalog: Catalog| async move {
                reads.time(async { catalog.view_at(catalog.latest().await?, None).await }).await;
                Ok(())
            };
            tasks.push(tokio::spawn(async move { peer.run(read).await.unwrap() }));
        }
    }
    join_all(tasks).await;
    println!("{name}, {rate} commits/s\n  commits {}\n  reads   {}", commits.summary(), reads.summary());
    println!("  CPU of all peers and the load {:.2?}", cpu(UsageWho::RUSAGE_SELF) - before);
}

fn bystanders(cluster: &Cluster) -> Vec<Peer> {
    let voters = cluster.bystander().catalog.voters();
    (0..PEERS).filter(|&id| !voters.contains(&PeerId(id))).map(|id| cluster.peer(id)).collect()
}

async fn rates() {
    let cluster = Cluster::start(PEERS, Settings::default()).await;
    for rate in [0, 2_000, 20_000] {
        let before = cluster.bystander().count().await.unwrap().0;
        load("calm", bystanders(&cluster), cluster.table, rate).await;
        println!("  entries {}", cluster.bystander().count().await.unwrap().0.0 - before.0);
    }
}

async fn faults() {
    let mut cluster = Cluster::start(PEERS, Settings::default()).await;
    for (name, victims, kill) in
        [("leader frozen", 1, false), ("leader killed", 1, true), ("and 3 voters frozen", 4, false)]
    {
        for _ in 0..3 {
            let victims = cluster.voters().await[..victims].to_vec();
            let loaded = tokio::spawn(load(name, bystanders(&cluster), cluster.table, 2_000));
            sleep(Duration::from_secs(1)).await;
            if kill {
                cluster.kill(victims.clone())
            } else {
                cluster.freeze(victims.clone())
            };
            loaded.await.unwrap();
            cluster.thaw();
            cluster.revive(if kill { victims } else { Vec::new() }).await;
            cluster.robust().await;
            // A thawed leader takes a moment to learn that it is one no more.
            sleep(Duration::from_secs(1)).await;
        }
    }
}

/// The state of 9,000 peers and 300,000 stripes, of which only 28 peers run.
async fn fleet() {
    let mut cluster = Cluster::start(PEERS, Settings { stripe_rows: 1, ..Settings::default() }).await;
    let began = Instant::now();
    let (peer, table) = (cluster.bystander(), cluster.table);
    let join = |id| Command::Join {
        peer: PeerId(id),
        address: "127.0.0.1:1".into(),
        domain: format!("m{}", id / 36),
        cell: None,
        program: None,
        zone: None,
    };
    join_all((PEERS..9000).map(|id| peer.propose(join(id)))).await;
    eventually(async || (peer.catalog.view().peers().len() == 9000).then_some(())).await;
    println!("9,000 peers placed in {} cells in {:.2?}", peer.catalog.view().cells().len(), began.elapsed());

    // The peers that do not run would be taken for feeders.
    let absent: Vec<_> = peer.catalog.view().peers().map(|peer| peer.id).filter(|id| id.0 >= PEERS).collect();
    join_all(absent.into_iter().map(|id| peer.propose(Command::SetUp { peer: id, up: false }))).await;
    for rate in [2_000, 20_000, 20_000, 20_000] {
        load("fleet", bystanders(&cluster), table, rate).await;
    }
    let (voter, began) = (cluster.voters().await[12], Instant::now());
    cluster.kill([voter]);
    cluster.revive([voter]).await;
    let bytes = std::fs::metadata(cluster.directory(voter).join("catalog/checkpoint")).unwrap().len();
    println!("a voter came back in {:.2?}, with a checkpoint of {} MB", began.elapsed(), bytes / 1_000_000);
}

/// As many cells as 9,000 peers make, each of 14 that run. So the voters hear from as many as they would then.
async fn cells(rates: &[usize], read_rate: usize) {
    const RUNNING: u32 = 64 * 14;
    let cluster = Cluster::start(RUNNING, Settings { cell_size: 14, ..Settings::default() }).await;
    let voters = cluster.voters().await;
    let spent =
        async |id| cluster.peer(id).run(|_| async { Ok(cpu(UsageWho::RUSAGE_THREAD)) }).await.unwrap();
    // One peer of each cell sends, or this machine would run out of cores long before the catalog did.
    let view = cluster.peer(0).catalog.view();
    let senders = view.cells().filter_map(|cell| {
        let is_plain = |peer: &PeerId| !voters.contains(&peer.0) && !view.feeders(cell).contains(peer);
        view.peers_of(cell).map(|peer| peer.id).find(is_plain)
    });
    let peers: Vec<_> = senders.map(|peer| cluster.peer(peer.0)).collect();
    for &rate in rates {
        let before = join_all(voters.iter().map(|&id| spent(id))).await;
        load_with_reads("64 cells", peers.clone(), cluster.table, rate, read_rate).await;
        let after = join_all(voters.iter().map(|&id| spent(id))).await;
        let mut times: Vec<_> = after.into_iter().zip(before).map(|(after, before)| after - before).collect();
        times.sort();
        println!("  CPU of the busiest voter {:.2?}, of the median one {:.2?}", times[12], times[6]);
    }
}

/// A bulk load of 9,000 open appends, of which each fills a stripe, where a follower takes in the log at so many bytes a second.
async fn narrow(bytes_a_second: u32) {
    const RUNNING: u32 = 4 * 14;
    const SECOND: i64 = 1_000_000;
    let cluster = Cluster::start(RUNNING, Settings { cell_size: 14, ..Settings::default() }).await;
    let (voters, table) = (cluster.voters().await, cluster.table);
    let [acknowledged, failed, reported, logged] = [(); 4].map(|()| &*Box::leak(Box::<AtomicU64>::default()));
    for id in 0..RUNNING {
        cluster.peer(id).net.on_frame(move |frame| {
            if frame.name == "raft.append" && !frame.is_reply {
                logged.fetch_add(frame.payload.len() as u64, Relaxed);
                std::thread::sleep(Duration::from_secs(frame.payload.len() as u64) / bytes_a_second);
            }
        });
    }
    let (mut clients, writers) = (JoinSet::new(), (0..RUNNING).filter(|id| !voters.contains(id)));
    for (client, peer) in (0..9000_u32).zip(writers.cycle().map(|id| cluster.peer(id))) {
        clients.spawn(async move {
            let mut reports = JoinSet::new();
            for sequence in 1.. {
                let draw = |run: i64| (xxh3_64_with_seed(&run.to_le_bytes(), u64::from(client)) % 500) as i64;
                let edge = |run| (1_800_000_000 + draw(-1) * 1000 + run * 600 + draw(run)) * SECOND;
                let times = Vec::from_iter((0..32).map(|run| edge(run) + 30 * SECOND..edge(run + 1)));
                let producer = Some((client.to_string(), sequence));
                while peer.append_at(table, producer.clone(), times.clone()).await.is_err() {
                    failed.fetch_add(1, Relaxed);
                }
                acknowledged.fetch_add(1, Relaxed);
                // A writer gets ahead of its reports by two stripes at most.
                while reports.len() > 14 {
                    reports.join_next().await;
                }
                let (stripe, group) = (StripeId(sequence << 20 | u64::from(client)), layout::GroupId(1));
                for member in (client..).take(14).map(PeerId) {
                    let (peer, report) =
                        (peer.clone(), Command::Holds { stripe, group, peer: member, moves: 0 });
                    reports.spawn(async move {
                        while peer.propose(report.clone()).await.is_err() {
                            sleep(Duration::from_millis(250)).await;
                        }
                        reported.fetch_add(1, Relaxed);
                    });
                }
            }
        });
    }
    println!("{bytes_a_second} bytes a second to each follower; in each second:");
    for _ in 0..6 {
        sleep(Duration::from_secs(5)).await;
        let [acknowledged, failed, reported, logged] =
            [acknowledged, failed, reported, logged].map(|count| count.swap(0, Relaxed) / 5);
        println!("  {acknowledged} commits, {failed} in doubt, {reported} reports, {} bytes", logged / 12);
    }
    clients.shutdown().await;
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let chosen: Vec<String> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    let wanted = |name: &str| chosen.is_empty() || chosen.iter().any(|it| it == name);
    if wanted("load") {
        rates().await;
    }
    if wanted("faults") {
        faults().await;
    }
    if wanted("cells") {
        cells(&[2_000, 2_000, 10_000, 20_000, 30_000, 40_000, 60_000], 200).await;
    }
    if wanted("larchmont") {
        cells(&[3_600; 4], 6).await;
    }
    if wanted("narrow") {
        for bytes_a_second in [3_000_000, 1_000_000, 300_000] {
            narrow(bytes_a_second).await;
        }
    }
    if wanted("fleet") {
        fleet().await;
    }
}
