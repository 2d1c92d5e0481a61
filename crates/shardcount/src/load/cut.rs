//! Cuts a file into the bodies of appends. Values are not looked at here.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::kernels::length::length;
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Int64Type, Schema};
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow::record_batch::{RecordBatch, RecordBatchOptions, RecordBatchReader};
use bytes::Bytes;
use front::body::csv::{Layout, Quoting, Remarks, part};
use front::body::{self, BodyError, Compression, FrameIndex, Ignored, Reading};
use indicatif::ProgressBar;

use super::arrow_file::{self, ArrowFile};
use super::arrow_stream::ArrowStream;
use super::frame_index::{self, Batches};
use super::lines::{self, record};
use super::partition::{Constants, Partition};
use super::spelling::Spelling;

/// A body ends once it has this many bytes, well short of the 64 MiB that a peer takes.
pub const FULL_BODY: usize = 16 << 20;
/// Columnar rows are added to a body this many at a time.
const ROWS_IN_A_STEP: usize = 4_096;
/// As much as `zstd --long=31` asks for.
const WINDOW_LOG: u32 = 31;
/// They hold any format's magic number, and its padding.
const FIRST_BYTES: u64 = 128;
const BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Csv,
    Ndjson,
    Arrow,
    Parquet,
}

impl Format {
    pub fn of(path: &Path) -> Option<Format> {
        match path.extension()?.to_ascii_lowercase().to_str()? {
            "csv" | "tsv" => Some(Format::Csv),
            "ndjson" | "jsonl" | "json" => Some(Format::Ndjson),
            "arrow" | "arrows" | "feather" | "ipc" => Some(Format::Arrow),
            "parquet" => Some(Format::Parquet),
            "gz" | "zst" | "zstd" => Format::of(path.file_stem()?.as_ref()),
            _ => None,
        }
    }
}

/// Whether a file is named as one with commas between its fields.
pub fn is_csv(path: &Path) -> bool {
    match path.extension().map(|it| it.to_ascii_lowercase()).as_deref().and_then(|it| it.to_str()) {
        Some("gz" | "zst" | "zstd") => path.file_stem().is_some_and(|stem| is_csv(stem.as_ref())),
        extension => extension == Some("csv"),
    }
}

#[derive(Clone)]
pub struct Input {
    pub path: PathBuf,
    pub format: Format,
    pub quoting: Quoting,
    pub ignored: Ignored,
    pub partition: Partition,
}

#[derive(Clone)]
pub struct Chunk {
    pub format: body::Format,
    pub body: Bytes,
    pub file: String,
    /// Of a CSV file.
    pub layout: Option<Layout>,
    /// Of a CSV file, once its table is known.
    pub spelling: Option<Spelling>,
    pub partition: Partition,
    /// What the partition gives, once the table is known.
    pub constants: Constants,
    /// The body begins with so many lines of the file's header.
    pub header_lines: usize,
    /// The file's lines, or its rows if it has no lines, that come before the body's first row and are not the header.
    pub skipped: usize,
    /// Whether a CSV file is known to have numbers after it.
    pub goes_on: bool,
}

pub struct Record {
    /// The line of the file on which it begins.
    pub line: usize,
    pub bytes: Vec<u8>,
}

pub struct Decoded {
    pub rows: RecordBatch,
    pub remarks: Remarks,
    /// Whether a peer that is sent the body reads these rows from it.
    pub is_plain: bool,
}

impl Chunk {
    /// The start of a file that has no header.
    pub fn new(format: body::Format, body: Bytes, file: &str) -> Self {
        let (partition, constants) = Default::default();
        let (layout, spelling, header_lines, skipped, goes_on) = (None, None, 0, 0, false);
        Self {
            format,
            body,
            file: file.into(),
            layout,
            spelling,
            partition,
            constants,
            header_lines,
            skipped,
            goes_on,
        }
    }

    /// Adds what depends on the table.
    pub fn surveyed(mut self, reading: &Reading) -> Result<Self> {
        if !self.partition.is_empty() {
            let constants = self.partition.constants(&self.names()?, reading);
            self.constants = constants.with_context(|| format!("bad_rows: {}", self.file))?;
        }
        Ok(Self { spelling: Spelling::of(&self, reading), ..self })
    }

    /// Of the file's columns. NDJSON has none.
    fn names(&self) -> Result<Vec<String>> {
        if self.format == body::Format::Arrow {
            let schema = StreamReader::try_new(&self.body[..], None)?.schema();
            return Ok(schema.fields().iter().map(|column| column.name().clone()).collect());
        }
        Ok(self.layout.as_ref().map_or_else(Vec::new, |layout| layout.names.clone()))
    }

