//! The entries at the end of the best log that may have been acknowledged, though no voter knows them to be committed.
//!
//! A voter syncs its entries, but not its note of how far they are committed, so a power cut can lose the note. Keeping such
//! an entry is safe unless a later leader has committed another in its place, on which members may have acted. That commit
//! would be in 9 of 13 logs. So it cannot be if five voters answer with sound logs, since none of them is of a later
//! leader than the best. A disk that was put back to an older copy breaks this count, as it does that of an election.

use std::collections::BTreeSet;

use consensus::{Heard, LogId, best, quorum};
use net::PeerId;

/// The last entry that so many of the logs share that, with the missing logs, it may have had a quorum.
pub(super) fn shared_tail(heard: &Heard) -> Option<LogId> {
    let (_, longest, _) = best(heard)?;
    let marks = heard.values().filter_map(|it| it.ledger.as_ref()?.mark);
    if marks.into_iter().any(|mark| mark.leader_id > longest.last.leader_id) {
        return None;
    }
    let among = |voters: &BTreeSet<PeerId>| {
        let sound =
            voters.iter().filter_map(|voter| heard.get(voter)?.ledger.as_ref()).filter(|it| !it.damaged);
        shared(sound.map(|it| it.last).collect(), voters.len())
    };
    longest.voters.iter().map(among).min()?
}

/// Takes the last entry of each log that is left.
fn shared<T: Ord + Copy>(mut ends: Vec<T>, voters: usize) -> Option<T> {
    ends.sort_unstable();
    // A committed entry is missing from no more logs than this.
    ends.get(voters - quorum(voters)).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_is_kept_if_five_logs_are_left_and_no_five_lack_it() {
        assert_eq!(shared(vec![9, 9, 9, 9], 13), None, "the other nine may have overwritten it");
        assert_eq!(shared(vec![9, 7, 7, 7, 7], 13), Some(9));
        assert_eq!(shared(vec![9, 9, 9, 9, 7, 7, 7, 7], 13), Some(9));
        assert_eq!(shared(vec![9, 9, 9, 8, 7, 7, 7, 7], 13), Some(8));
    }
}
