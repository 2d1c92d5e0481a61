//! An Arrow stream, read to its very end.
//!
//! The library stops without a word at an end marker, at zeros, and where the input is cut between two messages. Whatever
//! follows would be left out, and a decompressor would never come to its checksum.

use std::io::{self, BufRead, Chain, Cursor, Read};

use anyhow::{Result, ensure};
use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;

pub struct ArrowStream<R> {
    reader: StreamReader<Watched<Chain<Cursor<Vec<u8>>, R>>>,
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

impl<R: BufRead> ArrowStream<R> {
    pub fn open(input: R) -> Result<Self> {
        let input = front::body::little_endian(input)?;
        let mut reader = StreamReader::try_new(Watched { input, begun: 0, has_ended: false }, None)?;
        reader.get_mut().begun = 0;
        Ok(Self { reader })
    }

    fn check_end(&mut self) -> Result<()> {
        let Watched { input, begun, has_ended } = self.reader.get_mut();
        // A stream needs no end marker.
        ensure!(!*has_ended || *begun == 0, "it is cut short");
        let advice = "more follows the end of its stream; if that is another, load each as a file of its own";
        ensure!(input.fill_buf()?.is_empty(), advice);
        Ok(())
    }
}

impl<R: BufRead> Iterator for ArrowStream<R> {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        let Some(batch) = self.reader.next() else {
            return self.check_end().err().map(|error| Err(ArrowError::IpcError(error.to_string())));
        };
        self.reader.get_mut().begun = 0;
        Some(batch)
    }
}

impl<R: BufRead> RecordBatchReader for ArrowStream<R> {
    fn schema(&self) -> SchemaRef {
        self.reader.schema()
    }
}
