//! `shardcount drain` and `shardcount remove`. The cluster does the work, so either can be interrupted and run again.

use std::collections::BTreeSet;
use std::time::Duration;

use client::{Client, Failure};
use peer::Seats;
use serde_json::Value;

use crate::connect::{Connect, block_on};
use crate::shell::render::printable;

const POLL: Duration = Duration::from_secs(1);
/// A hand-over that has not moved for so many polls is explained. That takes the status, which calls every peer.
const POLLS_TO_EXPLAIN: u64 = 5;
/// Only the status tells of a spool.
const SPOOL_POLL: Duration = Duration::from_secs(3);
/// A status waits only a second for each peer, which a busy one may miss.
const SPOOL_ATTEMPTS: u32 = 3;

#[derive(clap::Args)]
pub struct Target {
    /// The peer's id, such as p7. It need not be alive
    #[arg(value_name = "ID")]
    id: String,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Args)]
pub struct Args {
    /// Stop draining, and let the peer take fragments again
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { cancel, target }: Args) -> anyhow::Result<()> {
    let id = &target.id;
    block_on(async {
        let client = &target.connect.client()?;
        if cancel {
            send(client, id, "undrain").await?;
            println!("{id} takes fragments again");
        } else {
            drain(client, id).await?;
            println!("{id} holds nothing that is needed, and can be switched off");
        }
        Ok(())
    })
}

pub fn remove(target: Target) -> anyhow::Result<()> {
    let id = &target.id;
    block_on(async {
        let client = &target.connect.client()?;
        let was_listed = match drain(client, id).await {
            Err(error) if error.to_string().contains("there is no peer ") => false,
            drained => drained.map(|()| true)?,
        };
        // This refuses an id that no removed peer can have had.
        send(client, id, "remove").await?;
        if was_listed {
            println!("{id} is no longer in the cluster; stop its process, and delete its directory");
        } else {
            println!("{id} is not in the cluster: it has been removed already, or has yet to join");
            println!(
                "If it had joined before a `recover`, start it and remove it again before you delete its directory"
            );
        }
        Ok(())
    })
}

async fn drain(client: &Client, id: &str) -> anyhow::Result<()> {
    hand_over(client, id).await?;
    if await_spool(client, id).await? {
        // The drain may have been cancelled during a long wait.
        hand_over(client, id).await?;
    }
    Ok(())
}

