//! Watches the peers that a round relies on, and says which to do without.
//!
//! This is the only place where a query hedges a holder. It pings, and [`flow::Hedge`] decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flow::{Hedge, Progress};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use net::{Net, PeerId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::tasks::Tasks;
use super::{Links, doubts};
use crate::Node;
use crate::error::Failure;
use crate::protocol::{Round, Size};

/// The answers to its first pings may show that a query should not have begun.
const REFUSE_WITHIN: Duration = Duration::from_millis(200);
/// A round that takes so long is logged.
const WORTH_A_LINE: Duration = Duration::from_millis(100);

pub(super) struct Watch<'a> {
    net: &'a Net,
    links: &'a Links,
    round: &'a Round,
    began: Instant,
    members: Vec<PeerId>,
    /// Whether any task is large enough to queue with the scans.
    has_scans: bool,
    is_under_way: bool,
    hedge: Mutex<Hedge<PeerId>>,
    /// Every call of the round so far, with the peers that it relies on while it is open.
    calls: Mutex<Vec<Option<Arc<[PeerId]>>>>,
    out: watch::Sender<BTreeSet<PeerId>>,
    /// Those that were out before the round had waited for anybody.
    known: BTreeSet<PeerId>,
    course: Mutex<Course>,
}

/// What a round waited for. Times are in milliseconds from its start.
#[derive(Default)]
struct Course {
    /// When each peer was first done without.
    out_at: BTreeMap<PeerId, u128>,
    /// The peers that the call which ended last relied on.
    last: Option<Arc<[PeerId]>>,
}

/// A call counts as open until this is dropped.
pub(super) struct Open<'a>(&'a Watch<'a>, usize);

impl Open<'_> {
    pub fn answered(self) {
        let needs = self.0.calls.lock()[self.1].take();
        self.0.course.lock().last = needs;
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.calls.lock()[self.1] = None;
    }
}

impl<'a> Watch<'a> {
    /// Fails if a new query should not begin.
    pub fn begin(
        node: &'a Node,
        round: &'a Round,
        Tasks { work, pending }: &Tasks,
        is_under_way: bool,
    ) -> Result<Self, Failure> {
        let (net, links) = (&node.net, &node.links);
        let has_scans = pending.iter().any(|it| it.task.portion.size != Size::Small);
        let (began, members) = (Instant::now(), Vec::from_iter(work.keys().copied()));
        let hedge = Mutex::new(Hedge::new(work.clone(), began.into_std()));
        let watch = Watch {
            net,
            links,
            round,
            began,
            members,
            has_scans,
            is_under_way,
            hedge,
            calls: Mutex::default(),
            out: <_>::default(),
            known: BTreeSet::new(),
            course: Mutex::default(),
        };
        watch.admit()?;
        // These share their writes with the requests. A later round has just heard from everyone.
        let gap = round
            .earlier
            .as_ref()
            .map_or(Duration::ZERO, |_| flow::ping_gap(Duration::ZERO, watch.members(), &net.usual()));
        watch.members.iter().for_each(|&peer| net.ping(peer, gap));
        watch.judge();
        let known = watch.out.borrow().clone();
        Ok(Watch { known, ..watch })
    }

    /// Logs a long round, and spares other relays the wait for those that it has found to be out.
    pub fn end(&self, node: &Node) {
        let took = self.began.elapsed();
        if took >= WORTH_A_LINE && tracing::enabled!(tracing::Level::DEBUG) {
            let (Course { out_at, last }, origin) = (&*self.course.lock(), self.round.origin);
            let hedged = Vec::from_iter(out_at.keys().filter(|&&peer| self.hedge.lock().is_hedged(peer)));
            let (flow::Usual { timeout, lag, .. }, work) = (self.net.usual(), self.most_work());
            let (query, round, ms) = (origin.claim.query, origin.round, took.as_millis());
            tracing::debug!(
                query,
                round,
                ms,
                ?work,
                ?timeout,
                ?lag,
                ?out_at,
                ?hedged,
                ?last,
                "a round ended"
            );
        }
        doubts::share(node, self.out.borrow().difference(&self.known).copied().collect(), &self.members);
    }

