//! Asking the arbiters, and being one. `records::panel` says why two quorums meet.

mod change;
mod confirm;
#[cfg(test)]
mod model;
mod shares;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use consensus::{Link, RETRY, Roster};
use format::{Kind, files, v22};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use layout::log::Process;
use net::{PeerId, Request, timing};
use parking_lot::Mutex;
use records::State;
use records::panel::{Ayes, Edition, Panel, Panels, Quorum};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::machine::{Seat, Voter};
use crate::routes::Routes;

const FILE: Kind<Panels> = Kind { name: "panels", version: 23, upgrade: v22::carried::<v22::Panels, _> };
const HEAD_START: Duration = Duration::from_millis(5);

/// A recovery's offer of its new roster (see `recovery::claim`).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The index of the newest roster that was known when the recovery began.
    pub replaces: u64,
    pub roster: Arc<Roster>,
}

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

impl Motion {
    fn is_of_a_recovery(&self) -> bool {
        matches!(self, Motion::Claim(_) | Motion::Vouch { log_end: u64::MAX })
    }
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

/// This peer as an arbiter, and its dealings with the others.
pub(crate) struct Arbiters {
    link: Arc<Link>,
    seat: Arc<Seat>,
    routes: Arc<Routes>,
    /// The panels on this peer's disk.
    stored: Arc<Mutex<Option<Arc<Panels>>>>,
    /// Held from agreeing to store until `stored` shows it.
    storing: Arc<tokio::sync::Mutex<()>>,
    /// Those who wait for this voter's next round, and those for whom half of the arbiters will do. Each start of Raft has its own queues.
    unconfirmed: Mutex<Option<[mpsc::Sender<confirm::Waiter>; 2]>>,
    /// Those who wait for the next round of its share.
    uncounted: Mutex<Option<mpsc::Sender<shares::Waiter>>>,
    seen_a_join: AtomicBool,
}

impl Arbiters {
    pub async fn open(link: Arc<Link>, seat: Arc<Seat>, routes: Arc<Routes>) -> io::Result<Arbiters> {
        let disk = link.host.disk().clone();
        let load = move || files::read(&*disk, FILE).inspect(|_| files::hold_place(&*disk, FILE.name));
        let stored = Arc::new(Mutex::new(link.host.blocking(load).await?.pop().map(Arc::new)));
        let (storing, unconfirmed, uncounted, seen_a_join) = Default::default();
        Ok(Arbiters { link, seat, routes, stored, storing, unconfirmed, uncounted, seen_a_join })
    }

    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, Arbiters::answer_arbitrate);
        self.link.serve(self, Arbiters::answer_is_leaving);
        self.link.serve(self, Arbiters::answer_has_reserve);
        self.link.serve(self, Arbiters::answer_confirm);
        self.link.serve(self, Arbiters::answer_ask_share);
    }

    /// Starts what only a voter does: the rounds that confirm its catalog, and the changes of the panel.
    pub fn seated(self: &Arc<Self>, voter: &Arc<Voter>) {
        let queues = [Quorum::Confirm, Quorum::Half].map(|by| {
            let (queue, waiting) = mpsc::channel(confirm::MOST_WAITING);
            voter.spawn(self.clone().keep_confirming(voter.clone(), by, waiting));
            queue
        });
        *self.unconfirmed.lock() = Some(queues);
        let (queue, waiting) = mpsc::channel(confirm::MOST_WAITING);
        voter.spawn(self.clone().keep_asking_share(voter.clone(), waiting));
        *self.uncounted.lock() = Some(queue);
        self.seen_a_join.store(false, Relaxed);
        voter.spawn(self.clone().tend_panels(voter.clone()));
    }

    /// Whether this peer now has the claim's roster, and on disk.
    async fn grant(&self, claim: &Claim) -> io::Result<bool> {
        let taken = self.take(claim);
        self.link.save_roster().await.map(|()| taken)
    }

    /// Whether this peer now has the claim's roster.
    pub fn take(&self, claim: &Claim) -> bool {
        self.link.hear_if(claim.roster.clone(), |known| known.index <= claim.replaces);
        self.link.roster().as_ref() == Some(&claim.roster)
    }

    pub(crate) async fn answer_arbitrate(self: Arc<Self>, _: PeerId, request: Arbitrate) -> Option<Ruling> {
        let agrees = match request.motion {
            Motion::Vouch { log_end } => self.vouches_for(log_end),
            Motion::Store { log_end, panels } => self.store_panels(log_end, panels).await.ok()?,
            Motion::Claim(claim) => {
                let granted = self.grant(&claim).await.ok()?;
                // Panels that it agreed to store before the claim must be in the reply.
                drop(self.storing.lock().await);
                granted
            }
        };
        let stored = self.stored_panels();
        Some(Ruling {
            agrees,
            process: self.link.process,
            stored: stored.as_ref().map(|panels| panels.edition),
            newer: stored.filter(|panels| self.rank(panels.edition) > self.rank(request.known)),
        })
    }

    /// The steps of the editions leap at a restore just as the terms do.
    fn first_step(&self) -> u64 {
        self.link.net.incarnation().first_term()
    }

    pub(crate) fn rank(&self, edition: Edition) -> (bool, Edition) {
        edition.rank(self.first_step())
    }

    /// Those of a recovery do not count once this peer has gone back to a roster from before that.
    pub(crate) fn stored_panels(&self) -> Option<Arc<Panels>> {
        let stored = self.stored.lock().clone()?;
        self.link.roster().is_none_or(|known| stored.edition.recovery <= known.index).then_some(stored)
    }

    pub(crate) fn own_stored_address(&self) -> Option<String> {
        Some(self.stored.lock().as_ref()?.arbiters().find(|it| it.id == self.link.me())?.address.clone())
    }

    fn vouches_for(&self, log_end: u64) -> bool {
        self.link.roster().is_some_and(|roster| roster.index <= log_end)
    }

    async fn store_panels(&self, log_end: u64, panels: Arc<Panels>) -> io::Result<bool> {
        let storing = self.storing.clone().lock_owned().await;
        if !self.vouches_for(log_end) {
            return Ok(false);
        }
        let (disk, stored) = (self.link.host.disk().clone(), self.stored.clone());
        let is_news =
            self.stored_panels().is_none_or(|stored| self.rank(stored.edition) < self.rank(panels.edition));
        // The lock goes with the work, which runs to its end even if the caller hangs up.
        let store = move || {
            let _storing = storing;
            if is_news {
                files::replace(&*disk, FILE, [&*panels])?;
                *stored.lock() = Some(panels);
            }
            Ok(true)
        };
        self.link.host.blocking(store).await
    }

    pub(crate) async fn mend_stored_panels(&self) -> io::Result<()> {
        let storing = self.storing.clone().lock_owned().await;
        let Some(panels) = self.stored_panels() else { return Ok(()) };
        let disk = self.link.host.disk().clone();
        self.link.host.blocking(move || files::mend(&*disk, FILE, &panels).inspect(|()| drop(storing))).await
    }

    pub(crate) async fn answer_is_leaving(
        self: Arc<Self>,
        _: PeerId,
        IsLeaving(peer, since): IsLeaving,
    ) -> Option<bool> {
        let voter = self.seat.voter()?;
        self.link.within(timing::ANSWER, voter.replica.reaches(since)).await.ok()?;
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
        Some(self.link.within(timing::ANSWER, has_left).await.is_err())
    }

    pub async fn is_leaving_the_panel(&self, peer: PeerId, drained: Snapshot) -> bool {
        self.link.hedged(|| self.link.voters_by_health(), timing::ANSWER, IsLeaving(peer, drained)).await
    }

    pub(crate) async fn answer_has_reserve(self: Arc<Self>, _: PeerId, asked: HasReserve) -> Option<bool> {
        let voter = self.seat.voter()?;
        let (panels, common) = voter.replica.read(|state| (self.panels_in(state), state.common.clone()));
        let vouch = Motion::Vouch { log_end: voter.log_end() };
        // A peer that is listed as up is taken onto the panel within a moment, even if it has just died.
        let wanted = Panels::first(Panel::wanted(&common));
        wanted.arbiters().for_each(|arbiter| self.link.net.learn(arbiter.id, &arbiter.address));
        let has_reserve = |panels: &Panels, ayes: &Ayes| {
            panels.have_quorum(Quorum::Reserve, ayes)
                && (!asked.of_domains || panels.spare_four_domains(ayes, &common))
        };
        let suffice = |panels: &Panels, ayes: &Ayes| {
            has_reserve(panels, ayes) && (common.peers.is_empty() || has_reserve(&wanted, ayes))
        };
        let others = Vec::from_iter(wanted.ids());
        let agreed = self
            .link
            .within(timing::ANSWER_FOR_STATUS, self.carry_until(&vouch, &suffice, panels, &others))
            .await;
        Some(matches!(agreed, Ok(Some(_))))
    }

    pub async fn has_arbiters_to_spare(&self, of_domains: bool) -> bool {
        let voters = || {
            let (mut voters, leader) = (self.link.voters_by_health(), self.routes.leader());
            // It is connected to the arbiters already.
            voters.sort_by_key(|&voter| Some(voter) != leader || !self.link.is_healthy(voter));
            voters
        };
        self.link.hedged(voters, timing::ANSWER_FOR_STATUS, HasReserve { of_domains }).await
    }

    /// Also learns where the arbiters are.
    pub(crate) fn panels_in(&self, state: &State) -> Arc<Panels> {
        for arbiter in state.panels.arbiters() {
            let listed = state.common.peers.get(&arbiter.id).map(|peer| &peer.address);
            self.link.net.learn(arbiter.id, listed.unwrap_or(&arbiter.address));
        }
        state.panels.clone()
    }

    pub(crate) async fn put(&self, motion: &Motion, peer: PeerId, known: Edition) -> Option<Ruling> {
        self.link.call(peer, Arbitrate { known, motion: motion.clone() }).await
    }

    /// Puts a motion to the arbiters, and anew to any later ones that they or `others` tell of. Returns the panels that agreed.
    pub(crate) async fn carry(
        &self,
        motion: &Motion,
        quorum: Quorum,
        panels: Arc<Panels>,
        others: &[PeerId],
    ) -> Option<Arc<Panels>> {
        self.carry_until(motion, &|panels, ayes| panels.have_quorum(quorum, ayes), panels, others).await
    }

    fn carry_until<'a>(
        &'a self,
        motion: &'a Motion,
        suffice: &'a (dyn Fn(&Panels, &Ayes) -> bool + Sync),
        panels: Arc<Panels>,
        others: &'a [PeerId],
    ) -> BoxFuture<'a, Option<Arc<Panels>>> {
        let (asked, known) =
            (BTreeSet::from_iter(panels.ids().chain(others.iter().copied())), panels.edition);
        let put = move |peer| async move {
            // Calls would pile up in front of a frozen arbiter, and most motions are carried without it.
            if !self.link.is_healthy(peer) {
                sleep(HEAD_START).await;
            }
            (peer, self.put(motion, peer, known).await)
        };
        Box::pin(async move {
            let (mut rulings, mut ayes) =
                (FuturesUnordered::from_iter(asked.into_iter().map(put)), Ayes::new());
            let (mut later, mut newest) = (FuturesUnordered::new(), known);
            // Later panels may be of a history that a restore abandoned, and their arbiters gone. A peer that tells of them
            // counts as silent among the earlier ones, which go on. Only a recovery must have the latest.
            while !suffice(&panels, &ayes) {
                tokio::select! {
                    biased;
                    Some(agreed) = later.next() => if let Some(agreed) = agreed { return Some(agreed) },
                    Some((peer, ruling)) = rulings.next() => match ruling {
                        Some(Ruling { newer: Some(newer), .. }) if self.rank(newer.edition) > self.rank(newest) => {
                            newer.arbiters().for_each(|it| self.link.net.learn(it.id, &it.address));
                            newest = newer.edition;
                            let anew = self.carry_until(motion, suffice, newer, others);
                            if motion.is_of_a_recovery() {
                                return anew.await;
                            }
                            later.push(anew);
                        }
                        Some(Ruling { agrees: true, newer: None, process, .. }) => drop(ayes.insert(peer, process)),
                        _ => {}
                    },
                    else => return None,
                }
            }
            Some(panels)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(FILE);
        format::shape::check_upgrade::<v22::Panels, _>(v22::VERSION, FILE);
    }
}
