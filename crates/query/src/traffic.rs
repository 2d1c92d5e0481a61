//! Counts the bytes that a round moves, also for work whose result nobody uses.
//!
//! A peer counts all its calls for a round on one meter, and its replies say where that stands. So a later reading
//! replaces an earlier one, and includes whatever was cancelled in between.

use std::collections::{BTreeMap, VecDeque};

use net::{Meter, PeerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::protocol::{Origin, Spent};

/// How many rounds' meters a peer keeps.
const MOST_METERS: usize = 256;

/// The latest reading of each peer's meter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traffic(BTreeMap<PeerId, u64>);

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
}

/// By query and round, the last used first.
#[derive(Default)]
pub(crate) struct Meters(Mutex<VecDeque<((u64, u32), Meter)>>);

impl Node {
    pub(crate) fn meter(&self, origin: &Origin) -> Meter {
        let (key, mut meters) = ((origin.claim.query, origin.round), self.meters.0.lock());
        let known = meters.iter().position(|(known, _)| *known == key).and_then(|place| meters.remove(place));
        meters.truncate(MOST_METERS - 1);
        meters.push_front(known.unwrap_or((key, Meter::default())));
        meters[0].1.clone()
    }

    pub(crate) fn traffic(&self, origin: &Origin) -> Traffic {
        let bytes = self.meter(origin).total();
        Traffic((bytes > 0).then_some((self.net.me(), bytes)).into_iter().collect())
    }
}

impl Spent {
    pub async fn run(self, node: &Node, _relay: PeerId) -> <Self as net::Request>::Reply {
        Ok(node.traffic(&self.0))
    }
}
