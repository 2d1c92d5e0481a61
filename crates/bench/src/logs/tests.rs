use std::collections::{HashMap, HashSet};

use arrow::array::AsArray;
use arrow::datatypes::{Decimal128Type, TimestampMicrosecondType};

use super::*;

fn whole_week(world: &World, table: Table, rows: u32) -> Append {
    Append { table, switches: Switches::ALL, arrival: world.week(), rows }
}

fn flows(world: &World, append: &Append) -> Vec<Flow> {
    let Rows::Traffic(flows) = world.rows(append) else { panic!("not traffic") };
    flows
}

/// How often each key occurs, the most common first.
fn ranked(keys: impl Iterator<Item = u32>) -> Vec<f64> {
    let mut counts = HashMap::new();
    keys.for_each(|key| *counts.entry(key).or_insert(0.0) += 1.0);
    let mut counts: Vec<f64> = counts.into_values().collect();
    counts.sort_by(|a, b| b.total_cmp(a));
    counts
}

#[test]
fn rows_depend_on_the_seed_and_the_append_alone() {
    let world = World::new(1);
    let history = world.history(200_000, 20_000, 14);
    for append in history.bulk.iter().take(20).chain(history.small.iter().take(20)) {
        assert_eq!(world.csv(append), world.csv(append));
    }
    assert_eq!(world.csv(&history.bulk[3]), World::new(1).csv(&history.bulk[3]));
    assert_ne!(world.rows(&history.bulk[3]), World::new(2).rows(&history.bulk[3]));
}

#[test]
fn the_history_keeps_to_the_limits_of_loading() {
    let world = World::new(3);
    let History { bulk, small } = world.history(100_000_000, 10_000_000, 28);
    let rows = |appends: &[Append]| appends.iter().map(|append| i64::from(append.rows)).sum::<i64>();
    assert!((rows(&bulk) - 90_000_000).abs() < 200, "{}", rows(&bulk));
    assert!((rows(&small) - 10_000_000).abs() < 200, "{}", rows(&small));
    assert!(bulk.iter().all(|a| a.rows <= 100_000 && a.arrival.end - a.arrival.start <= 6 * HOUR));
    assert!(small.iter().all(|a| (56..=74).contains(&a.rows) && a.switches.ids().count() == 1));
}

#[test]
fn a_feed_has_every_row_once_in_turns_of_five_seconds() {
    let feed = Feed::new(140, 3_000_000, WEEK, 1);
    let world = World::spanning(3, WEEK, Some(feed));
    let senders = world.senders(feed);
    let turns = (0..feed.rounds).flat_map(|round| senders.iter().map(move |sender| (sender, round)));
    let appends: Vec<Append> = turns.flat_map(|(sender, round)| world.turn(sender, round)).collect();
    let rows: i64 = appends.iter().map(|append| i64::from(append.rows)).sum();
    assert_eq!((senders.len(), feed.rounds), (140, 321));
    assert!((rows - 3_000_000).abs() < 280, "{rows}");
    assert!(appends.is_sorted_by_key(|append| append.arrival.end));
    assert!(appends.iter().all(|a| a.arrival.end - a.arrival.start == TURN && a.switches.ids().count() == 1));
    assert_eq!(appends.last().map(|append| append.arrival.end), Some(world.past().end));
}

#[test]
fn traffic_is_skewed_and_sometimes_late() {
    let world = World::new(4);
    let day = world.week().end - DAY..world.week().end;
    let flows =
        flows(&world, &Append { arrival: day.clone(), ..whole_week(&world, Table::Traffic, 500_000) });
    let exponent = |counts: Vec<f64>| (counts[0] / counts[9]).log10();
    assert!((exponent(ranked(flows.iter().map(|flow| flow.switch.into()))) - 0.6).abs() < 0.05);
    assert!((exponent(ranked(flows.iter().map(|flow| flow.destination))) - 1.0).abs() < 0.05);
    // Half of the late rows of one day fall into the day before.
    assert!((2_000..3_000).contains(&flows.iter().filter(|flow| flow.ts < day.start).count()));
    assert!(flows.iter().all(|flow| flow.rtt_us.is_some() == (flow.protocol == Protocol::Tcp)));
    assert!(flows.iter().any(|flow| flow.bytes > 1 << 30));

    let destinations: HashSet<u32> = flows.iter().map(|flow| flow.destination).collect();
    let addresses: HashSet<_> = destinations.iter().map(|&rank| world.destination_address(rank)).collect();
    assert_eq!(addresses.len(), destinations.len());
}

#[test]
fn a_row_is_about_130_bytes_of_csv() {
    let world = World::new(5);
    for table in Table::ALL {
        let bytes = world.csv(&whole_week(&world, table, 20_000)).len() / 20_000;
        assert!((118..=140).contains(&bytes), "{table:?}: {bytes}");
    }
}

#[test]
fn csv_reads_back_as_the_rows() {
    let world = World::new(6);
    let append = whole_week(&world, Table::Errors, 2_000);
    let (batch, Rows::Errors(faults)) = (world.record_batch(&append), world.rows(&append)) else { panic!() };
    let times = batch["ts"].as_primitive::<TimestampMicrosecondType>();
    assert!(times.values().iter().copied().eq(faults.iter().map(|fault| fault.ts * 1_000)));
    let powers = batch["rx_power_dbm"].as_primitive::<Decimal128Type>();
    assert!(powers.iter().eq(faults.iter().map(|fault| fault.rx_power.map(i128::from))));
    let messages = batch["message"].as_string::<i32>();
    assert!(messages.iter().flatten().eq(faults.iter().map(|fault| fault.message.as_str())));
}
