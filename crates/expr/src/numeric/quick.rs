//! The usual operations on whole batches whose digits fit 128 bits, with no allocation for each row.
//!
//! Each gives `None` at the first row that is longer or that fails. The batch is then computed row by row, by the same
//! [rules](super::rules), which also finds the error.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, Int8Array, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{Decimal128Type, Decimal256Type, Float64Type, Int8Type, i256};

use super::rules::Scaled;
use super::{MAX_DIGITS, Numerics};
use crate::ValueType;
use crate::decimal::Rounding::{Down, HalfAwayFromZero, TowardZero, Up};
use crate::evaluate::Value;

type Short = Scaled<i128>;

fn constant(value: &Value) -> Option<Short> {
    Numerics::new(&value.array).ok().filter(|_| value.constant && value.array.is_valid(0))?.short(0)
}

#[inline(always)]
fn each<T: ArrowPrimitiveType>(
    rows: usize,
    nulls: Option<NullBuffer>,
    of_row: impl Fn(usize) -> Option<T::Native>,
) -> Option<PrimitiveArray<T>> {
    let mut values = vec![T::Native::default(); rows];
    for (row, value) in values.iter_mut().enumerate() {
        match of_row(row) {
            Some(result) => *value = result,
            None if nulls.as_ref()?.is_null(row) => {}
            None => return None,
        }
    }
    Some(PrimitiveArray::new(values.into(), nulls))
}

fn unary<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    of: impl Fn(Short) -> Option<T::Native>,
) -> Option<PrimitiveArray<T>> {
    let numbers = Numerics::new(array).ok()?;
    each(
        array.len(),
        array.nulls().cloned(),
        #[inline(always)]
        |row| of(numbers.short(row)?),
    )
}

fn binary<T: ArrowPrimitiveType>(
    left: &Value,
    right: &Value,
    of: impl Fn(Short, Short) -> Option<T::Native>,
) -> Option<PrimitiveArray<T>> {
    if right.constant {
        let b = constant(right)?;
        return unary(
            &left.array,
            #[inline(always)]
            |a| of(a, b),
        );
    }
    if left.constant {
        let a = constant(left)?;
        return unary(
            &right.array,
            #[inline(always)]
            |b| of(a, b),
        );
    }
    let (lefts, rights) = (Numerics::new(&left.array).ok()?, Numerics::new(&right.array).ok()?);
    let nulls = NullBuffer::union(left.array.nulls(), right.array.nulls());
    each(
        left.array.len(),
        nulls,
        #[inline(always)]
        |row| of(lefts.short(row)?, rights.short(row)?),
    )
}

#[inline(always)]
fn working(number: Option<Short>) -> Option<i256> {
    number.filter(|it| it.scale <= MAX_DIGITS).map(|it| i256::from_parts(it.scale.into(), it.digits))
}

/// A call of one of the overloads for numerics, whose result has the type `ty`.
pub(crate) fn call(name: &str, ty: ValueType, values: &[Value]) -> Option<ArrayRef> {
    let numbers: PrimitiveArray<Decimal256Type> = match (name, values) {
        ("+", [a, b]) => binary(
            a,
            b,
            #[inline(always)]
            |a, b| working(a.plus(&b)),
        ),
        ("-", [a, b]) => binary(
            a,
            b,
            #[inline(always)]
            |a, b| working(a.minus(&b)),
        ),
        ("*", [a, b]) => binary(
            a,
            b,
            #[inline(always)]
            |a, b| working(a.times(&b)),
        ),
        ("/", [a, b]) if let Some(b) = constant(b) => {
            let leading = b.leading()?;
            unary(
                &a.array,
                #[inline(always)]
                |a| working(a.over_leading(&b, &leading)),
            )
        }
        ("/", [a, b]) => binary(
            a,
            b,
            #[inline(always)]
            |a, b| working(a.over(&b)),
        ),
        ("trim_scale", [a]) => unary(
            &a.array,
            #[inline(always)]
            |a| working(a.trimmed()),
        ),
        (_, [a]) => return round(name, &a.array, 0, ty),
        (_, [a, places]) => return round(name, &a.array, constant(places)?.digits.try_into().ok()?, ty),
        _ => None,
    }?;
    Some(Arc::new(numbers))
}

fn round(name: &str, array: &ArrayRef, places: i64, to: ValueType) -> Option<ArrayRef> {
    let how = match name {
        "round" => HalfAwayFromZero,
        "trunc" => TowardZero,
        "floor" => Down,
        "ceil" => Up,
        _ => return None,
    };
    let (least, most) = to.limits().filter(|_| to.scale().map(i64::from) == Some(places.max(0)))?;
    let digits =
        |number: Short| Some(number.rounded(places, how)?.digits).filter(|it| (least..=most).contains(it));
    Some(Arc::new(unary::<Decimal128Type>(array, digits)?.with_data_type(to.arrow())))
}

pub(crate) fn cast(array: &ArrayRef, to: ValueType) -> Option<ArrayRef> {
    match to {
        ValueType::Numeric => Some(Arc::new(unary::<Decimal256Type>(array, |number| working(Some(number)))?)),
        ValueType::Double => Some(Arc::new(unary::<Float64Type>(array, |number| number.to_double())?)),
        ValueType::Decimal { scale, .. } => round("round", array, scale.into(), to),
        _ => None,
    }
}

/// The sign of each difference.
pub(crate) fn compare(left: &Value, right: &Value) -> Option<Int8Array> {
    binary::<Int8Type>(
        left,
        right,
        #[inline(always)]
        |a, b| Some(a.minus(&b)?.digits.signum() as i8),
    )
}
