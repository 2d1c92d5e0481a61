//! The rollups of a table that was declared with nothing but its columns.
//!
//! They are guesses from types and names. A wrong guess is cheap: a rollup with too many keys is
//! abandoned at its first stripes.

use aggregate::{Expr, Job, Kind, Measure};
use layout::{Column, ColumnId, Table, Type};

use crate::Definition;

const MAX_SUMS: usize = 6;
const MAX_KEYS: usize = 6;

/// Hourly counts and sums of the quantities: in all, and by each column that looks like a label.
pub fn defaults(table: &Table) -> Vec<(String, Definition)> {
    let columns = || (0..).map(ColumnId).zip(table.schema.columns());
    let sum = |(id, _)| Measure { kind: Kind::Sum, argument: Some(Expr::column(table, id)), filter: None };
    let sums: Vec<Measure> =
        columns().filter(|(_, column)| is_quantity(column)).take(MAX_SUMS).map(sum).collect();
    let labels = columns().filter(|(_, column)| is_label(column)).take(MAX_KEYS);
    let keyed = labels.map(|(id, column)| (format!("by_{}", column.name), vec![Expr::column(table, id)]));
    let define = |(name, keys)| {
        let definition = Definition::new(&Job::new(table.id, &[], keys, sums.clone()), table).ok()?;
        Some((format!("{}_{name}", table.name), definition))
    };
    [("totals".to_owned(), Vec::new())].into_iter().chain(keyed).filter_map(define).collect()
}

fn is_named(column: &Column, words: &[&str]) -> bool {
    column.name.to_ascii_lowercase().split('_').any(|word| words.contains(&word))
}

fn is_quantity(column: &Column) -> bool {
    matches!(column.ty, Type::Int | Type::BigInt | Type::Decimal { .. })
        && !is_named(column, &["id", "port", "asn", "code", "status", "key", "year", "month", "day"])
}

fn is_label(column: &Column) -> bool {
    matches!(column.ty, Type::Varchar | Type::Boolean)
        && !is_named(column, &["id", "ip", "addr", "address", "message", "text", "url", "path"])
}
