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
/// Zones with selected lines within so many lines are unpacked together: a small append's has only seven.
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
    let (mut tags, mut buffer) = (Vec::new(), Vec::new());
    let ends = directory.heap_ends(lane.column).ok_or(Error::Malformed)?;
    if directory.lines() < selection.len() {
        return Err(Error::Malformed);
    }
    let mut from = 0;
    while let Some(line) = selection.next_from(from) {
        let (first, last) =
            (directory.zone_at(line), directory.zone_at(selection.last_before(line + STRETCH)));
        let first_line = directory.zone(first).lines.start;
        from = directory.zone(last).lines.end;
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

        // Only lines that have bytes are visited. Neighbours are copied together.
        let (mut next_zone, mut zone_end, mut own, mut pending) = (first, 0, 0..0, 0..0);
        for line in negative(&tags) {
            while first_line + line >= zone_end {
                let start = ends[..next_zone].last().map_or(0, |&end| end as usize);
                own = (start - span.start) * WORD_BYTES..(ends[next_zone] as usize - span.start) * WORD_BYTES;
                (zone_end, next_zone) = (directory.zone(next_zone).lines.end, next_zone + 1);
            }
            let (start, len) = (own.start, heap_len(tags[line]));
            if len > own.len() {
                return Err(Error::Malformed);
            }
            own.start += len;
            if selection.contains(first_line + line) {
                if start != pending.end {
                    heap.extend_from_slice(&bytes[pending]);
                    pending = start..start;
                }
                pending.end += len;
            }
        }
        heap.extend_from_slice(&bytes[pending]);
    }
    Ok(heap)
}

/// The places of the negative tags.
fn negative(tags: &[i64]) -> impl Iterator<Item = usize> {
    let signs =
        |tags: &[i64]| (0..).zip(tags).fold(0, |signs, (bit, &tag)| signs | (tag as u64 >> 63) << bit);
    let (whole, rest) = tags.as_chunks::<64>();
    let words = whole.iter().map(move |tags| signs(tags)).chain([signs(rest)]);
    (0..).step_by(64).zip(words).flat_map(|(first, mut signs): (usize, u64)| {
        std::iter::from_fn(move || {
            let place = (signs != 0).then(|| first + signs.trailing_zeros() as usize);
            signs &= signs.wrapping_sub(1);
            place
        })
    })
}
