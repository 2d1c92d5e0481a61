//! The bytes of strings that need more than a tag, as symbols.
//!
//! In each zone, a slice's bytes are joined in order of line and cut into words of seven, which are
//! padded to the longest slice's. A reader finds a row's bytes from the tags before it in its zone.

use code::DATA;
use pack::{Packed, Selection};

use crate::texts::heap_len;
use crate::zoning::Zoning;
use crate::{Directory, Error, Lane, Symbols, Texts};

const WORD_BYTES: usize = 7;
/// Zones that start within this many lines are unpacked together: a small append's has only seven.
const STRETCH: usize = 1024;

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
    selected_tags: &[i64],
) -> Result<Vec<u8>, Error> {
    let high = if symbols.high.is_zero() { &Packed::zeros(directory.lane_len(lane)) } else { &symbols.high };
    let len = selected_tags.iter().fold(0usize, |len, &tag| len.saturating_add(heap_len(tag)));
    let mut heap = Vec::with_capacity(len.min(high.len() * WORD_BYTES));
    let (mut tags, mut buffer, mut starts) = (Vec::new(), Vec::new(), Vec::new());
    let mut numbers = directory.zones_of(selection).map(|(number, _)| number).peekable();
    while let Some(first) = numbers.next() {
        let (first_line, mut last) = (directory.zone(first).lines.start, first);
        while let Some(next) =
            numbers.next_if(|&next| directory.zone(next).lines.start < first_line + STRETCH)
        {
            last = next;
        }
        let span = directory.span(lane, first..last + 1);
        let lines = first_line..directory.zone(last).lines.end.min(selection.len());
        if span.is_empty() {
            continue;
        }
        if span.end > high.len() {
            return Err(Error::Malformed);
        }
        let bytes = high.text(span.clone(), &mut buffer);
        tags.clear();
        symbols.low.decode(lines.clone(), &mut tags);

        starts.clear();
        for number in first..=last {
            let own = directory.span(lane, number..number + 1);
            let mut at = (own.start - span.start) * WORD_BYTES;
            let tags = &tags[starts.len()..(directory.zone(number).lines.end - first_line).min(tags.len())];
            starts.extend(tags.iter().map(|&tag| {
                let start = at;
                at = at.saturating_add(heap_len(tag));
                start
            }));
            if at > (own.end - span.start) * WORD_BYTES {
                return Err(Error::Malformed);
            }
        }
        // Neighbours are copied together.
        let mut pending = 0..0;
        for (word, (tags, starts)) in tags.chunks(64).zip(starts.chunks(64)).enumerate() {
            let mut wanted = tags.iter().rev().fold(0u64, |bits, &tag| bits << 1 | u64::from(tag < 0));
            wanted &= selection.word_at(first_line + word * 64);
            while wanted != 0 {
                let line = wanted.trailing_zeros() as usize;
                if starts[line] != pending.end {
                    heap.extend_from_slice(&bytes[pending]);
                    pending = starts[line]..starts[line];
                }
                pending.end += heap_len(tags[line]);
                wanted &= wanted - 1;
            }
        }
        heap.extend_from_slice(&bytes[pending]);
    }
    Ok(heap)
}
