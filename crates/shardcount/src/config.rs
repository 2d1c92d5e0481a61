//! The files that describe a cluster: one for each peer, kept outside its directory, and `cluster.json`.
//!
//! All of them hold secrets, so only their owner may read them. Each appears whole or not at all.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use client::Trust;
use host::Machine;
use itertools::Itertools;
use net::PeerId;
use net::identity::Authority;
use peer::FailureZone;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::certificate::{self, TlsFiles};

pub const DESCRIPTION: &str = "cluster.json";
/// HTTP, PostgreSQL, and the one for other peers, in that order.
pub const PORTS_A_PEER: u16 = 3;
const AUTHORITY: &str = "authority.json";
const ROOT_TOKEN: &str = "root-token.json";
/// How many ids have been given out, to founders and in invitations.
const ISSUED: &str = "issued.json";
/// When each join token of `host` ends, by its fingerprint.
const JOIN_TOKENS: &str = "join-tokens.json";
/// Under which directory the peers' own were last put.
const DATA: &str = "data.json";
const ADMITTED: &str = "admitted.json";
/// A peer's file without its key, for making others once no peer's own is left here.
const TEMPLATE: &str = "template.json";
const VERSION: u32 = 3;
/// While one seed keeps its disk, no second cluster can be founded.
pub const SEEDS: usize = 28;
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
    // Off by default, since only the operator knows what else needs the disk, and a peer at its cap takes no more
    // rows. Set it where the disk is shared: it keeps that room free. There is no gain in speed, and none was
    // measured. See journal/caps.md.
    /// The most that its files may take.
    pub disk_mib: Option<u32>,
    // Off by default, since scans and repairs then take longer. Set it where the processor has other work, as on a
    // switch. Under queries that took 60% of a core, a peer used 1.50 s in 7.49 s at 20, and 1.53 s in 30.4 s at 5
    // (one run each). See journal/caps.md.
    /// The share of one core that it keeps to.
    pub cpu_percent: Option<NonZero<u32>>,
    // Off by default, since it takes the right to lower niceness. Set it with dozens of peers to a core, so that
    // voters and feeders, for whom whole cells wait, go first. Its gain was not measured apart from two other
    // changes, with which 1.5 queries a second no longer stopped appends. See journal/crowded-machines.md.
    /// For its I/O thread, while [`peer::Peer::is_on_duty`].
    pub duty_niceness: Option<i8>,
    // Off by default, since the operator must bring the certificate. Set it if clients should not have to be given
    // the cluster's own authority. It gains no speed. See journal/switches.md.
    /// What clients are shown, if not the peer's own certificate.
    tls: Option<TlsFiles>,
    #[serde(default)]
    plaintext: front::Plaintext,
    // Off by default, since whoever can write the drag's file can slow the peer, and polling it cost 0.05% of a
    // core (journal/fleet-control.md). Turn it on only to test slow disks and links on several machines. It gains
    // no speed. See journal/slow-peers.md.
    /// Whether it may be given `--drag` though it is not on loopback.
    #[serde(default)]
    pub may_drag: bool,
    // None by default, since each opens a port that takes rows without a token. Add one where devices send syslog
    // or flows, to do without a collector of their own. In one run a TCP sender's messages were stored at 215,000
    // a second, and an idle peer with four listeners had 6.0 MiB, against 5.5 to 6.2. See journal/listeners.md.
    #[serde(default)]
    pub listeners: Vec<collector::Listener>,
    pub peer: peer::Config,
}

/// So that a key that is `null` has its default. Among the settings, `null` is a value of its own.
fn drop_nulls(value: &mut Value) {
    match value {
        Value::Object(keys) => {
            keys.retain(|_, value| !value.is_null());
            keys.iter_mut().filter(|(key, _)| *key != "settings").for_each(|(_, value)| drop_nulls(value));
        }
        Value::Array(values) => values.iter_mut().for_each(drop_nulls),
        _ => {}
    }
}

