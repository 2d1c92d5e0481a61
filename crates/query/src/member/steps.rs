//! One step of a task, done where its columns are.
//!
//! What arrives is a bitmap and group numbers, and what leaves is a bitmap, group numbers or aggregates. The keys that
//! the numbers stand for go only to a lead that may see them.

use std::sync::Arc;

use aggregate::{Accumulator, Batch, Grouper, Grouping, Measure, Present};
use expr::Expr;
use layout::{ColumnId, Table};
use net::{PeerId, Request};
use pack::{Packed, Selection};

use super::source::{Source, read_by};
use crate::error::{Failure, unable};
use crate::memory::Growth;
use crate::plan::Reach;
use crate::protocol::{Done, Effort, Filter, Fold, Number, Numbered, Portion, Prepare, Rows, Trim};
use crate::{Node, memory};

/// What the coded route leaves to the tasks.
pub(super) const LEFT: &[Reach] = &[Reach::Inside, Reach::Edge];

pub(crate) fn count(rows: &[Selection]) -> usize {
    rows.iter().map(Selection::count).sum()
}

pub(crate) fn reject(rows: &mut [Selection], rejected: &[Selection]) {
    for (lines, rejected) in rows.iter_mut().zip(rejected) {
        if !rejected.is_empty() && !lines.is_empty() {
            lines.and_not(rejected);
            lines.shed();
        }
    }
}

impl Trim {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Trim { portion, invert } = self;
        let local = node.reader.local(&portion.share.scan, asker).await?;
        portion.check(&local.table, [], &[])?;
        let (Some(time), Some(window)) = (local.table.schema.time(), portion.share.bounds.time) else {
            return Err(unable("there is no window to trim to"));
        };
        let share = portion.share.clone();
        let whole = invert.then(|| (portion.clone(), local.clone()));
        let trim = move |source: &Source, edges: Rows| {
            let mut rejected = Arc::unwrap_or_clone(edges);
            for (stripe, lines) in rejected.iter_mut().enumerate().filter(|(_, lines)| !lines.is_empty()) {
                let times = source.data.values(stripe, time, lines)?;
                let mut unwanted: Vec<u64> =
                    times.between(window.0, window.1).iter().map(|bits| !bits).collect();
                if let Some(hole) = share.cuts[stripe].hole {
                    unwanted
                        .iter_mut()
                        .zip(times.between(hole.0, hole.1))
                        .for_each(|(bits, more)| *bits |= more);
                }
                lines.narrow(&unwanted);
                lines.shed();
            }
            let Some((portion, local)) = &whole else { return Ok((rejected, 0)) };
            let mut left = portion.derive(local, LEFT)?;
            let found = count(&left) as u64;
            reject(&mut left, &rejected);
            Ok((left, found))
        };
        let Done { value: (value, rows), effort } =
            portion.with_derived(node, local, vec![time], &[Reach::Edge], trim).await?;
        Ok(Done { value, effort: Effort { rows, ..effort } })
    }
}

impl Filter {
    /// A stand-in pays ten times for each value, so it gets a conjunct's columns only for the rows still left.
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let table = node.table(&self.portion.share.scan, asker).await?;
        self.portion.check(&table, &self.test.filters, &self.test.ranges)?;
        if !table.schema.diagonal().all().contains_all(self.test.families) {
            return Err(unable("a test names a family that its table lacks"));
        }
        let holder = |family| table.schema.diagonal().holder(family, self.portion.slice);
        let me = self.portion.share.scan.slot_of(node.net.me());
        let is_mirrored = || {
            let (portion, columns) = (&self.portion, self.portion.columns_of(&table, &self.test));
            portion.uses_mirrors()
                && (0..portion.share.scan.stripes.len()).all(|it| portion.is_mirrored(node, it, &columns))
        };
        if self.test.families.len() != 1
            || self.test.families.iter().all(|family| Some(holder(family)) == me)
            || is_mirrored()
        {
            return self.apply(node, asker).await;
        }
        let Filter { portion, mut rows, test } = self;
        let mut effort = Effort::default();
        for test in portion.cheapest_first(node, &table, test) {
            let step = Filter { portion: portion.clone(), rows, test };
            let done = step.sifted(node, asker, &table, &mut effort).await?.apply(node, asker).await?;
            effort.add(done.effort);
            rows = Some(Arc::new(done.value));
        }
        Ok(Done { value: Arc::unwrap_or_clone(rows.ok_or(Failure::Unable)?), effort })
    }

    pub(super) async fn apply(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Filter { portion, rows, test } = self;
        if test.ranges.is_empty() && test.filters.is_empty() && rows.is_none() {
            let local = node.reader.local(&portion.share.scan, asker).await?;
            let whole = portion.clone();
            let value = portion.urgently(node, move || whole.derive(&local, LEFT)).await?;
            return Ok(Done { effort: Effort { rows: count(&value) as u64, ..Effort::default() }, value });
        }
        let table = node.table(&portion.share.scan, asker).await?;
        let columns = portion.columns_of(&table, &test);
        let filter = move |source: &Source, rows: Rows| {
            let filters =
                test.filters.iter().map(|filter| source.compile(filter)).collect::<Result<Vec<_>, _>>()?;
            let mut rows = Arc::unwrap_or_clone(rows);
            for (stripe, lines) in rows.iter_mut().enumerate() {
                for range in &test.ranges {
                    if !lines.is_empty() {
                        source.data.retain_between(stripe, range.column, range.lo, range.hi, lines)?;
                    }
                }
                for filter in &filters {
                    if !lines.is_empty() {
                        source.retain(stripe, filter, lines)?;
                    }
                }
                lines.shed();
            }
            Ok(rows)
        };
        let Some(rows) = rows else {
            let local = node.reader.local(&portion.share.scan, asker).await?;
            return portion.with_derived(node, local, columns, LEFT, filter).await;
        };
        portion.with_columns(node, table, columns, rows, filter).await
    }
}

