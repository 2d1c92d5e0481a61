//! Runs a planned query: its gathers through a [`Scatter`], then the rest in memory.

mod by_ranges;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use aggregate::{Aggregation, Bound, Finished, Job, Scatter};
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Fields};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use expr::{check_expressions, checkpoint};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use host::Priority;
use itertools::Itertools;
use layout::Table;

use crate::above::{
    ANSWER_ROWS, FAILED, Gathered, INNER_ROWS, Yield, compute, defer, true_cause, used_bytes,
};
use crate::error::to_datafusion;
use crate::functions::{gives_rows, in_rows, only_value};
use crate::gather::{Gather, Leaf};
use crate::join;
use crate::lookup::read_lookup;
use crate::ranges::{MANY_GROUPS, Region, Written, in_a_set_order, regions};
use crate::typing::fold_all;
use crate::{Output, OutputColumn, Planner, Session, SqlError, bounds, describe, output};

/// How many aggregates of one query are scattered at a time.
const AT_ONCE: usize = 4;
/// The values of a subquery under `IN` travel to every peer.
const MAX_INLINED_VALUES: usize = 100_000;

#[derive(Clone, Debug)]
pub struct Query {
    /// As written, with a leaf for each gather.
    written: Arc<LogicalPlan>,
    /// The same, in the stages in which DataFusion will run it.
    runnable: Arc<Vec<LogicalPlan>>,
    regions: Arc<Vec<Region>>,
    /// For other peers, which may be asked to finish ranges of those.
    statement: Option<Arc<Written>>,
}

impl Query {
    pub(crate) fn new(written: LogicalPlan) -> Result<Self, SqlError> {
        // Refuse now what can be refused now, before any peer has worked on another part of the query.
        for gather in Leaf::all_of(&written) {
            if gather.parts.subqueries().is_empty() {
                gather.lower(&gather.parts)?;
            }
        }
        Self::for_any_route(Arc::new(written))
    }

    fn for_any_route(written: Arc<LogicalPlan>) -> Result<Self, SqlError> {
        match &regions(&written)[..] {
            [] => Self::prepare(written),
            regions => Self::prepare(Arc::new(in_a_set_order(Arc::unwrap_or_clone(written), regions)?)),
        }
    }

    fn prepare(written: Arc<LogicalPlan>) -> Result<Self, SqlError> {
        let runnable = Arc::new(Planner::shared().above.prepare((*written).clone())?);
        Ok(Self { regions: Arc::new(regions(&written)), written, runnable, statement: None })
    }

    /// Notes what it was planned from.
    pub(crate) fn written_as(self, text: &str, session: &Session, now: Option<SystemTime>) -> Self {
        let statement = if self.regions.is_empty() { None } else { Written::new(text, session, now) };
        Self { statement, ..self }
    }

    pub(crate) fn regions(&self) -> &[Region] {
        &self.regions
    }

    /// The names and types of the answer's columns. Their bounds are known only once it has run.
    pub fn columns(&self) -> Vec<OutputColumn> {
        output::columns(self.written.schema(), vec![None; self.written.schema().fields().len()])
    }

    /// Whether it reads any rows of a log or a look-up table.
    pub fn reads_tables(&self) -> bool {
        !Leaf::all_of(&self.written).is_empty()
    }

    /// The job of a query that is one aggregate and nothing else.
    pub(crate) fn sole_job(&self) -> Result<Job, SqlError> {
        let mut plan = &*self.written;
        while let LogicalPlan::Projection(projection) = plan {
            plan = &projection.input;
        }
        let is_plain =
            |gather: &&Arc<Gather>| !gather.table.schema.is_lookup() && gather.parts.subqueries().is_empty();
        let gather = Leaf::of(plan).filter(is_plain).ok_or_else(|| {
            SqlError::BadSql(
                "a rollup is one SELECT of aggregates from one table of logs, with at most a GROUP BY".into(),
            )
        })?;
        Ok(gather.lower(&gather.parts)?.job()?)
    }

