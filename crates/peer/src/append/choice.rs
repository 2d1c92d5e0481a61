//! Which group an append is meant for.
//!
//! A client that sends the same rows again must not hand some peer a second slot of them (invariant 1). So a
//! producer's sequence draws the same home on every peer of a cell, and whatever stands in for that home keeps
//! its members in their slots.

use catalog::{Group, View};
use host::Host;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Producer;

pub(super) fn lot(host: &Host, producer: &Producer) -> u64 {
    producer
        .as_ref()
        .map_or_else(|| host.random(), |(name, sequence)| xxh3_64_with_seed(name.as_bytes(), *sequence))
}

/// By rendezvous hashing, so that a change to one home leaves the lots of the others alone.
pub(super) fn home(view: &View, lot: u64) -> Option<&Group> {
    let homes = view.groups().filter(|group| group.parent.is_none());
    homes.max_by_key(|group| xxh3_64_with_seed(&group.id.0.to_le_bytes(), lot))
}
