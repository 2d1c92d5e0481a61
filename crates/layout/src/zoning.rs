//! Sorts an append's rows, cuts them into zones, and deals them into slices.
//!
//! Zones stay within an hour where that costs little padding, as a zone that a query's range or
//! buckets do not cut is summed without reading its times. An hour with many rows is cut further, between
//! minutes, so that an end of a query's range cuts few rows, which lie side by side. Tables of f03f0682 keep whole hours.

use std::ops::Range;

use code::DATA;

use crate::balance::Weights;
use crate::words::Words;
use crate::{Directory, Error, HOUR, MAX_ZONE_LINES, MINUTE};

/// An append may always spend this many lines on keeping its hours apart, or a quarter more if larger.
const SPARE_LINES: usize = 4;
/// With this many rows, a zone's padding is under a quarter.
const WIDE_ZONE_ROWS: usize = 4 * DATA;
/// An hour is cut after the minute that brings so many rows. Padding and the directory then add under 1%.
const SPELL_ROWS: usize = 128 * DATA;
/// An append is never split among stripes, and its rollups take memory for each hour. This is every hour of 28 years.
pub(crate) const MOST_HOURS: usize = 250_000;
/// In one append. The longest body of lines like `1,2` has no more.
pub const MAX_ROWS: usize = 1 << (8 * size_of::<Row>());
/// About so many lines are dealt and coded at a time, so that their symbols take a few megabytes at most.
pub(crate) const HAND_LINES: usize = 1 << 15;

/// A row's number. The narrowest rows have so few bytes that a fourth would count.
#[derive(Clone, Copy)]
pub(crate) struct Row([u8; 3]);

impl Row {
    pub fn new(row: usize) -> Row {
        let [low, middle, high, ..] = row.to_le_bytes();
        Row([low, middle, high])
    }

    pub fn get(self) -> usize {
        let [low, middle, high] = self.0;
        u32::from_le_bytes([low, middle, high, 0]) as usize
    }
}

pub(crate) struct Zoning {
    /// The rows in sorted order, line by line. It is empty if they came in that order.
    order: Vec<Row>,
    /// Each zone's part of `order`.
    zones: Vec<Range<usize>>,
    pub directory: Directory,
}

impl Zoning {
    pub fn new(
        rows: usize,
        time: Option<&Words>,
        index: &[Words],
        weights: &Weights,
        cuts_hours: bool,
    ) -> Result<Zoning, Error> {
        let time_of = |row: Row| time.and_then(|time| time.get(row.get()));
        let minute_of = |row: Row| time_of(row).map(|time| time.div_euclid(MINUTE));
        let hour_of = |row: Row| minute_of(row).map(|minute| minute.div_euclid(HOUR / MINUTE));
        let mut order: Vec<Row> = (0..rows).map(Row::new).collect();
        sort(&mut order, |row| minute_of(row).unwrap_or(i64::MIN));
        if order.chunk_by(|&a, &b| hour_of(a) == hour_of(b)).count() > MOST_HOURS {
            return Err(Error::TooManyHours);
        }

        let (keys, mut runs) = (Vec::from_iter(index.iter().chain(time)), Vec::new());
        for mut hour in order.chunk_by_mut(|&a, &b| hour_of(a) == hour_of(b)) {
            while !hour.is_empty() {
                let rows = if cuts_hours { first_spell(hour, minute_of) } else { hour.len() };
                let spell = hour.split_off_mut(..rows).expect("it is a part");
                keys.iter().rev().for_each(|key| sort(spell, |row| key.stored(row.get())));
                runs.push((minute_of(spell[0]).is_some(), spell.len()));
            }
        }
        let runs = widen(runs);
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

    /// Frees the order if it says nothing. [`Self::zones`] needs it.
    pub fn forget_a_plain_order(&mut self) {
        if self.order.iter().enumerate().all(|(place, row)| row.get() == place) {
            self.order = Vec::new();
        }
    }

    /// The rows of each zone.
    pub fn zones(&self) -> impl Iterator<Item = &[Row]> {
        self.zones.iter().map(|zone| &self.order[zone.clone()])
    }

    /// A lane with one symbol a line, in *hands*: some lines of each slice, slice after slice. `symbol` takes a zone's
    /// number, a slice and a row, and is called in order of line.
    pub fn deal(&self, mut symbol: impl FnMut(usize, usize, usize) -> i64) -> impl Iterator<Item = Vec<i64>> {
        let (directory, mut first) = (&self.directory, 0);
        std::iter::from_fn(move || {
            let start = (first < self.zones.len()).then(|| directory.lines_before(first))?;
            let end = directory.zone_at((start + HAND_LINES).min(directory.lines()) - 1) + 1;
            let lines = directory.lines_before(end) - start;
            let (mut hand, mut line) = (vec![0; DATA * lines], 0);
            for zone in std::mem::replace(&mut first, end)..end {
                let end = self.zones[zone].end;
                for first in self.zones[zone].clone().step_by(DATA) {
                    for (slice, place) in (first..end.min(first + DATA)).enumerate() {
                        let row = self.order.get(place).map_or(place, |row| row.get());
                        hand[slice * lines + line] = symbol(zone, slice, row);
                    }
                    line += 1;
                }
            }
            Some(hand)
        })
    }
}

/// Stably. The keys are copied only while that takes a few megabytes.
fn sort(rows: &mut [Row], key: impl Fn(Row) -> i64) {
    if rows.len() <= HAND_LINES * DATA {
        rows.sort_by_cached_key(|&row| key(row));
    } else if !rows.is_sorted_by_key(|&row| key(row)) {
        rows.sort_by_key(|&row| key(row));
    }
}

/// How many of an hour's rows, which are in order of minute, are sorted together: whole minutes, and all if few would be left.
fn first_spell(hour: &[Row], minute_of: impl Fn(Row) -> Option<i64>) -> usize {
    let Some(&last) = hour.get(SPELL_ROWS - 1) else { return hour.len() };
    let rows = hour.partition_point(|&row| minute_of(row) <= minute_of(last));
    if hour.len() - rows < SPELL_ROWS / 2 { hour.len() } else { rows }
}

/// Takes each spell's `(has a time, rows)`, and joins small neighbours if they would pad too much.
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
