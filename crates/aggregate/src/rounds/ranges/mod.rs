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
use serde::{Deserialize, Serialize};

pub use self::deal::Deal;
use self::sorted::Sorted;
use super::{Ask, Groups, Part, Question, Reply, pages};
use crate::{Error, Job, Kind, Partial, Result};

const BUCKET_BITS: u32 = 12;
const BUCKETS: usize = 1 << BUCKET_BITS;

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

    /// Whether other questions about the same partial results may be in flight beside it.
    pub fn is_one_of_several(&self) -> bool {
        self.page() > 0 || self.ranged().is_some_and(|ranged| matches!(ranged.step, Step::Groups(_)))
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

    /// The answer to [`Step::Groups`], with the states of all measures. The groups of a bucket are close together.
    pub(crate) fn into_groups(self, job: &Job) -> Result<Partial> {
        let mut blocks = self.dealt.unwrap_or_default().blocks;
        blocks.sort_by_key(|(buckets, _)| *buckets);
        let unpack = |(_, block): (_, Bytes)| Ok(deal::unpack(&block, job)?.filled(job, |_| true));
        let parts = blocks.into_iter().map(unpack).chain([Ok(self.partial)]).collect::<Result<_, Error>>()?;
        Self::from(Partial::merge(parts)?).into_partial(job)
    }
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
