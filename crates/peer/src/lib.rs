//! One peer: its parts wired together, what clients may ask of it, and the chores that keep its fragments
//! in step with the catalog. It knows nothing of HTTP, PostgreSQL or the formats in which rows arrive.

mod access;
mod alter;
mod append;
mod arrival;
mod changeover;
mod companion;
mod config;
mod crowding;
mod define;
mod detector;
mod error;
mod escrow;
mod explain;
mod found;
mod guard;
mod incarnation;
mod membership;
mod metrics;
mod names;
mod numbers;
mod producers;
mod replace;
mod reported;
mod running;
mod salvage;
pub mod scram;
mod show;
mod statement;
mod status;
mod texts;
mod trash;
mod turns;
mod undated;
mod upgrade;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use catalog::{Catalog, View};
use format::Program;
use host::Host;
use layout::{Slot, StripeId, Table};
use net::Net;
use query::Engine;
use rebuild::Reader;
use store::{OwnedDisk, Owner, Store};
use tokio::sync::Semaphore;

pub use access::{Permit, fingerprint, root_fingerprint};
pub use append::{Ack, Admission, Envelope, least_width};
pub use catalog::{CellId, FailureZone, Fingerprint, Founding, Role, Ticket, UpgradeStep};
pub use catalog::{Fenced, Generation, Note};
pub use changeover::{Changeover, Since};
pub use companion::companion_schema;
pub use config::{Config, Settings};
pub use detector::Began;
pub use error::Error;
pub use escrow::{Escrow, Keepers, Review};
pub use format::Version;
pub use found::ask_to_found;
pub use incarnation::{Declared, RestoreError, declare_restore};
pub use membership::Seats;
pub use query::{LostRange, Route};
pub use replace::id_from_client;
pub use reported::{WRAP_CHECK, WRAP_KEY, WRAP_NOTE};
pub use running::Brake;
pub use running::{CostedQuery, Listing, RunningQuery};
pub use statement::{Answer, Options, Stats};
pub use status::{Behind, Map, Rollout, Status, Whereabouts};
pub use upgrade::PROGRAM;

#[derive(Clone)]
pub struct Peer(Arc<Parts>);

struct Parts {
    config: Config,
    host: Host,
    net: Net,
    catalog: Catalog,
    store: Store,
    reader: Reader,
    engine: Engine,
    writer: append::Writer,
    intake: upkeep::Intake,
    definitions: salvage::Definitions,
    /// The peers of other cells that have said that they have rows of this one.
    strangers: tokio::sync::watch::Sender<std::collections::BTreeSet<net::PeerId>>,
    claims: tokio::sync::watch::Sender<salvage::Claims>,
    looks: status::Looks,
    ticks: status::Ticks,
    backlogs: status::Backlogs,
    statements: Semaphore,
    running: running::Running,
    usher: crowding::Usher,
    /// Held while a whole fragment is sent to another peer.
    handing_over: tokio::sync::Mutex<()>,
    /// The slots that this peer was given in the entries that `recover` gave up. It may have been sent them, whatever
    /// its disk has now.
    forgotten_slots: parking_lot::Mutex<BTreeMap<StripeId, Slot>>,
    /// The stripes that are gone or handed over, of which it only waits to delete what it has.
    spare_stripes: parking_lot::Mutex<BTreeSet<StripeId>>,
    alarm: salvage::Alarm,
    doubt: salvage::Doubt,
    /// As the disk had it at the start.
    saved_incarnation: incarnation::Saved,
    /// Those that are not to linger for queries, since repair needs this peer for another slot.
    unwanted_stripes: parking_lot::Mutex<BTreeSet<StripeId>>,
    unsynced_receipts: parking_lot::Mutex<salvage::Unsynced>,
    has_displaced: tokio::sync::Notify,
    metrics: metrics::Metrics,
}

impl Peer {
    /// Returns once the disk has been read and the port is open, which may be before the cluster is reachable.
    pub async fn start(config: Config, host: Host) -> io::Result<Self> {
        Self::start_as(upgrade::PROGRAM, config, host).await
    }

