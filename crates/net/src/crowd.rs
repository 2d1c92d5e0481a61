//! Large clusters.

use std::sync::atomic::Ordering::Relaxed;

use crate::Net;

/// See [`Net::is_large`].
pub const LARGE_PEERS: u32 = 500;

impl Net {
    /// Whether there are so many peers that they may share their cores by the dozen, and that some are late at any
    /// moment. What each does by the second is then done less often, and hedges wait longer.
    pub fn is_large(&self) -> bool {
        self.would_be_large(self.0.known.load(Relaxed))
    }

    pub fn would_be_large(&self, peers: usize) -> bool {
        peers > self.0.large.load(Relaxed)
    }

    /// In place of [`LARGE_PEERS`].
    pub fn count_as_large(&self, more_than: u32) {
        self.0.large.store(more_than as usize, Relaxed);
    }

    /// Whether a large cluster's machines are short of time. Everyone is then slow by turns, so whatever is done twice
    /// only keeps it so.
    pub fn is_crowded(&self) -> bool {
        self.is_large() && self.patience() >= std::time::Duration::from_millis(250)
    }
}
