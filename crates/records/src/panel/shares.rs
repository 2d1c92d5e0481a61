//! Asking a panel in *shares*, one for each voter, so that no one machine has to call it all.
//!
//! An aye says the same whichever voter heard it, so the ayes that several voters heard from one edition of the panel add up.
//! They are counted by seat. So an arbiter that two voters have asked counts once, and safety does not rest on how the
//! shares were dealt.

use net::PeerId;
use serde::{Deserialize, Serialize};

use super::{Ayes, Edition, MOST_ARBITERS, Panel, Panels, Quorum};

const _: () = assert!(MOST_ARBITERS <= u128::BITS as usize);

/// The ayes of some of a panel. It needs no copy of the panel to add these up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Count {
    pub edition: Edition,
    seats: u8,
    /// A bit for each seat whose aye came from the process that the panel names.
    named: u128,
    /// And for each whose aye came from any.
    any: u128,
}

/// The counts for one confirmation, apart for each edition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Counts(Vec<Count>);

impl Counts {
    pub fn add(&mut self, more: Count) {
        match self.0.iter_mut().find(|it| it.edition == more.edition) {
            Some(sum) => (sum.named, sum.any) = (sum.named | more.named, sum.any | more.any),
            None => self.0.push(more),
        }
    }

    /// An edition of which a quorum has said aye.
    pub fn carried(&self, quorum: Quorum) -> Option<Edition> {
        let has_quorum = |it: &&Count| {
            quorum.is_met(it.seats.into(), it.named.count_ones() as usize, it.any.count_ones() as usize)
        };
        self.0.iter().find(has_quorum).map(|it| it.edition)
    }
}

impl Panel {
    /// Whom `voter` asks: itself first, if it is an arbiter, and then some that do not vote. Shares differ by one at most, and
    /// are runs of the panel, so that a change of the panel makes few new connections.
    pub fn share_of(&self, voter: PeerId, voters: &[PeerId]) -> Vec<PeerId> {
        let ids = || self.0.iter().map(|it| it.id);
        let mut others = ids().filter(|id| !voters.contains(id));
        for (place, &owner) in voters.iter().enumerate() {
            let own = ids().find(|&id| id == owner);
            let size = (self.0.len() + place) / voters.len();
            let share = Vec::from_iter(own.into_iter().chain(others.by_ref()).take(size));
            if owner == voter {
                return share;
            }
        }
        Vec::new()
    }

    /// How many ayes from named processes each of so many shares must bring, for a confirmation.
    pub fn ayes_from_each(&self, shares: usize) -> usize {
        Quorum::Confirm.sizes(self.0.len()).0.div_ceil(shares.max(1))
    }
}

impl Panels {
    /// `None` during a change, which needs a quorum of two panels.
    pub fn settled(&self) -> Option<&Panel> {
        self.next.is_none().then_some(&self.sitting)
    }

    pub fn count(&self, ayes: &Ayes) -> Option<Count> {
        let Panel(arbiters) = self.settled()?;
        let mut count = Count { edition: self.edition, seats: arbiters.len() as u8, named: 0, any: 0 };
        for (seat, arbiter) in arbiters.iter().enumerate() {
            if let Some(&process) = ayes.get(&arbiter.id) {
                count.any |= 1 << seat;
                count.named |= u128::from(arbiter.process == Some(process)) << seat;
            }
        }
        Some(count)
    }
}

#[cfg(test)]
mod tests {
    use layout::log::{LOSSES, Process};

    use super::*;

    fn ayes(ids: impl IntoIterator<Item = PeerId>, process: u64) -> Ayes {
        ids.into_iter().map(|id| (id, Process(process))).collect()
    }

    fn panels(arbiters: u32) -> Panels {
        let ids = || (0..arbiters).map(PeerId);
        Panels::first(
            Panel::of(ids().map(|id| (id, String::new()))).naming(&ayes(ids(), 1), &Panel::default()),
        )
    }

    #[test]
    fn each_arbiter_is_in_one_share_and_any_nine_shares_confirm() {
        // All of the voters are arbiters, some, or none.
        for (arbiters, first_voter) in (14..=127).flat_map(|it| [(it, 0), (it, it - 6), (it, it)]) {
            let (panels, voters) = (panels(arbiters), Vec::from_iter((first_voter..).take(13).map(PeerId)));
            let mut shares = Vec::from_iter(voters.iter().map(|&it| panels.sitting.share_of(it, &voters)));
            let mut dealt = shares.concat();
            dealt.sort_unstable();
            assert_eq!(dealt, Vec::from_iter((0..arbiters).map(PeerId)));

            shares.sort_by_key(Vec::len);
            let (mut counts, enough) = (Counts::default(), panels.sitting.ayes_from_each(13 - LOSSES));
            for share in &shares[..13 - LOSSES] {
                counts.add(panels.count(&ayes(share.iter().copied().take(enough), 1)).unwrap());
            }
            assert_eq!(counts.carried(Quorum::Confirm), Some(panels.edition), "{arbiters} arbiters");
        }
    }

    #[test]
    fn counts_add_up_to_just_the_quorums_of_one_caller() {
        let panels = panels(24);
        for (said, process) in (0..=24).flat_map(|it| [(it, 1), (it, 2)]) {
            let mut counts = Counts::default();
            for overlapping in [0..said * 2 / 3, said / 3..said] {
                counts.add(panels.count(&ayes(overlapping.map(PeerId), process)).unwrap());
            }
            for quorum in [Quorum::Confirm, Quorum::Half] {
                let alone = panels.have_quorum(quorum, &ayes((0..said).map(PeerId), process));
                assert_eq!(counts.carried(quorum).is_some(), alone);
            }
        }
    }

    #[test]
    fn editions_do_not_add_up_and_a_change_is_not_counted() {
        let (old, mut counts) = (panels(24), Counts::default());
        counts.add(old.count(&ayes((0..12).map(PeerId), 1)).unwrap());
        counts.add(old.recovered_at(9).count(&ayes((12..24).map(PeerId), 1)).unwrap());
        assert_eq!(counts.carried(Quorum::Confirm), None);
        assert_eq!(old.changing_to(old.sitting.clone()).count(&ayes((0..24).map(PeerId), 1)), None);
    }
}
