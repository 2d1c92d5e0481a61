//! What the catalog does on a peer that runs Raft: the leader turns proposals into entries, and every voter has `chores`.

mod choice;
mod chores;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use consensus::{FEWEST_VOTERS, Link, Owner};
use flow::Batching;
use futures::FutureExt;
use records::{Command, Proposal};
use tokio::sync::mpsc;

pub(crate) use self::choice::are_needlessly_crowded;
use crate::arbiters::Arbiters;
use crate::latest::Reader;
use crate::machine::{Replicated, Voter};
use crate::propose::{Outbox, Pending};
use crate::routes::Routes;

/// By [`Pending::weight`]. An entry costs the voters some seventy packets and thirteen syncs, whatever it holds.
const ENTRIES: Batching =
    Batching { size: 2048, period: Duration::from_millis(10), delay: Duration::from_millis(20) };
const SPREAD_LIMIT: Duration = Duration::from_secs(2);

/// The owner of the catalog's log.
pub(crate) struct Steward {
    pub link: Arc<Link>,
    pub routes: Arc<Routes>,
    pub arbiters: Arc<Arbiters>,
    pub reader: Arc<Reader>,
    pub outbox: Arc<Outbox>,
}

impl Owner<Replicated> for Steward {
    fn seated(self: Arc<Self>, voter: &Arc<Voter>) {
        voter.spawn(self.clone().batch(voter.clone(), self.outbox.open_inbox()));
        voter.spawn(self.clone().tend(voter.clone()));
        self.arbiters.seated(voter);
    }

    async fn may_decide(&self, voter: &Voter) -> bool {
        self.arbiters.may_decide(voter).await
    }

    async fn look_for_voters(&self) {
        self.routes.look_for_voters().await;
    }

    async fn mend_files(&self) -> io::Result<()> {
        self.arbiters.mend_stored_panels().await
    }
}

impl Steward {
    async fn batch(self: Arc<Self>, voter: Arc<Voter>, waiting: mpsc::Receiver<Pending>) {
        let commit = |batch| self.commit(&voter, batch).map(drop);
        self.link.net.clone().in_batches(waiting, ENTRIES, Pending::weight, commit).await;
    }

    async fn commit(&self, voter: &Voter, batch: Vec<Pending>) -> Option<()> {
        // Too few voters acknowledge nothing. But more are enlisted only from the cells, so until there are any, joins are written.
        let is_short = self.link.roster()?.voters.len() < FEWEST_VOTERS;
        if is_short && voter.replica.read(|state| !state.common.peers.is_empty()) {
            return None;
        }
        // An arbiter that has moved can be asked only once it has joined, so a join needs no confirmation.
        let is_join = |proposal: &Proposal| matches!(proposal.command, Command::Join { .. });
        let wanted = Vec::from_iter(batch.into_iter().filter(|pending| !pending.reply.is_closed()));
        let takes_all =
            !is_short && (wanted.iter().all(|it| is_join(&it.proposal)) || self.may_decide(voter).await);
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
        self.link.within(SPREAD_LIMIT, self.reader.spread_mark(mark)).await.ok()??;
        for (reply, receipt) in replies.into_iter().zip(receipts) {
            let _ = reply.send(receipt);
        }
        Some(())
    }
}
