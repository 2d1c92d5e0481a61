//! Rewrites the literals, operators, calls and casts that DataFusion would read differently from PostgreSQL.

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CastKind, CharacterLength, DataType, DateTimeField, ExactNumberInfo, Expr,
    FunctionArg, FunctionArgExpr, FunctionArguments, TimezoneInfo, UnaryOperator, Value,
};
use expr::Interval;

use super::respell::{call, number, take, text};
use super::{numbers, reals};
use crate::SqlError;

pub(super) fn respell(expr: &mut Expr) -> Result<(), SqlError> {
    literal(expr)?;
    untyped_operands(expr);
    reals::respell(expr);
    operator(expr)?;
    function(expr);
    // Last, since the others write casts.
    cast_with_limit(expr)
}

fn literal(expr: &mut Expr) -> Result<(), SqlError> {
    match expr {
        Expr::TypedString(typed) => *expr = cast(Expr::Value(typed.value.clone()), typed.data_type.clone()),
        Expr::Interval(written) => *expr = interval_literal(interval(written)?)?,
        Expr::Value(value) => match &value.value {
            Value::Number(digits, _) => *expr = numbers::literal(digits)?,
            Value::HexStringLiteral(_)
            | Value::SingleQuotedByteStringLiteral(_)
            | Value::NationalStringLiteral(_) => {
                return Err(SqlError::unsupported(format!("the literal {value}")));
            }
            _ => {}
        },
        _ => {}
    }
    Ok(())
}

/// Gives NULL, or a literal in quotes, the type that its place calls for.
fn assume(operand: &mut Expr, ty: DataType) {
    match operand {
        Expr::Nested(inner) => assume(inner, ty),
        Expr::Value(value) if matches!(value.value, Value::Null | Value::SingleQuotedString(_)) => {
            *operand = cast(take(operand), ty);
        }
        _ => {}
    }
}

/// The operators that take one type only, or prefer one.
fn untyped_operands(expr: &mut Expr) {
    match expr {
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            assume(left, DataType::Boolean);
            assume(right, DataType::Boolean);
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr: test }
        | Expr::IsTrue(test)
        | Expr::IsNotTrue(test)
        | Expr::IsFalse(test)
        | Expr::IsNotFalse(test)
        | Expr::IsUnknown(test)
        | Expr::IsNotUnknown(test) => assume(test, DataType::Boolean),
        Expr::UnaryOp { op: UnaryOperator::Plus, expr: number } => assume(number, DataType::DoublePrecision),
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) => {
            let (argument, ty) = match &*name.to_string().to_ascii_lowercase() {
                "bool_and" | "bool_or" => (list.args.first_mut(), DataType::Boolean),
                "percentile_cont" | "percentile_disc" | "quantile_disc" | "approx_quantile" => {
                    (list.args.last_mut(), DataType::DoublePrecision)
                }
                "ntile" => (list.args.first_mut(), DataType::BigInt(None)),
                "lag" | "lead" | "nth_value" | "approx_top_k" => {
                    (list.args.get_mut(1), DataType::BigInt(None))
                }
                _ => return,
            };
            if let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))) = argument {
                assume(argument, ty);
            }
        }
        _ => {}
    }
}

fn operator(expr: &mut Expr) -> Result<(), SqlError> {
    match expr {
        // DataFusion would negate only the first part.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: span } if matches!(**span, Expr::Interval(_)) => {
            **span = Expr::Nested(Box::new(take(span)));
        }
        Expr::UnaryOp { op: UnaryOperator::BitwiseNot, expr: bits } => {
            let ones = Box::new(cast(signed_number("-1")?, DataType::SmallInt(None)));
            *expr =
                Expr::BinaryOp { left: Box::new(take(bits)), op: BinaryOperator::PGBitwiseXor, right: ones };
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
            if let Expr::Array(array) = &mut **right {
                *expr = Expr::InList {
                    expr: Box::new(take(left)),
                    list: std::mem::take(&mut array.elem),
                    negated: false,
                };
            }
        }
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
            if let Expr::Array(array) = &mut **right {
                *expr = Expr::InList {
                    expr: Box::new(take(left)),
                    list: std::mem::take(&mut array.elem),
                    negated: true,
                };
            }
        }
        Expr::Like { escape_char: Some(escape), .. } | Expr::ILike { escape_char: Some(escape), .. }
            if escape.value != Value::SingleQuotedString("\\".into()) =>
        {
            return Err(SqlError::unsupported("an ESCAPE other than \\"));
        }
        // Only as an operator can it give a literal in quotes the type of the other side.
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right)
            if string(left).or(string(right)).is_some() =>
        {
            let (left, right) = (Box::new(take(left)), Box::new(take(right)));
            let same = Expr::BinaryOp { left, op: BinaryOperator::Spaceship, right };
            *expr = match expr {
                Expr::IsDistinctFrom(..) => Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(same) },
                _ => same,
            };
        }
        Expr::AtTimeZone { timestamp, time_zone } => {
            *expr = call("timezone", [take(time_zone), take(timestamp)])
        }
        _ => {}
    }
    Ok(())
}

