//! Messages to and from one client, in bounded buffers.
//!
//! A message's length is checked before its body is awaited, and its fields are read from that body alone. The
//! library that writes our replies does neither when it reads, and panics on a message that is too short.

use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use host::Stream;
use pgwire::messages::PgWireBackendMessage as Backend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

use super::complaint::{Failure, Result, refusal, refuse, state};
use crate::FREE_BYTES;
use crate::connections::{ANSWER_BYTES_PER_SECOND, Connection};
use crate::intake::Source;
use crate::pace::Pace;

const READ_BYTES: usize = 1 << 10;
/// Replies are sent once there is this much of them, or when the client waits.
const WRITE_BYTES: usize = 32 << 10;
const LENGTH_BYTES: usize = 4;
const AFTER_FLUSH: Duration = Duration::from_secs(2);
const FAREWELL: Duration = Duration::from_secs(5);

pub struct Wire {
    stream: Box<dyn Stream>,
    pub connection: Connection,
    input: BytesMut,
    output: BytesMut,
    /// Why a reply could not be written. The connection then ends before anything later is sent.
    fault: Option<io::Error>,
    unread: Option<Unread>,
    /// How much is still to come of a `CopyData` message, which may have any length.
    data_left: usize,
}

/// How a client keeps up while many rows wait for it.
struct Unread {
    pace: Pace,
    since: Instant,
    sent_since: usize,
}

impl Wire {
    pub fn new(stream: Box<dyn Stream>, connection: Connection) -> Self {
        let (input, output) = Default::default();
        Self {
            stream: connection.watch(stream),
            connection,
            input,
            output,
            fault: None,
            unread: None,
            data_left: 0,
        }
    }

    /// A connection's first message, which has no tag.
    pub async fn receive_startup(&mut self, limit: usize) -> Result<Vec<u8>> {
        self.body(0, limit).await
    }

    /// The next message's tag and body.
    pub async fn receive(&mut self, limit: usize) -> Result<(u8, Vec<u8>)> {
        Ok((self.next_tag().await?, self.body(1, limit).await?))
    }

    /// Like [`Self::receive`], but drops what a client still sends of a `COPY` that has been refused, a piece at a time.
    pub async fn receive_request(&mut self, limit: usize) -> Result<(u8, Vec<u8>)> {
        match self.piece_of_data().await? {
            Some(_) => Ok((b'd', Vec::new())),
            None => self.receive(limit).await,
        }
    }

    /// `None` if a message other than `CopyData` comes next.
    async fn piece_of_data(&mut self) -> Result<Option<Bytes>> {
        if self.data_left == 0 {
            if self.next_tag().await? != b'd' {
                return Ok(None);
            }
            self.data_left = self.length(1).await?;
            self.input.advance(1 + LENGTH_BYTES);
        }
        if self.input.is_empty() && self.data_left > 0 {
            self.input.reserve(FREE_BYTES);
            self.fill(1).await?;
        }
        let piece = self.input.split_to(self.data_left.min(self.input.len()));
        self.data_left -= piece.len();
        Ok(Some(piece.freeze()))
    }

    async fn next_tag(&mut self) -> io::Result<u8> {
        self.fill(1).await.map(|()| self.input[0])
    }

    /// Whether a `Sync` comes before any message but `Flush` and `Close`, which run nothing and cannot fail. All messages are left where they are.
    pub async fn is_sync_next(&mut self) -> io::Result<bool> {
        let (mut start, mut is_flushed) = (0, false);
        while start < READ_BYTES {
            let head = self.fill(start + 1 + LENGTH_BYTES);
            // After a `Flush` the client may be waiting for a reply, and send nothing until it has that.
            match tokio::time::timeout(if is_flushed { AFTER_FLUSH } else { Duration::MAX }, head).await {
                Ok(filled) => filled?,
                Err(_) => break,
            }
            match self.input[start] {
                b'H' => is_flushed = true,
                b'C' => {}
                tag => return Ok(tag == b'S'),
            }
            start += 1 + ((&self.input[start + 1..]).get_u32() as usize).max(LENGTH_BYTES);
        }
        Ok(false)
    }

    async fn body(&mut self, tag_bytes: usize, limit: usize) -> Result<Vec<u8>> {
        let (head, length) = (tag_bytes + LENGTH_BYTES, self.length(tag_bytes).await?);
        if length > limit {
            return refuse(state::PROGRAM_LIMIT_EXCEEDED, format!("a message is longer than {limit} bytes"));
        }
        self.fill(head + length).await?;
        let body = self.input[head..head + length].to_vec();
        self.input.advance(head + length);
        Ok(body)
    }