    /// The plan, for people.
    pub fn describe(&self) -> String {
        self.explain(&|_, _| Vec::new())
    }

    /// The plan, with `notes` under each aggregate over a table.
    pub fn explain(&self, notes: describe::Notes) -> String {
        describe::describe(&self.written, notes)
    }

    /// Dropping the future stops all of the query's work.
    pub async fn run(&self, scatter: Arc<dyn Scatter>) -> Result<Output, SqlError> {
        let (batches, bounds) = self.rows(scatter.clone(), ANSWER_ROWS).await?;
        Output::new(output::columns(self.written.schema(), bounds), batches, &*scatter).await
    }

    pub(crate) fn fields(&self) -> &Fields {
        self.written.schema().fields()
    }

    /// The bounds that its columns have whatever its subqueries give.
    pub(crate) fn known_bounds(&self) -> Vec<Option<Bound>> {
        let of_gather = |gather: Arc<Gather>| Some((gather.number, gather.outline()?.bounds().ok()?));
        bounds::of_plan(
            &self.written,
            &Leaf::all_of(&self.written)
                .into_iter()
                .filter_map(of_gather)
                .filter(|(_, bounds)| bounds.iter().any(Option::is_some))
                .collect(),
        )
    }

    /// With their columns' bounds, and in the types of [`Self::fields`].
    pub(crate) async fn rows(
        &self,
        scatter: Arc<dyn Scatter>,
        most_rows: usize,
    ) -> Result<(Vec<RecordBatch>, Vec<Option<Bound>>), SqlError> {
        let run = Run { scatter, started: Mutex::default(), narrowed: Mutex::default() };
        let gathered = run.gather_all(self.clone()).await;
        if gathered.is_err() && run.scatter.has_lost_rows() {
            run.check_all(self.written.clone()).await;
        }
        let (rest, gathered) = gathered?;
        let bounds = bounds_of(&self.written, &gathered);
        let batches = Planner::shared()
            .above
            .execute(Yield::Rows, &rest.runnable, gathered, most_rows, &*run.scatter)
            .await?;
        Ok((batches, bounds))
    }
}

/// It gives `None` if it was asked only for few groups, and there are many.
type Pending = Shared<BoxFuture<'static, Result<Option<Finished>, expr::Error>>>;

/// One run of one query.
struct Run {
    scatter: Arc<dyn Scatter>,
    /// A CTE that is read twice is gathered once.
    started: Mutex<Vec<(Arc<Request>, Pending)>>,
    /// The rows that each gather with subqueries reads, once those have been answered.
    narrowed: Mutex<BTreeMap<usize, Job>>,
}

#[derive(PartialEq)]
enum Request {
    Aggregation(Aggregation),
    Joined(Aggregation, Arc<Table>, Vec<join::Join>),
    Lookup(Arc<Table>),
}

impl Request {
    /// With `if_few`, see [`Aggregation::run_if_few`].
    async fn run(
        &self,
        if_few: Option<(usize, Vec<usize>)>,
        scatter: &dyn Scatter,
    ) -> Result<Option<Finished>, expr::Error> {
        if let Self::Lookup(table) = self {
            return read_lookup(table, scatter).await.map(Some);
        }
        let (aggregation, joined) = self.open(scatter).await?;
        let scatter = joined.as_deref().unwrap_or(scatter);
        match if_few {
            Some((many, by)) => aggregation.run_if_few(many, &by, scatter).await,
            None => aggregation.run(scatter).await.map(Some),
        }
    }

    /// Its aggregation, and the scatter to run that on if it is not this one.
    async fn open<'a>(
        &self,
        scatter: &'a dyn Scatter,
    ) -> Result<(Cow<'_, Aggregation>, Option<Box<dyn Scatter + 'a>>), expr::Error> {
        match self {
            Self::Aggregation(aggregation) => Ok((Cow::Borrowed(aggregation), None)),
            Self::Joined(aggregation, table, joins) => {
                let (aggregation, joined) =
                    join::open_join(aggregation, table, joins.clone(), scatter).await?;
                Ok((Cow::Owned(aggregation), Some(joined)))
            }
            Self::Lookup(_) => Err(expr::Error::Mismatch),
        }
    }
}

