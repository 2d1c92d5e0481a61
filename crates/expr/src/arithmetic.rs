//! Arithmetic that fails where Arrow's would wrap, pass its type's limits, or turn infinite.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::compute::kernels::{arity, numeric};
use arrow::datatypes::{Float64Type, Int64Type, TimestampMicrosecondType};

use crate::evaluate::Value;
use crate::words::{Words, span};
use crate::{Arithmetic, Error, Result, ValueType, cast};

pub(super) fn binary(
    how: Arithmetic,
    ty: ValueType,
    left: &Value,
    right: &Value,
    rows: usize,
) -> Result<ArrayRef> {
    if ty == ValueType::Double {
        return doubles(how, &left.spread(rows)?, &right.spread(rows)?);
    }
    if let Some(quotients) = divide_as_doubles(how, left, right, rows) {
        return cast::conform(&quotients, ty);
    }
    let is_safe = cannot_wrap(how, left, right) == Some(true);
    let kernel = match how {
        Arithmetic::Add if is_safe => numeric::add_wrapping,
        Arithmetic::Subtract if is_safe => numeric::sub_wrapping,
        Arithmetic::Multiply if is_safe => numeric::mul_wrapping,
        Arithmetic::Add => numeric::add,
        Arithmetic::Subtract => numeric::sub,
        Arithmetic::Multiply => numeric::mul,
        Arithmetic::Divide => numeric::div,
        Arithmetic::Remainder => numeric::rem,
        _ => return bits(how, ty, &left.spread(rows)?, &right.spread(rows)?),
    };
    cast::conform(&kernel(left, right)?, ty)
}

/// A quotient or a remainder of small integers, several times sooner than by their own division. A quotient that is not
/// whole is too far from any integer to be rounded to it.
fn divide_as_doubles(how: Arithmetic, left: &Value, right: &Value, rows: usize) -> Option<ArrayRef> {
    let are_small = || Some(largest(left)?.max(largest(right)?) < 1 << 51);
    (matches!(how, Arithmetic::Divide | Arithmetic::Remainder) && are_small()?).then_some(())?;
    let [left, right] = [left.spread(rows).ok()?, right.spread(rows).ok()?];
    let [left, right] = [&left, &right].map(|array| array.as_primitive::<Int64Type>());
    let is_zero = |row| right.value(row) == 0 && right.is_valid(row);
    if right.values().contains(&0) && (0..rows).any(is_zero) {
        return None;
    }
    // Vectors cannot convert 64 bits. But the low bits of this double count in ones, so adding to it does that.
    const ONES: f64 = (3u64 << 51) as f64;
    let double = |number: i64| f64::from_bits(ONES.to_bits().wrapping_add_signed(number)) - ONES;
    let whole = |double: f64| (double.trunc() + ONES).to_bits().wrapping_sub(ONES.to_bits()) as i64;
    // A NULL's divisor may be zero.
    let quotient = |a: i64, b: i64| if b == 0 { 0 } else { whole(double(a) / double(b)) };
    let results: Int64Array = match how {
        Arithmetic::Divide => arity::binary(left, right, quotient),
        _ => arity::binary(left, right, |a, b| a - quotient(a, b) * b),
    }
    .ok()?;
    Some(Arc::new(results))
}

/// Of the sizes of some integers, and at most twice too great. Vectors find it several times sooner than the greatest.
fn largest(value: &Value) -> Option<i64> {
    let values = value.array.as_primitive_opt::<Int64Type>()?.values();
    values.iter().fold(0i64, |bits, value| bits | (value ^ value >> 63)).checked_add(1)
}

/// Checks once for all rows, so that the loop itself can be vectorised.
fn cannot_wrap(how: Arithmetic, left: &Value, right: &Value) -> Option<bool> {
    let combine = if how == Arithmetic::Multiply { i64::checked_mul } else { i64::checked_add };
    Some(combine(largest(left)?, largest(right)?).is_some())
}

pub(super) fn negate(ty: ValueType, array: &ArrayRef) -> Result<ArrayRef> {
    match ty {
        ValueType::Numeric => cast::map_numerics(array, |number| number.negated()),
        _ => cast::conform(&numeric::neg(array)?, ty),
    }
}

fn doubles(how: Arithmetic, left: &ArrayRef, right: &ArrayRef) -> Result<ArrayRef> {
    let [left, right] =
        [left, right].map(|array| array.as_primitive_opt::<Float64Type>().ok_or(Error::Mismatch));
    let (left, right) = (left?, right?);
    let result: Float64Array = match how {
        Arithmetic::Add => arity::binary(left, right, |a, b| a + b),
        Arithmetic::Subtract => arity::binary(left, right, |a, b| a - b),
        Arithmetic::Multiply => arity::binary(left, right, |a, b| a * b),
        Arithmetic::Divide => arity::binary(left, right, |a, b| a / b),
        Arithmetic::Remainder => arity::binary(left, right, |a, b| a % b),
        _ => return Err(Error::Mismatch),
    }?;
    // One pass with no branch shows that there is nothing to look into.
    let may_underflow = matches!(how, Arithmetic::Multiply | Arithmetic::Divide);
    let is_plain = |(x, a): (&f64, &f64)| x.is_finite() & (!may_underflow | (*x != 0.0) | (*a == 0.0));
    if result.values().iter().zip(left.values()).fold(true, |all, each| all & is_plain(each)) {
        return Ok(Arc::new(result));
    }
    let divides = matches!(how, Arithmetic::Divide | Arithmetic::Remainder);
    for row in (0..result.len()).filter(|&row| !result.value(row).is_finite() && result.is_valid(row)) {
        let (a, b) = (left.value(row), right.value(row));
        if divides && b == 0.0 && !a.is_nan() {
            return Err(Error::DivisionByZero);
        }
        if a.is_finite() && b.is_finite() {
            return Err(Error::Overflow);
        }
    }
    if may_underflow {
        for row in (0..result.len()).filter(|&row| result.value(row) == 0.0 && result.is_valid(row)) {
            no_underflow([left.value(row), right.value(row)], 0.0)?;
        }
    }
    Ok(Arc::new(result))
}

