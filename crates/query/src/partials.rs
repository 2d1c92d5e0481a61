//! A cache of partial results, for the next round of their query, or for a hedge that asks for them again.
//!
//! A round's request describes its task in full, so losing one of these costs only time. They are
//! named by query, and never serve another.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use aggregate::{Ask, Job, Lack, Pooled, Reply, Scanned};
use host::{Cache, Priority};
use layout::Digest;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use crate::error::Failure;
use crate::member::Parked;
use crate::protocol::{Done, Effort, Origin, Portion};
use crate::quorum::digest_of;
use crate::shelves::Shelves;
use crate::{Node, memory};

/// Room for one query's largest pass, and for a burst of others. Less is kept when memory is short.
const BUDGET: usize = aggregate::PASS_BYTES + (56 << 20);
/// The next round comes when the slowest task of this one is done, however quick this task was. Computing everything
/// again would then double the load, just when some peer is behind.
const FOR_NEXT_ROUND: Duration = Duration::from_secs(20);
/// Any other result is wanted only if a hedge asks for it again, or by an unusual third round. Whatever outstays its
/// query makes the next one fault in fresh memory.
const LEAST_STAY: Duration = Duration::from_millis(250);
const MOST_STAY: Duration = Duration::from_secs(300);
/// What took long is kept for this many times as long.
const STAY_FACTOR: u32 = 20;
/// Pools take two bytes a row, and no round may come for them.
const POOLS_STAY: Duration = Duration::from_secs(5);
/// A result that took less is computed again sooner than a timer for it would wake its peer.
const WORTH_KEEPING: Duration = Duration::from_millis(2);
const MOST_LENGTHY: usize = 256;
/// A partial result this small answers in less time than it takes to wake another thread.
const INLINE_BYTES: usize = 8 << 10;
/// One this small is dealt in about a millisecond.
const QUICKLY_DEALT_BYTES: usize = 1 << 20;

/// Puts `ask` to the partial result `name`, which `work` computes unless it has been kept. Its effort counts only in the
/// round that first asked for it. If the kept result is of screened rows, `work` may be asked for what it lacks.
pub(crate) async fn answer<F: Future<Output = Result<Done<Scanned>, Failure>>>(
    node: &Node,
    name: Digest,
    origin: &Origin,
    job: &Arc<Job>,
    ask: &Arc<Ask>,
    work: impl FnOnce(Arc<Ask>) -> F,
) -> Result<Done<Reply>, Failure> {
    let shelved_as = shelved_as(name, ask);
    if let Some(name) = shelved_as
        && let Some(done) = Box::pin(node.partials.shelves.answer(node, name, origin, job, ask)).await
    {
        return Ok(done);
    }
    let (started, round, name) = (Instant::now(), origin.round, digest_of(&(name, ask.pass())));
    let mut rest = None;
    let mut kept = match node.partials.get(name).map(|kept| (kept.partial.lack(ask), kept)) {
        Some((Lack::Nothing, kept)) => kept,
        Some((Lack::Groups(ask), kept)) => {
            let ask = Arc::new(ask);
            rest = Some((work(ask.clone()).await?, ask));
            kept
        }
        Some((Lack::Everything, _)) | None => {
            let Done { value: partial, effort } = work(ask.clone()).await?;
            let (bytes, asked) = (partial.bytes(), ask.clone());
            let partial = match ask.is_of_a_later_pass() {
                true => read(node, bytes, move || partial.for_pass(&asked)).await?,
                false => partial,
            };
            Arc::new(Kept { bytes: partial.bytes(), partial, effort, round, took: started.elapsed() })
        }
    };
    if let Some(name) = shelved_as.filter(|_| kept.partial.may_be_dealt(ask)) {
        match Box::pin(deal(node, name, origin, job, ask, kept)).await? {
            ControlFlow::Break(done) => return Ok(done),
            ControlFlow::Continue(undealt) => kept = undealt,
        }
    }
    let (is_first, mut effort) = (kept.round == round, kept.effort.clone());
    let least = if is_first && !ask.is_last() { FOR_NEXT_ROUND } else { LEAST_STAY };
    let stay = (kept.took * STAY_FACTOR).clamp(least, MOST_STAY);
    if !origin.options.background && (!ask.is_last() || kept.took >= WORTH_KEEPING) {
        node.partials.put(name, Held::Result(kept.clone()), stay);
    }
    if !is_first {
        effort = Effort { rebuilt: effort.rebuilt, ..Effort::default() };
    } else if ask.is_of_a_later_pass() {
        effort.rows = 0;
    }
    let rest = rest.map(|(Done { value, effort: more }, ask)| {
        effort.add(Effort { rows: 0, ..more });
        (value, ask)
    });
    let bytes = kept.bytes + rest.as_ref().map_or(0, |(rest, _)| rest.bytes());
    let (job, ask, source) = (job.clone(), ask.clone(), kept.clone());
    let answer = move || match (source.partial.answer(&job, &ask)?, rest) {
        (reply, None) => Ok(reply),
        (reply, Some((rest, ask))) => Reply::merge(vec![reply, rest.answer(&job, &ask)?]),
    };
    let reply = read(node, bytes, answer).await?;
    if reply.ends_early() && !origin.options.background {
        node.partials.put(name, Held::Result(kept), stay.max(FOR_NEXT_ROUND));
    }
    Ok(Done { value: reply, effort })
}

