//! One step of a task, done where its columns are.
//!
//! What arrives is a bitmap and group numbers, and what leaves is a bitmap or aggregates. The keys
//! that the numbers stand for stay with the lead.

use std::ops::ControlFlow;
use std::sync::Arc;

use aggregate::{Accumulator, Between, Expr, Job, Measure, States};
use host::Priority;
use layout::{ColumnId, Digest, FamilySet, Slice, Slot, SlotSet, Table};
use net::{Meter, PeerId, Request};
use pack::{Packed, Selection};
use rebuild::{Local, ReadError};
use serde::{Deserialize, Serialize};

use crate::ballot::digest_of;
use crate::error::{Failure, unable};
use crate::pace::Pace;
use crate::share::{Reach, Share};
use crate::source::{Source, read_by};
use crate::steps::{Needs, Test, fits};
use crate::{Node, Options, QueryId, Route, room};

/// Steps over fewer rows than this go ahead of the others, so that scans do not hold up dashboards.
pub(crate) const SMALL_STEP: usize = 100_000;

/// What the coded route leaves to the tasks.
const LEFT: &[Reach] = &[Reach::Inside, Reach::Edge];

/// The selected lines of each stripe of a share. A selection of none may have any length.
pub(crate) type Rows = Arc<Vec<Selection>>;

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

/// One slice of a share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub share: Arc<Share>,
    pub slice: Slice,
    /// See [`Needs::hourly`].
    pub hourly: bool,
    /// Members that are known to be out.
    pub avoid: SlotSet,
    /// Its rows have proved slow to work on, so few of them are not a small step.
    pub costly: bool,
    /// It is thought to have more rows than a small step, so its task waits for a turn.
    pub large: bool,
    pub options: Options,
}

/// A step's result, and what it cost.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Done<T> {
    pub value: T,
    pub effort: Effort,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    /// The rows that the directories could not rule out. Only a task's first step counts them.
    pub rows: u64,
    pub network_bytes: u64,
    pub rebuilt: bool,
    /// The members that were found to have all the stripes.
    pub witnesses: SlotSet,
}

impl Effort {
    pub fn add(&mut self, other: Effort) {
        self.rows += other.rows;
        self.network_bytes += other.network_bytes;
        self.rebuilt |= other.rebuilt;
        self.witnesses = self.witnesses.union(other.witnesses);
    }
}

/// Finds the rows at the window's edges whose times put them outside the share.
#[derive(Serialize, Deserialize)]
pub(crate) struct Trim {
    pub portion: Portion,
    /// Answer with all of the portion's other rows instead.
    pub invert: bool,
}

/// Narrows `rows`, or all of the portion's, to those that pass a test.
#[derive(Serialize, Deserialize)]
pub(crate) struct Filter {
    pub portion: Portion,
    pub rows: Option<Rows>,
    pub test: Test,
}

/// Aggregates `rows` under their group numbers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fold {
    pub portion: Portion,
    pub rows: Rows,
    /// By stripe, one for each selected row. `None` if there are no keys.
    pub numbers: Option<Arc<Vec<Packed>>>,
    pub groups: usize,
    pub measures: Vec<Measure>,
}

/// Has a stand-in rebuild the columns of a [`Fold`] while the lead is still numbering its rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub portion: Portion,
    pub rows: Rows,
    pub measures: Vec<Measure>,
}

impl Request for Prepare {
    type Reply = Result<Done<()>, Failure>;
    const NAME: &'static str = "query.prepare";
}

impl Request for Trim {
    type Reply = Result<Done<Vec<Selection>>, Failure>;
    const NAME: &'static str = "query.trim";
}

impl Request for Filter {
    type Reply = Result<Done<Vec<Selection>>, Failure>;
    const NAME: &'static str = "query.filter";
}

impl Request for Fold {
    type Reply = Result<Done<Vec<States>>, Failure>;
    const NAME: &'static str = "query.fold";
}

