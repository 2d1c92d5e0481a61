//! Cuts a TCP stream into syslog messages, as RFC 6587 describes: each has its length in front, or ends at a newline.

use std::io;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

const LONGEST_MESSAGE: u64 = 64 << 10;
/// Enough for any length that is meant seriously, and the space after it.
const LENGTH_BYTES: u64 = 10;

#[derive(Debug, PartialEq)]
pub enum Frame {
    Whole(Vec<u8>),
    /// It was too long, and has been skipped, or the stream ended within it.
    Broken,
}

/// `None` at the end of the stream.
pub async fn next(stream: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Option<Frame>> {
    let mut bytes = Vec::new();
    let Some(first) = stream.fill_buf().await?.first() else { return Ok(None) };
    if first.is_ascii_digit() {
        while bytes.last().is_none_or(u8::is_ascii_digit) && (bytes.len() as u64) < LENGTH_BYTES {
            let Ok(byte) = stream.read_u8().await else { return Ok(Some(Frame::Broken)) };
            bytes.push(byte);
        }
        if let Some(length) = bytes.strip_suffix(b" ").and_then(|n| str::from_utf8(n).ok()?.parse().ok()) {
            return Ok(Some(counted(stream, length).await.unwrap_or(Frame::Broken)));
        }
    }
    Ok(Some(line(stream, bytes).await.unwrap_or(Frame::Broken)))
}

async fn counted(stream: &mut (impl AsyncBufRead + Unpin), length: u64) -> io::Result<Frame> {
    let (mut rest, mut bytes) = (stream.take(length), Vec::new());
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
            while let Some(frame) = next(&mut stream).await.unwrap() {
                frames.push(frame);
            }
            let lines = [whole("7\n"), whole("12:00 up\n"), whole("<4>c\n"), Frame::Broken];
            assert_eq!(frames[..4], [whole("<1>\na"), whole("<2>b\n"), Frame::Broken, Frame::Broken]);
            assert_eq!(frames[4..], lines);
        }
    }
}
