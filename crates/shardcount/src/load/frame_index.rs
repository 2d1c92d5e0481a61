//! Gives a data frame's index a column, if a file has it only in its metadata. The chunks have no metadata.

use std::io::{BufReader, BufWriter, Seek};
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use front::body::FrameIndex;

pub type Batches = Box<dyn RecordBatchReader>;

/// The indexes must fit the number of `rows` before any row is sent. So if that is not known, the batches are first copied.
pub fn with_columns(batches: Batches, indexes: Vec<FrameIndex>, rows: Option<usize>) -> Result<Batches> {
    if indexes.is_empty() {
        return Ok(batches);
    }
    let (batches, rows) = match rows {
        Some(rows) => (batches, rows),
        None => counted(batches)?,
    };
    indexes.iter().try_for_each(|index| index.check(rows)).context("bad_rows")?;
    let added = indexes.iter().map(|index| Arc::new(Field::new(&index.name, DataType::Int64, true)));
    let schema =
        Arc::new(Schema::new(Vec::from_iter(batches.schema().fields().iter().cloned().chain(added))));
    let (wider, mut before) = (schema.clone(), 0);
    let widen = move |batch: Result<RecordBatch, ArrowError>| {
        let (_, mut columns, rows) = batch?.into_parts();
        columns.extend(indexes.iter().map(|index| Arc::new(index.values(before, rows)) as ArrayRef));
        before += rows;
        RecordBatch::try_new(wider.clone(), columns)
    };
    Ok(Box::new(RecordBatchIterator::new(batches.map(widen), schema)))
}

fn counted(batches: Batches) -> Result<(Batches, usize)> {
    let mut copy = tempfile::tempfile().context("cannot copy it to a temporary file")?;
    let (mut writer, mut rows) = (StreamWriter::try_new(BufWriter::new(&copy), &batches.schema())?, 0);
    for batch in batches {
        let batch = batch?;
        writer.write(&batch)?;
        rows += batch.num_rows();
    }
    writer.into_inner()?.into_inner().map_err(|error| error.into_error())?;
    copy.rewind()?;
    Ok((Box::new(StreamReader::try_new(BufReader::new(copy), None)?), rows))
}
