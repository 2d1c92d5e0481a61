//! The distances of a `RANGE` frame.
//!
//! DataFusion reads a distance as whatever suits the key, and adds it in the key's own type. A sum that overflows takes
//! in the rows whose key is NULL, and a frame that starts after its end panics. So it is given none of these.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits, cast};
use datafusion::sql::sqlparser::ast::{self, Value};
use expr::Interval;

use super::nodes::Nodes;
use super::{Binder, unsupported, wrong};
use crate::error::to_datafusion;
use crate::syntax::{interval_literal, parameter_place};
use crate::typing::{NUMERIC, TIMESTAMP, is_number};

const DAY_MICROS: i128 = 86_400_000_000;
const MOST_YEARS: i128 = 10_000;
/// With so many digits, a distance and a key of 38 still add up within 128 bits.
const MOST_DIGITS: usize = 37;
/// Likewise within [`crate::typing::RANGE_KEY`].
const MOST_NUMERIC_DIGITS: usize = 27;

impl Binder<'_> {
    /// DataFusion takes only a literal for a distance, and a parameter has become a cast of a string.
    pub(super) fn write_out_parameters(&self, frame: &mut ast::WindowFrame) {
        use ast::WindowFrameBound::{Following, Preceding};
        let counts_rows = frame.units != ast::WindowFrameUnits::Range;
        for bound in [&mut frame.start_bound].into_iter().chain(&mut frame.end_bound) {
            if let Preceding(Some(distance)) | Following(Some(distance)) = bound
                && let Some(literal) = self.literal_distance(distance, counts_rows)
            {
                **distance = literal;
            }
        }
    }

    /// In a statement that is only described, any value will do.
    fn literal_distance(&self, distance: &ast::Expr, counts_rows: bool) -> Option<ast::Expr> {
        use ast::DataType::{BigInt, Float8, Int, Interval, SmallInt};
        let (value, is_interval) = match distance {
            ast::Expr::Cast {
                expr, data_type: SmallInt(None) | Int(None) | BigInt(None) | Float8, ..
            } => (&**expr, false),
            ast::Expr::Cast { expr, data_type: Interval { fields: None, precision: None }, .. } => {
                (&**expr, true)
            }
            // A cast to `NUMERIC`, as `syntax` has left it.
            ast::Expr::Function(call) => {
                return call.to_string().strip_prefix("numeric(+")?.strip_suffix(')').and_then(whole_number);
            }
            other if counts_rows => (other, false),
            _ => return None,
        };
        let ast::Expr::Value(value) = value else { return None };
        let text = match (&value.value, self.unbound) {
            (Value::SingleQuotedString(text), _) => text,
            (Value::Null, Some(_)) => "0",
            (Value::Placeholder(name), Some(unbound)) if !is_interval => {
                // PostgreSQL comes to a frame last, so any other use decides.
                unbound.types.borrow_mut().entry(parameter_place(name)?).or_insert(DataType::Int64);
                "0"
            }
            _ => return None,
        };
        if !is_interval {
            return whole_number(text);
        }
        interval_literal(text.parse().ok()?).ok()
    }
}

