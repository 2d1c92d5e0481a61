//! A volume: some thousand stripes of one table in order of id, in about eight bytes each.
//!
//! Each row is coded by how it differs from the one before. Every [`STRETCH`] rows the code begins afresh, so finding
//! one stripe reads half as many.

use std::ops::RangeInclusive;

use bytes::Bytes;
use layout::{MINUTE, Snapshot, StripeId, StripeName};
use serde::{Deserialize, Serialize};

use super::PileId;
use super::bits::{Reader, Scale, Writer, golomb_order, unzigzag, zigzag};

/// Microseconds, ends included.
pub(super) type Span = (i64, i64);

const STRETCH: usize = 64;
/// A mark has a stretch's place among the bits in so many of its own, and above them its first id less the volume's.
const PLACE_BITS: u32 = 24;
/// So the stripes of a wrong clock, in the past or the future, do not make every query read their volumes.
const MOST_SPANS: usize = 3;

/// Set in the first of a volume's orders if its checks have [`StripeName::SHORT_BITS`]. Before version 3 all had one byte.
const WIDE_CHECKS: u8 = 1 << 7;

/// Rounded up, by at most a quarter.
const LENGTHS: Scale = Scale(3);
const WEIGHTS: Scale = Scale(3);
/// Rounded to within a 32nd.
const ROWS: Scale = Scale(5);

/// No number of rows above this is rounded to `rounded`. That holds of sums too.
pub(super) fn most_rows(rounded: u64) -> u64 {
    rounded.saturating_add(rounded / 31)
}

/// What is kept of one stripe, beside what its pile says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub id: StripeId,
    pub pile: PileId,
    /// See [`layout::StripeName::short`].
    pub check: u64,
    pub time: Option<Span>,
    pub rows: u64,
    pub weight: u64,
    /// The stripe's appends are all between these.
    pub first: Snapshot,
    pub last: Snapshot,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Volume {
    pub ids: (StripeId, StripeId),
    pub len: usize,
    first: Snapshot,
    pub last: Snapshot,
    /// In order. They cover the times of all its stripes.
    spans: Box<[Span]>,
    /// No stripe's times end earlier.
    pub earliest_end: i64,
    /// In order.
    pub piles: Box<[PileId]>,
    /// Of the code for each of a row's [`Numbers`].
    orders: [u8; NUMBERS],
    marks: Box<[u64]>,
    bits: Bytes,
}

const NUMBERS: usize = 5;
/// A row's id, its last minute, and the steps of its length in minutes, its weight and its rows. A stripe without times
/// has length step 0, and the last minute of the one before it.
type Numbers = [i64; NUMBERS];

impl Row {
    /// With the rows and the weight that a volume would give back.
    pub fn rounded(self) -> Row {
        let (rows, weight) = (ROWS.nearest_step(self.rows), WEIGHTS.step_up(self.weight));
        Row { rows: ROWS.value(rows), weight: WEIGHTS.value(weight), ..self }
    }

    fn numbers(&self, minute_before: i64) -> Numbers {
        let minutes = self.time.map(|(from, to)| (from.div_euclid(MINUTE), to.div_euclid(MINUTE)));
        let length = minutes.map_or(0, |(from, to)| 1 + LENGTHS.step_up(to.abs_diff(from)));
        let end = minutes.map_or(minute_before, |(_, to)| to);
        [self.id.0 as i64, end, length, WEIGHTS.step_up(self.weight), ROWS.nearest_step(self.rows)]
    }
}

/// At most [`MOST_SPANS`] that cover the rows' times, and leave out the widest gaps.
fn spans_of(rows: &[Row]) -> Box<[Span]> {
    let mut spans = Vec::from_iter(rows.iter().filter_map(|row| row.time));
    spans.sort();
    let join_if = |spans: &mut Vec<Span>, gap: u64| {
        spans.dedup_by(|next, kept| {
            let joins = next.0 <= kept.1.saturating_add_unsigned(gap);
            kept.1 = if joins { kept.1.max(next.1) } else { kept.1 };
            joins
        });
    };
    join_if(&mut spans, 0);
    let mut gaps = Vec::from_iter(spans.windows(2).map(|pair| pair[1].0.abs_diff(pair[0].1)));
    gaps.sort_unstable();
    if let Some(&widest_to_close) = gaps.iter().nth_back(MOST_SPANS - 1) {
        join_if(&mut spans, widest_to_close);
    }
    spans.into()
}

