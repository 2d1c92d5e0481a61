//! A voter's chores: checkpoints and, on the leader, placing new peers and keeping 9 good voters.
//!
//! A voter is replaced only by a learner that has caught up, and in one joint change, so that there are never
//! fewer than 9.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use layout::Snapshot;
use net::PeerId;
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers, Instant as _};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Voter;
use crate::command::Proposal;
use crate::node::{Node, within};
use crate::view::Common;
use crate::{Command, VOTERS};

const TICK: Duration = Duration::from_millis(200);
/// A checkpoint is due once the log has grown by this, and by a quarter of the last checkpoint.
const LEAST_LOG_BYTES: u64 = 1 << 20;
/// Newcomers are placed once no more have come for this long, or after the longest wait.
const JOINS_QUIET: Duration = Duration::from_secs(1);
const JOINS_LONGEST: Duration = Duration::from_secs(20);
const CHANGE_LIMIT: Duration = Duration::from_secs(5);
/// A learner's chance to answer, and the silence after which a voter does not count as present.
const ENLIST_LIMIT: Duration = Duration::from_secs(5);
const PRESENT: Duration = Duration::from_secs(1);

/// The leader's knowledge of one member.
#[derive(Clone, Copy, Debug)]
struct Member {
    votes: bool,
    silent_for: Duration,
    caught_up: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Step {
    Enlist(PeerId),
    Dismiss(PeerId),
    Promote { learner: PeerId, instead_of: Option<PeerId> },
    HandOver(PeerId),
}

struct Situation<'a> {
    leader: PeerId,
    members: BTreeMap<PeerId, Member>,
    common: &'a Common,
    grace: Duration,
    /// The order in which to try peers that are otherwise equal.
    lot: u64,
}

impl Situation<'_> {
    fn voters(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.members.iter().filter(|(_, member)| member.votes).map(|(&peer, _)| peer)
    }

    /// How many voters other than `peer` and `except` share its failure domain.
    fn neighbours(&self, peer: PeerId, except: Option<PeerId>) -> usize {
        let domain = |peer| self.common.peers.get(&peer).map(|peer| &peer.domain);
        self.voters().filter(|&it| it != peer && Some(it) != except && domain(it) == domain(peer)).count()
    }

    fn is_unfit(&self, peer: PeerId) -> bool {
        self.members[&peer].silent_for > self.grace
            || self.common.peers.get(&peer).is_none_or(|it| it.draining || it.full)
    }

    fn next_step(&self, reachable: impl Fn(PeerId) -> bool) -> Option<Step> {
        let short = self.voters().count() < VOTERS;
        let unfit =
            self.voters().filter(|&it| self.is_unfit(it)).max_by_key(|it| self.members[it].silent_for);
        let others = || self.voters().filter(|&voter| voter != self.leader);
        let crowded =
            others().max_by_key(|&it| self.neighbours(it, None)).filter(|&it| self.neighbours(it, None) > 0);
        let leaving = unfit.or(crowded).filter(|_| !short);
        let helps = |peer| {
            let spreads = |leaving| self.neighbours(peer, Some(leaving)) < self.neighbours(leaving, None);
            short || unfit.is_some() || leaving.is_some_and(spreads)
        };

        if let Some((&learner, member)) = self.members.iter().find(|(_, member)| !member.votes) {
            if !helps(learner) || member.silent_for > ENLIST_LIMIT.max(self.grace) {
                return Some(Step::Dismiss(learner));
            }
            return (member.caught_up && member.silent_for < PRESENT)
                .then_some(Step::Promote { learner, instead_of: leaving });
        }
        if leaving == Some(self.leader)
            && let Some(heir) =
                others().find(|&it| !self.is_unfit(it) && self.members[&it].silent_for < PRESENT)
        {
            return Some(Step::HandOver(heir));
        }
        if !short && leaving.is_none() {
            return None;
        }
        let candidates = self
            .common
            .peers
            .values()
            .filter(|it| !it.draining && !it.full && !self.members.contains_key(&it.id));
        // While voters are short nobody can be marked up, so the mark is only a preference then.
        let candidates = candidates.filter(|it| (it.up || short) && helps(it.id) && reachable(it.id));
        let lot = |peer: PeerId| xxh3_64_with_seed(&peer.0.to_le_bytes(), self.lot);
        candidates
            .min_by_key(|it| (!it.up, self.neighbours(it.id, leaving), lot(it.id)))
            .map(|it| Step::Enlist(it.id))
    }
}

/// What a leader remembers between ticks.
#[derive(Default)]
struct Term {
    begun: bool,
    /// Since when each member has been expected to answer.
    expected: BTreeMap<PeerId, Instant>,
    /// How many peers wait for a cell, since when any have, and since when that many.
    waiting: Option<(usize, Instant, Instant)>,
}

