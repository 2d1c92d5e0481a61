//! The bytes of strings that need more than a tag, as symbols.
//!
//! In each zone, a slice's bytes are joined in order of line and cut into words of seven, which are
//! padded to the longest slice's. A reader finds a row's bytes from the tags before it in its zone.

use std::ops::Range;

use code::DATA;
use pack::{Packed, Ranked, Selection};

use crate::texts::{IPV6, heap_len};
use crate::zoning::HAND_LINES;
use crate::{ColumnId, Directory, Error, Lane, Part, Symbols};

const WORD_BYTES: usize = 7;
const ADDRESS_BYTES: usize = 16;
/// Zones with selected lines within so many lines are unpacked together: a small append's has only seven.
const STRETCH: usize = 1024;
const MOST_RESERVED: usize = 8 << 20;

/// A column's heap while its tags are dealt.
#[derive(Default)]
pub(crate) struct Heap {
    /// Not padded yet, since that may multiply them by ten.
    slices: [Vec<u8>; DATA],
    /// Where each zone's bytes start in each slice.
    starts: Vec<[u32; DATA]>,
    /// How many of each slice's first bytes are gone.
    freed: [u32; DATA],
}

impl Heap {
    /// The zones must come in order.
    #[inline]
    pub fn push(&mut self, zone: usize, slice: usize, bytes: &[u8]) {
        if self.starts.len() == zone {
            self.starts.push(self.slices.each_ref().map(|bytes| bytes.len() as u32));
        }
        self.slices[slice].extend_from_slice(bytes);
    }

    fn bytes(&self, zone: usize, slice: usize) -> &[u8] {
        let place = |starts: &[u32; DATA]| (starts[slice] - self.freed[slice]) as usize;
        let end = self.starts.get(zone + 1).map_or(self.slices[slice].len(), place);
        &self.slices[slice][place(&self.starts[zone])..end]
    }

    /// By the megabyte, since the rest is moved.
    fn free_before(&mut self, zone: usize) {
        for ((bytes, freed), start) in self.slices.iter_mut().zip(&mut self.freed).zip(self.starts[zone]) {
            if start - *freed >= 1 << 20 {
                bytes.drain(..(start - std::mem::replace(freed, start)) as usize);
                bytes.shrink_to_fit();
            }
        }
    }

    /// Where each zone's words end.
    pub fn ends(&self) -> Vec<u32> {
        let add = |end: &mut u32, zone| {
            *end += (0..DATA).map(|slice| self.bytes(zone, slice).len()).max()?.div_ceil(WORD_BYTES) as u32;
            Some(*end)
        };
        (0..self.starts.len()).scan(0, add).collect()
    }

    /// The lane with these [`Self::ends`], in hands as [`crate::zoning::Zoning::deal`] makes them.
    pub fn deal(mut self, ends: &[u32]) -> impl Iterator<Item = Vec<i64>> {
        let start_of = |zone: usize| zone.checked_sub(1).map_or(0, |before| ends[before] as usize);
        (0..start_of(ends.len())).step_by(HAND_LINES).map(move |first| {
            let len = HAND_LINES.min(start_of(ends.len()) - first);
            let mut hand = vec![0; DATA * len];
            let zones = ends.partition_point(|&end| end as usize <= first)..ends.len();
            self.free_before(zones.start);
            for zone in zones.take_while(|&zone| start_of(zone) < first + len) {
                for (slice, places) in hand.chunks_mut(len).enumerate() {
                    let words =
                        self.bytes(zone, slice).chunks(WORD_BYTES).skip(first.saturating_sub(start_of(zone)));
                    for (place, bytes) in places[start_of(zone).saturating_sub(first)..].iter_mut().zip(words)
                    {
                        *place = match *bytes {
                            [a, b, c, d, e, f, g] => i64::from_le_bytes([a, b, c, d, e, f, g, 0]),
                            _ => bytes.iter().rfold(0, |word, &byte| word << 8 | i64::from(byte)),
                        };
                    }
                }
            }
            hand
        })
    }
}

impl Directory {
    /// What it takes to read the strings of any of these lines from a heap: the lines of their zones, and some of its words.
    pub fn heap_reach(&self, column: ColumnId, lines: &Selection) -> Result<[Selection; 2], Error> {
        if self.lines() < lines.len() {
            return Err(Error::Malformed);
        }
        let lane = Lane { column, part: Part::High };
        let words = Some(self.lane_len(lane)).filter(|&len| len <= pack::MAX_LEN).ok_or(Error::Malformed)?;
        let (mut tags, mut words, mut last) = (Selection::few(lines.len()), Selection::few(words), None);
        for (number, zone) in self.zones_of(lines) {
            // Any two that may be in one stretch are read with all the zones between them.
            let near = last.filter(|&(_, end)| zone.lines.start < end + STRETCH);
            words.set_range(self.span(lane, near.map_or(number, |(before, _)| before + 1)..number + 1));
            last = Some((number, zone.lines.end));
            tags.set_range(zone.lines);
        }
        Ok([tags, words])
    }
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
    let (mut stretches, mut with_bytes, mut from) = (Vec::new(), Selection::few(selection.len()), 0);
    while let Some(line) = selection.next_from(from) {
        let zones = directory.zone_at(line)..directory.zone_at(selection.last_before(line + STRETCH)) + 1;
        from = directory.lines_before(zones.end);
        with_bytes.set_range(directory.lines_before(zones.start)..from.min(selection.len()));
        stretches.push(zones);
    }
    symbols.low.retain_between(i64::MIN, IPV6, &mut with_bytes);
    let Some(lengths) = lengths(&symbols.low, &with_bytes) else {
        return read_addresses(lane, high, directory, &stretches, with_bytes, selection);
    };
    let lines = with_bytes.places();

