//! The way of a proposal to the leader: batched on its own peer, then by its cell's first feeder, then by one of the
//! voters, then by the leader. So the leader hears from twelve peers, however many there are. Without feeders it is
//! asked directly. Whoever has only its link to the leader broken goes through another voter.
//!
//! A batch is sent again whenever its fate is unknown, for as long as anyone waits for it. That is safe
//! because the state machine knows a second delivery. It adds nothing to an overload, because each hop passes on only a
//! [`Window`] of proposals at a time, and the leader writes no copies (see `steward::copies`).

use std::sync::Arc;
use std::time::Duration;

use consensus::{Backoff, Link, RETRY};
use flow::Batching;
use futures::future::{OptionFuture, join_all, try_join_all};
use layout::Snapshot;
use net::{PeerId, Request};
use parking_lot::Mutex;
use records::{Command, Proposal, Receipt};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::CatalogError;
use crate::machine::{Seat, Voter};
use crate::routes::{Routes, SLOW_FEEDERS};
use crate::views::Views;
use crate::warrant::{GuardPost, Warrant};
use crate::window::{Place, Window};

const MOST_WAITING: usize = 16_384;
/// The leader's windows, by [`Lane`] and [`weight`]. The first is about a second of Larchmont's commits.
const WRITTEN_AT_ONCE: [usize; 2] = [512 << 10, 256 << 10];
/// Those of a feeder, or of a voter that does not lead.
const RELAYED_AT_ONCE: [usize; 2] = [256 << 10, 64 << 10];
/// By [`weight`], at each hop on the way to the leader. A busy writer's commits are ready together, so they need no timetable.
/// A feeder holds hardly any back: they would miss the entry that its last batch is waiting for, and wait for the next as well.
const PROPOSALS: Batching =
    Batching { size: 64 << 10, period: Duration::ZERO, delay: Duration::from_millis(2) };
/// Added to that delay at a writer, and at a voter that passes on those of several cells. Each may have thousands in a second.
const HELD_BACK: Duration = Duration::from_millis(18);
/// Added at every hop, for upkeep.
const UNHURRIED: Duration = Duration::from_millis(50);
/// A leader or feeder that is alive but cut off from the rest keeps a batch no longer than this.
const HOLD_LIMIT: Duration = Duration::from_secs(2);
/// For so long after its feeders have held up a batch, a peer sends its proposals to a voter. An append may need several in a row.
const PAST_THE_FEEDERS: Duration = Duration::from_secs(10);
/// After this a waiting batch asks who leads. It does not grow with what is usual, since a zone that goes out with the leader makes all
/// peers seem slow. Only few peers call the leader, and each asks once for all its batches.
const LEADER_TRUSTED: Duration = Duration::from_millis(500);
/// Watching a peer takes pings, and most batches have been answered by now.
const UNWATCHED: Duration = Duration::from_millis(100);
/// While no batch is answered, the next waits longer by this part of the time that that has lasted. Each is watched and sent again
/// by itself, so an election must not find hundreds.
const SLOWING: u32 = 4;

/// A batch is answered as a whole, so each lane has its own batches, and its own windows. Neither can crowd the other out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Prompt,
    /// What thousands of peers may propose at once, and no acknowledgement needs.
    Upkeep,
}

impl Lane {
    const ALL: [Lane; 2] = [Lane::Prompt, Lane::Upkeep];

    pub fn of(proposal: &Proposal) -> Lane {
        match proposal.command {
            Command::Holds { .. }
            | Command::HoldsMany { .. }
            | Command::Rechain(_)
            | Command::AdmitLabels { .. } => Lane::Upkeep,
            _ => Lane::Prompt,
        }
    }
}

/// Its bytes, and no fewer than it is worth in work.
fn weight(proposal: &Proposal) -> usize {
    postcard::experimental::serialized_size(proposal).expect("it can be serialised").max(64)
}

pub(crate) struct Pending {
    pub proposal: Proposal,
    pub reply: oneshot::Sender<Receipt>,
    /// In the leader's window. It stays taken while the entry is on its way, even if nobody waits for that any more.
    pub _place: Option<Arc<Place>>,
}

