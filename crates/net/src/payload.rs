//! A message's bytes, in chunks of a frame each.
//!
//! One buffer that doubles would copy a long message again and again, into fresh pages, on the I/O thread. Chunks are
//! written once, and their memory comes round again while it is still in the cache.

use std::collections::VecDeque;
use std::io;

use crate::frame::CHUNK_BYTES;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Payload {
    full: VecDeque<Vec<u8>>,
    /// Empty only if all of it is.
    last: Vec<u8>,
}

impl Payload {
    pub(crate) fn with_capacity(bytes: usize) -> Payload {
        Payload { full: VecDeque::new(), last: Vec::with_capacity(bytes) }
    }

    pub(crate) fn of(bytes: &[u8]) -> Payload {
        let mut payload = Payload::default();
        payload.extend(bytes);
        payload
    }

    pub(crate) fn len(&self) -> usize {
        self.full.len() * CHUNK_BYTES + self.last.len()
    }

    #[inline]
    pub(crate) fn extend(&mut self, mut bytes: &[u8]) {
        while let Some(fitting) = bytes.split_off(..CHUNK_BYTES - self.last.len()) {
            self.last.extend_from_slice(fitting);
            if bytes.is_empty() {
                return;
            }
            self.full.push_back(std::mem::replace(&mut self.last, Vec::with_capacity(CHUNK_BYTES)));
        }
        self.last.extend_from_slice(bytes);
    }

    pub(crate) fn start(&self) -> &[u8] {
        self.full.front().unwrap_or(&self.last)
    }

    /// Takes off the first chunk, unless it is the last.
    pub(crate) fn pop_part(&mut self) -> Option<Vec<u8>> {
        self.full.pop_front()
    }

    pub(crate) fn join(self) -> Vec<u8> {
        if self.full.is_empty() {
            return self.last;
        }
        let mut bytes = Vec::with_capacity(self.len());
        self.full.into_iter().chain([self.last]).for_each(|chunk| bytes.extend_from_slice(&chunk));
        bytes
    }
}

impl io::Write for Payload {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_same_however_it_is_written() {
        for len in [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES] {
            let bytes: Vec<u8> = (0..len).map(|place| (place % 251) as u8).collect();
            for cut in [1, 1000, CHUNK_BYTES] {
                let mut payload = Payload::default();
                bytes.chunks(cut).chain([&[][..]]).for_each(|piece| payload.extend(piece));
                assert_eq!(payload, Payload::of(&bytes));
                assert_eq!((payload.len(), payload.full.len()), (len, len.saturating_sub(1) / CHUNK_BYTES));
                assert_eq!(payload.join(), bytes);
            }
        }
    }
}
