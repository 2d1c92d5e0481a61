//! A `REAL` is held as a double, which has digits that the `REAL` lacks. Those of a parameter, or any in quotes, must not show.

use datafusion::sql::sqlparser::ast::{DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::respell::{call, take, text};
use super::scalars::{cast, string};

/// The value, if this is what a finite `REAL` in quotes has been respelled to.
pub(crate) fn constant_real(expr: &Expr) -> Option<f32> {
    match expr {
        Expr::Nested(inner) => constant_real(inner),
        Expr::Function(call) if call.name.to_string() == "float4" => {
            let FunctionArguments::List(list) = &call.args else { return None };
            let [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Cast { expr, .. }))] = &list.args[..]
            else {
                return None;
            };
            let double = string(expr)?.trim().parse::<f64>().ok()?;
            Some(double as f32).filter(|real| real.is_finite() && (*real != 0.0 || double == 0.0))
        }
        _ => None,
    }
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
            list.iter_mut()
                .for_each(|item| *item = call("float4", [cast(take(item), DataType::DoublePrecision)]));
        }
        _ => {}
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
