//! Sorts an append's rows, cuts them into zones, and deals them into slices.
//!
//! Zones stay within an hour where that costs little padding, as a zone that a query's range or
//! buckets do not cut is summed without reading its times.

use std::ops::Range;

use code::DATA;

use crate::balance::Weights;
use crate::{Directory, Error, HOUR, MAX_ZONE_LINES, Values};

/// An append may always spend this many lines on keeping its hours apart, or a quarter more if larger.
const SPARE_LINES: usize = 4;
/// With this many rows, a zone's padding is under a quarter.
const WIDE_ZONE_ROWS: usize = 4 * DATA;
/// An append is never split among stripes, and its rollups take memory for each hour. This is every hour of 28 years.
pub(crate) const MOST_HOURS: usize = 250_000;

pub(crate) struct Zoning {
    /// The rows in sorted order, line by line.
    order: Vec<u32>,
    /// Each zone's part of `order`.
    zones: Vec<Range<usize>>,
    pub directory: Directory,
}

impl Zoning {
    pub fn new(
        rows: usize,
        time: Option<&Values>,
        index: &[Values],
        weights: &Weights,
    ) -> Result<Zoning, Error> {
        let time_of = |row: u32| time.and_then(|time| time.word(row as usize));
        let hours: Vec<_> =
            (0..rows as u32).map(|row| time_of(row).map(|time| time.div_euclid(HOUR))).collect();
        let keys: Vec<&[i64]> = index.iter().chain(time).map(Values::words).collect();
        let mut order: Vec<u32> = (0..rows as u32).collect();
        order.sort_by(|&a, &b| {
            let (a, b) = (a as usize, b as usize);
            keys.iter().fold(hours[a].cmp(&hours[b]), |so_far, key| so_far.then_with(|| key[a].cmp(&key[b])))
        });

        let runs = order.chunk_by(|&a, &b| hours[a as usize] == hours[b as usize]);
        if runs.clone().count() > MOST_HOURS {
            return Err(Error::TooManyHours);
        }
        let runs = widen(runs.map(|run| (hours[run[0] as usize].is_some(), run.len())).collect());
        let (mut zones, mut start) = (Vec::new(), 0);
        for (_, rows) in runs {
            let (end, most) = (start + rows, MAX_ZONE_LINES * DATA);
            zones.extend((start..end).step_by(most).map(|first| first..end.min(first + most)));
            start = end;
        }
        let mut directory = Directory::default();
        for zone in &zones {
            weights.balance(&mut order[zone.clone()]);
            directory.push(zone.len(), bounds(order[zone.clone()].iter().filter_map(|&row| time_of(row))));
        }
        Ok(Zoning { order, zones, directory })
    }

    /// The rows of each zone.
    pub fn zones(&self) -> impl Iterator<Item = &[u32]> {
        self.zones.iter().map(|zone| &self.order[zone.clone()])
    }

    /// A lane with one symbol a line, slice after slice. `symbol` takes a zone's number and a row.
    pub fn deal(&self, symbol: impl Fn(usize, usize) -> i64) -> Vec<i64> {
        let lines = self.directory.lines();
        let mut lane = vec![0; DATA * lines];
        for (number, (zone, rows)) in self.directory.zones().zip(self.zones()).enumerate() {
            for (line, rows) in zone.lines.zip(rows.chunks(DATA)) {
                for (slice, &row) in rows.iter().enumerate() {
                    lane[slice * lines + line] = symbol(number, row as usize);
                }
            }
        }
        lane
    }
}

/// Takes each hour's `(has a time, rows)`, and joins small neighbours if they would pad too much.
fn widen(hours: Vec<(bool, usize)>) -> Vec<(bool, usize)> {
    let lines: usize = hours.iter().map(|(_, rows)| rows.div_ceil(DATA)).sum();
    let fewest = hours.iter().map(|(_, rows)| rows).sum::<usize>().div_ceil(DATA);
    if lines - fewest <= SPARE_LINES.max(fewest / 4) {
        return hours;
    }
    let mut runs: Vec<(bool, usize)> = Vec::new();
    for (timed, rows) in hours {
        match runs.last_mut() {
            Some((true, last)) if *last < WIDE_ZONE_ROWS && rows < WIDE_ZONE_ROWS => *last += rows,
            _ => runs.push((timed, rows)),
        }
    }
    runs
}

pub(crate) fn bounds(words: impl Iterator<Item = i64>) -> Option<(i64, i64)> {
    words.map(|word| (word, word)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}
