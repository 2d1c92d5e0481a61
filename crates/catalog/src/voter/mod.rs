//! A peer's part in Raft, which is openraft's. Ours are the storage, the transport, the choice of voters,
//! and the rule that keeps a voter that has lost its memory from breaking Raft's assumptions (`rejoin`).

mod alarm;
mod choice;
mod fence;
pub(crate) mod ids;
pub(crate) mod image;
mod log;
#[cfg(test)]
mod model;
mod oust;
mod outlived;
mod quorum;
pub(crate) mod rejoin;
mod replica;
mod room;
mod seat;
mod steward;
pub(crate) mod survey;
mod transport;
mod watch;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use flow::Batching;
use format::files;
use futures::FutureExt;
use layout::Snapshot;
pub(crate) use layout::log::EntryId;
use layout::log::Process;
use net::PeerId;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendEntriesRequest;
use openraft::type_config::alias;
use openraft::{Instant, SnapshotPolicy};
use parking_lot::Mutex;
use records::panel::Quorum;
use records::{Command, Proposal, Receipt};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

pub(crate) use self::alarm::CheckCommit;
pub(crate) use self::choice::are_needlessly_crowded;
use self::ids::{entry_id, log_id};
use self::image::Image;
use self::log::Log;
pub(crate) use self::outlived::forget_if_outlived;
pub(crate) use self::quorum::quorum;
use self::quorum::{FEWEST_VOTERS, Members};
use self::replica::{Machine, Replica};
pub(crate) use self::seat::Seat;
use self::transport::Transport;
use crate::arbiters::confirm;
use crate::node::Node;
use crate::propose::{Pending, Queue};

openraft::declare_raft_types!(pub(crate) Types: D = Batch, R = Vec<Receipt>, NodeId = u32, Membership = Members);

pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type LeaderId = alias::CommittedLeaderIdOf<Types>;
type Vote = alias::VoteOf<Types>;
type Entry = alias::EntryOf<Types>;
type Membership = alias::StoredMembershipOf<Types>;
type Raft = openraft::Raft<Types, Machine>;

const HEARTBEAT_MS: u64 = 200;
/// openraft waits for a lease and then for a timeout, so an election starts after twice this much silence.
const ELECTION_MS: std::ops::Range<u64> = 550..850;
/// By [`Pending::weight`]. An entry costs the voters some seventy packets and thirteen syncs, whatever it holds.
const ENTRIES: Batching =
    Batching { size: 2048, period: Duration::from_millis(10), delay: Duration::from_millis(20) };
/// A leader that cannot commit falls silent for this long, by turns. Its followers may be too few for it and still so
/// many that, while they hear it, the others cannot elect another.
const SILENCE_MS: u64 = 2000;
const WRITE_LIMIT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// The leader's.
    process: Process,
    /// Those of one entry, encoded once for the log and all followers.
    proposals: Bytes,
}

impl Batch {
    fn of(process: Process, proposals: &[Proposal]) -> Batch {
        Batch { process, proposals: files::encode(&proposals).into() }
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of proposals", self.proposals.len())
    }
}

/// A running member of the Raft group: a voter, or a learner about to become one.
pub(crate) struct Voter {
    pub replica: Arc<Replica>,
    /// Proposals that wait for the next entry, if this is the leader.
    pub inbox: Queue,
    /// Somebody has asked who leads, and so may be waiting for a leader that has stalled.
    pub doubted: Notify,
    me: PeerId,
    /// How long after its last word with the others it is out of touch.
    touch: Duration,
    raft: Raft,
    log: Log,
    machine: Machine,
    /// The highest mark that it has been told (see `latest`). `None` until it knows that it has missed none.
    told: Mutex<Option<EntryId>>,
    /// Those who wait for its next round of the arbiters, and those for whom half of them will do.
    pub unconfirmed: [mpsc::Sender<confirm::Waiter>; 2],
    /// A peer has started, and may be an arbiter.
    pub seen_a_join: AtomicBool,
    /// Held while it answers a request for its vote.
    voting: tokio::sync::Mutex<()>,
    stop: CancellationToken,
}

