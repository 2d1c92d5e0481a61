//! All that a voter stores, as one value: to load from disk, and to copy from another voter.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use format::files::{self, CHUNK_BYTES};
use host::Disk;
use layout::Snapshot;
use layout::log::{EntryId, Process, TermEnds};
use net::PeerId;
use openraft::{BasicNode, EntryPayload};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::ids::{entry_id, id_after, leader_of, log_id};
use super::ledger::Ledger;
use super::saved::Saved;
use super::stored::{CHECKPOINT, LOG, PATCH};
use super::{Entry, LogId, Membership, Vote, log};
use crate::{Roster, StateMachine};

/// What a process knows of the voter's files, from one start of Raft to the next.
#[derive(Clone, Default)]
pub(crate) struct Storage {
    /// Held by whoever writes the log, or reads it from disk.
    pub files: Arc<tokio::sync::Mutex<()>>,
    pub checkpoint: Arc<Mutex<Saved>>,
}

/// Of all that an image is read from.
pub(crate) fn checksum_of_files(disk: &dyn Disk) -> io::Result<u64> {
    let mut checksum = Xxh3Default::new();
    for name in [CHECKPOINT, PATCH.name, LOG.name] {
        let Some(file) = files::open(disk, name)? else { continue };
        let len = file.len()?;
        checksum.update(&format::encode(&(name, len)));
        for offset in (0..len).step_by(CHUNK_BYTES) {
            checksum.update(&file.read(CHUNK_BYTES.min((len - offset) as usize), offset)?);
        }
    }
    Ok(checksum.digest())
}

/// The state as of one entry. Raft calls this a snapshot, a word that has another meaning here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint<S> {
    pub last: LogId,
    /// See [`EntryId::process`].
    pub process: Process,
    pub membership: Membership,
    pub state: S,
    pub term_ends: TermEnds,
}

impl<S: StateMachine> Checkpoint<S> {
    /// The start of a log that `voters` will continue.
    pub fn first(last: LogId, voters: BTreeMap<PeerId, String>, mut state: S) -> Checkpoint<S> {
        state.set_members(voters.keys().copied().collect());
        let nodes: BTreeMap<_, _> = voters.into_iter().map(|(id, addr)| (id.0, BasicNode { addr })).collect();
        Checkpoint {
            last,
            process: Process::default(),
            membership: Membership::new(Some(last), nodes.into()),
            state,
            term_ends: TermEnds::default(),
        }
    }

    pub fn id(&self) -> EntryId {
        entry_id(self.last, self.process)
    }

    pub fn apply(&mut self, entry: Entry) -> io::Result<Vec<S::Receipt>> {
        assert_eq!(entry.log_id.index, self.last.index + 1, "entries are applied in order");
        let (id, mut proposals) = (id_after(self.id(), &entry), Vec::new());
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(batch) => {
                proposals = postcard::from_bytes(&batch.plain()?).map_err(io::Error::other)?
            }
            EntryPayload::Membership(members) => {
                self.state.set_members(members.nodes().map(|(&id, _)| PeerId(id)).collect());
                self.membership = Membership::new(Some(entry.log_id), members)
            }
        }
        self.term_ends.advance(self.id(), id);
        (self.last, self.process) = (log_id(id), id.process);
        Ok(self.state.apply(Snapshot(entry.log_id.index), proposals))
    }

    /// Whether `entry` is surely not among those that led here. `None` if it may be yet to come.
    pub fn lacks(&self, entry: LogId) -> Option<bool> {
        self.term_ends.lacks(self.id(), leader_of(entry), entry.index)
    }

    /// Whether another entry than this led here from its place.
    pub fn contradicts(&self, entry: EntryId) -> bool {
        self.term_ends.contradicts(self.id(), entry)
    }

    /// The last entry of each writer from `since` on.
    pub fn ends_since(&self, since: Snapshot) -> Vec<EntryId> {
        self.term_ends.since(self.id(), since.0)
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster_of(&self.membership)
    }

    fn roster_of(&self, membership: &Membership) -> Arc<Roster> {
        let members = membership.membership().nodes().map(|(&id, node)| (PeerId(id), node.addr.clone()));
        Arc::new(Roster {
            cluster: self.state.cluster(),
            index: membership.log_id().map_or(0, |id| id.index),
            voters: membership.voter_ids().map(PeerId).collect(),
            members: members.collect(),
            former: BTreeMap::new(),
        })
    }
}

fn membership_in(entry: &Entry) -> Option<Membership> {
    let EntryPayload::Membership(members) = &entry.payload else { return None };
    Some(Membership::new(Some(entry.log_id), members.clone()))
}

#[derive(Clone, Debug)]
pub struct Image<S> {
    pub vote: Vote,
    pub checkpoint: Checkpoint<S>,
    /// Those after the checkpoint, with no gap.
    pub entries: Vec<Entry>,
    /// The last entry that is known to be committed.
    pub committed: LogId,
    /// Whether it was read from a log that is seen to have lost some of what it had.
    pub damaged: bool,
}

