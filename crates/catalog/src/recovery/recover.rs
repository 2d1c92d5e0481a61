//! The operator's way out when the voters cannot know that they have every commit, and so refuse.
//!
//! The best log among those who answer becomes the catalog, with this peer as its only voter until the leader
//! has enlisted others. Terms, snapshots and ids leap ahead, so none that was given out is used again. Of two
//! peers that try this at once, `claim` lets one go on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use consensus::{
    GAP, Heard, Image, LogId, Present, RETRY, Roster, VOTERS, best, surely_best, without_those_left_behind,
};
use futures::TryFutureExt;
use layout::log::EntryId;
use layout::{Snapshot, Table};
use net::PeerId;
use records::panel::Panel;
use records::{Access, Author, Command, Cuts, State};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::Recovery;
use super::tail::shared_tail;
use crate::arbiters::Claim;
use crate::latest::{Way, Witnesses};
use crate::machine::Replicated;

/// Long enough for an election.
const LAST_CHANCE: Duration = Duration::from_secs(5);
/// Long enough for voters that can come back by themselves to have done so.
const LAST_CHANCE_TO_REJOIN: Duration = Duration::from_secs(30);
const TOKENS_FRESH: Duration = Duration::from_secs(2);
const START_LIMIT: Duration = Duration::from_secs(20);
/// A voter that is just leaving its seat may name an entry that never reaches its disk, so a copy can fail and then succeed.
const MOST_COPIES: usize = 3;
const MOST_DRAWS: usize = 3;
/// As a rule a voter is added in under a second.
const NEXT_VOTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize)]
pub struct Recovered {
    /// The peer whose log was taken.
    pub source: PeerId,
    /// Appends acknowledged after this snapshot, if there were any, go to the trash.
    pub kept: Snapshot,
    /// What clients call that.
    pub kept_number: u64,
    /// The first snapshot after those that were given up.
    pub resumed: Snapshot,
    /// The voters that were given up.
    pub silent: Vec<PeerId>,
    /// Those in use or in the trash, with the columns and labels that were kept.
    #[serde(skip)]
    pub tables: Vec<Arc<Table>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoverError {
    #[error("the voters can commit, so there is nothing to recover")]
    NotNeeded,
    #[error("no peer that answers has a copy of the catalog; start more of the voters")]
    NoLog,
    #[error(
        "under five peers that answer have a copy of the catalog, so after the restore none is known to be from the backup; start every peer, on an empty directory if its copy is lost"
    )]
    TooFewCopies,
    #[error(
        "{0} has the latest of the catalog, but it could not be copied; run this again, or stop that peer first to give up what only it has"
    )]
    CopyFailed(PeerId),
    #[error(
        "another recovery came first; check the status, and run this again only if the catalog stays down"
    )]
    Overtaken,
    #[error(
        "over half of the peers that were last up must answer, at least nine, and up to four more if some have restarted, or the others could go on too; start more, on empty disks only where the old process is surely off"
    )]
    TooFewPeers,
    #[error("the catalog did not start on this peer; see its log, and run this again at another")]
    DidNotStart,
    #[error(
        "other peers say that every administrator's token known here has been revoked; run this at a peer that knows the later tokens"
    )]
    NoAdministrator,
    #[error("another peer says that the token has been revoked")]
    Revoked,
}

/// The entries that some peer knows to be committed, and the last that may be.
fn marks(heard: &Heard) -> impl Iterator<Item = LogId> {
    let ledgers = heard.values().flat_map(|it| &it.ledger);
    ledgers.flat_map(|it| it.mark.into_iter().chain([it.committed])).chain(shared_tail(heard))
}

