//! The files that describe a cluster: one for each peer, kept outside its directory, and `cluster.json`.
//!
//! All of them hold secrets, so only their owner may read them. Each appears whole or not at all.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZero;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use net::PeerId;
use net::identity::Authority;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub const DESCRIPTION: &str = "cluster.json";
/// HTTP, PostgreSQL, and the one for other peers, in that order.
pub const PORTS_A_PEER: u16 = 3;
const VERSION: u32 = 1;
/// While one seed keeps its disk, no second cluster can be founded.
const SEEDS: usize = 28;

#[derive(Serialize, Deserialize)]
pub struct PeerFile {
    version: u32,
    pub dir: PathBuf,
    pub http: SocketAddr,
    pub postgres: SocketAddr,
    /// For computing. By default one a core, up to four.
    pub threads: Option<NonZero<usize>>,
    pub peer: peer::Config,
}

impl PeerFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let content: Value = serde_json::from_slice(&fs::read(path)?)?;
            ensure!(content["version"] == VERSION, "its version is {}, not {VERSION}", content["version"]);
            Ok(serde_json::from_value(content)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn name(&self) -> String {
        self.peer.id.to_string()
    }

    pub fn token(&self) -> &str {
        &self.peer.admin_token
    }
}

#[derive(clap::Args)]
pub struct Tuning {
    /// Peers in a cell, which shares groups and a relay; fixed at founding [default: 140]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(layout::WIDTH as i64..))]
    cell_size: Option<u32>,
    /// Groups that a peer is in; fixed at founding [default: 2]
    #[arg(long, value_name = "N")]
    groups_per_peer: Option<NonZero<u32>>,
    /// Rows at which a stripe is sealed; fixed at founding [default: 250000]
    #[arg(long, value_name = "N")]
    stripe_rows: Option<NonZero<u64>>,
    /// How long a peer may be away before its fragments are rebuilt on others [default: 900; 15 under dev]
    #[arg(long, value_name = "SECONDS")]
    grace_seconds: Option<u32>,
    /// The age at which a stripe is sealed, however small [default: 1800]
    #[arg(long, value_name = "SECONDS")]
    stripe_seconds: Option<NonZero<u32>>,
    /// How often every fragment is read and checked [default: 86400; 600 under dev]
    #[arg(long, value_name = "SECONDS")]
    scrub_seconds: Option<NonZero<u32>>,
    /// Threads that each peer computes on [default: one a core, up to 4]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
}

impl Tuning {
    fn apply(&self, file: &mut PeerFile) {
        let peer::Settings { catalog, grace_ms, stripe_age_ms, scrub_ms, .. } = &mut file.peer.settings;
        catalog.cell_size = self.cell_size.unwrap_or(catalog.cell_size);
        catalog.groups_per_peer = self.groups_per_peer.map_or(catalog.groups_per_peer, NonZero::get);
        catalog.stripe_rows = self.stripe_rows.map_or(catalog.stripe_rows, NonZero::get);
        for (millis, seconds) in [
            (grace_ms, self.grace_seconds),
            (stripe_age_ms, self.stripe_seconds.map(NonZero::get)),
            (scrub_ms, self.scrub_seconds.map(NonZero::get)),
        ] {
            *millis = seconds.map_or(*millis, |seconds| u64::from(seconds) * 1000);
        }
        file.threads = self.threads.or(file.threads);
    }
}

/// Where a peer is to run.
pub struct Site {
    /// The first of its ports.
    pub first: SocketAddr,
    pub domain: String,
}

impl Site {
    fn address(&self, nth: u16) -> SocketAddr {
        SocketAddr::new(self.first.ip(), self.first.port() + nth)
    }
}

/// Holds `pN.json` for each peer, and the certificate authority.
pub struct ConfigDir(pub PathBuf);

impl ConfigDir {
    /// Writes a new cluster's files. Its peers will keep their directories under `data`.
    pub fn found(
        &self,
        sites: Vec<Site>,
        data: &Path,
        mut settings: peer::Settings,
        tuning: &Tuning,
    ) -> anyhow::Result<Vec<PeerFile>> {
        ensure!(sites.len() >= layout::WIDTH, "a stripe needs {} peers", layout::WIDTH);
        let authority = Authority::generate()?;
        let token = format!("{:032x}", rand::random::<u128>());
        let peers = || (0..).map(PeerId).zip(&sites);
        let seeds: Vec<_> = peers().take(SEEDS).map(|(id, site)| (id, site.address(2).to_string())).collect();
        settings.catalog.expected_peers = sites.len().try_into()?;

        let draft = Self(self.0.with_extension("draft"));
        _ = fs::remove_dir_all(&draft.0);
        DirBuilder::new().mode(0o700).create(&draft.0)?;
        write_secret(&draft.0.join("authority.json"), &authority)?;
        let mut files = Vec::new();
        for (id, site) in peers() {
            let peer = peer::Config {
                id,
                listen: site.address(2).to_string(),
                advertise: None,
                seeds: seeds.clone(),
                domain: site.domain.clone(),
                credentials: Some(authority.issue_at(id, Some(site.first.ip()))?),
                admin_token: token.clone(),
                settings,
            };
            let (http, postgres) = (site.address(0), site.address(1));
            files.push(PeerFile {
                version: VERSION,
                dir: PathBuf::new(),
                http,
                postgres,
                threads: None,
                peer,
            });
        }
        let files = draft.tune(files, data, tuning)?;
        fs::rename(&draft.0, &self.0)?;
        File::open(self.0.join(".."))?.sync_all()?;
        Ok(files)
    }

    /// Writes the files with these settings.
    pub fn tune(
        &self,
        mut files: Vec<PeerFile>,
        data: &Path,
        tuning: &Tuning,
    ) -> anyhow::Result<Vec<PeerFile>> {
        for file in &mut files {
            tuning.apply(file);
            file.dir = data.join(file.name());
            write_secret(&self.path(file.peer.id), file)?;
        }
        File::open(&self.0)?.sync_all()?;
        Ok(files)
    }

    pub fn read(&self) -> anyhow::Result<Vec<PeerFile>> {
        let paths = (0..).map(|id| self.path(PeerId(id)));
        paths.take_while(|path| path.exists()).map(|path| PeerFile::read(&path)).collect()
    }

    fn path(&self, id: PeerId) -> PathBuf {
        self.0.join(format!("{id}.json"))
    }

    pub fn argv(&self, file: &PeerFile, program: &Path) -> [PathBuf; 4] {
        [program.into(), "peer".into(), "--config".into(), self.path(file.peer.id)]
    }

    /// The peer's entry in `cluster.json`. A peer that is not started here has the pid 0.
    pub fn describe(&self, file: &PeerFile, program: &Path, pid: Option<u32>) -> Value {
        json!({
            "id": file.name(),
            "pid": pid.unwrap_or(0),
            "http": file.http,
            "postgres": file.postgres,
            "dir": file.dir,
            "argv": self.argv(file, program),
        })
    }
}

/// Writes `cluster.json`.
pub fn publish(home: &Path, files: &[PeerFile], peers: impl Iterator<Item = Value>) -> anyhow::Result<()> {
    write_secret(
        &home.join(DESCRIPTION),
        &json!({"token": files[0].token(), "peers": peers.collect::<Value>()}),
    )
}

fn write_secret(path: &Path, content: &impl Serialize) -> anyhow::Result<()> {
    let draft = path.with_extension("draft");
    let write = || {
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(content)?)?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
