//! The latest snapshot, read from a majority of the voters so that a frozen leader delays no query.
//!
//! Each voter keeps a *mark*: the highest committed entry that it has applied or been told of. A snapshot is
//! given to a client only once a majority has a mark that high, whether by an acknowledgement or by a read
//! (this is the register of Attiya, Bar-Noy and Dolev). Any later majority then has a voter who knows.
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
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::VOTERS;
use crate::node::{Node, RETRY};
use crate::roster::Roster;
use crate::voter::LogId;

/// Raises a voter's mark, and asks for it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Exchange {
    roster: u64,
    at_least: Option<LogId>,
}

impl Request for Exchange {
    type Reply = LogId;
    const NAME: &'static str = "catalog.exchange";
}

/// Asks a feeder to read the latest snapshot. Its read begins after the caller's and ends before it, so it will do.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadFor;

impl Request for ReadFor {
    type Reply = LogId;
    const NAME: &'static str = "catalog.read_for";
}

/// How long a read waits for one feeder before it asks another too.
const HEDGE: Duration = Duration::from_millis(15);
/// Long enough for a ping or a dial to be overdue.
const WATCH: Duration = Duration::from_millis(500);

/// The replies to one read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tally<M> {
    voters: usize,
    /// Each voter's lowest and highest reply.
    marks: BTreeMap<PeerId, (M, M)>,
}

impl<M: Copy + Ord> Tally<M> {
    pub fn new(voters: usize) -> Self {
        Tally { voters, marks: BTreeMap::new() }
    }

    pub fn add(&mut self, voter: PeerId, mark: M) {
        let (lowest, highest) = self.marks.entry(voter).or_insert((mark, mark));
        (*lowest, *highest) = (mark.min(*lowest), mark.max(*highest));
    }

    /// The highest mark that a majority can have had when the read began, supposing the worst of those who
    /// have not answered. It starts as the maximum of a majority, and falls to the median of all.
    pub fn bound(&self) -> Option<M> {
        let mut lowest: Vec<M> = self.marks.values().map(|&(lowest, _)| lowest).collect();
        lowest.sort_unstable();
        lowest.get(self.voters - self.majority()).copied()
    }

    pub fn has(&self, voter: PeerId, mark: M) -> bool {
        self.marks.get(&voter).is_some_and(|&(_, highest)| highest >= mark)
    }

    pub fn majority_has(&self, mark: M) -> bool {
        self.marks.values().filter(|&&(_, highest)| highest >= mark).count() >= self.majority()
    }

    fn majority(&self) -> usize {
        self.voters / 2 + 1
    }
}

impl Node {
    pub async fn exchange(self: Arc<Self>, _: PeerId, request: Exchange) -> Option<LogId> {
        self.roster().filter(|roster| roster.index == request.roster && self.is_at_home_in(roster))?;
        self.voter()?.raise_mark(request.roster, request.at_least)
    }

    pub async fn read_for(self: Arc<Self>, _: PeerId, _: ReadFor) -> Option<LogId> {
        Some(self.read_mark().await)
    }

    /// Like [`Node::read_mark`], but through a feeder if there is one: it is connected to the voters already.
    pub async fn latest(&self) -> LogId {
        let itself = async {
            while !self.go_betweens().is_empty() {
                sleep(self.hedge_after(RETRY)).await;
                // Nobody is known to be silent unless somebody watches.
                let stalls = self.go_betweens().into_iter().map(|feeder| self.net.stalled(feeder));
                _ = timeout(WATCH.max(self.net.timeout() * 2), join_all(stalls)).await;
            }
            self.read_mark().await
        };
        tokio::select! {
            biased;
            mark = itself => mark,
            mark = self.hedged(|| self.go_betweens(), self.hedge_after(HEDGE), ReadFor) => mark,
            never = self.doubt_feeders() => never,
        }
    }

    /// Takes for ever without a majority, or without a quorum of the arbiters.
    pub async fn read_mark(&self) -> LogId {
        loop {
            if let Some(mark) = self.confirmed(self.unconfirmed_mark()).await {
                return mark;
            }
            sleep(RETRY).await;
        }
    }

    /// The latest by the voters that this peer knows, who may have been given up.
    pub async fn unconfirmed_mark(&self) -> LogId {
        self.settle(None).await
    }

    /// Returns once every later read will cover this committed entry. `None` if a recovery has come since.
    pub async fn spread_mark(&self, mark: LogId) -> Option<LogId> {
        self.confirmed(self.settle(Some(mark))).await
    }

    async fn settle(&self, at_least: Option<LogId>) -> LogId {
        let mut rosters = self.roster.subscribe();
        loop {
            let roster = self.known_roster().await;
            tokio::select! {
                biased;
                mark = self.settle_among(&roster, at_least) => return mark,
                _ = rosters.wait_for(|now| now.as_ref().is_some_and(|now| now.index != roster.index)) => {}
            }
        }
    }

    async fn settle_among(&self, roster: &Roster, at_least: Option<LogId>) -> LogId {
        let mut calls: FuturesUnordered<_> =
            roster.voters.iter().map(|&voter| self.mark_of(voter, roster.index, at_least)).collect();
        let (mut tally, mut written_back) = (Tally::new(roster.voters.len()), at_least.is_some());
        loop {
            let (voter, mark) = calls.next().await.expect("with every reply in, a majority has the median");
            tally.add(voter, mark);
            let Some(wanted) = at_least.or_else(|| tally.bound()) else { continue };
            if tally.majority_has(wanted) {
                return wanted;
            }
            // The remaining replies usually settle it first, but they may be of frozen voters.
            if !std::mem::replace(&mut written_back, true) {
                let behind = roster.voters.iter().filter(|&&voter| !tally.has(voter, wanted));
                calls.extend(behind.map(|&voter| self.mark_of(voter, roster.index, Some(wanted))));
            }
        }
    }

    async fn mark_of(&self, voter: PeerId, roster: u64, at_least: Option<LogId>) -> (PeerId, LogId) {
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
