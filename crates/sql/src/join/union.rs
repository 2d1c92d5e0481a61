//! Aggregates a union of branches as if it were one table.
//!
//! Replies may be merged in any grouping, and no round relies on how the rows are cut into tasks. So the rounds of top-k
//! and of quantiles need not know that each of their questions goes to several jobs.

use std::sync::{Arc, Mutex};

use aggregate::{
    Accumulator, Aggregation, Ask, Batch, Grouper, Input, Job, Kind, Measure, Partial, Reply, Scatter,
};
use arrow::array::{ArrayRef, AsArray, Int64Array};
use async_trait::async_trait;
use expr::{Error, Expr, Literal, Node, Result, checkpoint, holds};
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use host::Priority;
use layout::{ColumnId, Labels, Schema, Table, TableId, Type, Values};

use super::split::split;

/// How many jobs are asked at a time.
const AT_ONCE: usize = 2;
const BATCH_ROWS: usize = 4096;

/// Some of the rows of a join.
#[derive(Clone)]
pub(super) struct Branch {
    pub source: Source,
    /// Like the columns, it reads the source's.
    pub filter: Vec<Expr>,
    pub columns: Vec<Expr>,
}

#[derive(Clone)]
pub(super) enum Source {
    Log,
    /// One column, which is here at the root.
    Numbers(Arc<[i64]>),
}

/// Done once, by whichever of the rounds that need it is polled.
type Once<'a, T> = Shared<BoxFuture<'a, Result<Arc<T>>>>;

/// Who answers for some of the rows.
enum Share<'a> {
    Peers(Job),
    /// Every page of every round is cut from this, as from the partial result that a lead keeps.
    Root(Once<'a, Partial>),
}

pub(super) struct Union<'a> {
    branches: Arc<Vec<Branch>>,
    table: Arc<Table>,
    /// For each job so far. Those are over the columns of the join, and have no filter.
    shares: Mutex<Vec<(Job, Once<'a, Vec<Share<'a>>>)>>,
    peers: &'a dyn Scatter,
}

pub(super) async fn compute<T: Send + 'static>(
    scatter: &dyn Scatter,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (done, outcome) = oneshot::channel();
    scatter.compute(Priority::Urgent, Box::new(move || drop(done.send(work())))).await;
    outcome.await.map_err(|_| Error::Aborted)?
}

impl<'a> Union<'a> {
    pub async fn open(
        branches: Vec<Branch>,
        mut aggregation: Aggregation,
        table: &Arc<Table>,
        peers: &'a dyn Scatter,
    ) -> Result<(Aggregation, Box<dyn Scatter + 'a>)> {
        let tests = std::mem::take(&mut aggregation.filter);
        let filter = move || branches.iter().map(|branch| branch.filtered(&tests)).collect();
        let mut branches: Vec<Branch> = compute(peers, filter).await?;
        branches.retain(Branch::may_have_rows);
        let union = Self { branches: branches.into(), table: table.clone(), shares: Mutex::default(), peers };
        Ok((aggregation, Box::new(union)))
    }

    fn shares(&self, job: &Job) -> Once<'a, Vec<Share<'a>>> {
        let mut known = self.shares.lock().expect("nothing panics under this lock");
        if let Some((_, shares)) = known.iter().find(|(other, _)| other == job) {
            return shares.clone();
        }
        let shares = deal(job.clone().into(), self.branches.clone(), self.table.clone(), self.peers);
        let shares = shares.boxed().shared();
        known.push((job.clone(), shares.clone()));
        shares
    }

    async fn ask(&self, share: &Share<'a>, job: &Job, ask: &Ask) -> Result<Reply> {
        match share {
            Share::Peers(job) => self.peers.scatter(job, &ask.for_job(job)).await,
            Share::Root(partial) => {
                let (partial, job, ask) = (partial.clone().await?, job.clone(), ask.clone());
                compute(self.peers, move || partial.answer(&job, &ask)).await
            }
        }
    }
}

async fn deal<'a>(
    job: Arc<Job>,
    branches: Arc<Vec<Branch>>,
    table: Arc<Table>,
    peers: &'a dyn Scatter,
) -> Result<Arc<Vec<Share<'a>>>> {
    let mut shares = Vec::new();
    for branch in branches.iter() {
        let (branch, job, table) = (branch.clone(), job.clone(), table.clone());
        match branch.source.clone() {
            Source::Log => {
                let jobs = compute(peers, move || branch.jobs(&job, &table)).await?;
                shares.extend(jobs.into_iter().map(Share::Peers));
            }
            Source::Numbers(numbers) => {
                let partial = compute(peers, move || branch.partial(&job, &numbers).map(Arc::new));
                shares.push(Share::Root(partial.boxed().shared()));
            }
        }
    }
    Ok(Arc::new(shares))
}

#[async_trait]
impl Scatter for Union<'_> {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        if !job.ranges.is_empty() || !job.filters.is_empty() {
            return Err(Error::Mismatch);
        }
        let shares = self.shares(job).await?;
        let asked: Vec<_> = shares.iter().map(|share| self.ask(share, job, ask)).collect();
        let (mut replies, mut merged) = (stream::iter(asked).buffer_unordered(AT_ONCE), None);
        while let Some(reply) = replies.try_next().await? {
            merged = Some(match merged {
                Some(earlier) => compute(self.peers, move || Reply::merge(vec![earlier, reply])).await?,
                None => reply,
            });
        }
        Ok(merged.unwrap_or_default())
    }

    fn make_room(&self, bytes: usize) -> Result<()> {
        self.peers.make_room(bytes)
    }

    async fn compute(&self, priority: Priority, work: host::Job) {
        self.peers.compute(priority, work).await;
    }
}

