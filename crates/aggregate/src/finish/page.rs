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
}

/// Like [`Page::columns`], for the I/O thread and a `partial` that has only the light states.
pub(crate) async fn columns_at_root(
    scatter: &dyn Scatter,
    job: &Job,
    recipes: &[Recipe],
    (partial, groups): (&Arc<Partial>, &Groups),
) -> Result<Vec<ArrayRef>> {
    let (asking, local): (Vec<_>, Vec<_>) = recipes.iter().cloned().partition(Recipe::asks_again);
    let priority = match partial.bytes().saturating_mul(recipes.len().max(1)) {
        ..INLINE_BYTES => None,
        INLINE_BYTES..URGENT_BYTES => Some(Priority::Urgent),
        _ => Some(Priority::Normal),
    };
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
