//! Listeners that turn syslog, NetFlow, IPFIX and sFlow into appends.
//!
//! `receive` takes messages from the senders that are allowed, `parse` makes records of them, and `deliver` appends those
//! in batches. None of these protocols acknowledges anything, so a crash loses the records whose batch is not committed.
//! The next run tells how many those were (`trail`).
//! Every loss that a listener can see is counted (`counters`), and no record is stored twice. A flow that cannot be valued
//! is stored with what its record said: its counts are never guessed (`count`).
//!
//! Records wait in a bounded queue in memory, and are never written to a disk or a log. Only what it takes to read later
//! flows is `saved`. Sockets are read and parsed on a thread of their own, so a flood cannot hold up the peer's pings, nor
//! a busy peer the sockets. With no listener there is no thread.

mod changeover;
mod config;
mod count;
mod counters;
mod dating;
mod deliver;
mod duplicates;
mod framing;
mod own_host;
mod parse;
mod queue;
mod rate;
mod receive;
mod record;
mod saved;
mod trail;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub use config::{Allowed, ByNetwork, CountsAre, Listener, OutgoingAre, Protocol};
use peer::Peer;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::counters::Counters;
use crate::saved::{ExportersFile, SavedFile};
use crate::trail::Trail;

/// The statements that create the ready-made tables and their rollups.
pub const SYSLOG_TABLE: &str = include_str!("../tables/syslog.sql");
pub const FLOWS_TABLE: &str = include_str!("../tables/flows.sql");

/// How long a peer that is told to stop waits for its listeners' last appends.
pub const STOP_LIMIT: Duration = Duration::from_secs(20);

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
}

/// A peer's listeners. They live as long as the process, unless they are stopped.
#[derive(Default)]
pub struct Listeners {
    stopping: CancellationToken,
    tasks: TaskTracker,
    counters: Vec<Arc<Counters>>,
}

/// Returns once every port is open.
pub async fn start(listeners: Vec<Listener>, peer: &Peer) -> Result<Listeners, StartError> {
    let mut started = Listeners::default();
    saved::keep_only(&listeners, peer.host()).await;
    if listeners.is_empty() {
        return Ok(started);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name("listeners".into()).stack_size(STACK_BYTES);
    thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    for (number, listener) in listeners.into_iter().enumerate() {
        started.open(listener, peer.producer_of_listener(number), peer, &handle).await?;
    }
    let counters = started.counters.clone();
    peer.add_metrics(move |registry| counters::register(&counters, registry));
    Ok(started)
}

impl Listeners {
    async fn open(
        &mut self,
        listener: Listener,
        producer: String,
        peer: &Peer,
        runtime: &Handle,
    ) -> Result<(), StartError> {
        let (address, table, host) = (listener.listen, listener.table().to_owned(), peer.host());
        let exporters = match listener.protocol {
            Protocol::Netflow => Some(ExportersFile::open(&listener, host).await?),
            _ => None,
        };
        if exporters.is_some() {
            tokio::spawn(peer.clone().date_changeover(table.clone()));
        }
        // Syslog may come by TCP and by UDP to one address and table.
        let extension = if listener.protocol == Protocol::SyslogTcp { "tcp-trail" } else { trail::KIND.name };
        let file = SavedFile::new(&listener, extension, host);
        let trail = Arc::new(Trail::read(&file).await?);
        let (queue, batches) = queue::bounded();
        let counters =
            receive::start(listener, exporters, trail, queue, peer.clone(), self.stopping.clone(), runtime)
                .map_err(|error| StartError::Bind(address, error))?;
        let keeper = trail::Keeper::new(file, counters.clone());
        let delivery = deliver::run(peer.clone(), table, producer, batches, keeper.clone(), counters.clone());
        self.tasks.spawn(host::vital(keeper.keep(delivery)));
        self.counters.push(counters);
        Ok(())
    }

    /// Closes the ports, and returns once all that had arrived is committed. That may take any time.
    pub async fn stop(&self) {
        self.stopping.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Whether a socket was closed that had not fallen silent. Nobody knows how many messages that lost.
    pub fn has_left_unread(&self) -> bool {
        self.counters.iter().any(|counters| counters.has_left_unread.load(Ordering::Relaxed))
    }

    /// How many records have been received, and are neither stored nor dropped.
    pub fn queued(&self) -> u64 {
        self.counters.iter().map(|counters| counters.queued()).sum()
    }
}