impl Voter {
    /// `image` must be one that `rejoin` allows.
    async fn start(node: &Arc<Node>, image: Image) -> io::Result<Arc<Voter>> {
        let stop = node.stop.child_token();
        let (log, writer) = Log::create(node, &image).await?;
        let replica = Replica::new(image.checkpoint);
        let machine = Machine::new(node.clone(), replica.clone());
        node.spawn(writer.write_all(machine.clone()));
        // The timeout is drawn here, once, because openraft's own randomness cannot be replayed.
        let timeout = ELECTION_MS.start + node.host.random() % (ELECTION_MS.end - ELECTION_MS.start);
        let config = openraft::Config {
            heartbeat_interval: HEARTBEAT_MS,
            heartbeat_min_interval: Some(HEARTBEAT_MS * 3 / 4),
            election_timeout_min: timeout,
            election_timeout_max: timeout + 1,
            // A voter that wakes from a pause must not depose a leader that the rest are content with. And
            // `fence` relies on it to bound the terms of silent candidates.
            enable_pre_vote: Some(true),
            quorum_loss_probe_interval: Some(SILENCE_MS),
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: 512,
            max_payload_entries: 64,
            install_snapshot_timeout: 60_000,
            backoff: Some("20ms 40ms ...200ms".into()),
            ..Default::default()
        };
        let config = Arc::new(config.validate().map_err(io::Error::other)?);
        let raft =
            Raft::new(node.me().0, config, Transport(node.clone()), log.clone(), machine.clone()).await;
        let (raft, (inbox, waiting)) = (raft.map_err(io::Error::other)?, Queue::new());
        let [(to_most, for_most), (to_half, for_half)] = [confirm::MOST_WAITING; 2].map(mpsc::channel);
        let voter = Arc::new(Voter {
            replica,
            inbox,
            doubted: Notify::new(),
            me: node.me(),
            touch: Duration::from_millis(2 * ELECTION_MS.end),
            raft,
            log,
            machine,
            told: Mutex::default(),
            unconfirmed: [to_most, to_half],
            seen_a_join: AtomicBool::new(false),
            voting: tokio::sync::Mutex::default(),
            stop,
        });
        voter.spawn(voter.clone().batch(node.clone(), waiting));
        voter.spawn(voter.clone().tend(node.clone()));
        voter.spawn(voter.clone().oust_stalled_leaders(node.clone()));
        voter.spawn(voter.clone().keep_files_fresh());
        voter.spawn(voter.clone().watch_files(node.host.clone()));
        voter.spawn(voter.clone().keep_confirming(node.clone(), Quorum::Confirm, for_most));
        voter.spawn(voter.clone().keep_confirming(node.clone(), Quorum::Half, for_half));
        voter.spawn(voter.clone().tend_panels(node.clone()));
        let ending = voter.clone();
        tokio::spawn(async move {
            ending.stop.cancelled().await;
            ending.end().await;
        });
        Ok(voter)
    }

    /// Returns once it has left its files alone.
    async fn end(&self) {
        self.stop.cancel();
        let _ = self.raft.shutdown().await;
        self.machine.quiet().await;
        self.log.close();
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(host::vital(self.stop.clone().run_until_cancelled_owned(task)));
    }

    pub fn leader(&self) -> Option<PeerId> {
        self.raft.server_metrics().borrow_watched().current_leader.map(PeerId)
    }

    pub(super) fn log_end(&self) -> u64 {
        self.log.position().1.index
    }

    pub fn leads(&self) -> bool {
        self.raft.is_leader()
    }

