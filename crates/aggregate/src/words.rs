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
pub(crate) struct Words<'a> {
    pub values: Cow<'a, [i64]>,
    pub nulls: Option<NullBuffer>,
}

impl<'a> Words<'a> {
    pub fn dense(values: impl Into<Cow<'a, [i64]>>) -> Self {
        Self { values: values.into(), nulls: None }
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
            ValueType::Varchar | ValueType::Interval => return Err(Error::Mismatch),
        })
    }
}

pub(crate) fn double(word: i64) -> f64 {
    f64::from_bits(word as u64)
}

/// SQL knows one zero, and one NaN that is greater than everything else.
pub(crate) fn canonical(value: f64) -> f64 {
    if value.is_nan() { f64::from_bits(0x7ff8 << 48) } else { value + 0.0 }
}

/// The least and the greatest.
pub(crate) fn span(words: &[i64]) -> Option<(i64, i64)> {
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
