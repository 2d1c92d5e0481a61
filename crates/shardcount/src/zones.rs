//! `shardcount zones`: shows a cluster's zones, after putting machines into them if any are given.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use itertools::Itertools;
use serde_json::{Map, Value, json};

use crate::connect::{Connect, block_on};
use crate::inventory::{self, Listed};
use crate::shell::render::{grid, printable};
use crate::status::{BRIEF, MOST_NAMED};

#[derive(clap::Args)]
pub struct Args {
    /// Put these into zones. A machine is named by its address or its failure domain, or a peer by its id
    #[arg(value_name = "MACHINE=ZONE")]
    machines: Vec<Listed>,
    /// The same, from a file with a line `MACHINE ZONE` for each
    #[arg(long, value_name = "FILE", conflicts_with = "machines")]
    machines_file: Option<PathBuf>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { machines, machines_file, connect }: Args) -> anyhow::Result<()> {
    let mut wanted = Map::new();
    for Listed { machine, zone } in machines_file.as_deref().map_or(Ok(machines), inventory::read)? {
        let zone = zone.with_context(|| format!("give {machine} a zone"))?;
        ensure!(
            wanted.insert(machine.clone(), zone.to_string().into()).is_none(),
            "{machine} is named twice"
        );
    }
    let status = block_on(async {
        let client = connect.client()?.with(BRIEF);
        if !wanted.is_empty() {
            let reply = client.post_once("/v1/zones", &json!({"machines": wanted})).await?;
            if let Some(unknown) = reply["unknown"].as_array().filter(|unknown| !unknown.is_empty()) {
                let some = unknown.iter().take(MOST_NAMED).join(", ");
                eprintln!("{} of the machines are not in the cluster, such as {some}.", unknown.len());
            }
        }
        Ok(client.status().await?)
    })?;
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), printable);
    let row = |zone: &Value| {
        let figures = ["name", "peers", "up", "voters", "members"].map(|key| text(&zone[key]));
        figures
            .into_iter()
            .chain([why_needed(zone).map_or("yes".into(), |why| format!("no: {why}"))])
            .collect()
    };
    let headings = ["zone", "peers", "up", "voters", "most in a group", "can be lost"].map(String::from);
    let rows = [headings.to_vec()].into_iter().chain(zones_in(&status).map(row)).collect_vec();
    if rows.len() > 1 {
        print!("{}", grid(&rows, &[false, true, true, true, true, false]));
    }
    if let count @ 1.. = without_a_zone(&status) {
        println!("{count} peers are in no zone.");
    }
    Ok(())
}

pub fn zones_in(status: &Value) -> impl Iterator<Item = &Value> {
    status["zones"].as_array().into_iter().flatten()
}

pub fn without_a_zone(status: &Value) -> u64 {
    let zoned = zones_in(status).filter_map(|zone| zone["peers"].as_u64()).sum();
    status["peers"]["total"].as_u64().unwrap_or(0).saturating_sub(zoned)
}

/// Why the cluster cannot do without the zone, if so.
pub fn why_needed(zone: &Value) -> Option<String> {
    match zone["too_large_in"].as_array().map_or(0, Vec::len) {
        _ if zone["can_be_lost"] == true => None,
        0 if let Some(out @ 1..) = zone["out_elsewhere"].as_u64() => {
            Some(format!("{out} peers elsewhere are away or full, or lack fragments; see to those first"))
        }
        0 => Some(format!(
            "it has {} votes, {} arbiters, and up to {} members of a group; if those do not move away, add machines in other zones",
            zone["voters"], zone["arbiters"], zone["members"]
        )),
        cells => Some(format!("it has too many of the peers of {cells} cells; add machines in other zones")),
    }
}
