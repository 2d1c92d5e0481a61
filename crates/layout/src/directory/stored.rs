//! A directory as it is kept: the columns of its wire form, each packed like a lane.
//!
//! All 14 slots keep it, and a stripe of small appends has a zone for every 40 rows or fewer, so its bytes count.

use std::sync::Arc;

use code::DATA;
use pack::Packed;
use serde::{Deserialize, Serialize};

use super::lookup::{Ends, Lookups};
use super::narrow::AT_ONCE;
use super::wire::{Step, Wire};
use super::{Directory, Lazy, MAX_ZONE_LINES, Narrow, OnGrowth, STARTS_APPEND, Spans};
use crate::schema::MAX_INDEX_COLUMNS;
use crate::{ColumnId, Error};

#[derive(Serialize, Deserialize)]
pub struct StoredDirectory {
    rows: Packed,
    flags: Packed,
    snapshots: Packed,
    minutes: Steps,
    index: Vec<(ColumnId, Steps)>,
    heap_words: Vec<(ColumnId, Packed)>,
}

/// The starts, the low words of the widths, and their high words.
type Steps = [Packed; 3];

fn pack<T: Copy>(column: &[T], word: fn(T) -> i64) -> Packed {
    Packed::compress(&column.iter().copied().map(word).collect::<Vec<_>>())
}

fn pack_steps(steps: &[Step]) -> Steps {
    [|(start, _)| start, |(_, width)| width as i64, |(_, width): Step| (width >> 64) as i64]
        .map(|word| pack(steps, word))
}

impl From<Directory> for StoredDirectory {
    fn from(directory: Directory) -> StoredDirectory {
        let wire = Wire::from(directory);
        StoredDirectory {
            rows: pack(&wire.rows, i64::from),
            flags: pack(&wire.flags, i64::from),
            snapshots: pack(&wire.snapshots, u64::cast_signed),
            minutes: pack_steps(&wire.minutes),
            index: wire.index.iter().map(|(id, steps)| (*id, pack_steps(steps))).collect(),
            heap_words: wire.heap_words.iter().map(|(id, words)| (*id, pack(words, i64::from))).collect(),
        }
    }
}

impl StoredDirectory {
    /// Unpacks the zones' rows, and leaves each other field until it is used.
    ///
    /// A few bytes can claim millions of zeros, so the caller says how many zones there should be.
    pub fn unpack(self, zones: usize, on_growth: OnGrowth) -> Result<Directory, Error> {
        let StoredDirectory { rows, flags, snapshots, minutes, index, heap_words } = self;
        let bounds = index.iter().map(|(_, steps)| steps).chain([&minutes]).flatten();
        let columns = bounds.chain(heap_words.iter().map(|(_, words)| words)).chain([&rows, &flags]);
        let sound = columns.map(Packed::len).all(|len| len == zones)
            && (zones.min(1)..=zones).contains(&snapshots.len())
            && index.len() <= MAX_INDEX_COLUMNS
            && heap_words.is_sorted_by(|a, b| a.0 < b.0);
        let (rows, lines) = sound.then(|| unpack_rows(&rows)).flatten().ok_or(Error::Malformed)?;

        let sum = |appends: usize| snapshots.sum(0..appends) as i64;
        let ends = Ends { lines, snapshots: (sum(zones.min(1)), sum(snapshots.len())) };
        let spans = |steps: Steps| {
            Lazy::packed(steps.iter().map(Packed::byte_len).sum(), &on_growth, move || unpack_steps(&steps))
        };
        let heap = |words: Packed| Lazy::packed(words.byte_len(), &on_growth, move || heap_ends(&words));
        let (own_rows, own_flags) = (rows.clone(), flags.clone());
        Ok(Directory {
            line_ends: Lazy::packed(0, &on_growth, move || line_ends(&own_rows)),
            rows,
            snapshots: Lazy::packed(snapshots.byte_len(), &on_growth, move || {
                unpack_snapshots(&own_flags, &snapshots)
            }),
            flags: Lazy::packed(flags.byte_len(), &on_growth, move || {
                Narrow::by_parts(zones, |part, out| flags.decode(part, out))
            }),
            minutes: spans(minutes),
            index: index.into_iter().map(|(id, steps)| (id, spans(steps))).collect(),
            heaps: heap_words.into_iter().map(|(id, words)| (id, heap(words))).collect(),
            lookups: Lookups::of_stored(ends, on_growth),
        })
    }
}

#[inline]
fn lines_of(rows: i64) -> u32 {
    (rows as u32).wrapping_add(DATA as u32 - 1) / DATA as u32
}

/// With the number of lines, if every zone has a possible number of rows.
fn unpack_rows(packed: &Packed) -> Option<(Arc<Narrow>, usize)> {
    // Negative if any is out of bounds. Comparisons would not vectorise.
    let (mut margin, mut lines) = (0, 0);
    let rows = Narrow::by_parts(packed.len(), |part, rows| {
        packed.decode(part, rows);
        let most = (MAX_ZONE_LINES * DATA) as i64;
        margin |=
            rows.iter().fold(0, |margin, rows| margin | rows.wrapping_sub(1) | most.wrapping_sub(*rows));
        lines += rows.iter().map(|&rows| lines_of(rows)).fold(0, u32::wrapping_add) as usize;
    });
    (margin >= 0 && lines <= pack::MAX_LEN).then(|| (Arc::new(rows), lines))
}

/// Replaces each value by `next` of the one before and itself.
#[inline(always)]
fn accumulate(values: &mut [i64], last: &mut i64, next: impl Fn(i64, i64) -> i64) {
    *last = values.iter_mut().fold(*last, |last, value| {
        *value = next(last, *value);
        *value
    });
}

fn line_ends(rows: &Narrow) -> Narrow {
    let mut end = 0;
    Narrow::by_parts(rows.len(), |part, ends| {
        *ends = rows.to_vec(part);
        accumulate(ends, &mut end, |end, rows| end + i64::from(lines_of(rows)));
    })
}

/// They never fall, whatever the words.
fn heap_ends(words: &Packed) -> Narrow {
    let mut end = 0;
    Narrow::by_parts(words.len(), |part, ends| {
        words.decode(part, ends);
        accumulate(ends, &mut end, |end, words| end + i64::from(words as u32));
    })
}

fn unpack_snapshots(flags: &Packed, steps: &Packed) -> Narrow {
    let (mut steps, mut snapshot) = (steps.to_vec().into_iter(), 0i64);
    Narrow::by_parts(flags.len(), |part, snapshots| {
        flags.decode(part, snapshots);
        for place in snapshots {
            if *place & STARTS_APPEND != 0 {
                snapshot = snapshot.wrapping_add(steps.next().unwrap_or(0));
            }
            *place = snapshot;
        }
    })
}

fn unpack_steps(steps: &Steps) -> Spans {
    let (mut spans, mut start, len) = (Spans::default(), 0, steps[0].len());
    let mut parts: [Vec<i64>; 3] = Default::default();
    for first in (0..len).step_by(AT_ONCE) {
        for (column, part) in steps.iter().zip(&mut parts) {
            part.clear();
            column.decode(first..len.min(first + AT_ONCE), part);
        }
        let [starts, widths, highs] = &mut parts;
        accumulate(starts, &mut start, i64::wrapping_add);
        for ((start, width), high) in starts.iter_mut().zip(widths.iter_mut()).zip(highs) {
            // A width of nothing at all stands for no range, and becomes `EMPTY`.
            (*start, *width) = (if *width | *high == 0 { 0 } else { *start }, width.wrapping_sub(1));
        }
        spans.push_all(starts, widths, len);
    }
    spans
}
