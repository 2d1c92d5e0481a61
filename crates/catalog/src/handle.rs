//! The catalog as the rest of a peer sees it.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use consensus::{Link, SeatConfig, VOTERS, marks};
use host::Host;
use layout::Snapshot;
use layout::log::EntryId;
use net::{Net, PeerId, timing};
use records::{
    Access, AccessChange, Author, CellId, Command, Outcome, Proposal, Receipt, TextListing, View, WantedTexts,
};
use tokio::sync::watch;

use crate::arbiters::Arbiters;
use crate::departure::Departure;
use crate::feed::{Feed, Following};
use crate::gate::GateFile;
use crate::join::Joiner;
use crate::latest::{Reader, Way, Witnesses};
use crate::machine::Seat;
use crate::propose::Outbox;
use crate::recovery::{RecoverError, Recovered, Recovery};
use crate::revocations::{Revocations, Revoked};
use crate::routes::Routes;
use crate::steward::{Rooms, Steward, are_needlessly_crowded};
use crate::tokens::TokenFile;
use crate::views::Views;
use crate::warrant::{Courier, Guard, Warrant};
use crate::whereabouts;
use crate::{CatalogError, Config};

/// A read needs no leader, so it does not wait for an election.
const READ_LIMIT: Duration = Duration::from_millis(2500);
/// One with the learner, one with the old and the new voters, and one with the new.
const ROSTERS_OF_A_CHANGE: u32 = 3;
/// Long enough for two elections.
const PROPOSAL_LIMIT: Duration = Duration::from_secs(5);
/// An operator's change gets so much longer if enough voters answer. Far voters with slow disks take seconds for an entry, and it may
/// have to wait for the one before.
const FOR_SLOW_VOTERS: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Catalog(Arc<Parts>);

/// Each holds only parts that come before it.
struct Parts {
    link: Arc<Link>,
    seat: Arc<Seat>,
    views: Arc<Views>,
    tokens: Arc<TokenFile>,
    gate: Arc<GateFile>,
    routes: Arc<Routes>,
    arbiters: Arc<Arbiters>,
    reader: Arc<Reader>,
    feed: Arc<Feed>,
    outbox: Arc<Outbox>,
    courier: Arc<Courier>,
    revocations: Arc<Revocations>,
    departure: Arc<Departure>,
    joiner: Arc<Joiner>,
    recovery: Arc<Recovery>,
}