/// The expressions that these take read the branch's columns.
impl Branch {
    pub fn of_log(table: &Table) -> Self {
        let columns = table.schema.ids().map(|column| Expr::column(table, column)).collect();
        Self { source: Source::Log, filter: Vec::new(), columns }
    }

    pub fn filtered(&self, tests: &[Expr]) -> Result<Self> {
        let mut branch = self.clone();
        branch.filter.extend(Expr::substitute_all(tests, &self.columns)?);
        branch.filter.retain(|test| test.as_number() != Some(1));
        Ok(branch)
    }

    pub fn projected(self, columns: &[Expr]) -> Result<Self> {
        Ok(Self { columns: Expr::substitute_all(columns, &self.columns)?, ..self })
    }

    pub fn extended(&self, columns: &[Expr]) -> Result<Self> {
        let mut branch = self.clone();
        branch.columns.extend(Expr::substitute_all(columns, &self.columns)?);
        Ok(branch)
    }

    fn may_have_rows(&self) -> bool {
        !self.filter.iter().any(|test| matches!(test.node, Node::Literal(_)))
    }

    pub fn optional(&self, expr: &Option<Expr>) -> Result<Option<Expr>> {
        expr.as_ref().map(|expr| expr.substitute(&self.columns)).transpose()
    }

    /// A count of what is never NULL becomes a count of rows, which every rollup has.
    pub fn argument(&self, argument: &Option<Expr>, is_counted: bool, table: &Table) -> Result<Option<Expr>> {
        let may_be_null = |value: &Expr| match &value.node {
            &Node::Column(column) => table.schema.column(column).nullable,
            Node::Literal(literal) => *literal == Literal::Null,
            Node::Apply(..) => true,
        };
        Ok(self.optional(argument)?.filter(|value| !is_counted || may_be_null(value)))
    }

    fn measures(&self, job: &Job, table: &Table) -> Result<Vec<Measure>> {
        let measure = |Measure { kind, argument, filter }: &Measure| {
            let argument = self.argument(argument, *kind == Kind::Count, table)?;
            Ok(Measure { kind: *kind, argument, filter: self.optional(filter)? })
        };
        job.measures.iter().map(measure).collect()
    }

    fn jobs(&self, job: &Job, table: &Table) -> Result<Vec<Job>> {
        let measures = self.measures(job, table)?;
        split(Job::new(table.id, &self.filter, Expr::substitute_all(&job.keys, &self.columns)?, measures))
    }

    /// Does at the root what the peers do for a branch of the log.
    fn partial(&self, job: &Job, numbers: &[i64]) -> Result<Partial> {
        let schema =
            Schema::lookup(vec![("number".into(), Type::BigInt, false)]).expect("one column will do");
        let table =
            Arc::new(Table { id: TableId(0), name: String::new(), schema, labels: Labels::default() });
        let measures = self.measures(job, &table)?;
        let mut grouper = Grouper::new(&Expr::substitute_all(&job.keys, &self.columns)?, &table)?;
        let mut accumulators =
            measures.iter().map(|measure| Accumulator::new(measure, &table)).collect::<Result<Vec<_>>>()?;
        for rows in numbers.chunks(BATCH_ROWS) {
            checkpoint(grouper.bytes())?;
            let pass = |rows: Vec<i64>, test| Ok::<_, Error>(pick(&rows, &passing(&rows, test)?));
            let (rows, mut groups) = (self.filter.iter().try_fold(rows.to_vec(), pass)?, Vec::new());
            grouper.number(&batch(rows.clone()), &mut groups)?;
            for (measure, accumulator) in measures.iter().zip(&mut accumulators) {
                let all = || Ok((0..rows.len()).collect());
                let kept = measure.filter.as_ref().map_or_else(all, |test| passing(&rows, test))?;
                checkpoint(accumulator.bytes().max(grouper.len() * measure.group_bytes()))?;
                accumulator.update(&batch(pick(&rows, &kept)), Some(&pick(&groups, &kept)), grouper.len())?;
            }
        }
        let finish = |(measure, accumulator): (&Measure, Accumulator)| {
            checkpoint(grouper.len() * measure.group_bytes()).map(|()| accumulator.finish(grouper.len()))
        };
        let states = measures.iter().zip(accumulators).map(finish).collect::<Result<_>>()?;
        Ok(Partial::new(grouper.finish()?, states))
    }
}

fn batch(values: Vec<i64>) -> Batch {
    Batch {
        rows: values.len(),
        columns: vec![(ColumnId(0), Input::Values(Values::Words { values, nulls: None }))],
    }
}

fn passing(rows: &[i64], test: &Expr) -> Result<Vec<usize>> {
    let column: ArrayRef = Arc::new(Int64Array::from(rows.to_vec()));
    let truths = test.evaluate(&[column], rows.len())?;
    Ok(holds(truths.as_boolean_opt().ok_or(Error::Mismatch)?).set_indices().collect())
}

fn pick<T: Copy>(values: &[T], places: &[usize]) -> Vec<T> {
    places.iter().map(|&place| values[place]).collect()
}
