//! Pings the peers that a round relies on. Their answers say who is out, how busy the cell is, and whether a new query
//! should begin at all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flow::STRAGGLERS;
use net::{Net, PeerId};
use parking_lot::Mutex;
use rebuild::Scan;
use schedule::Outlook;
use tokio::sync::watch;
use tokio::time::Instant;

use super::branches::Branches;
use super::roll_call::RollCalls;
use super::tasks::Tasks;
use crate::Node;
use crate::error::Failure;
use crate::plan::Span;
use crate::protocol::{Round, Size};

/// The answers to its first pings may show that a query should not have begun.
const REFUSE_WITHIN: Duration = Duration::from_millis(200);
/// How long a task waits for peers that are silent, if no other may take their place.
const SILENCE: Duration = Duration::from_secs(2);

pub(super) struct Watch<'a> {
    net: &'a Net,
    round: &'a Round,
    began: Instant,
    /// Of the rows that the round reads, since 1970.
    first_day: i64,
    members: BTreeSet<PeerId>,
    most_work: Duration,
    /// Whether any task is large enough to queue with the scans.
    has_scans: bool,
    is_under_way: bool,
    outlook: Mutex<Outlook<PeerId>>,
    /// The shortest queue that each member has told of. Its later answers count the round's own tasks too.
    queues: Mutex<BTreeMap<PeerId, Duration>>,
    /// What the leads of the batches that have ended said, in ascending order.
    shortages: Mutex<Vec<Duration>>,
    roll_calls: Mutex<RollCalls>,
    /// Those that are out by a roll call.
    cut_off: watch::Sender<BTreeSet<PeerId>>,
}

impl<'a> Watch<'a> {
    /// Fails if a new query should not begin.
    pub fn begin(
        node: &'a Node,
        round: &'a Round,
        Tasks { work, pending }: &Tasks,
        branches: &Branches,
        window: Option<Span>,
        is_under_way: bool,
    ) -> Result<Self, Failure> {
        let (net, began, members) = (&node.net, Instant::now(), BTreeSet::from_iter(work.keys().copied()));
        let has_scans = pending.iter().any(|it| it.task.portion.size != Size::Small);
        let (most_work, (outlook, queues, shortages, roll_calls, cut_off)) =
            (work.values().copied().max().unwrap_or_default(), <_>::default());
        let watch = Watch {
            net,
            round,
            began,
            first_day: window.map_or(i64::MIN, |(first, _)| first.div_euclid(24 * layout::HOUR)),
            members,
            most_work,
            has_scans,
            is_under_way,
            outlook,
            queues,
            shortages,
            roll_calls,
            cut_off,
        };
        watch.admit()?;
        // These share their writes with the requests. A later round has just heard from everyone.
        let gap = round
            .earlier
            .as_ref()
            .map_or(Duration::ZERO, |_| flow::ping_gap(Duration::ZERO, watch.members(), &net.usual()));
        let first_hops = BTreeSet::from_iter(watch.members.iter().map(|&peer| branches.first_hop(peer)));
        first_hops.into_iter().for_each(|peer| net.ping(peer, gap));
        watch.judge(&BTreeSet::new());
        Ok(watch)
    }

    pub fn members(&self) -> usize {
        self.members.len()
    }

    /// A guess at the most work that any peer has.
    pub fn most_work(&self) -> Duration {
        self.most_work
    }

    pub fn outlook(&self) -> Outlook<PeerId> {
        let shortages = self.shortages.lock();
        let usual = shortages.get(shortages.len() / 2).copied().unwrap_or_default();
        Outlook { shortage: usual.max(self.net.usual().lag), ..self.outlook.lock().clone() }
    }

    pub fn note_shortage(&self, shortage: Duration) {
        let mut shortages = self.shortages.lock();
        let place = shortages.partition_point(|&other| other <= shortage);
        shortages.insert(place, shortage);
    }

    pub fn is_out(&self, peer: PeerId) -> bool {
        self.outlook.lock().out.contains(&peer)
    }

