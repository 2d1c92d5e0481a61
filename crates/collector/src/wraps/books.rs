//! The queries that find and fetch a table's notes. Times are microseconds, and only ever narrow a search.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Schema};
use arrow::error::ArrowError;
use chrono::DateTime;
use layout::Table;
use peer::Peer;
use tokio::time::timeout;

use super::note::{self, ADDRESSES, CHECK, CHECKS, HAS_END, IS_OPEN, IS_UNDATED, KEY, NOTE, ORDER_LENGTH};
use super::report::ROUNDING_MICROS;
use crate::record::Time;

pub const HOUR: i64 = 3600 * 1_000_000;
/// Two times of one flow may each have been rounded.
pub const SLACK: i64 = 2 * ROUNDING_MICROS.cast_signed();
/// An answer that has so many rows is followed by another.
pub const PAGE: usize = 5000;
/// No query may hold up all later ones for ever.
const PATIENCE: Duration = Duration::from_secs(600);
/// In [`Books::unnoted`], for a flow that has none.
pub const NO_PORT: i64 = -1;
/// The column of [`Books::rows`] that sorts them.
pub const PLACE: &str = "place()";
/// A correction has its own values in these, and a last record's in all other columns.
pub const NOT_COPIED: [&str; 8] = [
    "bytes",
    "packets",
    "reported_as",
    "reported_bytes",
    "reported_packets",
    "reported_out_bytes",
    "reported_out_packets",
    CHECK,
];