    pub fn members(&self) -> usize {
        self.members.len()
    }

    pub fn most_work(&self) -> Duration {
        self.hedge.lock().most_work()
    }

    pub fn is_small(&self) -> bool {
        self.hedge.lock().is_small()
    }

    pub fn is_out(&self, peer: PeerId) -> bool {
        self.out.borrow().contains(&peer)
    }

    pub fn open(&'a self, needs: Arc<[PeerId]>) -> Open<'a> {
        let mut calls = self.calls.lock();
        calls.push(Some(needs));
        Open(self, calls.len() - 1)
    }

    /// Whether it is out, and not merely hedged for being busy.
    pub fn is_broken(&self, peer: PeerId) -> bool {
        self.is_out(peer) && !self.hedge.lock().is_hedged(peer)
    }

    /// Resolves when `holds`, which depends only on who is out.
    pub async fn until(&self, holds: impl Fn() -> bool) {
        let mut changes = self.out.subscribe();
        while !holds() {
            _ = changes.changed().await;
        }
    }

    /// Runs for as long as the round does. It ends only to refuse a query that has just begun.
    pub async fn run(&self) -> Failure {
        let answered = |peer| self.net.answered(peer);
        let mut pings: FuturesUnordered<_> = self.members.iter().copied().map(answered).collect();
        loop {
            // On crowded cores nobody is done without so soon, and each look takes from the work.
            let lag = self.net.usual().lag;
            tokio::select! {
                biased;
                Some(()) = pings.next(), if lag < flow::CROWDED => {}
                () = sleep(flow::look_again_after(self.began.elapsed()).max(lag)) => {}
            }
            // Answers that lie unread must not count as missing.
            tokio::task::yield_now().await;
            while let Some(Some(())) = pings.next().now_or_never() {}
            if self.began.elapsed() < REFUSE_WITHIN.max(self.net.timeout())
                && let Err(refusal) = self.admit()
            {
                return refusal;
            }
            self.judge();
            let mut awaited = self.out.borrow().clone();
            awaited.extend(self.open_calls().iter().flat_map(|needs| needs.iter()));
            let gap = flow::ping_gap(self.began.elapsed(), awaited.len(), &self.net.usual());
            awaited.iter().for_each(|&peer| self.net.ping(peer, gap));
        }
    }

    /// A query that has been let in is not given up halfway.
    fn admit(&self) -> Result<(), Failure> {
        let origin = &self.round.origin;
        let is_new = origin.round == 0 && !self.is_under_way && !origin.options.background;
        let load = || self.net.load_before(origin.claim.query);
        if is_new && !load().admits(!self.has_scans) { Err(Failure::Busy) } else { Ok(()) }
    }

    fn open_calls(&self) -> Vec<Arc<[PeerId]>> {
        self.calls.lock().iter().flatten().cloned().collect()
    }

    fn judge(&self) {
        let options = self.round.origin.options;
        if options.no_hedges {
            return;
        }
        let (calls, made) = (self.open_calls(), self.calls.lock().len());
        let open: Vec<&[PeerId]> = calls.iter().map(|needs| &**needs).collect();
        let progress = Progress { made, open: &open, is_awaited: !options.background };
        let (now, usual) = (Instant::now().into_std(), self.net.usual());
        let mut out = self.hedge.lock().judge(now, &usual, &progress, |peer| self.net.estimate(peer));
        out.extend(self.links.cut_off());
        if self.out.send_if_modified(|known| std::mem::replace(known, out) != *known) {
            let (out_at, now) = (&mut self.course.lock().out_at, self.began.elapsed().as_millis());
            self.out.borrow().iter().for_each(|&peer| _ = out_at.entry(peer).or_insert(now));
        }
    }
}
