//! The rollups of a table that was declared with nothing but its columns.
//!
//! They are guesses from types and names. A wrong guess is cheap: a rollup with too many keys is
//! abandoned at its first stripes.
//!
//! A group of one row shows that row to whoever merges it, blind or not, and nobody asked for these
//! to be built. So they leave out a column of every family: whatever they show, a peer that is
//! blind to any family still lacks part of the record.

use aggregate::{Job, Kind, Measure};
use expr::Expr;
use layout::{Column, ColumnId, Family, Table, Type};

use crate::Definition;

const MAX_SUMS: usize = 6;
const MAX_KEYS: usize = 6;

/// Hourly counts and sums of the quantities: in all, and by each column that looks like a label.
pub fn defaults(table: &Table) -> Vec<(String, Definition)> {
    let mut usable: Vec<_> =
        table.schema.diagonal().all().iter().flat_map(|family| usable(table, family)).collect();
    usable.sort_by_key(|(id, _)| *id);
    let columns = || usable.iter().copied();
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

/// A family's quantities and labels, less the last if they are all that it has to hide.
fn usable(table: &Table, family: Family) -> Vec<(ColumnId, &Column)> {
    let columns = table.schema.ids().zip(table.schema.columns());
    let private =
        columns.filter(|(id, column)| column.family == family && !table.schema.index().contains(id));
    let (mut usable, left_out): (Vec<_>, Vec<_>) =
        private.partition(|(_, column)| is_quantity(column) || is_label(column));
    if left_out.is_empty() {
        usable.pop();
    }
    usable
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
