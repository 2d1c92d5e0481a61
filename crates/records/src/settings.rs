//! The settings that a cluster is founded with.

use serde::{Deserialize, Serialize};

/// Only the founder's count: they are stored in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub cell_size: u32,
    /// A stripe closes once it has this many rows. With the usual number, stripes of small appends grow larger.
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

impl Settings {
    pub const USUAL_STRIPE_ROWS: u64 = 250_000;
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            cell_size: 140,
            stripe_rows: Settings::USUAL_STRIPE_ROWS,
            expected_peers: 0,
            voter_grace_ms: 10_000,
            rewrite_ms: 600_000,
            producer_bytes: 64 << 20,
        }
    }
}