impl Voter {
    pub(super) async fn tend(self: Arc<Self>, node: Arc<Node>) {
        let (mut term, mut checkpointed) = (Term::default(), 0);
        loop {
            let tick = Instant::now();
            sleep(TICK).await;
            let written = self.log.bytes_written();
            if written - checkpointed > LEAST_LOG_BYTES.max(self.replica.saved_bytes.load(Relaxed) / 4) {
                checkpointed = written;
                let _ = self.raft.trigger().snapshot().await;
            }
            // A leader that was frozen itself has no grounds to call others silent.
            if !self.leads() || !self.is_in_touch() || tick.elapsed() > TICK + PRESENT {
                term = Term::default();
                continue;
            }
            if !std::mem::replace(&mut term.begun, true) {
                tracing::info!("leading the catalog");
            }
            self.place_newcomers(&mut term).await;
            let _ = within(CHANGE_LIMIT, self.mend_voters(&node, &mut term)).await;
        }
    }

    /// Nothing reads a running voter's files, so damage would go unseen until a blackout needed them.
    pub(super) async fn keep_files_fresh(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(self.replica.read(|state| state.settings.rewrite_ms))).await;
            if let Err(error) = self.machine.rewrite().await.and(self.log.rewrite().await) {
                tracing::warn!(%error, "cannot rewrite the catalog's files");
            }
        }
    }

    async fn place_newcomers(&self, term: &mut Term) {
        let (waiting, placed, expected) = self
            .replica
            .read(|it| (it.waiting.len(), it.common.peers.len(), it.settings.expected_peers as usize));
        let now = Instant::now();
        let (counted, first, last) = term.waiting.take().unwrap_or((waiting, now, now));
        let last = if counted == waiting { last } else { now };
        if waiting == 0 || (placed == 0 && waiting < expected) {
            return;
        }
        if placed == 0 || now - last >= JOINS_QUIET || now - first >= JOINS_LONGEST {
            self.write(&[Proposal { id: 0, born: Snapshot(0), command: Command::Arrange }]).await;
        } else {
            term.waiting = Some((waiting, first, last));
        }
    }

    async fn mend_voters(&self, node: &Node, term: &mut Term) -> Option<()> {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let configs = metrics.membership_config.get_joint_config();
        let mut voters: BTreeSet<u32> = configs.last()?.clone();
        if configs.len() > 1 {
            // An earlier leader left this change half done.
            return self.raft.change_membership(voters, false).await.ok().map(drop);
        }
        let (heartbeats, matched) = (metrics.heartbeat?, metrics.replication?);
        let ids: Vec<PeerId> = metrics.membership_config.nodes().map(|(&id, _)| PeerId(id)).collect();
        term.expected.retain(|peer, _| ids.contains(peer));
        let members = ids.into_iter().map(|peer| {
            let expected = term.expected.entry(peer).or_insert_with(Instant::now).elapsed();
            let heard = heartbeats.get(&peer.0).copied().flatten().map(|when| when.elapsed());
            let silent_for =
                if peer == self.me { Duration::ZERO } else { heard.unwrap_or(expected).min(expected) };
            let caught_up = matched.get(&peer.0).copied().flatten() >= *metrics.membership_config.log_id();
            (peer, Member { votes: voters.contains(&peer.0), silent_for, caught_up })
        });
        let (common, settings) = self.replica.read(|state| (state.common.clone(), state.settings));
        if common.peers.is_empty() {
            return None;
        }
        let moved = metrics.membership_config.nodes().find_map(|(&id, member)| {
            let peer = common.peers.get(&PeerId(id)).filter(|peer| peer.address != member.addr)?;
            Some(ChangeMembers::SetNodes([(id, BasicNode::new(&peer.address))].into()))
        });
        if let Some(change) = moved {
            return self.raft.change_membership(change, false).await.ok().map(drop);
        }
        let grace = Duration::from_millis(settings.voter_grace_ms);
        let situation = Situation {
            leader: self.me,
            members: members.collect(),
            common: &common,
            grace,
            lot: node.host.random(),
        };
        let step = situation.next_step(|peer| node.is_healthy(peer))?;
        tracing::info!(?step, "changing the catalog's voters");
        let change = match step {
            Step::HandOver(heir) => return self.raft.trigger().transfer_leader(heir.0).await.ok(),
            Step::Enlist(peer) => {
                ChangeMembers::AddNodes([(peer.0, BasicNode::new(&common.peers[&peer].address))].into())
            }
            Step::Dismiss(learner) => ChangeMembers::RemoveNodes([learner.0].into()),
            Step::Promote { learner, instead_of } => {
                voters.retain(|&voter| Some(PeerId(voter)) != instead_of);
                voters.insert(learner.0);
                ChangeMembers::ReplaceAllVoters(voters)
            }
        };
        self.raft.change_membership(change, false).await.ok().map(drop)
    }
}
