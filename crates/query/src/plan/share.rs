//! A group's share of a job, and which route takes each of its zones.
//!
//! Every zone goes one way only: to a rollup, to the coded route, or to the slices' tasks. All who
//! work on a share decide that here, from the same directory, so no row is counted twice or left
//! out (invariant 6).

use aggregate::Between;
use layout::{Directory, HOUR, Period, Slice, Table, Zone};
use pack::Selection;
use rebuild::Scan;
use serde::{Deserialize, Serialize};

use crate::error::{Failure, unable};

/// Judging all of a stripe's zones at once costs as much as so many looks at one, and another for every so many zones.
const FEW_LOOKS: usize = 48;
const ZONES_TO_A_LOOK: usize = 32;

/// Microseconds, ends included.
pub(crate) type Span = (i64, i64);

/// The part of a job's filter that a directory can judge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub time: Option<Span>,
    pub index: Vec<Between>,
}

/// How finely a linear job looks at time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Grain {
    Whole,
    Hour,
}

/// How the job's time window cuts one stripe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cut {
    /// Some of its zones may lie across an end of the window or of the hole.
    pub ragged: bool,
    /// A rollup answers for its rows of these times.
    pub hole: Option<Span>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Share {
    pub scan: Scan,
    /// One for each stripe of the scan.
    #[serde(with = "few_kinds")]
    pub cuts: Vec<Cut>,
    pub bounds: Bounds,
    /// Set if the job is linear, so that the coded route takes the zones that bounds settle.
    pub coded: Option<Grain>,
}

/// A share has few different cuts, and each is longer than its stripe's name. So they travel once, and then by number.
mod few_kinds {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Cut;

    pub fn serialize<S: Serializer>(cuts: &[Cut], serializer: S) -> Result<S::Ok, S::Error> {
        let mut kinds = Vec::new();
        let number = |cut: &Cut| {
            kinds.iter().position(|kind| kind == cut).unwrap_or_else(|| {
                kinds.push(*cut);
                kinds.len() - 1
            })
        };
        let numbers: Vec<usize> = cuts.iter().map(number).collect();
        (kinds, numbers).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Cut>, D::Error> {
        let (kinds, numbers) = <(Vec<Cut>, Vec<usize>)>::deserialize(deserializer)?;
        let cuts: Option<_> = numbers.into_iter().map(|number| kinds.get(number).copied()).collect();
        cuts.ok_or_else(|| D::Error::custom("a share names a cut that it lacks"))
    }
}

/// What must be done to count a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    /// Bounds settle everything: all 14 sum it.
    Coded,
    /// Its rows are in the window, but the rest of the job must look at them.
    Inside,
    /// Its rows' times must be looked at too.
    Edge,
}

pub(crate) fn contains(outer: Span, inner: Span) -> bool {
    outer.0 <= inner.0 && inner.1 <= outer.1
}

pub(crate) fn overlaps(a: Span, b: Span) -> bool {
    a.0 <= b.1 && b.0 <= a.1 && a.0 <= a.1 && b.0 <= b.1
}

/// How much of `amount` falls within `span`, if it is spread evenly over `time`. Zero only if none can.
pub(crate) fn share_of(amount: u64, time: Option<Span>, span: Option<Span>) -> u64 {
    match (time, span) {
        (_, None) => amount,
        (Some(time), Some(span)) if overlaps(time, span) => {
            let length = |(lo, hi): Span| hi.abs_diff(lo) as f64 + 1.0;
            (amount as f64 * length((time.0.max(span.0), time.1.min(span.1))) / length(time)).ceil() as u64
        }
        _ => 0,
    }
}

pub(crate) fn is_whole_hours((lo, hi): Span) -> bool {
    lo == hour_of(lo) && hi.checked_add(1).is_none_or(|end| end == hour_of(end))
}

/// The start of the hour. The first hour of all is cut short.
pub(crate) fn hour_of(time: i64) -> i64 {
    time.saturating_sub(time.rem_euclid(HOUR))
}

impl Share {
    /// Refuses one that does not fit its own scan, or the table.
    pub fn check(&self, table: &Table) -> Result<(), Failure> {
        let sound = self.cuts.len() == self.scan.stripes.len()
            && self.bounds.index.iter().all(|range| table.schema.index().contains(&range.column));
        sound.then_some(()).ok_or_else(|| unable("a share does not fit its table"))
    }

