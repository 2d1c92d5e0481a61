//! The queries of `examples/larchmont/unforeseen.sql`, in Rust.
//!
//! A subscriber has one address and no other has it, and so does a far end. So their numbers stand for the addresses.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::compare::Cell::{self, Int, Text, Time};
use super::compare::Shape;
use super::fold::{Fold, Groups, Seen, State, grouping};
use super::queries::{by_key, leaders, sums, top};
use crate::logs::{APPS, DAWN, DAY, Flow, HOUR, Millis, Protocol, REGIONS, World};
use crate::mix::Question;

const FIVE_MINUTES: Millis = HOUR / 12;

/// `None` for a query of another mix.
pub fn fold(question: &Question, world: &World) -> Option<Box<dyn Fold>> {
    let (like, period) = (question.like, question.time.end - question.time.start);
    let app = |key: usize| Cell::text(APPS[key].name);
    let number = |key: usize| Int(key as i64);
    let near = |key: usize, world: &World| Text(world.subscriber_address(key as u32).to_string());
    let far = |key: usize, world: &World| Text(world.destination_address(key as u32).to_string());

    Some(match question.query.name {
        "packets_by_app" => sums(
            |f: &Flow| Some(f.app.into()),
            |f| [1, f.bytes, f.packets.into(), f.duration_ms.into()],
            move |key, [n, bytes, packets, ms]| vec![app(key), Int(bytes), Int(packets), Cell::ratio(ms, n)],
        ),
        "udp_by_vlan" => sums(
            |f: &Flow| (f.protocol == Protocol::Udp).then_some(f.vlan.into()),
            |f| [f.bytes],
            move |key, [bytes]| vec![number(key), Int(bytes)],
        ),
        "subnet_apps" => {
            let is_inside = |id| match world.subscriber_address(id) {
                IpAddr::V4(address) => address.octets()[..2] == question.subnet(),
                IpAddr::V6(_) => false,
            };
            let inside: Vec<bool> = (0..=World::MOST_SUBSCRIBERS).map(is_inside).collect();
            sums(
                move |f: &Flow| inside[f.subscriber as usize].then_some(f.app.into()),
                |f| [1, f.bytes],
                move |key, [n, bytes]| vec![app(key), Int(n), Int(bytes)],
            )
        }
        "who_reached" => top(
            50,
            move |f: &Flow| (f.destination == like.destination).then_some(f.subscriber as usize),
            |f| f.bytes,
            move |key, _| vec![number(key)],
        ),
        "subscriber_peers" => grouping(
            move |f: &Flow| (f.subscriber == like.subscriber).then_some(f.dst_asn as usize),
            |sums: &mut [i64; 2], f| sums.absorb([1, f.bytes]),
            move |groups: Groups<[i64; 2]>, _| {
                let totals = groups.into_iter().map(|(key, [n, bytes])| ((key, n), bytes));
                leaders(20, totals, |(key, n)| vec![number(key), Int(n)])
            },
        ),
        "five_minutes" => sums(
            |f: &Flow| {
                (APPS[usize::from(f.app)].name == "video").then(|| pair(bucket(f, FIVE_MINUTES), f.up.into()))
            },
            |f| [f.bytes],
            |key, [bytes]| {
                let (bucket, up) = halves(key);
                vec![start(bucket, FIVE_MINUTES), Cell::text(Flow::direction(up == 1)), Int(bytes)]
            },
        ),
        "small_packets" => sums(
            |f: &Flow| (f.bytes < 100 * i64::from(f.packets)).then_some(f.region.into()),
            |_| [1],
            |key, [n]| vec![Cell::text(REGIONS[key]), Int(n)],
        ),
        "top_talkers" => top(
            20,
            |f: &Flow| Some(f.subscriber as usize),
            |f| f.bytes,
            move |key, world| vec![near(key, world)],
        ),
        "top_far_bytes" => top(
            20,
            |f: &Flow| Some(f.destination as usize),
            |f| f.bytes,
            move |key, world| vec![far(key, world)],
        ),
        "conversations" => top(
            20,
            |f: &Flow| Some(pair(f.subscriber, f.destination)),
            |f| f.bytes,
            move |key, world| vec![near(halves(key).0, world), far(halves(key).1, world)],
        ),
        "active_by_day" => grouping(
            |f: &Flow| Some(bucket(f, DAY) as usize),
            |seen: &mut Seen, f| seen.add(f.subscriber),
            by_key(|key, seen: Seen| vec![start(key, DAY), Int(seen.count())]),
        ),
        "distinct_far" => grouping(
            |_: &Flow| Some(0),
            |seen: &mut Seen, f| seen.add(f.destination),
            |groups: Groups<Seen>, _| {
                Shape::Ordered(vec![vec![Int(groups.first().map_or(0, |(_, seen)| seen.count()))]])
            },
        ),
        "scanners" => by_pairs(
            |f| (f.dst_port == 22).then_some((f.subscriber, f.destination)),
            move |reached, world| {
                let counts = reached.into_iter().map(|(key, far_ends)| (key, far_ends.len() as i64));
                leaders(20, counts, |key| vec![near(key, world)])
            },
        ),
        "billing_region" => billing(period, move |f| f.region == like.region),
        "billing_switch" => billing(period, move |f| f.switch == like.switch),
        "top_networks_hourly" => by_pairs(
            |f| Some((f.dst_asn, bucket(f, HOUR))),
            move |networks, _| {
                let mut networks = Vec::from_iter(networks);
                networks.sort_by_cached_key(|(_, hours)| -hours.iter().map(|(_, bytes)| bytes).sum::<i64>());
                let rows = networks
                    .iter()
                    .take(10)
                    .flat_map(|(asn, hours)| hours.iter().map(move |&(hour, bytes)| (hour, *asn, bytes)));
                let mut rows = Vec::from_iter(rows);
                rows.sort_unstable();
                let row = |(hour, asn, bytes)| vec![start(hour, HOUR), number(asn), Int(bytes)];
                Shape::Ordered(rows.into_iter().map(row).collect())
            },
        ),
        _ => return None,
    })
}

