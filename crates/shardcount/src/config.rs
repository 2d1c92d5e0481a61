//! The files that describe a cluster: one for each peer, kept outside its directory, and `cluster.json`.
//!
//! All of them hold secrets, so only their owner may read them. Each appears whole or not at all.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use host::Machine;
use itertools::Itertools;
use net::PeerId;
use net::identity::Authority;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub const DESCRIPTION: &str = "cluster.json";
/// HTTP, PostgreSQL, and the one for other peers, in that order.
pub const PORTS_A_PEER: u16 = 3;
const AUTHORITY: &str = "authority.json";
const ROOT_TOKEN: &str = "root-token.json";
/// How many ids have been given out, to founders and in invitations.
const ISSUED: &str = "issued.json";
const VERSION: u32 = 1;
/// While one seed keeps its disk, no second cluster can be founded.
const SEEDS: usize = 28;
const MEMORY_MIB: u32 = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct PeerFile {
    version: u32,
    pub dir: PathBuf,
    pub http: SocketAddr,
    pub postgres: SocketAddr,
    /// For computing. By default one a core, up to four.
    pub threads: Option<NonZero<usize>>,
    /// The most private memory that it should take. By default 256.
    memory_mib: Option<u32>,
    /// What clients are shown, if not the peer's own certificate.
    tls: Option<TlsFiles>,
    #[serde(default)]
    plaintext: front::Plaintext,
    pub peer: peer::Config,
}

#[derive(Clone, Serialize, Deserialize)]
struct TlsFiles {
    certificate: PathBuf,
    key: PathBuf,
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

    pub fn memory_bytes(&self) -> usize {
        (self.memory_mib.unwrap_or(MEMORY_MIB) as usize) << 20
    }

    /// Whether its cluster is confined to this machine.
    pub fn is_on_loopback(&self) -> bool {
        let peer::Config { listen, advertise, seeds, .. } = &self.peer;
        let mut addresses = seeds.iter().map(|(_, address)| address).chain([listen]).chain(advertise);
        addresses.all(|address| address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback()))
    }

    pub fn door(&self) -> anyhow::Result<front::Door> {
        let read =
            |path: &Path| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        let (certificate, key) = match (&self.tls, &self.peer.credentials) {
            (Some(files), _) => (read(&files.certificate)?, read(&files.key)?),
            (None, Some(own)) => (own.certificate.clone(), own.key.clone()),
            (None, None) => bail!("the peer's file has no credentials"),
        };
        front::Door::new(&certificate, &key, self.plaintext).context("cannot use the certificate for clients")
    }

    /// The file of another peer of the same cluster.
    fn sibling(&self, id: PeerId, site: &Site, authority: &Authority) -> anyhow::Result<Self> {
        let peer = peer::Config {
            id,
            listen: site.address(2).to_string(),
            advertise: None,
            domain: site.domain.clone(),
            credentials: Some(authority.issue_at(id, Some(site.first.ip()))?),
            ..self.peer.clone()
        };
        Ok(Self { http: site.address(0), postgres: site.address(1), tls: None, peer, ..self.clone() })
    }
}

