//! All that a voter stores, as one value: to load from disk, and to copy from another voter.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::files::{self, Written};
use host::Disk;
use layout::Snapshot;
use layout::log::{EntryId, Process, TermEnds};
use net::{PeerId, Request};
use openraft::{BasicNode, EntryPayload};
use parking_lot::Mutex;
use records::{Receipt, State};
use serde::{Deserialize, Serialize};

use super::ids::{entry_id, id_after, leader_of, log_id};
use super::survey::Ledger;
use super::{Entry, LogId, Membership, Vote, log, room};
use crate::node::Node;
use crate::roster::Roster;

pub(crate) const FILE: &str = "checkpoint";
const CHUNK_BYTES: usize = 4 << 20;
const CHUNK_LIMIT: Duration = Duration::from_secs(10);
const MOST_PARCELS: usize = 16;

/// The state as of one entry. Raft calls this a snapshot, a word that has another meaning here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub last: LogId,
    /// See [`EntryId::process`].
    pub process: Process,
    pub membership: Membership,
    pub state: State,
    pub term_ends: TermEnds,
}

impl Checkpoint {
    /// The start of a log that `voters` will continue.
    pub fn first(last: LogId, voters: BTreeMap<PeerId, String>, mut state: State) -> Checkpoint {
        state.seated = voters.keys().copied().collect();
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

    pub fn apply(&mut self, entry: Entry) -> io::Result<Vec<Receipt>> {
        assert_eq!(entry.log_id.index, self.last.index + 1, "entries are applied in order");
        let (id, mut proposals) = (id_after(self.id(), &entry), Vec::new());
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(batch) => {
                proposals = postcard::from_bytes(&batch.proposals).map_err(io::Error::other)?
            }
            EntryPayload::Membership(members) => {
                self.state.seated = members.nodes().map(|(&id, _)| PeerId(id)).collect();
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

    pub fn roster(&self) -> Arc<Roster> {
        Arc::new(Roster {
            cluster: self.state.cluster,
            index: self.membership.log_id().map_or(0, |id| id.index),
            voters: self.membership.voter_ids().map(PeerId).collect(),
            members: self
                .membership
                .membership()
                .nodes()
                .map(|(&id, node)| (PeerId(id), node.addr.clone()))
                .collect(),
            former: BTreeMap::new(),
        })
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<Written> {
        room::lend(disk, |make_room| Ok(files::replace_in_chunks(disk, FILE, [self], make_room)?.1))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Image {
    pub vote: Vote,
    pub checkpoint: Checkpoint,
    /// Those after the checkpoint, with no gap.
    pub entries: Vec<Entry>,
    /// The last entry that is known to be committed.
    pub committed: LogId,
    /// Whether it was read from a log that is seen to have lost some of what it had.
    #[serde(skip)]
    pub damaged: bool,
}

impl Image {
    /// Keeps the entries that continue the checkpoint.
    pub fn new(vote: Option<Vote>, checkpoint: Checkpoint, mut entries: Vec<Entry>) -> Image {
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

    pub fn load(disk: &dyn Disk) -> io::Result<Option<Image>> {
        let Some(checkpoint) = files::read(disk, FILE)?.pop() else { return Ok(None) };
        let ((vote, entries), committed) = (log::load(disk)?, log::load_committed(disk)?);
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
    pub fn committed_state(self, elsewhere: &[LogId]) -> io::Result<(State, EntryId)> {
        let known = self.committed_entries(elsewhere).len();
        let Image { mut checkpoint, entries, .. } = self;
        for entry in entries.into_iter().take(known) {
            checkpoint.apply(entry)?;
            checkpoint.state.take_changes();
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

/// Asks for a piece of a peer's image. Offset 0 makes a new copy, which the other offsets continue.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    parcel: u64,
    offset: u64,
}

impl Request for Fetch {
    /// The piece, and whether it is the last.
    type Reply = (Bytes, bool);
    const NAME: &'static str = "catalog.fetch";
}

/// Encoded images that are being fetched, one for each peer at most.
#[derive(Default)]
pub(crate) struct Parcels(Mutex<BTreeMap<PeerId, (u64, Bytes)>>);

impl Node {
    /// From disk unless Raft is running. What a survey is told then follows what was found there.
    pub(crate) async fn own_image(&self) -> io::Result<Option<Image>> {
        let mut seat = self.seat.voter.subscribe();
        // A voter that is starting takes the files and never gives them back.
        let _not_rewritten = tokio::select! {
            biased;
            Ok(voter) = seat.wait_for(Option::is_some) => return Ok(voter.as_ref().map(|voter| voter.image())),
            files = self.seat.files.lock() => files,
        };
        let disk = self.host.disk().clone();
        let image = self.host.blocking(move || Image::load(&*disk)).await;
        let found = image.as_ref().ok().and_then(|image| image.as_ref().map(Image::ledger));
        let mut stored = self.seat.stored.lock();
        // The mark is on no disk.
        *stored = found.map(|found| Ledger { mark: stored.as_ref().and_then(|it| it.mark), ..found });
        image
    }

    pub(crate) async fn answer_fetch(self: Arc<Self>, from: PeerId, fetch: Fetch) -> Option<(Bytes, bool)> {
        let (parcel, bytes) = if fetch.offset == 0 {
            let image = self.own_image().await.ok()??;
            (fetch.parcel, self.host.blocking(move || files::encode(&image).into()).await)
        } else {
            self.seat.parcels.0.lock().remove(&from).filter(|&(parcel, _)| parcel == fetch.parcel)?
        };
        let rest = bytes.slice(bytes.len().min(fetch.offset as usize)..);
        if rest.len() <= CHUNK_BYTES {
            return Some((rest, true));
        }
        let mut parcels = self.seat.parcels.0.lock();
        if parcels.len() >= MOST_PARCELS {
            parcels.pop_first();
        }
        parcels.insert(from, (parcel, bytes));
        Some((rest.slice(..CHUNK_BYTES), false))
    }

    /// An image that goes as far as `at_least`: its own if that is among the sources, or else each one's in turn.
    pub(crate) async fn fetch_any(
        &self,
        sources: impl IntoIterator<Item = PeerId>,
        at_least: LogId,
    ) -> Option<Image> {
        let mut sources: Vec<_> = sources.into_iter().collect();
        sources.sort_by_key(|&source| source != self.me());
        for source in sources {
            let image = match source == self.me() {
                true => self.own_image().await.ok().flatten(),
                false => self.fetch_image(source).await,
            };
            if let Some(image) = image.filter(|image| image.last() >= at_least) {
                return Some(image);
            }
        }
        None
    }

    pub(crate) async fn fetch_image(&self, from: PeerId) -> Option<Image> {
        let (parcel, mut bytes) = (self.host.random(), Vec::new());
        while (bytes.len() as u64) < files::MOST_BYTES {
            let call =
                self.within(CHUNK_LIMIT, self.call(from, Fetch { parcel, offset: bytes.len() as u64 }));
            let (piece, last) = tokio::select! {
                reply = call => reply.ok()??,
                () = self.stays_stalled(from) => return None,
            };
            bytes.extend(piece);
            if last {
                return self.host.blocking(move || postcard::from_bytes(&bytes).ok()).await;
            }
        }
        None
    }
}

impl super::Voter {
    pub(crate) fn image(&self) -> Image {
        // In this order: a purge in between leaves the checkpoint newer, not a gap.
        let (vote, entries) = self.log.contents();
        Image::new(Some(vote), self.replica.checkpoint(), entries)
    }
}

#[cfg(test)]
mod tests {
    use openraft::entry::RaftEntry;
    use openraft::impls::leader_id_adv::LeaderId;

    use super::*;
    use crate::Settings;
    use layout::log::ClusterId;

    #[test]
    fn a_mark_beyond_a_log_shows_that_its_own_leader_s_entries_are_committed() {
        let id = |term, index| LogId::new(LeaderId { term, node_id: 0 }, index);
        let state = State::new(ClusterId(0), Settings::default());
        let checkpoint = Checkpoint::first(id(0, 0), [(PeerId(0), String::new())].into(), state);
        let image = Image::new(None, checkpoint, [id(1, 1), id(1, 2), id(3, 3)].map(Entry::new_blank).into());
        let kept = |mark| image.clone().committed_state(&[mark]).unwrap().0.snapshot.0;
        assert_eq!([id(1, 1), id(1, 5), id(2, 5), id(3, 5), id(4, 5)].map(kept), [1, 2, 0, 3, 0]);
    }
}
