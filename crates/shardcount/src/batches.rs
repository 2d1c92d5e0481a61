//! `shardcount batches`: which peers may be restarted together.

use std::time::Duration;

use anyhow::ensure;
use client::Client;
use itertools::Itertools;
use peer::{Rollout, Whereabouts};
use serde_json::json;

use crate::connect::{Connect, block_on};
use crate::shell::render::printable;
use crate::status::MOST_NAMED;

/// Each look asks every peer.
const POLL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Plan only for these: peers' ids, or machines' addresses or failure domains [default: all]
    #[arg(value_name = "PEER")]
    only: Vec<String>,
    /// Print the machines' failure domains, which are their addresses unless you named others, in place of peers' ids
    #[arg(long)]
    machines: bool,
    /// While some may not be restarted, because others are out, wait instead of failing
    #[arg(long)]
    wait: bool,
    /// Print all of /v1/batches, with each peer's address and zone
    #[arg(long, conflicts_with = "machines")]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let plan = block_on(async { args.plan(&args.connect.client()?).await })?;
    ensure!(
        !args.machines || !plan.splits_machines,
        "no 20 batches of whole machines leave room for two more losses; restart peers, without --machines"
    );
    let name = |peer: &Whereabouts| printable(if args.machines { &peer.domain } else { &peer.id });
    if args.json {
        println!("{}", serde_json::to_string_pretty(&plan)?);
    } else {
        plan.batches.iter().for_each(|batch| println!("{}", batch.iter().map(name).unique().join(" ")));
    }
    ensure!(plan.held_back.is_empty(), "{}; see `shardcount status`", held_back(&plan));
    Ok(())
}

impl Args {
    async fn plan(&self, client: &Client) -> anyhow::Result<Rollout> {
        let mut shown = String::new();
        loop {
            let plan: Rollout =
                serde_json::from_value(client.consult("/v1/batches", &json!({"peers": self.only})).await?)?;
            if !self.wait || plan.held_back.is_empty() {
                return Ok(plan);
            }
            if std::mem::replace(&mut shown, held_back(&plan)) != shown {
                eprintln!("{shown}");
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

fn held_back(Rollout { held_back, .. }: &Rollout) -> String {
    let some = held_back.iter().take(MOST_NAMED).map(|peer| &peer.id).join(" ");
    format!("{} peers may not be restarted while others are out, such as {some}", held_back.len())
}
