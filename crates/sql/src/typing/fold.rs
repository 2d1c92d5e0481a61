//! Folds constants, with the evaluator that the peers use.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

use crate::SqlError;
use crate::above::is_scalar_operation;

pub(crate) fn fold_all(expr: Expr) -> Result<Expr> {
    Ok(expr.transform_up(|node| fold(node).map(Transformed::yes))?.data)
}

/// Replaces an operation on literals by its value. One that fails is left to fail when it runs, because a
/// `CASE` may guard it; but a string that does not spell its type is a mistake in the query.
pub(super) fn fold(expr: Expr) -> Result<Expr> {
    let mut constant = is_scalar_operation(&expr);
    expr.apply_children(|operand| {
        constant &= matches!(operand, Expr::Literal(..));
        Ok(datafusion::common::tree_node::TreeNodeRecursion::Continue)
    })?;
    if !constant {
        return Ok(expr);
    }
    match (value(&expr), &expr) {
        (Ok(value), _) => Ok(lit(value)),
        (Err(error), Expr::Cast(cast)) if matches!(*cast.expr, Expr::Literal(ScalarValue::Utf8(_), _)) => {
            Err(error.into())
        }
        (Err(_), _) => Ok(expr),
    }
}

fn value(expr: &Expr) -> Result<ScalarValue, SqlError> {
    let schema = DFSchema::empty_ref();
    let array = aggregate::Expr::from_logical(expr, schema, &|_| None)?.evaluate(&[], 1)?;
    let value = ScalarValue::try_from_array(&array, 0)?;
    Ok(match expr.get_type(schema)? {
        // Whatever unit a function asked for, time stays in microseconds: nanoseconds end in 2262.
        DataType::Timestamp(..) => value,
        ty if value.is_null() => ScalarValue::try_from(ty)?,
        ty => value.cast_to(&ty)?,
    })
}
