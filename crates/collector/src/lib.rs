//! Listeners that turn syslog, NetFlow, IPFIX and sFlow into appends.
//!
//! `receive` takes messages from the senders that are allowed, `parse` makes records of them, `intake` cuts those into chunks,
//! and `deliver` appends them in batches. What is not committed in time waits in the `spool`, under encryption. None of these
//! protocols acknowledges anything, so a crash loses the records of its last moments. The next run tells how many (`trail`).
//! Every loss that a listener can see is counted (`counters`), and no record is stored twice. A flow that cannot be valued
//! is stored with what its record said: its counts are never guessed (`count`).
//!
//! What it takes to read later flows is `saved`. So is, under encryption, what shows that a total `wraps`.
//! Sockets are read and parsed on a thread of their own, so a flood cannot hold up the peer's pings, nor
//! a busy peer the sockets. With no listener there is no thread.

mod additions;
mod changeover;
mod cipher;
mod closing;
mod config;
mod count;
mod counters;
mod dating;
mod deliver;
mod duplicates;
mod framing;
mod intake;
mod own_host;
mod parse;
mod queue;
mod rate;
mod receive;
mod record;
mod saved;
mod spool;
mod trail;
mod wraps;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub use config::{Allowed, ByNetwork, CountsAre, Listener, OutgoingAre, Protocol};
use peer::Peer;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::counters::Counters;
use crate::deliver::Producer;
use crate::saved::{ExportersFile, SavedFile};
use crate::spool::{Cargo, LEFT_AT, Lane, Source, Spool};
use crate::trail::Trail;
use crate::wraps::SavedWraps;

/// The statements that create the ready-made tables and their rollups.
pub const SYSLOG_TABLE: &str = include_str!("../tables/syslog.sql");
pub const FLOWS_TABLE: &str = include_str!("../tables/flows.sql");

/// How long a peer that is told to stop waits for its listeners' last appends.
pub const STOP_LIMIT: Duration = Duration::from_secs(20);

/// A peer serves its clients once its spool is ready, or after this long. Its listeners' ports are open meanwhile.
const WAIT_FOR_SPOOL: Duration = Duration::from_secs(2);

/// sFlow's records nest, and their parser recurses. Only the pages that it touches cost memory.
const STACK_BYTES: usize = 32 << 20;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {0}")]
    Bind(SocketAddr, #[source] io::Error),
    #[error("cannot start the listeners' thread")]
    Thread(#[from] io::Error),
    #[error("{0}")]
    Saved(String),
    #[error("the listener on {0} is set up wrongly: {1}")]
    Settings(SocketAddr, String),
}

/// A peer's listeners. They live as long as the process, unless they are stopped.
pub struct Listeners {
    closing: closing::Closing,
    /// They end once the ports are closed, and all is committed or on the disk.
    tasks: TaskTracker,
    spool: Arc<Spool>,
    lanes: Vec<Arc<Lane>>,
    /// Of each lane: see [`LEFT_AT`].
    ends: Vec<SavedFile>,
    counters: Vec<Arc<Counters>>,
}

/// Returns once every port is open. It needs no other peer.
pub async fn start(listeners: Vec<Listener>, peer: &Peer) -> Result<Listeners, StartError> {
    let (closing, tasks, lanes, ends, counters) = Default::default();
    let spool = Spool::new(peer.clone(), TaskTracker::clone(&tasks));
    let mut started = Listeners { closing, tasks, spool, lanes, ends, counters };
    saved::keep_only(&listeners, peer.host()).await;
    tokio::spawn(host::vital(wraps::sweep(peer.clone())));
    if !listeners.is_empty() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("listeners".into()).stack_size(STACK_BYTES);
        thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        for (number, listener) in listeners.into_iter().enumerate() {
            started.open(listener, number, peer, &handle).await?;
        }
        let counters = started.counters.clone();
        peer.add_metrics(move |registry| counters::register(&counters, registry));
    }
    let sources = started.lanes.iter().map(|lane| lane.source.clone());
    _ = timeout(WAIT_FOR_SPOOL, started.spool.start(sources.zip(started.counters.clone()).collect())).await;
    Ok(started)
}

