//! `shardcount init`: writes the files of a new cluster that spans several machines.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::ensure;
use itertools::Itertools;

use crate::config::{self, ConfigDir, PORTS_A_PEER, Site, Tuning};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write each peer's file and cluster.json
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The machines' addresses. Each is a failure domain
    #[arg(long, value_name = "IP,...", value_delimiter = ',', required = true)]
    machines: Vec<IpAddr>,
    /// Peer n runs on machine n modulo the number of machines
    #[arg(long, value_name = "N", default_value = "1")]
    peers_per_machine: NonZero<u16>,
    /// Each peer on a machine takes three ports from here on: HTTP, PostgreSQL, and for other peers
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    first_port: u16,
    /// Where the peers keep their directories, on their machines
    #[arg(long, value_name = "DIR", default_value = "/var/lib/shardcount")]
    data: PathBuf,
    #[command(flatten)]
    tuning: Tuning,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let ports = u32::from(args.peers_per_machine.get()) * u32::from(PORTS_A_PEER);
    ensure!(u32::from(args.first_port) + ports <= 1 << 16, "the ports run out; lower --first-port");
    ensure!(args.machines.iter().all_unique(), "a machine is named twice");
    ensure!(args.data.is_absolute(), "--data must be an absolute path");
    fs::create_dir_all(&args.out)?;
    let dir = ConfigDir(args.out.join("config"));
    ensure!(!dir.0.exists(), "{} holds a cluster already", args.out.display());

    // Machine by machine in turn, so that the first peers, which found the catalog, are spread out.
    let sites = (0..args.peers_per_machine.get()).cartesian_product(&args.machines).map(|(nth, &ip)| Site {
        first: SocketAddr::new(ip, args.first_port + nth * PORTS_A_PEER),
        domain: ip.to_string(),
    });
    let files = dir.found(sites.collect(), &args.data, peer::Settings::default(), &args.tuning)?;
    let peers = files.iter().map(|file| dir.describe(file, "shardcount".as_ref(), None));
    config::publish(&args.out, &files, peers)?;
    println!(
        "Wrote {} peers' files. Copy each {}/pN.json to its machine, and run `shardcount peer --config` on it.",
        files.len(),
        dir.0.display()
    );
    Ok(())
}
