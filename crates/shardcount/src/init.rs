//! `shardcount init`: writes the files of a new cluster that spans several machines.

use std::fs;
use std::net::IpAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::ensure;
use itertools::Itertools;

use crate::config::{Charter, ConfigDir, Site, Tuning};
use crate::inventory::{self, Listed};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write each peer's file and cluster.json
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The machines' addresses, each with its site or region if you know it. Each machine is a failure domain
    #[arg(
        long,
        value_name = "IP[=ZONE],...",
        value_delimiter = ',',
        required_unless_present = "machines_file"
    )]
    machines: Vec<Listed>,
    /// The same, in a file with a line `IP` or `IP ZONE` for each machine
    #[arg(long, value_name = "FILE", conflicts_with = "machines")]
    machines_file: Option<PathBuf>,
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
    let listed = args.machines_file.as_deref().map_or_else(|| Ok(args.machines.clone()), inventory::read)?;
    let addresses: Vec<IpAddr> = listed.iter().map(Listed::ip).try_collect()?;
    ensure!(addresses.iter().all_unique(), "a machine is named twice");
    ensure!(args.data.is_absolute(), "--data must be an absolute path");
    fs::create_dir_all(&args.out)?;
    let dir = ConfigDir(args.out.join("config"));
    ensure!(!dir.0.exists(), "{} holds a cluster already", args.out.display());

    // Machine by machine in turn, so that the first peers, which found the catalog, are spread out.
    let several = |(&ip, Listed { zone, .. }): (&IpAddr, &Listed)| {
        Site::several(ip, args.first_port, args.peers_per_machine, &ip.to_string(), zone.as_ref())
    };
    let machines: Vec<_> = addresses.iter().zip(&listed).map(several).try_collect()?;
    let sites = machines.into_iter().flatten().sorted_by_key(|site| site.first.port());
    let sites: Vec<_> = sites.collect();
    let planned_at = UNIX_EPOCH.elapsed().ok().map(|time| time.as_secs());
    let settings = peer::Settings { planned_at, ..peer::Settings::default() };
    let charter = Charter::new(&sites, sites.len(), settings, &args.tuning, None)?;
    let files = dir.plan(&charter, |_| true, &args.data)?;
    let peers = files.iter().map(|file| file.describe(&dir.argv(file, "shardcount".as_ref()), None));
    files[0].publish(&args.out, &dir.root_token()?, peers)?;
    println!(
        "Wrote {} peers' files. Copy each {}/pN.json to its machine, and run `shardcount peer --config` on it.",
        files.len(),
        dir.0.display()
    );
    println!(
        "Once p0 runs on {}, run `shardcount found --config p0.json` there. The cluster does not form before that.",
        addresses[0]
    );
    Ok(())
}
