//! The usual way to a confirmation: each voter asks its own share of the arbiters, and whoever wants the confirmation adds up
//! their counts (see `records::panel`). The leader's call for that also brings the voter its entry's mark.
//!
//! A voter asks no more arbiters than it needs, and waits for all of those. A silent peer so holds up one share. No timer has to
//! notice that, because the asker counts on fewer shares than it asks for.
//!
//! Only this is needed for safety: an aye is counted for nobody who came after its arbiter was asked. `model` checks that.
//! When the shares do not suffice, `confirm` has one voter ask the whole panel.

use std::sync::Arc;
use std::time::Duration;

use consensus::marks::Exchange;
use consensus::{RETRY, quorum};
use flow::Batching;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use layout::log::{EntryId, LOSSES};
use net::{PeerId, Request, timing};
use records::panel::{Ayes, Count, Counts, Quorum};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::confirm::MOST_WAITING;
use super::{Arbiters, Motion, Ruling};
use crate::machine::Voter;

/// One round at a time, unless it takes long. The period bounds what a flood of reads costs the arbiters.
const ROUNDS: Batching = Batching { size: MOST_WAITING, period: Duration::from_millis(2), delay: RETRY };
/// Watching a peer takes pings, and most calls have been answered by now.
const UNWATCHED: Duration = Duration::from_millis(20);

/// How many shares the leader can do without, besides its own. Each makes the others a little larger. Its rounds are many, and
/// seldom meet three peers that have only just fallen silent. A read can do without any four.
const SPARE_FOR_AN_ENTRY: usize = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct AskShare {
    /// How many voters' shares the caller counts on.
    shares: usize,
    mark: Option<Exchange>,
}

impl Request for AskShare {
    /// Whether the voter has taken the mark, and the ayes of arbiters that were asked after the call began.
    type Reply = (bool, Option<Count>);
    const NAME: &'static str = "catalog.ask_share";
}

pub(crate) struct Waiter {
    shares: usize,
    reply: oneshot::Sender<Count>,
}

impl Arbiters {
    /// Where the log began anew at a recovery after which none had claimed the cluster when this call began. It also
    /// spreads `mark`, as `marks::settle` would. `None` if the peers that seem to be up do not suffice.
    pub(super) async fn add_up_shares(&self, by: Quorum, mark: Option<EntryId>) -> Option<Snapshot> {
        let roster = self.link.roster()?;
        let voters = Vec::from_iter(roster.voters.iter().copied().filter(|&it| self.is_worth_asking(it)));
        let mut unmarked = mark.map_or(0, |_| quorum(roster.voters.len()));
        if voters.len() < unmarked {
            return None;
        }
        let shares =
            voters.len().saturating_sub(if mark.is_some() { 1 + SPARE_FOR_AN_ENTRY } else { LOSSES });
        let ask = |voter| {
            // The leader has enough calls to make, so it brings just one aye.
            let shares = if mark.is_some() && voter == self.link.me() { usize::MAX } else { shares };
            let mark = mark.map(|mark| Exchange { roster: roster.index, at_least: Some(mark) });
            self.unless_stalled(voter, self.link.call(voter, AskShare { shares, mark }))
        };
        let (mut replies, mut counts) =
            (FuturesUnordered::from_iter(voters.into_iter().map(ask)), Counts::default());
        loop {
            let Some((is_marked, count)) = replies.next().await? else { continue };
            unmarked = unmarked.saturating_sub(is_marked.into());
            count.into_iter().for_each(|count| counts.add(count));
            if let Some(edition) = counts.carried(by).filter(|_| unmarked == 0) {
                return Some(Snapshot(edition.recovery));
            }
        }
    }

    pub(super) async fn answer_ask_share(
        self: Arc<Self>,
        _: PeerId,
        AskShare { shares, mark }: AskShare,
    ) -> Option<(bool, Option<Count>)> {
        self.seat.voter()?;
        let is_marked = mark.and_then(|mark| self.seat.exchange(mark)).is_some();
        let (reply, count) = oneshot::channel();
        self.uncounted.lock().as_ref()?.try_send(Waiter { shares, reply }).ok()?;
        Some((is_marked, count.await.ok()))
    }

    pub(super) async fn keep_asking_share(
        self: Arc<Self>,
        voter: Arc<Voter>,
        waiting: mpsc::Receiver<Waiter>,
    ) {
        // A round goes on when nobody waits for it any more, since that is how a silent arbiter comes to be passed over.
        let round = async |waiters: Vec<Waiter>| {
            let shares = waiters.iter().map(|it| it.shares).min().unwrap_or_default();
            if let Ok(Some(count)) = self.link.within(timing::ANSWER, self.ask_share(&voter, shares)).await {
                waiters.into_iter().for_each(|waiter| _ = waiter.reply.send(count));
            }
        };
        self.in_rounds(waiting, ROUNDS, round).await;
    }

    async fn ask_share(&self, voter: &Voter, shares: usize) -> Option<Count> {
        // In this order, since it may be taking in a later recovery's checkpoint. Its log follows its state there.
        let vouch = &Motion::Vouch { log_end: voter.log_end() };
        let (panels, common) = voter.replica.read(|state| (state.panels.clone(), state.common.peers.clone()));
        let panel = panels.settled()?;
        let share = panel.share_of(self.link.me(), &self.link.roster()?.voters);
        let arbiters = share.iter().filter_map(|&id| panel.0.iter().find(|it| it.id == id));
        let mut unasked = arbiters
            .inspect(|it| {
                self.link.net.learn(it.id, common.get(&it.id).map_or(&it.address, |it| &it.address))
            })
            .filter(|it| self.is_worth_asking(it.id))
            .map(async |it| (it, self.unless_stalled(it.id, self.put(vouch, it.id, panels.edition)).await));
        let (mut rulings, mut ayes) =
            (FuturesUnordered::from_iter(unasked.by_ref().take(panel.ayes_from_each(shares))), Ayes::new());
        while let Some((arbiter, ruling)) = rulings.next().await {
            // One that knows of later panels may have been left out of a claim.
            if let Some(Ruling { agrees: true, newer: None, process, .. }) = ruling {
                ayes.insert(arbiter.id, process);
            }
            if ayes.get(&arbiter.id).is_none_or(|&process| arbiter.process != Some(process)) {
                rulings.extend(unasked.next());
            }
        }
        panels.count(&ayes)
    }

    fn is_worth_asking(&self, peer: PeerId) -> bool {
        peer == self.link.me() || self.link.is_healthy(peer)
    }

    async fn unless_stalled<T>(&self, peer: PeerId, call: impl Future<Output = Option<T>>) -> Option<T> {
        let stalled = async {
            sleep(self.link.hedge_after(UNWATCHED)).await;
            self.link.net.stalled(peer).await;
        };
        tokio::select! {
            biased;
            reply = call => reply,
            () = stalled, if peer != self.link.me() => None,
        }
    }
}
