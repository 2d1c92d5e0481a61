//! When a vote is handed on, so that no machine's flash takes a voter's writes for long. See `journal/votes-in-turn.md`.
//!
//! Nothing is stored. Each voter notes who has come since it did, and the others are older than it. One vote is handed on at a
//! time, so a peer that was away for hours still knows most of the voters. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use consensus::VOTERS;
use net::PeerId;
use tokio::time::Instant;

/// With fewer, each would vote for most of the time anyway.
const FEWEST_PEERS: usize = 2 * VOTERS;

pub(super) struct Turns {
    /// Zero if votes are not handed on.
    length: Duration,
    /// When each was first seen as a voter.
    since: BTreeMap<PeerId, Instant>,
}

impl Turns {
    pub fn new(length: Duration) -> Turns {
        Turns { length, since: BTreeMap::new() }
    }

    pub fn observe(&mut self, voters: impl Iterator<Item = PeerId>, now: Instant) {
        self.since = voters.map(|voter| (voter, self.since.get(&voter).copied().unwrap_or(now))).collect();
    }

    /// If a vote is due to be handed on, the voters, those who have served longest first. Among equals `me` is last.
    pub fn due(&self, me: PeerId, peers: usize, now: Instant) -> Vec<PeerId> {
        let has_rested = self.since.values().all(|&since| now - since >= self.length / VOTERS as u32);
        let is_due = has_rested && !self.length.is_zero() && peers >= FEWEST_PEERS;
        let mut voters = Vec::from_iter(self.since.keys().copied().filter(|_| is_due));
        voters.sort_by_key(|voter| (self.since[voter], *voter == me));
        voters
    }
}
