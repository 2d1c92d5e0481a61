//! Jobs, expressions, grouping, mergeable states, and the drivers that need several rounds.
//!
//! The root turns an [`Aggregation`] into a [`Job`]. Wherever the rows are, a [`Predicate`] narrows
//! them, a [`Grouper`] numbers them and [`Accumulator`]s measure them, which makes a [`Partial`].
//! The root then puts questions to all the partials through a [`Scatter`], until it has the answer.
//!
//! It does no I/O, and knows nothing of stripes, slots or peers.

mod aggregation;
mod batch;
mod error;
mod expr;
mod finish;
mod group;
mod job;
mod join;
mod kept;
mod lookup;
mod partial;
mod probe;
mod quotient;
mod regression;
mod rounds;
mod run;
mod state;
mod text;
mod wire;
mod words;

pub use aggregation::{
    Aggregate, Aggregation, Bound, BoundKind, Finished, Fraction, Function, Percentile, Pick, Sort, Top,
    Wanted,
};
pub use batch::{Batch, Input, Predicate};
pub use error::{Error, Result};
pub use expr::{
    Arithmetic, Clock, Comparison, Expr, Interval, Literal, Map, Node, Op, ValueType, aligned_since,
    argument_type, check_expressions, checkpoint, comparable, distinguishable, field_has_fraction, functions,
    show_addresses, signatures, without_offset,
};
pub use group::{Grouper, Keys};
pub use job::{Between, Job, Kind, Measure};
pub use join::{Join, JoinKind};
pub use lookup::read_lookup;
pub use partial::Partial;
pub use probe::Sieve;
pub use quotient::ratio;
pub use regression::{PairSums, Statistic};
pub use rounds::{Ask, PASS_BYTES, Reply, Scatter};
pub use state::{Accumulator, Counter, States};
