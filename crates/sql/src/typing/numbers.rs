//! The types of operations on numbers: the [`Kind`] of each result, and how it is held.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, Operator, binary_expr};

use super::kind::{Kind, marked};
use super::rules::Typer;
use super::{HUGEINT, NUMERIC, built_in, decimal, trimmed};

/// A decimal with more places than a column can have soon runs out of its 38 digits.
const MOST_FIXED_PLACES: i16 = 18;

fn is_integer(ty: &DataType) -> bool {
    ty.is_integer() || *ty == HUGEINT
}

pub(crate) fn is_number(ty: &DataType) -> bool {
    Kind::usual(ty).is_some_and(|kind| kind.is_number())
}

/// Those before the point, and those after it.
fn digits(ty: &DataType) -> Option<(i16, i16)> {
    match *ty {
        DataType::Decimal128(precision, scale) => {
            Some((i16::from(precision) - i16::from(scale), scale.into()))
        }
        _ => ty.is_integer().then_some((19, 0)),
    }
}

/// Whether these meet in a numeric, and not in a decimal.
pub(super) fn need_numeric(types: &[DataType]) -> bool {
    let (whole, places) = types.iter().filter_map(digits).fold((0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)));
    types.contains(&NUMERIC) || places > MOST_FIXED_PLACES && whole + places > 38
}

/// The type for values of which one is chosen, where their kind decides it. Rounded quotients each keep their scale.
pub(super) fn type_by_kind(kind: Option<Kind>, types: &[DataType]) -> Option<DataType> {
    let known = || types.iter().filter(|ty| !ty.is_null() && !ty.is_string());
    let mut scales = types.iter().filter(|ty| !ty.is_null()).map(|ty| digits(ty).map(|(_, places)| places));
    match kind? {
        _ if !known().all(is_number) => None,
        Kind::Double if !known().all(is_integer) => Some(DataType::Float64),
        Kind::Quotient if scales.next().is_some_and(|first| scales.any(|other| other != first)) => {
            Some(NUMERIC)
        }
        _ => None,
    }
}

pub(super) fn widest(kinds: &[Option<Kind>]) -> Option<Kind> {
    kinds.iter().copied().max().flatten()
}

/// The kind of a node whose operands have these, unless it is the usual one of its type.
pub(super) fn kind_of(node: &Expr, operands: &[Option<Kind>]) -> Option<Kind> {
    match node {
        Expr::Literal(ScalarValue::Int64(Some(number)), _) => i32::try_from(*number).ok().map(|_| Kind::Int),
        Expr::Cast(cast) => (*cast.field.data_type() == HUGEINT).then_some(Kind::BigInt),
        Expr::Negative(_) => operands[0],
        Expr::BinaryExpr(both) => match both.op {
            Operator::Divide if widest(operands)?.is_numeric() => Some(Kind::Quotient),
            Operator::Multiply if operands == [Some(Kind::Seconds); 2] => Some(Kind::Quotient),
            Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight => operands[0],
            _ => widest(operands),
        },
        Expr::Case(case) => {
            let arms = operands[usize::from(case.expr.is_some())..].chunks(2);
            arms.filter_map(|arm| *arm.last()?).max()
        }
        Expr::ScalarFunction(call) => kind_of_call(call, operands),
        Expr::AggregateFunction(call) => kind_of_aggregate(call.func.name(), operands),
        Expr::WindowFunction(call) => kind_of_aggregate(call.fun.name(), operands),
        _ => None,
    }
}

