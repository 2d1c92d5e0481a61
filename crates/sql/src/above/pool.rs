//! One query's part of the memory that the sorts, joins and groups of all queries at this peer share.
//!
//! DataFusion reports only that memory ran out. The client must be told whether asking again can help.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};

use super::MEMORY_BYTES;

#[derive(Debug)]
pub(super) struct QueryPool {
    shared: Arc<dyn MemoryPool>,
    own: AtomicUsize,
    others_to_blame: AtomicBool,
}

impl QueryPool {
    pub fn within(shared: Arc<dyn MemoryPool>) -> Arc<Self> {
        Arc::new(Self { shared, own: 0.into(), others_to_blame: false.into() })
    }

    /// Whether any request that was refused would have been granted, had the query run alone. The last says nothing:
    /// a sort that has been refused goes on to copy its rows, to spill them, and so asks for more than it would alone.
    pub fn are_others_to_blame(&self) -> bool {
        self.others_to_blame.load(Relaxed)
    }
}

impl MemoryPool for QueryPool {
    fn name(&self) -> &str {
        "query"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.shared.grow(reservation, bytes);
        self.own.fetch_add(bytes, Relaxed);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.shared.shrink(reservation, bytes);
        self.own.fetch_sub(bytes, Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        self.shared.try_grow(reservation, bytes).inspect_err(|_| {
            self.others_to_blame.fetch_or(self.reserved() + bytes <= MEMORY_BYTES, Relaxed);
        })?;
        self.own.fetch_add(bytes, Relaxed);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.own.load(Relaxed)
    }
}

impl fmt::Display for QueryPool {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.name())
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryConsumer};

    use super::*;

    #[test]
    fn others_stay_to_blame_for_what_follows_a_refusal() {
        let shared: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(MEMORY_BYTES));
        let pool = QueryPool::within(shared.clone());
        let ours = MemoryConsumer::new("ours").register(&(pool.clone() as _));
        assert!(ours.try_grow(MEMORY_BYTES + 1).is_err() && !pool.are_others_to_blame());

        let theirs = MemoryConsumer::new("theirs").register(&shared);
        theirs.grow(MEMORY_BYTES / 2);
        assert!(ours.try_grow(MEMORY_BYTES).is_err() && pool.are_others_to_blame());
        drop(theirs);
        assert!(ours.try_grow(MEMORY_BYTES + 1).is_err() && pool.are_others_to_blame());
    }
}