impl Pending {
    pub fn weight(&self) -> usize {
        weight(&self.proposal)
    }
}

/// The other ends of a [`Queue`], by lane.
type Waiting = [mpsc::Receiver<Pending>; 2];

/// A bounded queue of proposals that are waiting to be batched.
#[derive(Clone)]
struct Queue {
    lanes: [mpsc::Sender<Pending>; 2],
    windows: [Arc<Window>; 2],
    is_inbox: bool,
}

impl Queue {
    fn outgoing() -> (Queue, Waiting) {
        let [prompt, upkeep] = Lane::ALL.map(|_| mpsc::channel(MOST_WAITING));
        let (lanes, windows) = ([prompt.0, upkeep.0], RELAYED_AT_ONCE.map(Window::new));
        (Queue { lanes, windows, is_inbox: false }, [prompt.1, upkeep.1])
    }

    /// The leader's. Past their windows, the lanes share entries.
    fn inbox() -> (Queue, mpsc::Receiver<Pending>) {
        let (sender, waiting) = mpsc::channel(MOST_WAITING);
        let (lanes, windows) = ([sender.clone(), sender], WRITTEN_AT_ONCE.map(Window::new));
        (Queue { lanes, windows, is_inbox: true }, waiting)
    }

    fn send(
        &self,
        proposal: Proposal,
        place: Option<Arc<Place>>,
    ) -> Result<oneshot::Receiver<Receipt>, CatalogError> {
        let ((reply, receipt), lane) = (oneshot::channel(), &self.lanes[Lane::of(&proposal) as usize]);
        lane.try_send(Pending { proposal, reply, _place: place }).map_err(|_| CatalogError::Overloaded)?;
        Ok(receipt)
    }

    /// For another hop's batch.
    async fn send_all(&self, link: &Link, proposals: Vec<Proposal>) -> Option<Vec<Receipt>> {
        let decided = async {
            let window = &self.windows[proposals.first().map_or(Lane::Prompt, Lane::of) as usize];
            let place = Arc::new(window.enter(proposals.iter().map(weight).sum()).await);
            let send = |proposal| self.send(proposal, self.is_inbox.then(|| place.clone()));
            let receipts: Result<Vec<_>, _> = proposals.into_iter().map(send).collect();
            try_join_all(receipts.ok()?).await.ok()
        };
        link.within(HOLD_LIMIT, decided).await.ok()?
    }
}

#[derive(Serialize, Deserialize)]
struct Submit {
    proposals: Vec<Proposal>,
    /// Whether the receiver should pass them on. Otherwise it was taken for the leader.
    relay: bool,
}

impl Request for Submit {
    /// With the leader, for those who never call it themselves. No receipts mean that nothing was taken.
    type Reply = (Vec<Receipt>, Option<PeerId>);
    const NAME: &'static str = "catalog.submit";
}

#[derive(Clone, Serialize, Deserialize)]
struct WhoLeads;

impl Request for WhoLeads {
    type Reply = PeerId;
    const NAME: &'static str = "catalog.who_leads";
}

/// Who gave a peer the proposals that it passes on. Each hop makes them of a later kind, or takes them from a feeder to a voter,
/// so none goes round in a circle.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Own,
    /// These go to the leader, or to a voter.
    Follower,
    /// That voter cannot reach the leader. These go only to the leader.
    Voter,
}

impl Source {
    const ALL: [Source; 3] = [Source::Own, Source::Follower, Source::Voter];
}

/// Carries proposals one step towards the leader.
pub(crate) struct Outbox {
    link: Arc<Link>,
    seat: Arc<Seat>,
    views: Arc<Views>,
    routes: Arc<Routes>,
    /// By [`Source`].
    queues: [Queue; 3],
    /// The voters that have failed as the way round to the leader, the latest last. Their links to it may be broken too.
    dead_ends: Mutex<Vec<PeerId>>,
    /// When the feeders last held up a batch.
    held_up: Mutex<Option<Instant>>,
    /// Proposals that wait for the next entry, if this peer leads. Each start of Raft has its own queue.
    inbox: Mutex<Option<Queue>>,
    pub guard: GuardPost,
    /// What a voter last said of who leads, and when. Locked while one is asked, so that all who wait share the answer.
    named: tokio::sync::Mutex<Option<(PeerId, Instant)>>,
}

