//! `shardcount recover`: the operator's word that the catalog's silent voters are gone for good.

use anyhow::ensure;
use itertools::Itertools;
use serde_json::{Value, json};

use crate::connect::{Connect, block_on};

#[derive(clap::Args)]
pub struct Args {
    // Off by default, since a recovery cannot be undone. Turn it on to get a catalog back whose voters are gone
    // for good. There is no gain to measure. See journal/two-recoveries.md.
    /// Appends that only the lost voters knew of will be lost, though they were acknowledged
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!(
        args.accept_loss,
        "this gives up every voter that does not answer, and may lose acknowledged appends; \
         start every peer that you can, then run it with --accept-loss"
    );
    block_on(async {
        let client = args.connect.client()?;
        // Trying a second peer after a lost reply would report a refusal, though the first had succeeded.
        ensure!(client.peers() == 1, "name one living peer with --peer; the catalog will restart there");
        let reply = client.post_once("/v1/catalog/recover", &json!({})).await?;
        let given_up =
            reply["given_up"].as_array().into_iter().flatten().filter_map(Value::as_str).join(", ");
        println!("The catalog goes on from snapshot {}. Any later append is lost.", reply["kept"]);
        println!("Never start these with their old disks: {given_up}");
        println!(
            "Set again any retention that was changed since. `status` names those that were made longer."
        );
        Ok(())
    })
}
