//! The order in which a stopping peer's sockets close. A connection may take seconds to end, and no sender learns that its
//! datagrams are lost, so the ports for those stay open meanwhile.

use std::time::Duration;

use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::Protocol;

/// After this long a listener closes a socket that never falls silent.
pub const LONGEST_GOODBYE: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub struct Closing {
    streams: CancellationToken,
    /// The listeners for TCP that still have a port or a connection.
    streaming: TaskTracker,
    datagrams: CancellationToken,
}

impl Closing {
    /// What tells a listener to stop, and what it holds until it has.
    pub fn signal_for(&self, protocol: Protocol) -> (CancellationToken, Option<TaskTrackerToken>) {
        match protocol {
            Protocol::SyslogTcp => (self.streams.clone(), Some(self.streaming.token())),
            _ => (self.datagrams.clone(), None),
        }
    }

    pub fn begin(&self) {
        let Self { streams, streaming, datagrams } = self.clone();
        streams.cancel();
        if streaming.close() {
            tokio::spawn(async move {
                _ = timeout(LONGEST_GOODBYE, streaming.wait()).await;
                datagrams.cancel();
            });
        }
    }

    pub fn has_reached_all(&self) -> bool {
        self.datagrams.is_cancelled()
    }
}
