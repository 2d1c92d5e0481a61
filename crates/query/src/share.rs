//! A group's share of a job, and which route takes each of its zones.
//!
//! Every zone goes one way only: to a rollup, to the coded route, or to the slices' tasks. All who
//! work on a share decide that here, from the same directory, so no row is counted twice or left
//! out (invariant 6).

use aggregate::Between;
use layout::{Directory, HOUR, Slice, Zone};
use pack::Selection;
use rebuild::Scan;
use serde::{Deserialize, Serialize};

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
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cut {
    /// Some of its rows may be outside the window, as those with no time are, or inside the hole.
    pub ragged: bool,
    /// A rollup answers for its rows in the hole.
    pub holed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Share {
    pub scan: Scan,
    /// One for each stripe of the scan.
    pub cuts: Vec<Cut>,
    pub bounds: Bounds,
    pub hole: Option<Span>,
    /// Set if the job is linear, so that the coded route takes the zones that bounds settle.
    pub coded: Option<Grain>,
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

/// The start of the hour. The first hour of all is cut short.
pub(crate) fn hour_of(time: i64) -> i64 {
    time.saturating_sub(time.rem_euclid(HOUR))
}

impl Share {
    pub fn hole_in(&self, stripe: usize) -> Option<Span> {
        self.hole.filter(|_| self.cuts[stripe].holed)
    }

    /// The zones of a stripe that may hold rows of this share, of the `zones` that were named.
    pub fn zones<'a>(
        &'a self,
        stripe: usize,
        directory: &'a Directory,
        zones: usize,
    ) -> impl Iterator<Item = (Zone, Reach)> + 'a {
        let hole = self.hole_in(stripe);
        let visible = directory.zones_at(self.scan.snapshot).min(zones);
        directory.zones().take(visible).enumerate().filter_map(move |(number, zone)| {
            let edge = match (self.bounds.time, zone.time) {
                (None, _) => false,
                (Some(window), Some(time)) if overlaps(window, time) => match hole {
                    Some(hole) if contains(hole, time) => return None,
                    Some(hole) if overlaps(hole, time) => true,
                    _ => !contains(window, time),
                },
                (Some(_), _) => return None,
            };
            let mut settled = true;
            for range in &self.bounds.index {
                let wanted = (range.lo, range.hi);
                let held = directory.bounds(range.column, number).filter(|&held| overlaps(wanted, held))?;
                settled &= contains(wanted, held) && !directory.has_nulls(range.column, number);
            }
            let one_hour = || zone.time.is_none_or(|(lo, hi)| hour_of(lo) == hour_of(hi));
            let reach = match self.coded {
                _ if edge => Reach::Edge,
                Some(grain) if settled && (grain == Grain::Whole || one_hour()) => Reach::Coded,
                _ => Reach::Inside,
            };
            Some((zone, reach))
        })
    }

    /// The lines of `slice` that are left to its task.
    pub fn task_lines(&self, stripe: usize, directory: &Directory, zones: usize, slice: Slice) -> Selection {
        let whole = !self.cuts[stripe].ragged && self.coded.is_none() && self.bounds.index.is_empty();
        if whole && zones == directory.len() && directory.zones_at(self.scan.snapshot) == zones {
            return directory.filled(slice).clone();
        }
        self.lines(stripe, directory, zones, slice, |reach| reach != Reach::Coded)
    }

    /// The lines of `slice` whose times must be looked at.
    pub fn edge_lines(&self, stripe: usize, directory: &Directory, zones: usize, slice: Slice) -> Selection {
        self.lines(stripe, directory, zones, slice, |reach| reach == Reach::Edge)
    }

    fn lines(
        &self,
        stripe: usize,
        directory: &Directory,
        zones: usize,
        slice: Slice,
        wanted: impl Fn(Reach) -> bool,
    ) -> Selection {
        let mut lines = Selection::none(directory.lines_before(zones));
        for (zone, _) in self.zones(stripe, directory, zones).filter(|(_, reach)| wanted(*reach)) {
            lines.set_range(zone.lines_of(slice));
        }
        lines
    }
}
