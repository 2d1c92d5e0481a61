//! Telling two histories apart while there is no leader to ask, as when a peer that a restore left out starts in a blackout.
//!
//! Each peer judges only its own log, by a survey. Neither verdict can come about while at most 4 disks are bad.
//!
//! - **Its log is abandoned** if five of that log's voters have committed something else, though their logs rank no higher. A log
//!   that has worked on is on nine of its voters, so at most four of those were left out. The log is set aside.
//! - **The known roster is abandoned** if its log is surely the best and lacks that roster, and nine of the roster's voters answer.
//!   Five of any nine had the roster, and the other four can serve nobody. The peer goes back, and the rest follow (see `outlived`).

use std::sync::Arc;
use std::time::Duration;

use format::files;
use layout::log::LOSSES;
use net::PeerId;
use tokio::time::{Instant, sleep};

use super::Seat;
use super::rejoin::{LEAST_WAIT, Waiting};
use super::restored::is_not_of_the_copies;
use crate::raft::stored::FILES;
use crate::{FEWEST_VOTERS, Heard, Image, Ledger, Roster, StateMachine, quorum, surely_best};

/// As a rule a returning voter has its seat sooner.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A log says nothing of the entries before its recovery. So nine of its voters must lack the recovery, five of them with an earlier
/// log, and the earlier logs must be enough to go on from.
fn is_of_an_undone_recovery(own: &Ledger, heard: &Heard) -> bool {
    let mut earlier = heard.clone();
    earlier.values_mut().for_each(|it| (it.roster, _) = (None, it.ledger.take_if(|log| !log.predates(own))));
    let voters = heard.iter().filter(|&(&peer, _)| own.names(peer)).map(|(_, it)| it.ledger.as_ref());
    let lacking = voters.filter(|log| log.is_none_or(|log| log.predates(own)));
    lacking.clone().count() >= FEWEST_VOTERS
        && lacking.flatten().count() > LOSSES
        && surely_best(&earlier).is_ok()
}

/// Whether the log shows that its peer was replaced, and the known roster that nine more have been since. Votes go round, so
/// thousands of a fleet's peers have such a log. After a blackout their surveys would crowd the voters.
fn is_long_retired(me: PeerId, own: &Ledger, known: &Roster) -> bool {
    known.index > own.last.index
        && !known.members.contains_key(&me)
        && own.voters.last().is_some_and(|heirs| !heirs.contains(&me))
        && known.voters.iter().filter(|&&voter| own.names(voter)).count() <= LOSSES
}

impl<S: StateMachine> Seat<S> {
    pub(super) async fn watch_for_abandoned(self: Arc<Self>) {
        let (mut waiting, mut is_merely_old) = (Waiting::default(), false);
        loop {
            sleep(LOOK_EVERY).await;
            let (known, voter) = (self.link.known_roster().await, self.voter());
            is_merely_old &= voter.is_none();
            let is_well = voter
                .is_some_and(|it| it.is_in_touch() && it.replica.checkpoint().roster().index >= known.index);
            let is_in_doubt =
                |own: &Ledger| !is_well && !is_merely_old && !is_long_retired(self.link.me(), own, &known);
            let Some(own) = self.standing().ledger.filter(is_in_doubt) else {
                waiting = Waiting::default();
                continue;
            };
            let heard = self.survey_members(own.voters.iter().flatten().copied()).await;
            // A former voter has no more to judge once a leader has gone past its log.
            let has_passed = |it: &Ledger| it.last > own.last && !it.names(self.link.me());
            is_merely_old = heard.values().any(|it| it.leads && it.ledger.as_ref().is_some_and(has_passed));
            if let Some(image) = self.own_log_if_abandoned(&own, &heard).await {
                self.give_up_log(&image).await;
            } else if let Some(living) = self.roster_in_place_of(&known, heard, &mut waiting).await {
                self.go_back(&known, living).await;
            }
        }
    }

    async fn own_log_if_abandoned(&self, own: &Ledger, heard: &Heard) -> Option<Image<S>> {
        let voters = heard.iter().filter(|&(&peer, _)| own.names(peer)).flat_map(|(_, it)| &it.ledger);
        let others = Vec::from_iter(
            voters.filter(|it| it.last <= own.last && it.reached.writer() != own.reached.writer()),
        );
        (others.len() > LOSSES).then_some(())?;
        let image = self.own_image().await.ok()?.filter(|image| image.last() == own.last)?;
        let against = others.iter().filter(|it| image.contradicts(it.reached)).count();
        (against > LOSSES || is_of_an_undone_recovery(own, heard)).then_some(image)
    }

