//! When a query asks its peer's [`Memory`] for room, and what it does without.
//!
//! Work that has not begun waits. A step that is growing lets go of its tables, and its task is asked again in short
//! chunks, so the tasks of one query cannot starve each other. A wait that runs out is [`Failure::NoMemory`]: a stand-in
//! is asked, and if it has no room either the client is told `overloaded`.

use std::sync::Arc;
use std::time::Duration;

use aggregate::Measure;
use host::{Account, Memory, Reservation, Rivals};
use pack::Selection;
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::error::{Failure, QueryError};

/// The most that one step's keys or states may take, however idle the peer. Chunks can be no shorter than a bulk load's stripe.
const STEP_BYTES: usize = 96 << 20;
/// The most strings that one stripe may add to a step's tables. Only an expression makes so many. The ten steps of such
/// a stripe can be cut no shorter, and would fill their peers between them however idle those were.
const STRIPE_TEXT_BYTES: usize = 32 << 20;
/// So many keys and measures of rows may go into a step's tables before those are weighed again. Each adds some tens of bytes.
pub(crate) const UNWEIGHED_VALUES: usize = 1 << 18;
/// A smaller hash table fits into the slack above the budget.
const LEAST_FORETOLD: usize = 4 << 20;
/// More than a task has that was cut for stand-ins.
const MOST_FETCHED_LINES: usize = 5 << 19;
/// A large task begins only with this much to spare, so that few have to be given up halfway.
const TASK_BYTES: usize = 24 << 20;
/// How many pages of long answers a peer relays at once. Replies arrive unasked for room, and a page's are tens of MiB.
pub(crate) const PAGES_AT_ONCE: usize = 2;
const MOST_WAIT: Duration = Duration::from_secs(5);
/// What a query had on the compute pool is freed a little after its end.
const TO_LET_GO: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(10);

/// The queries of which this peer is the root, and what becomes of those that it has no room for.
///
/// Those whose answers grow side by side find it full at the same moment, and may all give up. So the first to do so lets
/// the others end, and tries once more.
///
/// Memory is measured, so a refusal does not say whose work has filled the peer. But if nobody else was refused or given much,
/// and the peer is at rest as soon as the query has let go, it was the query's own, and asking again is vain. Work that got
/// its room earlier may have ended at just that moment, so this must be seen twice.
#[derive(Default)]
pub(crate) struct Crowd {
    /// Each query at its first try holds a clone.
    running: Arc<()>,
    second_try: tokio::sync::Mutex<()>,
}

/// How a try has ended.
#[derive(PartialEq)]
enum End {
    /// For good, or not for want of this peer's memory.
    Settled,
    CrowdedOut,
    Outgrown,
}

impl Crowd {
    /// Each `attempt` is given a new id for its query.
    pub async fn run<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        memory: &Memory,
        new_id: impl Fn() -> u64,
        attempt: impl Fn(u64) -> F,
    ) -> Result<T, QueryError> {
        let try_once = || async {
            let (query, refusals) = (new_id(), memory.refusals());
            let rivals = memory.rivals_of(query);
            let outcome = Account::of_root(query).scope(attempt(query)).await;
            let end = match outcome {
                Err(QueryError::Aborted) if has_outgrown(memory, query, refusals, &rivals).await => {
                    End::Outgrown
                }
                Err(QueryError::Overloaded | QueryError::Aborted) if memory.refusals() > refusals => {
                    End::CrowdedOut
                }
                _ => End::Settled,
            };
            (outcome, end)
        };
        let running = self.running.clone();
        let (mut outcome, mut end) = try_once().await;
        drop(running);
        let others_run = || Arc::strong_count(&self.running) > 1;
        let may_try_again = end == End::Outgrown || end == End::CrowdedOut && others_run();
        let Some(_turn) = may_try_again.then(|| self.second_try.try_lock().ok()).flatten() else {
            return outcome;
        };
        if end == End::CrowdedOut {
            _ = timeout(2 * MOST_WAIT, until(|| !others_run())).await;
            (outcome, end) = try_once().await;
        }
        if end == End::Outgrown {
            (outcome, end) = try_once().await;
        }
        match end {
            End::Outgrown => Err(QueryError::Outgrown),
            _ => outcome,
        }
    }
}

