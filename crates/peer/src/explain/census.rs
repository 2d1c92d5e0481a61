//! Counts the keys that an advised rollup would have, so that none is advised that would be abandoned.
//!
//! It reads only the newest rows. If there are more, it sees how the keys grow from a quarter of those rows to all of them, and
//! takes them to go on growing by that power. The count is of the whole cluster, and the limit is for each cell, so both err towards no advice.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Aggregate, Function};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use catalog::View;
use expr::Expr;
use host::Priority;
use layout::{Snapshot, Table};
use sql::{Planner, Statement};

use crate::{Error, Peer};

/// Of each cell.
const SAMPLE_ROWS: u64 = 4_000_000;
/// For all the rollups of one plan.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, PartialEq)]
pub(super) struct Candidate {
    pub table: Arc<Table>,
    /// Besides the bucket.
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
}

#[derive(Clone)]
pub(super) enum Finding {
    /// About so many on its largest sheet.
    Keys(u64),
    /// One of its expressions fails on a stored row.
    Fails,
    Unknown,
}

impl Candidate {
    /// The times from which the sample and a quarter of it run, and how many times more rows there are. `None` if the sample is all.
    fn windows(&self, view: &View) -> Option<([i64; 2], f64)> {
        let starts = view.stripes(self.table.id).filter_map(|it| Some((it.summary.time?.0, it.summary.rows)));
        let (mut starts, mut total): (Vec<_>, _) = (starts.collect(), 0);
        starts.sort_unstable_by_key(|&start| Reverse(start));
        for (_, rows) in &mut starts {
            total += *rows;
            *rows = total;
        }
        let reaching = |rows| starts.iter().find(|(_, newer)| (rows..total).contains(newer));
        let (&(sample, rows), &(quarter, _)) = (reaching(SAMPLE_ROWS)?, reaching(SAMPLE_ROWS / 4)?);
        Some(([sample, quarter], total as f64 / rows as f64))
    }

    /// From the counts of [`sql::write_census`]. Each counter of a sketch is a key of its sheet.
    fn largest_sheet(&self, keys: f64, of_aggregates: &[f64]) -> f64 {
        // `approx_top_k` has five rows of 2,048 cells, and about eight counters for each value that it names.
        // Each bucket names others, so in time that is all of them.
        let sheet = |(aggregate, &pairs): (&Aggregate, &f64)| match aggregate.function {
            Function::ApproxQuantile(_) => pairs,
            Function::ApproxTopK(_) => 5.0 * pairs.min(2048.0 * keys) + 8.0 * pairs,
            _ => keys,
        };
        self.aggregates.iter().zip(of_aggregates).map(sheet).fold(keys, f64::max)
    }
}

impl Peer {
    pub(super) async fn take_census(
        &self,
        candidate: &Candidate,
        view: &Arc<View>,
        snapshot: Snapshot,
    ) -> Finding {
        let (asked, view) = (candidate.clone(), view.clone());
        let estimate = async {
            let Some(([sample, quarter], more)) =
                self.0.host.compute(Priority::Normal, move || asked.windows(&view)).await
            else {
                return Ok(self.count(candidate, None, snapshot).await?.1);
            };
            let (rows, keys) = self.count(candidate, Some(sample), snapshot).await?;
            if keys > rollup::MAX_KEYS as f64 {
                return Ok(keys);
            }
            let (fewer_rows, fewer_keys) = self.count(candidate, Some(quarter), snapshot).await?;
            let power = if rows > 2.0 * fewer_rows {
                (keys / fewer_keys).ln() / (rows / fewer_rows).ln()
            } else {
                0.0
            };
            Ok(keys * more.powf(power.clamp(0.0, 1.0)))
        };
        match estimate.await {
            Ok(keys) => Finding::Keys(keys as u64),
            Err(Error::Mistaken(..)) => Finding::Fails,
            Err(_) => Finding::Unknown,
        }
    }

    /// The rows from a time on, and their keys. Neither is less than 1.
    async fn count(
        &self,
        candidate: &Candidate,
        since: Option<i64>,
        snapshot: Snapshot,
    ) -> Result<(f64, f64), Error> {
        let (Candidate { table, keys, aggregates }, now) = (candidate.clone(), self.0.host.wall_clock());
        let plan = move || {
            let text = sql::write_census(&table, &keys, &aggregates, since);
            Planner::shared().plan(&text, &|_: &str| Some(table.clone()), now)
        };
        let Statement::Query(query) = self.0.host.compute(Priority::Urgent, plan).await? else {
            unreachable!("a census is a query")
        };
        let (output, _) = self.run_query(query, snapshot, query::Options::default()).await?;
        let columns =
            output.batches.iter().filter(|batch| batch.num_rows() > 0).flat_map(|batch| batch.columns());
        let counts: Vec<_> =
            columns.map(|count| count.as_primitive::<Int64Type>().value(0).max(1) as f64).collect();
        Ok((counts[0], candidate.largest_sheet(counts[1], &counts[2..])))
    }
}
