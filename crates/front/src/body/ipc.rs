//! Arrow's streaming format.
//!
//! The library allocates whatever a stream's lengths ask for, and a failed allocation cannot be caught.
//! So [`survey`] first holds every length against the bytes that are really there.

use std::fmt::Display;
use std::io::{self, Read};

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::compute::{cast, take};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float64Type, Int64Type, SchemaRef, TimeUnit,
    UInt64Type,
};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::{self, CompressionType};
use bytes::Bytes;

use super::column::Value;
use super::rows::Rows;
use super::text::{MICROS_A_DAY, Number};
use super::{BodyError, Flaw, MAX_DECODED_BYTES, Place};

/// Each dictionary delta copies the dictionary so far, so their cost is quadratic.
const MAX_DELTA_BYTES: usize = 16 * MAX_DECODED_BYTES;

pub fn unreadable(reason: impl Display) -> BodyError {
    BodyError::Unreadable { format: "an Arrow stream", reason: reason.to_string() }
}

pub fn decode(body: &Bytes, schema: &SchemaRef) -> Result<RecordBatch, BodyError> {
    let mut rows = Rows::new(schema, survey(body)?);
    let (mut decoder, mut rest, mut done) = (StreamDecoder::new(), Buffer::from(body.clone()), 0);
    while !rest.is_empty() {
        let Some(batch) = decoder.decode(&mut rest).map_err(unreadable)? else { continue };
        let names = batch.schema_ref().fields().iter().map(|field| Ok(field.name()));
        let header = rows.header(names, Place::Schema)?;
        rows.admit(batch.num_rows())?;
        let mut sink = Sink { rows: &mut rows, column: 0, first_row: done + 1 };
        for (&column, array) in header.given.iter().zip(batch.columns()) {
            sink.column = column;
            sink.copy(array)?;
        }
        for &column in &header.absent {
            sink.column = column;
            sink.extend((0..batch.num_rows()).map(|_| None))?;
        }
        done += batch.num_rows();
    }
    decoder.finish().map_err(unreadable)?;
    Ok(rows.finish())
}

/// Checks the lengths of a whole stream, and counts its rows.
fn survey(mut rest: &[u8]) -> Result<usize, BodyError> {
    let (mut rows, mut inflated, mut dictionaries, mut deltas) = (0usize, 0, 0, 0);
    let mut has_schema = false;
    while !rest.is_empty() {
        rest = rest.strip_prefix(&[0xff; 4]).unwrap_or(rest);
        let length = i32::from_le_bytes(split(&mut rest, 4)?.try_into().expect("four bytes"));
        if length == 0 {
            break;
        }
        let message = ipc::root_as_message(split(&mut rest, length.into())?)
            .map_err(|_| unreadable("a message is malformed"))?;
        let body = split(&mut rest, message.bodyLength())?;
        if let Some(schema) = message.header_as_schema() {
            has_schema = true;
            let mut fields = schema.fields().into_iter().flatten();
            if fields.any(|field| field.children().is_some_and(|children| !children.is_empty())) {
                return Err(unreadable("a table has no nested columns"));
            }
        } else if let Some(batch) = message.header_as_record_batch() {
            rows = rows.saturating_add(inspect(batch, body, &mut inflated)?);
        } else if let Some(dictionary) = message.header_as_dictionary_batch() {
            let before = inflated;
            let batch = dictionary.data().ok_or_else(|| unreadable("a dictionary has no values"))?;
            inspect(batch, body, &mut inflated)?;
            dictionaries += inflated - before;
            deltas += if dictionary.isDelta() { dictionaries } else { 0 };
        }
        if deltas > MAX_DELTA_BYTES {
            return Err(BodyError::TooLarge);
        }
    }
    if has_schema { Ok(rows) } else { Err(unreadable("it has no schema")) }
}

/// Adds the size of a batch's buffers, once decompressed, to `inflated`. Returns its rows.
fn inspect(batch: ipc::RecordBatch<'_>, body: &[u8], inflated: &mut usize) -> Result<usize, BodyError> {
    let buffers = batch.buffers().ok_or_else(|| unreadable("a batch has no buffers"))?;
    let rows = usize::try_from(batch.length()).map_err(unreadable)?;
    let mut counts = batch.variadicBufferCounts().into_iter().flatten();
    if batch.nodes().into_iter().flatten().any(|node| node.length() != batch.length())
        || counts.any(|count| !(0..=buffers.len() as i64).contains(&count))
    {
        return Err(unreadable("a batch's counts disagree"));
    }
    for buffer in buffers {
        let mut rest = body;
        split(&mut rest, buffer.offset())?;
        let stored = split(&mut rest, buffer.length())?;
        let compressed = batch.compression().zip(stored.split_first_chunk());
        let claim = compressed.and_then(|(_, (size, _))| usize::try_from(i64::from_le_bytes(*size)).ok());
        *inflated = inflated.saturating_add(claim.unwrap_or(stored.len()));
        if *inflated > MAX_DECODED_BYTES || rows > MAX_DECODED_BYTES {
            return Err(BodyError::TooLarge);
        }
        // The library holds zstd to the size claimed, but lets LZ4 run on.
        if let (Some((compression, (_, frame))), Some(claim @ 1..)) = (compressed, claim)
            && compression.codec() == CompressionType::LZ4_FRAME
        {
            let mut output = lz4_flex::frame::FrameDecoder::new(frame).take(claim as u64 + 1);
            if io::copy(&mut output, &mut io::sink()).map_err(unreadable)? != claim as u64 {
                return Err(unreadable("a buffer is not of the size that it claims"));
            }
        }
    }
    Ok(rows)
}

