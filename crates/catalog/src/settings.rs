//! How a peer finds the cluster, and the settings that a cluster is founded with.

use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::CellId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub domain: String,
    /// The cell that this peer's disk has fragments of.
    pub cell: Option<CellId>,
    /// Peers to ask for the cluster. The first of them founds it, once every one of them has said that it
    /// knows of none. So the first must list at least 13, and should list 14 or more: while one of them keeps
    /// its disk, no second cluster can be founded. Any other peer needs only one that is alive.
    pub seeds: Vec<(PeerId, String)>,
    pub founding: Founding,
    pub settings: Settings,
}

/// What the first seed does when no seed knows of a cluster. They may all have lost their disks, while it lives on elsewhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Founding {
    /// For simulations and tests.
    AtOnce,
    /// Only if its directory holds the [permit](Founding::permit) for the cluster of this number, which is then used up.
    /// It is kept with the data, so that whatever takes the data away leaves no permit behind.
    WithPermit(u64),
    #[default]
    Never,
}

impl Founding {
    /// The name of an empty file.
    pub fn permit(cluster: u64) -> String {
        format!("permit-to-found-{cluster}")
    }
}

/// Only the founder's count: they are stored in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub cell_size: u32,
    /// A stripe closes once it has this many rows.
    pub stripe_rows: u64,
    /// The first cells are formed once this many peers have joined, or none more has for a minute.
    pub expected_peers: u32,
    /// A voter that has been silent for this long is replaced.
    pub voter_grace_ms: u64,
    /// How often a voter writes its files anew, so that rot in them does not last.
    pub rewrite_ms: u64,
    /// The memory that each voter may spend on remembering producers.
    pub producer_bytes: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            cell_size: 140,
            stripe_rows: 250_000,
            expected_peers: 0,
            voter_grace_ms: 10_000,
            rewrite_ms: 600_000,
            producer_bytes: 64 << 20,
        }
    }
}
