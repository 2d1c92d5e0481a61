//! Measures a cluster from the outside, and checks its answers.
//!
//! This crate knows only the public HTTP interface and `shardcount dev`. It shares no code with the
//! routes that it checks, and so it can drive other versions of the binary too.

#![allow(clippy::disallowed_methods, reason = "a client, which no simulation replays")]

pub mod cluster;
mod crew;
mod error;
pub mod ledger;
pub mod load;
pub mod logs;
pub mod mix;
pub mod oracle;
pub mod past;
pub mod progress;
mod report;
mod run;

pub use error::Error;
pub use report::Report;
pub use run::{Settings, run};

/// Those that this process may use.
fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
