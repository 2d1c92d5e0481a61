//! A peer's own figures, and the whole cluster's, as Prometheus text.

use std::collections::BTreeSet;
use std::time::Duration;

use format::{Gate, Version};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::upgrade::VersionStatus;
use crate::{Error, Peer, Status, Whereabouts};

type Source = Box<dyn Fn(&mut Registry) + Send + Sync>;

#[derive(Default)]
pub(crate) struct Metrics {
    pub appends: Requests,
    pub statements: Requests,
    pub rows_appended: Counter,
    pub rows_expired_on_arrival: Counter,
    pub append_hedges: Counter,
    pub fragments_repaired: Counter,
    others: Mutex<Vec<Source>>,
}

pub(crate) struct Requests {
    outcomes: Family<[(&'static str, &'static str); 1], Counter>,
    seconds: Histogram,
}

impl Default for Requests {
    fn default() -> Self {
        Self { outcomes: Family::default(), seconds: Histogram::new(exponential_buckets(0.001, 2.0, 16)) }
    }
}

impl Requests {
    pub(crate) fn record<T>(&self, outcome: &Result<T, Error>, took: Duration) {
        self.outcomes
            .get_or_create(&[("outcome", outcome.as_ref().map_or_else(Error::code, |_| "ok"))])
            .inc();
        self.seconds.observe(took.as_secs_f64());
    }
}

impl Peer {
    /// For a part of the process that this crate does not know. `source` is called at every scrape.
    pub fn add_metrics(&self, source: impl Fn(&mut Registry) + Send + Sync + 'static) {
        self.0.metrics.others.lock().push(Box::new(source));
    }

