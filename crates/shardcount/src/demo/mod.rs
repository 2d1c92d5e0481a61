//! `shardcount demo`: the whole idea in under a minute, on real processes, sockets and disks.
//!
//! It has 14 peers, so that every peer holds a fragment of everything, and freezing any 4 leaves no slack.
//! Nothing is staged: it fails if an answer differs from the oracle's.

mod exhibit;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bench::cluster::{Cluster, interruption};
use bench::ledger::{Entry, Receipts};
use bench::load::{Loader, usual_window};
use bench::logs::{DAY, World};
use bench::mix::{Question, SCHEMA};
use bench::oracle::{self, Verdict};
use client::{Answer, Client};
use console::style;
use indicatif::{HumanBytes, HumanCount};
use layout::{PARITY, WIDTH};
use rand::seq::index;
use serde_json::json;
use serde_json::value::RawValue;

use crate::shell::render::{self, Exact};

/// The name by which the oracle knows each, what it asks, and its SQL.
const QUESTIONS: [[&str; 3]; 4] = [
    [
        "totals",
        "How much traffic was there?",
        "SELECT count(*) AS flows, sum(bytes) AS bytes, sum(packets) AS packets, avg(duration_ms) AS ms\n\
         FROM traffic",
    ],
    [
        "rtt_percentiles",
        "How slow is each region?",
        "SELECT region, approx_quantile(rtt_us, 0.5) AS median, approx_quantile(rtt_us, 0.99) AS p99\n\
         FROM traffic GROUP BY 1 ORDER BY 1",
    ],
    [
        "top_subscribers",
        "Who uploads the most?",
        "SELECT subscriber_id, sum(bytes) AS total FROM traffic WHERE direction = 'up'\n\
         GROUP BY 1 ORDER BY total DESC LIMIT 100",
    ],
    [
        "weak_optics",
        "Which firmware has the weakest optics?",
        "SELECT firmware, avg(rx_power_dbm), min(rx_power_dbm), count(*) FILTER (WHERE rx_power_dbm < -27)\n\
         FROM errors GROUP BY 1 ORDER BY 1",
    ],
];
const ROWS_SHOWN: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// Rows of logs [default: 250,000 for each core, at most 4 million]
    #[arg(long, value_parser = clap::value_parser!(u64).range(10_000..))]
    rows: Option<u64>,
    /// Where the peers keep their files meanwhile
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let rows = args.rows.unwrap_or(250_000 * std::thread::available_parallelism()?.get().min(16) as u64);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let outcome = runtime.block_on(async {
        let interrupted = interruption();
        let dir = tempfile::Builder::new().prefix("shardcount-demo-").tempdir_in(&args.scratch)?;
        // Dropping the show thaws and stops its peers.
        let outcome = interrupted.run_until_cancelled(show(dir.path(), rows)).await;
        dir.close()?;
        outcome.context("interrupted")?
    });
    println!("\nThe peers are stopped, and their files are gone.");
    if outcome.is_ok() {
        println!("For a cluster of your own: {}", style("shardcount dev --peers 14 --dir mine").bold());
    }
    outcome
}

