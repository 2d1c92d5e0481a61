//! What peers and the load took of their machines during one step.

use std::fmt::{Display, Formatter, Result};

use serde::{Deserialize, Serialize};

const MIB: f64 = (1 << 20) as f64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub seconds: f64,
    pub cores: usize,
    /// With anything at all, the kernel and other programs too.
    pub busy_cores: f64,
    pub peers_cpu_seconds: f64,
    /// The load generator's.
    pub own_cpu_seconds: f64,
    /// Sent over TCP by anyone, bare acknowledgements included.
    pub segments: u64,
    pub loopback_packets: u64,
    /// At the end, as are the two sums over them that follow.
    pub live_peers: usize,
    pub private_bytes: u64,
    /// Open connections and files.
    pub descriptors: usize,
    pub most_cpu_seconds: Most,
    /// Sampled four times a second.
    pub most_private_bytes: Most,
    pub most_descriptors: Most,
    /// The share of its time in which a machine was not idle. A machine goes by the name of its first peer.
    pub busiest_machine: Most,
    /// The share of its memory that a machine could not have freed.
    pub fullest_machine: Most,
}

/// The largest of some figure, and whose it was.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Most {
    pub value: f64,
    pub peer: String,
}

impl Most {
    pub fn see(&mut self, value: f64, peer: &str) {
        if value > self.value {
            *self = Most { value, peer: peer.into() };
        }
    }

    fn or(self, other: Most) -> Most {
        if other.value > self.value { other } else { self }
    }
}

impl Usage {
    /// With that of another machine at the same time.
    pub fn beside(self, other: Usage) -> Usage {
        Usage {
            seconds: self.seconds.max(other.seconds),
            cores: self.cores + other.cores,
            busy_cores: self.busy_cores + other.busy_cores,
            peers_cpu_seconds: self.peers_cpu_seconds + other.peers_cpu_seconds,
            own_cpu_seconds: self.own_cpu_seconds + other.own_cpu_seconds,
            segments: self.segments + other.segments,
            loopback_packets: self.loopback_packets + other.loopback_packets,
            live_peers: self.live_peers + other.live_peers,
            private_bytes: self.private_bytes + other.private_bytes,
            descriptors: self.descriptors + other.descriptors,
            most_cpu_seconds: self.most_cpu_seconds.or(other.most_cpu_seconds),
            most_private_bytes: self.most_private_bytes.or(other.most_private_bytes),
            most_descriptors: self.most_descriptors.or(other.most_descriptors),
            busiest_machine: self.busiest_machine.or(other.busiest_machine),
            fullest_machine: self.fullest_machine.or(other.fullest_machine),
        }
    }
}

impl Display for Usage {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let Usage { seconds, cores, busy_cores, live_peers, .. } = *self;
        let (peers, own) = (self.peers_cpu_seconds / seconds, self.own_cpu_seconds / seconds);
        writeln!(out, "{seconds:.1} s, peers on {peers:.1} cores and the load on {own:.1}")?;
        write!(out, "  machines: {busy_cores:.1} of {cores} cores busy; ")?;
        let (busiest, fullest) = (&self.busiest_machine, &self.fullest_machine);
        write!(out, "the busiest {:.0}% (that of {}); ", busiest.value * 100.0, busiest.peer)?;
        writeln!(out, "the fullest memory {:.0}% (that of {})", fullest.value * 100.0, fullest.peer)?;
        let [all, own] =
            [self.segments, self.loopback_packets].map(|count| count as f64 / seconds / cores as f64);
        writeln!(
            out,
            "  for each core {all:.0} TCP segments a second, about {own:.0} of them within its machine"
        )?;
        write!(out, "  each of {live_peers} peers")?;
        let figures = [
            (self.peers_cpu_seconds, &self.most_cpu_seconds, seconds / 100.0, 2, "% of a core"),
            (self.private_bytes as f64, &self.most_private_bytes, MIB, 0, " MiB private"),
            (self.descriptors as f64, &self.most_descriptors, 1.0, 0, " sockets and files"),
        ];
        figures.into_iter().try_for_each(|(sum, Most { value, peer }, unit, digits, name)| {
            let (mean, most) = (sum / unit / live_peers as f64, value / unit);
            write!(out, "; {mean:.digits$}{name}, at most {most:.digits$} ({peer})")
        })
    }
}
