//! What a peer does on SIGTERM or Ctrl-C: it hands over its duties, commits or spools what its listeners hold, and answers the requests that
//! have begun.
//!
//! Whatever was acknowledged is on disk already. So for the rest every stop is a crash, and recovery is exercised by every start.

use std::time::Duration;

use collector::Listeners;
use peer::Peer;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

/// Peers with listeners that are stopped together need each other for their last appends.
const SERVE_OTHERS_STOPPING: Duration = Duration::from_secs(2);
/// Listeners that are still behind after this long leave their records to the next run.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(12);
/// A new voter must first copy the catalog.
const HAND_OVER_LIMIT: Duration = collector::STOP_LIMIT;
const LAST_WRITES_LIMIT: Duration = Duration::from_secs(2);
const REQUESTS_LIMIT: Duration = Duration::from_secs(30);
pub const STOP_LIMIT: Duration = HAND_OVER_LIMIT.saturating_add(REQUESTS_LIMIT);

pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn catch() -> std::io::Result<Self> {
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

/// The clients' ports.
#[derive(Clone, Default)]
pub struct Ports {
    pub close: CancellationToken,
    /// They are closed, and all requests are answered.
    pub drained: CancellationToken,
}

/// A second signal ends the wait.
pub async fn stop_in_order(mut signals: StopSignals, peer: Peer, listeners: Option<Listeners>, ports: Ports) {
    signals.next().await;
    tracing::info!("stopping, once its duties are handed over and its work is done");
    let stop = async {
        let hand_over = async {
            // First, since a cell may need this peer for the appends, and gives it none once it is marked as stopping.
            // Listeners that are behind keep their ports open instead, since a peer that is cut off waits here in vain.
            if let Some(listeners) = &listeners
                && timeout(CATCH_UP_LIMIT, listeners.catch_up()).await.is_ok()
            {
                tokio::join!(listeners.stop(), sleep(SERVE_OTHERS_STOPPING));
            }
            peer.hand_over_duties().await;
        };
        _ = timeout(HAND_OVER_LIMIT, hand_over).await;
        ports.close.cancel();
        let spool = async {
            if let Some(listeners) = &listeners {
                // Ports that were closed before have had their time.
                let limit = if listeners.is_closed() { LAST_WRITES_LIMIT } else { collector::STOP_LIMIT };
                _ = timeout(limit, listeners.stop_and_spool()).await;
            }
        };
        _ = tokio::join!(timeout(REQUESTS_LIMIT, ports.drained.cancelled()), spool);
    };
    tokio::select! {
        () = stop => {}
        () = signals.next() => {}
    }
    let Some(listeners) = listeners else { std::process::exit(0) };
    if let records @ 1.. = listeners.queued() {
        tracing::error!(
            records,
            "the listeners' last records were neither committed nor spooled, and may be lost"
        );
        std::process::exit(1)
    }
    if let records @ 1.. = listeners.spooled() {
        tracing::warn!(
            records,
            "records wait in the listeners' spool until this peer runs again; keep its disk"
        );
    }
    // Whoever erases a disk after a stop goes by this status.
    let is_clean = listeners.have_committed_all() && listeners.spooled() == 0 && !listeners.has_left_unread();
    std::process::exit((!is_clean).into())
}
