//! What became of all that a listener was sent.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::Protocol;
use crate::parse::Missed;
use crate::record::Time;
use crate::trail::Trail;

const WARN_EVERY: Duration = Duration::from_secs(60);

/// Why something was dropped, or a flow was stored without its counts. What could not be cut into records counts as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// A datagram or a connection from a sender that is not allowed.
    NotAllowed,
    Malformed,
    /// A set of flows whose template has not been seen.
    NoTemplate,
    /// A flow whose sampling rate is not known.
    NoRate,
    /// A running total in a record that does not say whether its flow has ended, or whose flow is followed by another.
    NoEnd,
    /// A total beside a delta of 0, from an exporter that has sent no other delta.
    NoDelta,
    /// A final total of a flow that has fallen idle before, and of which it is not known how much has been counted.
    EndedTwice,
    /// The final total of a flow that an older version may have counted in part.
    BeforeUpgrade,
    /// A final total that has wrapped, or may have, an unknown number of times.
    Wrapped,
    /// A running flow whose narrow totals were forgotten for want of memory.
    TooManyTotals,
    /// A flow with other outgoing counts than incoming ones, which may be of its replies.
    Undeclared,
    /// A flow whose counts are only reported, and which neither its table nor the spool can keep.
    NoColumn,
    /// A message or a template for which there is no memory.
    TooManyExporters,
    QueueFull,
    /// Datagrams that the kernel dropped before they were read.
    SocketFull,
    TooManyConnections,
    /// Records that the table cannot hold.
    Refused,
    /// A datagram of flows that has come before.
    Duplicate,
    /// Records in a part of the spool that cannot be read.
    Damaged,
}

const LOSSES: [(Loss, &str); 19] = [
    (Loss::NotAllowed, "not_allowed"),
    (Loss::Malformed, "malformed"),
    (Loss::NoTemplate, "no_template"),
    (Loss::NoRate, "no_rate"),
    (Loss::NoEnd, "no_end"),
    (Loss::NoDelta, "no_delta"),
    (Loss::EndedTwice, "ended_twice"),
    (Loss::BeforeUpgrade, "before_upgrade"),
    (Loss::Wrapped, "wrapped"),
    (Loss::TooManyTotals, "too_many_totals"),
    (Loss::Undeclared, "undeclared"),
    (Loss::NoColumn, "no_column"),
    (Loss::TooManyExporters, "too_many_exporters"),
    (Loss::QueueFull, "queue_full"),
    (Loss::SocketFull, "socket_full"),
    (Loss::TooManyConnections, "too_many_connections"),
    (Loss::Refused, "refused"),
    (Loss::Duplicate, "duplicate"),
    (Loss::Damaged, "damaged"),
];

impl Loss {
    /// What the log tells the operator, beside the exporter's address.
    fn advice(self) -> Option<&'static str> {
        Some(match self {
            Self::NoRate => {
                "flows are stored without counts, because their sampling rate is not known; give the exporter a \
                 `default_sampling`, of 1 if it does not sample"
            }
            Self::NoEnd => {
                "running totals are stored without counts, because their records do not say when a flow ends; have the \
                 exporter send deltas or `flowEndReason`, or declare its `counts`"
            }
            Self::NoDelta => {
                "totals are stored without counts, because they have a delta of 0 beside them; if the exporter fills no \
                 deltas, declare its `counts` as \"totals\""
            }
            Self::EndedTwice => {
                "flows that end again after an idle timeout are stored without counts, because their totals do not show \
                 what is new; have the exporter send deltas, or declare its `counts`"
            }
            Self::BeforeUpgrade => {
                "flows that may have begun before the upgrade was activated are stored without their final totals, since \
                 an older listener may have counted those in part"
            }
            Self::Wrapped => {
                "large flows are stored without counts, because their reports do not show how often their totals have \
                 wrapped; have the exporter send deltas or totals of eight bytes, or declare its `counts`"
            }
            Self::TooManyTotals => {
                "the listener has no room to watch all running totals for wraps, and forgets the smallest; have \
                 exporters send deltas or totals of eight bytes, or send them to another peer"
            }
            Self::Undeclared => {
                "flows have other outgoing counts than incoming ones; say in `outgoing_counts` whether those are of \
                 the replies"
            }
            Self::TooManyExporters => {
                "flows are dropped because the listener has no room for more exporters; send them to another peer"
            }
            _ => return None,
        })
    }
}

