//! What can go wrong, for the client and between peers.

use catalog::CatalogError;
use host::NoRoom;
use layout::{Snapshot, StripeId};
use net::NetError;
use rebuild::ReadError;
use serde::{Deserialize, Serialize};

/// Why the work that was given a [`Scatter`](aggregate::Scatter) ended with no answer.
pub enum Halt<E> {
    /// A round gave up, or this peer has no memory to spare. The work may be run again.
    Aborted,
    /// The statement is at fault, or its data is.
    Failed(E),
}

/// Why the peers gave a query no answer.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// Holds the table's name.
    #[error("the table {0} has been dropped")]
    Dropped(String),
    /// The root has no memory to spare, or nobody waits for the answer.
    #[error("the query was aborted")]
    Aborted,
    /// The query has twice filled its root by itself: asking again will not help.
    #[error("the query needs more memory than this peer has; narrow it, or raise memory_mib")]
    Outgrown,
    /// Stripes that the query needs have fewer than ten reachable fragments.
    #[error("{} time ranges cannot be read", .0.len())]
    Unavailable(Vec<LostRange>),
    /// Rows that the query would see at its snapshot have since expired.
    #[error("rows that the snapshot had have expired")]
    Expired(LostRange),
    /// `recover` has given up the snapshot while the query ran.
    #[error("the snapshot has been given up")]
    LostSnapshot(Snapshot),
    /// Every peer that may see an expression's families together is out (invariant 1).
    #[error("no live peer may see these columns together")]
    NoMeetingPlace,
    /// The catalog could not be read.
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    /// The data is there, but the peers could not finish the work. Asking again may help.
    #[error("the peers are too busy to finish this query")]
    Overloaded,
}

/// A span of a table's rows that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostRange {
    pub table: String,
    /// In microseconds, ends included. `None` stands for the rows that have no time.
    pub time: Option<(i64, i64)>,
    /// The fewest fragments within reach of any stripe in the span.
    pub reachable: u8,
}

impl LostRange {
    /// Joins each table's ranges that overlap, and puts them in order.
    pub(crate) fn coalesce(mut ranges: Vec<LostRange>) -> Vec<LostRange> {
        ranges.sort();
        ranges.dedup_by(|next, last| {
            let joined = match (last.time, next.time) {
                _ if last.table != next.table => return false,
                (None, None) => None,
                (Some((from, to)), Some(more)) if more.0 <= to => Some((from, to.max(more.1))),
                _ => return false,
            };
            (last.time, last.reachable) = (joined, last.reachable.min(next.reachable));
            true
        });
        ranges
    }
}

/// Why a peer did not do its part, grouped by what the asker should do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Failure {
    /// Give up: every peer would find the same overflow, or the same excess of keys.
    Data(aggregate::Error),
    /// Give up: the table has been dropped meanwhile, or rows that the round needs have been deleted or given up.
    Dropped,
    /// Give up: see [`QueryError::NoMeetingPlace`].
    NoMeetingPlace,
    /// Give up: the peers' queues are long, or two have no memory to spare, and a stand-in would cost more.
    Busy,
    /// Ask one other peer, and then give up: this one has no memory to spare.
    NoMemory,
    /// Ask for less at a time: the step would take long anywhere, or has outgrown its room. It got through
    /// this many stripes.
    Lengthy { stripes: usize },
    /// Ask again: the lead handed in the rest of its batch before it got to this task.
    NotBegun,
    /// Ask the stripes' new group: one has left this group, and too few of its members still have it.
    Moved,
    /// Ask another peer: this one is alive, but lacks these stripes.
    Missing(Vec<StripeId>),
    /// Ask another peer: this one is out of reach, behind, or could not reach others.
    Unable,
    /// Ask a few other peers, and then give up: the query's groups alone do not fit this one's disk.
    NoDisk { free: u64 },
}

impl Failure {
    /// Makes a want of disk the query's own fault.
    pub(crate) fn for_good(self) -> Failure {
        let Self::NoDisk { free } = self else { return self };
        Self::Data(aggregate::Error::OverLimit(format!(
            "the query's groups need more than half of a peer's free disk, which is {} MiB; \
             ask for fewer groups, or make room",
            free >> 20
        )))
    }

    /// Whether neither waiting nor asking in another way can help.
    pub(crate) fn ends_the_query(&self) -> bool {
        matches!(self, Self::Data(_) | Self::Dropped | Self::Busy)
    }

    /// Whether putting the same request to another peer is in vain.
    pub(crate) fn is_final(&self) -> bool {
        self.ends_the_query() || matches!(self, Self::Lengthy { .. } | Self::Moved | Self::NoMeetingPlace)
    }
}

impl From<aggregate::Error> for Failure {
    fn from(error: aggregate::Error) -> Self {
        if error == aggregate::Error::NoRoom { Self::NoMemory } else { Self::Data(error) }
    }
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Missing(stripes) => Self::Missing(stripes),
            ReadError::UnknownTable => Self::Dropped,
            ReadError::TooLarge => Self::Data(aggregate::Error::TooLarge),
            ReadError::NoRoom => Self::NoMemory,
            other => unable(other),
        }
    }
}

impl From<NoRoom> for Failure {
    fn from(_: NoRoom) -> Self {
        Self::NoMemory
    }
}

impl From<NetError> for Failure {
    fn from(error: NetError) -> Self {
        unable(error)
    }
}

impl From<CatalogError> for Failure {
    fn from(error: CatalogError) -> Self {
        unable(error)
    }
}

/// The asker does the same whatever the cause, so the cause goes to the log and not over the wire.
pub(crate) fn unable(cause: impl std::fmt::Display) -> Failure {
    tracing::debug!(%cause, "a part of a query failed");
    Failure::Unable
}
