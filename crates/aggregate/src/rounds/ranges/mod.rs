//! All the groups of a job, a *range* at a time, where groups that agree on some of their keys are in the same range.
//!
//! A hash of those keys puts each group in one of 4,096 *buckets*, and a range is a run of buckets. A task *deals* its
//! groups once into packed blocks, each of a run of buckets ([`deal`]). It then says what each bucket weighs, and
//! answers for a range by handing over blocks as they are. Nobody unpacks them before the peer that finishes the range.
//! So each row is scanned once, and each of a task's groups is packed once and merged once, however many ranges there are.

mod deal;
mod sorted;

use std::ops::Range;

use bytes::Bytes;
use expr::checkpoint;
use serde::{Deserialize, Serialize};

pub use self::deal::Deal;
use self::sorted::Sorted;
use super::{Ask, Groups, Part, Question, Reply, pages};
use crate::{Error, Job, Kind, Partial, Result};

const BUCKET_BITS: u32 = 12;
const BUCKETS: usize = 1 << BUCKET_BITS;
/// Blocks of so many bytes are merged within the cache.
const PART_BYTES: usize = 128 << 10;

/// A run of buckets that comes of halving them all again and again. So two runs are apart, or one has the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Buckets {
    first: u16,
    len: u16,
}

impl Buckets {
    const ALL: Self = Self { first: 0, len: BUCKETS as u16 };

    fn numbers(self) -> Range<usize> {
        let first = usize::from(self.first).min(BUCKETS);
        first..BUCKETS.min(first + usize::from(self.len))
    }
}

/// For each bucket, about how many bytes its groups take before those of different tasks are merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Weights(#[serde(with = "crate::wire")] Vec<u64>);

impl Weights {
    pub fn add(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(weight, more)| *weight = weight.saturating_add(*more));
    }

    pub fn total(&self) -> u64 {
        self.of(Buckets::ALL)
    }

    fn of(&self, buckets: Buckets) -> u64 {
        self.0.get(buckets.numbers()).unwrap_or_default().iter().copied().fold(0, u64::saturating_add)
    }

    /// Runs that have all the groups, in order and with their weights. One that weighs over `most` is a single bucket.
    pub fn cut(&self, most: u64) -> Vec<(Buckets, u64)> {
        let (mut runs, mut uncut) = (Vec::new(), vec![Buckets::ALL]);
        while let Some(run @ Buckets { first, len }) = uncut.pop() {
            match self.of(run) {
                0 => {}
                weight if weight <= most || len == 1 => runs.push((run, weight)),
                _ => uncut.extend([first + len / 2, first].map(|first| Buckets { first, len: len / 2 })),
            }
        }
        runs
    }
}

/// A question about buckets of the keys at the places `by`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ranged {
    pub by: Vec<usize>,
    pub step: Step,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// The usual first page. But a task that has `many` groups by itself deals them at once, and says only that.
    FirstPage {
        many: usize,
    },
    Weights,
    Groups(Buckets),
}

impl From<Ranged> for Ask {
    fn from(ranged: Ranged) -> Self {
        Question::Ranged(ranged).into()
    }
}

impl Ranged {
    /// From a partial result that has not been dealt.
    pub(super) fn answer(&self, partial: &Partial, job: &Job) -> Result<Reply> {
        let sorted = || Sorted::new(partial, &self.by);
        Ok(match self.step {
            Step::FirstPage { .. } => {
                let page = pages::of_groups(partial, job, &Groups::ALL, 0)?;
                Reply { partial: page.partial.filled(job, Kind::is_light), ..page }
            }
            Step::Weights => Dealt { weights: sorted()?.weights(job), blocks: Vec::new() }.into(),
            Step::Groups(range) => Partial::merge(vec![sorted()?.take(range)])?.filled(job, |_| true).into(),
        })
    }

    /// Whether a task with so many `groups` answers it from a [`Deal`].
    fn is_for_a_deal_of(&self, groups: usize) -> bool {
        !matches!(self.step, Step::FirstPage { many } if groups < many)
    }
}

impl Ask {
    fn ranged(&self) -> Option<&Ranged> {
        if let Self::Part(Part { question: Question::Ranged(ranged), .. }) = self {
            Some(ranged)
        } else {
            None
        }
    }

