//! The catalog: the cluster's replicated record of tables, peers, groups and stripes.
//!
//! - `placement` chooses who gets which slot, on the peer that proposes. The log holds only what it chose.
//! - `state` checks and applies commands, purely, and says what changed.
//! - `voter` runs that state machine under Raft on 13 of the peers, and brings back those who restart.
//! - `panel` says which peers decide between the voters and a `recover` that would give them up.
//! - `feed` carries the changes to every peer, which keeps a [`View`] of its own cell.
//! - `feeders` stand between a cell and the voters in a large cluster.
//! - `propose` carries commands to the leader in batches, and `latest` reads the snapshot without it.
//!
//! No row passes through here, and nothing here knows what a fragment holds.

mod arbiters;
mod config;
mod feed;
mod feeders;
mod handle;
mod join;
mod latest;
mod node;
mod propose;
mod recovery;
mod roster;
mod tokens;
mod voter;

pub use config::{Config, Founding};
pub use handle::{Catalog, CatalogError};
use layout::log::LOSSES;
pub use records::{
    Access, AccessChange, Author, Build, BuildId, CellId, Command, Commit, Condition, Fingerprint, Group,
    Invitation, Loads, MAX_LOOKUP_BYTES, Members, Outcome, Panels, PeerInfo, Purpose, ROOT_TOKEN, Rechain,
    Refusal, Retention, Role, Rollup, RollupId, Settings, SheetSize, Stripe, Target, Ticket, Verifier, View,
    seats, seniority,
};
pub use recovery::{RecoverError, Recovered};

/// The fewest with which the catalog bears both: see `voter::quorum`.
pub const VOTERS: usize = 3 * LOSSES + 1;
