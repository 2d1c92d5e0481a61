//! Arrow's streaming format.
//!
//! The library allocates whatever a stream's lengths ask for, and a failed allocation cannot be caught.
//! So [`survey`] first holds every length against the bytes that are really there.
//!
//! Views and dictionaries let a few bytes stand for many. So the library is never asked to check or convert their
//! strings: each is checked where a row uses it, and that work is counted.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::{self, Chain, Cursor, Read};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::compute::{cast, take};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, Float64Type, Int64Type, Schema,
    SchemaRef, TimeUnit, UInt64Type,
};
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{self, CompressionType};
use bytes::Bytes;
use flatbuffers::VerifierOptions;

use super::column::Value;
use super::inflating::Inflating;
use super::rows::{IGNORED, Rows};
use super::text::{MICROS_A_DAY, Number};
use super::{BodyError, Flaw, FrameIndex, MAX_DECODED_BYTES, Place, Reading};

/// Each dictionary delta copies the dictionary so far, so their cost is quadratic.
const MAX_DELTA_BYTES: usize = 16 * MAX_DECODED_BYTES;
/// Of all the strings that are read. Those that give a time or a number take far less once they are.
const MAX_TEXT_BYTES: usize = 4 * MAX_DECODED_BYTES;
/// A message's parts can share their bytes too. This is for one message, with each part counted as often as it is used.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A batch that grows by more is decompressed a part of a column at a time.
const INFLATED_AT_ONCE: usize = 8 << 20;
/// So many values are converted at a time, since a conversion may widen each to 32 bytes or more.
pub(super) const PART_ROWS: usize = 1 << 16;

pub fn unreadable(reason: impl Display) -> BodyError {
    BodyError::Unreadable { format: "an Arrow stream", reason: reason.to_string() }
}

pub fn decode(parts: Vec<Bytes>, reading: &Reading, room: usize) -> Result<RecordBatch, BodyError> {
    let Survey { given, mut indexes, rows, held_bytes } = survey(&parts)?;
    indexes.retain(|index| !reading.ignored.passes_over(&index.name, &reading.schema));
    indexes.iter().try_for_each(|index| index.check(rows))?;
    let names = || given.fields().iter().map(|it| it.name()).chain(indexes.iter().map(|it| &it.name));
    let mut rows = Rows::of_exactly(reading, rows, room.checked_sub(held_bytes).ok_or(BodyError::NeedsRoom)?);
    for field in given.fields() {
        if let Err(flaw) = check_meaning(field)
            && let column = rows.find(field.name(), 0, Place::Schema)?
            && column != IGNORED
        {
            return Err(rows.blame(Place::Schema, column, flaw));
        }
    }
    let mut sink = Sink { rows: &mut rows, column: 0, first_row: 1, text_bytes: 0 };
    let (mut dictionaries, mut header) = (HashMap::new(), None);
    for part in parts {
        let mut rest = &part[..];
        while let Some((message, bytes)) = next_message(&mut rest)? {
            let (buffers, version) = (Buffer::from(part.slice_ref(bytes)), message.version());
            if let Some(dictionary) = message.header_as_dictionary_batch() {
                read_dictionary(&buffers, dictionary, &given, &mut dictionaries, &version)
                    .map_err(unreadable)?;
                dictionaries.get_mut(&dictionary.id()).map_or(Ok(()), |values| sink.compact(values))?;
            }
            let Some(batch) = message.header_as_record_batch() else { continue };
            let read = |columns: Option<&[usize]>| {
                read_record_batch(&buffers, batch, given.clone(), &dictionaries, columns, &version)
                    .map_err(unreadable)
            };
            let mut inflated = 0;
            let count = inspect(batch, &buffers, &mut inflated)?;
            let whole = (inflated <= buffers.len() + INFLATED_AT_ONCE).then(|| read(None)).transpose()?;
            let header = match &header {
                Some(header) => header,
                None => header.insert(sink.rows.header(names().map(Ok), Place::Schema)?),
            };
            sink.rows.admit(count)?;
            let first_row = sink.first_row;
            for (place, &column) in header.given.iter().enumerate().filter(|it| *it.1 != IGNORED) {
                (sink.column, sink.first_row) = (column, first_row);
                match (place.checked_sub(given.fields().len()), &whole) {
                    (Some(index), _) => (0..count).step_by(PART_ROWS).try_for_each(|start| {
                        let values =
                            indexes[index].values(first_row - 1 + start, PART_ROWS.min(count - start));
                        sink.copy_in_parts(&(Arc::new(values) as ArrayRef))
                    }),
                    (None, Some(whole)) => sink.copy_in_parts(whole.column(place)),
                    (None, None) => match Inflating::of((batch, bytes), (&given, place), &dictionaries)? {
                        Some(column) => column.for_each_part(|array| sink.copy_in_parts(&array)),
                        None => sink.copy_in_parts(read(Some(&[place]))?.column(0)),
                    },
                }?;
            }
            for &column in &header.absent {
                (sink.column, sink.first_row) = (column, first_row);
                sink.extend((0..count).map(|_| None))?;
            }
            sink.first_row = first_row + count;
        }
    }
    Ok(rows.finish())
}

