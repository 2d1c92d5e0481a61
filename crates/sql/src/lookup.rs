//! Reads the rows of a look-up table.
//!
//! They are asked for as an aggregate, grouped by every column, so they are read as any table is: at a snapshot, and
//! rebuilt if a holder is out.

use std::iter::repeat_n;
use std::sync::Arc;

use aggregate::{Aggregate, Aggregation, Finished, Function, Job, Kept, Scatter, Wanted, merge_sorted};
use arrow::array::{ArrayRef, AsArray, Float64Array, UInt32Array, new_empty_array};
use arrow::compute::{SortOptions, take};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::logical_expr::LogicalPlan;
use expr::{Comparison, Error, Expr, Op, Result, ValueType, checkpoint};
use host::Priority;
use layout::{ColumnId, Table};

use crate::above::compute;
use crate::gather::{Leaf, convert_all};

/// In an order that depends on their values alone.
pub async fn read_lookup(table: &Table, scatter: &dyn Scatter) -> Result<Finished> {
    if let Some(rows) = scatter.cached_lookup(table) {
        // Nothing is answered from a stripe that has fewer than ten fragments, whatever is remembered of it.
        scatter.check_reach(&Job::of_rows(table.id, &[])).await?;
        return Ok(rows);
    }
    let (aggregation, signs) = grouped_by(table, &Vec::from_iter(table.schema.ids()))?;
    let keys = aggregation.keys.len();
    // The catalog has bounded them, though by another count. Only memory may refuse them, which the operator can raise.
    // A group's count can be twice the size of its row, so each page is rid of those at once.
    let add = move |parts: &mut Vec<_>, Finished { rows, columns, bounds }| {
        let mut page = Kept::new(Wanted::default(), keys, 0);
        page.add((rows, columns))?;
        let (rows, columns) = page.finish()?;
        let Finished { rows, columns, .. } = with_duplicates(Finished { rows, columns, bounds })?;
        checkpoint(columns.iter().map(|column| column.get_buffer_memory_size()).sum())?;
        parts.push((rows, columns));
        Ok(())
    };
    let mut parts = aggregation.fold_pages(scatter, Vec::new(), add).await?;
    if parts.is_empty() {
        parts.push((0, aggregation.keys.iter().map(|key| new_empty_array(&key.ty.arrow())).collect()));
    }
    let priority = if parts.len() > 1 { Priority::Normal } else { Priority::Urgent };
    let join = move || {
        let (rows, columns) = merge_sorted(parts, keys)?;
        with_signs(Finished { rows, bounds: vec![None; keys - signs], columns }, signs)
    };
    let rows = compute(scatter, priority, join).await?;
    scatter.cache_lookup(table, &rows);
    Ok(rows)
}

/// Gives `add` these columns of all the rows, some at a time and in no order.
pub async fn fold_lookup<S: Send + 'static>(
    table: &Table,
    columns: &[ColumnId],
    scatter: &dyn Scatter,
    state: S,
    add: fn(&mut S, Finished) -> Result<()>,
) -> Result<S> {
    let (aggregation, signs) = grouped_by(table, columns)?;
    let add = move |state: &mut S, groups| add(state, with_duplicates(with_signs(groups, signs)?)?);
    aggregation.fold_pages(scatter, state, add).await
}

/// Its keys are so many signs, and then the columns.
fn grouped_by(table: &Table, columns: &[ColumnId]) -> Result<(Aggregation, usize)> {
    assert!(table.schema.is_lookup(), "the rows of a log are never gathered");
    let columns: Vec<_> = columns.iter().map(|&column| Expr::column(table, column)).collect();
    let doubles = columns.iter().filter(|column| column.ty == ValueType::Double);
    let signs = doubles.map(is_negative).collect::<Result<Vec<_>>>()?;
    let aggregation = Aggregation {
        table: table.id,
        filter: Vec::new(),
        keys: [signs.clone(), columns].concat(),
        aggregates: vec![Aggregate { function: Function::Count, argument: None, filter: None }],
        wanted: Wanted::default(),
    };
    Ok((aggregation, signs.len()))
}

