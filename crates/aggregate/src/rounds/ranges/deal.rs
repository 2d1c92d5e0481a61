//! A task's groups in packed blocks, and the index by which those of a range are found.

use std::ops::Range;

use bytes::Bytes;

use super::sorted::{Sorted, sort_stretches};
use super::{Buckets, Dealt, Step};
use crate::rounds::pages::distinct_at_least;
use crate::{Ask, Error, Job, Partial, Reply, Result, Scanned};

/// A lighter block would be mostly overhead. A heavier one would often be wider than a range.
const BLOCK_WEIGHT: u64 = 32 << 10;
/// About how many times smaller groups are when they are packed.
pub(super) const USUAL_PACKING: usize = 5;

/// The blocks themselves are one run of bytes, which the caller keeps wherever it likes.
pub struct Deal {
    groups: usize,
    /// Packed, as they travel.
    weights: Box<[u8]>,
    /// In order, each with where its bytes end.
    blocks: Vec<(Buckets, u32)>,
}

impl Scanned {
    /// Whether [`Self::deal`] may give anything. It takes no time to tell.
    pub fn may_be_dealt(&self, ask: &Ask) -> bool {
        self.whole().zip(ask.ranged()).is_some_and(|(partial, ranged)| ranged.is_for_a_deal_of(partial.len()))
    }

    /// Makes [`Self::deal`] quicker, by changing only the order of the groups.
    pub fn prepare_deal(&mut self, ask: &Ask) -> Result<()> {
        self.whole_mut().zip(ask.dealt_by()).map_or(Ok(()), |(partial, by)| sort_stretches(partial, by))
    }

    /// `None` if there are so few groups that `ask` is to be answered as usual.
    pub fn deal(&self, job: &Job, ask: &Ask) -> Result<Option<(Deal, Vec<u8>)>> {
        let (partial, ranged) = self.whole().zip(ask.ranged()).ok_or(Error::Mismatch)?;
        let groups = distinct_at_least(&partial.keys);
        if !ranged.is_for_a_deal_of(groups) {
            return Ok(None);
        }
        let none = Partial::empty(job);
        let partial = if partial.is_empty() { &none } else { partial };
        partial.check(job)?;
        let sorted = Sorted::new(partial, &ranged.by)?;
        let (weights, mut blocks) = (sorted.weights(job), Vec::new());
        let mut bytes = Vec::with_capacity(weights.total() as usize / USUAL_PACKING);
        for (run, _) in weights.cut(BLOCK_WEIGHT) {
            let block = sorted.take(run);
            // One bucket may have all the strings. Growing after those have been written would copy them once more.
            bytes.reserve(block.bytes() + BLOCK_WEIGHT as usize);
            bytes = postcard::to_extend(&block, bytes).map_err(|_| Error::Mismatch)?;
            blocks.push((run, bytes.len().try_into().map_err(|_| Error::TooLarge)?));
        }
        let weights = postcard::to_stdvec(&weights).map_err(|_| Error::Mismatch)?.into();
        Ok(Some((Deal { groups, weights, blocks }, bytes)))
    }
}

impl Deal {
    /// Of a question that is [dealt by](Ask::dealt_by) the same keys.
    pub fn can_answer(&self, ask: &Ask) -> bool {
        ask.ranged().is_some_and(|ranged| ranged.is_for_a_deal_of(self.groups))
    }

    /// Which of its bytes [`Deal::answer`] needs.
    pub fn bytes_for(&self, ask: &Ask) -> Range<usize> {
        let blocks = self.blocks_for(ask);
        self.start_of(blocks.start)..self.start_of(blocks.end)
    }

    /// It unpacks at most one block, and only a light one.
    pub fn answer(&self, job: &Job, ask: &Ask, mut bytes: Bytes) -> Result<Reply> {
        let ranged =
            ask.ranged().filter(|_| bytes.len() == self.bytes_for(ask).len()).ok_or(Error::Mismatch)?;
        let mut dealt = Dealt::default();
        match (ranged.step, &self.blocks[self.blocks_for(ask)]) {
            (Step::FirstPage { .. }, _) => {}
            (Step::Weights, _) => {
                dealt.weights = postcard::from_bytes(&self.weights).map_err(|_| Error::Mismatch)?;
            }
            (Step::Groups(range), [(wider, _)]) if wider.len > range.len => {
                return ranged.answer(&unpack(&bytes, job)?, job);
            }
            (Step::Groups(_), _) => {
                let mut next = |block: usize| bytes.split_to(self.start_of(block + 1) - self.start_of(block));
                dealt.blocks =
                    self.blocks_for(ask).map(|block| (self.blocks[block].0, next(block))).collect();
            }
        }
        Ok(dealt.into())
    }

    fn blocks_for(&self, ask: &Ask) -> Range<usize> {
        let Some(Step::Groups(range)) = ask.ranged().map(|ranged| ranged.step) else { return 0..0 };
        let first = self.blocks.partition_point(|(run, _)| run.numbers().end <= range.numbers().start);
        first
            ..first
                + self.blocks[first..].partition_point(|(run, _)| run.numbers().start < range.numbers().end)
    }

    fn start_of(&self, block: usize) -> usize {
        block.checked_sub(1).map_or(0, |before| self.blocks[before].1 as usize)
    }
}

pub(super) fn unpack(block: &[u8], job: &Job) -> Result<Partial> {
    let partial: Partial = postcard::from_bytes(block).map_err(|_| Error::Mismatch)?;
    partial.check(job).map(|()| partial)
}
