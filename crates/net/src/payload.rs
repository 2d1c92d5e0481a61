//! A message's bytes, in chunks of a frame each.
//!
//! One buffer that doubles would copy a long message again and again, into fresh pages, on the I/O thread. Chunks are
//! written once, and their memory comes round again while it is still in the cache.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::frame::CHUNK_BYTES;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Payload {
    full: VecDeque<Bytes>,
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
            self.full.push_back(std::mem::replace(&mut self.last, Vec::with_capacity(CHUNK_BYTES)).into());
        }
        self.last.extend_from_slice(bytes);
    }

    /// Like [`Payload::extend`], but the chunks that lie wholly within `bytes` share its memory.
    fn extend_shared(&mut self, mut bytes: Bytes) {
        self.extend(&bytes.split_to(bytes.len().min(CHUNK_BYTES - self.last.len())));
        if !bytes.is_empty() {
            self.full.push_back(std::mem::take(&mut self.last).into());
        }
        while bytes.len() > CHUNK_BYTES {
            self.full.push_back(bytes.split_to(CHUNK_BYTES));
        }
        self.extend(&bytes);
    }

    pub(crate) fn start(&self) -> &[u8] {
        self.full.front().map_or(&self.last, |first| first)
    }

    /// Takes off the first chunk, unless it is the last.
    pub(crate) fn pop_part(&mut self) -> Option<Bytes> {
        self.full.pop_front()
    }

    pub(crate) fn join(self) -> Vec<u8> {
        if self.full.is_empty() {
            return self.last;
        }
        let mut bytes = Vec::with_capacity(self.len());
        self.full.into_iter().chain([self.last.into()]).for_each(|chunk| bytes.extend_from_slice(&chunk));
        bytes
    }
}

/// Writes a message into a payload. The buffers in `shared` are referred to and not copied.
pub(crate) struct Writer<'a> {
    pub payload: &'a mut Payload,
    pub shared: &'a [Bytes],
}

impl postcard::ser_flavors::Flavor for Writer<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let last = &mut self.payload.last;
        match *bytes {
            _ if last.len() + bytes.len() > CHUNK_BYTES => self.go_beyond_chunk(bytes),
            // Most numbers are one byte, for which a copy of unknown length would be a call.
            [byte] => last.push(byte),
            _ => last.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

impl Writer<'_> {
    #[cold]
    fn go_beyond_chunk(&mut self, bytes: &[u8]) {
        // A serializer shows only a slice, so a buffer is known by its address.
        let known = || self.shared.iter().find(|buffer| std::ptr::eq(&buffer[..], bytes));
        match (bytes.len() > CHUNK_BYTES).then(known).flatten() {
            Some(buffer) => self.payload.extend_shared(buffer.clone()),
            None => self.payload.extend(bytes),
        }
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

    #[test]
    fn a_shared_buffer_reads_the_same_and_is_not_copied() {
        for before in [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES] {
            for len in [3 * CHUNK_BYTES - 1, 3 * CHUNK_BYTES, 3 * CHUNK_BYTES + 1] {
                let buffer: Bytes = (0..len).map(|place| (place % 251) as u8).collect();
                let (mut payload, shared) = (Payload::of(&vec![7; before]), [buffer.clone()]);
                postcard::serialize_with_flavor(
                    &(&buffer, 9u8),
                    Writer { payload: &mut payload, shared: &shared },
                )
                .unwrap();
                assert_eq!(
                    payload,
                    Payload::of(&postcard::to_extend(&(&buffer, 9u8), vec![7; before]).unwrap())
                );
                assert!(payload.full.iter().any(|chunk| buffer.as_ptr_range().contains(&chunk.as_ptr())));
            }
        }
    }
}
