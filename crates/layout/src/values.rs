//! Some rows of one column, decoded.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int16Array, Int32Array, Int64Array,
    TimestampMicrosecondArray,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use crate::{ColumnId, Error, Table, Texts, Type};

#[derive(Clone, Debug, PartialEq)]
pub enum Values {
    /// Microseconds, days, an unscaled decimal, 0 or 1, a double's bits or an integer. NULL is 0.
    Words {
        values: Vec<i64>,
        nulls: Option<NullBuffer>,
    },
    Texts(Texts),
}

impl Values {
    pub fn len(&self) -> usize {
        self.words().len()
    }

    pub fn is_empty(&self) -> bool {
        self.words().is_empty()
    }

    /// The words, or the strings' tags.
    pub fn words(&self) -> &[i64] {
        match self {
            Values::Words { values, .. } => values,
            Values::Texts(texts) => texts.tags(),
        }
    }

    /// `None` if no row is NULL.
    pub fn nulls(&self) -> Option<&NullBuffer> {
        match self {
            Values::Words { nulls, .. } => nulls.as_ref(),
            Values::Texts(texts) => texts.nulls(),
        }
    }

    pub fn to_arrow(&self, table: &Table, column: ColumnId) -> Result<ArrayRef, Error> {
        fn cast<T: arrow::datatypes::ArrowNativeType>(words: &[i64], to: fn(i64) -> T) -> ScalarBuffer<T> {
            words.iter().map(|&word| to(word)).collect()
        }
        let (words, nulls, ty) = (self.words(), self.nulls().cloned(), table.schema.column(column).ty);
        Ok(match (self, ty) {
            (Values::Texts(texts), Type::Varchar) => Arc::new(texts.to_arrow(table.labels.of(column))?),
            (Values::Texts(_), _) | (_, Type::Varchar) => return Err(Error::Malformed),
            (_, Type::Boolean) => Arc::new(BooleanArray::new(
                BooleanBuffer::collect_bool(words.len(), |row| words[row] != 0),
                nulls,
            )),
            (_, Type::SmallInt) => Arc::new(Int16Array::new(cast(words, |word| word as i16), nulls)),
            (_, Type::Int) => Arc::new(Int32Array::new(cast(words, |word| word as i32), nulls)),
            (_, Type::BigInt) => Arc::new(Int64Array::new(words.to_vec().into(), nulls)),
            (_, Type::Decimal { .. }) => {
                Arc::new(Decimal128Array::new(cast(words, i128::from), nulls).with_data_type(ty.arrow()))
            }
            (_, Type::Double) => {
                Arc::new(Float64Array::new(cast(words, |word| f64::from_bits(word as u64)), nulls))
            }
            (_, Type::Date) => Arc::new(Date32Array::new(cast(words, |word| word as i32), nulls)),
            (_, Type::Timestamp) => Arc::new(TimestampMicrosecondArray::new(words.to_vec().into(), nulls)),
        })
    }
}