/// What a plan gives that only filters, sorts and computes from the rows of one look-up table. Its expressions read that table's columns.
#[derive(Clone, PartialEq)]
pub struct Selection {
    pub table: Arc<Table>,
    pub filter: Vec<Expr>,
    pub order: Vec<(Expr, SortOptions)>,
    pub columns: Vec<Expr>,
}

impl Selection {
    pub fn of(plan: &LogicalPlan) -> Option<Self> {
        if let Some(gather) = Leaf::of(plan) {
            let table = Some(gather.table.clone()).filter(|table| table.schema.is_lookup())?;
            let columns = table.schema.ids().map(|column| Expr::column(&table, column)).collect();
            return Some(Self { table, filter: Vec::new(), order: Vec::new(), columns });
        }
        let [input] = plan.inputs()[..] else { return None };
        let mut rows = Self::of(input)?;
        let restated =
            |exprs: &[_]| Expr::substitute_all(&convert_all(exprs, input.schema()).ok()?, &rows.columns).ok();
        match plan {
            LogicalPlan::Projection(projection) => {
                let columns = restated(&projection.expr)?.into_iter().zip(plan.schema().fields());
                let typed = columns
                    .map(|(column, field)| Some(column.cast(ValueType::from_arrow(field.data_type()).ok()?)));
                rows.columns = typed.collect::<Option<_>>()?;
            }
            LogicalPlan::Filter(filter) => {
                rows.filter.extend(restated(std::slice::from_ref(&filter.predicate))?)
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
                let keys = restated(&Vec::from_iter(sort.expr.iter().map(|key| key.expr.clone())))?;
                let ways = sort
                    .expr
                    .iter()
                    .map(|key| SortOptions { descending: !key.asc, nulls_first: key.nulls_first });
                rows.order.splice(..0, keys.into_iter().zip(ways));
            }
            _ => return None,
        }
        Some(rows)
    }
}

/// True of -0 too, which as a key becomes 0.
fn is_negative(double: &Expr) -> Result<Expr> {
    let numbers: ArrayRef = Arc::new(Float64Array::from(vec![-1.0, 0.0]));
    let [minus_one, zero] = [0, 1].map(|row| Expr::constant(&numbers, row));
    let angle = Expr::apply(ValueType::Double, Op::Call("atan2".into()), vec![double.clone(), minus_one?]);
    Ok(Expr::apply(ValueType::Boolean, Op::Compare(Comparison::Less), vec![angle, zero?]))
}

/// The first `count` columns say which of the doubles are negative. Gives those their signs back, and leaves them out.
fn with_signs(mut groups: Finished, count: usize) -> Result<Finished> {
    let signs: Vec<_> = groups.columns.drain(..count).collect();
    let doubles = groups.columns.iter_mut().filter(|column| *column.data_type() == DataType::Float64);
    for (column, signs) in doubles.zip(signs) {
        let values = column.as_primitive::<Float64Type>().iter();
        let signed =
            values.zip(signs.as_boolean_opt().ok_or(Error::Mismatch)?).map(|(value, is_negative)| {
                if value == Some(0.0) && is_negative == Some(true) { Some(-0.0) } else { value }
            });
        let signed: Float64Array = signed.collect();
        *column = Arc::new(signed);
    }
    Ok(groups)
}

/// Repeats each group as often as its last column says, and leaves that column out.
fn with_duplicates(Finished { mut rows, mut columns, .. }: Finished) -> Result<Finished> {
    let counts = columns.pop().ok_or(Error::Mismatch)?;
    let counts = counts.as_primitive_opt::<Int64Type>().ok_or(Error::Mismatch)?.values();
    let total = counts.iter().sum::<i64>() as usize;
    if total > rows {
        checkpoint(total * size_of::<u32>() * (1 + columns.len()))?;
        let groups = (0..).zip(counts).flat_map(|(group, &count)| repeat_n(group, count as usize));
        let groups = UInt32Array::from_iter_values(groups);
        columns = columns.iter().map(|column| take(column, &groups, None)).collect::<Result<_, _>>()?;
        rows = total;
    }
    Ok(Finished { rows, bounds: vec![None; columns.len()], columns })
}
