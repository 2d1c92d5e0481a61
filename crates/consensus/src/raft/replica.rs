//! A voter's copy of the state, as Raft applies the log to it and as the log's owner reads it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use format::files;
use futures::{Stream, TryStreamExt};
use host::Disk;
use layout::Snapshot;
use layout::log::EntryId;
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::ids::log_id;
use super::image::{Checkpoint, Storage};
use super::saved::Saved;
use super::stored::CHECKPOINT;
use super::{LogId, Membership, Types};
use crate::{Link, StateMachine, Timeline};

/// A voter with a backlog of entries must go on answering, or it is given up just when it is busiest.
const LONGEST_TURN: Duration = Duration::from_millis(5);

pub struct Replica<S: StateMachine> {
    applied: Mutex<(Checkpoint<S>, S::History)>,
    snapshot: watch::Sender<Snapshot>,
    pub timeline: Timeline,
}

impl<S: StateMachine> Replica<S> {
    /// The entries up to `log_end` were written before now, though they have yet to be applied again.
    pub(crate) fn new(checkpoint: Checkpoint<S>, log_end: Snapshot) -> Arc<Replica<S>> {
        let (snapshot, history) = (Snapshot(checkpoint.last.index), checkpoint.state.new_history());
        let applied = Mutex::new((checkpoint, history));
        let replica = Replica { applied, snapshot: Default::default(), timeline: Default::default() };
        replica.timeline.note(log_end);
        replica.announce(snapshot);
        Arc::new(replica)
    }

    fn announce(&self, applied: Snapshot) {
        self.timeline.note(applied);
        self.snapshot.send_replace(applied);
    }

    pub async fn reaches(&self, snapshot: Snapshot) {
        let _ = self.snapshot.subscribe().wait_for(|&applied| applied >= snapshot).await;
    }

    /// Whether a committed entry is surely not in the log, other than by the choice of whoever ran `recover`.
    pub(crate) fn has_lost(&self, entry: EntryId) -> bool {
        let (checkpoint, _) = &*self.applied.lock();
        entry.writer() != checkpoint.id().writer()
            && checkpoint.state.given_up().last().is_none_or(|lost| lost.end.0 <= entry.index)
            && (checkpoint.contradicts(entry) || checkpoint.lacks(log_id(entry)) == Some(true))
    }

    /// The state with the entries and the changes that led to it. Nothing is applied meanwhile.
    pub fn read_with_history<T>(&self, read: impl FnOnce(&Checkpoint<S>, &S::History) -> T) -> T {
        let (checkpoint, history) = &*self.applied.lock();
        read(checkpoint, history)
    }

    pub fn read<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        read(&self.applied.lock().0.state)
    }

    pub(crate) fn checkpoint(&self) -> Checkpoint<S> {
        self.applied.lock().0.clone()
    }

    /// The last entry applied, and the index of the membership unless that is half-way through a change.
    pub(crate) fn progress(&self) -> (EntryId, Option<u64>) {
        let (checkpoint @ Checkpoint { membership, .. }, _) = &*self.applied.lock();
        (
            checkpoint.id(),
            membership
                .log_id()
                .filter(|_| membership.membership().get_joint_config().len() == 1)
                .map(|id| id.index),
        )
    }
}

#[derive(Clone)]
pub(crate) struct Machine<S: StateMachine> {
    link: Arc<Link>,
    storage: Storage,
    replica: Arc<Replica<S>>,
    /// What the disk holds. Locked while it is replaced.
    saved: Arc<tokio::sync::Mutex<Checkpoint<S>>>,
}

impl<S: StateMachine> Machine<S> {
    pub(crate) fn new(link: Arc<Link>, storage: Storage, replica: Arc<Replica<S>>) -> Machine<S> {
        let checkpoint = replica.checkpoint();
        link.hear(checkpoint.roster());
        Machine { link, storage, replica, saved: Arc::new(checkpoint.into()) }
    }