    /// Of the next message's body.
    async fn length(&mut self, tag_bytes: usize) -> Result<usize> {
        self.fill(tag_bytes + LENGTH_BYTES).await?;
        ((&self.input[tag_bytes..]).get_u32() as usize).checked_sub(LENGTH_BYTES).ok_or_else(malformed)
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.input.len() < bytes {
            self.input.reserve(READ_BYTES);
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Returns when the client has gone. What it sends meanwhile is kept for later.
    pub async fn hung_up(&mut self) -> io::Error {
        match self.fill(FREE_BYTES).await {
            Ok(()) => std::future::pending().await,
            Err(error) => error,
        }
    }

    /// Between messages: the session holds `bytes`. Left alone, it would also keep room for its longest message each way.
    pub fn rest(&mut self, bytes: usize) {
        for buffer in [&mut self.input, &mut self.output] {
            if buffer.len() < READ_BYTES {
                *buffer = BytesMut::from(&buffer[..]);
            }
        }
        self.connection.keeps(self.input.len() + bytes);
    }

    /// Returns if the client fetches its rows too slowly while memory is short. Other requests buy it no time.
    pub fn overdue(&mut self, has_unread_rows: bool) -> impl Future<Output = ()> + use<> {
        let mut pace = Pace::new(ANSWER_BYTES_PER_SECOND);
        if let Some(unread) = self.unread.take() {
            pace = unread.pace;
            pace.record(unread.since.elapsed(), unread.sent_since);
        }
        let (connection, slack) = (self.connection.clone(), pace.slack());
        self.unread = has_unread_rows.then(|| Unread { pace, since: Instant::now(), sent_since: 0 });
        async move {
            if has_unread_rows { connection.until_overdue(slack).await } else { std::future::pending().await }
        }
    }

    pub fn put(&mut self, message: Backend) {
        if let Err(error) = message.encode(&mut self.output) {
            self.fault = Some(io::Error::other(error));
        }
    }

    /// A message whose body is written in place. If that fails, nothing of it is sent.
    pub fn put_with(&mut self, tag: u8, body: impl FnOnce(&mut BytesMut)) {
        let start = self.output.len();
        self.output.extend_from_slice(&[tag, 0, 0, 0, 0]);
        body(&mut self.output);
        let counted = &mut self.output[start + 1..];
        let length = counted.len() as u32;
        counted[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        if let Some(fault) = self.fault.take() {
            return Err(fault);
        }
        if let Some(unread) = &mut self.unread {
            unread.sent_since += self.output.len();
        }
        self.stream.write_all_buf(&mut self.output).await?;
        self.stream.flush().await
    }

    /// Between two replies of which there may be many: sends a full buffer, and lets other connections have a turn.
    pub async fn make_room(&mut self) -> io::Result<()> {
        tokio::task::coop::consume_budget().await;
        if self.output.len() < WRITE_BYTES { Ok(()) } else { self.flush().await }
    }

    /// Under TLS, a client takes an end without a goodbye for a failure.
    pub async fn close(&mut self) -> io::Result<()> {
        let close = async {
            self.flush().await?;
            self.stream.shutdown().await
        };
        tokio::time::timeout(FAREWELL, close).await?
    }

    /// Tells the client why, if it is still there.
    pub async fn hang_up(&mut self, failure: Failure) -> io::Result<()> {
        match failure {
            Failure::Disconnected(error) => Err(error),
            Failure::Refused(complaint) => {
                self.put(complaint.error("FATAL"));
                self.close().await
            }
        }
    }
}

/// The rows of a `COPY FROM`.
impl Source for &mut Wire {
    type Error = Failure;

    fn declared_length(&self) -> Option<u64> {
        None
    }

    async fn next_bytes(&mut self) -> Result<Option<Bytes>> {
        loop {
            if let Some(piece) = self.piece_of_data().await? {
                return Ok(Some(piece));
            }
            match self.receive(FREE_BYTES).await?.0 {
                b'c' => return Ok(None),
                b'f' => {
                    return refuse(
                        state::QUERY_CANCELED,
                        "the client gave the COPY up, and nothing was stored",
                    );
                }
                // A driver sends these before it knows that its statement is a COPY.
                b'H' | b'S' => {}
                _ => return Err(malformed()),
            }
        }
    }
}

pub fn malformed() -> Failure {
    refusal(state::PROTOCOL_VIOLATION, "a message does not follow PostgreSQL's protocol")
}

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    text.ok_or_else(|| refusal(state::CHARACTER_NOT_IN_REPERTOIRE, "send text in UTF-8, without NUL"))
}

/// What is left of a message's body.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    fn bytes(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(malformed)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.bytes(N)?.try_into().expect("it has that length"))
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    /// Up to a NUL.
    pub fn text(&mut self) -> Result<&'a str> {
        let with_end = self.bytes(memchr::memchr(0, self.0).ok_or_else(malformed)? + 1)?;
        utf8(&with_end[..with_end.len() - 1])
    }

    /// Bytes after their length, or NULL.
    pub fn value(&mut self) -> Result<Option<&'a [u8]>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.bytes(length as usize).map(Some),
        }
    }

    /// Items after their number.
    pub fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.u16()?).map(|_| item(self)).collect()
    }

    pub fn end(self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { Err(malformed()) }
    }
}
