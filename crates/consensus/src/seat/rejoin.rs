//! How a voter comes back. It never simply resumes: a disk that has gone back looks healthy from inside.
//!
//! It stays out of Raft until it has copied a log that surely holds all it may have forgotten, with a vote at
//! least as high as any of its own that still matters. There are two ways to be sure.
//!
//! - **Through a leader**, which commits a new entry without this voter. Every earlier commit is in that
//!   leader's log. And a candidate that this voter once backed can no longer win: its log lacks the new entry,
//!   and its quorum would overlap the one that has it.
//! - **From a survey**, when too many have restarted for there to be a leader: it copies the best log among the
//!   voters that answer (see `survey`). It waits a while for all 13, and then fences off the silent (see `fence`).
//!   It takes 9 that answer, and is safe while at most 4 disks are bad (see `quorum`). Past that it waits if it can
//!   tell, and `alarm` speaks up later if it could not.
//!
//! A new voter comes in the same way. `model` checks both ways, and that plain resuming loses commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use layout::log::{EntryId, LOSSES};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::fence::MARGIN;
use super::restored::Present;
use super::survey::{Doubt, Heard, holders, surely_best};
use super::unfinished::Unfinished;
use super::{Owner, Seat};
use crate::raft::Vote;
use crate::raft::ids::log_id;
use crate::raft::votes::abstention;
use crate::{Checkpoint, Image, Ledger, LogId, StateMachine};

/// The least wait for silent voters. Each that comes in time makes room for one more old disk.
pub(super) const LEAST_WAIT: Duration = Duration::from_secs(10);

/// The most that one survey adds to that wait. If it took longer, this peer may have been frozen, and heard nobody.
const MOST_PER_SURVEY: Duration = Duration::from_secs(2);

/// How many logs are tried after one barrier.
const MOST_SOURCES: usize = 3;

/// How long each silent voter has been asked in vain.
#[derive(Default)]
pub(crate) struct Waiting {
    surveyed: Option<Instant>,
    silent_for: BTreeMap<PeerId, Duration>,
    /// Those whose logs could not be copied, and since when that has been tried.
    failing: BTreeMap<PeerId, Instant>,
}

impl Waiting {
    /// A voter that answers but cannot deliver its log counts as silent after a while, if the rest are enough.
    fn pass_over_failing(&self, heard: Heard, now: Instant) -> Heard {
        let mut rest = heard.clone();
        rest.retain(|peer, _| self.failing.get(peer).is_none_or(|&since| now - since < LEAST_WAIT));
        if surely_best(&rest).is_ok() { rest } else { heard }
    }

    /// Takes in a survey, and returns the shortest wait among those who were silent in it.
    pub(super) fn note(&mut self, silent: &BTreeSet<PeerId>, now: Instant) -> Duration {
        let span = self.surveyed.replace(now).map_or(Duration::ZERO, |last| MOST_PER_SURVEY.min(now - last));
        let waited = |peer| self.silent_for.get(peer).map_or(Duration::ZERO, |&before| before + span);
        self.silent_for = silent.iter().map(|peer| (*peer, waited(peer))).collect();
        self.silent_for.values().copied().min().unwrap_or_default()
    }
}

/// Asks the leader to commit an empty entry, which it does only if it [may decide](Owner::may_decide).
#[derive(Serialize, Deserialize)]
pub(crate) struct Barrier;

impl Request for Barrier {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.barrier";
}

/// What a voter may start from.
pub(crate) struct Permit<S> {
    pub image: Image<S>,
    /// An entry committed since this process began, if that is how it got in.
    pub barrier: Option<EntryId>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum RejoinError {
    #[error("no leader can commit, and {0}; if that is for good, run `shardcount recover`")]
    Unsure(#[from] Doubt),
    #[error("no leader can commit; waiting a little for the voters {0:?}")]
    Waiting(BTreeSet<PeerId>),
    #[error(
        "no leader can commit, and the voters {0:?} may still run where they were; if they are off for good, run `shardcount recover`"
    )]
    MayRunElsewhere(BTreeSet<PeerId>),
    #[error(
        "the best log is of an unfinished `recover` that under five other peers know of; a restore may have undone it"
    )]
    MayBeUndone,
    #[error("the log could not be copied from {0:?}")]
    CopyFailed(Vec<PeerId>),
}

impl<S: StateMachine> Seat<S> {
    pub(crate) async fn commit_barrier(&self, owner: &impl Owner<S>) -> Option<EntryId> {
        let voter = self.voter()?;
        owner.may_decide(&voter).await.then_some(())?;
        Some(voter.write(&[]).await?.0)
    }

