//! The rounds that a top-k takes at the size of a cell, with no peers: `tops_of_a_cell SHAPE [LEADS] [feed]`.
//!
//! Whether bounds settle a top depends on how the keys fall into tasks, which a small cluster does not show. The rows are
//! drawn as the benchmark draws them, and each task has one slice of some bulk appends, or else of a feed.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use expr::Expr;
use layout::{ColumnId, Labels, Schema, Table, TableId, Type, Values};
use shardcount_aggregate::*;
use xxhash_rust::xxh3::xxh3_64;

const PEERS: usize = 140;
const SWITCHES: usize = 9000;
/// Of one slice.
const ROWS_OF_AN_APPEND: usize = 10_000;
const ROWS_OF_A_LEAD: usize = 11_400_000;
/// Each tenth of the flows' median bytes.
const MEDIANS: [f64; 10] = [130.0, 130.0, 6e3, 6e3, 6e3, 17e3, 25e3, 100e3, 420e3, 600e3];

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Apart,
    Beside,
    Plain,
}

struct Cell {
    table: Arc<Table>,
    shape: String,
    way: Way,
    is_feed: bool,
    rows_of_a_task: usize,
    /// For each lead, what its tasks have kept.
    kept: Vec<Mutex<Vec<Option<Scanned>>>>,
    /// In this round: passes over a task's keys, rows that were measured, and bytes to the relay.
    work: [AtomicUsize; 3],
}

fn batch(keys: &[i64], values: &[i64]) -> Batch {
    let input = |words: &[i64]| Input::Values(Values::Words { values: words.to_vec(), nulls: None });
    Batch { rows: keys.len(), columns: vec![(ColumnId(0), input(keys)), (ColumnId(1), input(values))] }
}

impl Cell {
    fn rows(&self, task: usize) -> (Vec<i64>, Vec<i64>) {
        let (mut draws, mut peer) = ((task as u64) << 32, 0);
        let mut unit = || {
            draws += 1;
            (xxh3_64(&draws.to_le_bytes()) >> 11) as f64 / (1u64 << 53) as f64
        };
        let by_zipf = |unit: f64, keys: f64| (0.5 * (2.0 * keys).powf(unit)).round() as i64;
        let by_rank =
            |unit: f64| (0.76 + unit * 37.4).powf(2.5).round().clamp(1.0, SWITCHES as f64) as usize - 1;
        let of_peers = Vec::from_iter((0..PEERS).map(|peer| {
            let shares = (peer..SWITCHES).step_by(PEERS).map(|rank| (1.0 + rank as f64).powf(-0.6));
            Vec::from_iter(shares.scan(0.0, |sum, share| Some(*sum + share).inspect(|&new| *sum = new)))
        }));
        let row = |row: usize| {
            if row.is_multiple_of(if self.is_feed { 3 } else { ROWS_OF_AN_APPEND }) {
                peer = by_rank(unit()) % PEERS;
            }
            let key = match self.shape.as_str() {
                "networks" => by_zipf(unit(), 6e4),
                "far" | "destinations" => by_zipf(unit(), 4e6),
                _ => {
                    let point = unit() * of_peers[peer].last().expect("it has switches");
                    let switch = peer + PEERS * of_peers[peer].partition_point(|&sum| sum < point);
                    64 * switch as i64 + by_zipf(unit(), 45.0)
                }
            };
            let key = if self.shape == "pairs" { key << 22 | by_zipf(unit(), 4e6) } else { key };
            let normal = (-2.0 * (1.0 - unit()).ln()).sqrt() * (std::f64::consts::TAU * unit()).cos();
            let median = MEDIANS[(unit() * 10.0) as usize];
            (key, (median * (if median < 1e3 { 0.5 } else { 2.2 } * normal).exp()).min(5e10) as i64)
        };
        (0..self.rows_of_a_task).map(row).unzip()
    }

