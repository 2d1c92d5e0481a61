//! Gives an order to rows that have none, where an operator would show it and the rows may come by ranges.
//!
//! Ranges give their rows in the order of all their columns, and the root as its operators happen to. A range's own groups
//! come as the peers answered. So the sort is planned before any way is chosen.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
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
    let sorted = plan.transform_down_with_subqueries(|operator| {
        let shows_order = match &operator {
            LogicalPlan::Limit(limit) => is_region(&limit.input),
            LogicalPlan::Window(window) => {
                window.window_expr.iter().any(takes_rows_as_they_come) && is_region(&window.input)
            }
            LogicalPlan::Aggregate(node) => {
                heeds_order(node) && (is_region(&operator) || is_region(&node.input))
            }
            _ => false,
        };
        if !shows_order {
            return Ok(Transformed::no(operator));
        }
        let fetch = Needed::default().below(&operator, &Budget::new()).of_a_sort().map(|rows| rows.max(1));
        operator.map_children(|input| {
            let expr = algebra::by_all_columns(&input);
            Ok(match expr.is_empty() || is_sorted(&input) || !algebra::outer_columns(&input).is_empty() {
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
