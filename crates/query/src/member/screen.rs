//! The steps of a top-k that bounds first, so that few rows' group numbers travel: see [`aggregate::Screening`].
//!
//! Grades may go to any member, as bitmaps do. Their unit goes only to the lead, and so do the hashes of keys, which
//! leave with a numbering and under its check.

use std::sync::Arc;

use aggregate::{Ask, Depth, Grader, Grades, Kind, Passes, Pools, Screening, Unread};
use expr::Expr;
use host::Priority;
use layout::Digest;
use net::{PeerId, Request};
use pack::Selection;
use serde::{Deserialize, Serialize};

use super::lead::Lead;
use super::source::{Source, read_by};
use super::steps::count;
use crate::error::{Failure, unable};
use crate::plan::Steps;
use crate::protocol::{Done, Number, Numbered, Portion, Rows};
use crate::{Node, memory};

/// Fewer rows are numbered in less time than another step takes.
const FEWEST_ROWS: usize = 1 << 15;
/// Its weight and its pool, and its grade while that is unpacked.
const BYTES_FOR_A_ROW: usize = 5;
/// Samples are of about so many rows, which are read in runs of so many words of a bitmap.
const SAMPLE: usize = 8192;
const SAMPLED_WORDS: usize = 16;

/// Asks whether a screen would leave many rows unread, judging by these.
#[derive(Serialize, Deserialize)]
pub(crate) struct Peek {
    pub portion: Portion,
    rows: Rows,
    pub keys: Vec<Expr>,
    depth: Depth,
}

impl Request for Peek {
    type Reply = Result<Done<bool>, Failure>;
    const NAME: &'static str = "query.peek";
}

/// Bounds the values that `rows` add to a sum.
#[derive(Serialize, Deserialize)]
pub(crate) struct Grade {
    pub portion: Portion,
    rows: Rows,
    pub argument: Expr,
    nulls_first: bool,
}

impl Request for Grade {
    /// With their unit, unless all rows must be read.
    type Reply = Result<Done<Option<(Grades, f64)>>, Failure>;
    const NAME: &'static str = "query.grade";
}

/// Does a numbering for only some of its rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Screen {
    /// See [`Portion::name`].
    pub task: Digest,
    pub number: Number,
    pub aim: Aim,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Aim {
    /// A count needs no grades.
    Bounding(Option<Grades>, Depth),
    Only(Pools),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Screened {
    /// Those that were numbered.
    pub rows: Rows,
    pub numbered: Numbered,
    /// `None` if all were.
    pub unread: Option<Unread>,
}

impl Request for Screen {
    type Reply = Result<Done<Screened>, Failure>;
    const NAME: &'static str = "query.screen";
}

impl Lead<'_> {
    pub(super) fn may_screen(&self, steps: &Steps, ask: &Ask, rows: &Rows) -> Option<Screening> {
        let (screening, rows) = (ask.screening()?, count(rows));
        let is_far =
            steps.keys.len() > 1 || steps.tallies.iter().any(|it| !steps.keys.contains_all(it.families));
        let pays = is_far && !steps.keys.is_empty() && rows >= FEWEST_ROWS;
        let is_wanted = self.task.portion.origin.options.screen.unwrap_or(pays);
        (is_wanted && rows <= aggregate::Screen::MOST_ROWS).then_some(screening)
    }

    /// How to screen `rows`, if their values let it pay, and what a unit of weight will be worth.
    pub(super) async fn aim(
        &self,
        screening: Screening,
        steps: &Steps,
        rows: &Rows,
        numbers_here: bool,
    ) -> Result<Option<(Aim, f64)>, Failure> {
        let (place, nulls_first, depth) = match screening {
            Screening::Only(pools) => return Ok(Some((Aim::Only(pools), 0.0))),
            Screening::Bounding { measure, nulls_first, depth } => (measure, nulls_first, depth),
        };
        // Another part of the job may have that measure.
        let Some(tally) = steps.tallies.iter().find(|tally| tally.places.contains(&place)) else {
            return Ok(None);
        };
        if self.task.portion.origin.options.screen.is_none() {
            let (rows, keys): (Rows, _) = (Arc::new(sample(rows)), &self.job.keys);
            let request = |portion| Peek { portion, rows: rows.clone(), keys: keys.clone(), depth };
            if !self.at_keys(numbers_here, steps.keys, request, Peek::run).await? {
                return Ok(None);
            }
        }
        let measure = &self.job.measures[place];
        let Some(argument) = measure.argument.as_ref().filter(|_| measure.kind != Kind::Count) else {
            return Ok(Some((Aim::Bounding(None, depth), 1.0)));
        };
        let request =
            |portion| Grade { portion, rows: rows.clone(), argument: argument.clone(), nulls_first };
        let graded = self.call(tally.families, request).await?;
        Ok(graded.map(|(grades, unit)| (Aim::Bounding(Some(grades), depth), unit)))
    }
}