pub struct Counters {
    labels: Vec<(&'static str, String)>,
    listen: SocketAddr,
    /// Names a datagram socket in the kernel's tables.
    inode: Option<u64>,
    pub received: Counter,
    pub stored: Counter,
    /// Those that were received, and are committed or on the disk.
    pub left_the_queue: Counter,
    pub deferred: Counter,
    pub spooled: Counter,
    dropped: [Counter; LOSSES.len()],
    warnings: [Seldom; LOSSES.len()],
    /// It falls again when a datagram comes late.
    pub missed: Mutex<Missed>,
    /// The most that has been shown of that, since a counter must not fall.
    shown: Mutex<Missed>,
    /// Whether it has stopped while a sender still wrote.
    pub has_left_unread: AtomicBool,
    pub trail: Arc<Trail>,
    pub started: Instant,
    /// When that was by the cluster's clocks, once those have been asked.
    pub witnessed_start: Mutex<Option<Time>>,
}

impl Counters {
    pub fn new(protocol: Protocol, listen: SocketAddr, inode: Option<u64>, trail: Arc<Trail>) -> Self {
        let labels = vec![("protocol", protocol.name().into()), ("listen", listen.to_string())];
        Self {
            labels,
            listen,
            inode,
            trail,
            started: Instant::now(),
            received: Counter::default(),
            stored: Counter::default(),
            left_the_queue: Counter::default(),
            witnessed_start: Default::default(),
            deferred: Counter::default(),
            spooled: Counter::default(),
            dropped: Default::default(),
            warnings: Default::default(),
            missed: Default::default(),
            shown: Default::default(),
            has_left_unread: Default::default(),
        }
    }

    pub fn lose(&self, why: Loss, count: usize) {
        self.dropped[why as usize].inc_by(count as u64);
    }

    /// The counters do not name the sender, so the log does where the operator must know it.
    pub fn lose_one(&self, why: Loss, sender: IpAddr) {
        self.lose(why, 1);
        if let Some(advice) = why.advice().filter(|_| self.is_warning_due(why)) {
            tracing::warn!(listen = %self.listen, exporter = %sender, "{advice}");
        }
    }

    pub fn is_warning_due(&self, why: Loss) -> bool {
        self.warnings[why as usize].is_due()
    }

    /// For the records that an earlier run has left on the disk.
    pub fn inherit(&self, records: u64) {
        self.left_the_queue.inc_by(records);
        self.received.inc_by(records);
    }

    /// The records that are in memory alone.
    pub fn queued(&self) -> u64 {
        let gone = self.left_the_queue.get() + self.lost(Loss::QueueFull);
        self.received.get().saturating_sub(gone)
    }

    fn show_missed(&self) -> Missed {
        let (missed, shown) = (*self.missed.lock(), &mut *self.shown.lock());
        shown.datagrams = shown.datagrams.max(missed.datagrams);
        shown.records = shown.records.max(missed.records);
        *shown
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
    let [received, stored, deferred, spooled, dropped, datagrams, records] =
        [(); 7].map(|()| Family::<Vec<(&str, String)>, Counter>::default());
    let left = Family::<Vec<(&str, String)>, Gauge>::default();
    for counters in all {
        left.get_or_create(&counters.labels).set(counters.trail.left_queued as i64);
        received.get_or_create(&counters.labels).inc_by(counters.received.get());
        stored.get_or_create(&counters.labels).inc_by(counters.stored.get());
        deferred.get_or_create(&counters.labels).inc_by(counters.deferred.get());
        spooled.get_or_create(&counters.labels).inc_by(counters.spooled.get());
        let missed = counters.show_missed();
        datagrams.get_or_create(&counters.labels).inc_by(missed.datagrams);
        records.get_or_create(&counters.labels).inc_by(missed.records);
        for (why, name) in LOSSES {
            let labels = [&counters.labels[..], &[("reason", name.into())]].concat();
            dropped.get_or_create(&labels).inc_by(counters.lost(why));
        }
    }
    registry.register(
        "listener_received",
        "Well-formed records from allowed senders, or from the spool at the start",
        received,
    );
    registry.register("listener_stored", "Those of them that are committed", stored);
    registry.register("listener_deferred", "Flows whose counts are left to their last record", deferred);
    registry.register(
        "listener_spooled",
        "Flows whose reported counts go to their table's companion",
        spooled,
    );
    registry.register(
        "listener_dropped",
        "Records, their counts, or whole messages that were dropped",
        dropped,
    );
    registry.register(
        "listener_left_uncommitted",
        "Records that were in the queue when the last run ended",
        left,
    );
    registry.register(
        "listener_missed_datagrams",
        "Gaps in the sequences of NetFlow v9 and sFlow",
        datagrams,
    );
    registry.register("listener_missed_records", "Gaps in the sequences of NetFlow v5 and IPFIX", records);
}

/// Keeps one kind of warning from filling the log.
#[derive(Default)]
pub struct Seldom(Mutex<Option<Instant>>);

impl Seldom {
    pub fn is_due(&self) -> bool {
        let mut warned = self.0.lock();
        let is_due = warned.is_none_or(|warned| warned.elapsed() >= WARN_EVERY);
        if is_due {
            *warned = Some(Instant::now());
        }
        is_due
    }
}

/// Linux lists each socket on a line, with its inode in the tenth column and its drops in the last.
fn dropped_by_kernel(inode: u64) -> Option<u64> {
    ["/proc/self/net/udp", "/proc/self/net/udp6"].into_iter().find_map(|path| {
        let (table, inode) = (std::fs::read_to_string(path).ok()?, inode.to_string());
        let line = table.lines().find(|line| line.split_whitespace().nth(9) == Some(&inode))?;
        line.split_whitespace().last()?.parse().ok()
    })
}
