//! Answers an [`Aggregation`] at the root: chooses the rounds, and collects the finished groups.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use expr::{Expr, check_expressions};
use futures::channel::oneshot;
use host::Priority;

use crate::finish::{Contenders, Kept, Pieces, Recipe};
use crate::kernel::group::ANSWER_BYTES;
use crate::rounds::{Groups, Pager, Ranged, Ranking, Step, at_least, leaders};
use crate::{Aggregation, Ask, Bound, BoundKind, Error, Finished, Job, Partial, Result, Scatter};

/// Fewer groups than this wait for no scan.
const FEW_GROUPS: usize = 10_000;

impl Aggregation {
    /// What the peers will be asked to compute.
    pub fn job(&self) -> Result<Job> {
        self.plan().map(|(job, _)| job)
    }

    /// Of its columns. The error of an absolute one is known only once it has run.
    pub fn bounds(&self) -> Result<Vec<Option<Bound>>> {
        Ok(self.bounds_by(&self.plan()?.1))
    }

    fn bounds_by(&self, recipes: &[Recipe]) -> Vec<Option<Bound>> {
        self.keys.iter().map(|_| None).chain(recipes.iter().map(Recipe::bound)).collect()
    }

    pub(crate) fn plan(&self) -> Result<(Job, Vec<Recipe>)> {
        let mut measures = Vec::new();
        let recipes =
            self.aggregates.iter().map(|each| Recipe::new(each, &mut measures)).collect::<Result<_>>()?;
        let measured = measures.iter().flat_map(|each| each.argument.iter().chain(&each.filter));
        check_expressions(self.filter.iter().chain(&self.keys).chain(measured).map(Expr::bytes).sum())?;
        measures.extend(Contenders::measure(self).filter(|rows| !measures.contains(rows)));
        Ok((Job::new(self.table, &self.filter, self.keys.clone(), measures), recipes))
    }

    pub async fn run(&self, scatter: &dyn Scatter) -> Result<Finished> {
        self.collect(None, scatter).await?.ok_or(Error::Mismatch)
    }

    /// Like [`Self::run`], but gives `None` if there are `many` groups or more, wanted or not. Large tasks are then ready
    /// to be asked for [ranges](Self::run_range) of the keys at the places `by`.
    pub async fn run_if_few(
        &self,
        many: usize,
        by: &[usize],
        scatter: &dyn Scatter,
    ) -> Result<Option<Finished>> {
        self.collect(self.may_go_by_ranges().then_some((many, by)), scatter).await
    }

    async fn collect(
        &self,
        if_few: Option<(usize, &[usize])>,
        scatter: &dyn Scatter,
    ) -> Result<Option<Finished>> {
        let (job, recipes) = self.plan()?;
        let job = job.with_sketches_of_ranks();
        let mut bounds = self.bounds_by(&recipes);
        let absolute: Vec<_> =
            bounds.iter_mut().flatten().filter(|bound| bound.kind == BoundKind::Absolute).collect();
        let mut answer = Answer {
            scatter,
            job: &job,
            recipes: &recipes,
            contenders: Contenders::new(self, &job),
            kept: Kept::new(self.wanted.clone(), job.keys.len(), absolute.len()),
        };
        if job.keys.is_empty() && job.measures.iter().all(|measure| measure.kind.is_light()) {
            answer.add(scatter.scatter(&job, &Ask::All).await?.into_partial(&job)?, &Groups::ALL).await?;
        } else if let Some((ranking, limit)) = self.ranking(&recipes)
            && let Some(partial) = leaders(scatter, &job, ranking, limit).await?
        {
            let groups = Groups::listed(partial.keys.hashes());
            answer.add(partial, &groups).await?;
        } else if !answer.add_all(if_few).await? {
            return Ok(None);
        }
        let (rows, mut columns) = match answer.kept.rows() {
            ..FEW_GROUPS => answer.kept.finish()?,
            _ => compute(scatter, Priority::Normal, move || answer.kept.finish()).await?,
        };
        // Only the groups that are kept count. Which others were looked at depends on how the rows are cut into tasks.
        let errors = columns.split_off(columns.len().saturating_sub(absolute.len()));
        for (bound, errors) in absolute.into_iter().zip(errors) {
            bound.error = errors.as_primitive::<Float64Type>().values().iter().copied().fold(0.0, f64::max);
        }
        Ok(Some(Finished { rows, columns, bounds }))
    }

    /// Gives `add` all the groups, a page at a time and in no order, so that they are never here together. It has keys.
    pub async fn fold_pages<S: Send + 'static>(
        &self,
        scatter: &dyn Scatter,
        mut state: S,
        add: impl Fn(&mut S, Finished) -> Result<()> + Copy + Send + 'static,
    ) -> Result<S> {
        let ((job, recipes), all) = (self.plan()?, Groups::ALL);
        let mut pager = Pager::new(scatter, &job, &all, None);
        while let Some(page) = pager.next().await? {
            if page.0.is_empty() {
                continue;
            }
            let mut pieces = Pieces::new(scatter, &job, &recipes, page);
            while let Some((partial, columns)) = pieces.next().await? {
                let priority = priority_of(partial.len());
                let piece = Finished { rows: partial.len(), bounds: vec![None; columns.len()], columns };
                state = compute(scatter, priority, move || add(&mut state, piece).map(|()| state)).await?;
            }
        }
        Ok(state)
    }

    fn ranking(&self, recipes: &[Recipe]) -> Option<(Ranking, usize)> {
        // The leaders might all fail a `HAVING`.
        let top =
            self.wanted.top.as_ref().filter(|_| !self.keys.is_empty() && self.wanted.having.is_none())?;
        let sort = top.order.first()?;
        Some((recipes.get(sort.column.checked_sub(self.keys.len())?)?.ranking(sort)?, top.limit))
    }
}

