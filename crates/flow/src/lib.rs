//! The policies that decide when work runs, and when it is asked of somebody else.
//!
//! | | decides |
//! | --- | --- |
//! | [`Estimates`] | how long a peer may take to answer, from how long the others do |
//! | [`Lag`] | how long this peer's I/O thread waits for a core |
//! | [`timing`] | how long to wait for a peer, before asking another, and before asking again |
//! | [`Batcher`] | when the items that wait for one destination leave together, by a [`Timetable`] |
//! | [`Trial`] | whether a root asks a second relay |
//! | [`Estimate::is_out`] | which peers a query does without |
//! | [`Queue`] | what a peer works on next |
//! | [`Load::admits`], [`has_room_beside`] | whether a new query is admitted |
//!
//! They do no I/O and read no clock: the time is an argument. None knows how large the cluster is. They steer only
//! speed, so a wrong decision costs time and never an answer.

mod admission;
mod batch;
mod estimate;
mod lag;
mod queue;
mod shares;
mod timetable;
pub mod timing;
mod trial;
mod watching;

pub use admission::{CROWDED, has_room_beside, is_room_likely};
pub use batch::{Batcher, Batching};
pub use estimate::{Estimate, Estimates, Usual};
pub use lag::{CellLag, Lag};
pub use queue::{Claim, Load, Priority, Queue, Tier};
pub use shares::TokenTag;
pub use timetable::Timetable;
pub use timing::Backoff;
pub use trial::{Field, Move, Standings, Trial};
pub use watching::{look_again_after, ping_gap};

/// Reed-Solomon does without this many of a group's members, so as many slow peers are stragglers and not a trend.
pub const STRAGGLERS: usize = 4;

#[cfg(test)]
fn epoch() -> std::time::Instant {
    #[expect(clippy::disallowed_methods, reason = "the tests only add to it")]
    std::time::Instant::now()
}

#[cfg(test)]
fn ms(millis: u64) -> std::time::Duration {
    std::time::Duration::from_millis(millis)
}
