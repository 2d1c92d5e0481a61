//! Up to a block of 32-bit numbers at one bit width.
//!
//! Whole chunks of 256 are interleaved for SIMD by the `bitpacking` crate. What is left over is packed plainly, end
//! to end, so that a vector of seven values takes seven values' room.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker8x};

use crate::Malformed;
use crate::block::BLOCK;
use crate::eights::unpacker;
use crate::varint::Cursor;

pub const CHUNK: usize = BitPacker8x::BLOCK_LEN;
const LANES: usize = 8;

/// Room for a block of numbers, with slack so that eight can be read from any of its places.
pub type Room = [u32; BLOCK + 8];

#[derive(Clone, Copy, Default)]
pub struct Plane<'a> {
    /// Runs on to the end of the vector, so that most values can be fetched by one wide load.
    bytes: &'a [u8],
    len: usize,
    width: usize,
}

impl<'a> Plane<'a> {
    /// Appends `values`, each of which fits `width` bits.
    pub fn write(values: &[u32], width: u8, out: &mut Vec<u8>) {
        if width == 0 {
            return;
        }
        let (chunks, tail) = values.as_chunks::<CHUNK>();
        for chunk in chunks {
            let at = out.len();
            out.resize(at + CHUNK / 8 * usize::from(width), 0);
            BitPacker8x::new().compress(chunk, &mut out[at..], width);
        }
        let (mut pending, mut bits) = (0u64, 0);
        for &value in tail {
            pending |= u64::from(value) << bits;
            bits += usize::from(width);
            if bits >= 32 {
                out.extend_from_slice(&(pending as u32).to_le_bytes());
                pending >>= 32;
                bits -= 32;
            }
        }
        out.extend_from_slice(&pending.to_le_bytes()[..bits.div_ceil(8)]);
    }

    #[inline]
    pub fn read(cursor: &mut Cursor<'a>, len: usize, width: u8) -> Result<Self, Malformed> {
        let plane = Plane { bytes: cursor.0, len, width: width.into() };
        cursor.take((len * plane.width).div_ceil(8))?;
        Ok(plane)
    }

    #[inline]
    pub fn get(&self, index: usize) -> u32 {
        if self.width == 0 || index >= self.len / CHUNK * CHUNK {
            return self.get_plain(index);
        }
        let bit = index / LANES * self.width;
        let at = (bit / 32 * LANES + index % LANES) * 4;
        self.masked((self.load(at) & 0xffff_ffff | self.load(at + LANES * 4) << 32) >> (bit % 32))
    }

    /// The greatest number of its width.
    #[inline]
    pub fn most(&self) -> u32 {
        self.masked(u64::MAX)
    }

    /// For a value that is not in a whole chunk.
    #[inline(always)]
    pub fn get_plain(&self, index: usize) -> u32 {
        let bit = index * self.width;
        self.masked(self.load(bit / 8) >> (bit % 8))
    }

    #[inline(always)]
    fn masked(&self, bits: u64) -> u32 {
        (bits & ((1 << self.width) - 1)) as u32
    }

    /// Eight bytes, with zeros for those past the end.
    #[inline(always)]
    fn load(&self, at: usize) -> u64 {
        #[cold]
        fn near_the_end(bytes: &[u8], at: usize) -> u64 {
            bytes
                .get(at..)
                .unwrap_or_default()
                .iter()
                .rev()
                .fold(0, |word, &byte| word << 8 | u64::from(byte))
        }
        match self.bytes.get(at..at + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("it is eight bytes")),
            None => near_the_end(self.bytes, at),
        }
    }

    /// Puts at least the values of `range` at their own places in `out`, which has slack like a [`Room`].
    pub fn unpack(&self, range: Range<usize>, out: &mut [u32]) {
        if self.width == 0 {
            return out[range].fill(0);
        }
        let chunks = self.len / CHUNK;
        let packer = BitPacker8x::new();
        for chunk in range.start / CHUNK..range.end.div_ceil(CHUNK).min(chunks) {
            let packed = &self.bytes[chunk * CHUNK / 8 * self.width..];
            packer.decompress(packed, &mut out[chunk * CHUNK..][..CHUNK], self.width as u8);
        }
        let mut next = range.start.max(chunks * CHUNK) / 8 * 8;
        // Eight values take whole bytes, so every eight lie alike.
        let eight = unpacker(self.width);
        while next < range.end
            && let Some(bytes) = self.bytes[next / 8 * self.width..].first_chunk()
        {
            out[next..][..8].copy_from_slice(&eight(bytes));
            next += 8;
        }
        for (index, value) in out[..range.end].iter_mut().enumerate().skip(next) {
            *value = self.get_plain(index);
        }
    }
}