impl PeerFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let mut content: Value = serde_json::from_slice(&fs::read(path)?)?;
            drop_nulls(&mut content);
            ensure!(content["version"] == VERSION, "its version is {}, not {VERSION}", content["version"]);
            content["peer"]["zone"].as_str().map(str::parse::<FailureZone>).transpose()?;
            Ok(serde_json::from_value(content)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Whether its directory has ever known of a cluster.
    pub fn has_joined(&self) -> bool {
        self.dir.join("catalog/roster").exists()
    }

    pub fn is_first_seed(&self) -> bool {
        self.peer.seeds.first().is_some_and(|&(first, _)| first == self.peer.id)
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

    /// It follows changes of the `tls` files, so it needs a runtime.
    pub fn door(&self) -> anyhow::Result<front::Door> {
        let (certificate, key) = match (&self.tls, &self.peer.credentials) {
            (Some(files), _) => files.read()?,
            (None, Some(own)) => (own.certificate.clone(), own.key.clone()),
            (None, None) => bail!("the peer's file has no credentials"),
        };
        let door = front::Door::new(&certificate, &key, self.plaintext)
            .context("cannot use the certificate for clients")?;
        certificate::keep_current(self.tls.clone(), door.clone())?;
        Ok(door)
    }

    /// Where other machines find one of its ports.
    pub fn reached_at(&self, port: SocketAddr) -> SocketAddr {
        let advertised = self.peer.advertise.as_ref().and_then(|address| address.parse().ok());
        advertised.map_or(port, |advertised: SocketAddr| SocketAddr::new(advertised.ip(), port.port()))
    }

    /// In PEM.
    pub fn authority(&self) -> anyhow::Result<&str> {
        Ok(&self.peer.credentials.as_ref().context("the peer's file has no credentials")?.authority)
    }

    /// What lets a client on their machine reach these peers, whoever has signed the certificates that they show.
    pub fn trust_in(files: &[Self]) -> anyhow::Result<Trust> {
        let trust = Trust::try_from(files[0].authority()?.to_owned())?;
        // A peer that cannot read its certificate does not start, and says why.
        let shown = files.iter().filter_map(|file| fs::read_to_string(&file.tls.as_ref()?.certificate).ok());
        Ok(shown.fold(trust, |trust, pem| trust.and_exactly(&pem)))
    }

    /// Its entry in `cluster.json`. A peer that is not started here has the pid 0.
    pub fn describe(&self, argv: &[PathBuf], pid: Option<u32>) -> Value {
        json!({
            "id": self.name(),
            "pid": pid.unwrap_or(0),
            "http": self.reached_at(self.http),
            "postgres": self.reached_at(self.postgres),
            "dir": self.dir,
            "argv": argv,
        })
    }

    /// Writes `cluster.json` for peers of this one's cluster.
    pub fn publish(
        &self,
        home: &Path,
        token: &str,
        peers: impl Iterator<Item = Value>,
    ) -> anyhow::Result<()> {
        let peers: Value = peers.collect();
        let description = json!({"token": token, "authority": self.authority()?, "peers": peers});
        write_secret(&home.join(DESCRIPTION), &description)
    }

    /// The file of another peer of the same cluster.
    fn sibling(&self, id: PeerId, site: &Site, authority: &Authority) -> anyhow::Result<Self> {
        let peer = peer::Config {
            id,
            listen: site.bound(2).to_string(),
            advertise: site.listen.map(|_| site.address(2).to_string()),
            domain: site.domain.clone(),
            zone: site.zone.clone(),
            credentials: Some(authority.issue_at(id, Some(site.first.ip()))?),
            ..self.peer.clone()
        };
        Ok(Self {
            http: site.bound(0),
            postgres: site.bound(1),
            tls: None,
            may_drag: false,
            listeners: Vec::new(),
            peer,
            ..self.clone()
        })
    }
}

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Tuning {
    /// Peers in a cell, which shares groups and a relay; fixed at founding [default: 140]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(layout::WIDTH as i64..))]
    cell_size: Option<u32>,
    /// Rows at which a stripe is sealed; fixed at founding [default: 250000]
    #[arg(long, value_name = "N")]
    stripe_rows: Option<NonZero<u64>>,
    /// The catalog's memory for producers, half of which one table may take; fixed at founding [default: 65536]
    #[arg(long, value_name = "KIB")]
    producers_kib: Option<NonZero<u32>>,
    /// How long a peer may be away before its fragments are rebuilt on others [default: 900; 15 under dev]
    #[arg(long, value_name = "SECONDS")]
    grace_seconds: Option<u32>,
    /// The same while most of the peer's zone is away too [default: 14400, or --grace-seconds if given; 15 under dev]
    #[arg(long, value_name = "SECONDS")]
    zone_grace_seconds: Option<u32>,
    /// How long a peer's disk or link may be far slower than the others' before its fragments move [default: 300]
    #[arg(long, value_name = "SECONDS")]
    slow_seconds: Option<NonZero<u32>>,
    /// For about how long a peer is a voter before another takes its turn; 0 is for ever [default: 86400]
    #[arg(long, value_name = "SECONDS")]
    vote_turn_seconds: Option<u32>,
    /// For tests: how long an append waits for a silent or slow member before it goes round [default: 0]
    #[arg(long, value_name = "SECONDS", hide = true)]
    append_patience_seconds: Option<u32>,
    /// The age at which a stripe is sealed, however small [default: 1800]
    #[arg(long, value_name = "SECONDS")]
    stripe_seconds: Option<NonZero<u32>>,
    /// How many of a cell's sealed stripes the catalog records in full; older ones are folded [default: 256]
    #[arg(long, value_name = "N")]
    loose_stripes: Option<u32>,
    /// How often every fragment is read and checked [default: 86400; 600 under dev]
    #[arg(long, value_name = "SECONDS")]
    scrub_seconds: Option<NonZero<u32>>,
    /// How long rows that were dropped or have expired stay in the trash, unless they wait for a PURGE [default: 86400, or --expiry-seconds if given]
    #[arg(long, value_name = "SECONDS")]
    trash_seconds: Option<u32>,
    /// How long rows that have expired are kept at least, for the queries that are reading them [default: 30]
    #[arg(long, value_name = "SECONDS")]
    expiry_seconds: Option<u32>,
    /// How many further copies each slice of recent rows has, so that queries need not wait for a slow peer [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(0..=2))]
    mirrors: Option<u8>,
    /// How many days of each table's latest rows have mirrors [default: 35]
    #[arg(long, value_name = "DAYS")]
    mirror_days: Option<u32>,
    /// 0 is the same as `--mirrors 0`, and any other value has no effect
    #[arg(long, value_name = "MIB")]
    stash_mib: Option<u32>,
    /// Threads that each peer computes on [default: one a core, up to 4; fewer if many peers share the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The most private memory that each peer should take [default: 256]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(64..))]
    memory_mib: Option<u32>,
    // This and the next two are off by default. `PeerFile` says why, and when to set them.
    /// The most that each peer's files may take, of which 64 are a reserve that holds no rows [default: the whole disk]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(72..))]
    disk_mib: Option<u32>,
    /// The share of one core that each peer keeps to, by pausing scans and repairs [default: no limit]
    #[arg(long, value_name = "PERCENT")]
    cpu_percent: Option<NonZero<u32>>,
    /// The niceness of voters and feeders, for many peers to a core; it takes the right to lower niceness [default: as it is]
    #[arg(long, value_name = "N", allow_negative_numbers = true, value_parser = clap::value_parser!(i8).range(-20..0))]
    duty_niceness: Option<i8>,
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
        let peer::Settings {
            catalog,
            grace_ms,
            zone_grace_ms,
            slow_ms,
            vote_turn_ms,
            append_patience_ms,
            stripe_age_ms,
            loose_stripes,
            scrub_ms,
            trash_ms,
            expiry_delay_ms,
            mirrors,
            mirror_days,
            stash_mib,
            ..
        } = &mut file.peer.settings;
        catalog.cell_size = self.cell_size.unwrap_or(catalog.cell_size);
        catalog.stripe_rows = self.stripe_rows.map_or(catalog.stripe_rows, NonZero::get);
        catalog.producer_bytes =
            self.producers_kib.map_or(catalog.producer_bytes, |kib| u64::from(kib.get()) << 10);
        for (millis, seconds) in [
            (grace_ms, self.grace_seconds),
            (zone_grace_ms, self.zone_grace_seconds.or(self.grace_seconds)),
            (slow_ms, self.slow_seconds.map(NonZero::get)),
            (vote_turn_ms, self.vote_turn_seconds),
            (append_patience_ms, self.append_patience_seconds),
            (stripe_age_ms, self.stripe_seconds.map(NonZero::get)),
            (trash_ms, self.trash_seconds.or(self.expiry_seconds)),
            (expiry_delay_ms, self.expiry_seconds),
            (scrub_ms, self.scrub_seconds.map(NonZero::get)),
        ] {
            *millis = seconds.map_or(*millis, |seconds| u64::from(seconds) * 1000);
        }
        *loose_stripes = self.loose_stripes.unwrap_or(*loose_stripes);
        *mirrors = self.mirrors.unwrap_or(*mirrors);
        *mirror_days = self.mirror_days.unwrap_or(*mirror_days);
        *stash_mib = self.stash_mib.unwrap_or(*stash_mib);
        file.threads = self.threads.or(file.threads);
        file.memory_mib = self.memory_mib.or(file.memory_mib);
        file.disk_mib = self.disk_mib.or(file.disk_mib);
        file.cpu_percent = self.cpu_percent.or(file.cpu_percent);
        file.duty_niceness = self.duty_niceness.or(file.duty_niceness);
        file.plaintext = self.plaintext.unwrap_or(file.plaintext);
    }
}

