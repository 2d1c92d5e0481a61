//! A directory as columns of small differences, which serde writes in a byte or two each.

use code::DATA;
use serde::{Deserialize, Serialize};

use super::{Directory, MAX_ZONE_LINES, MINUTE, Record, Span};
use crate::schema::MAX_INDEX_COLUMNS;
use crate::{ColumnId, Error, Snapshot};

/// A range's start, less the start before it, and its width plus one: 0 for no range.
type Step = (i64, u128);

#[derive(Serialize, Deserialize)]
pub(super) struct Wire {
    rows: Vec<u16>,
    /// The lowest bit starts an append, and the others say which index columns have NULLs.
    flags: Vec<u8>,
    /// For each append, its snapshot less the one before.
    snapshots: Vec<u64>,
    minutes: Vec<Step>,
    index: Vec<(ColumnId, Vec<Step>)>,
    heap_words: Vec<(ColumnId, Vec<u32>)>,
}

/// From the start of one minute to the end of another, as far as 64 bits reach.
pub(super) fn from_minutes((lo, hi): (i64, i64)) -> (i64, i64) {
    let end = hi.saturating_add(1).checked_mul(MINUTE).map_or(i64::MAX, |next| next - 1);
    (lo.saturating_mul(MINUTE), end)
}

fn to_steps(ranges: impl Iterator<Item = Option<(i64, i64)>>) -> Vec<Step> {
    let mut last = 0;
    let step = |(lo, hi): (i64, i64), last| (lo.wrapping_sub(last), u128::from(hi.abs_diff(lo)) + 1);
    ranges
        .map(|range| range.map_or((0, 0), |range| step(range, std::mem::replace(&mut last, range.0))))
        .collect()
}

fn from_steps(steps: Vec<Step>) -> impl Iterator<Item = Option<(i64, i64)>> {
    steps.into_iter().scan(0i64, |lo, (step, width)| {
        *lo = lo.wrapping_add(step);
        Some(width.checked_sub(1).map(|width| (*lo, lo.wrapping_add(width as i64))))
    })
}

impl From<Directory> for Wire {
    fn from(Directory { zones, index, heaps, .. }: Directory) -> Wire {
        let snapshots = zones.iter().filter(|zone| zone.starts_append).map(|zone| zone.snapshot.0);
        let in_minutes = |(lo, hi): (i64, i64)| (lo.div_euclid(MINUTE), hi.div_euclid(MINUTE));
        let words =
            |ends: Vec<u32>| ends.into_iter().scan(0, |last, end| Some(end - std::mem::replace(last, end)));
        Wire {
            rows: zones.iter().map(|zone| zone.rows).collect(),
            flags: zones.iter().map(|zone| zone.nulls << 1 | u8::from(zone.starts_append)).collect(),
            snapshots: snapshots
                .scan(0, |last, next| Some(next.wrapping_sub(std::mem::replace(last, next))))
                .collect(),
            minutes: to_steps(zones.iter().map(|zone| zone.time.get().map(in_minutes))),
            index: index
                .into_iter()
                .map(|(id, spans)| (id, to_steps(spans.into_iter().map(Span::get))))
                .collect(),
            heap_words: heaps.into_iter().map(|(id, ends)| (id, words(ends).collect())).collect(),
        }
    }
}

impl TryFrom<Wire> for Directory {
    type Error = Error;

    fn try_from(wire: Wire) -> Result<Directory, Error> {
        let len = wire.rows.len();
        let sound = wire.flags.len() == len
            && wire.minutes.len() == len
            && wire.rows.iter().all(|&rows| (1..=MAX_ZONE_LINES * DATA).contains(&rows.into()))
            && wire.index.len() <= MAX_INDEX_COLUMNS
            && wire.index.iter().all(|(_, steps)| steps.len() == len)
            && wire.heap_words.is_sorted_by(|a, b| a.0 < b.0)
            && wire.heap_words.iter().all(|(_, words)| words.len() == len);
        if !sound {
            return Err(Error::Malformed);
        }

        let mut zones = Vec::with_capacity(len);
        let (mut steps, mut snapshot, mut first_line) = (wire.snapshots.into_iter(), 0u64, 0u32);
        for ((rows, flags), minutes) in wire.rows.into_iter().zip(wire.flags).zip(from_steps(wire.minutes)) {
            let starts_append = flags & 1 == 1;
            if starts_append {
                snapshot = snapshot.wrapping_add(steps.next().ok_or(Error::Malformed)?);
            }
            let (time, snapshot) = (Span::new(minutes.map(from_minutes)), Snapshot(snapshot));
            zones.push(Record { time, snapshot, first_line, rows, starts_append, nulls: flags >> 1 });
            first_line =
                first_line.checked_add(u32::from(rows).div_ceil(DATA as u32)).ok_or(Error::Malformed)?;
        }
        let mut heaps = wire.heap_words;
        for (_, ends) in &mut heaps {
            for zone in 1..len {
                ends[zone] = ends[zone].checked_add(ends[zone - 1]).ok_or(Error::Malformed)?;
            }
        }
        let index =
            wire.index.into_iter().map(|(id, steps)| (id, from_steps(steps).map(Span::new).collect()));
        Ok(Directory { zones, index: index.collect(), heaps, ..Directory::default() })
    }
}
