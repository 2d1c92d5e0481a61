//! `recover`: going on from the best log that is left, on the operator's word. No other part of the catalog calls this one.
//!
//! - `recover` takes the steps, and `search` looks for the logs.
//! - `claim` lets one of several recoveries win.
//! - `tail` says how much of a log is kept beyond the entries that are known to be committed.
//! - `note` keeps what every peer must remember of deletions, in case the end of the log is given up.
//! - `cuts` does the same for what earlier recoveries gave up in other cells.
//! - `floor` finds out whether an upgrade was finalized in that end, and `revocations` which tokens it revoked.

mod claim;
mod cuts;
mod floor;
mod note;
mod recover;
mod revocations;
mod search;
mod tail;

use std::collections::BTreeSet;
use std::sync::Arc;

use consensus::Link;
use net::PeerId;
use records::Access;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

pub use self::recover::{RecoverError, Recovered};
use crate::arbiters::Arbiters;
use crate::gate::GateFile;
use crate::latest::Reader;
use crate::machine::Seat;
use crate::propose::Outbox;
use crate::revocations::Revocations;
use crate::routes::Routes;
use crate::tokens::TokenFile;
use crate::views::Views;

/// Runs a recovery on this peer, and answers those on others.
pub(crate) struct Recovery {
    pub link: Arc<Link>,
    pub seat: Arc<Seat>,
    pub views: Arc<Views>,
    pub routes: Arc<Routes>,
    pub arbiters: Arc<Arbiters>,
    pub reader: Arc<Reader>,
    pub outbox: Arc<Outbox>,
    pub tokens: Arc<TokenFile>,
    pub revocations: Arc<Revocations>,
    pub gate: Arc<GateFile>,
    /// As it is on this peer's disk.
    pub note: watch::Sender<note::Note>,
    /// A deletion waits for a note of this snapshot.
    pub note_wanted: watch::Sender<layout::Snapshot>,
    /// Held while a recovery runs on this peer.
    pub recovering: Mutex<()>,
    /// The tokens in the best log, and when it was copied.
    pub recent_tokens: Mutex<Option<(Instant, Access)>>,
}

impl Recovery {
    pub fn start(self: &Arc<Self>) {
        self.link.spawn(self.clone().keep_note());
        self.link.serve(self, Recovery::tell_deleted);
        self.link.serve(self, Recovery::tell_cuts);
        self.link.spawn(self.clone().keep_all_cuts());
        self.link.serve(self, Recovery::tell_all_cuts);
        self.link.serve(self, Recovery::tell_dropped_lookups);
        self.link.serve(self, Recovery::tell_floor);
        self.link.serve(self, Recovery::tell_revoked);
    }

    /// What of the peers' notes is of the present history. See [`consensus::believed`].
    async fn believed<T: Ord>(&self, told: Vec<(PeerId, T)>) -> BTreeSet<T> {
        let tellers = BTreeSet::from_iter(told.iter().map(|&(peer, _)| peer));
        consensus::believed(told, &self.seat.served(tellers.into_iter().collect()).await)
    }
}
