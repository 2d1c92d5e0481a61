//! The steps of a top-k that bounds first, so that few rows' group numbers travel: see [`aggregate::Screening`].
//!
//! Grades may go to any member, as bitmaps do. Their unit goes only to the lead, and so do the hashes of keys, which
//! leave with a numbering and under its check.

use std::sync::Arc;

use aggregate::{Ask, Depth, Grader, Grades, Kind, Pools, Screening, Unread};
use expr::Expr;
use layout::FamilySet;
use net::{PeerId, Request};
use pack::Selection;
use serde::{Deserialize, Serialize};

use super::lead::Lead;
use super::source::{Source, read_by};
use super::steps::count;
use crate::Node;
use crate::error::{Failure, unable};
use crate::plan::Steps;
use crate::protocol::{Done, Number, Numbered, Portion, Rows};

/// Fewer rows are numbered in less time than another step takes.
const FEWEST_ROWS: usize = 1 << 15;
/// A unit is chosen from about so many rows, which are read in runs of so many words of a bitmap.
const SAMPLE: usize = 8192;
const SAMPLED_WORDS: usize = 16;

/// Bounds the values that `rows` add to a sum.
#[derive(Serialize, Deserialize)]
pub(crate) struct Grade {
    portion: Portion,
    rows: Rows,
    argument: Expr,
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
    /// How to screen `rows`, if at all, and what a unit of weight will be worth.
    pub(super) async fn screening(
        &self,
        steps: &Steps,
        ask: &Ask,
        rows: &Rows,
    ) -> Result<Option<(Aim, f64)>, Failure> {
        let is_far =
            steps.keys.len() > 1 || steps.tallies.iter().any(|it| !steps.keys.contains_all(it.families));
        let pays = is_far && !steps.keys.is_empty() && count(rows) >= FEWEST_ROWS;
        if !self.task.portion.origin.options.screen.unwrap_or(pays)
            || count(rows) > aggregate::Screen::MOST_ROWS
        {
            return Ok(None);
        }
        let (place, nulls_first, depth) = match ask.screening() {
            None => return Ok(None),
            Some(Screening::Only(pools)) => return Ok(Some((Aim::Only(pools), 0.0))),
            Some(Screening::Bounding { measure, nulls_first, depth }) => (measure, nulls_first, depth),
        };
        // Another part of the job may have that measure.
        let Some(tally) = steps.tallies.iter().find(|tally| tally.places.contains(&place)) else {
            return Ok(None);
        };
        let measure = &self.job.measures[place];
        let Some(argument) = measure.argument.as_ref().filter(|_| measure.kind != Kind::Count) else {
            return Ok(Some((Aim::Bounding(None, depth), 1.0)));
        };
        let request =
            |portion| Grade { portion, rows: rows.clone(), argument: argument.clone(), nulls_first };
        let graded = self.call(tally.families, request).await?;
        Ok(graded.map(|(grades, unit)| (Aim::Bounding(Some(grades), depth), unit)))
    }

    pub(super) async fn screen(
        &self,
        here: bool,
        keys: FamilySet,
        request: impl Fn(Portion) -> Screen,
    ) -> Result<Screened, Failure> {
        if !here {
            return self.call(keys, request).await;
        }
        let done = request(self.task.portion.clone()).run(self.node, self.node.net.me()).await?;
        self.effort.lock().add(done.effort);
        Ok(done.value)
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
        let Screen { number, aim } = self;
        let (keys, insist) = (number.keys.clone(), number.portion.origin.options.screen == Some(true));
        let narrow = move |source: &Source, rows: Rows| {
            let (table, all, wanted) = (&source.table, count(&rows), read_by(&keys));
            let mut screen = match aim {
                Aim::Bounding(grades, depth) => {
                    aggregate::Screen::bounding(&keys, table, all, grades.as_ref(), depth)?
                }
                Aim::Only(pools) => aggregate::Screen::only(&keys, table, all, pools)?,
            };
            for (stripe, lines) in selected(&rows) {
                source.batches(stripe, lines, &wanted, keys.len(), |batch| Ok(screen.add(batch)?))?;
            }
            let Some((mut passes, unread)) = screen.finish(insist) else {
                return Ok((rows.clone(), (rows, None)));
            };
            let mut read = Arc::unwrap_or_clone(rows);
            for lines in &mut read {
                lines.narrow(&passes.next(lines.count())?);
                lines.shed();
            }
            let read = Arc::new(read);
            Ok((read.clone(), (read, Some(unread))))
        };
        let Done { value: (numbered, (rows, unread)), effort } = number.after(node, asker, narrow).await?;
        Ok(Done { value: Screened { rows, numbered, unread }, effort })
    }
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
        Selection::from_words(words, lines.len())
    };
    rows.iter().map(thin).collect()
}