impl Catalog {
    /// Returns before the cluster has been reached. The peer then joins it, and `net` learns the address of
    /// every peer in the view.
    pub async fn start(config: Config, host: Host, net: Net) -> io::Result<Catalog> {
        if config.seeds.first().is_none_or(|&(first, _)| first == net.me() && config.seeds.len() < VOTERS) {
            return Err(io::Error::other(format!("a peer needs a seed, and the first seed needs {VOTERS}")));
        }
        let (config, views) = (Arc::new(config), Arc::<Views>::default());
        let link = Link::open(host.clone(), net).await?;
        let own_views = views.clone();
        let seat_config = SeatConfig {
            domain: config.domain.clone(),
            voter_grace: Duration::from_millis(config.settings.voter_grace_ms),
            remembers_recovery_after: Box::new(move |index| {
                own_views.view().recovered_at() > Some(Snapshot(index))
            }),
            start_afresh: views.forked.clone(),
        };
        let (seat, orders) = Seat::new(link.clone(), seat_config);
        let tokens = Arc::new(TokenFile::open(host, views.clone()).await?);
        let gate = Arc::new(GateFile::open(link.clone(), views.clone()).await?);
        let routes = Arc::new(Routes::new(config.clone(), link.clone(), seat.clone(), views.clone()));
        let arbiters = Arc::new(Arbiters::open(link.clone(), seat.clone(), routes.clone()).await?);
        let reader = Arc::new(Reader::new(link.clone(), routes.clone(), arbiters.clone()));
        let feed =
            Arc::new(Feed::new(link.clone(), seat.clone(), views.clone(), routes.clone(), reader.clone()));
        let (outbox, proposals) = Outbox::new(link.clone(), seat.clone(), views.clone(), routes.clone());
        let courier = Arc::new(Courier {
            link: link.clone(),
            seat: seat.clone(),
            routes: routes.clone(),
            outbox: outbox.clone(),
        });
        let revocations = Arc::new(
            Revocations::open(link.clone(), views.clone(), feed.clone(), outbox.clone(), tokens.clone())
                .await,
        );
        let steward = Arc::new(Steward {
            revocations: revocations.clone(),
            rooms: Rooms::serve(link.clone()),
            migrating: Default::default(),
            last_term_of_copy: config.last_term_of_copy,
            vote_turn: config.vote_turn,
            link: link.clone(),
            routes: routes.clone(),
            arbiters: arbiters.clone(),
            outbox: outbox.clone(),
        });
        let departure = Arc::new(Departure {
            link: link.clone(),
            seat: seat.clone(),
            views: views.clone(),
            feed: feed.clone(),
            outbox: outbox.clone(),
            begun: Default::default(),
        });
        let joiner = Arc::new(Joiner {
            departure: departure.clone(),
            asked_to_found: Default::default(),
            has_joined: Default::default(),
            config: config.clone(),
            link: link.clone(),
            seat: seat.clone(),
            views: views.clone(),
            routes: routes.clone(),
            outbox: outbox.clone(),
        });
        let recovery = Arc::new(Recovery {
            link: link.clone(),
            seat: seat.clone(),
            views: views.clone(),
            routes: routes.clone(),
            arbiters: arbiters.clone(),
            reader: reader.clone(),
            outbox: outbox.clone(),
            tokens: tokens.clone(),
            revocations: revocations.clone(),
            gate: gate.clone(),
            note: Default::default(),
            note_wanted: Default::default(),
            recovering: Default::default(),
            recent_tokens: Default::default(),
        });

        recovery.load_note().await?;
        whereabouts::check_alone(&link, &routes, arbiters.own_stored_address()).await?;
        seat.start(steward, orders).await?;
        // Either these or the addresses in the roster on disk may be out of date, so both are tried.
        config.seeds.iter().for_each(|(seed, address)| link.net.suggest(*seed, address.clone()));
        arbiters.start();
        feed.start();
        routes.start();
        outbox.start(proposals);
        courier.start();
        revocations.start();
        joiner.start();
        reader.start();
        link.spawn(tokens.clone().keep(link.net.is_being_restored()));
        link.spawn(gate.clone().keep());
        link.spawn(whereabouts::note_own(link.clone(), gate.clone()));
        whereabouts::serve(&link, views.clone());
        crate::texts::serve(&link, seat.clone());
        crate::hindsight::serve(&link, seat.clone());
        recovery.start();
        Ok(Catalog(Arc::new(Parts {
            link,
            seat,
            views,
            tokens,
            gate,
            routes,
            arbiters,
            reader,
            feed,
            outbox,
            courier,
            revocations,
            departure,
            joiner,
            recovery,
        })))
    }

    /// Tells it of a peer that has called. Until this one has a view it knows only its seeds and the voters on its disk,
    /// who may all be gone.
    pub fn was_called_by(&self, peer: PeerId) {
        if self.view().snapshot() == Snapshot(0) {
            self.0.link.note_informant(peer);
        }
    }

    /// Gives this peer's duties to others, if there are any, before its process ends.
    pub async fn hand_over(&self) {
        self.0.departure.hand_over().await;
    }

    /// See [`Net::superseded`]. The disk has then noted where the other process is.
    pub async fn superseded(&self) -> String {
        let address = self.0.link.net.superseded().await;
        whereabouts::note(&self.0.link, address.clone()).await;
        address
    }

    /// Ends its tasks, as the death of the process would.
    pub fn shutdown(&self) {
        self.0.link.stop.cancel();
    }

