//! The steps of a top-k that reads its keys once, and bounds all but the heavy ones: see [`aggregate::Screening`].
//!
//! Grades may go to any member, as bitmaps do. Their unit goes only to the lead, and so do keys and their hashes, under
//! the same check as a numbering's. Each step stands by itself, so any of them can be asked again elsewhere.

use std::sync::Arc;

use aggregate::{
    Bounds, Depth, Grader, Grades, Keys, Kind, MOST_SCREENED_ROWS, Measure, Partial, Pooled, Screen, Skimmed,
    Skimmer, States,
};
use expr::Expr;
use futures::future::try_join_all;
use layout::Digest;
use net::{PeerId, Request};
use pack::Packed;
use serde::{Deserialize, Serialize};

use super::lead::Lead;
use super::lines::Lines;
use super::screen::{BYTES_FOR_A_ROW, Peek, are_dear, sample, selected};
use super::source::{Source, read_by};
use super::steps::{accumulators, arguments, bytes_of, count, update};
use crate::error::{Failure, unable};
use crate::memory::Growth;
use crate::plan::Steps;
use crate::protocol::{Done, Portion, Rows};
use crate::{Node, memory};

/// Grades the values that `lines` add to a sum.
#[derive(Serialize, Deserialize)]
pub(crate) struct Weigh {
    pub portion: Portion,
    lines: Lines,
    pub argument: Expr,
    nulls_first: bool,
}

impl Request for Weigh {
    /// With their unit, unless all rows must be read.
    type Reply = Result<Done<Option<(Grades, f64)>>, Failure>;
    const NAME: &'static str = "query.weigh";
}

/// Bounds every key by its rows' grades, and numbers the rows that are to be measured.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bound {
    /// See [`Portion::name`].
    task: Digest,
    pub portion: Portion,
    lines: Lines,
    pub keys: Vec<Expr>,
    /// A count needs none.
    grades: Option<Grades>,
    depth: Depth,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Bounded {
    rows: Rows,
    numbers: Arc<Vec<Packed>>,
    keys: Keys,
    bounds: Bounds,
}

impl Request for Bound {
    /// `None` if all rows are to be read.
    type Reply = Result<Done<Option<Bounded>>, Failure>;
    const NAME: &'static str = "query.bound";
}

/// Takes the measures of the heavy keys, and bounds the others.
#[derive(Serialize, Deserialize)]
pub(crate) struct Skim {
    /// See [`Portion::name`].
    task: Digest,
    pub portion: Portion,
    rows: Rows,
    pub keys: Vec<Expr>,
    pub measures: Vec<Measure>,
    /// The place among those of the one that ranks.
    ranked: usize,
    nulls_first: bool,
    depth: Depth,
}

/// The bounds on the unread rows, if there are any, and what a unit of their weight is worth.
type Unread = Option<(Bounds, f64)>;

impl Request for Skim {
    /// `None` if all rows are to be read.
    type Reply = Result<Done<Option<(Keys, Vec<States>, Unread)>>, Failure>;
    const NAME: &'static str = "query.skim";
}

/// What a lead is to bound, and where.
#[derive(Clone, Copy)]
pub(super) struct Top {
    /// Its place in the job.
    pub measure: usize,
    pub nulls_first: bool,
    pub depth: Depth,
    pub numbers_here: bool,
    /// Whoever reads the keys is the best place for every measure too.
    pub is_beside: bool,
}

/// What a row adds to the measure's score. `None` if that is at most 1.
fn addend(measure: &Measure) -> Option<&Expr> {
    measure.argument.as_ref().filter(|_| measure.kind != Kind::Count)
}

