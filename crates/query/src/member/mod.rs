//! What a member of a group does for a relay: it sums its symbols, leads tasks, and does steps for other leads.

mod apart;
mod batch;
mod bound;
mod census;
mod either;
mod hand_in;
pub(crate) mod head;
mod hours;
mod lacking;
mod lead;
mod lines;
mod overlap;
mod pace;
mod parked;
mod portion;
mod ranks;
mod scanning;
mod screen;
mod sift;
mod source;
mod steps;
mod sum;
mod timed;

pub(crate) use self::apart::Inboxes;
pub(crate) use self::bound::{Bound, Skim, Weigh};
pub(crate) use self::census::Found;
pub(crate) use self::hand_in::Batches;
pub(crate) use self::parked::{FetchParked, MergeParked, Parked, Ticket};
pub(crate) use self::scanning::Scanning;
pub(crate) use self::screen::{Grade, Peek, Screen};
