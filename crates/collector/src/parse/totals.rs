//! Some exporters count a flow from its start, and report a long one several times. Rows are summed, so each must have only
//! what is new. That takes remembering the last report, for a bounded number of flows.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};

/// The latest so many are remembered at least, and twice as many at most.
const FLOWS: usize = 14_000;
/// No exporter reports a flow again sooner. Records that end closer together are of flows that differ in some other field.
const LEAST_MICROS_BETWEEN: i128 = 500_000;

#[derive(Clone, Copy)]
pub struct Report {
    /// Of bytes and of packets.
    pub totals: [Option<u64>; 2],
    pub end: Option<i128>,
    /// In seconds.
    pub sent: u32,
    /// Whether the flow has not ended yet, if the exporter says.
    pub goes_on: Option<bool>,
}

impl Report {
    /// Whether this is a later report of the same flow, given that they agree in its start and its key.
    fn follows(&self, earlier: &Report) -> bool {
        let ends_later =
            self.end.zip(earlier.end).is_none_or(|(end, then)| end - then >= LEAST_MICROS_BETWEEN);
        let ends_it = (earlier.goes_on, self.goes_on) == (Some(true), Some(false)) && self.end >= earlier.end;
        let was_idle = self.totals == earlier.totals && self.sent > earlier.sent;
        self.totals.iter().zip(&earlier.totals).all(|(now, then)| now >= then)
            && earlier.goes_on != Some(false)
            && (ends_later || was_idle || ends_it)
    }
}

#[derive(Default)]
pub struct Totals {
    hasher: RandomState,
    newer: HashMap<u64, Report>,
    older: HashMap<u64, Report>,
}

impl Totals {
    /// What this report adds to the one before it.
    pub fn increase(&mut self, flow: impl Hash, report: Report) -> [Option<u64>; 2] {
        let flow = self.hasher.hash_one(flow);
        let (latest, counted) = match self.newer.remove(&flow).or_else(|| self.older.remove(&flow)) {
            Some(last) if report.follows(&last) => (report, last.totals),
            // It was overtaken on its way.
            Some(last) if last.follows(&report) => (last, report.totals),
            _ => (report, [None; 2]),
        };
        // A flow that ends with its first report is the usual kind, and would push out the long ones.
        if latest.goes_on != Some(false) || counted != [None; 2] {
            if self.newer.len() == FLOWS {
                self.older = std::mem::take(&mut self.newer);
            }
            self.newer.insert(flow, latest);
        }
        [0, 1].map(|at| Some(report.totals[at]? - counted[at].unwrap_or(0)))
    }
}
