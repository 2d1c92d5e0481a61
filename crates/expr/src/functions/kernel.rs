//! Turns a Rust expression of one row's values into a function over arrays, and its Rust types into SQL's.
//!
//! A row with a NULL argument gives NULL, and the expression never sees it.

use std::fmt;
use std::rc::Rc;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, StringArray, StringBuilder};
use arrow::datatypes::{
    Date32Type, Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};

use crate::calendar::{Date, Time, Timestamp};
use crate::decimal::Decimal;
use crate::evaluate::Value;
use crate::limits::check_size;
use crate::numeric::{self, Numeric, Numerics};
use crate::{Address, Error, Expr, Interval, Result, ValueType, conform};

#[derive(Clone, Copy)]
pub(super) struct Overload {
    pub name: &'static str,
    pub parameters: &'static [Parameter],
    /// The type of a call with these operands.
    pub result: fn(&[Expr]) -> ValueType,
    pub kernel: fn(&Call) -> Result<ArrayRef>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Parameter {
    /// Of any width.
    Integer,
    /// A decimal of any precision and scale.
    Decimal,
    Of(ValueType),
    /// One or more arguments of any types.
    Rest,
}

impl fmt::Display for Parameter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer => f.write_str("INTEGER"),
            Self::Decimal => f.write_str("DECIMAL"),
            Self::Of(ty) => ty.fmt(f),
            Self::Rest => f.write_str("ANY..."),
        }
    }
}

pub(super) struct Call<'a> {
    pub operands: &'a [Expr],
    pub values: &'a [Value],
    pub rows: usize,
    pub ty: ValueType,
}

/// A list of overloads, each `"name"(argument: Type, ...) -> Type = expression;`. Where the Rust type of the
/// result stands for several of SQL's, `as rule` names the function that chooses.
macro_rules! overloads {
    ($($name:literal($($argument:ident: $ty:ty),*) -> $result:ty $(as $rule:ident)? = $body:expr;)*) => {{
        use $crate::functions::kernel::{Argument, Output, Overload};
        &[$(Overload {
            name: $name,
            parameters: &[$(<$ty as Argument>::PARAMETER),*],
            result: overloads!(@rule $result $(, $rule)?),
            kernel: |call| {
                let [$($argument),*] = call.values else { return Err($crate::Error::Mismatch) };
                $(let $argument = <$ty as Argument>::reader($argument)?;)*
                <$result as Output>::collect(call, |_row| {
                    $(let Some($argument) = $argument(_row).transpose() else { return Ok(None) };)*
                    $(let $argument = $argument?;)*
                    let result: $result = $body;
                    Ok(Some(result))
                })
            },
        }),*]
    }};
    (@rule $result:ty) => { |_| <$result as Output>::TYPE };
    (@rule $result:ty, $rule:ident) => { $rule };
}
pub(super) use overloads;

pub(super) trait Argument<'a>: Sized {
    const PARAMETER: Parameter;

    /// What reads each row's value.
    fn reader(value: &'a Value) -> Result<impl Fn(usize) -> Result<Option<Self>>>;
}

pub(super) trait Output: Sized {
    const TYPE: ValueType;

    fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Option<Self>>) -> Result<ArrayRef>;
}

/// For each Rust type: its parameter, its usual result type, its Arrow type, and the ways from and to that.
macro_rules! primitives {
    ($($ty:ty: $parameter:expr, $result:expr, $arrow:ty, $from:expr, $to:expr;)*) => {$(
        impl<'a> Argument<'a> for $ty {
            const PARAMETER: Parameter = $parameter;

            fn reader(value: &'a Value) -> Result<impl Fn(usize) -> Result<Option<Self>>> {
                let array = value.array.as_primitive_opt::<$arrow>().ok_or(Error::Mismatch)?;
                Ok(move |row| {
                    let place = if value.constant { 0 } else { row };
                    Ok(array.is_valid(place).then(|| $from(array.value(place), array)))
                })
            }
        }

        impl Output for $ty {
            const TYPE: ValueType = $result;

            fn collect(call: &Call, mut of_row: impl FnMut(usize) -> Result<Option<Self>>) -> Result<ArrayRef> {
                let (mut values, mut nulls) = (vec![Default::default(); call.rows], None);
                for (row, place) in values.iter_mut().enumerate() {
                    match of_row(row)? {
                        Some(value) => *place = $to(value, call.ty)?,
                        None => nulls.get_or_insert_with(|| vec![true; call.rows])[row] = false,
                    }
                }
                let array = PrimitiveArray::<$arrow>::new(values.into(), nulls.map(Into::into));
                let data = array.into_data().into_builder().data_type(call.ty.physical()).build()?;
                conform(&arrow::array::make_array(data), call.ty)
            }
        }
    )*};
}