/// What the result `name` is called once it has been dealt for `ask`.
fn shelved_as(name: Digest, ask: &Ask) -> Option<Digest> {
    ask.dealt_by().map(|by| digest_of(&(name, by)))
}

/// Answers from a deal, or gives the result back if it has too few groups for one.
async fn deal(
    node: &Node,
    name: Digest,
    origin: &Origin,
    job: &Arc<Job>,
    ask: &Arc<Ask>,
    mut kept: Arc<Kept>,
) -> Result<ControlFlow<Done<Reply>, Arc<Kept>>, Failure> {
    let (effort, asked) = ((kept.effort.clone(), kept.round), (job.clone(), ask.clone()));
    let room = memory::to_finish(node, kept.bytes).await;
    let priority =
        if kept.bytes < QUICKLY_DEALT_BYTES { Priority::Urgent } else { Priority::Scan(origin.claim) };
    let deal = move || {
        let (job, ask) = asked;
        Arc::get_mut(&mut kept).map(|kept| kept.partial.prepare_deal(&ask)).transpose()?;
        kept.partial.deal(&job, &ask).map(|dealt| dealt.ok_or(kept))
    };
    let dealt = match node.host.compute(priority, deal).await? {
        Ok(dealt) => dealt,
        Err(kept) => return Ok(ControlFlow::Continue(kept)),
    };
    drop(room);
    let shelved = node.partials.shelves.put(node, name, origin, dealt, effort).await?;
    shelved.answer(node, origin, job, ask).await.map(ControlFlow::Break)
}

/// Does `work` on a partial result of so many `bytes`.
async fn read<T: Send + 'static>(node: &Node, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes < INLINE_BYTES {
        return work();
    }
    let _permit = memory::to_finish(node, bytes / 2).await;
    node.host.compute(Priority::Urgent, work).await
}

#[derive(Default)]
pub(crate) struct Partials {
    /// The first to expire first.
    kept: Mutex<VecDeque<Entry>>,
    /// The latest tasks that ended in [`Failure::Lengthy`], each with how far it got.
    lengthy: Mutex<VecDeque<(Digest, usize)>>,
    computing: Mutex<BTreeMap<Digest, Weak<tokio::sync::Mutex<()>>>>,
    shelves: Shelves,
}

struct Entry {
    name: Digest,
    until: Instant,
    held: Held,
}

#[derive(Clone)]
enum Held {
    Result(Arc<Kept>),
    /// By the holder of a screened task's keys.
    Pools(Pooled),
    Parked(Arc<Parked>),
}

impl Entry {
    fn bytes(&self) -> usize {
        match &self.held {
            Held::Result(kept) => kept.bytes,
            Held::Pools(pooled) => pooled.bytes(),
            Held::Parked(parked) => parked.bytes(),
        }
    }
}

/// Several rounds of a query may be in flight at once, so they share it.
struct Kept {
    partial: Scanned,
    bytes: usize,
    effort: Effort,
    round: u32,
    took: Duration,
}

