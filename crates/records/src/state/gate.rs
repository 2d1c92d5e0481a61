//! Moving the cluster's [`Gate`].
//!
//! Each peer names its program when it joins, which it does at every start. So the log puts a peer's return with an older
//! program either before an activation, which is then refused, or after it, and then the return is.

use format::{Gate, Version};
use net::PeerId;
use serde::{Deserialize, Serialize};

use super::{Decision, State};
use crate::change::CommonChange;
use crate::{Common, Outcome, PeerInfo, Refusal};

/// Each names its version, so that one which is sent twice, or late, cannot take the cluster further than was meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpgradeStep {
    Activate {
        version: Version,
        /// Whether to pass over peers that lack it, if they are down and have no vote.
        without_absent: bool,
    },
    /// Back to the floor.
    Revert(Version),
    /// Raises the floor to the active version.
    Finalize(Version),
}

impl PeerInfo {
    /// Of the program that it last started.
    pub fn newest_version(&self) -> Version {
        self.program.map_or(Version::UNGATED, |program| program.newest)
    }
}

impl Common {
    /// The peers that could not run at this version, but for the revoked.
    pub fn lacking_version(&self, version: Version) -> impl Iterator<Item = &PeerInfo> {
        let peers = self.peers.values().map(AsRef::as_ref);
        peers.filter(move |peer: &&PeerInfo| {
            peer.newest_version() < version && !self.access.is_revoked(peer.id)
        })
    }
}

impl State {
    pub(super) fn move_gate(&mut self, step: UpgradeStep) -> Decision {
        let Gate { active, floor } = self.common.gate;
        let gate = match step {
            UpgradeStep::Activate { version, without_absent } if version >= active => {
                let is_excused =
                    |peer: &PeerInfo| without_absent && !peer.up && !self.seated.contains(&peer.id);
                if version > active && !self.common.lacking_version(version).all(is_excused) {
                    return Err(Refusal::PeersLackVersion);
                }
                Gate { active: version, floor }
            }
            UpgradeStep::Revert(version) if version == floor => Gate::at(floor),
            UpgradeStep::Finalize(version) if version == active => Gate::at(active),
            _ => return Err(Refusal::Outdated),
        };
        if gate != self.common.gate {
            self.note_earlier_finds(gate.floor);
            self.change_common(CommonChange::Gate(gate));
            self.adopt_last_appends();
        }
        if floor < format::V3 {
            self.common.tables.clone().keys().for_each(|&table| self.mark_forgetting(table));
        }
        Ok(Outcome::Done)
    }

    /// A program that is about to end must not be counted as up at each of its starts, or its fragments would never be rebuilt.
    pub(super) fn check_program(
        &self,
        peer: PeerId,
        program: Option<format::Program>,
    ) -> Result<(), Refusal> {
        let is_unsupported = program.is_some_and(|program| program.check(self.common.gate).is_err());
        // A newcomer gets no view, and so no reason to end, until it is listed.
        if is_unsupported && self.common.peers.contains_key(&peer) {
            Err(Refusal::PeersLackVersion)
        } else {
            Ok(())
        }
    }

    /// Follows [`Self::recover`]. A lost entry may have raised the floor to what some peer has `noted`. Another may have
    /// reverted, and the peers may have gone back to their older programs since, so no later version stays active.
    pub fn keep_gate(&mut self, noted: Option<Version>) {
        let floor = noted.into_iter().fold(self.common.gate.floor, Version::max);
        self.note_earlier_finds(floor);
        self.changes.clear();
        self.common.gate = Gate::at(floor);
        self.adopt_last_appends();
    }
}
