//! Casts to and from strings, which spell values as PostgreSQL does.

use std::fmt::{Display, Write};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, PrimitiveArray, StringArray, StringBuilder,
};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNanoType,
    Time64MicrosecondType, TimestampMicrosecondType,
};

use crate::calendar::{Date, Time, Timestamp};
use crate::decimal::Decimal;
use crate::limits::check_result;
use crate::{Address, Error, Interval, Numeric, Numerics, Result, ValueType};

/// `array` is in a physical form.
pub(super) fn write(array: &ArrayRef) -> Result<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Float64 => write_each::<Float64Type, _>(array, write_double),
        DataType::Date32 => write_each::<Date32Type, _>(array, Date),
        DataType::Time64(_) => write_each::<Time64MicrosecondType, _>(array, Time),
        DataType::Timestamp(..) => write_each::<TimestampMicrosecondType, _>(array, Timestamp),
        DataType::Interval(_) => write_each::<IntervalMonthDayNanoType, _>(array, Interval::from),
        _ => arrow::compute::cast(array, &DataType::Utf8)?,
    })
}

pub(super) fn write_numerics(array: &ArrayRef, shown: fn(Numeric) -> Numeric) -> Result<StringArray> {
    let (numbers, mut texts) = (Numerics::new(array)?, StringBuilder::with_capacity(array.len(), 0));
    for row in 0..array.len() {
        let written = numbers.get(row)?.map(|number| write!(texts, "{}", shown(number)));
        texts.append_option(written.map(|_| ""));
        check_result(texts.values_slice().len())?;
    }
    Ok(texts.finish())
}

fn write_each<T: ArrowPrimitiveType, D: Display>(
    array: &ArrayRef,
    shown: impl Fn(T::Native) -> D,
) -> ArrayRef {
    let mut texts = StringBuilder::with_capacity(array.len(), 0);
    for value in array.as_primitive::<T>() {
        if let Some(value) = value {
            write!(texts, "{}", shown(value)).expect("a builder takes any text");
        }
        texts.append_option(value.map(|_| ""));
    }
    Arc::new(texts.finish())
}

/// The fewest digits that read back as the same double.
fn write_double(x: f64) -> String {
    if x.is_infinite() {
        return if x > 0.0 { "Infinity" } else { "-Infinity" }.into();
    }
    if x == 0.0 || x.is_nan() || (1e-4..1e15).contains(&x.abs()) {
        return x.to_string();
    }
    let scientific = format!("{x:e}");
    let (mantissa, exponent) = scientific.split_once('e').expect("it is finite");
    format!("{mantissa}e{:+03}", exponent.parse::<i32>().expect("an exponent is an integer"))
}

pub(super) fn read(texts: &StringArray, to: ValueType, or_null: bool) -> Result<ArrayRef> {
    let reader = Reader { texts, to, or_null };
    match to {
        ValueType::Boolean => Ok(Arc::new(reader.values(read_boolean).collect::<Result<BooleanArray>>()?)),
        ValueType::SmallInt | ValueType::Int | ValueType::BigInt => reader.array::<Int64Type>(read_integer),
        ValueType::Decimal { scale, .. } => {
            reader.array::<Decimal128Type>(|text| Decimal::parse(text, scale.into())?.digits_at(scale.into()))
        }
        ValueType::Numeric => {
            let mut numbers = reader.values(str::parse);
            crate::numeric::collect(texts.len(), |_| numbers.next().unwrap_or(Ok(None)))
        }
        ValueType::Double => reader.array::<Float64Type>(read_double),
        ValueType::Varchar => Ok(Arc::new(texts.clone())),
        ValueType::Inet | ValueType::Cidr => {
            Address::array(reader.values(|text| Address::read(text, to)), to)
        }
        ValueType::Date => reader.array::<Date32Type>(|text| Ok(text.parse::<Date>()?.0)),
        ValueType::Time => reader.array::<Time64MicrosecondType>(|text| Ok(text.parse::<Time>()?.0)),
        ValueType::Timestamp => {
            reader.array::<TimestampMicrosecondType>(|text| Ok(text.parse::<Timestamp>()?.0))
        }
        ValueType::Interval => {
            reader.array::<IntervalMonthDayNanoType>(|text| text.parse::<Interval>()?.arrow())
        }
    }
}

struct Reader<'a> {
    texts: &'a StringArray,
    to: ValueType,
    or_null: bool,
}

impl Reader<'_> {
    fn values<T>(&self, read: impl Fn(&str) -> Result<T>) -> impl Iterator<Item = Result<Option<T>>> {
        self.texts.iter().map(move |text| match text.map(|text| read(text.trim_ascii())).transpose() {
            Err(_) if self.or_null => Ok(None),
            value => value,
        })
    }

    fn array<T: ArrowPrimitiveType>(&self, read: impl Fn(&str) -> Result<T::Native>) -> Result<ArrayRef> {
        let values = self.values(read).collect::<Result<Vec<_>>>()?;
        let array: PrimitiveArray<T> = values.iter().collect();
        Ok(Arc::new(array.with_data_type(self.to.physical())))
    }
}

fn read_boolean(text: &str) -> Result<bool> {
    let lower = text.to_ascii_lowercase();
    let starts = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&lower));
    match (starts(["true", "yes", "on", "1"]), starts(["false", "no", "off", "0"])) {
        (yes, no) if yes != no => Ok(yes),
        _ => Err(Error::misspelled(text, "true or false")),
    }
}

fn read_integer(text: &str) -> Result<i64> {
    text.parse().map_err(|_| unread_number(text, "an integer"))
}

/// PostgreSQL also reads other bases, and digits with `_` between them.
pub(super) fn unread_number(text: &str, what: &str) -> Error {
    let digits = text.trim_start_matches(['+', '-']);
    let has_base =
        digits.get(..2).is_some_and(|base| matches!(&*base.to_ascii_lowercase(), "0x" | "0o" | "0b"));
    if has_base || digits.contains('_') && digits.starts_with(|c: char| c.is_ascii_digit()) {
        return Error::Unsupported(format!("the spelling '{text:.60}' of {what}"));
    }
    Error::misspelled(text, what)
}

fn read_double(text: &str) -> Result<f64> {
    match text.parse::<f64>() {
        Ok(x) if x.is_infinite() && text.contains(|c: char| c.is_ascii_digit()) => Err(Error::Overflow),
        Ok(x) => Ok(x),
        Err(_) => Err(unread_number(text, "a number")),
    }
}
