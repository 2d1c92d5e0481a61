//! What the peers and the load generator take of the machine, from `/proc`. Without one, it reports zeros.

use std::collections::HashMap;
use std::fs;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use nix::unistd::Pid;
use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::report::Usage;

const INTERVAL: Duration = Duration::from_millis(250);
/// Linux reports processor time in these to programs, whatever its own tick.
const TICKS_A_SECOND: f64 = 100.0;

pub struct Monitor(Arc<Mutex<Lap>>);

struct Lap {
    cluster: Weak<Cluster>,
    began: Instant,
    usage: Usage,
    /// Each process's processor seconds at the last sample.
    seen: HashMap<Pid, f64>,
}

impl Monitor {
    /// Samples until it is dropped.
    pub fn start(cluster: &Arc<Cluster>) -> Monitor {
        let cluster = Arc::downgrade(cluster);
        let lap = Arc::new(Mutex::new(Lap {
            cluster,
            began: Instant::now(),
            usage: Usage::default(),
            seen: HashMap::new(),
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
        let seconds = std::mem::replace(&mut lap.began, Instant::now()).elapsed().as_secs_f64();
        Usage { seconds, ..std::mem::take(&mut lap.usage) }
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
        for pid in self.cluster.upgrade().map(|cluster| cluster.pids()).unwrap_or_default() {
            self.usage.peers_cpu_seconds += self.cpu_since_last(pid);
            self.usage.peak_private_bytes =
                self.usage.peak_private_bytes.max(private_bytes(pid).unwrap_or(0));
        }
        self.usage.own_cpu_seconds += self.cpu_since_last(Pid::this());
    }

    fn cpu_since_last(&mut self, pid: Pid) -> f64 {
        cpu_seconds(pid).map_or(0.0, |now| now - self.seen.insert(pid, now).unwrap_or(0.0))
    }
}

fn private_bytes(pid: Pid) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.split_once("RssAnon:")?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? * 1024)
}

fn cpu_seconds(pid: Pid) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the command, which may itself hold spaces.
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(ticks.filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / TICKS_A_SECOND)
}
