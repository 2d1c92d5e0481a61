//! An Arrow file, read by the index at its end, since its dictionaries may follow the batches that use them.
//!
//! The library's reader believes any index. Of two files in one it would read the first by the index of the second.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::FileDecoder;
use arrow::ipc::{self, Block, MetadataVersion};
use indicatif::ProgressBar;

/// A file begins with these bytes. It ends with its index, the length of that, and these again.
pub const MAGIC: &[u8] = b"ARROW1";
const TAIL_BYTES: u64 = 4 + MAGIC.len() as u64;
/// Before the index there is an end marker, and padding to a multiple of 8 or of 64 bytes.
const LONGEST_GAP: u64 = 8 + 63;
const LONGEST_INDEX: u64 = 256 << 20;
const DAMAGED: &str =
    "its index does not follow its last batch, so it is cut short, damaged, or several files in one";

pub struct ArrowFile {
    file: File,
    schema: SchemaRef,
    decoder: FileDecoder,
    batches: std::vec::IntoIter<Block>,
    bar: ProgressBar,
}

impl ArrowFile {
    /// Gives `None` for a pipe, a stream, or what is compressed.
    pub fn in_place(path: &Path, bar: &ProgressBar) -> Result<Option<Self>> {
        if !path.is_file() {
            return Ok(None);
        }
        let file = File::open(path)?;
        let has_magic = read(&file, 0, MAGIC.len() as u64).is_ok_and(|start| start == MAGIC);
        has_magic.then(|| Self::open(file, bar.clone())).transpose()
    }

    pub fn by_a_copy(input: impl Read) -> Result<Self> {
        Self::open(super::cut::temporary_copy(input)?, ProgressBar::hidden())
    }

    fn open(file: File, bar: ProgressBar) -> Result<Self> {
        let (index_at, index) = read_index(&file).context(DAMAGED)?;
        let index = ipc::root_as_footer(&index).ok().context(DAMAGED)?;
        let schema = index.schema().context(DAMAGED)?;
        ensure!(
            schema.endianness().equals_to_target_endianness(),
            "it is big-endian; write it as little-endian"
        );
        let [dictionaries, batches] = [index.dictionaries(), index.recordBatches()]
            .map(|blocks| Vec::from_iter(blocks.into_iter().flatten().copied()));
        let ends: Option<Vec<_>> = dictionaries.iter().chain(&batches).map(end_of).collect();
        let is_whole = match ends.context(DAMAGED)?.into_iter().max() {
            Some(end) => index_at.checked_sub(end).is_some_and(|gap| gap <= LONGEST_GAP),
            // Where the first schema ends is not known, since Polars writes it without a length.
            None => {
                index_at < LONGEST_INDEX
                    && memchr::memmem::rfind(&read(&file, 0, index_at)?, MAGIC) == Some(0)
            }
        };
        ensure!(is_whole, DAMAGED);

        let schema = Arc::new(ipc::convert::fb_to_schema(schema));
        // This version lets each message have its own, which need not be that of the index.
        let mut decoder = FileDecoder::new(schema.clone(), MetadataVersion::V1);
        for block in &dictionaries {
            decoder.read_dictionary(block, &read_block(&file, block, &bar)?)?;
        }
        Ok(Self { file, schema, decoder, batches: batches.into_iter(), bar })
    }

    fn batch(&self, block: &Block) -> Result<RecordBatch, ArrowError> {
        let batch = self.decoder.read_record_batch(block, &read_block(&self.file, block, &self.bar)?)?;
        batch.ok_or_else(|| ArrowError::IpcError("a batch is damaged".into()))
    }
}

/// Gives its place too.
fn read_index(file: &File) -> Option<(u64, Vec<u8>)> {
    let tail_at = file.metadata().ok()?.len().checked_sub(TAIL_BYTES)?;
    let tail = read(file, tail_at, TAIL_BYTES).ok()?;
    let length = u64::from(u32::from_le_bytes(*tail.strip_suffix(MAGIC)?.first_chunk()?));
    let at = tail_at.checked_sub(length).filter(|_| length < LONGEST_INDEX)?;
    Some((at, read(file, at, length).ok()?))
}

/// Gives `None` if no block can have these lengths. A message begins with a marker and a length.
fn end_of(block: &Block) -> Option<u64> {
    let message = u64::try_from(block.metaDataLength()).ok().filter(|&length| length >= 8)?;
    let (start, body) = (u64::try_from(block.offset()).ok()?, u64::try_from(block.bodyLength()).ok()?);
    (start + message).checked_add(body)
}

fn read_block(file: &File, block: &Block, bar: &ProgressBar) -> io::Result<Buffer> {
    let length = block.metaDataLength() as u64 + block.bodyLength() as u64;
    bar.inc(length);
    Ok(Buffer::from_vec(read(file, block.offset() as u64, length)?))
}

fn read(file: &File, at: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, at).map(|()| bytes)
}

impl Iterator for ArrowFile {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.batches.next().map(|block| self.batch(&block))
    }
}

impl RecordBatchReader for ArrowFile {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}
