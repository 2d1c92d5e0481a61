//! SQL: parses a statement, cuts each aggregate over a table out of it as an [`aggregate::Aggregation`], and
//! has DataFusion compute everything above those aggregates.
//!
//! A table here is only a schema. No plan that still reads one can run, so raw rows never reach this crate. It
//! knows nothing of peers, stripes or snapshots either: those are behind [`aggregate::Scatter`].
//!
//! A query passes through `syntax` (with `system`), `bind` (with `context` and `typing`), `cut`, `above` and `run`.
//! `convert` turns what runs on the peers into [`expr::Expr`]s, and `join` writes subqueries and look-up tables into those.
//! Where an aggregate has many groups, `ranges` runs what is above it on some of them at a time.

mod above;
mod algebra;
mod bind;
mod bounds;
mod context;
mod convert;
mod cut;
mod describe;
mod error;
mod functions;
mod gate;
mod gather;
mod join;
mod lookup;
mod output;
mod planner;
mod ranges;
mod run;
mod session;
mod store;
mod syntax;
mod system;
mod top;
mod typing;
mod write;

pub use aggregate::{Bound, BoundKind};
pub use convert::from_logical;
pub use error::{Mistake, SqlError, advice_for_unknown_table, place_of_error};
pub use expr::TimeZone;
pub use functions::{scalar_functions, signatures};
pub use output::{Output, OutputColumn};
pub use planner::{Alteration, NewColumn, Planner, Statement, Tables};
pub use ranges::Errand;
pub use run::Query;
pub use session::{Description, POSTGRES_VERSION, Parameter, Session, Value};
pub use store::{Store, Target};
pub use syntax::{InTrash, TrashOrder};
pub use write::{write_census, write_ended_view, write_rollup, write_table, write_view};
