//! `shardcount queries` and `shardcount kill`. The peer that is asked deals with all the others.

use itertools::Itertools;
use peer::{CostedQuery, Listing, RunningQuery};

use crate::connect::{Connect, block_on};
use crate::shell::render::{grid, printable};
use crate::status::{BRIEF, MOST_NAMED};

const SHOWN_CHARS: usize = 100;

#[derive(clap::Args)]
pub struct ListArgs {
    /// Print an array of objects, with more of each statement
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Args)]
pub struct KillArgs {
    /// As `shardcount queries` shows it
    id: String,
    #[command(flatten)]
    connect: Connect,
}

pub fn list(args: ListArgs) -> anyhow::Result<()> {
    let reply = block_on(async { Ok(args.connect.client()?.with(BRIEF).get("/v1/queries/all").await?) })?;
    let Listing { queries, more, silent } = serde_json::from_value(reply)?;
    if !silent.is_empty() {
        eprintln!(
            "{} peers did not answer, such as {}.",
            silent.len(),
            silent.iter().take(MOST_NAMED).join(" ")
        );
    }
    if more > 0 {
        eprintln!("{more} newer statements are left out.");
    }
    if args.json {
        println!("{}", serde_json::to_string_pretty(&queries)?);
        return Ok(());
    }
    let row = |CostedQuery { query: RunningQuery { id, token, elapsed_ms, sql }, cpu_ms, network_bytes }| {
        let sql: String = sql.split_whitespace().join(" ").chars().take(SHOWN_CHARS).collect();
        let figure = |count: u64, unit: u32| format!("{:.1}", count as f64 / f64::from(unit));
        vec![
            id,
            token,
            figure(elapsed_ms, 1000),
            figure(cpu_ms, 1000),
            figure(network_bytes, 1 << 20),
            printable(&sql),
        ]
    };
    let headings =
        ["id", "token", "seconds", "CPU seconds", "MiB moved", "statement"].map(String::from).to_vec();
    let rows = [headings].into_iter().chain(queries.into_iter().map(row)).collect_vec();
    print!("{}", grid(&rows, &[false, false, true, true, true, false]));
    Ok(())
}

pub fn kill(KillArgs { id, connect }: KillArgs) -> anyhow::Result<()> {
    let client = async || anyhow::Ok(connect.client()?.with(BRIEF));
    let reply = block_on(async { Ok(client().await?.post(&format!("/v1/queries/{id}/kill")).await?) })?;
    anyhow::ensure!(reply["killed"] == true, "{id} is not running, or is not this token's to stop");
    println!("{id} is stopped");
    Ok(())
}
