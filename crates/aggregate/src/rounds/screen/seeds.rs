//! A word for each row's key, with no table of keys.
//!
//! A key's *seed* is its hash before the last scrambling, which can be undone. So rounds go on naming groups by their
//! hashes, while a lone integer is its own seed, and is a multiplication away from its pool.

use std::borrow::Cow;
use std::sync::Arc;

use expr::{Expr, ValueType};
use layout::Table;

use super::Depth;
use crate::kernel::batch::Program;
use crate::kernel::group::{Hasher, Namer};
use crate::kernel::words::mix;
use crate::{Batch, Result};

pub(super) const POOL_BITS: u32 = 15;
/// The word of a key that is NULL.
pub(super) const NULL: i64 = mix(1) as i64;

#[inline]
pub(super) fn pool_of(seed: i64) -> u16 {
    ((seed as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - POOL_BITS)) as u16
}

pub(crate) fn hash_of(seed: i64) -> u64 {
    mix(seed as u64)
}

pub(crate) fn seed_of(hash: u64) -> i64 {
    let word = (hash ^ (hash >> 31) ^ (hash >> 62)).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let word = (word ^ (word >> 27) ^ (word >> 54)).wrapping_mul(0x96de_1b17_3f11_9089);
    (word ^ (word >> 30) ^ (word >> 60)).wrapping_sub(0x9e37_79b9_7f4a_7c15) as i64
}

/// It must agree with `Column::hash_into`.
pub(super) struct Seeder(Vec<Program>);

impl Seeder {
    pub fn new(keys: &[Expr], table: &Arc<Table>) -> Result<Self> {
        keys.iter().map(|key| Program::new(key, table)).collect::<Result<_>>().map(Self)
    }

    /// `namer` gives the words of a [`Hasher`].
    pub fn show<'b>(&mut self, batch: &'b Batch, namer: &mut impl Namer) -> Result<Shown<'b>> {
        let mut shown = Shown { columns: Vec::new(), joint: None, confounds_null: false };
        for key in &mut self.0 {
            let mut words = key.words(batch, namer)?;
            if key.ty().fits_word() && !matches!(key.ty(), ValueType::SmallInt | ValueType::Int) {
                shown.confounds_null |= words.values.contains(&NULL);
            }
            if let Some(nulls) = &words.nulls {
                let values = words.values.to_mut();
                (!nulls.inner()).set_indices().for_each(|row| values[row] = NULL);
            }
            if !shown.columns.is_empty() {
                let rows = shown.seeds().iter().zip(&*words.values);
                shown.joint = Some(rows.map(|(&seed, word)| hash_of(seed) as i64 ^ word).collect());
            }
            shown.columns.push(words.values);
        }
        if shown.columns.is_empty() {
            shown.joint = Some(vec![seed_of(0); batch.rows]);
        }
        Ok(shown)
    }
}

/// The keys of a batch.
pub(super) struct Shown<'b> {
    pub columns: Vec<Cow<'b, [i64]>>,
    /// The seeds, unless they are the only column.
    joint: Option<Vec<i64>>,
    /// Some number may have the word of NULL.
    pub confounds_null: bool,
}

impl Shown<'_> {
    #[inline]
    pub fn seeds(&self) -> &[i64] {
        self.joint.as_deref().unwrap_or_else(|| &self.columns[0])
    }
}

/// Is shown a sample of a task's keys, and guesses whether a screen would leave many rows unread.
pub struct Peek {
    seeder: Seeder,
    seeds: Vec<i64>,
}

impl Peek {
    pub fn new(keys: &[Expr], table: &Arc<Table>) -> Result<Self> {
        Ok(Self { seeder: Seeder::new(keys, table)?, seeds: Vec::new() })
    }

    pub fn add(&mut self, batch: &Batch) -> Result<()> {
        self.seeds.extend_from_slice(self.seeder.show(batch, &mut Hasher)?.seeds());
        Ok(())
    }

    /// It would not if the keys that might win in one half of the sample have nearly all of the other.
    pub fn is_promising(&self, depth: Depth) -> bool {
        let ((first, second), mut counts) =
            (self.seeds.split_at(self.seeds.len() / 2), hashbrown::HashMap::new());
        first.iter().for_each(|&seed| *counts.entry(seed).or_insert(0usize) += 1);
        let mut ranked: Vec<usize> = counts.values().copied().collect();
        ranked.sort_unstable_by(|a, b| b.cmp(a));
        let hopeless = ranked.get(depth.winners.saturating_sub(1)).map_or(0, |last_winner| last_winner / 4);
        let is_hopeful = |seed: &&i64| counts.get(*seed).is_some_and(|&count| count > hopeless.max(1));
        4 * second.iter().filter(is_hopeful).count() < 3 * second.len()
    }
}

#[cfg(test)]
#[test]
fn a_hash_gives_its_seed_back() {
    for seed in (0..1000).map(|number| mix(number) as i64 >> (number % 64)) {
        assert_eq!(seed_of(hash_of(seed)), seed);
    }
}
