//! Where a lead keeps the tasks that it has [dealt](aggregate::Deal), until all their ranges have been asked for.
//!
//! Losing one costs only time (invariant 7). But a task that was computed again for each range would cost the square of its
//! size, so unlike a cache the shelves keep their memory. What does not fit a small allowance goes to [disk](crate::spill).
//! There an idle shelf makes way for other queries, and any shelf makes way for appends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Ask, Deal, Job, Reply};
use bytes::Bytes;
use host::Host;
use layout::Digest;
use parking_lot::Mutex;
use store::Store;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::error::Failure;
use crate::protocol::{Done, Effort, Origin};
use crate::spill::{Spill, Spilled, Spills};

/// For the blocks of all queries together.
const MEMORY_BYTES: usize = 16 << 20;
/// A query's tasks stay for this long after any was last asked for, and for as long again as the query has run: a lead that
/// is done with a round must wait for the slowest.
const LEAST_STAY: Duration = Duration::from_secs(20);
const MOST_STAY: Duration = Duration::from_secs(600);
/// Nobody tells a lead that a query has ended. On a crowded disk it is taken to have after this, and as long again as it has run.
const IDLE: Duration = Duration::from_secs(1);
/// Between looks at the disk's room.
const LOOK: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(crate) struct Shelves {
    queries: Arc<Mutex<BTreeMap<u64, Shelf>>>,
    memory: Arc<Semaphore>,
    spills: Spills,
}

/// One query's tasks.
struct Shelf {
    began: Instant,
    until: Instant,
    tasks: BTreeMap<Digest, Arc<Shelved>>,
    spill: Arc<OnceCell<Arc<Spill>>>,
}

pub(crate) struct Shelved {
    deal: Deal,
    blocks: Blocks,
    /// It counts only in the round that computed the task.
    effort: (Effort, u32),
}

enum Blocks {
    InMemory { bytes: Bytes, _room: OwnedSemaphorePermit },
    OnDisk(Spilled),
}

impl Default for Shelves {
    fn default() -> Self {
        Self {
            queries: Arc::default(),
            memory: Arc::new(Semaphore::new(MEMORY_BYTES)),
            spills: Spills::default(),
        }
    }
}

impl Shelf {
    fn renew(&mut self, origin: &Origin) -> &mut Self {
        let stay = LEAST_STAY.saturating_add(origin.claim.age.max(self.began.elapsed()));
        self.until = Instant::now() + stay.min(MOST_STAY);
        self
    }
}

impl Shelves {
    pub fn has(&self, name: Digest, ask: &Ask) -> bool {
        self.queries
            .lock()
            .values()
            .filter_map(|shelf| shelf.tasks.get(&name))
            .any(|it| it.deal.can_answer(ask))
    }

    /// `None` if the task must be computed.
    pub async fn answer(
        &self,
        node: &Node,
        name: Digest,
        origin: &Origin,
        job: &Job,
        ask: &Ask,
    ) -> Option<Done<Reply>> {
        let task = self.queries.lock().get_mut(&origin.claim.query)?.renew(origin).tasks.get(&name)?.clone();
        if task.deal.can_answer(ask) { task.answer(node, origin, job, ask).await.ok() } else { None }
    }

    pub async fn put(
        &self,
        node: &Node,
        name: Digest,
        origin: &Origin,
        (deal, blocks): (Deal, Vec<u8>),
        effort: (Effort, u32),
    ) -> Result<Arc<Shelved>, Failure> {
        let is_forced_out = origin.options.ranges == Some(true) && !blocks.is_empty();
        let bytes = u32::try_from(blocks.len()).ok().filter(|_| !is_forced_out);
        let blocks = match bytes.and_then(|bytes| self.memory.clone().try_acquire_many_owned(bytes).ok()) {
            Some(room) => Blocks::InMemory { bytes: blocks.into_boxed_slice().into(), _room: room },
            None => {
                let spill = self.with_shelf(node, origin, |shelf| shelf.spill.clone());
                let spill = spill.get_or_try_init(|| Spill::new(&node.host, self.spills.clone())).await?;
                Blocks::OnDisk(spill.write(node.reader.store(), blocks).await?)
            }
        };
        let task = Arc::new(Shelved { deal, blocks, effort });
        self.with_shelf(node, origin, |shelf| shelf.tasks.insert(name, task.clone()));
        Ok(task)
    }

    fn with_shelf<T>(&self, node: &Node, origin: &Origin, work: impl FnOnce(&mut Shelf) -> T) -> T {
        let (query, now, mut queries) = (origin.claim.query, Instant::now(), self.queries.lock());
        let shelf = queries.entry(query).or_insert_with(|| {
            tokio::spawn(clear_in_time(self.clone(), node.host.clone(), node.reader.store().clone(), query));
            Shelf { began: now, until: now, tasks: BTreeMap::new(), spill: Arc::default() }
        });
        work(shelf.renew(origin))
    }
}

async fn clear_in_time(Shelves { queries, spills, .. }: Shelves, host: Host, store: Store, query: u64) {
    loop {
        sleep(LOOK).await;
        let is_crowded =
            queries.lock()[&query].spill.initialized() && spills.are_crowded(&host, &store).await;
        let is_in_the_way = is_crowded && spills.are_in_the_way(&host, &store).await;
        let cut = if is_crowded { LEAST_STAY - IDLE } else { Duration::ZERO };
        let mut queries = queries.lock();
        if is_in_the_way || queries[&query].until <= Instant::now() + cut {
            queries.remove(&query);
            return;
        }
    }
}

impl Shelved {
    pub async fn answer(
        &self,
        node: &Node,
        origin: &Origin,
        job: &Job,
        ask: &Ask,
    ) -> Result<Done<Reply>, Failure> {
        let (wanted, (effort, round)) = (self.deal.bytes_for(ask), &self.effort);
        let bytes = match &self.blocks {
            Blocks::InMemory { bytes, .. } => bytes.slice(wanted),
            Blocks::OnDisk(spilled) => spilled.read(&node.host, wanted).await?,
        };
        let effort = match *round == origin.round {
            true => effort.clone(),
            false => Effort { rebuilt: effort.rebuilt, ..Effort::default() },
        };
        Ok(Done { value: self.deal.answer(job, ask, bytes)?, effort })
    }
}
