//! How far the cluster has got with a loss of the log's end.
//!
//! ```text
//! Normal     --`recover`, or the alarm-------------------------------------> Searching
//! Searching  --RESUME EXPIRY-----------------------------------------------> Searching, confirmed
//! Searching  --PURGE TRASH after `recover`, before RESUME EXPIRY------------> Held
//! Searching, confirmed  --all is found and the trash's period is over,
//!                         or PURGE TRASH-----------------------------------> Normal
//! Held       --RESUME EXPIRY-----------------------------------------------> Normal
//! any        --another loss------------------------------------------------> Searching
//! ```

/// The catalog does not store it, but works it out from its salvage and its clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Normal,
    /// Members keep what the lost entries may have named, and each cell collects that in the trash.
    /// Until an administrator has confirmed the loss, no row expires and nothing is purged by age.
    Searching {
        cause: Loss,
        is_confirmed: bool,
    },
    /// The search after a `recover` is over, and no administrator has confirmed the loss yet.
    Held,
}

/// How the entries were lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Loss {
    /// By `recover`. Their snapshots and ids are never used again.
    GivenUp,
    /// By bad disks. The catalog has used their places in the log again.
    Forgotten,
    /// Some were forgotten while the search after a `recover` was open.
    Both,
}

impl Phase {
    pub fn is_searching(self) -> bool {
        matches!(self, Phase::Searching { .. })
    }

    /// Whether a search is open for commits that the voters forgot.
    pub fn seeks_forgotten(self) -> bool {
        matches!(self, Phase::Searching { cause: Loss::Forgotten | Loss::Both, .. })
    }

    /// From the alarm for lost commits until an administrator has confirmed it.
    pub fn is_alarmed(self) -> bool {
        self.seeks_forgotten() && self.awaits_confirmation()
    }

    pub fn awaits_confirmation(self) -> bool {
        matches!(self, Phase::Searching { is_confirmed: false, .. } | Phase::Held)
    }

    /// From a `recover` until an administrator has confirmed it, and its search is over.
    pub fn follows_recover(self) -> bool {
        matches!(self, Phase::Searching { cause: Loss::GivenUp | Loss::Both, .. } | Phase::Held)
    }
}
