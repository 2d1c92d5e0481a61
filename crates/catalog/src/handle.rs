//! The catalog as the rest of a peer sees it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use host::Host;
use layout::Snapshot;
use layout::log::Process;
use net::{Net, PeerId};
use records::Proposal;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::arbiters::Arbitration;
use crate::latest::Among;
use crate::node::Node;
use crate::propose::Outbox;
use crate::roster::Roster;
use crate::tokens::Tokens;
use crate::voter::{Seat, are_needlessly_crowded, forget_if_outlived};
use crate::{Access, CellId, Command, Config, Outcome, RecoverError, Recovered, VOTERS, View};

/// A read needs no leader, so it does not wait for an election.
const READ_LIMIT: Duration = Duration::from_millis(2500);
/// Long enough for two elections.
const PROPOSAL_LIMIT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    /// A proposal may or may not have taken effect.
    #[error("too few of the catalog's voters can be reached; try again")]
    NoQuorum,
    /// The proposal was not sent.
    #[error("too many proposals are waiting for the catalog; try again later")]
    Overloaded,
}

#[derive(Clone)]
pub struct Catalog(Arc<Node>);

impl Catalog {
    /// Returns before the cluster has been reached. The peer then joins it, and `net` learns the address of
    /// every peer in the view.
    pub async fn start(config: Config, host: Host, net: Net) -> io::Result<Catalog> {
        if config.seeds.first().is_none_or(|&(first, _)| first == net.me() && config.seeds.len() < VOTERS) {
            return Err(io::Error::other(format!("a peer needs a seed, and the first seed needs {VOTERS}")));
        }
        let (disk, process) = (host.disk().clone(), Process(host.random()));
        let load = move || {
            forget_if_outlived(&*disk)?;
            io::Result::Ok((
                Roster::load(&*disk)?,
                Tokens::load(&*disk)?,
                Arbitration::load(&*disk, process)?,
            ))
        };
        let (roster, saved_tokens, arbitration) = host.blocking(load).await?;
        let ((outbox, proposals), (seat, orders)) = (Outbox::new(), Seat::new());
        let node = Arc::new(Node {
            config,
            host,
            net,
            roster: watch::Sender::default(),
            saved_roster: Arc::default(),
            informant: watch::Sender::default(),
            saved_tokens,
            feed: Default::default(),
            outbox,
            seat,
            arbitration,
            started: Instant::now(),
            stop: Default::default(),
        });
        roster.into_iter().for_each(|roster| node.hear(Arc::new(roster)));
        node.start_seat(orders).await?;
        // Either these or the addresses in the roster on disk may be out of date, so both are tried.
        node.config.seeds.iter().for_each(|(seed, address)| node.net.suggest(*seed, address.clone()));
        node.start_feed();
        node.start_outbox(proposals);
        node.start_joining();
        node.serve(Node::exchange);
        node.serve(Node::read_for);
        node.serve(Node::read_instead);
        node.spawn(node.clone().keep_roster());
        node.spawn(node.clone().keep_tokens());
        node.spawn(node.clone().keep_periods());
        node.serve(Node::answer_tell_periods);
        Ok(Catalog(node))
    }

    /// Tells it of a peer that has called. Until this one has a view it knows only its seeds and the voters on its disk,
    /// who may all be gone.
    pub fn was_called_by(&self, peer: PeerId) {
        if self.view().snapshot() == Snapshot(0) {
            self.0.informant.send_replace(Some(peer));
        }
    }

    /// Ends its tasks, as the death of the process would.
    pub fn shutdown(&self) {
        self.0.stop.cancel();
    }

    /// At least every snapshot that anyone was given before the call. It needs 9 of the 13 voters and
    /// a quorum of the arbiters, but no leader.
    pub async fn latest(&self) -> Result<Snapshot, CatalogError> {
        self.read(Among::Quorum).await
    }

    /// Like [`Catalog::latest`], but it needs only 7, and may be behind if voters run twice. It will do for status.
    /// No rows may be given out at it, and nothing deleted by it.
    pub async fn probably_latest(&self) -> Result<Snapshot, CatalogError> {
        self.read(Among::Majority).await
    }

    /// And this needs just half of the arbiters, who still know of any `recover`. It will do to follow stripes and to
    /// tell what is unreadable, which a query must also when half of the peers are out.
    pub async fn perhaps_latest(&self) -> Result<Snapshot, CatalogError> {
        self.read(Among::Fewest).await
    }

    async fn read(&self, among: Among) -> Result<Snapshot, CatalogError> {
        let read = async {
            self.0.caught_up().await;
            // It takes tens of KB, which every future that may come to read would have to keep free.
            Box::pin(self.0.latest(among)).await
        };
        let latest = self.0.within(READ_LIMIT, read).await?;
        self.0.feed.check_against(latest)?;
        Ok(Snapshot(latest.index))
    }

    /// Resolves if this peer has followed commits that the voters have lost. It then serves nothing until its process
    /// has been started anew.
    pub async fn forked(&self) {
        self.0.forked().await;
    }