impl Listeners {
    async fn open(
        &mut self,
        listener: Listener,
        number: usize,
        peer: &Peer,
        runtime: &Handle,
    ) -> Result<(), StartError> {
        let Listener { listen, protocol, spool_mib, .. } = listener;
        let (table, host) = (listener.table().to_owned(), peer.host());
        let additions = listener.additions().map_err(|why| StartError::Settings(listen, why))?;
        let exporters = match protocol {
            Protocol::Netflow => {
                let (file, mut exporters) = ExportersFile::open(&listener, host).await?;
                exporters.wanted = additions.fields.keys().copied().collect();
                let (wraps, saving) = SavedWraps::open(&listener, peer).await?;
                self.tasks.spawn(host::vital(saving));
                Some((file, exporters, wraps))
            }
            _ => None,
        };
        if exporters.is_some() {
            tokio::spawn(peer.clone().date_changeover(table.clone()));
        }
        // Syslog may come by TCP and by UDP to one address and table.
        let prefix = if protocol == Protocol::SyslogTcp { "tcp-" } else { "" };
        let [file, end] = [trail::KIND.name, LEFT_AT.name]
            .map(|kind| SavedFile::new(&listener, &format!("{prefix}{kind}"), host));
        let left_at = end.read(LEFT_AT).await?.map(|(name, _)| name);
        let trail = Arc::new(Trail::read(&file).await?);
        let (queue, chunks) = queue::bounded();
        let counters =
            receive::start(listener, exporters, trail, queue, peer.clone(), &self.closing, runtime)
                .map_err(|error| StartError::Bind(listen, error))?;
        let source = Source { table, protocol, listen, cargo: Cargo::Records(additions) };
        let lane = self.spool.lane(source, u64::from(spool_mib) << 20, intake::PATIENCE);
        let (keeper, has_begun) = (trail::Keeper::new(file, counters.clone()), CancellationToken::new());
        let producer = Producer::new(peer.clone(), self.spool.clone(), lane.source.clone(), counters.clone());
        let delivery = producer.run(lane.clone(), number, left_at, keeper.clone());
        let intake = intake::run(chunks, lane.clone(), counters.clone(), host.clone(), has_begun.clone());
        tokio::spawn(host::vital(async move {
            has_begun.cancelled().await;
            delivery.await;
        }));
        let (spool, source, its_counters) = (self.spool.clone(), lane.source.clone(), counters.clone());
        tokio::spawn(host::vital(async move { spool.learn_the_time(&source, &its_counters).await }));
        // On the sockets' thread, so that a busy peer does not keep records from the disk.
        runtime.spawn(host::vital(lane.clone().write()));
        let (intake, same_lane) = (runtime.spawn(host::vital(intake)), lane.clone());
        self.tasks.spawn(host::vital(keeper.keep(async move {
            _ = intake.await;
            same_lane.safe().await;
        })));
        self.lanes.push(lane);
        self.ends.push(end);
        self.counters.push(counters);
        Ok(())
    }

    /// Returns once the records of this run that are late now have been committed. They keep no pace from now on.
    pub async fn catch_up(&self) {
        self.lanes.iter().for_each(|lane| lane.is_last_chance.cancel());
        for lane in &self.lanes {
            lane.caught_up().await;
        }
    }

    /// Closes the ports, and returns once all that had arrived is committed. That may take any time.
    pub async fn stop(&self) {
        self.close().await;
        for (lane, end) in self.lanes.iter().zip(&self.ends) {
            lane.emptied().await;
            lane.save_its_end(end).await;
        }
        // For the counts that the last batches have left to a companion.
        self.tasks.wait().await;
    }

    /// Closes the ports, and returns once all that had arrived is on the disk or committed.
    pub async fn stop_and_spool(&self) {
        self.lanes.iter().for_each(|lane| lane.hurry());
        self.close().await;
    }

    async fn close(&self) {
        self.closing.begin();
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Of the records that came in this run.
    pub fn have_committed_all(&self) -> bool {
        self.lanes.iter().all(|lane| lane.is_empty())
    }

    pub fn is_closed(&self) -> bool {
        self.closing.has_reached_all()
    }

    /// How many records wait for the next run, once none is [`Self::queued`].
    pub fn spooled(&self) -> u64 {
        self.spool.records()
    }

    /// Whether a socket was closed that had not fallen silent. Nobody knows how many messages that lost.
    pub fn has_left_unread(&self) -> bool {
        self.counters.iter().any(|counters| counters.has_left_unread.load(Ordering::Relaxed))
    }

    /// How many records are in memory alone.
    pub fn queued(&self) -> u64 {
        self.counters.iter().map(|counters| counters.queued()).sum()
    }
}