async fn show(dir: &Path, rows: u64) -> anyhow::Result<()> {
    heading(1, &format!("Start {WIDTH} peers, each a process with a disk of its own")).await;
    let began = Instant::now();
    let cluster = Cluster::start(&std::env::current_exe()?, &dir.join("cluster"), WIDTH, &[]).await?;
    bench::load::create_tables(&cluster.client(), SCHEMA).await?;
    println!("  {}  up in {:.1?}", peers(&[]), began.elapsed());

    heading(2, "Load a week of logs from Larchmont Fiber's 9,000 switches").await;
    let (world, began) = (Arc::new(World::new(rand::random())), Instant::now());
    let loader = Loader::new(world.clone(), cluster.client());
    let Receipts { entries, doubts } =
        loader.bulk(world.history(rows, 0, WIDTH).bulk, usual_window(), 1).await;
    if let Some(doubt) = doubts.first() {
        bail!("an append was never acknowledged: {}", doubt.why);
    }
    let rows = HumanCount(entries.iter().map(|entry| u64::from(entry.append.rows)).sum());
    let csv = HumanBytes(entries.iter().map(|entry| entry.csv_bytes).sum());
    println!("  {rows} rows ({csv} of CSV) in {:.1?}.", began.elapsed());
    println!("  Every column is now 10 data and 4 parity fragments, synced on {WIDTH} different peers.");

    heading(3, "Ask").await;
    let mut interviews = Vec::new();
    for [name, title, sql] in QUESTIONS {
        let question = Question::whole(name, world.week().start - DAY..world.week().end + 1, &world);
        let interview = Interview { world: &world, entries: &entries, question, title, sql };
        let mut answer = interview.ask(&cluster.client()).await?;
        let footer = render::footer(&answer);
        abridge(&mut answer);
        println!("  {}", style(title).bold());
        println!("{}", style(indent(sql)).cyan());
        println!("{}\n{}\n", indent(&render::table(&answer)), style(indent(&footer)).dim());
        interviews.push(interview);
        pause(1_200).await;
    }
    println!("  {} All four agree with a plain computation over the same rows.", style("✓").green());

    heading(4, &format!("Freeze {PARITY} peers, tell nobody, and ask again")).await;
    let victims = index::sample(&mut rand::rng(), WIDTH, PARITY).into_vec();
    let frozen: Vec<_> = victims.iter().map(|&peer| cluster.freeze(peer)).collect();
    println!("  {}  frozen with SIGSTOP\n", peers(&victims));
    let awake = (0..WIDTH).find(|peer| !victims.contains(peer)).unwrap_or_default();
    for interview in &interviews {
        let stats = interview.ask(&cluster.client().at(awake)).await?.stats;
        let how = style(format!("{:6.1} ms, {}", stats.elapsed_ms, stats.routes.join(" + "))).dim();
        println!("  {} {:<40} same answer {how}", style("✓").green(), interview.title);
        pause(300).await;
    }
    println!("\n  Sums are decoded from any 10 replies. Other work rebuilds only the columns that it needs.");
    drop(frozen);

    heading(5, "Append a record, then steal one peer's disk and look for it").await;
    exhibit::show(&cluster, &world, dir).await
}

struct Interview<'a> {
    world: &'a World,
    entries: &'a [Entry],
    question: Question,
    title: &'static str,
    sql: &'static str,
}

impl Interview<'_> {
    /// The answer, if it is right.
    async fn ask(&self, client: &Client) -> anyhow::Result<Exact> {
        let reply: Box<RawValue> = client.ask(&json!({ "sql": self.sql })).await.0?;
        let answer: Answer = serde_json::from_str(reply.get())?;
        let expected = oracle::expect(self.world, self.entries, &[(&self.question, u64::MAX)]);
        if let Verdict::Wrong(why) = expected[0].judge(&answer) {
            bail!("the answer to \"{}\" is wrong: {why}", self.title);
        }
        Ok(serde_json::from_str(reply.get())?)
    }
}

/// Keeps the first rows, and two decimals of each double.
fn abridge(answer: &mut Exact) {
    answer.rows.truncate(ROWS_SHOWN);
    for (cell, column) in answer.rows.iter_mut().flat_map(|row| row.iter_mut().zip(&answer.columns)) {
        if let ("DOUBLE", Ok(double)) = (column.ty.as_str(), cell.get().parse::<f64>()) {
            *cell = RawValue::from_string(format!("{double:.2}")).expect("a number is JSON");
        }
    }
}

async fn heading(step: u8, text: &str) {
    if step > 1 {
        pause(1_000).await;
    }
    println!("\n{}\n", style(format!("{step}. {text}")).bold().underlined());
}

/// Gives a watcher time to read.
async fn pause(millis: u64) {
    if std::io::stdout().is_terminal() {
        tokio::time::sleep(Duration::from_millis(millis)).await;
    }
}

fn peers(frozen: &[usize]) -> String {
    let mark = |peer| if frozen.contains(&peer) { style("✕").red() } else { style("●").green() }.to_string();
    (0..WIDTH).map(mark).collect::<Vec<_>>().join(" ")
}

fn indent(text: &str) -> String {
    text.lines().map(|line| format!("  {line}")).collect::<Vec<_>>().join("\n")
}