    /// Whether it is out for its broken links to other members.
    pub fn is_cut_off(&self, peer: PeerId) -> bool {
        self.cut_off.borrow().contains(&peer)
    }

    /// Resolves once some peer `is_needed` that is cut off.
    pub async fn until_cut_off(&self, is_needed: impl Fn(PeerId) -> bool) {
        _ = self.cut_off.subscribe().wait_for(|peers| peers.iter().any(|&peer| is_needed(peer))).await;
    }

    /// If no batch has ended for too long, finds out who is cut off in the groups of the `open` tasks, and says so.
    pub fn call_the_roll<'s>(&self, quiet: Duration, open: impl Iterator<Item = &'s Scan>) -> bool {
        let has_stalled = quiet >= RollCalls::stall(self.net, self.most_work);
        if has_stalled {
            self.roll_calls.lock().ask(self.net, open);
        }
        has_stalled
    }

    /// Whether it is dead or has long been silent.
    pub fn is_gone(&self, peer: PeerId) -> bool {
        self.net.is_down(peer)
            || self.is_out(peer) && self.net.unanswered(peer) >= self.net.stretched(SILENCE)
    }

    /// On crowded cores nobody is done without so soon, and each look takes from the work.
    pub fn look_again_after(&self) -> Duration {
        flow::look_again_after(self.began.elapsed()).max(self.net.usual().lag)
    }

    /// Brings the outlook up to date. It fails to refuse a query that has just begun.
    pub fn look(&self, awaited: impl Iterator<Item = PeerId>) -> Result<(), Failure> {
        if self.began.elapsed() < self.time_to_refuse() {
            self.admit()?;
        }
        let mut awaited = BTreeSet::from_iter(awaited);
        self.judge(&awaited);
        awaited.extend(&self.outlook.lock().out);
        let gap = flow::ping_gap(self.began.elapsed(), awaited.len(), &self.net.usual());
        awaited.iter().for_each(|&peer| self.net.ping(peer, gap));
        Ok(())
    }

    fn time_to_refuse(&self) -> Duration {
        REFUSE_WITHIN.max(self.net.timeout())
    }

    /// A query that has been let in is not given up halfway, not even by a later relay, to which its own tasks look like a crowd.
    fn admit(&self) -> Result<(), Failure> {
        let origin = &self.round.origin;
        // The first relay has had its time to refuse it, and that refusal the time to arrive.
        let was_let_in = self.round.is_repeated && origin.claim.age > 2 * self.time_to_refuse();
        let is_new = origin.round == 0 && !self.is_under_way && !was_let_in && !origin.options.background;
        let load = || self.net.load_before(origin.claim.query);
        if is_new && !load().admits(!self.has_scans) { Err(Failure::Busy) } else { Ok(()) }
    }

    fn judge(&self, awaited: &BTreeSet<PeerId>) {
        let (usual, hedges) = (self.net.usual(), !self.round.origin.options.no_hedges);
        let mut outlook = Outlook { round_trip: usual.hedge_after(Duration::ZERO), ..Outlook::default() };
        let (mut queues, cut_off) = (self.queues.lock(), self.roll_calls.lock().cut_off());
        for &peer in self.members.union(awaited) {
            let estimate = self.net.estimate(peer).for_rows_from(self.first_day);
            if self.net.is_down(peer) || hedges && estimate.is_out(&usual, self.most_work) {
                outlook.out.insert(peer);
            } else if estimate.is_silent(&usual) {
                outlook.silent.insert(peer);
            } else if self.net.unanswered(peer).is_zero() && estimate.heard >= Some(self.began.into_std()) {
                queues
                    .entry(peer)
                    .and_modify(|it| *it = estimate.load.long.min(*it))
                    .or_insert(estimate.load.long);
            }
        }
        let mut queues = Vec::from_iter(queues.values().copied());
        queues.sort_unstable_by(|a, b| b.cmp(a));
        outlook.crowding = queues.get(STRAGGLERS).copied().unwrap_or_default();
        outlook.out.extend(&cut_off);
        self.cut_off.send_if_modified(|known| std::mem::replace(known, cut_off) != *known);
        *self.outlook.lock() = outlook;
    }
}
