//! Taking a seat in Raft when the roster names this peer, and leaving it when the roster no longer does.
//!
//! A peer that has left keeps its files: after a blackout they help to show that somebody's disk is old.

mod abandoned;
pub(crate) mod alarm;
mod fence;
mod fetch;
mod leftovers;
#[cfg(test)]
mod model;
mod outlived;
pub(crate) mod rejoin;
pub(crate) mod restored;
mod serve;
pub(crate) mod survey;
mod unfinished;
mod watch_files;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use layout::log::EntryId;
use net::PeerId;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::fetch::Copies;
use self::rejoin::{Permit, Waiting};
use crate::marks::Exchange;
use crate::raft::image::Storage;
use crate::raft::votes::{abstention, past};
use crate::raft::{LeaderId, log, room};
use crate::{Backoff, Checkpoint, Image, Ledger, Link, LogId, RETRY, StateMachine, Voter};

const WARN_EVERY: Duration = Duration::from_secs(3);
const AFTER_DISK_ERROR: Duration = Duration::from_secs(2);

/// What a log leaves to the service that runs it.
pub trait Owner<S: StateMachine>: Send + Sync + 'static {
    /// Raft has started on this peer, and answers nobody yet. The owner spawns its own tasks on `voter`. They write the
    /// proposals, choose the members and call [`Voter::compact`].
    fn seated(self: Arc<Self>, voter: &Arc<Voter<S>>);

    /// Whether no recovery had given up this voter's log before the call.
    fn may_decide(&self, voter: &Voter<S>) -> impl Future<Output = bool> + Send;

    /// Surveys a few peers that may know of later voters.
    fn look_for_voters(&self) -> impl Future<Output = ()> + Send;

    /// The peers that a recovery would have told of itself, by this peer's disk and by the `state` of that recovery's log.
    fn told_of_recoveries(&self, state: Option<&S>) -> BTreeSet<PeerId>;

    /// Writes the owner's files anew if they are not as it left them.
    fn mend_files(&self) -> impl Future<Output = io::Result<()>> + Send;
}

pub struct SeatConfig {
    /// This peer's failure domain.
    pub domain: String,
    /// A silent voter is waited for at least this long.
    pub voter_grace: Duration,
    /// Whether the process does, for this index. It can then go back to an earlier roster only by a restart.
    pub remembers_recovery_after: Box<dyn Fn(u64) -> bool + Send + Sync>,
    pub start_afresh: CancellationToken,
}

/// Every peer has one, whether or not it votes now.
pub struct Seat<S: StateMachine> {
    link: Arc<Link>,
    config: SeatConfig,
    voter: watch::Sender<Option<Arc<Voter<S>>>>,
    /// Whether it runs Raft and its marks count.
    ready: watch::Sender<bool>,
    /// How far the log on disk goes, while Raft is not running.
    stored: Mutex<Option<Ledger>>,
    storage: Storage,
    copies: Copies<S>,
    /// The founder and the operator start Raft from an image of their own making.
    orders: mpsc::Sender<Image<S>>,
    /// The term that it has promised to a fence. Locked while Raft starts, so that no promise is missed.
    promised: Arc<tokio::sync::Mutex<u64>>,
    pub alarm: alarm::Alarm,
}

/// To be handed to [`Seat::start`].
pub struct Orders<S>(mpsc::Receiver<Image<S>>);

impl<S: StateMachine> Seat<S> {
    pub fn new(link: Arc<Link>, config: SeatConfig) -> (Arc<Self>, Orders<S>) {
        let (orders, received) = mpsc::channel(1);
        let (voter, ready, stored, storage, copies, promised, alarm) = Default::default();
        let seat = Seat { link, config, voter, ready, stored, storage, copies, orders, promised, alarm };
        (Arc::new(seat), Orders(received))
    }

    /// Serve nothing on the link until this has returned: a reply could spread a roster that has not been checked.
    pub async fn start(self: &Arc<Self>, owner: Arc<impl Owner<S>>, orders: Orders<S>) -> io::Result<()> {
        let disk = self.link.host.disk().clone();
        let load = move || io::Result::Ok((fence::load(&*disk)?, log::load_committed(&*disk)?));
        let (promised, committed) = self.link.host.blocking(load).await?;
        *self.promised.lock().await = promised;
        if let Some(image) = self.image_at_start().await? {
            self.link.hear(image.checkpoint.roster());
            self.check_commit(&image, committed.into_iter().fold(image.checkpoint.last, LogId::max));
        }
        self.doubt_rosters(&owner);
        serve::all(self, &owner);
        self.link.spawn(self.clone().keep_seat(owner.clone(), orders.0));
        self.link.spawn(watch_files::run(self.clone(), owner));
        self.link.spawn(self.clone().watch_for_abandoned());
        self.link.spawn(self.clone().ask_informants());
        self.link.spawn(self.link.clone().keep_roster());
        Ok(())
    }

    /// This peer's part in Raft, while it has one.
    pub fn voter(&self) -> Option<Arc<Voter<S>>> {
        self.voter.borrow().clone()
    }

    pub fn watch_voter(&self) -> watch::Receiver<Option<Arc<Voter<S>>>> {
        self.voter.subscribe()
    }

    /// Has this peer begin a new log for `voters`, with `state` as of `index`, in place of any log that it has.
    pub async fn begin_log(
        &self,
        term: u64,
        index: u64,
        voters: BTreeMap<PeerId, String>,
        state: S,
    ) -> Option<()> {
        let term = term.max(self.link.net.incarnation().first_term());
        let last = LogId::new(LeaderId { term, node_id: self.link.me().0 }, index);
        self.orders.send(Image::new(None, Checkpoint::first(last, voters, state), Vec::new())).await.ok()
    }