/// pandas writes a period as its number since 1970, in a unit that only its metadata has.
pub fn check_meaning(field: &Field) -> Result<(), Flaw> {
    match field.extension_type_name() {
        Some("pandas.period") => {
            Err(Flaw::Expected("times, and not pandas' periods; call to_timestamp() on them"))
        }
        _ => Ok(()),
    }
}

/// Takes a message and its buffers off the stream, or gives `None` at its end.
fn next_message<'a>(rest: &mut &'a [u8]) -> Result<Option<(ipc::Message<'a>, &'a [u8])>, BodyError> {
    if rest.is_empty() {
        return Ok(None);
    }
    *rest = rest.strip_prefix(&[0xff; 4]).unwrap_or(rest);
    let length = i32::from_le_bytes(split(rest, 4)?.try_into().expect("four bytes"));
    if length == 0 {
        return if rest.is_empty() { Ok(None) } else { Err(unreadable("there is more after its end")) };
    }
    let message = split(rest, length.into())?;
    let max_apparent_size = (16 * message.len()).min(MAX_MESSAGE_BYTES);
    let message =
        ipc::root_as_message_with_opts(&VerifierOptions { max_apparent_size, ..Default::default() }, message)
            .map_err(|_| unreadable("a message is malformed"))?;
    Ok(Some((message, split(rest, message.bodyLength())?)))
}

/// For a stream's first message. The library checks this only in files, and reads such a stream's numbers backwards.
fn check_byte_order(mut stream: &[u8]) -> Result<(), BodyError> {
    let schema = next_message(&mut stream)?.and_then(|(message, _)| message.header_as_schema());
    if schema.is_some_and(|schema| !schema.endianness().equals_to_target_endianness()) {
        return Err(unreadable("it is big-endian; write it as little-endian"));
    }
    Ok(())
}

/// Gives back a stream that is too long to be a body, if its numbers can be read.
pub fn little_endian<R: Read>(mut input: R) -> Result<Chain<Cursor<Vec<u8>>, R>, BodyError> {
    let (mut start, mut word) = (Vec::new(), [0xff; 4]);
    while word == [0xff; 4] && start.len() < 8 {
        input.read_exact(&mut word).map_err(unreadable)?;
        start.extend(word);
    }
    input.by_ref().take(u32::from_le_bytes(word).into()).read_to_end(&mut start).map_err(unreadable)?;
    check_byte_order(&start)?;
    Ok(Cursor::new(start).chain(input))
}

struct Survey {
    given: SchemaRef,
    indexes: Vec<FrameIndex>,
    rows: usize,
    /// The most that is in memory at once beside the body, after decompression: the dictionaries and one batch.
    held_bytes: usize,
}

/// Checks the lengths of a whole stream.
fn survey(parts: &[Bytes]) -> Result<Survey, BodyError> {
    let (mut rest, mut later) = (&parts[0][..], parts[1..].iter());
    check_byte_order(rest)?;
    let first = next_message(&mut rest)?.and_then(|(message, _)| message.header_as_schema());
    let schema = first.ok_or_else(|| unreadable("it has no schema"))?;
    let mut fields = schema.fields().into_iter().flatten();
    if fields.any(|field| field.children().is_some_and(|children| !children.is_empty())) {
        return Err(unreadable("a table has no nested columns"));
    }
    let (mut rows, mut inflated, mut dictionaries, mut deltas, mut largest) = (0usize, 0, 0, 0, 0);
    loop {
        let Some((message, body)) = next_message(&mut rest)? else {
            let Some(part) = later.next() else { break };
            rest = part;
            continue;
        };
        let before = inflated;
        if let Some(batch) = message.header_as_record_batch() {
            rows = rows.saturating_add(inspect(batch, body, &mut inflated)?);
            largest = largest.max((inflated - before).saturating_sub(body.len()));
        } else if let Some(dictionary) = message.header_as_dictionary_batch() {
            let batch = dictionary.data().ok_or_else(|| unreadable("a dictionary has no values"))?;
            inspect(batch, body, &mut inflated)?;
            dictionaries += inflated - before;
            deltas += if dictionary.isDelta() { dictionaries } else { 0 };
        } else if message.header_type() != ipc::MessageHeader::NONE {
            return Err(unreadable("only batches may follow its schema"));
        }
        if deltas > MAX_DELTA_BYTES {
            return Err(BodyError::TooLarge);
        }
    }
    let unchecked =
        |field: &Arc<Field>| Field::clone(field).with_data_type(without_string_views(field.data_type()));
    let schema = ipc::convert::fb_to_schema(schema);
    let given = Arc::new(Schema::new(Vec::from_iter(schema.fields().iter().map(unchecked))));
    Ok(Survey { given, indexes: FrameIndex::all_of(&schema), rows, held_bytes: dictionaries + largest })
}

