//! Gives each node of an expression its type, as the binder makes it, by PostgreSQL's rules.
//!
//! DataFusion's coercion does most of it. Where it would choose differently (`rules`), we first write our own
//! choice as casts, which it then leaves alone. Constants are folded on the way up (`fold`). DataFusion's own
//! simplifier is never run, because its arithmetic wraps.

mod fold;
mod kind;
mod numbers;
mod operators;
mod rules;
mod union;
mod zone;

use std::cell::Cell;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::binary::type_union_resolution;

use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, ScalarUDF};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use crate::SqlError;
use crate::error::to_datafusion;

pub(crate) use fold::{fold_all, local_time};
pub(crate) use kind::{Kind, marked, reading, selected};
pub(crate) use numbers::is_number;
pub(crate) use rules::{RANGE_KEY, Typer, read_literal};
pub(crate) use union::union_of_queries;
pub(crate) use zone::StatementZone;

/// An integer of 38 digits. A decimal with no fraction has at most 37, so the type tells the two apart.
pub(crate) const HUGEINT: DataType = DataType::Decimal128(38, 0);
/// An [`expr::Numeric`].
pub(crate) const NUMERIC: DataType = DataType::BinaryView;
pub(crate) const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

pub(crate) fn is_instant(ty: &DataType) -> bool {
    matches!(ty, DataType::Timestamp(_, Some(_)))
}

/// The type that a table's column has in a query.
pub(crate) fn column_type(ty: layout::Type) -> DataType {
    if ty == layout::Type::TimestampTz { expr::ValueType::timestamptz() } else { ty.arrow() }
}

pub(crate) fn is_address(ty: &DataType) -> bool {
    expr::ValueType::from_arrow(ty).is_ok_and(expr::ValueType::is_address)
}

/// Each `CASE` inside a function inside a `CASE` doubles the time that DataFusion takes to find a type.
pub(crate) const MAX_CASE_DEPTH: usize = 8;
const MAX_DEPTH: usize = 128;

/// Refuses an expression that has grown too deep by having others written into it.
pub(crate) fn check_depth(expr: &Expr) -> Result<()> {
    fn within(expr: &Expr, depth: usize, cases: usize) -> Result<TreeNodeRecursion> {
        let cases = cases + usize::from(matches!(expr, Expr::Case(_)));
        if depth > MAX_DEPTH || cases > MAX_CASE_DEPTH {
            return Err(SqlError::too_complex().into());
        }
        expr.apply_children(|operand| within(operand, depth + 1, cases))
    }
    within(expr, 1, 0).map(drop)
}

/// Of any operator's columns, and of a list's items. It is PostgreSQL's limit on a select list.
const MAX_WIDTH: usize = 1_664;
/// A name is copied wherever its column goes.
const MAX_NAME_BYTES: usize = 1_024;

pub(crate) fn check_width(width: usize) -> Result<(), SqlError> {
    if width <= MAX_WIDTH {
        return Ok(());
    }
    Err(SqlError::TooLarge(format!("a list or a row has more than {MAX_WIDTH} items; shorten it")))
}

pub(crate) fn check_name(name: &str) -> Result<(), SqlError> {
    if name.len() <= MAX_NAME_BYTES {
        return Ok(());
    }
    Err(SqlError::TooLarge(format!("a name is longer than {MAX_NAME_BYTES} bytes; shorten it")))
}

pub(crate) fn built_in(name: &str) -> &'static ScalarUDF {
    crate::functions::scalar_functions()
        .iter()
        .find(|function| function.name() == name)
        .expect("it is built in")
}

/// An exact number as a numeric whose bytes are those of any equal one. Whatever is compared or grouped must be so.
pub(crate) fn trimmed(number: Expr) -> Expr {
    built_in("trim_scale").call(vec![number])
}

/// DataFusion knows no cast of a numeric.
fn cast_to(expr: Expr, ty: &DataType, schema: &DFSchema) -> Result<Expr> {
    match expr.get_type(schema)? {
        from if from == *ty => Ok(expr),
        from if from == NUMERIC || *ty == NUMERIC => Ok(datafusion::logical_expr::cast(expr, ty.clone())),
        _ => expr.cast_to(ty, schema),
    }
}

/// A decimal type that cannot be taken for [`HUGEINT`].
pub(crate) fn decimal(precision: u8, scale: i8) -> DataType {
    DataType::Decimal128(if scale == 0 { precision.min(37) } else { precision }, scale)
}

/// The length of the node, if it is a constant string.
pub(crate) fn text_bytes(node: &Expr) -> usize {
    node.as_literal().and_then(|value| value.try_as_str()?).map_or(0, str::len)
}

/// Bounds the work of planning. A short text can stand for a huge plan, as when each of thirty CTEs reads the
/// one before it twice.
pub(crate) struct Budget(Cell<usize>);

impl Budget {
    const NODES: usize = 200_000;
    /// What a relational operator costs, where a node of an expression costs 1.
    const OPERATOR: usize = 400;
    /// So much of a constant string costs 1.
    const TEXT_BYTES: usize = 32;

