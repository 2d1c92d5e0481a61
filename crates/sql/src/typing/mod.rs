//! Gives every expression of a plan its type, by PostgreSQL's rules.
//!
//! DataFusion's coercion does most of it. Where it would choose differently (`rules`), we first write our own
//! choice as casts, which it then leaves alone. Constants are folded on the way up (`fold`). DataFusion's own
//! simplifier is never run, because its arithmetic wraps.

mod case;
mod fold;
mod numeric;
mod rules;
mod union;

use std::cell::Cell;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::binary::type_union_resolution;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, ScalarUDF};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use crate::SqlError;
use crate::error::to_datafusion;
pub(crate) use case::{all_terms, hint, hint_all, result_type};
pub(crate) use fold::{fold_all, local_time};
pub(crate) use numeric::{Kind, Numerics, Tracer};
pub(crate) use rules::read_literal;

/// An integer of 38 digits. A decimal with no fraction has at most 37, so the type tells the two apart.
pub(crate) const HUGEINT: DataType = DataType::Decimal128(38, 0);
pub(crate) const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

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
pub(crate) fn constants(
    column: Vec<Expr>,
    now: i64,
    numerics: &Numerics,
    budget: &Budget,
) -> Result<Option<(Vec<Expr>, Kind)>> {
    let schema = DFSchema::empty_ref();
    let tracer = numeric::Tracer { schema, numerics, budget };
    let kind = tracer.widest(&column)?;
    let typer = rules::Typer { schema, now, budget };
    let typed = |value| tracer.typed(value, &typer);
    let mut values = column.into_iter().map(typed).collect::<Result<Vec<_>>>()?;
    let types_of = |values: &[Expr]| -> Option<Vec<_>> {
        values.iter().map(|value| Some(value.as_literal()?.data_type())).collect()
    };
    if let Some(beside) = types_of(&values).as_deref().and_then(rules::leading_type) {
        values.iter_mut().try_for_each(|value| rules::read_in_column(value, beside))?;
    }
    let Some(types) = types_of(&values) else { return Ok(None) };
    let ty = rules::common_type(&types).or_else(|| type_union_resolution(&types));
    let ty = ty.ok_or_else(|| SqlError::BadSql("the rows of VALUES must have matching types".into()))?;
    // DataFusion refuses a column in which only some have a mark, such as that of a local time.
    let unmarked =
        |value| if let Expr::Literal(value, _) = value { Expr::Literal(value, None) } else { value };
    let values = values.into_iter().map(|value| fold_all(value.cast_to(&ty, schema)?).map(unmarked));
    Ok(Some((values.collect::<Result<_>>()?, kind)))
}

/// Types an operator whose inputs and subqueries have been typed. `now` is in microseconds since 1970.
pub(crate) fn type_operator(
    plan: LogicalPlan,
    now: i64,
    numerics: &Numerics,
    budget: &Budget,
) -> Result<LogicalPlan> {
    check_width(plan.schema().fields().len())?;
    budget.spend(Budget::OPERATOR)?;
    let schema = match (&plan, &plan.inputs()[..]) {
        (LogicalPlan::TableScan(_), _) => return Ok(plan),
        (LogicalPlan::Union(union), inputs) => {
            numerics.note_union(inputs);
            return union::type_union(union);
        }
        (_, [input]) => input.schema().clone(),
        (_, inputs) => Arc::new(merge_schema(inputs)),
    };
    let typer = rules::Typer { schema: &schema, now, budget };
    let names = NamePreserver::new(&plan);
    let is_filter = matches!(plan, LogicalPlan::Filter(_));
    let tracer = numeric::Tracer { schema: &schema, numerics, budget };
    let plan = plan.map_expressions(|expr| {
        let name = names.save(&expr);
        tracer.note(&expr)?;
        let mut typed = tracer.typed(expr, &typer)?;
        if is_filter {
            typed = typed.cast_to(&DataType::Boolean, &schema)?;
        }
        Ok(Transformed::yes(name.restore(typed)))
    })?;
    match TypeCoercionRewriter::new(&schema).coerce_plan(plan.data)? {
        limit @ LogicalPlan::Limit(_) => {
            Ok(limit.map_expressions(|count| fold_all(count).map(Transformed::yes))?.data)
        }
        plan => plan.recompute_schema(),
    }
}
