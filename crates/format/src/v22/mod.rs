//! The catalog's files at version 22, which commit f03f0682 wrote. Never change these types.
//!
//! They have the names that the live types had then, where the comments on their meaning are. Postcard does not show
//! newtypes or pointers, so ids are plain numbers here. A test holds the types to the shapes in `shapes/released`.

mod commands;
mod state;

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::commands::*;
pub use self::state::*;
use crate::{Undecodable, carry, decode};

pub const VERSION: u32 = 22;

/// Reads an `Old`, if the payload has this version.
pub fn read<Old: DeserializeOwned>(version: u32, payload: &[u8]) -> Result<Old, Undecodable> {
    if version == VERSION { decode(payload) } else { Err(Undecodable::Version(version)) }
}

/// The [`crate::Kind::upgrade`] of a record that [`carry`] converts without help.
pub fn carried<Old: Serialize + DeserializeOwned, New: Serialize + DeserializeOwned>(
    version: u32,
    payload: &[u8],
) -> Result<New, Undecodable> {
    carry(read::<Old>(version, payload)?)
}

pub type AppendId = u64;
pub type BuildId = u64;
pub type CellId = u32;
pub type ColumnId = u16;
pub type Digest = u64;
pub type Family = u8;
pub type Fingerprint = [u8; 32];
pub type GroupId = u64;
pub type Members = [PeerId; 14];
pub type PeerId = u32;
pub type Process = u64;
pub type RollupId = u64;
pub type Slot = u8;
pub type SlotSet = u16;
pub type Snapshot = u64;
pub type StripeId = u64;
pub type TableId = u64;

#[derive(Serialize, Deserialize)]
pub struct Duration {
    pub secs: u64,
    pub nanos: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Range<T> {
    pub start: T,
    pub end: T,
}

/// The record of `catalog/checkpoint`.
#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub last: LogId,
    pub process: Process,
    pub membership: StoredMembership,
    pub state: State,
    pub term_ends: Vec<EntryId>,
}

/// A record of `catalog/log`.
#[derive(Serialize, Deserialize)]
pub enum LogRecord {
    Vote(Vote),
    Entry(LogEntry),
    Truncate(u64),
    Committed(LogId),
    Synced(u64),
}

/// The record of `catalog/roster`.
#[derive(Serialize, Deserialize)]
pub struct Roster {
    pub cluster: u64,
    pub index: u64,
    pub voters: Vec<PeerId>,
    pub members: BTreeMap<PeerId, String>,
    pub former: BTreeMap<PeerId, String>,
}

/// The record of `catalog/tokens`.
#[derive(Serialize, Deserialize)]
pub struct Tokens {
    pub snapshot: Snapshot,
    pub access: Access,
}

/// The record of `catalog/periods`.
#[derive(Serialize, Deserialize)]
pub struct Periods {
    pub snapshot: Snapshot,
    pub history: Option<(EntryId, Vec<EntryId>)>,
    pub floors: BTreeMap<TableId, Floor>,
    pub by_table: BTreeMap<TableId, Duration>,
}

/// The record of `catalog/panels`.
#[derive(Serialize, Deserialize)]
pub struct Panels {
    pub edition: Edition,
    pub sitting: Vec<Arbiter>,
    pub next: Option<Vec<Arbiter>>,
}

#[derive(Serialize, Deserialize)]
pub struct Floor {
    pub time: i64,
    pub expired_by: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Edition {
    pub recovery: u64,
    pub step: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Arbiter {
    pub id: PeerId,
    pub address: String,
    pub process: Option<Process>,
}

#[derive(Serialize, Deserialize)]
pub struct LeaderId {
    pub term: u64,
    pub node_id: PeerId,
}

#[derive(Serialize, Deserialize)]
pub struct LogId {
    pub leader_id: LeaderId,
    pub index: u64,
}

#[derive(Serialize, Deserialize)]
pub struct EntryId {
    pub log_id: LogId,
    pub process: Process,
}

#[derive(Serialize, Deserialize)]
pub struct Vote {
    pub leader_id: LeaderId,
    pub committed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct LogEntry {
    pub log_id: LogId,
    pub payload: Payload,
}

#[derive(Serialize, Deserialize)]
pub enum Payload {
    Blank,
    Normal(Batch),
    Membership(Membership),
}

/// Its `proposals` are a list of [`Proposal`], encoded.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub process: Process,
    pub proposals: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredMembership {
    pub log_id: Option<LogId>,
    pub membership: Membership,
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    pub configs: Vec<BTreeSet<PeerId>>,
    pub nodes: BTreeMap<PeerId, Node>,
}

#[derive(Serialize, Deserialize)]
pub struct Node {
    pub addr: String,
}