#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    /// Its text may quote a query.
    #[error("{}", .0.code())]
    Cluster(#[from] peer::Error),
    #[error(transparent)]
    Misfit(#[from] ArrowError),
    #[error("one flow has too many reports that differ in other fields")]
    Crowded,
    #[error("one report has too many rows that differ in other columns")]
    Alike,
    #[error("timeout")]
    Slow,
}

/// A table that keeps notes.
#[derive(Clone, Copy)]
pub struct Books<'a> {
    pub peer: &'a Peer,
    pub table: &'a Arc<Table>,
    /// Whether every row has its `ts`.
    has_time: bool,
    has_start: bool,
    /// Whether its queries give way to all other work.
    is_background: bool,
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn keys_after(key: Option<i64>) -> String {
    key.map_or(format!("{KEY} IS NOT NULL"), |key| format!("{KEY} > {key}"))
}

/// Whether a row's check has this mark.
fn has(mark: u64) -> String {
    format!("{CHECK} > 0 AND {CHECK} / {mark} % 2 = 1")
}

/// How many of a flow's rows have an [`End`](super::End).
fn ends() -> String {
    format!("count(*) FILTER (WHERE {})", has(HAS_END))
}

/// It holds for every row if there is no such time.
fn compare(column: &str, sign: &str, time: Option<i64>) -> String {
    let time =
        time.and_then(|time| DateTime::from_timestamp_micros(Time::from_micros(time.into())?.micros()));
    time.map_or("TRUE".into(), |time| format!("{column} {sign} TIMESTAMP '{}'", time.naive_utc()))
}

impl<'a> Books<'a> {
    pub fn of(peer: &'a Peer, table: &'a Arc<Table>) -> Option<Self> {
        let time = |name| {
            table.schema.find(name).map(|id| table.schema.column(id)).filter(|it| it.ty.is_timestamp())
        };
        let has_time = time("ts").is_some_and(|column| !column.added);
        let has_start = has_time && time("started").is_some();
        let is_kept = table.schema.find(NOTE).is_some() && !table.schema.is_lookup();
        (is_kept && note::are_kept(&table.schema.arrow())).then_some(Self {
            peer,
            table,
            has_time,
            has_start,
            is_background: false,
        })
    }

    /// For the queries that read all of the table.
    fn in_the_background(&self) -> Self {
        Self { is_background: true, ..*self }
    }

    async fn ask(&self, columns: &str, rest: &str) -> Result<RecordBatch, Trouble> {
        let text = format!("SELECT {columns} FROM {} WHERE {rest}", quoted(&self.table.name));
        let query = self.peer.query_for_itself(self.table, &text, self.is_background);
        let answer = timeout(PATIENCE, query).await.or(Err(Trouble::Slow))??;
        let schema = answer.first().map_or_else(|| Arc::new(Schema::empty()), RecordBatch::schema);
        Ok(concat_batches(&schema, &answer)?)
    }

    async fn numbers<const N: usize>(
        &self,
        columns: [&str; N],
        rest: &str,
    ) -> Result<Vec<[Option<i64>; N]>, Trouble> {
        let named = Vec::from_iter(columns.iter().enumerate().map(|(at, it)| format!("{it} AS c{at}")));
        let answer = self.ask(&named.join(", "), rest).await?;
        let columns = answer.columns().iter().map(|column| cast(column, &DataType::Int64));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let value = |column: &Int64Array, row| column.is_valid(row).then(|| column.value(row));
        let row = |row| std::array::from_fn(|at| value(columns[at].as_primitive(), row));
        Ok((0..answer.num_rows()).map(row).collect())
    }

    /// Each hour that has notes, with two numbers that change when it gets another, and its least check. A table without times
    /// has one, unnamed.
    pub async fn hours(&self) -> Result<Vec<[Option<i64>; 4]>, Trouble> {
        let (hour, by) = if self.has_time {
            ("date_trunc('hour', ts)", "GROUP BY 1")
        } else {
            ("CAST(NULL AS BIGINT)", "")
        };
        let (sum, least) = (format!("sum({CHECK}) % {CHECKS}"), format!("min({CHECK})"));
        let rest = format!("{CHECK} IS NOT NULL {by}");
        self.in_the_background().numbers([hour, "count(*)", &sum, &least], &rest).await
    }

    /// For the rows of these `kinds` that have no notes, the latest time of each pair of `ports`, with that pair. The latest
    /// come first, and what is not known is `None`.
    pub async fn unnoted(
        &self,
        kinds: &str,
        ports: [Option<&str>; 2],
    ) -> Result<Vec<[Option<i64>; 3]>, Trouble> {
        let (schema, arrow) = (&self.table.schema, self.table.schema.arrow());
        let is_number = |name: &&str| {
            schema.find(name).is_some_and(|id| !schema.column(id).added)
                && arrow.field_with_name(name).is_ok_and(|it| it.data_type().is_integer())
        };
        let (ports, unknown) = (ports.map(|name| name.filter(is_number)), "CAST(NULL AS BIGINT)");
        let by = Vec::from_iter(ports.into_iter().flatten().chain(["reported_as"])).join(", ");
        let rest =
            format!("{NOTE} IS NULL AND reported_as IN ({kinds}) GROUP BY {by} ORDER BY 1 DESC LIMIT {PAGE}");
        let [source, destination] =
            ports.map(|name| name.map_or(unknown.into(), |name| format!("coalesce({name}, {NO_PORT})")));
        self.numbers([if self.has_time { "max(ts)" } else { unknown }, &source, &destination], &rest).await
    }

    /// A page of the keys of [giants](CHECKS), of all times.
    pub async fn giants(&self, after: Option<i64>) -> Result<Vec<i64>, Trouble> {
        let rest =
            format!("{CHECK} < -{CHECKS} AND {} GROUP BY 1 ORDER BY 1 LIMIT {PAGE}", keys_after(after));
        let found = self.in_the_background().numbers([KEY], &rest).await?;
        Ok(found.into_iter().filter_map(|[key]| key).collect())
    }

    /// A page of the keys of flows that have rows in this period, that have ended and may hide a wrap or another
    /// end, and that the period alone does not show to be settled. Each comes with a time before which it has no row. With `giants`, only those
    /// are looked at, however their last records look.
    pub async fn ended(
        &self,
        period: Option<(i64, i64)>,
        giants: Option<&[i64]>,
        after: Option<i64>,
    ) -> Result<Vec<(i64, Option<i64>)>, Trouble> {
        let (from, to) = period.unzip();
        let (within, later) = (compare("ts", ">=", from.map(|it| it - SLACK)), to.map(|it| it + SLACK));
        let (mut ends_later, mut is_older) =
            (format!("({CHECK} < 0 OR {CHECK} >= {CHECKS})"), period.is_some().to_string());
        let mut start = "CAST(NULL AS BIGINT)".into();
        if self.has_start {
            let is_dated = format!("count(started) = count(*) AND max({CHECK}) < {IS_UNDATED}");
            start = format!("CASE WHEN {is_dated} THEN min(started) END");
            let began = compare("started", "<", later);
            ends_later += &format!(" AND (started IS NULL OR {CHECK} >= {IS_UNDATED} OR {began})");
            is_older = format!("NOT ({is_dated}) OR {}", compare("min(started)", "<", from));
        }
        let (before, next) = (compare("ts", "<", later), keys_after(after));
        let (among, is_open) = match giants {
            Some(keys) => (self.of_flows(keys, None), "TRUE".into()),
            None => ("TRUE".into(), format!("count(*) FILTER (WHERE {CHECK} < 0 OR {}) > 0", has(IS_OPEN))),
        };
        let ends = ends();
        let rest = format!(
            "{next} AND {among} AND {within} AND ({before} OR {ends_later}) GROUP BY 1 \
             HAVING {is_open} AND (sum({CHECK}) % {CHECKS} <> 0 OR {is_older}) OR {ends} > 1 OR {ends} = 1 AND ({is_older}) \
             ORDER BY 1 LIMIT {PAGE}"
        );
        let found = self.numbers([KEY, &start], &rest).await?;
        Ok(found.into_iter().filter_map(|[key, start]| Some((key?, start.map(|it| it - SLACK)))).collect())
    }

    fn of_flows(&self, keys: &[i64], since: Option<i64>) -> String {
        let keys = Vec::from_iter(keys.iter().map(i64::to_string)).join(", ");
        format!("{KEY} IN ({keys}) AND {}", compare("ts", ">=", since.filter(|_| self.has_time)))
    }

    /// Those with other reports than their last records have taken into account, or with several ends.
    pub async fn unsettled(&self, keys: &[i64], since: Option<i64>) -> Result<Vec<i64>, Trouble> {
        let (flows, ends) = (self.of_flows(keys, since), ends());
        let rest = format!("{flows} GROUP BY 1 HAVING sum({CHECK}) % {CHECKS} <> 0 OR {ends} > 1");
        Ok(self.numbers([KEY], &rest).await?.into_iter().filter_map(|[key]| key).collect())
    }

    /// A page of these flows' rows, by their notes and addresses, `from` this [`PLACE`] on. The last column says how many are alike.
    pub async fn rows(&self, keys: &[i64], since: Option<i64>, from: &str) -> Result<RecordBatch, Trouble> {
        let names = self.table.schema.columns().iter().map(|column| column.name.as_str());
        let columns = Vec::from_iter(names.filter(|name| !NOT_COPIED.contains(name)).map(quoted)).join(", ");
        let schema = self.table.schema.arrow();
        let addresses = ADDRESSES.into_iter().filter(|name| note::is_text(&schema, name));
        let place = addresses.fold(NOTE.to_owned(), |place, name| format!("concat({place}, ' ', {name})"));
        let order = from.get(..ORDER_LENGTH).unwrap_or_default();
        let (flows, [order, from]) =
            (self.of_flows(keys, since), [order, from].map(|it| it.replace('\'', "''")));
        let rest = format!(
            "{flows} AND {NOTE} >= '{order}' GROUP BY {columns} HAVING {place} >= '{from}' ORDER BY 1 LIMIT {PAGE}"
        );
        self.ask(&format!("{place} AS \"{PLACE}\", {columns}, count(*) AS \"count(*)\""), &rest).await
    }
}
