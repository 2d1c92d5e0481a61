//! Values that are `numeric` in PostgreSQL, and a `DOUBLE` or an integer here: means, quotients of decimals, and
//! the whole fields that `extract` gives. Its fields with a fraction are decimals, and are traced too: see [`Kind::Seconds`].
//!
//! Three operations would give another number for that: rounding a half, `/`, and a cast to a decimal. So before an expression is typed,
//! those of their operands that are `numeric` get the `numeric` operation. Typing folds constants and adds casts, after
//! which nobody could tell, so each column that is `numeric` is noted under its name as it is made.

use std::cell::RefCell;
use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, cast, lit};

use super::case::{results, will_be_integer};
use super::rules::Typer;
use super::{Budget, HUGEINT, built_in, decimal};

/// More than any double has.
const ALL_PLACES: i64 = 400;

/// A value's type in PostgreSQL. Where two meet, the later one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Other,
    Numeric,
    /// A `numeric` that is made from an `epoch`, a `second` or a `millisecond`. Nobody chose its many digits, so where they
    /// would not fit a decimal it gives way to a `DOUBLE`: in a product with another such, and beside a parameter.
    Seconds,
    Double,
}

impl Kind {
    fn is_numeric(self) -> bool {
        matches!(self, Self::Numeric | Self::Seconds)
    }

    fn of(ty: &DataType) -> Self {
        match ty {
            DataType::Float64 => Self::Double,
            DataType::Decimal128(..) if *ty != HUGEINT => Self::Numeric,
            _ => Self::Other,
        }
    }
}

/// The columns of one statement that are `numeric`.
#[derive(Debug, Default)]
pub(crate) struct Numerics(RefCell<BTreeMap<Column, Kind>>);

impl Numerics {
    pub fn note(&self, column: Column, kind: Kind) {
        if kind.is_numeric() {
            self.0.borrow_mut().insert(column, kind);
        }
    }

    pub fn has(&self, column: &Column) -> bool {
        self.0.borrow().contains_key(column)
    }

    pub fn has_any_of(&self, plan: &LogicalPlan) -> bool {
        (0..plan.schema().fields().len()).any(|place| self.of_output(plan, place).is_numeric())
    }

    /// A union's columns take over the names of its first input's.
    pub(super) fn note_union(&self, inputs: &[&LogicalPlan]) {
        for (place, column) in inputs[0].schema().columns().into_iter().enumerate() {
            match inputs.iter().map(|input| self.of_output(input, place)).max() {
                Some(kind) if kind.is_numeric() => _ = self.0.borrow_mut().insert(column, kind),
                _ => _ = self.0.borrow_mut().remove(&column),
            }
        }
    }

    fn of_column(&self, column: &Column, ty: &DataType) -> Kind {
        self.0.borrow().get(column).copied().filter(|_| ty.is_numeric()).unwrap_or(Kind::of(ty))
    }

    fn of_output(&self, plan: &LogicalPlan, place: usize) -> Kind {
        let (qualifier, field) = plan.schema().qualified_field(place);
        self.of_column(&Column::from((qualifier, field)), field.data_type())
    }
}

/// For expressions that have not been typed, over columns that have.
#[derive(Clone, Copy)]
pub(crate) struct Tracer<'a> {
    pub schema: &'a DFSchema,
    pub numerics: &'a Numerics,
    pub budget: &'a Budget,
}

