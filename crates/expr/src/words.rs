//! A vector of values as words: the form in which rows are grouped and measured.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Time64MicrosecondType, TimestampMicrosecondType,
};

use crate::{Error, Result, ValueType};

/// A NULL's word is arbitrary.
#[derive(Clone, Debug, Default)]
pub struct Words<'a> {
    pub values: Cow<'a, [i64]>,
    pub nulls: Option<NullBuffer>,
}

impl<'a> Words<'a> {
    pub fn dense(values: impl Into<Cow<'a, [i64]>>) -> Self {
        Self { values: values.into(), nulls: None }
    }

    pub fn of_options(values: &[Option<i64>]) -> Self {
        let nulls = values.contains(&None).then(|| values.iter().map(Option::is_some).collect());
        Self { values: values.iter().map(|value| value.unwrap_or(0)).collect(), nulls }
    }

    /// Turns doubles' bits into words that compare as SQL compares the doubles.
    pub fn ordered(self, ty: ValueType) -> Self {
        if ty != ValueType::Double {
            return self;
        }
        let order = |&word: &i64| flip(canonical(double(word)).to_bits() as i64);
        Self { values: self.values.iter().map(order).collect(), ..self }
    }

    pub fn take(&self, rows: &[u32]) -> Words<'static> {
        let valid = |nulls: &NullBuffer| {
            BooleanBuffer::collect_bool(rows.len(), |i| nulls.is_valid(rows[i] as usize))
        };
        let values: &[i64] = &self.values;
        Words {
            values: rows.iter().map(|&row| values[row as usize]).collect(),
            nulls: self
                .nulls
                .as_ref()
                .map(|nulls| valid(nulls).into())
                .filter(|nulls: &NullBuffer| nulls.null_count() > 0),
        }
    }

    #[inline]
    pub fn get(&self, row: usize) -> Option<i64> {
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)).then(|| self.values[row])
    }

    /// From an array in the physical form of a type that fits a word.
    pub fn of_array(array: &ArrayRef) -> Result<Self> {
        let values = match array.data_type() {
            DataType::Boolean => array.as_boolean().values().iter().map(i64::from).collect(),
            DataType::Date32 => {
                array.as_primitive::<Date32Type>().values().iter().map(|&day| day.into()).collect()
            }
            DataType::Decimal128(..) => {
                array.as_primitive::<Decimal128Type>().values().iter().map(|&value| value as i64).collect()
            }
            other if other.primitive_width() == Some(8) => array.to_data().buffer(0)[..array.len()].to_vec(),
            _ => return Err(Error::Mismatch),
        };
        Ok(Self {
            values: Cow::Owned(values),
            nulls: array.nulls().filter(|nulls| nulls.null_count() > 0).cloned(),
        })
    }

    /// To the physical form of `ty`.
    pub fn into_array(self, ty: ValueType) -> Result<ArrayRef> {
        let words = Int64Array::new(self.values.into_owned().into(), self.nulls);
        Ok(match ty {
            ValueType::SmallInt | ValueType::Int | ValueType::BigInt => Arc::new(words),
            ValueType::Boolean => Arc::new(BooleanArray::from_unary(&words, |word| word != 0)),
            ValueType::Decimal { .. } => {
                Arc::new(words.unary::<_, Decimal128Type>(i128::from).with_data_type(ty.arrow()))
            }
            ValueType::Double => Arc::new(words.unary::<_, Float64Type>(double)),
            ValueType::Date => Arc::new(words.unary::<_, Date32Type>(|word| word as i32)),
            ValueType::Timestamp => Arc::new(words.reinterpret_cast::<TimestampMicrosecondType>()),
            ValueType::Time => Arc::new(words.reinterpret_cast::<Time64MicrosecondType>()),
            ValueType::Varchar
            | ValueType::Interval
            | ValueType::Inet
            | ValueType::Cidr
            | ValueType::Numeric => {
                return Err(Error::Mismatch);
            }
        })
    }
}

#[inline]
pub fn double(word: i64) -> f64 {
    f64::from_bits(word as u64)
}

/// Between a double's bits and a word in the same order, either way.
#[inline]
pub fn flip(word: i64) -> i64 {
    word ^ ((word >> 63) & i64::MAX)
}

/// Bytes that compare as the numbers do.
#[inline]
pub fn sortable(wide: i128) -> [u8; 16] {
    (wide ^ i128::MIN).to_be_bytes()
}

/// SQL knows one zero, and one NaN that is greater than everything else.
#[inline]
pub fn canonical(value: f64) -> f64 {
    if value.is_nan() { f64::from_bits(0x7ff8 << 48) } else { value + 0.0 }
}

/// The least and the greatest.
pub fn span(words: &[i64]) -> Option<(i64, i64)> {
    let (lo, hi) = words.iter().fold((i64::MAX, i64::MIN), |(lo, hi), &word| (lo.min(word), hi.max(word)));
    (lo <= hi).then_some((lo, hi))
}

/// The dictionary's entry for each code. Arrow's own `take` looks up booleans bit by bit.
pub(crate) fn gather(dictionary: &ArrayRef, codes: &UInt32Array) -> Result<ArrayRef> {
    let Some(truths) = dictionary.as_boolean_opt() else {
        return Ok(arrow::compute::take(dictionary, codes, None)?);
    };
    let look_up = |bits: &BooleanBuffer| {
        let (table, codes): (Vec<bool>, &[u32]) = (bits.iter().collect(), codes.values());
        BooleanBuffer::collect_bool(codes.len(), |row| table[codes[row] as usize])
    };
    let nulls =
        truths.nulls().filter(|nulls| nulls.null_count() > 0).map(|nulls| look_up(nulls.inner()).into());
    Ok(Arc::new(BooleanArray::new(look_up(truths.values()), nulls)))
}
