//! `shardcount sql`: statements from the command line, from a pipe, or typed at a prompt.
//!
//! Rows go to standard output. The snapshot, the bounds and the prompt go to standard error, so that the
//! rows can be piped on.

pub mod render;

use std::io::{IsTerminal, Write};
use std::time::Duration;

use client::{Client, Policy, Script};
use serde_json::json;
use serde_json::value::RawValue;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::connect::Connect;
use render::Exact;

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
        None if std::io::stdin().is_terminal() => return runtime.block_on(prompt(&client, &args)),
        None => std::io::read_to_string(std::io::stdin())?,
    };
    Script::statements(&text).iter().try_for_each(|sql| runtime.block_on(execute(&client, &args, sql)))
}

async fn prompt(client: &Client, args: &Args) -> anyhow::Result<()> {
    eprintln!("End a statement with a semicolon. Ctrl-C stops it, and Ctrl-D leaves.");
    let (mut lines, mut script) = (BufReader::new(tokio::io::stdin()).lines(), Script::default());
    loop {
        eprint!("{}", if script.is_open() { "       ... " } else { "shardcount> " });
        let line = tokio::select! {
            line = lines.next_line() => line?,
            _ = tokio::signal::ctrl_c() => {
                eprintln!();
                script = Script::default();
                continue;
            }
        };
        let Some(line) = line.filter(|line| !matches!(line.trim(), "\\q" | "exit" | "quit")) else {
            eprintln!();
            return Ok(());
        };
        for sql in script.push(&(line + "\n")) {
            tokio::select! {
                outcome = execute(client, args, &sql) => outcome.unwrap_or_else(|error| eprintln!("{error}")),
                // Dropping the request closes its connection, which stops the query on every peer.
                _ = tokio::signal::ctrl_c() => {
                    eprintln!(" stopped");
                    break;
                }
            }
        }
    }
}

async fn execute(client: &Client, args: &Args, sql: &str) -> anyhow::Result<()> {
    let mut question = json!({ "sql": sql, "timeout_ms": u64::from(args.timeout) * 1_000 });
    if let Some(snapshot) = args.snapshot {
        question["snapshot"] = snapshot.into();
    }
    let reply: Box<RawValue> = client.ask(&question).await.0?;
    let answer: Exact = serde_json::from_str(reply.get())?;
    let text = match args.format {
        Format::Table => render::table(&answer),
        Format::Csv => render::csv(&answer),
        Format::Json => format!("{reply}\n"),
    };
    std::io::stdout().write_all(text.as_bytes())?;
    if !matches!(args.format, Format::Json) {
        eprintln!("{}", render::footer(&answer));
    }
    Ok(())
}