    async fn start_as(program: Program, config: Config, host: Host) -> io::Result<Self> {
        let (disk, owner) = (host.disk().clone(), Owner { cluster: config.cluster, peer: config.id.0 });
        let disk = host.blocking(move || OwnedDisk::claim(disk, owner)).await?;
        let host = host.with_disk(Arc::new(disk));
        let floor = catalog::check_saved_gate(&host, program).await?;
        let saved_incarnation = incarnation::take_up(&host).await?;
        let store = Store::open(host.clone()).await.map_err(io::Error::other)?;
        let Config { id, listen, advertise, credentials, domain, zone, seeds, settings, .. } = config.clone();
        let take_up_alarm = salvage::Alarm::load(&host, &store).await?;
        let revoked = access::read_revoked(&host).await;
        let net = Net::start(net::Config { id, listen, advertise, credentials }, host.clone()).await?;
        net.run_as(program, floor);
        saved_incarnation.tell(&net);
        net.set_seeds(seeds.clone());
        net.require_root(access::digest_of_root(&config));
        revoked.iter().for_each(|&peer| net.revoke(peer));
        net.require_witnesses();
        let writer = append::Writer::new(net.clone(), &host, &store);
        let cell = upkeep::cell_of_most(&store);
        let catalog = catalog::Config {
            domain,
            zone,
            cell,
            seeds,
            founding: config.founding,
            settings: settings.catalog,
            vote_turn: Duration::from_millis(settings.vote_turn_ms),
            last_term_of_copy: saved_incarnation.last_term_of_copy(),
        };
        let catalog = Catalog::start(catalog, host.clone(), net.clone()).await?;
        let (alarm, doubt) = take_up_alarm(&catalog);
        let reader =
            Reader::start(host.clone(), net.clone(), catalog.clone(), store.clone(), settings.mirroring());
        let grace = Duration::from_millis(settings.grace_ms);
        let engine = Engine::start(host.clone(), net.clone(), catalog.clone(), reader.clone(), grace);
        let peer = Self(Arc::new(Parts {
            config,
            host,
            net,
            catalog,
            store,
            reader,
            engine,
            writer,
            alarm,
            doubt,
            saved_incarnation,
            intake: Default::default(),
            definitions: Default::default(),
            strangers: Default::default(),
            claims: Default::default(),
            looks: Default::default(),
            ticks: Default::default(),
            backlogs: Default::default(),
            statements: Semaphore::new(statement::MAX_RUNNING),
            running: Default::default(),
            usher: Default::default(),
            handing_over: Default::default(),
            forgotten_slots: Default::default(),
            spare_stripes: Default::default(),
            unwanted_stripes: Default::default(),
            unsynced_receipts: Default::default(),
            has_displaced: Default::default(),
            metrics: metrics::Metrics::default(),
        }));
        peer.guard_catalog();
        // Only now is it known that this version can read all the files, and so may change them.
        peer.0.store.remove_unfinished().await;
        peer.start_asking_witnesses();
        peer.serve_pieces();
        peer.serve_status();
        peer.serve_kills();
        peer.serve_errands();
        peer.serve_as_usher();
        peer.serve_listings();
        peer.serve_escrows();
        peer.serve_gates();
        peer.start_upkeep();
        peer.start_salvage();
        peer.start_detector();
        tokio::spawn(host::vital(peer.clone().keep_revocations(revoked)));
        tokio::spawn(host::vital(peer.clone().time_ticks()));
        Ok(peer)
    }

    pub fn id(&self) -> net::PeerId {
        self.0.config.id
    }

    pub fn catalog(&self) -> &Catalog {
        &self.0.catalog
    }

    /// Its disk stamps each file as this peer's, and opens no other peer's.
    pub fn host(&self) -> &Host {
        &self.0.host
    }

    /// See [`Net::superseded`].
    pub async fn superseded(&self) -> String {
        self.0.catalog.superseded().await
    }

    /// For tests that watch what this peer receives.
    pub fn net(&self) -> &Net {
        &self.0.net
    }

    /// Whether whole cells wait for it: as a voter, or as a feeder.
    pub fn is_on_duty(&self) -> bool {
        let (view, me) = (self.0.catalog.view(), self.0.config.id);
        view.feeders(view.cell()).contains(&me) || self.0.catalog.voters().contains(&me)
    }

    /// Gives its vote and its other duties to peers that stay, if there are any. The process must end afterwards.
    pub async fn hand_over_duties(&self) {
        self.0.catalog.hand_over().await;
    }

    /// Resolves if the process must be started anew, because it remembers commits that the catalog has lost.
    pub async fn forked(&self) {
        self.0.catalog.forked().await;
    }

    /// Whether it has reached the cluster since it started, knows its cell and, if it is a voter, votes again. It is
    /// not ready once it has begun to stop.
    pub fn is_ready(&self) -> bool {
        let view = self.0.catalog.view();
        view.peer(self.0.config.id).is_some_and(|me| me.cell == view.cell() && !me.stopping)
            && self.0.catalog.is_caught_up()
    }

    /// The table as this peer last heard of it, without waiting if it has. It may since have been altered, or
    /// dropped and made anew: [`Peer::table_now`] tells.
    pub async fn table(&self, name: &str) -> Result<Arc<Table>, Error> {
        match self.0.catalog.view().table(name) {
            Some(table) => Ok(table.clone()),
            None => self.table_now(name).await,
        }
    }

    /// The table after all DDL that has been answered anywhere.
    pub async fn table_now(&self, name: &str) -> Result<Arc<Table>, Error> {
        self.fresh_view().await?.table(name).cloned().ok_or_else(|| Error::UnknownTable(name.into()))
    }

    /// [`Self::table_now`] for a sender that no client watches. Without a quorum, its append counts as failed.
    pub async fn table_to_append_to(&self, name: &str) -> Result<Arc<Table>, Error> {
        let began = tokio::time::Instant::now();
        let table = self.table_now(name).await;
        if matches!(table, Err(Error::NoQuorum)) {
            self.0.metrics.appends.record(&table, began.elapsed());
        }
        table
    }

    async fn fresh_view(&self) -> Result<Arc<View>, Error> {
        Ok(self.0.catalog.view_at(self.0.catalog.latest().await?, None).await?)
    }

    /// See [`Catalog::perhaps_latest`].
    async fn perhaps_fresh_view(&self) -> Result<Arc<View>, Error> {
        Ok(self.0.catalog.view_at(self.0.catalog.perhaps_latest().await?, None).await?)
    }

    /// See [`Catalog::probably_latest`].
    async fn probably_fresh_view(&self) -> Result<Arc<View>, Error> {
        Ok(self.0.catalog.view_at(self.0.catalog.probably_latest().await?, None).await?)
    }
}
