//! Runs a [region](regions) of a plan on one range of its gathers' groups at a time, so that no peer holds them all.
//!
//! A range is merged where it is finished: at the root, or at a peer that runs an [`Errand`] for it. The same operators run
//! there as would have run on all the groups. Only what they give is [collected](collect). See journal/ranges.md.

mod collect;
mod errand;
mod order;
mod regions;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use aggregate::{Aggregation, Buckets, Finished, Scatter, Wanted, Weights};
use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::logical_expr::LogicalPlan;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use host::Priority;
use tokio::sync::Semaphore;

use self::collect::{Collected, best_of};
pub use self::errand::Errand;
pub(crate) use self::errand::Written;
pub(crate) use self::order::in_a_set_order;
pub(crate) use self::regions::{Region, regions};
use crate::above::{Gathered, INNER_ROWS, Yield, compute};
use crate::gather::{Gather, Leaf};
use crate::{Planner, SqlError, algebra};

/// From so many groups on, an aggregate goes by ranges if it can.
pub(crate) const MANY_GROUPS: usize = 1 << 18;
/// A range weighs at most this, unless it is one bucket.
const RANGE_WEIGHT: u64 = 16 << 20;
const MOST_WEIGHT: u64 = 40 << 20;
/// While a range is merged, it takes so many times its weight.
const ROOM_FACTOR: usize = 3;
/// Of the ranges that the root itself is working on.
const WEIGHT_AT_THE_ROOT: u64 = RANGE_WEIGHT;
const RANGES_AT_ONCE: usize = 16;
/// Where ranges are forced, there are at least so many if the keys allow it.
const FORCED_RANGES: u64 = 3;

/// One of the gathers that a region splits.
pub(crate) struct Source<'a> {
    pub gather: Arc<Gather>,
    pub aggregation: Aggregation,
    /// It is asked in place of the peers, if the aggregate is over a join.
    pub joined: Option<Box<dyn Scatter + 'a>>,
}

/// A region that is ready to run.
pub(crate) struct Split<'a> {
    scatter: &'a dyn Scatter,
    region: &'a Region,
    /// Each with the places of the keys that split it.
    sources: Vec<(Source<'a>, Vec<usize>)>,
    /// The gathers that every range reads whole.
    whole: Gathered,
    stages: Vec<LogicalPlan>,
    wanted: Wanted,
    /// Equal at two peers only if they would do the same.
    digest: u64,
}

