//! Keeps a round to the rows that its snapshot retains.
//!
//! The horizon becomes one more bound on the time, which stripes and rollups obey like any other. It is taken from the
//! very view that names the stripes, so no stripe that the round needs can be missing from that view unnoticed.

use std::sync::Arc;

use aggregate::{Between, Job};
use catalog::View;
use expr::{Expr, Op, ValueType};
use layout::{Snapshot, Table};

use super::times::TimeFilters;
use crate::error::Failure;
use crate::plan::Span;
use crate::protocol::Round;

/// See [`catalog::Retention::horizon_for`].
pub(crate) fn horizon(view: &View, job: &Job, snapshot: Snapshot) -> Result<Option<i64>, Span> {
    let Some((retention, table)) = view.retention(job.table).zip(view.table_by_id(job.table)) else {
        return Ok(None);
    };
    match retention.horizon_for(snapshot, window(job, table)) {
        // The job needs none of the rows that may be gone, just as if its range began after them.
        Err(gone) if !TimeFilters::of(job, table.schema.time()).may_hold(Some(gone)) => {
            retention.horizon_for(snapshot, Some((i64::MAX, i64::MAX)))
        }
        found => found,
    }
}

fn window(job: &Job, table: &Table) -> Option<Span> {
    job.ranges
        .iter()
        .find(|range| Some(range.column) == table.schema.time())
        .map(|range| (range.lo, range.hi))
}

impl Round {
    /// Parts that together ask this one's question of just the retained rows.
    pub(super) fn retained(&self, view: &View, table: &Table) -> Result<Vec<Round>, Failure> {
        let horizon = horizon(view, &self.job, self.snapshot).map_err(|_| Failure::Dropped)?;
        let mut timed = self.clone();
        let Some((lo, column)) = horizon.zip(table.schema.time()) else { return Ok(vec![timed]) };
        Arc::make_mut(&mut timed.job).narrow(Between { column, lo, hi: i64::MAX });
        if window(&self.job, table).is_some() || view.untimed_stripes(table.id).next().is_none() {
            return Ok(vec![timed]);
        }
        // Rows with no time never expire, but fail any bound. Rollups drop them along with the expired buckets.
        let mut untimed = self.clone();
        let has_no_time = Expr::apply(ValueType::Boolean, Op::IsNull, vec![Expr::column(table, column)]);
        Arc::make_mut(&mut untimed.job).filters.insert(0, has_no_time);
        untimed.origin.options.no_rollups = true;
        Ok(vec![timed, untimed])
    }
}
