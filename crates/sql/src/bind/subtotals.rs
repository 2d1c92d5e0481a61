//! The coarser sets of a `ROLLUP` or a `CUBE`, from the groups of its finest.
//!
//! Each has its own copy of the finest aggregation. Equal aggregations of one query are asked of the peers only once.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::sum::sum;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, lit};

use super::Binder;
use crate::algebra;
use crate::functions::named;
use crate::typing::built_in;

pub(super) struct Subtotals {
    finest: LogicalPlan,
    /// For each of its aggregates, the one that adds it up, under the same name.
    calls: Vec<Expr>,
    /// The columns that are 0, and not NULL, when there is nothing to add up.
    counts: Vec<Expr>,
}

impl Subtotals {
    /// Unless one of the aggregates cannot be had exactly from those of its parts, as a mean or a sum of doubles cannot.
    pub fn of(finest: LogicalPlan) -> Option<Self> {
        let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, schema, .. }) = &finest else {
            return None;
        };
        let (mut calls, mut counts) = (Vec::new(), Vec::new());
        for (call, column) in aggr_expr.iter().zip(&schema.columns()[group_expr.len()..]) {
            let Expr::AggregateFunction(call) = call.clone().unalias() else { return None };
            let (part, argument) =
                (Expr::Column(column.clone()), call.params.args[0].get_type(input.schema()).ok()?);
            // DataFusion's sum is far smaller and quicker than ours. It wraps, but no table has rows enough of these.
            let is_narrow = argument.is_integer() || matches!(argument, DataType::Decimal128(..=18, 1..));
            let whole = match call.func.name() {
                _ if call.params.distinct => return None,
                "count" => {
                    counts.push(part.clone());
                    sum(part)
                }
                "sum" if is_narrow => sum(part),
                name @ ("min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or") => {
                    named(name).call(vec![part])
                }
                _ => return None,
            };
            calls.push(whole.alias(&column.name));
        }
        (!calls.is_empty()).then_some(Self { finest, calls, counts })
    }
}

impl Binder<'_> {
    /// These `columns` of the aggregation by some of the finest's `keys`.
    pub(super) fn subtotal(
        &self,
        subtotals: &Subtotals,
        keys: Vec<Expr>,
        columns: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let finest = self.budget.copy_plan(&subtotals.finest)?;
        let groups = self.typed(algebra::aggregate(finest, keys, subtotals.calls.clone())?)?;
        let or_zero = |column: Expr| match column.try_as_col() {
            Some(count) if subtotals.counts.contains(&column) => {
                built_in("coalesce").call(vec![column.clone(), lit(0i64)]).alias(&count.name)
            }
            _ => column,
        };
        self.typed(algebra::project(groups, columns.into_iter().map(or_zero).collect())?)
    }
}
