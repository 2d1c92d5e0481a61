//! What becomes of the gathers that have proved to have many groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use aggregate::Finished;
use host::Priority;

use super::{Query, Ready, Run};
use crate::above::{Gathered, compute, defer};
use crate::gather::Gather;
use crate::ranges::{Region, Source, Split};
use crate::{SqlError, bounds};

/// The gathers of a plan, while its regions are run.
struct Progress {
    /// One that has been run by ranges is here without rows, for its bounds.
    gathered: Gathered,
    all: BTreeMap<usize, Ready>,
    /// The ways that have been tried, each as its gathers' numbers and keys.
    tried: Vec<Vec<(usize, Option<Vec<usize>>)>>,
    /// Why the last region that was tried would not do.
    refusal: Option<SqlError>,
}

impl Progress {
    /// Whether a region splits all the large gathers that it `reads`, and there is one.
    fn calls_for(&self, region: &Region, reads: &[Arc<Gather>]) -> bool {
        let mut large = reads.iter().filter(|gather| !self.gathered.contains_key(&gather.number)).peekable();
        let has_failed = |gather: &Arc<Gather>| matches!(self.gathered.get(&gather.number), Some(Err(_)));
        large.peek().is_some()
            && large.all(|gather| region.way.by(gather).is_some())
            && !region.way.gathers.iter().any(has_failed)
    }
}

impl Run {
    /// For those of `all` that have not been `gathered`. It runs the highest region that will do, again and again, and puts
    /// the result in its place. Any gather that is left comes to the root whole, if it fits.
    pub(super) async fn gather_large(
        &self,
        mut query: Query,
        gathered: Gathered,
        all: BTreeMap<usize, Ready>,
    ) -> Result<(Query, Gathered), SqlError> {
        let (mut progress, mut place) = (Progress { gathered, all, tried: Vec::new(), refusal: None }, 0);
        while place < query.regions.len() {
            match self.try_region(&query, &query.regions[place], &mut progress).await {
                Ok(true) => {
                    query = compute(&*self.scatter, Priority::Urgent, move || query.without_region(place))
                        .await?;
                    place = 0;
                }
                Ok(false) => place += 1,
                Err(error @ SqlError::TooLarge(_)) => {
                    progress.refusal = Some(error);
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        let Progress { mut gathered, mut all, mut refusal, .. } = progress;
        all.retain(|number, _| !gathered.contains_key(number));
        for (number, ready) in all {
            let whole = match self.gather(&ready, None).await {
                Err(error @ SqlError::TooLarge(_)) => Err(refusal.take().unwrap_or(error)),
                whole => whole.map(|whole| whole.expect("all were asked for")),
            };
            gathered.insert(number, defer(whole)?);
        }
        Ok((query, gathered))
    }

    /// Says whether the region has been run.
    async fn try_region(
        &self,
        query: &Query,
        region: &Region,
        progress: &mut Progress,
    ) -> Result<bool, SqlError> {
        let way =
            Vec::from_iter(region.way.gathers.iter().map(|gather| (gather.number, region.way.by(gather))));
        let reads = region.gathers().unwrap_or_default();
        if !progress.calls_for(region, &reads) || progress.tried.contains(&way) {
            return Ok(false);
        }
        let (mut sources, mut gathered) = (Vec::new(), progress.gathered.clone());
        for gather in &region.way.gathers {
            let Ready { request, inner, .. } = &progress.all[&gather.number];
            let (aggregation, joined) = request.open(&*self.scatter).await?;
            let bounds = bounds::of_gather(gather, aggregation.bounds()?, inner);
            gathered.insert(gather.number, Ok(Finished { rows: 0, columns: Vec::new(), bounds }));
            sources.push(Source { gather: gather.clone(), aggregation: aggregation.into_owned(), joined });
        }
        let split = Split::new(region, sources, progress.gathered.clone(), &*self.scatter).await?;
        progress.tried.push(way);
        if !split.is_possible() {
            return Ok(false);
        }
        let ranges = match split.ranges().await? {
            Ok(ranges) => ranges,
            Err(refusal) => {
                progress.refusal = Some(refusal);
                return Ok(false);
            }
        };
        let rows = split.run(ranges, query.statement.as_ref().filter(|_| region.suits_errands(&reads))).await;
        gathered.insert(region.number(), defer(rows)?);
        progress.gathered = gathered;
        Ok(true)
    }
}

impl Query {
    fn without_region(self, place: usize) -> Result<Self, SqlError> {
        let rest = self.regions[place].replaced_in((*self.written).clone())?;
        Ok(Self { statement: self.statement, ..Self::prepare(Arc::new(rest))? })
    }
}
