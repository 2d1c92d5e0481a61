//! Lets the directory stand in for the time column where a job reads that by a zone's clocks.
//!
//! A local day depends only on the hour in UTC, but only since the zone has been whole hours from UTC. Members do not know
//! how old the rows of a job are, and the relay does. So where no row is too old it writes the hour into the job, and the
//! members see a function of `date_trunc('hour', time)` like any other.

use std::sync::Arc;

use aggregate::Job;
use catalog::View;
use layout::{Schema, Table};

use crate::protocol::Round;

/// The same job with its keys and filters read from buckets, if any gains by that. `has_rows_before` is asked about times.
pub(super) fn by_buckets(job: &Job, schema: &Schema, has_rows_before: &dyn Fn(i64) -> bool) -> Option<Job> {
    let (time, mut changed) = (schema.time()?, None::<Job>);
    for (place, expression) in job.keys.iter().chain(&job.filters).enumerate() {
        host::checkpoint(0).ok()?;
        let Some(coarse) = expression.by_buckets(time, has_rows_before) else { continue };
        let Job { keys, filters, .. } = changed.get_or_insert_with(|| job.clone());
        *keys.iter_mut().chain(filters).nth(place).expect("it is a copy") = coarse;
    }
    changed
}

impl Round {
    pub(super) fn by_buckets(mut self, view: &View, table: &Table) -> Self {
        let first = self.bounds(table).time.map_or(i64::MIN, |(first, _)| first);
        let has_rows_before =
            |time| host::checkpoint(0).is_err() || view.has_rows_between(table.id, first, time);
        if let Some(job) = by_buckets(&self.job, &table.schema, &has_rows_before) {
            self.job = Arc::new(job);
        }
        self
    }
}
