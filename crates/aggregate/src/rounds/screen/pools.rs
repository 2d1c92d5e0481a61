//! Bounds on every key's weight, in one pass and a table of fixed size.
//!
//! A key's *pool* is the top bits of its hash. Each pool keeps Misra and Gries's summary with one counter: the key that
//! leads in it, its lead, and the weight that has cancelled out. No other key of the pool can weigh more than that.

use std::sync::Arc;

use expr::Expr;
use layout::Table;
use serde::{Deserialize, Serialize};

use super::{Depth, Grades, Unread, Weights};
use crate::kernel::batch::Program;
use crate::kernel::group::Hasher;
use crate::kernel::words::mix;
use crate::{Batch, Error, Result};

const POOL_BITS: u32 = 15;
const POOLS: usize = 1 << POOL_BITS;
/// Added to the pool of a row that is read whatever its pool.
const UNBOUNDED: u16 = 1 << POOL_BITS;
/// A pool is read if it is within this of what a winner might weigh. One task's weights are only a sample of all.
const MARGIN: f32 = 1.35;
/// Beyond this, bounds tell too little to choose pools by.
const MOST_LOOSENESS: f32 = 8.0;

#[inline]
fn pool_of(hash: u64) -> u16 {
    (hash >> (64 - POOL_BITS)) as u16
}

/// Some pools, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pools(Vec<u16>);

impl Pools {
    pub(super) fn of(hashes: impl Iterator<Item = u64>) -> Self {
        let mut pools: Vec<u16> = hashes.map(pool_of).collect();
        pools.sort_unstable();
        pools.dedup();
        Self(pools)
    }

    pub(super) fn contains(&self, hash: u64) -> bool {
        self.0.binary_search(&pool_of(hash)).is_ok()
    }
}

#[derive(Clone, Copy, Default)]
struct Pool {
    leader: u64,
    lead: u32,
    cancelled: u32,
}

impl Pool {
    /// Whose row it is cannot be predicted, so there is no branch.
    #[inline]
    fn add(&mut self, hash: u64, weight: u32) {
        use std::hint::select_unpredictable as select;
        let cancelled = select(hash == self.leader, 0, self.lead.min(weight));
        self.leader = select(weight > self.lead, hash, self.leader);
        self.lead = self.lead + weight - 2 * cancelled;
        self.cancelled += cancelled;
    }

    /// The most that its leader weighs.
    fn weight(&self) -> u32 {
        self.lead + self.cancelled
    }
}

enum Aim {
    Bound { weights: Vec<u8>, pools: Box<[Pool; POOLS]>, looseness: f32, depth: Depth },
    Only(Pools),
}

/// Is shown the keys of a task's rows, and then says which of them to read.
pub struct Screen {
    keys: Vec<Program>,
    aim: Aim,
    pool_of_rows: Vec<u16>,
    hashes: Vec<u64>,
}

impl Screen {
    /// Weights have 32 bits.
    pub const MOST_ROWS: usize = 1 << 25;

    /// Without `grades`, each of the `rows` weighs 1.
    pub fn bounding(
        keys: &[Expr],
        table: &Arc<Table>,
        rows: usize,
        grades: Option<&Grades>,
        depth: Depth,
    ) -> Result<Self> {
        if rows > Self::MOST_ROWS {
            return Err(Error::Mismatch);
        }
        let weights = grades.map_or_else(|| Ok(vec![1; rows]), |grades| grades.weights(rows))?;
        let pools = vec![Pool::default(); POOLS].try_into().map_err(|_| Error::Mismatch)?;
        let looseness = grades.map_or(1.0, |grades| grades.looseness);
        Self::new(keys, table, rows, Aim::Bound { weights, pools, looseness, depth })
    }

    pub fn only(keys: &[Expr], table: &Arc<Table>, rows: usize, pools: Pools) -> Result<Self> {
        Self::new(keys, table, rows, Aim::Only(pools))
    }

    fn new(keys: &[Expr], table: &Arc<Table>, rows: usize, aim: Aim) -> Result<Self> {
        let keys = keys.iter().map(|key| Program::new(key, table)).collect::<Result<_>>()?;
        Ok(Self { keys, aim, pool_of_rows: Vec::with_capacity(rows), hashes: Vec::new() })
    }

    /// What [`Keys::hashes`](crate::Keys) gives the rows' groups.
    fn hash(&mut self, batch: &Batch) -> Result<()> {
        self.hashes.clear();
        self.hashes.resize(batch.rows, 0);
        for key in &mut self.keys {
            let mut words = key.words(batch, &mut Hasher)?;
            if let Some(nulls) = &words.nulls {
                let values = words.values.to_mut();
                (!nulls.inner()).set_indices().for_each(|row| values[row] = mix(1) as i64);
            }
            self.hashes
                .iter_mut()
                .zip(&*words.values)
                .for_each(|(hash, &word)| *hash = mix(*hash ^ word as u64));
        }
        Ok(())
    }