impl Recovery {
    pub async fn recover(&self, operator: Author) -> Result<Recovered, RecoverError> {
        let _alone = self.recovering.try_lock().map_err(|_| RecoverError::Overtaken)?;
        let heard = self.survey_for_logs().await?;
        // Noted before the wait: a catalog that another recovery starts from now on must not be replaced.
        let replaces = self.link.known_roster().await.index;
        let chance = if surely_best(&heard).is_ok() { LAST_CHANCE_TO_REJOIN } else { LAST_CHANCE };
        if self.link.within(chance, self.commit_something()).await.is_ok() {
            return Err(RecoverError::NotNeeded);
        }
        let (mut heard, found) = self.search_for_logs(heard).await?;
        let panels = self.find_arbiters(self.arbiters.panels_in(&found), &heard).await?;
        let listed = self.listed_in(&found.common);
        drop(found);
        // The claim of an earlier recovery may have come to be known only through the arbiters.
        let former = self.link.known_roster().await.former.clone().into_keys();
        heard = self
            .seat
            .survey_members(self.routes.seeds().chain(heard.into_keys()).chain(former).chain(panels.ids()))
            .await;
        // The copies' voters need not be among those that such logs name.
        if self.seat.present(heard.clone()).await.is_unproven
            && self.seat.survey(listed.clone()).await.len() < listed.len()
        {
            return Err(RecoverError::TooFewCopies);
        }
        let cuts = self.noted_cuts(heard.keys().copied()).await;
        let (mut source, mut state, mut last_kept) = self.best_state(&heard, &cuts).await?;
        // An earlier recovery may have been lost too, and its roster must not outrank this one. Rounding gives
        // rivals the same index, so that the loser's roster does not outrank the winner's either.
        let index = (state.snapshot.0.max(replaces) + GAP).next_multiple_of(GAP);
        let alone = BTreeMap::from([(self.link.me(), self.link.net.address().to_owned())]);
        let Roster { members, mut former, .. } = Roster::clone(&*self.link.known_roster().await);
        former.extend(members);
        let roster = Roster {
            cluster: state.cluster,
            index,
            voters: vec![self.link.me()],
            members: alone.clone(),
            former,
        };
        let claim = Claim { replaces, roster: Arc::new(roster) };
        let panels = self.claim(claim.clone(), panels, &heard).await?;
        // Until now the old voters could have come back and acknowledged more.
        let mut copies = 1..=MOST_COPIES;
        let rank = |last: EntryId| (self.link.net.incarnation().has_term(last.leader.term), last.index);
        let later = loop {
            let later = self.survey_after(&claim, &panels, &heard).await;
            match self.best_state(&later, &cuts).await {
                Ok(newer) if rank(newer.2) > rank(last_kept) => {
                    ((source, state, last_kept), heard) = (newer, later.clone());
                }
                Err(error) if marks(&later).any(|mark| mark.index > state.snapshot.0) => {
                    if copies.next() == Some(MOST_COPIES) {
                        return Err(error);
                    }
                    continue;
                }
                _ => {}
            }
            break later;
        };
        let (kept, peers) = (state.snapshot, || Vec::from_iter(later.keys().copied()).into_iter());
        let (deleted, floor, access) = tokio::join!(
            biased;
            self.noted_deletions(&state, last_kept, peers()),
            self.highest_floor(peers()),
            self.surviving_access(&state, peers()),
        );
        state.common.access = access?;
        state.common.access.role_of(operator).ok_or(RecoverError::Revoked)?;
        self.pass_over_the_silent(&mut state, panels.ids().collect()).await;
        if kept.0 >= index || self.link.known_roster().await.index != index {
            return Err(RecoverError::Overtaken);
        }
        let present = self.seat.present(heard).await;
        let (_, ledger, vote) = best(&present.heard).ok_or(RecoverError::NoLog)?;
        let silent = ledger.silent(&later).into_iter().collect();
        tracing::warn!(%source, %kept, ?silent, "restarting the catalog on the operator's word");
        state.recover(last_kept, index - kept.0);
        deleted.repeat_in(&mut state);
        state.keep_gate(floor, self.link.net.program());
        let since_1970 = self.link.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        state.leap_past_lost_end(since_1970, self.link.host.random());
        state.panels = Arc::new(panels.recovered_at(index));
        // Logs rank by their terms, and that of a lost recovery may turn up again. So terms leap as far as the index,
        // from wherever the last restore has put them.
        let term = (vote.leader_id.term + GAP).max(self.link.net.incarnation().first_term() + index);
        let kept_number = state.common.lost.number_of(kept);
        let trashed = state.common.trash.values().map(|it| &it.table);
        let tables = state.common.tables.values().chain(trashed).cloned().collect();
        self.start_from(term, index, alone, state).await?;
        Ok(Recovered { source, kept, kept_number, resumed: Snapshot(index), silent, tables })
    }