impl Portion {
    pub fn needs<'a>(&self, table: &'a Table) -> Needs<'a> {
        Needs { schema: &table.schema, hourly: self.hourly }
    }

    /// Tells a task from all others, in whichever round it is asked.
    pub fn name(&self, query: QueryId, job: &Job) -> Digest {
        digest_of(&(query, job, &self.share, self.slice))
    }

    /// Refuses a request whose portion, expressions or ranges name what the table or the share does not have.
    pub fn check<'e>(
        &self,
        table: &Table,
        expressions: impl IntoIterator<Item = &'e Expr>,
        ranges: &[Between],
    ) -> Result<(), Failure> {
        self.share.check(table)?;
        let sound = Slice::all().any(|slice| slice == self.slice) && fits(table, expressions, ranges);
        sound.then_some(()).ok_or_else(|| unable("a step does not fit its table"))
    }

    /// The same portion, for a peer that is asked because `out` did not answer.
    pub fn without(&self, out: &[PeerId]) -> Portion {
        let slots = Slot::all().zip(self.share.scan.members).filter(|(_, peer)| out.contains(peer));
        Portion { avoid: self.avoid.union(slots.map(|(slot, _)| slot).collect()), ..self.clone() }
    }

    /// The members that a step over `families` should do without, if it can.
    pub fn avoid_for(&self, table: &Table, families: FamilySet) -> SlotSet {
        let holders = families.iter().map(|family| table.schema.diagonal().holder(family, self.slice));
        self.avoid.union(holders.filter(|_| !self.options.allows(Route::TwoPhase)).collect())
    }

    /// The lines that this member's directories put in the portion with a `wanted` reach.
    fn derive(&self, local: &Local, wanted: &[Reach]) -> Result<Vec<Selection>, Failure> {
        let lines = |(stripe, fragment): (usize, &store::Fragment)| {
            if wanted == [Reach::Edge] && !self.share.cuts[stripe].ragged {
                return Ok(Selection::default());
            }
            let directory = fragment.directory().map_err(unable)?;
            let mut lines = self.share.lines(stripe, &directory, fragment.zones(), self.slice, wanted);
            lines.shed();
            Ok(lines)
        };
        local.fragments.iter().enumerate().map(lines).collect()
    }

    /// Every other stand-in would wait as long for the absent members, only to find the same.
    fn failure(&self, node: &Node, error: ReadError) -> Failure {
        let scan = &self.share.scan;
        match error {
            ReadError::TooFew { .. }
                if scan.stripes.iter().any(|name| node.has_left(scan.group, name.id)) =>
            {
                tracing::debug!(group = %scan.group, "a stripe has moved from under a step");
                Failure::Moved
            }
            error => error.into(),
        }
    }

    /// What has just been rebuilt starts last, and its query waits for it, so it goes ahead of the other scans.
    fn priority(&self, rows: usize, is_behind: bool) -> Priority {
        match () {
            () if self.options.background => Priority::Background,
            () if (rows < SMALL_STEP || is_behind) && !self.costly => Priority::Urgent,
            () => Priority::Normal,
        }
    }

    fn pace(&self, node: &Node) -> (Pace, impl Send + use<>) {
        Pace::new(self.share.cuts.len(), (!self.options.background).then(|| node.rows_scanned.clone()))
    }

    /// Like [`Portion::with_columns`], for the rows that [`Portion::derive`] finds. The effort counts them.
    async fn with_derived<T: Send + 'static>(
        &self,
        node: &Node,
        local: Local,
        columns: Vec<ColumnId>,
        wanted: &'static [Reach],
        work: impl FnOnce(&Source, Rows) -> Result<T, Failure> + Send + 'static,
    ) -> Result<Done<T>, Failure> {
        let (portion, table, (pace, _waiting)) = (self.clone(), local.table.clone(), self.pace(node));
        let (held, witnesses) = (local.slice(self.slice, &columns), [local.slot].into_iter().collect());
        let source = held.map(|data| Source { table: table.clone(), columns: columns.clone(), data, pace });
        let begin = move || {
            let rows = Arc::new(portion.derive(&local, wanted)?);
            let found = count(&rows);
            // A holder goes straight on with a small step, which takes less time than changing threads twice.
            Ok::<_, Failure>(match source.filter(|_| portion.priority(found, false) == Priority::Urgent) {
                Some(source) => (found, ControlFlow::Break(work(&source, rows)?)),
                None => (found, ControlFlow::Continue((rows, work))),
            })
        };
        let (found, next) = node.host.compute(Priority::Urgent, begin).await?;
        let mut done = match next {
            ControlFlow::Break(value) => Done { value, effort: Effort::default() },
            ControlFlow::Continue((rows, work)) => {
                self.with_columns(node, table, columns, rows, work).await?
            }
        };
        done.effort = Effort { rows: found as u64, witnesses, ..done.effort };
        Ok(done)
    }

    /// Gets `columns` of `rows` within this peer's reach, and does `work` on them on the compute pool.
    pub async fn with_columns<T: Send + 'static>(
        &self,
        node: &Node,
        table: Arc<Table>,
        columns: Vec<ColumnId>,
        rows: Rows,
        work: impl FnOnce(&Source, Rows) -> Result<T, Failure> + Send + 'static,
    ) -> Result<Done<T>, Failure> {
        let meter = Meter::default();
        let avoid = self.avoid_for(&table, self.needs(&table).families_of(columns.iter().copied()));
        let data = node.reader.slice(&self.share.scan, self.slice, &columns, &rows, avoid, &meter).await;
        let data = data.map_err(|error| self.failure(node, error))?;
        let effort = Effort { network_bytes: meter.total(), rebuilt: data.rebuilt(), ..Effort::default() };
        let is_behind = effort.rebuilt && effort.network_bytes > count(&rows) as u64;
        let (priority, (pace, _waiting)) = (self.priority(count(&rows), is_behind), self.pace(node));
        let source = Source { table, columns, data, pace };
        let value = node.host.compute(priority, move || work(&source, rows)).await?;
        Ok(Done { value, effort })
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
            let Some((portion, local)) = whole else { return Ok((rejected, 0)) };
            let mut left = portion.derive(&local, LEFT)?;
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
        if self.test.families.len() != 1 || self.test.families.iter().all(|family| Some(holder(family)) == me)
        {
            return self.apply(node, asker).await;
        }
        let Filter { portion, mut rows, test } = self;
        let mut effort = Effort::default();
        for test in test.conjuncts() {
            let done = Filter { portion: portion.clone(), rows, test }.apply(node, asker).await?;
            effort.add(done.effort);
            rows = Some(Arc::new(done.value));
        }
        Ok(Done { value: Arc::unwrap_or_clone(rows.ok_or(Failure::Unable)?), effort })
    }

    async fn apply(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Filter { portion, rows, test } = self;
        if test.ranges.is_empty() && test.filters.is_empty() && rows.is_none() {
            let local = node.reader.local(&portion.share.scan, asker).await?;
            let witnesses = [local.slot].into_iter().collect();
            let value = node.host.compute(Priority::Urgent, move || portion.derive(&local, LEFT)).await?;
            return Ok(Done {
                effort: Effort { rows: count(&value) as u64, witnesses, ..Effort::default() },
                value,
            });
        }
        let table = node.table(&portion.share.scan, asker).await?;
        let mut columns = portion.needs(&table).columns(&test.filters);
        columns.extend(test.ranges.iter().map(|range| range.column));
        columns.sort_unstable();
        columns.dedup();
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

impl Prepare {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Prepare { portion, rows, measures } = self;
        let table = node.table(&portion.share.scan, asker).await?;
        portion.check(&table, arguments(&measures), &[])?;
        let columns = portion.needs(&table).columns(arguments(&measures));
        portion.with_columns(node, table, columns, rows, |_, _| Ok(())).await
    }
}