    /// At least every snapshot that anyone was given before the call. It needs 9 of the 13 voters and
    /// a quorum of the arbiters, but no leader.
    pub async fn latest(&self) -> Result<Snapshot, CatalogError> {
        self.read(Witnesses::Quorum).await
    }

    /// [`Catalog::latest`] for a statement. `preview` gets a committed snapshot as soon as the voters have answered, a round trip
    /// before the arbiters. The result is the same unless `recover` has come between. Work may begin at the preview, but nothing
    /// of it may reach a client before the result has confirmed it.
    pub async fn latest_with_preview(
        &self,
        preview: impl FnOnce(Snapshot),
    ) -> Result<Snapshot, CatalogError> {
        // In one cell a statement's root calls the voters anyway, as members.
        let way = if self.view().cells().len() == 1 { Way::Direct } else { Way::FeedersFirst };
        let preview = |mark: EntryId| preview(Snapshot(mark.index));
        self.read_by(Box::pin(self.0.reader.latest(Witnesses::Quorum, way, preview))).await
    }

    /// Like [`Catalog::latest`], but it needs only 7, and may be behind if voters run twice. It will do for status.
    /// No rows may be given out at it, and nothing deleted by it.
    pub async fn probably_latest(&self) -> Result<Snapshot, CatalogError> {
        self.read(Witnesses::Majority).await
    }

    /// And this needs just half of the arbiters, who still know of any `recover`. It will do to follow stripes and to
    /// tell what is unreadable, which a query must also when half of the peers are out.
    pub async fn perhaps_latest(&self) -> Result<Snapshot, CatalogError> {
        self.read(Witnesses::Fewest).await
    }

    async fn read(&self, among: Witnesses) -> Result<Snapshot, CatalogError> {
        self.read_by(Box::pin(self.0.reader.latest_shared(among))).await
    }

    /// A read takes tens of KB. Without its box, every future that may come to read would have to keep those free.
    async fn read_by(&self, read: Pin<Box<impl Future<Output = EntryId>>>) -> Result<Snapshot, CatalogError> {
        let read = async {
            self.0.seat.caught_up().await;
            read.await
        };
        let latest = self.within(READ_LIMIT, pin!(read)).await?;
        self.0.views.check_against(latest)?;
        Ok(Snapshot(latest.index))
    }

