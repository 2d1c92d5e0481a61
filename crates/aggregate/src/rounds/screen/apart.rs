//! For measures that are on another peer than the keys: bounds every key by its rows' grades, and then says which rows
//! to measure. Those are the rows of the likely winners, and the few that have no bound.

use std::cmp::Reverse;
use std::sync::Arc;

use expr::Expr;
use layout::Table;
use pack::{Packed, Skew};

use super::grades::Weigher;
use super::tracker::Tracker;
use super::{Bounds, Depth, Grades, Pooled, Weights};
use crate::{Batch, Error, Keys, Result};

/// A key's rows are read if it is within this of what a winner might weigh. One task's weights are only a sample of all.
const MARGIN: f64 = 1.1;
/// Beyond this, bounds tell too little to choose keys by.
const MOST_LOOSENESS: f32 = 8.0;
/// The group of a row that is not read.
const UNREAD: u32 = u32::MAX;
const ROWS_AT_ONCE: usize = 4096;

/// Is shown the keys of a task's rows.
pub struct Screen<'g> {
    tracker: Tracker,
    weigher: Weigher<'g>,
    weights: Vec<i32>,
    looseness: f32,
    depth: Depth,
    insists: bool,
}

impl<'g> Screen<'g> {
    /// Without `grades`, each of the `rows` weighs 1. A test `insists` on leaving rows unread, even where that does not pay.
    pub fn new(
        keys: &[Expr],
        table: &Arc<Table>,
        rows: usize,
        grades: Option<&'g Grades>,
        depth: Depth,
        insists: bool,
    ) -> Result<Self> {
        let (tracker, weigher) = (Tracker::new(keys, table, rows, depth, insists)?, Weigher::new(grades)?);
        let looseness = grades.map_or(1.0, |grades| grades.looseness);
        Ok(Self { tracker, weigher, weights: Vec::new(), looseness, depth, insists })
    }

    /// Whether it has given up, and need be shown no more.
    pub fn is_spoilt(&self) -> bool {
        self.tracker.is_spoilt()
    }

    pub fn bytes(&self) -> usize {
        self.tracker.bytes()
    }

    /// The part of [`Self::bytes`] that is strings.
    pub fn text_bytes(&self) -> usize {
        self.tracker.roster.text_bytes()
    }

    /// The next rows.
    pub fn add(&mut self, batch: &Batch) -> Result<()> {
        self.weigher.next(batch.rows, &mut self.weights)?;
        self.tracker.add(batch, &self.weights)?;
        if self.tracker.awaits_seats() {
            self.tracker.seat(self.tracker.mean_weight());
        }
        Ok(())
    }

    /// `None` if all rows are best read, as when a few keys have nearly all of them.
    pub fn finish(self) -> Result<Option<(Chosen, Keys, Bounds)>> {
        let Self { tracker, depth, insists, .. } = self;
        if tracker.is_spoilt() || !tracker.has_seats() {
            return Ok(None);
        }
        // The most that each key's rows weigh, but for those with no bound. The heaviest come first.
        let numbers = 1..tracker.roster.len() as u32;
        let mut ranked =
            Vec::from_iter(numbers.map(|it| (Reverse(tracker.weight(it) + tracker.doubt(it)), it)));
        let all =
            ranked.iter().map(|&(_, number)| tracker.weight(number)).sum::<u64>() + tracker.all_charged();
        let most_read = depth.winners.saturating_mul(8).saturating_add(if insists { 0 } else { 16 });
        let (named, mut slack) = (depth.named.max(most_read), tracker.slack());
        if named < ranked.len() {
            let (_, &mut (Reverse(unnamed), _), _) = ranked.select_nth_unstable(named);
            slack = slack.max(unnamed);
            ranked.truncate(named);
        }
        ranked.sort_unstable();

        let last_winner =
            ranked.get(depth.winners.saturating_sub(1)).map_or(0, |&(Reverse(weight), _)| weight);
        let looseness =
            if self.looseness <= MOST_LOOSENESS { self.looseness.max(1.0) } else { MOST_LOOSENESS };
        let hopeless = (last_winner as f64 / f64::from(looseness) / MARGIN) as u64;
        let hopeful = ranked.partition_point(|&(Reverse(weight), _)| weight > hopeless);
        let of_hopeful: u64 = ranked[..hopeful].iter().map(|&(_, number)| tracker.weight(number)).sum();
        if 4 * of_hopeful >= 3 * all && !insists {
            return Ok(None);
        }
        let (read, unread) = ranked.split_at(hopeful.min(most_read));
        let unread = unread.iter().take_while(|&&(Reverse(weight), _)| weight > slack);
        let excess = |weight: u64| u32::try_from(weight - slack).map_err(|_| Error::Mismatch);
        let weights = Weights {
            hashes: unread.clone().map(|&(_, number)| tracker.hash_of(number)).collect(),
            excesses: unread.map(|&(Reverse(weight), _)| excess(weight)).collect::<Result<_>>()?,
            slack: slack.try_into().map_err(|_| Error::Mismatch)?,
        };
        let mut groups = Vec::from_iter(read.iter().map(|&(_, number)| number));
        let bounds = Bounds { complete: tracker.complete_among(&groups), weights };
        let chosen = Chosen::new(tracker, &mut groups, all);
        let keys = chosen.tracker.roster.keys(&groups)?;
        Ok(Some((chosen, keys, bounds)))
    }
}

