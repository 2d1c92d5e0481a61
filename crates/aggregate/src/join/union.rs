//! Aggregates a union of branches as if it were one table.
//!
//! Replies may be merged in any grouping, and no round relies on how the rows are cut into tasks. So the rounds of top-k
//! and of quantiles need not know that each of their questions goes to several jobs.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use async_trait::async_trait;
use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt, stream};
use host::Priority;
use layout::{ColumnId, Labels, Schema, Table, TableId, Type, Values};

use crate::expr::{checkpoint, holds};
use crate::{
    Accumulator, Aggregation, Ask, Batch, Error, Expr, Finished, Grouper, Input, Job, Kind, Literal, Measure,
    Node, Op, Partial, Reply, Result, Scatter,
};

/// How many branches are asked at a time.
const AT_ONCE: usize = 2;
/// For the maps of one job. The root holds a copy for each peer that it is sending to.
const MAP_BYTES: usize = 4 << 20;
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

pub(super) struct Union<'a> {
    branches: Vec<Arc<Branch>>,
    table: Arc<Table>,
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

impl Union<'_> {
    pub async fn aggregate(
        branches: Vec<Branch>,
        mut aggregation: Aggregation,
        table: &Arc<Table>,
        peers: &dyn Scatter,
    ) -> Result<Finished> {
        let tests = std::mem::take(&mut aggregation.filter);
        let narrow =
            move || branches.iter().map(|branch| branch.filtered(&tests)).collect::<Result<Vec<_>>>();
        let branches =
            compute(peers, narrow).await?.into_iter().filter(Branch::may_have_rows).map(Arc::new).collect();
        aggregation.run(&Union { branches, table: table.clone(), peers }).await
    }

    async fn ask(&self, branch: Arc<Branch>, job: &Job, ask: &Ask) -> Result<Reply> {
        let (job, table) = (job.clone(), self.table.clone());
        match branch.source.clone() {
            Source::Log => {
                self.peers.scatter(&compute(self.peers, move || branch.job(&job, &table)).await?, ask).await
            }
            Source::Numbers(numbers) => {
                let ask = ask.clone();
                compute(self.peers, move || branch.partial(&job, &numbers)?.answer(&job, &ask)).await
            }
        }
    }
}

#[async_trait]
impl Scatter for Union<'_> {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        assert!(job.ranges.is_empty() && job.filters.is_empty(), "the branches have the filter");
        let asked: Vec<_> = self.branches.iter().map(|branch| self.ask(branch.clone(), job, ask)).collect();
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

    fn job(&self, job: &Job, table: &Table) -> Result<Job> {
        let measures = self.measures(job, table)?;
        let job = Job::new(table.id, &self.filter, Expr::substitute_all(&job.keys, &self.columns)?, measures);
        if job.expressions().map(map_bytes).sum::<usize>() > MAP_BYTES {
            return Err(Error::JoinTooLarge);
        }
        Ok(job)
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
                accumulator.update(&batch(pick(&rows, &kept)), Some(&pick(&groups, &kept)), grouper.len())?;
            }
        }
        let states = accumulators.into_iter().map(|accumulator| accumulator.finish(grouper.len())).collect();
        Ok(Partial::new(grouper.finish()?, states))
    }
}

fn map_bytes(expr: &Expr) -> usize {
    let own = if let Node::Apply(Op::Lookup(map), _) = &expr.node { map.packed_bytes() } else { 0 };
    own + expr.operands().iter().map(map_bytes).sum::<usize>()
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
