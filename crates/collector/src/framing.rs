//! Cuts a TCP stream into syslog messages, as RFC 6587 describes: each has its length in front, or ends at a newline or a NUL.
//!
//! The first message shows which of those two its sender uses. The other then ends a message only before a priority.
//! A run of NULs is a hole in a file, and shows nothing.

use std::io::{self, Cursor};
use std::time::Duration;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio::time::{Instant, timeout_at};

const LONGEST_MESSAGE: u64 = 64 << 10;
/// Enough for any length that is meant seriously.
const LENGTH_BYTES: u64 = 9;
/// How long a connection's first whole lines wait for the rest of their message, which they may not have.
const WAIT_FOR_MORE: Duration = Duration::from_millis(400);

#[derive(Debug, PartialEq)]
pub enum Frame {
    Whole(Vec<u8>),
    /// It was too long, and has been skipped, or the stream ended within it.
    Broken,
}

/// How a connection's messages have been framed so far.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Framing {
    #[default]
    Unknown,
    Lines,
    Nuls,
    Counted,
}

/// A connection's first bytes.
pub struct Opening {
    pub bytes: Vec<u8>,
    pub framing: Framing,
    /// Whether the connection failed within a line, which is left out.
    pub is_broken: bool,
}

/// Takes as many first bytes off a stream as show whether its first message has several lines and ends at a NUL. They must be
/// [`put_back`] before [`next`] reads it.
pub async fn opening(stream: &mut (impl AsyncBufRead + Unpin)) -> Opening {
    let (mut bytes, mut deadline, mut line) = (Vec::new(), None, 0);
    while bytes.len() as u64 <= LONGEST_MESSAGE {
        let arrived = if bytes.ends_with(b"\n") {
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + WAIT_FOR_MORE);
            timeout_at(deadline, stream.fill_buf()).await.unwrap_or(Ok(&[]))
        } else {
            stream.fill_buf().await
        };
        let Ok(arrived) = arrived else {
            let is_broken = bytes.drain(line..).count() > 0;
            return Opening { bytes, framing: Framing::Unknown, is_broken };
        };
        let end = arrived.iter().position(|byte| matches!(byte, b'\n' | 0));
        let (piece, after) = arrived.split_at(end.map_or(arrived.len(), |end| end + 1));
        if piece.is_empty() || bytes.is_empty() && !may_start_with_priority(piece) {
            break;
        }
        let (length, is_a_hole) = (piece.len(), after.first() == Some(&0));
        bytes.extend(piece);
        stream.consume(length);
        if line > 0 && may_start_with_priority(&bytes[line..]) && bytes[line..].contains(&b'>') {
            break;
        }
        match bytes.last() {
            Some(0) if line > 0 && !is_a_hole => {
                return Opening { bytes, framing: Framing::Nuls, is_broken: false };
            }
            Some(0) => break,
            Some(b'\n') => line = bytes.len(),
            _ => {}
        }
    }
    Opening { bytes, framing: Framing::Unknown, is_broken: false }
}

/// The framing looks ahead in what is buffered, so the first bytes share a buffer with those that have come behind them.
pub fn put_back<R: AsyncRead + Unpin>(
    mut first: Vec<u8>,
    mut stream: BufReader<R>,
) -> impl AsyncBufRead + Unpin {
    first.extend(stream.buffer());
    stream.consume(stream.buffer().len());
    Cursor::new(first).chain(stream)
}

/// `None` at the end of the stream.
pub async fn next(
    stream: &mut (impl AsyncBufRead + Unpin),
    framing: &mut Framing,
) -> io::Result<Option<Frame>> {
    while let hole @ 1.. = stream.fill_buf().await?.iter().take_while(|&&byte| byte == 0).count() {
        stream.consume(hole);
        if *framing == Framing::Nuls {
            *framing = Framing::Unknown;
        }
    }
    if stream.fill_buf().await?.is_empty() {
        return Ok(None);
    }
    Ok(Some(frame(stream, framing).await.unwrap_or(Frame::Broken)))
}

async fn frame(stream: &mut (impl AsyncBufRead + Unpin), framing: &mut Framing) -> io::Result<Frame> {
    let mut bytes = Vec::new();
    while (bytes.len() as u64) < LENGTH_BYTES && take_if(stream, &mut bytes, u8::is_ascii_digit).await? {}
    let length = str::from_utf8(&bytes).ok().and_then(|digits| digits.parse::<u64>().ok());
    if let Some(length) = length
        && take_if(stream, &mut bytes, |&byte| byte == b' ').await?
    {
        let start = bytes.len();
        // A message's second line may begin with a number too, and that must not swallow the messages after it.
        let is_length = *framing == Framing::Counted
            || length > 2
                && (*framing == Framing::Unknown || length <= LONGEST_MESSAGE)
                && take_if(stream, &mut bytes, |&byte| byte == b'<').await?
                && take_if(stream, &mut bytes, u8::is_ascii_digit).await?;
        if is_length {
            *framing = Framing::Counted;
            return counted(stream, length, bytes.split_off(start)).await;
        }
    }
    line(stream, bytes, framing).await
}

/// Moves the stream's next byte to `bytes` if it is wanted.
async fn take_if(
    stream: &mut (impl AsyncBufRead + Unpin),
    bytes: &mut Vec<u8>,
    is_wanted: fn(&u8) -> bool,
) -> io::Result<bool> {
    let Some(byte) = stream.fill_buf().await?.first().copied().filter(is_wanted) else { return Ok(false) };
    stream.consume(1);
    bytes.push(byte);
    Ok(true)
}