    /// Voters answer no read, and so acknowledge no entry, while they commit a change of voters. So `work` gets its time
    /// again if that has seen a new roster.
    async fn within<T>(
        &self,
        limit: Duration,
        mut work: impl Future<Output = T> + Unpin,
    ) -> Result<T, CatalogError> {
        let (roster, mut renewals) = (|| self.0.link.roster().map(|it| it.index), 0..ROSTERS_OF_A_CHANGE);
        loop {
            let before = roster();
            match self.0.link.within(limit, &mut work).await {
                Err(_) if before.is_some() && roster() != before && renewals.next().is_some() => {}
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Resolves if this peer has followed commits that the voters have lost. It then serves nothing until its process
    /// has been started anew.
    pub async fn forked(&self) {
        self.0.feed.forked().await;
    }

    /// What this peer knows now, which is the empty view until it has been placed in a cell.
    pub fn view(&self) -> Arc<View> {
        self.0.views.view()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<View>> {
        self.0.views.watch()
    }

    /// The tokens by this peer's view or, until it has one, by its disk. `None` if that is empty.
    pub fn tokens(&self) -> Option<Access> {
        self.0.tokens.latest().map(|tokens| tokens.access)
    }

    /// Whether this peer can prove that `token`, which `access` still has, was revoked. Never the last administrator's.
    pub fn knows_revoked(&self, access: &Access, token: Author) -> bool {
        self.0.revocations.due_repetition(access, token).is_some()
    }

    /// Whether this peer, as the leader, may take a revocation from a peer that shows no token.
    pub fn may_repeat_revocation(&self, view: &View, change: &AccessChange) -> bool {
        self.0.revocations.may_repeat(view, change)
    }

    /// Call this before revoking a token that this peer's view has.
    pub async fn call_witnesses(&self) -> Result<(), CatalogError> {
        Box::pin(self.0.revocations.call_witnesses()).await
    }

    /// Returns once a revocation that this peer's view has would outlast a `recover`.
    pub async fn make_lasting(&self, revoked: Revoked) -> Result<(), CatalogError> {
        Box::pin(self.0.revocations.make_lasting(revoked)).await
    }

    /// Call this before deleting a stripe that the view lacks, so that a `recover` which brings the stripe back hears why.
    pub async fn note_deletions(&self) {
        self.0.recovery.await_note().await;
    }

    /// Returns once nothing that a `recover` would be told from this peer's disk is of the history that a restore has abandoned.
    /// Call it when the view is of the restored catalog.
    pub async fn outlive_abandoned_notes(&self) {
        self.0.recovery.outlive_abandoned_note().await;
        _ = self.0.tokens.is_followed.subscribe().wait_for(|&it| it).await;
    }

    /// Returns once this peer's disk has the gate as of `snapshot`, or a later one. `hint` is a peer that has that view.
    pub async fn note_gate(&self, snapshot: Snapshot, hint: PeerId) -> Result<(), CatalogError> {
        self.view_at(snapshot, Some(hint)).await?;
        _ = self.0.gate.saved.subscribe().wait_for(|saved| *saved == Some(self.view().gate())).await;
        Ok(())
    }

    /// The tokens that a recovery on this peer would keep. It needs no majority, but copies a voter's log.
    pub async fn tokens_after_recovery(&self) -> Result<Access, RecoverError> {
        self.0.recovery.tokens_after_recovery().await
    }

    /// Waits, for as long as it takes, for the first view that has this peer in it.
    pub async fn placed(&self) -> Arc<View> {
        self.0.views.reaches(Snapshot(1)).await
    }

    /// For what every peer reads or proposes when it starts. A peer that has feeders waits, for as long as it takes, until
    /// the catalog has taken its `Join`. That costs nothing more, while thousands of reads would hold up the voters' return.
    pub async fn seen_to_commit(&self) {
        if !self.0.routes.feeders().is_empty() {
            self.0.joiner.has_joined.wait().await;
        }
    }

    /// Waits, for as long as it takes, until the feed has brought `snapshot` by itself.
    pub async fn heard_of(&self, snapshot: Snapshot) {
        self.0.views.reaches(snapshot).await;
    }

    /// A view at least as new as `snapshot`, which must have been given out. `hint` is a peer that has one.
    pub async fn view_at(&self, snapshot: Snapshot, hint: Option<PeerId>) -> Result<Arc<View>, CatalogError> {
        self.0.views.check_unforked()?;
        let (view, snapshot) = (self.view(), snapshot.max(Snapshot(1)));
        if view.snapshot() >= snapshot {
            return Ok(view);
        }
        // Every step of a query passes here, and would have to carry the kilobytes of this rare wait.
        Ok(Box::pin(self.0.link.within(READ_LIMIT, self.0.feed.catch_up(snapshot, hint))).await?)
    }

    /// Sends peers of this one's cell the changes that they probably lack of the snapshots that they are about to need. Poll it
    /// before the requests are made, and drop it when they are done.
    pub async fn send_news(&self, needs: impl IntoIterator<Item = (PeerId, Snapshot)>) {
        self.0.feed.send_news(needs).await;
    }

    /// For a query that is about to need the latest view. This peer takes every change at once until the result is
    /// dropped, and a feeder for a while longer.
    pub fn follow_closely(&self) -> Following {
        self.0.feed.follow_closely()
    }

    /// The view of any cell, at least as new as `snapshot`. Another cell's is fetched whole from a voter.
    pub async fn cell_view(&self, cell: CellId, snapshot: Snapshot) -> Result<Arc<View>, CatalogError> {
        let own = self.view_at(snapshot, None).await?;
        if own.cell() == cell {
            return Ok(own);
        }
        Box::pin(self.0.link.within(READ_LIMIT, self.0.feed.fetch_view(cell, snapshot)))
            .await?
            .ok_or(CatalogError::NoQuorum)
    }

    /// On return, [`Catalog::latest`] on any peer covers the snapshot. This peer's view may not yet.
    pub async fn propose(&self, command: Command) -> Result<(Snapshot, Outcome), CatalogError> {
        self.0.views.check_unforked()?;
        let (id, born) = match &command {
            Command::Commit(commit) | Command::CommitWithExpired { commit, .. } => {
                (commit.append.0, commit.born)
            }
            Command::Redeem { ticket, .. } => (ticket.id, ticket.after),
            _ => (self.0.link.host.random(), self.view_at(Snapshot(1), None).await?.snapshot()),
        };
        // Any other request is born anew when it is sent again. A ticket that is too old would never get a verdict.
        let if_forgotten =
            matches!(command, Command::Redeem { .. }).then_some(Outcome::Refused(records::Refusal::Outdated));
        let receipt = self.0.outbox.send(Proposal::new(id, born, command))?;
        let receipt = self.within(PROPOSAL_LIMIT, receipt).await?;
        self.verdict_of(receipt.ok().map(|(at, verdict)| (at, verdict.or(if_forgotten)))).await
    }

    /// For an operator's change. `asked` was [`Catalog::latest`] while the operator waited for it. It is refused as
    /// [`crate::Refusal::Overtaken`] if it would undo a change that came after that.
    pub async fn propose_as_of(
        &self,
        asked: Snapshot,
        command: Command,
        warrant: Warrant,
    ) -> Result<(Snapshot, Outcome), CatalogError> {
        self.0.views.check_unforked()?;
        let proposal = Proposal::new(self.0.link.host.random(), asked, command);
        let given_up = async {
            // A lack of voters shows within that time, so it is told no later for this.
            self.0.link.net.outlast(PROPOSAL_LIMIT - timing::ANSWER).await;
            if tokio::join!(self.writable(), self.0.link.net.outlast(timing::ANSWER)).0 {
                _ = self.within(FOR_SLOW_VOTERS, std::future::pending::<()>()).await;
            }
        };
        let receipt = tokio::select! {
            biased;
            receipt = Box::pin(self.0.courier.deliver(proposal, warrant, self.view().snapshot())) => Some(receipt),
            () = Box::pin(given_up) => None,
        };
        self.verdict_of(receipt).await
    }

    /// Has `guard` judge the proposals that reach this peer as the leader. Call it once, before anything is awaited after the start.
    pub fn set_guard(&self, guard: impl Guard + 'static) {
        assert!(self.0.outbox.guard.0.set(Box::new(guard)).is_ok(), "a catalog has one guard");
    }

    async fn verdict_of(&self, receipt: Option<Receipt>) -> Result<(Snapshot, Outcome), CatalogError> {
        match receipt {
            Some((decided, Some(Outcome::CommittedPastALeap { snapshot, rows, behind }))) => {
                self.view_at(snapshot, None).await?;
                Ok((decided, Outcome::Committed { snapshot, rows, behind }))
            }
            Some((snapshot, Some(outcome))) => Ok((snapshot, outcome)),
            _ => Err(CatalogError::NoQuorum),
        }
    }

    /// Whether the voters would survive 4 more losses: all 13 answer, have caught up, and share no
    /// failure domain without need.
    pub async fn robust(&self) -> bool {
        !are_needlessly_crowded(self.view().common(), &self.voters())
            && marks::all_voters_ready(&self.0.link).await
    }

    /// Whether the voters would be confirmed after 4 more losses and a blackout. A dead peer counts against that until it has
    /// been marked down and taken off the panel. It asks until a voter answers. The losses are of peers, or `of_domains`.
    pub async fn has_arbiters_to_spare(&self, of_domains: bool) -> bool {
        self.0.arbiters.has_arbiters_to_spare(of_domains).await
    }

    /// The panels on this peer's disk, if it has been an arbiter.
    pub fn stored_panels(&self) -> Option<Arc<records::Panels>> {
        self.0.arbiters.stored_panels()
    }

    /// Whether enough voters answer for a commit. An answer to a query needs as many.
    pub async fn writable(&self) -> bool {
        self.0.seat.has_quorum().await
    }

    /// Whether this peer deals with the voters itself, and most of them have long been silent to it.
    pub fn is_cut_off(&self) -> bool {
        self.0.routes.feeders().is_empty() && self.0.routes.is_cut_off()
    }

    /// False while this peer is a voter that has restarted and does not vote yet.
    pub fn is_caught_up(&self) -> bool {
        self.0.seat.is_caught_up()
    }

    /// For snapshots that were committed and then lost. That takes over 4 losses.
    /// Whether the voters lack an entry that was committed, if they can tell.
    pub async fn has_lost(&self, entry: layout::log::EntryId) -> Option<bool> {
        self.0.seat.report_history(entry, Default::default()).await
    }

    pub fn alarm(&self) -> &consensus::Alarm {
        &self.0.seat.alarm
    }

    /// The latest snapshot in the alarm of this peer or of a voter. It asks for at most a second.
    pub async fn survey_lost_snapshot(&self) -> Option<Snapshot> {
        self.0.seat.survey_alarms().await
    }

    /// The leader as this peer last knew it.
    pub fn leader(&self) -> Option<PeerId> {
        self.0.routes.leader()
    }

    /// What this peer's view had at that time, or a little before.
    pub fn heard_of_at(&self, then: tokio::time::Instant) -> Snapshot {
        self.0.views.timeline.before(then.elapsed())
    }

    /// The latest snapshot at that time, as far as the voters that answer know. It needs version 5.
    pub async fn latest_at(&self, then: tokio::time::Instant) -> Snapshot {
        Box::pin(crate::hindsight::latest_at(&self.0.link, then, self.heard_of_at(then))).await
    }

    /// The texts in the trash, as of this snapshot or a later one. It needs version 5.
    pub async fn texts(&self, at_least: Snapshot, wanted: WantedTexts) -> Result<TextListing, CatalogError> {
        let listing = Box::pin(crate::texts::list(&self.0.link, at_least, wanted));
        Ok(self.0.link.within(READ_LIMIT, listing).await?)
    }

    /// The voters as this peer last knew them.
    pub fn voters(&self) -> Vec<PeerId> {
        self.0.link.roster().map(|roster| roster.voters.clone()).unwrap_or_default()
    }

    /// Whether `peer` is a voter or about to become one, as this peer last knew it.
    pub fn is_seated(&self, peer: PeerId) -> bool {
        self.0.link.roster().is_some_and(|roster| roster.members.contains_key(&peer))
    }

    /// Whether a peer that was drained by that snapshot is still an arbiter. As a rule that ends within a second.
    pub async fn is_leaving_the_panel(&self, peer: PeerId, drained: Snapshot) -> Result<bool, CatalogError> {
        Ok(self.0.link.within(PROPOSAL_LIMIT, self.0.arbiters.is_leaving_the_panel(peer, drained)).await?)
    }

    /// A recovery leaves one voter. This waits until there are 13 again, or no more are coming.
    pub async fn await_voters(&self) -> bool {
        self.0.recovery.await_voters().await
    }

    /// The operator's word that the voters who do not answer are gone for good. The catalog restarts on this
    /// peer from the best log among those who do. Commits that only the others had are lost, and those peers
    /// must not come back with their disks.
    pub async fn recover(&self, operator: Author) -> Result<Recovered, RecoverError> {
        self.0.recovery.recover(operator).await
    }
}