    /// The same chunk as an Arrow stream of its `rows`, which leaves a peer nothing to decide.
    pub fn with_rows(&self, rows: &RecordBatch) -> Result<Self> {
        // NULLs and short numbers take several times the room of their text, and a peer holds the body beside its rows.
        let has_values = |&at: &usize| at == 0 || rows.column(at).null_count() < rows.num_rows();
        let rows = &rows.project(&Vec::from_iter((0..rows.num_columns()).filter(has_values)))?;
        let compression = (rows.get_array_memory_size() > FULL_BODY).then_some(CompressionType::ZSTD);
        let options = IpcWriteOptions::default().try_with_compression(compression)?;
        let mut writer = StreamWriter::try_new_with_options(Vec::new(), &rows.schema(), options)?;
        writer.write(rows)?;
        let (header_lines, skipped) = (self.header_lines, self.skipped);
        Ok(Self {
            header_lines,
            skipped,
            ..Self::new(body::Format::Arrow, writer.into_inner()?.into(), &self.file)
        })
    }

    pub fn content_type(&self) -> &'static str {
        match self.format {
            body::Format::Csv => "text/csv",
            body::Format::Ndjson => "application/x-ndjson",
            body::Format::Arrow => "application/vnd.apache.arrow.stream",
        }
    }

    /// How its own body is read, which has neither its file's name nor its folders.
    pub fn reading(&self, of_the_load: &Reading) -> Reading {
        let is_unsaid = self.layout.as_ref().is_some_and(|layout| layout.quoting == Quoting::Unsaid);
        let quoting = if is_unsaid { Quoting::UnsaidForTabs } else { of_the_load.quoting };
        Reading { quoting, ..self.constants.relax(of_the_load) }
    }

    /// The quoting that was given, if without it a `body` of its rows would be read otherwise. `csv` never counts,
    /// since a row that needs no quoting is read as with `csv` or is a bad row there.
    pub fn deciding_quoting(&self, body: &Bytes, reading: &Reading) -> Option<Quoting> {
        let rows = |quoting| Some(self.decode(body, &Reading { quoting, ..reading.clone() }).ok()?.rows);
        let given = self.layout.as_ref()?.quoting;
        let is_other = matches!(given, Quoting::Backslash | Quoting::None);
        (is_other && rows(Quoting::UnsaidForTabs).is_none_or(|it| Some(it) != rows(given))).then_some(given)
    }

    /// Reads its own body, or one that has only some of its rows.
    pub fn decode(&self, body: &Bytes, reading: &Reading) -> Result<Decoded, BodyError> {
        let of_the_file = &self.reading(reading);
        let (rows, remarks) = match self.layout.as_ref().zip(self.spelling) {
            Some((layout, spelling)) => part::decode(body, layout, of_the_file, spelling.settled)?,
            None => (body::decode(self.format, body, of_the_file)?, None),
        };
        let lines = (self.format == body::Format::Ndjson).then_some(&body[..]);
        let is_plain = remarks.is_none() && self.constants.is_empty();
        Ok(Decoded {
            rows: self.constants.fill(rows, lines, &reading.schema)?,
            remarks: remarks.unwrap_or_default(),
            is_plain,
        })
    }

    pub fn is_only_header(&self) -> bool {
        let mut rest = &self.body[..];
        self.format == body::Format::Csv
            && record(&mut rest, self.layout.as_ref(), &mut Vec::new()).is_ok()
            && rest.is_empty()
    }

    /// Of a text format: the header, which is empty unless it is CSV, and the records.
    pub fn records(&self) -> Result<(Vec<u8>, Vec<Record>)> {
        let (mut rest, csv) = (&self.body[..], self.layout.as_ref());
        let (mut header, mut records, mut line) =
            (Vec::new(), Vec::new(), self.header_lines + self.skipped + 1);
        if csv.is_some() {
            record(&mut rest, csv, &mut header)?;
        }
        while !rest.is_empty() {
            let mut bytes = Vec::new();
            let lines = record(&mut rest, csv, &mut bytes)?;
            records.push(Record { line, bytes });
            line += lines;
        }
        Ok((header, records))
    }

    /// Its first so many rows, and the others if it has any.
    pub fn split(self, rows: usize) -> Result<(Chunk, Option<Chunk>)> {
        let (first, rest, skipped) = if self.format == body::Format::Arrow {
            let reader = StreamReader::try_new(&self.body[..], None)?;
            let start = || StreamWriter::try_new(Vec::new(), &reader.schema());
            let (mut first, mut rest, mut seen) = (start()?, start()?, 0);
            for batch in reader {
                let batch = batch?;
                let (all, at) = (batch.num_rows(), rows.saturating_sub(seen).min(batch.num_rows()));
                for (writer, from, to) in [(&mut first, 0, at), (&mut rest, at, all)] {
                    if from < to {
                        writer.write(&batch.slice(from, to - from))?;
                    }
                }
                seen += all;
            }
            if seen <= rows {
                return Ok((self, None));
            }
            (first.into_inner()?, rest.into_inner()?, self.skipped + rows)
        } else {
            let (header, records) = self.records()?;
            let Some(next) = records.get(rows) else { return Ok((self, None)) };
            let at = header.len() + records[..rows].iter().map(|record| record.bytes.len()).sum::<usize>();
            (
                self.body[..at].to_vec(),
                [&header, &self.body[at..]].concat(),
                next.line - self.header_lines - 1,
            )
        };
        let rest = Chunk { body: rest.into(), skipped, ..self.clone() };
        Ok((Chunk { body: first.into(), ..self }, Some(rest)))
    }

    /// Explains a complaint about the whole of it.
    pub fn start(&self) -> String {
        let unit = if self.format == body::Format::Arrow && self.header_lines == 0 { "row" } else { "line" };
        format!("the append that begins at {unit} {} of {}", self.header_lines + self.skipped + 1, self.file)
    }
}

