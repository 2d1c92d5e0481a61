//! Some exporters count a flow from its start, and report a long one several times. Rows are summed, so each must have only
//! what is new. That takes remembering the last report, for a bounded number of flows.
//!
//! A report of a flow that is not remembered counts in full only if the flow began after all that has been forgotten.
//! Otherwise the report is only a baseline for the next, and its row has no counts.

pub mod elsewhere;
mod log;
#[cfg(test)]
mod tests;
mod variants;

use std::collections::{HashMap, HashSet};
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::elsewhere::{Position, Return};
pub use self::log::Log;
use crate::rate::Rate;
use crate::record::{Content, Record};

/// The latest so many are remembered at least, and twice as many at most. They just fit a table of 5 MiB.
const FLOWS: usize = 110_000;
/// Records that are sent together and end closer together than this are of flows that differ in a field which is not sent.
const LEAST_MICROS_BETWEEN: i64 = 500_000;
/// A message's time is in whole seconds, so a flow may be this much older than it seems.
const AGE_ROUNDING_MICROS: i128 = 1_000_000;
/// A flow that goes on is reported at least once in this time.
const LONGEST_MICROS_BETWEEN: u64 = 3_600_000_000;

/// Microseconds of the time for which listeners have run. A flow therefore never seems younger than it is.
type Moment = u64;

/// A row's running totals, which are yet to be turned into what they add.
#[derive(Debug, PartialEq)]
pub struct Running {
    /// A hash of the fields that surely tell the flow from others.
    pub key: u64,
    /// A hash of the fields that may do so, or may change within one flow.
    pub variant: u64,
    pub report: Report,
    /// Of bytes and of packets. The other may be a delta.
    pub is_total: [bool; 2],
    pub start: Start,
    /// In microseconds, from the flow's start to its export.
    pub age: Option<i128>,
    pub duration: Option<i128>,
    /// For how many microseconds its exporter has been heard, if that had sent messages before. Another listener may have
    /// stored those.
    pub heard_for: Option<u64>,
    pub returned: Option<Arc<Return>>,
    pub position: Position,
    pub arrived: Duration,
    pub rate: Rate,
}

/// What tells a flow from an earlier one between the same ports.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    InKey,
    /// Microseconds since 1970, which differ a little from one report to the next.
    About(i128),
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Of bytes and of packets.
    pub totals: [u64; 2],
    /// In microseconds.
    pub end: Option<NonZero<i64>>,
    /// In seconds.
    pub sent: u32,
    /// Whether the flow has not ended yet, if the exporter says.
    pub goes_on: Option<bool>,
    /// As much of [`Running::variant`] as fits without making a report larger, with the TCP flags added into its last byte.
    pub variant: [u8; 3],
}

impl Report {
    pub fn short_variant(variant: u64, flags: u8) -> [u8; 3] {
        let [first, second, third, ..] = variant.to_le_bytes();
        [first, second, third ^ flags]
    }

    /// Its TCP flags, if it is of this variant.
    fn flags(&self, variant: u64) -> Option<u8> {
        let plain = Self::short_variant(variant, 0);
        (self.variant[..2] == plain[..2]).then_some(self.variant[2] ^ plain[2])
    }

    /// Whether this can be a later report of the same flow, given that they agree in its start and its key.
    fn follows(&self, earlier: &Report) -> bool {
        let ends_later = (self.end.zip(earlier.end))
            .is_none_or(|(end, then)| end.get().saturating_sub(then.get()) >= LEAST_MICROS_BETWEEN);
        let was_idle = self.totals == earlier.totals && self.sent > earlier.sent;
        // An end that is counted back from the header's whole seconds may go back by one.
        let ends_no_sooner = (self.end.zip(earlier.end)).map_or(self.end >= earlier.end, |(end, then)| {
            i128::from(end.get()) + AGE_ROUNDING_MICROS > then.get().into()
        });
        let fell_idle = self.is_sent_well_after(earlier) && ends_no_sooner;
        self.totals.iter().zip(&earlier.totals).all(|(now, then)| now >= then)
            && earlier.goes_on != Some(false)
            && (ends_later || was_idle || fell_idle || self.closes(earlier))
    }

    fn closes(&self, earlier: &Report) -> bool {
        (earlier.goes_on, self.goes_on) == (Some(true), Some(false)) && self.end >= earlier.end
    }

    /// Messages that are sent together may still be dated a second apart.
    fn is_sent_well_after(&self, earlier: &Report) -> bool {
        self.sent.saturating_sub(earlier.sent) > 1
    }

    fn ended_before(&self, micros: i128) -> bool {
        self.end.map_or(i128::from(self.sent) * 1_000_000, |end| end.get().into()) + AGE_ROUNDING_MICROS
            < micros
    }
}

/// What is saved. Applied in order to empty totals, these give the totals that made them.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Change {
    /// Reports that came up to then may be missing.
    Forgot(Moment),
    Remembered(Moment, Vec<(u64, Report)>),
    /// The newer reports became the older.
    Turned(Moment),
    /// The rows of all reports so far are in the appends up to this sequence.
    Committed(u64),
}

#[derive(Debug, Default, PartialEq)]
pub struct Totals {
    newer: HashMap<u64, Report>,
    older: HashMap<u64, Report>,
    /// When the last of the older reports came.
    turned: Option<Moment>,
    forgotten: Option<Moment>,
    /// When this listener started.
    started: Moment,
    now: Moment,
    unsaved: Vec<(u64, Report)>,
    /// The streams whose first message of this run has been compared with their saved position.
    resumed: HashSet<u64>,
}

impl Totals {
    /// For a listener that may have stored reports before it started, and does not know them.
    fn forgotten() -> Self {
        Self { forgotten: Some(0), ..Self::default() }
    }

