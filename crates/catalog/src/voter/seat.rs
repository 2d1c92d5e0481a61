//! Taking a seat in Raft when the roster names this peer, and leaving it when the roster no longer does.
//!
//! A peer that has left keeps its files: after a blackout they help to show that somebody's disk is old.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use format::files::Written;
use layout::Snapshot;
use layout::log::ClusterId;
use openraft::async_runtime::WatchReceiver;
use openraft::impls::leader_id_adv::LeaderId;
use parking_lot::Mutex;
use records::State;
use records::panel::{Panel, Panels};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::image::{Checkpoint, Image, Parcels};
use super::outlived::Unchecked;
use super::rejoin::{Permit, Waiting};
use super::survey::{Heard, Ledger, Seated, Survey, SurveyWith};
use super::{EntryId, LogId, Voter, fence, log, room, transport};
use crate::node::{Backoff, Node, RETRY};
use crate::{Access, Settings, VOTERS};

const WARN_EVERY: Duration = Duration::from_secs(3);
const AFTER_DISK_ERROR: Duration = Duration::from_secs(2);

pub(crate) struct Seat {
    pub voter: watch::Sender<Option<Arc<Voter>>>,
    /// Whether it runs Raft and its marks count.
    ready: watch::Sender<bool>,
    /// How far the log on disk goes, while Raft is not running.
    pub(crate) stored: Mutex<Option<Ledger>>,
    /// Held by whoever writes the log, or reads it from disk.
    pub(crate) files: Arc<tokio::sync::Mutex<()>>,
    /// The checkpoint's file as it was last written.
    pub(crate) checkpoint: Arc<Mutex<Written>>,
    pub(crate) parcels: Parcels,
    /// The founder and the operator start Raft from an image of their own making.
    pub(crate) orders: mpsc::Sender<Image>,
    /// The term that it has promised to a fence. Locked while Raft starts, so that no promise is missed.
    pub(crate) promised: Arc<tokio::sync::Mutex<u64>>,
    /// A committed snapshot that it knows to be lost.
    pub alarm: Mutex<Option<Snapshot>>,
    /// Held while a recovery runs on this peer.
    pub(crate) recovering: tokio::sync::Mutex<()>,
    /// The tokens in the best log, and when it was copied.
    pub(crate) recent_tokens: tokio::sync::Mutex<Option<(Instant, Access)>>,
    pub(crate) unchecked: Unchecked,
}

impl Seat {
    pub fn new() -> (Seat, mpsc::Receiver<Image>) {
        let (orders, received) = mpsc::channel(1);
        let (voter, ready, stored, files, checkpoint, parcels, promised, alarm, recovering, recent_tokens) =
            Default::default();
        (
            Seat {
                voter,
                ready,
                stored,
                files,
                checkpoint,
                parcels,
                orders,
                promised,
                alarm,
                recovering,
                recent_tokens,
                unchecked: Unchecked::default(),
            },
            received,
        )
    }
}

impl Node {
    pub async fn start_seat(self: &Arc<Self>, orders: mpsc::Receiver<Image>) -> io::Result<()> {
        let disk = self.host.disk().clone();
        let load = move || io::Result::Ok((fence::load(&*disk)?, log::load_committed(&*disk)?));
        let (promised, committed) = self.host.blocking(load).await?;
        *self.seat.promised.lock().await = promised;
        if let Some(image) = self.own_image().await? {
            self.hear(image.checkpoint.roster());
            self.check_commit(&image, committed.into_iter().fold(image.checkpoint.last, LogId::max));
        }
        self.doubt_saved_roster();
        let node = self.clone();
        self.net.serve(move |_, Survey| std::future::ready(node.standing()));
        let node = self.clone();
        self.net.serve(move |from, SurveyWith { roster }| {
            let node = node.clone();
            async move {
                node.hold_back_news(from, roster).await;
                node.standing()
            }
        });
        self.serve(Node::answer_has_outlived);
        self.serve(|node, _, Seated| async move { node.voter().map(drop) });
        self.serve(Node::answer_fetch);
        self.serve(Node::answer_barrier);
        self.serve(Node::answer_arbitrate);
        self.serve(Node::answer_is_leaving);
        self.serve(Node::answer_has_reserve);
        self.serve(Node::answer_fence);
        self.serve(Node::answer_check);
        self.serve(Node::answer_confirm);
        transport::serve(self);
        self.spawn(self.clone().keep_seat(orders));
        self.spawn(self.clone().watch_files());
        Ok(())
    }

    pub fn is_member(&self) -> bool {
        self.roster().is_some_and(|roster| roster.members.contains_key(&self.me()))
    }

    /// False for a returning voter until it votes again. Whoever sees it ready may take another peer down. One
    /// that stays out, say for a failing disk, is replaced and is then ready.
    pub fn is_caught_up(&self) -> bool {
        self.roster().is_some_and(|roster| {
            !roster.voters.contains(&self.me()) || *self.seat.ready.borrow() && self.is_at_home_in(&roster)
        })
    }

