//! One column being filled: what each of the table's types accepts.

use arrow::array::{
    ArrayBuilder, ArrayRef, BooleanBuilder, Date32Builder, Decimal128Builder, Float64Builder, Int16Builder,
    Int32Builder, Int64Builder, StringBuilder, TimestampMicrosecondBuilder,
};
use arrow::datatypes::{DataType, Field, TimeUnit};
use layout::DAYS;

use super::text::{self, MICROS_A_DAY, Number};
use super::{Epoch, Flaw, MAX_STRING_BYTES};

/// A value as its format gave it.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Null,
    /// Any type may be given as text.
    Text(&'a str),
    /// JSON's numbers, booleans, lists and objects. They stay text so that no digit is lost on the way.
    Literal(&'a str),
    Boolean(bool),
    Number(Number),
    Double(f64),
    /// Microseconds since 1970.
    Time(i128),
}

enum Values {
    Boolean(BooleanBuilder),
    SmallInt(Int16Builder),
    Int(Int32Builder),
    BigInt(Int64Builder),
    Decimal { values: Decimal128Builder, limit: u128, scale: i32 },
    Double(Float64Builder),
    Varchar(StringBuilder),
    Date(Date32Builder),
    Timestamp(TimestampMicrosecondBuilder),
}

pub struct Column {
    values: Values,
    nullable: bool,
    epoch: Option<Epoch>,
}

impl Column {
    pub fn new(field: &Field, rows: usize, epoch: Option<Epoch>) -> Self {
        let values = match *field.data_type() {
            DataType::Boolean => Values::Boolean(BooleanBuilder::with_capacity(rows)),
            DataType::Int16 => Values::SmallInt(Int16Builder::with_capacity(rows)),
            DataType::Int32 => Values::Int(Int32Builder::with_capacity(rows)),
            DataType::Int64 => Values::BigInt(Int64Builder::with_capacity(rows)),
            DataType::Decimal128(precision, scale) => Values::Decimal {
                values: Decimal128Builder::with_capacity(rows).with_data_type(field.data_type().clone()),
                limit: 10u128.pow(precision.into()),
                scale: scale.into(),
            },
            DataType::Float64 => Values::Double(Float64Builder::with_capacity(rows)),
            DataType::Utf8 => Values::Varchar(StringBuilder::with_capacity(rows, rows * 4)),
            DataType::Date32 => Values::Date(Date32Builder::with_capacity(rows)),
            DataType::Timestamp(TimeUnit::Microsecond, None) => {
                Values::Timestamp(TimestampMicrosecondBuilder::with_capacity(rows))
            }
            ref other => unreachable!("no table has a column of {other}"),
        };
        Self { values, nullable: field.is_nullable(), epoch }
    }

    /// Returns the bytes that the value takes beyond its type's fixed width.
    #[inline(always)]
    pub fn push(&mut self, value: Value<'_>) -> Result<usize, Flaw> {
        let value = match value {
            Value::Null if self.nullable => None,
            Value::Null => return Err(Flaw::Null),
            value => Some(value),
        };
        match &mut self.values {
            Values::Boolean(values) => values.append_option(value.map(Value::boolean).transpose()?),
            Values::SmallInt(values) => values.append_option(value.map(Value::integer).transpose()?),
            Values::Int(values) => values.append_option(value.map(Value::integer).transpose()?),
            Values::BigInt(values) => values.append_option(value.map(Value::integer).transpose()?),
            Values::Decimal { values, limit, scale } => {
                values.append_option(value.map(|value| value.decimal(*limit, *scale)).transpose()?);
            }
            Values::Double(values) => values.append_option(value.map(Value::double).transpose()?),
            Values::Date(values) => values.append_option(value.map(Value::date).transpose()?),
            Values::Timestamp(values) => {
                values.append_option(value.map(|value| value.timestamp(self.epoch)).transpose()?)
            }
            Values::Varchar(values) => match value {
                Some(Value::Text(text) | Value::Literal(text)) if text.len() > MAX_STRING_BYTES => {
                    return Err(Flaw::TooLong);
                }
                Some(Value::Text(text) | Value::Literal(text)) => {
                    values.append_value(text);
                    return Ok(text.len());
                }
                Some(_) => return Err(Flaw::Expected("a string")),
                None => values.append_null(),
            },
        }
        Ok(0)
    }

    pub fn finish(mut self) -> ArrayRef {
        let builder: &mut dyn ArrayBuilder = match &mut self.values {
            Values::Boolean(values) => values,
            Values::SmallInt(values) => values,
            Values::Int(values) => values,
            Values::BigInt(values) => values,
            Values::Decimal { values, .. } => values,
            Values::Double(values) => values,
            Values::Varchar(values) => values,
            Values::Date(values) => values,
            Values::Timestamp(values) => values,
        };
        builder.finish()
    }
}

impl Value<'_> {
    fn boolean(self) -> Result<bool, Flaw> {
        match self {
            Self::Boolean(value) => Ok(value),
            Self::Text(text) | Self::Literal(text) => text::boolean(text),
            _ => Err(Flaw::Expected("true or false")),
        }
    }

    #[inline]
    fn number(self) -> Result<Number, Flaw> {
        match self {
            Self::Number(number) => Ok(number),
            Self::Text(text) | Self::Literal(text) => text::number(text),
            // Data frames turn integers with NULLs into doubles. From 2^53 up those have lost digits.
            Self::Double(value) if value.abs() >= (1u64 << 53) as f64 => Err(Flaw::OutOfRange),
            Self::Double(value) => text::number(&value.to_string()),
            _ => Err(Flaw::Expected("a number")),
        }
    }

    #[inline]
    fn integer<T: TryFrom<i128>>(self) -> Result<T, Flaw> {
        T::try_from(self.number()?.at_scale(0)?).map_err(|_| Flaw::OutOfRange)
    }

    fn decimal(self, limit: u128, scale: i32) -> Result<i128, Flaw> {
        let unscaled = self.number()?.at_scale(scale)?;
        if unscaled.unsigned_abs() < limit { Ok(unscaled) } else { Err(Flaw::OutOfRange) }
    }

    fn double(self) -> Result<f64, Flaw> {
        match self {
            Self::Double(value) => Ok(value),
            Self::Text(text) | Self::Literal(text) => text::double(text),
            // Dividing by a power of ten would round twice.
            Self::Number(Number { unscaled, scale }) => text::double(&format!("{unscaled}e{}", -scale)),
            _ => Err(Flaw::Expected("a number")),
        }
    }

    fn date(self) -> Result<i32, Flaw> {
        let days = match self {
            Self::Text(text) => text::date(text)?,
            Self::Time(micros) if micros % i128::from(MICROS_A_DAY) == 0 => {
                self.timestamp(None)? / MICROS_A_DAY
            }
            _ => return Err(Flaw::Expected("a date")),
        };
        if DAYS.contains(&days) { Ok(days as i32) } else { Err(Flaw::OutOfRange) }
    }

    fn timestamp(self, unit: Option<Epoch>) -> Result<i64, Flaw> {
        let narrow = |micros| i64::try_from(micros).map_err(|_| Flaw::OutOfRange);
        let as_number = |otherwise| narrow(Epoch::read(unit, self.number().map_err(|_| otherwise)?)?);
        let micros = match self {
            Self::Text(text) if !text.bytes().all(|byte| byte.is_ascii_digit()) => {
                text::timestamp(text).or_else(as_number)?
            }
            Self::Time(micros) => narrow(micros)?,
            _ => as_number(Flaw::Expected("a timestamp"))?,
        };
        if DAYS.contains(&micros.div_euclid(MICROS_A_DAY)) { Ok(micros) } else { Err(Flaw::OutOfRange) }
    }
}
