//! The versions by which peers are upgraded one at a time.
//!
//! A *version* stands for one set of messages and stored formats. A program speaks a range of them, and behaves as the
//! cluster's [`Gate`] says, so programs of two releases work together until an administrator moves the gate.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// Commit f03f0682, which has no gate. Its files are read, but none of its messages.
    pub const UNGATED: Version = Version(1);
    pub const FIRST_GATED: Version = Version(2);
}

/// Commit 80fad5c5.
pub const V3: Version = Version(3);

/// Commit b1d9199f.
pub const V4: Version = Version(4);

/// The draft. What commit b1d9199f would not understand waits until the [`Gate`] has reached this.
pub const V5: Version = Version(5);

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a cluster has agreed on. With one number, the way back would end just when the new messages are first tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gate {
    /// Peers send the messages of this version. It moves both ways, but not below the floor.
    pub active: Version,
    /// Peers write the formats of this version, to their disks and to the catalog's log. It only rises.
    pub floor: Version,
}

impl Gate {
    pub const fn at(version: Version) -> Gate {
        Gate { active: version, floor: version }
    }
}

impl Default for Gate {
    fn default() -> Gate {
        Gate::at(Version::FIRST_GATED)
    }
}

/// A binary, as other peers know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Program {
    pub newest: Version,
    /// It still reads the files of earlier versions, but migrates such a cluster before it serves.
    pub oldest: Version,
    /// As `shardcount --version` prints it. Several releases may have the same versions.
    pub release: [u16; 3],
}

impl Default for Program {
    fn default() -> Program {
        Program { newest: Version::FIRST_GATED, oldest: Version::FIRST_GATED, release: [0; 3] }
    }
}

/// Why a program must not run in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    #[error(
        "this binary is too old: it has version {newest}, and the cluster has finalized version {floor}; start a later binary"
    )]
    BelowFloor { newest: Version, floor: Version },
    #[error(
        "this binary is too old: it has version {newest}, and the cluster has activated version {active}; start the later \
         binary, and run `shardcount upgrade revert` before you go back"
    )]
    BelowActive { newest: Version, active: Version },
    #[error(
        "this binary is too new to work beside the others: they run an older one, and have not finalized version {oldest}; \
         start the binary of before, and finalize version {oldest} first, or else stop all peers and start them with this one"
    )]
    TooNew { oldest: Version },
}

impl Program {
    pub fn check(self, Gate { active, floor }: Gate) -> Result<(), Unsupported> {
        let newest = self.newest;
        if newest < floor {
            Err(Unsupported::BelowFloor { newest, floor })
        } else if newest < active {
            Err(Unsupported::BelowActive { newest, active })
        } else {
            Ok(())
        }
    }

    /// If not, the cluster must be migrated first.
    pub fn serves(self, gate: Gate) -> bool {
        gate.floor >= self.oldest
    }

    pub fn release_name(self) -> String {
        self.release.map(|part| part.to_string()).join(".")
    }
}