    pub async fn caught_up(&self) {
        let (mut rosters, mut ready) = (self.roster.subscribe(), self.seat.ready.subscribe());
        while !self.is_caught_up() {
            tokio::select! {
                _ = rosters.changed() => {}
                _ = ready.changed() => {}
            }
        }
    }

    /// Founds the cluster, with what all the seeds have said.
    pub async fn found(&self, heard: &Heard) {
        let mut seen = BTreeMap::<&str, usize>::new();
        let mut seeds: Vec<_> = self.config.seeds.iter().collect();
        seeds.sort_by_cached_key(|(seed, _)| {
            *seen.entry(&heard[seed].domain).and_modify(|n| *n += 1).or_default()
        });
        let voters = seeds.into_iter().take(VOTERS).cloned().collect();
        let expected_peers = self.config.settings.expected_peers.max(heard.len() as u32);
        let mut state =
            State::new(ClusterId(self.host.random()), Settings { expected_peers, ..self.config.settings });
        state.panels = Arc::new(Panels::first(Panel::of(self.config.seeds.iter().cloned())));
        let last = LogId::new(LeaderId { term: 0, node_id: self.me().0 }, 0);
        tracing::info!(?voters, "founding the cluster");
        if self
            .seat
            .orders
            .send(Image::new(None, Checkpoint::first(last, voters, state), Vec::new()))
            .await
            .is_ok()
        {
            self.known_roster().await;
        }
    }

    async fn keep_seat(self: Arc<Self>, mut orders: mpsc::Receiver<Image>) {
        let mut ordered = None;
        loop {
            let permit = match ordered.take() {
                Some(image) => Permit { image, barrier: None },
                None => tokio::select! {
                    permit = self.await_permit() => permit,
                    Some(image) = orders.recv() => Permit { image, barrier: None },
                },
            };
            let voter = match self.start_voter(permit.image.clone()).await {
                Ok(voter) => voter,
                Err(error) => {
                    tracing::error!(%error, "cannot store the catalog's log");
                    ordered = self.roster().is_none().then_some(permit.image);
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
            *self.seat.stored.lock() = Some(voter.ledger());
            self.seat.ready.send_replace(false);
            self.host.memory().exempt(0);
            self.seat.voter.send_replace(None);
            self.check_commit(&voter.image(), voter.log.committed());
            if !self.is_member() {
                let disk = self.host.disk().clone();
                self.host.blocking(move || room::give_up(&*disk)).await;
            }
        }
    }

    async fn start_voter(self: &Arc<Self>, mut image: Image) -> io::Result<Arc<Voter>> {
        let promised = self.seat.promised.lock().await;
        if image.vote.leader_id.term < *promised {
            image.vote = fence::abstention(*promised, self.me());
        }
        let voter = Voter::start(self, image).await?;
        self.seat.voter.send_replace(Some(voter.clone()));
        Ok(voter)
    }

    async fn await_permit(&self) -> Permit {
        let (mut rosters, mut warned, mut pause, mut waiting) =
            (self.roster.subscribe(), Instant::now(), Backoff::up_to(4 * RETRY), Waiting::default());
        loop {
            while !self.is_member() {
                let _ = rosters.changed().await;
                (warned, pause, waiting) = (Instant::now(), Backoff::up_to(4 * RETRY), Waiting::default());
            }
            match self.rejoin(&mut waiting).await {
                Ok(permit) => return permit,
                Err(error) if warned.elapsed() > WARN_EVERY => {
                    warned = Instant::now();
                    tracing::warn!("cannot vote in the catalog yet: {error}");
                }
                Err(_) => self.look_for_voters().await,
            }
            sleep(pause.next()).await;
        }
    }

    /// Returns once the seat is lost.
    async fn sit(&self, voter: &Voter, barrier: Option<EntryId>) {
        let mut rosters = self.roster.subscribe();
        let mut metrics = voter.raft.metrics();
        let get_ready = async {
            *voter.told.lock() = Some(match barrier {
                Some(barrier) => barrier,
                None => self.await_barrier(voter).await,
            });
            self.seat.ready.send_replace(true);
            std::future::pending().await
        };
        let failed = async {
            while metrics.borrow_watched().running_state.is_ok() && metrics.changed().await.is_ok() {}
        };
        tokio::select! {
            biased;
            () = voter.stop.cancelled() => {}
            _ = rosters.wait_for(|it| it.as_ref().is_some_and(|it| !it.members.contains_key(&self.me()))) => {}
            () = failed => tracing::error!(state = ?voter.raft.metrics().borrow_watched().running_state, "Raft stopped"),
            // Raft would learn of a failed rewrite only with the next entry, and pass for a sound voter until then.
            () = voter.log.closed() => tracing::error!("the catalog's log cannot be written"),
            () = get_ready => {}
        }
    }

    async fn await_barrier(&self, voter: &Voter) -> EntryId {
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
