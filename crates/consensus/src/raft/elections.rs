//! When a voter gives up its leader and stands, and when a leader gives up.
//!
//! openraft takes its timeout once, so it is given a long one, and this module decides instead. A voter measures the leader's
//! silence against what the other voters take to answer now, so a leader is never replaced for being as slow as the rest. A voter that
//! is canvassed decides in the same way, on its own evidence. So a leader that a quorum can hear is never deposed.
//!
//! The timeout has to outlast the gaps between heartbeats, which an idle cluster wants long. But a peer whose proposal is stuck
//! asks a voter who leads, and that voter can ping the leader itself, and stand early.
//!
//! Safety rests on none of this: reads do not go through the leader, and any election is Raft's.

use std::sync::Arc;
use std::time::Duration;

use net::{Health, PeerId};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, AppendResult, TransferLeaderRequest};
use tokio::time::{Instant, sleep, timeout};

use super::quorum::quorum;
use super::{Types, Vote, Voter};
use crate::StateMachine;

/// Among prompt peers a voter stands after about this much silence of its leader, or half as much if it has none.
pub(super) const TIMEOUT: Duration = Duration::from_millis(1400);
/// The longest that any of these waits gets.
pub(super) const LONGEST: Duration = Duration::from_secs(10);
/// An election takes about so many round trips, and so many syncs, with some to spare.
const TRIPS: u32 = 6;
const SYNCS: u32 = 5;
/// A leader has more to do than the peers whose wait for a core is usual, and on a crowded machine its successor would too.
const LAGS: u32 = 4;
/// Longer than heartbeats are apart. From then on a voter pings the others, and looks again at each step.
const UNUSUAL: Duration = Duration::from_millis(400);
const STEP: Duration = Duration::from_millis(50);
const PING_GAP: Duration = Duration::from_secs(1);
/// A voter that is asked for its vote pings the leader for this long.
const HEARING: Duration = Duration::from_millis(60);
/// A stall that is shorter than this is not worth an early election.
const BORNE: Duration = Duration::from_millis(150);
/// When one leader after another stalls the cause is load. Each within this time doubles what is borne.
const MEMORY: Duration = Duration::from_secs(30);
/// Voters stand early at random within this, so that usually one is elected before the next stands.
const SPREAD_MS: u64 = 200;

/// How long a voter has waited for its leader, for an election to end, or as the leader for a quorum.
pub(super) struct Silence {
    /// Its vote throughout.
    vote: Vote,
    began: Instant,
    /// The time since then, less the pauses of this process.
    counted: Duration,
    /// The leader's messages that wait for this voter's disk. The leader sends the next only afterwards.
    appending: usize,
    /// The terms that it has entered since it last had a leader.
    leaderless_terms: u32,
}

impl Silence {
    pub fn new(vote: Vote) -> Silence {
        Silence { vote, began: Instant::now(), counted: Duration::ZERO, appending: 0, leaderless_terms: 0 }
    }

    fn end(&mut self) {
        (self.began, self.counted) = (Instant::now(), Duration::ZERO);
    }

    fn note_vote(&mut self, vote: Vote) {
        if vote != self.vote {
            let is_new_term = vote.leader_id.term > self.vote.leader_id.term;
            self.leaderless_terms =
                if vote.committed { 0 } else { self.leaderless_terms + u32::from(is_new_term) };
            self.vote = vote;
            self.end();
        }
    }

    /// About how long it may last before the voter stands. Another's canvass is granted after half of that.
    fn limit(&self, round_trip: Duration, sync: Duration) -> Duration {
        let limit = match self.vote.committed {
            true => TIMEOUT.max(round_trip * TRIPS),
            // Elections that fail are taken to have been too short, for some reason that was not measured.
            false => (TIMEOUT / 2 * (1 << self.leaderless_terms.saturating_sub(1).min(3)))
                .max(round_trip * TRIPS + sync * SYNCS),
        };
        limit.min(LONGEST)
    }
}

/// Ends the count of a message that is being appended, also if its sender hangs up.
struct Appending<'a>(&'a parking_lot::Mutex<Silence>);