impl Tracer<'_> {
    fn keep_numeric(self, expr: Expr) -> Result<Expr> {
        let down = |node| self.rounded_cast(node).map(Transformed::yes);
        Ok(expr.transform_down_up(down, |node| self.respell(node).map(Transformed::yes))?.data)
    }

    fn is_numeric_double(self, expr: &Expr) -> Result<bool> {
        if matches!(expr.get_type(self.schema), Ok(DataType::Float64)) {
            return self.are_numeric([expr]);
        }
        Ok(self.will_be_double(expr)? && self.is_seconds(expr)?)
    }

    /// Until it is typed, a quotient of decimals passes for a decimal, and so does what takes its type from one.
    fn will_be_double(self, expr: &Expr) -> Result<bool> {
        let operands: Vec<&Expr> = match expr {
            Expr::BinaryExpr(both) if both.op == Operator::Divide => return self.are_numeric([expr]),
            Expr::BinaryExpr(both) if both.op.is_numerical_operators() => vec![&both.left, &both.right],
            Expr::Negative(operand) => vec![operand],
            Expr::Case(case) => results(case).collect(),
            _ if matches!(expr.get_type(self.schema), Ok(DataType::Float64)) => return Ok(true),
            Expr::ScalarFunction(call)
                if !matches!(call.name(), "extract" | "date_part" | "div") && self.are_numeric([expr])? =>
            {
                call.args.iter().collect()
            }
            _ => Vec::new(),
        };
        operands.into_iter().try_fold(false, |found, operand| Ok(found || self.will_be_double(operand)?))
    }

    /// Whether one of these takes its type from a `date_part` with a fraction. Such a value passes for a `numeric` elsewhere,
    /// but is a double in PostgreSQL too.
    fn has_date_part_double<'e>(self, values: impl IntoIterator<Item = &'e Expr>) -> Result<bool> {
        values.into_iter().try_fold(false, |found, value| Ok(found || self.is_date_part_double(value)?))
    }

    fn is_date_part_double(self, expr: &Expr) -> Result<bool> {
        match expr {
            Expr::BinaryExpr(both) if both.op.is_numerical_operators() => {
                self.has_date_part_double([&*both.left, &both.right])
            }
            Expr::Negative(operand) => self.is_date_part_double(operand),
            Expr::Case(case) => self.has_date_part_double(results(case)),
            Expr::ScalarFunction(call) => match call.name() {
                "date_part" => Ok(matches!(expr.get_type(self.schema), Ok(DataType::Float64))),
                "extract" | "div" | "numeric" => Ok(false),
                // A cast to NUMERIC, as `respell` has left it.
                "round" if call.args.get(1) == Some(&lit(ALL_PLACES)) => Ok(false),
                _ => Ok(self.are_numeric([expr])? && self.has_date_part_double(&call.args)?),
            },
            _ => Ok(false),
        }
    }

    pub fn is_seconds(self, expr: &Expr) -> Result<bool> {
        Ok(self.kind(expr)? == Kind::Seconds)
    }

    /// `round(x::NUMERIC, 2)` is a decimal, which could not be told once the cast has gone.
    fn rounded_cast(self, mut expr: Expr) -> Result<Expr> {
        if let Expr::ScalarFunction(call) = &mut expr
            && call.func.name() == "round"
            && let [Expr::ScalarFunction(inner), Expr::Literal(ScalarValue::Int64(Some(places @ 0..=18)), _)] =
                &mut call.args[..]
            && inner.name() == "numeric"
            && self.is_numeric_double(&inner.args[0])?
        {
            return Ok(cast(inner.args.remove(0), decimal(38, *places as i8)));
        }
        Ok(expr)
    }

    /// Notes the column that the expression defines, if it defines one.
    pub fn note(self, expr: &Expr) -> Result<()> {
        if let Expr::Alias(alias) = expr
            && let kind @ (Kind::Numeric | Kind::Seconds) = self.kind(expr)?
        {
            self.numerics.0.borrow_mut().insert(Column::new(alias.relation.clone(), &alias.name), kind);
        }
        Ok(())
    }

    /// Whether the type in which these meet is `numeric`.
    pub fn are_numeric<'e>(self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<bool> {
        Ok(self.widest(exprs)?.is_numeric())
    }

    fn respell(self, expr: Expr) -> Result<Expr> {
        let is_numeric = |expr: &Expr| self.are_numeric([expr]);
        let is_integer = |expr: &Expr| will_be_integer(expr, self.schema);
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
            // A cast of a double keeps 15 digits, and an epoch has 16. `round` keeps that one, and so does its text.
            Expr::ScalarFunction(mut call)
                if call.name() == "numeric" && self.is_numeric_double(&call.args[0])? =>
            {
                built_in("round").call(vec![call.args.remove(0), lit(ALL_PLACES)])
            }
            Expr::Cast(mut exact)
                if let &DataType::Decimal128(_, places @ 5..) = exact.field.data_type()
                    && self.is_numeric_double(&exact.expr)? =>
            {
                let rounded =
                    built_in("round").call(vec![std::mem::take(&mut exact.expr), lit(i64::from(places))]);
                *exact.expr = cast(rounded, DataType::Utf8);
                Expr::Cast(exact)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right })
                if (is_numeric(&left)? || is_numeric(&right)?) && is_integer(&left) && is_integer(&right) =>
            {
                built_in("/").call(vec![*left, *right])
            }
            // A sum of squares of epochs would pass 38 digits. `power` gives a double that is still `numeric`, as a cast would not.
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right })
                if self.is_seconds(&right)? && self.is_seconds(&left)? =>
            {
                built_in("power").call(vec![*left, lit(1i64)]) * *right
            }
            other => other,
        })
    }

    /// Types the expression. Arithmetic that is `numeric` is told so, since its operands no longer show it once they are typed.
    pub(super) fn typed(self, expr: Expr, typer: &Typer) -> Result<Expr> {
        // For each node on the way down: whether it is arithmetic, its kind if it is that or an operand of it,
        // and whether it is a `width_bucket` of `numeric` values.
        let path = RefCell::new(Vec::new());
        let down = |node: Expr| {
            let is_arithmetic = matches!(&node, Expr::BinaryExpr(both) if both.op.is_numerical_operators());
            let is_operand = matches!(path.borrow().last(), Some((true, _, _)));
            let kind = if is_operand && !is_arithmetic { self.kind(&node)? } else { Kind::Other };
            let is_bucket = match &node {
                Expr::ScalarFunction(call) if call.name() == "width_bucket" => {
                    let numbers = call.args.iter().take(3);
                    self.are_numeric(numbers.clone())? && !self.has_date_part_double(numbers)?
                }
                _ => false,
            };
            path.borrow_mut().push((is_arithmetic, kind, is_bucket));
            Ok(Transformed::no(node))
        };
        let up = |node: Expr| {
            let (is_arithmetic, kind, is_bucket) =
                path.borrow_mut().pop().expect("it was passed on the way down");
            if let Some((true, widest, _)) = path.borrow_mut().last_mut() {
                *widest = kind.max(*widest);
            }
            self.budget.spend_on(&node)?;
            Ok(Transformed::yes(match node {
                Expr::BinaryExpr(both) if is_arithmetic && !matches!(kind, Kind::Other | Kind::Double) => {
                    typer.numeric_arithmetic(*both.left, both.op, *both.right)?
                }
                Expr::ScalarFunction(call) if is_bucket => typer.numeric_bucket(call)?,
                other => typer.node(other)?,
            }))
        };
        Ok(self.keep_numeric(expr)?.transform_down_up(down, up)?.data)
    }

    pub(super) fn widest<'e>(self, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Kind> {
        exprs.into_iter().try_fold(Kind::Other, |so_far, expr| Ok(self.kind(expr)?.max(so_far)))
    }

    fn kind(self, expr: &Expr) -> Result<Kind> {
        self.budget.spend(1)?;
        let ty = || expr.get_type(self.schema).unwrap_or(DataType::Null);
        let of_call = |name, arguments| {
            self.of_call(name, arguments).transpose().unwrap_or_else(|| Ok(Kind::of(&ty())))
        };
        Ok(match expr {
            // A number that is written is `numeric` unless it fits a `BIGINT`.
            Expr::Literal(ScalarValue::UInt64(_) | ScalarValue::Decimal128(..), _) => Kind::Numeric,
            // It was in quotes, and has only taken the type of what it met.
            Expr::Literal(ScalarValue::Float64(_), _) => Kind::Other,
            Expr::Literal(..) | Expr::Cast(_) | Expr::TryCast(_) => Kind::of(&ty()),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                self.numerics.of_column(column, &ty())
            }
            Expr::ScalarSubquery(subquery) => self.numerics.of_output(&subquery.subquery, 0),
            Expr::Alias(alias) => self.kind(&alias.expr)?,
            Expr::Negative(operand) => self.kind(operand)?,
            Expr::BinaryExpr(both) if both.op.is_numerical_operators() => {
                self.widest([&*both.left, &both.right])?
            }
            Expr::Case(case) => self.widest(results(case))?,
            Expr::ScalarFunction(call) => of_call(call.name(), &call.args)?,
            Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args)?,
            Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args)?,
            _ => Kind::Other,
        })
    }

    /// Unless the function's type here says it.
    fn of_call(self, name: &str, arguments: &[Expr]) -> Result<Option<Kind>> {
        let as_numeric = || {
            self.widest(arguments.first())
                .map(|kind| if kind == Kind::Seconds { kind } else { Kind::Numeric })
        };
        Ok(Some(match name {
            "extract" => Kind::Seconds,
            "date_part" | "div" => Kind::Numeric,
            "numeric" => as_numeric()?,
            "round" | "trunc" | "log" if arguments.len() == 2 => as_numeric()?,
            "/" | "avg" | "var_pop" | "var_samp" | "variance" | "stddev_pop" | "stddev_samp" | "stddev" => {
                self.widest(arguments)?.max(Kind::Numeric)
            }
            "coalesce" | "nvl" | "nullif" | "greatest" | "least" | "gcd" | "lcm" => self.widest(arguments)?,
            "abs" | "sum" | "min" | "max" | "quantile_disc" | "percentile_disc" | "mode" | "first"
            | "last" | "arg_min" | "arg_max" | "min_by" | "max_by" | "lag" | "lead" | "first_value"
            | "last_value" | "nth_value" => self.widest(arguments.first())?,
            "ceil" | "floor" | "round" | "trunc" | "sign" | "sqrt" | "exp" | "ln" | "log" | "log10"
            | "power" => {
                Some(self.widest(arguments)?).filter(|kind| kind.is_numeric()).unwrap_or(Kind::Double)
            }
            _ => return Ok(None),
        }))
    }
}
