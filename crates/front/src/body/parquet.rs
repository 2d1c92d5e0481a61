//! Turns a Parquet file into an Arrow stream, in a short-lived process with limits of its own.
//!
//! Parquet's reader trusts lengths at every level of a file, inflates gzip and Brotli without bound and
//! recurses over its schema. A failed allocation or an overflowed stack ends a process, so it must not be
//! the peer's. The rows pass through pipes only, and the child may not dump core: no disk sees a record.
//! The child writes nothing until it knows that all the rows fit, so a file that is refused costs the peer no memory.

use std::io::{self, BufReader, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Stdio, exit};
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::{SigSet, Signal};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::ChunkReader;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::time::timeout;

use super::{BodyError, MAX_DECODED_BYTES};

/// The subcommand under which the binary must call [`convert_stdin`].
pub const SUBCOMMAND: &str = "parquet-to-arrow";

const MAX_MEMORY_BYTES: u64 = 384 << 20;
const MAX_CPU_SECONDS: u64 = 30;
/// For a child that has been stopped, or gets no processor.
const LONGEST_WAIT: Duration = Duration::from_secs(4 * MAX_CPU_SECONDS);
const MAX_COMPLAINT_BYTES: u64 = 300;
/// systemd and a terminal send these to all of a peer's processes. The child works on, as its peer does.
const STOP_SIGNALS: [Signal; 4] = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP, Signal::SIGQUIT];
const BATCH_ROWS: usize = 8192;
const OUT_OF_MEMORY: &str = "out of memory";
/// The libraries have no one error for reaching the limit on memory: some abort, some panic and some return.
const SIGNS_OF_NO_MEMORY: [&str; 5] =
    [OUT_OF_MEMORY, "memory allocation of", "failed to allocate", "not enough memory", "index overflow"];

/// The stream comes in parts, each of whole messages. The outer error is this machine's fault, the inner one the file's.
pub async fn to_arrow(file: Bytes) -> io::Result<Result<Vec<Bytes>, BodyError>> {
    // This link still leads to the running program after an upgrade has replaced its file.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut child = Command::new(program)
        .arg(SUBCOMMAND)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let pipes = (child.stdin.take(), child.stdout.take(), child.stderr.take());
    let (Some(mut stdin), Some(mut stdout), Some(mut stderr)) = pipes else {
        unreachable!("all three are piped")
    };

    // The child reads all of its input before it writes.
    stdin.write_all(&file).await?;
    drop((stdin, file));
    let (mut stream, mut complaint) = (Vec::new(), Vec::new());
    let read_rows = async {
        while let Ok(length) = stdout.read_u32().await {
            let mut part = vec![0; length as usize];
            stdout.read_exact(&mut part).await?;
            stream.push(part.into());
        }
        Ok(())
    };
    // To its end, and beside the rows: a child that waits at a full pipe uses no time, so its limit would never end it.
    let read_complaint = async {
        (&mut stderr).take(MAX_COMPLAINT_BYTES).read_to_end(&mut complaint).await?;
        tokio::io::copy(&mut stderr, &mut tokio::io::sink()).await
    };
    timeout(LONGEST_WAIT, async { tokio::try_join!(read_rows, read_complaint) }).await??;
    let (status, complaint) = (child.wait().await?, String::from_utf8_lossy(&complaint));
    if STOP_SIGNALS.iter().any(|&signal| status.signal() == Some(signal as i32)) {
        return Err(io::Error::other("it was told to stop"));
    }
    let out_of_time = status.signal() == Some(Signal::SIGKILL as i32);
    let reason = match status.code() {
        Some(0) => return Ok(Ok(stream)),
        _ if out_of_time || SIGNS_OF_NO_MEMORY.iter().any(|sign| complaint.contains(sign)) => {
            return Ok(Err(BodyError::TooLarge));
        }
        Some(1) => complaint.trim().to_owned(),
        _ => "it is damaged".to_owned(),
    };
    Ok(Err(BodyError::Unreadable { format: "Parquet", reason }))
}

/// Times of 96 bits are read as microseconds. Left to itself the library makes nanoseconds of them, which wrap
/// outside the years 1677 to 2262. Dictionaries are read as their values, since their keys may be too narrow for a batch
/// that spans row groups.
pub fn open<T: ChunkReader + 'static>(file: T) -> Result<ParquetRecordBatchReaderBuilder<T>, ParquetError> {
    let mut metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())
        .or_else(|error| without_row_groups(&file).ok_or(error))?;
    if is_several_files(&file, metadata.metadata())? {
        return Err(ParquetError::General("it is several files in one; send each by itself".into()));
    }
    // The library reads no more rows at a time than the footer's total, so a total of 0 would hide them all.
    let total = metadata.metadata().file_metadata().num_rows();
    let in_groups: i128 =
        metadata.metadata().row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    if i128::from(total) != in_groups {
        return Err(ParquetError::General(format!(
            "its footer counts {total} rows and its row groups {in_groups}; write it again with a current library"
        )));
    }
    let stored = metadata.parquet_schema().root_schema().get_fields();
    let widened = |(field, stored): (&Arc<Field>, &Arc<parquet::schema::types::Type>)| match field.data_type()
    {
        DataType::Timestamp(TimeUnit::Nanosecond, zone)
            if stored.is_primitive() && stored.get_physical_type() == Type::INT96 =>
        {
            Field::clone(field).with_data_type(DataType::Timestamp(TimeUnit::Microsecond, zone.clone()))
        }
        DataType::Dictionary(_, values) => Field::clone(field).with_data_type(DataType::clone(values)),
        _ => Field::clone(field),
    };
    let fields = Vec::from_iter(metadata.schema().fields().iter().zip(stored).map(widened));
    let schema = Schema::new_with_metadata(fields, metadata.schema().metadata().clone());
    if schema.fields() != metadata.schema().fields() {
        let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
        metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata))
}