/// Where a peer is to run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Site {
    /// The first of its ports.
    pub first: SocketAddr,
    /// Where it listens, if not where it is reached.
    pub listen: Option<IpAddr>,
    pub domain: String,
    pub zone: Option<FailureZone>,
}

impl Site {
    /// For the peers of one machine.
    pub fn several(
        machine: IpAddr,
        first_port: u16,
        peers: NonZero<u16>,
        domain: &str,
        zone: Option<&FailureZone>,
    ) -> anyhow::Result<Vec<Self>> {
        let ports = u32::from(peers.get()) * u32::from(PORTS_A_PEER);
        ensure!(first_port > 0, "no peer can be reached at port 0");
        ensure!(u32::from(first_port) + ports <= 1 << 16, "the ports run out; lower --first-port");
        let site = |nth| Self {
            first: SocketAddr::new(machine, first_port + nth * PORTS_A_PEER),
            listen: None,
            domain: domain.into(),
            zone: zone.cloned(),
        };
        Ok((0..peers.get()).map(site).collect())
    }

    fn address(&self, nth: u16) -> SocketAddr {
        SocketAddr::new(self.first.ip(), self.first.port() + nth)
    }

    fn bound(&self, nth: u16) -> SocketAddr {
        SocketAddr::new(self.listen.unwrap_or(self.first.ip()), self.first.port() + nth)
    }
}