    // Growing would copy it all again.
    let words: usize = stretches.iter().map(|zones| directory.span(lane, zones.clone()).len()).sum();
    let room = if selection.count() * 2 >= lines.len() { words.min(high.len()) * WORD_BYTES } else { 0 };
    let (mut heap, mut buffer, mut done) = (Vec::with_capacity(room.min(MOST_RESERVED)), Vec::new(), 0);
    for zones in stretches {
        let end = directory.lines_before(zones.end);
        let own = done..done + lines[done..].partition_point(|&line| (line as usize) < end);
        let span = directory.span(lane, zones.clone());
        done = own.end;
        if span.is_empty() {
            continue;
        }
        if span.end > high.len() {
            return Err(Error::Malformed);
        }
        let zones = directory.line_ends(zones.clone()).into_iter().zip(ends.to_vec(zones));
        let zones = zones.map(|(lines, words)| (lines as usize, (words as usize - span.start) * WORD_BYTES));
        let bytes = high.text(span.clone(), &mut buffer);
        let ranges = locate(&lines[own.clone()], &lengths[own], zones, selection)?;
        for run in ranges.chunk_by(|range, next| range.end == next.start) {
            heap.extend_from_slice(&bytes[run[0].start..run[run.len() - 1].end]);
        }
    }
    Ok(heap)
}

/// How many bytes each of these lines has. `None` if they are all addresses, which a search of the lane tells.
fn lengths(tags: &Packed, with_bytes: &Selection) -> Option<Vec<usize>> {
    let mut opaque = with_bytes.clone();
    tags.retain_between(i64::MIN, IPV6 - 1, &mut opaque);
    (!opaque.is_empty()).then(|| {
        let mut negative = Vec::new();
        tags.select(with_bytes, &mut negative);
        negative.into_iter().map(heap_len).collect()
    })
}

/// Where the bytes of the selected lines are. `lines` are those of `zones` that have bytes, and `lengths` how many. Each zone
/// is the end of its lines and of its bytes. Whether a line is selected cannot be predicted, so that is no branch.
fn locate(
    lines: &[u32],
    lengths: &[usize],
    zones: impl Iterator<Item = (usize, usize)>,
    selection: &Selection,
) -> Result<Vec<Range<usize>>, Error> {
    let (mut ranges, mut found) = (vec![0..0; lines.len() + 1], 0);
    let (mut strings, mut start) = (lines.iter().map(|&line| line as usize).zip(lengths).peekable(), 0usize);
    for (line_end, zone_end) in zones {
        while let Some((line, &len)) = strings.next_if(|(line, _)| *line < line_end) {
            let end = start.saturating_add(len);
            ranges[found] = std::mem::replace(&mut start, end)..end;
            found += usize::from(selection.contains(line));
        }
        if start > zone_end {
            return Err(Error::Malformed);
        }
        start = zone_end;
    }
    ranges.truncate(found);
    Ok(ranges)
}

/// Like [`read`], where each line `with_bytes` has an address. Its rank among them then says where that is, so the lines
/// that are not selected cost nothing.
fn read_addresses(
    lane: Lane,
    high: &Packed,
    directory: &Directory,
    stretches: &[Range<usize>],
    with_bytes: Selection,
    selection: &Selection,
) -> Result<Vec<u8>, Error> {
    let mut wanted = with_bytes.clone();
    wanted.and(selection);
    // Whether a line is in the zone of the one before cannot be predicted, so each looks up its own.
    let (zones, wanted, ranks) = (directory.zones_with(&wanted), wanted.places(), Ranked::new(with_bytes));
    let ends = directory.heap_ends(lane.column).ok_or(Error::Malformed)?;
    let (first_lines, first_words, end_words) =
        (directory.first_lines_of(&zones), ends.take_before(&zones), ends.take(&zones));
    let (mut addresses, mut buffer) = (Vec::<[u8; ADDRESS_BYTES]>::with_capacity(wanted.len()), Vec::new());
    for stretch in stretches {
        let done = addresses.len();
        let own = done..done + zones[done..].partition_point(|&zone| (zone as usize) < stretch.end);
        if own.is_empty() {
            continue;
        }
        let span = first_words[own.start] as usize..end_words[own.end - 1] as usize;
        if span.end > high.len() {
            return Err(Error::Malformed);
        }
        let bytes = high.text(span.clone(), &mut buffer);
        for at in own {
            let [first, end] =
                [first_words[at], end_words[at]].map(|word| (word as usize - span.start) * WORD_BYTES);
            let earlier = ranks.before(wanted[at] as usize) - ranks.before(first_lines[at] as usize);
            let Some(address) = bytes[first..end].as_chunks().0.get(earlier) else {
                return Err(Error::Malformed);
            };
            addresses.push(*address);
        }
    }
    Ok(addresses.into_flattened())
}
