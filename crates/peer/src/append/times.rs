//! Keeps rows out of the times that are *closed*: a row there could not be kept for the trash's period.
//!
//! The catalog knows the retention as of the commit, and only the writer knows the rows. So the writer names a gap in
//! its rows' times, and the catalog checks that the closed times lie within it.
//!
//! It also says where its rows do lie, so that the catalog knows which snapshots each horizon outlives.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use arrow::array::{AsArray, BooleanArray, RecordBatch, TimestampMicrosecondArray};
use arrow::compute::filter_record_batch;
use catalog::Retention;
use layout::Table;

use crate::{Error, Peer};

/// No horizon falls within one.
const SECOND: i64 = layout::MINUTE / 60;
/// In one commit. The narrowest gaps between them are left out.
const MOST_RUNS: usize = 32;

/// Whole seconds that cover the times.
fn runs_of(times: impl Iterator<Item = i64>) -> Vec<Range<i64>> {
    let mut seconds = Vec::new();
    for second in times.map(|time| time.div_euclid(SECOND)) {
        if seconds.last() != Some(&second) {
            seconds.push(second);
        }
    }
    seconds.sort_unstable();
    let Some((&first, &last)) = seconds.first().zip(seconds.last()) else { return Vec::new() };
    let mut gaps =
        Vec::from_iter(seconds.windows(2).map(|it| it[0] + 1..it[1]).filter(|gap| !gap.is_empty()));
    gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
    gaps.truncate(MOST_RUNS - 1);
    gaps.sort_by_key(|gap| gap.start);
    let starts = [first].into_iter().chain(gaps.iter().map(|gap| gap.end));
    let ends = gaps.iter().map(|gap| gap.start).chain([last + 1]);
    starts.zip(ends).map(|(start, end)| start.saturating_mul(SECOND)..end.saturating_mul(SECOND)).collect()
}

impl Peer {
    /// See [`catalog::Commit::times`].
    pub(super) async fn runs_of_times(&self, table: &Table, rows: &RecordBatch) -> Vec<Range<i64>> {
        let Some((_, times)) = Times::of(table, rows).column else { return Vec::new() };
        let horizon = self.0.catalog.view().retention(table.id).map_or(i64::MIN, Retention::horizon);
        self.work_on(rows.clone(), move |_| runs_of(times.iter().flatten().filter(|&time| time >= horizon)))
            .await
    }

    /// As far as this peer has heard.
    pub fn closed_times(&self, table: &Table) -> Range<i64> {
        let view = self.0.catalog.view();
        let Some(retention) = view.retention(table.id) else { return 0..0 };
        retention.refused_times(match view.gate().floor >= format::V3 {
            true => retention.overdue_until(Duration::from_millis(self.0.config.settings.trash_ms)),
            // The catalog would purge a late row with the others of its time.
            false => retention.horizon(),
        })
    }

    /// The rows that would not get their append refused for their times, as far as this peer has heard.
    pub fn without_closed_times(&self, table: &Table, rows: &RecordBatch) -> RecordBatch {
        let (times, closed) = (Times::of(table, rows), self.closed_times(table));
        let Some((_, times)) = times.column.filter(|_| !closed.is_empty()) else { return rows.clone() };
        let is_open = |time: Option<i64>| Some(time.is_none_or(|time| !closed.contains(&time)));
        filter_record_batch(rows, &BooleanArray::from_iter(times.iter().map(is_open)))
            .expect("there is a verdict for each row")
    }
}

pub(super) struct Times<'a> {
    table: &'a Table,
    /// The time column and its name.
    column: Option<(&'a str, TimestampMicrosecondArray)>,
}

impl<'a> Times<'a> {
    pub fn of(table: &'a Table, rows: &RecordBatch) -> Self {
        let column = table.schema.time().and_then(|id| {
            let times = rows.columns().get(usize::from(id.0))?.as_primitive_opt()?;
            Some((table.schema.column(id).name.as_str(), times.clone()))
        });
        Times { table, column }
    }

    /// Exactly, whereas a summary has whole minutes.
    pub fn earliest(&self) -> Option<i64> {
        arrow::compute::min(&self.column.as_ref()?.1)
    }

    pub fn latest(&self) -> Option<i64> {
        arrow::compute::max(&self.column.as_ref()?.1)
    }

    pub fn count_before(&self, horizon: i64) -> u64 {
        let times = self.column.iter().flat_map(|(_, times)| times.iter().flatten());
        times.filter(|&time| time < horizon).count() as u64
    }

    pub fn check(&self, closed: Range<i64>) -> Result<(), Error> {
        let Some((name, times)) = self.column.as_ref().filter(|_| !closed.is_empty()) else { return Ok(()) };
        let Some(row) = times.iter().position(|time| time.is_some_and(|time| closed.contains(&time))) else {
            return Ok(());
        };
        Err(Error::BadRows(format!(
            "row {}, column {name}: the time is before {}'s retained_from, which cannot go back since \
             earlier rows have been purged; leave such rows out, or load them into a new table",
            row + 1,
            self.table.name
        )))
    }
}