    /// Turns the batch's totals into what they add. Returns how many reports were only baselines.
    fn subtract(&mut self, batch: &mut [Record]) -> usize {
        let mut baselines = 0;
        for record in batch {
            let Content::Flow(flow) = &mut record.content else { continue };
            let Some(running) = &flow.running else { continue };
            self.follow_exporter(running);
            let increase = self.increase(running);
            baselines += usize::from(increase.is_none());
            for (at, count) in [&mut flow.bytes, &mut flow.packets].into_iter().enumerate() {
                if running.is_total[at] {
                    *count = increase.and_then(|increase| running.rate.scale(increase[at]).ok());
                }
            }
        }
        baselines
    }

    /// What this report adds to the one before it, if that can be told.
    fn increase(&mut self, running: &Running) -> Option<[u64; 2]> {
        let Running { report, start, .. } = *running;
        self.now = self.started + running.arrived.as_micros() as Moment;
        let (key, variants) = self.place_of(running);
        let last = self.get(key);
        let is_long = start != Start::Unknown && running.duration > Some(AGE_ROUNDING_MICROS);
        let (latest, counted) = match (last, start) {
            _ if running.may_be_counted_elsewhere(last) => (report, None),
            (None, _) if variants.is_some_and(|others| others.may_precede(running)) => (report, None),
            (None, _) => (report, self.is_new(running).then_some([0; 2])),
            (Some(last), Start::About(start)) if last.ended_before(start) => (report, Some([0; 2])),
            // Two flows with one key cannot run at the same time, so the network has delivered one report twice.
            (Some(last), _) if last == report && is_long => (last, Some(report.totals)),
            (Some(last), _) if variants.is_some_and(|others| others.fit_between(&last, &report)) => {
                (report, None)
            }
            (Some(last), _) if report.follows(&last) => {
                let is_the_same_flow = start != Start::Unknown || last.goes_on == Some(true);
                (report, is_the_same_flow.then_some(last.totals))
            }
            // It was overtaken on its way.
            (Some(last), _) if start != Start::Unknown && last.follows(&report) => {
                (last, Some(report.totals))
            }
            // It has the key and the start of a flow that went on, so a total has wrapped or a clock was set.
            (Some(last), Start::InKey)
                if last.goes_on != Some(false) && report.sent.abs_diff(last.sent) > 1 =>
            {
                (report, None)
            }
            _ => (report, Some([0; 2])),
        };
        // A flow that ends with its first report is the usual kind, and would push out the long ones.
        if latest.goes_on != Some(false)
            || last.is_some()
            || counted.is_some() && running.may_have_overtaken()
        {
            self.note(key, latest);
            variants.into_iter().for_each(|variants| self.note_variant(variants, running));
        }
        counted.map(|counted| [0, 1].map(|at| report.totals[at] - counted[at]))
    }

    /// Whether no report of this flow can have been forgotten, or have gone to another listener.
    fn is_new(&self, running: &Running) -> bool {
        let remembered_for = self.forgotten.map(|forgotten| self.now.saturating_sub(forgotten));
        [remembered_for, running.heard_for].into_iter().flatten().all(|known_for| match running.age {
            Some(age) => i128::from(known_for) > age + AGE_ROUNDING_MICROS,
            None => known_for > LONGEST_MICROS_BETWEEN,
        })
    }

    fn get(&self, key: u64) -> Option<Report> {
        self.newer.get(&key).or_else(|| self.older.get(&key)).copied()
    }

    fn note(&mut self, key: u64, report: Report) {
        self.remember(key, report);
        self.unsaved.push((key, report));
    }

    fn remember(&mut self, key: u64, report: Report) {
        self.older.remove(&key);
        self.newer.insert(key, report);
        if self.newer.len() > FLOWS {
            self.turn();
        }
    }

    fn turn(&mut self) {
        if !self.older.is_empty() {
            self.forgotten = self.forgotten.max(self.turned);
        }
        (self.older, self.turned) = (std::mem::take(&mut self.newer), Some(self.now));
    }

    /// What has changed since this was last called.
    fn take_change(&mut self) -> Change {
        Change::Remembered(self.now, std::mem::take(&mut self.unsaved))
    }

    /// All that is remembered, in pieces that are small beside the whole.
    fn as_changes(&self) -> impl Iterator<Item = Change> {
        fn pieces(reports: &HashMap<u64, Report>, when: Moment) -> impl Iterator<Item = Change> {
            let mut reports = reports.iter().map(|(&key, &report)| (key, report)).peekable();
            std::iter::from_fn(move || {
                reports.peek()?;
                Some(Change::Remembered(when, reports.by_ref().take(4096).collect()))
            })
        }
        let older =
            self.turned.into_iter().flat_map(|then| pieces(&self.older, then).chain([Change::Turned(then)]));
        older.chain(self.forgotten.map(Change::Forgot)).chain(pieces(&self.newer, self.now))
    }

    /// The totals as of the append with this sequence, if the changes end with that append.
    fn replay(changes: impl Iterator<Item = Change>, sequence: u64) -> Option<Self> {
        let (mut totals, mut is_up_to_date) = (Self::default(), false);
        for change in changes {
            is_up_to_date = change == Change::Committed(sequence);
            match change {
                Change::Forgot(until) => totals.forgotten = Some(until),
                Change::Remembered(when, reports) => {
                    totals.now = when;
                    reports.into_iter().for_each(|(key, report)| totals.remember(key, report));
                }
                // A full table has turned by itself.
                Change::Turned(when) if totals.turned.is_none() => {
                    totals.now = when;
                    totals.turn();
                }
                Change::Turned(_) | Change::Committed(_) => {}
            }
        }
        totals.started = totals.now;
        is_up_to_date.then_some(totals)
    }
}