impl<'a> Split<'a> {
    pub async fn new(
        region: &'a Region,
        sources: Vec<Source<'a>>,
        whole: Gathered,
        scatter: &'a dyn Scatter,
    ) -> Result<Self, SqlError> {
        let with_keys = |source: Source<'a>| {
            let by = region.way.by(&source.gather).expect("it is one of the way's");
            (source, by)
        };
        let (sources, mut hasher) =
            (Vec::from_iter(sources.into_iter().map(with_keys)), DefaultHasher::new());
        sources.iter().for_each(|(source, by)| (&source.aggregation, by).hash(&mut hasher));
        let (plan, needed, gives_states) = (region.plan.clone(), region.needed.clone(), region.gives_states);
        let prepare = move || {
            let wanted = needed.of_rows(plan.schema());
            (plan.display_indent().to_string(), &wanted, gives_states).hash(&mut hasher);
            let stages = Planner::shared().above.prepare((*plan).clone())?;
            Ok::<_, SqlError>((stages, wanted, hasher.finish()))
        };
        let (stages, wanted, digest) = compute(scatter, Priority::Urgent, prepare).await?;
        Ok(Self { scatter, region, sources, whole, stages, wanted, digest })
    }

    /// Whether each gather can go by ranges, and values that the region takes for equal have the same hash in all.
    pub fn is_possible(&self) -> bool {
        let types = |(source, by): &(Source, Vec<usize>)| {
            let types = by.iter().map(|&place| source.aggregation.keys[place].ty);
            Vec::from_iter(types.map(|ty| Some(ty).filter(|ty| !(ty.is_integer() && ty.fits_word()))))
        };
        self.sources
            .iter()
            .all(|source| source.0.aggregation.may_go_by_ranges() && types(source) == types(&self.sources[0]))
    }

    /// The ranges with their weights, or why this way will not do.
    pub async fn ranges(&self) -> Result<Result<Vec<(Buckets, u64)>, SqlError>, SqlError> {
        let mut weights = Weights::default();
        for (source, by) in &self.sources {
            weights.add(&source.aggregation.weigh(by, self.asked_for(source)).await?);
        }
        let is_forced = self.scatter.goes_by_ranges() == Some(true);
        let ranges =
            weights.cut(RANGE_WEIGHT.min(if is_forced { weights.total() / FORCED_RANGES } else { u64::MAX }));
        Ok(match ranges.iter().map(|&(_, weight)| weight).max() {
            Some(heaviest) if heaviest > MOST_WEIGHT => Err(SqlError::TooLarge(format!(
                "{} MiB of an aggregate's groups must meet at one peer, as they share a key of the outer GROUP BY, \
                 PARTITION BY or join, and the limit is {} MiB; use a finer key there, or fewer groups",
                heaviest.div_ceil(1 << 20),
                MOST_WEIGHT >> 20
            ))),
            _ => Ok(ranges),
        })
    }

    /// The region's rows, as far as they are needed. Other peers help if they can be told what was `written`.
    pub async fn run(
        &self,
        ranges: Vec<(Buckets, u64)>,
        written: Option<&Arc<Written>>,
    ) -> Result<Finished, SqlError> {
        let mut collected = Collected::new(self, ranges.iter().map(|(_, weight)| weight).sum());
        let (room, is_worth_sending) = (&Semaphore::new(WEIGHT_AT_THE_ROOT as usize), &AtomicBool::new(true));
        let finish = |(range, weight): (Buckets, u64)| {
            let finished = async move {
                let is_idle = room.available_permits() == WEIGHT_AT_THE_ROOT as usize;
                if let Some(written) = written.filter(|_| !is_idle && is_worth_sending.load(Relaxed)) {
                    let errand = Errand { written: written.clone(), digest: self.digest, range, weight };
                    match errand.send(self.scatter).await {
                        Some(Some(rows)) => return Ok((rows, weight)),
                        Some(None) => is_worth_sending.store(false, Relaxed),
                        None => {}
                    }
                }
                let _room = room.acquire_many(weight.min(WEIGHT_AT_THE_ROOT) as u32).await;
                Ok::<_, SqlError>((self.finish(range, weight).await?, weight))
            };
            finished.boxed()
        };
        let ranges = Vec::from_iter(ranges.into_iter().map(finish));
        let mut finished = stream::iter(ranges).buffer_unordered(RANGES_AT_ONCE);
        while let Some((rows, weight)) = finished.try_next().await? {
            collected.add(rows, weight).await?;
        }
        collected.finish().await
    }

    /// What the region gives for one range.
    async fn finish(&self, range: Buckets, weight: u64) -> Result<Vec<RecordBatch>, SqlError> {
        self.scatter.make_room(ROOM_FACTOR * weight.min(MOST_WEIGHT) as usize)?;
        let mut asked = Vec::new();
        for (source, by) in &self.sources {
            asked.push(source.aggregation.run_range(by, range, self.asked_for(source)));
        }
        let groups = try_join_all(asked).await?;
        if self.region.gives_states {
            return self.execute(groups, Yield::States).await;
        }
        let (rows, wanted) = (self.execute(groups, Yield::RowsOfRange).await?, self.wanted.clone());
        compute(self.scatter, Priority::Normal, move || best_of(rows, wanted)).await
    }

    /// With these `groups` for its sources.
    async fn execute(&self, groups: Vec<Finished>, what: Yield) -> Result<Vec<RecordBatch>, SqlError> {
        let mut gathered = self.whole.clone();
        gathered.extend(
            self.sources.iter().map(|(source, _)| source.gather.number).zip(groups.into_iter().map(Ok)),
        );
        Planner::shared().above.execute(what, &self.stages, gathered, INNER_ROWS, self.scatter).await
    }

    fn asked_for<'s>(&'s self, source: &'s Source) -> &'s dyn Scatter {
        source.joined.as_deref().unwrap_or(self.scatter)
    }
}

impl Region {
    /// The gathers that it reads, if it gives the same whenever and wherever it is run.
    pub fn gathers(&self) -> Option<Vec<Arc<Gather>>> {
        let stands_alone = !algebra::is_volatile(&self.plan) && algebra::outer_columns(&self.plan).is_empty();
        stands_alone.then(|| Leaf::all_of(&self.plan))
    }

    /// Of the leaf that stands for it once it has run.
    pub fn number(&self) -> usize {
        self.way.gathers[0].number_for_rows()
    }

    /// `plan` with a leaf in the region's place.
    pub fn replaced_in(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let replaced = plan.transform_down_with_subqueries(|operator| match operator == *self.plan {
            true => {
                let leaf = self.way.gathers[0].leaf_for_rows(&operator);
                Ok(Transformed::new(leaf, true, TreeNodeRecursion::Jump))
            }
            false => Ok(Transformed::no(operator)),
        })?;
        assert!(replaced.transformed, "a region is a part of its plan");
        Ok(replaced.data)
    }
}
