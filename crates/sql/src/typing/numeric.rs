//! Values that are `numeric` in PostgreSQL, and a `DOUBLE` or an integer here: means, quotients of decimals, and
//! the fields that `extract` gives.
//!
//! Two operations would give another number for that: rounding a half, and `/`. So before an expression is typed,
//! their operands are traced to where they come from, and those that are `numeric` get the `numeric` operation.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, lit};

use super::{Budget, HUGEINT, built_in};

/// A value's type in PostgreSQL. Where two meet, the later one wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Other,
    /// A constant or a cast that has been typed. It may be a `DOUBLE` only because of what it meets.
    Converted,
    Numeric,
    Double,
}

impl Kind {
    fn of(ty: &DataType) -> Self {
        match ty {
            DataType::Float64 => Self::Double,
            DataType::Decimal128(..) if *ty != HUGEINT => Self::Numeric,
            _ => Self::Other,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Tracer<'a> {
    inputs: &'a [&'a LogicalPlan],
    budget: &'a Budget,
    /// Whether it has gone down into the inputs.
    is_typed: bool,
}

impl<'a> Tracer<'a> {
    /// For the expressions of an operator with these inputs, which have been typed.
    pub fn new(inputs: &'a [&'a LogicalPlan], budget: &'a Budget) -> Self {
        Self { inputs, budget, is_typed: false }
    }

    pub fn keep_numeric(self, expr: Expr, schema: &DFSchema) -> Result<Expr> {
        Ok(expr.transform_up(|node| self.respell(node, schema).map(Transformed::yes))?.data)
    }

    /// Whether it can have a fraction in PostgreSQL.
    pub fn has_fractions(self, expr: &Expr) -> Result<bool> {
        Ok(self.kind(expr)? >= Kind::Numeric)
    }

