//! A member's part in the coded route: it sums its symbols by hour, whether they are data or parity.

use std::collections::BTreeMap;
use std::ops::Range;

use net::{PeerId, Request};
use pack::{Packed, Selection};
use rebuild::Local;

use super::portion::FEW_STRIPES;
use crate::Node;
use crate::error::Failure;
use crate::plan::{Grain, Reach, hour_of};
use crate::protocol::{HourSums, Stamped, Sum};
use crate::quorum::digest_of;

/// Late rows cut small appends into runs of a few lines. Below this many, unpacking all beats seeking each.
const LONG_RUN: usize = 128;

impl Sum {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let local = node.reader.local(&self.share.scan, relay).await?;
        self.share.check(&local.table)?;
        let (group, slot, digest) = (self.share.scan.group, local.slot, digest_of(&self));
        let body = match self.share.coded {
            Some(grain) => {
                let is_small = local.fragments.len() <= FEW_STRIPES;
                let sum = move || self.sum(&local, grain);
                if is_small {
                    node.host.compute_small(sum).await?
                } else {
                    node.host.compute(host::Priority::Urgent, sum).await?
                }
            }
            None => Vec::new(),
        };
        Ok(Stamped { group, slot, digest, body })
    }

    fn sum(&self, local: &Local, grain: Grain) -> Result<Vec<HourSums>, Failure> {
        let mut hours = BTreeMap::new();
        let mut runs: Vec<Run> = Vec::new();
        for (stripe, fragment) in
            local.fragments.iter().enumerate().filter(|&(stripe, _)| self.share.cuts[stripe].hole.is_none())
        {
            let lacking = |_| Failure::Missing(vec![self.share.scan.stripes[stripe].id]);
            let directory = fragment.directory().map_err(lacking)?;
            let visible = local.visible_zones(fragment, &directory)?;
            runs.clear();
            for zone in self.share.zones(stripe, &directory, visible, &[Reach::Coded]) {
                let hour = zone.time.filter(|_| grain == Grain::Hour).map(|(lo, _)| hour_of(lo));
                match runs.last_mut() {
                    Some((last, lines, rows)) if *last == hour && lines.end == zone.lines.start => {
                        lines.end = zone.lines.end;
                        *rows += u64::from(zone.rows);
                    }
                    _ => runs.push((hour, zone.lines, zone.rows.into())),
                }
            }
            if runs.is_empty() {
                continue;
            }
            let mut summed = Selection::none(fragment.lines());
            runs.iter().for_each(|(_, lines, _)| summed.set_range(lines.clone()));
            let lanes = fragment.excerpts(&self.lanes, &summed).map_err(lacking)?;
            let lanes: Vec<Vec<i128>> = lanes.iter().map(|lane| sum_runs(lane, &runs, &summed)).collect();
            for (run, &(hour, _, rows)) in runs.iter().enumerate() {
                let blank = || HourSums { hour, rows: 0, lanes: vec![0; lanes.len()] };
                let sums = hours.entry(hour).or_insert_with(blank);
                sums.rows += rows;
                sums.lanes.iter_mut().zip(&lanes).for_each(|(sum, lane)| *sum += lane.get(run).unwrap_or(&0));
            }
        }
        Ok(hours.into_values().collect())
    }
}

/// Lines of one hour, and their rows.
type Run = (Option<i64>, Range<usize>, u64);

/// Each run's sum, or nothing for a lane of zeros. `lines` are the lines of all the runs.
fn sum_runs(lane: &Packed, runs: &[Run], lines: &Selection) -> Vec<i128> {
    if lane.is_zero() {
        return Vec::new();
    } else if lines.count() >= runs.len() * LONG_RUN {
        return runs.iter().map(|(_, run, _)| lane.sum(run.clone())).collect();
    }
    let mut symbols = Vec::new();
    lane.select(lines, &mut symbols);
    let mut symbols = symbols.into_iter().map(i128::from);
    runs.iter().map(|(_, run, _)| symbols.by_ref().take(run.len()).sum()).collect()
}