impl Outbox {
    pub fn new(
        link: Arc<Link>,
        seat: Arc<Seat>,
        views: Arc<Views>,
        routes: Arc<Routes>,
    ) -> (Arc<Outbox>, [Waiting; 3]) {
        let [own, followers, voters] = Source::ALL.map(|_| Queue::outgoing());
        let (queues, (dead_ends, held_up, inbox, guard, named)) =
            ([own.0, followers.0, voters.0], Default::default());
        let outbox = Outbox { link, seat, views, routes, queues, dead_ends, held_up, inbox, guard, named };
        (Arc::new(outbox), [own.1, followers.1, voters.1])
    }

    pub fn send(&self, proposal: Proposal) -> Result<oneshot::Receiver<Receipt>, CatalogError> {
        self.queues[Source::Own as usize].send(proposal, None)
    }

    /// Proposes a command that may be delivered any number of times, and returns the snapshot of one of them.
    pub async fn until_decided(&self, command: Command) -> Snapshot {
        let proposal = Proposal::new(0, Snapshot(0), command);
        loop {
            if let Some(Ok((at, _))) = OptionFuture::from(self.send(proposal.clone()).ok()).await {
                return at;
            }
            sleep(RETRY).await;
        }
    }

    /// The proposals that reach this peer as the leader from now on.
    pub fn open_inbox(&self) -> mpsc::Receiver<Pending> {
        let (inbox, waiting) = Queue::inbox();
        *self.inbox.lock() = Some(inbox);
        waiting
    }

    /// On the leader. Every proposal reaches the log this way, but for those that the leader's own chores write.
    pub async fn write(
        &self,
        voter: &Voter,
        proposals: Vec<Proposal>,
        warrant: Option<Warrant>,
    ) -> Option<Vec<Receipt>> {
        let inbox = self.inbox.lock().clone()?;
        self.guard.screen(voter, proposals, warrant, |passed| inbox.send_all(&self.link, passed)).await
    }

    pub fn start(self: &Arc<Self>, waiting: [Waiting; 3]) {
        self.link.serve(self, |outbox, _, WhoLeads| async move {
            let voter = outbox.seat.voter()?;
            voter.doubted.notify_one();
            voter.leader()
        });
        self.link.serve(self, |outbox, from, Submit { proposals, relay }| async move {
            let is_voter = outbox.link.roster().is_some_and(|roster| roster.voters.contains(&from));
            let source = if is_voter && outbox.seat.is_member() { Source::Voter } else { Source::Follower };
            let receipts = match outbox.seat.voter().filter(|voter| voter.leads()) {
                _ if relay => outbox.queues[source as usize].send_all(&outbox.link, proposals).await?,
                Some(voter) => outbox.write(&voter, proposals, None).await?,
                None => Vec::new(),
            };
            Some((receipts, outbox.routes.leader()))
        });
        for (lanes, source) in waiting.into_iter().zip(Source::ALL) {
            for (lane, waiting) in Lane::ALL.into_iter().zip(lanes) {
                self.link.spawn(self.clone().deliver_all(waiting, lane, source));
            }
        }
    }

    async fn deliver_all(self: Arc<Self>, waiting: mpsc::Receiver<Pending>, lane: Lane, source: Source) {
        let unanswered_since = Mutex::new(None::<Instant>);
        let deliver = async |batch| {
            unanswered_since.lock().get_or_insert_with(Instant::now);
            self.deliver(batch, source).await;
            *unanswered_since.lock() = None;
        };
        let longer = || {
            let is_feeder =
                source != Source::Own && (!self.seat.is_member() || self.views.view().cells().len() <= 1);
            let unanswered = unanswered_since.lock().map_or(Duration::ZERO, |it| it.elapsed());
            let slowed = unanswered.min(HOLD_LIMIT).saturating_sub(UNWATCHED) / SLOWING;
            match lane {
                Lane::Upkeep => slowed + UNHURRIED,
                Lane::Prompt if is_feeder => slowed,
                Lane::Prompt => slowed + HELD_BACK,
            }
        };
        self.link.net.clone().in_paced_batches(waiting, PROPOSALS, longer, Pending::weight, deliver).await;
    }

