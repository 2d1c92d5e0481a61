//! `shardcount status`: the cluster's health, for a person or for a script.

use std::time::Duration;

use anyhow::ensure;
use client::Policy;
use serde_json::Value;

use crate::connect::{Connect, block_on};

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// Print all of /v1/status
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let status = block_on(async {
        let client = args.connect.client()?.with(Policy { retry_for: PATIENCE, ..Policy::RELAXED });
        anyhow::Ok(client.status().await?)
    })?;
    if args.json {
        println!("{status:#}");
    } else {
        describe(&status);
    }
    let unreadable = &status["stripes"]["unreadable"];
    ensure!(unreadable == 0, "{unreadable} stripes are unreadable; bring back the peers that are down");
    ensure!(
        status["catalog"]["reachable"] == true,
        "nothing can be read, since the catalog has no majority within reach"
    );
    ensure!(
        status["catalog"]["writable"] == true,
        "no query is answered and nothing can be committed, since too few of the catalog's voters are within reach"
    );
    let lost = &status["catalog"]["lost_snapshot"];
    ensure!(lost.is_null(), "commits up to snapshot {lost} were acknowledged and then lost; send them again");
    Ok(())
}

fn describe(status: &Value) {
    let [peers, stripes, catalog]: [&Value; 3] = ["peers", "stripes", "catalog"].map(|key| &status[key]);
    println!("snapshot  {}", status["snapshot"]);
    println!("peers     {} of {} up", peers["up"], peers["total"]);
    for slow in peers["slow"].as_array().into_iter().flatten().filter_map(Value::as_str) {
        println!("          {slow} stays slow, so others get its fragments: check its disk and its link");
    }
    println!(
        "stripes   {}, of which {} degraded and {} unreadable",
        stripes["total"], stripes["degraded"], stripes["unreadable"]
    );
    if let Some(stranded @ 1..) = stripes["stranded"].as_u64() {
        println!("          {stranded} have no peer to move to: bring their members back, or add new peers");
    }
    if let Some(crowded @ 1..) = stripes["crowded"].as_u64() {
        println!(
            "          {crowded} have two fragments in one failure domain, whose loss would count twice"
        );
    }
    println!(
        "catalog   {} voters, led by {}",
        catalog["voters"].as_array().map_or(0, Vec::len),
        catalog["leader"].as_str().unwrap_or("nobody")
    );
    for voter in catalog["outgrown"].as_array().into_iter().flatten().filter_map(Value::as_str) {
        println!(
            "          it takes so much of {voter}'s memory that {voter} may pass its limit: raise memory_mib"
        );
    }
    crate::upgrade::Versions::describe_if_unsettled(&status["versions"]);
    for entry in status["trash"].as_array().into_iter().flatten() {
        let [table, cause] = ["table", "cause"].map(|key| entry[key].as_str().unwrap_or_default());
        let (cause, minutes) = (cause.replace('_', " "), entry["age_seconds"].as_u64().unwrap_or(0) / 60);
        println!(
            "trash     {} (id {}): {} rows, {cause} {minutes} minutes ago",
            table.escape_debug(),
            entry["id"],
            entry["rows"]
        );
    }
    for (key, what) in [
        ("cells_searching", "cells are still searching for rows that the recovery gave up"),
        ("silent_peers", "peers have not been searched for rows that the recovery gave up: start them"),
        (
            "undecodable_rows",
            "given-up rows cannot be restored: no peer that answers has their table's definition",
        ),
        ("unreadable_rows", "given-up rows cannot be restored: too few of their peers answer"),
    ] {
        if let Some(count @ 1..) = status["salvage"][key].as_u64() {
            println!("salvage   {count} {what}");
        }
    }
    for rollup in status["rollups"]["outdated"].as_array().into_iter().flatten().filter_map(Value::as_str) {
        println!("rollups   {rollup} serves fewer queries since an upgrade: drop it and create it again");
    }
    match status["expiry_held"].as_str() {
        Some("clocks") => println!(
            "expiry    held, since the clocks have jumped by {} seconds or all peers were off: check the clocks, and run RESUME EXPIRY",
            status["clock_lead_seconds"]
        ),
        Some(_) => println!(
            "expiry    held since the recovery: check the retentions and the trash, and run RESUME EXPIRY"
        ),
        None => {}
    }
    for table in status["retentions_held"].as_array().into_iter().flatten().filter_map(Value::as_str) {
        println!(
            "          the retention of {table} may have been longer before the recovery: set it again, or confirm it with RESUME EXPIRY"
        );
    }
}
