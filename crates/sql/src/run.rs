//! Runs a planned query: its gathers through a [`Scatter`], then the rest in memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use aggregate::{Aggregation, Bound, Finished, Job, Scatter};
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use expr::{check_expressions, checkpoint};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use host::Priority;
use itertools::Itertools;
use layout::Table;

use crate::above::{ANSWER_ROWS, FAILED, Gathered, INNER_ROWS, compute, defer, true_cause, used_bytes};
use crate::error::to_datafusion;
use crate::functions::{gives_rows, in_rows, only_value};
use crate::gather::{Gather, Leaf};
use crate::join;
use crate::lookup::read_lookup;
use crate::typing::fold_all;
use crate::{Output, OutputColumn, Planner, SqlError, bounds, describe, output};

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
}

impl Query {
    pub(crate) fn new(written: LogicalPlan) -> Result<Self, SqlError> {
        // Refuse now what can be refused now, before any peer has worked on another part of the query.
        for gather in Leaf::all_of(&written) {
            if gather.parts.subqueries().is_empty() {
                gather.lower(&gather.parts)?;
            }
        }
        let runnable = Arc::new(Planner::shared().above.prepare(written.clone())?);
        Ok(Self { written: Arc::new(written), runnable })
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
        let run = Run { scatter, started: Mutex::default(), narrowed: Mutex::default() };
        let gathered = run.gather_all(&self.written).await;
        if gathered.is_err() && run.scatter.has_lost_rows() {
            run.check_all(self.written.clone()).await;
        }
        let gathered = gathered?;
        let bounds = bounds_of(&self.written, &gathered);
        let batches =
            Planner::shared().above.execute(&self.runnable, gathered, ANSWER_ROWS, &*run.scatter).await?;
        Output::new(output::columns(self.written.schema(), bounds), &batches)
    }
}

type Pending = Shared<BoxFuture<'static, Result<Finished, expr::Error>>>;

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
    async fn run(&self, scatter: &dyn Scatter) -> Result<Finished, expr::Error> {
        match self {
            Self::Aggregation(aggregation) => aggregation.run(scatter).await,
            Self::Joined(aggregation, table, joins) => {
                join::run_on_join(aggregation, table, joins.clone(), scatter).await
            }
            Self::Lookup(table) => read_lookup(table, scatter).await,
        }
    }
}

impl Run {
    /// Runs each gather that feeds the plan.
    fn gather_all(&self, plan: &LogicalPlan) -> BoxFuture<'_, Result<Gathered, SqlError>> {
        let each =
            move |gather: Arc<Gather>| async move { Ok((gather.number, defer(self.gather(gather).await)?)) };
        stream::iter(Leaf::all_of(plan)).map(each).buffer_unordered(AT_ONCE).try_collect().boxed()
    }

    async fn gather(&self, gather: Arc<Gather>) -> Result<Finished, SqlError> {
        if gather.table.schema.is_lookup() {
            return Ok(self.start(Request::Lookup(gather.table.clone())).await?);
        }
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
            let above = &Planner::shared().above;
            let written = (*plan).clone();
            let runnable = compute(&*self.scatter, Priority::Urgent, move || above.prepare(written)).await?;
            let gathered = self.gather_all(&plan).await?;
            // No bound could be given for what is computed from it.
            if answers.len() < gather.parts.joins.len()
                && bounds_of(&plan, &gathered).iter().any(Option::is_some)
            {
                return Err(SqlError::unsupported("a join of a table's rows with approximate values"));
            }
            inner.extend(bounds_of_gathers(&gathered));
            answers
                .push((plan, defer(above.execute(&runnable, gathered, INNER_ROWS, &*self.scatter).await)?));
        }
        let failures: Vec<_> =
            answers.iter().filter_map(|(_, answer)| answer.as_ref().err().cloned()).collect();
        let finished = self.aggregate(gather.clone(), answers).await;
        let mut finished = finished.map_err(|error| true_cause(error, failures.iter()))?;
        finished.bounds = bounds::of_gather(&gather, finished.bounds, &inner);
        Ok(finished)
    }

    async fn aggregate(&self, gather: Arc<Gather>, answers: Vec<Answer>) -> Result<Finished, SqlError> {
        let (table, number, has_subqueries) = (gather.table.clone(), gather.number, !answers.is_empty());
        let (aggregation, joins, rows) = compute(&*self.scatter, Priority::Urgent, move || {
            let (aggregation, joins) = lower(&gather, &answers)?;
            let filter = joins.first().map_or(&aggregation.filter, |join| &join.filter);
            let rows = has_subqueries.then(|| Job::of_rows(aggregation.table, filter));
            Ok::<_, SqlError>((aggregation, joins, rows))
        })
        .await?;
        self.narrowed.lock().expect("nothing panics under this lock").extend(rows.map(|rows| (number, rows)));
        let request = match joins.is_empty() {
            true => Request::Aggregation(aggregation),
            false => Request::Joined(aggregation, table, joins),
        };
        Ok(self.start(request).await?)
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

    fn start(&self, request: Request) -> Pending {
        let mut started = self.started.lock().expect("nothing panics under this lock");
        if let Some((_, pending)) = started.iter().find(|(known, _)| **known == request) {
            return pending.clone();
        }
        let request = Arc::new(request);
        let (scatter, asked) = (self.scatter.clone(), request.clone());
        let pending = async move { asked.run(&*scatter).await }.boxed().shared();
        started.push((request, pending.clone()));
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