    /// What must be done for a zone with these times, or `None` if it has no row of this share. `settled` says that
    /// its other bounds settle the filter.
    #[inline]
    fn reach(&self, stripe: usize, time: Option<Span>, settled: bool) -> Option<Reach> {
        let edge = match (self.bounds.time, time) {
            (None, _) => false,
            (Some(window), Some(time)) if overlaps(window, time) => match self.cuts[stripe].hole {
                Some(hole) if contains(hole, time) => return None,
                Some(hole) if overlaps(hole, time) => true,
                _ => !contains(window, time),
            },
            (Some(_), _) => return None,
        };
        let one_hour = || time.is_none_or(|(lo, hi)| hour_of(lo) == hour_of(hi));
        Some(match self.coded {
            _ if edge => Reach::Edge,
            // What a rollup leaves is little, and the tasks read its blocks anyway for the rows at the edges.
            _ if self.cuts[stripe].hole.is_some() => Reach::Inside,
            Some(grain) if settled && (grain == Grain::Whole || one_hour()) => Reach::Coded,
            _ => Reach::Inside,
        })
    }

    fn reach_of_zone(&self, stripe: usize, directory: &Directory, number: usize) -> Option<Reach> {
        let mut settled = true;
        for range in &self.bounds.index {
            let wanted = (range.lo, range.hi);
            let held = directory.bounds(range.column, number).filter(|&held| overlaps(wanted, held))?;
            settled &= contains(wanted, held) && !directory.has_nulls(range.column, number);
        }
        self.reach(stripe, directory.time(number), settled)
    }

    /// Whether all or none of a period's zones are `wanted`, if its times are enough to tell. An index may still rule some out.
    fn verdict(&self, stripe: usize, period: &Period, wanted: &[Reach]) -> Option<bool> {
        match self.reach(stripe, period.time, true) {
            None => Some(false),
            Some(Reach::Edge) => None,
            Some(_) if wanted == [Reach::Edge] => Some(false),
            Some(_) if !self.bounds.index.is_empty() && self.coded.is_some() => None,
            // Its zones begin and end in the same hours as it does, so they are coded just if it would be.
            Some(reach) => Some(wanted.contains(&reach)),
        }
    }

    /// The zones of a stripe whose reach is `wanted`, in order, of the first `visible`.
    pub fn zones(&self, stripe: usize, directory: &Directory, visible: usize, wanted: &[Reach]) -> Vec<Zone> {
        let possible =
            directory.periods().filter(|period| self.verdict(stripe, period, wanted) != Some(false));
        let count: usize = possible.clone().map(|period| period.zones.len()).sum();
        let candidates = match self.bounds.index.first() {
            Some(range) if count > directory.len() / 4 => {
                directory.zones_overlapping(range.column, range.lo, range.hi)
            }
            _ if count == 0 => return Vec::new(),
            _ => {
                let mut candidates = Selection::none(directory.len());
                possible.flat_map(|period| period.zones).for_each(|&number| candidates.set(number as usize));
                candidates
            }
        };
        let hidden = directory.hidden_zones();
        let numbers =
            candidates.ones().skip_while(|&number| number < hidden).take_while(|&number| number < visible);
        let numbers = numbers.filter(|&number| self.is_wanted(stripe, directory, number, wanted));
        numbers.map(|number| directory.zone(number)).collect()
    }

    fn is_wanted(&self, stripe: usize, directory: &Directory, number: usize, wanted: &[Reach]) -> bool {
        self.reach_of_zone(stripe, directory, number).is_some_and(|reach| wanted.contains(&reach))
    }

