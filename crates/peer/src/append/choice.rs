//! Which group an append is meant for.
//!
//! A client that sends the same rows again must not hand some peer a second slot of them (invariant 1). So a
//! producer's sequence draws the same home on every peer of a cell, and whatever stands in for that home keeps
//! its members in their slots.
//!
//! A day's rows may be kept to a few of a cell's homes. A query then calls on those of its days only, and the edges of
//! its window, which rollups leave, fall in two or three groups and not in all.

use std::num::NonZero;

use catalog::{Group, View};
use host::Host;
use layout::{HOUR, Summary};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Producer;

const DAY: i64 = 24 * HOUR;

/// The first draws an append's home, and the others the homes that it should rather go to than to any other.
pub(super) type Lots = [u64; 3];

pub(super) fn lot(host: &Host, producer: &Producer) -> u64 {
    producer
        .as_ref()
        .map_or_else(|| host.random(), |(name, sequence)| xxh3_64_with_seed(name.as_bytes(), *sequence))
}

/// One of so many lots that the day of the latest row has, whatever the table, and then the same of the next days. Their
/// homes get that day's late rows, so rows that are turned aside to them bring no query to one more home.
pub(super) fn within_day(lot: u64, rows: &Summary, lots: Option<NonZero<u32>>) -> Lots {
    let Some(((_, latest), lots)) = rows.time.zip(lots) else { return [lot; _] };
    let (day, lot) = (latest.div_euclid(DAY), lot % u64::from(lots.get()));
    std::array::from_fn(|later| xxh3_64_with_seed(&(day + later as i64).to_le_bytes(), lot))
}

/// By rendezvous hashing, so that a change to one home leaves the lots of the others alone.
pub(super) fn home(view: &View, lot: u64) -> Option<&Group> {
    let homes = view.groups().filter(|group| group.parent.is_none());
    homes.max_by_key(|group| xxh3_64_with_seed(&group.id.0.to_le_bytes(), lot))
}