    /// The kept log may list peers as up that are long gone. They would be made arbiters before any detector has missed them.
    async fn pass_over_the_silent(&self, state: &mut State, mut asked: BTreeSet<PeerId>) {
        for _ in 0..MOST_DRAWS {
            let wanted = Panel::wanted(&state.common).0.into_iter().map(|arbiter| arbiter.id);
            let newcomers = Vec::from_iter(wanted.filter(|&peer| asked.insert(peer)));
            let heard = self.seat.survey(newcomers.clone()).await;
            newcomers
                .into_iter()
                .filter(|peer| !heard.contains_key(peer))
                .for_each(|peer| state.keep_down(peer));
        }
    }

    /// Waits while the seats of the voters are being filled. Says whether all are.
    pub async fn await_voters(&self) -> bool {
        let (mut rosters, mut seated) = (self.link.rosters(), 0);
        let count = |roster: &Option<Arc<Roster>>| roster.as_ref().map_or(0, |it| it.voters.len());
        while seated < VOTERS {
            let more = rosters.wait_for(|roster| count(roster) > seated).map_ok(|roster| count(&roster));
            let Ok(Ok(more)) = self.link.within(NEXT_VOTER, more).await else { return false };
            seated = more;
        }
        let are_ready = async {
            while !consensus::marks::all_voters_ready(&self.link).await {
                sleep(RETRY).await;
            }
        };
        self.link.within(NEXT_VOTER, are_ready).await.is_ok()
    }

    /// A read would not do, since it needs no leader.
    async fn commit_something(&self) {
        let directly = async {
            while self.seat.barrier(self.outbox.who_leads().await).await.is_none() {
                sleep(RETRY).await;
            }
        };
        tokio::select! {
            biased;
            () = directly => {}
            // A proposal finds a way round, if only this peer's link to the leader is broken. This one changes nothing.
            _ = self.outbox.until_decided(Command::Admit(Vec::new())) => {}
        }
    }

    pub async fn tokens_after_recovery(&self) -> Result<Access, RecoverError> {
        // Anybody can cause this before showing a valid token, so one copy serves all who ask for a while.
        let mut recent = self.recent_tokens.lock().await;
        if let Some((_, access)) = recent.as_ref().filter(|(when, _)| when.elapsed() < TOKENS_FRESH) {
            return Ok(access.clone());
        }
        let (heard, state) = self.search_for_logs(self.survey_for_logs().await?).await?;
        let access = self.surviving_access(&state, Vec::from_iter(heard.into_keys()).into_iter()).await?;
        *recent = Some((Instant::now(), access.clone()));
        Ok(access)
    }

    async fn survey_for_logs(&self) -> Result<Heard, RecoverError> {
        self.seat.survey(self.routes.seeds()).await;
        let roster = self.link.roster().ok_or(RecoverError::NoLog)?;
        Ok(self.seat.survey_members(self.routes.seeds().chain(roster.former.keys().copied())).await)
    }

