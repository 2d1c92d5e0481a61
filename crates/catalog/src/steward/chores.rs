//! A voter's chores: checkpoints and, on the leader, placing new peers and keeping 13 good voters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use consensus::{Checkpoint, MemberChange, Owner, Progress, Seating};
use net::{PeerId, timing};
use records::panel::Panel;
use tokio::time::{Instant, sleep};

use super::Steward;
use super::arrivals::Arrivals;
use super::choice::{Member, PRESENT, Situation, Step};
use super::turns::Turns;
use crate::machine::Voter;

const TICK: Duration = Duration::from_millis(200);
/// A full or slow peer may get a vote for the sake of its domain. If it could not take it, others are tried for this long.
const PASSED_OVER: Duration = Duration::from_secs(600);

/// What a leader remembers between ticks.
#[derive(Default)]
struct Term {
    begun: bool,
    expected: BTreeMap<PeerId, Expected>,
    /// When each was last dismissed as a learner.
    dismissed: BTreeMap<PeerId, Instant>,
}

/// Since when a member has been expected to answer. For a learner that begins anew with each further piece of the image that it
/// fetches, but not if it starts over, as one does that cannot write.
struct Expected {
    since: Instant,
    last_piece: Option<u64>,
    furthest_piece: Option<u64>,
}

impl Expected {
    fn of(member: &Progress) -> Expected {
        Expected { since: Instant::now(), last_piece: member.piece, furthest_piece: None }
    }

    fn waited_for(&mut self, member: &Progress) -> Duration {
        let has_fetched = std::mem::replace(&mut self.last_piece, member.piece) != member.piece;
        if !member.votes && has_fetched && member.piece > self.furthest_piece {
            (self.since, self.furthest_piece) = (Instant::now(), member.piece);
        }
        self.since.elapsed()
    }
}

/// What a vote costs in memory: the state, its history, and the log since the last checkpoint.
fn bytes_of(voter: &Voter) -> usize {
    let applied =
        voter.replica.read_with_history(|Checkpoint { state, .. }, history| state.bytes() + history.bytes());
    applied + voter.log_bytes()
}

impl Steward {
    pub(super) async fn tend(self: Arc<Self>, voter: Arc<Voter>) {
        let (mut term, mut turns) = (Term::default(), Turns::new(self.vote_turn));
        let mut arrivals = Arrivals::default();
        loop {
            let tick = Instant::now();
            sleep(TICK).await;
            self.link.host.memory().set_standing(bytes_of(&voter));
            voter.compact().await;
            if let Some(roster) = self.link.roster() {
                turns.observe(roster.voters.iter().copied(), Instant::now());
            }
            // A leader that was frozen itself has no grounds to call others silent.
            let has_watched = voter.is_in_touch() && tick.elapsed() <= TICK + PRESENT;
            if has_watched {
                arrivals.observe(voter.replica.read(|state| state.waiting.len()), tick.elapsed());
            }
            if !has_watched || !voter.leads() {
                term = Term::default();
                continue;
            }
            if !std::mem::replace(&mut term.begun, true) {
                tracing::info!("leading the catalog");
            }
            self.place_newcomers(&voter, &mut arrivals).await;
            let _ = self.link.within(timing::DECISION, self.mend_voters(&voter, &mut term, &turns)).await;
        }
    }

    async fn place_newcomers(&self, voter: &Voter, arrivals: &mut Arrivals) {
        let (placed, expected) =
            voter.replica.read(|it| (it.common.peers.len(), it.settings.expected_peers as usize));
        if arrivals.are_due(placed, expected) && self.may_decide(voter).await {
            if placed == 0 {
                // Before the cluster serves, or for a moment a few of its seeds could stop it, and a recovery too.
                let founders = voter.replica.read(|state| state.waiting.clone());
                let panel =
                    Panel::of_founders(founders.iter().map(|(&id, it)| (id, &*it.address, &*it.domain)));
                self.arbiters.mend_panels(voter, &panel).await;
            }
            voter.write(&voter.replica.read(|state| state.0.clone()).welcome()).await;
            *arrivals = Arrivals::default();
        }
    }

    async fn mend_voters(&self, voter: &Voter, term: &mut Term, turns: &Turns) -> Option<()> {
        let seated = match voter.seating()? {
            Seating::Settled(seated) => seated,
            Seating::ChangingTo(voters) => {
                self.may_decide(voter).await.then_some(())?;
                return voter.change_members(MemberChange::SetVoters(voters)).await;
            }
        };
        term.expected.retain(|peer, _| seated.contains_key(peer));
        let members = seated.iter().map(|(&peer, member @ &Progress { votes, heard, caught_up, .. })| {
            let expected =
                term.expected.entry(peer).or_insert_with(|| Expected::of(member)).waited_for(member);
            let silent_for =
                if peer == self.link.me() { Duration::ZERO } else { heard.unwrap_or(expected).min(expected) };
            (peer, Member { votes, silent_for, has_answered: heard.is_some(), caught_up })
        });
        let (common, settings) = voter.replica.read(|state| (state.common.clone(), state.settings));
        if common.peers.is_empty() {
            return None;
        }
        let moved = seated.iter().find_map(|(id, member)| {
            let peer = common.peers.get(id).filter(|peer| peer.address != member.address)?;
            Some(MemberChange::SetAddress(peer.id, peer.address.clone()))
        });
        if let Some(change) = moved {
            self.may_decide(voter).await.then_some(())?;
            return voter.change_members(change).await;
        }
        // The stretch comes and goes within a second. It must not dismiss a learner, since every peer saves every roster.
        let grace = Duration::from_millis(settings.voter_grace_ms);
        let grace = if seated.values().all(|it| it.votes) { self.link.net.stretched(grace) } else { grace };
        let situation = Situation {
            leader: self.link.me(),
            members: members.collect(),
            common: &common,
            grace,
            in_turn: turns.due(self.link.me(), common.peers.len(), Instant::now()),
            lot: self.link.host.random(),
        };
        term.dismissed.retain(|_, when| when.elapsed() < PASSED_OVER);
        let step = situation.next_step(|peer| {
            !self.link.net.health(peer.id).is_silent()
                && (peer.is_willing() || !term.dismissed.contains_key(&peer.id))
        })?;
        self.may_decide(voter).await.then_some(())?;
        tracing::info!(?step, "changing the catalog's voters");
        let change = match step {
            Step::HandOver(heir) => MemberChange::HandOver(heir),
            Step::Enlist(peer) => MemberChange::AddLearner(peer, common.peers[&peer].address.clone()),
            Step::Dismiss(learner) => {
                term.dismissed.insert(learner, Instant::now());
                MemberChange::RemoveLearner(learner)
            }
            Step::Promote { learner, instead_of } => {
                let staying = seated.iter().filter(|&(&peer, it)| it.votes && Some(peer) != instead_of);
                MemberChange::SetVoters(staying.map(|(&peer, _)| peer).chain([learner]).collect())
            }
        };
        voter.change_members(change).await
    }
}
