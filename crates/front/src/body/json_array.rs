//! Turns a JSON array of any length into one element a line, as it is read.
//!
//! It only tells strings from the rest, and counts brackets. Each line is then parsed as NDJSON, which finds any other
//! mistake. An element stays on the line where it began, unless an earlier element has taken that line.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read};

/// Whether text that begins so is an array of objects.
pub fn is_array(start: &[u8]) -> bool {
    let inside = start.trim_ascii_start().strip_prefix(b"[");
    inside.is_some_and(|inside| matches!(inside.trim_ascii_start().first(), Some(b'{' | b']')))
}

/// Follows JSON byte by byte.
#[derive(Default)]
pub(super) struct Strings {
    is_open: bool,
    is_escaped: bool,
}

impl Strings {
    /// Whether the next byte belongs to a string, as its quotes do.
    pub fn holds(&mut self, byte: u8) -> bool {
        let was_open = self.is_open;
        self.is_open ^= byte == b'"' && !self.is_escaped;
        self.is_escaped = was_open && !self.is_escaped && byte == b'\\';
        was_open || self.is_open
    }
}

pub struct ArrayLines<R> {
    input: R,
    state: State,
}

#[derive(Default)]
struct State {
    ready: VecDeque<u8>,
    /// The brackets and braces that are open.
    depth: usize,
    strings: Strings,
    lines_read: usize,
    lines_written: usize,
}

impl<R> ArrayLines<R> {
    pub fn new(input: R) -> Self {
        Self { input, state: State::default() }
    }
}

impl<R: BufRead> Read for ArrayLines<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.state.ready.is_empty() {
            let bytes = self.input.fill_buf()?;
            if bytes.is_empty() {
                return if self.state.depth == 0 { Ok(0) } else { Err(self.state.error("is not closed")) };
            }
            let taken = bytes.len().min(out.len().max(1));
            bytes[..taken].iter().try_for_each(|&byte| self.state.take(byte))?;
            self.input.consume(taken);
        }
        self.state.ready.read(out)
    }
}

impl State {
    fn take(&mut self, byte: u8) -> io::Result<()> {
        self.lines_read += usize::from(byte == b'\n');
        if self.depth > 1 && self.strings.holds(byte) {
            self.write(byte);
            return Ok(());
        }
        match (self.depth, byte) {
            (0 | 1, b' ' | b'\t' | b'\r' | b'\n') | (1, b',') => {}
            (0, b'[') => self.depth = 1,
            (0, _) => return Err(self.error("is followed by other text")),
            (1, b']') => self.depth = 0,
            (1, b'{') => {
                (self.lines_written..self.lines_read).for_each(|_| self.write(b'\n'));
                self.write(byte);
                self.depth = 2;
            }
            (1, _) => return Err(self.error("has an element that is not an object")),
            (_, b'\n') => self.write(b' '),
            _ => {
                self.write(byte);
                self.depth += usize::from(matches!(byte, b'[' | b'{'));
                self.depth -= usize::from(matches!(byte, b']' | b'}'));
                if self.depth == 1 {
                    self.write(b'\n');
                }
            }
        }
        Ok(())
    }

    fn write(&mut self, byte: u8) {
        self.lines_written += usize::from(byte == b'\n');
        self.ready.push_back(byte);
    }

    fn error(&self, flaw: &str) -> io::Error {
        io::Error::new(ErrorKind::InvalidData, format!("the array {flaw}, on line {}", self.lines_read + 1))
    }
}
