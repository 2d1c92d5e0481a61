//! Carries `ORDER BY ... LIMIT n` down a plan to the aggregate below it, so that few groups need be gathered.
//!
//! The sort and the limit stay in the plan. So all that must hold is that some right answer is among the
//! groups that are kept.

use aggregate::{Sort, Top};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, FetchType, LogicalPlan, Operator, SkipType};

/// What `plan` needs of its input, given what is needed of it. An empty order means that any rows will do.
pub(crate) fn below(plan: &LogicalPlan, needed: Option<Top>) -> Option<Top> {
    match plan {
        LogicalPlan::Limit(limit) => match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
            (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) => {
                Some(Top { order: Vec::new(), limit: skip.checked_add(fetch)?, with_ties: false })
            }
            _ => None,
        },
        LogicalPlan::Sort(sort) => {
            let order = (sort.expr.iter().enumerate()).map(|(column, key)| Sort {
                column,
                descending: !key.asc,
                nulls_first: key.nulls_first,
            });
            let top = Top { order: order.collect(), ..needed.filter(|top| top.order.is_empty())? };
            through(top, |column| &sort.expr[column].expr, sort.input.schema())
        }
        LogicalPlan::Projection(projection) => {
            through(needed?, |column| &projection.expr[column], projection.input.schema())
        }
        _ => None,
    }
}

/// Restates an order on computed columns as one on the input's, as far as it can be.
fn through<'a>(top: Top, expr: impl Fn(usize) -> &'a Expr, input: &DFSchema) -> Option<Top> {
    let mut order = Vec::new();
    for (place, key) in top.order.iter().enumerate() {
        // Rounding can make ties. That is harmless only where nothing would break them.
        let ties_are_free = place + 1 == top.order.len() && !top.with_ties;
        let Some(column) = source(expr(key.column), input, ties_are_free) else {
            return (place > 0).then_some(Top { order, with_ties: true, ..top });
        };
        order.push(Sort { column, ..*key });
    }
    Some(Top { order, ..top })
}

/// The input column that an expression is, or (if `may_round`) that it rises with.
fn source(expr: &Expr, input: &DFSchema, may_round: bool) -> Option<usize> {
    let is_number = |expr: &Expr| expr.get_type(input).is_ok_and(|ty| ty.is_numeric());
    let inner = match expr {
        Expr::Column(column) => return input.maybe_index_of_column(column),
        Expr::Alias(alias) => &alias.expr,
        _ if !may_round => return None,
        Expr::Cast(cast) if is_number(expr) && is_number(&cast.expr) => &cast.expr,
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply | Operator::Divide, right })
            if is_positive(right) =>
        {
            left
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right }) if is_positive(left) => right,
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("round", [rounded]) => rounded,
            ("round", [rounded, Expr::Literal(places, _)]) if !places.is_null() => rounded,
            ("div" | "/", [dividend, divisor]) if is_number(expr) && is_positive(divisor) => dividend,
            _ => return None,
        },
        _ => return None,
    };
    source(inner, input, may_round)
}

fn is_positive(expr: &Expr) -> bool {
    match expr.as_literal() {
        Some(&ScalarValue::Int32(Some(number))) => number > 0,
        Some(&ScalarValue::Int64(Some(number))) => number > 0,
        Some(&ScalarValue::Decimal128(Some(number), ..)) => number > 0,
        Some(&ScalarValue::Float64(Some(number))) => number > 0.0 && number.is_finite(),
        _ => false,
    }
}