    /// The best log that can be copied, as far as it is kept, whose it is, and its last entry. It ends at any of the `cuts`
    /// that it has, since the members have let go of what came after.
    pub(crate) async fn best_state(
        &self,
        heard: &Heard,
        cuts: &Cuts,
    ) -> Result<(PeerId, State, EntryId), RecoverError> {
        let Present { heard, passed_over, .. } = &self.seat.present(heard.clone()).await;
        let (mut source, mut image) = self.best_image(heard, passed_over).await?;
        // Former voters are heard too, so each of two histories may have five logs. The one with more has worked on.
        let logs = |heard: &Heard| heard.values().flat_map(|it| &it.ledger).count();
        let against =
            heard.values().flat_map(|it| &it.ledger).filter(|it| image.contradicts(it.reached)).count();
        let rest = without_those_left_behind(heard, &image).filter(|rest| against > logs(heard) - logs(rest));
        if let Some(rest) = &rest {
            (source, image) = self.best_image(rest, passed_over).await?;
        }
        let marks = Vec::from_iter(marks(rest.as_ref().unwrap_or(heard)));
        let has = |cut: &EntryId| {
            image.ids().any(|id| id == *cut) || image.checkpoint.term_ends.has(image.checkpoint.id(), *cut)
        };
        let cut = cuts.entries.iter().copied().filter(has).min_by_key(|cut| cut.index);
        image.entries.retain(|entry| cut.is_none_or(|cut| entry.log_id.index <= cut.index));
        let replayed = self.link.host.blocking(move || image.committed_state(&marks));
        let (Replicated(mut state), mut last) = replayed.await.map_err(|_| RecoverError::NoLog)?;
        if let Some(cut) = cut.filter(|cut| cut.index < last.index) {
            state.cut_back(Snapshot(cut.index), &cuts.at(cut));
            last = cut;
        }
        Ok((source, state, last))
    }

    async fn best_image(
        &self,
        heard: &Heard,
        passed_over: &BTreeSet<PeerId>,
    ) -> Result<(PeerId, Image<Replicated>), RecoverError> {
        let (holder, longest, _) = best(heard).ok_or(RecoverError::NoLog)?;
        // Nothing beyond the marks is kept, so any log that reaches them is as good as the longest.
        let needed = marks(heard).fold(longest.committed, LogId::max).min(longest.last);
        let last = |peer: &PeerId| heard[peer].ledger.as_ref().map(|ledger| ledger.last);
        let is_source = |peer: &PeerId| last(peer) >= Some(needed) && !passed_over.contains(peer);
        let mut sources = self.link.by_health(heard.keys().copied().filter(is_source));
        sources.sort_by_key(|peer| (Reverse(last(peer)), *peer != self.link.me()));
        for source in sources {
            if let Some(image) = self.seat.fetch_any([source], needed).await {
                return Ok((source, image));
            }
        }
        Err(RecoverError::CopyFailed(holder))
    }

    /// Returns once the new catalog answers, or has changed its voters. The arbiters have confirmed it in either case.
    async fn start_from(
        &self,
        term: u64,
        first: u64,
        voters: BTreeMap<PeerId, String>,
        state: State,
    ) -> Result<(), RecoverError> {
        let started = async {
            self.seat.begin_log(term, first, voters, Replicated(state)).await?;
            // A read begins anew at each such change, so on slow machines it may not end until all seats are filled.
            let mut rosters = self.link.rosters();
            let changed = rosters.wait_for(|roster| roster.as_ref().is_some_and(|it| it.index > first));
            tokio::select! {
                biased;
                mark = self.reader.latest(Witnesses::Quorum, Way::Direct, drop) => Some(mark.index),
                roster = changed => Some(roster.ok()?.as_ref()?.index),
            }
        };
        let reached =
            self.link.within(START_LIMIT, started).await.ok().flatten().ok_or(RecoverError::DidNotStart)?;
        // If this peer stalled for long, the answer may come from the catalog of a later recovery.
        if reached < first + GAP { Ok(()) } else { Err(RecoverError::Overtaken) }
    }
}
