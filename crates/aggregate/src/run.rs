//! Answers an [`Aggregation`] at the root: chooses the rounds, and collects the finished groups.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{SortOptions, concat, take_arrays};
use arrow::row::{RowConverter, SortField};
use futures::future::try_join_all;

use crate::expr::{check_expressions, comparable};
use crate::finish::{Page, Recipe};
use crate::rounds::{Groups, Pager, Ranking, leaders};
use crate::{Aggregation, Ask, Bound, Error, Expr, Finished, Job, Partial, Result, Scatter, Top};

/// The most that the finished groups may take. Joining their pages doubles it for one column.
pub(crate) const ANSWER_BYTES: usize = 64 << 20;

impl Aggregation {
    /// What the peers will be asked to compute.
    pub fn job(&self) -> Result<Job> {
        self.plan().map(|(job, _)| job)
    }

    fn plan(&self) -> Result<(Job, Vec<Recipe>)> {
        let mut measures = Vec::new();
        let recipes =
            self.aggregates.iter().map(|each| Recipe::new(each, &mut measures)).collect::<Result<_>>()?;
        let measured = measures.iter().flat_map(|each| each.argument.iter().chain(&each.filter));
        check_expressions(self.filter.iter().chain(&self.keys).chain(measured).map(Expr::bytes).sum())?;
        Ok((Job::new(self.table, &self.filter, self.keys.clone(), measures), recipes))
    }

    pub async fn run(&self, scatter: &dyn Scatter) -> Result<Finished> {
        let (job, recipes) = self.plan()?;
        let mut answer = Answer {
            scatter,
            job: &job,
            recipes: &recipes,
            top: self.top.as_ref(),
            pages: Vec::new(),
            bounds: vec![None; recipes.len()],
        };
        if job.keys.is_empty() && job.measures.iter().all(|measure| measure.kind.is_light()) {
            answer.add(scatter.scatter(&job, &Ask::All).await?.into_partial(&job)?, &Groups::ALL).await?;
        } else if let Some((ranking, limit)) = self.ranking(&recipes)
            && let Some(partial) = leaders(scatter, &job, ranking, limit).await?
        {
            let groups = Groups::listed(partial.keys.hashes());
            answer.add(partial, &groups).await?;
        } else {
            let mut pager = Pager::new(scatter, &job, &Groups::ALL, None);
            while let Some((partial, groups)) = pager.next().await? {
                answer.add(partial, &groups).await?;
            }
        }
        let (rows, columns) = join(answer.pages)?;
        let bounds = job.keys.iter().map(|_| None).chain(answer.bounds).collect();
        Ok(Finished { rows, columns, bounds })
    }

    fn ranking(&self, recipes: &[Recipe]) -> Option<(Ranking, usize)> {
        let top = self.top.as_ref().filter(|_| !self.keys.is_empty())?;
        let sort = top.order.first()?;
        Some((recipes.get(sort.column.checked_sub(self.keys.len())?)?.ranking(sort)?, top.limit))
    }
}

/// How many rows, and their columns.
type Rows = (usize, Vec<ArrayRef>);

struct Answer<'a> {
    scatter: &'a dyn Scatter,
    job: &'a Job,
    recipes: &'a [Recipe],
    top: Option<&'a Top>,
    pages: Vec<Rows>,
    /// The loosest of any page.
    bounds: Vec<Option<Bound>>,
}

impl Answer<'_> {
    async fn add(&mut self, partial: Partial, groups: &Groups) -> Result<()> {
        let partial = if partial.is_empty() { Partial::empty(self.job) } else { partial };
        partial.check(self.job)?;
        let page = Page { scatter: self.scatter, job: self.job, partial: &partial, groups };

        let mut columns = partial.keys.to_arrays(&self.job.keys)?;
        // Two at a time, since each may have pages of its own in flight.
        for recipes in self.recipes.chunks(2) {
            columns.extend(try_join_all(recipes.iter().map(|recipe| recipe.finish(page))).await?);
        }
        for (loosest, recipe) in self.bounds.iter_mut().zip(self.recipes) {
            *loosest = loosest
                .iter()
                .copied()
                .chain(recipe.bound(&partial))
                .max_by(|a, b| a.error.total_cmp(&b.error));
        }
        self.pages.push((partial.len(), columns));
        if let Some(top) = self.top {
            self.pages = vec![top.keep(join(std::mem::take(&mut self.pages))?)?];
        }
        let columns = self.pages.iter().flat_map(|(_, columns)| columns);
        let bytes: usize = columns.map(Array::get_buffer_memory_size).sum();
        if bytes > ANSWER_BYTES { Err(Error::TooLarge) } else { self.scatter.make_room(bytes) }
    }
}

fn join(mut pages: Vec<Rows>) -> Result<Rows> {
    let mut columns = Vec::new();
    while pages.first().is_some_and(|(_, columns)| !columns.is_empty()) {
        let parts: Vec<ArrayRef> = pages.iter_mut().map(|(_, columns)| columns.remove(0)).collect();
        columns.push(concat(&parts.iter().map(|part| &**part).collect::<Vec<_>>())?);
    }
    Ok((pages.iter().map(|(rows, _)| rows).sum(), columns))
}

impl Top {
    fn keep(&self, (rows, columns): Rows) -> Result<Rows> {
        if rows <= self.limit || (self.order.is_empty() && self.with_ties) {
            return Ok((rows, columns));
        }
        let mut kept: Vec<u32> = (0..rows as u32).collect();
        let mut len = self.limit;
        if self.limit > 0 && !self.order.is_empty() {
            let (mut fields, mut keys) = (Vec::new(), Vec::new());
            for sort in &self.order {
                let key = comparable(columns.get(sort.column).ok_or(Error::Mismatch)?)?;
                let options = SortOptions { descending: sort.descending, nulls_first: sort.nulls_first };
                fields.push(SortField::new_with_options(key.data_type().clone(), options));
                keys.push(key);
            }
            let keys = RowConverter::new(fields)?.convert_columns(&keys)?;
            let last = *kept.select_nth_unstable_by_key(self.limit - 1, |&row| keys.row(row as usize)).1;
            if self.with_ties {
                kept.retain(|&row| keys.row(row as usize) <= keys.row(last as usize));
                len = kept.len();
            }
        }
        kept.truncate(len);
        Ok((len, take_arrays(&columns, &UInt32Array::from(kept), None)?))
    }
}
