//! gzip and zstd around a whole body or file.

use std::io::{self, BufRead, Read};

use bytes::Bytes;

use super::{BodyError, MAX_BODY_BYTES};

/// RFC 9659 limits zstd in HTTP to a window of 8 MiB, which bounds the decoder's memory.
const HTTP_WINDOW_LOG: u32 = 23;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Zstd,
}

impl Compression {
    /// By a file's first bytes.
    pub fn of(start: &[u8]) -> Option<Self> {
        match start {
            [0x1f, 0x8b, ..] => Some(Self::Gzip),
            // A frame of data, or a skippable one, with which `pzstd` begins.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            _ => None,
        }
    }

    /// Reads on through all the members or frames that follow each other.
    pub fn reader<'a>(self, input: impl BufRead + 'a, window_log: u32) -> io::Result<Box<dyn Read + 'a>> {
        match self {
            Self::Gzip => Ok(Box::new(flate2::bufread::MultiGzDecoder::new(input))),
            Self::Zstd => {
                let mut decoder = zstd::Decoder::with_buffer(input)?;
                decoder.window_log_max(window_log)?;
                Ok(Box::new(decoder))
            }
        }
    }

    /// Measures the body before it keeps any of it, so one that is refused takes no memory.
    pub fn unpack(self, body: &[u8]) -> Result<Bytes, BodyError> {
        let unpack = || {
            let mut measured = self.reader(body, HTTP_WINDOW_LOG)?.take(MAX_BODY_BYTES as u64 + 1);
            let length = io::copy(&mut measured, &mut io::sink())? as usize;
            if length > MAX_BODY_BYTES {
                return Ok(None);
            }
            let mut bytes = vec![0; length];
            self.reader(body, HTTP_WINDOW_LOG)?.read_exact(&mut bytes).map(|()| Some(bytes.into()))
        };
        let format = if self == Self::Gzip { "gzip" } else { "zstd" };
        let bytes = unpack().map_err(|error| BodyError::Unreadable { format, reason: error.to_string() })?;
        bytes.ok_or(BodyError::UnpacksTooLarge)
    }
}