#[derive(Default, clap::Args)]
pub struct Tuning {
    /// Peers in a cell, which shares groups and a relay; fixed at founding [default: 140]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(layout::WIDTH as i64..))]
    cell_size: Option<u32>,
    /// Groups that a peer is in; fixed at founding [default: 1]
    #[arg(long, value_name = "N")]
    groups_per_peer: Option<NonZero<u32>>,
    /// Rows at which a stripe is sealed; fixed at founding [default: 250000]
    #[arg(long, value_name = "N")]
    stripe_rows: Option<NonZero<u64>>,
    /// How long a peer may be away before its fragments are rebuilt on others [default: 900; 15 under dev]
    #[arg(long, value_name = "SECONDS")]
    grace_seconds: Option<u32>,
    /// How long a peer's disk or link may be far slower than the others' before its fragments move [default: 300]
    #[arg(long, value_name = "SECONDS")]
    slow_seconds: Option<NonZero<u32>>,
    /// The age at which a stripe is sealed, however small [default: 1800]
    #[arg(long, value_name = "SECONDS")]
    stripe_seconds: Option<NonZero<u32>>,
    /// How often every fragment is read and checked [default: 86400; 600 under dev]
    #[arg(long, value_name = "SECONDS")]
    scrub_seconds: Option<NonZero<u32>>,
    /// Disk for the columns that a peer is sent when it stands in for a straggler [default: 1024]
    #[arg(long, value_name = "MIB")]
    stash_mib: Option<u32>,
    /// Threads that each peer computes on [default: one a core, up to 4; fewer if dev's peers share the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The most private memory that each peer should take [default: 256]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(64..))]
    memory_mib: Option<u32>,
    /// From where clients' tokens are taken without TLS [default: local]
    #[arg(long, value_name = "WHERE")]
    plaintext: Option<front::Plaintext>,
}

impl Tuning {
    /// With many more threads than cores, heavy queries keep pings, appends and dashboards waiting.
    pub fn sharing_this_machine(self, peers: usize) -> Tuning {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let share = (2 * cores).div_ceil(peers.max(1)).min(host::LocalMachine::default().cores());
        Tuning { threads: self.threads.or(NonZero::new(share)), ..self }
    }

    fn apply(&self, file: &mut PeerFile) {
        let peer::Settings { catalog, grace_ms, slow_ms, stripe_age_ms, scrub_ms, stash_mib, .. } =
            &mut file.peer.settings;
        catalog.cell_size = self.cell_size.unwrap_or(catalog.cell_size);
        catalog.groups_per_peer = self.groups_per_peer.map_or(catalog.groups_per_peer, NonZero::get);
        catalog.stripe_rows = self.stripe_rows.map_or(catalog.stripe_rows, NonZero::get);
        for (millis, seconds) in [
            (grace_ms, self.grace_seconds),
            (slow_ms, self.slow_seconds.map(NonZero::get)),
            (stripe_age_ms, self.stripe_seconds.map(NonZero::get)),
            (scrub_ms, self.scrub_seconds.map(NonZero::get)),
        ] {
            *millis = seconds.map_or(*millis, |seconds| u64::from(seconds) * 1000);
        }
        *stash_mib = self.stash_mib.unwrap_or(*stash_mib);
        file.threads = self.threads.or(file.threads);
        file.memory_mib = self.memory_mib.or(file.memory_mib);
        file.plaintext = self.plaintext.unwrap_or(file.plaintext);
    }
}

/// Where a peer is to run.
pub struct Site {
    /// The first of its ports.
    pub first: SocketAddr,
    pub domain: String,
}

impl Site {
    /// For the peers of one machine.
    pub fn several(
        machine: IpAddr,
        first_port: u16,
        peers: NonZero<u16>,
        domain: &str,
    ) -> anyhow::Result<Vec<Self>> {
        let ports = u32::from(peers.get()) * u32::from(PORTS_A_PEER);
        ensure!(u32::from(first_port) + ports <= 1 << 16, "the ports run out; lower --first-port");
        let site = |nth| Self {
            first: SocketAddr::new(machine, first_port + nth * PORTS_A_PEER),
            domain: domain.into(),
        };
        Ok((0..peers.get()).map(site).collect())
    }

    fn address(&self, nth: u16) -> SocketAddr {
        SocketAddr::new(self.first.ip(), self.first.port() + nth)
    }
}

