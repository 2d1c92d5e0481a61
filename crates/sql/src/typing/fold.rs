//! Folds constants, with the evaluator that the peers use.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, lit};
use expr::{split_at_the_microsecond, without_offset};

use super::text_bytes;
use crate::SqlError;
use crate::above::is_scalar_operation;
use crate::convert::from_logical;

const LOCAL_TIME: &str = "local time";
const COMPUTED: &str = "computed";

/// A string that loses its offset if it is cast to a timestamp without a zone. Any other does not.
pub(crate) fn local_time(text: String) -> Expr {
    with_mark(text, LOCAL_TIME)
}

fn with_mark(text: String, mark: &str) -> Expr {
    Expr::Literal(text.into(), Some(BTreeMap::from([(mark.to_owned(), String::new())]).into()))
}

fn has_mark(expr: &Expr, mark: &str) -> bool {
    matches!(expr, Expr::Literal(_, Some(marks)) if marks.inner().contains_key(mark))
}

pub(super) fn is_local_time(expr: &Expr) -> bool {
    has_mark(expr, LOCAL_TIME)
}

/// Whether it may be a time with digits below the microsecond.
pub(super) fn is_finer(text: &str) -> bool {
    text.contains(':') && !split_at_the_microsecond(text).1.is_empty()
}

/// A value that was not written as it is, as far as that matters to [`cut_at_the_microsecond`].
pub(super) fn computed(value: Expr) -> Expr {
    match value {
        Expr::Literal(ScalarValue::Utf8(Some(text)), None) if is_finer(&text) => with_mark(text, COMPUTED),
        other => other,
    }
}

/// A literal or a parameter loses such digits as an append does, so that a time is found by the text that it was sent in.
/// Computed text is rounded, whether or not it is constant.
pub(super) fn cut_at_the_microsecond(time: &mut Expr) {
    if let (false, Expr::Literal(ScalarValue::Utf8(Some(text)), _)) = (has_mark(time, COMPUTED), time)
        && is_finer(text)
    {
        *text = split_at_the_microsecond(text).0;
    }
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
    if let Expr::Cast(Cast { expr: text, field }) | Expr::TryCast(TryCast { expr: text, field }) = &mut expr
        && matches!(field.data_type(), DataType::Timestamp(..))
    {
        cut_at_the_microsecond(text);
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
        (Ok(value), _) => {
            Ok(Some(computed(lit(value))).filter(|value| text_bytes(value) <= bytes).unwrap_or(expr))
        }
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
