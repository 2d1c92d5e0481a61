//! An Arrow stream or file, read to its very end.
//!
//! The library stops without a word at an end marker, at zeros, and where the input is cut between two messages. Whatever
//! follows would be left out, and a decompressor would never come to its checksum.

use std::io::{self, BufRead, Chain, Cursor, Read};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;

/// A file is a stream between these bytes, with an index and its length before the second.
const MAGIC: &[u8] = b"ARROW1";
/// Writers pad to a multiple of 8 or of 64 bytes.
const ALIGNMENT: usize = 64;
const LONGEST_INDEX: u64 = 256 << 20;
const LONGEST_BARE_SCHEMA: usize = 1 << 20;
/// Each message begins with this, and its length.
const MARKER: [u8; 4] = [0xff; 4];

/// An input whose first bytes have been read, and put back.
type Begun<R> = Chain<Cursor<Vec<u8>>, R>;

pub struct ArrowInput<R> {
    reader: StreamReader<Watched<Begun<Begun<R>>>>,
    is_file: bool,
}

struct Watched<R> {
    input: R,
    /// How many bytes have been read since the last whole batch.
    begun: usize,
    has_ended: bool,
}

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // The library would take a decompressor's complaint of this kind for the end of the stream.
        let read = self.input.read(buffer).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::other(error),
            _ => error,
        })?;
        self.begun += read;
        self.has_ended |= read == 0 && !buffer.is_empty();
        Ok(read)
    }
}

/// Polars begins a file with a schema that has no marker and no length, so it ends where the next message begins.
/// Gives what was read, with those put in if they were missing.
fn framed_schema(input: &mut impl Read) -> Result<Vec<u8>> {
    let mut word = [0; 4];
    input.read_exact(&mut word).context("it is cut short")?;
    let mut read = word.to_vec();
    // That is where the schema's root is, and too little for a length.
    if u32::from_le_bytes(word) != 4 {
        return Ok(read);
    }
    while read.len() < LONGEST_BARE_SCHEMA && input.read_exact(&mut word).is_ok() {
        if word == MARKER && arrow::ipc::root_as_message(&read).is_ok() {
            return Ok([&MARKER[..], &(read.len() as u32).to_le_bytes(), &read, &MARKER].concat());
        }
        read.extend(word);
    }
    bail!("its schema is cut short or damaged")
}

impl<R: BufRead> ArrowInput<R> {
    pub fn open(mut input: R) -> Result<Self> {
        let after_magic = input.fill_buf()?.strip_prefix(MAGIC);
        let padding = after_magic.map(|rest| rest.iter().take_while(|&&byte| byte == 0).count());
        input.consume(padding.map_or(0, |padding| MAGIC.len() + padding));
        let start = if padding.is_some() { framed_schema(&mut input)? } else { Vec::new() };
        let input = front::body::little_endian(Cursor::new(start).chain(input))?;
        let mut reader = StreamReader::try_new(Watched { input, begun: 0, has_ended: false }, None)?;
        reader.get_mut().begun = 0;
        Ok(Self { reader, is_file: padding.is_some() })
    }

    fn check_end(&mut self) -> Result<()> {
        let Watched { input, begun, has_ended } = self.reader.get_mut();
        // A stream needs no end marker.
        ensure!(!*has_ended || *begun == 0, "it is cut short");
        if !self.is_file {
            let advice =
                "more follows the end of its stream; if that is another, load each as a file of its own";
            ensure!(input.fill_buf()?.is_empty(), advice);
            return Ok(());
        }
        let mut rest = Vec::new();
        input.take(LONGEST_INDEX).read_to_end(&mut rest)?;
        let index = rest.strip_suffix(MAGIC).and_then(<[u8]>::split_last_chunk);
        let padding =
            index.and_then(|(index, &length)| index.len().checked_sub(u32::from_le_bytes(length) as usize));
        ensure!(
            padding.is_some_and(|padding| padding < ALIGNMENT),
            "its index does not follow its last batch, so it is cut short, damaged, or several files in one"
        );
        Ok(())
    }
}

impl<R: BufRead> Iterator for ArrowInput<R> {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        let Some(batch) = self.reader.next() else {
            return self.check_end().err().map(|error| Err(ArrowError::IpcError(error.to_string())));
        };
        self.reader.get_mut().begun = 0;
        Some(batch)
    }
}

impl<R: BufRead> RecordBatchReader for ArrowInput<R> {
    fn schema(&self) -> SchemaRef {
        self.reader.schema()
    }
}
