//! `shardcount recover`: the operator's word that the catalog's silent voters are gone for good.

use anyhow::ensure;
use itertools::Itertools;
use serde_json::{Value, json};

use crate::connect::{Connect, block_on};

#[derive(clap::Args)]
pub struct Args {
    // Off by default, since a recovery cannot be undone. Turn it on to get a catalog back whose voters are gone
    // for good. There is no gain to measure. See journal/two-recoveries.md.
    /// Appends that only the lost voters knew of will leave their tables for the trash, though they were acknowledged
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!(
        args.accept_loss,
        "this gives up every voter that does not answer, and may move acknowledged appends to the trash; \
         start every peer that you can, then run it with --accept-loss"
    );
    block_on(async {
        let client = args.connect.client()?;
        // Trying a second peer after a lost reply would report a refusal, though the first had succeeded.
        ensure!(client.peers() == 1, "name one living peer with --peer; the catalog will restart there");
        let reply = client.post_once("/v1/catalog/recover", &json!({})).await?;
        let given_up =
            reply["given_up"].as_array().into_iter().flatten().filter_map(Value::as_str).join(", ");
        println!("The catalog goes on from snapshot {}. Any later append has left its table.", reply["kept"]);
        if reply["has_all_voters"] == false {
            println!(
                "The catalog has under 13 voters yet, so a blackout could stop it again. Start more peers, and watch `status`."
            );
        }
        println!("Never start these with their old disks: {given_up}");
        println!(
            "Those rows are being collected in the trash, where `status` lists them. Restore them into a new table with \
             UNDROP TABLE name AS new_name. Rows that it lists as uncertain may never have been committed, and are named \
             by their id: UNDROP TABLE name ID n AS new_name."
        );
        println!(
            "Nothing expires and nothing is purged until you run RESUME EXPIRY. First set again any retention that was \
             changed since."
        );
        Ok(())
    })
}
