//! `shardcount queries` and `shardcount kill`. A peer knows only the statements that it was sent, so each is asked.

use std::collections::BTreeMap;
use std::time::Duration;

use client::Policy;
use futures::{StreamExt, stream};
use itertools::Itertools;
use peer::RunningQuery;
use serde::Deserialize;

use crate::connect::{Connect, block_on};
use crate::shell::render::{grid, printable};

const PEERS_AT_ONCE: usize = 64;
const WAIT: Duration = Duration::from_secs(2);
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

#[derive(Deserialize)]
struct Listing {
    peer: String,
    queries: Vec<RunningQuery>,
}

pub fn list(args: ListArgs) -> anyhow::Result<()> {
    let (peers, replies) = block_on(async {
        let client =
            args.connect.client()?.with(Policy { retry_for: Duration::ZERO, limit: WAIT, ..Policy::RELAXED });
        let ask = async |peer| anyhow::Ok(Listing::deserialize(client.at(peer).get("/v1/queries").await?)?);
        let replies = stream::iter(0..client.peers()).map(ask).buffer_unordered(PEERS_AT_ONCE);
        Ok((client.peers(), replies.collect::<Vec<_>>().await))
    })?;
    let (listings, mut failures): (Vec<_>, Vec<_>) = replies.into_iter().partition_result();
    // The client turns from a dead peer to another, which then answers twice.
    let by_peer: BTreeMap<_, _> =
        listings.into_iter().map(|listing| (listing.peer, listing.queries)).collect();
    match by_peer.len() {
        0 => return Err(failures.swap_remove(0)),
        answered if answered < peers => eprintln!("Only {answered} of {peers} peers answered."),
        _ => {}
    }
    let oldest_first = by_peer.into_values().flatten().sorted_by_key(|query| query.elapsed_ms).rev();
    if args.json {
        println!("{}", serde_json::to_string_pretty(&oldest_first.collect_vec())?);
        return Ok(());
    }
    let row = |RunningQuery { id, token, elapsed_ms, sql }| {
        let sql: String = sql.split_whitespace().join(" ").chars().take(SHOWN_CHARS).collect();
        vec![id, token, format!("{:.1}", elapsed_ms as f64 / 1000.0), printable(&sql)]
    };
    let headings = ["id", "token", "seconds", "statement"].map(String::from).to_vec();
    print!(
        "{}",
        grid(
            &[headings].into_iter().chain(oldest_first.map(row)).collect_vec(),
            &[false, false, true, false]
        )
    );
    Ok(())
}

pub fn kill(KillArgs { id, connect }: KillArgs) -> anyhow::Result<()> {
    let client = async || anyhow::Ok(connect.client()?.with(Policy { retry_for: WAIT, ..Policy::RELAXED }));
    let reply = block_on(async { Ok(client().await?.post(&format!("/v1/queries/{id}/kill")).await?) })?;
    anyhow::ensure!(reply["killed"] == true, "{id} is not running, or is not this token's to stop");
    println!("{id} is stopped");
    Ok(())
}
