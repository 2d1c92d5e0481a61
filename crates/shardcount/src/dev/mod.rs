//! `shardcount dev`: a whole cluster on this machine, a process for each peer.

mod ports;

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::ensure;
use client::{Client, Failure, Trust};
use serde_json::Value;

use self::ports::Claim;
use crate::config::{Charter, PeerFile, Site, Tuning};
use crate::supervisor::{ONCE, POLL, Supervisor};

/// Both are short, so that repair can be watched.
const GRACE_MS: u64 = 15_000;
const SCRUB_MS: u64 = 600_000;
/// A file that is there until the cluster has formed.
const UNFORMED: &str = "unformed";

#[derive(clap::Args)]
pub struct Args {
    /// How many peers; a stripe needs 14
    #[arg(long, value_name = "N", default_value_t = 28)]
    peers: usize,
    /// Where the cluster lives. Given again, it brings the same cluster back
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    // Off by default, and only for tests: see `PeerFile::may_drag`, and journal/slow-peers.md.
    /// Let a benchmark or a test slow each peer's disk and link, through the file that cluster.json names as its `drag`
    #[arg(long)]
    drag: bool,
    #[command(flatten)]
    tuning: Tuning,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Supervisor::run(&args.dir, async |supervisor| {
        supervisor.is_whole_cluster = true;
        let unformed = supervisor.home.join(UNFORMED);
        if !supervisor.fresh && unformed.exists() {
            give_up_if_unfounded(supervisor)?;
            fs::remove_file(&unformed)?;
        }
        supervisor.founds = supervisor.fresh;
        let (dir, home) = (&supervisor.dir, &supervisor.home);
        let (files, _claim) = if supervisor.fresh {
            File::create(&unformed)?;
            let claim = Claim::new(args.peers, &dir.0)?;
            let sites = claim.first_ports().take(args.peers).enumerate().map(|(index, port)| Site {
                first: (Ipv4Addr::LOCALHOST, port).into(),
                listen: None,
                domain: format!("p{index}"),
                zone: None,
            });
            let settings = peer::Settings {
                grace_ms: GRACE_MS,
                zone_grace_ms: GRACE_MS,
                scrub_ms: SCRUB_MS,
                ..Default::default()
            };
            let tuning = args.tuning.sharing_this_machine(args.peers);
            let charter = Charter::new(&Vec::from_iter(sites), args.peers, settings, &tuning, None)?;
            (dir.plan(&charter, |_| true, home)?, claim)
        } else {
            let files = dir.read()?;
            ensure!(files.len() == args.peers, "this cluster was made with --peers {}", files.len());
            let claim = Claim::again(files.iter().map(|file| file.http.port()))?;
            (dir.tune(files, home, &args.tuning)?, claim)
        };
        let (token, trust) = (dir.root_token()?, PeerFile::trust_in(&files)?);
        let formed = async |alive: Vec<&PeerFile>| {
            ready(&alive, &token, &trust).await;
            _ = fs::remove_file(&unformed);
        };
        supervisor.keep(&files, (&token, args.drag), formed).await
    })
}

/// The first run may have ended before the founding. Only that run may found, so this one makes another cluster, with other keys.
fn give_up_if_unfounded(supervisor: &mut Supervisor) -> anyhow::Result<()> {
    if !supervisor.dir.read()?.iter().any(PeerFile::has_joined) {
        supervisor.dir.take_back()?;
        supervisor.fresh = true;
    }
    Ok(())
}

/// Waits until the living peers are up and in groups. The catalog must be complete too, if they are enough for that.
/// One peer is asked, since its status is a survey of all the others.
async fn ready(alive: &[&PeerFile], token: &str, trust: &Trust) {
    let client = Client::trusting(Some(trust.clone()), vec![alive[0].http.to_string()], token).with(ONCE);
    let sound = if alive.len() < layout::WIDTH { "writable" } else { "complete" };
    let formed = |status: Value| {
        status["peers"]["up"].as_u64() >= Some(alive.len() as u64)
            && status["groups"].as_u64() > Some(0)
            && status["catalog"][sound] == true
    };
    // Only a peer that has caught up can know that the root token has been revoked.
    let revoked = |failure| matches!(failure, Failure::Refused { status: 401, .. });
    while !client.status().await.map_or_else(revoked, formed) {
        tokio::time::sleep(POLL).await;
    }
}
