//! Bounds a plan as it will run, after every rewriting, so that no step has to be trusted to keep it small.
//!
//! DataFusion recurses over operators and expressions. It also makes a plan's operators with no checkpoint between, and
//! reasons about which of their columns are equal or sorted. That takes a high power of their number.

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::SqlError;

/// Binding allows 500 operators, and each subquery becomes a few more.
const MAX_OPERATOR_DEPTH: usize = 1_024;
/// Twice what the evaluator takes, whose refusal says more.
const MAX_EXPRESSION_DEPTH: usize = 256;
/// The sum of all operators' [`work`]. So much takes one or two seconds.
const MAX_WORK: usize = 30_000_000;
/// For each column of each operator.
const COLUMN_BYTES: usize = 1_024;

pub(super) fn check(stages: &[LogicalPlan]) -> Result<()> {
    let mut waiting: Vec<_> = stages.iter().map(|stage| (stage, 1)).collect();
    let mut total = 0;
    while let Some((operator, depth)) = waiting.pop() {
        total += work(operator);
        if depth > MAX_OPERATOR_DEPTH || total > MAX_WORK {
            return Err(SqlError::too_complex().into());
        }
        operator.apply_expressions(|expr| within(expr, 1))?;
        waiting.extend(operator.inputs().into_iter().map(|input| (input, depth + 1)));
    }
    Ok(())
}

/// About what the plan's operators will take, before any row has passed through them.
pub(super) fn bytes(plan: &LogicalPlan) -> usize {
    COLUMN_BYTES * plan.schema().fields().len() + plan.inputs().into_iter().map(bytes).sum::<usize>()
}

/// What it takes DataFusion to make the operator. The powers and the factors were measured.
fn work(operator: &LogicalPlan) -> usize {
    let columns = operator.schema().fields().len();
    let own = match operator {
        LogicalPlan::Join(join) => 30 * join.on.len().pow(2) * columns,
        LogicalPlan::Window(window) => window_work(&window.window_expr),
        _ => 0,
    };
    columns * (columns + 200) + own
}

fn window_work(calls: &[Expr]) -> usize {
    let (mut keys, mut known) = (1, 0usize);
    for call in calls {
        let call = if let Expr::Alias(alias) = call { &*alias.expr } else { call };
        let Expr::WindowFunction(call) = call else { continue };
        keys = keys.max(call.params.partition_by.len() + call.params.order_by.len());
        // Of these DataFusion knows that their results are sorted, or the same throughout a partition.
        known +=
            usize::from(call.fun.name() == "row_number" || call.params.window_frame.end_bound.is_unbounded());
    }
    (known.pow(3) + 50 * calls.len() + (1 + 13 * known) * keys) * keys.pow(2)
}

fn within(expr: &Expr, depth: usize) -> Result<TreeNodeRecursion> {
    if depth > MAX_EXPRESSION_DEPTH {
        return Err(SqlError::too_complex().into());
    }
    expr.apply_children(|operand| within(operand, depth + 1))
}