impl Lead<'_> {
    /// The groups of the rows that were read. `None` if that does not pay, and all are to be.
    pub(super) async fn bound(
        &self,
        top: Top,
        steps: &Steps,
        rows: &Rows,
    ) -> Result<Option<(Partial, Unread)>, Failure> {
        let places = Vec::from_iter(steps.tallies.iter().flat_map(|tally| tally.places.clone()));
        // Another part of the job may have that measure.
        let Some(ranked) = places.iter().position(|&place| place == top.measure) else { return Ok(None) };
        let found = match top.is_beside {
            true => {
                let request = |portion| Skim {
                    task: self.task.portion.name(self.job),
                    portion,
                    rows: rows.clone(),
                    keys: self.job.keys.clone(),
                    measures: steps.tallies.iter().flat_map(|tally| tally.measures.clone()).collect(),
                    ranked,
                    nulls_first: top.nulls_first,
                    depth: top.depth,
                };
                self.at_keys(top.numbers_here, steps.keys, request, Skim::run).await?
            }
            false => self.bound_apart(top, steps, rows).await?,
        };
        let Some((keys, states, unread)) = found else { return Ok(None) };
        if keys.is_empty() {
            return Ok(Some((Partial::default(), unread)));
        } else if states.len() != places.len() {
            return Err(unable("a step returned other measures"));
        }
        let mut by_place = Vec::from_iter(self.job.measures.iter().map(|_| None));
        places.into_iter().zip(states).for_each(|(place, states)| by_place[place] = Some(states));
        Ok(Some((Partial::of_some(keys, by_place), unread)))
    }

    async fn bound_apart(
        &self,
        Top { measure, nulls_first, depth, numbers_here, .. }: Top,
        steps: &Steps,
        rows: &Rows,
    ) -> Result<Option<(Keys, Vec<States>, Unread)>, Failure> {
        let keys = &self.job.keys;
        if self.task.portion.origin.options.screen.is_none() {
            let rows: Rows = Arc::new(sample(rows));
            let request = |portion| Peek { portion, rows: rows.clone(), keys: keys.clone(), depth };
            if !self.at_keys(numbers_here, steps.keys, request, Peek::run).await? {
                return Ok(None);
            }
        }
        let (mut grades, mut unit) = (None, 1.0);
        if let Some(argument) = addend(&self.job.measures[measure]) {
            let families = self.task.portion.needs(&self.table).families([argument]);
            let lines = self.lines(steps, rows, families).await;
            let request =
                |portion| Weigh { portion, lines: lines(), argument: argument.clone(), nulls_first };
            let Some(graded) = self.call(families, request).await? else { return Ok(None) };
            (grades, unit) = (Some(graded.0), graded.1);
        }
        let (task, lines) = (self.task.portion.name(self.job), self.lines(steps, rows, steps.keys).await);
        let request = |portion| Bound {
            task,
            portion,
            lines: lines(),
            keys: keys.clone(),
            grades: grades.clone(),
            depth,
        };
        let Some(Bounded { rows, numbers, keys, bounds }) =
            self.at_keys(numbers_here, steps.keys, request, Bound::run).await?
        else {
            return Ok(None);
        };
        let tallies = steps.tallies.iter().filter(|_| !keys.is_empty());
        let folded =
            try_join_all(tallies.map(|tally| self.fold(tally, &rows, Some(numbers.clone()), keys.len())))
                .await?;
        Ok(Some((keys, folded.into_iter().flatten().collect(), Some((bounds, unit)))))
    }
}

/// Refuses to screen more rows than there is room for.
fn make_room(node: &Node, rows: &Rows) -> Result<(), Failure> {
    if count(rows) > MOST_SCREENED_ROWS {
        return Err(unable("there are too many rows to screen"));
    }
    memory::to_grow(node.host.memory(), count(rows) * BYTES_FOR_A_ROW, rows.len())
}

/// A later round may ask for groups that are not complete.
fn keep_pools<T>(node: &Node, task: Digest, done: Done<Option<(T, Option<Pooled>)>>) -> Done<Option<T>> {
    let (value, pooled) = done.value.unzip();
    pooled.flatten().into_iter().for_each(|pooled| node.partials.keep_pools(task, pooled));
    Done { value, effort: done.effort }
}

impl Weigh {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Weigh { portion, lines, argument, nulls_first } = self;
        let table = node.table(&portion.share.scan, asker).await?;
        portion.check(&table, [&argument], &[])?;
        let rows = lines.rows(node, asker, &portion).await?;
        if count(&rows) > MOST_SCREENED_ROWS {
            return Err(unable("there are too many rows to grade"));
        }
        let columns = portion.needs(&table).columns([&argument]);
        let grade = move |source: &Source, rows: Rows| {
            let (mut grader, wanted) =
                (Grader::new(&argument, nulls_first, &source.table)?, read_by([&argument]));
            for (stripe, lines) in selected(&sample(&rows)) {
                source.batches(stripe, lines, &wanted, 0, |batch| Ok(grader.sample(batch)?))?;
            }
            if !grader.choose_unit() {
                return Ok(None);
            }
            for (stripe, lines) in selected(&rows) {
                source.batches(stripe, lines, &wanted, 0, |batch| Ok(grader.grade(batch)?))?;
            }
            Ok(grader.finish())
        };
        portion.with_columns(node, table, columns, rows, grade).await
    }
}

