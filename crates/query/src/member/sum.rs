//! A member's part in the coded route: it sums its symbols by hour, whether they are data or parity.

use std::collections::BTreeMap;
use std::ops::Range;

use layout::{DATA, Directory, HOUR, Slice};
use net::{PeerId, Request};
use pack::{Packed, Selection};
use rebuild::Local;

use super::portion::FEW_STRIPES;
use crate::Node;
use crate::error::Failure;
use crate::plan::{Grain, Reach, hour_of};
use crate::protocol::{HourSums, Stamped, Sum};
use crate::quorum::digest_of;

/// Small appends have zones of a few lines. Below this many, unpacking all beats seeking each.
const LONG_ZONE: usize = 128;
/// The fields of so many zones stay in the nearest cache.
const ZONES_AT_ONCE: usize = 512;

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
        let mut hours =
            Hours { lanes: self.lanes.len(), sums: Vec::new(), places: BTreeMap::new(), recent: [0; _] };
        let mut symbols = Vec::new();
        for (stripe, fragment) in
            local.fragments.iter().enumerate().filter(|&(stripe, _)| self.share.cuts[stripe].hole.is_none())
        {
            let lacking = |_| Failure::Missing(vec![self.share.scan.stripes[stripe].id]);
            let directory = fragment.directory().map_err(lacking)?;
            let visible = local.visible_zones(fragment, &directory)?;
            let chosen = self.share.chosen(stripe, &directory, visible, &[Reach::Coded]);
            if chosen.is_empty() {
                continue;
            }
            // Every line has a row in the first slice.
            let lines = directory.lines_of(&chosen, Slice(0)).resized(fragment.lines());
            let runs = Runs::new(&directory, &chosen.places(), lines, grain, &mut hours);
            let lanes = fragment.excerpts(&self.lanes, &runs.lines).map_err(lacking)?;
            for (number, lane) in lanes.iter().enumerate().filter(|(_, lane)| !lane.is_zero()) {
                runs.sum(lane, &mut symbols, |place, sum| hours.sums[place].lanes[number] += sum);
            }
        }
        hours.sums.sort_unstable_by_key(|sums| sums.hour);
        Ok(hours.sums)
    }
}

/// Lines of one hour, after the place of its sums.
type Run = (usize, Range<usize>);

/// A stripe's late rows are of any hour of the day before it, in no order.
struct Hours {
    lanes: usize,
    sums: Vec<HourSums>,
    places: BTreeMap<Option<i64>, usize>,
    /// The last place that was found, for each remainder of an hour's number.
    recent: [usize; 64],
}

impl Hours {
    /// Adds the `rows` of an hour, and returns where its sums are.
    #[inline]
    fn count(&mut self, hour: Option<i64>, rows: usize) -> usize {
        let recent = &mut self.recent[(hour.unwrap_or(0) / HOUR) as usize % 64];
        if self.sums.get(*recent).is_none_or(|sums| sums.hour != hour) {
            *recent = *self.places.entry(hour).or_insert_with(|| {
                self.sums.push(HourSums { hour, rows: 0, lanes: vec![0; self.lanes] });
                self.sums.len() - 1
            });
        }
        self.sums[*recent].rows += rows as u64;
        *recent
    }
}

/// The zones of one stripe that are summed, ready for each of its lanes.
struct Runs {
    /// Of all the zones.
    lines: Selection,
    /// If the zones are short, the place of most rows. It has no runs, and gets what they leave of the total.
    usual: Option<usize>,
    /// With a `usual` place they are ranges among `lines`, and otherwise of the stripe.
    runs: Vec<Run>,
}

impl Runs {
    /// Also counts the rows. There must be some `zones`, and `lines` are theirs.
    fn new(directory: &Directory, zones: &[u32], lines: Selection, grain: Grain, hours: &mut Hours) -> Runs {
        let described = |zones: &[u32]| {
            let mut times = directory.times_of(if grain == Grain::Hour { zones } else { &[] });
            let hour = move |(lines, rows)| (times.next().flatten().map(|(lo, _)| hour_of(lo)), lines, rows);
            directory.sizes_of(zones).map(hour)
        };
        let mut runs: Vec<Run> = Vec::new();
        if lines.count() >= zones.len() * LONG_ZONE {
            for (hour, own, rows) in described(zones) {
                let place = hours.count(hour, rows);
                match runs.last_mut() {
                    Some((last, run)) if *last == place && run.end == own.start => run.end = own.end,
                    _ => runs.push((place, own)),
                }
            }
            return Runs { lines, usual: None, runs };
        }
        let middle = &zones[zones.len() / 2..];
        let largest = described(&middle[..middle.len().min(64)]).max_by_key(|&(.., rows)| rows);
        let usual = largest.and_then(|(hour, ..)| hour);
        let (mut others, mut end, mut usual_rows) =
            (vec![(None, 0, 0); ZONES_AT_ONCE.min(zones.len())], 0, 0);
        for zones in zones.chunks(ZONES_AT_ONCE) {
            // Whether a zone is late cannot be predicted, so each is written, and most are then passed over.
            let mut count = 0;
            for (hour, own, rows) in described(zones) {
                others[count] = (hour, end, rows);
                (count, end, usual_rows) =
                    (count + usize::from(hour != usual), end + own.len(), usual_rows + rows);
            }
            for &(hour, start, rows) in &others[..count] {
                runs.push((hours.count(hour, rows), start..start + rows.div_ceil(DATA)));
                usual_rows -= rows;
            }
        }
        Runs { lines, usual: Some(hours.count(usual, usual_rows)), runs }
    }

    /// Gives `add` each place's sum, in any number of parts. `symbols` is only room.
    fn sum(&self, lane: &Packed, symbols: &mut Vec<i64>, mut add: impl FnMut(usize, i128)) {
        let Some(usual) = self.usual else {
            return self.runs.iter().for_each(|(place, run)| add(*place, lane.sum(run.clone())));
        };
        symbols.clear();
        lane.select(&self.lines, symbols);
        // Neither half can overflow, since a stripe has under 2^31 lines.
        let (low, high) = symbols.iter().fold((0, 0), |(low, high), &symbol| {
            let biased = symbol as u64 ^ 1 << 63;
            (low + (biased & u64::from(u32::MAX)), high + (biased >> 32))
        });
        let mut rest = i128::from(low) + (i128::from(high) << 32) - ((symbols.len() as i128) << 63);
        for (place, run) in &self.runs {
            let sum = symbols[run.clone()].iter().map(|&symbol| i128::from(symbol)).sum();
            add(*place, sum);
            rest -= sum;
        }
        add(usual, rest);
    }
}