/// The ids that `host` has given to each machine, by the name of its application.
pub type Admitted = BTreeMap<String, Vec<PeerId>>;

/// A new cluster's secrets, and the files of its first peers.
pub struct Charter {
    authority: Authority,
    token: String,
    pub files: Vec<PeerFile>,
    pub admitted: Admitted,
}

impl Charter {
    /// The first `sites` are the seeds. Cells are formed once `expected` peers have joined.
    pub fn new(
        sites: &[Site],
        expected: usize,
        mut settings: peer::Settings,
        tuning: &Tuning,
        token: Option<String>,
    ) -> anyhow::Result<Self> {
        ensure!(sites.len() >= layout::WIDTH, "a stripe needs {} peers", layout::WIDTH);
        let authority = Authority::generate()?;
        let token = token.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let peers = || (0..).map(PeerId).zip(sites);
        let seeds: Vec<_> = peers().take(SEEDS).map(|(id, site)| (id, site.address(2).to_string())).collect();
        settings.catalog.expected_peers = expected.try_into()?;

        let peer = peer::Config {
            id: PeerId(0),
            // Tools that read JSON numbers as doubles must be able to edit the file.
            cluster: rand::random::<u64>() >> 11,
            listen: String::new(),
            advertise: None,
            seeds,
            founding: Default::default(),
            domain: String::new(),
            zone: None,
            credentials: None,
            root_token: peer::root_fingerprint(&token),
            root_verifier: peer::scram::verifier(&token),
            settings,
        };
        let mut pattern = PeerFile {
            version: VERSION,
            dir: PathBuf::new(),
            http: sites[0].first,
            postgres: sites[0].first,
            threads: None,
            memory_mib: None,
            disk_mib: None,
            cpu_percent: None,
            duty_niceness: None,
            tls: None,
            plaintext: front::Plaintext::default(),
            may_drag: false,
            listeners: Vec::new(),
            peer,
        };
        tuning.apply(&mut pattern);
        let files = peers().map(|(id, site)| pattern.sibling(id, site, &authority)).try_collect()?;
        Ok(Self { authority, token, files, admitted: Admitted::new() })
    }
}