    /// Whether it has lately heard from a leader, or as one from a quorum.
    pub fn is_in_touch(&self) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let heard = metrics.last_quorum_acked.into_iter().chain(metrics.last_leader_contact);
        // The voter that a recovery leaves is a quorum by itself, and hears from nobody.
        let is_alone = metrics.membership_config.membership().voter_ids().eq([metrics.id]);
        is_alone || heard.into_iter().any(|when| when.elapsed() < self.touch)
    }

    /// `None` if this voter's word does not count for that roster.
    pub fn raise_mark(&self, roster: u64, at_least: Option<EntryId>) -> Option<EntryId> {
        // A leader that was given up may follow the news here, with an entry that it would then acknowledge.
        let is_lost = |mark: EntryId| {
            self.replica.read(|state| state.common.lost.iter().any(|it| it.contains(&Snapshot(mark.index))))
        };
        if at_least.is_some_and(is_lost) {
            return None;
        }
        let mut told = self.told.lock();
        let (applied, settled) = self.replica.progress();
        let mark = told.as_mut()?;
        *mark = (*mark).max(applied).max(at_least.unwrap_or(applied));
        (settled == Some(roster) && self.log.last_membership_index() <= Some(roster)).then_some(*mark)
    }

    /// Passes on the leader's notice that `mark` is committed, for a leader that froze before it could.
    pub async fn learn_of_commit(&self, mark: EntryId) {
        let mark = log_id(mark);
        let leader = mark.leader_id;
        if leader.node_id != self.me.0 && log_id(self.replica.progress().0) < mark && self.log.has(mark) {
            let vote = Vote::new_committed(leader.term, leader.node_id);
            let (prev_log_id, leader_commit) = (Some(mark), Some(mark));
            let notice = AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit };
            let _ = self.raft.append_entries(notice).await;
        }
    }

    /// Commits a new entry, if this is the leader of a quorum.
    pub async fn write(&self, node: &Node, proposals: &[Proposal]) -> Option<(EntryId, Vec<Receipt>)> {
        let process = node.arbitration.process;
        let written = node
            .within(WRITE_LIMIT, self.raft.client_write(Batch::of(process, proposals)))
            .await
            .ok()?
            .ok()?;
        Some((entry_id(written.log_id, process), written.data))
    }

    async fn batch(self: Arc<Self>, node: Arc<Node>, waiting: mpsc::Receiver<Pending>) {
        let commit = |batch| self.commit(&node, batch).map(drop);
        node.net.clone().in_batches(waiting, ENTRIES, Pending::weight, commit).await;
    }

    async fn commit(&self, node: &Node, batch: Vec<Pending>) -> Option<()> {
        // Too few voters acknowledge nothing. But more are enlisted only from the cells, so until there are any, joins are written.
        let is_short = node.roster()?.voters.len() < FEWEST_VOTERS;
        if is_short && self.replica.read(|state| !state.common.peers.is_empty()) {
            return None;
        }
        // An arbiter that has moved can be asked only once it has joined, so a join needs no confirmation.
        let is_join = |proposal: &Proposal| matches!(proposal.command, Command::Join { .. });
        let wanted = Vec::from_iter(batch.into_iter().filter(|pending| !pending.reply.is_closed()));
        let takes_all =
            !is_short && (wanted.iter().all(|it| is_join(&it.proposal)) || self.may_decide(node).await);
        let wanted = wanted.into_iter().filter(|it| takes_all || is_join(&it.proposal));
        let (proposals, replies): (Vec<_>, Vec<_>) = wanted.map(|it| (it.proposal, it.reply)).unzip();
        if proposals.is_empty() {
            return None;
        }
        let (mark, receipts) = self.write(node, &proposals).await?;
        self.seen_a_join.fetch_or(proposals.iter().any(is_join), Relaxed);
        if is_short {
            return None;
        }
        node.within(WRITE_LIMIT, node.spread_mark(mark)).await.ok()??;
        for (reply, receipt) in replies.into_iter().zip(receipts) {
            let _ = reply.send(receipt);
        }
        Some(())
    }
}