/// Of a `query` that has just given up for want of memory, and began when there had been so many `refusals`.
async fn has_outgrown(memory: &Memory, query: u64, refusals: u64, rivals: &Rivals) -> bool {
    let was_alone = || memory.has_refused_only(query, refusals) && memory.are_slight(rivals);
    was_alone() && timeout(TO_LET_GO, until(|| memory.is_at_rest())).await.is_ok() && was_alone()
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(POLL).await;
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

/// For a step whose columns are not here. A long task is meant for their holder, and is otherwise asked in chunks.
pub(crate) fn to_fetch(
    rows: &[Selection],
    is_here: impl Fn(usize) -> bool,
    divisor: usize,
) -> Result<(), Failure> {
    // Of a few rows, only those travel.
    let absent = (0..rows.len()).filter(|&stripe| !is_here(stripe)).map(|stripe| &rows[stripe]);
    let lines = absent.map(|rows| if rows.count() * 16 < rows.len() { rows.count() } else { rows.len() });
    let stripes = rows.len();
    if lines.sum::<usize>() > MOST_FETCHED_LINES / divisor && stripes > 1 {
        Err(Failure::Lengthy { stripes })
    } else {
        Ok(())
    }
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

    /// Before a batch that makes hash tables of `to_come` bytes, which replace ones of half that. Keep it for the batch.
    pub fn make_way(
        &self,
        to_come: usize,
        bytes: impl FnOnce() -> usize,
    ) -> Result<Option<Reservation>, Failure> {
        if to_come < LEAST_FORETOLD {
            return Ok(None);
        }
        let stripes = self.stripe + 1;
        at_most_a_step(bytes() + to_come / 2, stripes)?;
        self.memory.try_reserve(to_come).map(Some).map_err(|_| Failure::Lengthy { stripes })
    }

    pub fn weigh(&mut self, bytes: usize) -> Result<(), Failure> {
        self.unweighed = 0;
        to_grow(self.memory, bytes, self.stripe + 1)
    }
}

/// For a step whose tables take `bytes` after so many `stripes`. Their vectors grow by doubling, though seldom all at once.
/// Hash tables ask for more: see [`Growth::make_way`].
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
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::join_all;

    use super::*;

    /// So many queries at once, each of which fits only if no other runs: how many were answered, and how many tries made.
    async fn crowd_of(queries: usize, is_for_memory: bool) -> (usize, usize) {
        let (crowd, full) = (Crowd::default(), Memory::new(64 << 20, || 64 << 20));
        let tries = Cell::new(0);
        let attempt = |_| async {
            let is_alone = tries.replace(tries.get() + 1) >= queries;
            sleep(Duration::from_secs(1)).await;
            if !is_alone && is_for_memory {
                full.try_room(8 << 20).unwrap_err();
            }
            is_alone.then_some(()).ok_or(QueryError::Overloaded)
        };
        let outcomes = join_all((0..queries).map(|_| crowd.run(&full, || 1, attempt))).await;
        (outcomes.iter().flatten().count(), tries.get())
    }

    #[tokio::test(start_paused = true)]
    async fn of_queries_that_crowd_each_other_out_one_tries_again() {
        assert_eq!(crowd_of(16, true).await, (1, 17));
        assert_eq!(crowd_of(16, false).await, (0, 16));
        assert_eq!(crowd_of(1, true).await, (0, 1));
    }

    /// What a query is told that is refused at every try. After each, other work has so many MiB of the 60.
    async fn told(left: &[usize], is_refused_too: bool) -> QueryError {
        let (in_use, tries) = (Arc::new(AtomicUsize::new(0)), Cell::new(0));
        let measured = in_use.clone();
        let memory = Memory::new(60 << 20, move || measured.load(Relaxed));
        let attempt = |_| async {
            in_use.store(60 << 20, Relaxed);
            if is_refused_too {
                Account::default().scope(async { memory.try_room(8 << 20).unwrap_err() }).await;
            }
            memory.try_room(8 << 20).unwrap_err();
            in_use.store(left[tries.replace(tries.get() + 1)] << 20, Relaxed);
            Err::<(), _>(QueryError::Aborted)
        };
        Crowd::default().run(&memory, || 1 + tries.get() as u64, attempt).await.unwrap_err()
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_is_too_large_only_if_it_has_twice_filled_its_root_by_itself() {
        assert!(matches!(told(&[10, 10], false).await, QueryError::Outgrown));
        for (left, is_refused_too) in [(&[30][..], false), (&[10, 30], false), (&[10], true)] {
            assert!(matches!(told(left, is_refused_too).await, QueryError::Aborted));
        }
    }

    /// What a query is told if at every try the work of some `account` is given so many KiB 20 times, of 60 MiB, and the peer is
    /// full for just the moment in which the query asks.
    async fn told_beside(account: fn() -> Account, kib: usize) -> QueryError {
        let in_use = Arc::new(AtomicUsize::new(0));
        let measured = in_use.clone();
        let memory = Memory::new(60 << 20, move || measured.load(Relaxed));
        let attempt = |_| async {
            for _ in 0..10 {
                account().scope(async { memory.try_room(kib << 10).unwrap() }).await;
                account().scope(memory.room(kib << 10, MOST_WAIT)).await.unwrap();
            }
            in_use.store(60 << 20, Relaxed);
            memory.try_room(8 << 20).unwrap_err();
            in_use.store(0, Relaxed);
            Err::<(), _>(QueryError::Aborted)
        };
        Crowd::default().run(&memory, || 1, attempt).await.unwrap_err()
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_is_not_blamed_for_work_that_comes_and_goes_and_is_never_refused() {
        let another_query = || Account::of_root(2);
        assert!(matches!(told_beside(another_query, 1024).await, QueryError::Aborted));
        assert!(matches!(told_beside(Account::default, 1024).await, QueryError::Aborted));
        assert!(matches!(told_beside(another_query, 1023).await, QueryError::Outgrown));
        assert!(matches!(told_beside(Account::current, 1024).await, QueryError::Outgrown));
    }
}