impl<S: StateMachine> Image<S> {
    /// Keeps the entries that continue the checkpoint.
    pub fn new(vote: Option<Vote>, checkpoint: Checkpoint<S>, mut entries: Vec<Entry>) -> Image<S> {
        let last = checkpoint.last;
        let diverges = entries.iter().any(|entry| entry.log_id.index == last.index && entry.log_id != last);
        entries.retain(|entry| entry.log_id.index > last.index);
        if diverges || entries.first().is_some_and(|it| it.log_id.index != last.index + 1 || it.log_id < last)
        {
            entries.clear();
        }
        let newest = entries.last().map_or(last, |entry| entry.log_id).leader_id;
        let implied = Vote::new(newest.term, newest.node_id);
        Image {
            vote: vote.filter(|vote| *vote >= implied).unwrap_or(implied),
            checkpoint,
            entries,
            committed: last,
            damaged: false,
        }
    }

    /// Its state shares what it can with one that is `like` it.
    pub fn load(disk: &dyn Disk, like: Option<&S>) -> io::Result<Option<Image<S>>> {
        let Some(checkpoint) = Checkpoint::load(disk, like)? else { return Ok(None) };
        let ((vote, entries), committed) = (log::load::<S>(disk)?, log::load_committed(disk)?);
        let image = Image::new(vote, checkpoint, entries);
        let committed = committed.into_iter().fold(image.committed, LogId::max);
        Ok(Some(Image { committed, damaged: log::is_damaged(disk)?, ..image }))
    }

    /// The state after the entries that are known to be committed, here or `elsewhere`, and the last of them. The leader
    /// learns of a commit first, and acknowledges it before the others do, so a log that is as long as
    /// the leader's may know less.
    ///
    /// A later leader may have overwritten the others. It then gave the same appends other snapshots, and their
    /// members have joined them to their stripes under those, for good.
    pub fn committed_state(self, elsewhere: &[LogId]) -> io::Result<(S, EntryId)> {
        let known = self.committed_entries(elsewhere).len();
        let Image { mut checkpoint, entries, .. } = self;
        for entry in entries.into_iter().take(known) {
            checkpoint.apply(entry)?;
            checkpoint.state.take_changes(None);
        }
        let last = checkpoint.id();
        Ok((checkpoint.state, last))
    }

    /// Those that are known to be committed, here or `elsewhere`.
    pub fn committed_entries(&self, elsewhere: &[LogId]) -> &[Entry] {
        // With an entry, all that its leader wrote before are committed, and all that come before those in any log.
        let is_committed = |Entry { log_id, .. }: &Entry| {
            elsewhere
                .iter()
                .chain([&self.committed])
                .any(|it| it.leader_id == log_id.leader_id && it >= log_id)
        };
        &self.entries[..self.entries.iter().rposition(is_committed).map_or(0, |last| last + 1)]
    }

    pub fn last(&self) -> LogId {
        self.entries.last().map_or(self.checkpoint.last, |entry| entry.log_id)
    }

    /// Whether it has another entry in the place of this one, or a later leader's before that place. It does not for any
    /// from before a `recover`.
    pub fn contradicts(&self, entry: EntryId) -> bool {
        entry.index > self.last().index && log_id(entry) < self.last()
            || self.checkpoint.contradicts(entry)
            || self.ids().any(|id| id.index == entry.index && id != entry)
    }

    pub(crate) fn committed_roster(&self) -> Arc<Roster> {
        let latest = self.committed_entries(&[]).iter().rev().find_map(membership_in);
        self.checkpoint.roster_of(latest.as_ref().unwrap_or(&self.checkpoint.membership))
    }

    /// Whether its entry at `index` does, committed or not.
    pub(crate) fn changes_members_at(&self, index: u64) -> bool {
        self.entries.iter().any(|entry| entry.log_id.index == index && membership_in(entry).is_some())
    }

    pub(crate) fn end(&self) -> EntryId {
        self.ids().last().unwrap_or(self.checkpoint.id())
    }

    /// Those of its entries.
    pub fn ids(&self) -> impl Iterator<Item = EntryId> {
        self.entries.iter().scan(self.checkpoint.id(), |id, entry| {
            *id = id_after(*id, entry);
            Some(*id)
        })
    }

    pub fn ledger(&self) -> Ledger {
        let latest = self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => Some(members),
            _ => None,
        });
        let membership = latest.unwrap_or(self.checkpoint.membership.membership());
        let reached =
            self.ids().take(self.committed_entries(&[]).len()).last().unwrap_or(self.checkpoint.id());
        Ledger {
            damaged: self.damaged,
            ..Ledger::new(self.vote, self.last(), self.committed, reached, membership)
        }
    }
}

#[cfg(test)]
mod tests {
    use openraft::entry::RaftEntry;
    use openraft::impls::leader_id_adv::LeaderId;

    use super::*;
    use crate::machine::Tape;

    #[test]
    fn a_mark_beyond_a_log_shows_that_its_own_leader_s_entries_are_committed() {
        let id = |term, index| LogId::new(LeaderId { term, node_id: 0 }, index);
        let state = Tape::default();
        let checkpoint = Checkpoint::first(id(0, 0), [(PeerId(0), String::new())].into(), state);
        let image = Image::new(None, checkpoint, [id(1, 1), id(1, 2), id(3, 3)].map(Entry::new_blank).into());
        let kept = |mark| image.clone().committed_state(&[mark]).unwrap().0.snapshot.0;
        assert_eq!([id(1, 1), id(1, 5), id(2, 5), id(3, 5), id(4, 5)].map(kept), [1, 2, 0, 3, 0]);
    }
}