async fn hand_over(client: &Client, id: &str) -> anyhow::Result<()> {
    let (mut shown, mut unchanged) = (Seats::default(), 0);
    loop {
        let seats: Seats = serde_json::from_value(send(client, id, "drain").await?)?;
        if seats == Seats::default() {
            return Ok(());
        }
        let is_news = std::mem::replace(&mut shown, seats) != seats;
        if is_news && seats.needed {
            eprintln!("{id} is still needed for appends, until its cell has 14 other peers for them");
        } else if is_news && seats.groups == 0 && seats.stripes > 0 {
            eprintln!(
                "{id} may have the only copy of a fragment of {} stripes, and must be running to hand it over",
                seats.stripes
            );
        } else if is_news {
            let vote = if seats.votes { ", and a vote in the catalog" } else { "" };
            eprintln!("{id} still has a seat in {} stripes of {} groups{vote}", seats.stripes, seats.groups);
        }
        unchanged = if is_news { 0 } else { unchanged + 1 };
        if unchanged == POLLS_TO_EXPLAIN
            && seats.groups == 0
            && seats.stripes > 0
            && let Ok(status) = client.status().await
        {
            explain_wait(id, &status);
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Names the waits that only the operator can end.
fn explain_wait(id: &str, status: &Value) {
    if status["peers"]["down"].as_array().is_some_and(|down| !down.is_empty()) {
        eprintln!(
            "It may be waiting for the peers that are down. Start them, or remove those that are gone for good"
        );
    }
    let count = |key: &str| status["salvage"][key].as_u64().unwrap_or(0);
    if let rows @ 1.. = count("unreadable_rows") + count("undecodable_rows") {
        eprintln!(
            "{rows} given-up rows cannot be restored yet, and {id} stays while it has any given-up rows. \
             Start every peer that still has its disk. If that does not help, restore what you need from the trash, \
             and then run PURGE TRASH, which deletes those rows and all of the trash for good. \
             It ends this wait only if status shows no cell searching and no peer silent. \
             If status shows the alarm for lost commits, end that first with RESUME EXPIRY"
        );
    }
}

/// What the status says of a peer's spool.
#[derive(Debug, PartialEq)]
enum Spool {
    Empty,
    /// The tables that its records wait for.
    Behind(BTreeSet<String>),
    Down,
    /// It is up, and has not reported.
    Unheard,
}

impl Spool {
    async fn ask(client: &Client, id: &str) -> Result<Self, Failure> {
        let mut spool = Self::Unheard;
        for _ in 0..SPOOL_ATTEMPTS {
            spool = Self::of(id, &client.status().await?);
            if matches!(spool, Self::Empty | Self::Behind(_)) {
                break;
            }
        }
        Ok(spool)
    }

    fn of(id: &str, status: &Value) -> Self {
        let [behind, down] = [&status["listeners"]["behind"], &status["peers"]["down"]]
            .map(|list| list.as_array().map_or(&[][..], Vec::as_slice));
        let own = behind.iter().filter(|it| it["peer"] == id);
        let tables = BTreeSet::from_iter(own.map(|it| printable(it["table"].as_str().unwrap_or_default())));
        // Versions before 5 give no list.
        let unheard = status["listeners"]["unheard_peers"].as_array();
        if !tables.is_empty() {
            Self::Behind(tables)
        } else if down.iter().any(|peer| peer == id) {
            Self::Down
        } else if unheard.is_none_or(|all| all.iter().any(|peer| peer == id)) {
            Self::Unheard
        } else {
            Self::Empty
        }
    }
}

/// Whether it had to wait. Once the peer has shown records, its silence does not end the wait.
async fn await_spool(client: &Client, id: &str) -> anyhow::Result<bool> {
    let mut shown = None;
    loop {
        let spool = Spool::ask(client, id).await?;
        match (&spool, &shown) {
            (Spool::Empty, _) => return Ok(shown.is_some()),
            (Spool::Down, None) => {
                eprintln!(
                    "{id} does not answer. If it has listeners, any records in the spool on its disk are given up with that disk"
                );
                return Ok(false);
            }
            (Spool::Unheard, None) => {
                eprintln!(
                    "{id} has not reported its spool. If it has listeners, keep it and its disk until its \
                     shardcount_listener_spool_files is 0"
                );
                return Ok(false);
            }
            (_, Some(shown)) if *shown == spool => {}
            (Spool::Behind(tables), _) => eprintln!(
                "{id} has the only copy of records for {} in its spool. Move its senders elsewhere, and see its log for \
                 why it cannot append: a table that is missing must be created. To give the records up, stop {id} and \
                 run this command again",
                Vec::from_iter(tables.iter().map(String::as_str)).join(", ")
            ),
            (Spool::Down | Spool::Unheard, Some(_)) => eprintln!(
                "{id} had records in its spool, and is not known to have stored them. Start it if it is down. \
                 To go on without knowing, run this command again"
            ),
        }
        shown = Some(spool);
        tokio::time::sleep(SPOOL_POLL).await;
    }
}

async fn send(client: &Client, id: &str, action: &str) -> Result<Value, Failure> {
    client.post(&format!("/v1/peers/{id}/{action}")).await
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_peers_own_report_tells_of_its_spool() {
        let status = json!({
            "peers": {"down": ["p1", "p2"]},
            "listeners": {"behind": [{"peer": "p4", "table": "flows"}], "unheard": 2, "unheard_peers": ["p1", "p3"]},
        });
        let behind = Spool::Behind(["flows".into()].into());
        let spools = ["p1", "p3", "p4", "p5"].map(|id| Spool::of(id, &status));
        assert_eq!(spools, [Spool::Down, Spool::Unheard, behind, Spool::Empty]);
        assert_eq!(Spool::of("p5", &json!({"peers": {"down": []}})), Spool::Unheard);
    }
}