/// The library would check each view's UTF-8, though millions may share one long string.
fn without_string_views(ty: &DataType) -> DataType {
    match ty {
        DataType::Utf8View => DataType::BinaryView,
        DataType::Dictionary(keys, values) => {
            DataType::Dictionary(keys.clone(), without_string_views(values).into())
        }
        other => other.clone(),
    }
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

pub(super) fn split<'a>(rest: &mut &'a [u8], length: i64) -> Result<&'a [u8], BodyError> {
    let head = usize::try_from(length).ok().and_then(|length| rest.split_off(..length));
    head.ok_or_else(|| unreadable("it is cut short"))
}

/// Where the values of one array go.
struct Sink<'a> {
    rows: &'a mut Rows,
    column: usize,
    first_row: usize,
    text_bytes: usize,
}

impl Sink<'_> {
    fn copy_in_parts(&mut self, array: &ArrayRef) -> Result<(), BodyError> {
        // An empty array's type is checked too.
        for start in (0..array.len().max(1)).step_by(PART_ROWS) {
            let part = array.slice(start, PART_ROWS.min(array.len() - start));
            self.copy(&part)?;
            self.first_row += part.len();
        }
        Ok(())
    }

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
            ref ty if is_bytes(ty) => self.texts(array, (0..array.len()).map(Some)),
            ref ty if ty.is_decimal() => self.copy(&cast(array, &DataType::Utf8View).map_err(unreadable)?),
            DataType::Dictionary(_, ref ty) if is_bytes(ty) => {
                let dictionary = array.as_any_dictionary();
                let keys = cast(dictionary.keys(), &DataType::UInt64).map_err(unreadable)?;
                let keys = keys.as_primitive::<UInt64Type>().iter();
                self.texts(dictionary.values(), keys.map(|key| key.map(|key| key as usize)))
            }
            DataType::Dictionary(_, ref ty) if ty.is_primitive() => {
                let dictionary = array.as_any_dictionary();
                self.copy(&take(dictionary.values(), dictionary.keys(), None).map_err(unreadable)?)
            }
            ref other => Err(self.rows.blame(Place::Schema, self.column, Flaw::Type(other.to_string()))),
        }
    }

    /// The strings at those places of `array`.
    fn texts(
        &mut self,
        array: &ArrayRef,
        places: impl Iterator<Item = Option<usize>> + Clone,
    ) -> Result<(), BodyError> {
        let strings =
            places.map(|place| place.filter(|&it| array.is_valid(it)).map(|it| bytes_at(array, it)));
        // Many rows may share one long string, so they are measured before any is copied.
        let total = strings.clone().flatten().map(<[u8]>::len).sum();
        if total > MAX_DECODED_BYTES {
            return Err(BodyError::TooLarge);
        }
        self.count_text(total)?;
        for (row, bytes) in (self.first_row..).map(Place::Row).zip(strings) {
            let text = bytes.map(str::from_utf8).transpose();
            let text = text.map_err(|_| self.rows.blame(row, self.column, Flaw::Expected("UTF-8")))?;
            self.rows.push(row, self.column, text.map_or(Value::Null, Value::Text))?;
        }
        Ok(())
    }

    /// Each batch copies its dictionary's list of buffers, and one of views may have a million.
    fn compact(&mut self, dictionary: &mut ArrayRef) -> Result<(), BodyError> {
        const FEW_BUFFERS: usize = 64;
        if let Some(views) =
            dictionary.as_binary_view_opt().filter(|it| it.data_buffers().len() > FEW_BUFFERS)
        {
            // Views that share no bytes take no more afterwards.
            let bytes = views.total_buffer_bytes_used();
            if bytes > views.data_buffers().iter().map(Buffer::len).sum() {
                return Err(unreadable("the strings of a dictionary of views overlap"));
            }
            self.count_text(bytes)?;
            *dictionary = Arc::new(views.gc());
        }
        Ok(())
    }

    fn count_text(&mut self, bytes: usize) -> Result<(), BodyError> {
        self.text_bytes += bytes;
        if self.text_bytes > MAX_TEXT_BYTES { Err(BodyError::TooLarge) } else { Ok(()) }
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

/// For an array whose type [`is_bytes`].
fn bytes_at(array: &ArrayRef, place: usize) -> &[u8] {
    match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().value(place).as_bytes(),
        DataType::LargeUtf8 => array.as_string::<i64>().value(place).as_bytes(),
        DataType::Utf8View => array.as_string_view().value(place).as_bytes(),
        DataType::Binary => array.as_binary::<i32>().value(place),
        DataType::LargeBinary => array.as_binary::<i64>().value(place),
        _ => array.as_binary_view().value(place),
    }
}
