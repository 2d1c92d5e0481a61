//! Until a `CASE` is typed, DataFusion takes it for what its first result is, though another may be wider.
//!
//! So where one is, an arm that never matches is put in front: a hint, whose result is a NULL of the wider type. Typing
//! takes the hint out again, and so no plan holds one.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, lit};
use expr::ValueType;

use super::HUGEINT;

const HINT: &str = "hint of a type";

fn is_hint(when: &Expr) -> bool {
    matches!(when, Expr::Literal(_, Some(marks)) if marks.inner().contains_key(HINT))
}

/// Those that were written.
pub(super) fn results(case: &Case) -> impl Iterator<Item = &Expr> {
    let arms = case.when_then_expr.iter().filter(|(when, _)| !is_hint(when));
    arms.map(|(_, then)| then).chain(&case.else_expr).map(|result| &**result)
}

pub(super) fn drop_hint(case: &mut Case) {
    case.when_then_expr.retain(|(when, _)| !is_hint(when));
}

/// Gives each `CASE` in the expression the hint that it needs.
pub(crate) fn hint_all(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let type_of = |result: &Expr| result_type(result, schema);
    Ok(expr.transform_up(|node| hint(node, schema, type_of).map(Transformed::yes))?.data)
}

/// Likewise for one node. Results for which `type_of` gives nothing have no say.
pub(crate) fn hint(
    node: Expr,
    schema: &DFSchema,
    type_of: impl Fn(&Expr) -> Option<DataType>,
) -> Result<Expr> {
    let Expr::Case(mut case) = node else { return Ok(node) };
    drop_hint(&mut case);
    let first = results(&case).filter_map(|result| result.get_type(schema).ok()).find(|ty| !ty.is_null());
    let widest = results(&case).filter_map(type_of).filter(|ty| !ty.is_null()).max_by_key(width);
    if let (Some(first), Some(widest)) = (first, widest)
        && width(&widest) > width(&first)
    {
        let never = if case.expr.is_some() { ScalarValue::Null } else { ScalarValue::Boolean(None) };
        let never = Expr::Literal(never, Some(BTreeMap::from([(HINT.to_owned(), String::new())]).into()));
        case.when_then_expr.insert(0, (never.into(), lit(ScalarValue::try_from(widest)?).into()));
    }
    Ok(Expr::Case(case))
}

/// Orders the types that can meet. A literal in quotes gives way to any.
fn width(ty: &DataType) -> (u8, Option<usize>) {
    let class = match ty {
        _ if ty.is_string() => 0,
        DataType::Decimal128(..) if *ty != HUGEINT => 2,
        DataType::Float64 | DataType::Timestamp(_, Some(_)) => 3,
        _ if *ty == ValueType::Inet.arrow() => 3,
        _ => 1,
    };
    (class, ty.primitive_width())
}

/// Of a result that has not been typed.
pub(crate) fn result_type(result: &Expr, schema: &DFSchema) -> Option<DataType> {
    match result.get_type(schema).ok()? {
        DataType::Decimal128(..) if will_be_integer(result, schema) => Some(HUGEINT),
        ty => Some(ty),
    }
}

/// Until it is typed, arithmetic on a [`HUGEINT`] may pass for a decimal.
pub(super) fn will_be_integer(expr: &Expr, schema: &DFSchema) -> bool {
    all_terms(expr, &|term| term.get_type(schema).is_ok_and(|ty| ty.is_integer() || ty == HUGEINT))
}

/// Whether the test holds for all that the value takes its type from, through arithmetic and `CASE`.
pub(crate) fn all_terms(expr: &Expr, test: &impl Fn(&Expr) -> bool) -> bool {
    match expr {
        Expr::BinaryExpr(both) if both.op.is_numerical_operators() => {
            all_terms(&both.left, test) && all_terms(&both.right, test)
        }
        Expr::Negative(operand) => all_terms(operand, test),
        Expr::Case(case) => results(case).all(|result| {
            matches!(result, Expr::Literal(ScalarValue::Null | ScalarValue::Utf8(_), _))
                || all_terms(result, test)
        }),
        term => test(term),
    }
}
