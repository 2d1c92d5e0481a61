//! The leader turns proposals into entries: it writes each, spreads its mark, and only then answers.
//!
//! An entry is acknowledged only if the catalog has been confirmed since it was committed (see `arbiters::confirm`). As a rule
//! it is also confirmed before it is written, since peers act on what is committed whether or not it is acknowledged. But what
//! they do for an append is only to keep its rows. Should the voters have been given up, it is one more append in the end of the
//! log that `recover` left behind, and its client was promised nothing. So appends that follow a confirmed entry are written at once.

use std::sync::Arc;
use std::time::Duration;

use consensus::{FEWEST_VOTERS, Owner};
use flow::Batching;
use futures::FutureExt;
use parking_lot::Mutex;
use records::{Command, Proposal};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Steward;
use crate::machine::Voter;
use crate::propose::Pending;

const SPREAD_LIMIT: Duration = Duration::from_secs(2);
/// Appends are written unconfirmed for this long after a confirmed entry, so that voters that were given up soon write nothing.
/// No answer rests on it.
const FOLLOWING: Duration = Duration::from_secs(1);

/// By [`Pending::weight`]. Whatever it holds, an entry costs thirteen syncs and 40 to 120 calls, by the size of the panel. So a
/// busy leader leaves more time between them in a larger cluster. A lone proposal does not wait.
fn pace(peers: usize) -> Batching {
    let period = Duration::from_millis((peers as u64 / 5).clamp(10, 50));
    Batching { size: 2048, period, delay: 2 * period }
}

fn is_join(proposal: &Proposal) -> bool {
    matches!(proposal.command, Command::Join { .. })
}

impl Steward {
    pub(super) async fn write_entries(self: Arc<Self>, voter: Arc<Voter>, waiting: mpsc::Receiver<Pending>) {
        let last_confirmed = Mutex::default();
        let pace = || pace(voter.replica.read(|state| state.common.peers.len()));
        let commit = |batch| self.commit(&voter, batch, &last_confirmed).map(drop);
        self.link.net.clone().in_paced_batches(waiting, pace, Pending::weight, commit).await;
    }

    async fn commit(
        &self,
        voter: &Voter,
        batch: Vec<Pending>,
        last_confirmed: &Mutex<Option<Instant>>,
    ) -> Option<()> {
        // Too few voters acknowledge nothing. But more are enlisted only from the cells, so until there are any, joins are written.
        let is_short = self.link.roster()?.voters.len() < FEWEST_VOTERS;
        if is_short && voter.replica.read(|state| !state.common.peers.is_empty()) {
            return None;
        }
        let follows = last_confirmed.lock().is_some_and(|when| when.elapsed() < FOLLOWING);
        // An arbiter that has moved can be asked only once it has joined, so a join needs no confirmation.
        let goes_ahead = |it: &Proposal| is_join(it) || follows && matches!(it.command, Command::Commit(_));
        let wanted = Vec::from_iter(batch.into_iter().filter(|pending| !pending.reply.is_closed()));
        let takes_all =
            !is_short && (wanted.iter().all(|it| goes_ahead(&it.proposal)) || self.may_decide(voter).await);
        let wanted = wanted.into_iter().filter(|it| takes_all || is_join(&it.proposal));
        let (proposals, replies): (Vec<_>, Vec<_>) = wanted.map(|it| (it.proposal, it.reply)).unzip();
        if proposals.is_empty() {
            return None;
        }
        let (mark, receipts) = voter.write(&proposals).await?;
        if proposals.iter().any(is_join) {
            self.arbiters.note_join();
        }
        if is_short {
            return None;
        }
        let committed = Instant::now();
        self.link.within(SPREAD_LIMIT, self.arbiters.spread_mark(mark)).await.ok()??;
        *last_confirmed.lock() = Some(committed);
        for (reply, receipt) in replies.into_iter().zip(receipts) {
            let _ = reply.send(receipt);
        }
        Some(())
    }
}
