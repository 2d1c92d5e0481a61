//! A running member of the Raft group.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use layout::Snapshot;
use layout::log::EntryId;
use net::{PeerId, timing};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, Instant, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::elections::{LONGEST, Silence};
use super::ids::{entry_id, log_id};
use super::image::{Image, Storage};
use super::log::Log;
use super::replica::{Machine, Replica};
use super::transport::Transport;
use super::{Batch, Types, Vote};
use crate::{Link, StateMachine};

type Raft<S> = openraft::Raft<Types, Machine<S>>;

const HEARTBEAT_MS: u64 = 200;
/// A voter is out of touch after this much silence.
const TOUCH: Duration = Duration::from_millis(1700);

/// A running member of the Raft group: a voter, or a learner about to become one.
pub struct Voter<S: StateMachine> {
    pub replica: Arc<Replica<S>>,
    /// Somebody has asked who leads, and so may be waiting for a leader that has stalled.
    pub doubted: Notify,
    pub(super) link: Arc<Link>,
    /// How much had been written to the log when the last checkpoint was begun.
    pub(super) checkpointed: AtomicU64,
    pub(crate) me: PeerId,
    pub(crate) pieces_fetched: Mutex<BTreeMap<PeerId, u64>>,
    pub(super) silence: Mutex<Silence>,
    pub(crate) raft: Raft<S>,
    pub(crate) log: Log,
    pub(crate) machine: Machine<S>,
    /// The highest mark that it has been told (see `marks`). `None` until it knows that it has missed none.
    pub(crate) told: Mutex<Option<EntryId>>,
    /// Held while it answers a request for its vote.
    pub(crate) voting: tokio::sync::Mutex<()>,
    pub(crate) stop: CancellationToken,
    began_without_leader: Option<Snapshot>,
    /// The terms of the empty entries that its log ended in at its start, the last first.
    first_empty_terms: Vec<u64>,
}

impl<S: StateMachine> Voter<S> {
    /// `image` must be one that `rejoin` allows.
    pub(crate) async fn start(
        link: &Arc<Link>,
        storage: &Storage,
        image: Image<S>,
        through_leader: bool,
    ) -> io::Result<Arc<Voter<S>>> {
        let log_end = Snapshot(image.last().index);
        let began_without_leader = (!through_leader).then_some(log_end);
        let empty = image.entries.iter().rev().take_while(|it| matches!(it.payload, EntryPayload::Blank));
        let first_empty_terms = empty.map(|it| it.log_id.leader_id.term).collect();
        let stop = link.stop.child_token();
        let (log, writer) = Log::create(&link.host, storage, &image).await?;
        let replica = Replica::new(image.checkpoint, log_end);
        let machine = Machine::new(link.clone(), storage.clone(), replica.clone());
        link.spawn(writer.write_all(machine.clone()));
        // `elections` decides when to stand, so this timeout hardly ever passes. It is drawn here because openraft's own
        // randomness cannot be replayed.
        let timeout = LONGEST.as_millis() as u64 + link.host.random() % 4000;
        let config = openraft::Config {
            heartbeat_interval: HEARTBEAT_MS,
            heartbeat_min_interval: Some(HEARTBEAT_MS * 3 / 4),
            election_timeout_min: timeout,
            election_timeout_max: timeout + 1,
            // A voter that wakes from a pause must not depose a leader that the rest are content with. And
            // `fence` relies on it to bound the terms of silent candidates.
            enable_pre_vote: Some(true),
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
            Raft::new(link.me().0, config, Transport::new(link.clone()), log.clone(), machine.clone()).await;
        let raft = raft.map_err(io::Error::other)?;
        let voter = Arc::new(Voter {
            replica,
            doubted: Notify::new(),
            link: link.clone(),
            checkpointed: AtomicU64::new(0),
            pieces_fetched: Mutex::default(),
            me: link.me(),
            silence: Mutex::new(Silence::new(log.position().0)),
            raft,
            log,
            machine,
            told: Mutex::default(),
            voting: tokio::sync::Mutex::default(),
            stop,
            began_without_leader,
            first_empty_terms,
        });
        voter.spawn(voter.clone().hold_elections());
        voter.spawn(voter.clone().oust_stalled_leaders());
        voter.spawn(voter.clone().keep_files_fresh());
        voter.spawn(voter.clone().watch_files());
        let ending = voter.clone();
        tokio::spawn(async move {
            ending.stop.cancelled().await;
            ending.end().await;
        });
        Ok(voter)
    }

    /// Returns once it has left its files alone.
    pub(crate) async fn end(&self) {
        self.stop.cancel();
        let _ = self.raft.shutdown().await;
        self.machine.quiet().await;
        self.log.close();
    }

    /// The task ends when the voter does.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(host::vital(self.stop.clone().run_until_cancelled_owned(task)));
    }

    pub(crate) fn image(&self) -> Image<S> {
        // In this order: a purge in between leaves the checkpoint newer, not a gap.
        let (vote, entries) = self.log.contents();
        Image::new(Some(vote), self.replica.checkpoint(), entries)
    }

    pub fn leader(&self) -> Option<PeerId> {
        self.raft.server_metrics().borrow_watched().current_leader.map(PeerId)
    }

    pub fn log_end(&self) -> u64 {
        self.log.position().1.index
    }

    /// Where its log ended then, if no leader let it in, as after a blackout.
    pub fn began_without_leader(&self) -> Option<Snapshot> {
        self.began_without_leader
    }

    /// The same, but for the empty entries at that end whose leaders came after `term`.
    pub fn began_before_leaders_after(&self, term: u64) -> Option<Snapshot> {
        let later = self.first_empty_terms.iter().take_while(|&&it| it > term).count();
        self.began_without_leader.map(|end| Snapshot(end.0 - later as u64))
    }

    pub fn leads(&self) -> bool {
        self.raft.is_leader()
    }

    /// Whether it has lately heard from a leader, or as one from a quorum.
    pub fn is_in_touch(&self) -> bool {
        let heard =
            self.raft.server_metrics().borrow_watched().last_leader_contact.map(|when| when.elapsed());
        heard.into_iter().chain(self.unacknowledged()).any(|silence| silence < self.link.net.stretched(TOUCH))
    }

    /// `None` if this voter's word does not count for that roster.
    pub(crate) fn raise_mark(&self, roster: u64, at_least: Option<EntryId>) -> Option<EntryId> {
        // A leader that was given up may follow the news here, with an entry that it would then acknowledge.
        let is_lost = |mark: EntryId| {
            self.replica.read(|state| state.given_up().iter().any(|it| it.contains(&Snapshot(mark.index))))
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
    pub async fn write(&self, proposals: &[S::Proposal]) -> Option<(EntryId, Vec<S::Receipt>)> {
        self.write_within(timing::ANSWER, proposals).await
    }

    /// The entry may still be committed after `limit`.
    pub async fn write_within(
        &self,
        limit: Duration,
        proposals: &[S::Proposal],
    ) -> Option<(EntryId, Vec<S::Receipt>)> {
        let process = self.link.process;
        let written = self
            .link
            .within(limit, self.raft.client_write(Batch::of(process, proposals)))
            .await
            .ok()?
            .ok()?;
        Some((
            entry_id(written.log_id, process),
            postcard::from_bytes(&written.data).expect("this process encoded the receipts"),
        ))
    }
}
