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
//! Voters cannot know whether `recover` has given them up. The log's owner must find that out.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use layout::log::EntryId;
use net::{PeerId, Request, timing};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::raft::quorum::quorum;
use crate::{Backoff, Link, RETRY, Roster, VOTERS};

/// How many voters a read takes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Among {
    Quorum,
    /// It gives a committed entry, which is the latest unless voters run twice.
    Majority,
}

impl Among {
    fn of(self, voters: usize) -> usize {
        match self {
            Among::Quorum => quorum(voters),
            Among::Majority => voters / 2 + 1,
        }
    }
}

/// Raises a voter's mark, and asks for it.
#[derive(Serialize, Deserialize)]
pub struct Exchange {
    pub roster: u64,
    pub at_least: Option<EntryId>,
}

impl Request for Exchange {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.exchange";
}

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

/// The latest entry by the voters that this peer knows. Or, with a committed entry, returns once every later read will cover
/// that. Takes for ever with too few voters.
pub async fn settle(link: &Link, among: Among, at_least: Option<EntryId>) -> EntryId {
    let mut rosters = link.rosters();
    loop {
        let roster = link.known_roster().await;
        tokio::select! {
            biased;
            mark = settle_among(link, &roster, among, at_least) => return mark,
            _ = rosters.wait_for(|now| now.as_ref().is_some_and(|now| now.index != roster.index)) => {}
        }
    }
}

async fn settle_among(link: &Link, roster: &Roster, among: Among, at_least: Option<EntryId>) -> EntryId {
    let mut calls: FuturesUnordered<_> =
        roster.voters.iter().map(|&voter| mark_of(link, voter, roster.index, at_least)).collect();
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
            calls.extend(behind.map(|&voter| mark_of(link, voter, roster.index, Some(wanted))));
        }
    }
}

async fn mark_of(link: &Link, voter: PeerId, roster: u64, at_least: Option<EntryId>) -> (PeerId, EntryId) {
    let mut pause = Backoff::doubling(Duration::from_millis(2), RETRY);
    // Calls would pile up in front of a frozen voter, and most reads end without it.
    if !link.is_healthy(voter) {
        sleep(pause.next_pause()).await;
    }
    loop {
        if let Some(mark) = link.call(voter, Exchange { roster, at_least }).await {
            return (voter, mark);
        }
        sleep(link.net.usual().before_asking_again(pause.next_pause())).await;
    }
}

pub async fn all_voters_ready(link: &Link) -> bool {
    let Some(roster) = link.roster().filter(|roster| roster.voters.len() == VOTERS) else { return false };
    let index = roster.index;
    let ask = |&voter| async move {
        tokio::select! {
            biased;
            mark = link.call(voter, Exchange { roster: index, at_least: None }) => mark.ok_or(()),
            () = link.stays_stalled(voter) => Err(()),
        }
    };
    matches!(timeout(timing::ANSWER_FOR_STATUS, try_join_all(roster.voters.iter().map(ask))).await, Ok(Ok(_)))
}
