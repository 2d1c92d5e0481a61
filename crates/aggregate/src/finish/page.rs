//! Makes the columns of a page of groups. No recipe is finished anywhere else.
//!
//! A page's states are bounded, but a client chooses how many columns are made of them. So each column asks for its room,
//! and is a point at which the work can be stopped.

use std::sync::Arc;

use arrow::array::ArrayRef;
use expr::checkpoint;
use futures::FutureExt;
use futures::future::try_join_all;
use host::Priority;

use super::Recipe;
use crate::rounds::Groups;
use crate::run::compute;
use crate::{Error, Job, Partial, Result, Scatter};

/// Passing over so many bytes of states takes about as long as handing them to another thread.
const INLINE_BYTES: usize = 128 << 10;
/// Work on fewer waits for no scan.
const URGENT_BYTES: usize = 8 << 20;
/// The most that the strings of a piece's keys take, once each group has its own.
const PIECE_BYTES: usize = 12 << 20;

/// `None` for work that is done where it is.
fn priority_of(bytes: usize) -> Option<Priority> {
    match bytes {
        ..INLINE_BYTES => None,
        INLINE_BYTES..URGENT_BYTES => Some(Priority::Urgent),
        _ => Some(Priority::Normal),
    }
}

/// Some complete groups, and the means to ask more about them.
#[derive(Clone, Copy)]
pub(crate) struct Page<'a> {
    /// `None` if `partial` has all the states that are needed, also those that are not light.
    pub(super) scatter: Option<&'a dyn Scatter>,
    pub(super) job: &'a Job,
    pub(super) partial: &'a Partial,
    pub(super) groups: &'a Groups,
}

impl Page<'_> {
    /// The keys, and then the aggregates, of a `partial` that has all their states. It belongs on the compute pool.
    pub fn columns(job: &Job, partial: &Partial, recipes: &[Recipe]) -> Result<Vec<ArrayRef>> {
        let page = Page { scatter: None, job, partial, groups: &Groups::ALL };
        let mut columns = partial.keys.to_arrays(&job.keys)?;
        for recipe in recipes {
            let column =
                recipe.finish(page).now_or_never().expect("it asks nobody, and so waits for nothing")?;
            checkpoint(column.get_buffer_memory_size())?;
            columns.push(column);
        }
        Ok(columns)
    }

    /// Does `work` on so many `bytes`. A page that asks nobody is on the compute pool already.
    pub(super) async fn compute<T: Send + 'static>(
        self,
        bytes: usize,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match self.scatter.zip(priority_of(bytes)) {
            Some((scatter, priority)) => compute(scatter, priority, work).await,
            None => work(),
        }
    }
}

/// Makes the columns of a page at the root, for as many of its groups at a time as it can hold.
///
/// Peers cut pages by what travels, which has each string once and no group's distinct values. Only the root finds out what the
/// columns take, and a `HAVING` or a `LIMIT` may yet drop nearly all of them.
pub(crate) struct Pieces<'a> {
    scatter: &'a dyn Scatter,
    job: &'a Job,
    recipes: &'a [Recipe],
    left: Vec<(Partial, Groups)>,
}

impl<'a> Pieces<'a> {
    pub fn new(
        scatter: &'a dyn Scatter,
        job: &'a Job,
        recipes: &'a [Recipe],
        page: (Partial, Groups),
    ) -> Self {
        Self { scatter, job, recipes, left: vec![page] }
    }

    /// Some more of the groups, with their columns.
    pub async fn next(&mut self) -> Result<Option<(Arc<Partial>, Vec<ArrayRef>)>> {
        while let Some((partial, groups)) = self.left.pop() {
            let partial = Arc::new(partial);
            if partial.len() <= 1 || partial.keys.named_bytes() <= PIECE_BYTES {
                match columns_at_root(self.scatter, self.job, self.recipes, (&partial, &groups)).await {
                    Err(Error::TooLarge) => {}
                    columns => return Ok(Some((partial, columns?))),
                }
            }
            let halves = compute(self.scatter, Priority::Urgent, move || groups.halves(&partial)).await?;
            self.left.extend(halves.ok_or(Error::TooLarge)?);
        }
        Ok(None)
    }
}

/// Like [`Page::columns`], for the I/O thread and a `partial` that has only the light states.
async fn columns_at_root(
    scatter: &dyn Scatter,
    job: &Job,
    recipes: &[Recipe],
    (partial, groups): (&Arc<Partial>, &Groups),
) -> Result<Vec<ArrayRef>> {
    let (asking, local): (Vec<_>, Vec<_>) = recipes.iter().cloned().partition(Recipe::asks_again);
    let priority = priority_of(partial.bytes().saturating_mul(recipes.len().max(1)));
    let mut columns = match priority {
        None => Page::columns(job, partial, &local)?,
        Some(priority) => {
            let (job, partial) = (job.clone(), partial.clone());
            compute(scatter, priority, move || Page::columns(&job, &partial, &local)).await?
        }
    };
    let (page, mut asked) = (Page { scatter: Some(scatter), job, partial, groups }, Vec::new());
    // Two at a time, since each may have pages of its own in flight.
    for recipes in asking.chunks(2) {
        let pair = try_join_all(recipes.iter().map(|recipe| recipe.finish(page))).await?;
        if priority.is_some() {
            // They may have needed no round, and then only this wait lets the thread's other work run.
            let bytes = pair.iter().map(|column| column.get_buffer_memory_size()).sum();
            compute(scatter, Priority::Urgent, move || checkpoint(bytes)).await?;
        }
        asked.extend(pair);
    }
    let (mut local, mut asked) = (columns.split_off(job.keys.len()).into_iter(), asked.into_iter());
    for recipe in recipes {
        columns.push(if recipe.asks_again() { asked.next() } else { local.next() }.ok_or(Error::Mismatch)?);
    }
    Ok(columns)
}
