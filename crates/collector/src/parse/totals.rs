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
}

#[derive(Default)]
pub struct Totals {
    hasher: RandomState,
    newer: HashMap<u64, Report>,
    older: HashMap<u64, Report>,
}

impl Totals {
    /// What this report adds to the one before it.
    pub fn increase(&mut self, flow: impl Hash, report: Report, is_last: bool) -> [Option<u64>; 2] {
        let flow = self.hasher.hash_one(flow);
        let goes_on = |last: &Report| {
            let is_later =
                report.end.zip(last.end).is_none_or(|(end, last)| end - last >= LEAST_MICROS_BETWEEN);
            let is_same = report.end == last.end && report.totals == last.totals && is_last;
            is_same || is_later && report.totals.iter().zip(&last.totals).all(|(now, then)| now >= then)
        };
        let last = self.newer.remove(&flow).or_else(|| self.older.remove(&flow)).filter(goes_on);
        if !is_last {
            if self.newer.len() == FLOWS {
                self.older = std::mem::take(&mut self.newer);
            }
            self.newer.insert(flow, report);
        }
        [0, 1].map(|at| Some(report.totals[at]? - last.and_then(|last| last.totals[at]).unwrap_or(0)))
    }
}