/// A gather whose subqueries have been answered.
struct Ready {
    gather: Arc<Gather>,
    request: Arc<Request>,
    /// Of the gathers in those subqueries.
    inner: bounds::OfGathers,
    /// The errors that the subqueries' data caused.
    failures: Vec<SqlError>,
}

impl Run {
    /// Runs each gather that feeds the plan. Gives what is left to run, and the results that it reads.
    fn gather_all(&self, query: Query) -> BoxFuture<'_, Result<(Query, Gathered), SqlError>> {
        let many = if self.scatter.goes_by_ranges() == Some(true) { 1 } else { MANY_GROUPS };
        let regions = query.regions.iter().filter(|_| self.scatter.goes_by_ranges() != Some(false));
        let each = |gather: Arc<Gather>| {
            let if_few = regions.clone().find_map(|region| Some((many, region.way.by(&gather)?)));
            let found = async move {
                Ok::<_, SqlError>(match defer(self.make_ready(gather.clone()).await)? {
                    Ok(ready) => {
                        (gather.number, defer(self.gather(&ready, if_few).await)?.transpose(), Some(ready))
                    }
                    Err(error) => (gather.number, Some(Err(error)), None),
                })
            };
            found.boxed()
        };
        let each = Vec::from_iter(Leaf::all_of(&query.written).into_iter().map(each));
        let all = async move {
            let (mut gathered, mut all) = (Gathered::new(), BTreeMap::new());
            let mut each = stream::iter(each).buffer_unordered(AT_ONCE);
            while let Some((number, found, ready)) = each.try_next().await? {
                gathered.extend(found.map(|found| (number, found)));
                all.extend(ready.map(|ready| (number, ready)));
            }
            match all.keys().all(|number| gathered.contains_key(number)) {
                true => Ok((query, gathered)),
                false => Box::pin(self.gather_large(query, gathered, all)).await,
            }
        };
        all.boxed()
    }

    /// `None` only `if_few` were asked for.
    async fn gather(
        &self,
        ready: &Ready,
        if_few: Option<(usize, Vec<usize>)>,
    ) -> Result<Option<Finished>, SqlError> {
        let (needs_all, Ready { gather, request, inner, failures }) = (if_few.is_none(), ready);
        let mut found = self.start(request, if_few).await;
        // Another reader of the same groups has asked first.
        if needs_all && matches!(found, Ok(None)) {
            found = self.start(request, None).await;
        }
        let found = found.map_err(|error| true_cause(error.into(), failures.iter()))?;
        Ok(found.map(|found| Finished { bounds: bounds::of_gather(gather, found.bounds, inner), ..found }))
    }

    async fn make_ready(&self, gather: Arc<Gather>) -> Result<Ready, SqlError> {
        let (mut answers, mut inner) = (Vec::new(), bounds::OfGathers::new());
        for plan in gather.parts.subqueries() {
            if gather.parts.joins.get(answers.len()).is_some() {
                let (gather, place) = (gather.clone(), answers.len());
                let is_of_networks = move || gather.parts.joins[place].networks().is_some();
                if compute(&*self.scatter, Priority::Urgent, is_of_networks).await {
                    answers.push((plan, Ok(Vec::new())));
                    continue;
                }
            }
            let (above, scatter, written) = (&Planner::shared().above, &*self.scatter, plan.clone());
            let subquery = compute(scatter, Priority::Urgent, move || Query::for_any_route(written)).await?;
            let (rest, gathered) = self.gather_all(subquery).await?;
            // No bound could be given for what is computed from it.
            if answers.len() < gather.parts.joins.len()
                && bounds_of(&plan, &gathered).iter().any(Option::is_some)
            {
                return Err(SqlError::unsupported("a join of a table's rows with approximate values"));
            }
            inner.extend(bounds_of_gathers(&gathered));
            let rows = above.execute(Yield::Rows, &rest.runnable, gathered, INNER_ROWS, scatter).await;
            answers.push((plan, defer(rows)?));
        }
        let failures = answers.iter().filter_map(|(_, answer)| answer.as_ref().err().cloned()).collect();
        let request = Arc::new(self.request(gather.clone(), answers).await?);
        Ok(Ready { gather, request, inner, failures })
    }

    async fn request(&self, gather: Arc<Gather>, answers: Vec<Answer>) -> Result<Request, SqlError> {
        let (table, number, has_subqueries) = (gather.table.clone(), gather.number, !answers.is_empty());
        if table.schema.is_lookup() {
            return Ok(Request::Lookup(table));
        }
        let (aggregation, joins, rows) = compute(&*self.scatter, Priority::Urgent, move || {
            let failures = answers.iter().filter_map(|(_, answer)| answer.as_ref().err());
            let (aggregation, joins) =
                lower(&gather, &answers).map_err(|error| true_cause(error, failures))?;
            let filter = joins.first().map_or(&aggregation.filter, |join| &join.filter);
            let rows = has_subqueries.then(|| Job::of_rows(aggregation.table, filter));
            Ok::<_, SqlError>((aggregation, joins, rows))
        })
        .await?;
        self.narrowed.lock().expect("nothing panics under this lock").extend(rows.map(|rows| (number, rows)));
        Ok(match joins.is_empty() {
            true => Request::Aggregation(aggregation),
            false => Request::Joined(aggregation, table, joins),
        })
    }

    /// The first gather to miss some rows ends the others, but the error must name those that they would have missed too.
    async fn check_all(&self, plan: Arc<LogicalPlan>) {
        let mut narrowed =
            std::mem::take(&mut *self.narrowed.lock().expect("nothing panics under this lock"));
        let jobs = compute(&*self.scatter, Priority::Urgent, move || {
            let (mut jobs, mut plans) = (BTreeMap::new(), vec![plan]);
            while let Some(plan) = plans.pop() {
                for gather in Leaf::all_of(&plan) {
                    jobs.entry(gather.number).or_insert_with(|| {
                        plans.extend(gather.parts.subqueries());
                        narrowed.remove(&gather.number).unwrap_or_else(|| gather.rows())
                    });
                }
            }
            jobs
        });
        let jobs = jobs.await;
        if jobs.len() > 1 {
            let distinct: Vec<Job> = jobs.into_values().unique().collect();
            let check = |job| async move { _ = self.scatter.check_reach(&job).await };
            stream::iter(distinct).for_each_concurrent(AT_ONCE, check).await;
        }
    }

    fn start(&self, request: &Arc<Request>, if_few: Option<(usize, Vec<usize>)>) -> Pending {
        let mut started = self.started.lock().expect("nothing panics under this lock");
        let may_do = |pending: &Pending| if_few.is_some() || !matches!(pending.peek(), Some(Ok(None)));
        if let Some((_, pending)) =
            started.iter().find(|(known, pending)| known == request && may_do(pending))
        {
            return pending.clone();
        }
        let (scatter, asked) = (self.scatter.clone(), request.clone());
        let pending = async move { asked.run(if_few, &*scatter).await }.boxed().shared();
        started.push((request.clone(), pending.clone()));
        pending
    }
}

