//! The catalog: the cluster's `records`, kept in a `consensus` log and brought to every peer.
//!
//! Each part uses only those above it:
//!
//! - `machine` makes the records the log's state machine.
//! - `views` holds this peer's [`View`] of its own cell, and `tokens` and `gate` keep parts of that on disk.
//! - `routes` knows whom to ask: the feeders, who stand between a cell and the voters, or the voters, or the seeds.
//! - `arbiters` decide between the voters and a `recover` that would give them up.
//! - `latest` reads the snapshot, `feed` carries changes to the views, and `propose` carries commands to the leader.
//! - `warrant` carries an administrator's commands there, and has the leader check who may propose what.
//! - `revocations` keeps proof of each revocation, and repeats those that the log has lost.
//! - `steward` is the leader's work, `join` is a newcomer's, and `departure` that of a peer that is told to stop.
//! - `recovery` goes on from the best log that is left.
//! - `texts` reads the texts in the trash from a voter, and `hindsight` asks the voters what was the latest some time ago.
//! - `stored_copy` reads the log of a stopped peer, for a restore.
//! - `handle` puts them together.
//!
//! No row passes through here, and nothing here knows what a fragment holds.

mod arbiters;
mod config;
mod departure;
mod error;
mod feed;
mod gate;
mod handle;
mod hindsight;
mod join;
mod latest;
mod machine;
mod propose;
mod recovery;
mod revocations;
mod routes;
mod shared_reads;
mod steward;
mod stored_copy;
mod texts;
mod tokens;
mod views;
mod warrant;
mod whereabouts;
mod window;

pub use config::{Config, Founding};
pub use consensus::{GAP, VOTERS, believed};
pub use error::CatalogError;
pub use feed::Following;
pub use gate::{check_saved_gate, demand_version};
pub use handle::Catalog;
pub use records::changeover;
pub use records::{
    Access, AccessChange, AppendRequest, Author, Build, BuildId, CellId, Command, Commit, Condition,
    Fingerprint, Group, Invitation, Loads, MAX_LOOKUP_BYTES, Members, Outcome, Panel, Panels, PeerInfo,
    Purpose, ROOT_TOKEN, Rechain, Refusal, Retention, Role, Rollup, RollupId, Settings, SheetSize, Stripe,
    Target, Ticket, Undated, Verifier, View, draft_name, is_draft, seats, seniority, unconfirmed,
};
pub use records::{Batches, FailureZone, GroupOutline};
pub use records::{Behind, Fenced, Generation, Note, Pieces};
pub use records::{Cause, Clock, Creation, Hold, Purged, Tick, Trashed, due_horizon};
pub use records::{Cohort, Run, State, StripeRef, Tally, UpgradeStep, by_placement};
pub use records::{EndedText, MOST_TEXT_BYTES, Text, TextListing, WantedTexts};
pub use records::{Find, Finds, Found, Remainder};
pub use recovery::{RecoverError, Recovered};
pub use revocations::Revoked;
pub use stored_copy::StoredCopy;
pub use warrant::{Guard, Warrant};
