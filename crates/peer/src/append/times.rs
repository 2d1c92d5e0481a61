//! Keeps rows out of the times that are *closed*: a row there could not be kept for the trash's period.
//!
//! The catalog knows the retention as of the commit, and only the writer knows the rows. So the writer names a gap in
//! its rows' times, and the catalog checks that the closed times lie within it.
//!
//! It also says where its rows do lie, so that the catalog knows which snapshots each horizon outlives.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use arrow::array::{AsArray, BooleanArray, RecordBatch, TimestampMicrosecondArray};
use arrow::compute::filter_record_batch;
use catalog::{Command, Commit, Retention};
use layout::Table;

use crate::{Error, Peer};

/// No horizon falls within one.
const SECOND: i64 = layout::MINUTE / 60;
/// In one commit. The narrowest gaps between them are left out.
const USUAL_RUNS: usize = 32;
/// For the sake of gaps of over a minute, of which no steady sender has many. The catalog keeps no more for a table.
const MOST_RUNS: usize = 512;
/// So many are gathered before they are joined, which bounds their memory.
const MOST_GATHERED: usize = 1 << 18;

/// Whole seconds that cover the times.
fn runs_of(times: impl Iterator<Item = i64>) -> Vec<Range<i64>> {
    let mut runs: Vec<Range<i64>> = Vec::new();
    for second in times.map(|time| time.div_euclid(SECOND)) {
        if runs.last().is_none_or(|run| !run.contains(&second)) {
            runs.push(second..second + 1);
        }
        if runs.len() == MOST_GATHERED {
            runs = joined(runs);
        }
    }
    let in_micros = |run: Range<i64>| run.start.saturating_mul(SECOND)..run.end.saturating_mul(SECOND);
    joined(runs).into_iter().map(in_micros).collect()
}

/// At most [`MOST_RUNS`], in order.
fn joined(mut runs: Vec<Range<i64>>) -> Vec<Range<i64>> {
    runs.sort_unstable_by_key(|run| run.start);
    runs.dedup_by(|next, run| (next.start <= run.end).then(|| run.end = run.end.max(next.end)).is_some());
    let Some((first, last)) = runs.first().zip(runs.last()) else { return runs };
    let mut gaps = Vec::from_iter(runs.windows(2).map(|it| it[0].end..it[1].start));
    gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
    let wide = gaps.partition_point(|gap| gap.end - gap.start > 60);
    gaps.truncate(wide.clamp(USUAL_RUNS - 1, MOST_RUNS - 1));
    gaps.sort_by_key(|gap| gap.start);
    let starts = [first.start].into_iter().chain(gaps.iter().map(|gap| gap.end));
    let ends = gaps.iter().map(|gap| gap.start).chain([last.end]);
    starts.zip(ends).map(|(start, end)| start..end).collect()
}

impl Peer {
    /// See [`catalog::Commit::times`].
    pub(super) async fn runs_of_times(&self, table: &Table, rows: &RecordBatch) -> Vec<Range<i64>> {
        let Some((_, times)) = Times::of(table, rows).column else { return Vec::new() };
        let horizon = self.0.catalog.view().retention(table.id).map_or(i64::MIN, Retention::horizon);
        self.work_on(rows.clone(), move |_| runs_of(times.iter().flatten().filter(|&time| time >= horizon)))
            .await
    }

    /// The catalog refuses it if the horizon has moved so that another number of its rows has expired.
    pub(super) fn with_its_count(&self, commit: Commit, times: Option<&Times<'_>>) -> Command {
        let expired = commit.request.map_or(0, |request| request.expired);
        let is_stored = commit.producer.is_some() && self.0.catalog.view().gate().floor >= format::V4;
        match times.filter(|_| is_stored).and_then(|times| times.horizons_past(expired)) {
            Some(horizons) => Command::CommitWithExpired { commit, horizons },
            None => Command::Commit(commit),
        }
    }

    /// As far as this peer has heard.
    pub fn closed_times(&self, table: &Table) -> Range<i64> {
        let view = self.0.catalog.view();
        let Some(retention) = view.retention(table.id) else { return 0..0 };
        retention
            .refused_times(retention.overdue_until(Duration::from_millis(self.0.config.settings.trash_ms)))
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

    pub fn count_before(&self, horizon: i64) -> u64 {
        let times = self.column.iter().flat_map(|(_, times)| times.iter().flatten());
        times.filter(|&time| time < horizon).count() as u64
    }

    /// The horizons that have just so many of the rows before them. `None` for no rows.
    fn horizons_past(&self, rows: u64) -> Option<RangeInclusive<i64>> {
        let place = rows.checked_sub(1)? as usize;
        let mut times = Vec::from_iter(self.column.as_ref()?.1.iter().flatten());
        let (_, &mut last, later) = times.select_nth_unstable(place);
        Some(last + 1..=later.iter().copied().min().unwrap_or(i64::MAX))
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
