//! Follows approximate values from their aggregates to the answer's columns.
//!
//! A relative bound survives whatever only scales a value. After any other computation nothing is promised, and
//! the column says so with a bound of confidence 0, so that it is never taken for exact.

use aggregate::{Bound, BoundKind};
use arrow::datatypes::DataType;
use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};

use crate::gather::{Gather, Leaf};

type Bounds = Vec<Option<Bound>>;

const NO_PROMISE: Bound = Bound { kind: BoundKind::Relative, error: 1.0, confidence: 0.0 };

/// The bound of each of a plan's columns, given those of each gather's.
pub(crate) fn of_plan(plan: &LogicalPlan, gathered: &dyn Fn(&Gather) -> Bounds) -> Bounds {
    if let Some(gather) = Leaf::of(plan) {
        return gathered(gather);
    }
    let inputs: Vec<_> = plan.inputs().into_iter().map(|input| (input, of_plan(input, gathered))).collect();
    let scope = Scope { inputs, gathered };
    let of = |exprs: &[Expr]| exprs.iter().map(|expr| scope.of_expr(expr)).collect::<Bounds>();
    let width = plan.schema().fields().len();
    let mut bounds = match (plan, &scope.inputs[..]) {
        (LogicalPlan::Projection(projection), _) => of(&projection.expr),
        (LogicalPlan::Aggregate(node), _) => [of(&node.group_expr), of(&node.aggr_expr)].concat(),
        (LogicalPlan::Window(window), [(_, input)]) => [input.clone(), of(&window.window_expr)].concat(),
        (LogicalPlan::Union(_), inputs) => (0..width)
            .map(|column| inputs.iter().filter_map(|(_, input)| input[column]).reduce(looser))
            .collect(),
        (_, [(_, input)]) => input.clone(),
        _ => plan.schema().columns().iter().map(|column| scope.of_column(column)).collect(),
    };
    bounds.resize(width, None);
    bounds
}

fn looser(a: Bound, b: Bound) -> Bound {
    if a.kind != b.kind {
        return NO_PROMISE;
    }
    Bound { kind: a.kind, error: a.error.max(b.error), confidence: a.confidence.min(b.confidence) }
}

struct Scope<'a> {
    inputs: Vec<(&'a LogicalPlan, Bounds)>,
    gathered: &'a dyn Fn(&Gather) -> Bounds,
}

impl Scope<'_> {
    fn of_column(&self, column: &Column) -> Option<Bound> {
        self.inputs.iter().find_map(|(input, bounds)| bounds[input.schema().maybe_index_of_column(column)?])
    }

    fn of_expr(&self, expr: &Expr) -> Option<Bound> {
        let scaled = |bound: Bound| if bound.kind == BoundKind::Relative { bound } else { NO_PROMISE };
        match expr {
            Expr::Column(column) => self.of_column(column),
            Expr::Alias(alias) => self.of_expr(&alias.expr),
            Expr::ScalarSubquery(subquery) => of_plan(&subquery.subquery, self.gathered)[0],
            Expr::Negative(operand) => self.of_expr(operand),
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => self.of_expr(&cast.expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                match (self.of_expr(left), op, self.of_expr(right)) {
                    (None, _, None) => None,
                    (Some(bound), Operator::Multiply, None) | (None, Operator::Multiply, Some(bound)) => {
                        Some(scaled(bound))
                    }
                    (Some(bound), Operator::Divide, None) if self.is_double(right) => Some(scaled(bound)),
                    _ => Some(NO_PROMISE),
                }
            }
            Expr::ScalarFunction(call)
                if call.name() == "/" && self.is_double(expr) && self.of_expr(&call.args[1]).is_none() =>
            {
                self.of_expr(&call.args[0]).map(scaled)
            }
            _ => {
                let mut approximate = false;
                let _ = expr.apply_children(|operand| {
                    approximate |= self.of_expr(operand).is_some();
                    Ok(TreeNodeRecursion::Continue)
                });
                approximate.then_some(NO_PROMISE)
            }
        }
    }

    fn is_double(&self, expr: &Expr) -> bool {
        use datafusion::logical_expr::ExprSchemable;
        self.inputs
            .iter()
            .any(|(input, _)| expr.get_type(input.schema()).is_ok_and(|ty| ty == DataType::Float64))
    }
}