fn kind_of_call(call: &ScalarFunction, operands: &[Option<Kind>]) -> Option<Kind> {
    let (first, widest) = (operands.first().copied().flatten(), widest(operands));
    let as_numeric = |kind: Option<Kind>| kind.filter(|kind| kind.is_numeric()).or(Some(Kind::Numeric));
    match (call.name(), &call.args[..]) {
        ("extract", [field, _]) if has_fraction(field) => Some(Kind::Seconds),
        ("extract", _) => Some(Kind::Numeric),
        ("date_part", _) => Some(Kind::Double),
        _ if rounded_cast(call).is_some() => Some(Kind::Numeric),
        ("numeric" | "trim_scale", _) | ("round" | "trunc", [_, _]) => as_numeric(first),
        ("div", _) => as_numeric(widest),
        // Integers are compared as they are, so the first is not widened.
        ("nullif", _) if first.is_some() && widest <= Some(Kind::BigInt) => first,
        ("coalesce" | "nvl" | "nullif" | "greatest" | "least" | "abs" | "gcd" | "lcm", _) => widest,
        _ if gives_whole(call) => first.filter(|it| it.is_numeric()).or(Some(Kind::Double)),
        ("log", [_, _]) => widest.max(Some(Kind::Quotient)),
        (name, _) if is_inexact(name) => widest?.is_numeric().then_some(Kind::Quotient),
        _ => None,
    }
}

fn kind_of_aggregate(name: &str, operands: &[Option<Kind>]) -> Option<Kind> {
    let first = operands.first().copied().flatten();
    match name {
        "ntile" => Some(Kind::Int),
        "sum" if first == Some(Kind::Int) => Some(Kind::BigInt),
        "sum" => first.max(Some(Kind::Numeric)),
        "avg" | "var_pop" | "var_samp" | "variance" | "stddev_pop" | "stddev_samp" | "stddev" => {
            first.max(Some(Kind::Quotient))
        }
        "min" | "max" | "bit_and" | "bit_or" | "quantile_disc" | "percentile_disc" | "mode" | "first"
        | "last" | "arg_min" | "arg_max" | "min_by" | "max_by" | "lag" | "lead" | "first_value"
        | "last_value" | "nth_value" => first,
        _ => None,
    }
}

fn gives_whole(call: &ScalarFunction) -> bool {
    matches!((call.name(), &call.args[..]), ("ceil" | "floor" | "round" | "trunc" | "sign", [_]))
}

fn is_inexact(name: &str) -> bool {
    matches!(name, "sqrt" | "exp" | "ln" | "log" | "log10" | "power")
}

pub(super) fn has_fraction(field: &Expr) -> bool {
    field.as_literal().and_then(|field| field.try_as_str()?).is_some_and(expr::field_has_fraction)
}

/// The type of `round(x::NUMERIC, 2)`, which is a decimal in an answer, whatever `x` is.
pub(super) fn rounded_cast(call: &ScalarFunction) -> Option<DataType> {
    match (call.name(), &call.args[..]) {
        (
            "round",
            [Expr::ScalarFunction(inner), Expr::Literal(ScalarValue::Int64(Some(places @ 0..=18)), _)],
        ) => (inner.name() == "numeric").then(|| decimal(38, *places as i8)),
        _ => None,
    }
}

