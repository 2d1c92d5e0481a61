//! Statements that are written from what the catalog holds, or from a rollup that it might hold.

use std::sync::Arc;
use std::time::Duration;

use aggregate::{Aggregate, Function};
use expr::Expr;
use itertools::Itertools;
use layout::{ColumnId, SqlView, Table};

use crate::describe::{call, column_names, sql};
use crate::syntax::{Listed, split_zone};
use crate::system::identifier;
use crate::typing::StatementZone;
use crate::{Planner, Session, SqlError, Tables};

/// The statements that make a table with the same columns, families and index. Added columns are added again, since they
/// can make a family larger than `CREATE TABLE` allows.
pub fn write_table(table: &Table, retention: Option<Duration>) -> Vec<String> {
    let (schema, table, names) = (&table.schema, identifier(&table.name), column_names(table));
    let name = |id: ColumnId| &names[usize::from(id.0)];
    let (added, original): (Vec<_>, Vec<_>) = schema.ids().partition(|&id| schema.column(id).added);
    let column = |id: ColumnId| {
        let column = schema.column(id);
        format!("{} {}{}", name(id), column.ty, if column.nullable { "" } else { " NOT NULL" })
    };
    let members =
        |family| original.iter().filter(move |&&id| schema.column(id).family == family).map(|&id| name(id));
    let mut lines = original.iter().copied().map(column).collect_vec();
    if !schema.is_lookup() {
        lines.extend(
            schema.diagonal().all().iter().map(|it| format!("FAMILY ({})", members(it).format(", "))),
        );
    }
    if !schema.index().is_empty() {
        lines.push(format!("INDEX ({})", schema.index().iter().map(|&id| name(id)).format(", ")));
    }
    let kind = if schema.is_lookup() { "LOOKUP TABLE" } else { "TABLE" };
    let mut statements = vec![format!("CREATE {kind} {table} (\n    {}\n);", lines.join(",\n    "))];
    for id in added {
        let beside = members(schema.column(id).family).next().filter(|_| !schema.is_lookup());
        let family = beside.map(|other| format!(" FAMILY OF {other}")).unwrap_or_default();
        statements.push(format!("ALTER TABLE {table} ADD COLUMN {}{family};", column(id)));
    }
    statements.extend(retention.map(|it| format!("ALTER TABLE {table} SET (retention = '{}');", period(it))));
    statements
}

fn period(period: Duration) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (length, unit) = units
        .into_iter()
        .find(|(length, _)| period.as_secs().is_multiple_of(*length))
        .unwrap_or((1, "second"));
    let count = period.as_secs() / length;
    format!("{count} {unit}{}", if count == 1 { "" } else { "s" })
}

pub fn write_view(view: &SqlView, tables: &dyn Tables, session: &Session) -> Result<String, SqlError> {
    let query = Listed::new(tables).text_of(view)?;
    let columns = view.columns.iter().map(|(name, _)| name);
    Ok(create_view(&view.name, columns, split_zone(&view.query).0, &query, session))
}

/// With its query as it was written. What it read may be gone.
pub fn write_ended_view(name: &str, columns: &[String], stored: &str, session: &Session) -> String {
    let (zone, query) = split_zone(stored);
    create_view(name, columns.iter(), zone, query, session)
}

/// What gives a view its time zone, unless both that and the session's are UTC.
pub(crate) fn zone_of_view(zone: Option<&str>, session: &Session) -> Option<String> {
    let elsewhere = (!StatementZone::new(session.time_zone()).is_utc()).then_some("UTC");
    zone.or(elsewhere).map(|zone| format!("WITH (time_zone = '{zone}')"))
}

fn create_view<'a>(
    name: &str,
    columns: impl Iterator<Item = &'a String>,
    zone: Option<&str>,
    query: &str,
    session: &Session,
) -> String {
    let option = zone_of_view(zone, session).map(|option| format!(" {option}")).unwrap_or_default();
    let columns = columns.map(|name| identifier(name)).format(", ");
    // The query may end in a comment.
    let end = if query.lines().last().is_some_and(|line| line.contains("--")) { "\n;" } else { ";" };
    format!("CREATE VIEW {} ({columns}){option} AS {query}{end}", identifier(name))
}

/// A `CREATE ROLLUP` statement. Not every expression can be written back as SQL, so plan it before you trust it.
///
/// The expressions go by UTC, and it says so if it would mean something else in another zone.
pub fn write_rollup(name: &str, table: &Arc<Table>, keys: &[Expr], aggregates: &[Aggregate]) -> String {
    let names = &column_names(table);
    let columns = keys.iter().map(|key| sql(key, names)).chain(aggregates.iter().map(|it| call(it, names)));
    let group_by = if keys.is_empty() { "" } else { " GROUP BY " };
    let (columns, places) = (columns.format(", "), (1..=keys.len()).format(", "));
    let query = format!("SELECT {columns} FROM {}{group_by}{places}", identifier(&table.name));
    let reads_zone = Planner::shared().reads_zone(&query, &|_: &str| Some(table.clone()));
    let option = if reads_zone { " WITH (time_zone = 'UTC')" } else { "" };
    format!("CREATE ROLLUP {}{option} AS {query};", identifier(name))
}

/// A query about the rows from a time on. It counts them and their distinct `keys`, and then gives one number for each aggregate:
/// for a sketch, the distinct pairs of a key and what the sketch tells apart. It fails if a rollup's expression would.
pub fn write_census(table: &Table, keys: &[Expr], aggregates: &[Aggregate], since: Option<i64>) -> String {
    /// Those of `approx_quantile`, for each factor of e.
    const LOG_BUCKETS: u32 = 52;
    let names = &column_names(table);
    let distinct = |more: Option<String>| {
        let fields = keys.iter().map(|key| sql(key, names)).chain(more).join(", ");
        // As a row, NULL counts too.
        if fields.is_empty() { "1".into() } else { format!("approx_count_distinct(({fields}, 0))") }
    };
    let of_aggregate = |aggregate: &Aggregate| {
        let value = aggregate.argument.as_ref().map(|it| sql(it.as_pair().map_or(it, |pair| pair.0), names));
        match (aggregate.function, value) {
            (Function::ApproxQuantile(_), Some(value)) => distinct(Some(format!(
                "floor(ln(nullif(abs(({value})::FLOAT8), 0)) * {LOG_BUCKETS}), ({value}) < 0"
            ))),
            (Function::ApproxTopK(_), value) => distinct(value),
            _ if aggregate.argument.iter().chain(&aggregate.filter).any(Expr::can_fail) => {
                format!("CASE WHEN {} IS NULL THEN 0 ELSE 1 END", call(aggregate, names))
            }
            _ => "0".into(),
        }
    };
    let window = table.schema.time().zip(since).map(|(time, since)| {
        let since = Expr::literal(expr::ValueType::Timestamp, expr::Literal::Number(since.into()));
        format!(" WHERE {} >= {}", names[usize::from(time.0)], sql(&since, names))
    });
    let counts = ["count(*)".into(), distinct(None)].into_iter().chain(aggregates.iter().map(of_aggregate));
    let counts = counts.map(|count| format!("({count})::BIGINT")).join(", ");
    format!("SELECT {counts} FROM {}{}", identifier(&table.name), window.unwrap_or_default())
}
