//! A log that 13 peers replicate with Raft, and that keeps every commit though 4 of their disks are empty, old or rotten.
//!
//! Each part uses only those above it:
//!
//! - `machine` is all that the log knows of its state.
//! - `timeline` remembers when a copy of the state reached which snapshot.
//! - `link` carries calls within one cluster, and with them the list of voters.
//! - `raft` is a running voter: openraft, with our storage, transport and quorum.
//! - `marks` reads the latest entry from the voters, without the leader.
//! - `seat` starts and stops this peer's voter, and brings it back safely after a restart.
//!
//! Who should vote, how proposals reach the leader and when a log is given up are for its [`Owner`].

mod link;
mod machine;
pub mod marks;
mod raft;
mod seat;
mod timeline;

pub use link::{GAP, Link, RETRY, Roster, TimedOut};
pub use machine::StateMachine;
pub use net::Backoff;
pub use raft::image::{Checkpoint, Image};
pub use raft::ledger::Ledger;
pub use raft::members::{MemberChange, Progress, Seating};
pub use raft::quorum::{FEWEST_VOTERS, quorum};
pub use raft::replica::Replica;
pub use raft::{LogId, Voter};
pub use seat::rejoin::without_those_left_behind;
pub use seat::restored::{Present, believed};
pub use seat::survey::{Heard, Standing, best, surely_best};
pub use seat::{Orders, Owner, Seat, SeatConfig};
pub use timeline::Timeline;

/// The fewest with which a log bears both 4 voters that are out and 4 bad disks: see `raft::quorum`.
pub const VOTERS: usize = 3 * layout::log::LOSSES + 1;
pub use seat::alarm::Alarm;
