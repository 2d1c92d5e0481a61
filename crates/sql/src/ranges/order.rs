//! Leaves no ties in the order of rows that may come by ranges, wherever an operator would show that order.
//!
//! Ranges give their rows in the order of all their columns, and the root as its operators happen to. A range's own groups
//! come as the peers answered. So the sort is planned before any way is chosen.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, Sort, SortExpr, Window};

use super::regions::{Region, heeds_order, subqueries_of};
use crate::above::is_sorted;
use crate::algebra;
use crate::top::Needed;
use crate::typing::Budget;

/// `regions` are those of `plan`.
pub(crate) fn in_a_set_order(plan: LogicalPlan, regions: &[Region]) -> Result<LogicalPlan> {
    let regions = Regions(regions);
    let sorted = plan.transform_down_with_subqueries(|mut operator| {
        let shows_order = match &operator {
            LogicalPlan::Limit(_) => true,
            LogicalPlan::Sort(sort) => !is_sorted(&sort.input),
            LogicalPlan::Window(window) => window.window_expr.iter().any(takes_rows_as_they_come),
            LogicalPlan::Aggregate(node) => heeds_order(node),
            _ => false,
        };
        if !shows_order || !regions.are_under(&operator)? {
            return Ok(Transformed::no(operator));
        }
        if let LogicalPlan::Sort(sort) = &mut operator {
            sort.expr = without_ties(std::mem::take(&mut sort.expr), &sort.input);
            return Ok(Transformed::yes(operator));
        }
        if regions.has(&operator) && !is_sorted(operator.inputs()[0]) {
            return operator.map_children(|input| Ok(Transformed::yes(sorted(input, Vec::new(), None))));
        }
        let fetch = Needed::default().below(&operator, &Budget::new()).of_a_sort().map(|rows| rows.max(1));
        operator.map_children(|input| regions.settle(input, fetch).map(Transformed::yes))
    })?;
    Ok(sorted.data)
}

struct Regions<'a>(&'a [Region]);

impl Regions<'_> {
    fn has(&self, plan: &LogicalPlan) -> bool {
        self.0.iter().any(|region| Arc::ptr_eq(region.plan.schema(), plan.schema()) && *region.plan == *plan)
    }

    fn are_under(&self, plan: &LogicalPlan) -> Result<bool> {
        use TreeNodeRecursion::{Continue, Stop};
        Ok(plan.apply_with_subqueries(|below| Ok(if self.has(below) { Stop } else { Continue }))? == Stop)
    }

    /// The same rows, or the first `fetch`, in one order by any route. It keeps the order that a sort, a window's keys or
    /// the branches of a union give them.
    fn settle(&self, plan: LogicalPlan, fetch: Option<usize>) -> Result<LogicalPlan> {
        if is_sorted(&plan) || !self.are_under(&plan)? {
            return Ok(plan);
        }
        if self.has(&plan) || !has_some_order(&plan) {
            return Ok(sorted(plan, Vec::new(), fetch));
        }
        match &plan {
            LogicalPlan::Limit(_) => Ok(plan),
            LogicalPlan::Window(window) if let Some(keys) = keys_of(window) => Ok(sorted(plan, keys, fetch)),
            _ => {
                let fetch =
                    fetch.filter(|_| matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Union(_)));
                // A subquery becomes a join, which keeps only the order of a sort.
                let shuffles = !subqueries_of(&plan).is_empty();
                let plan = plan.map_children(|input| self.settle(input, fetch).map(Transformed::yes))?.data;
                Ok(if shuffles && !is_sorted(&plan) { sorted(plan, Vec::new(), None) } else { plan })
            }
        }
    }
}

fn has_some_order(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Distinct, Filter, Limit, Projection, Sort, Union, Window};
    match plan {
        Sort(_) | Limit(_) | Union(_) => true,
        Window(window) if keys_of(window).is_some() => true,
        Projection(_) | Filter(_) | Window(_) | Distinct(_) | Aggregate(_) => {
            has_some_order(plan.inputs()[0])
        }
        _ => false,
    }
}

/// By which it sorts its rows, if it does.
fn keys_of(window: &Window) -> Option<Vec<SortExpr>> {
    let keys = |call: &Expr| {
        let Expr::WindowFunction(call) = call.clone().unalias() else { return Vec::new() };
        let partition = call.params.partition_by.into_iter().map(|key| key.sort(true, false));
        partition
            .chain(call.params.order_by)
            .filter(|key| key.expr.any_column_refs() && !key.expr.is_volatile())
            .collect()
    };
    window.window_expr.iter().map(keys).max_by_key(Vec::len).filter(|keys| !keys.is_empty())
}

fn without_ties(mut keys: Vec<SortExpr>, input: &LogicalPlan) -> Vec<SortExpr> {
    let mut others = algebra::by_all_columns(input);
    others.retain(|other| keys.iter().all(|key| key.expr != other.expr));
    keys.extend(others);
    keys
}

fn sorted(input: LogicalPlan, keys: Vec<SortExpr>, fetch: Option<usize>) -> LogicalPlan {
    let expr = without_ties(keys, &input);
    if expr.is_empty() { input } else { LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch }) }
}

/// Whether a window has no keys to sort by, and yet gives results that depend on the rows' order.
fn takes_rows_as_they_come(call: &Expr) -> bool {
    let Expr::WindowFunction(call) = call.clone().unalias() else { return false };
    let (window, frame) = (&call.params, &call.params.window_frame);
    let is_total = matches!(call.fun, datafusion::logical_expr::WindowFunctionDefinition::AggregateUDF(_))
        && !matches!(call.fun.name(), "string_agg" | "first_value" | "last_value")
        && frame.start_bound.is_unbounded()
        && frame.end_bound.is_unbounded();
    window.partition_by.is_empty() && window.order_by.is_empty() && !is_total
}