/// fastparquet names no kind of element in an empty list of row groups. Thrift needs none there, but the library asks for one.
fn without_row_groups(file: &impl ChunkReader) -> Option<ArrowReaderMetadata> {
    const NO_ROWS_AND_NO_GROUPS: [u8; 4] = [0x16, 0x00, 0x19, 0x00];
    const OF_STRUCTS: u8 = 0x0c;
    let mut whole = Vec::new();
    file.get_read(footer_start(file).ok().filter(|&start| start == 4)?).ok()?.read_to_end(&mut whole).ok()?;
    let footer = whole.strip_suffix(b"PAR1")?.len().checked_sub(4)?;
    let list = memchr::memmem::find(&whole[..footer], &NO_ROWS_AND_NO_GROUPS)? + 3;
    whole[list] = OF_STRUCTS;
    let metadata = ParquetMetaDataReader::decode_metadata(&whole[..footer]).ok()?;
    ArrowReaderMetadata::try_new(Arc::new(metadata), ArrowReaderOptions::new()).ok()
}

fn footer_start(file: &impl ChunkReader) -> Result<u64, ParquetError> {
    let (tail, mut length) = (file.len().saturating_sub(8), [0; 4]);
    file.get_read(tail)?.read_exact(&mut length)?;
    Ok(tail.saturating_sub(u32::from_le_bytes(length).into()))
}

/// The library would read the first file by the last one's footer, which works if they are laid out alike. The end of
/// one and the start of the next then lie in the bytes that this footer says nothing of.
fn is_several_files(file: &impl ChunkReader, metadata: &ParquetMetaData) -> Result<bool, ParquetError> {
    const JOINT: u64 = u64::from_be_bytes(*b"PAR1PAR1");
    // An index quotes values, which may be those very bytes.
    let end_of = |column: &ColumnChunkMetaData| {
        let (start, length) = column.byte_range();
        let index = column.column_index_offset().zip(column.column_index_length());
        let index_end = index.map_or(0, |(start, length)| start.saturating_add(length.into()).max(0));
        start.saturating_add(length).max(index_end as u64)
    };
    let end = metadata.row_groups().iter().flat_map(|group| group.columns()).map(end_of).max().unwrap_or(0);
    let footer = footer_start(file)?;
    let mut latest = 0;
    for byte in BufReader::new(file.get_read(end.min(footer))?.take(footer.saturating_sub(end))).bytes() {
        latest = latest << 8 | u64::from(byte?);
        if latest == JOINT {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The child's `main`.
pub fn convert_stdin() -> ! {
    match confine().map_err(ArrowError::from).and_then(|()| convert()) {
        Ok(()) => exit(0),
        Err(error) => {
            eprintln!("{error}");
            exit(1)
        }
    }
}

fn confine() -> io::Result<()> {
    SigSet::from_iter(STOP_SIGNALS).thread_block()?;
    setrlimit(Resource::RLIMIT_CORE, 0, 0)?;
    setrlimit(Resource::RLIMIT_CPU, MAX_CPU_SECONDS, MAX_CPU_SECONDS)?;
    Ok(setrlimit(Resource::RLIMIT_DATA, MAX_MEMORY_BYTES, MAX_MEMORY_BYTES)?)
}

fn convert() -> Result<(), ArrowError> {
    let mut file = Vec::new();
    io::stdin().read_to_end(&mut file)?;
    let file = open(Bytes::from(file))?;
    // Only this schema has the metadata, in which a data frame's index may be.
    let mut writer = StreamWriter::try_new(Vec::new(), file.schema())?;
    let batches = file.with_batch_size(BATCH_ROWS).build()?;
    let (mut parts, mut length) = (Vec::new(), 0);
    for batch in batches {
        writer.write(&batch?)?;
        let part = std::mem::take(writer.get_mut()).into_boxed_slice();
        length += part.len();
        if length > MAX_DECODED_BYTES {
            return Err(ArrowError::MemoryError(OUT_OF_MEMORY.into()));
        }
        parts.push(part);
    }
    parts.push(writer.into_inner()?.into());
    let mut out = io::stdout().lock();
    for part in parts {
        out.write_all(&(part.len() as u32).to_be_bytes())?;
        out.write_all(&part)?;
    }
    Ok(out.flush()?)
}
