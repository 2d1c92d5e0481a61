//! Settles the order of ties in a top-k that may be answered in two ways.
//!
//! Rounds break ties by the aggregate's keys, and ranges by the columns that reach the sort. Which way is taken depends on
//! the `OFFSET`, and on which peers are out. With the keys in the sort itself, neither has a choice left.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Sort};

use crate::algebra;

/// Orders last by the keys of the groups that are sorted. The sort's rows then have those as further columns.
pub(super) fn order_by_keys(sort: &mut Sort) -> Result<()> {
    let keys = keys_under(&sort.input, false)?;
    if !keys.is_empty() && algebra::outer_columns(&sort.input).is_empty() {
        sort.input = Arc::new(carry(&sort.input, &keys)?);
        sort.expr.extend(keys.into_iter().map(|key| key.sort(true, false)));
    }
    Ok(())
}

/// There are none unless a subquery is met on the way, since only that makes ranges of a plain top-k.
fn keys_under(plan: &LogicalPlan, has_subquery: bool) -> Result<Vec<Expr>> {
    let count = match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {
            let has_own = plan.apply_subqueries(|_| Ok(TreeNodeRecursion::Stop))? == TreeNodeRecursion::Stop;
            return keys_under(plan.inputs()[0], has_subquery || has_own);
        }
        LogicalPlan::Aggregate(node) if has_subquery && super::reads_rows(&node.input) => {
            node.group_expr.len()
        }
        LogicalPlan::Distinct(Distinct::All(input)) if has_subquery && super::reads_rows(input) => {
            input.schema().fields().len()
        }
        _ => 0,
    };
    Ok(algebra::columns(plan).into_iter().take(count).collect())
}

fn carry(plan: &LogicalPlan, keys: &[Expr]) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(node) => {
            let lacking = keys.iter().filter(|key| !node.expr.contains(key));
            algebra::project(carry(&node.input, keys)?, node.expr.iter().chain(lacking).cloned().collect())
        }
        LogicalPlan::Filter(node) => algebra::filter(carry(&node.input, keys)?, vec![node.predicate.clone()]),
        groups => Ok(groups.clone()),
    }
}