impl Portion {
    /// The table, and the columns of a step whose keys and states go to `asker`. It must not be blind to them.
    pub(super) async fn to_show(
        &self,
        node: &Node,
        asker: PeerId,
        keys: &[Expr],
        measures: &[Measure],
    ) -> Result<(Arc<Table>, Vec<ColumnId>), Failure> {
        let table = node.table(&self.share.scan, asker).await?;
        self.check(&table, keys.iter().chain(arguments(measures)), &[])?;
        let columns = self.needs(&table).columns(keys.iter().chain(arguments(measures)));
        let may_see = rebuild::sees(&table, &self.share.scan, asker, self.slice);
        if asker != node.net.me() && !may_see.contains_all(self.needs(&table).families_of(columns.clone())) {
            return Err(unable("a lead asked for keys that it is blind to"));
        }
        Ok((table, columns))
    }
}

impl Number {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Done { value: (value, ()), effort } = self.after(node, asker, |_, rows| Ok((rows, ()))).await?;
        Ok(Done { value, effort })
    }

    /// Numbers only the rows that `narrow` leaves, which reads the same columns.
    pub(super) async fn after<T: Send + 'static>(
        self,
        node: &Node,
        asker: PeerId,
        narrow: impl Fn(&Source, Rows) -> Result<(Rows, T), Failure> + Send + Sync + 'static,
    ) -> Result<Done<(Numbered, T)>, Failure> {
        let Number { portion, rows, keys, may_repeat, measures, for_fold } = self;
        let (table, columns) = portion.to_show(node, asker, &keys, &measures).await?;
        let memory = node.host.memory().clone();
        let number = move |source: &Source, rows: Rows| {
            let ((rows, narrowed), keyed) = (narrow(source, rows)?, !keys.is_empty());
            let grouper = Grouper::new(&keys, &source.table)?.repeating(may_repeat);
            let mut grouping = Grouping::new(grouper, &measures, &source.table)?;
            if !for_fold {
                grouping = grouping.by_itself(&keys, &measures, &source.table, count(&rows));
            }
            let mut packed = vec![Packed::default(); rows.len()];
            let (wanted, mut numbers) = (read_by(keys.iter().chain(arguments(&measures))), Vec::new());
            for (stripe, lines) in rows.iter().enumerate().filter(|(_, lines)| !lines.is_empty()) {
                numbers.clear();
                let mut growth = Growth::of_stripe(stripe, &memory);
                source.batches(stripe, lines, &wanted, keys.len(), |batch| {
                    let start = if for_fold { numbers.len() } else { 0 };
                    numbers.truncate(start);
                    if keyed {
                        let before = grouping.grouper().text_bytes();
                        let to_come = grouping.grouper().bytes_to_come(batch.rows);
                        let room = growth.make_way(to_come, || grouping.bytes())?;
                        grouping.number(batch, &mut numbers)?;
                        drop(room);
                        growth.add_text(before, grouping.grouper().text_bytes())?;
                        growth.add_values(batch.rows * keys.len(), || grouping.bytes())?;
                    }
                    let (numbers, groups) = (keyed.then(|| &numbers[start..]), grouping.groups());
                    let key_bytes = grouping.grouper().bytes();
                    update(&mut grouping.accumulators, batch, numbers, groups, &mut growth, key_bytes)
                })?;
                if keyed && for_fold {
                    packed[stripe] = Packed::encode_narrow(&numbers);
                }
                growth.weigh(grouping.bytes())?;
            }
            let (keys, states) = grouping.finish()?;
            let numbered = Numbered { keys, numbers: keyed.then(|| Arc::new(packed)), states };
            Ok((if for_fold { numbered.ranked(&measures) } else { numbered }, narrowed))
        };
        portion.with_columns(node, table, columns, rows, number).await
    }
}