impl Volume {
    /// `rows` are in order of id, and there is at least one.
    pub fn of(rows: &[Row]) -> Volume {
        assert!(rows.is_sorted_by(|a, b| a.id < b.id), "a volume has each stripe once, in order");
        let mut piles = Vec::new();
        for row in rows {
            if let Err(place) = piles.binary_search(&row.pile) {
                piles.insert(place, row.pile);
            }
        }
        let ends = rows.iter().filter_map(|row| Some(row.time?.1));
        let mut volume = Volume {
            ids: (rows[0].id, rows[rows.len() - 1].id),
            len: rows.len(),
            first: rows.iter().map(|row| row.first).min().expect("there is a row"),
            last: rows.iter().map(|row| row.last).max().expect("there is a row"),
            spans: spans_of(rows),
            earliest_end: ends.min().unwrap_or(i64::MAX),
            piles: piles.into(),
            orders: [0; NUMBERS],
            marks: Box::default(),
            bits: Bytes::new(),
        };
        let codes = volume.codes(rows);
        let orders = std::array::from_fn(|number| golomb_order(codes.iter().map(|codes| codes[number])));
        volume.orders = orders;
        if rows.iter().any(|row| row.check > u8::MAX.into()) {
            volume.orders[0] |= WIDE_CHECKS;
        }

        let (mut writer, mut marks) = (Writer::default(), Vec::with_capacity(rows.len().div_ceil(STRETCH)));
        for (place, (row, codes)) in rows.iter().zip(codes).enumerate() {
            if place % STRETCH == 0 {
                assert!(writer.position() >> PLACE_BITS == 0, "a volume is too large");
                marks.push((row.id.0 - rows[0].id.0) << PLACE_BITS | writer.position() as u64);
            }
            codes.into_iter().zip(orders).for_each(|(code, order)| writer.golomb(code, order));
            let pile = volume.piles.binary_search(&row.pile).expect("it was just listed");
            writer.fixed(pile as u64, volume.pile_bits());
            writer.fixed(row.check, volume.check_bits());
        }
        Volume { marks: marks.into(), bits: writer.finish().into(), ..volume }
    }

    fn codes(&self, rows: &[Row]) -> Vec<[u64; NUMBERS]> {
        let mut all = Vec::with_capacity(rows.len());
        for stretch in rows.chunks(STRETCH) {
            let mut before = self.origin(stretch[0].id);
            for row in stretch {
                let numbers = row.numbers(before[1]);
                let mut codes: [_; NUMBERS] = std::array::from_fn(|at| zigzag(numbers[at] - before[at]));
                // Ids only rise.
                codes[0] = codes[0] / 2 - 1;
                all.push(codes);
                before = numbers;
            }
        }
        all
    }

    /// What the first row of a stretch is compared with.
    fn origin(&self, first: StripeId) -> Numbers {
        let minute = if self.spans.is_empty() { 0 } else { self.earliest_end.div_euclid(MINUTE) };
        [first.0 as i64 - 1, minute, 0, 0, 0]
    }

    fn id_order(&self) -> u8 {
        self.orders[0] & !WIDE_CHECKS
    }

    fn check_bits(&self) -> u32 {
        if self.orders[0] & WIDE_CHECKS == 0 { u8::BITS } else { StripeName::SHORT_BITS }
    }

    fn pile_bits(&self) -> u32 {
        self.piles.len().next_power_of_two().ilog2()
    }

    /// About how much memory it takes, with its place in a map.
    pub fn bytes(&self) -> usize {
        const ALLOCATIONS: usize = 160;
        let lists = size_of_val(&*self.spans) + size_of_val(&*self.piles) + size_of_val(&*self.marks);
        size_of::<Volume>() + ALLOCATIONS + lists + self.bits.len()
    }

    pub fn may_overlap(&self, (from, to): Span) -> bool {
        self.spans.iter().any(|span| from.max(span.0) <= to.min(span.1))
    }

    pub fn rows(&self) -> Rows<'_> {
        Rows {
            volume: self,
            place: 0,
            before: [0; NUMBERS],
            reader: Reader { bytes: &self.bits, position: 0 },
        }
    }

    /// From the first whose id is not below this one.
    pub fn rows_from(&self, id: StripeId) -> Rows<'_> {
        let Some(offset) = id.0.checked_sub(self.ids.0.0) else { return self.rows() };
        if id > self.ids.1 {
            return Rows { place: self.len, ..self.rows() };
        }
        let stretch = self.marks.partition_point(|mark| mark >> PLACE_BITS <= offset) - 1;
        let mut rows = Rows { place: stretch * STRETCH, ..self.rows() };
        while rows.next_id() < id {
            rows.read();
        }
        rows
    }

    pub fn count_within(&self, ids: &RangeInclusive<StripeId>) -> usize {
        let beyond = StripeId(ids.end().0.saturating_add(1));
        self.rows_from(beyond).place.saturating_sub(self.rows_from(*ids.start()).place)
    }
}

#[derive(Clone)]
pub(super) struct Rows<'a> {
    volume: &'a Volume,
    /// Of the next row.
    place: usize,
    before: Numbers,
    reader: Reader<'a>,
}

