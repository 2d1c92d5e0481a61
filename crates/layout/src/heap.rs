//! The bytes of strings that need more than a tag, as symbols.
//!
//! In each zone, a slice's bytes are joined in order of line and cut into words of seven, which are
//! padded to the longest slice's. A reader finds a row's bytes from the tags before it in its zone.

use code::DATA;
use pack::Selection;

use crate::texts::heap_len;
use crate::zoning::Zoning;
use crate::{Directory, Error, Lane, Symbols, Texts};

const WORD_BYTES: usize = 7;

/// The heap lane, slice after slice, and where each zone's words end.
pub(crate) fn deal(texts: &Texts, zoning: &Zoning) -> (Vec<i64>, Vec<u32>) {
    let mut slices: [Vec<u8>; DATA] = Default::default();
    let mut ends = Vec::new();
    for rows in zoning.zones() {
        for (place, &row) in rows.iter().enumerate() {
            slices[place % DATA].extend_from_slice(texts.heap_of(row as usize));
        }
        let words = slices.iter().map(Vec::len).max().unwrap_or(0).div_ceil(WORD_BYTES);
        slices.iter_mut().for_each(|bytes| bytes.resize(words * WORD_BYTES, 0));
        ends.push(words as u32);
    }
    let word = |&[a, b, c, d, e, f, g]: &[u8; WORD_BYTES]| i64::from_le_bytes([a, b, c, d, e, f, g, 0]);
    (slices.iter().flat_map(|bytes| bytes.as_chunks().0).map(word).collect(), ends)
}

/// The bytes of the selected lines, joined.
pub(crate) fn read(
    lane: Lane,
    symbols: &Symbols,
    directory: &Directory,
    selection: &Selection,
) -> Result<Vec<u8>, Error> {
    let (mut heap, mut tags, mut words, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (number, zone) in
        directory.zones().enumerate().take_while(|(_, zone)| zone.lines.start < selection.len())
    {
        let lines = zone.lines.start..zone.lines.end.min(selection.len());
        if selection.count_range(lines.clone()) == 0 {
            continue;
        }
        let span = directory.span(lane, number..number + 1);
        if span.is_empty() {
            continue;
        }
        bytes.clear();
        bytes.resize(span.len() * WORD_BYTES, 0);
        if !symbols.high.is_zero() {
            if span.end > symbols.high.len() {
                return Err(Error::Malformed);
            }
            words.clear();
            symbols.high.decode(span, &mut words);
            for (bytes, word) in bytes.as_chunks_mut::<WORD_BYTES>().0.iter_mut().zip(&words) {
                bytes.copy_from_slice(&word.to_le_bytes()[..WORD_BYTES]);
            }
        }
        tags.clear();
        symbols.low.decode(lines.clone(), &mut tags);
        let mut rest = &bytes[..];
        for (line, &tag) in lines.zip(&tags).filter(|(_, tag)| **tag < 0) {
            let own = rest.split_off(..heap_len(tag)).ok_or(Error::Malformed)?;
            if selection.contains(line) {
                heap.extend_from_slice(own);
            }
        }
    }
    Ok(heap)
}
