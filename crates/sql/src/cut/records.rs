//! Refuses an aggregation whose groups would be whole records.

use std::collections::BTreeSet;

use aggregate::Function;
use datafusion::logical_expr::Expr;

use super::joins::whole_column;
use super::{Rows, raw_rows};
use crate::SqlError;
use crate::functions::{function_of, row_fields};

/// Beside the keys, a few aggregates bring several values of one row to the root, or every value of a column.
pub(super) fn refuse_whole(keys: &[Expr], aggregates: &[Expr], rows: &Rows) -> Result<(), SqlError> {
    let columns = |exprs: Vec<_>| {
        exprs.into_iter().filter_map(|expr| whole_column(expr, &rows.joins, &rows.table.schema))
    };
    let keys: BTreeSet<_> = columns(keys.iter().collect()).collect();
    // The older rows are whole without the columns that were added.
    let original =
        || rows.table.schema.columns().iter().filter(|column| !column.added).map(|column| &*column.name);
    let completes =
        |shown: &BTreeSet<&str>| original().all(|name| keys.contains(name) || shown.contains(name));
    let mut picked = BTreeSet::new();
    if completes(&picked) {
        return Err(raw_rows("grouping by every column"));
    }
    for aggregate in aggregates {
        let Expr::AggregateFunction(call) = aggregate else { continue };
        // What cannot be run is refused later, with its own reason.
        let Ok((function, first, second)) = function_of(call) else { continue };
        let shown = match function {
            Function::Pick(_) => {
                picked.extend(columns([first].into_iter().chain(second).collect()));
                picked.clone()
            }
            Function::StringAgg { .. } => columns(vec![first]).collect(),
            Function::CountDistinct => columns(row_fields(first).into_iter().flatten().collect()).collect(),
            _ => continue,
        };
        if completes(&shown) {
            return Err(raw_rows(&format!(
                "with every column among the keys and arguments, {}",
                function.name()
            )));
        }
    }
    Ok(())
}
