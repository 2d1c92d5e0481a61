//! Scalar expressions above the aggregates.
//!
//! DataFusion's arithmetic wraps and its casts truncate, so it evaluates no scalar expression of ours. Each is
//! handed to it as one opaque function, behind which is the evaluator that the peers use.

use std::collections::BTreeMap;

use arrow::array::new_null_array;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use layout::ColumnId;

use super::guard::{BATCHES_BYTES, is_text, longest_text, oversized};
use super::keys::{KEY, Zeros, settle_keys};
use super::stable::ARRIVAL;
use crate::SqlError;
use crate::convert::from_logical;
use crate::gather::subquery;
use crate::typing::text_bytes;

const SHORT_TEXT_BYTES: usize = 256;

/// Whether the node computes one value from the values of its operands, row by row.
pub(crate) fn is_scalar_operation(expr: &Expr) -> bool {
    !matches!(
        expr,
        Expr::Alias(_)
            | Expr::Column(_)
            | Expr::Literal(..)
            | Expr::AggregateFunction(_)
            | Expr::WindowFunction(_)
            | Expr::GroupingSet(_)
            | Expr::OuterReferenceColumn(..)
    ) && subquery(expr).is_none()
}

pub(super) fn check_operator(plan: LogicalPlan, zeros: Zeros) -> Result<Transformed<LogicalPlan>> {
    check_expressions(plan, zeros)?.transform_data(|plan| settle_keys(plan, zeros))
}

fn check_expressions(plan: LogicalPlan, zeros: Zeros) -> Result<Transformed<LogicalPlan>> {
    // DataFusion would keep a copy of a long string for each column that repeats it, before any guard has seen one.
    let makes_columns = matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_));
    let is_opaque =
        |node: &Expr| is_scalar_operation(node) || makes_columns && text_bytes(node) > SHORT_TEXT_BYTES;
    let mut computes = false;
    plan.apply_expressions(|expr| {
        computes = computes || expr.exists(|node| Ok(is_opaque(node)))?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !computes {
        return Ok(Transformed::no(plan));
    }
    let schema = merge_schema(&plan.inputs());
    let most_bytes = BATCHES_BYTES / texts_computed(&plan, &schema)?.max(1);
    let (names, zeros) = (NamePreserver::new(&plan), zeros.made_by(&plan)?);
    plan.map_expressions(|expr| {
        let name = names.save(&expr);
        // Some of an aggregate's arguments must stay constants, and its result is none.
        let is_call = expr.exists(|node| Ok(matches!(node, Expr::AggregateFunction(_))))?;
        let checked = expr.transform_down(|node| match node {
            Expr::ScalarFunction(ref call) if matches!(call.name(), "random" | ARRIVAL | KEY) => {
                Ok(Transformed::no(node))
            }
            Expr::Literal(..) if is_call => Ok(Transformed::no(node)),
            _ if is_opaque(&node) => checked(node, &schema, most_bytes, zeros).map(Transformed::yes),
            _ => Ok(Transformed::no(node)),
        })?;
        Ok(checked.update_data(|expr| name.restore(expr)))
    })
}

fn texts_computed(plan: &LogicalPlan, schema: &DFSchema) -> Result<usize> {
    let mut texts = 0;
    plan.apply_expressions(|expr| {
        expr.apply(|node| {
            if !is_scalar_operation(node) && text_bytes(node) <= SHORT_TEXT_BYTES {
                return Ok(TreeNodeRecursion::Continue);
            }
            texts += usize::from(is_text(&node.get_type(schema)?));
            Ok(TreeNodeRecursion::Jump)
        })
    })?;
    Ok(texts)
}

/// A call of [`Checked`], whose arguments are the leaves of the expression.
fn checked(expr: Expr, schema: &DFSchema, most_bytes: usize, zeros: Zeros) -> Result<Expr> {
    let ty = expr.get_type(schema)?;
    let (mut leaves, mut fields, mut places) = (Vec::new(), Vec::new(), BTreeMap::new());
    let body = expr.transform_down(|node| {
        // A column that is NULL and has no type can be cast to any.
        if let Expr::Cast(cast) = &node
            && cast.expr.get_type(schema)?.is_null()
        {
            return Ok(Transformed::yes(Expr::Literal(cast.field.data_type().try_into()?, None)));
        }
        let is_random = matches!(&node, Expr::ScalarFunction(call) if call.name() == "random");
        if !is_random && (is_scalar_operation(&node) || matches!(node, Expr::Literal(..) | Expr::Alias(_))) {
            return Ok(Transformed::no(node));
        }
        // A column is one argument however often it is read, since each is looked up among them all.
        let place = match &node {
            Expr::Column(column) => *places.entry(column.clone()).or_insert(leaves.len()),
            _ => leaves.len(),
        };
        let name = place.to_string();
        if place == leaves.len() {
            fields.push(Field::new(&name, node.get_type(schema)?, true));
            leaves.push(node);
        }
        Ok(Transformed::new(Expr::Column(Column::new_unqualified(name)), true, TreeNodeRecursion::Jump))
    })?;
    let arguments = DFSchema::try_from(Schema::new(fields))?;
    let expr = from_logical(&body.data, &arguments, &|leaf| leaf.name.parse().ok().map(ColumnId))
        .map_err(SqlError::from)?;
    let signature = match leaves.len() {
        0 => Signature::nullary(Volatility::Immutable),
        count => Signature::any(count, Volatility::Immutable),
    };
    Ok(ScalarUDF::from(Checked { expr, ty, signature, most_bytes, zeros }).call(leaves))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked {
    expr: expr::Expr,
    /// The type that DataFusion has worked out for the expression.
    ty: DataType,
    signature: Signature,
    /// Its share of what a batch may take. No [guard](super::guard) sees the batch until all columns are made.
    most_bytes: usize,
    zeros: Zeros,
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        "checked"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.ty.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let leaves = call.args.into_iter().map(|leaf| leaf.into_array(rows)).collect::<Result<Vec<_>>>()?;
        let values = self.expr.evaluate(&leaves, rows).map_err(SqlError::from)?;
        if self.ty.is_null() {
            return Ok(ColumnarValue::Array(new_null_array(&self.ty, rows)));
        }
        if rows * longest_text(&values) > self.most_bytes {
            return Err(oversized().into());
        }
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        Ok(ColumnarValue::Array(self.zeros.apply(cast_with_options(&values, &self.ty, &strict)?)?))
    }
}
