//! Asking the arbiters, being one, and changing their panel. `panel` says why two quorums meet.
//!
//! The panel changes in two commits, as Raft's voters do. Between them a quorum of the old panel stores the news on disk,
//! which an arbiter refuses once it has taken a claim. So whoever asks an old panel, be it a recovery from an old log or a voter
//! that lags, is sent on to every later one that a confirmation can rest on.

pub(crate) mod confirm;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::files;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use host::Disk;
use layout::Snapshot;
use net::{PeerId, Request};
use parking_lot::Mutex;
use records::panel::{Ayes, Edition, Panel, Panels, Process, Quorum};
use records::{Proposal, State};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Command;
use crate::node::{Node, RETRY};
use crate::recovery::claim::Claim;
use crate::voter::Voter;

const FILE: &str = "panels";
pub(crate) const ASK_LIMIT: Duration = Duration::from_secs(2);
/// As long as status waits for any other peer.
const RESERVE_LIMIT: Duration = Duration::from_secs(1);
const HEAD_START: Duration = Duration::from_millis(5);
const TICK: Duration = Duration::from_millis(500);
/// How often the leader looks for arbiters that have restarted, besides after a join.
const POLL_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Motion {
    /// That no roster is newer than the end of the caller's log, as a recovery's would be.
    Vouch {
        log_end: u64,
    },
    /// The same, and that it has these panels on disk.
    Store {
        log_end: u64,
        panels: Arc<Panels>,
    },
    Claim(Claim),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Arbitrate {
    known: Edition,
    motion: Motion,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ruling {
    pub agrees: bool,
    process: Process,
    stored: Option<Edition>,
    pub newer: Option<Arc<Panels>>,
}

impl Request for Arbitrate {
    type Reply = Ruling;
    const NAME: &'static str = "catalog.arbitrate";
}

/// Asks a voter whether a peer that was drained by that snapshot is still on a panel that it should leave. The reply waits a
/// little for it to have left.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IsLeaving(PeerId, Snapshot);

impl Request for IsLeaving {
    type Reply = bool;
    const NAME: &'static str = "catalog.is_leaving";
}

/// Asks a voter whether a [`Quorum::Reserve`] answers it, also of the panel that the leader is about to change to.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HasReserve {
    /// It must also be able to spare any four failure domains.
    of_domains: bool,
}

impl Request for HasReserve {
    type Reply = bool;
    const NAME: &'static str = "catalog.has_reserve";
}

/// What any peer keeps as an arbiter.
pub(crate) struct Arbitration {
    pub(crate) process: Process,
    stored: Arc<Mutex<Option<Arc<Panels>>>>,
    /// Held from agreeing to store until `stored` shows it.
    storing: Arc<tokio::sync::Mutex<()>>,
}

impl Arbitration {
    pub fn load(disk: &dyn Disk, process: Process) -> io::Result<Arbitration> {
        let stored = Arc::new(Mutex::new(files::read(disk, FILE)?.pop()));
        Ok(Arbitration { process, stored, storing: Arc::default() })
    }
}

impl Node {
    pub(crate) async fn answer_arbitrate(self: Arc<Self>, _: PeerId, request: Arbitrate) -> Option<Ruling> {
        let agrees = match request.motion {
            Motion::Vouch { log_end } => self.vouches_for(log_end),
            Motion::Store { log_end, panels } => self.store_panels(log_end, panels).await.ok()?,
            Motion::Claim(claim) => {
                let granted = self.grant(&claim).await.ok()?;
                // Panels that it agreed to store before the claim must be in the reply.
                drop(self.arbitration.storing.lock().await);
                granted
            }
        };
        let stored = self.arbitration.stored.lock().clone();
        Some(Ruling {
            agrees,
            process: self.arbitration.process,
            stored: stored.as_ref().map(|panels| panels.edition),
            newer: stored.filter(|panels| panels.edition > request.known),
        })
    }

    fn vouches_for(&self, log_end: u64) -> bool {
        self.roster().is_some_and(|roster| roster.index <= log_end)
    }

    async fn store_panels(&self, log_end: u64, panels: Arc<Panels>) -> io::Result<bool> {
        let storing = self.arbitration.storing.clone().lock_owned().await;
        if !self.vouches_for(log_end) {
            return Ok(false);
        }
        let (disk, stored) = (self.host.disk().clone(), self.arbitration.stored.clone());
        // The lock goes with the work, which runs to its end even if the caller hangs up.
        let store = move || {
            let _storing = storing;
            if stored.lock().as_ref().is_none_or(|stored| stored.edition < panels.edition) {
                files::replace(&*disk, FILE, [&panels])?;
                *stored.lock() = Some(panels);
            }
            Ok(true)
        };
        self.host.blocking(store).await
    }

    pub(crate) async fn mend_stored_panels(&self) -> io::Result<()> {
        let storing = self.arbitration.storing.clone().lock_owned().await;
        let Some(panels) = self.arbitration.stored.lock().clone() else { return Ok(()) };
        let disk = self.host.disk().clone();
        self.host.blocking(move || files::mend(&*disk, FILE, &panels).inspect(|()| drop(storing))).await
    }

    pub(crate) async fn answer_is_leaving(
        self: Arc<Self>,
        _: PeerId,
        IsLeaving(peer, since): IsLeaving,
    ) -> Option<bool> {
        let voter = self.voter()?;
        self.within(ASK_LIMIT, voter.replica.reaches(since)).await.ok()?;
        let has_left = async {
            loop {
                let (panels, common) =
                    voter.replica.read(|state| (state.panels.clone(), state.common.clone()));
                if panels.ids().all(|it| it != peer)
                    || Panel::wanted(&common).0.iter().any(|it| it.id == peer)
                {
                    return;
                }
                sleep(RETRY).await;
            }
        };
        Some(self.within(ASK_LIMIT, has_left).await.is_err())
    }

    pub async fn is_leaving_the_panel(&self, peer: PeerId, drained: Snapshot) -> bool {
        self.hedged(|| self.voters_by_health(), ASK_LIMIT, IsLeaving(peer, drained)).await
    }

    pub(crate) async fn answer_has_reserve(self: Arc<Self>, _: PeerId, asked: HasReserve) -> Option<bool> {
        let voter = self.voter()?;
        let (panels, common) = voter.replica.read(|state| (self.panels_in(state), state.common.clone()));
        let vouch = Motion::Vouch { log_end: voter.log_end() };
        // A peer that is listed as up is taken onto the panel within a moment, even if it has just died.
        let wanted = Panels::first(Panel::wanted(&common));
        wanted.arbiters().for_each(|arbiter| self.net.learn(arbiter.id, &arbiter.address));
        let has_reserve = |panels: &Panels, ayes: &Ayes| {
            panels.have_quorum(Quorum::Reserve, ayes)
                && (!asked.of_domains || panels.spare_four_domains(ayes, &common))
        };
        let suffice = |panels: &Panels, ayes: &Ayes| {
            has_reserve(panels, ayes) && (common.peers.is_empty() || has_reserve(&wanted, ayes))
        };
        let others = Vec::from_iter(wanted.ids());
        let agreed = self.within(RESERVE_LIMIT, self.carry_until(&vouch, suffice, panels, &others)).await;
        Some(matches!(agreed, Ok(Some(_))))
    }

    pub async fn has_arbiters_to_spare(&self, of_domains: bool) -> bool {
        let voters = || {
            let (mut voters, leader) = (self.voters_by_health(), self.leader());
            // It is connected to the arbiters already.
            voters.sort_by_key(|&voter| Some(voter) != leader || !self.is_healthy(voter));
            voters
        };
        self.hedged(voters, RESERVE_LIMIT, HasReserve { of_domains }).await
    }

    /// Also learns where the arbiters are.
    pub(crate) fn panels_in(&self, state: &State) -> Arc<Panels> {
        for arbiter in state.panels.arbiters() {
            let listed = state.common.peers.get(&arbiter.id).map(|peer| &peer.address);
            self.net.learn(arbiter.id, listed.unwrap_or(&arbiter.address));
        }
        state.panels.clone()
    }

    pub(crate) async fn put(&self, motion: &Motion, peer: PeerId, known: Edition) -> Option<Ruling> {
        self.call(peer, Arbitrate { known, motion: motion.clone() }).await
    }

    /// Puts a motion to the arbiters, and anew to any later ones that they or `others` tell of. Returns the panels that agreed.
    pub(crate) async fn carry(
        &self,
        motion: &Motion,
        quorum: Quorum,
        panels: Arc<Panels>,
        others: &[PeerId],
    ) -> Option<Arc<Panels>> {
        self.carry_until(motion, |panels, ayes| panels.have_quorum(quorum, ayes), panels, others).await
    }

    async fn carry_until(
        &self,
        motion: &Motion,
        suffice: impl Fn(&Panels, &Ayes) -> bool,
        mut panels: Arc<Panels>,
        others: &[PeerId],
    ) -> Option<Arc<Panels>> {
        'anew: loop {
            let mut asked = Vec::from_iter(panels.ids().chain(others.iter().copied()));
            asked.sort_unstable();
            asked.dedup();
            let known = panels.edition;
            let put = |peer| async move {
                // Calls would pile up in front of a frozen arbiter, and most motions are carried without it.
                if !self.is_healthy(peer) {
                    sleep(HEAD_START).await;
                }
                (peer, self.put(motion, peer, known).await)
            };
            let (mut rulings, mut ayes) =
                (FuturesUnordered::from_iter(asked.into_iter().map(put)), Ayes::new());
            while !suffice(&panels, &ayes) {
                match rulings.next().await? {
                    (_, Some(Ruling { newer: Some(newer), .. })) => {
                        newer.arbiters().for_each(|arbiter| self.net.learn(arbiter.id, &arbiter.address));
                        panels = newer;
                        continue 'anew;
                    }
                    (peer, Some(Ruling { agrees: true, process, .. })) => drop(ayes.insert(peer, process)),
                    _ => {}
                }
            }
            return Some(panels);
        }
    }
}

