//! What a peer does on SIGTERM or Ctrl-C: it hands over its duties, commits what its listeners hold, and answers the requests that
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
/// A new voter must first copy the catalog.
const HAND_OVER_LIMIT: Duration = collector::STOP_LIMIT;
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
    let mut is_committed = false;
    let stop = async {
        let hand_over = async {
            // First, since a cell may need this peer for the appends, and gives it none once it is marked as stopping.
            if let Some(listeners) = &listeners {
                tokio::join!(listeners.stop(), sleep(SERVE_OTHERS_STOPPING));
            }
            is_committed = true;
            peer.hand_over_duties().await;
        };
        _ = timeout(HAND_OVER_LIMIT, hand_over).await;
        ports.close.cancel();
        _ = timeout(REQUESTS_LIMIT, ports.drained.cancelled()).await;
    };
    tokio::select! {
        () = stop => {}
        () = signals.next() => {}
    }
    let (records, has_left_unread) = listeners.map_or((0, false), |it| (it.queued(), it.has_left_unread()));
    if !is_committed && records > 0 {
        tracing::error!(records, "the listeners' last records were not committed, and may be lost");
        std::process::exit(1)
    }
    std::process::exit(has_left_unread.into())
}
