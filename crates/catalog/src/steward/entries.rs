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
use layout::Snapshot;
use net::timing;
use parking_lot::Mutex;
use records::{Command, Proposal, Receipt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::Steward;
use super::copies::Copies;
use crate::machine::Voter;
use crate::propose::Pending;

/// Appends are written unconfirmed for this long after a confirmed entry, so that voters that were given up soon write nothing.
/// No answer rests on it.
const FOLLOWING: Duration = Duration::from_secs(1);
/// An entry that is given up stays in the log, and its proposals will be written again. So this is far longer than anyone waits.
const LONGEST_WRITE: Duration = Duration::from_secs(10);

/// By [`Pending::weight`]. The delay is on top of the [`gap`].
const ENTRIES: Batching =
    Batching { size: 256 << 10, period: Duration::from_millis(10), delay: Duration::from_millis(20) };

/// How far apart a busy leader's entries are, on average. Whatever it holds, an entry costs thirteen syncs and 40 to 120 calls, by the size
/// of the panel. This is 25 ms for a cell of 140, and nothing beyond the period of [`ENTRIES`] in a small cluster.
fn gap(peers: usize) -> Duration {
    let gap = (Duration::from_micros(180) * peers as u32).min(Duration::from_millis(50));
    if gap > ENTRIES.period { gap } else { Duration::ZERO }
}

/// When the next entry may be written. After a pause two may follow each other at once, for the stragglers of a burst.
struct Pace {
    next: Instant,
    lone_entries: usize,
}

impl Pace {
    /// One client that waits for each answer gains nothing by the gap. But evenly spaced proposals of many never meet without
    /// it, so only trying tells the two apart. So many lone entries in a row keep the gap, out of each so many.
    const TRIALS: (usize, usize) = (6, 96);

    fn after_entry(&mut self, proposals: usize, gap: Duration, now: Instant) -> Instant {
        self.lone_entries = if proposals > 1 { 0 } else { self.lone_entries + 1 };
        let keeps_gap = self.lone_entries % Self::TRIALS.1 <= Self::TRIALS.0;
        self.next = if keeps_gap { (self.next + gap).clamp(now, now + gap) } else { now };
        self.next
    }
}

fn is_join(proposal: &Proposal) -> bool {
    matches!(proposal.command, Command::Join { .. })
}

/// The 14 reports of a seal do the same however often they come, so the log needs neither their ids nor their births. Without
/// those, and side by side, they compress to a few bytes each.
fn for_the_log(proposal: &Proposal) -> Proposal {
    match proposal.command {
        Command::Holds { .. } => Proposal::new(0, Snapshot(0), proposal.command.clone()),
        _ => proposal.clone(),
    }
}

impl Steward {
    pub(super) async fn write_entries(self: Arc<Self>, voter: Arc<Voter>, waiting: mpsc::Receiver<Pending>) {
        let (last_confirmed, pace) =
            (Mutex::default(), Mutex::new(Pace { next: Instant::now(), lone_entries: 0 }));
        let copies = Mutex::default();
        let gap = || gap(voter.replica.read(|state| state.common.peers.len()));
        let commit = async |batch: Vec<Pending>| {
            let next = pace.lock().after_entry(batch.len(), gap(), Instant::now());
            self.commit(&voter, batch, &last_confirmed, &copies).await;
            if next > Instant::now() {
                sleep_until(next).await;
            }
        };
        self.link.net.clone().in_paced_batches(waiting, ENTRIES, gap, Pending::weight, commit).await;
    }

    async fn commit(
        &self,
        voter: &Voter,
        batch: Vec<Pending>,
        last_confirmed: &Mutex<Option<Instant>>,
        copies: &Mutex<Copies>,
    ) -> Option<()> {
        self.open_log(voter).await.then_some(())?;
        // Too few voters acknowledge nothing. But more are enlisted only from the cells, so until there are any, joins are written.
        let is_short = self.link.roster()?.voters.len() < FEWEST_VOTERS;
        if is_short && voter.replica.read(|state| !state.common.peers.is_empty()) {
            return None;
        }
        let follows = last_confirmed.lock().is_some_and(|when| when.elapsed() < FOLLOWING)
            && self.leap_due_after(voter).is_none();
        // An arbiter that has moved can be asked only once it has joined, so a join needs no confirmation.
        let goes_ahead = |it: &Proposal| is_join(it) || follows && it.command.as_commit().is_some();
        let mut wanted = Vec::from_iter(batch.into_iter().filter(|pending| !pending.reply.is_closed()));
        let takes_all =
            !is_short && (wanted.iter().all(|it| goes_ahead(&it.proposal)) || self.may_decide(voter).await);
        wanted.retain(|it| takes_all || is_join(&it.proposal));
        wanted.sort_by_cached_key(|it| match it.proposal.command {
            Command::Holds { stripe, peer, .. } => Some((stripe, peer)),
            _ => None,
        });
        let now = Instant::now();
        let unless_copy = |it: Pending| {
            Some(Pending { reply: copies.lock().unless_copy(&it.proposal, it.reply, now)?, ..it })
        };
        let firsts = Vec::from_iter(wanted.into_iter().filter_map(unless_copy));
        if firsts.is_empty() {
            return None;
        }
        let decided = async {
            let limit = voter.replica.read(|state| self.rooms.limit(state));
            let proposals = Vec::from_iter(firsts.iter().map(|it| for_the_log(&it.proposal)).chain(limit));
            let (mark, receipts) = voter.write_within(LONGEST_WRITE, &proposals).await?;
            if proposals.iter().any(is_join) {
                self.arbiters.note_join();
            }
            if is_short {
                return None;
            }
            let committed = Instant::now();
            self.link.within(timing::ANSWER, self.arbiters.spread_mark(mark)).await.ok()??;
            *last_confirmed.lock() = Some(committed);
            Some(receipts)
        };
        let receipts: Vec<Receipt> = decided.await.unwrap_or_default();
        let (mut copies, now) = (copies.lock(), Instant::now());
        for (index, Pending { proposal, reply, .. }) in firsts.into_iter().enumerate() {
            let receipt = receipts.get(index).copied();
            copies.settle(&proposal, receipt, now);
            if let Some(receipt) = receipt {
                let _ = reply.send(receipt);
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The entries and the mean wait in ms, for 1,000 proposals of which the next comes at `next(came, was answered)`.
    fn play(next: impl Fn(u64, u64) -> u64) -> (usize, u64) {
        const COMMIT_MS: u64 = 5;
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut pace = Pace { next: start, lone_entries: 0 };
        let (mut comes, mut free, mut entries, mut waits) = (0, 0, 0, Vec::new());
        while waits.len() < 1000 {
            let (now, before) = (comes.max(free), waits.len());
            while comes <= now {
                waits.push(now - comes);
                comes = next(comes, now + COMMIT_MS);
            }
            let next = pace.after_entry(waits.len() - before, gap(140), start + ms(now));
            (free, entries) = ((now + COMMIT_MS).max((next - start).as_millis() as u64), entries + 1);
        }
        (entries, waits.iter().sum::<u64>() / 1000)
    }

    #[test]
    fn evenly_spaced_proposals_share_entries_and_a_lone_client_hardly_waits() {
        let (entries, wait) = play(|came, _| came + 18);
        assert!(entries < 750 && wait <= 13, "{entries} entries, {wait} ms");
        assert_eq!(play(|_, answered| answered), (1000, 1));
        assert_eq!([28, 140, 9000].map(|peers| gap(peers).as_millis()), [0, 25, 50]);
    }
}
