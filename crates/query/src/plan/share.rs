//! A group's share of a job, and which route takes each of its zones.
//!
//! Every zone goes one way only: to a rollup, to the coded route, or to the slices' tasks. All who
//! work on a share decide that here, from the same directory, so no row is counted twice or left
//! out (invariant 6).

use std::cell::LazyCell;

use aggregate::Between;
use layout::{Directory, HOUR, Slice, Table};
use pack::Selection;
use rebuild::Scan;
use serde::{Deserialize, Serialize};

use super::Section;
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

/// How one stripe is cut, by the job's time window and among tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cut {
    /// Some of its zones may lie across an end of the window or of the hole. If not, the window holds the whole stripe,
    /// or is of whole hours.
    pub ragged: bool,
    /// A rollup answers for its rows of these times.
    pub hole: Option<Span>,
    /// The lines that a task takes. Before version 5 it is the default.
    pub section: Section,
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

    use super::{Cut, Section, Span};

    /// The first two have the bytes of the `bool` that versions 3 and 4 have here. They cannot read the third.
    #[derive(Serialize, Deserialize)]
    enum Form {
        Smooth,
        Ragged,
        InSections { ragged: bool, section: Section },
    }

    type Kind = (Form, Option<Span>);

    fn to_kind(Cut { ragged, hole, section }: Cut) -> Kind {
        match ragged {
            _ if section != Section::default() => (Form::InSections { ragged, section }, hole),
            false => (Form::Smooth, hole),
            true => (Form::Ragged, hole),
        }
    }

    fn from_kind(&(ref form, hole): &Kind) -> Option<Cut> {
        match *form {
            Form::Smooth => Some(Cut { hole, ..Cut::default() }),
            Form::Ragged => Some(Cut { ragged: true, hole, ..Cut::default() }),
            Form::InSections { ragged, section } => {
                section.is_sound().then_some(Cut { ragged, hole, section })
            }
        }
    }

    pub fn serialize<S: Serializer>(cuts: &[Cut], serializer: S) -> Result<S::Ok, S::Error> {
        let mut kinds = Vec::new();
        let number = |cut: &Cut| {
            kinds.iter().position(|kind| kind == cut).unwrap_or_else(|| {
                kinds.push(*cut);
                kinds.len() - 1
            })
        };
        let numbers: Vec<usize> = cuts.iter().map(number).collect();
        (Vec::from_iter(kinds.into_iter().map(to_kind)), numbers).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Cut>, D::Error> {
        let (kinds, numbers) = <(Vec<Kind>, Vec<usize>)>::deserialize(deserializer)?;
        let cuts: Option<_> = numbers.into_iter().map(|number| from_kind(kinds.get(number)?)).collect();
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

    /// Whether it has more of some stripe than the shortest task would.
    pub fn has_a_long_section(&self) -> bool {
        self.cuts.iter().any(|cut| cut.section.may_be_cut())
    }

    /// Whether its rows could be asked for in several tasks.
    pub fn may_be_cut(&self) -> bool {
        self.cuts.len() > 1 || self.has_a_long_section()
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

    #[inline]
    fn reach_of_zone(
        &self,
        stripe: usize,
        directory: &Directory,
        number: usize,
        time: Option<Span>,
    ) -> Option<Reach> {
        let mut settled = true;
        for range in &self.bounds.index {
            let wanted = (range.lo, range.hi);
            let held = directory.bounds(range.column, number).filter(|&held| overlaps(wanted, held))?;
            settled &= contains(wanted, held) && !directory.has_nulls(range.column, number);
        }
        self.reach(stripe, time, settled)
    }

    /// Those of `zones` whose reach is `wanted`.
    fn judge(&self, stripe: usize, directory: &Directory, mut zones: Vec<u32>, wanted: &[Reach]) -> Vec<u32> {
        let mut times = directory.times_of(&zones);
        zones.retain(|&number| {
            let reach = self.reach_of_zone(stripe, directory, number as usize, times.next().flatten());
            reach.is_some_and(|reach| wanted.contains(&reach))
        });
        zones
    }

    /// The section's lines in which `slice` has a row of a [chosen](Share::chosen) zone, of the `zones` that were named. If there
    /// are none, the selection is of no lines.
    pub fn lines(
        &self,
        stripe: usize,
        directory: &Directory,
        zones: usize,
        visible: usize,
        slice: Slice,
        wanted: &[Reach],
    ) -> Selection {
        let chosen = self.chosen_for(slice, stripe, directory, visible, wanted);
        let lines = if chosen.is_empty() { Selection::default() } else { directory.lines_of(&chosen, slice) };
        if lines.is_empty() {
            return Selection::default();
        }
        let mut lines = lines.resized(directory.lines_before(zones));
        self.cuts[stripe].section.narrow(&mut lines);
        if lines.is_empty() { Selection::default() } else { lines }
    }

    /// A bit for each zone: whether its reach is `wanted`, and it is among the first `visible`.
    pub fn chosen(
        &self,
        stripe: usize,
        directory: &Directory,
        visible: usize,
        wanted: &[Reach],
    ) -> Selection {
        // Every zone has a row in the first slice.
        self.chosen_for(Slice(0), stripe, directory, visible, wanted)
    }

    /// The same, but it may lack zones that have no row in `slice`.
    fn chosen_for(
        &self,
        slice: Slice,
        stripe: usize,
        directory: &Directory,
        visible: usize,
        wanted: &[Reach],
    ) -> Selection {
        let mut zones = Selection::few(directory.len());
        if self.bounds.index.iter().any(|range| directory.lacks(range.column, range.lo, range.hi)) {
            return zones;
        }
        let window = self.cutting_window(stripe, directory);
        let doubtful = match window.and_then(|it| self.few_near(slice, stripe, directory, it, wanted)) {
            Some(near) => near,
            None => match self.by_bounds(stripe, directory, window, wanted) {
                (some, false) => some.places(),
                (exact, true) => {
                    zones = exact;
                    Vec::new()
                }
            },
        };
        if !doubtful.is_empty() {
            let mut judged = self.judge(stripe, directory, doubtful, wanted);
            judged.sort_unstable();
            judged.into_iter().for_each(|number| zones.set(number as usize));
        }
        zones.clear_range(0..directory.hidden_zones());
        zones.clear_range(visible..directory.len());
        zones
    }

    /// The window, unless every zone of the stripe is in it, and none in a hole.
    fn cutting_window(&self, stripe: usize, directory: &Directory) -> Option<Span> {
        let Cut { ragged, hole, .. } = self.cuts[stripe];
        // Only a window of whole hours can pass between zones. Any other that the relay has not marked holds the stripe,
        // whose times then need not be unpacked.
        let holds_all = |window| !ragged && !is_whole_hours(window) || directory.is_within(window);
        self.bounds.time.filter(|&window| hole.is_some() || !holds_all(window))
    }

    /// Some zones among which are all that are `wanted` and have a row in `slice`, if a stripe has only a few near the times
    /// that matter. They are in no order, and may be there twice.
    fn few_near(
        &self,
        slice: Slice,
        stripe: usize,
        directory: &Directory,
        window: Span,
        wanted: &[Reach],
    ) -> Option<Vec<u32>> {
        if !directory.is_lasting() {
            return None;
        }
        let hole = self.cuts[stripe].hole;
        // A zone that lies across an end of a span has the instant just outside it.
        let outside = |(lo, hi): Span| [lo.checked_sub(1), hi.checked_add(1)];
        let at = |instant: Option<i64>| instant.map(|it| (it, it));
        let spans = match hole.map(outside) {
            _ if !self.wants_within(stripe, wanted) => {
                let ([first, last], [before, after]) = (outside(window), hole.map_or([None; 2], outside));
                [first, last, before, after].map(at)
            }
            Some([before, after]) => {
                [before.map(|it| (window.0.min(it), it)), after.map(|it| (it, window.1.max(it))), None, None]
            }
            None => [Some(window), None, None, None],
        };
        let near = spans.map(|span| span.map(|span| directory.zones_near(span, slice)).unwrap_or_default());
        let count: usize = near.as_flattened().iter().map(|zones| zones.len()).sum();
        (count <= FEW_LOOKS + directory.len() / ZONES_TO_A_LOOK).then(|| near.as_flattened().concat())
    }

    /// The reach of all zones that are not at an edge and that no bounds rule out, if it is the same.
    fn reach_within(&self, stripe: usize) -> Option<Reach> {
        match self.coded.filter(|_| self.cuts[stripe].hole.is_none()) {
            None => Some(Reach::Inside),
            Some(Grain::Whole) if self.bounds.index.is_empty() => Some(Reach::Coded),
            Some(_) => None,
        }
    }

    /// Whether a zone that is not at an edge may be `wanted`.
    fn wants_within(&self, stripe: usize, wanted: &[Reach]) -> bool {
        self.reach_within(stripe).map_or(wanted != [Reach::Edge], |reach| wanted.contains(&reach))
    }

    /// Compares all zones' bounds at once. Says whether just these zones are `wanted`, or only some of them.
    fn by_bounds(
        &self,
        stripe: usize,
        directory: &Directory,
        window: Option<Span>,
        wanted: &[Reach],
    ) -> (Selection, bool) {
        let (hole, wants_within) = (self.cuts[stripe].hole, self.wants_within(stripe, wanted));
        let mut zones = match window {
            None if wants_within => Selection::all(directory.len()),
            None => return (Selection::few(directory.len()), true),
            Some(window) => directory.zones_during(window),
        };
        let hole = hole.filter(|_| window.is_some());
        hole.into_iter().for_each(|hole| zones.and_not(&directory.zones_within(hole)));
        // Those that are at no edge.
        let whole = LazyCell::new(|| {
            let mut whole =
                window.map_or_else(|| Selection::all(directory.len()), |it| directory.zones_within(it));
            hole.into_iter().for_each(|hole| whole.and_not(&directory.zones_during(hole)));
            whole
        });
        if !wants_within {
            zones.and_not(&whole);
        }
        if !wanted.contains(&Reach::Edge) && window.is_some() {
            zones.and(&whole);
        }
        for range in &self.bounds.index {
            zones.and(&directory.zones_overlapping(range.column, range.lo, range.hi));
        }
        if self.reach_within(stripe).is_some() || !wants_within {
            return (zones, true);
        } else if !self.bounds.index.is_empty() {
            return (zones, false);
        }
        // The coded route takes just the whole zones that are within an hour.
        let (mut coded, mut inside) = (whole.clone(), whole.clone());
        coded.and_not(directory.zones_across_hours());
        inside.and(directory.zones_across_hours());
        for (_, those) in
            [(Reach::Coded, coded), (Reach::Inside, inside)].iter().filter(|it| !wanted.contains(&it.0))
        {
            zones.and_not(those);
        }
        (zones, true)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
    use layout::{
        ColumnId, GroupId, Labels, MINUTE, Schema, Snapshot, StoredDirectory, Table, TableId, Type,
    };
    use net::PeerId;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Small appends with late rows and NULLs. Some are so scattered that their zones span hours.
    fn directory(random: &mut StdRng, first: Snapshot, appends: i64) -> Directory {
        let columns =
            [("at", Type::Timestamp), ("id", Type::BigInt), ("x", Type::BigInt), ("y", Type::BigInt)];
        let columns = columns.map(|(name, ty)| (name.into(), ty, true));
        let schema = Schema::new(columns.into(), None, vec!["id".into()]).unwrap();
        let table = Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() };
        let mut directory = Directory::default();
        for append in 0..appends {
            let (rows, late) = (random.random_range(1..70), if append % 9 == 0 { 0.9 } else { 0.02 });
            let time = |_| match random.random_bool(late) {
                true => random.random_bool(0.9).then(|| random.random_range(0..20 * HOUR)),
                false => Some(20 * HOUR + 180 * append / appends * MINUTE),
            };
            let times = TimestampMicrosecondArray::from_iter((0..rows).map(time));
            let ids = (0..rows).map(|_| random.random_bool(0.99).then_some(append % 5));
            let ids: ArrayRef = Arc::new(Int64Array::from_iter(ids));
            let arrays = vec![Arc::new(times), ids.clone(), ids.clone(), ids];
            let batch = RecordBatch::try_new(table.schema.arrow(), arrays).unwrap();
            directory.append(
                &layout::encode(&table, batch).unwrap().pieces[0].directory,
                Snapshot(first.0 + (60 * append / appends) as u64),
            );
        }
        directory
    }

    #[test]
    fn skipping_by_time_finds_what_asking_every_zone_does() {
        compare_with_asking_every_zone(Snapshot(1));
    }

    #[test]
    fn no_way_of_skipping_finds_a_hidden_zone() {
        compare_with_asking_every_zone(Snapshot(0));
    }

    fn compare_with_asking_every_zone(first: Snapshot) {
        let random = &mut StdRng::seed_from_u64(1);
        let directories = [directory(random, first, 60), directory(random, first, 900)];
        for round in 0..3000 {
            let stored = StoredDirectory::from(directories[usize::from(round % 4 == 0)].clone());
            let open = &directories[usize::from(round % 4 == 0)];
            let directory = if round % 5 == 0 {
                open.clone()
            } else {
                stored.unpack(open.len(), Arc::new(drop)).unwrap()
            };
            let mut span = |unit: i64| {
                (
                    random.random_range(-2 * HOUR..22 * HOUR) / unit * unit,
                    random.random_range(10 * HOUR..30 * HOUR) / unit * unit - 1,
                )
            };
            let (window, hole, id) = (span(1), span(HOUR), random.random_range(0..5));
            let minutes = (window.0 / MINUTE * MINUTE + MINUTE, window.1 / MINUTE * MINUTE - 1);
            let hole =
                [hole, minutes, (i64::MIN, minutes.1), (minutes.0, i64::MAX)][random.random_range(0..4)];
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
                cuts: vec![Cut {
                    ragged: true,
                    hole: random.random_bool(0.5).then_some(hole),
                    ..Cut::default()
                }],
                bounds: Bounds {
                    time: random.random_bool(0.9).then_some(window),
                    index: random.random_bool(0.3).then_some(range).into_iter().collect(),
                },
                coded: [None, Some(Grain::Whole), Some(Grain::Hour)][random.random_range(0..3)],
            };
            let zones = directory.len().min(random.random_range(1..directory.len() * 3));
            for wanted in [&[Reach::Coded][..], &[Reach::Edge], &[Reach::Inside, Reach::Edge]] {
                let reach = |number| share.reach_of_zone(0, &directory, number, directory.time(number));
                let numbers =
                    (0..zones).filter(|&number| reach(number).is_some_and(|it| wanted.contains(&it)));
                let plain = numbers.map(|number| directory.zone(number));
                let seen = Snapshot(1)..=share.scan.snapshot;
                let plain: Vec<_> = plain.filter(|zone| seen.contains(&zone.snapshot)).collect();
                let visible = directory.zones_at(share.scan.snapshot).min(zones);
                let chosen = share.chosen(0, &directory, visible, wanted);
                assert_eq!(Vec::from_iter(chosen.ones().map(|number| directory.zone(number))), plain);
                for slice in [0, 1, 7].map(Slice) {
                    let lines = share.lines(0, &directory, zones, visible, slice, wanted);
                    assert!(lines.ones().eq(plain.iter().flat_map(|zone| zone.lines_of(slice))));
                }
            }
        }
    }
}