    /// The lines in which `slice` has a row of one of [`Share::zones`], of the `zones` that were named.
    pub fn lines(
        &self,
        stripe: usize,
        directory: &Directory,
        zones: usize,
        visible: usize,
        slice: Slice,
        wanted: &[Reach],
    ) -> Selection {
        let len = directory.lines_before(zones);
        let mut lines = Selection::none(len);
        let ruled_out = self.ruled_out(directory);
        let is_judged_by_index =
            self.coded.is_some() || wanted == [Reach::Edge] || ruled_out.count() > directory.len() / 2;
        if !self.bounds.index.is_empty() && is_judged_by_index {
            self.zones(stripe, directory, visible, wanted)
                .iter()
                .for_each(|zone| lines.set_range(zone.lines_of(slice)));
            return lines;
        }
        let all_at_once = |looks: usize| {
            if looks < FEW_LOOKS + directory.len() / ZONES_TO_A_LOOK {
                return None;
            }
            let mut zones = self.wanted_by_time(stripe, directory, wanted)?;
            if !ruled_out.is_empty() {
                zones.and_not(&ruled_out);
            }
            zones.clear_range(0..directory.hidden_zones());
            zones.clear_range(visible..directory.len());
            Some(Selection::from_words(directory.lines_of(&zones, slice).words().to_vec(), len))
        };
        if let Some(lines) = all_at_once(directory.periods().count()) {
            return lines;
        }
        let periods = directory.periods().map(|period| (self.verdict(stripe, &period, wanted), period.zones));
        let periods: Vec<_> = periods.collect();
        let count = |kind| {
            periods.iter().filter(move |(verdict, _)| *verdict == Some(kind)).map(|(_, zones)| zones.len())
        };
        // Start from what most zones are, and visit only the others.
        let [taken, left]: [usize; 2] = [true, false].map(|kind| count(kind).sum());
        if let Some(lines) = all_at_once(directory.len() - taken.max(left)) {
            return lines;
        }
        let most_are_wanted = taken > left;
        if most_are_wanted {
            lines = Selection::from_words(directory.filled(slice).words().to_vec(), len);
            lines.clear_range(directory.lines_before(visible)..len);
        }
        let mut odd: Vec<usize> = Vec::new();
        for &(verdict, numbers) in periods.iter().filter(|(verdict, _)| *verdict != Some(most_are_wanted)) {
            let numbers = numbers[..numbers.partition_point(|&number| (number as usize) < visible)].iter();
            let numbers = numbers.map(|&number| number as usize);
            if verdict.is_some() {
                odd.extend(numbers);
                continue;
            }
            // Late rows' zones lie far apart. Fetched before any is judged, their cache misses overlap.
            let times: Vec<_> = numbers.clone().map(|number| directory.time(number)).collect();
            let is_wanted =
                |time| self.reach(stripe, time, true).is_some_and(|reach| wanted.contains(&reach));
            let judged = numbers.zip(times).filter(|&(_, time)| is_wanted(time) != most_are_wanted);
            odd.extend(judged.map(|(number, _)| number));
        }
        let lines_of = |number: usize| match most_are_wanted {
            true => directory.lines_before(number)..directory.lines_before(number + 1),
            false => directory.zone(number).lines_of(slice),
        };
        for odd in odd.into_iter().map(lines_of).collect::<Vec<_>>() {
            if most_are_wanted { lines.clear_range(odd) } else { lines.set_range(odd) }
        }
        for number in ruled_out.ones().take_while(|&number| number < zones) {
            lines.clear_range(directory.lines_before(number)..directory.lines_before(number + 1));
        }
        lines.clear_range(0..directory.lines_before(directory.hidden_zones().min(zones)));
        lines
    }

    /// A bit for each zone: whether [`Share::reach`] is `wanted`, if other bounds settle the filter. `None` if that takes
    /// more than comparing its times with the window's.
    fn wanted_by_time(&self, stripe: usize, directory: &Directory, wanted: &[Reach]) -> Option<Selection> {
        let (window, hole) = (self.bounds.time?, self.cuts[stripe].hole);
        let wants_whole = match self.coded.filter(|_| hole.is_none()) {
            _ if wanted == [Reach::Edge] => false,
            None => wanted.contains(&Reach::Inside),
            Some(Grain::Whole) => wanted.contains(&Reach::Coded),
            Some(Grain::Hour) => return None,
        };
        let mut zones = directory.zones_during(window);
        hole.into_iter().for_each(|hole| zones.and_not(&directory.zones_within(hole)));
        let whole = || {
            let mut whole = directory.zones_within(window);
            hole.into_iter().for_each(|hole| whole.and_not(&directory.zones_during(hole)));
            whole
        };
        if !wants_whole {
            zones.and_not(&whole());
        }
        if !wanted.contains(&Reach::Edge) {
            zones.and(&whole());
        }
        Some(zones)
    }

