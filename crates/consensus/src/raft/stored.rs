//! The versions of a voter's files, and how those of earlier versions are read.
//!
//! They are converted as they are read, each by the version in its own header, and written anew when Raft starts. So a
//! crash between the checkpoint and the log leaves one of each version, which reads just as well. Memory and the wire have only the present
//! version. An entry keeps its id, so the logs of all voters still match, whoever has converted which.

use format::{Kind, Undecodable, carry, recast, v22};

use super::image::Checkpoint;
use super::log::Record;
use super::saved::Step;
use crate::StateMachine;

pub(crate) const CHECKPOINT: &str = "checkpoint";
pub(super) const PATCH: Kind<Step> = Kind::first("checkpoint-patch", 23);
/// Its version is that of the proposals in its entries too.
pub(super) const LOG: Kind<Record> =
    Kind { name: "log", version: 23, upgrade: v22::carried::<v22::LogRecord, _> };
/// Those that every voter has. No other means anything without the first.
pub(crate) const FILES: [&str; 2] = [CHECKPOINT, LOG.name];

impl<S: StateMachine> Checkpoint<S> {
    pub const FILE: Kind<Self> = Kind { name: CHECKPOINT, version: 23, upgrade: Self::upgrade };

    /// The file's further records. Version 22 has none.
    pub const PART: Kind<Option<S::Part>> = Kind::first("checkpoint-part", Self::FILE.version);

    /// Those of one entry.
    pub const PROPOSALS: Kind<Vec<S::Proposal>> = Kind {
        name: "proposals",
        version: LOG.version,
        upgrade: |version, payload| {
            v22::read::<Vec<_>>(version, payload)?.into_iter().map(S::proposal_from_22).collect()
        },
    };

    fn upgrade(version: u32, payload: &[u8]) -> Result<Self, Undecodable> {
        let v22::Checkpoint { last, process, membership, state, term_ends } = v22::read(version, payload)?;
        let (last, process, membership) = carry((last, process, membership))?;
        Ok(Checkpoint { last, process, membership, state: S::from_22(state)?, term_ends: recast(term_ends)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(LOG);
        format::shape::check(PATCH);
        format::shape::check_upgrade::<v22::LogRecord, _>(v22::VERSION, LOG);
    }

    /// `log::is_damaged` searches for its bytes in a file of any version.
    #[test]
    fn the_mark_of_a_sync_is_encoded_as_in_every_version() {
        assert_eq!(format::encode(&Record::Synced(300)), format::encode(&v22::LogRecord::Synced(300)));
    }
}
