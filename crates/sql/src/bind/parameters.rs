//! Finds the types that parameters need, for a client that asks before it sends their values.

use std::cell::RefCell;
use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};

use crate::syntax::parameter_place;

/// By their places. Of two uses of one parameter, the first that calls for a type decides.
#[derive(Default)]
pub(crate) struct Unbound(pub RefCell<BTreeMap<usize, DataType>>);

impl Unbound {
    /// Gives each parameter a value of the type that its place calls for. `whole` is that of `expr` itself.
    pub(super) fn stand_in(&self, expr: Expr, whole: Option<&DataType>) -> Result<Expr> {
        let filled = self.fill(expr, whole)?.transform_down(|node| {
            let wanted = match &node {
                Expr::Cast(cast) => Some(cast.field.data_type().clone()),
                Expr::ScalarFunction(call) if call.name() == "numeric" => Some(DataType::Decimal128(2, 1)),
                Expr::ScalarFunction(call) if matches!(call.name(), "round" | "trunc") => {
                    Some(DataType::Int32)
                }
                // The fraction of a quantile.
                Expr::AggregateFunction(call) if call.func.name().contains("ntile") => {
                    Some(DataType::Float64)
                }
                _ => None,
            };
            node.map_children(|operand| self.fill(operand, wanted.as_ref()).map(Transformed::yes))
        })?;
        Ok(filled.data)
    }

    fn fill(&self, expr: Expr, wanted: Option<&DataType>) -> Result<Expr> {
        let Expr::Placeholder(parameter) = &expr else { return Ok(expr) };
        let Some(place) = parameter_place(&parameter.id) else { return Ok(expr) };
        let mut types = self.0.borrow_mut();
        let found = wanted.or(parameter.field.as_ref().map(|field| field.data_type()));
        let ty = match found.filter(|ty| !ty.is_null()) {
            Some(ty) => types.entry(place).or_insert_with(|| ty.clone()),
            None => types.get(&place).unwrap_or(&DataType::Utf8),
        };
        Ok(lit(if ty.is_numeric() { ScalarValue::new_one(ty)? } else { ScalarValue::try_from(ty)? }))
    }
}
