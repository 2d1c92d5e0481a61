//! A `REAL` is held as a double, which has digits that the `REAL` lacks. Those of a parameter, or any in quotes, must not show.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, UnaryOperator,
};

use super::respell::{call, take, text};
use super::scalars::{cast, string};

/// The value, if this is what a finite `REAL` in quotes has been respelled to.
pub(crate) fn constant_real(expr: &Expr) -> Option<f32> {
    match expr {
        Expr::Nested(inner) => constant_real(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => constant_real(expr).map(|real| -real),
        _ => {
            let Expr::Cast { expr, data_type: DataType::DoublePrecision, .. } = argument_of("float4", expr)?
            else {
                return None;
            };
            let Some(double) = quoted_number(expr) else { return constant_real(expr) };
            Some(double as f32).filter(|real| real.is_finite() && (*real != 0.0 || double == 0.0))
        }
    }
}

fn argument_of<'a>(function: &str, expr: &'a Expr) -> Option<&'a Expr> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &list.args[..] else { return None };
    (name.to_string() == function).then_some(argument)
}

/// A number in quotes, also under the cast that a parameter's declared type becomes, unless that cast would fail.
fn quoted_number(expr: &Expr) -> Option<f64> {
    let fits = |written: &&str, ty: &DataType| match ty {
        DataType::SmallInt(_) => written.parse::<i16>().is_ok(),
        DataType::Int(_) | DataType::Integer(_) => written.parse::<i32>().is_ok(),
        DataType::BigInt(_) => written.parse::<i64>().is_ok(),
        DataType::Double(_) | DataType::DoublePrecision | DataType::Float8 => true,
        other => matches!(other, DataType::Text | DataType::Varchar(None)),
    };
    // Integers and numerics have no negative zero.
    let exact = |written: &str| written.parse().ok().map(|number: f64| number + 0.0);
    let written = match expr {
        Expr::Nested(inner) => return quoted_number(inner),
        Expr::Cast {
            expr,
            data_type:
                ty @ (DataType::SmallInt(_) | DataType::Int(_) | DataType::Integer(_) | DataType::BigInt(_)),
            ..
        } => {
            return exact(string(expr).filter(|written| fits(written, ty))?);
        }
        Expr::Cast { expr, data_type, .. } => string(expr).filter(|written| fits(written, data_type)),
        // A cast to `NUMERIC` has taken the quotes off, and written a sign.
        _ if let Some(Expr::UnaryOp { op: op @ (UnaryOperator::Plus | UnaryOperator::Minus), expr }) =
            argument_of("numeric", expr)
            && let Expr::Value(digits) = &**expr =>
        {
            return exact(&format!("{op}{digits}"));
        }
        _ => string(expr),
    };
    written?.trim().parse().ok()
}

/// As in PostgreSQL, a numeric gets six digits of it, and text as many as tell it from the next.
pub(super) fn respell(expr: &mut Expr) {
    match expr {
        Expr::Cast { expr: value, data_type, .. } if let Some(real) = constant_real(value) => match data_type
        {
            DataType::Numeric(_) | DataType::Decimal(_) => {
                **value = cast(text(format!("{real:.5e}")), DataType::DoublePrecision)
            }
            DataType::Text | DataType::Varchar(_) | DataType::CharacterVarying(_) => {
                **value = text(spelled(real))
            }
            _ => {}
        },
        // Several constants take its type. One alone is compared as a double.
        Expr::InList { expr: sought, list, .. }
            if constant_real(sought).is_some() && list.len() > 1 && list.iter().all(is_plain) =>
        {
            list.iter_mut().for_each(make_real);
        }
        // Numbers in an array keep their own type.
        Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => {
            if let Expr::Array(array) = &mut **right {
                meet([&mut **left].into_iter().chain(&mut array.elem))
            }
        }
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
            meet([&mut **left, right])
        }
        Expr::InList { expr: sought, list, .. } => meet([&mut **sought].into_iter().chain(list)),
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => {
            [&mut **left, right].into_iter().for_each(make_text)
        }
        // There is no power of `REAL`s.
        Expr::BinaryOp { op: BinaryOperator::PGExp, .. } => {}
        Expr::BinaryOp { left, right, .. } => meet([&mut **left, right]),
        // These two compare in pairs, and each pair has a type of its own.
        Expr::Between { expr: value, low, high, .. } if constant_real(value).is_some() => {
            [low, high].into_iter().for_each(|bound| meet([&mut **value, bound]))
        }
        Expr::Case { operand: Some(subject), conditions, .. } if constant_real(subject).is_some() => {
            conditions.iter_mut().for_each(|when| meet([&mut when.condition, &mut **subject]))
        }
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
            let arguments = list.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            match &*name.to_string().to_ascii_lowercase() {
                "concat" | "concat_ws" => arguments.for_each(make_text),
                "coalesce" | "nullif" | "greatest" | "least" => meet(arguments),
                _ => {}
            }
        }
        _ => {}
    }
}

/// Literals in quotes take the type of the `REAL`s that they meet, if they meet nothing else.
fn meet<'a>(operands: impl IntoIterator<Item = &'a mut Expr>) {
    let (quoted, others): (Vec<_>, Vec<_>) = operands.into_iter().partition(|it| string(it).is_some());
    if !others.is_empty() && others.iter().all(|it| constant_real(it).is_some()) {
        quoted.into_iter().for_each(make_real);
    }
}

fn make_real(value: &mut Expr) {
    *value = call("float4", [cast(take(value), DataType::DoublePrecision)]);
}

fn make_text(value: &mut Expr) {
    if let Some(real) = constant_real(value) {
        *value = cast(text(spelled(real)), DataType::Text);
    }
}

fn is_plain(item: &Expr) -> bool {
    if let Expr::UnaryOp { expr, .. } = item { is_plain(expr) } else { matches!(item, Expr::Value(_)) }
}

fn spelled(real: f32) -> String {
    let scientific = format!("{real:e}");
    match scientific
        .split_once('e')
        .and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?)))
    {
        Some((digits, exponent @ (..-4 | 6..))) => format!("{digits}e{exponent:+03}"),
        _ => real.to_string(),
    }
}
