//! What the peers and the load generator take of the machine, from `/proc`. Without one, it reports zeros.

use std::collections::HashMap;
use std::fs;
use std::io::Read;
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};

use nix::unistd::Pid;
use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::progress::Progress;
use crate::report::{Most, Usage};

const INTERVAL: Duration = Duration::from_millis(250);
static PAGE_BYTES: LazyLock<u64> =
    LazyLock::new(|| bytes_in("/proc/self/smaps", "MMUPageSize:").unwrap_or(4096));

pub struct Monitor(Arc<Mutex<Lap>>);

struct Lap {
    cluster: Weak<Cluster>,
    progress: Arc<Progress>,
    began: Instant,
    usage: Usage,
    /// Each process's processor seconds at the last sample.
    seen: HashMap<Pid, f64>,
    /// Each peer's processor seconds in this lap.
    peers_cpu: Vec<f64>,
    /// The machine's idle ticks and all its ticks, as the lap began.
    ticks: (f64, f64),
    /// What [`segments`] said then.
    segments: (u64, u64),
}

impl Monitor {
    /// Samples until it is dropped.
    pub fn start(cluster: &Arc<Cluster>, progress: &Arc<Progress>) -> Monitor {
        let seen = cluster.pids().into_iter().filter_map(|pid| Some((pid, cpu_seconds(pid)?))).collect();
        let lap = Arc::new(Mutex::new(Lap {
            cluster: Arc::downgrade(cluster),
            progress: progress.clone(),
            began: Instant::now(),
            usage: Usage::default(),
            seen,
            peers_cpu: vec![0.0; cluster.peers().len()],
            ticks: machine_ticks(),
            segments: segments(),
        }));
        let sampled = Arc::downgrade(&lap);
        std::thread::spawn(move || {
            while sampled.upgrade().map(|lap| lap.lock().sample()).is_some() {
                std::thread::sleep(INTERVAL);
            }
        });
        Monitor(lap)
    }

    /// The usage since the last lap.
    pub fn lap(&self) -> Usage {
        let mut lap = self.0.lock();
        lap.sample();
        let mut usage = std::mem::take(&mut lap.usage);
        usage.seconds = std::mem::replace(&mut lap.began, Instant::now()).elapsed().as_secs_f64();
        let (before, now) = (lap.ticks, machine_ticks());
        lap.ticks = now;
        let busy = 1.0 - (now.0 - before.0 + 1e-9) / (now.1 - before.1 + 1e-9);
        (usage.cores, usage.busy_cores) = (crate::cores(), busy * crate::cores() as f64);
        let (before, now) = (std::mem::replace(&mut lap.segments, segments()), lap.segments);
        (usage.segments, usage.loopback_packets) =
            (now.0.saturating_sub(before.0), now.1.saturating_sub(before.1));
        let Some(cluster) = lap.cluster.upgrade() else { return usage };
        usage.busiest_machine = Most { value: busy, peer: cluster.peers()[0].id.clone() };
        for ((peer, pid), cpu) in cluster.peers().iter().zip(cluster.pids()).zip(&mut lap.peers_cpu) {
            usage.peers_cpu_seconds += *cpu;
            usage.most_cpu_seconds.see(std::mem::take(cpu), &peer.id);
            let Some(private_bytes) = private_bytes(pid) else { continue };
            let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count);
            usage.live_peers += 1;
            usage.private_bytes += private_bytes;
            usage.descriptors += descriptors;
            usage.most_descriptors.see(descriptors as f64, &peer.id);
        }
        usage
    }
}

impl Drop for Monitor {
    /// Lets go of the cluster now, so that the sampling thread is never the one left to stop it.
    fn drop(&mut self) {
        self.0.lock().cluster = Weak::new();
    }
}

impl Lap {
    fn sample(&mut self) {
        let Some(cluster) = self.cluster.upgrade() else { return };
        for (number, (peer, pid)) in cluster.peers().iter().zip(cluster.pids()).enumerate() {
            let cpu = self.cpu_since_last(pid);
            self.peers_cpu[number] += cpu;
            self.progress.note(|activity| activity.peers_cpu_seconds += cpu);
            self.usage.most_private_bytes.see(private_bytes(pid).unwrap_or(0) as f64, &peer.id);
        }
        let memory = |field| bytes_in("/proc/meminfo", field).unwrap_or(0) as f64;
        let full = 1.0 - (memory("MemAvailable:") + 1.0) / (memory("MemTotal:") + 1.0);
        self.usage.fullest_machine.see(full, &cluster.peers()[0].id);
        self.usage.own_cpu_seconds += self.cpu_since_last(Pid::this());
    }

    fn cpu_since_last(&mut self, pid: Pid) -> f64 {
        cpu_seconds(pid).map_or(0.0, |now| (now - self.seen.insert(pid, now).unwrap_or(0.0)).max(0.0))
    }
}

/// What `status` calls `RssAnon`. That file costs the kernel several times as much, on cores that the peers need.
fn private_bytes(pid: Pid) -> Option<u64> {
    let mut text = [0; 128];
    let len = fs::File::open(format!("/proc/{pid}/statm")).and_then(|mut file| file.read(&mut text)).ok()?;
    let mut pages = str::from_utf8(&text[..len]).ok()?.split(' ').map(|pages| pages.parse::<u64>().ok());
    // One that has ended and not been reaped has none.
    let (resident, shared) = (pages.nth(1)?.filter(|&pages| pages > 0)?, pages.next()??);
    Some(resident.saturating_sub(shared) * *PAGE_BYTES)
}

fn bytes_in(file: &str, field: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let kib = text.split_once(field)?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? * 1024)
}

/// The idle ones, and all. The kernel's work for the network is in no process's time, but it is in these.
fn machine_ticks() -> (f64, f64) {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks: Vec<f64> =
        stat.split_whitespace().skip(1).take(8).filter_map(|ticks| ticks.parse().ok()).collect();
    (ticks.iter().skip(3).take(2).sum(), ticks.iter().sum())
}

/// The TCP segments that the machine has sent, and the packets that it has sent to itself.
fn segments() -> (u64, u64) {
    let field = |file, title: &str, column| {
        let text = fs::read_to_string(file).ok()?;
        text.rsplit_once(title)?.1.split_whitespace().nth(column)?.parse().ok()
    };
    (field("/proc/net/snmp", "Tcp:", 10).unwrap_or(0), field("/proc/net/dev", " lo:", 1).unwrap_or(0))
}

fn cpu_seconds(pid: Pid) -> Option<f64> {
    #[cfg(target_os = "linux")]
    return Some(Duration::from(nix::time::clock_getcpuclockid(pid).ok()?.now().ok()?).as_secs_f64());
    #[cfg(not(target_os = "linux"))]
    None
}
