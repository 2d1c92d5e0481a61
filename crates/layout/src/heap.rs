//! The bytes of strings that need more than a tag, as symbols.
//!
//! In each zone, a slice's bytes are joined in order of line and cut into words of seven, which are
//! padded to the longest slice's. A reader finds a row's bytes from the tags before it in its zone.

use std::ops::Range;

use code::DATA;
use pack::{Packed, Selection};

use crate::texts::heap_len;
use crate::zoning::Zoning;
use crate::{Directory, Error, Lane, Symbols, Texts};

const WORD_BYTES: usize = 7;
const ADDRESS_BYTES: usize = 16;
/// Zones with selected lines within so many lines are unpacked together: a small append's has only seven.
const STRETCH: usize = 1024;

/// The heap lane, slice after slice, and where each zone's words end.
pub(crate) fn deal<'a>(texts: &'a Texts, zoning: &'a Zoning) -> (Vec<i64>, Vec<u32>) {
    let strings = |rows: &'a [u32], slice| {
        rows.iter().skip(slice).step_by(DATA).map(|&row| texts.heap_of(row as usize))
    };
    let (mut ends, mut len) = (Vec::new(), 0);
    for rows in zoning.zones() {
        let longest = (0..DATA).map(|slice| strings(rows, slice).map(<[u8]>::len).sum()).max();
        len += longest.unwrap_or(0usize).div_ceil(WORD_BYTES);
        ends.push(len as u32);
    }
    let (mut words, mut bytes) = (vec![0; DATA * len], Vec::new());
    let word = |&[a, b, c, d, e, f, g]: &[u8; WORD_BYTES]| i64::from_le_bytes([a, b, c, d, e, f, g, 0]);
    for (rows, &start) in zoning.zones().zip([0].iter().chain(&ends)) {
        for slice in 0..DATA {
            bytes.clear();
            strings(rows, slice).for_each(|string| bytes.extend_from_slice(string));
            bytes.resize(bytes.len().next_multiple_of(WORD_BYTES), 0);
            let places = words[slice * len + start as usize..].iter_mut();
            places.zip(bytes.as_chunks().0).for_each(|(place, bytes)| *place = word(bytes));
        }
    }
    (words, ends)
}

/// The bytes of the selected lines, joined.
pub(crate) fn read(
    lane: Lane,
    symbols: &Symbols,
    directory: &Directory,
    selection: &Selection,
) -> Result<Vec<u8>, Error> {
    let high = if symbols.high.is_zero() { &Packed::zeros(directory.lane_len(lane)) } else { &symbols.high };
    let ends = directory.heap_ends(lane.column).ok_or(Error::Malformed)?;
    if directory.lines() < selection.len() {
        return Err(Error::Malformed);
    }
    let (mut heap, mut tags, mut buffer, mut from) = (Vec::new(), Vec::new(), Vec::new(), 0);
    while let Some(line) = selection.next_from(from) {
        let zones = directory.zone_at(line)..directory.zone_at(selection.last_before(line + STRETCH)) + 1;
        from = directory.lines_before(zones.end);
        let lines = directory.lines_before(zones.start)..from.min(selection.len());
        let span = directory.span(lane, zones.clone());
        if span.is_empty() {
            continue;
        }
        if span.end > high.len() {
            return Err(Error::Malformed);
        }
        tags.clear();
        symbols.low.decode(lines.clone(), &mut tags);
        let zones = directory.line_ends(zones.clone()).into_iter().zip(ends.to_vec(zones));
        let zones = zones.map(|(lines, words)| (lines as usize, (words as usize - span.start) * WORD_BYTES));
        let ranges = locate(&tags, lines.start, zones, selection)?;
        gather(high.text(span, &mut buffer), &ranges, &mut heap);
    }
    Ok(heap)
}

/// Where the bytes of the selected lines are. `tags` begin at `first_line`, as do `zones`, each of which is the end of
/// its lines and of its bytes. Whether a line has bytes, and whether it is selected, cannot be predicted, so neither is a branch.
fn locate(
    tags: &[i64],
    first_line: usize,
    zones: impl Iterator<Item = (usize, usize)>,
    selection: &Selection,
) -> Result<Vec<Range<usize>>, Error> {
    let with_bytes = negative(tags);
    let (mut ranges, mut found) = (vec![0..0; with_bytes.count() + 1], 0);
    let (mut places, mut start) = (with_bytes.ones().peekable(), 0usize);
    for (line_end, zone_end) in zones {
        while let Some(place) = places.next_if(|place| first_line + place < line_end) {
            let end = start.saturating_add(heap_len(tags[place]));
            ranges[found] = std::mem::replace(&mut start, end)..end;
            found += usize::from(selection.contains(first_line + place));
        }
        if start > zone_end {
            return Err(Error::Malformed);
        }
        start = zone_end;
    }
    ranges.truncate(found);
    Ok(ranges)
}

/// Addresses are copied without a call, and longer neighbours together.
fn gather(bytes: &[u8], ranges: &[Range<usize>], heap: &mut Vec<u8>) {
    if ranges.iter().all(|range| range.len() == ADDRESS_BYTES) {
        let address = |range: &Range<usize>| bytes[range.start..].first_chunk::<ADDRESS_BYTES>().copied();
        return heap.extend(ranges.iter().flat_map(|range| address(range).expect("it is within its zone")));
    }
    for run in ranges.chunk_by(|range, next| range.end == next.start) {
        heap.extend_from_slice(&bytes[run[0].start..run[run.len() - 1].end]);
    }
}

/// The places of the negative tags.
fn negative(tags: &[i64]) -> Selection {
    let signs =
        |tags: &[i64]| (0..).zip(tags).fold(0, |signs, (bit, &tag)| signs | (tag as u64 >> 63) << bit);
    let (whole, rest) = tags.as_chunks::<64>();
    Selection::from_words(whole.iter().map(|tags| signs(tags)).chain([signs(rest)]).collect(), tags.len())
}
