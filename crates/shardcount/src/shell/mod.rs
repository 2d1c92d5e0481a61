//! `shardcount sql`: statements from the command line, from a pipe, or typed at a prompt.
//!
//! Rows go to standard output. The snapshot, the bounds and the prompt go to standard error, so that the
//! rows can be piped on.

mod clock;
mod editor;
mod prompt;
pub mod render;

use std::cell::RefCell;
use std::convert::Infallible;
use std::io::{IsTerminal, Write};
use std::time::Duration;

use client::{Answer, Client, Policy};
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::json;
use serde_json::value::RawValue;
use sql::TimeZone;
use tokio::time::{Instant, sleep};

use crate::connect::Connect;

/// A statement that takes less shows no progress.
const QUIET: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// One or more statements [default: read them from standard input]
    sql: Option<String>,
    #[arg(long, value_enum, default_value = "table")]
    format: Format,
    /// Answer at exactly this snapshot
    #[arg(long)]
    snapshot: Option<u64>,
    /// How long a statement may take
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
    /// Such as Europe/Oslo. `SET TIME ZONE` changes it [default: UTC]
    #[arg(long, value_name = "ZONE", env = "SHARDCOUNT_TIME_ZONE", value_parser = time_zone_named)]
    time_zone: Option<TimeZone>,
    /// What `SET TIME ZONE` has put in its place.
    #[arg(skip)]
    set_zone: RefCell<Option<TimeZone>>,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    Csv,
    /// The peer's whole reply, on one line
    Json,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Long enough to get past a few dead peers, and short enough not to keep a person from an error.
    let retry_for = Duration::from_secs(1);
    let limit = Duration::from_secs(u64::from(args.timeout) + 5);
    let client = args.connect.client()?.with(Policy { retry_for, limit, ..Policy::RELAXED });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let text = match &args.sql {
        Some(sql) => sql.clone(),
        None if std::io::stdin().is_terminal() => return prompt::run(&runtime, &client, &args),
        None => std::io::read_to_string(std::io::stdin())?,
    };
    script::trimmed_statements(&text).try_for_each(|sql| runtime.block_on(execute(&client, &args, sql)))
}

/// Shows how long a slow statement has taken, if standard error is a terminal. Dropping it clears the line.
async fn show_progress(limit: u32) -> Infallible {
    let start = Instant::now();
    sleep(QUIET).await;
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    loop {
        spinner.set_message(format!("running for {} s, of at most {limit}", start.elapsed().as_secs()));
        spinner.tick();
        sleep(TICK).await;
    }
}

fn time_zone_named(name: &str) -> anyhow::Result<TimeZone> {
    name.parse()
        .map_err(|_| anyhow::anyhow!("'{name:.60}' is not a time zone; name one such as 'Europe/Oslo'"))
}

async fn execute(client: &Client, args: &Args, sql: &str) -> anyhow::Result<()> {
    if let Some(name) = front::time_zone_set_by(sql) {
        args.set_zone.replace(name.as_deref().map(time_zone_named).transpose()?);
        return Ok(());
    }
    let zone =
        args.set_zone.borrow().clone().or_else(|| args.time_zone.clone()).filter(|zone| !zone.is_utc());
    clock::check_before(sql, client).await?;
    let mut question = json!({ "sql": sql, "timeout_ms": u64::from(args.timeout) * 1_000 });
    if let Some(snapshot) = args.snapshot {
        question["snapshot"] = snapshot.into();
    }
    if let Some(zone) = &zone {
        question["time_zone"] = zone.shown().into();
    }
    let reply: Box<RawValue> = tokio::select! {
        (reply, _) = client.ask(&question) => reply.map_err(|failure| anyhow::anyhow!(render::error(&failure.to_string(), sql)))?,
        never = show_progress(args.timeout) => match never {},
    };
    let mut answer: Answer<&RawValue> = serde_json::from_str(reply.get())?;
    let local_times = zone.map(|zone| render::local_times(&answer, &zone)).unwrap_or_default();
    for ((row, column), time) in &local_times {
        answer.rows[*row][*column] = time;
    }
    let text = match args.format {
        Format::Table if script::is_show_create(sql) => render::script(&answer),
        Format::Table => render::table(&answer),
        Format::Csv => render::csv(&answer),
        Format::Json => format!("{reply}\n"),
    };
    let text = if std::io::stdout().is_terminal() { render::printable_lines(&text) } else { text };
    std::io::stdout().write_all(text.as_bytes())?;
    if !matches!(args.format, Format::Json) {
        eprintln!("{}", render::footer(&answer));
    }
    Ok(())
}
