//! Counts the bytes that a round moves, also for work whose result nobody uses.
//!
//! Each peer has all its calls for a round in one [`Ledger`], and its replies say where that stands. So a later reading
//! replaces an earlier one. If some calls were cancelled, or passed on by those who served them, no reply tells of them. The
//! relay then asks the members of those groups for their ledgers, which also have the calls that they served for peers that are
//! now out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{Health, Ledger, PeerId};
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::protocol::Spent;

/// A round waits for a slow member's ledger for one part in so many of its own time.
const PATIENCE_PARTS: u32 = 8;
/// It does not wait for the last of each so many. In a large cell some are always late, and others have their calls too.
const FOR_A_LATE_ONE: usize = layout::WIDTH + 1;

/// What each peer's calls are known to have moved.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traffic(BTreeMap<PeerId, u64>);

impl FromIterator<(PeerId, u64)> for Traffic {
    fn from_iter<I: IntoIterator<Item = (PeerId, u64)>>(readings: I) -> Self {
        Traffic(readings.into_iter().collect())
    }
}

impl Traffic {
    pub fn add(&mut self, other: Traffic) {
        for (peer, bytes) in other.0 {
            let known = self.0.entry(peer).or_default();
            *known = bytes.max(*known);
        }
    }

    pub fn total(&self) -> u64 {
        self.0.values().fold(0, |sum, &bytes| sum.saturating_add(bytes))
    }

    /// For each caller, its own count or the sum of the others' counts of it, whichever is more.
    fn of(ledgers: impl Iterator<Item = (PeerId, Ledger)>) -> Traffic {
        let (mut by_callers, mut by_others) = (Traffic::default(), Traffic::default());
        for (peer, Ledger { called, served }) in ledgers {
            by_callers.0.insert(peer, called);
            for (caller, bytes) in served {
                let sum = by_others.0.entry(caller).or_default();
                *sum = sum.saturating_add(bytes);
            }
        }
        by_callers.add(by_others);
        by_callers
    }
}

impl Node {
    /// Of this peer's calls for the round that it is working on.
    pub(crate) fn traffic(&self) -> Traffic {
        let bytes = self.net.with_ledger(|ledger| ledger.called);
        Traffic((bytes > 0).then_some((self.net.me(), bytes)).into_iter().collect())
    }

    /// Of a round that `took` so long, by the ledgers of the `peers` that answer soon.
    pub(crate) async fn traffic_among(&self, peers: &BTreeSet<PeerId>, took: Duration) -> Traffic {
        let ask = async |peer| {
            let patience = match self.net.health(peer) {
                health if health.is_silent() => return None,
                // It has not even answered the ping that the round began with.
                _ if self.net.unanswered(peer) > took / 2 => return None,
                Health::Up => self.net.timeout().max(took / PATIENCE_PARTS),
                _ => took / PATIENCE_PARTS,
            };
            Some((peer, self.net.within(patience, self.net.call(peer, Spent)).await?.ok()?.ok()?))
        };
        let asked: FuturesUnordered<_> = peers.iter().copied().map(ask).collect();
        let ledgers: Vec<_> = asked.take(peers.len() - peers.len() / FOR_A_LATE_ONE).collect().await;
        Traffic::of(ledgers.into_iter().flatten())
    }
}

impl Spent {
    pub async fn run(self, node: &Node, _relay: PeerId) -> <Self as net::Request>::Reply {
        Ok(node.net.with_ledger(|ledger| ledger.clone()))
    }
}