    pub fn metrics(&self) -> String {
        let (metrics, traffic, usage) = (&self.0.metrics, self.0.net.traffic(), self.0.store.usage());
        let memory = self.0.host.memory().usage();
        let mut registry = Registry::with_prefix("shardcount");
        for (name, requests) in [("append", &metrics.appends), ("statement", &metrics.statements)] {
            registry.register(format!("{name}s"), "Requests by outcome", requests.outcomes.clone());
            registry.register(format!("{name}_seconds"), "Time to answer", requests.seconds.clone());
        }
        let counters = [
            ("rows_appended", "Rows acknowledged by this peer", metrics.rows_appended.get()),
            (
                "rows_expired_on_arrival",
                "Acknowledged rows that were already past their retention",
                metrics.rows_expired_on_arrival.get(),
            ),
            ("rows_scanned", "Rows that steps of queries evaluated here", self.0.engine.rows_scanned()),
            ("append_hedges", "Appends sent to a further group", metrics.append_hedges.get()),
            ("fragments_repaired", "Fragments copied or rebuilt here", metrics.fragments_repaired.get()),
            ("fragments_damaged", "Fragments found damaged here", usage.damaged),
            ("peer_sent_bytes", "Bytes sent to other peers", traffic.bytes_sent),
            ("peer_received_bytes", "Bytes received from other peers", traffic.bytes_received),
            ("peer_stalls", "Times that another peer missed a ping", traffic.stalls),
            ("memory_shed_bytes", "Bytes that caches gave up to make room for work", memory.shed),
            ("memory_refusals", "Times that work asked for room in vain", memory.refusals),
        ];
        for (name, help, value) in counters {
            registry.register(name, help, ConstCounter::new(value));
        }
        let calls = Family::<[(&str, &str); 1], Counter>::default();
        for (request, count) in self.0.net.calls() {
            calls.get_or_create(&[("request", request)]).inc_by(count);
        }
        registry.register("peer_calls", "Requests, pings and dials to other peers", calls);
        let view = self.0.catalog.view();
        let mirrors = self.0.reader.coverage();
        let gauges = [
            ("snapshot", "The newest snapshot known here", view.number_of(view.snapshot()) as f64),
            (
                "catalog_lost_snapshot",
                "Above 0 if commits up to this snapshot are known to be lost",
                view.number_of(self.0.catalog.alarm().lost().or(view.alarmed_at()).unwrap_or_default())
                    as f64,
            ),
            ("ready", "1 once it is in a cell and, if it is a voter, votes", self.is_ready().into()),
            ("statements_running", "Statements that it is the root of", self.0.running.count() as f64),
            (
                "disk_free_bytes",
                "What it may still write; 0 if the disk cannot say",
                self.0.host.disk().free_bytes().unwrap_or(0) as f64,
            ),
            ("staged_pieces", "Pieces waiting for their commit", usage.staged_pieces as f64),
            ("open_fragments", "Fragments not yet sealed", usage.open_fragments as f64),
            ("sealed_fragments", "Sealed fragments", usage.sealed_fragments as f64),
            ("sealed_bytes", "The size of the sealed fragments", usage.sealed_bytes as f64),
            (
                "folded_stripes",
                "The stripes of its cell that the catalog has folded",
                self.0.catalog.view().folded_stripes() as f64,
            ),
            (
                "rollup_stripes_passed_over",
                "The stripes of its cell that a rollup cannot hold, counted once for each",
                view.rollups().map(|rollup| view.passed_over(rollup)).sum::<usize>() as f64,
            ),
            ("memory_budget_bytes", "What caches and work may use together", memory.budget as f64),
            ("memory_used_bytes", "What is in use", memory.in_use as f64),
            (
                "memory_catalog_bytes",
                "About how much of that a vote in the catalog takes",
                self.0.host.memory().standing() as f64,
            ),
            (
                "memory_cached_bytes",
                "The part of what is in use that makes way for work",
                memory.cached as f64,
            ),
            ("mirrors", "The mirrors that it has, with all their columns", mirrors.kept as f64),
            ("mirrors_wanted", "The mirrors that it should have", mirrors.wanted as f64),
            ("mirrors_pending", "Those of them that are still to come", mirrors.pending as f64),
            ("mirror_bytes", "The size of its mirrors", mirrors.bytes as f64),
            ("stash_bytes", "Always 0, since mirrors have replaced the stash", 0.0),
            ("peer_connections", "Open connections to other peers", traffic.connections as f64),
            ("peer_lag_seconds", "How long peers wait for a core", self.0.net.usual().lag.as_secs_f64()),
            (
                "peer_patience_seconds",
                "How long a ping may go unanswered",
                self.0.net.timeout().as_secs_f64(),
            ),
        ];
        for (name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value));
        }
        let (program, gate) = (self.0.net.program(), self.0.net.gate());
        register_versions(&mut registry, gate, [(program.release_name(), program.newest, 1)]);
        metrics.others.lock().iter().for_each(|source| source(&mut registry));
        encode(&registry)
    }
}

