//! `shardcount upgrade`: who runs which binary, and moving the cluster to the new one's version.

use anyhow::ensure;
use clap::Subcommand;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::connect::{Connect, block_on};

/// On one line.
const MOST_NAMED: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Subcommand)]
enum Step {
    /// Show the cluster's version, each peer's binary, and the next step
    Status,
    /// Have the peers send the new version's messages, once all run the new binary
    Activate {
        // Off by default, so that no peer is shut out by an oversight. Turn it on when machines are away for long: the
        // upgrade then need not wait for them. See journal/rolling-upgrades.md.
        /// Do not wait for peers that are down. They need the new binary to return
        #[arg(long)]
        without_absent: bool,
    },
    /// Take `activate` back, so that the old binary can run again
    Revert,
    /// Have the peers write the new version's files. There is no way back
    Finalize,
}

/// `GET /v1/upgrade`, and `versions` in the status.
#[derive(Deserialize)]
pub struct Versions {
    active: u16,
    floor: u16,
    binaries: Vec<Binary>,
}

#[derive(Deserialize)]
struct Binary {
    release: String,
    version: u16,
    count: usize,
    peers: Option<Vec<String>>,
}

fn some_of(peers: &[String]) -> String {
    let (named, others) = peers.split_at(peers.len().min(MOST_NAMED));
    named.join(", ") + &if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) }
}

impl Versions {
    fn newest(&self) -> u16 {
        self.binaries.iter().map(|binary| binary.version).fold(self.active, u16::max)
    }

    /// For `shardcount status`, which says nothing of versions unless an upgrade is under way.
    pub fn describe_if_unsettled(versions: &Value) {
        if let Ok(versions) = Versions::deserialize(versions)
            && (versions.binaries.len() > 1 || versions.newest() > versions.floor)
        {
            versions.describe();
        }
    }

    fn describe(&self) {
        let (Versions { active, floor, binaries }, newest) = (self, self.newest());
        println!("version   {active} is active, and {floor} is final");
        for Binary { release, version, count, peers } in binaries {
            let peers = peers.as_deref().map(|peers| format!(": {}", some_of(peers))).unwrap_or_default();
            println!("binary    {release}, with version {version}, on {count} of the peers{peers}");
        }
        if active > floor {
            println!(
                "next      run `shardcount upgrade finalize` if all is well, or else `shardcount upgrade revert`"
            );
        } else if binaries.iter().any(|binary| binary.version < newest) {
            println!("next      start a binary with version {newest} on the peers that lack it");
        } else if newest > *active {
            println!("next      run `shardcount upgrade activate`");
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    block_on(async {
        let client = args.connect.client()?;
        let versions = Versions::deserialize(client.get("/v1/upgrade").await?)?;
        let (step, body) = match args.step {
            Step::Status => {
                versions.describe();
                return Ok(());
            }
            Step::Activate { without_absent } => {
                ("activate", json!({"version": versions.newest(), "without_absent": without_absent}))
            }
            Step::Revert => ("revert", json!({"version": versions.floor})),
            Step::Finalize => {
                ensure!(
                    versions.active > versions.floor || versions.active == versions.newest(),
                    "the new version is not active; run `shardcount upgrade activate` first"
                );
                ("finalize", json!({"version": versions.active}))
            }
        };
        let reply = client.post_once(&format!("/v1/upgrade/{step}"), &body).await?;
        println!("Version {} is active, and version {} is final.", reply["active"], reply["floor"]);
        let unaware = Vec::<String>::deserialize(&reply["unaware"])?;
        if !unaware.is_empty() {
            println!("These peers have not noted it yet: {}.", some_of(&unaware));
            println!("Start them with the newer binary, and run this again to see that they have.");
        }
        Ok(())
    })
}
