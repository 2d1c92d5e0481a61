//! A value behind what it is ordered by, as bytes that compare in that order. Their least or greatest is then an
//! extreme like that of any strings, and the value can be read back from it.
//!
//! Each of the two is a byte that says whether it is NULL, and its [key](KeyColumns). The length of the first comes last.

use arrow::array::ArrayRef;
use expr::{KeyColumns, ValueType, conform, distinguishable};

use crate::kernel::group::{Column, Heap};
use crate::kernel::words::wide;
use crate::{Error, Result};

pub(crate) struct Ordered {
    parts: [KeyColumns; 2],
    key: Vec<u8>,
    written: Vec<u8>,
}

impl Ordered {
    pub fn new(order: &ArrayRef, values: &ArrayRef) -> Result<Self> {
        distinguishable(values)?;
        let keys = |array: &ArrayRef| {
            KeyColumns::new(&[conform(array, ValueType::from_arrow(array.data_type())?)?], false)
        };
        Ok(Self { parts: [keys(order)?, keys(values)?], key: Vec::new(), written: Vec::new() })
    }

    /// Each distinct value of a column behind itself, and each row's number among those. Many rows may share one long string.
    pub fn of_distinct(column: &Column, ty: ValueType) -> Result<(Heap, Vec<u32>)> {
        let (distinct, numbers) = column.distinct();
        let (values, mut written) = (distinct.to_arrow(ty)?, Heap::default());
        let mut ordered = Self::new(&values, &values)?;
        (0..distinct.words.len()).for_each(|row| _ = written.push(ordered.write(row)));
        Ok((written, numbers))
    }

    pub fn write(&mut self, row: usize) -> &[u8] {
        self.written.clear();
        let mut start = 0;
        for part in &self.parts {
            start = self.written.len() as u32;
            let is_null = part.write(row, &mut self.key).is_none();
            self.written.push(is_null.into());
            self.written.extend(&self.key);
        }
        self.written.extend(start.to_be_bytes());
        &self.written
    }

    /// The value in each, or NULL where there is none.
    pub fn read<'a>(written: impl Iterator<Item = Option<&'a [u8]>>, ty: ValueType) -> Result<ArrayRef> {
        let mut column = Column::default();
        for bytes in written {
            let key = bytes.map(|bytes| key_of_value(bytes).ok_or(Error::Mismatch)).transpose()?;
            let word = match (key, ty) {
                (None | Some([]), _) => None,
                (Some([text @ .., _]), _) if ty.is_text() => {
                    Some(column.heap.push(&text.iter().map(|byte| byte.wrapping_sub(1)).collect::<Vec<_>>()))
                }
                (Some(key), _) if !ty.fits_word() => Some(column.heap.push(key)),
                (Some(key), ValueType::Decimal { .. }) => Some(wide(0, Some(key))? as i64),
                (Some(key), _) => {
                    Some(i64::from_be_bytes(key.try_into().map_err(|_| Error::Mismatch)?) ^ i64::MIN)
                }
            };
            column.push(word);
        }
        column.to_arrow(ty)
    }
}

/// That of NULL is empty.
fn key_of_value(written: &[u8]) -> Option<&[u8]> {
    let (both, start) = written.split_last_chunk()?;
    both.get(u32::from_be_bytes(*start) as usize + 1..)
}