impl Prepare {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Prepare { portion, rows, expressions } = self;
        let table = node.table(&portion.share.scan, asker).await?;
        portion.check(&table, &expressions, &[])?;
        let columns = portion.needs(&table).columns(&expressions);
        portion.with_columns(node, table, columns, rows, |_, _| Ok(())).await
    }
}

impl Fold {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Fold { portion, rows, numbers, groups, measures } = self;
        // States are sized by this number before they are weighed.
        let memory = node.host.memory().clone();
        memory::to_grow(&memory, memory::least_bytes(&measures, groups), rows.len())?;
        let table = node.table(&portion.share.scan, asker).await?;
        portion.check(&table, arguments(&measures), &[])?;
        let numbered = |numbers: &Arc<Vec<Packed>>| {
            numbers.iter().map(Packed::len).eq(rows.iter().map(Selection::count))
        };
        if !numbers.as_ref().map_or(groups > 0, numbered) {
            return Err(unable("a fold's rows and numbers differ"));
        }
        let columns = portion.needs(&table).columns(arguments(&measures));
        let fold = move |source: &Source, rows: Rows| {
            let mut accumulators = accumulators(&measures, &source.table)?;
            let (wanted, mut of_batch) = (read_by(arguments(&measures)), Vec::new());
            for (stripe, lines) in rows.iter().enumerate().filter(|(_, lines)| !lines.is_empty()) {
                let (mut done, mut growth) = (0, Growth::of_stripe(stripe, &memory));
                source.batches(stripe, lines, &wanted, 0, |batch| {
                    if let Some(numbers) = &numbers {
                        of_batch.clear();
                        numbers[stripe].decode_narrow(done..done + batch.rows, &mut of_batch);
                        if of_batch.iter().fold(0, |most, &number| number.max(most)) as usize >= groups {
                            return Err(unable("a fold numbers more groups than it has"));
                        }
                        done += batch.rows;
                    }
                    let numbers = numbers.is_some().then_some(&of_batch[..]);
                    update(&mut accumulators, batch, numbers, groups, &mut growth, 0)
                })?;
                growth.weigh(bytes_of(&accumulators))?;
            }
            Ok(accumulators.into_iter().map(|accumulator| accumulator.finish(groups)).collect())
        };
        portion.with_columns(node, table, columns, rows, fold).await
    }
}

pub(super) fn update(
    accumulators: &mut [Accumulator],
    batch: &Batch,
    numbers: Option<&[u32]>,
    groups: usize,
    growth: &mut Growth,
    key_bytes: usize,
) -> Result<(), Failure> {
    let mut present = Present::default();
    (0..accumulators.len()).try_for_each(|place| {
        let to_come = accumulators[place].bytes_to_come(batch.rows);
        let room = growth.make_way(to_come, || key_bytes + bytes_of(accumulators))?;
        let accumulator = &mut accumulators[place];
        let before = accumulator.text_bytes();
        let (rows, numbers) = present.rows_for(accumulator, batch, numbers);
        accumulator.update(rows, numbers, groups)?;
        drop(room);
        growth.add_text(before, accumulator.text_bytes())?;
        growth.add_values(batch.rows, || key_bytes + bytes_of(accumulators))
    })
}

pub(super) fn bytes_of(accumulators: &[Accumulator]) -> usize {
    accumulators.iter().map(Accumulator::bytes).sum()
}

pub(crate) fn arguments(measures: &[Measure]) -> impl Iterator<Item = &Expr> {
    measures.iter().filter_map(|measure| measure.argument.as_ref())
}

pub(crate) fn accumulators(measures: &[Measure], table: &Arc<Table>) -> Result<Vec<Accumulator>, Failure> {
    Ok(measures.iter().map(|measure| Accumulator::new(measure, table)).collect::<Result<_, _>>()?)
}
