//! How rows become symbols: schemas, families, zones, lines and slots.
//!
//! It knows nothing of disks, peers or queries. It also has the names that higher crates share, in `ids` and `log`.

mod balance;
mod diagonal;
mod directory;
mod edition;
mod encode;
mod families;
mod heap;
mod ids;
mod labels;
mod lane;
mod lanes;
pub mod log;
mod mirrors;
mod name;
mod piece;
mod print;
mod read;
mod schema;
mod scrap;
mod sql_view;
mod summary;
mod texts;
mod values;
mod words;
mod zoning;

pub use code::{DATA, PARITY, Position, Slice, WIDTH};

pub use diagonal::{Diagonal, MAX_FAMILIES};
pub use directory::{
    Directory, HOUR, MAX_ZONE_LINES, MINUTE, OnGrowth, StoredDirectory, WORDS_TO_A_LINE, Zone,
};
pub use edition::Edition;
pub use encode::{Encoded, encode};
pub use ids::{AppendId, ColumnId, Family, FamilySet, GroupId, Slot, SlotSet, Snapshot, StripeId, TableId};
pub use labels::{Dictionary, LabelCounter, Labels, MAX_LABELS};
pub use lane::{Lane, Part, join_sums, low_limb};
pub use lanes::{Lanes, Run};
pub use mirrors::{CLASSES, MOST_MIRRORS, class_of};
pub use name::{Digest, Entry, StripeName};
pub use piece::{Piece, PieceHashes, content_digest, piece_digests};
pub use read::{Symbols, retain_between, with_tags};
pub use schema::{Column, DAYS, MAX_PRODUCER_BYTES, MAX_STRING_BYTES, Schema, SchemaError, Table, Type};
pub use scrap::Scrap;
pub use sql_view::SqlView;
pub use summary::{Summary, hull};
pub use texts::{TextKey, Texts};
pub use values::Values;
pub use zoning::MAX_ROWS;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    #[error("the rows do not match the table's columns")]
    WrongColumns,
    #[error("column {0} may not be NULL")]
    NullValue(String),
    #[error("a value of column {0} has too many digits")]
    OutOfRange(String),
    #[error("an append needs at least one row")]
    NoRows,
    #[error("the strings are too large to handle at once")]
    TooLarge,
    #[error("the rows lie in over {} different hours", zoning::MOST_HOURS)]
    TooManyHours,
    #[error("a label is newer than this peer's copy of the table")]
    UnknownLabel,
    #[error("the symbols are not those of any column")]
    Malformed,
}