    /// Raises this voter's mark, and returns it. `None` if its word does not count for the caller's roster.
    pub fn exchange(&self, Exchange { roster, at_least }: Exchange) -> Option<EntryId> {
        self.link.roster().filter(|own| own.index == roster && self.link.is_at_home_in(own))?;
        self.voter()?.raise_mark(roster, at_least)
    }

    pub fn is_member(&self) -> bool {
        self.link.roster().is_some_and(|roster| roster.members.contains_key(&self.link.me()))
    }

    /// False for a returning voter until it votes again. Whoever sees it ready may take another peer down. One
    /// that stays out, say for a failing disk, is replaced and is then ready.
    pub fn is_caught_up(&self) -> bool {
        self.link.roster().is_some_and(|roster| {
            !roster.voters.contains(&self.link.me())
                || *self.ready.borrow() && self.link.is_at_home_in(&roster)
        })
    }

    pub async fn caught_up(&self) {
        let (mut rosters, mut ready) = (self.link.rosters(), self.ready.subscribe());
        while !self.is_caught_up() {
            tokio::select! {
                _ = rosters.changed() => {}
                _ = ready.changed() => {}
            }
        }
    }

    async fn keep_seat(self: Arc<Self>, owner: Arc<impl Owner<S>>, mut orders: mpsc::Receiver<Image<S>>) {
        let mut ordered = None;
        loop {
            let permit = match ordered.take() {
                Some(image) => Permit { image, barrier: None },
                None => tokio::select! {
                    permit = self.await_permit(&*owner) => permit,
                    Some(image) = orders.recv() => Permit { image, barrier: None },
                },
            };
            let voter = match self.start_voter(owner.clone(), &permit).await {
                Ok(voter) => voter,
                Err(error) => {
                    tracing::error!(%error, "cannot store the catalog's log");
                    ordered = self.link.roster().is_none().then_some(permit.image);
                    sleep(AFTER_DISK_ERROR).await;
                    continue;
                }
            };
            tracing::info!(last = %permit.image.last(), through_leader = permit.barrier.is_some(), "running Raft");
            drop(permit.image);
            tokio::select! {
                () = self.sit(&voter, permit.barrier) => {}
                image = orders.recv() => ordered = image,
            }
            voter.end().await;
            *self.stored.lock() = Some(voter.ledger());
            self.ready.send_replace(false);
            self.link.host.memory().set_standing(0);
            self.voter.send_replace(None);
            self.check_commit(&voter.image(), voter.log.committed());
            if !self.is_member() {
                let disk = self.link.host.disk().clone();
                self.link.host.blocking(move || room::give_up(&*disk)).await;
            }
        }
    }

    async fn start_voter(&self, owner: Arc<impl Owner<S>>, permit: &Permit<S>) -> io::Result<Arc<Voter<S>>> {
        let mut image = permit.image.clone();
        let promised = self.promised.lock().await;
        let first_term = self.link.net.incarnation().first_term();
        if image.vote.leader_id.term < first_term.max(*promised) {
            image.vote =
                if *promised < first_term { past(first_term) } else { abstention(*promised, self.link.me()) };
        }
        self.link.save_roster().await?;
        let voter = Voter::start(&self.link, &self.storage, image, permit.barrier.is_some()).await?;
        self.copies.drop_loaded();
        owner.seated(&voter);
        self.voter.send_replace(Some(voter.clone()));
        Ok(voter)
    }

    async fn await_permit(&self, owner: &impl Owner<S>) -> Permit<S> {
        let (mut rosters, mut warned, mut pause, mut waiting) =
            (self.link.rosters(), Instant::now(), Backoff::up_to(4 * RETRY), Waiting::default());
        loop {
            while !self.is_member() {
                let _ = rosters.changed().await;
                (warned, pause, waiting) = (Instant::now(), Backoff::up_to(4 * RETRY), Waiting::default());
            }
            match self.rejoin(owner, &mut waiting).await {
                Ok(permit) => return permit,
                Err(error) if warned.elapsed() > WARN_EVERY => {
                    warned = Instant::now();
                    tracing::warn!("cannot vote in the catalog yet: {error}");
                }
                Err(_) => owner.look_for_voters().await,
            }
            sleep(pause.next_pause()).await;
        }
    }

    /// Returns once the seat is lost.
    async fn sit(&self, voter: &Voter<S>, barrier: Option<EntryId>) {
        let mut rosters = self.link.rosters();
        let mut metrics = voter.raft.metrics();
        let get_ready = async {
            *voter.told.lock() = Some(match barrier {
                Some(barrier) => barrier,
                None => self.await_barrier(voter).await,
            });
            self.ready.send_replace(true);
            std::future::pending().await
        };
        let failed = async {
            while metrics.borrow_watched().running_state.is_ok() && metrics.changed().await.is_ok() {}
        };
        tokio::select! {
            biased;
            () = voter.stop.cancelled() => {}
            _ = rosters.wait_for(|it| it.as_ref().is_some_and(|it| !it.members.contains_key(&self.link.me()))) => {}
            () = failed => tracing::error!(state = ?voter.raft.metrics().borrow_watched().running_state, "Raft stopped"),
            // Raft would learn of a failed rewrite only with the next entry, and pass for a sound voter until then.
            () = voter.log.closed() => tracing::error!("the catalog's log cannot be written"),
            () = get_ready => {}
        }
    }

    async fn await_barrier(&self, voter: &Voter<S>) -> EntryId {
        loop {
            if let Some(leader) = voter.leader()
                && let Some(barrier) = self.barrier(leader).await
            {
                return barrier;
            }
            sleep(RETRY).await;
        }
    }
}
