//! Rows of `errors`.

use rand::RngExt;

use super::network::{PORTS, Picker};
use super::rhythm::INCIDENT_ERRORS;
use super::{Millis, REGIONS, Random, World, row_time, skewed, spread};
use Origin::{Chassis, Line, Optic};

pub const SEVERITIES: [&str; 4] = ["info", "warning", "error", "critical"];
pub const FIRMWARES: [&str; 8] =
    ["7.4.2", "7.4.1", "7.3.9", "8.0.1", "7.2.14", "8.0.0", "6.9.30", "8.1.0-rc2"];

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// A subscriber's line.
    Line,
    /// A subscriber's line, with a reading of its light.
    Optic,
    /// The switch itself.
    Chassis,
}

pub struct Code {
    pub name: &'static str,
    pub text: &'static str,
    origin: Origin,
    usual_severity: u8,
}

const fn code(name: &'static str, origin: Origin, usual_severity: u8, text: &'static str) -> Code {
    Code { name, text, origin, usual_severity }
}

/// The most common first.
pub const CODES: [Code; 40] = [
    code("CRC_ERROR", Optic, 1, "bad frame checksum"),
    code("LINK_FLAP", Optic, 1, "link bounced"),
    code("LOW_RX_POWER", Optic, 1, "received light is weak"),
    code("DHCP_TIMEOUT", Line, 0, "lease request timeout"),
    code("QUEUE_DROP", Line, 0, "egress queue overflow"),
    code("FEC_UNCORRECTED", Optic, 2, "codeword beyond repair"),
    code("AUTH_FAILED", Line, 1, "login rejected"),
    code("LOSS_OF_SIGNAL", Optic, 2, "no light on fiber"),
    code("MAC_MOVE", Line, 0, "station changed port"),
    code("HIGH_CPU", Chassis, 1, "control plane is busy"),
    code("DYING_GASP", Line, 1, "terminal lost power"),
    code("ARP_FLOOD", Line, 1, "too many arp requests"),
    code("RUNT_FRAME", Line, 0, "frame too short"),
    code("GIANT_FRAME", Line, 0, "frame too long"),
    code("NTP_DRIFT", Chassis, 0, "clock is drifting"),
    code("HIGH_TEMP", Chassis, 1, "board is running hot"),
    code("RANGING_FAILED", Optic, 2, "ranging timeout"),
    code("STORM_CONTROL", Line, 1, "broadcast storm limited"),
    code("IGMP_LIMIT", Line, 0, "too many multicast groups"),
    code("PPP_RESET", Line, 1, "session reset by peer"),
    code("HIGH_RX_POWER", Optic, 1, "received light is too strong"),
    code("VLAN_MISMATCH", Line, 1, "unexpected vlan tag"),
    code("RADIUS_TIMEOUT", Chassis, 2, "radius server timeout"),
    code("LASER_BIAS", Optic, 1, "laser bias out of range"),
    code("STP_CHANGE", Chassis, 0, "spanning tree changed"),
    code("IP_SPOOF", Line, 2, "source address rejected"),
    code("LACP_DOWN", Chassis, 2, "uplink left its bundle"),
    code("FAN_SLOW", Chassis, 1, "fan below target speed"),
    code("LOOP_DETECTED", Line, 2, "forwarding loop blocked"),
    code("LOW_MEMORY", Chassis, 1, "buffer pool is low"),
    code("ROGUE_ONT", Optic, 3, "terminal sends out of turn"),
    code("TABLE_FULL", Chassis, 2, "forwarding table overflow"),
    code("CONFIG_DRIFT", Chassis, 0, "running config differs"),
    code("BFD_DOWN", Chassis, 3, "uplink keepalive timeout"),
    code("SFP_UNKNOWN", Optic, 0, "unrecognised transceiver"),
    code("ON_BATTERY", Chassis, 2, "cabinet lost mains power"),
    code("ECC_ERROR", Chassis, 2, "memory bit flipped"),
    code("DOOR_OPEN", Chassis, 1, "cabinet door opened"),
    code("PSU_FAILED", Chassis, 3, "power supply failed"),
    code("WATCHDOG", Chassis, 3, "watchdog reset a line card"),
];

/// A row of `errors`. Labels are indexes into this module's lists.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub ts: Millis,
    pub switch: u16,
    pub region: u8,
    pub port: u8,
    pub subscriber: Option<u32>,
    pub severity: u8,
    pub code: u8,
    pub occurrences: u32,
    /// In hundredths of a dBm.
    pub rx_power: Option<i16>,
    pub firmware: u8,
    pub message: String,
}

impl World {
    /// An index into [`CODES`], the common ones most often.
    pub fn sample_code(&self, random: &mut Random) -> u8 {
        skewed(random.random(), CODES.len()) as u8
    }

    pub(super) fn fault(&self, arrival: Millis, switches: &Picker, random: &mut Random) -> Fault {
        let ts = row_time(arrival, random);
        let mut switch = switches.pick(random);
        let mut code = self.sample_code(random);
        if let Some(incident) = self.incident(arrival)
            && random.random_ratio(INCIDENT_ERRORS - 1, INCIDENT_ERRORS)
        {
            // An incident's extra rows come from its region, if this append has switches there.
            let mut others = (0..3 * REGIONS.len()).map(|_| switches.pick(random));
            switch = others.find(|other| other.region == incident.region).unwrap_or(switch);
            code = incident.code;
        }
        let Code { text, origin, usual_severity, .. } = CODES[usize::from(code)];
        let subscriber = (origin != Chassis).then(|| self.network.subscriber(switch, random));
        let port = subscriber.map_or_else(|| random.random_range(1..=PORTS), |subscriber| subscriber.port);
        let usual_loss = 2_100.0 + 40.0 * f64::from(switch.firmware);
        Fault {
            ts,
            switch: switch.id,
            region: switch.region,
            port,
            subscriber: subscriber.map(|subscriber| subscriber.id),
            severity: (usual_severity + u8::from(random.random_ratio(1, 8))).min(3),
            code,
            occurrences: 1 + spread(1.0, 1.8, random).min(1e6) as u32,
            rx_power: (origin == Optic).then(|| -(spread(usual_loss, 0.14, random) as i16)),
            firmware: switch.firmware,
            message: message(text, port, random),
        }
    }
}

/// Eight phrasings for each of the 40 codes, with numbers that make most messages unique.
fn message(text: &str, port: u8, random: &mut Random) -> String {
    let (small, large) = (random.random_range(1..100), random.random_range(100..100_000));
    match random.random_range(0..8) {
        0 => format!("{text} on ge-0/0/{port} for {large} ms"),
        1 => format!("{text}; counter is now {large}"),
        2 => format!("{text} (retry {small} of 99, event {large})"),
        3 => format!("port {port}: {text} after {large} frames"),
        4 => format!("{text}, threshold {small} exceeded"),
        5 => format!("alarm {large} raised: {text}"),
        6 => format!("alarm {large} cleared after {small} s: {text}"),
        _ => format!("monitor[{large}] reports {text}"),
    }
}