primitives! {
    i64: Parameter::Integer, ValueType::Int, Int64Type, |n, _| n, |n, _| Ok::<_, Error>(n);
    f64: Parameter::Of(Self::TYPE), ValueType::Double, Float64Type, |x, _| x, |x, _| Ok::<_, Error>(x);
    Decimal: Parameter::Decimal, ValueType::HUGEINT, Decimal128Type,
        |digits, array: &PrimitiveArray<Decimal128Type>| Decimal { digits, scale: array.scale().into() },
        |number: Decimal, ty: ValueType| number.digits_at(ty.scale().unwrap_or(0).into());
    Date: Parameter::Of(Self::TYPE), ValueType::Date, Date32Type,
        |days, _| Date(days), |date: Date, _| date.civil().map(|_| date.0);
    Time: Parameter::Of(Self::TYPE), ValueType::Time, Time64MicrosecondType,
        |micros, _| Time(micros), |time: Time, _| Ok::<_, Error>(time.0);
    Timestamp: Parameter::Of(Self::TYPE), ValueType::Timestamp, TimestampMicrosecondType,
        |micros, _| Timestamp(micros), |time: Timestamp, _| time.checked().map(|time| time.0);
    Interval: Parameter::Of(Self::TYPE), ValueType::Interval, IntervalMonthDayNanoType,
        |span, _| Interval::from(span), |span: Interval, _| span.arrow();
}

impl<'a> Argument<'a> for Numeric {
    const PARAMETER: Parameter = Parameter::Of(ValueType::Numeric);

    fn reader(value: &'a Value) -> Result<impl Fn(usize) -> Result<Option<Self>>> {
        let numbers = Numerics::new(&value.array)?;
        Ok(
            #[inline(always)]
            move |row| numbers.get(if value.constant { 0 } else { row }),
        )
    }
}

impl Output for Numeric {
    const TYPE: ValueType = ValueType::Numeric;

    fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Option<Self>>) -> Result<ArrayRef> {
        let numbers = numeric::collect(call.rows, of_row)?;
        if call.ty == Self::TYPE {
            Ok(numbers)
        } else {
            crate::cast::cast(&numbers, Self::TYPE, call.ty, false)
        }
    }
}

impl Output for bool {
    const TYPE: ValueType = ValueType::Boolean;

    fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Option<Self>>) -> Result<ArrayRef> {
        Ok(Arc::new((0..call.rows).map(of_row).collect::<Result<BooleanArray>>()?))
    }
}

impl<'a> Argument<'a> for &'a str {
    const PARAMETER: Parameter = Parameter::Of(ValueType::Varchar);

    fn reader(value: &'a Value) -> Result<impl Fn(usize) -> Result<Option<Self>>> {
        let texts: &StringArray = value.array.as_string_opt().ok_or(Error::Mismatch)?;
        Ok(move |row| {
            let place = if value.constant { 0 } else { row };
            Ok(texts.is_valid(place).then(|| texts.value(place)))
        })
    }
}

impl<'a> Argument<'a> for Address {
    const PARAMETER: Parameter = Parameter::Of(ValueType::Inet);

    fn reader(value: &'a Value) -> Result<impl Fn(usize) -> Result<Option<Self>>> {
        let held = <&str>::reader(value)?;
        let read = move |row| held(row)?.map(Self::from_held).transpose();
        let constant = value.constant.then(|| read(0));
        Ok(move |row| constant.clone().unwrap_or_else(|| read(row)))
    }
}

impl Output for Address {
    const TYPE: ValueType = ValueType::Inet;

    fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Option<Self>>) -> Result<ArrayRef> {
        Address::array((0..call.rows).map(of_row), call.ty)
    }
}

/// A string that must be parsed before it is used, such as a pattern. A constant is parsed only once.
impl<'a, T: FromStr<Err = Error>> Argument<'a> for Rc<T> {
    const PARAMETER: Parameter = Parameter::Of(ValueType::Varchar);

    fn reader(value: &'a Value) -> Result<impl Fn(usize) -> Result<Option<Self>>> {
        let text = <&str>::reader(value)?;
        let parse = move |row| text(row)?.map(|text| text.parse().map(Rc::new)).transpose();
        let constant = value.constant.then(|| parse(0));
        Ok(move |row| constant.clone().unwrap_or_else(|| parse(row)))
    }
}

/// The Rust types in which a function may give a string.
pub(super) trait Text {
    fn text(&self) -> Option<&str>;
}

impl Text for &str {
    fn text(&self) -> Option<&str> {
        Some(self)
    }
}

impl Text for String {
    fn text(&self) -> Option<&str> {
        Some(self)
    }
}

impl Text for Option<&str> {
    fn text(&self) -> Option<&str> {
        *self
    }
}

impl<T: Text> Output for T {
    const TYPE: ValueType = ValueType::Varchar;

    fn collect(call: &Call, mut of_row: impl FnMut(usize) -> Result<Option<Self>>) -> Result<ArrayRef> {
        let mut texts = StringBuilder::with_capacity(call.rows, 0);
        for row in 0..call.rows {
            let result = of_row(row)?;
            let text = result.as_ref().and_then(Text::text);
            check_size(texts.values_slice().len() + text.map_or(0, str::len))?;
            texts.append_option(text);
        }
        Ok(Arc::new(texts.finish()))
    }
}
