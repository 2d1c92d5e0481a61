//! Folds constants, with the evaluator that the peers use.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use expr::without_offset;

use super::text_bytes;
use crate::SqlError;
use crate::above::is_scalar_operation;
use crate::convert::from_logical;

const LOCAL_TIME: &str = "local time";

/// A string that loses its offset if it is cast to a timestamp without a zone. Any other does not.
pub(crate) fn local_time(text: String) -> Expr {
    Expr::Literal(text.into(), Some(BTreeMap::from([(LOCAL_TIME.to_owned(), String::new())]).into()))
}

pub(super) fn is_local_time(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(_, Some(marks)) if marks.inner().contains_key(LOCAL_TIME))
}

pub(crate) fn fold_all(expr: Expr) -> Result<Expr> {
    Ok(expr.transform_up(|node| fold(node).map(Transformed::yes))?.data)
}

/// Replaces an operation on literals by its value. One that fails is left to fail when it runs, because a
/// `CASE` may guard it; but a string that does not spell its type is a mistake in the query. One whose value
/// would take more room than it does itself is left too.
pub(super) fn fold(mut expr: Expr) -> Result<Expr> {
    if let Expr::Cast(cast) = &mut expr
        && matches!(cast.field.data_type(), DataType::Timestamp(_, None))
        && is_local_time(&cast.expr)
        && let Some(local) = cast.expr.as_literal().and_then(|text| without_offset(text.try_as_str()??))
    {
        *cast.expr = lit(local);
    }
    let (mut constant, mut bytes) = (is_scalar_operation(&expr), 0);
    let mut has_local_time = false;
    expr.apply_children(|operand| {
        has_local_time |= is_local_time(operand);
        constant &= matches!(operand, Expr::Literal(..));
        bytes += size_of::<Expr>() + text_bytes(operand);
        Ok(datafusion::common::tree_node::TreeNodeRecursion::Continue)
    })?;
    if !constant {
        return Ok(expr);
    }
    match (value(&expr), &expr) {
        // A string that is made from one, as by `nullif($1, '')`, is a local time too.
        (Ok(ScalarValue::Utf8(Some(text))), _) if has_local_time && text.len() <= bytes => {
            Ok(local_time(text))
        }
        (Ok(value), _) => Ok(Some(lit(value)).filter(|value| text_bytes(value) <= bytes).unwrap_or(expr)),
        (Err(SqlError::Aborted), _) => Err(SqlError::Aborted.into()),
        (Err(error), Expr::Cast(cast)) if matches!(*cast.expr, Expr::Literal(ScalarValue::Utf8(_), _)) => {
            Err(error.into())
        }
        (Err(_), _) => Ok(expr),
    }
}

fn value(expr: &Expr) -> Result<ScalarValue, SqlError> {
    let schema = DFSchema::empty_ref();
    let array = from_logical(expr, schema, &|_| None)?.evaluate(&[], 1)?;
    let value = ScalarValue::try_from_array(&array, 0)?;
    Ok(match expr.get_type(schema)? {
        // Whatever unit a function asked for, time stays in microseconds: nanoseconds end in 2262.
        DataType::Timestamp(_, None) => value,
        ty if value.is_null() => ScalarValue::try_from(ty)?,
        ty => value.cast_to(&ty)?,
    })
}
