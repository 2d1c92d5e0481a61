//! Rows of `traffic`.

use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::network::Picker;
use super::{Millis, Random, Switches, World, row_time, spread};
use Protocol::{Esp, Gre, Icmp, Tcp, Udp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protocol {
    Tcp,
    Udp,
    Icmp,
    Gre,
    Esp,
}

impl Protocol {
    pub fn name(self) -> &'static str {
        ["tcp", "udp", "icmp", "gre", "esp"][self as usize]
    }
}

pub struct App {
    pub name: &'static str,
    per_mille: u32,
    /// Three flows in four use the first.
    protocols: [Protocol; 2],
    /// Likewise. 0 stands for any high port.
    ports: [u16; 2],
    median_bytes: f64,
    median_ms: f64,
}

const fn app(name: &'static str, per_mille: u32, via: [Protocol; 2], ports: [u16; 2], size: [u32; 2]) -> App {
    App { name, per_mille, protocols: via, ports, median_bytes: size[0] as f64, median_ms: size[1] as f64 }
}

pub const APPS: [App; 20] = [
    app("web", 280, [Tcp, Tcp], [443, 80], [9_000, 1_800]),
    app("video", 150, [Tcp, Udp], [443, 443], [600_000, 22_000]),
    app("dns", 140, [Udp, Udp], [53, 53], [130, 25]),
    app("social", 90, [Tcp, Udp], [443, 443], [25_000, 4_000]),
    app("cloud", 50, [Tcp, Tcp], [443, 8443], [40_000, 5_000]),
    app("gaming", 45, [Udp, Tcp], [3074, 0], [30_000, 30_000]),
    app("music", 35, [Tcp, Tcp], [443, 4070], [200_000, 15_000]),
    app("chat", 35, [Tcp, Tcp], [443, 5222], [2_500, 9_000]),
    app("p2p", 30, [Tcp, Udp], [0, 6881], [20_000, 12_000]),
    app("voip", 25, [Udp, Udp], [0, 5060], [80_000, 35_000]),
    app("mail", 20, [Tcp, Tcp], [993, 587], [6_000, 1_500]),
    app("updates", 18, [Tcp, Tcp], [443, 80], [900_000, 9_000]),
    app("iot", 18, [Tcp, Udp], [8883, 5683], [600, 700]),
    app("meetings", 15, [Udp, Tcp], [3478, 443], [700_000, 45_000]),
    app("ntp", 12, [Udp, Udp], [123, 123], [80, 20]),
    app("vpn", 11, [Esp, Udp], [4500, 51820], [150_000, 40_000]),
    app("ping", 10, [Icmp, Icmp], [0, 0], [170, 2_000]),
    app("backup", 7, [Tcp, Tcp], [443, 873], [3_000_000, 50_000]),
    app("ssh", 6, [Tcp, Tcp], [22, 2222], [12_000, 20_000]),
    app("tunnel", 3, [Gre, Esp], [0, 0], [100_000, 40_000]),
];

const SMALLEST_FLOW: f64 = 40.0;
const LARGEST_FLOW: f64 = 50e9;

/// A row of `traffic`. Labels are indexes into this module's lists.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    pub ts: Millis,
    pub switch: u16,
    pub region: u8,
    pub port: u8,
    pub vlan: u16,
    pub subscriber: u32,
    pub src_port: u16,
    /// The far end, by rank: see [`World::destination_address`].
    pub destination: u32,
    pub dst_port: u16,
    pub dst_asn: u32,
    pub protocol: Protocol,
    pub app: u8,
    pub up: bool,
    pub bytes: i64,
    pub packets: u32,
    pub drops: u32,
    pub duration_ms: u32,
    pub rtt_us: Option<u32>,
}

impl Flow {
    pub fn direction(up: bool) -> &'static str {
        if up { "up" } else { "down" }
    }
}

impl World {
    /// A flow drawn like any other, for those who need values that occur, the common ones most often.
    pub fn sample_flow(&self, random: &mut Random) -> Flow {
        self.flow(self.past.end, &self.network.picker(Switches::ALL), random)
    }

    pub(super) fn flow(&self, arrival: Millis, switches: &Picker, random: &mut Random) -> Flow {
        let ts = row_time(arrival, random);
        let switch = switches.pick(random);
        let subscriber = self.network.subscriber(switch, random);
        let (destination, dst_asn) = self.network.destination(random);
        let troubled = self.incident(ts).is_some_and(|incident| incident.region == switch.region);

        let app_index = pick_app(random);
        let app = &APPS[app_index];
        let protocol = app.protocols[usize::from(random.random_ratio(1, 4))];
        let (src_port, dst_port) = match (protocol, app.ports[usize::from(random.random_ratio(1, 4))]) {
            (Icmp | Gre | Esp, _) => (0, 0),
            (_, 0) => (random.random_range(1024..=u16::MAX), random.random_range(1024..=u16::MAX)),
            (_, known) => (random.random_range(1024..=u16::MAX), known),
        };

        let up = random.random_ratio(2, 5);
        let sigma = if app.median_bytes < 1_000.0 { 0.5 } else { 2.2 };
        let bytes = spread(app.median_bytes * if up { 0.4 } else { 1.0 }, sigma, random);
        let bytes = (SMALLEST_FLOW + bytes).min(LARGEST_FLOW);
        let packets = (bytes / random.random_range(400.0..1_500.0)) as u32 + 1;
        let lossy = random.random_ratio(if troubled { 50 } else { 3 }, 100);
        let drops = if lossy { 1 + (f64::from(packets) * random.random_range(0.0..0.04)) as u32 } else { 0 };
        let usual_rtt_us = switch.usual_rtt_us * if troubled { 4.0 } else { 1.0 };
        Flow {
            ts,
            switch: switch.id,
            region: switch.region,
            port: subscriber.port,
            vlan: subscriber.vlan,
            subscriber: subscriber.id,
            src_port,
            destination,
            dst_port,
            dst_asn,
            protocol,
            app: app_index as u8,
            up,
            bytes: bytes as i64,
            packets,
            drops,
            duration_ms: spread(app.median_ms, 1.2, random).min(3_600_000.0) as u32,
            rtt_us: (protocol == Tcp).then(|| spread(usual_rtt_us, 0.7, random).min(3e6) as u32 + 200),
        }
    }
}

fn pick_app(random: &mut Random) -> usize {
    let point = random.random_range(0..1_000);
    let mut passed = 0;
    let reaches = |app: &App| {
        passed += app.per_mille;
        passed > point
    };
    APPS.iter().position(reaches).expect("the shares add up to 1,000")
}
