//! `shardcount reissue`: new files for peers whose own were lost with their machines.
//!
//! A peer that was invited or admitted has its key on its own machine only, and apart from its data. But a certificate names
//! nothing but the peer, so the authority can make another, and a copy of the peer's directory serves again.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, ensure};
use itertools::Itertools;
use net::PeerId;

use crate::config::{ConfigDir, PORTS_A_PEER, PeerFile, SEEDS, Site, write_secret};

const FIRST_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Args {
    /// Each peer, with its machine's address and the first of its three ports [default port: 7400]
    #[arg(value_name = "pN=IP[:PORT]", required = true)]
    peers: Vec<Placed>,
    /// What `init`, `dev` or the founding `host` wrote, or a copy of any age. It holds the certificate authority
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where to write the peers' files
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where the peers keep their directories, on their machines
    #[arg(long, value_name = "DIR", default_value = "/var/lib/shardcount")]
    data: PathBuf,
}

#[derive(Clone)]
struct Placed(PeerId, SocketAddr);

impl FromStr for Placed {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Placed> {
        let parse = || {
            let (id, address) = text.strip_prefix('p')?.split_once('=')?;
            let machine = address.parse().map(|ip: IpAddr| SocketAddr::new(ip, FIRST_PORT));
            Some(Placed(PeerId(id.parse().ok()?), machine.or_else(|_| address.parse()).ok()?))
        };
        parse().context("write it as p17=192.0.2.19, or p17=192.0.2.19:7403")
    }
}

pub fn run(Args { peers, dir, out, data }: Args) -> anyhow::Result<()> {
    ensure!(data.is_absolute(), "--data must be an absolute path");
    let ids = Vec::from_iter(peers.iter().map(|&Placed(id, _)| id));
    ensure!(ids.iter().all_unique(), "a peer is named twice");
    for (one, next) in peers.iter().map(|&Placed(_, first)| first).sorted().tuple_windows() {
        ensure!(
            one.ip() != next.ip() || next.port() - one.port() >= PORTS_A_PEER,
            "the peers at {one} and {next} would share a port; each takes {PORTS_A_PEER}"
        );
    }
    let site = |Placed(_, first): &Placed| {
        Site::several(first.ip(), first.port(), NonZero::<u16>::MIN, &first.ip().to_string(), None)
    };
    let sites: Vec<_> = peers.iter().map(site).flatten_ok().try_collect()?;
    let (authority, out) = (ConfigDir(dir.join("config")), ConfigDir(out));
    ensure!(
        authority.has_authority(),
        "{} has no authority.json; give the directory that `init` or the founding `host` wrote",
        authority.0.display()
    );
    if let Some(path) = ids.iter().map(|&id| out.path(id)).find(|path| path.exists()) {
        anyhow::bail!("{} exists already; give another --out", path.display());
    }
    let mut files = authority.issue(&ids, &sites)?;
    let seeds = seeds_for(&files);
    DirBuilder::new().recursive(true).mode(0o700).create(&out.0)?;
    for file in &mut files {
        (file.dir, file.peer.seeds) = (data.join(file.name()), seeds.clone());
        write_secret(&out.path(file.peer.id), file)?;
    }
    println!(
        "Wrote {} peers' files to {}. Add any listeners and `tls` that they had, and copy each to its machine.",
        files.len(),
        out.0.display()
    );
    // The directory may be a copy from before they came, so this is no error.
    let unknown =
        ids.iter().filter(|&&id| authority.first_unissued().is_ok_and(|first| first <= id)).join(", ");
    if !unknown.is_empty() {
        eprintln!(
            "{} has never given out {unknown}. Check the names, unless it is a copy from before those peers came.",
            dir.display()
        );
    }
    Ok(())
}

/// The founders may all have been retired, so the new files name each other too. The first seed stays the first.
fn seeds_for(files: &[PeerFile]) -> Vec<(PeerId, String)> {
    let addresses = BTreeMap::from_iter(files.iter().map(|file| (file.peer.id, &file.peer.listen)));
    let founders =
        files[0].peer.seeds.iter().map(|(id, old)| (*id, addresses.get(id).map_or(old, |new| new)));
    let others = addresses.iter().map(|(&id, &address)| (id, address)).take(SEEDS);
    founders.chain(others).unique_by(|&(id, _)| id).map(|(id, address)| (id, address.clone())).collect()
}
