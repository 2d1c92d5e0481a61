//! How a voter comes back. It never simply resumes: a disk that has gone back looks healthy from inside.
//!
//! It stays out of Raft until it has copied a log that surely holds all it may have forgotten, with a vote at
//! least as high as any of its own that still matters. There are two ways to be sure.
//!
//! - **Through a leader**, which commits a new entry without this voter. Every earlier commit is in that
//!   leader's log. And a candidate that this voter once backed can no longer win: its log lacks the new entry,
//!   and its majority would overlap the one that has it.
//! - **From all the voters**, when too many have restarted for there to be a leader: see `survey`. This is
//!   safe while at most 4 disks are old or empty, and waits while it cannot know.
//!
//! A new voter comes in the same way. `model` checks both ways, and that plain resuming loses commits.

use std::sync::Arc;

use net::{PeerId, Request};
use serde::{Deserialize, Serialize};

use super::image::Image;
use super::survey::{Doubt, Heard, surely_best};
use super::{LogId, Vote};
use crate::node::Node;

/// Asks the leader to commit an empty entry.
#[derive(Serialize, Deserialize)]
pub(super) struct Barrier;

impl Request for Barrier {
    type Reply = LogId;
    const NAME: &'static str = "catalog.barrier";
}

/// What a voter may start from.
pub(super) struct Permit {
    pub image: Image,
    /// An entry committed since this process began, if that is how it got in.
    pub barrier: Option<LogId>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Setback {
    #[error("no leader answers, and {0}; if that is for good, run `shardcount recover`")]
    Leaderless(Doubt),
    #[error("the leader {0} cannot commit, and {1}; if that is for good, run `shardcount recover`")]
    CannotCommit(PeerId, Doubt),
    #[error("the log of {0} could not be copied")]
    CopyFailed(PeerId),
}

impl Node {
    pub(super) async fn answer_barrier(self: Arc<Self>, _: PeerId, _: Barrier) -> Option<LogId> {
        Some(self.voter()?.write(&self, &[]).await?.0)
    }

    pub(super) async fn barrier(&self, leader: PeerId) -> Option<LogId> {
        tokio::select! {
            committed = self.call(leader, Barrier) => committed,
            () = self.stays_stalled(leader) => None,
        }
    }

    /// Surveys the roster's members, and those whom their logs name.
    pub(super) async fn survey_members(&self, others: impl IntoIterator<Item = PeerId>) -> Heard {
        let members = self.known_roster().await.members.clone().into_keys();
        let asked: Vec<PeerId> = members.chain(others).chain([self.me()]).collect();
        let mut heard = self.survey(asked.clone()).await;
        let named =
            heard.values().flat_map(|it| &it.ledger).flat_map(|ledger| ledger.voters.iter().flatten());
        let unasked: Vec<PeerId> = named.filter(|peer| !asked.contains(peer)).copied().collect();
        heard.extend(self.survey(unasked).await);
        heard
    }

    /// One attempt.
    pub(super) async fn rejoin(&self) -> Result<Permit, Setback> {
        let heard = self.survey_members([]).await;
        let leaders = heard.iter().filter(|(_, standing)| standing.leads);
        let leader =
            leaders.max_by_key(|(_, it)| it.ledger.as_ref().map(|it| it.vote.leader_id)).map(|(&it, _)| it);
        if let Some(leader) = leader
            && let Some(barrier) = self.barrier(leader).await
        {
            let image = self.copy(leader, barrier, None).await.ok_or(Setback::CopyFailed(leader))?;
            return Ok(Permit { image, barrier: Some(barrier) });
        }
        let (source, ledger, vote) = surely_best(&heard).map_err(|doubt| match leader {
            Some(leader) => Setback::CannotCommit(leader, doubt),
            None => Setback::Leaderless(doubt),
        })?;
        let image = self.copy(source, ledger.last, Some(vote)).await.ok_or(Setback::CopyFailed(source))?;
        Ok(Permit { image, barrier: None })
    }

    async fn copy(&self, source: PeerId, at_least: LogId, promised: Option<Vote>) -> Option<Image> {
        let mut image = self.fetch_image(source).await.filter(|image| image.last() >= at_least)?;
        // The checkpoint on disk must never go back, or a crash could leave a gap before the log.
        if let Some(own) = self.own_image().await.ok()?
            && own.checkpoint.last > image.checkpoint.last
        {
            image = Image::new(Some(image.vote), own.checkpoint, image.entries);
        }
        image.vote = promised.filter(|promised| *promised > image.vote).unwrap_or(image.vote);
        // If it was the leader, it is no longer.
        image.vote.committed &= image.vote.leader_id.node_id != self.me().0;
        Some(image)
    }
}