impl Bound {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Bound { task, portion, lines, keys, grades, depth } = self;
        let (table, columns) = portion.to_show(node, asker, &keys, &[]).await?;
        let rows = lines.rows(node, asker, &portion).await?;
        make_room(node, &rows)?;
        let (memory, insists) = (node.host.memory().clone(), portion.origin.options.screen == Some(true));
        let bound = move |source: &Source, rows: Rows| {
            let mut screen =
                Screen::new(&keys, &source.table, count(&rows), grades.as_ref(), depth, insists)?;
            let wanted = read_by(&keys);
            for (stripe, lines) in selected(&rows) {
                if screen.is_spoilt() {
                    return Ok(None);
                }
                let mut growth = Growth::of_stripe(stripe, &memory);
                source.batches(stripe, lines, &wanted, keys.len(), |batch| {
                    let before = screen.text_bytes();
                    screen.add(batch)?;
                    growth.add_text(before, screen.text_bytes())?;
                    growth.add_values(batch.rows * keys.len(), || screen.bytes())
                })?;
                growth.weigh(screen.bytes())?;
            }
            let Some((mut chosen, of_groups, bounds)) = screen.finish()? else { return Ok(None) };
            let (mut read, mut numbers) = (Arc::unwrap_or_clone(rows), Vec::new());
            for lines in &mut read {
                let (bits, packed) = chosen.next(lines.count())?;
                lines.narrow(&bits);
                lines.shed();
                numbers.push(packed);
            }
            let bounded =
                Bounded { rows: Arc::new(read), numbers: Arc::new(numbers), keys: of_groups, bounds };
            Ok(Some((bounded, are_dear(&keys).then(|| chosen.into_pooled()))))
        };
        Ok(keep_pools(node, task, portion.with_columns(node, table, columns, rows, bound).await?))
    }
}

impl Skim {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Skim { task, portion, rows, keys, measures, ranked, nulls_first, depth } = self;
        let (table, columns) = portion.to_show(node, asker, &keys, &measures).await?;
        if ranked >= measures.len() {
            return Err(unable("a step ranks by a measure that it lacks"));
        }
        make_room(node, &rows)?;
        let (memory, insists) = (node.host.memory().clone(), portion.origin.options.screen == Some(true));
        let skim = move |source: &Source, rows: Rows| {
            let ranking = (addend(&measures[ranked]), nulls_first);
            let mut skimmer = Skimmer::new(&keys, ranking, &source.table, count(&rows), depth, insists)?;
            let mut accumulators = accumulators(&measures, &source.table)?;
            let (wanted, mut numbers) = (read_by(keys.iter().chain(arguments(&measures))), Vec::new());
            for (stripe, lines) in selected(&rows) {
                if skimmer.is_spoilt() {
                    return Ok(None);
                }
                let mut growth = Growth::of_stripe(stripe, &memory);
                source.batches(stripe, lines, &wanted, keys.len(), |batch| {
                    if skimmer.is_spoilt() {
                        return Ok(());
                    }
                    let before = skimmer.text_bytes();
                    numbers.clear();
                    skimmer.number(batch, &mut numbers)?;
                    growth.add_text(before, skimmer.text_bytes())?;
                    update(
                        &mut accumulators,
                        batch,
                        Some(&numbers),
                        skimmer.groups(),
                        &mut growth,
                        skimmer.bytes(),
                    )
                })?;
                growth.weigh(skimmer.bytes() + bytes_of(&accumulators))?;
            }
            let states = accumulators.into_iter().map(|it| it.finish(skimmer.groups())).collect();
            Ok(skimmer.finish(states)?.map(|Skimmed { keys: of_groups, states, unread, pooled }| {
                let pooled = (unread.is_some() && are_dear(&keys)).then_some(pooled);
                ((of_groups, states, unread), pooled)
            }))
        };
        Ok(keep_pools(node, task, portion.with_columns(node, table, columns, rows, skim).await?))
    }
}
