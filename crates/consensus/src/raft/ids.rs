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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn our_ids_have_the_bytes_and_the_order_of_openraft_s() {
        let ids = [(1, 9, 500), (1, 300, 2), (2, 0, 1), (2, 0, 1 << 40)]
            .map(|(term, node_id, index)| LogId::new(LeaderId { term, node_id }, index));
        let ours = |id| entry_id(id, Process(7));
        for id in ids {
            assert_eq!(log_id(ours(id)), id);
            assert_eq!(postcard::to_stdvec(&ours(id)), postcard::to_stdvec(&(id, Process(7))));
            assert!(ids.iter().all(|&other| ours(id).cmp(&ours(other)) == id.cmp(&other)));
        }
    }
}
