//! What a member of a group does for a relay: it sums its symbols, leads tasks, and does steps for other leads.

mod apart;
mod batch;
mod census;
mod lead;
mod pace;
mod portion;
mod ranks;
mod screen;
mod sift;
mod source;
mod steps;
mod sum;
mod timed;

pub(crate) use self::apart::Inboxes;
pub(crate) use self::census::Found;
pub(crate) use self::screen::{Grade, Peek, Screen};