impl Voter {
    /// The leader keeps the panel to the peers that are up, and to the processes that they run.
    pub(crate) async fn tend_panels(self: Arc<Self>, node: Arc<Node>) {
        let mut polled: Option<(Panel, Instant)> = None;
        loop {
            sleep(TICK).await;
            if !self.leads() {
                continue;
            }
            let wanted = Panel::wanted(&self.replica.read(|state| state.common.clone()));
            let is_due =
                polled.as_ref().is_none_or(|(then, when)| *then != wanted || when.elapsed() >= POLL_EVERY);
            if (is_due || self.seen_a_join.load(Relaxed)) && self.may_decide(&node).await {
                self.seen_a_join.store(false, Relaxed);
                polled = Some((wanted.clone(), Instant::now()));
                self.mend_panels(&node, &wanted).await;
            }
        }
    }

    pub(crate) async fn mend_panels(&self, node: &Node, wanted: &Panel) {
        // To finish an earlier change, to make one, and to tell the arbiters that it is over.
        for _ in 0..4 {
            if wanted.0.is_empty() || self.step_towards(node, wanted).await.is_none() {
                return;
            }
        }
    }

    /// Commits one step, if one is due and can be taken.
    async fn step_towards(&self, node: &Node, wanted: &Panel) -> Option<()> {
        let (panels, log_end) = (self.replica.read(|state| node.panels_in(state)), self.log_end());
        let store = Motion::Store { log_end, panels: panels.clone() };
        if let Some(changed) = panels.changed() {
            let agreed = node
                .within(ASK_LIMIT, node.carry(&store, Quorum::Change, panels.clone(), &[]))
                .await
                .ok()??;
            return self.set_panels(node, if agreed == panels { Arc::new(changed) } else { agreed }).await;
        }
        let (known, vouch) = (panels.edition, Motion::Vouch { log_end });
        let ask = async |peer| match node.put(&vouch, peer, known).await? {
            // Its disk is new, or it has not heard that the last change is over. A recovery would still need the panel before.
            ruling if ruling.stored < Some(known) => node.put(&store, peer, known).await.or(Some(ruling)),
            ruling => Some(ruling),
        };
        let poll = async |peer| {
            tokio::select! {
                biased;
                ruling = node.within(ASK_LIMIT, ask(peer)) => Some((peer, ruling.ok()??)),
                () = node.stays_stalled(peer) => None,
            }
        };
        let rulings = join_all(wanted.0.iter().map(|arbiter| poll(arbiter.id))).await;
        let answered: Ayes =
            rulings.into_iter().flatten().map(|(peer, ruling)| (peer, ruling.process)).collect();
        let next = wanted.clone().naming(&answered, &panels.sitting);
        // After a recovery the catalog may list peers as up that are long gone. A panel with them could spare nobody.
        let is_new = |id| panels.sitting.0.iter().all(|it| it.id != id);
        let silent_newcomers = next.0.iter().filter(|it| !answered.contains_key(&it.id) && is_new(it.id));
        let is_risky = next.0.len() > panels.sitting.0.len() || !next.has_quorum(Quorum::Reserve, &answered);
        if is_risky && silent_newcomers.count() > crate::LOSSES {
            return None;
        }
        // From the first commit on, every confirmation needs the new panel too.
        if next == panels.sitting || !next.has_quorum(Quorum::Change, &answered) {
            return None;
        }
        self.set_panels(node, Arc::new(panels.changing_to(next))).await
    }

    async fn set_panels(&self, node: &Node, panels: Arc<Panels>) -> Option<()> {
        let (edition, proposal) = (panels.edition, Proposal::new(0, Snapshot(0), Command::SetPanels(panels)));
        self.write(node, &[proposal]).await?;
        self.replica.read(|state| state.panels.edition == edition).then_some(())
    }
}