    fn plainly(&self, job: &Job, keys: &[i64], values: &[i64]) -> Result<Partial> {
        let (grouper, mut numbers) = (Grouper::new(&job.keys, &self.table)?, Vec::new());
        let (mut grouping, rows) = (Grouping::new(grouper, &job.measures, &self.table)?, batch(keys, values));
        grouping.number(&rows, &mut numbers)?;
        let groups = grouping.groups();
        grouping.accumulators[0].update(&rows, Some(&numbers), groups)?;
        self.work[1].fetch_add(keys.len(), Relaxed);
        grouping.finish().map(|(keys, states)| Partial::new(keys, states))
    }

    fn scan(&self, task: usize, job: &Job, ask: &Ask) -> Result<Scanned> {
        let ((keys, values), table) = (self.rows(task), &self.table);
        let batches = || keys.chunks(4096).zip(values.chunks(4096)).map(|(keys, values)| batch(keys, values));
        let picked =
            |all: &[i64], bits: &[u64]| Vec::from_iter(pack::places(bits).iter().map(|&at| all[at as usize]));
        let (argument, mut sums) =
            (Expr::column(table, ColumnId(1)), Accumulator::new(&job.measures[0], table)?);
        self.work[0].fetch_add(1, Relaxed);
        match ask.screening().filter(|_| self.way != Way::Plain) {
            Some(Screening::Only(pools)) => {
                let mut pooler = Pooler::new(&job.keys, table, keys.len())?;
                batches().try_for_each(|rows| pooler.add(&rows))?;
                let bits = pooler.finish().only(&pools).next(keys.len())?;
                let partial = self.plainly(job, &picked(&keys, &bits), &picked(&values, &bits))?;
                return Ok(Scanned::of_pools(partial, Some(Unread::all_but(pools))));
            }
            Some(Screening::Bounding { depth, .. }) if self.way == Way::Beside => {
                let mut skimmer =
                    Skimmer::new(&job.keys, (Some(&argument), false), table, keys.len(), depth, false)?;
                for rows in batches() {
                    let mut numbers = Vec::new();
                    skimmer.number(&rows, &mut numbers)?;
                    sums.update(&rows, Some(&numbers), skimmer.groups())?;
                }
                let states = vec![sums.finish(skimmer.groups())];
                if let Some(Skimmed { keys, states, unread, .. }) = skimmer.finish(states)? {
                    return Ok(Scanned::bounded(Partial::new(keys, states), unread, ask));
                }
            }
            Some(Screening::Bounding { depth, .. }) => {
                let mut grader = Grader::new(&argument, false, table)?;
                batches().take(2).try_for_each(|rows| grader.sample(&rows))?;
                assert!(grader.choose_unit());
                batches().try_for_each(|rows| grader.grade(&rows))?;
                let (grades, unit) = grader.finish().expect("no value is NULL");
                let mut screen = Screen::new(&job.keys, table, keys.len(), Some(&grades), depth, false)?;
                batches().try_for_each(|rows| screen.add(&rows))?;
                if let Some((mut chosen, groups, bounds)) = screen.finish()? {
                    let ((bits, packed), mut numbers) = (chosen.next(keys.len())?, Vec::new());
                    packed.decode_narrow(0..packed.len(), &mut numbers);
                    let read = picked(&values, &bits);
                    sums.update(&batch(&read, &read), Some(&numbers), groups.len())?;
                    self.work[1].fetch_add(read.len(), Relaxed);
                    let states = vec![sums.finish(groups.len())];
                    return Ok(Scanned::bounded(Partial::new(groups, states), Some((bounds, unit)), ask));
                }
            }
            None => {}
        }
        Ok(self.plainly(job, &keys, &values)?.into())
    }

