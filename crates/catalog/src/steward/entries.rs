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
use futures::future::OptionFuture;
use parking_lot::Mutex;
use records::{Command, Proposal};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::Steward;
use crate::machine::Voter;
use crate::propose::Pending;

const SPREAD_LIMIT: Duration = Duration::from_secs(2);
/// Appends are written unconfirmed for this long after a confirmed entry, so that voters that were given up soon write nothing.
/// No answer rests on it.
const FOLLOWING: Duration = Duration::from_secs(1);

/// By [`Pending::weight`]. The delay is on top of the [`gap`].
const ENTRIES: Batching =
    Batching { size: 2048, period: Duration::from_millis(10), delay: Duration::from_millis(20) };

/// How far apart a busy leader's entries are. Whatever it holds, an entry costs thirteen syncs and 40 to 120 calls, by the size
/// of the panel. This is 25 ms for a cell of 140, and nothing beyond the period of [`ENTRIES`] in a small cluster.
fn gap(peers: usize) -> Duration {
    let gap = (Duration::from_micros(180) * peers as u32).min(Duration::from_millis(50));
    if gap > ENTRIES.period { gap } else { Duration::ZERO }
}

/// Tells many clients, whose proposals would share entries if those were fewer, from one that waits for each answer.
/// Only trying shows which it is, since evenly spaced proposals never meet by themselves.
#[derive(Default)]
struct Pace {
    lone_entries: usize,
}

impl Pace {
    /// So many lone entries in a row keep the gap, out of each so many.
    const TRIALS: (usize, usize) = (4, 64);

    fn keeps_gap_after(&mut self, proposals: usize) -> bool {
        self.lone_entries = if proposals > 1 { 0 } else { self.lone_entries + 1 };
        self.lone_entries % Self::TRIALS.1 <= Self::TRIALS.0
    }
}

fn is_join(proposal: &Proposal) -> bool {
    matches!(proposal.command, Command::Join { .. })
}

impl Steward {
    pub(super) async fn write_entries(self: Arc<Self>, voter: Arc<Voter>, waiting: mpsc::Receiver<Pending>) {
        let (last_confirmed, pace) = (Mutex::default(), Mutex::<Pace>::default());
        let gap = || gap(voter.replica.read(|state| state.common.peers.len()));
        let commit = async |batch: Vec<Pending>| {
            let next = pace.lock().keeps_gap_after(batch.len()).then(|| Instant::now() + gap());
            self.commit(&voter, batch, &last_confirmed).await;
            OptionFuture::from(next.filter(|&next| next > Instant::now()).map(sleep_until)).await;
        };
        self.link.net.clone().in_paced_batches(waiting, ENTRIES, gap, Pending::weight, commit).await;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_client_seldom_waits_and_entries_that_are_often_shared_keep_the_gap() {
        let gaps = |sizes: &[usize]| {
            let mut pace = Pace::default();
            sizes.iter().cycle().take(640).filter(|&&size| pace.keeps_gap_after(size)).count()
        };
        assert_eq!([gaps(&[1]), gaps(&[1, 1, 1, 2]), gaps(&[90])], [50, 640, 640]);
        assert_eq!([28, 140, 9000].map(|peers| gap(peers).as_millis()), [0, 25, 50]);
    }
}
