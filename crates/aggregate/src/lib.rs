//! Jobs, expressions, grouping, mergeable states, and the drivers that need several rounds.
//!
//! It does no I/O, and knows nothing of stripes, slots or peers.

mod aggregation;
mod error;
mod expr;
mod job;
mod words;

pub use aggregation::{Aggregate, Aggregation, Bound, BoundKind, Finished, Fraction, Function, Sort, Top};
pub use error::{Error, Result};
pub use expr::{Arithmetic, Comparison, Expr, Literal, Node, Op, ValueType, functions};
pub use job::{Between, Job, Kind, Measure};
