//! Who is where: switches, their subscribers, and the far ends that those talk to.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_distr::Zipf;
use rand_distr::weighted::WeightedAliasIndex;

use super::{FIRMWARES, Random, Switches, World, scramble, skewed, spread};

pub const SWITCHES: u16 = 9_000;
pub const REGIONS: [&str; 12] = [
    "north",
    "south",
    "east",
    "west",
    "harbor",
    "uplands",
    "midtown",
    "lakeside",
    "valley",
    "orchard",
    "airport",
    "riverbend",
];

pub(super) const PORTS: u8 = 48;
const SWITCH_EXPONENT: f64 = 0.6;
const SUBSCRIBERS_ON_A_SWITCH: std::ops::RangeInclusive<usize> = 25..=64;
const DESTINATIONS: u32 = 4_000_000;
const NETWORKS: usize = 60_000;
const IPV6_PERCENT: u64 = 15;

pub(super) struct Switch {
    pub id: u16,
    pub region: u8,
    pub firmware: u8,
    /// Of all rows.
    pub share: f64,
    pub usual_rtt_us: f64,
    /// The busiest first.
    subscribers: Vec<Subscriber>,
}

#[derive(Clone, Copy)]
pub(super) struct Subscriber {
    pub id: u32,
    pub port: u8,
    pub vlan: u16,
}

pub(super) struct Network {
    salt: u64,
    switches: Vec<Switch>,
    /// Running sums of 1/rank, for choosing among a switch's subscribers.
    harmonic: Vec<f64>,
    destinations: Zipf<f64>,
}

/// Chooses among some switches, the busy ones more often.
pub(super) struct Picker<'a> {
    switches: Vec<&'a Switch>,
    weights: WeightedAliasIndex<f64>,
}

impl Picker<'_> {
    pub fn pick(&self, random: &mut Random) -> &Switch {
        self.switches[random.sample(&self.weights)]
    }
}

impl Network {
    pub fn new(random: &mut Random) -> Network {
        let mut weights: Vec<f64> =
            (1..=SWITCHES).map(|rank| f64::from(rank).powf(-SWITCH_EXPONENT)).collect();
        weights.shuffle(random);
        let total: f64 = weights.iter().sum();
        let sizes: Vec<usize> = (0..SWITCHES).map(|_| random.random_range(SUBSCRIBERS_ON_A_SWITCH)).collect();
        let mut subscriber_ids: Vec<u32> = (1..).take(sizes.iter().sum()).collect();
        subscriber_ids.shuffle(random);
        let vlans: Vec<u16> = (0..300).map(|_| random.random_range(2..4095)).collect();

        let switches = (0..SWITCHES).zip(sizes).zip(weights).map(|((id, size), weight)| {
            let region = random.random_range(0..REGIONS.len() as u8);
            let subscribers = subscriber_ids.drain(subscriber_ids.len() - size..).map(|id| Subscriber {
                id,
                port: random.random_range(1..=PORTS),
                vlan: vlans[random.random_range(0..vlans.len())],
            });
            Switch {
                id,
                region,
                subscribers: subscribers.collect(),
                firmware: skewed(random.random(), FIRMWARES.len()) as u8,
                share: weight / total,
                usual_rtt_us: spread(14_000.0 + 1_500.0 * f64::from(region), 0.2, random),
            }
        });
        let switches = switches.collect();
        let harmonic = (1..=*SUBSCRIBERS_ON_A_SWITCH.end()).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        Network {
            salt: random.random(),
            switches,
            harmonic: harmonic.collect(),
            destinations: Zipf::new(DESTINATIONS.into(), 1.0).expect("the parameters are constants"),
        }
    }

    pub fn switch(&self, id: u16) -> &Switch {
        &self.switches[usize::from(id)]
    }

    pub fn picker(&self, switches: Switches) -> Picker<'_> {
        let switches: Vec<&Switch> = switches.ids().map(|id| self.switch(id)).collect();
        let weights = WeightedAliasIndex::new(switches.iter().map(|switch| switch.share).collect());
        Picker { switches, weights: weights.expect("an append has a switch") }
    }

    pub fn subscriber(&self, switch: &Switch, random: &mut Random) -> Subscriber {
        let sums = &self.harmonic[..switch.subscribers.len()];
        let point = random.random::<f64>() * sums[sums.len() - 1];
        switch.subscribers[sums.partition_point(|&sum| sum < point)]
    }

    /// A far end's rank, and the number of its network.
    pub fn destination(&self, random: &mut Random) -> (u32, u32) {
        let rank = random.sample(self.destinations) as u32;
        let unit = scramble(!self.salt, rank.into()) as f64 / u64::MAX as f64;
        let asn = scramble(self.salt.rotate_left(17), skewed(unit, NETWORKS) as u64) % 400_000;
        (rank, asn as u32 + 1)
    }
}

impl World {
    /// No subscriber's number is greater.
    pub const MOST_SUBSCRIBERS: u32 = SWITCHES as u32 * *SUBSCRIBERS_ON_A_SWITCH.end() as u32;

    /// A subscriber's address: in the carrier-grade NAT range, or in Larchmont's IPv6 prefix.
    pub fn subscriber_address(&self, subscriber: u32) -> IpAddr {
        let bits = scramble(self.network.salt.rotate_left(31), subscriber.into());
        // An odd multiplier permutes the 22 bits, so no two subscribers share an address.
        let host = subscriber.wrapping_mul(0x002f_1b2d) & 0x003f_ffff;
        if bits % 100 < IPV6_PERCENT {
            Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(host) << 72 | u128::from(bits >> 40)).into()
        } else {
            Ipv4Addr::from_bits(100 << 24 | 64 << 16 | host).into()
        }
    }

    /// The address of [`Flow::destination`](super::Flow::destination). No two far ends share one.
    pub fn destination_address(&self, destination: u32) -> IpAddr {
        let bits = scramble(self.network.salt, destination.into());
        // Each step can be undone, so distinct ranks stay distinct.
        let mixed = (destination ^ self.network.salt as u32).wrapping_mul(0x9e37_79b1);
        let unique = (mixed ^ (mixed >> 15)).wrapping_mul(0x85eb_ca6b);
        if bits % 100 < IPV6_PERCENT {
            let registry = u128::from(0x2600 | (bits >> 32) & 0x0c0f);
            Ipv6Addr::from_bits(registry << 112 | u128::from(unique) << 80 | u128::from(bits >> 48)).into()
        } else {
            Ipv4Addr::from_bits(unique).into()
        }
    }
}
