//! Whom a peer may deal with, although it cannot be sure that it has heard of every revocation.
//!
//! One that was down or cut off, or has an old disk, does not know that it missed one, and the stolen peer could be the very
//! one that brings it up to date. So it keeps asking a few *witnesses* whom they have cut off. It calls a peer, and takes that
//! one's calls, only while four others have lately left it off their lists. Nobody is cut off for good on a witness's word, so a
//! thief gains nothing by accusing others.
//!
//! A revocation is answered only once every peer has heard of it, or the word that it had before has lapsed.
//!
//! Left out: four witnesses that have all missed the revocation too, or are stolen themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flow::timing;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::{Net, PeerId, Request};

/// With the asker, that is one more than may be out at a time.
const NEEDED: usize = 4;
/// For how long a witness's word counts. It runs from the asking, so a reply that has lain in a paused process is worth nothing.
const VALID: Duration = Duration::from_secs(30);
/// And up to [`SPREAD_MS`] later, or all peers that started together would ask together for ever.
const RENEW_EVERY: Duration = Duration::from_secs(12);
const SPREAD_MS: u64 = 6_000;
/// A call waits so long for the next witness, as after a start or a pause.
const HOLD: Duration = Duration::from_secs(1);
/// For so long after this peer's link was full, answers may still be stuck in it.
const DRAINING: Duration = Duration::from_secs(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const REFERRALS: usize = 16;
/// Within this time a revocation has reached the peers that follow the catalog.
const SPREADING: Duration = Duration::from_secs(5);
/// Among more peers, one is nearly always silent.
const MOST_ASKED: usize = 256;

fn pause_after(first_try: Instant) -> Duration {
    (first_try.elapsed() / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

/// It is sent to anybody, and taken from anybody, who is not known to be revoked.
#[derive(Serialize, Deserialize)]
pub(crate) struct WhoIsRevoked {
    /// Whether the asker knows too few peers that answer.
    wants_referrals: bool,
}

impl Request for WhoIsRevoked {
    /// The revoked, whom anybody may know. An asker that is cleared also gets some peers that the witness is connected to.
    type Reply = (BTreeSet<PeerId>, Vec<(PeerId, String)>);
    const NAME: &'static str = "net.who_is_revoked";
}

/// Each witness's list of the revoked, and when it was asked.
#[derive(Default)]
struct Lists(BTreeMap<PeerId, (Instant, BTreeSet<PeerId>)>);

impl Lists {
    fn since(
        &self,
        is_recent: impl Fn(Instant) -> bool,
    ) -> impl Iterator<Item = (PeerId, &BTreeSet<PeerId>)> {
        self.0.iter().filter(move |(_, (asked, _))| is_recent(*asked)).map(|(&peer, (_, list))| (peer, list))
    }

    fn clear(&self, peer: PeerId, now: Instant) -> bool {
        let others = self.since(|asked| now < asked + VALID).filter(|&(witness, _)| witness != peer);
        let (mut against, mut all) = (0, 0);
        for (_, list) in others {
            (against, all) = (against + usize::from(list.contains(&peer)), all + 1);
        }
        all - against >= NEEDED.max(against + 1)
    }

    /// How many more to ask. One is spare, since none speaks for itself. If they disagree, four of any seven are on one side.
    fn lacking(&self, is_recent: impl Fn(Instant) -> bool) -> usize {
        let lists = Vec::from_iter(self.since(is_recent).map(|(_, list)| list));
        let agree = lists.iter().all(|&list| list == lists[0]);
        if agree { NEEDED + 1 } else { 2 * NEEDED }.saturating_sub(lists.len())
    }
}

#[derive(Default)]
pub(crate) struct Witnesses {
    /// `None` while this peer deals with all who have a certificate.
    heard: Mutex<Option<Heard>>,
    changed: Notify,
}

#[derive(Default)]
struct Heard {
    lists: Lists,
    /// Those whose answers are on their way.
    awaited: BTreeSet<PeerId>,
    /// Since when too few have answered. No call waits for them then.
    in_vain: Option<Instant>,
}

impl Witnesses {
    fn with<T>(&self, work: impl FnOnce(&mut Heard) -> T) -> T {
        work(self.heard.lock().get_or_insert_default())
    }
}

impl Net {
    /// From now on this peer is a witness, and deals only with those that [`Net::keep_asking_witnesses`] clears. It must
    /// have been told of the revocations on its disk.
    pub fn require_witnesses(&self) {
        self.0.witnesses.with(|_| ());
        let net = self.clone();
        self.serve(move |asker, WhoIsRevoked { wants_referrals }| {
            let refers = wants_referrals && net.verdict(asker) == Some(true);
            let mut referrals = if refers { net.connected() } else { Vec::new() };
            referrals.sort_by_key(|(peer, _)| peer.0.wrapping_sub(asker.0).wrapping_sub(1));
            referrals.truncate(REFERRALS);
            std::future::ready((net.revoked(), referrals))
        });
    }

    /// `known` gives the peers to ask, the best first, and for how long one may be silent before the next is asked.
    pub async fn keep_asking_witnesses(self, known: impl Fn() -> (Vec<PeerId>, Duration)) {
        let mut referred = Vec::new();
        loop {
            let (began, (mut peers, grace)) = (Instant::now(), known());
            peers.sort_by_cached_key(|&peer| self.is_down(peer) || self.unanswered(peer) > grace);
            // These come last, or a thief with several peers could choose the witnesses.
            peers.append(&mut referred);
            peers.extend(self.connected().into_iter().map(|(peer, _)| peer));
            referred = self.ask_witnesses(peers, grace, began).await;
            let in_vain = self.0.witnesses.with(|Heard { lists, in_vain, .. }| {
                lists.0.retain(|_, (asked, _)| asked.elapsed() < VALID);
                *in_vain = (lists.lacking(|asked| asked >= began) > 0).then(|| in_vain.unwrap_or(began));
                *in_vain
            });
            self.0.witnesses.changed.notify_waiters();
            match in_vain {
                Some(since) => sleep(pause_after(since)).await,
                None => {
                    let spread = Duration::from_millis(self.0.host.random() % SPREAD_MS);
                    sleep_until(began + RENEW_EVERY + spread).await
                }
            }
        }
    }

    /// Asks `peers` in turn until enough have answered. Returns those that they referred to.
    async fn ask_witnesses(&self, peers: Vec<PeerId>, grace: Duration, began: Instant) -> Vec<PeerId> {
        let (witnesses, mut seen) = (&self.0.witnesses, BTreeSet::from([self.me()]));
        let wants_referrals = witnesses.with(|heard| heard.in_vain.is_some());
        let ask = |peer| {
            // A late answer counts too, or a slow link would never bring any.
            let (net, (done, referrals)) = (self.clone(), oneshot::channel());
            self.spawn(async move { _ = done.send(net.hear_witness(peer, wants_referrals).await) });
            async move {
                tokio::select! {
                    biased;
                    referrals = self.within(timing::ANSWER.max(grace), referrals) => referrals?.ok()?,
                    () = self.stays_silent(peer, self.usual().sure_after(grace)) => None,
                }
            }
        };
        let is_free = |peer| witnesses.with(|heard| heard.awaited.insert(peer));
        let mut peers = peers.into_iter().filter(|&peer| seen.insert(peer) && is_free(peer));
        let (mut calls, mut referred) = (FuturesUnordered::new(), Vec::new());
        loop {
            let lacking = witnesses.with(|heard| heard.lists.lacking(|asked| asked >= began));
            calls.extend(peers.by_ref().take(lacking.saturating_sub(calls.len())).map(ask));
            let Some(referrals) = calls.next().await else { return referred };
            for (peer, address) in
                referrals.into_iter().flatten().take(REFERRALS).filter(|it| it.0 != self.me())
            {
                self.suggest(peer, address);
                referred.push(peer);
            }
        }
    }

    /// Notes its list, and gives its referrals.
    async fn hear_witness(&self, peer: PeerId, wants_referrals: bool) -> Option<Vec<(PeerId, String)>> {
        let asked = Instant::now();
        let reply = timeout(VALID, self.call(peer, WhoIsRevoked { wants_referrals })).await;
        let referrals = self.0.witnesses.with(|heard| {
            heard.awaited.remove(&peer);
            let (revoked, referrals) = reply.ok()?.ok()?;
            heard.lists.0.insert(peer, (asked, revoked));
            Some(referrals)
        })?;
        self.0.witnesses.changed.notify_waiters();
        Some(referrals)
    }

    /// The peers that this one has cut off.
    pub fn revoked(&self) -> BTreeSet<PeerId> {
        self.0.revoked.lock().keys().copied().collect()
    }

    /// Returns once none of `peers` deals with `stolen`, which this peer has cut off.
    pub async fn until_all_refuse(&self, stolen: PeerId, peers: &[PeerId]) {
        let since = self.0.revoked.lock().get(&stolen).copied().unwrap_or_else(Instant::now);
        let lapse = since + SPREADING + VALID;
        if peers.len() > MOST_ASKED {
            return sleep_until(lapse).await;
        }
        let has_heard = async |&peer: &PeerId| {
            let ask = || self.call(peer, WhoIsRevoked { wants_referrals: false });
            while !ask().await.is_ok_and(|(revoked, _)| revoked.contains(&stolen)) {
                sleep(pause_after(since)).await;
            }
        };
        _ = timeout_at(lapse, join_all(Vec::from_iter(peers.iter().map(has_heard)))).await;
    }

    /// Whether `peer` is there, although too few witnesses speak for it.
    pub async fn is_only_a_witness(&self, peer: PeerId) -> bool {
        self.verdict(peer) == Some(false)
            && self.call(peer, WhoIsRevoked { wants_referrals: false }).await.is_ok()
    }

    /// `None` if more witnesses are about to answer. A peer whose link is full is slow, and must not seem to be out.
    fn verdict(&self, peer: PeerId) -> Option<bool> {
        let now = Instant::now();
        let is_in_vain = match &*self.0.witnesses.heard.lock() {
            Some(Heard { lists, in_vain, .. }) if !lists.clear(peer, now) => {
                if lists.lacking(|asked| now < asked + VALID) == 0 {
                    return Some(false);
                }
                in_vain.is_some()
            }
            _ => return Some(true),
        };
        (is_in_vain && !self.was_link_full(DRAINING)).then_some(false)
    }

    /// Whether the request of this name may pass between this peer and `peer`.
    pub(crate) async fn may_exchange(&self, peer: PeerId, name: &str) -> bool {
        let is_open = [WhoIsRevoked::NAME, crate::TellAddress::NAME].contains(&name);
        if let Some(verdict) = if is_open { Some(true) } else { self.verdict(peer) } {
            return verdict;
        }
        let wait = async {
            loop {
                let changed = self.0.witnesses.changed.notified();
                if let Some(verdict) = self.verdict(peer) {
                    return verdict;
                }
                if self.within(HOLD, changed).await.is_none() && !self.was_link_full(DRAINING) {
                    return false;
                }
            }
        };
        // Boxed, since every call would be the larger for it.
        Box::pin(wait).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THIEF: PeerId = PeerId(0);

    /// The lists of peers 0, 1, ...
    fn lists(asked: Instant, lists: &[&[u32]]) -> Lists {
        let heard = lists.iter().map(|list| (asked, list.iter().copied().map(PeerId).collect()));
        Lists((0..).map(PeerId).zip(heard).collect())
    }

    #[test]
    fn a_thief_and_three_who_missed_its_revocation_do_not_clear_it() {
        let now = Instant::now();
        assert!(!lists(now, &[&[], &[], &[], &[]]).clear(THIEF, now));
        assert!(!lists(now, &[&[], &[], &[], &[], &[0]]).clear(THIEF, now));
        assert!(lists(now, &[&[], &[], &[], &[], &[]]).clear(THIEF, now));
        assert!(!lists(now, &[&[], &[], &[], &[], &[]]).clear(THIEF, now + VALID));
    }

    #[test]
    fn three_thieves_who_accuse_everyone_shut_nobody_out() {
        let (now, all, thieves): (_, &[u32], &[u32]) = (Instant::now(), &[3, 4, 5, 6, 7, 8], &[0, 1, 2]);
        let heard = [all, all, all, thieves, thieves, thieves, thieves, thieves];
        assert_eq!([5, 8].map(|count| lists(now, &heard[..count]).lacking(|_| true)), [3, 0]);
        let cleared = (0..9).filter(|&peer| lists(now, &heard).clear(PeerId(peer), now));
        assert_eq!(Vec::from_iter(cleared), all);
    }
}