    fn respell(self, expr: Expr, schema: &DFSchema) -> Result<Expr> {
        let is_numeric = |expr: &Expr| self.kind(expr).map(|kind| kind == Kind::Numeric);
        let is_integer = |expr: &Expr| expr.get_type(schema).is_ok_and(|ty| ty.is_integer() || ty == HUGEINT);
        Ok(match expr {
            // With a number of places, halves go away from zero.
            Expr::ScalarFunction(mut call)
                if call.name() == "round" && call.args.len() == 1 && is_numeric(&call.args[0])? =>
            {
                call.args.push(lit(0i64));
                Expr::ScalarFunction(call)
            }
            Expr::Cast(mut cast)
                if cast.field.data_type().is_integer()
                    && is_numeric(&cast.expr)?
                    && !is_integer(&cast.expr) =>
            {
                *cast.expr = built_in("round").call(vec![std::mem::take(&mut cast.expr), lit(0i64)]);
                Expr::Cast(cast)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right })
                if (is_numeric(&left)? || is_numeric(&right)?) && is_integer(&left) && is_integer(&right) =>
            {
                built_in("/").call(vec![*left, *right])
            }
            other => other,
        })
    }

    fn kind(self, expr: &Expr) -> Result<Kind> {
        self.budget.spend(1)?;
        let widest = |exprs: &mut dyn Iterator<Item = &Expr>| {
            exprs
                .map(|expr| self.kind(expr))
                .try_fold(Kind::Other, |so_far, kind| kind.map(|kind| kind.max(so_far)))
        };
        let written = |ty: &DataType| match Kind::of(ty) {
            Kind::Double if self.is_typed => Kind::Converted,
            kind => kind,
        };
        Ok(match expr {
            Expr::Literal(value, _) => written(&value.data_type()),
            Expr::Cast(cast) => written(cast.field.data_type()),
            Expr::TryCast(cast) => written(cast.field.data_type()),
            Expr::Column(column) => self.of_name(column)?,
            Expr::ScalarSubquery(subquery) => self.of_column(&subquery.subquery, 0)?,
            Expr::Alias(alias) => self.kind(&alias.expr)?,
            Expr::Negative(operand) => self.kind(operand)?,
            Expr::BinaryExpr(both) if both.op.is_numerical_operators() => {
                widest(&mut [&*both.left, &both.right].into_iter())?
            }
            Expr::Case(case) => widest(
                &mut case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).map(|e| &**e),
            )?,
            Expr::ScalarFunction(call) => self.of_call(call.name(), &call.args)?,
            Expr::AggregateFunction(call) => self.of_call(call.func.name(), &call.params.args)?,
            Expr::WindowFunction(call) => self.of_call(call.fun.name(), &call.params.args)?,
            _ => Kind::Other,
        })
    }

    fn of_call(self, name: &str, arguments: &[Expr]) -> Result<Kind> {
        let widest = |arguments: &[Expr]| {
            arguments
                .iter()
                .try_fold(Kind::Other, |so_far, each| self.kind(each).map(|kind| kind.max(so_far)))
        };
        let first = &arguments[..arguments.len().min(1)];
        Ok(match name {
            "date_part" | "numeric" => Kind::Numeric,
            "round" | "trunc" if arguments.len() == 2 => Kind::Numeric,
            "/" | "avg" | "var_pop" | "var_samp" | "variance" | "stddev_pop" | "stddev_samp" | "stddev" => {
                match widest(arguments)? {
                    Kind::Other | Kind::Numeric => Kind::Numeric,
                    _ => Kind::Double,
                }
            }
            "coalesce" | "nvl" | "nullif" | "greatest" | "least" => widest(arguments)?,
            "abs" | "sum" | "min" | "max" | "quantile_disc" | "percentile_disc" | "mode" | "first"
            | "last" | "arg_min" | "arg_max" | "min_by" | "max_by" | "lag" | "lead" | "first_value"
            | "last_value" | "nth_value" => widest(first)?,
            "ceil" | "floor" | "round" | "trunc" | "sign" | "sqrt" | "exp" | "ln" | "log" | "log10"
            | "power" => {
                Some(widest(arguments)?).filter(|&kind| kind == Kind::Numeric).unwrap_or(Kind::Double)
            }
            _ => Kind::Other,
        })
    }

    fn of_name(self, column: &Column) -> Result<Kind> {
        let found =
            self.inputs.iter().find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)));
        found.map_or(Ok(Kind::Other), |(input, place)| self.of_column(input, place))
    }

    fn of_column(self, plan: &LogicalPlan, place: usize) -> Result<Kind> {
        self.budget.spend(1)?;
        let (inputs, ty) = (plan.inputs(), plan.schema().field(place).data_type());
        if !ty.is_numeric() || Kind::of(ty) == Kind::Numeric {
            return Ok(Kind::of(ty));
        }
        let below = Tracer { inputs: &inputs, budget: self.budget, is_typed: true };
        // Aggregates and window functions are an operator's last columns.
        let last = |calls: &'_ [Expr]| (place + calls.len()).checked_sub(plan.schema().fields().len());
        let traced = match plan {
            LogicalPlan::Projection(node) => below.kind(&node.expr[place])?,
            LogicalPlan::Aggregate(node) => match last(&node.aggr_expr) {
                Some(call) => below.kind(&node.aggr_expr[call])?,
                None => node.group_expr.get(place).map_or(Ok(Kind::Other), |key| below.kind(key))?,
            },
            LogicalPlan::Window(node) if let Some(call) = last(&node.window_expr) => {
                below.kind(&node.window_expr[call])?
            }
            LogicalPlan::Union(_) => inputs.iter().try_fold(Kind::Other, |so_far, input| {
                below.of_column(input, place).map(|kind| kind.max(so_far))
            })?,
            _ => below.of_name(&Column::from(plan.schema().qualified_field(place)))?,
        };
        Ok(if traced == Kind::Numeric { traced } else { Kind::of(ty) })
    }
}
