//! Casts as PostgreSQL does them: to fewer digits they round, and out of range they fail.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNanoType, IntervalUnit,
    TimestampMicrosecondType,
};
use arrow::util::display::FormatOptions;

use super::{DAY, ValueType};
use crate::words::{canonical, span};
use crate::{Error, Result};

fn by_arrow(array: &dyn Array, to: &DataType, or_null: bool) -> Result<ArrayRef> {
    let format_options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%d %H:%M:%S%.6f"));
    Ok(cast_with_options(array, to, &CastOptions { safe: or_null, format_options })?)
}

/// Brings an array from outside, or a kernel's result, to the physical form of `ty` and its limits.
pub(crate) fn conform(array: &ArrayRef, ty: ValueType) -> Result<ArrayRef> {
    within_limits(by_arrow(array, &ty.physical(), false)?, ty, false)
}

/// From the physical form of `ty` to the one that the outside sees.
pub(crate) fn logical(array: &ArrayRef, ty: ValueType) -> Result<ArrayRef> {
    by_arrow(array, &ty.arrow(), false)
}

pub(super) fn cast(array: &ArrayRef, from: ValueType, to: ValueType, or_null: bool) -> Result<ArrayRef> {
    use ValueType as T;
    if *array.data_type() != from.physical() {
        return Err(Error::Mismatch);
    }
    let prepared: ArrayRef = match (from, to) {
        _ if from.widens_to(to) => return by_arrow(array, &to.physical(), or_null),
        (T::Double, _) if to.is_integer() => {
            Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even))
        }
        // By way of its shortest digits, so that 1.005 rounds up as written.
        (T::Double, T::Decimal { .. }) => doubles_as_text(array),
        (T::Double, T::Varchar) => return Ok(doubles_as_text(array)),
        (T::Decimal { .. }, _) if to.is_integer() => by_arrow(array, &T::HUGEINT.arrow(), or_null)?,
        (T::Timestamp, T::Date) => {
            let times = array.as_primitive::<TimestampMicrosecondType>();
            Arc::new(times.unary::<_, Date32Type>(|time| time.div_euclid(DAY) as i32))
        }
        (T::Date, T::Timestamp) => {
            let days = array.as_primitive::<Date32Type>();
            let times = days.unary_opt::<_, TimestampMicrosecondType>(|day| i64::from(day).checked_mul(DAY));
            return no_new_nulls(Arc::new(times), array, or_null);
        }
        (T::Timestamp, T::Varchar) => {
            let long = by_arrow(array, &DataType::Utf8, or_null)?;
            return Ok(map_texts(&long, |text| text.trim_end_matches('0').trim_end_matches('.')));
        }
        (T::Varchar, T::Timestamp) => Arc::new(
            array
                .as_string::<i32>()
                .iter()
                .map(|text| text.map(|text| with_seconds(text.trim())))
                .collect::<StringArray>(),
        ),
        (T::Varchar, _) => map_texts(array, str::trim),
        _ => array.clone(),
    };
    if from.scale().is_some() && to.scale().is_some() {
        return no_new_nulls(
            within_limits(by_arrow(&prepared, &to.physical(), true)?, to, true)?,
            array,
            or_null,
        );
    }
    within_limits(by_arrow(&prepared, &to.physical(), or_null)?, to, or_null)
}

fn no_new_nulls(result: ArrayRef, input: &ArrayRef, or_null: bool) -> Result<ArrayRef> {
    if or_null || result.null_count() == input.null_count() { Ok(result) } else { Err(Error::Overflow) }
}

fn within_limits(array: ArrayRef, ty: ValueType, or_null: bool) -> Result<ArrayRef> {
    let Some((least, most)) = ty.limits().filter(|_| ty != ValueType::BigInt) else { return Ok(array) };
    let fits = |value: i128| (least..=most).contains(&value);
    let checked: ArrayRef = if let Some(integers) = array.as_primitive_opt::<Int64Type>() {
        if span(integers.values()).is_none_or(|(lo, hi)| fits(lo.into()) && fits(hi.into())) {
            return Ok(array);
        }
        let checked: Int64Array = integers.unary_opt(|value| fits(value.into()).then_some(value));
        Arc::new(checked)
    } else {
        let decimals = array.as_primitive::<Decimal128Type>();
        if decimals.values().iter().all(|&value| fits(value)) {
            return Ok(array);
        }
        let checked: Decimal128Array = decimals.unary_opt(|value| fits(value).then_some(value));
        Arc::new(checked.with_data_type(ty.arrow()))
    };
    no_new_nulls(checked, &array, or_null)
}

fn map_texts(array: &ArrayRef, f: impl Fn(&str) -> &str) -> ArrayRef {
    Arc::new(array.as_string::<i32>().iter().map(|text| text.map(&f)).collect::<StringArray>())
}

/// Arrow does not read a time that ends at its minutes, as in `2027-01-04 09:15` or `2027-01-04T09:15Z`.
fn with_seconds(text: &str) -> Cow<'_, str> {
    match text.split_at_checked(16) {
        Some((minutes, zone)) if minutes.as_bytes()[13] == b':' && !zone.starts_with(':') => {
            format!("{minutes}:00{zone}").into()
        }
        _ => text.into(),
    }
}

fn doubles_as_text(array: &ArrayRef) -> ArrayRef {
    let print = |value: f64| match value {
        f64::INFINITY => "Infinity".to_owned(),
        f64::NEG_INFINITY => "-Infinity".to_owned(),
        _ => value.to_string(),
    };
    Arc::new(
        array.as_primitive::<Float64Type>().iter().map(|value| value.map(print)).collect::<StringArray>(),
    )
}

/// A form in which Arrow's order is SQL's: one zero and one NaN, and intervals by their length.
pub(crate) fn comparable(array: &ArrayRef) -> Result<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Float64 => Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(canonical)),
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            Arc::new(array.as_primitive::<IntervalMonthDayNanoType>().unary::<_, Decimal128Type>(|span| {
                let days = i128::from(span.months) * 30 + i128::from(span.days);
                days * i128::from(DAY) * 1000 + i128::from(span.nanoseconds)
            }))
        }
        _ => array.clone(),
    })
}