/// Holds `pN.json` for each peer, and, where the cluster was founded, its authority and root token.
pub struct ConfigDir(pub PathBuf);

impl ConfigDir {
    /// Writes a new cluster's secrets, and the files to be `kept` here. Their peers will store under `data`.
    pub fn plan(
        &self,
        charter: &Charter,
        kept: impl Fn(&PeerFile) -> bool,
        data: &Path,
    ) -> anyhow::Result<Vec<PeerFile>> {
        self.create(|draft| {
            write_secret(&draft.0.join(AUTHORITY), &charter.authority)?;
            write_secret(&draft.0.join(ROOT_TOKEN), &charter.token)?;
            write_secret(&draft.0.join(ISSUED), &charter.files.len())?;
            if !charter.admitted.is_empty() {
                draft.note_admitted(&charter.admitted)?;
            }
            fs::write(draft.0.join("authority.pem"), &charter.authority.certificate)?;
            let mut template = charter.files[0].clone();
            template.peer.credentials = None;
            write_secret(&draft.0.join(TEMPLATE), &template)?;
            let files = charter.files.iter().filter(|file| kept(file));
            draft.tune(stored_under(data, files.cloned().collect()), data, &Tuning::default())
        })
    }

    /// Ids for further peers, which are never given out again. This directory may be a backup that has missed some, so
    /// they begin no lower than the cluster's `next_peer`, and then `leap` further.
    pub fn take_ids(&self, count: usize, next_peer: u32, leap: u32) -> anyhow::Result<Vec<PeerId>> {
        let turn = File::open(&self.0).with_context(|| format!("cannot open {}", self.0.display()))?;
        turn.lock()?;
        let first = next_peer.max(self.secret(ISSUED)?).saturating_add(leap);
        let end = first.checked_add(count.try_into()?).context("the ids have run out")?;
        write_secret(&self.0.join(ISSUED), &end)?;
        turn.sync_all()?;
        Ok((first..end).map(PeerId).collect())
    }

    /// The least id that this directory has not given out.
    pub fn first_unissued(&self) -> anyhow::Result<PeerId> {
        self.secret(ISSUED).map(PeerId)
    }

    /// Makes the files of these peers, with the settings of the first peer that is still here. It keeps no copy.
    pub fn issue(&self, ids: &[PeerId], sites: &[Site]) -> anyhow::Result<Vec<PeerFile>> {
        let pattern = self.ids()?.first().map_or_else(|| self.0.join(TEMPLATE), |&id| self.path(id));
        let (authority, pattern) = (self.secret(AUTHORITY)?, PeerFile::read(&pattern)?);
        ids.iter().zip(sites).map(|(&id, site)| pattern.sibling(id, site, &authority)).collect()
    }

    pub fn admitted(&self) -> anyhow::Result<Admitted> {
        if self.0.join(ADMITTED).exists() { self.secret(ADMITTED) } else { Ok(Admitted::new()) }
    }

