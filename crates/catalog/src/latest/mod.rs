//! The latest snapshot, read from the voters themselves so that a frozen leader delays no query.
//!
//! Each voter keeps a *mark*: the highest committed entry that it has applied or been told of. A snapshot is
//! given to a client only once a quorum, 9 of 13, has a mark that high, whether by an acknowledgement or by a read
//! (this is the register of Attiya, Bar-Noy and Dolev). Any later quorum shares five voters with that one. So it has one
//! who knows, even if four run twice and their other processes were the ones that were told.
//!
//! A voter answers only if it cannot have forgotten a mark, and only for the reader's own roster: not until
//! it has seen a commit made after its restart, and not while its log holds a change of voters. Nor does
//! it if the roster has another address for it, since two processes with one id would each know only some marks.
//!
//! Voters cannot know whether `recover` has given them up, so the arbiters are asked at the same time (see `voter::confirm`).

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use records::panel::Quorum;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::VOTERS;
use crate::node::{Node, RETRY};
use crate::roster::Roster;
use crate::voter::{EntryId, quorum};

/// How many voters a read takes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Among {
    Quorum,
    /// It gives a committed entry, which is the latest unless voters run twice.
    Majority,
    /// As many, and just half of the arbiters.
    Fewest,
}

impl Among {
    fn of(self, voters: usize) -> usize {
        match self {
            Among::Quorum => quorum(voters),
            Among::Majority | Among::Fewest => voters / 2 + 1,
        }
    }
}

/// Raises a voter's mark, and asks for it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Exchange {
    roster: u64,
    at_least: Option<EntryId>,
}

impl Request for Exchange {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.exchange";
}

/// Asks a feeder to read the latest snapshot. Its read begins after the caller's and ends before it, so it will do.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadFor(Among);

impl Request for ReadFor {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.read_for";
}

/// Asks a voter the same, for a peer whose own links to some voters may be broken. The voter passes it on to nobody.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadInstead(Among);

impl Request for ReadInstead {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.read_instead";
}

/// How long a read waits for the voters before it asks one of them to read instead, and then each time another.
const GO_ROUND: Duration = Duration::from_millis(250);
/// How long a read waits for one feeder before it asks another too.
const HEDGE: Duration = Duration::from_millis(15);
/// Long enough for a ping or a dial to be overdue.
const WATCH: Duration = Duration::from_millis(500);

/// The replies to one read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tally<M> {
    needed: usize,
    /// Each voter's lowest and highest reply.
    marks: BTreeMap<PeerId, (M, M)>,
}

impl<M: Copy + Ord> Tally<M> {
    pub fn new(needed: usize) -> Self {
        Tally { needed, marks: BTreeMap::new() }
    }

    pub fn add(&mut self, voter: PeerId, mark: M) {
        let (lowest, highest) = self.marks.entry(voter).or_insert((mark, mark));
        (*lowest, *highest) = (mark.min(*lowest), mark.max(*highest));
    }

    /// The highest mark among the lowest replies that are enough for a read. It can only fall as more come in.
    pub fn bound(&self) -> Option<M> {
        let mut lowest: Vec<M> = self.marks.values().map(|&(lowest, _)| lowest).collect();
        lowest.sort_unstable();
        lowest.get(self.needed - 1).copied()
    }

    pub fn has(&self, voter: PeerId, mark: M) -> bool {
        self.marks.get(&voter).is_some_and(|&(_, highest)| highest >= mark)
    }

    pub fn enough_have(&self, mark: M) -> bool {
        self.marks.values().filter(|&&(_, highest)| highest >= mark).count() >= self.needed
    }
}

impl Node {
    pub async fn exchange(self: Arc<Self>, _: PeerId, request: Exchange) -> Option<EntryId> {
        self.roster().filter(|roster| roster.index == request.roster && self.is_at_home_in(roster))?;
        self.voter()?.raise_mark(request.roster, request.at_least)
    }

    pub async fn read_for(self: Arc<Self>, _: PeerId, ReadFor(among): ReadFor) -> Option<EntryId> {
        Some(self.read_or_go_round(among).await)
    }

    pub async fn read_instead(
        self: Arc<Self>,
        _: PeerId,
        ReadInstead(among): ReadInstead,
    ) -> Option<EntryId> {
        Some(self.read_mark(among).await)
    }

