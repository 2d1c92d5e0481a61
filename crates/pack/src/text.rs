//! Vectors that are really text, in words of seven bytes. No frame narrows them, but LZ4 does.

use std::ops::Range;

use bytes::Bytes;

use crate::Malformed;

const WORD: usize = 7;
/// LZ4 cannot shrink anything by more, so a larger claim is forged and is refused before any allocation.
const MAX_RATIO: usize = 256;

/// The words end to end, as readers of strings want them. One spare byte lets the last be read as eight.
#[derive(Clone)]
pub struct Text(Bytes);

impl Text {
    /// `None` unless every value is a seven-byte word.
    pub fn of(values: &[i64]) -> Option<Text> {
        values.iter().all(|value| value >> (8 * WORD) == 0).then(|| {
            let mut text = Vec::with_capacity(values.len() * WORD + 1);
            spell(values, &mut text);
            text.push(0);
            Text(text.into())
        })
    }

    pub fn deflate(&self) -> Vec<u8> {
        lz4_flex::block::compress(&self.0[..self.0.len() - 1])
    }

    pub fn inflate(deflated: &[u8], len: usize) -> Result<Text, Malformed> {
        if len * WORD > deflated.len() * MAX_RATIO {
            return Err(Malformed);
        }
        let mut text = vec![0; len * WORD + 1];
        match lz4_flex::block::decompress_into(deflated, &mut text) {
            Ok(inflated) if inflated == len * WORD => Ok(Text(text.into())),
            _ => Err(Malformed),
        }
    }

    #[inline]
    pub fn word(&self, index: usize) -> i64 {
        let eight = self.0[index * WORD..].first_chunk().expect("there is a spare byte");
        i64::from_le_bytes(*eight) & ((1 << (8 * WORD)) - 1)
    }

    pub fn bytes(&self, words: Range<usize>) -> &[u8] {
        &self.0[words.start * WORD..words.end * WORD]
    }
}

/// Makes `text` the low seven bytes of each word.
pub fn spell(words: &[i64], text: &mut Vec<u8>) {
    text.resize(words.len() * WORD, 0);
    for (bytes, word) in text.as_chunks_mut::<WORD>().0.iter_mut().zip(words) {
        bytes.copy_from_slice(&word.to_le_bytes()[..WORD]);
    }
}