    /// An entry that `leader` has committed since this call began.
    pub async fn barrier(&self, leader: PeerId) -> Option<EntryId> {
        tokio::select! {
            committed = self.link.call(leader, Barrier) => committed,
            () = self.link.stays_stalled(leader) => None,
        }
    }

    /// Surveys the roster's members, and those whom their logs name.
    pub async fn survey_members(&self, others: impl IntoIterator<Item = PeerId>) -> Heard {
        let members = self.link.known_roster().await.members.clone().into_keys();
        let asked: Vec<PeerId> = members.chain(others).chain([self.link.me()]).collect();
        let mut heard = self.survey(asked.clone()).await;
        let named =
            heard.values().flat_map(|it| &it.ledger).flat_map(|ledger| ledger.voters.iter().flatten());
        let unasked: Vec<PeerId> = named.filter(|peer| !asked.contains(peer)).copied().collect();
        heard.extend(self.survey(unasked).await);
        heard
    }

    /// One attempt. `waiting` covers the attempts since nothing but silent or slow voters has kept this one out.
    pub(crate) async fn rejoin(
        &self,
        owner: &impl Owner<S>,
        waiting: &mut Waiting,
    ) -> Result<Permit<S>, RejoinError> {
        let mut so_far = std::mem::take(waiting);
        let heard = self.survey_members([]).await;
        let leaders = heard.iter().filter(|(_, standing)| standing.leads);
        let leader =
            leaders.max_by_key(|(_, it)| it.ledger.as_ref().map(|it| it.vote.leader_id)).map(|(&it, _)| it);
        if let Some(leader) = leader
            && let Some(barrier) = self.barrier(leader).await
        {
            // Any log that has the barrier has all before it. Only the leader's is sure to have it.
            let followers = heard
                .iter()
                .filter(|&(&peer, it)| peer != leader && peer != self.link.me() && it.ledger.is_some());
            let mut sources = self.link.by_health(followers.map(|(&peer, _)| peer));
            sources.insert(0, leader);
            sources.truncate(MOST_SOURCES);
            let mut image = self.fetch_from(sources, log_id(barrier)).await?;
            match self.own_checkpoint_beyond(&image).await? {
                // The leader has all that was committed before the barrier, unless too many disks have gone back.
                Some(own) if !image.ids().any(|id| id == own.id()) => self.raise_alarm(own.last),
                Some(own) => image = Image::new(Some(image.vote), own, image.entries),
                None => {}
            }
            return Ok(Permit { image: self.not_leading(image), barrier: Some(barrier) });
        }
        let (began, heard) = (Instant::now(), so_far.pass_over_failing(heard, Instant::now()));
        let outcome = self.rejoin_without_leader(heard, &mut so_far).await;
        if let Err(RejoinError::CopyFailed(sources)) = &outcome {
            for &source in sources.iter().filter(|&&source| source != self.link.me()) {
                so_far.failing.entry(source).or_insert(began);
            }
        }
        if !matches!(outcome, Ok(_) | Err(RejoinError::Unsure(_))) {
            *waiting = so_far;
        }
        let permit = outcome?;
        if let Some(recovery) = Unfinished::of_log(&permit.image)
            && !self.is_remembered(owner, &recovery, Some(&permit.image.checkpoint.state)).await
        {
            return Err(RejoinError::MayBeUndone);
        }
        Ok(permit)
    }

    async fn rejoin_without_leader(
        &self,
        heard: Heard,
        waiting: &mut Waiting,
    ) -> Result<Permit<S>, RejoinError> {
        let present = self.present(heard.clone()).await;
        let (_, ledger, vote) = present.surely_best()?;
        let silent = ledger.silent(&heard);
        // Status needs only a majority. If these are one, and merely cut off, they would never hear of what is committed here.
        let elsewhere = &silent | &self.started_afresh_elsewhere(&heard);
        if ledger.voters.iter().any(|voters| voters.intersection(&elsewhere).count() > voters.len() / 2) {
            return Err(RejoinError::MayRunElsewhere(elsewhere));
        }
        // A voter is given up no sooner here than a leader would give it up.
        let waited = waiting.note(&silent, Instant::now());
        if silent.is_empty() {
            return self.copy_best(&heard, vote).await;
        }
        if waited < LEAST_WAIT.max(self.config.voter_grace) {
            return Err(RejoinError::Waiting(silent));
        }
        let term = vote.leader_id.term + MARGIN;
        tracing::warn!(?silent, term, "going on without some of the catalog's voters");
        let fenced = self.fence(term, heard.into_keys()).await;
        self.copy_best(&fenced, abstention(term, self.link.me())).await
    }

