//! Between openraft's names for entries and ours.

use layout::log::{EntryId, Leader, Process};
use openraft::EntryPayload;

use super::{Entry, LeaderId, LogId};

pub(crate) fn leader_of(id: LogId) -> Leader {
    Leader { term: id.leader_id.term, peer: id.leader_id.node_id }
}

pub(crate) fn entry_id(id: LogId, process: Process) -> EntryId {
    EntryId { leader: leader_of(id), index: id.index, process }
}

pub(crate) fn log_id(id: EntryId) -> LogId {
    LogId::new(LeaderId { term: id.leader.term, node_id: id.leader.peer }, id.index)
}

/// `None` for one of Raft's own entries.
pub(crate) fn signed_id(entry: &Entry) -> Option<EntryId> {
    let EntryPayload::Normal(batch) = &entry.payload else { return None };
    Some(entry_id(entry.log_id, batch.process))
}

/// The id of `next`, which follows `last`.
pub(crate) fn id_after(last: EntryId, next: &Entry) -> EntryId {
    signed_id(next).unwrap_or(entry_id(next.log_id, last.process))
}
