//! The scalar functions that planner and peers share: DataFusion's, and the few that it lacks.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type};
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime};
use datafusion::common::ScalarValue;
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF};

use super::div::Div;
use super::evaluate::{Value, check_size};
use super::interval::IntervalMul;
use super::subnet::InSubnet;
use super::width_bucket::WidthBucket;
use super::{Expr, ValueType, cast};
use crate::{Error, Result};

/// In order of name.
static FUNCTIONS: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(|| {
    let mut all = datafusion::functions::all_default_functions();
    all.extend([ScalarUDF::from(WidthBucket::new()), ScalarUDF::from(InSubnet::new())].map(Arc::new));
    all.extend([ScalarUDF::from(Div::new()), ScalarUDF::from(IntervalMul::new())].map(Arc::new));
    all.sort_by(|a, b| a.name().cmp(b.name()));
    all
});

static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);

/// Every function that an [`Expr`] may call.
pub fn functions() -> &'static [Arc<ScalarUDF>] {
    &FUNCTIONS
}

pub(super) fn find(name: &str) -> Result<&'static ScalarUDF> {
    let place = FUNCTIONS.binary_search_by(|function| function.name().cmp(name));
    place.map(|place| &*FUNCTIONS[place]).map_err(|_| Error::Unsupported(format!("the function {name}")))
}

pub(super) fn call(
    name: &str,
    ty: ValueType,
    operands: &[Expr],
    values: &[Value],
    rows: usize,
) -> Result<ArrayRef> {
    let function = find(name)?;
    check_domain(name, values)?;
    if let ("date_trunc", ValueType::Timestamp, [unit, _], [_, times]) = (name, ty, operands, values)
        && let Some(months) = unit.as_text().and_then(months_in)
        && !times.constant
        && let Some(times) = times.array.as_primitive_opt()
    {
        return floor_to_months(times, months);
    }
    if ty == ValueType::Varchar {
        check_size(most_bytes(name, values, rows))?;
    }
    // Our types are fewer than those the planner coerced to, so the signature is consulted again.
    let ours: Vec<FieldRef> =
        operands.iter().map(|each| Field::new("", each.ty.arrow(), true).into()).collect();
    let arg_fields = fields_with_udf(&ours, function)?;
    let argument = |(value, field): (&Value, &FieldRef)| {
        let is_double = *value.array.data_type() == DataType::Float64;
        let array = if is_double { cast::comparable(&value.array)? } else { value.array.clone() };
        let argument = ColumnarValue::Array(array).cast_to(field.data_type(), None)?;
        if !value.constant {
            return Ok(argument);
        }
        Ok(ColumnarValue::Scalar(ScalarValue::try_from_array(&argument.into_array(1)?, 0)?))
    };
    let args = values.iter().zip(&arg_fields).map(argument).collect::<Result<Vec<_>>>()?;
    let constants: Vec<_> = args
        .iter()
        .map(|each| if let ColumnarValue::Scalar(value) = each { Some(value) } else { None })
        .collect();
    let return_field = function
        .return_field_from_args(ReturnFieldArgs { arg_fields: &arg_fields, scalar_arguments: &constants })?;
    let call = ScalarFunctionArgs {
        args,
        arg_fields,
        number_rows: rows,
        return_field,
        config_options: OPTIONS.clone(),
    };
    cast::conform(&function.invoke_with_args(call)?.into_array(rows)?, ty)
}

fn months_in(unit: &str) -> Option<u32> {
    let units = [("month", 1), ("quarter", 3), ("year", 12)];
    units.into_iter().find(|(name, _)| name.eq_ignore_ascii_case(unit)).map(|(_, months)| months)
}

/// DataFusion does this in nanoseconds, and so refuses any year after 2262.
fn floor_to_months(times: &TimestampMicrosecondArray, months: u32) -> Result<ArrayRef> {
    let floor = |time| {
        let time = DateTime::from_timestamp_micros(time)?;
        let first = NaiveDate::from_ymd_opt(time.year(), time.month0() / months * months + 1, 1)?;
        Some(first.and_time(NaiveTime::MIN).and_utc().timestamp_micros())
    };
    let floors: TimestampMicrosecondArray = times.try_unary(|time| floor(time).ok_or(Error::Overflow))?;
    Ok(Arc::new(floors))
}

/// DataFusion answers these with NaN or an infinity, which would spoil a whole sum unnoticed.
fn check_domain(name: &str, values: &[Value]) -> Result<()> {
    let outside: fn(f64) -> bool = match name {
        "ln" | "log" | "log2" | "log10" => |x| x <= 0.0,
        "sqrt" => |x| x < 0.0,
        "asin" | "acos" => |x| x.abs() > 1.0,
        _ => return Ok(()),
    };
    for value in values {
        let doubles = arrow::compute::cast(&value.array, &DataType::Float64)?;
        if let Some(x) = doubles.as_primitive::<Float64Type>().iter().flatten().find(|&x| outside(x)) {
            return Err(Error::Invalid(format!("{name} is not defined for {x}")));
        }
    }
    Ok(())
}

/// About the longest that a function's strings can be, known before they are made.
fn most_bytes(name: &str, values: &[Value], rows: usize) -> usize {
    let number = |value: &Value| {
        let most = value.array.as_primitive_opt::<Int64Type>().and_then(arrow::compute::max);
        most.unwrap_or(0).max(0) as usize
    };
    let longest =
        |value: &Value| value.array.as_string_opt::<i32>().and_then(|texts| texts.offsets().lengths().max());
    match (name, values) {
        ("repeat", [text, times]) => text.text_bytes(rows).saturating_mul(number(times)),
        ("lpad" | "rpad", [_, length, ..]) => rows.saturating_mul(number(length)),
        ("replace" | "regexp_replace", [text, from, to, ..]) => {
            let shortest = if name == "replace" && from.constant { longest(from).unwrap_or(0) } else { 0 };
            text.text_bytes(rows).saturating_mul(longest(to).unwrap_or(0).div_ceil(shortest.max(1)).max(1))
        }
        ("concat_ws", [separator, others @ ..]) => {
            others.iter().map(|value| separator.text_bytes(rows) + value.text_bytes(rows)).sum()
        }
        _ => values.iter().map(|value| value.text_bytes(rows)).sum(),
    }
}
