//! Turns a Parquet file into an Arrow stream, in a short-lived process with limits of its own.
//!
//! Parquet's reader trusts lengths at every level of a file, inflates gzip and Brotli without bound and
//! recurses over its schema. A failed allocation or an overflowed stack ends a process, so it must not be
//! the peer's. The rows pass through pipes only, and the child may not dump core: no disk sees a record.

use std::io::{self, BufWriter, Read};
use std::process::{Stdio, exit};

use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use arrow::record_batch::RecordBatchReader;
use bytes::Bytes;
use nix::sys::resource::{Resource, setrlimit};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;

use super::{BodyError, MAX_DECODED_BYTES};

/// The subcommand under which the binary must call [`convert_stdin`].
pub const SUBCOMMAND: &str = "parquet-to-arrow";

const MAX_MEMORY_BYTES: u64 = 384 << 20;
const MAX_CPU_SECONDS: u64 = 30;
const MAX_COMPLAINT_BYTES: u64 = 300;
const BATCH_ROWS: usize = 8192;

/// The outer error is this machine's fault, the inner one the file's.
pub async fn to_arrow(file: Bytes) -> io::Result<Result<Bytes, BodyError>> {
    // This link still leads to the running program after an upgrade has replaced its file.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut child = Command::new(program)
        .arg(SUBCOMMAND)
        // The allocator would map a gigabyte before the limit is set, and be free to use it.
        .env("MIMALLOC_ARENA_RESERVE", "32MiB")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let pipes = (child.stdin.take(), child.stdout.take(), child.stderr.take());
    let (Some(mut stdin), Some(stdout), Some(stderr)) = pipes else { unreachable!("all three are piped") };

    // The child reads all of its input before it writes.
    stdin.write_all(&file).await?;
    drop((stdin, file));
    let (mut stream, mut complaint) = (Vec::new(), Vec::new());
    let (mut stdout, mut stderr) =
        (stdout.take(MAX_DECODED_BYTES as u64 + 1), stderr.take(MAX_COMPLAINT_BYTES));
    stdout.read_to_end(&mut stream).await?;
    if stream.len() > MAX_DECODED_BYTES {
        return Ok(Err(BodyError::TooLarge));
    }
    stderr.read_to_end(&mut complaint).await?;
    let reason = match child.wait().await?.code() {
        Some(0) => return Ok(Ok(stream.into())),
        Some(1) => String::from_utf8_lossy(&complaint).trim().to_owned(),
        _ => "it is damaged, or its pages are too large".to_owned(),
    };
    Ok(Err(BodyError::Unreadable { format: "Parquet", reason }))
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
    setrlimit(Resource::RLIMIT_CORE, 0, 0)?;
    setrlimit(Resource::RLIMIT_CPU, MAX_CPU_SECONDS, MAX_CPU_SECONDS)?;
    Ok(setrlimit(Resource::RLIMIT_DATA, MAX_MEMORY_BYTES, MAX_MEMORY_BYTES)?)
}

fn convert() -> Result<(), ArrowError> {
    let mut file = Vec::new();
    io::stdin().read_to_end(&mut file)?;
    let batches = ParquetRecordBatchReader::try_new(Bytes::from(file), BATCH_ROWS)?;
    let mut writer = StreamWriter::try_new(BufWriter::new(io::stdout().lock()), &batches.schema())?;
    for batch in batches {
        writer.write(&batch?)?;
    }
    writer.finish()
}
