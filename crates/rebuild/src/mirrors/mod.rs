//! Further copies of recent slices, at the slots that [`layout::Diagonal::mirror`] names, so that a step need not wait for
//! its holder, nor rebuild ten times its columns.
//!
//! Each peer works out what it lacks ([`plan`]), and has the holders send it ([`copy`]), one pass after another ([`fill`]).
//! The store keeps them, and a step reads them as it would its own fragment. They are the one thing that moves
//! ahead of a job (invariant 2), and they are never needed (invariant 7).

mod copy;
mod fill;
mod plan;

use std::collections::BTreeSet;

use layout::{ColumnId, Slice, StripeName, TableId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::Reader;

/// What a peer is to mirror.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mirroring {
    /// How many mirrors each slice has, of [`layout::MOST_MIRRORS`].
    pub copies: usize,
    /// Of a table's latest rows.
    pub days: u32,
    /// How fast they may come.
    pub mib_s: u32,
}

/// How far some peers are with their mirrors. One mirror is one family of one slice of a stripe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub wanted: u64,
    /// Those that have all their columns.
    pub kept: u64,
    /// Those that are still to come. For the rest there is no room.
    pub pending: u64,
    pub bytes: u64,
}

impl std::iter::Sum for Coverage {
    fn sum<I: Iterator<Item = Coverage>>(all: I) -> Coverage {
        all.fold(Coverage::default(), |sum, it| Coverage {
            wanted: sum.wanted + it.wanted,
            kept: sum.kept + it.kept,
            pending: sum.pending + it.pending,
            bytes: sum.bytes + it.bytes,
        })
    }
}

/// A holder sets room aside for so many mirrors at a time.
const SENT_AT_ONCE: usize = 2;

pub(crate) struct Mirrors {
    settings: Mirroring,
    /// With what it was worked out from.
    coverage: Mutex<(Coverage, fill::Basis)>,
    /// The columns that steps have read here.
    queried: Mutex<BTreeSet<(TableId, ColumnId)>>,
    sending: Semaphore,
}

impl Mirrors {
    pub fn new(settings: Mirroring) -> Mirrors {
        Mirrors {
            settings,
            coverage: Mutex::default(),
            queried: Mutex::default(),
            sending: Semaphore::new(SENT_AT_ONCE),
        }
    }

    pub fn note_queried(&self, table: TableId, columns: &[ColumnId]) {
        self.queried.lock().extend(columns.iter().map(|&column| (table, column)));
    }
}

impl Reader {
    /// How many mirrors each slice of a recent sealed stripe is meant to have.
    pub fn mirrors(&self) -> usize {
        if self.net.gate().floor >= format::V5 { self.mirrors.settings.copies } else { 0 }
    }

    /// Whether this peer mirrors that column of a slice. It never blocks.
    pub fn has_mirror(&self, stripe: &StripeName, slice: Slice, column: ColumnId) -> bool {
        self.store.has_mirror(stripe, slice, column)
    }

    /// Whether it has it as a mirror, or has lately rebuilt all of it. It never blocks.
    pub fn has_copy(&self, stripe: &StripeName, slice: Slice, column: ColumnId) -> bool {
        self.has_mirror(stripe, slice, column)
            || self.cache.get(&(*stripe, slice.position(), column), None).is_some()
    }

    /// This peer's own. If it has yet to look at a change, one counts as pending.
    pub fn coverage(&self) -> Coverage {
        let (coverage, basis) = *self.mirrors.coverage.lock();
        let is_stale = self.mirrors() > 0 && basis != self.basis();
        Coverage {
            pending: coverage.pending.max(is_stale.into()),
            bytes: self.store.mirror_bytes(),
            ..coverage
        }
    }
}