/// `bytes` are the first of the message.
async fn counted(
    stream: &mut (impl AsyncBufRead + Unpin),
    length: u64,
    mut bytes: Vec<u8>,
) -> io::Result<Frame> {
    let mut rest = stream.take(length - bytes.len() as u64);
    if length > LONGEST_MESSAGE {
        return tokio::io::copy_buf(&mut rest, &mut tokio::io::sink()).await.map(|_| Frame::Broken);
    }
    rest.read_to_end(&mut bytes).await?;
    Ok(if bytes.len() as u64 == length { Frame::Whole(bytes) } else { Frame::Broken })
}

/// The last line of a stream needs no end.
async fn line(
    stream: &mut (impl AsyncBufRead + Unpin),
    mut bytes: Vec<u8>,
    framing: &mut Framing,
) -> io::Result<Frame> {
    let mut too_long = false;
    while let arrived @ [_, ..] = stream.fill_buf().await? {
        let end = arrived.iter().position(|byte| matches!(byte, b'\n' | 0));
        let (piece, after) = arrived.split_at(end.map_or(arrived.len(), |end| end + 1));
        let (length, last, next) = (piece.len(), piece[piece.len() - 1], after.first().copied());
        let priority_follows = may_start_with_priority(after);
        too_long |= (bytes.len() + length) as u64 > LONGEST_MESSAGE;
        bytes.extend(if too_long { &[] } else { piece });
        let is_open =
            *framing == Framing::Unknown || *framing == Framing::Nuls && !may_start_with_priority(&bytes);
        let goes_on_to_a_nul = is_open && goes_on_to_a_nul(after);
        stream.consume(length);
        let ends = match (last, *framing) {
            (0, Framing::Lines) => next.is_none_or(|next| next == 0) || priority_follows,
            (0, _) => next != Some(b'\n'),
            // Text without priorities may be a file, in which a stray NUL must not join the lines.
            (b'\n', so_far) if !may_start_with_priority(&bytes) => {
                so_far != Framing::Nuls || !goes_on_to_a_nul
            }
            (b'\n', Framing::Nuls) => may_start_with_priority(stream.fill_buf().await?),
            (b'\n', _) => !goes_on_to_a_nul,
            _ => false,
        };
        if ends {
            if *framing != Framing::Counted {
                *framing = if last == 0 { Framing::Nuls } else { Framing::Lines };
            }
            break;
        }
    }
    Ok(if too_long { Frame::Broken } else { Frame::Whole(bytes) })
}

/// Such as `<13>`, as far as it has arrived.
fn may_start_with_priority(bytes: &[u8]) -> bool {
    let Some(rest) = bytes.strip_prefix(b"<") else { return false };
    let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
    digits <= 3 && rest.get(digits).is_none_or(|&byte| byte == b'>' && digits > 0)
}

/// Whether a single NUL comes before any line that starts with a priority.
fn goes_on_to_a_nul(lines: &[u8]) -> bool {
    let lines = lines.split_inclusive(|&byte| byte == b'\n');
    let is_single = |line: &[u8]| Some(line.get(line.iter().position(|&byte| byte == 0)? + 1) != Some(&0));
    lines.take_while(|line| !may_start_with_priority(line)).find_map(is_single) == Some(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn frames(text: &str, buffer: usize) -> Vec<Frame> {
        let mut stream = BufReader::with_capacity(buffer, text.as_bytes());
        let Opening { bytes: first, mut framing, .. } = opening(&mut stream).await;
        let (mut stream, mut frames) = (put_back(first, stream), vec![]);
        while let Some(frame) = next(&mut stream, &mut framing).await.unwrap() {
            frames.push(frame);
        }
        frames
    }

    fn whole(text: &str) -> Frame {
        Frame::Whole(text.into())
    }

    #[tokio::test]
    async fn both_framings_mix_and_a_bad_frame_spoils_no_other() {
        let long = "x".repeat(200_000);
        let text = format!("5 <1>\na<2>b\n200000 {long}<3>{long}\n7\n12:00 up\n<4>c\n9 <5>cut");
        for buffer in [1, 7, 1 << 20] {
            let frames = frames(&text, buffer).await;
            let lines = [whole("7\n"), whole("12:00 up\n"), whole("<4>c\n"), Frame::Broken];
            assert_eq!(frames[..4], [whole("<1>\na"), whole("<2>b\n"), Frame::Broken, Frame::Broken]);
            assert_eq!(frames[4..], lines);
        }
    }

    #[tokio::test]
    async fn a_hole_in_a_file_costs_no_line() {
        for (zeros, buffer) in [(1, 99), (2, 1), (4096, 7), (100_000, 8192)] {
            let text = format!("a\nb\n{}c\nd\n", "\0".repeat(zeros));
            assert_eq!(frames(&text, buffer).await, ["a\n", "b\n", "c\n", "d\n"].map(whole));
        }
    }

    #[tokio::test]
    async fn a_message_may_hold_the_byte_with_which_its_sender_does_not_end_messages() {
        for (buffers, messages) in [
            (&[1, 7, 99][..], ["<1>a\0", "<2>two\n lines\0", "<3>c\n\0"]),
            (&[1, 7, 99], ["<1>two\n lines\0", "<2>b\n", "<3>c\n"]),
            (&[99], ["<1>a\0", "<2>b\n<reply>\n</reply>\0", "<3>c\0"]),
            (&[99], ["<1>a\n", "<2>b\0c\n", "<3>d\0"]),
        ] {
            for &buffer in buffers {
                assert_eq!(frames(&messages.concat(), buffer).await, messages.map(whole));
            }
        }
    }
}
