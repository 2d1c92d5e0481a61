//! When a query asks its peer's [`Memory`] for room, and what it does without.
//!
//! Work that has not begun waits. A step that is growing lets go of its tables, and its task is asked again in short
//! chunks, so the tasks of one query cannot starve each other. A wait that runs out is [`Failure::NoMemory`]: a stand-in
//! is asked, and if it has no room either the client is told `overloaded`.

use std::sync::Arc;
use std::time::Duration;

use aggregate::Measure;
use host::{Memory, Reservation};
use sql::SqlError;
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::error::{Failure, QueryError};

/// The most that one step's keys or states may take, however idle the peer. Chunks can be no shorter than a stripe.
const STEP_BYTES: usize = 96 << 20;
/// The most strings that one stripe may add to a step's tables. Only an expression makes so many. The ten steps of such
/// a stripe can be cut no shorter, and would fill their peers between them however idle those were.
const STRIPE_TEXT_BYTES: usize = 32 << 20;
/// So many keys and measures of rows may go into a step's tables before those are weighed again. Each adds some tens of bytes.
pub(crate) const UNWEIGHED_VALUES: usize = 1 << 18;
/// A large task begins only with this much to spare, so that few have to be given up halfway.
const TASK_BYTES: usize = 24 << 20;
/// How many pages of long answers a peer relays at once. Replies arrive unasked for room, and a page's are tens of MiB.
pub(crate) const PAGES_AT_ONCE: usize = 2;
const MOST_WAIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(10);

/// The queries of which this peer is the root. Those whose answers grow side by side find it full at the same moment,
/// and may all give up. So the first to do so lets the others end, and tries once more.
#[derive(Default)]
pub(crate) struct Crowd {
    /// Each query at its first try holds a clone.
    running: Arc<()>,
    second_try: tokio::sync::Mutex<()>,
}

impl Crowd {
    pub async fn run<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        memory: &Memory,
        attempt: impl Fn() -> F,
    ) -> Result<T, QueryError> {
        let (running, refusals) = (self.running.clone(), memory.refusals());
        let outcome = attempt().await;
        drop(running);
        let others_run = || Arc::strong_count(&self.running) > 1;
        let is_crowded_out =
            matches!(outcome, Err(QueryError::Overloaded | QueryError::Sql(SqlError::Aborted)))
                && memory.refusals() > refusals
                && others_run();
        let Some(_turn) = is_crowded_out.then(|| self.second_try.try_lock().ok()).flatten() else {
            return outcome;
        };
        let others_end = async {
            while others_run() {
                sleep(POLL).await;
            }
        };
        _ = timeout(2 * MOST_WAIT, others_end).await;
        attempt().await
    }
}

pub(crate) async fn to_begin(node: &Node) -> Result<(), Failure> {
    Ok(node.host.memory().room(TASK_BYTES, MOST_WAIT).await?)
}

/// A permit for work that takes its memory in one go. Many queries may be about to, so asking is not enough.
pub(crate) async fn to_go_on(node: &Node, bytes: usize) -> Result<Reservation, Failure> {
    node.host.memory().room(bytes, MOST_WAIT).await?;
    Ok(node.host.memory().reserve(bytes))
}

/// For work after which more is freed than it takes. It is never refused, and waits only a little.
pub(crate) async fn to_finish(node: &Node, bytes: usize) -> Reservation {
    _ = node.host.memory().room(bytes, MOST_WAIT / 20).await;
    node.host.memory().reserve(bytes)
}

/// For the states that a fold over so many `stripes` will send, which are here three times over while they are read.
pub(crate) fn to_receive(
    node: &Node,
    measures: &[Measure],
    groups: usize,
    stripes: usize,
) -> Result<Reservation, Failure> {
    let bytes = least_bytes(measures, groups);
    at_most_a_step(bytes, stripes)?;
    node.host.memory().try_reserve(3 * bytes).map_err(|_| Failure::Lengthy { stripes })
}

/// What the states take before any row has gone into them.
pub(crate) fn least_bytes(measures: &[Measure], groups: usize) -> usize {
    groups.saturating_mul(measures.iter().map(Measure::group_bytes).sum::<usize>().max(size_of::<u64>()))
}

/// Follows how one stripe makes a step's tables grow. Weighing them takes a walk over all groups, so it is not done for
/// each batch, but whenever enough has gone into them.
pub(crate) struct Growth<'a> {
    memory: &'a Memory,
    stripe: usize,
    /// The bytes of strings that the stripe has added.
    text: usize,
    unweighed: usize,
}

impl<'a> Growth<'a> {
    pub fn of_stripe(stripe: usize, memory: &'a Memory) -> Self {
        Self { memory, stripe, text: 0, unweighed: 0 }
    }

    /// After a table has taken in a batch, with the bytes of its strings before and after.
    pub fn add_text(&mut self, before: usize, after: usize) -> Result<(), Failure> {
        self.text = (self.text + after).saturating_sub(before);
        if self.text > STRIPE_TEXT_BYTES { Err(aggregate::Error::TooLarge.into()) } else { Ok(()) }
    }

    /// Likewise, with the number of its values. `bytes` weighs all tables.
    pub fn add_values(&mut self, values: usize, bytes: impl FnOnce() -> usize) -> Result<(), Failure> {
        self.unweighed += values;
        if self.unweighed < UNWEIGHED_VALUES { Ok(()) } else { self.weigh(bytes()) }
    }

    pub fn weigh(&mut self, bytes: usize) -> Result<(), Failure> {
        self.unweighed = 0;
        to_grow(self.memory, bytes, self.stripe + 1)
    }
}

/// For a step whose tables take `bytes` after so many `stripes`. They grow by doubling, though seldom all at once.
pub(crate) fn to_grow(memory: &Memory, bytes: usize, stripes: usize) -> Result<(), Failure> {
    at_most_a_step(bytes, stripes)?;
    memory.try_room(bytes / 2).map_err(|_| Failure::Lengthy { stripes })
}

fn at_most_a_step(bytes: usize, stripes: usize) -> Result<(), Failure> {
    match bytes > STEP_BYTES {
        false => Ok(()),
        true if stripes <= 1 => Err(aggregate::Error::TooLarge.into()),
        _ => Err(Failure::Lengthy { stripes }),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    /// So many queries at once, each of which fits only if no other runs: how many were answered, and how many tries made.
    async fn crowd_of(queries: usize, is_for_memory: bool) -> (usize, usize) {
        let (crowd, full) = (Crowd::default(), Memory::new(64 << 20, || 64 << 20));
        let tries = Cell::new(0);
        let attempt = || async {
            let is_alone = tries.replace(tries.get() + 1) >= queries;
            sleep(Duration::from_secs(1)).await;
            if !is_alone && is_for_memory {
                full.try_room(8 << 20).unwrap_err();
            }
            is_alone.then_some(()).ok_or(QueryError::Overloaded)
        };
        let outcomes = join_all((0..queries).map(|_| crowd.run(&full, attempt))).await;
        (outcomes.iter().flatten().count(), tries.get())
    }

    #[tokio::test(start_paused = true)]
    async fn of_queries_that_crowd_each_other_out_one_tries_again() {
        assert_eq!(crowd_of(16, true).await, (1, 17));
        assert_eq!(crowd_of(16, false).await, (0, 16));
        assert_eq!(crowd_of(1, true).await, (0, 1));
    }
}
