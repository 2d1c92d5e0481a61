//! Some rows of one column, decoded.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int16Array,
    Int32Array, Int64Array, TimestampMicrosecondArray,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use bytes::Bytes;
use pack::{Packed, Selection};
use serde::{Deserialize, Serialize, Serializer};

use crate::words::Words;
use crate::{ColumnId, Error, Table, Texts, Type};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Wire")]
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

    /// `None` for NULL.
    #[inline]
    pub fn word(&self, row: usize) -> Option<i64> {
        self.nulls().is_none_or(|nulls| nulls.is_valid(row)).then(|| self.words()[row])
    }

    /// A bit for each row: whether it is in `lo..=hi`, and not NULL.
    pub fn between(&self, lo: i64, hi: i64) -> Vec<u64> {
        let mut bits = pack::bits_where(self.words(), |word| (lo <= word) & (word <= hi));
        if let Some(nulls) = self.nulls() {
            bits.iter_mut()
                .zip(nulls.inner().bit_chunks().iter_padded())
                .for_each(|(bits, valid)| *bits &= valid);
        }
        bits
    }

    /// About the memory that it takes.
    pub fn byte_len(&self) -> usize {
        size_of_val(self.words()) + if let Values::Texts(texts) = self { texts.heap().len() } else { 0 }
    }

    /// Just these rows, in this order.
    pub fn take(&self, rows: &[usize]) -> Result<Values, Error> {
        let words = self.words();
        let values = rows.iter().map(|&row| words[row]).collect();
        let nulls =
            self.nulls().map(|nulls| rows.iter().map(|&row| nulls.is_valid(row)).collect::<NullBuffer>());
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let Values::Texts(texts) = self else { return Ok(Values::Words { values, nulls }) };
        let mut heap = Vec::new();
        if !texts.is_all_tags() {
            rows.iter().for_each(|&row| heap.extend_from_slice(texts.heap_of(row)));
        }
        Texts::new(values, nulls, heap).map(Values::Texts)
    }

    /// The rows as an append would code them. It refuses what the column may not hold.
    pub fn from_arrow(table: &Table, column: ColumnId, array: &dyn Array) -> Result<Values, Error> {
        let Some(words) = Words::of(table.schema.column(column), array)? else {
            return Texts::from_strings(array.as_string::<i32>(), table.labels.of(column)).map(Values::Texts);
        };
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        Ok(Values::Words { values: (0..array.len()).map(|row| words.stored(row)).collect(), nulls })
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
            (_, Type::Timestamp | Type::TimestampTz) => {
                Arc::new(TimestampMicrosecondArray::new(words.to_vec().into(), nulls))
            }
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Wire {
    words: Packed,
    valid: Option<Selection>,
    /// Present just for strings.
    heap: Option<Bytes>,
}

impl Serialize for Values {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bits = |nulls: &NullBuffer| nulls.inner().bit_chunks().iter_padded().collect();
        let valid = self.nulls().map(|nulls| Selection::from_words(bits(nulls), nulls.len()));
        let heap = match self {
            Values::Words { .. } => None,
            Values::Texts(texts) => Some(Bytes::copy_from_slice(texts.heap())),
        };
        Wire { words: Packed::encode(self.words()), valid, heap }.serialize(serializer)
    }
}

impl TryFrom<Wire> for Values {
    type Error = Error;

    fn try_from(Wire { words, valid, heap }: Wire) -> Result<Values, Error> {
        if valid.as_ref().is_some_and(|valid| valid.len() != words.len()) {
            return Err(Error::Malformed);
        }
        let nulls =
            valid.map(|valid| BooleanBuffer::new(valid.words().to_vec().into(), 0, valid.len()).into());
        match heap {
            None => Ok(Values::Words { values: words.to_vec(), nulls }),
            Some(heap) => Texts::new(words.to_vec(), nulls, heap.into()).map(Values::Texts),
        }
    }
}
