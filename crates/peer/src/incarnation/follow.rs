//! Whether a peer joins a later incarnation by itself: one that a restore left out, one on an old or empty disk, or a newcomer.
//!
//! A trial of a backup has a later incarnation too, and calls the real peers. But it runs at other addresses. So only those count
//! whom this peer has dialled, and who have thus taken the places of the peers that it knew. They must be five, one more than may be
//! faulty. Their catalog must have worked, so that a restore which is half done costs no log. And they must not know this peer's id by
//! another address, or this peer may be the trial.
//!
//! A peer that knows of no cluster has no log to lose, and may know just one living seed, or none. It takes a single word, but only
//! after its own incarnation has had time to find it, and a caller's only if that has this peer's seeds where this peer has them.

use std::collections::BTreeSet;
use std::time::Duration;

use layout::PARITY;
use net::{Incarnation, Outsider};
use tokio::time::Instant;

use super::saved::{Saved, Stage};

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct Own {
    pub saved: Saved,
    pub knows_a_cluster: bool,
}

#[derive(Default)]
pub(super) struct Follower {
    /// The incarnation for which too few have spoken, and since when.
    awaited: Option<(Incarnation, Instant)>,
}

impl Follower {
    pub fn choose(&mut self, own: Own, outsiders: &[Outsider], now: Instant) -> Option<Incarnation> {
        // The operator has just said which it is.
        if matches!(own.saved.stage, Stage::Declared { .. }) {
            return None;
        }
        let is_blank = !own.knows_a_cluster && own.saved.incarnation == Incarnation::FIRST;
        let of =
            |later| outsiders.iter().filter(move |it| it.said.incarnation == later && it.said.has_served);
        let dialled = |later| {
            of(later).filter(|it| it.was_dialled && (is_blank || !it.said.knows_you_elsewhere)).count()
        };
        let served = outsiders.iter().filter(|it| it.said.has_served).map(|it| it.said.incarnation);
        let later = BTreeSet::from_iter(served.filter(|&it| it > own.saved.incarnation));
        if let Some(&convincing) = later.iter().rfind(|&&it| dialled(it) > PARITY) {
            return Some(convincing);
        }
        let is_in_place = |later| of(later).any(|it| it.shares_seeds) && !of(later).any(|it| it.is_elsewhere);
        let is_likely = |&it: &Incarnation| is_blank && (dialled(it) > 0 || is_in_place(it));
        let likely = later.into_iter().filter(is_likely).max_by_key(|&it| dialled(it));
        self.awaited = likely.map(|it| self.awaited.filter(|awaited| awaited.0 == it).unwrap_or((it, now)));
        self.awaited.filter(|&(_, since)| now >= since + PATIENCE).map(|(later, _)| later)
    }
}

#[cfg(test)]
mod tests {
    use net::{PeerId, Restored};

    use super::*;

    const LATER: Incarnation = Incarnation(9);
    const MEMBER: Own = Own {
        saved: Saved { incarnation: Incarnation::FIRST, stage: Stage::Serving },
        knows_a_cluster: true,
    };
    const BLANK: Own = Own { knows_a_cluster: false, ..MEMBER };

    fn met(count: u32, change: impl Fn(&mut Outsider)) -> Vec<Outsider> {
        let said = Restored { incarnation: LATER, has_served: true, knows_you_elsewhere: false };
        let dialled = |id| Outsider {
            peer: PeerId(id),
            said,
            was_dialled: true,
            is_elsewhere: false,
            shares_seeds: false,
        };
        let mut outsiders = Vec::from_iter((0..count).map(dialled));
        outsiders.iter_mut().for_each(change);
        outsiders
    }

    /// Whether it follows at once, and after a while.
    fn follows(own: Own, outsiders: &[Outsider]) -> [bool; 2] {
        let (mut follower, start) = (Follower::default(), Instant::now());
        [start, start + PATIENCE].map(|now| follower.choose(own, outsiders, now) == Some(LATER))
    }

    #[test]
    fn a_member_follows_five_that_serve_where_it_knew_them() {
        assert_eq!(follows(MEMBER, &met(5, |_| ())), [true; 2]);
        for unconvincing in [
            met(4, |_| ()),
            met(28, |it| it.was_dialled = false),
            met(28, |it| it.said.has_served = false),
            met(28, |it| it.said.knows_you_elsewhere = true),
        ] {
            assert_eq!(follows(MEMBER, &unconvincing), [false; 2]);
        }
    }

    #[test]
    fn nobody_goes_back_or_against_the_command() {
        let declared = Stage::Declared { before: Incarnation::FIRST, last_term: 1 };
        for saved in [Saved::of(Incarnation(10), Stage::Serving), Saved::of(Incarnation(8), declared)] {
            assert_eq!(follows(Own { saved, ..BLANK }, &met(28, |_| ())), [false; 2]);
        }
    }

    #[test]
    fn a_blank_peer_takes_one_word_after_a_while_but_not_that_of_a_trial() {
        assert_eq!(follows(BLANK, &met(5, |it| it.said.knows_you_elsewhere = true)), [true; 2]);
        assert_eq!(follows(BLANK, &met(1, |_| ())), [false, true]);
        assert_eq!(
            follows(BLANK, &met(1, |it| (it.was_dialled, it.shares_seeds) = (false, true))),
            [false, true]
        );
        assert_eq!(follows(BLANK, &met(1, |it| it.was_dialled = false)), [false; 2]);
        let trial =
            met(40, |it| (it.was_dialled, it.shares_seeds, it.is_elsewhere) = (false, true, it.peer.0 < 28));
        assert_eq!(follows(BLANK, &trial), [false; 2]);
    }
}
