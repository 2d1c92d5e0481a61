//! The states of recovery, and the one decision that lets rows be deleted.
//!
//! The catalog's log can lose its end in two ways. `recover` gives entries up, and knows where it cut. Or over four voters have
//! bad disks at a blackout, and the catalog goes on without knowing what it has forgotten.
//!
//! - `phase` says how far the cluster has got with such a loss.
//! - `doubt` says whether one peer can rule such a loss out.
//! - `clearance` decides by both whether that peer may delete some rows.
//! - `evidence` lists what shows a peer that the catalog has forgotten commits.
//!
//! Nothing here does I/O, reads a clock or knows the catalog's records. `records` and `peer` supply the facts.

mod clearance;
mod doubt;
mod evidence;
#[cfg(test)]
mod model;
mod phase;

pub use clearance::{Clearance, HeldStripe, LoosePiece, Need, Objection, Rows, SpareNote, UnreadLog};
pub use clearance::{is_doomed, may_delete};
pub use doubt::{Doubt, Sight, Standing, Testimony, Verdict, verdict};
pub use evidence::Evidence;
pub use phase::{Loss, Phase};