impl Fold {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Fold { portion, rows, numbers, groups, measures } = self;
        // States are sized by this number before they are weighed.
        let memory = node.host.memory().clone();
        room::to_grow(&memory, groups.saturating_mul(size_of::<u64>()), rows.len())?;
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
            let (wanted, mut wide, mut narrow) = (read_by(arguments(&measures)), Vec::new(), Vec::new());
            for (stripe, lines) in rows.iter().enumerate().filter(|(_, lines)| !lines.is_empty()) {
                let mut done = 0;
                source.batches(stripe, lines, &wanted, |batch| {
                    if let Some(numbers) = &numbers {
                        wide.clear();
                        numbers[stripe].decode(done..done + batch.rows, &mut wide);
                        if wide.iter().fold(0, |most, &number| (number as u64).max(most)) >= groups as u64 {
                            return Err(unable("a fold numbers more groups than it has"));
                        }
                        narrow.clear();
                        narrow.extend(wide.iter().map(|&number| number as u32));
                        done += batch.rows;
                    }
                    for accumulator in &mut accumulators {
                        accumulator.update(batch, numbers.is_some().then_some(&narrow), groups)?;
                    }
                    Ok(())
                })?;
                room::to_grow(&memory, accumulators.iter().map(Accumulator::bytes).sum(), stripe + 1)?;
            }
            Ok(accumulators.into_iter().map(|accumulator| accumulator.finish(groups)).collect())
        };
        portion.with_columns(node, table, columns, rows, fold).await
    }
}

pub(crate) fn arguments(measures: &[Measure]) -> impl Iterator<Item = &Expr> {
    measures.iter().filter_map(|measure| measure.argument.as_ref())
}

pub(crate) fn accumulators(measures: &[Measure], table: &Arc<Table>) -> Result<Vec<Accumulator>, Failure> {
    Ok(measures.iter().map(|measure| Accumulator::new(measure, table)).collect::<Result<_, _>>()?)
}
