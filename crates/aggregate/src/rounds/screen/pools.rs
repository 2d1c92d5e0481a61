//! Picks out the rows of some groups, and of the few others that share their pools.

use std::sync::Arc;

use expr::Expr;
use layout::Table;
use serde::{Deserialize, Serialize};

use super::seeds::{POOL_BITS, Seeder, pool_of, seed_of};
use crate::kernel::group::Hasher;
use crate::{Batch, Error, Result};

/// Some pools, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pools(Vec<u16>);

impl Pools {
    pub(super) fn of(hashes: impl Iterator<Item = u64>) -> Self {
        let mut pools: Vec<u16> = hashes.map(|hash| pool_of(seed_of(hash))).collect();
        pools.sort_unstable();
        pools.dedup();
        Self(pools)
    }

    pub(super) fn contains(&self, hash: u64) -> bool {
        self.0.binary_search(&pool_of(seed_of(hash))).is_ok()
    }
}

/// Is shown the keys of a task's rows, and notes their pools.
pub struct Pooler {
    seeder: Seeder,
    cells: Vec<u16>,
}

impl Pooler {
    pub fn new(keys: &[Expr], table: &Arc<Table>, rows: usize) -> Result<Self> {
        Ok(Self { seeder: Seeder::new(keys, table)?, cells: Vec::with_capacity(rows) })
    }

    /// The next rows.
    pub fn add(&mut self, batch: &Batch) -> Result<()> {
        let shown = self.seeder.show(batch, &mut Hasher)?;
        self.cells.extend(shown.seeds().iter().map(|&seed| 2 * pool_of(seed)));
        Ok(())
    }

    pub fn finish(self) -> Pooled {
        Pooled::new(self.cells)
    }
}

/// The pool of each of a task's rows. Whoever keeps it can pick out rows again without reading their keys.
#[derive(Clone)]
pub struct Pooled {
    /// Twice the pool, or 1 more.
    cells: Arc<Vec<u16>>,
}

impl Pooled {
    pub(super) fn new(cells: Vec<u16>) -> Self {
        Self { cells: Arc::new(cells) }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.cells[..])
    }

    /// Lets through all the rows of these `pools`.
    pub fn only(self, pools: &Pools) -> Passes {
        let mut is_read = Box::new([false; 2 << POOL_BITS]);
        for pool in pools.0.iter().map(|&pool| usize::from(pool) % (1 << POOL_BITS)) {
            is_read[2 * pool..][..2].fill(true);
        }
        Passes { cells: self.cells, is_read, told: 0 }
    }
}

/// Which rows are let through.
pub struct Passes {
    cells: Arc<Vec<u16>>,
    is_read: Box<[bool; 2 << POOL_BITS]>,
    told: usize,
}

impl Passes {
    /// A bit for each of the next `rows`.
    pub fn next(&mut self, rows: usize) -> Result<Vec<u64>> {
        let (cells, is_read) = (self.cells[self.told..].get(..rows).ok_or(Error::Mismatch)?, &*self.is_read);
        self.told += rows;
        Ok(pack::bits_where(cells, |cell| is_read[usize::from(cell)]))
    }
}
