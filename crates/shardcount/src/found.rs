//! `shardcount found`: the operator's word that a cluster is new, as a request to its running first seed.
//!
//! Seeds with empty disks cannot tell their first start from the loss of all their disks. Any file that told them could come
//! back with an image of a disk, so the request is kept only in that peer's memory.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use net::Founded;

use crate::config::PeerFile;
use crate::connect::block_on;
use crate::supervisor::POLL;

/// For a peer that was started a moment ago.
const STARTING: Duration = Duration::from_secs(10);
/// A peer that is sound answers within a handshake's time.
const REPLY_LIMIT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// The first peer's file. That peer must be running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = PeerFile::read(&args.config)?;
    let name = file.name();
    ensure!(file.is_first_seed(), "{name} is not the first seed, which founds the cluster; give p0's file");
    let reply = block_on(async { Ok(ask_for(STARTING, &file.peer).await) })?.with_context(|| {
        format!(
            "{name} does not take the request at {}; start it with this binary, and then run `shardcount found` again",
            file.peer.listen
        )
    })?;
    match reply {
        Founded::Now => println!("{name} has founded the cluster."),
        Founded::OnceAnswered(silent) => {
            let awaited = if silent.is_empty() { "its disk".into() } else { silent.iter().join(", ") };
            println!(
                "{name} founds the cluster unless a seed knows of it. It waits for {awaited}. Run this again if {name} restarts before then."
            );
        }
        Founded::Earlier => {
            bail!("this cluster exists already, and needs no founding; see `shardcount status`")
        }
    }
    Ok(())
}

/// For the process that has made the cluster's files, and has just started its first seed.
pub async fn insist(first_seed: peer::Config) {
    while let Err(error) = ask_for(STARTING, &first_seed).await {
        eprintln!("Still asking {} to found the cluster: {error}.", first_seed.id);
    }
}

async fn ask_for(patience: Duration, first_seed: &peer::Config) -> std::io::Result<Founded> {
    let (host, began) = (host::Host::real(""), Instant::now());
    loop {
        let reply = tokio::time::timeout(REPLY_LIMIT, peer::ask_to_found(first_seed, host.clone())).await;
        match reply.unwrap_or_else(|late| Err(late.into())) {
            Err(_) if began.elapsed() < patience => tokio::time::sleep(POLL).await,
            reply => return reply,
        }
    }
}
