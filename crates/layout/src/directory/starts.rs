//! When the zones of some rows begin, at a cost for each zone that has no branch in it.

use pack::Selection;

use super::{Directory, MINUTE};

/// With fewer rows than one for so many zones, each row's zone is searched for.
const ZONES_TO_A_ROW: usize = 8;

impl Directory {
    /// Cuts the selected rows into runs whose zones begin in the same `minutes` of the clock. Returns when those
    /// begin, in microseconds, or `None` for zones with no time; and how many rows there are up to the end of each run.
    #[inline]
    pub fn runs_by_start(&self, selection: &Selection, minutes: i64) -> (Vec<Option<i64>>, Vec<u32>) {
        let Some(first) = selection.next_from(0).filter(|_| !self.is_empty()) else {
            return Default::default();
        };
        let zones = self.zone_at(first)..self.zone_at(selection.last_before(selection.len())) + 1;
        let (starts, line_ends): (Vec<_>, Vec<_>) = if selection.count() * ZONES_TO_A_ROW < zones.len() {
            let zones = self.zones_of(selection);
            zones
                .map(|(zone, it)| (self.minutes.get(zone).map(|(start, _)| start), it.lines.end as i64))
                .unzip()
        } else {
            (self.minutes.starts(zones.clone()), self.line_ends.to_vec(zones))
        };

        // A zone with no selected row, or one that goes on with the last run, is written and then passed over.
        let (mut runs, mut ends) = (vec![NONE; starts.len() + 1], vec![0; starts.len() + 1]);
        let (mut count, mut last, mut seen) = (0, NONE, 0);
        for (start, end) in starts.into_iter().zip(selection.ranks(line_ends.iter().map(|&end| end as usize)))
        {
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
