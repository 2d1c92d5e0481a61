//! Finds loopback ports that other `dev` clusters will leave alone, also while a peer is down.
//!
//! Ports are handed out in blocks, below the range that the kernel gives to outgoing connections. A block
//! belongs to whoever listens on its first port, which `dev` does for as long as it runs. A link in the
//! temporary directory remembers the owner, so that a stopped cluster's blocks are the last to be taken.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use itertools::Itertools;

use crate::config::PORTS_A_PEER;

const PORTS: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 32;
const PEERS_A_BLOCK: u16 = (BLOCK - 1) / PORTS_A_PEER;

/// Holds blocks until it is dropped.
pub struct Claim(Vec<TcpListener>);

impl Claim {
    /// Finds room for so many peers. `owner` is a directory that exists for as long as the cluster does.
    pub fn new(peers: usize, owner: &Path) -> anyhow::Result<Self> {
        let (random, outgoing) = (RandomState::new(), first_outgoing_port().unwrap_or(PORTS.end));
        let rank =
            |&block: &u16| (block + BLOCK > outgoing, owner_link(block).exists(), random.hash_one(block));
        let blocks = PORTS.step_by(BLOCK.into()).sorted_by_cached_key(rank);
        let needed = peers.div_ceil(PEERS_A_BLOCK.into());
        let guards: Vec<_> = blocks.filter_map(|block| take(block, owner)).take(needed).collect();
        ensure!(guards.len() == needed, "too few free ports below {} for {peers} peers", PORTS.end);
        Ok(Self(guards))
    }

    /// Takes back the blocks of these ports.
    pub fn again(ports: impl Iterator<Item = u16>) -> anyhow::Result<Self> {
        let guard = |block| {
            TcpListener::bind(loopback(block))
                .with_context(|| format!("port {block} is taken; is this cluster running already?"))
        };
        Ok(Self(ports.map(|port| port - port % BLOCK).dedup().map(guard).try_collect()?))
    }

    /// The first of each peer's ports.
    pub fn first_ports(&self) -> impl Iterator<Item = u16> {
        let blocks = self.0.iter().filter_map(|guard| Some(guard.local_addr().ok()?.port()));
        blocks.flat_map(|block| (0..PEERS_A_BLOCK).map(move |peer| block + 1 + peer * PORTS_A_PEER))
    }
}

/// Some machines start lower than Linux's default.
fn first_outgoing_port() -> Option<u16> {
    fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?.split_whitespace().next()?.parse().ok()
}

fn take(block: u16, owner: &Path) -> Option<TcpListener> {
    let guard = TcpListener::bind(loopback(block)).ok()?;
    (block + 1..block + BLOCK).try_for_each(|port| TcpListener::bind(loopback(port)).map(drop)).ok()?;
    // The link is only a courtesy, so failing to leave it is no reason to stop.
    let link = owner_link(block);
    _ = link.parent().map(fs::create_dir_all);
    _ = fs::remove_file(&link);
    _ = std::os::unix::fs::symlink(owner, link);
    Some(guard)
}

fn owner_link(block: u16) -> PathBuf {
    std::env::temp_dir().join("shardcount-ports").join(block.to_string())
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
