//! `shardcount status`: the cluster's health, for a person or for a script.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use client::{Failure, Policy};
use peer::Whereabouts;
use serde::Deserialize;
use serde_json::Value;

use crate::connect::{Connect, block_on};
use crate::shell::render::printable;
use crate::zones::{why_needed, without_a_zone, zones_in};

pub const BRIEF: Policy = Policy { retry_for: Duration::from_secs(3), ..Policy::RELAXED };
/// Of a list of peers or machines, in a message.
pub const MOST_NAMED: usize = 10;
/// A peer cannot tell a new cluster from one whose other peers are away.
const NO_CATALOG: &str = "this peer cannot reach the catalog. Start the other peers. \
    Only if the cluster is new, then run `shardcount found --config FILE` with p0's file, on p0's machine";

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
        let client = args.connect.client()?.with(BRIEF);
        client.status().await.map_err(|failure| match &failure {
            Failure::Refused { code, .. } if code == "no_quorum" => anyhow!("{code}: {NO_CATALOG}"),
            _ => failure.into(),
        })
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

fn describe_troubled_peers(status: &Value) {
    let listed = |key: &str| Vec::from_iter(status["peers"][key].as_array().into_iter().flatten());
    let stopped = listed("stopped");
    for (key, trouble) in [
        ("down", "does not answer"),
        ("stopped", "was told to stop, and has not started again"),
        ("stuttering", "keeps standing still: check what else runs there"),
        ("slow", "stays slow, so others get its fragments: check its disk and its link"),
        ("full", "has a full or failing disk"),
    ] {
        let mut ids = listed(key);
        ids.retain(|id| key != "down" || !stopped.contains(id));
        for &id in ids.iter().take(MOST_NAMED) {
            let place = status["whereabouts"].as_array().into_iter().flatten().find(|it| it["id"] == *id);
            let place =
                place.and_then(|it| Whereabouts::deserialize(it).ok()).map(locate).unwrap_or_default();
            println!("          {} {trouble}{}", id.as_str().unwrap_or_default(), printable(&place));
        }
        if let Some(more @ 1..) = ids.len().checked_sub(MOST_NAMED) {
            println!("          and {more} more: see peers.{key} in --json");
        }
    }
}

fn locate(Whereabouts { id, address, domain, zone }: Whereabouts) -> String {
    let machine = (domain != id && !address.contains(&domain)).then(|| format!(", on {domain}"));
    let zone = zone.map(|zone| format!(", in {zone}"));
    format!(" (at {address}{}{})", machine.unwrap_or_default(), zone.unwrap_or_default())
}

fn describe_zones(status: &Value) {
    let zones = Vec::from_iter(zones_in(status));
    if zones.is_empty() {
        return;
    }
    let spare = zones.iter().filter(|zone| zone["can_be_lost"] == true).count();
    println!("zones     {}, of which {spare} can be lost, one at a time", zones.len());
    for zone in zones {
        let name = printable(zone["name"].as_str().unwrap_or_default());
        if zone["up"] == 0 {
            println!("          {name} is off or cut off");
        }
        if let Some(why) = why_needed(zone) {
            println!("          {name} cannot be lost: {why}");
        }
    }
    if let count @ 1.. = without_a_zone(status) {
        println!("          {count} peers are in no zone: name theirs with `shardcount zones`");
    }
}

fn describe(status: &Value) {
    let [peers, stripes, catalog]: [&Value; 3] = ["peers", "stripes", "catalog"].map(|key| &status[key]);
    println!("snapshot  {}", status["snapshot"]);
    println!("peers     {} of {} up", peers["up"], peers["total"]);
    describe_troubled_peers(status);
    describe_zones(status);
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
        let at_most = if cause == "expired" { "up to " } else { "" };
        let cause = cause.replace('_', " ").replace("uncertain", "kept apart as uncertain");
        let minutes = entry["age_seconds"].as_u64().unwrap_or(0) / 60;
        let kept = if entry["awaits_purge"] == true { ", kept until a PURGE" } else { "" };
        println!(
            "trash     {} (id {}): {at_most}{} rows, {cause} {minutes} minutes ago{kept}",
            table.escape_debug(),
            entry["id"],
            entry["rows"]
        );
    }
    describe_texts(&status["texts"]);
    for (key, what) in [
        (
            "cells_searching",
            "cells are still searching for rows that the recovery gave up: add peers if one has under 14",
        ),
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
    for (rollup, why) in status["rollups"]["abandoned"].as_object().into_iter().flatten() {
        let (rollup, why) = (printable(rollup), printable(why.as_str().unwrap_or_default()));
        println!("rollups   {rollup} is no longer built ({why}): drop it, and create another");
    }
    for rollup in status["rollups"]["outdated"].as_array().into_iter().flatten().filter_map(Value::as_str) {
        println!("rollups   {rollup} serves fewer queries since an upgrade: drop it and create it again");
    }
    let behind = status["listeners"]["behind"].as_array().map_or(&[][..], Vec::as_slice);
    for listener in behind.iter().take(MOST_NAMED) {
        let text = |value: &Value| printable(value.as_str().unwrap_or_default());
        let senders =
            Vec::from_iter(listener["senders"].as_array().into_iter().flatten().map(text)).join(", ");
        let (peer, table, records) =
            (text(&listener["peer"]), text(&listener["table"]), &listener["records"]);
        println!("listeners {peer} is behind: {records} records for {table} wait there, from {senders}");
    }
    if let more @ 1.. = behind.len().saturating_sub(MOST_NAMED) {
        println!("listeners {more} more are behind: see --json");
    }
    for table in status["outliving_companions"].as_array().into_iter().flatten().filter_map(Value::as_str) {
        let table = printable(table);
        println!("tables    {table} outlives its table of flows: give it the same retention, or drop it");
    }
    match status["expiry_held"].as_str() {
        Some("clocks") => println!(
            "expiry    held, since the clocks have jumped by {} seconds or all peers were off: check the clocks, and run RESUME EXPIRY",
            status["clock_lead_seconds"]
        ),
        Some(_) if status["clock_lead_seconds"].as_i64().is_some_and(|lead| lead.abs() > 60) => println!(
            "expiry    held since the recovery, and the clocks have jumped by {} seconds or all peers were off: \
             check the clocks, the retentions and the trash, and run RESUME EXPIRY",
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

fn describe_texts(texts: &Value) {
    let [count, bytes, most] = ["count", "bytes", "most_bytes"].map(|key| texts[key].as_u64().unwrap_or(0));
    if count > 0 {
        println!("trash     {count} texts of views and rollups, kept until a PURGE: SHOW TEXTS lists them");
    }
    if texts["crowded"] == true {
        println!(
            "          they take {} of {} MiB, and then undated drops and replacements are refused: run PURGE TEXTS",
            bytes >> 20,
            most >> 20
        );
    }
}
