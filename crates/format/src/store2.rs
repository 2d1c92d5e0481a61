//! The store's files at version 2, which commit f03f0682 wrote. Never change these types.

use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 2;

pub type ColumnId = u16;
/// The start of a span, as a step from the one before, and its width.
pub type Step = (i64, u128);

/// A record in `log/`.
#[derive(Serialize, Deserialize)]
pub struct Staged {
    pub append: u64,
    pub table: u64,
    pub group: u64,
    pub born: u64,
    pub piece: Piece,
}

#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub slot: u8,
    pub directory: Directory,
    pub lanes: Vec<u8>,
    pub digests: [u64; 14],
}

#[derive(Serialize, Deserialize)]
pub struct Directory {
    pub rows: Vec<u16>,
    pub flags: Vec<u8>,
    pub snapshots: Vec<u64>,
    pub minutes: Vec<Step>,
    pub index: Vec<(ColumnId, Vec<Step>)>,
    pub heap_words: Vec<(ColumnId, Vec<u32>)>,
}

/// The record that opens a file in `fragments/`.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub name: StripeName,
    pub slot: u8,
    pub lines: u64,
    pub zones: u64,
    pub digests: [u64; 14],
    pub directory: Section,
    pub checks: Section,
    pub lanes: Vec<(Lane, Section)>,
}

#[derive(Serialize, Deserialize)]
pub struct StripeName {
    pub id: u64,
    pub appends: u32,
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Section {
    pub offset: u64,
    pub len: u32,
    pub checksum: [u8; 8],
}

#[derive(Serialize, Deserialize)]
pub struct Lane {
    pub column: ColumnId,
    pub part: Part,
}

#[derive(Serialize, Deserialize)]
pub enum Part {
    Low,
    High,
    Null,
}