    pub fn note_admitted(&self, admitted: &Admitted) -> anyhow::Result<()> {
        write_secret(&self.0.join(ADMITTED), admitted)?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    /// Writes the files that a machine was sent. Its peers will keep their directories under `data`.
    pub fn install(
        &self,
        files: Vec<PeerFile>,
        data: &Path,
        tuning: &Tuning,
    ) -> anyhow::Result<Vec<PeerFile>> {
        self.create(|draft| draft.tune(stored_under(data, files), data, tuning))
    }

    /// Leaves the files as a draft, which the next ones replace.
    pub fn take_back(&self) -> std::io::Result<()> {
        fs::rename(&self.0, self.0.with_extension("draft"))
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

    pub fn has_authority(&self) -> bool {
        self.0.join(AUTHORITY).exists()
    }

    /// When a join token ends: `lifetime` after this directory was first asked about it.
    pub fn expiry_of(&self, token: &str, lifetime: Duration) -> anyhow::Result<SystemTime> {
        let (path, print) = (self.0.join(JOIN_TOKENS), peer::fingerprint(token));
        let mut known: Vec<(peer::Fingerprint, SystemTime)> =
            if path.exists() { self.secret(JOIN_TOKENS)? } else { Vec::new() };
        if let Some(&(_, expires)) = known.iter().find(|(known, _)| *known == print) {
            return Ok(expires);
        }
        let expires =
            SystemTime::now().checked_add(lifetime).context("the join token would live too long")?;
        known.push((print, expires));
        write_secret(&path, &known).map(|()| expires)
    }

    /// Writes the files with these settings. If `data` has been moved, the directories in it go along. A `dir` that the
    /// operator has chosen elsewhere stays.
    pub fn tune(
        &self,
        mut files: Vec<PeerFile>,
        data: &Path,
        tuning: &Tuning,
    ) -> anyhow::Result<Vec<PeerFile>> {
        let earlier: Option<PathBuf> = self.0.join(DATA).exists().then(|| self.secret(DATA)).transpose()?;
        for file in &mut files {
            tuning.apply(file);
            let usual = data.join(file.name());
            let moved = match &earlier {
                Some(earlier) if file.dir == earlier.join(file.name()) => Some(usual),
                Some(earlier) => {
                    file.dir.strip_prefix(earlier).ok().map(|rest| data.join(rest)).filter(|dir| dir.exists())
                }
                None => (!file.dir.exists() && usual.exists()).then_some(usual),
            };
            if let Some(dir) = moved {
                file.dir = dir;
            }
            write_secret(&self.path(file.peer.id), file)?;
        }
        File::open(&self.0)?.sync_all()?;
        write_secret(&self.0.join(DATA), &data)?;
        File::open(&self.0)?.sync_all()?;
        Ok(files)
    }

    /// There is at least one.
    pub fn read(&self) -> anyhow::Result<Vec<PeerFile>> {
        let ids = self.ids()?;
        ensure!(
            !ids.is_empty(),
            "{} has no peer left to run; to add machines, use `shardcount invite`",
            self.0.display()
        );
        ids.into_iter().map(|id| PeerFile::read(&self.path(id))).collect()
    }

    /// The peers whose files are here, in order.
    fn ids(&self) -> anyhow::Result<Vec<PeerId>> {
        let names: Vec<_> = fs::read_dir(&self.0)?.map_ok(|entry| entry.file_name()).try_collect()?;
        let ids = names
            .iter()
            .filter_map(|name| name.to_str()?.strip_prefix('p')?.strip_suffix(".json")?.parse().ok());
        Ok(ids.sorted().map(PeerId).collect())
    }

    pub fn path(&self, id: PeerId) -> PathBuf {
        self.0.join(format!("{id}.json"))
    }

    pub fn argv(&self, file: &PeerFile, program: &Path) -> Vec<PathBuf> {
        vec![program.into(), "peer".into(), "--config".into(), self.path(file.peer.id)]
    }
}

fn stored_under(data: &Path, mut files: Vec<PeerFile>) -> Vec<PeerFile> {
    files.iter_mut().for_each(|file| file.dir = data.join(file.name()));
    files
}

/// Marks a peer in a `cluster.json`, which keeps its owner and its mode. Returns whether it is listed there.
pub fn mark_revoked(path: &Path, id: &str) -> anyhow::Result<bool> {
    let path = path.canonicalize()?;
    let turn = File::open(path.parent().context("it is no file")?)?;
    turn.lock()?;
    let before = path.metadata()?;
    ensure!(before.is_file(), "it is no plain file");
    let mut description: Value = serde_json::from_slice(&fs::read(&path)?)?;
    let mut peers = description["peers"].as_array_mut().into_iter().flatten();
    let Some(peer) = peers.find(|peer| peer["id"] == id) else { return Ok(false) };
    peer["revoked"] = true.into();
    write_secret(&path, &description)?;
    _ = chown(&path, Some(before.uid()), None);
    if chown(&path, None, Some(before.gid())).is_ok() {
        fs::set_permissions(&path, before.permissions())?;
    }
    turn.sync_all()?;
    Ok(true)
}

pub fn write_secret(path: &Path, content: &impl Serialize) -> anyhow::Result<()> {
    let draft = path.with_extension("draft");
    let write = || {
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(content)?)?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
