//! A sheet's keys, each with a number that never changes.
//!
//! Numbers decide a cell's line and slice. Because every build of a chain uses the same numbers,
//! members can add builds together without knowing a single key.

use std::cell::RefCell;

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, SortField};
use expr::ValueType;
use hashbrown::HashMap;
use zstd::bulk::Decompressor;

use crate::{Error, Result};

/// Beyond this, decoding the keys takes longer than scanning the rows would.
pub const MAX_NAMES: usize = 100_000;
const MAX_BYTES: usize = 16 << 20;

/// Keys in Arrow's row format, each after its length.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Names {
    bytes: Vec<u8>,
}

impl Names {
    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (length, tail) = rest.split_first_chunk()?;
            let name;
            (name, rest) = tail.split_at_checked(u16::from_le_bytes(*length).into())?;
            Some(name)
        })
    }

    pub fn count(&self) -> usize {
        self.iter().count()
    }

    /// Numbers the `rows` of `keys`, and returns the keys that are new as well.
    pub(crate) fn number(&self, keys: &[ArrayRef], rows: usize) -> Result<(Vec<u32>, Names)> {
        let fields = keys.iter().map(|key| SortField::new(key.data_type().clone())).collect();
        let converted =
            (!keys.is_empty()).then(|| RowConverter::new(fields)?.convert_columns(keys)).transpose()?;
        let mut known: HashMap<&[u8], u32> = self.iter().zip(0..).collect();
        let mut new = Names::default();
        let mut numbers = Vec::with_capacity(rows);
        for row in 0..rows {
            let name = converted.as_ref().map_or(&[][..], |rows| rows.row(row).data());
            let next = known.len() as u32;
            let number = *known.entry(name).or_insert(next);
            if number == next {
                new.bytes.extend(u16::try_from(name.len()).map_err(|_| Error::TooWide)?.to_le_bytes());
                new.bytes.extend(name);
            }
            numbers.push(number);
        }
        if known.len() > MAX_NAMES || self.bytes.len() + new.bytes.len() > MAX_BYTES {
            return Err(Error::TooWide);
        }
        Ok((numbers, new))
    }

    /// The keys by number, a column each.
    pub(crate) fn arrays(&self, types: &[ValueType]) -> Result<Vec<ArrayRef>> {
        if types.is_empty() {
            return Ok(Vec::new());
        }
        let converter = RowConverter::new(types.iter().map(|ty| SortField::new(ty.arrow())).collect())?;
        let parser = converter.parser();
        Ok(converter.convert_rows(self.iter().map(|name| parser.parse(name)))?)
    }

    /// Empty if there are no names.
    pub(crate) fn compress(&self) -> Vec<u8> {
        if self.bytes.is_empty() {
            Vec::new()
        } else {
            zstd::bulk::compress(&self.bytes, 1).expect("compressing to memory cannot fail")
        }
    }

    /// Adds the names that [`Names::compress`] gave `chunk` for.
    pub(crate) fn extend(&mut self, chunk: &[u8]) -> Result<()> {
        let room = MAX_BYTES.saturating_sub(self.bytes.len());
        let size =
            zstd::zstd_safe::get_frame_content_size(chunk).ok().flatten().filter(|&size| size <= room as u64);
        let size = size.ok_or(Error::Unlike)? as usize;
        thread_local! {
            /// Making one asks the processor what it can do, which costs a virtual machine more than most chunks do.
            static INFLATER: RefCell<Decompressor<'static>> = RefCell::default();
        }
        let bytes = INFLATER.with_borrow_mut(|inflater| inflater.decompress(chunk, size));
        self.bytes.extend(bytes.map_err(|_| Error::Unlike)?);
        Ok(())
    }
}
