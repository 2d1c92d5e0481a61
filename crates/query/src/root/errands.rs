//! A root has other peers of its cell, its *deputies*, each do a part of its own work.
//!
//! A deputy asks its rounds as the root would have, in the same query, so the leads answer from what they have kept. What
//! the work is means nothing here. A deputy that fails or stalls says nothing of why: the root then does that part itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use aggregate::Scatter;
use bytes::Bytes;
use catalog::CellId;
use layout::{Digest, Snapshot};
use net::{Health, Meter, PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Root;
use crate::protocol::Avoided;
use crate::{Engine, Options, Report, Route};

/// An errand numbers its rounds from a block of so many.
const ROUNDS: u32 = 64;
/// How many errands a peer runs at a time.
pub(crate) const ERRANDS_AT_ONCE: usize = 2;

#[derive(Serialize, Deserialize)]
pub struct Errand {
    pub snapshot: Snapshot,
    /// The catalog that the root planned with.
    pub view: Snapshot,
    pub work: Bytes,
    query: u64,
    age: Duration,
    first_round: u32,
    options: Options,
    answered: BTreeMap<(Digest, CellId), Arc<Avoided>>,
}

impl Request for Errand {
    type Reply = Option<(Bytes, Report)>;
    const NAME: &'static str = "query.errand";
}

/// The peers that are running one of a root's errands, or have failed one.
#[derive(Default)]
pub(super) struct Engaged(Mutex<BTreeSet<PeerId>>);

impl Root {
    pub(super) async fn send_errand(&self, work: Bytes) -> Option<Bytes> {
        let (net, deputy, meter) = (&self.node.net, self.engage()?, Meter::default());
        let errand = Errand {
            snapshot: self.snapshot,
            view: self.tables.snapshot().max(self.snapshot),
            work,
            query: self.query,
            age: self.began.elapsed(),
            first_round: self.rounds.fetch_add(ROUNDS, Relaxed),
            options: self.options,
            answered: self.answered.lock().clone(),
        };
        let (reply, has_failed) = tokio::select! {
            biased;
            reply = net.call_metered(deputy, errand, &meter) => {
                let reply = reply.ok().flatten();
                let has_failed = reply.is_none();
                (reply, has_failed)
            }
            () = net.stalled(deputy), if !self.options.no_hedges => (None, false),
        };
        if !has_failed {
            self.engaged.0.lock().remove(&deputy);
        }
        let mut whole = self.report.lock();
        whole.network_bytes += meter.total();
        let (result, mut report) = reply?;
        (report.peers_asked, report.delegated) = (0, report.ranges);
        whole.add(report);
        Some(result)
    }

    /// It keeps to the same few, whose connections are open by then.
    fn engage(&self) -> Option<PeerId> {
        // A rollup is kept by the relay that has read it, and each deputy may have another.
        if self.report.lock().rows(Route::Coded) > 0 {
            return None;
        }
        let (net, view) = (&self.node.net, self.node.catalog.view());
        let mut peers = Vec::from_iter(view.peers_of(view.cell()).filter(|peer| peer.up).map(|peer| peer.id));
        let first = self.query as usize % peers.len().max(1);
        peers.rotate_left(first);
        peers.retain(|&peer| peer != net.me() && net.health(peer) == Health::Up);
        let mut engaged = self.engaged.0.lock();
        peers.into_iter().find(|&peer| engaged.insert(peer))
    }
}

impl Engine {
    /// Gives `work` a [`Scatter`] that goes on where that of the errand's root is.
    pub async fn run_errand<F: Future<Output = Option<Bytes>>>(
        &self,
        errand: Errand,
        work: impl FnOnce(Arc<dyn Scatter>) -> F,
    ) -> <Errand as Request>::Reply {
        let _running = self.0.errands.try_acquire().ok()?;
        let root = Root::new(self.0.clone(), errand.query, errand.snapshot, errand.options, errand.age);
        root.rounds.store(errand.first_round, Relaxed);
        *root.answered.lock() = errand.answered;
        Some((work(root.clone()).await?, root.take_report()))
    }
}