    /// The next rows.
    pub fn add(&mut self, batch: &Batch) -> Result<()> {
        self.hash(batch)?;
        let Aim::Bound { weights, pools, .. } = &mut self.aim else {
            self.pool_of_rows.extend(self.hashes.iter().copied().map(pool_of));
            return Ok(());
        };
        let weights = weights.get(self.pool_of_rows.len()..).and_then(|rest| rest.get(..batch.rows));
        let rows = self.hashes.iter().zip(weights.ok_or(Error::Mismatch)?);
        rows.clone().for_each(|(&hash, &weight)| pools[usize::from(pool_of(hash))].add(hash, weight.into()));
        self.pool_of_rows
            .extend(rows.map(|(&hash, &weight)| pool_of(hash) | (u16::from(weight == 0) * UNBOUNDED)));
        Ok(())
    }

    /// Which rows to read, and what that leaves. `None` if a few keys have nearly all rows, and the others are best read
    /// too. A test may `insist` on leaving them.
    pub fn finish(self, insist: bool) -> Option<(Passes, Unread)> {
        let unread = match self.aim {
            Aim::Only(complete) => Unread { complete, weights: None },
            Aim::Bound { pools, looseness, depth, .. } => bound(&pools[..], looseness, depth, insist)?,
        };
        let mut is_read = Box::new([0; 1 << 16]);
        is_read[usize::from(UNBOUNDED)..].fill(1);
        unread.complete.0.iter().for_each(|&pool| is_read[usize::from(pool)] = 1);
        Some((Passes { pool_of_rows: self.pool_of_rows, is_read, told: 0 }, unread))
    }
}

fn bound(pools: &[Pool], looseness: f32, depth: Depth, insist: bool) -> Option<Unread> {
    let most_read = depth.winners.saturating_mul(8).saturating_add(if insist { 0 } else { 16 });
    let mut weights: Vec<u32> = pools.iter().map(Pool::weight).collect();
    // Each selection leaves the greater ones in front, so the later ones are among few.
    let mut nth_greatest = |n: usize| {
        let nth = (n < weights.len()).then(|| *weights.select_nth_unstable_by(n, |a, b| b.cmp(a)).1);
        weights.truncate(n.saturating_add(1));
        nth.unwrap_or(0)
    };
    let unnamed = nth_greatest(depth.named.min(POOLS / 8).max(most_read));
    let (beyond_most, last_winner) = (nth_greatest(most_read), nth_greatest(depth.winners.saturating_sub(1)));
    let looseness = if looseness <= MOST_LOOSENESS { looseness.max(1.0) } else { MOST_LOOSENESS };
    let hopeless = (last_winner as f32 / looseness / MARGIN) as u32;

    let (mut all, mut hopeful) = (0, 0);
    for pool in pools {
        all += u64::from(pool.lead) + 2 * u64::from(pool.cancelled);
        hopeful += if pool.weight() > hopeless { u64::from(pool.lead) } else { 0 };
    }
    if 4 * hopeful >= 3 * all && !insist {
        return None;
    }
    let is_complete = |pool: &Pool| pool.weight() > hopeless.max(beyond_most);
    let unread = || pools.iter().filter(|pool| !is_complete(pool));
    let slack = unread().map(|pool| pool.cancelled.max(pool.weight().min(unnamed))).max().unwrap_or(0);
    let named = unread().filter(|pool| pool.weight() > slack);
    let (hashes, excesses) = named.map(|pool| (pool.leader as i64, pool.weight() - slack)).unzip();
    let complete = (0..).zip(pools).filter(|(_, pool)| is_complete(pool)).map(|(place, _)| place).collect();
    Some(Unread { complete: Pools(complete), weights: Some(Weights { hashes, excesses, slack }) })
}

/// Which rows a [`Screen`] lets through.
pub struct Passes {
    pool_of_rows: Vec<u16>,
    is_read: Box<[u8; 1 << 16]>,
    told: usize,
}

impl Passes {
    /// A bit for each of the next `rows`.
    pub fn next(&mut self, rows: usize) -> Result<Vec<u64>> {
        let pools = self.pool_of_rows[self.told..].get(..rows).ok_or(Error::Mismatch)?;
        self.told += rows;
        let bits = |pools: &[u16]| {
            pools.iter().rev().fold(0, |bits, &pool| 2 * bits + u64::from(self.is_read[usize::from(pool)]))
        };
        Ok(pools.chunks(64).map(bits).collect())
    }
}
