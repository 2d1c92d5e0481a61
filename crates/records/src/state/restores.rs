//! The numbers after a restore that the operator has declared (see `numbering`).

use std::time::Duration;

use layout::Snapshot;

use super::State;
use crate::change::CommonChange;

impl State {
    pub fn last_append(&self) -> Snapshot {
        let stripes = self.holdings.values().flat_map(|holdings| holdings.stripes.iter());
        stripes.map(|stripe| stripe.last).fold(self.newest_deleted, Snapshot::max)
    }

    /// The abandoned history has used the places after `old_end` too, so even those before this entry get new numbers.
    /// A second leap is at this entry, since views up to it have yet to hear of the first.
    ///
    /// Older programs cannot decode the entry. The restore has kept them out so far, and the floor does from here on.
    pub(super) fn leap_past(
        &mut self,
        to: format::Version,
        number: u64,
        old_end: Snapshot,
        since_1970: Duration,
        chance: u64,
    ) {
        self.finalize_up_to(to);
        let numbers = &self.common.lost;
        if !numbers.must_leap_past(number) || !self.may_leap_after(old_end) {
            return;
        }
        let (first, time) = (Snapshot(old_end.0 + 1), numbers.time_past(number, since_1970, chance));
        if first < self.snapshot {
            let offset = numbers.next_offset(time, chance);
            self.change_common(CommonChange::Leap { at: first, offset });
        }
        let offset = self.common.lost.next_offset(time, 0);
        self.change_common(CommonChange::Leap { at: self.snapshot, offset });
        self.leap_stripe_ids(chance);
    }
}

#[cfg(test)]
mod tests {
    use format::Gate;

    use super::*;
    use crate::{Command, Proposal};

    #[test]
    fn it_finalizes_version_4_and_two_restores_with_one_number_share_no_snapshot() {
        let offsets = [1 << 20, 1 << 21].map(|chance| {
            let (mut state, number, old_end) = (State::default(), 10_u64.pow(14), Snapshot(5));
            state.common.gate = Gate::at(format::V3);
            let leap = Command::LeapPast { number, old_end, since_1970: Duration::ZERO, chance };
            state.apply(Snapshot(9), vec![Proposal::new(0, old_end, leap)]);
            assert_eq!(state.common.gate, Gate::at(format::V4));
            assert_eq!(state.common.lost.numbered(6), None);
            state.common.lost.offset()
        });
        assert!(offsets[1] > offsets[0] + 1_000_000);
    }

    #[test]
    fn the_leap_renumbers_all_after_the_copies_and_a_second_copy_of_it_nothing() {
        let (mut state, number, old_end) = (State::default(), 10_u64.pow(14), Snapshot(5));
        state.common.gate = Gate::at(format::V4);
        let leap = || Command::LeapPast { number, old_end, since_1970: Duration::ZERO, chance: 0 };
        let mut numbers_after_leap_at = |at| {
            state.apply(Snapshot(at), vec![Proposal::new(0, old_end, leap())]);
            assert_eq!(state.common.lost.last_leap(), Snapshot(9));
            [5, 6, 9].map(|place| state.common.lost.number_of(Snapshot(place)))
        };
        let numbers = numbers_after_leap_at(9);
        assert!(numbers[0] == 5 && number < numbers[1] && numbers[1] < numbers[2]);
        assert_eq!(numbers_after_leap_at(10), numbers);
    }
}