    /// The places of the keys by which a task may have to deal its groups.
    pub fn dealt_by(&self) -> Option<&[usize]> {
        self.ranged().map(|ranged| &ranged.by[..])
    }

    pub fn is_for_a_range(&self) -> bool {
        self.ranged().is_some_and(|ranged| matches!(ranged.step, Step::Groups(_)))
    }
}

/// What tasks that have dealt their groups add to a [`Reply`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Dealt {
    weights: Weights,
    blocks: Vec<(Buckets, Bytes)>,
}

impl Dealt {
    pub fn merge(mut self, Self { weights, blocks }: Self) -> Self {
        self.weights.add(&weights);
        self.blocks.extend(blocks);
        self
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.weights.0[..]) + self.blocks.iter().map(|(_, block)| block.len()).sum::<usize>()
    }
}

impl From<Dealt> for Reply {
    fn from(dealt: Dealt) -> Self {
        Self { dealt: Some(dealt), ..Self::default() }
    }
}

impl Reply {
    /// The answer to [`Step::Weights`].
    pub(crate) fn into_weights(self) -> Weights {
        self.dealt.unwrap_or_default().weights
    }

    /// The answer to [`Step::Groups`], with the states of all measures. They are merged a few buckets at a time, so that the
    /// table of keys stays in the cache. `visit` is called at least once.
    pub(crate) fn each_part(
        self,
        job: &Job,
        (by, range): (&[usize], Buckets),
        mut visit: impl FnMut(Partial) -> Result<()>,
    ) -> Result<()> {
        let blocks = self.dealt.unwrap_or_default().blocks;
        let len = width_of_parts(&blocks, range, self.partial.bytes());
        let (wider, mut blocks): (Vec<_>, Vec<_>) = blocks.into_iter().partition(|(run, _)| run.len > len);
        let unpack = |(_, block): &(_, Bytes)| Ok(deal::unpack(block, job)?.filled(job, |_| true));
        let merge = |blocks: &[_], rest| {
            let parts = blocks.iter().map(unpack).chain([Ok(rest)]).collect::<Result<_>>()?;
            Self::from(Partial::merge_unlike(parts)?).into_partial(job)
        };
        let rest = merge(&wider, self.partial)?;
        blocks.sort_by_key(|(run, _)| *run);
        let (rest, mut blocks) = (Sorted::new(&rest, by)?, &blocks[..]);
        for first in range.numbers().step_by(len.into()) {
            let part = Buckets { first: first as u16, len };
            let within =
                &blocks[..blocks.partition_point(|(run, _)| run.numbers().start < part.numbers().end)];
            blocks = &blocks[within.len()..];
            checkpoint(0)?;
            visit(merge(within, rest.take(part))?)?;
        }
        if blocks.is_empty() && !range.numbers().is_empty() { Ok(()) } else { Err(Error::Mismatch) }
    }
}

/// How many buckets of a `range` to merge at a time. What is wider must be cut up first, so little may be. That includes
/// the groups that came in no block, and have so many `unpacked_bytes`.
fn width_of_parts(blocks: &[(Buckets, Bytes)], range: Buckets, unpacked_bytes: usize) -> u16 {
    let wider_than = |len| {
        let wider = blocks.iter().filter(|(run, _)| run.len > len);
        wider.map(|(_, block)| block.len()).sum::<usize>() + unpacked_bytes / deal::USUAL_PACKING
    };
    let (all, mut len) = (wider_than(0), range.len.max(1));
    while len > 1 && all / usize::from(range.len / len) > PART_BYTES && wider_than(len / 2) <= all / 4 {
        len /= 2;
    }
    len
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_have_each_bucket_once_and_only_a_lone_bucket_is_too_heavy() {
        let mut weights = Weights((0..BUCKETS as u64).map(|bucket| bucket % 7).collect());
        weights.0[1234] = 5000;
        let runs = weights.cut(100);
        assert_eq!(runs.iter().map(|(_, weight)| weight).sum::<u64>(), weights.total());
        assert!(runs.windows(2).all(|pair| pair[0].0.numbers().end <= pair[1].0.numbers().start));
        let heavy = Vec::from_iter(runs.into_iter().filter(|&(_, weight)| weight > 100));
        assert_eq!(heavy, [(Buckets { first: 1234, len: 1 }, 5000)]);
        assert_eq!(Weights::default().cut(100), []);
    }
}
