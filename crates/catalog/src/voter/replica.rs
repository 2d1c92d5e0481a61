//! A voter's copy of the state, as Raft applies the log to it and as the feed reads it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use format::files;
use futures::{Stream, TryStreamExt};
use layout::Snapshot;
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use parking_lot::Mutex;
use records::{History, State, Update};
use tokio::sync::watch;

use super::ids::log_id;
use super::image::{self, Checkpoint};
use super::{EntryId, LogId, Membership, Types};
use crate::node::Node;
use crate::{CellId, View};

/// Some 15 s of all cells' commits at Larchmont's rate.
const HISTORY: usize = 1 << 15;

pub(crate) struct Replica {
    applied: Mutex<(Checkpoint, History)>,
    snapshot: watch::Sender<Snapshot>,
    /// The size of the last checkpoint saved.
    pub(crate) saved_bytes: AtomicU64,
}

impl Replica {
    pub(crate) fn new(checkpoint: Checkpoint) -> Arc<Replica> {
        let snapshot = checkpoint.state.snapshot;
        Arc::new(Replica {
            applied: Mutex::new((checkpoint, History::after(snapshot))),
            snapshot: watch::Sender::new(snapshot),
            saved_bytes: AtomicU64::new(0),
        })
    }

    pub async fn reaches(&self, snapshot: Snapshot) -> &Replica {
        let _ = self.snapshot.subscribe().wait_for(|&applied| applied >= snapshot).await;
        self
    }

    pub fn view(&self, cell: CellId) -> View {
        self.read(|state| state.view(cell))
    }

    pub fn update(&self, cell: CellId, since: Snapshot) -> Update {
        let (checkpoint @ Checkpoint { state, term_ends, .. }, history) = &*self.applied.lock();
        let whole = || state.view(cell).reached_by(checkpoint.id(), term_ends.clone());
        history
            .update(cell, since, state.snapshot, term_ends.since(checkpoint.id(), since.0))
            .unwrap_or_else(|| Update::Whole(Arc::new(whole())))
    }

    /// The last entry of each writer from `since` on.
    pub fn ends_since(&self, since: Snapshot) -> Vec<EntryId> {
        let (checkpoint, _) = &*self.applied.lock();
        checkpoint.term_ends.since(checkpoint.id(), since.0)
    }

    /// Whether a committed entry is surely not in the log, other than by the choice of whoever ran `recover`.
    pub(crate) fn has_lost(&self, entry: EntryId) -> bool {
        let (checkpoint, _) = &*self.applied.lock();
        entry.writer() != checkpoint.id().writer()
            && checkpoint.state.common.lost.last().is_none_or(|lost| lost.end.0 <= entry.index)
            && (checkpoint.contradicts(entry) || checkpoint.lacks(log_id(entry)) == Some(true))
    }

    /// What a vote in a cluster of many cells costs in memory: the state, its history, and a checkpoint on its way.
    /// In one cell only the producers can be many. It cannot make way, and must not take the room of the peer's other work.
    pub(crate) fn bytes(&self) -> usize {
        let (Checkpoint { state, .. }, history) = &*self.applied.lock();
        match state.common.cells.len() {
            0 | 1 => 3 * state.producer_bytes(),
            _ => state.bytes() + history.bytes() + 2 * self.saved_bytes.load(Relaxed) as usize,
        }
    }

    pub(crate) fn read<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.applied.lock().0.state)
    }

    pub(crate) fn checkpoint(&self) -> Checkpoint {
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
pub(crate) struct Machine {
    node: Arc<Node>,
    replica: Arc<Replica>,
    /// What the disk holds. Locked while it is replaced.
    saved: Arc<tokio::sync::Mutex<Checkpoint>>,
}

impl Machine {
    pub(crate) fn new(node: Arc<Node>, replica: Arc<Replica>) -> Machine {
        let checkpoint = replica.checkpoint();
        node.hear(checkpoint.roster());
        Machine { node, replica, saved: Arc::new(checkpoint.into()) }
    }

    async fn save(&self, checkpoint: Checkpoint) -> io::Result<()> {
        let mut saved = self.saved.clone().lock_owned().await;
        let (disk, replica) = (self.node.host.disk().clone(), self.replica.clone());
        let left = self.node.seat.checkpoint.clone();
        // The lock goes with the work, which runs to its end even if the voter is stopped meanwhile.
        let save = move || {
            if checkpoint.last >= saved.last {
                let written = checkpoint.save(&*disk)?;
                replica.saved_bytes.store(written.len, Relaxed);
                *left.lock() = written;
                *saved = checkpoint;
            }
            Ok(())
        };
        self.node.host.blocking(save).await
    }

    /// Writes the checkpoint's file anew from memory.
    pub(crate) async fn rewrite(&self) -> io::Result<()> {
        let saved = self.saved.lock().await.clone();
        self.save(saved).await
    }

    /// Does that if the file is not as it was left.
    pub(crate) async fn mend(&self) -> io::Result<()> {
        let saved = self.saved.lock().await;
        let (disk, left) = (self.node.host.disk().clone(), self.node.seat.checkpoint.lock().clone());
        if !self.node.host.blocking(move || left.is_lost(&*disk, image::FILE)).await {
            return Ok(());
        }
        drop(saved);
        files::warn_of_change(image::FILE);
        self.rewrite().await
    }

    /// Waits until no checkpoint is being written.
    pub(crate) async fn quiet(&self) {
        drop(self.saved.lock().await);
    }
}

pub(crate) fn for_raft(checkpoint: Checkpoint) -> SnapshotOf<Types, Checkpoint> {
    let (last_log_id, last_membership) = (Some(checkpoint.last), checkpoint.membership.clone());
    openraft::storage::Snapshot {
        meta: SnapshotMetaOf::<Types> { last_log_id, last_membership },
        snapshot: checkpoint,
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Checkpoint;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Checkpoint>> {
        let checkpoint = self.replica.checkpoint();
        self.save(checkpoint.clone()).await?;
        Ok(for_raft(checkpoint))
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Checkpoint;
    type SnapshotBuilder = Machine;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let Checkpoint { last, membership, .. } = self.replica.checkpoint();
        Ok((Some(last), membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let (checkpoint, history) = &mut *self.replica.applied.lock();
            let receipts = checkpoint.apply(entry)?;
            let snapshot = checkpoint.state.snapshot;
            checkpoint.state.take_changes().into_iter().for_each(|it| history.push(snapshot, it, HISTORY));
            if *checkpoint.membership.log_id() == Some(checkpoint.last) {
                self.node.hear(checkpoint.roster());
            }
            self.replica.snapshot.send_replace(snapshot);
            if let Some(responder) = responder {
                responder.send(receipts);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Machine {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        checkpoint: Checkpoint,
    ) -> io::Result<()> {
        self.save(checkpoint.clone()).await?;
        self.node.hear(checkpoint.roster());
        let snapshot = checkpoint.state.snapshot;
        *self.replica.applied.lock() = (checkpoint, History::after(snapshot));
        self.replica.snapshot.send_replace(snapshot);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Checkpoint>>> {
        Ok(Some(for_raft(self.saved.lock().await.clone())))
    }
}