pub type Sink<'a> = &'a mut dyn FnMut(Chunk) -> Result<()>;

/// Gives `sink` the file's chunks in order, and moves `bar` on by the file's size.
pub fn cut(
    &Input { ref path, format, quoting, ref ignored, ref partition }: &Input,
    table: Option<&Schema>,
    most_rows: usize,
    bar: &ProgressBar,
    sink: Sink,
) -> Result<()> {
    let (name, piped) = (path.display().to_string(), path == Path::new("-"));
    let sink = &mut |chunk| sink(Chunk { partition: partition.clone(), ..chunk });
    let indexes = |schema: &Schema| {
        let mut all = FrameIndex::all_of(schema);
        all.retain(|index| !table.is_some_and(|table| ignored.passes_over(&index.name, table)));
        all
    };
    let arrow = |reader: Batches, sink: Sink| {
        let indexes = indexes(&reader.schema());
        batches(&name, frame_index::with_columns(reader, indexes, None)?, most_rows, sink)
    };
    if format == Format::Parquet {
        ensure!(!piped, "Parquet cannot be read from a pipe");
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        let reader = body::parquet::open(file).context("it is not a plain Parquet file")?;
        let (rows, indexes) = (reader.metadata().file_metadata().num_rows(), indexes(reader.schema()));
        let (bytes_a_row, mut rows_shown) = (size as f64 / rows as f64, 0);
        let reader = Box::new(reader.with_batch_size(ROWS_IN_A_STEP).build()?);
        let reader = frame_index::with_columns(reader, indexes, Some(rows.try_into()?))?;
        return batches(&name, reader, most_rows, &mut |chunk| {
            bar.inc(
                ((chunk.skipped - std::mem::replace(&mut rows_shown, chunk.skipped)) as f64 * bytes_a_row)
                    as u64,
            );
            sink(chunk)
        });
    }
    if format == Format::Arrow
        && !piped
        && let Some(file) = ArrowFile::in_place(path, bar)?
    {
        return arrow(Box::new(file), sink);
    }
    let input = if piped { File::from(io::stdin().as_fd().try_clone_to_owned()?) } else { File::open(path)? };
    let file = input.metadata()?.is_file().then(|| input.try_clone()).transpose()?;
    let mut input = BufReader::with_capacity(BUFFER_BYTES, decompressed(input, bar)?);
    match format {
        Format::Csv => return lines::csv(&name, input, file.as_ref(), (table, quoting), most_rows, sink),
        Format::Ndjson => return lines::json(&name, input, most_rows, sink),
        Format::Arrow | Format::Parquet => {}
    }
    if input.fill_buf()?.starts_with(arrow_file::MAGIC) {
        return arrow(Box::new(ArrowFile::by_a_copy(input)?), sink);
    }
    arrow(Box::new(ArrowStream::open(input)?), sink)
}