impl Peek {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Peek { portion, rows, keys, depth } = self;
        let table = node.table(&portion.share.scan, asker).await?;
        portion.check(&table, &keys, &[])?;
        let columns = portion.needs(&table).columns(&keys);
        let peek = move |source: &Source, rows: Rows| {
            let (mut peek, wanted) = (aggregate::Peek::new(&keys, &source.table)?, read_by(&keys));
            for (stripe, lines) in selected(&rows) {
                source.batches(stripe, lines, &wanted, keys.len(), |batch| Ok(peek.add(batch)?))?;
            }
            Ok(peek.is_promising(depth))
        };
        portion.with_columns(node, table, columns, rows, peek).await
    }
}

impl Grade {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Grade { portion, rows, argument, nulls_first } = self;
        let table = node.table(&portion.share.scan, asker).await?;
        portion.check(&table, [&argument], &[])?;
        if count(&rows) > aggregate::Screen::MOST_ROWS {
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

impl Screen {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Screen { task, number, aim } = self;
        if let (Aim::Only(pools), Some(pooled)) = (&aim, node.partials.pools(task)) {
            let ((mut passes, unread), rows) = (pooled.only(pools.clone()), number.rows.clone());
            let priority = Priority::Scan(number.portion.origin.claim);
            let rows = node.host.compute(priority, move || let_through(rows, &mut passes)).await?;
            let Done { value: numbered, effort } =
                Number { rows: rows.clone(), ..number }.run(node, asker).await?;
            return Ok(Done { value: Screened { rows, numbered, unread: Some(unread) }, effort });
        }
        memory::to_grow(node.host.memory(), count(&number.rows) * BYTES_FOR_A_ROW, number.rows.len())?;
        let (keys, options) = (number.keys.clone(), number.portion.origin.options);
        // A lone column of integers is read again about as quickly.
        let are_dear = !matches!(&keys[..], [key] if key.as_column().is_some() && key.ty.fits_word());
        let narrow = move |source: &Source, rows: Rows| {
            let (table, all, wanted) = (&source.table, count(&rows), read_by(&keys));
            let mut screen = match &aim {
                Aim::Bounding(grades, depth) => {
                    aggregate::Screen::bounding(&keys, table, all, grades.as_ref(), *depth)?
                }
                Aim::Only(pools) => aggregate::Screen::only(&keys, table, all, pools.clone())?,
            };
            for (stripe, lines) in selected(&rows) {
                source.batches(stripe, lines, &wanted, keys.len(), |batch| Ok(screen.add(batch)?))?;
            }
            let Some((mut passes, unread)) = screen.finish(options.screen == Some(true)) else {
                return Ok((rows.clone(), (rows, None, None)));
            };
            let read = let_through(rows, &mut passes)?;
            Ok((read.clone(), (read, Some(unread), are_dear.then_some(passes.pooled))))
        };
        let Done { value: (numbered, (rows, unread, pooled)), effort } =
            number.after(node, asker, narrow).await?;
        pooled.into_iter().for_each(|pooled| node.partials.keep_pools(task, pooled));
        Ok(Done { value: Screened { rows, numbered, unread }, effort })
    }
}

fn let_through(rows: Rows, passes: &mut Passes) -> Result<Rows, Failure> {
    let mut read = Arc::unwrap_or_clone(rows);
    for lines in &mut read {
        lines.narrow(&passes.next(lines.count())?);
        lines.shed();
    }
    Ok(Arc::new(read))
}

fn selected(rows: &[Selection]) -> impl Iterator<Item = (usize, &Selection)> {
    rows.iter().enumerate().filter(|(_, lines)| !lines.is_empty())
}

/// About [`SAMPLE`] of `rows`, from all over them.
fn sample(rows: &[Selection]) -> Vec<Selection> {
    let (stride, mut runs) = ((count(rows) / SAMPLE).max(1), 0);
    let thin = |lines: &Selection| {
        let mut words = lines.words().to_vec();
        for run in words.chunks_mut(SAMPLED_WORDS).filter(|run| run.iter().any(|&word| word != 0)) {
            if runs % stride != 0 {
                run.fill(0);
            }
            runs += 1;
        }
        let mut thinned = Selection::from_words(words, lines.len());
        thinned.shed();
        thinned
    };
    rows.iter().map(thin).collect()
}
