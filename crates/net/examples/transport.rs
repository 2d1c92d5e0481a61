//! Measures the transport between real processes: `cargo run --release --example transport -- PEERS`.
//! Under `taskset -c 0` it shows what a crowded machine does to the detection of stalls.

#![allow(clippy::disallowed_methods, reason = "a benchmark")]

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use nix::sys::signal::{Signal, kill};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use shardcount_net::identity::{Authority, Credentials};
use shardcount_net::{Config, Health, Net, PeerId, Request};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Serialize, Deserialize)]
struct Work {
    payload: Bytes,
    spin: Duration,
}

impl Request for Work {
    type Reply = ();
    const NAME: &'static str = "work";
}

async fn start(id: PeerId, credentials: Credentials) -> Net {
    let host = Host::real("unused");
    let config = Config { id, listen: "127.0.0.1:0".into(), advertise: None, credentials: Some(credentials) };
    let net = Net::start(config, host.clone()).await.unwrap();
    net.serve(move |_, Work { spin, .. }| {
        let (host, end) = (host.clone(), Instant::now() + spin);
        async move {
            if !spin.is_zero() {
                host.compute(host::Priority::Normal, move || while Instant::now() < end {}).await;
            }
        }
    });
    net
}

fn spawn(authority: &Authority, id: PeerId) -> (Child, String) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let orders = postcard::to_stdvec(&(id, authority.issue(id).unwrap())).unwrap();
    child.stdin.take().unwrap().write_all(&orders).unwrap();
    let address = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (child, address)
}

async fn timed(net: &Net, peer: PeerId, bytes: usize) -> Duration {
    let (work, start) = (Work { payload: vec![7; bytes].into(), spin: Duration::ZERO }, Instant::now());
    net.call(peer, work).await.unwrap();
    start.elapsed()
}

async fn report(what: &str, count: usize, mut sample: impl AsyncFnMut(usize) -> Duration) {
    let (mut times, start) = (Vec::new(), Instant::now());
    for round in 0..count {
        times.push(sample(round).await);
    }
    times.sort();
    let (median, p99, rate) =
        (times[count / 2], times[count * 99 / 100], count as f64 / start.elapsed().as_secs_f64());
    println!("{what}: median {median:.0?}, p99 {p99:.0?}, {rate:.0} a second");
}

fn private_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:")?.trim_end_matches("kB").trim().parse().ok())
        .unwrap_or(0)
}

async fn speed(net: &Net, peers: &[PeerId]) {
    let before = private_kib();
    report("first call", peers.len(), async |i| timed(net, peers[i], 500).await).await;
    println!("KiB for each connection: {}", (private_kib() - before) / peers.len() as u64);
    let one = peers[0];
    report("500 bytes", 20_000, async |_| timed(net, one, 500).await).await;
    let all = async |to: &[PeerId]| {
        join_all(to.iter().map(|&peer| timed(net, peer, 500))).await.into_iter().max().unwrap()
    };
    report("500 bytes to every peer", 500, async |_| all(peers).await).await;
    report("100 calls at once to one peer", 1000, async |_| all(&[one; 100]).await).await;
    report("1 MB", 1000, async |_| timed(net, one, 1_000_000).await).await;
    tokio::select! {
        () = report("500 bytes behind 4 MB calls", 2000, async |_| timed(net, one, 500).await) => {}
        _ = async { loop { timed(net, one, 4_000_000).await; } } => {}
    }
}

/// The processor's time for a call at both ends, when calls are rare enough to find its caches cold.
async fn cost(net: &Net, peers: &[PeerId], children: &[Child]) {
    let used = || {
        let pids = children.iter().map(Child::id).chain([std::process::id()]);
        let time = |pid| clock_getcpuclockid(Pid::from_raw(pid as i32)).and_then(ClockId::now).unwrap();
        pids.map(|pid| Duration::from(time(pid))).sum::<Duration>()
    };
    let round = async || join_all(peers.iter().map(|&peer| timed(net, peer, 400))).await;
    round().await;
    for (pause, rounds) in [(Duration::from_millis(180), 30), (Duration::from_millis(2500), 3)] {
        let before = used();
        for _ in 0..rounds {
            tokio::join!(round(), sleep(pause));
        }
        println!(
            "a call to each every {pause:?}: {:.0?} a call",
            (used() - before) / rounds / peers.len() as u32
        );
    }
}

async fn stalls(net: &Net, peers: &[PeerId], children: &[Child]) {
    report("noticing a freeze", 50, async |round| {
        let (peer, pid) = (peers[round % 4], Pid::from_raw(children[round % 4].id() as i32));
        timed(net, peer, 0).await;
        kill(pid, Signal::SIGSTOP).unwrap();
        let start = Instant::now();
        net.stalled(peer).await;
        let took = start.elapsed();
        kill(pid, Signal::SIGCONT).unwrap();
        while net.health(peer) != Health::Up {
            sleep(Duration::from_millis(1)).await;
        }
        took
    })
    .await;

    let (before, rounds) = (net.traffic().stalls, 20);
    for _ in 0..rounds {
        join_all(peers.iter().map(async |&peer| {
            let watch = async {
                net.stalled(peer).await;
                std::future::pending().await
            };
            let work = Work { payload: Bytes::new(), spin: Duration::from_millis(300) };
            tokio::select! { _ = net.call(peer, work) => {}, () = watch => {} }
        }))
        .await;
    }
    let (alarms, calls) = (net.traffic().stalls - before, rounds * peers.len());
    println!(
        "false alarms while every peer computes: {alarms} in {calls} calls, patience {:.0?}",
        net.timeout()
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let Some(count) = std::env::args().nth(1) else {
        let (id, credentials) = postcard::from_io((std::io::stdin(), &mut [0; 4096])).unwrap().0;
        println!("{}", start(id, credentials).await.address());
        return sleep(Duration::from_secs(600)).await;
    };
    let authority = Authority::generate().unwrap();
    let net = start(PeerId(0), authority.issue(PeerId(0)).unwrap()).await;
    let peers: Vec<_> = (1..=count.parse().unwrap()).map(PeerId).collect();
    let (children, addresses): (Vec<_>, Vec<_>) = peers.iter().map(|&id| spawn(&authority, id)).unzip();
    // A process's first handshake also pages in the code for it, so another caller goes first.
    let pioneer = start(PeerId(u32::MAX), authority.issue(PeerId(u32::MAX)).unwrap()).await;
    for (&peer, address) in peers.iter().zip(addresses) {
        pioneer.learn(peer, &address);
        net.learn(peer, &address);
        timed(&pioneer, peer, 0).await;
    }
    cost(&net, &peers, &children).await;
    speed(&net, &peers).await;
    stalls(&net, &peers, &children).await;
    for mut child in children {
        child.kill().and_then(|()| child.wait()).unwrap();
    }
}