impl Rows<'_> {
    /// There must be a next row.
    #[inline]
    fn next_id(&self) -> StripeId {
        let Rows { volume, place, before, reader } = self;
        StripeId(match place % STRETCH {
            0 => volume.ids.0.0 + (volume.marks[place / STRETCH] >> PLACE_BITS),
            _ => before[0] as u64 + reader.clone().golomb(volume.id_order()) + 1,
        })
    }

    /// Leaves the next row's numbers in `before`, and gives the place of its pile and its check.
    #[inline]
    fn read(&mut self) -> (usize, u64) {
        let Rows { volume, place, before, reader } = self;
        if *place % STRETCH == 0 {
            let mark = volume.marks[*place / STRETCH];
            *before = volume.origin(StripeId(volume.ids.0.0 + (mark >> PLACE_BITS)));
            reader.position = (mark % (1 << PLACE_BITS)) as usize;
        }
        *place += 1;
        before[0] += reader.golomb(volume.id_order()) as i64 + 1;
        for (number, &order) in before.iter_mut().zip(&volume.orders).skip(1) {
            *number += unzigzag(reader.golomb(order));
        }
        (reader.fixed(volume.pile_bits()) as usize, reader.fixed(volume.check_bits()))
    }
}

impl Iterator for Rows<'_> {
    type Item = Row;

    #[inline]
    fn next(&mut self) -> Option<Row> {
        let volume = self.volume;
        let (pile, check) = (self.place < volume.len).then(|| self.read())?;
        let [id, end, length, weight, rows] = self.before;
        let time = (length > 0).then(|| {
            let from = (end - LENGTHS.value(length - 1) as i64).saturating_mul(MINUTE);
            let to = (end + 1).checked_mul(MINUTE).map_or(i64::MAX, |next| next - 1);
            // Its rows lie in the span of its last minute, so it need not be rounded beyond that.
            let minute = end.saturating_mul(MINUTE);
            let reached = || volume.spans.iter().filter(|span| span.0 <= to && minute <= span.1);
            let (first, last) =
                reached().next().zip(reached().next_back()).expect("the spans cover every row");
            (from.max(first.0), to.min(last.1))
        });
        Some(Row {
            id: StripeId(id as u64),
            pile: volume.piles[pile],
            check,
            time,
            rows: ROWS.value(rows),
            weight: WEIGHTS.value(weight),
            first: volume.first,
            last: volume.last,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn times() -> impl Strategy<Value = i64> {
        prop_oneof![20 => -1000 * MINUTE..1000 * MINUTE, 1 => any::<i64>(), 1 => Just(i64::MIN), 1 => Just(i64::MAX)]
    }

    fn rows() -> impl Strategy<Value = Vec<Row>> {
        let gaps = prop_oneof![20 => 1..4u64, 1 => 1..1u64 << 31];
        let checks = prop_oneof![50 => 0..256u64, 1 => 0..1u64 << StripeName::SHORT_BITS];
        let row =
            (gaps, 0..70u32, checks, prop::option::of((times(), times())), 0..1u64 << 40, 0..1u64 << 20);
        prop::collection::vec(row, 1..300).prop_map(|rows| {
            let mut id = 63 << 40;
            let row = |(gap, pile, check, time, rows, weight): (u64, _, _, Option<Span>, _, _)| {
                id += gap;
                let (time, at) = (time.map(|(a, b)| (a.min(b), a.max(b))), Snapshot(id));
                Row { id: StripeId(id), pile: PileId(pile), check, time, rows, weight, first: at, last: at }
            };
            rows.into_iter().map(row).collect()
        })
    }

    proptest! {
        #[test]
        fn a_volume_finds_each_row_and_gives_times_that_cover_it(rows in rows()) {
            let once = Volume::of(&rows);
            for volume in [Volume::of(&Vec::from_iter(once.rows())), once] {
                prop_assert_eq!(volume.rows().count(), rows.len());
                for (place, (exact, row)) in rows.iter().zip(volume.rows()).enumerate() {
                    let (first, last) = (rows[0].first, rows[rows.len() - 1].last);
                    prop_assert!(exact.rows <= most_rows(row.rows));
                    prop_assert_eq!(row, Row { time: row.time, first, last, ..exact.rounded() });
                    prop_assert_eq!(volume.rows_from(row.id).next(), Some(row));
                    prop_assert_eq!(volume.count_within(&(StripeId(0)..=row.id)), place + 1);
                    prop_assert_eq!(row.time.is_some(), exact.time.is_some());
                    let Some((exact, (from, to))) = exact.time.zip(row.time) else { continue };
                    prop_assert!(from <= exact.0 && exact.1 <= to && to.abs_diff(exact.1) < MINUTE as u64);
                    prop_assert!(exact.0.abs_diff(from) <= exact.1.abs_diff(exact.0) / 4 + 2 * MINUTE as u64);
                    prop_assert!(volume.may_overlap((exact.0, exact.0)) && volume.may_overlap((exact.1, exact.1)));
                    prop_assert!(volume.earliest_end <= to && volume.spans.len() <= MOST_SPANS);
                }
            }
        }
    }
}