    /// What this peer knows now, which is the empty view until it has been placed in a cell.
    pub fn view(&self) -> Arc<View> {
        self.0.feed.view()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<View>> {
        self.0.feed.watch()
    }

    /// The tokens by this peer's view or, until it has one, by its disk. `None` if that is empty.
    pub fn tokens(&self) -> Option<Access> {
        self.0.tokens().map(|tokens| tokens.access)
    }

    /// The tokens that a recovery on this peer would keep. It needs no majority, but copies a voter's log.
    pub async fn tokens_after_recovery(&self) -> Result<Access, RecoverError> {
        self.0.tokens_after_recovery().await
    }

    /// Waits, for as long as it takes, for the first view that has this peer in it.
    pub async fn placed(&self) -> Arc<View> {
        self.0.feed.reaches(Snapshot(1)).await
    }

    /// Waits, for as long as it takes, until the feed has brought `snapshot` by itself.
    pub async fn heard_of(&self, snapshot: Snapshot) {
        self.0.feed.reaches(snapshot).await;
    }

    /// A view at least as new as `snapshot`, which must have been given out. `hint` is a peer that has one.
    pub async fn view_at(&self, snapshot: Snapshot, hint: Option<PeerId>) -> Result<Arc<View>, CatalogError> {
        self.0.feed.check_unforked()?;
        let (view, snapshot) = (self.view(), snapshot.max(Snapshot(1)));
        if view.snapshot() >= snapshot {
            return Ok(view);
        }
        self.0.within(READ_LIMIT, self.0.catch_up(snapshot, hint)).await
    }

    /// The view of any cell, at least as new as `snapshot`. Another cell's is fetched whole from a voter.
    pub async fn cell_view(&self, cell: CellId, snapshot: Snapshot) -> Result<Arc<View>, CatalogError> {
        let own = self.view_at(snapshot, None).await?;
        if own.cell == cell {
            return Ok(own);
        }
        self.0.within(READ_LIMIT, self.0.fetch_view(cell, snapshot)).await?.ok_or(CatalogError::NoQuorum)
    }

    /// On return, [`Catalog::latest`] on any peer covers the snapshot. This peer's view may not yet.
    pub async fn propose(&self, command: Command) -> Result<(Snapshot, Outcome), CatalogError> {
        self.0.feed.check_unforked()?;
        let (id, born) = match &command {
            Command::Commit(commit) => (commit.append.0, commit.born),
            Command::Redeem { ticket, .. } => (ticket.id, ticket.after),
            _ => (self.0.host.random(), self.view_at(Snapshot(1), None).await?.snapshot()),
        };
        self.submit(Proposal::new(id, born, command)).await
    }

    /// For an operator's change. `asked` was [`Catalog::latest`] while the operator waited for it. It is refused as
    /// [`crate::Refusal::Overtaken`] if it would undo a change that came after that.
    pub async fn propose_as_of(
        &self,
        asked: Snapshot,
        command: Command,
    ) -> Result<(Snapshot, Outcome), CatalogError> {
        self.0.feed.check_unforked()?;
        self.submit(Proposal::new(self.0.host.random(), asked, command)).await
    }

    async fn submit(&self, proposal: Proposal) -> Result<(Snapshot, Outcome), CatalogError> {
        let reply = self.0.outbox.send(proposal)?;
        match self.0.within(PROPOSAL_LIMIT, reply).await? {
            Ok((snapshot, Some(outcome))) => Ok((snapshot, outcome)),
            _ => Err(CatalogError::NoQuorum),
        }
    }

    /// Whether the voters would survive 4 more losses: all 13 answer, have caught up, and share no
    /// failure domain without need.
    pub async fn robust(&self) -> bool {
        !are_needlessly_crowded(self.view().common(), &self.voters()) && self.0.all_voters_ready().await
    }

    /// Whether the voters would be confirmed after 4 more losses and a blackout. A dead peer counts against that until it has
    /// been marked down and taken off the panel. It asks until a voter answers. The losses are of peers, or `of_domains`.
    pub async fn has_arbiters_to_spare(&self, of_domains: bool) -> bool {
        self.0.has_arbiters_to_spare(of_domains).await
    }

    /// Whether enough voters answer for a commit. An answer to a query needs as many.
    pub async fn writable(&self) -> bool {
        self.0.has_quorum().await
    }

    /// Whether this peer deals with the voters itself, and most of them have long been silent to it.
    pub fn is_cut_off(&self) -> bool {
        self.0.feeders().is_empty() && self.0.is_cut_off()
    }

    /// False while this peer is a voter that has restarted and does not vote yet.
    pub fn is_caught_up(&self) -> bool {
        self.0.is_caught_up()
    }

    /// A snapshot that was committed and then lost, if this peer knows of one. That takes over 4 losses.
    pub fn lost_snapshot(&self) -> Option<Snapshot> {
        *self.0.seat.alarm.lock()
    }

    /// Like [`Catalog::lost_snapshot`], but it asks the voters too, for at most a second.
    pub async fn survey_lost_snapshot(&self) -> Option<Snapshot> {
        self.0.survey_alarms().await
    }

    /// The leader as this peer last knew it.
    pub fn leader(&self) -> Option<PeerId> {
        self.0.leader()
    }

    /// The voters as this peer last knew them.
    pub fn voters(&self) -> Vec<PeerId> {
        self.0.roster().map(|roster| roster.voters.clone()).unwrap_or_default()
    }

    /// Whether `peer` is a voter or about to become one, as this peer last knew it.
    pub fn is_seated(&self, peer: PeerId) -> bool {
        self.0.roster().is_some_and(|roster| roster.members.contains_key(&peer))
    }

    /// Whether a peer that was drained by that snapshot is still an arbiter. As a rule that ends within a second.
    pub async fn is_leaving_the_panel(&self, peer: PeerId, drained: Snapshot) -> Result<bool, CatalogError> {
        self.0.within(PROPOSAL_LIMIT, self.0.is_leaving_the_panel(peer, drained)).await
    }

    /// The operator's word that the voters who do not answer are gone for good. The catalog restarts on this
    /// peer from the best log among those who do. Commits that only the others had are lost, and those peers
    /// must not come back with their disks.
    pub async fn recover(&self) -> Result<Recovered, RecoverError> {
        self.0.recover().await
    }
}