    fn lead(&self, lead: usize, job: &Job, ask: &Ask) -> Result<Reply> {
        let (mut kept, mut replies) = (self.kept[lead].lock().expect("no thread has panicked"), Vec::new());
        for (task, kept) in (lead * kept.len()..).zip(kept.iter_mut()) {
            match kept.as_ref().map_or(Lack::Everything, |kept| kept.lack(ask)) {
                Lack::Nothing => {}
                Lack::Groups(rest) => replies.push(self.scan(task, job, &rest)?.answer(job, &rest)?),
                Lack::Everything => *kept = Some(self.scan(task, job, ask)?),
            }
            replies.extend(kept.iter().map(|kept| kept.answer(job, ask)).collect::<Result<Vec<_>>>()?);
        }
        let mut reply = Reply::merge(replies)?;
        reply.share(ask, PEERS)?;
        self.work[2].fetch_add(postcard::to_stdvec(&reply).expect("it can be sent").len(), Relaxed);
        Ok(reply)
    }
}

#[async_trait]
impl Scatter for Cell {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let (leads, threads) = (self.kept.len(), std::thread::available_parallelism().map_or(1, usize::from));
        let some = |first| {
            Result::<Vec<_>>::from_iter((first..leads).step_by(threads).map(|it| self.lead(it, job, ask)))
        };
        let replies = std::thread::scope(|scope| {
            let running = Vec::from_iter((0..threads).map(|first| scope.spawn(move || some(first))));
            Result::<Vec<_>>::from_iter(
                running.into_iter().map(|it| it.join().expect("no thread has panicked")),
            )
        })?;
        let [passes, measured, bytes] = self.work.each_ref().map(|count| count.swap(0, Relaxed));
        let tasks = leads * self.kept[0].lock().expect("no thread has panicked").len();
        let measured = 100.0 * measured as f64 / (tasks * self.rows_of_a_task) as f64;
        let kind = if ask.is_for_leaders() { "bounds" } else { "a fetch" };
        println!(
            "{kind}: {passes} of {tasks} tasks read, {measured:.1}% of rows measured, {} bytes a lead",
            bytes / leads
        );
        Reply::merge(replies.into_iter().flatten().collect())
    }
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let shape = arguments.first().cloned().unwrap_or_default();
    // Rows that fail the query's filter are left out.
    let (way, tasks, kept_rows, limit) = match shape.as_str() {
        "networks" => (Way::Apart, 4, 1.0, 20),
        "talkers" | "far" | "pairs" => (Way::Apart, 11, 1.0, 20),
        "destinations" => (Way::Beside, 11, 0.3, 20),
        "subscribers" => (Way::Plain, 4, 0.4, 100),
        _ => {
            return Err(Error::Invalid(
                "the shapes are networks, talkers, far, pairs, destinations and subscribers".into(),
            ));
        }
    };
    let leads = arguments.get(1).and_then(|it| it.parse().ok()).unwrap_or(100);
    let columns = ["key", "value"].map(|name| (name.to_string(), Type::BigInt, false));
    let schema = Schema::new(columns.into(), None, Vec::new()).expect("it has two columns");
    let table = Arc::new(Table { id: TableId(1), name: "t".into(), schema, labels: Labels::default() });
    let order = vec![Sort { column: 1, descending: true, nulls_first: false }];
    let sum = Aggregate {
        function: Function::Sum,
        argument: Some(Expr::column(&table, ColumnId(1))),
        filter: None,
    };
    let query = Aggregation {
        table: table.id,
        filter: Vec::new(),
        keys: vec![Expr::column(&table, ColumnId(0))],
        aggregates: vec![sum],
        wanted: Wanted { top: Some(Top { order, limit, with_ties: false }), ..Wanted::default() },
    };
    let kept = (0..leads).map(|_| Mutex::new((0..tasks).map(|_| None).collect())).collect();
    let (is_feed, rows_of_a_task) = (
        arguments.get(2).is_some_and(|it| it == "feed"),
        (kept_rows * (ROWS_OF_A_LEAD / tasks) as f64) as usize,
    );
    let cell = Cell { table, shape, way, is_feed, rows_of_a_task, kept, work: <_>::default() };
    futures::executor::block_on(query.run(&cell)).map(drop)
}