fn function(expr: &mut Expr) {
    match expr {
        Expr::Extract { field: DateTimeField::Custom(field), .. } => field.quote_style = None,
        // Only in this spelling is a string a pattern, and not a number in quotes.
        Expr::Substring {
            expr: whole,
            substring_from: Some(from),
            substring_for: None,
            shorthand: false,
            ..
        } => {
            *expr = call("substring", [take(whole), take(from)]);
        }
        Expr::Substring {
            expr: whole,
            substring_from: Some(from),
            substring_for: Some(count),
            shorthand: false,
            ..
        } => *expr = call("substring", [take(whole), take(from), take(count)]),
        Expr::Function(function) if function.over.is_none() && function.filter.is_none() => {
            match (&*function.name.to_string().to_ascii_lowercase(), &mut function.args) {
                ("localtimestamp", FunctionArguments::None) => {
                    *expr = cast(call("now", []), DataType::Timestamp(None, TimezoneInfo::None))
                }
                ("localtime", FunctionArguments::None) => {
                    *expr = cast(call("now", []), DataType::Time(None, TimezoneInfo::None))
                }
                ("current_time", _) => *expr = call("current_time", []),
                _ => {}
            }
        }
        _ => {}
    }
}

/// `NUMERIC` with no precision keeps every digit, `REAL` drops some, and `VARCHAR(n)` cuts a string short.
fn cast_with_limit(expr: &mut Expr) -> Result<(), SqlError> {
    match expr {
        Expr::Cast {
            expr: value,
            data_type: DataType::Numeric(ExactNumberInfo::None) | DataType::Decimal(ExactNumberInfo::None),
            ..
        } => {
            let is_number = |digits: &&str| digits.parse::<f64>().is_ok_and(f64::is_finite);
            let written = string(value).map(str::trim).filter(is_number);
            let written = written.and_then(|digits| signed_number(digits).ok());
            *expr = call("numeric", [written.unwrap_or_else(|| take(value))]);
        }
        Expr::Cast {
            data_type:
                ty @ (DataType::Real | DataType::Float4 | DataType::Float(ExactNumberInfo::Precision(1..=24))),
            ..
        } => {
            *ty = DataType::DoublePrecision;
            *expr = call("float4", [take(expr)]);
        }
        Expr::Cast { data_type: DataType::Varchar(limit) | DataType::CharacterVarying(limit), .. } => {
            if let Some(CharacterLength::IntegerLength { length, .. }) = limit.take() {
                *expr = call("varchar", [take(expr), number(&length.to_string())]);
            }
        }
        _ => {}
    }
    Ok(())
}

pub(super) fn cast(value: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(value), data_type, array: false, format: None }
}

pub(super) fn string(expr: &Expr) -> Option<&str> {
    let Expr::Value(value) = expr else { return None };
    if let Value::SingleQuotedString(text) = &value.value { Some(text) } else { None }
}

fn signed_number(digits: &str) -> Result<Expr, SqlError> {
    let op = if digits.starts_with('-') { UnaryOperator::Minus } else { UnaryOperator::Plus };
    Ok(Expr::UnaryOp { op, expr: Box::new(numbers::literal(digits.trim_start_matches(['+', '-']))?) })
}

fn interval(written: &ast::Interval) -> Result<Interval, SqlError> {
    let unsupported = || SqlError::unsupported(written);
    let amount = match &*written.value {
        Expr::Value(value) if let Value::Number(digits, _) = &value.value => digits,
        other => string(other).ok_or_else(unsupported)?,
    };
    let is_plain = written.last_field.is_none()
        && written.leading_precision.is_none()
        && written.fractional_seconds_precision.is_none();
    // A unit after the quotes cuts off all that is smaller, so only whole numbers of it are taken.
    Ok(match &written.leading_field {
        None => amount.parse()?,
        Some(unit) if is_plain && amount.parse::<i64>().is_ok() => format!("{amount} {unit}").parse()?,
        Some(_) => return Err(unsupported()),
    })
}

/// In a form that DataFusion cannot misread.
pub(crate) fn interval_literal(span: Interval) -> Result<Expr, SqlError> {
    let Interval { months, days, micros } = span;
    micros.checked_mul(1000).ok_or_else(|| SqlError::unsupported(format!("the interval '{span}'")))?;
    Ok(Expr::Interval(ast::Interval {
        value: Box::new(text(format!("{months} months {days} days {micros} microseconds"))),
        leading_field: None,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    }))
}