    /// A bit for each zone: whether its bounds on an index column leave it no row.
    fn ruled_out(&self, directory: &Directory) -> Selection {
        let outside = |range: &Between| {
            let mut zones = Selection::all(directory.len());
            zones.and_not(&directory.zones_overlapping(range.column, range.lo, range.hi));
            zones
        };
        let either = |mut zones: Selection, more: Selection| {
            zones.or(&more);
            zones
        };
        self.bounds.index.iter().map(outside).reduce(either).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
    use layout::{ColumnId, GroupId, Labels, MINUTE, Schema, Snapshot, Table, TableId, Type};
    use net::PeerId;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Small appends with late rows and NULLs. Some are so scattered that their zones span hours.
    fn directory(random: &mut StdRng, first: Snapshot) -> Directory {
        let columns =
            [("at", Type::Timestamp), ("id", Type::BigInt), ("x", Type::BigInt), ("y", Type::BigInt)];
        let columns = columns.map(|(name, ty)| (name.into(), ty, true));
        let schema = Schema::new(columns.into(), None, vec!["id".into()]).unwrap();
        let table = Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() };
        let mut directory = Directory::default();
        for append in 0..60 {
            let (rows, late) = (random.random_range(1..70), if append % 9 == 0 { 0.9 } else { 0.02 });
            let time = |_| match random.random_bool(late) {
                true => random.random_bool(0.9).then(|| random.random_range(0..20 * HOUR)),
                false => Some(20 * HOUR + 3 * append * MINUTE),
            };
            let times = TimestampMicrosecondArray::from_iter((0..rows).map(time));
            let ids = (0..rows).map(|_| random.random_bool(0.99).then_some(append % 5));
            let ids: ArrayRef = Arc::new(Int64Array::from_iter(ids));
            let arrays = vec![Arc::new(times), ids.clone(), ids.clone(), ids];
            let batch = RecordBatch::try_new(table.schema.arrow(), arrays).unwrap();
            directory.append(
                &layout::encode(&table, batch).unwrap().pieces[0].directory,
                Snapshot(first.0 + append as u64),
            );
        }
        directory
    }

    #[test]
    fn skipping_by_periods_finds_what_asking_every_zone_does() {
        compare_with_asking_every_zone(Snapshot(1));
    }

    #[test]
    fn no_way_of_skipping_finds_a_hidden_zone() {
        compare_with_asking_every_zone(Snapshot(0));
    }

    fn compare_with_asking_every_zone(first: Snapshot) {
        let random = &mut StdRng::seed_from_u64(1);
        let directory = directory(random, first);
        for _ in 0..3000 {
            let mut span = |unit: i64| {
                (
                    random.random_range(-2 * HOUR..22 * HOUR) / unit * unit,
                    random.random_range(10 * HOUR..30 * HOUR) / unit * unit - 1,
                )
            };
            let (window, hole, id) = (span(1), span(HOUR), random.random_range(0..5));
            let range = Between { column: ColumnId(1), lo: id, hi: id + random.random_range(0..3) };
            let share = Share {
                scan: Scan {
                    altered: <_>::default(),
                    table: TableId(1),
                    group: GroupId(1),
                    members: [PeerId(0); layout::WIDTH],
                    stripes: Vec::new(),
                    snapshot: Snapshot(random.random_range(30..90)),
                },
                cuts: vec![Cut { ragged: true, hole: random.random_bool(0.5).then_some(hole) }],
                bounds: Bounds {
                    time: random.random_bool(0.9).then_some(window),
                    index: random.random_bool(0.3).then_some(range).into_iter().collect(),
                },
                coded: [None, Some(Grain::Whole), Some(Grain::Hour)][random.random_range(0..3)],
            };
            let zones = directory.len().min(random.random_range(1..directory.len() * 3));
            for wanted in [&[Reach::Coded][..], &[Reach::Edge], &[Reach::Inside, Reach::Edge]] {
                let numbers = (0..zones).filter(|&number| share.is_wanted(0, &directory, number, wanted));
                let plain = numbers.map(|number| directory.zone(number));
                let seen = Snapshot(1)..=share.scan.snapshot;
                let plain: Vec<_> = plain.filter(|zone| seen.contains(&zone.snapshot)).collect();
                let visible = directory.zones_at(share.scan.snapshot).min(zones);
                assert_eq!(share.zones(0, &directory, visible, wanted), plain);
                let lines = share.lines(0, &directory, zones, visible, Slice(7), wanted);
                assert!(lines.ones().eq(plain.iter().flat_map(|zone| zone.lines_of(Slice(7)))));
            }
        }
    }
}
