//! One column of a compressed batch of Arrow, read a part at a time. The library would hold all of it beside its copy.

use std::collections::HashMap;
use std::io::{self, BufReader, Read};

use arrow::array::{ArrayData, ArrayRef, layout, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{DataType, Schema};
use arrow::ipc::{self, CompressionType};

use super::ipc::{PART_ROWS, split, unreadable};
use super::{BodyError, Compression, MAX_DECODED_BYTES};

/// A part of strings ends once it has so many bytes.
const PART_BYTES: usize = 1 << 20;

/// The bytes of one buffer, up to the size that it claims.
struct Source<'a>(io::Take<BufReader<Box<dyn Read + 'a>>>);

impl<'a> Source<'a> {
    fn of(stored: &'a [u8], codec: CompressionType) -> Result<Self, BodyError> {
        let (size, frame) =
            stored.split_first_chunk().map_or((0, stored), |it| (i64::from_le_bytes(*it.0), it.1));
        let reader: Box<dyn Read> = match (size, codec) {
            (-1 | 0, _) => Box::new(frame),
            (1.., CompressionType::LZ4_FRAME) => Box::new(lz4_flex::frame::FrameDecoder::new(frame)),
            (1.., CompressionType::ZSTD) => {
                Compression::Zstd.reader(frame, MAX_DECODED_BYTES.ilog2()).map_err(unreadable)?
            }
            _ => return Err(unreadable("a buffer's size or its compression is unknown")),
        };
        Ok(Self(BufReader::new(reader).take(size.try_into().unwrap_or(frame.len() as u64))))
    }

    fn take(&mut self, length: usize) -> Result<Buffer, BodyError> {
        if length as u64 > self.0.limit() {
            return Err(unreadable("a buffer is too short for its rows"));
        }
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).map(|()| Buffer::from_vec(bytes)).map_err(unreadable)
    }

    fn offset(&mut self, width: usize) -> Result<u64, BodyError> {
        let mut bytes = [0; 8];
        self.0.read_exact(&mut bytes[..width]).map(|()| u64::from_le_bytes(bytes)).map_err(unreadable)
    }

    fn skip(&mut self, length: u64) -> Result<(), BodyError> {
        io::copy(&mut self.0.by_ref().take(length), &mut io::sink()).map(drop).map_err(unreadable)
    }

    /// A checksum comes last.
    fn finish(mut self) -> Result<(), BodyError> {
        self.skip(u64::MAX)?;
        match (self.0.limit(), self.0.get_mut().read(&mut [0]).map_err(unreadable)?) {
            (0, 0) => Ok(()),
            _ => Err(unreadable("a buffer is not of the size that it claims")),
        }
    }
}

pub struct Inflating<'a> {
    ty: &'a DataType,
    rows: usize,
    nulls: Option<NullBuffer>,
    /// Values, keys or offsets, each of so many bytes.
    fixed: (Source<'a>, usize),
    strings: Option<Source<'a>>,
    dictionary: Option<&'a ArrayRef>,
}

impl<'a> Inflating<'a> {
    /// `None` for a column that can only be read whole, such as one of views. The `batch` must have been inspected.
    pub fn of(
        (batch, body): (ipc::RecordBatch<'a>, &'a [u8]),
        (schema, place): (&'a Schema, usize),
        dictionaries: &'a HashMap<i64, ArrayRef>,
    ) -> Result<Option<Self>, BodyError> {
        let field = schema.field(place);
        #[expect(deprecated, reason = "the library's own reader finds a dictionary by it")]
        let dictionary = field.dict_id().and_then(|id| dictionaries.get(&id));
        let dictionary = dictionary.filter(|_| matches!(field.data_type(), DataType::Dictionary(..)));
        let (width, has_strings) = match field.data_type() {
            DataType::Utf8 | DataType::Binary => (Some(4), true),
            DataType::LargeUtf8 | DataType::LargeBinary => (Some(8), true),
            DataType::Dictionary(keys, _) => (dictionary.and(keys.primitive_width()), false),
            other => (other.primitive_width(), false),
        };
        let (Some(width), Some(compression), 1..) = (width, batch.compression(), batch.length()) else {
            return Ok(None);
        };
        let mut counts = batch.variadicBufferCounts().into_iter().flatten();
        let before = schema.fields()[..place].iter().map(|it| layout(it.data_type())).map(|it| {
            let further = if it.variadic { counts.next().unwrap_or(0) as usize } else { 0 };
            usize::from(it.can_contain_null_mask) + it.buffers.len() + further
        });
        let mut buffers = batch.buffers().into_iter().flatten().skip(before.sum());
        let mut next = || {
            let (buffer, mut rest) =
                (buffers.next().ok_or_else(|| unreadable("a batch lacks a buffer"))?, body);
            split(&mut rest, buffer.offset())?;
            Source::of(split(&mut rest, buffer.length())?, compression.codec())
        };
        let (mut validity, fixed, strings) = (next()?, (next()?, width), has_strings.then(next).transpose()?);
        let node = batch
            .nodes()
            .into_iter()
            .flatten()
            .nth(place)
            .ok_or_else(|| unreadable("a batch lacks a column"))?;
        let (rows, mut nulls) = (batch.length() as usize, None);
        if node.null_count() > 0 {
            nulls = Some(NullBuffer::new(BooleanBuffer::new(validity.take(rows.div_ceil(8))?, 0, rows)));
        }
        validity.finish()?;
        Ok(Some(Self { ty: field.data_type(), rows, nulls, fixed, strings, dictionary }))
    }

    pub fn for_each_part(
        self,
        mut sink: impl FnMut(ArrayRef) -> Result<(), BodyError>,
    ) -> Result<(), BodyError> {
        let Self { ty, rows, nulls, fixed: (mut fixed, width), mut strings, dictionary } = self;
        let (mut done, mut start) = (0, 0);
        if let Some(strings) = &mut strings {
            start = fixed.offset(width)?;
            strings.skip(start)?;
        }
        while done < rows {
            let mut count = PART_ROWS.min(rows - done);
            let buffers = match &mut strings {
                None => vec![fixed.take(count * width)?],
                Some(strings) => {
                    let (mut offsets, mut length) = (vec![0; width], 0);
                    while offsets.len() <= count * width && length < PART_BYTES as u64 {
                        let end = fixed.offset(width)?;
                        length = end.checked_sub(start).ok_or_else(|| unreadable("its offsets fall"))?;
                        offsets.extend_from_slice(&length.to_le_bytes()[..width]);
                    }
                    (count, start) = (offsets.len() / width - 1, start.saturating_add(length));
                    vec![Buffer::from_vec(offsets), strings.take(length as usize)?]
                }
            };
            let part = ArrayData::builder(ty.clone())
                .len(count)
                .nulls(nulls.as_ref().map(|nulls| nulls.slice(done, count)))
                .buffers(buffers)
                .child_data(dictionary.map(|values| values.to_data()).into_iter().collect());
            sink(make_array(part.align_buffers(true).build().map_err(unreadable)?))?;
            done += count;
        }
        strings.into_iter().chain([fixed]).try_for_each(Source::finish)
    }
}