    async fn deliver(&self, mut batch: Vec<Pending>, source: Source) {
        let (mut failed, mut pause, began) = (Vec::new(), Backoff::up_to(HOLD_LIMIT / 2), Instant::now());
        loop {
            batch.retain(|pending| !pending.reply.is_closed());
            if batch.is_empty() {
                return;
            }
            let relays = self.relays(source);
            let proposals = batch.iter().map(|pending| pending.proposal.clone()).collect();
            let receipts = match relays.iter().find(|relay| !failed.contains(*relay)) {
                Some(&relay) => {
                    failed.push(relay);
                    self.submit_through(relay, proposals, source, began).await
                }
                None if relays.is_empty() => self.submit_to_leader(proposals, source).await,
                None => {
                    failed.clear();
                    sleep(self.link.hedge_after(pause.next_pause())).await;
                    continue;
                }
            };
            let in_doubt = receipts.is_none();
            if let Some(receipts) = receipts.filter(|receipts| receipts.len() == batch.len()) {
                return batch.into_iter().zip(receipts).for_each(|(it, receipt)| _ = it.reply.send(receipt));
            }
            batch.iter_mut().for_each(|pending| pending.proposal.again |= in_doubt);
        }
    }

    fn keeps_to_feeders(&self, source: Source) -> bool {
        source == Source::Own && self.held_up.lock().is_none_or(|when| when.elapsed() > PAST_THE_FEEDERS)
    }

    /// Who may pass a batch on, the best first. Nobody, if this peer should go to the leader itself.
    fn relays(&self, source: Source) -> Vec<PeerId> {
        let mut relays = if self.keeps_to_feeders(source) { self.routes.go_betweens() } else { Vec::new() };
        if relays.is_empty() && !self.seat.is_member() && self.views.view().cells().len() > 1 {
            relays = self.routes.own_voters();
            relays.sort_by_cached_key(|&voter| self.link.net.health(voter));
        }
        relays
    }

    async fn submit_through(
        &self,
        relay: PeerId,
        proposals: Vec<Proposal>,
        source: Source,
        since: Instant,
    ) -> Option<Vec<Receipt>> {
        // Thousands may be waiting for an election, and their pings would hold it up. So they watch less and less.
        let outdone = async {
            let net = &self.link.net;
            let mut rest = Backoff::doubling(UNWATCHED, HOLD_LIMIT);
            loop {
                sleep(net.usual().sure_after(rest.next_pause())).await;
                net.ping(relay, UNWATCHED);
                tokio::select! {
                    biased;
                    () = net.stalled(relay) => {}
                    () = net.answered(relay) => continue,
                }
                // When all look stalled, the one that has the batch is as good as any.
                let best = self.relays(source).first().map(|&best| self.link.net.health(best));
                if best.is_none_or(|best| best < self.link.net.health(relay)) {
                    return;
                }
            }
        };
        // Not with what all peers propose at once: their upkeep, and their joins when they start together.
        let is_awaited =
            |it: &Proposal| Lane::of(it) == Lane::Prompt && !matches!(it.command, Command::Join { .. });
        let may_go_round = self.keeps_to_feeders(source)
            && proposals.iter().any(is_awaited)
            && self.routes.go_betweens().contains(&relay);
        let (receipts, leader) = tokio::select! {
            biased;
            reply = self.link.call(relay, Submit { proposals, relay: true }) => reply?,
            () = outdone => return None,
            () = self.held_up_by_feeders(since), if may_go_round => return None,
            never = self.routes.doubt_feeders() => never,
        };
        *self.routes.leader.lock() = leader;
        Some(receipts)
    }