    /// `known` must be from before the survey.
    async fn roster_in_place_of(
        &self,
        known: &Roster,
        mut heard: Heard,
        waiting: &mut Waiting,
    ) -> Option<Arc<Roster>> {
        let silent = known.voters.iter().filter(|voter| !heard.contains_key(voter)).copied().collect();
        // One of them may bring the log that has the roster.
        let has_waited = waiting.note(&silent, Instant::now()) >= LEAST_WAIT || silent.is_empty();
        let logs = known.voters.iter().filter_map(|voter| heard.get(voter)?.ledger.as_ref());
        let are_enough = logs.filter(|log| !log.damaged).count() > LOSSES
            && known.voters.len() - silent.len() >= quorum(known.voters.len())
            || is_not_of_the_copies(self.link.net.incarnation(), known, &heard);
        (are_enough && (has_waited || self.voter().is_some_and(|it| it.is_in_touch()))).then_some(())?;
        heard.values_mut().for_each(|it| _ = it.roster.take_if(|it| it.index <= known.index));
        let best = self.present(heard).await.surely_best().ok()?.1.last;
        self.standing().ledger.filter(|own| own.last >= best)?;
        let own = self.own_image().await.ok()?.filter(|own| own.last() >= best)?;
        let living = own.committed_roster();
        (living.index < known.index && !own.changes_members_at(known.index)).then_some(living)
    }

    /// Leaves Raft, and sets the log aside unless it has changed since `lost` was read.
    pub(super) async fn give_up_log(&self, lost: &Image<S>) {
        self.raise_alarm(lost.committed);
        self.voter().inspect(|voter| voter.stop.cancel());
        let Ok(lock) = self.link.within(LOOK_EVERY, self.storage.files.clone().lock_owned()).await else {
            return;
        };
        let (disk, end) = (self.link.host.disk().clone(), lost.end());
        let set_aside = move || {
            let _not_rewritten = lock;
            if Image::<S>::load(&*disk, None)?.is_some_and(|found| found.end() == end) {
                tracing::warn!("this peer's log is of a history that the cluster has lost, and is set aside");
                FILES.iter().try_for_each(|name| files::set_aside(&*disk, name))?;
            }
            std::io::Result::Ok(())
        };
        if let Err(error) = self.link.host.blocking(set_aside).await {
            tracing::warn!(%error, "cannot set the catalog's log aside");
        }
        // Surveys are told what this finds.
        _ = self.own_image().await;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use layout::log::ClusterId;

    use super::*;
    use crate::LogId;
    use crate::raft::LeaderId;
    use crate::raft::ids::entry_id;
    use crate::raft::votes::abstention;

    #[test]
    fn only_a_voter_that_was_replaced_long_ago_stops_surveying() {
        // Peer 0's log ends at 100.
        let is_retired = |in_log: &[Range<u32>], index, voters: Range<u32>| {
            let last = LogId::new(LeaderId { term: 1, node_id: 0 }, 100);
            let own = Ledger {
                vote: abstention(1, PeerId(0)),
                last,
                committed: last,
                reached: entry_id(last, Default::default()),
                mark: None,
                voters: in_log.iter().map(|ids| ids.clone().map(PeerId).collect()).collect(),
                damaged: false,
            };
            let voters = Vec::from_iter(voters.map(PeerId));
            let members = voters.iter().map(|&voter| (voter, String::new())).collect();
            let known = Roster { cluster: ClusterId(1), index, voters, members, former: Default::default() };
            is_long_retired(PeerId(0), &own, &known)
        };
        let replaced = [0..13, 1..14];
        assert!(is_retired(&replaced, 200, 10..23));
        assert!(is_retired(&replaced[1..], 200, 50..63));
        assert!(!is_retired(&replaced, 200, 9..22), "five of its log's voters still vote");
        assert!(!is_retired(&replaced, 90, 50..63), "its log is later than the roster");
        assert!(!is_retired(&replaced[..1], 200, 50..63), "its log may be the living one");
        assert!(!is_retired(&[20..33, 21..34], 200, 0..13), "it votes again");
    }
}
