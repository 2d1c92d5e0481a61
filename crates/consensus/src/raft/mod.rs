//! A peer's part in Raft, which is openraft's. Ours are the storage, the transport and the size of a quorum.
//!
//! Nothing here decides when a peer may run Raft, or from which log: that is for `seat`.

mod checked;
mod elections;
pub(crate) mod ids;
pub(crate) mod image;
pub(crate) mod ledger;
pub(crate) mod log;
pub(crate) mod members;
pub(crate) mod parts;
pub(crate) mod quorum;
pub(crate) mod replica;
pub(crate) mod room;
mod saved;
pub(crate) mod stored;
pub(crate) mod transport;
pub(crate) mod upkeep;
mod voter;
pub(crate) mod votes;

use std::borrow::Cow;
use std::{fmt, io};

use bytes::Bytes;
use layout::log::Process;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use self::quorum::Members;
pub use self::voter::Voter;

// Proposals and receipts pass through Raft encoded, so these types are the same for every state machine.
openraft::declare_raft_types!(pub Types: D = Batch, R = Vec<u8>, NodeId = u32, Membership = Members);

pub type LogId = alias::LogIdOf<Types>;
pub(crate) type LeaderId = alias::CommittedLeaderIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The leader's.
    process: Process,
    /// Those of one entry, encoded once for the log and all followers.
    proposals: Bytes,
    /// If they are compressed, their length before that.
    #[serde(default)]
    plain_len: Option<usize>,
}

impl Batch {
    pub(crate) fn of(process: Process, proposals: &[impl Serialize]) -> Batch {
        /// The commits of one entry are much alike, and every voter writes them to its flash.
        const WORTH_COMPRESSING: usize = 512;
        let plain = format::encode(&proposals);
        let packed = (plain.len() >= WORTH_COMPRESSING).then(|| zstd::bulk::compress(&plain, 1).ok());
        match packed.flatten().filter(|packed| packed.len() < plain.len()) {
            Some(packed) => {
                Batch { process, proposals: Bytes::copy_from_slice(&packed), plain_len: Some(plain.len()) }
            }
            None => Batch { process, proposals: plain.into(), plain_len: None },
        }
    }

    fn plain(&self) -> io::Result<Cow<'_, [u8]>> {
        match self.plain_len {
            Some(len) => zstd::bulk::decompress(&self.proposals, len).map(Cow::Owned),
            None => Ok(Cow::Borrowed(&self.proposals)),
        }
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of proposals", self.proposals.len())
    }
}
