//! A proposal that is sent again while the leader is writing it, or just after, shares the first one's receipt.
//!
//! The state machine knows a second delivery, so nothing that is forgotten here does harm. But a log that is slow must not be
//! filled with copies for that very reason. And where an entry takes longer than a hop holds a proposal, only a copy can be answered.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use net::timing;
use records::{Command, Outcome, Proposal, Receipt};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::propose::Lane;

const MOST_DECIDED: usize = 1 << 14;

type Reply = oneshot::Sender<Receipt>;

enum Fate {
    /// With the copies that wait.
    BeingWritten(Vec<Reply>),
    Decided(Receipt),
}

#[derive(Default)]
pub(super) struct Copies {
    fates: BTreeMap<u64, Fate>,
    /// The oldest first.
    decided: VecDeque<(Instant, u64)>,
}

/// Whether no other proposal has its id. All who show one ticket have that ticket's.
fn is_tracked(proposal: &Proposal) -> bool {
    proposal.id != 0 && !matches!(proposal.command, Command::Redeem { .. })
}

/// Whether its first sending can be refused because a later one has overtaken it.
fn may_be_overtaken(proposal: &Proposal) -> bool {
    !proposal.again && (proposal.command.as_commit().is_some() || Lane::of(proposal) == Lane::Upkeep)
}

impl Copies {
    /// Gives `reply` back if the proposal must be written. [`Copies::settle`] must then follow.
    pub fn unless_copy(&mut self, proposal: &Proposal, reply: Reply, now: Instant) -> Option<Reply> {
        self.forget_old(now);
        if !is_tracked(proposal) {
            return Some(reply);
        }
        match self.fates.entry(proposal.id) {
            Entry::Vacant(first) => {
                first.insert(Fate::BeingWritten(Vec::new()));
                return Some(reply);
            }
            Entry::Occupied(first) => match first.into_mut() {
                Fate::BeingWritten(copies) => copies.push(reply),
                Fate::Decided(receipt) => _ = reply.send(*receipt),
            },
        }
        None
    }

    /// `receipt` is one that may be given out. Copies that get none are sent again.
    pub fn settle(&mut self, proposal: &Proposal, receipt: Option<Receipt>, now: Instant) {
        let fate = is_tracked(proposal).then(|| self.fates.remove(&proposal.id)).flatten();
        let Some(Fate::BeingWritten(copies)) = fate else { return };
        let holds_for_all = |(_, verdict): &Receipt| {
            !may_be_overtaken(proposal) || !matches!(verdict, Some(Outcome::Refused(_)))
        };
        if let Some(receipt) = receipt.filter(holds_for_all) {
            copies.into_iter().for_each(|copy| _ = copy.send(receipt));
            self.fates.insert(proposal.id, Fate::Decided(receipt));
            self.decided.push_back((now, proposal.id));
        }
    }

    fn forget_old(&mut self, now: Instant) {
        while let Some(&(when, id)) = self.decided.front()
            && (now - when > timing::ANSWER || self.decided.len() > MOST_DECIDED)
        {
            self.decided.pop_front();
            self.fates.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use layout::{GroupId, Snapshot, StripeId};
    use net::PeerId;
    use records::Refusal;

    use super::*;

    const DONE: Receipt = (Snapshot(7), Some(Outcome::Done));
    const REFUSED: Receipt = (Snapshot(7), Some(Outcome::Refused(Refusal::Outdated)));

    fn report(id: u64, again: bool) -> Proposal {
        let command = Command::Holds { stripe: StripeId(1), group: GroupId(1), peer: PeerId(1), moves: 0 };
        Proposal { id, born: Snapshot(1), again, command }
    }

    /// `None` if it must be written.
    fn send(copies: &mut Copies, proposal: &Proposal, now: Instant) -> Option<oneshot::Receiver<Receipt>> {
        let (reply, receipt) = oneshot::channel();
        copies.unless_copy(proposal, reply, now).is_none().then_some(receipt)
    }

    #[test]
    fn copies_wait_for_the_first_and_are_not_written_until_it_is_forgotten() {
        let (mut copies, now) = (Copies::default(), Instant::now());
        assert!(send(&mut copies, &report(1, false), now).is_none());
        assert!(send(&mut copies, &report(2, true), now).is_none());
        let mut early = send(&mut copies, &report(1, true), now).unwrap();
        assert!(early.try_recv().is_err());
        copies.settle(&report(1, false), Some(DONE), now);
        let mut late = send(&mut copies, &report(1, true), now).unwrap();
        assert_eq!([early.try_recv(), late.try_recv()], [Ok(DONE), Ok(DONE)]);
        assert!(send(&mut copies, &report(1, true), now + timing::DECISION).is_none());
    }

    #[test]
    fn neither_a_failure_nor_the_refusal_of_a_first_sending_is_shared() {
        for (again, receipt, shared) in
            [(true, None, None), (false, Some(REFUSED), None), (true, Some(REFUSED), Some(REFUSED))]
        {
            let (mut copies, now) = (Copies::default(), Instant::now());
            send(&mut copies, &report(1, again), now);
            let mut copy = send(&mut copies, &report(1, true), now).unwrap();
            copies.settle(&report(1, again), receipt, now);
            assert_eq!(copy.try_recv(), shared.ok_or(oneshot::error::TryRecvError::Closed));
            assert_eq!(send(&mut copies, &report(1, true), now).is_some(), shared.is_some());
        }
    }

    #[test]
    fn the_copy_of_a_change_gets_the_first_verdict_whatever_that_is() {
        for receipt in [DONE, REFUSED] {
            let (mut copies, now) = (Copies::default(), Instant::now());
            let change = Proposal::new(1, Snapshot(1), Command::ResumeExpiry);
            assert!(send(&mut copies, &change, now).is_none());
            let mut copy = send(&mut copies, &change, now).unwrap();
            copies.settle(&change, Some(receipt), now);
            assert_eq!(copy.try_recv(), Ok(receipt));
        }
    }

    #[test]
    fn commands_that_may_share_an_id_are_all_written() {
        let (mut copies, now) = (Copies::default(), Instant::now());
        for peer in [1, 2].map(PeerId) {
            let proposal = Proposal::new(0, Snapshot(0), Command::SetStopping { peer });
            assert!(send(&mut copies, &proposal, now).is_none());
        }
    }
}
