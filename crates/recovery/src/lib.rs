//! The states of recovery.
//!
//! The catalog's log can lose its end in two ways. `recover` gives entries up, and knows where it cut. Or over four voters have
//! bad disks at a blackout, and the catalog goes on without knowing what it has forgotten.
//!
//! - `phase` says how far the cluster has got with such a loss.
//! - `evidence` lists what shows a peer that the catalog has forgotten commits.
//!
//! Nothing here does I/O, reads a clock or knows the catalog's records. `records` and `peer` supply the facts.

mod evidence;
mod phase;

pub use evidence::Evidence;
pub use phase::{Loss, Phase};
