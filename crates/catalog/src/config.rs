//! How a peer finds the cluster, and the settings that a cluster is founded with.

use std::time::Duration;

use net::PeerId;
use records::{CellId, FailureZone, Settings};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub domain: String,
    pub zone: Option<FailureZone>,
    /// The cell that this peer's disk has fragments of.
    pub cell: Option<CellId>,
    /// Peers to ask for the cluster. The first of them founds it, once every one of them has said that it
    /// knows of none. So the first must list at least 13, and should list 14 or more: while one of them keeps
    /// its disk, no second cluster can be founded. Any other peer needs only one that is alive.
    pub seeds: Vec<(PeerId, String)>,
    pub founding: Founding,
    pub settings: Settings,
    /// For about how long a peer votes before another takes its turn. Zero is for ever.
    pub vote_turn: Duration,
    /// While a restore has yet to serve, [that of this peer's copy](crate::StoredCopy::last_term).
    pub last_term_of_copy: Option<u64>,
}

/// What the first seed does when no seed knows of a cluster. They may all have lost their disks, while it lives on elsewhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Founding {
    /// For simulations and tests.
    AtOnce,
    /// Only if this process has been [asked to](net::Net::ask_to_found). No file holds that request, so no image of a disk repeats it.
    #[default]
    OnRequest,
}
