//! Asking peers what they remember, and what may be concluded from that when there is no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use layout::log::LOSSES;
use net::{PeerId, Request, timing};
use serde::{Deserialize, Serialize};

use super::Seat;
use crate::raft::Vote;
use crate::raft::quorum::{FEWEST_VOTERS, quorum};
use crate::{Ledger, LogId, Roster, StateMachine};

/// It is answered outside any cluster.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey;

impl Request for Survey {
    type Reply = Standing;
    const NAME: &'static str = "catalog.survey";
}

/// The same, from a peer that has a roster.
#[derive(Serialize, Deserialize)]
pub(crate) struct SurveyWith {
    pub roster: u64,
}

impl Request for SurveyWith {
    type Reply = Standing;
    const NAME: &'static str = "catalog.survey_with";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub domain: String,
    /// `None` if it knows of no cluster.
    pub roster: Option<Arc<Roster>>,
    pub ledger: Option<Ledger>,
    pub leads: bool,
    /// A committed snapshot that it knows to be lost.
    pub alarm: Option<Snapshot>,
    /// Members of its roster that it has met at another address than the roster's. Only a leader can correct that, and
    /// voters that have all moved need to find each other before there is one.
    pub moved: Vec<(PeerId, String)>,
}

/// Answered only by a peer that runs Raft.
#[derive(Serialize, Deserialize)]
pub(crate) struct Seated;

impl Request for Seated {
    type Reply = ();
    const NAME: &'static str = "catalog.seated";
}

pub type Heard = BTreeMap<PeerId, Standing>;

/// Why the best log heard of may lack a committed entry.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("no peer that answers has a log")]
    NoLog,
    #[error("the best log is older than a known list of voters")]
    Outdated,
    #[error("under five logs answer, and after a restore so few may all be of the abandoned history")]
    TooFewCopies,
    #[error("too many voters are lost: {silent} are silent and {empty} have no sound log")]
    TooManyLost { silent: usize, empty: usize },
}

/// The peer with the most advanced log, that log, and the highest vote that anyone has cast.
pub fn best(heard: &Heard) -> Option<(PeerId, &Ledger, Vote)> {
    let ledgers = || heard.iter().filter_map(|(&peer, standing)| Some((peer, standing.ledger.as_ref()?)));
    let (peer, ledger) = ledgers().max_by_key(|(_, ledger)| ledger.last)?;
    let vote =
        ledgers().map(|(_, ledger)| ledger.vote).max_by_key(|vote| (vote.leader_id, vote.committed))?;
    Some((peer, ledger, vote))
}

/// The peers whose logs end in `last`, and so are all the same.
pub(crate) fn holders(heard: &Heard, last: LogId) -> impl Iterator<Item = PeerId> {
    let holds = move |standing: &Standing| standing.ledger.as_ref().is_some_and(|ledger| ledger.last == last);
    heard.iter().filter(move |(_, standing)| holds(standing)).map(|(&peer, _)| peer)
}

impl Ledger {
    /// The voters that it names and that did not answer.
    pub fn silent(&self, heard: &Heard) -> BTreeSet<PeerId> {
        self.voters.iter().flatten().filter(|voter| !heard.contains_key(voter)).copied().collect()
    }
}

/// [`best`], if it holds every entry committed so far. Silent voters may commit more unless they are fenced off.
///
/// A committed entry was on 9 of 13 disks, so on five of any nine that answer. While at most 4 disks are bad, one of
/// the five is heard with the entry. Old disks cannot be seen as a rule, but five empty or damaged ones show that more are bad. If the
/// voters have changed since the best log, that change was itself such an entry.
pub fn surely_best(heard: &Heard) -> Result<(PeerId, &Ledger, Vote), Doubt> {
    let (peer, ledger, vote) = best(heard).ok_or(Doubt::NoLog)?;
    if heard.values().flat_map(|standing| &standing.roster).any(|roster| roster.index > ledger.last.index) {
        return Err(Doubt::Outdated);
    }
    for voters in &ledger.voters {
        let silent = voters.iter().filter(|voter| !heard.contains_key(voter)).count();
        let empty = voters
            .iter()
            .filter_map(|voter| heard.get(voter))
            .filter(|it| it.ledger.as_ref().is_none_or(|log| log.damaged || log.predates(ledger)))
            .count();
        // At the founding only the founder has a log, and nothing has been committed.
        let founding = ledger.last.index == 0 && silent == 0;
        let too_few = voters.len() - silent < quorum(voters.len());
        if (too_few || empty >= voters.len().min(LOSSES + 1)) && !founding {
            return Err(Doubt::TooManyLost { silent, empty });
        }
    }
    Ok((peer, ledger, vote))
}

impl<S: StateMachine> Seat<S> {
    pub(crate) fn standing(&self) -> Standing {
        let voter = self.voter();
        Standing {
            domain: self.config.domain.clone(),
            roster: self.link.roster(),
            leads: voter.as_ref().is_some_and(|voter| voter.leads()),
            moved: self.moved_members(),
            alarm: self.alarm.lost(),
            ledger: voter.map(|voter| voter.ledger()).or_else(|| self.stored.lock().clone()),
        }
    }

    pub(crate) fn moved_members(&self) -> Vec<(PeerId, String)> {
        let Some(roster) = self.link.roster() else { return Vec::new() };
        let moved = |(&peer, listed): (&PeerId, &String)| {
            Some((peer, self.link.net.connected_at(peer).filter(|address| address != listed)?))
        };
        roster.members.iter().filter_map(moved).collect()
    }

    /// Asks all at once, and takes any newer roster and addresses. Peers of another cluster count as silent.
    pub async fn survey(&self, peers: impl IntoIterator<Item = PeerId>) -> Heard {
        let ask = |peer| async move {
            let call = async {
                match self.link.roster() {
                    Some(own) => self.link.net.call(peer, SurveyWith { roster: own.index }).await,
                    None => self.link.net.call(peer, Survey).await,
                }
            };
            let standing = tokio::select! {
                reply = self.link.within(timing::ANSWER, call) => reply.ok()?.ok()?,
                () = self.link.stays_stalled(peer) => return None,
            };
            standing.roster.iter().for_each(|roster| self.link.hear(roster.clone()));
            let ours = self.link.roster().map(|roster| roster.cluster);
            if standing.roster.as_ref().is_some_and(|theirs| Some(theirs.cluster) != ours) {
                return None;
            }
            for (member, address) in &standing.moved {
                if *member != self.link.me() && self.link.net.connected_at(*member).is_none() {
                    self.link.net.learn(*member, address);
                }
            }
            Some((peer, standing))
        };
        let peers: BTreeSet<PeerId> = peers.into_iter().collect();
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(super) async fn ask_informants(self: Arc<Self>) {
        let mut informant = self.link.informant.subscribe();
        while informant.changed().await.is_ok() {
            let peer = *informant.borrow_and_update();
            self.survey(peer).await;
        }
    }

    /// Whether enough voters run Raft, and answer, for a client's commit.
    pub async fn has_quorum(&self) -> bool {
        let voters = self.link.voters_by_health();
        let needed = quorum(voters.len());
        let calls: FuturesUnordered<_> = voters.iter().map(|&voter| self.link.call(voter, Seated)).collect();
        let seated = calls.filter_map(std::future::ready).take(needed).count();
        voters.len() >= FEWEST_VOTERS && self.link.within(timing::ANSWER, seated).await == Ok(needed)
    }
}