impl Nodes<'_> {
    pub(super) fn settle_range(&self, call: &mut WindowFunction) -> Result<()> {
        let frame = &mut call.params.window_frame;
        let written: Vec<String> = distances(frame).map(|distance| distance.to_string()).collect();
        let ([key], false) = (&mut call.params.order_by[..], written.is_empty()) else { return Ok(()) };
        // `syntax` has written each number as plain digits, and each interval with its units.
        let numbers = written.iter().filter(|text| !text.contains(char::is_alphabetic)).count();
        key.expr = take(&mut key.expr).unalias();
        let wide = match &self.type_of(&key.expr)? {
            DataType::Date32 | DataType::Timestamp(..) if numbers > 0 => {
                return wrong("a RANGE over times takes an interval, such as INTERVAL '6 days' PRECEDING");
            }
            DataType::Date32 | DataType::Timestamp(..) => {
                settle_intervals(frame)?;
                let spans = written.iter().map(|text| text.parse()).collect::<expr::Result<Vec<_>>>();
                key.expr = self.typer.key_of_range(take(&mut key.expr), &spans.map_err(to_datafusion)?)?;
                TIMESTAMP
            }
            ty if !is_number(ty) || numbers < written.len() => {
                return unsupported("a RANGE other than of numbers by a number, or of times by an interval,");
            }
            &NUMERIC if written.iter().any(|distance| distance.len() > MOST_NUMERIC_DIGITS) => {
                return unsupported(format!(
                    "a RANGE whose distance needs more than {MOST_NUMERIC_DIGITS} digits"
                ));
            }
            DataType::Float64 | &NUMERIC => return Ok(()),
            &DataType::Decimal128(_, scale) => wide_decimal(scale, &written)?,
            _ => wide_decimal(0, &written)?,
        };
        key.expr = self.operation(cast(take(&mut key.expr), wide))?;
        Ok(())
    }
}

fn whole_number(text: &str) -> Option<ast::Expr> {
    let whole = text
        .split_once('.')
        .filter(|(_, places)| places.bytes().all(|it| it == b'0'))
        .map_or(text, |it| it.0);
    Some(ast::Expr::value(Value::Number(whole.parse::<u64>().ok()?.to_string(), false)))
}

/// Those that are written out, which DataFusion keeps as text until it knows the key's type.
fn distances(frame: &mut WindowFrame) -> impl Iterator<Item = &mut ScalarValue> {
    let is_range = frame.units == WindowFrameUnits::Range;
    [&mut frame.start_bound, &mut frame.end_bound].into_iter().filter_map(move |bound| match bound {
        WindowFrameBound::Preceding(distance) | WindowFrameBound::Following(distance) => {
            (is_range && !distance.is_null()).then_some(distance)
        }
        WindowFrameBound::CurrentRow => None,
    })
}

/// The type that holds a key of this scale, and these distances.
fn wide_decimal(scale: i8, distances: &[String]) -> Result<DataType> {
    let parts = || distances.iter().map(|text| text.split_once('.').unwrap_or((text, "")));
    let scale = parts().map(|(_, places)| places.len()).fold(scale as usize, usize::max);
    if parts().any(|(whole, _)| whole.len() + scale > MOST_DIGITS) {
        return unsupported(format!("a RANGE whose distance needs more than {MOST_DIGITS} digits"));
    }
    Ok(DataType::Decimal128(38, scale as i8))
}

/// Writes each distance as months, days and less than a day, since DataFusion compares two field by field.
fn settle_intervals(frame: &mut WindowFrame) -> Result<()> {
    let mut spans = Vec::new();
    for distance in distances(frame) {
        let Interval { months, days, micros } = distance.to_string().parse().map_err(to_datafusion)?;
        let rest = i128::from(days) * DAY_MICROS + i128::from(micros);
        if months < 0 || rest < 0 {
            return unsupported("a RANGE by an interval that is negative, even in part,");
        }
        if i128::from(months) / 12 + rest / DAY_MICROS / 365 > MOST_YEARS {
            return unsupported(format!("a RANGE of more than {MOST_YEARS} years"));
        }
        let (days, nanos) = ((rest / DAY_MICROS) as i32, (rest % DAY_MICROS) as i64 * 1000);
        *distance = ScalarValue::new_interval_mdn(months, days, nanos);
        spans.push((months, rest));
    }
    let ((far_months, far), (near_months, near)) = match (&frame.start_bound, &frame.end_bound, &spans[..]) {
        (WindowFrameBound::Preceding(_), WindowFrameBound::Preceding(_), &[start, end]) => (start, end),
        (WindowFrameBound::Following(_), WindowFrameBound::Following(_), &[start, end]) => (end, start),
        _ => return Ok(()),
    };
    // A month may be as short as 28 days.
    if far_months < near_months || i128::from(far_months - near_months) * 28 * DAY_MICROS + far < near {
        return unsupported("a frame that may start after its end");
    }
    Ok(())
}
