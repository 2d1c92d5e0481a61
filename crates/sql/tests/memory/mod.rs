//! Tables in memory, behind the same [`Scatter`] as a cluster's.

use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use aggregate::{Accumulator, Ask, Batch, Grouper, Input, Job, Partial, Reply, Result, Scatter};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{filter, filter_record_batch};
use layout::{ColumnId, Labels, Table, TableId, Values};
use shardcount_sql::{Planner, SqlError, Statement};

/// What `now()` gives: 2027-01-04 00:00:00.
const NOW: Duration = Duration::from_secs(1_799_020_800);

#[derive(Default)]
pub struct Memory {
    /// Each batch is a task of its own.
    pub tables: Vec<(Arc<Table>, Vec<RecordBatch>)>,
    pub jobs: Mutex<Vec<Job>>,
}

impl Memory {
    pub fn create(&mut self, ddl: &str) {
        let Ok(Statement::CreateTable { name, schema, .. }) = self.plan(ddl) else { panic!("{ddl}") };
        let table = Table { id: TableId(self.tables.len() as u64), name, schema, labels: Labels::default() };
        self.tables.push((Arc::new(table), Vec::new()));
    }

    pub fn plan(&self, text: &str) -> Result<Statement, SqlError> {
        let find =
            |name: &str| self.tables.iter().map(|(table, _)| table).find(|table| table.name == name).cloned();
        Planner::shared().plan(text, &find, UNIX_EPOCH + NOW)
    }
}

#[async_trait::async_trait]
impl Scatter for Memory {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        self.jobs.lock().unwrap().push(job.clone());
        let (table, batches) = &self.tables[job.table.0 as usize];
        let replies = batches.iter().map(|rows| partial(table, job, rows.clone())?.answer(job, ask));
        Reply::merge(replies.collect::<Result<_>>()?)
    }
}

fn values(table: &Table, rows: &RecordBatch, column: ColumnId) -> Values {
    Values::from_arrow(table, column, rows.column(column.0.into())).unwrap()
}

fn batch(table: &Table, rows: &RecordBatch) -> Batch {
    let columns = table.schema.ids().map(|column| (column, Input::Values(values(table, rows, column))));
    Batch { rows: rows.num_rows(), columns: columns.collect() }
}

fn passing(test: &expr::Expr, rows: &RecordBatch) -> Result<BooleanArray> {
    Ok(test.evaluate(rows.columns(), rows.num_rows())?.as_boolean().clone())
}

fn partial(table: &Arc<Table>, job: &Job, mut rows: RecordBatch) -> Result<Partial> {
    for range in &job.ranges {
        let words = values(table, &rows, range.column);
        let within =
            (0..words.len()).map(|row| words.word(row).map(|word| range.lo <= word && word <= range.hi));
        rows = filter_record_batch(&rows, &within.collect())?;
    }
    for test in &job.filters {
        rows = filter_record_batch(&rows, &passing(test, &rows)?)?;
    }
    let (mut grouper, mut numbers) = (Grouper::new(&job.keys, table)?, Vec::new());
    grouper.number(&batch(table, &rows), &mut numbers)?;
    let numbers = arrow::array::UInt32Array::from(numbers);
    let mut states = Vec::new();
    for measure in &job.measures {
        let all = || Ok(BooleanArray::from(vec![true; rows.num_rows()]));
        let kept = measure.filter.as_ref().map_or_else(all, |test| passing(test, &rows))?;
        let numbers = filter(&numbers, &kept)?;
        let numbers = numbers.as_primitive::<arrow::datatypes::UInt32Type>().values();
        let mut accumulator = Accumulator::new(measure, table)?;
        accumulator.update(
            &batch(table, &filter_record_batch(&rows, &kept)?),
            Some(numbers),
            grouper.len(),
        )?;
        states.push(accumulator.finish(grouper.len()));
    }
    Ok(Partial::new(grouper.finish()?, states))
}
