//! Leaves no ties in the order of rows that may come by ranges, wherever an operator would show that order.
//!
//! Ranges give their rows in the order of all their columns, and the root as its operators happen to. A range's own groups
//! come as the peers answered. So the sort is planned before any way is chosen.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, Sort};

use super::regions::{Region, heeds_order};
use crate::above::is_sorted;
use crate::algebra;
use crate::top::Needed;
use crate::typing::Budget;

/// `regions` are those of `plan`.
pub(crate) fn in_a_set_order(plan: LogicalPlan, regions: &[Region]) -> Result<LogicalPlan> {
    let is_region = |plan: &LogicalPlan| {
        regions.iter().any(|region| Arc::ptr_eq(region.plan.schema(), plan.schema()) && *region.plan == *plan)
    };
    let stop_at_region = |plan: &LogicalPlan| {
        Ok(if is_region(plan) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    let sorted = plan.transform_down_with_subqueries(|mut operator| {
        let shows_order = match &operator {
            LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => true,
            LogicalPlan::Window(window) => window.window_expr.iter().any(takes_rows_as_they_come),
            LogicalPlan::Aggregate(node) => heeds_order(node),
            _ => false,
        };
        if !shows_order || operator.apply_with_subqueries(stop_at_region)? != TreeNodeRecursion::Stop {
            return Ok(Transformed::no(operator));
        }
        if let LogicalPlan::Sort(sort) = &mut operator {
            let mut others = algebra::by_all_columns(&sort.input);
            others.retain(|other| sort.expr.iter().all(|key| key.expr != other.expr));
            sort.expr.extend(others);
            return Ok(Transformed::yes(operator));
        }
        let fetch = Needed::default().below(&operator, &Budget::new()).of_a_sort().map(|rows| rows.max(1));
        operator.map_children(|input| {
            let expr = algebra::by_all_columns(&input);
            Ok(match expr.is_empty() || is_sorted(&input) {
                true => Transformed::no(input),
                false => Transformed::yes(LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch })),
            })
        })
    })?;
    Ok(sorted.data)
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