/// For an operation that truly gives 0 only if an operand is 0 or infinite.
pub(crate) fn no_underflow<const N: usize>(operands: [f64; N], result: f64) -> Result<f64> {
    match result == 0.0 && operands.iter().all(|&x| x != 0.0 && x.is_finite()) {
        true => Err(Error::Invalid("a value is too near 0 for its type: underflow".into())),
        false => Ok(result),
    }
}

fn bits(how: Arithmetic, ty: ValueType, left: &ArrayRef, right: &ArrayRef) -> Result<ArrayRef> {
    let [left, right] =
        [left, right].map(|array| array.as_primitive_opt::<Int64Type>().ok_or(Error::Mismatch));
    // As in PostgreSQL, a shift loses the bits that leave its type, and counts modulo 32 or 64.
    let count = |b: i64| (b & if ty == ValueType::BigInt { 63 } else { 31 }) as u32;
    let result: Int64Array = arity::binary(left?, right?, |a, b| match (how, ty) {
        (Arithmetic::BitAnd, _) => a & b,
        (Arithmetic::BitOr, _) => a | b,
        (Arithmetic::BitXor, _) => a ^ b,
        (Arithmetic::ShiftLeft, ValueType::SmallInt) => ((a << count(b)) as i16).into(),
        (Arithmetic::ShiftLeft, ValueType::Int) => ((a << count(b)) as i32).into(),
        (Arithmetic::ShiftLeft, _) => a << count(b),
        _ => a >> count(b),
    })?;
    cast::conform(&(Arc::new(result) as ArrayRef), ty)
}

pub(super) fn floor(times: &ArrayRef, width: i64, origin: i64) -> Result<ArrayRef> {
    let times =
        times.as_primitive_opt::<TimestampMicrosecondType>().filter(|_| width > 0).ok_or(Error::Mismatch)?;
    let floor_of = |time: i64| time.checked_sub((time.rem_euclid(width) - origin).rem_euclid(width));
    let (lo, hi) = span(times.values()).unwrap_or_default();
    let values = match floor_of(lo) {
        Some(first) if hi.abs_diff(first) < width as u64 => vec![first; times.len()],
        // Rows are in no fine order, so there is no branch. A product with the reciprocal is the quotient, or one less.
        Some(first) => {
            let (width, reciprocal) = (width as u64, u128::from(u64::MAX / width as u64));
            let floor = move |time: &i64| {
                let since = time.wrapping_sub(first) as u64;
                let rest = since - ((u128::from(since) * reciprocal) >> 64) as u64 * width;
                time.wrapping_sub_unsigned(rest.min(rest.wrapping_sub(width)))
            };
            times.values().iter().map(floor).collect()
        }
        None => {
            let floors = times.iter().map(|time| time.map_or(Some(0), floor_of));
            floors.collect::<Option<_>>().ok_or(Error::Overflow)?
        }
    };
    Words { values: values.into(), nulls: times.nulls().cloned() }.into_array(ValueType::Timestamp)
}

#[cfg(test)]
#[test]
fn times_are_floored_as_division_would() {
    let near = |time: i64| (-3..=3).map(move |step| time.saturating_add(step));
    for (width, origin) in [(1, 0), (7, 3), (300_000_000, 0), (1 << 40, 5), (i64::MAX, 0)] {
        for ends in [[0, 0], [-width, width], [width / 2, i64::MAX], [i64::MIN, i64::MAX]] {
            let times = Vec::from_iter(ends.into_iter().flat_map(near));
            let divided = |&time: &i64| {
                time.checked_sub((i128::from(time) - i128::from(origin)).rem_euclid(width.into()) as i64)
            };
            let expected: Option<Vec<i64>> = times.iter().map(divided).collect();
            let floored =
                floor(&Words::dense(times).into_array(ValueType::Timestamp).unwrap(), width, origin);
            assert_eq!(
                floored.ok().map(|array| Words::of_array(&array).unwrap().values.into_owned()),
                expected
            );
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(20_000))]
    #[test]
    fn doubles_divide_as_integers_do(a: i64, b: i64, shifts in [8..64u32, 8..64u32], off in -1..=1i64) {
        let b = b >> shifts[1];
        // Beside a multiple is where rounding would show.
        let a = (a >> shifts[0]).checked_div(b).map_or(0, |times| times * b) + off;
        let [left, right] = [a, b].map(|it| Value { array: Arc::new(Int64Array::from(vec![it])), constant: false });
        for (how, expected) in [(Arithmetic::Divide, a.checked_div(b)), (Arithmetic::Remainder, a.checked_rem(b))] {
            let result = binary(how, ValueType::BigInt, &left, &right, 1).ok();
            assert_eq!(result.map(|array| array.as_primitive::<Int64Type>().value(0)), expected);
        }
    }
}