impl Status {
    pub fn metrics(&self) -> String {
        let Self { peers, stripes, rollups, catalog, trash, .. } = self;
        let is_held = self.expiry_held.is_some() || !self.retentions_held.is_empty();
        let awaiting = trash.iter().filter(|it| it.awaits_purge);
        let gauges = [
            (
                "outliving_companions",
                "Companions that keep rows longer than their tables of flows",
                self.outliving_companions.len(),
            ),
            ("listeners_behind", "Listeners with records that wait", self.listeners.behind.len()),
            ("peers", "Peers that belong to the cluster", peers.total),
            ("peers_down", "Peers that do not answer", peers.down.len()),
            ("peers_full", "Peers whose disks are full or failing", peers.full.len()),
            ("peers_slow", "Peers whose disks or links stay slow", peers.slow.len()),
            ("peers_stuttering", "Peers that keep standing still", peers.stuttering.len()),
            (
                "zones_needed",
                "Zones without which queries or appends would fail",
                self.zones.iter().filter(|zone| !zone.can_be_lost).count(),
            ),
            ("stripes", "All stripes", stripes.total),
            ("stripes_degraded", "Stripes that could not survive four more losses", stripes.degraded),
            ("stripes_unreadable", "Stripes with fewer than ten fragments within reach", stripes.unreadable),
            ("stripes_stranded", "Stripes with a slot that no peer may take", stripes.stranded),
            ("stripes_crowded", "Stripes with two fragments in one failure domain", stripes.crowded),
            ("rollups_pending", "Stripes that wait to be rolled up, once for each rollup", rollups.pending),
            ("rollups_abandoned", "Rollups that are no longer built", rollups.abandoned.len()),
            ("trash_entries", "Tables that are in the trash, or have expired rows there", trash.len()),
            (
                "trash_stripes",
                "Stripes that purging the trash would delete",
                trash.iter().map(|it| it.stripes as usize).sum(),
            ),
            (
                "trash_rows",
                "The most rows that purging the trash would delete",
                trash.iter().map(|it| it.rows as usize).sum(),
            ),
            (
                "trash_entries_awaiting_purge",
                "Those entries that only an administrator purges",
                awaiting.clone().count(),
            ),
            ("trash_stripes_awaiting_purge", "Their stripes", awaiting.map(|it| it.stripes as usize).sum()),
            ("expiry_held", "1 if expiry waits for an administrator", is_held.into()),
            ("catalog_reachable", "1 if a majority of the voters answered", catalog.reachable.into()),
            ("catalog_writable", "1 if enough voters answered for a commit", catalog.writable.into()),
            ("catalog_robust", "1 if the catalog could lose four more machines", catalog.robust.into()),
            (
                "catalog_complete",
                "1 if the catalog is as safe as its machines allow",
                catalog.complete.into(),
            ),
        ];
        let mut registry = Registry::with_prefix("shardcount_cluster");
        for (name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
        if let Some(texts) = self.texts {
            let share = ConstGauge::new(texts.bytes as f64 / texts.most_bytes as f64);
            registry.register(
                "trash_texts_share",
                "How much of their room the texts in the trash take",
                share,
            );
        }
        let VersionStatus { active, floor, ref binaries } = self.versions;
        let binaries = binaries.iter().map(|it| (it.release.clone(), it.version, it.count));
        register_versions(&mut registry, Gate { active, floor }, binaries);
        let troubled = Family::<[(&str, String); 3], Gauge>::default();
        let troubles = [
            ("down", &peers.down),
            ("full", &peers.full),
            ("slow", &peers.slow),
            ("stuttering", &peers.stuttering),
        ];
        for (trouble, ids) in troubles {
            let ids = BTreeSet::from_iter(ids);
            for Whereabouts { id, address, .. } in
                self.whereabouts.iter().filter(|peer| ids.contains(&peer.id))
            {
                let address = address.replace(|it: char| !it.is_ascii_graphic() || "\"\\".contains(it), "?");
                troubled
                    .get_or_create(&[("peer", id.clone()), ("address", address), ("trouble", trouble.into())])
                    .set(1);
            }
        }
        registry.register("peer_in_trouble", "1 for each peer that status names, with its address", troubled);
        encode(&registry)
    }
}

/// Each of `binaries` is a release, its newest version, and how many peers run it.
fn register_versions(
    registry: &mut Registry,
    Gate { active, floor }: Gate,
    binaries: impl IntoIterator<Item = (String, Version, usize)>,
) {
    registry.register(
        "version_active",
        "The version whose messages are sent",
        ConstGauge::new(i64::from(active.0)),
    );
    registry.register(
        "version_floor",
        "The version whose files are written",
        ConstGauge::new(i64::from(floor.0)),
    );
    let peers = Family::<[(&str, String); 2], Gauge>::default();
    for (release, version, count) in binaries {
        peers.get_or_create(&[("release", release), ("version", version.to_string())]).set(count as i64);
    }
    registry.register("binaries", "Peers by the binary that they last started", peers);
}

fn encode(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::prometheus_text::encode(&mut text, registry)
        .expect("a string takes any text");
    text
}
