//! Casts as PostgreSQL does them: to fewer digits they round, and out of range they fail.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, Decimal128Array, Int64Array, PrimitiveArray, new_null_array,
};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNanoType, IntervalUnit,
    Time64MicrosecondType, TimestampMicrosecondType,
};

use crate::address::map_addresses;
use crate::calendar::{Date, Time, Timestamp};
use crate::decimal::Decimal;
use crate::numeric::{self, Numeric, Numerics};
use crate::words::{canonical, span};
use crate::{DAY, Error, Interval, Result, ValueType, spelling};

fn by_arrow(array: &dyn Array, to: &DataType, or_null: bool) -> Result<ArrayRef> {
    Ok(cast_with_options(array, to, &CastOptions { safe: or_null, ..CastOptions::default() })?)
}

/// Brings an array from outside, or a kernel's result, to the physical form of `ty` and its limits.
pub fn conform(array: &ArrayRef, ty: ValueType) -> Result<ArrayRef> {
    within_limits(by_arrow(array, &ty.physical(), false)?, ty, false)
}

/// From the physical form of `ty` to the one that the outside sees.
pub fn logical(array: &ArrayRef, ty: ValueType) -> Result<ArrayRef> {
    Ok(compact(&by_arrow(array, &ty.arrow(), false)?))
}

/// Long numerics lie in buffers beside their array, and whatever is picked from it keeps all of those. This keeps only its own.
pub fn compact(array: &ArrayRef) -> ArrayRef {
    let views = array.as_binary_view_opt().filter(|views| !views.data_buffers().is_empty());
    views.map_or_else(|| array.clone(), |views| Arc::new(views.gc()))
}

pub(super) fn cast(array: &ArrayRef, from: ValueType, to: ValueType, or_null: bool) -> Result<ArrayRef> {
    use ValueType as T;
    if from != T::Numeric && *array.data_type() != from.physical() {
        return Err(Error::Mismatch);
    }
    let times = || array.as_primitive::<TimestampMicrosecondType>();
    let doubles = || array.as_primitive::<Float64Type>();
    let decimals = || array.as_primitive::<Decimal128Type>();
    let number = |digits| Decimal { digits, scale: from.scale().unwrap_or(0).into() };
    let scale = to.scale().unwrap_or(0).into();
    // What does not fit becomes NULL here, and an error below.
    let cast: ArrayRef = match (from, to) {
        _ if array.null_count() == array.len() => return Ok(new_null_array(&to.physical(), array.len())),
        (T::Numeric, _) | (_, T::Numeric)
            if from.is_exact()
                && let Some(cast) = numeric::quick::cast(array, to) =>
        {
            return Ok(cast);
        }
        (T::Numeric, T::Varchar) => return Ok(Arc::new(spelling::write_numerics(array, |number| number)?)),
        (_, T::Numeric) if from.is_exact() => return map_numerics(array, |number| number),
        (T::Double, T::Numeric) => {
            let number = |row| doubles().is_valid(row).then(|| Numeric::from_double(doubles().value(row)));
            numeric::collect(array.len(), |row| number(row).filter(|it| it.is_ok() || !or_null).transpose())?
        }
        (T::Numeric, T::Double) => of_numerics::<Float64Type>(array, to, |x| x.to_double().ok())?,
        (T::Numeric, T::Decimal { scale, .. }) => {
            of_numerics::<Decimal128Type>(array, to, |x| x.digits_at(scale).ok())?
        }
        (T::Numeric, _) if to.is_integer() => {
            of_numerics::<Int64Type>(array, to, |x| x.digits_at(0).ok()?.try_into().ok())?
        }
        (_, T::Decimal { .. }) if from.is_integer() && from.widens_to(to) => {
            let (integers, unit) = (array.as_primitive::<Int64Type>(), 10i128.pow(scale as u32));
            // A NULL's word may be beyond its type.
            let digits = integers.unary::<_, Decimal128Type>(|integer| unit.wrapping_mul(integer.into()));
            return Ok(Arc::new(digits.with_data_type(to.physical())));
        }
        _ if from.widens_to(to) => return by_arrow(array, &to.physical(), or_null),
        (T::Inet | T::Cidr, T::Varchar) => return map_addresses(array, |address| address.to_string()),
        (T::Inet | T::Cidr, T::Inet | T::Cidr) => return map_addresses(array, |address| address.held(to)),
        (_, T::Varchar) => return spelling::write(array),
        (T::Varchar, _) => {
            return within_limits(spelling::read(array.as_string(), to, or_null)?, to, or_null);
        }
        (T::Double, T::Decimal { .. }) => {
            let digits = |x| Decimal::from_double(x)?.digits_at(scale);
            if !or_null && let Some(odd) = doubles().iter().flatten().find(|x| !x.is_finite()) {
                digits(odd)?;
            }
            Arc::new(doubles().unary_opt::<_, Decimal128Type>(|x| digits(x).ok()).with_data_type(to.arrow()))
        }
        (T::Double, _) if to.is_integer() => {
            by_arrow(&doubles().unary::<_, Float64Type>(f64::round_ties_even), &DataType::Int64, true)?
        }
        (T::Decimal { .. }, T::Double) => {
            Arc::new(decimals().unary::<_, Float64Type>(|x| number(x).to_double()))
        }
        (T::Decimal { .. }, T::Decimal { .. }) => {
            let digits = decimals().unary_opt::<_, Decimal128Type>(|x| number(x).digits_at(scale).ok());
            Arc::new(digits.with_data_type(to.arrow()))
        }
        (T::Decimal { .. }, _) if to.is_integer() => {
            Arc::new(decimals().unary_opt::<_, Int64Type>(|x| number(x).digits_at(0).ok()?.try_into().ok()))
        }
        (_, T::Double) if from.is_integer() => {
            Arc::new(array.as_primitive::<Int64Type>().unary::<_, Float64Type>(|integer| integer as f64))
        }
        (_, T::Boolean) if from.is_integer() => by_arrow(array, &to.physical(), true)?,
        _ if from.is_integer() && to.scale().is_some() => by_arrow(array, &to.physical(), true)?,
        (T::Boolean, _) if to.is_integer() => by_arrow(array, &to.physical(), true)?,
        (T::Timestamp, T::Date) => Arc::new(times().unary::<_, Date32Type>(|time| Timestamp(time).date().0)),
        (T::Timestamp, T::Time) => {
            Arc::new(times().unary::<_, Time64MicrosecondType>(|time| time.rem_euclid(DAY)))
        }
        (T::Date, T::Timestamp) => {
            let midnight = |day| Some(Date(day).at(Time(0)).ok()?.0);
            Arc::new(array.as_primitive::<Date32Type>().unary_opt::<_, TimestampMicrosecondType>(midnight))
        }
        _ => return Err(Error::Unsupported(format!("a cast from {from} to {to}"))),
    };
    no_new_nulls(within_limits(cast, to, true)?, array, or_null)
}

