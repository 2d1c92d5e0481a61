//! Bounds on every key's weight, in one pass and a table of fixed size.
//!
//! Keys fall into *pools* by their hashes. Each pool keeps Misra and Gries's summary with one counter: the key that leads
//! in it, and its lead over the others. No other key of the pool can have more than half of the remaining weight.

use std::hint::select_unpredictable;
use std::sync::Arc;

use expr::Expr;
use layout::Table;
use serde::{Deserialize, Serialize};

use super::seeds::{POOLS, Seeder, hash_of, pool_of, seed_of};
use super::{Depth, Grades, Unread, Weights};
use crate::{Batch, Error, Result};

/// Added to the pool of a row that has no bound.
const UNBOUNDED: u16 = POOLS as u16;
/// A pool is read if it is within this of what a winner might weigh. One task's weights are only a sample of all.
const MARGIN: f32 = 1.35;
/// Beyond this, bounds tell too little to choose pools by.
const MOST_LOOSENESS: f32 = 8.0;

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

#[derive(Clone, Copy, Default)]
struct Pool {
    /// Its key's seed.
    leader: i64,
    lead: i32,
    total: i32,
}

impl Pool {
    /// Whose row it is cannot be predicted, so there is no branch.
    #[inline]
    fn add(&mut self, seed: i64, weight: i32) {
        let lead = self.lead.wrapping_add(select_unpredictable(seed == self.leader, weight, -weight));
        self.leader = select_unpredictable(lead < 0, seed, self.leader);
        (self.lead, self.total) = (lead.wrapping_abs(), self.total.wrapping_add(weight));
    }

    /// The most that any key weighs but its leader.
    fn others(&self) -> u32 {
        (self.total - self.lead) as u32 / 2
    }

    /// The most that its leader weighs.
    fn weight(&self) -> u32 {
        self.lead as u32 + self.others()
    }
}

enum Aim {
    Bound { weights: Vec<u8>, unbounded: Vec<u32>, pools: Box<[Pool; POOLS]>, looseness: f32, depth: Depth },
    Only(Pools),
}

/// Is shown the keys of a task's rows, and then says which of them to read.
pub struct Screen {
    seeder: Seeder,
    aim: Aim,
    pool_of_rows: Vec<u16>,
}

impl Screen {
    /// Their weights add up within 31 bits.
    pub const MOST_ROWS: usize = 1 << 24;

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
        let (weights, unbounded) =
            grades.map_or_else(|| Ok((vec![1; rows], Vec::new())), |it| it.weights(rows))?;
        let pools = vec![Pool::default(); POOLS].try_into().map_err(|_| Error::Mismatch)?;
        let looseness = grades.map_or(1.0, |grades| grades.looseness);
        Self::new(keys, table, rows, Aim::Bound { weights, unbounded, pools, looseness, depth })
    }

    pub fn only(keys: &[Expr], table: &Arc<Table>, rows: usize, pools: Pools) -> Result<Self> {
        Self::new(keys, table, rows, Aim::Only(pools))
    }

    fn new(keys: &[Expr], table: &Arc<Table>, rows: usize, aim: Aim) -> Result<Self> {
        Ok(Self { seeder: Seeder::new(keys, table)?, aim, pool_of_rows: Vec::with_capacity(rows) })
    }

    /// The next rows.
    pub fn add(&mut self, batch: &Batch) -> Result<()> {
        let seeds = self.seeder.seeds(batch)?;
        let Aim::Bound { weights, pools, .. } = &mut self.aim else {
            self.pool_of_rows.extend(seeds.iter().copied().map(pool_of));
            return Ok(());
        };
        let weights = weights.get(self.pool_of_rows.len()..).and_then(|rest| rest.get(..batch.rows));
        let pools = &mut **pools;
        self.pool_of_rows.extend(seeds.iter().zip(weights.ok_or(Error::Mismatch)?).map(
            |(&seed, &weight)| {
                pools[usize::from(pool_of(seed))].add(seed, weight.into());
                pool_of(seed)
            },
        ));
        Ok(())
    }

    /// Which rows to read, and what that leaves. `None` if a few keys have nearly all rows, and the others are best read
    /// too. A test may `insist` on leaving them.
    pub fn finish(mut self, insist: bool) -> Option<(Passes, Unread)> {
        let unread = match self.aim {
            Aim::Only(complete) => Unread { complete, weights: None },
            Aim::Bound { pools, unbounded, looseness, depth, .. } => {
                for row in unbounded {
                    *self.pool_of_rows.get_mut(row as usize)? |= UNBOUNDED;
                }
                bound(&pools[..], looseness, depth, insist)?
            }
        };
        Some((Passes::new(Pooled(Arc::new(self.pool_of_rows)), &unread), unread))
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

    let all: i64 = pools.iter().map(|pool| i64::from(pool.total)).sum();
    let hopeful: i64 =
        pools.iter().map(|pool| i64::from(pool.lead) * i64::from(pool.weight() > hopeless)).sum();
    if 4 * hopeful >= 3 * all && !insist {
        return None;
    }
    let is_complete = |pool: &Pool| pool.weight() > hopeless.max(beyond_most);
    let unread = || pools.iter().filter(|pool| !is_complete(pool));
    let slack = unread().map(|pool| pool.others().max(pool.weight().min(unnamed))).max().unwrap_or(0);
    let named = unread().filter(|pool| pool.weight() > slack);
    let (hashes, excesses) = named.map(|pool| (hash_of(pool.leader) as i64, pool.weight() - slack)).unzip();
    let complete = (0..).zip(pools).filter(|(_, pool)| is_complete(pool)).map(|(place, _)| place).collect();
    Some(Unread { complete: Pools(complete), weights: Some(Weights { hashes, excesses, slack }) })
}

/// The pool of each of a task's rows. Whoever keeps it can screen them again without reading their keys.
#[derive(Clone)]
pub struct Pooled(Arc<Vec<u16>>);

impl Pooled {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// What [`Screen::only`] would find.
    pub fn only(self, complete: Pools) -> (Passes, Unread) {
        let unread = Unread { complete, weights: None };
        (Passes::new(self, &unread), unread)
    }
}

/// Which rows a [`Screen`] lets through.
pub struct Passes {
    pub pooled: Pooled,
    is_read: Box<[u8; 2 * POOLS]>,
    told: usize,
}

impl Passes {
    fn new(pooled: Pooled, unread: &Unread) -> Self {
        let mut is_read = Box::new([0; 2 * POOLS]);
        is_read[POOLS..].fill(unread.weights.is_some().into());
        for &pool in &unread.complete.0 {
            (is_read[usize::from(pool)], is_read[usize::from(pool | UNBOUNDED)]) = (1, 1);
        }
        Self { pooled, is_read, told: 0 }
    }

    /// A bit for each of the next `rows`.
    pub fn next(&mut self, rows: usize) -> Result<Vec<u64>> {
        let (pools, is_read) =
            (self.pooled.0[self.told..].get(..rows).ok_or(Error::Mismatch)?, &*self.is_read);
        self.told += rows;
        Ok(pack::bits_where(pools, |pool| is_read[usize::from(pool)] != 0))
    }
}
