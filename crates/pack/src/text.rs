//! Vectors that are really text, in words of seven bytes. No frame narrows them, but LZ4 does.

use std::sync::Arc;

use crate::Malformed;

const WORD: usize = 7;
/// LZ4 cannot shrink anything by more, so a larger claim is forged and is refused before any allocation.
const MAX_RATIO: usize = 256;

/// `None` unless every value is a seven-byte word.
pub fn deflate(values: &[i64]) -> Option<Vec<u8>> {
    values.iter().all(|value| value >> (8 * WORD) == 0).then(|| {
        let mut text = Vec::with_capacity(values.len() * WORD);
        values.iter().for_each(|value| text.extend_from_slice(&value.to_le_bytes()[..WORD]));
        lz4_flex::block::compress(&text)
    })
}

pub fn inflate(deflated: &[u8], len: usize) -> Result<Arc<[i64]>, Malformed> {
    if len * WORD > deflated.len() * MAX_RATIO {
        return Err(Malformed);
    }
    // One spare byte lets the last word be read as eight, like the others.
    let mut text = vec![0; len * WORD + 1];
    if lz4_flex::block::decompress_into(deflated, &mut text).ok() != Some(len * WORD) {
        return Err(Malformed);
    }
    let word = |index: usize| {
        let eight = text[index * WORD..].first_chunk().expect("there is a spare byte");
        i64::from_le_bytes(*eight) & ((1 << (8 * WORD)) - 1)
    };
    Ok((0..len).map(word).collect())
}