    /// Like [`Node::read_mark`], but through a feeder if there is one: it is connected to the voters already.
    pub async fn latest(&self, among: Among) -> EntryId {
        let itself = async {
            while !self.go_betweens().is_empty() {
                sleep(self.hedge_after(RETRY)).await;
                // Nobody is known to be silent unless somebody watches.
                let stalls = self.go_betweens().into_iter().map(|feeder| self.net.stalled(feeder));
                _ = timeout(WATCH.max(self.net.timeout() * 2), join_all(stalls)).await;
            }
            self.read_or_go_round(among).await
        };
        tokio::select! {
            biased;
            mark = itself => mark,
            mark = self.hedged(|| self.go_betweens(), self.hedge_after(HEDGE), ReadFor(among)) => mark,
            never = self.doubt_feeders() => never,
        }
    }

    /// Like [`Node::read_mark`], but also through a voter, if that takes long and some are silent to this peer.
    async fn read_or_go_round(&self, among: Among) -> EntryId {
        let others = || Vec::from_iter(self.voters_by_health().into_iter().filter(|&it| it != self.me()));
        let go_round = async {
            self.net.outlast(GO_ROUND).await;
            FuturesUnordered::from_iter(others().into_iter().map(|it| self.stays_stalled(it))).next().await;
            self.hedged(others, self.hedge_after(GO_ROUND), ReadInstead(among)).await
        };
        tokio::select! {
            biased;
            mark = self.read_mark(among) => mark,
            mark = go_round => mark,
        }
    }

    /// Takes for ever with too few voters or arbiters.
    pub async fn read_mark(&self, among: Among) -> EntryId {
        let by = if let Among::Fewest = among { Quorum::Half } else { Quorum::Confirm };
        loop {
            if let Some(mark) = self.confirmed(by, self.unconfirmed_mark(among)).await {
                return mark;
            }
            sleep(RETRY).await;
        }
    }

    /// The latest by the voters that this peer knows, who may have been given up.
    pub async fn unconfirmed_mark(&self, among: Among) -> EntryId {
        self.settle(among, None).await
    }

    /// Returns once every later read will cover this committed entry. `None` if a recovery has come since.
    pub async fn spread_mark(&self, mark: EntryId) -> Option<EntryId> {
        self.confirmed(Quorum::Confirm, self.settle(Among::Quorum, Some(mark))).await
    }

    async fn settle(&self, among: Among, at_least: Option<EntryId>) -> EntryId {
        let mut rosters = self.roster.subscribe();
        loop {
            let roster = self.known_roster().await;
            tokio::select! {
                biased;
                mark = self.settle_among(&roster, among, at_least) => return mark,
                _ = rosters.wait_for(|now| now.as_ref().is_some_and(|now| now.index != roster.index)) => {}
            }
        }
    }

    async fn settle_among(&self, roster: &Roster, among: Among, at_least: Option<EntryId>) -> EntryId {
        let mut calls: FuturesUnordered<_> =
            roster.voters.iter().map(|&voter| self.mark_of(voter, roster.index, at_least)).collect();
        let (mut tally, mut written_back) = (Tally::new(among.of(roster.voters.len())), at_least.is_some());
        loop {
            let (voter, mark) = calls.next().await.expect("with every reply in, all have the mark");
            tally.add(voter, mark);
            let Some(wanted) = at_least.or_else(|| tally.bound()) else { continue };
            if tally.enough_have(wanted) {
                return wanted;
            }
            // The remaining replies may settle it first, but they may be of frozen voters.
            if !std::mem::replace(&mut written_back, true) {
                let behind = roster.voters.iter().filter(|&&voter| !tally.has(voter, wanted));
                calls.extend(behind.map(|&voter| self.mark_of(voter, roster.index, Some(wanted))));
            }
        }
    }

    async fn mark_of(&self, voter: PeerId, roster: u64, at_least: Option<EntryId>) -> (PeerId, EntryId) {
        let mut pause = Duration::from_millis(2);
        // Calls would pile up in front of a frozen voter, and most reads end without it.
        if !self.is_healthy(voter) {
            sleep(pause).await;
        }
        loop {
            if let Some(mark) = self.call(voter, Exchange { roster, at_least }).await {
                return (voter, mark);
            }
            sleep(pause).await;
            pause = (pause * 2).min(RETRY);
        }
    }

    pub async fn all_voters_ready(&self) -> bool {
        const LIMIT: Duration = Duration::from_secs(1);
        let Some(roster) = self.roster().filter(|roster| roster.voters.len() == VOTERS) else { return false };
        let index = roster.index;
        let ask = |&voter| async move {
            tokio::select! {
                biased;
                mark = self.call(voter, Exchange { roster: index, at_least: None }) => mark.ok_or(()),
                () = self.stays_stalled(voter) => Err(()),
            }
        };
        matches!(timeout(LIMIT, try_join_all(roster.voters.iter().map(ask))).await, Ok(Ok(_)))
    }
}
