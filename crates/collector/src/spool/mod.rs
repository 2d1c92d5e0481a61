//! Keeps on the disk what cannot be committed yet: a listener's records, and the counts that wait for a table's companion.
//!
//! Each listener has a [`Lane`], which does what its `backlog` says. Records that are committed in time are never written.
//! A `file` is sealed to a `key` that the disk lacks. What earlier runs have left is `inherited`, and is appended beside the
//! new records. Both take their `route`, and keep a `pace`. Earlier versions leave the files alone, so they outlast a return to their binaries.

mod backlog;
mod clock;
mod companion;
mod file;
mod inherited;
mod key;
mod lane;
mod ledger;
mod pace;
mod reports;
mod route;
mod series;
mod writer;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;

pub use backlog::Chunk;
pub use file::{Cargo, Label, Name, Opened, Source};
use host::Disk;
pub use lane::{Lane, Parcel};
use parking_lot::Mutex;
use peer::Peer;
pub use reports::{Origin, Reports};
pub use route::{Claim, Route};
pub use series::LEFT_AT;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::key::{Key, Lock};
use self::ledger::Ledger;
use crate::counters::Counters;
use crate::record::Time;

/// A peer has one, for all its listeners and for what earlier runs have left.
pub struct Spool {
    peer: Peer,
    /// Of this run's files.
    key: Key,
    lock: watch::Sender<Option<Lock>>,
    /// See [`file::Header::started_after`]. It is set before the lock.
    started_after: Mutex<Option<Time>>,
    /// By so many microseconds this peer's clock was fast for the records that came before it knew the time.
    clock_lead: AtomicI64,
    saving_a_start: tokio::sync::Mutex<()>,
    ledger: Mutex<Ledger>,
    /// By their ids, the batches whose counts for a companion have been kept, and that are not known to be committed.
    parted: watch::Sender<BTreeSet<u64>>,
    /// They last as long as the process.
    lanes: Mutex<Vec<Arc<Lane>>>,
    /// The inherited records have been counted.
    surveyed: CancellationToken,
    /// A stop waits for these.
    writes: TaskTracker,
}

impl Spool {
    pub fn new(peer: Peer, writes: TaskTracker) -> Arc<Self> {
        let (key, (lock, started_after, clock_lead, saving_a_start, ledger, parted, lanes, surveyed)) =
            (peer.host().random_key(), Default::default());
        let spool = Arc::new(Self {
            peer,
            key,
            lock,
            started_after,
            clock_lead,
            saving_a_start,
            ledger,
            parted,
            lanes,
            surveyed,
            writes,
        });
        let (for_metrics, for_status) = (spool.clone(), spool.clone());
        spool.peer.add_metrics(move |registry| for_metrics.register(registry));
        spool.peer.learn_of_backlogs_from(move || for_status.behind());
        spool
    }

    /// The future ends once the spool can be written, and has counted what it has inherited for these listeners.
    pub fn start(self: &Arc<Self>, listeners: Vec<(Arc<Source>, Arc<Counters>)>) -> impl Future<Output = ()> {
        let (spool, has_listeners) = (self.clone(), !listeners.is_empty());
        if has_listeners {
            tokio::spawn(host::vital(async move { spool.keep_a_lock().await }));
        }
        tokio::spawn(host::vital(self.clone().inherit(listeners)));
        async move {
            if has_listeners {
                tokio::join!(self.surveyed.cancelled(), self.lock());
            }
        }
    }

    async fn lock(&self) -> Lock {
        let mut locks = self.lock.subscribe();
        let lock = locks.wait_for(Option::is_some).await.ok().and_then(|lock| lock.clone());
        lock.expect("the sender is its own")
    }

    async fn read_file(&self, path: String) -> io::Result<Vec<u8>> {
        self.on_disk(move |disk| disk.open(&path).and_then(|file| file.read(file.len()? as usize, 0))).await
    }

    /// A file that stays is found to be stored by the next run, so a failure does no harm, and nothing is synced.
    async fn remove(&self, name: Name) {
        _ = self.on_disk(move |disk| disk.remove(&name.path())).await;
        self.ledger.lock().files.remove(&name);
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.peer.host().disk().clone();
        self.peer.host().blocking(move || work(&*disk)).await
    }
}

fn warn_of_damage(name: Name, bytes: usize) {
    tracing::warn!(
        file = name.path(),
        bytes,
        "a part of the listeners' spool is torn or damaged, and the records in that part are lost"
    );
}
