//! Sees one round of a query through, while peers stall, starve and die.
//!
//! Each lead is sent its tasks in one *batch*. A batch gets *rivals*, which are the same tasks at other peers, in two cases:
//!
//! - **It is late.** Most of the round's batches have ended, and so has the margin that the [`Rule`] gives. Or it is small,
//!   and a peer that it needs has missed a ping. Its lead hands in what it has finished, and the other tasks also go to the
//!   *other team*, once. That is a *hedge*. Nobody decides which peer is slow. A lead that would have to rebuild declines a
//!   hedge, and is asked again only much later, and later still in a busy cell.
//! - **A peer that it needs is out.** Its tasks are dealt again without that peer.
//!
//! A late batch's tasks that have not begun get no rivals. Its lead gives them up, and they *move* to the other team. That
//! repeats no work, so it waits for no brake. They come back for good if they would have to be rebuilt there, or
//! find no room there either.
//!
//! Either the batch's reply counts, or all its rivals' replies do. So every task counts once (invariant 6), and that is
//! asserted. Whatever else is decided here costs only time.
//!
//! A [`Round`] does no I/O, reads no clock, and does not know what a task is or where it runs. A driver turns its
//! [`Action`]s into calls, and their outcomes into [`Event`]s. See journal/one-hedge.md.

mod races;
mod round;
mod rule;
mod share;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

pub use round::Round;
pub use rule::Rule;
pub use share::{Part, share};

/// What a round needs to know of its tasks.
pub trait Work {
    type Peer: Copy + Ord;
    type Task: Clone;
    type Reply;
    type Failure;

    /// Chooses who does a task, without the peers that are `out` where it can. It may cut the task into parts.
    fn place(&self, task: Self::Task, out: &BTreeSet<Self::Peer>) -> Vec<Placed<Self>>;

    /// A task that has been placed, changed so that it is next placed at other peers than those that have it.
    fn for_other_team(&self, task: &Self::Task) -> Self::Task;

    /// Whether the task may wait long before it begins, and the other team should have a copy of its rows.
    fn may_move(&self, task: &Self::Task) -> bool;

    /// Stands for the rows of a task. Those of its parts must add up to it, with wrapping.
    fn fingerprint(&self, task: &Self::Task) -> u64;

    /// About how long a task takes its holders.
    fn cost(&self, task: &Self::Task) -> Duration;
}

pub struct Placed<W: Work + ?Sized> {
    pub task: W::Task,
    pub lead: W::Peer,
    /// The peers that the lead will ask.
    pub partners: Vec<W::Peer>,
}

/// Names a batch within its round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(pub u32);

/// What the driver has seen of the peers.
#[derive(Clone, Debug)]
pub struct Outlook<P> {
    /// Those that have missed a ping. A small batch that needs one is late at once.
    pub silent: BTreeSet<P>,
    /// Those that have been silent for long enough to be worth a rebuild, or are unfit for work.
    pub out: BTreeSet<P>,
    /// How long other queries' work keeps a task waiting, at more than a few peers. It is the brake on rebuilds.
    pub crowding: Duration,
    /// How long other queries' scans have waited for a core during this round, at a usual lead. It is the brake on hedges:
    /// where peers share full cores, a mirror that is idle has no core to spare.
    pub shortage: Duration,
    /// How long a healthy lead may take to answer a small request.
    pub round_trip: Duration,
}

impl<P> Default for Outlook<P> {
    fn default() -> Self {
        let (silent, out, crowding, shortage, round_trip) = <_>::default();
        Outlook { silent, out, crowding, shortage, round_trip }
    }
}

/// An event about a batch that has been cancelled is ignored. Places count a batch's tasks as they were sent.
pub enum Event<W: Work> {
    /// The round's tasks. It comes once.
    Begin(Vec<W::Task>),
    Seen(Outlook<W::Peer>),
    /// The time that [`Round::wake_at`] named has come.
    Tick,
    /// The lead's reply covers all tasks but the `undone`. A call that fails leaves all undone.
    Answered {
        batch: BatchId,
        reply: W::Reply,
        undone: Vec<(usize, W::Failure)>,
    },
    /// The outcome of [`Action::Collect`]. The batch's own reply will have all these places among the undone.
    HandedIn {
        batch: BatchId,
        reply: W::Reply,
        done: Vec<usize>,
        /// They had not begun, and never will there.
        given_up: Vec<usize>,
    },
    /// The lead of a hedge, or of tasks that have moved, has not begun, since it would have to rebuild this share of the rows, from 0 to 1.
    Declined {
        batch: BatchId,
        lacking: f64,
    },
    /// The outcome of [`Action::Retry`]: tasks for the same rows.
    Retried {
        batch: BatchId,
        tasks: Vec<W::Task>,
    },
    /// The batch's tasks cannot be done. That fails the round, unless the batch is a rival.
    GaveUp {
        batch: BatchId,
        failure: W::Failure,
    },
}

pub enum Action<W: Work> {
    Send {
        batch: BatchId,
        lead: W::Peer,
        tasks: Vec<W::Task>,
        may_decline: bool,
        /// Another team is doing these tasks too, so the lead lets other queries go first.
        is_repeated: bool,
    },
    /// Ask the lead for the tasks that it has finished. It goes on with the others.
    Collect {
        batch: BatchId,
        lead: W::Peer,
        /// It goes on only with those that it has begun.
        gives_up: bool,
    },
    /// Find out what should be asked in place of tasks that the lead did not do.
    Retry { batch: BatchId, lead: W::Peer, failed: Vec<(W::Task, W::Failure)> },
    /// Drop whatever is under way for the batch.
    Cancel(BatchId),
    /// The reply is part of the answer.
    Count(W::Reply),
    /// It is the last action.
    Finish(Result<(), W::Failure>),
}
