//! Times the kernels and drivers on generated logs, on one core, with no disk or network.
//!
//! `cargo run --release --example kernels -- ROWS QUERY...`. Rows are dealt into tasks of about a
//! million, as on a cluster. Selecting rows belongs to other crates, and is not timed.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the real clock, and wants new data")]

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use aggregate::*;
use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{cast, concat_batches, take, take_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use bench::logs::{self, World};
use expr::Expr;
use layout::{ColumnId, HOUR, LabelCounter, Labels, Table, TableId, Texts, Values};
use rayon::prelude::*;
use shardcount_sql::{Planner, Statement};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const STRIPE_ROWS: u32 = 250_000;

#[derive(Default)]
struct Tally {
    partials: Vec<Partial>,
    /// Filters, keys, measures, answers (with their encoding), and merges (with their decoding).
    times: [Duration; 5],
    rounds: usize,
    bytes: usize,
}

struct Cluster {
    table: Arc<Table>,
    tasks: Vec<Vec<RecordBatch>>,
    tally: Mutex<Tally>,
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

fn words(array: &ArrayRef) -> Vec<i64> {
    cast(array, &DataType::Int64).unwrap().as_primitive::<Int64Type>().values().to_vec()
}

impl Cluster {
    fn generate(rows: u64) -> Self {
        let ddl = include_str!("../../../examples/larchmont/schema.sql");
        let ddl = &ddl[ddl.find("CREATE TABLE traffic").unwrap()..];
        let plan =
            Planner::shared().plan(&ddl[..ddl.find(");\n").unwrap() + 1], &|_: &str| None, SystemTime::now());
        let Ok(Statement::CreateTable { name, schema, .. }) = plan else { panic!("the schema has changed") };
        let mut table = Table { id: TableId(1), name, schema, labels: Labels::default() };

        let world = World::new(rand::random());
        let mut appends = world.history(rows, 0, 28).bulk;
        appends.retain(|append| append.table == logs::Table::Traffic);
        for (column, text) in LabelCounter::default().observe(&table, &world.record_batch(&appends[0])) {
            table.labels.admit(column, &text);
        }
        let slices = |appends: &[logs::Append]| {
            let batches: Vec<_> = appends.iter().map(|append| world.record_batch(append)).collect();
            let stripe = concat_batches(&batches[0].schema(), &batches).unwrap();
            let (times, switches) = (words(stripe.column(0)), words(stripe.column(1)));
            let mut order: Vec<u32> = (0..stripe.num_rows() as u32).collect();
            order.sort_by_key(|&row| (times[row as usize] / HOUR, switches[row as usize]));
            let slice = |first| order.iter().copied().skip(first).step_by(10).collect::<UInt32Array>();
            (0..10).map(|first| take_record_batch(&stripe, &slice(first)).unwrap()).collect::<Vec<_>>()
        };
        let per_stripe = (appends.len() as u64 * u64::from(STRIPE_ROWS)).div_ceil(rows) as usize;
        let stripes: Vec<_> = appends.par_chunks(per_stripe).map(slices).collect();
        let groups = rows.div_ceil(10_000_000) as usize;
        let task = |task: usize| {
            stripes.iter().skip(task / 10).step_by(groups).map(|all| all[task % 10].clone()).collect()
        };
        Self { table: Arc::new(table), tasks: (0..groups * 10).map(task).collect(), tally: Mutex::default() }
    }

    fn batch(&self, slice: &RecordBatch, exprs: &[Expr], rows: &[u32]) -> Batch {
        let input = |id: ColumnId| {
            let array = take(slice.column(id.0.into()), &UInt32Array::from(rows.to_vec()), None).unwrap();
            if let Some(texts) = array.as_string_opt::<i32>() {
                return Input::Values(Values::Texts(
                    Texts::from_strings(texts, self.table.labels.of(id)).unwrap(),
                ));
            }
            let values = words(&array);
            if self.table.schema.time() != Some(id) || !exprs.iter().all(|expr| expr.needs_only_hour_of(id)) {
                return Input::Values(Values::Words { values, nulls: array.nulls().cloned() });
            }
            let hours = values.chunk_by(|a, b| a / HOUR == b / HOUR);
            let run = |end: &mut u32, run: &[i64]| {
                *end += run.len() as u32;
                Some((Some(run[0] / HOUR * HOUR), *end))
            };
            let (values, ends) = hours.scan(0, run).unzip();
            Input::Runs { values, ends }
        };
        Batch {
            rows: rows.len(),
            columns: exprs.iter().flat_map(Expr::columns).map(|id| (id, input(id))).collect(),
        }
    }

    fn partial(
        &self,
        job: &Job,
        ask: &Ask,
        slices: &[RecordBatch],
        times: &mut [Duration; 5],
    ) -> Result<Partial> {
        assert!(job.measures.iter().all(|measure| measure.filter.is_none()), "FILTER is not timed here");
        let tests =
            job.filters.iter().map(|test| Predicate::new(test, &self.table)).collect::<Result<Vec<_>>>()?;
        let mut grouper = Grouper::new(&job.keys, &self.table)?.repeating(ask.lets_keys_repeat(job));
        let mut measures = job
            .measures
            .iter()
            .map(|each| Accumulator::new(each, &self.table))
            .collect::<Result<Vec<_>>>()?;
        for slice in slices {
            let mut rows: Vec<u32> = (0..slice.num_rows() as u32).collect();
            for range in &job.ranges {
                let words = words(slice.column(range.column.0.into()));
                rows.retain(|&row| (range.lo..=range.hi).contains(&words[row as usize]));
            }
            for (test, expr) in tests.iter().zip(job.filters.chunks(1)) {
                let batch = self.batch(slice, expr, &rows);
                let bits = timed(&mut times[0], || test.test(&batch))?;
                rows =
                    (0..rows.len()).filter(|i| bits[i / 64] >> (i % 64) & 1 == 1).map(|i| rows[i]).collect();
            }
            let (batch, mut numbers) = (self.batch(slice, &job.keys, &rows), Vec::new());
            timed(&mut times[1], || grouper.number(&batch, &mut numbers))?;
            for (accumulator, measure) in measures.iter_mut().zip(&job.measures) {
                let batch = self.batch(slice, measure.argument.as_slice(), &rows);
                timed(&mut times[2], || accumulator.update(&batch, Some(&numbers), grouper.len()))?;
            }
        }
        let states =
            timed(&mut times[2], || measures.into_iter().map(|each| each.finish(grouper.len())).collect());
        Ok(Partial::new(grouper.finish()?, states))
    }
}

#[async_trait::async_trait]
impl Scatter for Cluster {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let Tally { partials, times, rounds, bytes } = &mut *self.tally.lock().unwrap();
        if partials.is_empty() {
            *partials =
                self.tasks.iter().map(|task| self.partial(job, ask, task, times)).collect::<Result<_>>()?;
        }
        let answer = |partial: &Partial| Ok(postcard::to_stdvec(&partial.answer(job, ask)?).unwrap());
        let sent = timed(&mut times[3], || partials.iter().map(answer).collect::<Result<Vec<_>>>())?;
        *rounds += 1;
        *bytes += sent.iter().map(Vec::len).sum::<usize>();
        timed(&mut times[4], || {
            Reply::merge(sent.iter().map(|sent| postcard::from_bytes(sent).unwrap()).collect())
        })
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut arguments = std::env::args().skip(1);
    let cluster =
        Arc::new(Cluster::generate(arguments.next().and_then(|rows| rows.parse().ok()).expect("ROWS")));
    let rows = cluster.tasks.iter().flatten().map(RecordBatch::num_rows).sum::<usize>() as f64;
    println!("{rows} rows in {} tasks; times are ns a row, but merging is ms in all", cluster.tasks.len());
    println!("filter    keys measure  answer   merge  rounds   B/row  kept MB");
    for text in arguments {
        let plan = Planner::shared().plan(&text, &|_: &str| Some(cluster.table.clone()), SystemTime::now());
        let Statement::Query(query) = plan.unwrap() else { panic!("{text} is not a query") };
        query.run(cluster.clone()).await.unwrap();
        let Tally { partials, times, rounds, bytes } = std::mem::take(&mut *cluster.tally.lock().unwrap());
        times[..4].iter().for_each(|time| print!("{:6.2}  ", time.as_nanos() as f64 / rows));
        let (merge, kept) =
            (times[4].as_secs_f64() * 1e3, partials.iter().map(Partial::bytes).max().unwrap());
        println!("{merge:6.1}  {rounds:6}  {:6.3}  {:7.1}  {text}", bytes as f64 / rows, kept as f64 / 1e6);
    }
}