impl Typer<'_> {
    /// Gives a node its kind. Only an integer can stand for a double, and only an integer is divided as one.
    pub(super) fn with_kind(&self, node: Expr, kind: Option<Kind>) -> Result<Expr> {
        let Some(kind) = kind else { return Ok(node) };
        match self.type_of(&node)? {
            ty if is_integer(&ty) => Ok(marked(node, &ty, Some(kind))),
            ty if Kind::usual(&ty) != Some(Kind::Numeric) => Ok(node),
            _ if kind == Kind::Double => self.cast(node, &DataType::Float64),
            ty => Ok(marked(node, &ty, Some(kind.max(Kind::Numeric)))),
        }
    }

    pub(super) fn arithmetic(
        &self,
        mut left: Expr,
        op: Operator,
        mut right: Expr,
        kinds: &[Option<Kind>],
    ) -> Result<Expr> {
        let (types, kind) = ([self.type_of(&left)?, self.type_of(&right)?], widest(kinds));
        let integers = types.iter().all(|ty| is_integer(ty) || ty.is_null());
        // A rounded quotient times a constant stays a decimal, since that is the usual key of a time series.
        let may_grow = kind == Some(Kind::Quotient) && left.as_literal().or(right.as_literal()).is_none();
        let is_long_product = || {
            let [Some(a), Some(b)] = types.each_ref().map(digits) else { return false };
            kinds == [Some(Kind::Seconds); 2]
                || (may_grow || a.1 + b.1 > MOST_FIXED_PLACES) && a.0 + a.1 + b.0 + b.1 > 38
        };
        let function = match op {
            _ if kind == Some(Kind::Double) && (op == Operator::Divide || !integers) => {
                let double = if kinds[0] == kind { &mut left } else { &mut right };
                *double = self.cast(take(double), &DataType::Float64)?;
                None
            }
            Operator::Divide if !integers || kind.is_some_and(Kind::is_numeric) => Some(op.to_string()),
            Operator::Divide if types.contains(&HUGEINT) => Some("div".into()),
            _ if types.contains(&NUMERIC) => Some(op.to_string()),
            _ if op == Operator::Multiply && is_long_product()
                || op != Operator::Multiply && need_numeric(&types) =>
            {
                left = self.cast(left, &NUMERIC)?;
                Some(op.to_string())
            }
            _ => None,
        };
        if let Some(name) = function {
            self.refuse_text(&[&mut left, &mut right], &types)?;
            return self.coerce(built_in(&name).call(vec![left, right]));
        }
        self.unify(vec![&mut left, &mut right])?;
        let result = self.coerce(binary_expr(left, op, right))?;
        match self.type_of(&result)? {
            DataType::Decimal128(_, 0) if integers => self.cast(result, &HUGEINT),
            HUGEINT => self.cast(result, &decimal(38, 0)),
            _ => self.standardise(result),
        }
    }

    /// Whether the call rounds a `numeric` that is held as an integer, for which the integers' overload would give a double.
    pub(super) fn rounds_whole_numeric(&self, call: &ScalarFunction, kinds: &[Option<Kind>]) -> Result<bool> {
        Ok(gives_whole(call)
            && kinds[0].is_some_and(Kind::is_numeric)
            && is_integer(&self.type_of(&call.args[0])?))
    }

    /// Casts the arguments of a function that has overloads for both doubles and numerics to those of the right one.
    pub(super) fn choose_overload(&self, call: &mut ScalarFunction, kinds: &[Option<Kind>]) -> Result<()> {
        let (ty, count) = match call.name() {
            _ if self.rounds_whole_numeric(call, kinds)? => (NUMERIC, 1),
            name if is_inexact(name) && kind_of_call(call, kinds) == Some(Kind::Quotient) => (NUMERIC, 2),
            name if is_inexact(name) || name == "width_bucket" && widest(kinds) == Some(Kind::Double) => {
                (DataType::Float64, 3)
            }
            _ => return Ok(()),
        };
        for (argument, kind) in call.args.iter_mut().zip(kinds).take(count) {
            if kind.is_some() || matches!(argument, Expr::Literal(ScalarValue::Utf8(_), _)) {
                *argument = self.cast(take(argument), &ty)?;
            }
        }
        Ok(())
    }

    /// Some aggregates take a numeric as a double. Those that tell values apart must not see their scales.
    pub(super) fn numeric_arguments(&self, name: &str, distinct: bool, arguments: &mut [Expr]) -> Result<()> {
        for (place, argument) in arguments.iter_mut().enumerate() {
            if self.type_of(argument)? != NUMERIC {
                continue;
            }
            let takes_double =
                matches!(name, "approx_quantile" | "approx_top_k" | "percentile_cont" | "median")
                    || name.ends_with("_disc") && place == 1
                    || aggregate::Statistic::ALL.iter().any(|(known, _)| *known == name);
            if takes_double {
                *argument = self.cast(take(argument), &DataType::Float64)?;
            } else if distinct && name == "count"
                || place == 1
                || matches!(name, "approx_count_distinct" | "mode")
            {
                *argument = self.coerce(trimmed(take(argument)))?;
            }
        }
        Ok(())
    }
}