/// Holds `pN.json` for each peer, and, where the cluster was founded, its authority and root token.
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

        let first = &sites[0];
        let peer = peer::Config {
            id: PeerId(0),
            listen: String::new(),
            advertise: None,
            seeds,
            domain: String::new(),
            credentials: None,
            root_token: peer::fingerprint(&token),
            settings,
        };
        let (dir, http, postgres) = (PathBuf::new(), first.address(0), first.address(1));
        let pattern = PeerFile {
            version: VERSION,
            dir,
            http,
            postgres,
            threads: None,
            memory_mib: None,
            tls: None,
            plaintext: front::Plaintext::default(),
            peer,
        };
        let files = peers().map(|(id, site)| pattern.sibling(id, site, &authority)).try_collect()?;
        self.create(|draft| {
            write_secret(&draft.0.join(AUTHORITY), &authority)?;
            write_secret(&draft.0.join(ROOT_TOKEN), &token)?;
            write_secret(&draft.0.join(ISSUED), &sites.len())?;
            fs::write(draft.0.join("authority.pem"), &authority.certificate)?;
            draft.tune(files, data, tuning)
        })
    }

    /// Makes the files of further peers, with ids that are never given out again, and keeps no copy.
    pub fn enrol(&self, sites: Vec<Site>) -> anyhow::Result<Vec<PeerFile>> {
        let turn = File::open(&self.0).with_context(|| format!("cannot open {}", self.0.display()))?;
        turn.lock()?;
        let (authority, pattern) = (self.secret(AUTHORITY)?, PeerFile::read(&self.path(PeerId(0)))?);
        let issued: u32 = self.secret(ISSUED)?;
        write_secret(&self.0.join(ISSUED), &(issued + sites.len() as u32))?;
        turn.sync_all()?;
        (issued..).zip(&sites).map(|(id, site)| pattern.sibling(PeerId(id), site, &authority)).collect()
    }

    /// Writes the files that a machine was sent. Its peers will keep their directories under `data`.
    pub fn install(&self, files: Vec<PeerFile>, data: &Path) -> anyhow::Result<()> {
        self.create(|draft| draft.tune(files, data, &Tuning::default())).map(drop)
    }

    fn create<T>(&self, fill: impl FnOnce(&Self) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let draft = Self(self.0.with_extension("draft"));
        _ = fs::remove_dir_all(&draft.0);
        DirBuilder::new().mode(0o700).create(&draft.0)?;
        let filled = fill(&draft)?;
        fs::rename(&draft.0, &self.0)?;
        File::open(self.0.join(".."))?.sync_all()?;
        Ok(filled)
    }

    fn secret<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<T> {
        let path = self.0.join(name);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn root_token(&self) -> anyhow::Result<String> {
        self.secret(ROOT_TOKEN)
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
        let names: Vec<_> = fs::read_dir(&self.0)?.map_ok(|entry| entry.file_name()).try_collect()?;
        let ids = names
            .iter()
            .filter_map(|name| name.to_str()?.strip_prefix('p')?.strip_suffix(".json")?.parse().ok());
        ids.sorted().map(|id| PeerFile::read(&self.path(PeerId(id)))).collect()
    }

    fn path(&self, id: PeerId) -> PathBuf {
        self.0.join(format!("{id}.json"))
    }

    pub fn argv(&self, file: &PeerFile, program: &Path) -> Vec<PathBuf> {
        vec![program.into(), "peer".into(), "--config".into(), self.path(file.peer.id)]
    }

    /// The peer's entry in `cluster.json`. A peer that is not started here has the pid 0.
    pub fn describe(&self, file: &PeerFile, argv: &[PathBuf], pid: Option<u32>) -> Value {
        json!({
            "id": file.name(),
            "pid": pid.unwrap_or(0),
            "http": file.http,
            "postgres": file.postgres,
            "dir": file.dir,
            "argv": argv,
        })
    }

    /// In PEM.
    pub fn authority(&self) -> anyhow::Result<String> {
        Ok(self.secret::<Authority>(AUTHORITY)?.certificate)
    }

    /// Writes `cluster.json`.
    pub fn publish(&self, home: &Path, peers: impl Iterator<Item = Value>) -> anyhow::Result<()> {
        let (token, authority) = (self.root_token()?, self.authority()?);
        let peers: Value = peers.collect();
        write_secret(
            &home.join(DESCRIPTION),
            &json!({"token": token, "authority": authority, "peers": peers}),
        )
    }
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
