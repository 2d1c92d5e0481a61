//! The types that an expression can have: those of columns, and a few that only arise on the way.

use std::fmt;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use layout::Type;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The most digits that always fit a word.
const WORD_DIGITS: u8 = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ValueType {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Decimal {
        precision: u8,
        scale: u8,
    },
    Double,
    Varchar,
    Date,
    Timestamp,
    Time,
    Interval,
    /// These two are [held as strings](super::address). Outside they are Arrow's two kinds of bytes, to be told apart.
    Inet,
    Cidr,
    /// A [`Numeric`](crate::Numeric). It is held as a string too, and outside as a third kind of bytes.
    Numeric,
}

impl ValueType {
    /// The type of a sum of integers.
    pub const HUGEINT: Self = Self::Decimal { precision: 38, scale: 0 };

    /// With all the digits that a decimal can have and not be taken for [`Self::HUGEINT`].
    pub fn widest_decimal(scale: u8) -> Self {
        Self::Decimal { precision: if scale == 0 { 37 } else { 38 }, scale }
    }

    /// `TIMESTAMP WITH TIME ZONE`. Its values are those of a `TIMESTAMP` in UTC, so only the planner knows this type. It
    /// decides which way `AT TIME ZONE` converts, and where a session's time zone counts.
    pub fn timestamptz() -> DataType {
        DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into()))
    }

    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::SmallInt => DataType::Int16,
            Self::Int => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Decimal { precision, scale } => DataType::Decimal128(precision, scale as i8),
            Self::Double => DataType::Float64,
            Self::Varchar => DataType::Utf8,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Inet => DataType::Binary,
            Self::Cidr => DataType::LargeBinary,
            Self::Numeric => DataType::BinaryView,
        }
    }

    /// The nearest of our types. An untyped NULL is a boolean, which casts to anything.
    pub fn from_arrow(ty: &DataType) -> Result<Self> {
        use DataType as D;
        Ok(match ty {
            D::Null | D::Boolean => Self::Boolean,
            D::Int8 | D::UInt8 | D::Int16 => Self::SmallInt,
            D::UInt16 | D::Int32 => Self::Int,
            D::UInt32 | D::Int64 => Self::BigInt,
            D::UInt64 => Self::Decimal { precision: 20, scale: 0 },
            &(D::Decimal32(precision, scale @ 0..)
            | D::Decimal64(precision, scale @ 0..)
            | D::Decimal128(precision, scale @ 0..)) => Self::Decimal { precision, scale: scale as u8 },
            D::Float16 | D::Float32 | D::Float64 => Self::Double,
            D::Utf8 | D::LargeUtf8 | D::Utf8View => Self::Varchar,
            D::Date32 | D::Date64 => Self::Date,
            D::Timestamp(_, None) => Self::Timestamp,
            D::Timestamp(_, Some(zone)) if matches!(&**zone, "UTC" | "+00:00") => Self::Timestamp,
            D::Time32(_) | D::Time64(_) => Self::Time,
            D::Interval(_) | D::Duration(_) => Self::Interval,
            D::Binary => Self::Inet,
            D::LargeBinary => Self::Cidr,
            D::BinaryView => Self::Numeric,
            other => return Err(Error::Unsupported(format!("the type {other}"))),
        })
    }

    /// How values are held during evaluation. All integers are 64 bits wide there, as they are
    /// stored, so that widening one is free.
    pub fn physical(self) -> DataType {
        match self {
            _ if self.is_integer() => DataType::Int64,
            _ if self.is_text() => DataType::Utf8,
            _ => self.arrow(),
        }
    }

    pub fn is_address(self) -> bool {
        matches!(self, Self::Inet | Self::Cidr)
    }

    /// Whether its values are held as strings.
    pub fn is_text(self) -> bool {
        matches!(self, Self::Varchar | Self::Numeric) || self.is_address()
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::SmallInt | Self::Int | Self::BigInt)
    }

    /// The digits after the point, for integers and decimals.
    pub fn scale(self) -> Option<u8> {
        match self {
            Self::Decimal { scale, .. } => Some(scale),
            _ => self.is_integer().then_some(0),
        }
    }

    /// Whether it is an integer, a decimal or a numeric.
    pub fn is_exact(self) -> bool {
        self == Self::Numeric || self.scale().is_some()
    }

    /// Whether every value is one word, and words order as the values do.
    pub fn is_integer_like(self) -> bool {
        self.fits_word() && self != Self::Double
    }

    pub fn fits_word(self) -> bool {
        match self {
            Self::Decimal { precision, .. } => precision <= WORD_DIGITS,
            Self::Varchar | Self::Interval | Self::Inet | Self::Cidr | Self::Numeric => false,
            _ => true,
        }
    }

    /// For a decimal that fits no word: the widest of its scale that does.
    pub fn narrowed(self) -> Option<Self> {
        let scale = self.scale().filter(|&scale| scale < WORD_DIGITS && !self.fits_word())?;
        Some(Self::Decimal { precision: WORD_DIGITS, scale })
    }

    /// The least and greatest unscaled value, for integers and decimals.
    pub fn limits(self) -> Option<(i128, i128)> {
        Some(match self {
            Self::SmallInt => (i16::MIN.into(), i16::MAX.into()),
            Self::Int => (i32::MIN.into(), i32::MAX.into()),
            Self::BigInt => (i64::MIN.into(), i64::MAX.into()),
            Self::Decimal { precision, .. } => {
                let most = 10i128.checked_pow(precision.into())? - 1;
                (-most, most)
            }
            _ => return None,
        })
    }

    /// The type in which values of two types meet. A string is read as a value of the other.
    pub fn meet(self, other: Self) -> Option<Self> {
        let whole_digits = |ty: Self| Some((ty.limits()?.1.ilog10() as u8 + 1).saturating_sub(ty.scale()?));
        Some(match (self, other) {
            (narrow, wide) | (wide, narrow)
                if narrow.widens_to(wide) && wide.is_integer() == narrow.is_integer() =>
            {
                wide
            }
            (Self::Varchar, ty) | (ty, Self::Varchar) => ty,
            (Self::Inet, Self::Cidr) | (Self::Cidr, Self::Inet) => Self::Inet,
            (Self::Date, Self::Timestamp) | (Self::Timestamp, Self::Date) => Self::Timestamp,
            (Self::Double, exact) | (exact, Self::Double) => exact.is_exact().then_some(Self::Double)?,
            (Self::Numeric, exact) | (exact, Self::Numeric) => exact.is_exact().then_some(Self::Numeric)?,
            _ => {
                let scale = self.scale()?.max(other.scale()?);
                Self::Decimal {
                    precision: (whole_digits(self)?.max(whole_digits(other)?) + scale).min(38),
                    scale,
                }
            }
        })
    }

    /// Whether every value of this type is exactly a value of `other`.
    pub fn widens_to(self, other: Self) -> bool {
        let widens = || {
            let factor = 10i128.checked_pow(other.scale()?.checked_sub(self.scale()?)?.into())?;
            let ((lo, hi), (least, most)) = (self.limits()?, other.limits()?);
            Some(lo.checked_mul(factor)? >= least && hi.checked_mul(factor)? <= most)
        };
        self == other || widens() == Some(true)
    }
}

impl From<Type> for ValueType {
    fn from(ty: Type) -> Self {
        match ty {
            Type::Boolean => Self::Boolean,
            Type::SmallInt => Self::SmallInt,
            Type::Int => Self::Int,
            Type::BigInt => Self::BigInt,
            Type::Decimal { precision, scale } => Self::Decimal { precision, scale },
            Type::Double => Self::Double,
            Type::Varchar => Self::Varchar,
            Type::Date => Self::Date,
            Type::Timestamp | Type::TimestampTz => Self::Timestamp,
        }
    }
}

impl fmt::Display for ValueType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal { precision, scale } => write!(f, "DECIMAL({precision}, {scale})"),
            other => f.write_str(&format!("{other:?}").to_uppercase()),
        }
    }
}
