//! Which rows get as far as each subquery of an expression.
//!
//! `CASE`, `coalesce`, `AND` and `OR` skip an operand for some rows, and so guard them from its errors. But a subquery
//! becomes a join, which runs before the expression does. So it must be told which rows want its value.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Case, Expr, Operator, lit};

use crate::gather::subquery;
use crate::typing::Budget;

/// A test that is true for the rows that evaluate some part of an expression, or `None` if all do. It never fails for a
/// row for which the expression does not.
pub(super) type Reach = Option<Expr>;

pub(super) fn has_subquery(expr: &Expr) -> bool {
    expr.exists(|node| Ok(subquery(node).is_some())).unwrap_or_default()
}

/// Replaces each subquery by what `each` makes of it, in the order in which they are evaluated.
pub(super) fn replace_subqueries(
    expr: Expr,
    reach: Reach,
    budget: &Budget,
    each: &mut dyn FnMut(Expr, Reach) -> Result<Expr>,
) -> Result<Expr> {
    let (guard, mut earlier) = (Guard::of(&expr), Vec::new());
    let replace = |mut operand| {
        if has_subquery(&operand) {
            let own = guard.and_then(|guard| guard.after(&earlier));
            let both = reach.clone().into_iter().chain(own).reduce(Expr::and);
            both.iter().try_for_each(|test| budget.spend_on_all(test))?;
            operand = replace_subqueries(operand, both, budget, each)?;
        }
        earlier.extend(guard.map(|_| operand.clone()));
        Ok(Transformed::yes(operand))
    };
    let expr = expr.map_children(replace)?.data;
    if subquery(&expr).is_some() { each(expr, reach) } else { Ok(expr) }
}

/// An operation that may skip an operand.
#[derive(Clone, Copy)]
enum Guard {
    /// With a subject, as in `CASE x WHEN 1`, or without.
    Case {
        has_subject: bool,
    },
    Coalesce,
    And,
    Or,
}

impl Guard {
    fn of(expr: &Expr) -> Option<Guard> {
        match expr {
            Expr::Case(case) => Some(Guard::Case { has_subject: case.expr.is_some() }),
            Expr::ScalarFunction(call) if call.name() == "coalesce" => Some(Guard::Coalesce),
            Expr::BinaryExpr(both) if both.op == Operator::And => Some(Guard::And),
            Expr::BinaryExpr(both) if both.op == Operator::Or => Some(Guard::Or),
            _ => None,
        }
    }

    /// The rows that go on to the operand after these.
    fn after(self, earlier: &[Expr]) -> Reach {
        let first = earlier.first()?.clone();
        match self {
            Guard::And => Some(first.is_not_false()),
            Guard::Or => Some(first.is_not_true()),
            Guard::Coalesce => {
                case(None, earlier.iter().map(|value| (value.clone().is_not_null(), false)).collect(), true)
            }
            Guard::Case { has_subject } => {
                // Each is a WHEN and its THEN, but the last may be a WHEN whose THEN is in question.
                let arms = &earlier[usize::from(has_subject)..];
                let outcomes = arms.chunks(2).map(|arm| (arm[0].clone(), arm.len() == 1));
                case(has_subject.then_some(first), outcomes.collect(), arms.len().is_multiple_of(2))
            }
        }
    }
}

fn case(subject: Option<Expr>, arms: Vec<(Expr, bool)>, otherwise: bool) -> Reach {
    let arms: Vec<_> = arms.into_iter().map(|(test, then)| (Box::new(test), Box::new(lit(then)))).collect();
    (!arms.is_empty())
        .then(|| Expr::Case(Case::new(subject.map(Box::new), arms, Some(Box::new(lit(otherwise))))))
}