impl Partials {
    /// Several pages are asked for at once. If they all miss a task's result, one computes it while the others wait here.
    /// A hedge avoids other peers, and so does not wait.
    pub async fn turn(&self, task: Digest, portion: &Portion, ask: &Ask) -> Option<OwnedMutexGuard<()>> {
        if ask.page() == 0 && !ask.is_for_a_range() || self.has(task, ask) {
            return None;
        }
        let name = digest_of(&(task, ask.pass()));
        let lock = {
            let mut computing = self.computing.lock();
            computing.retain(|_, lock| lock.strong_count() > 0);
            let known = computing.entry(digest_of(&(name, portion.avoid))).or_default();
            let lock = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&lock);
            lock
        };
        Some(lock.lock_owned().await)
    }

    /// A task that has proved too much is asked in chunks, but the next round asks for it whole again. It gets the same
    /// answer at once, so it is cut into the same chunks, whose results have been kept.
    pub async fn unless_lengthy<T>(
        &self,
        task: Digest,
        portion: &Portion,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        if let Some(&(_, stripes)) = self.lengthy.lock().iter().find(|(known, _)| *known == task) {
            return Err(Failure::Lengthy { stripes });
        }
        let outcome = match work.await {
            // Whichever limit a step has passed, the same rows in smaller stripes might have kept to it.
            Err(Failure::Data(aggregate::Error::TooLarge)) if portion.share.has_a_long_section() => {
                Err(Failure::Lengthy { stripes: portion.share.cuts.len() })
            }
            outcome => outcome,
        };
        if let Err(Failure::Lengthy { stripes }) = outcome
            && portion.share.may_be_cut()
        {
            let mut lengthy = self.lengthy.lock();
            lengthy.truncate(MOST_LENGTHY - 1);
            lengthy.push_front((task, stripes));
        }
        outcome
    }

    /// Whether `ask` can be answered without reading rows.
    pub fn has(&self, task: Digest, ask: &Ask) -> bool {
        self.get(digest_of(&(task, ask.pass())))
            .is_some_and(|kept| matches!(kept.partial.lack(ask), Lack::Nothing))
            || shelved_as(task, ask).is_some_and(|name| self.shelves.has(name, ask))
    }

    fn get(&self, name: Digest) -> Option<Arc<Kept>> {
        if let Held::Result(kept) = self.held(name)? { Some(kept) } else { None }
    }

    pub fn pools(&self, task: Digest) -> Option<Pooled> {
        if let Held::Pools(pooled) = self.held(task)? { Some(pooled) } else { None }
    }

    pub fn keep_pools(self: &Arc<Self>, task: Digest, pooled: Pooled) {
        self.put(task, Held::Pools(pooled), POOLS_STAY);
    }

    pub fn parked(&self, name: Digest) -> Option<Arc<Parked>> {
        if let Held::Parked(parked) = self.held(name)? { Some(parked) } else { None }
    }

    pub fn park(self: &Arc<Self>, name: Digest, parked: Arc<Parked>, stay: Duration) {
        self.put(name, Held::Parked(parked), stay);
    }

    fn held(&self, name: Digest) -> Option<Held> {
        self.kept.lock().iter().find(|entry| entry.name == name).map(|entry| entry.held.clone())
    }

    /// Keeps it for `stay` from now.
    fn put(self: &Arc<Self>, name: Digest, held: Held, stay: Duration) {
        let until = Instant::now() + stay;
        let mut entries = self.kept.lock();
        entries.retain(|entry| entry.name != name);
        let place = entries.partition_point(|entry| entry.until <= until);
        entries.insert(place, Entry { name, until, held });
        drop(entries);
        self.shrink_to(BUDGET);
        let partials = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep_until(until).await;
            partials.kept.lock().retain(|entry| entry.until > until);
        });
    }
}

impl Cache for Partials {
    fn bytes(&self) -> usize {
        self.kept.lock().iter().map(Entry::bytes).sum()
    }

    fn shrink_to(&self, bytes: usize) {
        let mut entries = self.kept.lock();
        while entries.iter().map(Entry::bytes).sum::<usize>() > bytes {
            entries.pop_front();
        }
    }
}
