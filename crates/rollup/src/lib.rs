//! Rollups: aggregates that are computed once, cut in ten and coded.
//!
//! A rollup turns a question that is not linear in the rows, such as a grouped sum or a quantile,
//! into one that is linear in its own counters. Any ten of fourteen replies then answer it.
//!
//! ```text
//! Definition ─job()─► Partial ─► Cells ─encode─► 14 Sheets ─fold─► 10 Sheets ─decode─► Cells ─Fit─► Partial
//!            └──────────── a builder ─────────┘  └─ members ─┘     └────────────── a relay ──────────────┘
//! ```
//!
//! It does no I/O, and does not know which stripes a rollup covers.

mod cells;
mod defaults;
mod definition;
mod fit;
mod keys;
mod names;
mod retired;
mod sheet;

pub use cells::{Cells, MOST_LINES};
pub use defaults::defaults;
pub use definition::{Definition, Refusal, bucket};
pub use fit::Fit;
pub use keys::keys_for;
pub use names::{MAX_NAMES as MAX_KEYS, Names};
pub use sheet::{Reading, Sheet};

/// The start of a span of time as wide as the rollup's buckets, or `None` for rows with no time.
pub type Bucket = Option<i64>;

/// Every error means the same to the caller: do without the rollup.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a rollup with too many keys")]
    TooWide,
    #[error("a rollup with too many buckets in one stripe")]
    TooLong,
    #[error("a counter is too large to code")]
    Overflow,
    #[error("the sheets do not belong together")]
    Unlike,
    #[error(transparent)]
    Aggregate(#[from] aggregate::Error),
    #[error(transparent)]
    Arrow(#[from] arrow::error::ArrowError),
}

type Result<T> = std::result::Result<T, Error>;
