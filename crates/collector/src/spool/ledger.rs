//! What the spool's files hold, for its limit, for status and for the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use peer::Behind;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::{Label, Lane, Name, Source, Spool};
use crate::own_host::OwnHost;

#[derive(Default)]
pub struct Ledger {
    /// Whether `files` has all that earlier runs have left. Nothing is written until then.
    pub is_listed: bool,
    /// `None` for one that has not been read.
    pub files: BTreeMap<Name, Option<Entry>>,
}

#[derive(Clone)]
pub struct Entry {
    pub source: Arc<Source>,
    pub label: Label,
    pub bytes: u64,
}

/// What a file takes beyond its length: its stamp, and the rest of its last block.
const OVERHEAD_BYTES: u64 = 4096;
/// That of files which cannot be read yet.
const UNKNOWN_TABLE: &str = "an unknown table";

impl Ledger {
    /// What a listener's files take, with the overhead of one more.
    pub fn bytes_of(&self, source: &Source) -> u64 {
        let files = self.files.values().flatten().filter(|it| it.source.is_like(source));
        files.map(|it| it.bytes + OVERHEAD_BYTES).sum::<u64>() + OVERHEAD_BYTES
    }
}

impl Spool {
    /// With this name, or a later one of its series.
    pub fn may_have_files_from(&self, first: Name) -> bool {
        let ledger = self.ledger.lock();
        !ledger.is_listed
            || ledger.files.range(first..).next().is_some_and(|(name, _)| name.series == first.series)
    }

    /// For each listener, also a former one, the records on the disk, added to what its lane has `in_memory`.
    fn waiting(&self, in_memory: fn(&Lane) -> Label) -> Vec<Entry> {
        let lanes = self.lanes.lock().clone();
        let mut all = Vec::from_iter(lanes.iter().map(|lane| Entry {
            source: lane.source.clone(),
            label: in_memory(lane),
            bytes: 0,
        }));
        for file in self.ledger.lock().files.values().flatten() {
            match all.iter_mut().find(|it| it.source.is_like(&file.source)) {
                Some(sum) => {
                    sum.label.add(&file.label);
                    sum.bytes += file.bytes;
                }
                None => all.push(file.clone()),
            }
        }
        all.retain(|it| it.source.has_records());
        all
    }

    pub fn records(&self) -> u64 {
        self.waiting(|_| Label::default()).iter().map(|it| it.label.records).sum()
    }

    /// Also tells whether the directory has been listed.
    pub(super) fn behind(&self) -> (Vec<Behind>, bool) {
        // First, so that a file which is read meanwhile is not missed.
        let (is_listed, has_unread) = {
            let ledger = self.ledger.lock();
            (ledger.is_listed, ledger.files.values().any(Option::is_none))
        };
        let unread = has_unread.then(|| Behind {
            peer: self.peer.id().to_string(),
            table: UNKNOWN_TABLE.into(),
            ..Behind::default()
        });
        let late = self.waiting(Lane::overdue).into_iter().filter(|it| it.label.records > 0);
        let describe = |Entry { source, label, bytes }| {
            let own_host = OwnHost::of(self.peer.net().address());
            Behind {
                peer: self.peer.id().to_string(),
                protocol: source.protocol.name().into(),
                listen: source.listen.to_string(),
                table: source.table.clone(),
                senders: label.senders.iter().map(|&sender| own_host.name_of(sender)).collect(),
                records: label.records,
                bytes,
                since_seconds: (label.since.unwrap_or(0) - self.clock_lead.load(Relaxed))
                    .div_euclid(1_000_000),
            }
        };
        (late.map(describe).chain(unread).collect(), is_listed)
    }

    pub(super) fn register(&self, registry: &mut Registry) {
        let (waiting, files) = (self.waiting(|_| Label::default()), self.ledger.lock().files.len() as i64);
        if waiting.is_empty() && files == 0 {
            return;
        }
        let [records, bytes] = [(); 2].map(|()| Family::<[(&str, String); 2], Gauge>::default());
        for Entry { source, label, bytes: size } in waiting {
            let labels = [("protocol", source.protocol.name().into()), ("listen", source.listen.to_string())];
            records.get_or_create(&labels).inc_by(label.records as i64);
            bytes.get_or_create(&labels).inc_by(size as i64);
        }
        registry.register(
            "listener_spool_files",
            "Files of records or counts that wait",
            ConstGauge::new(files),
        );
        registry.register("listener_spool_records", "Records that wait on the disk", records);
        registry.register("listener_spool_bytes", "The disk that those records take", bytes);
    }
}