    pub fn new() -> Self {
        Self(Cell::new(Self::NODES))
    }

    /// For a plan that has been bound, parts of which are then copied a few times.
    pub fn for_rewriting() -> Self {
        Self(Cell::new(2 * Self::NODES))
    }

    fn spend(&self, nodes: usize) -> Result<()> {
        expr::checkpoint(nodes * size_of::<Expr>()).map_err(to_datafusion)?;
        self.0.set(self.0.get().checked_sub(nodes).ok_or_else(SqlError::too_complex)?);
        Ok(())
    }

    fn spend_on(&self, node: &Expr) -> Result<()> {
        let bytes = node.try_as_col().map_or_else(|| text_bytes(node), |column| column.name.len());
        self.spend(1 + bytes / Self::TEXT_BYTES)
    }

    pub fn spend_on_all(&self, expr: &Expr) -> Result<()> {
        expr.apply(|node| self.spend_on(node).map(|()| TreeNodeRecursion::Continue)).map(drop)
    }

    /// For an operator that passes these columns on.
    pub fn spend_on_columns(&self, schema: &DFSchema) -> Result<()> {
        let fields = schema.fields().iter();
        self.spend(fields.map(|field| 1 + field.name().len() / Self::TEXT_BYTES).sum())
    }

    /// For a copy of some syntax, whose nodes are several times as large as a plan's.
    pub fn spend_on_syntax(&self, written: &impl std::fmt::Display) -> Result<()> {
        self.spend(written.to_string().len() / 2)
    }

    pub fn spend_on_text(&self, text: &str) -> Result<()> {
        self.spend(text.len() / Self::TEXT_BYTES)
    }

    pub fn copy(&self, expr: &Expr) -> Result<Expr> {
        self.spend_on_all(expr).map(|()| expr.clone())
    }

    pub fn copy_plan(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        plan.apply_with_subqueries(|node| {
            self.spend(Self::OPERATOR)?;
            node.apply_expressions(|expr| self.spend_on_all(expr).map(|()| TreeNodeRecursion::Continue))
        })?;
        Ok(plan.clone())
    }
}

/// The values of a column of `VALUES`, in one type, if they are all constants. And what that is in PostgreSQL.
pub(crate) fn constants(column: Vec<Expr>) -> Result<Option<(Vec<Expr>, Option<Kind>)>> {
    let schema = DFSchema::empty_ref();
    let kind =
        numbers::widest(&column.iter().map(|value| Kind::of(value, schema)).collect::<Result<Vec<_>>>()?);
    let mut values: Vec<_> = column.into_iter().map(Expr::unalias).collect();
    let types_of = |values: &[Expr]| -> Option<Vec<_>> {
        values.iter().map(|value| Some(value.as_literal()?.data_type())).collect()
    };
    if let Some(beside) = types_of(&values).as_deref().and_then(rules::leading_type) {
        values.iter_mut().try_for_each(|value| rules::read_in_column(value, beside))?;
    }
    let Some(types) = types_of(&values) else { return Ok(None) };
    let ty = numbers::type_by_kind(kind, &types).or_else(|| rules::common_type(&types));
    let ty = ty.or_else(|| type_union_resolution(&types));
    let ty = ty.ok_or_else(|| SqlError::BadSql("the rows of VALUES must have matching types".into()))?;
    // DataFusion refuses a column in which only some have a mark, such as that of a local time.
    let unmarked =
        |value| if let Expr::Literal(value, _) = value { Expr::Literal(value, None) } else { value };
    let values = values.into_iter().map(|value| fold_all(cast_to(value, &ty, schema)?).map(unmarked));
    Ok(Some((values.collect::<Result<_>>()?, kind)))
}

/// Checks an operator whose expressions have been typed, and casts those that must have a certain type.
pub(crate) fn type_operator(mut plan: LogicalPlan, budget: &Budget) -> Result<LogicalPlan> {
    check_width(plan.schema().fields().len())?;
    budget.spend(Budget::OPERATOR)?;
    match &mut plan {
        LogicalPlan::Union(union) => return union::type_union(union.inputs.clone(), &[]),
        LogicalPlan::Filter(filter) => {
            filter.predicate =
                cast_to(std::mem::take(&mut filter.predicate), &DataType::Boolean, filter.input.schema())?;
            return Ok(plan);
        }
        LogicalPlan::Join(_) | LogicalPlan::Limit(_) => {}
        LogicalPlan::Projection(list) => return budget.spend_on_columns(&list.schema).map(|()| plan),
        _ => return Ok(plan),
    }
    match TypeCoercionRewriter::new(&merge_schema(&plan.inputs())).coerce_plan(plan)? {
        limit @ LogicalPlan::Limit(_) => {
            Ok(limit.map_expressions(|count| fold_all(count).map(Transformed::yes))?.data)
        }
        plan => plan.recompute_schema(),
    }
}