    /// Resolves if a batch has waited long, and every feeder stalls. Those that keep standing still are never silent for long, and
    /// each would be left for another that has just woken. Prompt feeders wait for the voters, who are better left alone then.
    async fn held_up_by_feeders(&self, since: Instant) {
        sleep_until(since + self.link.net.stretched(SLOW_FEEDERS)).await;
        join_all(self.routes.feeders().into_iter().map(|feeder| self.link.net.stalled(feeder))).await;
        *self.held_up.lock() = Some(Instant::now());
    }

    async fn submit_to_leader(&self, proposals: Vec<Proposal>, source: Source) -> Option<Vec<Receipt>> {
        // A voter that has lost touch with the rest would name the same leader for ever.
        let known = *self.routes.leader.lock();
        let leader = match known {
            Some(leader) => leader,
            None => self.link.within(HOLD_LIMIT, self.who_leads()).await.ok()?,
        };
        *self.routes.leader.lock() = Some(leader);
        // The voters may hear a leader that this peer cannot reach, and then they will choose no other.
        let way_round = || {
            let is_other =
                |&voter: &PeerId| voter != self.link.me() && !self.link.net.health(voter).is_silent();
            let is_needed = source != Source::Voter && self.routes.has_long_been_silent(leader);
            let last_failed = |voter: &PeerId| self.dead_ends.lock().iter().position(|it| it == voter);
            let voters = is_needed.then(|| self.link.voters_by_health());
            voters.into_iter().flatten().filter(is_other).min_by_key(last_failed)
        };
        if let Some(voter) = way_round() {
            let submit = self.link.call(voter, Submit { proposals, relay: true });
            // The leader may be gone, together with that voter.
            let reply = tokio::select! {
                biased;
                reply = self.link.within(HOLD_LIMIT, submit) => reply.ok().flatten(),
                named = self.successor_of(leader, || false) => {
                    *self.routes.leader.lock() = Some(named);
                    return None;
                }
            };
            *self.routes.leader.lock() = reply.as_ref().and_then(|(_, leader)| *leader);
            if reply.is_none() {
                self.note_dead_end(voter);
                sleep(RETRY).await;
            }
            return reply.map(|(receipts, _)| receipts);
        }
        tokio::select! {
            biased;
            reply = self.link.call(leader, Submit { proposals, relay: false }) => match reply {
                Some((receipts, _)) if !receipts.is_empty() => return Some(receipts),
                refusal => {
                    self.routes.leader.lock().take_if(|known| *known == leader);
                    sleep(self.link.hedge_after(RETRY)).await;
                    return refusal.map(|(none, _)| none);
                }
            },
            named = self.successor_of(leader, || way_round().is_some()) => *self.routes.leader.lock() = Some(named),
        }
        None
    }

    fn note_dead_end(&self, voter: PeerId) {
        let (voters, mut dead_ends) = (self.routes.own_voters(), self.dead_ends.lock());
        dead_ends.retain(|other| *other != voter && voters.contains(other));
        dead_ends.push(voter);
    }

    pub async fn who_leads(&self) -> PeerId {
        let (mut named, pause) =
            (self.named.lock().await, self.link.hedge_after(RETRY).min(LEADER_TRUSTED / 2));
        if let Some((leader, _)) = named.filter(|(_, when)| when.elapsed() < pause / 2) {
            return leader;
        }
        let leader = self.link.hedged(|| self.link.voters_by_health(), pause, WhoLeads).await;
        named.insert((leader, Instant::now())).0
    }

    /// Resolves if a voter names another than `leader`, or the same one once that is `given_up`.
    async fn successor_of(&self, leader: PeerId, given_up: impl Fn() -> bool) -> PeerId {
        let mut pause = self.link.net.usual().sure_after(UNWATCHED);
        loop {
            let stalled = async {
                sleep(pause).await;
                self.link.net.stalled(leader).await
            };
            _ = timeout(LEADER_TRUSTED, stalled).await;
            match self.who_leads().await {
                named if named == leader && !given_up() => pause = self.link.hedge_after(RETRY),
                successor => return successor,
            }
        }
    }
}
