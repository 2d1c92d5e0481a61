//! The queries of `examples/larchmont/queries.sql`, in Rust.

use std::cmp::Reverse;

use super::compare::Cell::{self, Int, Time};
use super::compare::Shape;
use super::fold::{Fold, Groups, Least, Row, Seen, State, Tally, grouping};
use crate::logs::{APPS, DAWN, DAY, FIRMWARES, Fault, Flow, HOUR, Protocol, REGIONS, SEVERITIES, World};
use crate::mix::Question;

/// The loosest bounds that the interface allows.
const QUANTILE_ERROR: f64 = 0.01;
const DISTINCT_ERROR: f64 = 0.03;

pub fn fold(question: &Question) -> Box<dyn Fold> {
    let Question { like, rtt_us, code, .. } = *question;
    let word = question.word.clone();
    let (first_hour, first_day) = (DAWN / HOUR, DAWN / DAY);
    let hour_of = move |flow: &Flow| (flow.ts / HOUR - first_hour) as usize;
    let hour = move |key: usize| Time((first_hour + key as i64) * HOUR);
    let region = |key: usize| Cell::text(REGIONS[key]);
    let app = |key: usize| Cell::text(APPS[key].name);
    let number = |key: usize| Int(key as i64);

    match question.query.name {
        "totals" => grouping(
            |_: &Flow| Some(0),
            |sums: &mut [i64; 4], f| sums.absorb([1, f.bytes, f.packets.into(), f.duration_ms.into()]),
            |groups: Groups<[i64; 4]>, _| {
                Shape::Ordered(vec![match groups.first() {
                    Some(&(_, [n, bytes, packets, ms])) => {
                        vec![Int(n), Int(bytes), Int(packets), Cell::ratio(ms, n)]
                    }
                    _ => vec![Int(0), Cell::Null, Cell::Null, Cell::Null],
                }])
            },
        ),
        "bytes_by_hour" => sums(
            move |f: &Flow| Some(hour_of(f)),
            |f| [f.bytes],
            move |key, [bytes]| vec![hour(key), Int(bytes)],
        ),
        "apps_in_region" => top(
            usize::MAX,
            move |f: &Flow| (f.region == like.region).then_some(usize::from(f.app) * 2 + usize::from(f.up)),
            |f| f.bytes,
            move |key, _| vec![app(key / 2), Cell::text(Flow::direction(key % 2 == 1))],
        ),
        "one_switch" => sums(
            move |f: &Flow| (f.switch == like.switch).then_some(f.port.into()),
            |f| [1, f.bytes, f.drops.into()],
            move |key, [n, bytes, drops]| vec![number(key), Int(n), Int(bytes), Int(drops)],
        ),
        "busiest_switches" => {
            top(20, |f: &Flow| Some(f.switch.into()), |f| f.bytes, move |key, _| vec![number(key)])
        }
        "rtt_percentiles" => grouping(
            |f: &Flow| Some(f.region.into()),
            |tally: &mut Tally, f| tally.add(f.rtt_us),
            by_key(move |key, tally: Tally| {
                let near = |percent| Cell::near(tally.quantile(percent), QUANTILE_ERROR);
                vec![region(key), near(50), near(99)]
            }),
        ),
        "duration_histogram" => sums(
            |f: &Flow| Some(f.duration_ms.min(60_000) as usize / 2_000 + 1),
            |_| [1],
            move |key, [n]| vec![number(key), Int(n)],
        ),
        "errors_by_day" => sums(
            move |e: &Fault| Some((e.ts / DAY - first_day) as usize * 4 + usize::from(e.severity)),
            |e| [1, e.occurrences.into()],
            move |key, [n, occurrences]| {
                let day = Time((first_day + key as i64 / 4) * DAY);
                vec![day, Cell::text(SEVERITIES[key % 4]), Int(n), Int(occurrences)]
            },
        ),
        "worst_ports" => top(
            25,
            move |e: &Fault| (e.code == code).then_some(usize::from(e.switch) * 64 + usize::from(e.port)),
            |e| e.occurrences.into(),
            move |key, _| vec![number(key / 64), number(key % 64)],
        ),
        "weak_optics" => grouping(
            |e: &Fault| Some(e.firmware.into()),
            |(sums, least): &mut ([i64; 3], Least), e| {
                let Some(power) = e.rx_power else { return };
                sums.absorb([1, power.into(), (power < -2_700).into()]);
                least.absorb(Least(Some(power)));
            },
            by_key(|key, ([n, total, weak], least): ([i64; 3], Least)| {
                let least = least.0.map(|least| Cell::Text(format!("{:.2}", f64::from(least) / 100.0)));
                let mean = Cell::ratio(total, n * 100);
                vec![Cell::text(FIRMWARES[key]), mean, least.unwrap_or(Cell::Null), Int(weak)]
            }),
        ),
        "message_search" => sums(
            move |e: &Fault| e.message.contains(&word).then_some(e.region.into()),
            |_| [1],
            move |key, [n]| vec![region(key), Int(n)],
        ),
        "top_subscribers" => top(
            100,
            |f: &Flow| f.up.then_some(f.subscriber as usize),
            |f| f.bytes,
            move |key, _| vec![number(key)],
        ),
        "top_networks" => {
            top(20, |f: &Flow| Some(f.dst_asn as usize), |f| f.bytes, move |key, _| vec![number(key)])
        }
        "top_destinations" => top(
            20,
            |f: &Flow| (f.protocol == Protocol::Udp).then_some(f.destination as usize),
            |f| f.packets.into(),
            |key, world| vec![Cell::Text(world.destination_address(key as u32).to_string())],
        ),
        "one_subscriber" => sums(
            move |f: &Flow| (f.subscriber == like.subscriber).then_some(f.app.into()),
            |f| [1, f.bytes, f.rtt_us.unwrap_or(0).into(), f.rtt_us.is_some().into()],
            move |key, [n, bytes, rtt, timed]| vec![app(key), Int(n), Int(bytes), Cell::ratio(rtt, timed)],
        ),
        "slow_flows" => sums(
            move |f: &Flow| {
                let slow = (f.dst_port == like.dst_port) & (f.rtt_us > Some(rtt_us)) & (f.bytes > 100_000);
                slow.then_some(f.region.into())
            },
            |f| [1, f.bytes, f.drops.into()],
            move |key, [n, bytes, drops]| vec![region(key), Int(n), Int(bytes), Cell::ratio(drops, n)],
        ),
        "loss_to_network" => sums(
            move |f: &Flow| (f.dst_asn == like.dst_asn).then(|| hour_of(f)),
            |f| [f.drops.into(), f.packets.into()],
            move |key, [drops, packets]| vec![hour(key), Cell::ratio(drops, packets)],
        ),
        "subscribers_by_app" => grouping(
            |f: &Flow| Some(f.app.into()),
            |seen: &mut Seen, f| seen.add(f.subscriber),
            by_key(move |key, seen: Seen| vec![app(key), Cell::near(Some(seen.count()), DISTINCT_ERROR)]),
        ),
        "exact_p95" => grouping(
            move |f: &Flow| (f.app == like.app).then_some(0),
            |tally: &mut Tally, f| tally.add(f.rtt_us),
            |groups: Groups<Tally>, _| {
                let p95 = groups.first().and_then(|(_, tally)| tally.quantile(95));
                Shape::Ordered(vec![vec![p95.map_or(Cell::Null, Int)]])
            },
        ),
        unknown => panic!("the oracle does not know the query {unknown}"),
    }
}

