//! A directory as columns of small differences, which serde writes in a byte or two each.

use code::DATA;
use serde::{Deserialize, Serialize};

use super::{Directory, Lazy, MAX_ZONE_LINES, MINUTE, Narrow, STARTS_APPEND, Spans};
use crate::schema::MAX_INDEX_COLUMNS;
use crate::{ColumnId, Error};

/// A range's start, less the start before it, and its width plus one: 0 for no range.
pub(super) type Step = (i64, u128);

#[derive(Serialize, Deserialize)]
pub(super) struct Wire {
    pub rows: Vec<u16>,
    /// The lowest bit starts an append, and the others say which index columns have NULLs.
    pub flags: Vec<u8>,
    /// For each append, its snapshot less the one before.
    pub snapshots: Vec<u64>,
    pub minutes: Vec<Step>,
    pub index: Vec<(ColumnId, Vec<Step>)>,
    pub heap_words: Vec<(ColumnId, Vec<u32>)>,
}

/// From the start of one minute to the end of another, as far as 64 bits reach.
#[inline]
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

fn from_steps(steps: &[Step]) -> Lazy<Spans> {
    Lazy::from(Spans::of(steps.iter().scan(0i64, |lo, &(step, width)| {
        *lo = lo.wrapping_add(step);
        Some(width.checked_sub(1).map(|width| (*lo, lo.wrapping_add(width as i64))))
    })))
}

/// Each value less the one before it.
fn differences(values: impl Iterator<Item = i64>) -> impl Iterator<Item = i64> {
    values.scan(0, |last, next| Some(next.wrapping_sub(std::mem::replace(last, next))))
}

/// Each value with all before it, provided that those sums fit 32 bits.
fn ends(lengths: impl Iterator<Item = u32>) -> Result<Lazy<Narrow>, Error> {
    let mut end = 0u32;
    let ends = lengths.map(|length| {
        end.checked_add(length).map(|next| {
            end = next;
            i64::from(next)
        })
    });
    ends.collect::<Option<_>>().ok_or(Error::Malformed)
}

impl From<Directory> for Wire {
    fn from(directory: Directory) -> Wire {
        let Directory { rows, flags, snapshots, minutes, index, heaps, .. } = &directory;
        let firsts = (0..directory.len()).filter(|&zone| directory.starts_append(zone));
        let words = |ends: &Narrow| differences(ends.iter()).map(|words| words as u32).collect();
        Wire {
            rows: rows.iter().map(|rows| rows as u16).collect(),
            flags: flags.iter().map(|flags| flags as u8).collect(),
            snapshots: differences(firsts.map(|zone| snapshots.get(zone))).map(|step| step as u64).collect(),
            minutes: to_steps(minutes.iter()),
            index: index.iter().map(|(id, spans)| (*id, to_steps(spans.iter()))).collect(),
            heap_words: heaps.iter().map(|(id, ends)| (*id, words(ends))).collect(),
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

        let (mut steps, mut snapshot) = (wire.snapshots.into_iter(), 0u64);
        let snapshots = wire.flags.iter().map(|&flags| {
            if i64::from(flags) & STARTS_APPEND != 0 {
                snapshot = snapshot.wrapping_add(steps.next()?);
            }
            Some(snapshot as i64)
        });
        let heaps = wire.heap_words.into_iter().map(|(id, words)| Ok((id, ends(words.into_iter())?)));
        Ok(Directory {
            line_ends: ends(wire.rows.iter().map(|&rows| u32::from(rows).div_ceil(DATA as u32)))?,
            rows: Narrow::from_iter(wire.rows.iter().copied().map(i64::from)).into(),
            flags: wire.flags.iter().copied().map(i64::from).collect(),
            snapshots: snapshots.collect::<Option<_>>().ok_or(Error::Malformed)?,
            minutes: from_steps(&wire.minutes),
            index: wire.index.iter().map(|(id, steps)| (*id, from_steps(steps))).collect(),
            heaps: heaps.collect::<Result<_, Error>>()?,
            ..Directory::default()
        })
    }
}