pub(super) fn map_numerics(array: &ArrayRef, change: impl Fn(Numeric) -> Numeric) -> Result<ArrayRef> {
    let numbers = Numerics::new(array)?;
    numeric::collect(array.len(), |row| Ok(numbers.get(row)?.map(&change)))
}

fn of_numerics<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    to: ValueType,
    convert: impl Fn(Numeric) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let (numbers, mut converted) = (Numerics::new(array)?, PrimitiveArray::<T>::builder(array.len()));
    for row in 0..array.len() {
        converted.append_option(numbers.get(row)?.and_then(&convert));
    }
    Ok(Arc::new(converted.finish().with_data_type(to.physical())))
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

/// A form in which Arrow's order is SQL's: one zero and one NaN, one scale for equal numerics, and intervals by their length.
pub fn comparable(array: &ArrayRef) -> Result<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Float64 => Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(canonical)),
        DataType::BinaryView => {
            let numbers = Numerics::new(array)?;
            Numeric::array(array.len(), |row| Ok(numbers.get(row)?.map(Numeric::trimmed)))?
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            let spans = array.as_primitive::<IntervalMonthDayNanoType>();
            let lengths = spans.unary::<_, Decimal128Type>(|span| Interval::from(span).length());
            Arc::new(lengths.with_data_type(ValueType::HUGEINT.arrow()))
        }
        _ => array.clone(),
    })
}

/// Checks that each value can be had back from its [`comparable`] form, as a key or an extreme must. An interval
/// can if it is whole days and less than one more, as every difference of two timestamps is.
pub fn distinguishable(array: &ArrayRef) -> Result<()> {
    let Some(spans) = array.as_primitive_opt::<IntervalMonthDayNanoType>() else { return Ok(()) };
    match spans
        .iter()
        .flatten()
        .map(Interval::from)
        .find(|span| Interval::of_length(span.length()) != Ok(*span))
    {
        Some(span) => Err(Error::Unsupported(format!(
            "grouping or ranking the interval '{span}', unless justify_hours or extract(epoch ...) is applied first,"
        ))),
        None => Ok(()),
    }
}
