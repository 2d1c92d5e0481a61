//! Datagrams of flows that the network delivers twice.
//!
//! An exporter that numbers its datagrams never sends the same bytes twice, so a repeat is a duplicate. One that leaves
//! the number as it is may send equal flows within a second. So a repeat is a duplicate only once the numbers have shown
//! that its exporter counts. Forgetting a datagram loses no flow.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::parse::Numbered;
use crate::trail::Trail;

/// A datagram is remembered for this long at least, unless [`MOST_DATAGRAMS`] follow it sooner.
const PERIOD: Duration = Duration::from_secs(60);
/// Two sets of so many take 2.3 MiB.
const MOST_DATAGRAMS: usize = 100_000;
/// So many take 2.1 MiB. With more, all count as newly heard.
const MOST_STREAMS: usize = 100_000;

#[derive(Default)]
pub struct Duplicates {
    hasher: RandomState,
    /// The number of each stream's latest datagram with flows.
    latest: HashMap<u64, u32>,
    /// Hashes of senders and bytes, from `since` on and from the period before.
    newer: HashSet<u64>,
    older: HashSet<u64>,
    since: Duration,
    trail: Arc<Trail>,
}

impl Duplicates {
    pub fn new(trail: Arc<Trail>) -> Self {
        Self { trail, ..Self::default() }
    }

    /// The flows that `parse` finds in a datagram, or `None` for a duplicate. `now` is by a clock that never jumps.
    pub fn parse_once<T>(
        &mut self,
        (sender, bytes): (SocketAddr, &[u8]),
        Numbered { source, sequence, header }: Numbered,
        now: Duration,
        parse: impl FnOnce() -> Vec<T>,
    ) -> Option<Vec<T>> {
        self.forget_the_old(now);
        let (datagram, stream) =
            (self.hasher.hash_one((sender, bytes)), self.hasher.hash_one((sender, source)));
        let (doubtful, has_come) =
            (!datagram, |hash| self.newer.contains(&hash) || self.older.contains(&hash));
        let has_moved_on = || self.latest.get(&stream).is_some_and(|&latest| latest != sequence);
        // An sFlow agent repeats its headers after a reboot. More bits of the content would confirm a guess at a record.
        let name = xxh3_64(&format::encode(&(sender, header, bytes.len(), xxh3_64(bytes) as u16)));
        let came_before_the_restart = now < PERIOD && self.trail.came_in_the_last_run(name);
        if came_before_the_restart || has_come(datagram) || has_come(doubtful) && has_moved_on() {
            return None;
        }
        let flows = parse();
        // A copy may still be of use if this one came before its template or its rate.
        if flows.is_empty() {
            return Some(flows);
        }
        if self.latest.len() >= MOST_STREAMS {
            self.latest.clear();
        }
        let previous = self.latest.insert(stream, sequence);
        // An exporter that numbers nothing leaves the number at 0, as a rule.
        let counts = previous.map_or(sequence > 0, |previous| previous != sequence);
        self.newer.insert(if counts { datagram } else { doubtful });
        if counts {
            self.trail.note(name);
        }
        Some(flows)
    }

    fn forget_the_old(&mut self, now: Duration) {
        if now >= self.since + 2 * PERIOD {
            self.newer.clear();
        }
        if now >= self.since + PERIOD || self.newer.len() >= MOST_DATAGRAMS {
            (self.older, self.since) = (std::mem::take(&mut self.newer), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_taken(seen: &mut Duplicates, sequence: u32, second: u64) -> bool {
        let (sender, numbered) = (([192, 0, 2, 1], 9).into(), Numbered { source: 0, sequence, header: 0 });
        let now = Duration::from_secs(second);
        seen.parse_once((sender, &sequence.to_be_bytes()), numbered, now, || vec![()]).is_some()
    }

    #[test]
    fn a_datagram_is_remembered_for_a_minute_and_in_bounded_memory() {
        let seen = &mut Duplicates::default();
        assert_eq!([59, 60, 119, 120, 400].map(|at| is_taken(seen, 2, at)), [true, false, false, true, true]);
        let most = MOST_DATAGRAMS as u32;
        assert!((3..3 * most).all(|sequence| is_taken(seen, sequence, 400)));
        assert!(!is_taken(seen, 2 * most, 400));
        assert!(seen.newer.len() + seen.older.len() <= 2 * MOST_DATAGRAMS);
    }
}
