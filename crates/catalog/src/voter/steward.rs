//! A voter's chores: checkpoints and, on the leader, placing new peers and keeping 13 good voters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use net::PeerId;
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers, Instant as _};
use records::panel::Panel;
use records::{State, WIDTH};
use tokio::time::{Instant, sleep};

use super::Voter;
use super::choice::{Member, PRESENT, Situation, Step};
use crate::node::Node;

const TICK: Duration = Duration::from_millis(200);
/// A checkpoint is due once the log has grown by this, and by a quarter of the last checkpoint.
const LEAST_LOG_BYTES: u64 = 1 << 20;
/// Newcomers are placed once no more have come for this long, or after the longest wait.
const JOINS_QUIET: Duration = Duration::from_secs(1);
const JOINS_LONGEST: Duration = Duration::from_secs(20);
/// The first cells are formed without the peers still expected once none has come for this long.
const EXPECTED_LONGEST: Duration = Duration::from_secs(60);
/// A full or slow peer may get a vote for the sake of its domain. If it could not take it, others are tried for this long.
const PASSED_OVER: Duration = Duration::from_secs(600);
const CHANGE_LIMIT: Duration = Duration::from_secs(5);

/// What a leader remembers between ticks.
#[derive(Default)]
struct Term {
    begun: bool,
    /// Since when each member has been expected to answer.
    expected: BTreeMap<PeerId, Instant>,
    /// When each was last dismissed as a learner.
    dismissed: BTreeMap<PeerId, Instant>,
    /// How many peers wait for a cell, since when any have, and since when that many.
    waiting: Option<(usize, Instant, Instant)>,
}

impl Voter {
    pub(super) async fn tend(self: Arc<Self>, node: Arc<Node>) {
        let (mut term, mut checkpointed) = (Term::default(), 0);
        loop {
            let tick = Instant::now();
            sleep(TICK).await;
            node.host.memory().exempt(self.replica.bytes());
            let written = self.log.bytes_written();
            if written - checkpointed > LEAST_LOG_BYTES.max(self.replica.saved_bytes.load(Relaxed) / 4) {
                checkpointed = written;
                let _ = self.raft.trigger().snapshot().await;
            }
            if let Some(index) = self.log.excess() {
                let _ = self.raft.trigger().purge_log(index).await;
            }
            // A leader that was frozen itself has no grounds to call others silent.
            if !self.leads() || !self.is_in_touch() || tick.elapsed() > TICK + PRESENT {
                term = Term::default();
                continue;
            }
            if !std::mem::replace(&mut term.begun, true) {
                tracing::info!("leading the catalog");
            }
            self.place_newcomers(&node, &mut term).await;
            let _ = node.within(CHANGE_LIMIT, self.mend_voters(&node, &mut term)).await;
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

    async fn place_newcomers(&self, node: &Node, term: &mut Term) {
        let (waiting, placed, expected) = self
            .replica
            .read(|it| (it.waiting.len(), it.common.peers.len(), it.settings.expected_peers as usize));
        let now = Instant::now();
        let (counted, first, last) = term.waiting.take().unwrap_or((waiting, now, now));
        let last = if counted == waiting { last } else { now };
        let due = match placed {
            0 => waiting >= expected || (waiting >= WIDTH && now - last >= EXPECTED_LONGEST),
            _ => now - last >= JOINS_QUIET || now - first >= JOINS_LONGEST,
        };
        if waiting == 0 {
            return;
        }
        if due && self.may_decide(node).await {
            if placed == 0 {
                // Before the cluster serves, or for a moment a few of its seeds could stop it, and a recovery too.
                let founders = self.replica.read(|state| state.waiting.clone());
                let panel =
                    Panel::of_founders(founders.iter().map(|(&id, it)| (id, &*it.address, &*it.domain)));
                self.mend_panels(node, &panel).await;
            }
            self.write(node, &self.replica.read(State::clone).welcome()).await;
        } else {
            term.waiting = Some((waiting, first, last));
        }
    }

    async fn mend_voters(&self, node: &Node, term: &mut Term) -> Option<()> {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let membership = metrics.membership_config.membership();
        let configs = membership.get_joint_config();
        let mut voters: BTreeSet<u32> = configs.last()?.clone();
        if configs.len() > 1 {
            // An earlier leader left this change half done.
            self.may_decide(node).await.then_some(())?;
            return self.raft.change_membership(voters, false).await.ok().map(drop);
        }
        let (heartbeats, matched) = (metrics.heartbeat?, metrics.replication?);
        let ids: Vec<PeerId> = membership.nodes().map(|(&id, _)| PeerId(id)).collect();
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
        let moved = membership.nodes().find_map(|(&id, member)| {
            let peer = common.peers.get(&PeerId(id)).filter(|peer| peer.address != member.addr)?;
            Some(ChangeMembers::SetNodes([(id, BasicNode::new(&peer.address))].into()))
        });
        if let Some(change) = moved {
            self.may_decide(node).await.then_some(())?;
            return self.raft.change_membership(change, false).await.ok().map(drop);
        }
        let grace = node.net.stretched(Duration::from_millis(settings.voter_grace_ms));
        let situation = Situation {
            leader: self.me,
            members: members.collect(),
            common: &common,
            grace,
            lot: node.host.random(),
        };
        term.dismissed.retain(|_, when| when.elapsed() < PASSED_OVER);
        let step = situation.next_step(|peer| {
            !node.net.health(peer.id).is_silent()
                && (peer.is_willing() || !term.dismissed.contains_key(&peer.id))
        })?;
        self.may_decide(node).await.then_some(())?;
        tracing::info!(?step, "changing the catalog's voters");
        let change = match step {
            Step::HandOver(heir) => return self.raft.trigger().transfer_leader(heir.0).await.ok(),
            Step::Enlist(peer) => {
                ChangeMembers::AddNodes([(peer.0, BasicNode::new(&common.peers[&peer].address))].into())
            }
            Step::Dismiss(learner) => {
                term.dismissed.insert(learner, Instant::now());
                ChangeMembers::RemoveNodes([learner.0].into())
            }
            Step::Promote { learner, instead_of } => {
                voters.retain(|&voter| Some(PeerId(voter)) != instead_of);
                voters.insert(learner.0);
                ChangeMembers::ReplaceAllVoters(voters)
            }
        };
        self.raft.change_membership(change, false).await.ok().map(drop)
    }
}
