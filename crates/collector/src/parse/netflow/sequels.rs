//! Records with totals that follow an earlier one between the same ends, and show that its end was not what it said.
//!
//! A total counts from its flow's start. So a flow that fell idle and is reported again with that start has been counted in
//! part. And a running flow that is followed by one with a later start has gone without the record in which it would count.
//! Only what this listener has heard is used, so a report that is lost or forgotten never takes a count away.
//! What it has not heard is left to `wraps::repeats`.

use std::collections::BTreeMap;

use crate::count::{Counts, Meaning};

/// Of the two generations, the older is forgotten when the newer has so many flows.
const GENERATION: usize = 1 << 14;

/// A record with totals and a start.
pub struct Report {
    /// A hash of all that tells flows apart, but for their starts.
    pub ends: u128,
    /// A hash of the start as it was written, which is the same in every report.
    pub flow: u64,
    /// The part of `ends` that is a hash of the fields which may change within a flow.
    pub variant: u32,
    pub start: i64,
    pub counts: Counts,
    /// The sum of all the record's counts, also of the other way.
    pub both_ways: u64,
    pub has_fallen_idle: bool,
}

#[derive(Debug, PartialEq)]
pub enum Sequel {
    None,
    /// So many of its bytes and packets have been counted.
    GoesOn([u64; 2]),
    /// It has been counted in part, and the rest cannot be told.
    Unclear,
    /// The earlier flow's total will not count.
    ReplacesARunningFlow,
}

#[derive(Clone, Copy)]
struct Earlier {
    flow: u64,
    start: i64,
    is_running: bool,
    /// The totals when it last fell idle, and [`Report::both_ways`] then.
    counted: Option<([u64; 2], u64)>,
}

#[derive(Default)]
pub struct Sequels {
    newer: BTreeMap<u128, Earlier>,
    older: BTreeMap<u128, Earlier>,
}

impl Sequels {
    pub fn note(&mut self, report: &Report) -> Sequel {
        let Report { ends, flow, start, counts, both_ways, has_fallen_idle, .. } = *report;
        let counts =
            counts.map(|count| count.filter(|it| matches!(it.meaning, Meaning::Total | Meaning::Final)));
        let totals = counts.map(|count| count.map_or(0, |it| it.value));
        let is_running = counts.iter().flatten().any(|it| it.meaning == Meaning::Total);
        let may_wrap = counts.iter().flatten().any(|it| it.bits < 64);
        let earlier = self.newer.remove(&ends).or_else(|| self.older.remove(&ends));
        let own = earlier.filter(|it| it.flow == flow);
        let counted = own.and_then(|it| it.counted);
        let sequel = match (earlier, counted) {
            (Some(later), _) if own.is_none() && start <= later.start => {
                self.keep(ends, later);
                return Sequel::None;
            }
            (Some(Earlier { is_running: true, .. }), _) if own.is_none() => Sequel::ReplacesARunningFlow,
            // Two flows may be alike in every field.
            (Some(earlier), Some(then @ (counted, _))) if !is_running && (totals, both_ways) != then => {
                if totals.iter().zip(counted).any(|(&now, then)| now < then) {
                    self.keep(ends, earlier);
                    return Sequel::Unclear;
                }
                if may_wrap && earlier.is_running { Sequel::Unclear } else { Sequel::GoesOn(counted) }
            }
            _ => Sequel::None,
        };
        if is_running {
            self.keep(ends, Earlier { flow, start, is_running, counted });
        } else if has_fallen_idle || counted.is_some() {
            self.keep(ends, Earlier { flow, start, is_running, counted: Some((totals, both_ways)) });
        }
        sequel
    }

    fn keep(&mut self, ends: u128, flow: Earlier) {
        if self.newer.len() >= GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(ends, flow);
    }
}