/// A row for each group, ordered by its keys.
pub fn by_key<S>(row: impl Fn(usize, S) -> Vec<Cell>) -> impl FnOnce(Groups<S>, &World) -> Shape {
    move |groups, _| {
        let mut rows: Vec<Vec<Cell>> = groups.into_iter().map(|(key, state)| row(key, state)).collect();
        rows.sort_by(|a, b| a.partial_cmp(b).expect("keys differ, and come first"));
        Shape::Ordered(rows)
    }
}

/// Sums of `values` by `key`, ordered by key.
pub fn sums<R: Row, const N: usize>(
    key: impl Fn(&R) -> Option<usize> + Send + 'static,
    values: impl Fn(&R) -> [i64; N] + Send + 'static,
    row: impl Fn(usize, [i64; N]) -> Vec<Cell> + Send + 'static,
) -> Box<dyn Fold>
where
    [i64; N]: State,
{
    grouping(key, move |sums: &mut [i64; N], row| sums.absorb(values(row)), by_key(row))
}

/// The keys with the `limit` largest sums of `value`.
pub fn top<R: Row>(
    limit: usize,
    key: impl Fn(&R) -> Option<usize> + Send + 'static,
    value: impl Fn(&R) -> i64 + Send + 'static,
    key_cells: impl Fn(usize, &World) -> Vec<Cell> + Send + 'static,
) -> Box<dyn Fold> {
    let finish = move |groups: Groups<[i64; 1]>, world: &World| {
        let totals = groups.into_iter().map(|(key, [total])| (key, total));
        leaders(limit, totals, |key| key_cells(key, world))
    };
    grouping(key, move |[total]: &mut [i64; 1], row| *total += value(row), finish)
}

/// The groups with the `limit` largest scores, each as its `cells` and then its score.
pub fn leaders<G>(
    limit: usize,
    scores: impl IntoIterator<Item = (G, i64)>,
    cells: impl Fn(G) -> Vec<Cell>,
) -> Shape {
    let mut scores = Vec::from_iter(scores);
    scores.sort_unstable_by_key(|&(_, score)| Reverse(score));
    let least = scores.get(limit - 1).map_or(i64::MIN, |&(_, score)| score);
    let candidates = scores.into_iter().take_while(|&(_, score)| score >= least);
    let row = |(group, score)| [cells(group), vec![Int(score)]].concat();
    Shape::Top { candidates: candidates.map(row).collect(), limit }
}