struct Answer<'a> {
    scatter: &'a dyn Scatter,
    job: &'a Job,
    recipes: &'a [Recipe],
    contenders: Option<Contenders>,
    kept: Kept,
}

impl Answer<'_> {
    /// Says whether it has, or has found too many.
    async fn add_all(&mut self, if_few: Option<(usize, &[usize])>) -> Result<bool> {
        let mut opening = if_few.map(|(many, by)| Ranged { by: by.into(), step: Step::FirstPage { many } });
        let (mut passes, mut seen, mut share) = (vec![Groups::ALL], 0, 0.0);
        while let Some(pass) = passes.pop() {
            let mut pager = Pager::new(self.scatter, self.job, &pass, None);
            pager.opening = opening.take();
            while let Some((partial, groups)) = pager.next().await? {
                (seen, share) = (seen + partial.len(), share + groups.share());
                if pager.was_dealt || if_few.is_some_and(|(many, _)| at_least(seen, share) >= many) {
                    return Ok(false);
                }
                self.add_page(partial, &groups).await?;
                let in_the_end = at_least(self.kept.rows(), share).saturating_mul(self.kept.least_growth());
                if in_the_end > ANSWER_BYTES {
                    return Err(too_many());
                }
                passes.extend(pager.later_passes());
            }
        }
        Ok(true)
    }

    /// Leaves out the groups that are no [`Contenders`].
    async fn add_page(&mut self, page: Partial, groups: &Groups) -> Result<()> {
        let Some(contenders) = self.contenders.as_ref().filter(|_| !page.is_empty()) else {
            return self.add(page, groups).await;
        };
        page.check(self.job)?;
        let likeliest = contenders.likeliest(&page)?;
        if !likeliest.is_empty() {
            self.add_some(&page, &likeliest, groups).await?;
        }
        let left = self.contenders.as_ref().ok_or(Error::Mismatch)?.left(&page, &likeliest)?;
        self.add_some(&page, &left, groups).await
    }

    async fn add_some(&mut self, page: &Partial, some: &[u32], all: &Groups) -> Result<()> {
        let taken = page.take(some, |_| true)?;
        let listed = Contenders::are_few(some.len(), page).then(|| Groups::listed(taken.keys.hashes()));
        self.add(taken, listed.as_ref().unwrap_or(all)).await
    }

    async fn add(&mut self, partial: Partial, groups: &Groups) -> Result<()> {
        let partial = if partial.is_empty() { Partial::empty(self.job) } else { partial };
        partial.check(self.job)?;
        let mut pieces = Pieces::new(self.scatter, self.job, self.recipes, (partial, groups.clone()));
        while let Some((partial, columns)) = pieces.next().await? {
            self.add_columns(&partial, columns).await?;
        }
        Ok(())
    }

    async fn add_columns(&mut self, partial: &Partial, mut columns: Vec<ArrayRef>) -> Result<()> {
        for errors in self.recipes.iter().filter_map(|recipe| recipe.errors(partial)) {
            columns.push(errors?);
        }
        self.contenders.as_mut().map(|contenders| contenders.add(&columns)).transpose()?;
        self.keep(partial.len(), columns).await?;
        let bytes = self.kept.bytes();
        if bytes > ANSWER_BYTES { Err(too_many()) } else { self.scatter.make_room(bytes) }
    }

    /// A client's expressions may take any time, so they are evaluated where they can be stopped.
    async fn keep(&mut self, rows: usize, columns: Vec<ArrayRef>) -> Result<()> {
        if !self.kept.evaluates() {
            return self.kept.add((rows, columns));
        }
        let mut kept = std::mem::take(&mut self.kept);
        let priority = priority_of(rows);
        self.kept = compute(self.scatter, priority, move || kept.add((rows, columns)).map(|()| kept)).await?;
        Ok(())
    }
}

fn too_many() -> Error {
    Error::OverLimit(format!(
        "an aggregate's groups would take over {} MiB at one peer; use fewer keys, add HAVING or ORDER BY with LIMIT, \
         or have what reads them group, partition or join by one of their keys",
        ANSWER_BYTES >> 20
    ))
}

fn priority_of(groups: usize) -> Priority {
    if groups < FEW_GROUPS { Priority::Urgent } else { Priority::Normal }
}

pub(crate) async fn compute<T: Send + 'static>(
    scatter: &dyn Scatter,
    priority: Priority,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (done, outcome) = oneshot::channel();
    scatter.compute(priority, Box::new(move || drop(done.send(work())))).await;
    outcome.await.map_err(|_| Error::Aborted)?
}