    async fn save(
        &self,
        checkpoint: Checkpoint<S>,
        may_patch: fn(&Saved, &dyn Disk) -> bool,
    ) -> io::Result<()> {
        let mut saved = self.saved.clone().lock_owned().await;
        let (disk, left) = (self.link.host.disk().clone(), self.storage.checkpoint.clone());
        // The lock goes with the work, which runs to its end even if the voter is stopped meanwhile.
        let save = move || {
            if checkpoint.last >= saved.last {
                let files = left.lock().clone();
                let files = if may_patch(&files, &*disk) { files } else { Saved::default() };
                *left.lock() = files.replace(&*disk, &checkpoint)?;
                *saved = checkpoint;
            }
            Ok(())
        };
        self.link.host.blocking(save).await
    }

    /// How much the last checkpoint wrote.
    pub(crate) fn saved_bytes(&self) -> u64 {
        self.storage.checkpoint.lock().last_bytes()
    }

    /// Writes the checkpoint anew from memory, but for a large base that is found to be sound.
    pub(crate) async fn rewrite(&self) -> io::Result<()> {
        let saved = self.saved.lock().await.clone();
        self.save(saved, Saved::is_worth_keeping).await
    }

    /// Does that if a file is not as it was left.
    pub(crate) async fn mend(&self) -> io::Result<()> {
        let saved = self.saved.lock().await;
        let (disk, left) = (self.link.host.disk().clone(), self.storage.checkpoint.lock().clone());
        if !self.link.host.blocking(move || left.is_lost(&*disk)).await {
            return Ok(());
        }
        drop(saved);
        files::warn_of_change(CHECKPOINT);
        self.rewrite().await
    }

    /// Waits until no checkpoint is being written.
    pub(crate) async fn quiet(&self) {
        drop(self.saved.lock().await);
    }
}

pub(crate) fn for_raft<S: StateMachine>(checkpoint: Checkpoint<S>) -> SnapshotOf<Types, Checkpoint<S>> {
    let (last_log_id, last_membership) = (Some(checkpoint.last), checkpoint.membership.clone());
    openraft::storage::Snapshot {
        meta: SnapshotMetaOf::<Types> { last_log_id, last_membership },
        snapshot: checkpoint,
    }
}

impl<S: StateMachine> RaftSnapshotBuilder<Types> for Machine<S> {
    type SnapshotData = Checkpoint<S>;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Checkpoint<S>>> {
        let checkpoint = self.replica.checkpoint();
        self.save(checkpoint.clone(), |_, _| true).await?;
        Ok(for_raft(checkpoint))
    }
}

impl<S: StateMachine> RaftStateMachine<Types> for Machine<S> {
    type SnapshotData = Checkpoint<S>;
    type SnapshotBuilder = Machine<S>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let Checkpoint { last, membership, .. } = self.replica.checkpoint();
        Ok((Some(last), membership))
    }

    async fn apply<E>(&mut self, mut entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut turn_began = Instant::now();
        while let Some((entry, responder)) = entries.try_next().await? {
            if turn_began.elapsed() > LONGEST_TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
            let (checkpoint, history) = &mut *self.replica.applied.lock();
            let receipts = checkpoint.apply(entry)?;
            let snapshot = Snapshot(checkpoint.last.index);
            checkpoint.state.take_changes(Some(history));
            if *checkpoint.membership.log_id() == Some(checkpoint.last) {
                self.link.hear(checkpoint.roster());
            }
            self.replica.announce(snapshot);
            if let Some(responder) = responder {
                responder.send(format::encode(&receipts));
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Machine<S> {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        checkpoint: Checkpoint<S>,
    ) -> io::Result<()> {
        self.save(checkpoint.clone(), |_, _| true).await?;
        self.link.hear(checkpoint.roster());
        let (snapshot, history) = (Snapshot(checkpoint.last.index), checkpoint.state.new_history());
        *self.replica.applied.lock() = (checkpoint, history);
        self.replica.announce(snapshot);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Checkpoint<S>>>> {
        Ok(Some(for_raft(self.saved.lock().await.clone())))
    }
}
