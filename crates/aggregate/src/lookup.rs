//! Reads all the rows of a look-up table.
//!
//! They are asked for as an aggregate, grouped by every column, so they are read as any table is: at a snapshot, and
//! rebuilt if a holder is out.

use std::iter::repeat_n;

use arrow::array::{AsArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::Int64Type;
use layout::Table;

use crate::{Aggregate, Aggregation, Error, Expr, Finished, Function, Job, Result, Scatter, Wanted};

/// In no particular order.
pub async fn read_lookup(table: &Table, scatter: &dyn Scatter) -> Result<Finished> {
    assert!(table.schema.is_lookup(), "the rows of a log are never gathered");
    if let Some(rows) = scatter.cached_lookup(table) {
        // Nothing is answered from a stripe that has fewer than ten fragments, whatever is remembered of it.
        scatter.check_reach(&Job::of_rows(table.id, &[])).await?;
        return Ok(rows);
    }
    let aggregation = Aggregation {
        table: table.id,
        filter: Vec::new(),
        keys: table.schema.ids().map(|column| Expr::column(table, column)).collect(),
        aggregates: vec![Aggregate { function: Function::Count, argument: None, filter: None }],
        wanted: Wanted::default(),
    };
    let rows = with_duplicates(aggregation.run(scatter).await?, scatter)?;
    scatter.cache_lookup(table, &rows);
    Ok(rows)
}

/// Repeats each group as often as its last column says, and leaves that column out.
fn with_duplicates(
    Finished { mut rows, mut columns, .. }: Finished,
    scatter: &dyn Scatter,
) -> Result<Finished> {
    let counts = columns.pop().ok_or(Error::Mismatch)?;
    let counts = counts.as_primitive_opt::<Int64Type>().ok_or(Error::Mismatch)?.values();
    let total = counts.iter().sum::<i64>() as usize;
    if total > rows {
        scatter.make_room(total * size_of::<u32>() * (1 + columns.len()))?;
        let groups = (0..).zip(counts).flat_map(|(group, &count)| repeat_n(group, count as usize));
        let groups = UInt32Array::from_iter_values(groups);
        columns = columns.iter().map(|column| take(column, &groups, None)).collect::<Result<_, _>>()?;
        rows = total;
    }
    Ok(Finished { rows, bounds: vec![None; columns.len()], columns })
}
