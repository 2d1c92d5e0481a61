//! Moving the cluster's [`Gate`].
//!
//! Each peer names its program when it joins, which it does at every start. So the log puts a peer's return with an older
//! program either before an activation, which is then refused, or after it, and then the return is.

use std::time::Duration;

use format::{Gate, Program, Version};
use layout::Snapshot;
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
        if floor < format::V4 && gate.floor >= format::V4 {
            self.producers.mark_changeovers();
        }
        if floor < format::V5 && gate.floor >= format::V5 {
            self.adopt_former_views();
        }
        if floor < format::V3 {
            self.common.tables.clone().keys().for_each(|&table| self.mark_forgetting(table));
        }
        Ok(Outcome::Done)
    }

    /// A program that is about to end must not be counted as up at each of its starts, or its fragments would never be rebuilt.
    pub(super) fn check_program(&self, peer: PeerId, program: Option<Program>) -> Result<(), Refusal> {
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
    /// A floor that `program` does not serve is migrated.
    pub fn keep_gate(&mut self, noted: Option<Version>, program: Program) {
        let kept = Gate::at(noted.into_iter().fold(self.common.gate.floor, Version::max));
        self.common.gate.active = self.common.gate.floor;
        self.finalize_up_to(if program.serves(kept) { kept.floor } else { program.newest });
        self.changes.clear();
    }

    /// The entries since `old_end` have served no client. But the log may be a backup's, and an abandoned history may have
    /// given out their places as numbers. So they leap too.
    pub(super) fn migrate(
        &mut self,
        to: Version,
        old_end: Snapshot,
        since_1970: Duration,
        chance: u64,
    ) -> Decision {
        if self.common.gate.floor < to {
            self.finalize_up_to(to);
            self.leap(old_end, Snapshot(old_end.0 + 1).min(self.snapshot), since_1970, chance);
        }
        Ok(Outcome::Done)
    }

    /// One version at a time, so that each has the effects that an administrator's step would have had.
    pub(super) fn finalize_up_to(&mut self, last: Version) {
        for version in (self.common.gate.floor.0 + 1..=last.0).map(Version) {
            self.common.gate.active = version;
            self.move_gate(UpgradeStep::Finalize(version)).expect("the active version can be finalized");
        }
    }
}