/// Compression is known by the first bytes, so it is found in a pipe as well. Its checksum comes last, so the input is
/// unpacked twice: damage must show before any row is sent.
fn decompressed(mut input: File, bar: &ProgressBar) -> Result<Box<dyn Read>> {
    let mut start = Vec::new();
    (&input).take(FIRST_BYTES).read_to_end(&mut start)?;
    let Some(compression) = Compression::of(&start) else {
        return Ok(Box::new(bar.wrap_read(Cursor::new(start).chain(input))));
    };
    let first = if input.metadata()?.is_file() {
        input.stream_position()? - start.len() as u64
    } else {
        input = temporary_copy(Cursor::new(start).chain(input))?;
        0
    };
    input.seek(SeekFrom::Start(first))?;
    let packed = BufReader::with_capacity(BUFFER_BYTES, &input);
    io::copy(&mut compression.reader(packed, WINDOW_LOG)?, &mut io::sink())?;
    let checked = input.stream_position()? - first;
    input.seek(SeekFrom::Start(first))?;
    let packed = BufReader::with_capacity(BUFFER_BYTES, bar.wrap_read(input.take(checked)));
    Ok(compression.reader(packed, WINDOW_LOG)?)
}

pub fn temporary_copy(mut input: impl Read) -> Result<File> {
    let copy = tempfile::tempfile().and_then(|mut file| io::copy(&mut input, &mut file).map(|_| file));
    copy.context("cannot copy it to a temporary file")
}

fn batches(name: &str, reader: Batches, most_rows: usize, sink: Sink) -> Result<()> {
    // Without the file's metadata, which may count its rows: deleting a late row must leave the early chunks as they were.
    let schema = Schema::new(reader.schema().fields().clone());
    let start = || StreamWriter::try_new(Vec::new(), &schema);
    let mut rows_before = 0;
    let mut finish = |writer: StreamWriter<Vec<u8>>, rows: usize| {
        let skipped = rows_before;
        rows_before += rows;
        sink(Chunk { skipped, ..Chunk::new(body::Format::Arrow, writer.into_inner()?.into(), name) })
    };
    let (mut writer, mut rows, mut expanded) = (start()?, 0, 0);
    for batch in reader {
        let mut batch = batch?;
        while batch.num_rows() > 0 {
            let first = first_rows(&batch, ROWS_IN_A_STEP.min(most_rows - rows))?;
            let step = first.num_rows();
            writer.write(&first)?;
            expanded += first.columns().iter().map(expanded_bytes).sum::<Result<usize>>()?;
            (batch, rows) = (batch.slice(step, batch.num_rows() - step), rows + step);
            if rows == most_rows || writer.get_ref().len() + expanded >= FULL_BODY {
                expanded = 0;
                finish(std::mem::replace(&mut writer, start()?), std::mem::take(&mut rows))?;
            }
        }
    }
    if rows > 0 { finish(writer, rows) } else { Ok(()) }
}

/// At most so many, and fewer if they would fill more than a body.
fn first_rows(batch: &RecordBatch, most: usize) -> Result<RecordBatch> {
    let mut rows = batch.num_rows().min(most);
    loop {
        let (mut columns, mut bytes) = (Vec::new(), 0);
        for column in batch.slice(0, rows).columns() {
            // A slice of views keeps all the batch's bytes.
            let column: ArrayRef = match column.data_type() {
                DataType::Utf8View => Arc::new(column.as_string_view().gc()),
                DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
                _ => column.clone(),
            };
            bytes += match column.data_type() {
                DataType::Utf8View | DataType::BinaryView => column.get_buffer_memory_size(),
                // The dictionary itself is sent once, for however few rows.
                DataType::Dictionary(..) => expanded_bytes(&column)?,
                _ => column.to_data().get_slice_memory_size()?,
            };
            columns.push(column);
        }
        if bytes <= FULL_BODY || rows == 1 {
            let options = RecordBatchOptions::new().with_row_count(Some(rows));
            return Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &options)?);
        }
        rows /= 2;
    }
}

/// What the strings of a dictionary column take once a peer has given each row its own. Of any other column, 0.
fn expanded_bytes(column: &ArrayRef) -> Result<usize> {
    let Some(dictionary) = column.as_any_dictionary_opt() else { return Ok(0) };
    // Numbers and times have no lengths.
    let Ok(lengths) = length(dictionary.values()) else { return Ok(0) };
    let lengths = cast(&take(&lengths, dictionary.keys(), None)?, &DataType::Int64)?;
    Ok(lengths.as_primitive::<Int64Type>().iter().flatten().sum::<i64>() as usize)
}