/// The rows to measure, and their group numbers.
pub struct Chosen {
    tracker: Tracker,
    /// By cell.
    groups: Vec<u32>,
    /// Of each stray, its row and its group.
    strays: Vec<(u32, u32)>,
    skew: Skew,
    /// So many rows, and strays, have been told.
    told: (usize, usize),
}

impl Chosen {
    /// `keys` are those whose rows are all read, the heaviest first. It adds those that have only unbounded rows read.
    fn new(tracker: Tracker, keys: &mut Vec<u32>, all_weight: u64) -> Self {
        let (mut by_number, hopeful) = (vec![UNREAD; tracker.roster.len()], keys.len() as u32);
        (0..).zip(&*keys).for_each(|(group, &number)| by_number[number as usize] = group);
        let groups = tracker.seated.iter().map(|&number| by_number[number as usize]).collect();
        let rows_of = |&number: &u32| tracker.weight(number) * tracker.cells.len() as u64 / all_weight.max(1);
        let mut counts = Vec::from_iter(keys.iter().map(|number| rows_of(number) as u32));
        let mut strays = Vec::new();
        for stray in &tracker.strays {
            let group = &mut by_number[stray.number as usize];
            if stray.is_unbounded && *group == UNREAD {
                *group = keys.len() as u32;
                keys.push(stray.number);
                counts.push(0);
            }
            if stray.is_unbounded || *group < hopeful {
                strays.push((stray.row, *group));
                counts[*group as usize] += u32::from(*group >= hopeful);
            }
        }
        Self { tracker, groups, strays, skew: Skew::of(&counts), told: (0, 0) }
    }

    /// A bit for each of the next `rows`, and a group number for each bit that is set.
    pub fn next(&mut self, rows: usize) -> Result<(Vec<u64>, Packed)> {
        let cells = self.tracker.cells[self.told.0..].get(..rows).ok_or(Error::Mismatch)?;
        let (mut bits, mut numbers, mut of_rows) = (Vec::new(), Vec::with_capacity(rows + 8), Vec::new());
        let mask = self.groups.len() - 1;
        let groups = &self.groups[..=mask];
        for cells in cells.chunks(ROWS_AT_ONCE) {
            of_rows.clear();
            of_rows.extend(cells.iter().map(|&cell| groups[usize::from(cell) & mask]));
            let (first, strays) = (self.told.0, self.strays[self.told.1..].iter());
            for &(row, group) in strays.take_while(|&&(row, _)| (row as usize) < first + cells.len()) {
                (of_rows[row as usize - first], self.told.1) = (group, self.told.1 + 1);
            }
            self.told.0 += cells.len();
            let read = pack::bits_where(&of_rows, |group| group != UNREAD);
            pack::pick(&of_rows, &read, &mut numbers);
            bits.extend(read);
        }
        Ok((bits, self.skew.pack(&numbers)))
    }

    pub fn into_pooled(self) -> Pooled {
        self.tracker.into_pooled()
    }
}
