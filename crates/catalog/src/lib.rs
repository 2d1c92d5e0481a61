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

mod access;
mod change;
mod command;
mod dates;
mod feed;
mod feeders;
mod files;
mod handle;
mod join;
mod labels;
mod latest;
mod lookups;
mod node;
mod panel;
mod periods;
mod placement;
mod propose;
mod records;
mod retention;
mod rollups;
mod roster;
mod settings;
mod state;
mod tokens;
mod view;
mod voter;

pub use access::{Access, AccessChange, Author, Fingerprint, Invitation, ROOT_TOKEN, Role, Verifier};
pub use command::{Command, Commit, Outcome, Purpose, Refusal, Target, Ticket};
pub use feeders::seniority;
pub use handle::{Catalog, CatalogError};
pub use lookups::MAX_LOOKUP_BYTES;
pub use panel::Panels;
pub use placement::Loads;
pub use records::{CellId, Condition, Group, Members, PeerInfo, Stripe, seats};
pub use retention::Retention;
pub use rollups::{Build, BuildId, Rechain, Rollup, RollupId, SheetSize};
pub use settings::{Config, Founding, Settings};
pub use view::View;
pub use voter::{OverruleError, Overruled};

/// The slots of a group.
const WIDTH: usize = 14;

/// How many peers may be out, and how many disks may be empty, old or rotten.
const LOSSES: usize = 4;

/// The fewest with which the catalog bears both: see `voter::quorum`.
pub const VOTERS: usize = 3 * LOSSES + 1;