    /// Members that answer from a new address and without a log. Nothing shows that their earlier processes have ended.
    fn started_afresh_elsewhere(&self, heard: &Heard) -> BTreeSet<PeerId> {
        let mut moved = BTreeSet::from_iter(self.moved_members().into_iter().map(|(peer, _)| peer));
        moved.extend(
            self.link.roster().filter(|roster| !self.link.is_at_home_in(roster)).map(|_| self.link.me()),
        );
        moved.retain(|peer| heard.get(peer).is_some_and(|standing| standing.ledger.is_none()));
        moved
    }

    async fn copy_best(&self, heard: &Heard, promised: Vote) -> Result<Permit<S>, RejoinError> {
        let present @ Present { heard, passed_over, .. } = &self.present(heard.clone()).await;
        let (_, ledger, vote) = present.surely_best()?;
        let vote = if promised > vote { promised } else { vote };
        let sources = holders(heard, ledger.last).filter(|peer| !passed_over.contains(peer));
        let mut image = self.fetch_from(self.link.by_health(sources), ledger.last).await?;
        if let Some(rest) = without_those_left_behind(heard, &image) {
            let last = surely_best(&rest)?.1.last;
            self.raise_alarm(ledger.committed);
            image = self.fetch_from(self.link.by_health(holders(&rest, last)), last).await?;
        } else if let Some(own) = self.own_checkpoint_beyond(&image).await?
            && !image.contradicts(own.id())
            && (!passed_over.contains(&self.link.me()) || image.ids().any(|id| id == own.id()))
        {
            image = Image::new(Some(image.vote), own, image.entries);
        }
        if vote > image.vote {
            image.vote = vote;
        }
        Ok(Permit { image: self.not_leading(image), barrier: None })
    }

    async fn fetch_from(&self, sources: Vec<PeerId>, at_least: LogId) -> Result<Image<S>, RejoinError> {
        self.fetch_any(sources.clone(), at_least).await.ok_or(RejoinError::CopyFailed(sources))
    }

    /// Within one history the checkpoint on disk must never go back, or a crash could leave a gap before the log.
    async fn own_checkpoint_beyond(&self, image: &Image<S>) -> Result<Option<Checkpoint<S>>, RejoinError> {
        let own = self.own_checkpoint_after(&image.checkpoint).await;
        own.map_err(|_| RejoinError::CopyFailed(vec![self.link.me()]))
    }

    /// If it was the leader, it is no longer.
    fn not_leading(&self, mut image: Image<S>) -> Image<S> {
        image.vote.committed &= image.vote.leader_id.node_id != self.link.me().0;
        image
    }
}

/// What was heard, less the logs that rank higher than five others though they lack what those have committed. Then a
/// quorum's disks had gone back, and it has worked on since: it cannot have left five out. `None` if `best` is not such a log.
pub fn without_those_left_behind<S: StateMachine>(heard: &Heard, best: &Image<S>) -> Option<Heard> {
    let ledgers = heard.values().flat_map(|standing| &standing.ledger);
    let others: Vec<_> = ledgers.filter(|ledger| best.contradicts(ledger.reached)).collect();
    let theirs = others.iter().max_by_key(|ledger| ledger.last)?;
    (others.len() > LOSSES).then(|| {
        let mut rest = heard.clone();
        // Two histories can end in the same id.
        let is_left_behind = |ledger: &Ledger| {
            ledger.last > theirs.last || ledger.last == best.last() && !best.contradicts(ledger.reached)
        };
        for standing in rest.values_mut() {
            if standing.ledger.take_if(|ledger| is_left_behind(ledger)).is_some() {
                standing.roster = None;
            }
        }
        rest
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_in_which_a_voter_was_asked_counts_as_its_silence() {
        let (mut waiting, start) = (Waiting::default(), Instant::now());
        let mut survey = |second, silent: &[u32]| {
            let silent = silent.iter().copied().map(PeerId).collect();
            waiting.note(&silent, start + Duration::from_secs(second)).as_secs()
        };
        assert_eq!([survey(0, &[4]), survey(1, &[4])], [0, 1]);
        assert_eq!(survey(60, &[4]), 3, "this peer was frozen");
        assert_eq!(survey(61, &[0, 4]), 0, "another has missed only one survey");
        assert_eq!(survey(62, &[4]), 5);
    }
}