impl Drop for Appending<'_> {
    fn drop(&mut self) {
        self.0.lock().appending -= 1;
    }
}

impl<S: StateMachine> Voter<S> {
    /// Raft's, except that it also notes the sign of life.
    pub(crate) async fn append(&self, request: AppendEntriesRequest<Types>) -> Option<AppendResult<Types>> {
        let vote = request.vote;
        self.silence.lock().appending += 1;
        let _appending = Appending(&self.silence);
        let reply = self.raft.append_entries(request).await.ok();
        if self.log.position().0 == vote {
            self.silence().end();
        }
        reply
    }

    fn silence(&self) -> parking_lot::MutexGuard<'_, Silence> {
        let (vote, mut silence) = (self.log.position().0, self.silence.lock());
        silence.note_vote(vote);
        if silence.appending > 0 && vote.committed {
            silence.end();
        }
        silence
    }

    fn others(&self) -> Vec<PeerId> {
        let metrics = self.raft.server_metrics();
        let metrics = metrics.borrow_watched();
        metrics.membership_config.membership().voter_ids().map(PeerId).filter(|&it| it != self.me).collect()
    }

    /// What it takes now to hear from a quorum. It pings them, so it knows better a moment later.
    fn round_trip(&self) -> Duration {
        let (net, others) = (&self.link.net, self.others());
        others.iter().for_each(|&voter| net.ping(voter, PING_GAP));
        let mut lags = Vec::from_iter(others.iter().map(|&it| net.estimate(it).lag).chain([Duration::ZERO]));
        lags.sort_unstable();
        lags[quorum(lags.len()) - 1].max(net.usual().lag * LAGS)
    }

    fn limit(&self) -> Duration {
        let (round_trip, sync) = (self.round_trip(), self.log.vote_sync());
        self.silence().limit(round_trip, sync)
    }

    pub(super) async fn hold_elections(self: Arc<Self>) {
        // From four fifths of the limit to six fifths, so that usually one voter is elected before the next stands.
        let draw = || 0.8 + (self.link.host.random() % 400) as f32 / 1000.0;
        let (mut lot, mut stood) = (draw(), None::<Instant>);
        loop {
            let nap = UNUSUAL.saturating_sub(self.silence().began.elapsed()).max(STEP);
            sleep(nap).await;
            let (leads, unacknowledged) = (self.leads(), self.unacknowledged());
            let (vote, silent_for) = {
                let mut silence = self.silence();
                let most = unacknowledged.filter(|_| leads).unwrap_or(Duration::MAX);
                silence.counted = (silence.counted + nap).min(silence.began.elapsed()).min(most);
                silence.began = silence.began.max(Instant::now().checked_sub(most).unwrap_or(silence.began));
                (silence.vote, silence.counted)
            };
            if silent_for < UNUSUAL {
                continue;
            }
            let limit = self.limit().mul_f32(lot).min(LONGEST);
            if leads {
                // Its followers may be too few for it and still so many that, while they hear it, the others cannot elect another.
                let is_overdue = silent_for >= self.link.net.stretched(TIMEOUT);
                if is_overdue && self.is_cut_off() || silent_for >= LONGEST {
                    tracing::warn!("too few voters answer; giving up the lead of the catalog");
                    self.enter_term(vote.leader_id.term + 1).await;
                }
            } else if silent_for >= limit && stood.is_none_or(|when| when.elapsed() >= limit / 2) {
                self.stand(vote).await;
                (lot, stood) = (draw(), Some(Instant::now()));
            }
        }
    }

    /// For how long a quorum has not answered this leader, if one ever has.
    pub(super) fn unacknowledged(&self) -> Option<Duration> {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        // The voter that a recovery leaves is a quorum by itself, and hears from nobody.
        let is_alone = metrics.membership_config.membership().voter_ids().eq([metrics.id]);
        if is_alone { Some(Duration::ZERO) } else { metrics.last_quorum_acked.map(|when| when.elapsed()) }
    }

    fn is_cut_off(&self) -> bool {
        let others = self.others();
        let answering = others.iter().filter(|&&it| !self.link.net.health(it).is_silent()).count();
        answering + 1 < quorum(others.len() + 1)
    }

    pub(super) async fn oust_stalled_leaders(self: Arc<Self>) {
        let mut doubted: Vec<(PeerId, Instant)> = Vec::new();
        loop {
            self.doubted.notified().await;
            let Some(leader) = self.stalled_leader().await else { continue };
            doubted.retain(|&(earlier, when)| earlier != leader && when.elapsed() < MEMORY);
            let (vote, borne) = (self.log.position().0, self.borne(leader) * (1 << doubted.len().min(4)));
            doubted.push((leader, Instant::now()));
            sleep(borne.min(LONGEST) + Duration::from_millis(self.link.host.random() % SPREAD_MS)).await;
            if self.log.position().0 == vote && self.leader_has_stalled().await {
                self.stand(vote).await;
            }
        }
    }

    fn borne(&self, leader: PeerId) -> Duration {
        let net = &self.link.net;
        if net.is_down(leader) { BORNE } else { net.usual().sure_after(BORNE).max(self.round_trip() * TRIPS) }
    }

    async fn stalled_leader(&self) -> Option<PeerId> {
        let leader = self.leader().filter(|&leader| leader != self.me)?;
        timeout(HEARING, self.link.net.stalled(leader)).await.ok().map(|()| leader)
    }

    /// Whether pings show that, and not that all are slow.
    async fn leader_has_stalled(&self) -> bool {
        let net = &self.link.net;
        self.round_trip();
        let Some(leader) = self.stalled_leader().await else { return false };
        let silent_for = self.silence().began.elapsed();
        match net.health(leader) {
            Health::Up => false,
            // A leader on a slow link is heard all the time, and holds up every commit all the same.
            Health::Late => net.estimate(leader).lag > (self.round_trip() * TRIPS).max(net.timeout()),
            Health::Suspect | Health::Down => silent_for >= self.borne(leader),
        }
    }

    /// Whether another may stand. A leader is left to Raft, which refuses while a quorum answers it.
    pub(super) async fn welcomes_candidates(&self) -> bool {
        let (vote, limit) = (self.log.position().0, self.limit());
        let has_waited = self.silence().counted >= limit * 2 / 5;
        self.leads() || (has_waited || self.leader_has_stalled().await) && self.release(vote).await.is_some()
    }

    async fn stand(&self, vote: Vote) {
        if self.release(vote).await.is_some() {
            let _ = self.raft.trigger().elect(true).await;
        }
    }

    /// Gives up the *lease* of the leader of `vote`: Raft's promise not to vote for another. `None` if its vote has changed.
    pub(super) async fn release(&self, vote: Vote) -> Option<()> {
        let leader = vote.leader_id.node_id;
        // A transfer to the leader itself makes nobody stand, and does nothing if the vote has changed meanwhile.
        if vote.committed && leader != self.me.0 {
            self.raft
                .handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None))
                .await
                .ok()?
                .ok()?;
        }
        (self.log.position().0 == vote).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_a_leader_follows_the_links_and_that_for_an_election_also_the_disks_and_its_failures() {
        let ms = Duration::from_millis;
        let limits = |it: &Silence| {
            [(1, 1), (800, 1), (1, 600)].map(|(trip, sync)| it.limit(ms(trip), ms(sync)).as_millis())
        };
        let mut silence = Silence::new(Vote::new_committed(1, 0));
        assert_eq!(limits(&silence), [1400, 4800, 1400]);
        [Vote::new(2, 3), Vote::new(2, 4)].into_iter().for_each(|vote| silence.note_vote(vote));
        assert_eq!(limits(&silence), [700, 4805, 3006]);
        (3..99).for_each(|term| silence.note_vote(Vote::new(term, 4)));
        assert_eq!(limits(&silence), [5600; 3]);
        [Vote::new_committed(99, 4), Vote::new(100, 2)].into_iter().for_each(|vote| silence.note_vote(vote));
        assert_eq!(limits(&silence)[0], 700);
    }
}
