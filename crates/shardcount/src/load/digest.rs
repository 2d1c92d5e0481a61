//! The digest of a chunk's rows. It does not depend on what follows them in the file, so the chunk that once ended a file
//! can be found again as the first rows of a longer one.

use anyhow::Result;
use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::ipc::reader::StreamReader;
use arrow::row::{RowConverter, SortField};
use front::body::Format;
use front::body::csv::Quoting;
use ring::digest::{Context, Digest, SHA256};

use super::cut::Chunk;

pub fn of_chunk(chunk: &Chunk) -> Result<Digest> {
    match chunk.format {
        Format::Arrow => Ok(arrow(chunk, |_| {})?.finish()),
        Format::Csv | Format::Ndjson => Ok(of_text(&chunk.body, 0)),
    }
}

/// The same lines are other rows in another partition, or under another [`Chunk::deciding_quoting`].
pub fn as_read(digest: Digest, chunk: &Chunk, quoting: Option<Quoting>) -> Digest {
    let quoting: &[u8] = match quoting {
        Some(Quoting::Backslash) => b"\0backslash",
        Some(_) => b"\0none",
        None if chunk.constants.is_empty() => return digest,
        None => b"",
    };
    let folders = chunk.constants.folders();
    ring::digest::digest(
        &SHA256,
        &[digest.as_ref(), folders.as_os_str().as_encoded_bytes(), quoting].concat(),
    )
}

/// Of the rows that fit the columns, and of how many others were set aside.
pub fn of_text(fitting: &[u8], unfit: usize) -> Digest {
    let mut so_far = Context::new(&SHA256);
    so_far.update(split_line_end(fitting).0);
    finish_text(so_far, unfit)
}

/// Without that count, rows that were set aside at a chunk's end and fit by now would pass for new ones.
fn finish_text(mut fitting: Context, unfit: usize) -> Digest {
    fitting.update(&(unfit as u64).to_le_bytes());
    fitting.finish()
}

/// What it would be if the chunk ended after its first row, after its second, and so on. The rows that begin on the
/// `unfit` lines, which are in order, are only counted.
pub fn after_each_row(chunk: &Chunk, unfit: &[usize]) -> Result<Vec<Digest>> {
    let mut digests = Vec::new();
    if chunk.format == Format::Arrow {
        arrow(chunk, |so_far| digests.push(so_far.clone().finish()))?;
        return Ok(digests);
    }
    let ((header, records), mut so_far) = (chunk.records()?, Context::new(&SHA256));
    let (header, mut line_end) = split_line_end(&header);
    so_far.update(header);
    for record in &records {
        if unfit.binary_search(&record.line).is_err() {
            let (row, end) = split_line_end(&record.bytes);
            so_far.update(std::mem::replace(&mut line_end, end));
            so_far.update(row);
        }
        digests.push(finish_text(so_far.clone(), unfit.partition_point(|&line| line <= record.line)));
    }
    Ok(digests)
}

/// The last line of a file may get its end, or the rest of that, only when another is added.
fn split_line_end(text: &[u8]) -> (&[u8], &[u8]) {
    let line = text.strip_suffix(b"\n").unwrap_or(text);
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    text.split_at(line.len())
}

/// Of the values, since the bytes of a batch also depend on the rows around it.
fn arrow(chunk: &Chunk, mut after_row: impl FnMut(&Context)) -> Result<Context> {
    let (reader, mut so_far) = (StreamReader::try_new(&chunk.body[..], None)?, Context::new(&SHA256));
    for field in reader.schema().fields() {
        so_far.update(format!("{:?} {}\n", field.name(), plain(field.data_type())).as_bytes());
    }
    for batch in reader {
        let batch = batch?;
        let columns = without_dictionaries(&batch)?;
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
        let rows = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
        let mut rows = rows.iter();
        // Rows count even if they have no columns.
        for _ in 0..batch.num_rows() {
            so_far.update(rows.next().map_or(&[0], |row| row.data()));
            after_row(&so_far);
        }
    }
    Ok(so_far)
}

/// The width of a dictionary's keys may grow with the file.
fn plain(ty: &DataType) -> &DataType {
    if let DataType::Dictionary(_, values) = ty { values } else { ty }
}

fn without_dictionaries(batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
    batch.columns().iter().map(|column| Ok(cast(column, plain(column.data_type()))?)).collect()
}
