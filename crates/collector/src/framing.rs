//! Cuts a TCP stream into syslog messages, as RFC 6587 describes: each has its length in front, or ends at a newline.

use std::io;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

const LONGEST_MESSAGE: u64 = 64 << 10;
/// Enough for any length that is meant seriously.
const LENGTH_BYTES: u64 = 9;

#[derive(Debug, PartialEq)]
pub enum Frame {
    Whole(Vec<u8>),
    /// It was too long, and has been skipped, or the stream ended within it.
    Broken,
}

/// What a connection's messages so far say of a number at the start of a line.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Framing {
    #[default]
    Unknown,
    Lines,
    Counted,
}

/// `None` at the end of the stream.
pub async fn next(
    stream: &mut (impl AsyncBufRead + Unpin),
    framing: &mut Framing,
) -> io::Result<Option<Frame>> {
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
    if *framing == Framing::Unknown {
        *framing = Framing::Lines;
    }
    line(stream, bytes).await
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

/// The last line of a stream needs no newline.
async fn line(stream: &mut (impl AsyncBufRead + Unpin), mut bytes: Vec<u8>) -> io::Result<Frame> {
    let mut too_long = false;
    while !bytes.ends_with(b"\n") && stream.take(LONGEST_MESSAGE).read_until(b'\n', &mut bytes).await? > 0 {
        if bytes.len() as u64 > LONGEST_MESSAGE {
            too_long = true;
            bytes.drain(..bytes.len() - 1);
        }
    }
    Ok(if too_long { Frame::Broken } else { Frame::Whole(bytes) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_framings_mix_and_a_bad_frame_spoils_no_other() {
        let long = "x".repeat(200_000);
        let text = format!("5 <1>\na<2>b\n200000 {long}<3>{long}\n7\n12:00 up\n<4>c\n9 <5>cut");
        let whole = |text: &str| Frame::Whole(text.into());
        for buffer in [1, 7, 1 << 20] {
            let (mut stream, mut frames) =
                (tokio::io::BufReader::with_capacity(buffer, text.as_bytes()), vec![]);
            let mut framing = Framing::default();
            while let Some(frame) = next(&mut stream, &mut framing).await.unwrap() {
                frames.push(frame);
            }
            let lines = [whole("7\n"), whole("12:00 up\n"), whole("<4>c\n"), Frame::Broken];
            assert_eq!(frames[..4], [whole("<1>\na"), whole("<2>b\n"), Frame::Broken, Frame::Broken]);
            assert_eq!(frames[4..], lines);
        }
    }
}
