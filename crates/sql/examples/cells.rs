//! What the rounds of a top-k cost the relays and the root of a whole fleet, with no disk or network.
//!
//! `cargo run --release --example cells -- ROWS HOURS SHAPE...`, for a week of so many rows of which so many hours are
//! asked about. Each cell has its own switches, as on a cluster, and a few of their appends stray to the next.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the real clock, and wants new data")]

use std::sync::{Arc, OnceLock};
use std::time::{Instant, SystemTime};

use aggregate::*;
use bench::logs::{self, Append, HOUR, Rows, World};
use layout::{ColumnId, Labels, Schema, Table, TableId, Type, Values};
use rayon::prelude::*;
use shardcount_sql::{Planner, Statement};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CELLS: usize = 64;
const SLICES: usize = 10;
/// A group holds about this many hours of its cell's rows.
const GROUP_HOURS: i64 = 34;
const STRAYS: usize = 500;

/// Two keys and a measure, of the rows that a shape selects.
fn select(shape: &str, rows: Rows) -> Vec<[i64; 3]> {
    match (shape, rows) {
        ("ports", Rows::Errors(rows)) => {
            let rows = rows.iter().filter(|row| row.code == 1);
            rows.map(|row| [row.switch.into(), row.port.into(), row.occurrences.into()]).collect()
        }
        ("subscribers", Rows::Traffic(rows)) => {
            rows.iter().filter(|row| row.up).map(|row| [row.subscriber.into(), 0, row.bytes]).collect()
        }
        ("networks", Rows::Traffic(rows)) => {
            rows.iter().map(|row| [row.dst_asn.into(), 0, row.bytes]).collect()
        }
        _ => panic!("the shapes are ports, subscribers and networks"),
    }
}

struct Fleet {
    shape: String,
    table: Arc<Table>,
    world: World,
    /// By cell, then by group.
    appends: Vec<Vec<Vec<Append>>>,
    partials: OnceLock<Vec<Vec<Partial>>>,
}

impl Fleet {
    fn new(shape: String, table: Arc<Table>, rows: u64, hours: i64) -> Fleet {
        let world = World::new(rand::random());
        let (end, mut appends) = (world.week().end, vec![vec![Vec::new(); 5]; CELLS]);
        let wanted = if shape == "ports" { logs::Table::Errors } else { logs::Table::Traffic };
        for (number, mut append) in world.history(rows, 0, logs::SWITCHES.into()).bulk.into_iter().enumerate()
        {
            let (from, to) = (append.arrival.start.max(end - hours * HOUR), append.arrival.end);
            if append.table == wanted && from < to {
                append.rows = (i64::from(append.rows) * (to - from) / (to - append.arrival.start)) as u32;
                let cell = (usize::from(append.switches.first) + usize::from(number % STRAYS == 0)) % CELLS;
                appends[cell][((end - to) / HOUR / GROUP_HOURS) as usize].push(append);
            }
        }
        Fleet { shape, table, world, appends, partials: OnceLock::new() }
    }

    fn partials_of(&self, group: &[Append], job: &Job, ask: &Ask) -> Vec<Partial> {
        let rows: Vec<_> =
            group.iter().flat_map(|append| select(&self.shape, self.world.rows(append))).collect();
        let partial = |slice: usize| {
            let column = |id: usize| {
                let values = rows.iter().skip(slice).step_by(SLICES).map(|row| row[id]).collect();
                (ColumnId(id as u16), Input::Values(Values::Words { values, nulls: None }))
            };
            let count = rows.iter().skip(slice).step_by(SLICES).len();
            let (batch, mut numbers) =
                (Batch { rows: count, columns: (0..3).map(column).collect() }, Vec::new());
            let mut grouper = Grouper::new(&job.keys, &self.table)?.repeating(ask.lets_keys_repeat(job));
            grouper.number(&batch, &mut numbers)?;
            let mut sum = Accumulator::new(&job.measures[0], &self.table)?;
            sum.update(&batch, Some(&numbers), grouper.len())?;
            let states = vec![sum.finish(grouper.len())];
            Ok(Partial::new(grouper.finish()?, states))
        };
        (0..SLICES).map(partial).collect::<Result<_>>().unwrap()
    }
}

/// Reads and merges replies, and says how many kB they were and how many ms that took.
fn merge(sent: &[Vec<u8>]) -> (Reply, usize, f64) {
    let start = Instant::now();
    let merged = Reply::merge(sent.iter().map(|sent| postcard::from_bytes(sent).unwrap()).collect()).unwrap();
    (merged, sent.iter().map(Vec::len).sum::<usize>() / 1000, start.elapsed().as_secs_f64() * 1e3)
}

#[async_trait::async_trait]
impl Scatter for Fleet {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let of_cell = |groups: &Vec<Vec<Append>>| {
            groups.iter().flat_map(|group| self.partials_of(group, job, ask)).collect()
        };
        let cells = self.partials.get_or_init(|| self.appends.par_iter().map(of_cell).collect());
        let (mut sent, mut relays) = (Vec::new(), Vec::new());
        for tasks in cells {
            let answer = |task: &Partial| postcard::to_stdvec(&task.answer(job, ask).unwrap()).unwrap();
            let (mut merged, kilobytes, millis) = merge(&tasks.iter().map(answer).collect::<Vec<_>>());
            merged.thin(CELLS);
            sent.push(postcard::to_stdvec(&merged).unwrap());
            relays.push((kilobytes, millis));
        }
        relays.sort_by(|a, b| a.1.total_cmp(&b.1));
        let ((relay_kilobytes, relay_millis), (merged, kilobytes, millis)) =
            (relays[CELLS / 2], merge(&sent));
        println!(
            "  median relay {relay_kilobytes:6} kB {relay_millis:6.1} ms, root {kilobytes:6} kB {millis:6.1} ms"
        );
        Ok(merged)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut arguments = std::env::args().skip(1);
    let [rows, hours] =
        [(); 2].map(|()| arguments.next().and_then(|it| it.parse().ok()).expect("ROWS HOURS"));
    let columns = ["a", "b", "x"].map(|name| (name.into(), Type::BigInt, false));
    let schema = Schema::new(columns.into(), None, Vec::new()).unwrap();
    let table = Arc::new(Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() });
    for shape in arguments {
        let (keys, limit) = match &*shape {
            "ports" => ("a, b", 25),
            "subscribers" => ("a", 100),
            _ => ("a", 20),
        };
        let text = format!("SELECT {keys}, sum(x) AS n FROM t GROUP BY {keys} ORDER BY n DESC LIMIT {limit}");
        let plan = Planner::shared().plan(&text, &|_: &str| Some(table.clone()), SystemTime::now());
        let Ok(Statement::Query(query)) = plan else { panic!("{text} is not a query") };
        println!("{shape}, a line for each round");
        query.run(Arc::new(Fleet::new(shape, table.clone(), rows, hours as i64))).await.unwrap();
    }
}
