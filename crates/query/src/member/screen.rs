//! Whether a top-k's task screens its rows, and the pass that reads only some groups' rows: see [`aggregate::Screening`].
//!
//! The pass that bounds them all is in [`super::bound`]. Versions 3 and 4 did that by other messages. They are still answered, in
//! the way that has always meant that all rows are to be read.

use std::sync::Arc;

use aggregate::{Ask, Depth, Grades, MOST_SCREENED_ROWS, Passes, Pooler, Pools, Screening, Unread};
use expr::{Expr, ValueType};
use format::V5;
use host::Priority;
use layout::Digest;
use net::{PeerId, Request};
use pack::Selection;
use serde::{Deserialize, Serialize};

use super::lead::Lead;
use super::source::{Source, read_by};
use super::steps::count;
use crate::error::Failure;
use crate::plan::Steps;
use crate::protocol::{Done, Effort, Number, Numbered, Portion, Rows};
use crate::{Node, memory};

/// Fewer rows are numbered in less time than another step takes.
const FEWEST_ROWS: usize = 1 << 15;
/// Its pool, and its share of the strays.
pub(super) const BYTES_FOR_A_ROW: usize = 5;
/// Samples are of about so many rows, which are read in runs of so many words of a bitmap.
const SAMPLE: usize = 8192;
const SAMPLED_WORDS: usize = 16;

/// Asks whether a screen would leave many rows unread, judging by these.
#[derive(Serialize, Deserialize)]
pub(crate) struct Peek {
    pub portion: Portion,
    pub rows: Rows,
    pub keys: Vec<Expr>,
    pub depth: Depth,
}

impl Request for Peek {
    type Reply = Result<Done<bool>, Failure>;
    const NAME: &'static str = "query.peek";
}

/// What a lead before version 5 sends in place of [`Weigh`](super::Weigh).
#[derive(Serialize, Deserialize)]
pub(crate) struct Grade {
    pub portion: Portion,
    rows: Rows,
    pub argument: Expr,
    nulls_first: bool,
}

impl Request for Grade {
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
    /// Only a lead before version 5 asks for this.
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
        let is_label = |id| !self.table.labels.of(id).is_empty();
        // Other keys are numbered by an array, which is as quick as a pool.
        let is_wide = |key: &Expr| match key.ty {
            ValueType::Varchar => !key.columns().into_iter().all(is_label),
            ty => ty == ValueType::BigInt || ty == ValueType::Double,
        };
        let pays =
            (is_far || self.job.keys.iter().any(is_wide)) && !steps.keys.is_empty() && rows >= FEWEST_ROWS;
        let is_wanted = self.task.portion.origin.options.screen.unwrap_or(pays);
        let is_known = matches!(screening, Screening::Only(_)) || self.node.net.gate().active >= V5;
        (is_wanted && is_known && rows <= MOST_SCREENED_ROWS).then_some(screening)
    }
}

impl Peek {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Peek { portion, rows, keys, depth } = self;
        if node.net.gate().active < V5 {
            return Ok(Done { value: false, effort: Effort::default() });
        }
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
    pub async fn run(self, _: &Node, _: PeerId) -> <Self as Request>::Reply {
        Ok(Done { value: None, effort: Effort::default() })
    }
}

impl Screen {
    pub async fn run(self, node: &Node, asker: PeerId) -> <Self as Request>::Reply {
        let Screen { task, number, aim } = self;
        let Aim::Only(pools) = aim else {
            let (rows, Done { value: numbered, effort }) =
                (number.rows.clone(), number.run(node, asker).await?);
            return Ok(Done { value: Screened { rows, numbered, unread: None }, effort });
        };
        let unread = Some(Unread::all_but(pools.clone()));
        if let Some(pooled) = node.partials.pools(task) {
            let (rows, priority) = (number.rows.clone(), Priority::Scan(number.portion.origin.claim));
            let rows = node.host.compute(priority, move || let_through(rows, pooled.only(&pools))).await?;
            let Done { value: numbered, effort } =
                Number { rows: rows.clone(), ..number }.run(node, asker).await?;
            return Ok(Done { value: Screened { rows, numbered, unread }, effort });
        }
        memory::to_grow(node.host.memory(), count(&number.rows) * BYTES_FOR_A_ROW, number.rows.len())?;
        let keys = number.keys.clone();
        let narrow = move |source: &Source, rows: Rows| {
            let (mut pooler, wanted) = (Pooler::new(&keys, &source.table, count(&rows))?, read_by(&keys));
            for (stripe, lines) in selected(&rows) {
                source.batches(stripe, lines, &wanted, keys.len(), |batch| Ok(pooler.add(batch)?))?;
            }
            let pooled = pooler.finish();
            let read = let_through(rows, pooled.clone().only(&pools))?;
            Ok((read.clone(), (read, are_dear(&keys).then_some(pooled))))
        };
        let Done { value: (numbered, (rows, pooled)), effort } = number.after(node, asker, narrow).await?;
        pooled.into_iter().for_each(|pooled| node.partials.keep_pools(task, pooled));
        Ok(Done { value: Screened { rows, numbered, unread }, effort })
    }
}

/// Whether the rows' pools are worth keeping. A lone column of integers is read again about as quickly.
pub(super) fn are_dear(keys: &[Expr]) -> bool {
    !matches!(keys, [key] if key.as_column().is_some() && key.ty.fits_word())
}

fn let_through(rows: Rows, mut passes: Passes) -> Result<Rows, Failure> {
    let mut read = Arc::unwrap_or_clone(rows);
    for lines in &mut read {
        lines.narrow(&passes.next(lines.count())?);
        lines.shed();
    }
    Ok(Arc::new(read))
}

pub(super) fn selected(rows: &[Selection]) -> impl Iterator<Item = (usize, &Selection)> {
    rows.iter().enumerate().filter(|(_, lines)| !lines.is_empty())
}

/// About [`SAMPLE`] of `rows`, from all over them.
pub(super) fn sample(rows: &[Selection]) -> Vec<Selection> {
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
