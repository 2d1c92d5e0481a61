//! What a query costs at the root: planning it, and running what is above its aggregates. The peers' replies
//! are recorded beforehand and played back, so that their work is not timed.
//!
//!     cargo bench -p shardcount-sql

#![allow(clippy::disallowed_methods, reason = "a benchmark")]

#[path = "../tests/memory/mod.rs"]
mod memory;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use aggregate::{Ask, Job, Reply, Result, Scatter};
use arrow::array::RecordBatch;
use bench::logs::World;
use datafusion::prelude::{SessionConfig, SessionContext};
use memory::Memory;
use shardcount_sql::Statement;

const RUNS: usize = 1000;
const PARAMETERS: [(&str, &str); 11] = [
    (":from", "TIMESTAMP '2000-01-01 09:15:00.250'"),
    (":to", "TIMESTAMP '2100-01-01 17:03:10.125'"),
    (":region", "'north'"),
    (":switch", "0"),
    (":code", "'CRC_ERROR'"),
    (":pattern", "'%link%'"),
    (":subscriber", "0"),
    (":port", "443"),
    (":rtt", "20000"),
    (":asn", "64512"),
    (":app", "'web'"),
];

/// Records the replies of `source`, or plays them back if there is none.
struct Tape {
    source: Option<Arc<Memory>>,
    replies: Mutex<VecDeque<Reply>>,
}

#[async_trait::async_trait]
impl Scatter for Tape {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let Some(source) = &self.source else { return Ok(self.replies.lock().unwrap().pop_front().unwrap()) };
        let reply = source.scatter(job, ask).await?;
        self.replies.lock().unwrap().push_back(reply.clone());
        Ok(reply)
    }
}

fn larchmont() -> Memory {
    let mut memory = Memory::default();
    let statements = include_str!("../../../examples/larchmont/schema.sql").split(";\n");
    statements.filter(|statement| statement.contains("CREATE TABLE")).for_each(|ddl| memory.create(ddl));
    let world = World::new(1);
    for append in world.history(100_000, 0, 1).bulk {
        let rows = world.record_batch(&append);
        let fitting =
            memory.tables.iter_mut().find(|(table, _)| table.schema.columns().len() == rows.num_columns());
        fitting.unwrap().1.push(rows);
    }
    memory
}

/// For comparison: DataFusion as it comes, on one partition and empty tables. It lacks some of the functions.
async fn stock(memory: &Memory, text: &str) -> Option<Vec<Duration>> {
    let context = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
    for (table, _) in &memory.tables {
        context.register_batch(&table.name, RecordBatch::new_empty(table.schema.arrow())).ok()?;
    }
    let mut times = Vec::new();
    for _ in 0..RUNS {
        let started = Instant::now();
        context.sql(text).await.ok()?.collect().await.ok()?;
        times.push(started.elapsed());
    }
    Some(times)
}

fn median_and_p99(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    format!("{:>6} {:>6}", times[RUNS / 2].as_micros(), times[RUNS * 99 / 100].as_micros())
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let started = Instant::now();
    Memory::default().plan("SELECT 1").unwrap();
    println!("the first statement, which builds the planner: {:?}", started.elapsed());
    let memory = Arc::new(larchmont());
    println!("{:<20} {:>5}  median and p99 in µs: planning, running, stock DataFusion", "query", "rows");
    for entry in include_str!("../../../examples/larchmont/queries.sql").split("\n\n-- ").skip(1) {
        let (title, text) = entry.split_once('\n').unwrap();
        let text = PARAMETERS.iter().fold(text.to_owned(), |text, (name, value)| text.replace(name, value));
        let plan = || match memory.plan(&text).unwrap() {
            Statement::Query(query) => query,
            other => panic!("{other:?}"),
        };
        let recording = Arc::new(Tape { source: Some(memory.clone()), replies: Mutex::default() });
        let rows = plan().run(recording.clone()).await.unwrap().rows();
        let (mut planning, mut running) = (Vec::new(), Vec::new());
        for _ in 0..RUNS {
            let replies = Mutex::new(recording.replies.lock().unwrap().clone());
            let started = Instant::now();
            let query = plan();
            planning.push(started.elapsed());
            let started = Instant::now();
            query.run(Arc::new(Tape { source: None, replies })).await.unwrap();
            running.push(started.elapsed());
        }
        let name = title.split(' ').next().unwrap();
        let stock = stock(&memory, &text).await.map(median_and_p99).unwrap_or_default();
        println!("{name:<20} {rows:>5} {}  {}  {stock}", median_and_p99(planning), median_and_p99(running));
    }
}
