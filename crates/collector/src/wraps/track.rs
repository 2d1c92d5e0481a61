//! What a listener remembers of one flow: a set of reports, so neither their order nor a copy changes it.

use serde::{Deserialize, Serialize};

use super::note::CHECKS;
use super::report::{self, BYTES, Doubts, Report};

/// Older reports are folded into the oldest that stays.
pub const MOST_REPORTS: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Track {
    /// Sorted. The first has the wraps of those that were folded.
    pub reports: Vec<Report>,
    doubts: Doubts,
    /// A firewall's updates are deltas, which are added up.
    updates: Option<Updates>,
    /// The time of the last update that was folded, or of the report that ended an earlier flow. Nothing up to then is taken.
    closed: Option<i64>,
    /// The sum of the checks of the reports that came in order. A flow with any others is left to an audit.
    checks: u64,
    /// The listener's wall clock at the latest report, in microseconds.
    pub heard: i64,
    /// It only lets a listener see at once that a late report changes the count.
    #[serde(skip)]
    pub ending: Option<Box<Ending>>,
}

/// Those that were folded.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Updates {
    sum: [u64; 2],
    last: u64,
    have_fallen: bool,
}

impl Updates {
    fn and(self, update: &Report) -> Self {
        let values = update.values();
        Self {
            sum: [0, 1].map(|unit| self.sum[unit].saturating_add(values[unit])),
            last: values[BYTES],
            have_fallen: self.have_fallen || values[BYTES] < self.last,
        }
    }

    /// The whole totals of the connection that ends with `last`.
    fn whole(self, last: &Report) -> Option<Report> {
        let sum = last.with_values(self.sum);
        let Some(whole) = last.after(&sum).filter(|whole| whole != last) else { return Some(*last) };
        // An exporter whose `counts` are not declared may have totals in its updates. Then their sum means nothing.
        let may_be_totals = !self.have_fallen && self.last <= last.values()[BYTES];
        match (sum.has_wrapped(), may_be_totals) {
            (true, false) => Some(whole),
            (false, true) => Some(*last),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Ending {
    pub last: Report,
    /// By the reports so far.
    pub whole: Option<Report>,
}

impl Track {
    pub fn after_a_flow_that_ended_at(end: i64) -> Self {
        Self { closed: Some(end), ..Self::default() }
    }

    /// Returns whether the report is new.
    pub fn add(&mut self, report: Report, is_update: bool, check: u64) -> bool {
        if self.reports.is_empty() {
            self.updates = is_update.then(Updates::default);
        }
        if is_update != self.updates.is_some() || self.closed.is_some_and(|closed| report.end <= closed) {
            return false;
        }
        // Two copies may differ in the wraps that their listeners knew of.
        let is_copy = |it: &Report| it.end == report.end && it.as_sent() == report.as_sent();
        if let Some(copy) = self.reports.iter_mut().find(|it| is_copy(it)) {
            *copy = report.max(*copy);
            self.reports.sort_unstable();
            return false;
        }
        let place = self.reports.partition_point(|it| *it < report);
        if place == self.reports.len() {
            self.checks = (self.checks + check) % CHECKS;
        }
        self.reports.reserve_exact(1);
        self.reports.insert(place, report);
        self.fold_to(MOST_REPORTS);
        true
    }

    /// It cancels the reports' checks, unless some of those are of a later flow.
    pub fn check_of(&self, last: &Report) -> u64 {
        let has_later = self.reports.last().is_some_and(|report| last.is_clearly_before(report));
        if has_later { 0 } else { (CHECKS - self.checks) % CHECKS }
    }

    /// One of its totals, with the wraps that the earlier ones prove. `None` if they prove none.
    pub fn with_wraps(&self, report: &Report) -> Option<Report> {
        let place = self.reports.binary_search(report).ok().filter(|_| !self.has_updates())?;
        let rises = |one: &Report, next: &Report| {
            [0, 1].iter().all(|&unit| one.values()[unit] <= next.values()[unit])
        };
        let mut reports = Some(&self.reports[..=place]).filter(|it| !it.is_sorted_by(rises))?.to_vec();
        (!report::unwrap(&mut reports, false, self.doubts).is_mixed).then(|| reports[place])
    }

    pub fn has_updates(&self) -> bool {
        self.updates.is_some()
    }

    pub fn fold_to(&mut self, most: usize) {
        let Some(excess @ 1..) = self.reports.len().checked_sub(most) else { return };
        match &mut self.updates {
            Some(updates) => {
                *updates = self.reports[..excess].iter().fold(*updates, Updates::and);
                self.closed = Some(self.reports[excess - 1].end);
            }
            None => {
                let folded = &mut self.reports[..=excess];
                self.doubts = report::unwrap(folded, false, self.doubts);
                // The latest has no wraps from those that may not have preceded it.
                if let Some(&most) =
                    folded.iter().max_by_key(|it| it.values()).filter(|_| !self.doubts.is_mixed)
                {
                    folded[excess] = most;
                }
            }
        }
        self.reports.drain(..excess);
        self.reports.shrink_to_fit();
    }

    /// The most bytes or packets that it shows. The less that is, the less likely is a final total below it.
    pub fn size(&self) -> u64 {
        if let Some(updates) = self.updates {
            return self.reports.iter().fold(updates, Updates::and).sum.into_iter().max().unwrap_or(0);
        }
        let mut reports = self.reports.clone();
        report::unwrap(&mut reports, false, self.doubts);
        reports.iter().flat_map(Report::values).max().unwrap_or(0)
    }

    /// The whole totals of the flow that ends with `last`. `None` if it is known that they cannot be told.
    pub fn whole(&self, last: &Report, is_unique: bool) -> Option<Report> {
        let (whole, doubts) = match self.updates {
            Some(updates) => {
                let updates = before(last, &self.reports).fold(updates, Updates::and);
                (updates.whole(last)?, Doubts::default())
            }
            None => unwrap_last(before(last, &self.reports).copied().collect(), last, self.doubts),
        };
        let is_unproven = whole != *last && (doubts.is_mixed || !is_unique);
        (!is_unproven && !doubts.lacks_a_wrap && !whole.lacks_a_wrap([0; 2])).then_some(whole)
    }

    /// The whole totals, if these tracks, which differ only in fields that may change, read as one flow.
    pub fn joined(tracks: &[&Self], last: &Report) -> Option<Report> {
        let totals = tracks.iter().filter(|track| !track.has_updates());
        let mut reports = Vec::from_iter(totals.flat_map(|track| before(last, &track.reports)).copied());
        reports.sort_unstable();
        reports.drain(..reports.len().saturating_sub(2 * MOST_REPORTS));
        let (joined, doubts) = unwrap_last(reports, last, Doubts::default());
        (!doubts.is_mixed).then_some(joined)
    }
}

fn before<'a>(last: &'a Report, reports: &'a [Report]) -> impl Iterator<Item = &'a Report> {
    reports.iter().filter(|report| !last.is_clearly_before(report))
}

fn unwrap_last(mut reports: Vec<Report>, last: &Report, doubts: Doubts) -> (Report, Doubts) {
    reports.push(*last);
    let doubts = report::unwrap(&mut reports, true, doubts);
    (reports[reports.len() - 1], doubts)
}
