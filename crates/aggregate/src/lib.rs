//! Jobs, grouping, mergeable states, and the drivers that need several rounds.
//!
//! The root turns an [`Aggregation`] into a [`Job`]. Wherever the rows are, a [`Predicate`] narrows
//! them, a [`Grouper`] numbers them and [`Accumulator`]s measure them, which makes a [`Partial`].
//! The root then puts questions to all the partials through a [`Scatter`], until it has the answer.
//!
//! It does no I/O, and knows nothing of SQL, stripes, slots or peers.
//!
//! Each module uses only those before it: `wire`, `job`, `kernel`, `state`, `aggregation`, `rounds`, `finish`, `run`, `by_ranges`.

mod aggregation;
mod by_ranges;
mod finish;
mod job;
mod kernel;
mod rounds;
mod run;
mod state;
mod wire;

pub use aggregation::{
    Aggregate, Aggregation, Bound, BoundKind, Finished, Fraction, Function, Percentile, Pick, Sort, Top,
    Wanted,
};
pub use expr::{Error, Result};
pub use finish::{Kept, merge_sorted};
pub use job::{Between, Job, Kind, Measure};
pub use kernel::batch::{Batch, Input, Predicate};
pub use kernel::group::{Grouper, Keys, Repeats};
pub use kernel::probe::Sieve;
pub use rounds::screen::{
    Bounds, Chosen, Depth, Grader, Grades, Lack, MOST_SCREENED_ROWS, Passes, Peek, Pooled, Pooler, Pools,
    Scanned, Screen, Screening, Skimmed, Skimmer, Unread,
};
pub use rounds::{Ask, Buckets, Deal, PASS_BYTES, Reply, Scatter, Weights};
pub use state::{Accumulator, Counter, Grouping, PairSums, Partial, Present, States, Statistic};
