//! Arrays of [`Numeric`]s, which have two forms.
//!
//! Outside an expression they are [held](super::held) as strings. From one operation to the next they go in a *working*
//! form that takes no time to read: 128 bits of digits beside the scale. A batch with a longer number stays held.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Decimal256Array, NullBufferBuilder, StringArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Int64Type, i256};

use super::Numeric;
use super::rules::Scaled;
use crate::limits::{check_result, checkpoint};
use crate::{Error, Result, ValueType, logical};

/// Long numbers are slow, so a batch of them can be stopped after so many.
const ROWS_PER_CHECK: usize = 1024;

/// Reads an array of integers, of decimals, or of numerics in any form.
pub struct Numerics<'a> {
    values: Values<'a>,
    nulls: Option<&'a NullBuffer>,
}

enum Values<'a> {
    Integers(&'a [i64]),
    Decimals(&'a [i128], u32),
    Working(&'a [i256]),
    Held(&'a StringArray),
    Logical(&'a BinaryViewArray),
}

impl<'a> Numerics<'a> {
    pub fn new(array: &'a ArrayRef) -> Result<Self> {
        let values = match *array.data_type() {
            DataType::Int64 => Values::Integers(array.as_primitive::<Int64Type>().values()),
            DataType::Decimal128(_, scale @ 0..) => {
                Values::Decimals(array.as_primitive::<Decimal128Type>().values(), scale as u32)
            }
            DataType::Decimal256(..) => Values::Working(array.as_primitive::<Decimal256Type>().values()),
            DataType::Utf8 => Values::Held(array.as_string()),
            DataType::BinaryView => Values::Logical(array.as_binary_view()),
            _ => return Err(Error::Mismatch),
        };
        Ok(Self { values, nulls: array.nulls() })
    }

    /// `None` if the digits do not fit. That of a NULL is arbitrary.
    #[inline(always)]
    pub(super) fn short(&self, row: usize) -> Option<Scaled<i128>> {
        let (digits, scale) = match self.values {
            Values::Integers(values) => (values[row].into(), 0),
            Values::Decimals(values, scale) => (values[row], scale),
            Values::Working(values) => (values[row].to_parts().1, values[row].to_parts().0 as u32),
            _ => super::held::read(self.held(row)).map(|it| (it.digits, it.scale))?,
        };
        Some(Scaled { digits, scale })
    }

    fn held(&self, row: usize) -> &[u8] {
        match self.values {
            Values::Held(values) => values.value(row).as_bytes(),
            Values::Logical(values) => values.value(row),
            _ => unreachable!("all other forms are short"),
        }
    }

    /// The digits and the scale, unless the value is NULL or is longer. It is quicker than [`Self::get`].
    #[inline(always)]
    pub fn parts(&self, row: usize) -> Option<(i128, u32)> {
        self.short(row)
            .filter(|_| self.nulls.is_none_or(|nulls| nulls.is_valid(row)))
            .map(|it| (it.digits, it.scale))
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> Result<Option<Numeric>> {
        match self.parts(row) {
            Some((digits, scale)) => Ok(Some(Numeric::new(digits, scale))),
            None if self.nulls.is_some_and(|nulls| nulls.is_null(row)) => Ok(None),
            None => Numeric::from_held(self.held(row)).map(Some),
        }
    }
}

impl Numeric {
    /// An array as it is seen outside an expression.
    pub fn array(rows: usize, of_row: impl FnMut(usize) -> Result<Option<Self>>) -> Result<ArrayRef> {
        logical(&held(rows, of_row)?, ValueType::Numeric)
    }
}

/// In the working form, if all fit that.
pub(crate) fn collect(
    rows: usize,
    mut of_row: impl FnMut(usize) -> Result<Option<Numeric>>,
) -> Result<ArrayRef> {
    let (mut values, mut nulls, mut long) =
        (Vec::with_capacity(rows), NullBufferBuilder::new(rows), Vec::new());
    for row in 0..rows {
        let number = of_row(row)?;
        nulls.append(number.is_some());
        let number = number.unwrap_or(Numeric::new(0, 0));
        values.push(i256::from_parts(number.scale().into(), number.small().unwrap_or(0)));
        if number.small().is_none() {
            long.push((row, number));
            if long.len().is_multiple_of(ROWS_PER_CHECK) {
                checkpoint(ROWS_PER_CHECK * super::MAX_BITS as usize / 8)?;
            }
        }
    }
    with_long(Arc::new(Decimal256Array::new(values.into(), nulls.finish())), long)
}

fn with_long(working: ArrayRef, long: Vec<(usize, Numeric)>) -> Result<ArrayRef> {
    if long.is_empty() {
        return Ok(working);
    }
    let (short, mut long) = (Numerics::new(&working)?, long.into_iter().peekable());
    held(working.len(), |row| match long.next_if(|(place, _)| *place == row) {
        Some((_, number)) => Ok(Some(number)),
        None => short.get(row),
    })
}

fn held(rows: usize, mut of_row: impl FnMut(usize) -> Result<Option<Numeric>>) -> Result<ArrayRef> {
    let (mut bytes, mut ends, mut nulls) = (Vec::new(), vec![0], NullBufferBuilder::new(rows));
    for row in 0..rows {
        let number = of_row(row)?;
        nulls.append(number.is_some());
        number.inspect(|number| number.hold(&mut bytes));
        ends.push(bytes.len() as i32);
        if ends.len().is_multiple_of(ROWS_PER_CHECK) {
            // What a number takes beyond the working form counts as a string does.
            check_result(bytes.len().saturating_sub(row * size_of::<i256>())).and_then(|()| checkpoint(0))?;
        }
    }
    Ok(Arc::new(StringArray::try_new(OffsetBuffer::new(ends.into()), bytes.into(), nulls.finish())?))
}

/// Any array, but not in the working form.
pub(crate) fn settled(array: &ArrayRef) -> Result<ArrayRef> {
    if !matches!(array.data_type(), DataType::Decimal256(..)) {
        return Ok(array.clone());
    }
    let numbers = Numerics::new(array)?;
    held(array.len(), |row| numbers.get(row))
}
