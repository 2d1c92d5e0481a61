//! Encrypts files that only this process may read, so that any part can be read by itself.
//!
//! The key is only in memory. A chunk's nonce is its file's number and its place there, so a chunk that has rotted, or
//! is from another place, file or process, is noticed.

use std::io;
use std::sync::Arc;

use host::{File, Host};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};

/// No place of a file may be sealed twice under one cipher, nor may two files have the same number.
pub struct Cipher(LessSafeKey);

const SEALED_CHUNK: usize = Cipher::CHUNK + MAX_TAG_LEN;
/// Of a file's number, and of a place in it.
const BITS: u32 = 48;

fn nonce(file: u64, offset: u64) -> Nonce {
    assert!((file | offset) >> BITS == 0, "the nonces have run out");
    let bytes = (u128::from(file) << BITS | u128::from(offset)).to_le_bytes();
    Nonce::assume_unique_for_key(*bytes.first_chunk().expect("a nonce is shorter"))
}

impl Cipher {
    /// So much is sealed together, and so is read together.
    pub const CHUNK: usize = 4096;

    pub fn new(host: &Host) -> Cipher {
        Cipher(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &host.random_key()).expect("it has 256 bits")))
    }

    pub fn sealed_len(len: usize) -> usize {
        len + len.div_ceil(Self::CHUNK) * MAX_TAG_LEN
    }

    /// What is to be written at `offset`.
    pub fn seal(&self, file: u64, offset: u64, plain: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(Self::sealed_len(plain.len()));
        for chunk in plain.chunks(Self::CHUNK) {
            let (start, nonce) = (sealed.len(), nonce(file, offset + sealed.len() as u64));
            sealed.extend_from_slice(chunk);
            let tag = self.0.seal_in_place_separate_tag(nonce, Aad::empty(), &mut sealed[start..]);
            sealed.extend_from_slice(tag.expect("a chunk is short").as_ref());
        }
        sealed
    }

    /// Decrypts whole chunks that were read from `offset`, and leaves out the first chunk's `skipped` bytes.
    pub fn open(&self, file: u64, offset: u64, mut bytes: Vec<u8>, skipped: usize) -> io::Result<Vec<u8>> {
        let (mut opened, len) = (0, bytes.len());
        for start in (0..len).step_by(SEALED_CHUNK) {
            let room = &mut bytes[opened..len.min(start + SEALED_CHUNK)];
            let plain =
                self.0.open_within(nonce(file, offset + start as u64), Aad::empty(), room, start - opened..);
            opened += plain.map_err(|_| io::ErrorKind::InvalidData)?.len();
            if start == 0 {
                bytes.copy_within(skipped..opened, 0);
                opened -= skipped;
            }
        }
        bytes.truncate(opened);
        Ok(bytes)
    }
}

/// Reads a file that was sealed in one piece as if it were plain.
pub(crate) struct Decrypted {
    pub file: Arc<dyn File>,
    pub cipher: Arc<Cipher>,
    pub number: u64,
    /// Of the plain bytes.
    pub len: usize,
}

impl File for Decrypted {
    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        let (start, end) = (offset as usize, offset as usize + len);
        if end > self.len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let skipped = start % Cipher::CHUNK;
        let [from, to] =
            [start - skipped, end.next_multiple_of(Cipher::CHUNK).min(self.len)].map(Cipher::sealed_len);
        let sealed = self.file.read(to - from, from as u64)?;
        let mut plain = self.cipher.open(self.number, from as u64, sealed, skipped)?;
        plain.truncate(len);
        Ok(plain)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read(buffer.len(), offset).map(|plain| buffer.copy_from_slice(&plain))
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.len as u64)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn set_len(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_is_read_back_but_not_under_another_number_or_key() {
        let dir = tempfile::tempdir().unwrap();
        let (host, plain) = (Host::real(dir.path()), Vec::from_iter((0..5001u32).flat_map(u32::to_le_bytes)));
        let (cipher, file) = (Arc::new(Cipher::new(&host)), host.disk().create("a").unwrap());
        file.write_at(&cipher.seal(7, 0, &plain), 0).unwrap();
        let open = |cipher, number| Decrypted { file: file.clone(), cipher, number, len: plain.len() };
        for wanted in [0..0, 9..9, 0..1, 4095..4097, 4096..8192, 5..19_000, 20_000..20_004, 0..20_004] {
            let read = open(cipher.clone(), 7).read(wanted.len(), wanted.start as u64);
            assert_eq!(read.unwrap(), plain[wanted]);
        }
        assert!(open(cipher.clone(), 7).read(5, 20_000).is_err());
        assert!(
            open(cipher, 8).read(1, 0).is_err() && open(Arc::new(Cipher::new(&host)), 7).read(1, 0).is_err()
        );
    }
}