fn split<'a>(rest: &mut &'a [u8], length: i64) -> Result<&'a [u8], BodyError> {
    let head = usize::try_from(length).ok().and_then(|length| rest.split_off(..length));
    head.ok_or_else(|| unreadable("it is cut short"))
}

/// Where the values of one array go.
struct Sink<'a> {
    rows: &'a mut Rows,
    column: usize,
    first_row: usize,
}

impl Sink<'_> {
    fn copy(&mut self, array: &ArrayRef) -> Result<(), BodyError> {
        let number = |unscaled, scale: i8| Value::Number(Number { unscaled, scale: scale.into() });
        match *array.data_type() {
            DataType::Null => self.extend((0..array.len()).map(|_| None)),
            DataType::Boolean => self.extend(array.as_boolean().iter().map(|v| v.map(Value::Boolean))),
            DataType::UInt64 => self.primitive::<UInt64Type>(array, |v| number(v.into(), 0)),
            ref ty if ty.is_integer() => self.primitive::<Int64Type>(array, |v| number(v.into(), 0)),
            ref ty if ty.is_floating() => self.primitive::<Float64Type>(array, Value::Double),
            DataType::Decimal128(_, scale) => {
                let values = array.as_primitive::<Decimal128Type>().iter();
                self.extend(values.map(|v| v.map(|v| number(v, scale))))
            }
            DataType::Date32 => {
                self.primitive::<Date32Type>(array, |v| Value::Time(i128::from(v) * i128::from(MICROS_A_DAY)))
            }
            DataType::Date64 => self.time(array, TimeUnit::Millisecond),
            DataType::Timestamp(unit, _) => self.time(array, unit),
            DataType::Utf8 => self.extend(array.as_string::<i32>().iter().map(|v| v.map(Value::Text))),
            // Many views may share one long string, so they are measured before any is copied.
            DataType::Utf8View if array.as_string_view().total_buffer_bytes_used() > MAX_DECODED_BYTES => {
                Err(BodyError::TooLarge)
            }
            DataType::Utf8View => self.extend(array.as_string_view().iter().map(|v| v.map(Value::Text))),
            ref ty if is_bytes(ty) => self.copy(&views(array).map_err(unreadable)?),
            ref ty if ty.is_decimal() => self.copy(&views(array).map_err(unreadable)?),
            DataType::Dictionary(_, ref ty) if is_bytes(ty) || ty.is_primitive() => {
                // Views share their bytes, so one long value repeated is not yet copied for each row.
                let dictionary = array.as_any_dictionary();
                let values = dictionary.values();
                let values = if is_bytes(ty) { views(values).map_err(unreadable)? } else { values.clone() };
                self.copy(&take(&values, dictionary.keys(), None).map_err(unreadable)?)
            }
            ref other => Err(self.rows.blame(Place::Schema, self.column, Flaw::Type(other.to_string()))),
        }
    }

    /// Arrow's timestamps count from 1970 in UTC, whatever zone they name.
    fn time(&mut self, array: &ArrayRef, unit: TimeUnit) -> Result<(), BodyError> {
        self.primitive::<Int64Type>(array, |count| {
            Value::Time(match unit {
                TimeUnit::Second => i128::from(count) * 1_000_000,
                TimeUnit::Millisecond => i128::from(count) * 1000,
                TimeUnit::Microsecond => count.into(),
                TimeUnit::Nanosecond => count.div_euclid(1000).into(),
            })
        })
    }

    /// `T` must hold every value of the array's type.
    fn primitive<T: ArrowPrimitiveType>(
        &mut self,
        array: &ArrayRef,
        value: impl Fn(T::Native) -> Value<'static>,
    ) -> Result<(), BodyError> {
        let widened = cast(array, &T::DATA_TYPE).map_err(unreadable)?;
        self.extend(widened.as_primitive::<T>().iter().map(|v| v.map(&value)))
    }

    fn extend<'v>(&mut self, values: impl Iterator<Item = Option<Value<'v>>>) -> Result<(), BodyError> {
        (self.first_row..).zip(values).try_for_each(|(row, value)| {
            self.rows.push(Place::Row(row), self.column, value.unwrap_or(Value::Null))
        })
    }
}

/// Older Parquet writers do not mark their strings as such.
fn is_bytes(ty: &DataType) -> bool {
    ty.is_string() || matches!(ty, DataType::Binary | DataType::LargeBinary | DataType::BinaryView)
}

/// Fails on invalid UTF-8, which a plain cast would turn into NULL.
fn views(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let strict = arrow::compute::CastOptions { safe: false, ..Default::default() };
    arrow::compute::cast_with_options(array, &DataType::Utf8View, &strict)
}
