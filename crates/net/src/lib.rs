//! Calls between peers, and what they reveal about each peer's health.
//!
//! Two peers that talk share one connection, made on first use and closed when idle. A call is never sent
//! twice and has no timeout: the caller knows best when to give up, and hedges on [`Net::stalled`]. Calls are
//! not ordered. This crate knows nothing of what the requests mean, nor of who belongs to the cluster beyond
//! whose certificate is valid, and who has been revoked.

mod ask;
mod backlog;
mod batches;
mod call;
mod connection;
mod driver;
mod frame;
mod handshake;
mod health;
pub mod identity;
mod incarnation;
mod ledger;
mod link;
mod load;
mod outbox;
mod payload;
mod reach;
mod read_ahead;
mod signatures;
mod ticks;
mod twin;
mod versions;
mod witnesses;

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use host::Host;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

pub use ask::first_of;
pub use call::{Meter, NetError, Received, Request};
pub use flow::{Backoff, timing};
pub use frame::MAX_MESSAGE_BYTES;
pub use health::Health;
use identity::{Authority, Credentials};
pub use incarnation::{Incarnation, Outsider, Restored};
pub use ledger::Ledger;
pub use signatures::Signature;
pub use twin::{Founded, TellAddress};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub u32);

impl Display for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}", self.0)
    }
}

#[derive(Clone)]
pub struct Config {
    pub id: PeerId,
    pub listen: String,
    /// Where others reach this peer, if not where it listens.
    pub advertise: Option<String>,
    /// Without credentials nothing is encrypted and anyone may claim any id: that is for simulations.
    pub credentials: Option<Credentials>,
}

/// Totals since the peer started.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub stalls: u64,
    /// Open now.
    pub connections: usize,
}

#[derive(Clone)]
pub struct Net(Arc<Shared>);

struct Shared {
    host: Host,
    hello: handshake::Hello,
    versions: versions::Versions,
    fence: incarnation::Fence,
    root: std::sync::OnceLock<handshake::Root>,
    has_met_another_root: std::sync::atomic::AtomicBool,
    tls: Option<identity::Tls>,
    links: RwLock<BTreeMap<PeerId, Arc<link::Link>>>,
    /// The addresses of those that have no link yet, which in a large cluster is nearly all.
    strangers: Mutex<BTreeMap<PeerId, Box<str>>>,
    /// With the time at which this process heard of each.
    revoked: Mutex<BTreeMap<PeerId, tokio::time::Instant>>,
    witnesses: witnesses::Witnesses,
    dials: Semaphore,
    handlers: RwLock<BTreeMap<frame::Method, Arc<dyn call::Handler>>>,
    observer: RwLock<Option<call::Observer>>,
    /// Locked last, if a link is too.
    estimates: Mutex<flow::Estimates<PeerId>>,
    gauges: load::Gauges,
    watched: ticks::Watched,
    backlog: Mutex<backlog::Backlog>,
    stopped: watch::Sender<bool>,
    /// The address of another process that has taken this one's place.
    twin: watch::Sender<Option<String>>,
    founder: Mutex<Option<twin::Founder>>,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
    stalls: AtomicU64,
    calls: Mutex<BTreeMap<&'static str, u64>>,
    ledgers: Mutex<ledger::Ledgers>,
    open: AtomicUsize,
}

impl Net {
    /// Listens until [`Net::shutdown`] or the end of the runtime.
    pub async fn start(config: Config, host: Host) -> io::Result<Self> {
        let tls = config.credentials.map(|credentials| identity::Tls::new(&credentials, config.id));
        let tls = tls.transpose().map_err(io::Error::other)?;
        let listener = host.network().listen(&config.listen).await?;
        let address = config.advertise.map_or_else(|| listener.address(), Ok)?;
        let net = Self(Arc::new(Shared {
            hello: handshake::Hello { id: config.id, process: host.random(), address },
            versions: Default::default(),
            fence: Default::default(),
            root: Default::default(),
            has_met_another_root: Default::default(),
            host,
            tls,
            links: RwLock::default(),
            strangers: Mutex::default(),
            revoked: Mutex::default(),
            witnesses: Default::default(),
            dials: Semaphore::new(handshake::DIALS_AT_ONCE),
            handlers: RwLock::default(),
            observer: RwLock::default(),
            estimates: Mutex::default(),
            gauges: Default::default(),
            watched: Default::default(),
            backlog: Mutex::default(),
            stopped: watch::Sender::new(false),
            twin: watch::Sender::default(),
            founder: Mutex::default(),
            bytes_sent: AtomicU64::new(0),
            bytes_received: AtomicU64::new(0),
            stalls: AtomicU64::new(0),
            calls: Mutex::default(),
            ledgers: Mutex::default(),
            open: AtomicUsize::new(0),
        }));
        net.spawn(host::vital(net.clone().accept(listener)));
        net.spawn(host::vital(net.clone().keep_sampling_lag()));
        net.spawn(host::vital(net.clone().keep_ticking()));
        Ok(net)
    }

    /// For tests: peers 0, 1, ... on loopback ports, under a new authority, all knowing each other's addresses.
    pub async fn loopback(host: &Host, peers: u32) -> io::Result<Vec<Self>> {
        let authority = Authority::generate().map_err(io::Error::other)?;
        let mut nets = Vec::new();
        for id in (0..peers).map(PeerId) {
            let credentials = Some(authority.issue(id).map_err(io::Error::other)?);
            let config = Config { id, listen: "127.0.0.1:0".into(), advertise: None, credentials };
            nets.push(Self::start(config, host.clone()).await?);
        }
        for net in &nets {
            nets.iter().for_each(|other| net.learn(other.me(), other.address()));
        }
        Ok(nets)
    }

    pub fn me(&self) -> PeerId {
        self.0.hello.id
    }

    /// Where others reach this peer.
    pub fn address(&self) -> &str {
        &self.0.hello.address
    }

    pub fn traffic(&self) -> Traffic {
        Traffic {
            bytes_sent: self.0.bytes_sent.load(Relaxed),
            bytes_received: self.0.bytes_received.load(Relaxed),
            stalls: self.0.stalls.load(Relaxed),
            connections: self.0.open.load(Relaxed),
        }
    }

    /// How many of each request this peer has sent to others, and how many pings and dials.
    pub fn calls(&self) -> BTreeMap<&'static str, u64> {
        self.0.calls.lock().clone()
    }

    fn count_call(&self, name: &'static str) {
        *self.0.calls.lock().entry(name).or_default() += 1;
    }

    /// Leaves the network as a killed process would: connections close, handlers stop, and calls fail.
    pub fn shutdown(&self) {
        self.0.stopped.send_replace(true);
        let handlers = std::mem::take(&mut *self.0.handlers.write());
        drop((handlers, self.0.founder.lock().take()));
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let net = self.clone();
        tokio::spawn(async move { net.until_stopped(task).await });
    }

    /// Tasks clean up by being dropped.
    async fn until_stopped(&self, task: impl Future<Output = ()>) {
        let mut stopped = self.0.stopped.subscribe();
        tokio::select! {
            biased;
            _ = stopped.wait_for(|&stopped| stopped) => {}
            () = task => {}
        }
    }
}