/// The hundred subscribers whose five-minute sums have the largest 95th percentile, among all intervals of the period.
fn billing(period: Millis, is_billed: impl Fn(&Flow) -> bool + Send + 'static) -> Box<dyn Fold> {
    let forgiven = (period / FIVE_MINUTES / 20) as usize;
    let p95 = move |(subscriber, mut buckets): (usize, Vec<(usize, i64)>)| {
        buckets.sort_unstable_by_key(|&(_, bytes)| -bytes);
        Some((subscriber, buckets.get(forgiven)?.1))
    };
    by_pairs(
        move |f| is_billed(f).then(|| (f.subscriber, bucket(f, FIVE_MINUTES))),
        move |subscribers, _| {
            leaders(100, subscribers.into_iter().filter_map(p95), |key| vec![Int(key as i64)])
        },
    )
}

/// Sums bytes by two keys. `finish` gets, for each first key, its second keys with their sums.
fn by_pairs(
    keys: impl Fn(&Flow) -> Option<(u32, u32)> + Send + 'static,
    finish: impl FnOnce(BTreeMap<usize, Vec<(usize, i64)>>, &World) -> Shape + Send + 'static,
) -> Box<dyn Fold> {
    grouping(
        move |f: &Flow| keys(f).map(|(first, second)| pair(first, second)),
        |[bytes]: &mut [i64; 1], f| *bytes += f.bytes,
        |groups: Groups<[i64; 1]>, world| {
            let mut by_first: BTreeMap<usize, Vec<_>> = BTreeMap::new();
            for ((first, second), [bytes]) in groups.into_iter().map(|(key, sum)| (halves(key), sum)) {
                by_first.entry(first).or_default().push((second, bytes));
            }
            finish(by_first, world)
        },
    )
}

fn pair(first: u32, second: u32) -> usize {
    (first as usize) << 32 | second as usize
}

fn halves(pair: usize) -> (usize, usize) {
    (pair >> 32, pair & 0xffff_ffff)
}

/// Counted from that of the first row there can be.
fn bucket(flow: &Flow, width: Millis) -> u32 {
    (flow.ts / width - DAWN / width) as u32
}

fn start(bucket: usize, width: Millis) -> Cell {
    Time((DAWN / width + bucket as i64) * width)
}
