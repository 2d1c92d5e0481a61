//! When the zones of some rows begin, at a cost for each zone that has no branch in it.

use std::ops::Range;

use pack::Selection;

use super::lookup::MANY_ZONES;
use super::narrow::{Narrow, Offsets, at_any_width, plus};
use super::{Directory, MINUTE};

/// With fewer rows than so many for each zone, each row looks up its own.
const ROWS_TO_A_ZONE: usize = 8;

impl Directory {
    /// From the zone of the first selected line to that of the last.
    fn zones_spanned(&self, selection: &Selection) -> Range<usize> {
        let Some(first) = selection.next_from(0).filter(|_| !self.is_empty()) else { return 0..0 };
        self.zone_at(first)..self.zone_at(selection.last_before(selection.len())) + 1
    }

    /// The minute in which each selected row's zone begins.
    #[inline]
    fn starts_by_row(&self, selection: &Selection) -> impl Iterator<Item = Option<i64>> {
        self.minutes.take(&self.zones_with(selection)).map(|span| Some(span?.0))
    }

    /// Turns the stored times of the selected rows into real ones, by adding when their zones begin.
    pub(crate) fn add_starts(&self, selection: &Selection, times: &mut [i64]) {
        if self.len() >= MANY_ZONES
            && selection.count() < self.zones_spanned(selection).len() * ROWS_TO_A_ZONE
        {
            let Narrow { first, offsets } = self.minutes.raw_starts();
            return at_any_width!(offsets, |offsets| {
                self.first_lines().with_runs(selection, times, |time, zone| {
                    *time = time.wrapping_add(plus(*first, offsets[zone]).saturating_mul(MINUTE));
                })
            });
        }
        let ((starts, ends), mut first) = (self.runs_by_start(selection, 1), 0);
        for (start, end) in starts.into_iter().zip(ends) {
            let own = &mut times[std::mem::replace(&mut first, end as usize)..end as usize];
            own.iter_mut().for_each(|time| *time = time.wrapping_add(start.unwrap_or(0)));
        }
    }

    /// Cuts the selected rows into runs whose zones begin in the same `minutes` of the clock. Returns when those
    /// begin, in microseconds, or `None` for zones with no time; and how many rows there are up to the end of each run.
    #[inline]
    pub fn runs_by_start(&self, selection: &Selection, minutes: i64) -> (Vec<Option<i64>>, Vec<u32>) {
        let zones = self.zones_spanned(selection);
        let (starts, row_ends): (Vec<_>, Vec<_>) =
            if self.len() >= MANY_ZONES && selection.count() < zones.len() {
                (self.starts_by_row(selection).collect(), (1..selection.count() + 1).collect())
            } else {
                let line_ends = self.line_ends.to_vec(zones.clone());
                (
                    self.minutes.starts(zones),
                    selection.ranks(line_ends.into_iter().map(|end| end as usize)).collect(),
                )
            };

        // A zone with no selected row, or one that goes on with the last run, is written and then passed over.
        let (mut runs, mut ends) = (vec![NONE; starts.len() + 1], vec![0; starts.len() + 1]);
        let (mut count, mut last, mut seen) = (0, NONE, 0);
        for (start, end) in starts.into_iter().zip(row_ends) {
            let start = start.map_or(NONE, |start| start.div_euclid(minutes));
            last = std::hint::select_unpredictable(end > seen, start, last);
            count += usize::from(last != runs[count] || count == 0);
            (runs[count], ends[count], seen) = (last, end as u32, end);
        }
        let time = |&run: &i64| (run != NONE).then(|| run.saturating_mul(minutes * MINUTE));
        (runs[1..=count].iter().map(time).collect(), ends[1..=count].to_vec())
    }
}

/// No minute is so early.
const NONE: i64 = i64::MIN;
