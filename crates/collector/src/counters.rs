//! What became of all that a listener was sent.

use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use crate::Listener;

/// Why something was dropped. What could not be cut into records counts as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// A datagram or a connection from a sender that is not allowed.
    NotAllowed,
    Malformed,
    /// A set of flows whose template has not been seen.
    NoTemplate,
    /// A flow whose sampler has not announced its rate.
    NoRate,
    QueueFull,
    /// Datagrams that the kernel dropped before they were read.
    SocketFull,
    TooManyConnections,
    /// Records that the table cannot hold.
    Refused,
}

const LOSSES: [(Loss, &str); 8] = [
    (Loss::NotAllowed, "not_allowed"),
    (Loss::Malformed, "malformed"),
    (Loss::NoTemplate, "no_template"),
    (Loss::NoRate, "no_rate"),
    (Loss::QueueFull, "queue_full"),
    (Loss::SocketFull, "socket_full"),
    (Loss::TooManyConnections, "too_many_connections"),
    (Loss::Refused, "refused"),
];

pub struct Counters {
    labels: Vec<(&'static str, String)>,
    /// Names a datagram socket in the kernel's tables.
    inode: Option<u64>,
    pub received: Counter,
    pub stored: Counter,
    dropped: [Counter; LOSSES.len()],
}

impl Counters {
    pub fn new(listener: &Listener, inode: Option<u64>) -> Self {
        let labels =
            vec![("protocol", listener.protocol.name().into()), ("listen", listener.listen.to_string())];
        Self {
            labels,
            inode,
            received: Counter::default(),
            stored: Counter::default(),
            dropped: Default::default(),
        }
    }

    pub fn lose(&self, why: Loss, count: usize) {
        self.dropped[why as usize].inc_by(count as u64);
    }

    fn lost(&self, why: Loss) -> u64 {
        match why {
            Loss::SocketFull => self.inode.and_then(dropped_by_kernel).unwrap_or(0),
            _ => self.dropped[why as usize].get(),
        }
    }
}

/// Every reason is there from the start, or Prometheus would not see its first rise.
pub fn register(all: &[Arc<Counters>], registry: &mut Registry) {
    let [received, stored, dropped] = [(); 3].map(|()| Family::<Vec<(&str, String)>, Counter>::default());
    for counters in all {
        received.get_or_create(&counters.labels).inc_by(counters.received.get());
        stored.get_or_create(&counters.labels).inc_by(counters.stored.get());
        for (why, name) in LOSSES {
            let labels = [&counters.labels[..], &[("reason", name.into())]].concat();
            dropped.get_or_create(&labels).inc_by(counters.lost(why));
        }
    }
    registry.register("listener_received", "Well-formed records from allowed senders", received);
    registry.register("listener_stored", "Those of them that are committed", stored);
    registry.register("listener_dropped", "Records, or whole messages, that were dropped", dropped);
}

/// Linux lists each socket on a line, with its inode in the tenth column and its drops in the last.
fn dropped_by_kernel(inode: u64) -> Option<u64> {
    ["/proc/self/net/udp", "/proc/self/net/udp6"].into_iter().find_map(|path| {
        let (table, inode) = (std::fs::read_to_string(path).ok()?, inode.to_string());
        let line = table.lines().find(|line| line.split_whitespace().nth(9) == Some(&inode))?;
        line.split_whitespace().last()?.parse().ok()
    })
}