fn bounds_of(plan: &LogicalPlan, gathered: &Gathered) -> Vec<Option<Bound>> {
    bounds::of_plan(plan, &bounds_of_gathers(gathered))
}

fn bounds_of_gathers(gathered: &Gathered) -> bounds::OfGathers {
    let finished = gathered.iter().filter_map(|(&number, result)| Some((number, result.as_ref().ok()?)));
    let approximate = finished.filter(|(_, finished)| finished.bounds.iter().any(Option::is_some));
    approximate.map(|(number, finished)| (number, finished.bounds.clone())).collect()
}

/// The rows of one of a gather's [subqueries](crate::gather::Parts::subqueries), or the error that its data caused.
type Answer = (Arc<LogicalPlan>, Result<Vec<RecordBatch>, SqlError>);

fn lower(gather: &Gather, answers: &[Answer]) -> Result<(Aggregation, Vec<join::Join>), SqlError> {
    if answers.is_empty() {
        return Ok((gather.lower(&gather.parts)?, Vec::new()));
    }
    let parts = gather.parts.clone().try_map(|expr| inline(expr, answers))?;
    let joins =
        parts.joins.iter().zip(&gather.parts.joins).zip(answers).map(|((join, written), (plan, answer))| {
            let batches = answer.as_ref().map_err(SqlError::clone)?;
            checkpoint(batches.iter().map(used_bytes).sum::<Result<usize>>()?)?;
            let rows = concat_batches(
                &batches.first().map_or(plan.schema().inner().clone(), RecordBatch::schema),
                batches,
            )?;
            join.lower(rows.columns().to_vec())
                .map(|lowered| join::Join { networks: written.networks(), ..lowered })
        });
    Ok((gather.lower(&parts)?, joins.collect::<Result<_, _>>()?))
}

/// Writes each subquery's answer in its place, where it can become a range like any other constant. One that failed
/// becomes an expression that fails for any row that evaluates it.
fn inline(expr: Expr, answers: &[Answer]) -> Result<Expr> {
    let mut written = 0;
    let inlined = expr.transform_down(|node| {
        let Some(plan) = crate::gather::subquery(&node).map(|subquery| subquery.subquery.clone()) else {
            return Ok(Transformed::no(node));
        };
        let (_, answer) =
            answers.iter().find(|(known, _)| Arc::ptr_eq(known, &plan)).expect("each has been run");
        let is_value = matches!(node, Expr::ScalarSubquery(_));
        let ty = if is_value { plan.schema().field(0).data_type() } else { &DataType::Boolean };
        let Ok(batches) = answer else {
            return Ok(Transformed::yes(only_value(lit(ScalarValue::try_from(ty)?), ty, lit(FAILED))));
        };
        let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
        let bytes = batches.iter().map(used_bytes).sum::<Result<usize>>()?;
        // A subquery may be written in many places.
        written += if matches!(node, Expr::Exists(_)) { 0 } else { bytes };
        check_expressions(written)
            .and_then(|()| checkpoint(bytes + rows.min(MAX_INLINED_VALUES) * size_of::<Expr>()))
            .map_err(to_datafusion)?;
        let mut values = batches.iter().flat_map(|batch| {
            (0..batch.num_rows()).map(|row| ScalarValue::try_from_array(batch.column(0), row).map(lit))
        });
        Ok(Transformed::yes(match node {
            Expr::Exists(test) => lit((rows > 0) != test.negated),
            Expr::InSubquery(test) if rows == 0 => lit(test.negated),
            Expr::InSubquery(_) if rows > MAX_INLINED_VALUES => {
                let why =
                    format!("a subquery under IN gave more than {MAX_INLINED_VALUES} values; narrow it");
                return Err(SqlError::TooLarge(why).into());
            }
            Expr::InSubquery(test) if gives_rows(&plan) => {
                let texts = batches.iter().flat_map(|batch| batch.column(0).as_string::<i32>()).flatten();
                let found = in_rows(*test.expr, lit(texts.collect::<String>()));
                if test.negated { !found } else { found }
            }
            Expr::InSubquery(test) => test.expr.in_list(values.collect::<Result<_>>()?, test.negated),
            _ => {
                let first = values.next().unwrap_or_else(|| ScalarValue::try_from(ty).map(lit))?;
                if rows > 1 { only_value(first, ty, lit(rows as i64)) } else { first }
            }
        }))
    })?;
    fold_all(inlined.data)
}
