//! What the catalog does on a peer that runs Raft: the leader turns proposals into `entries`, and every voter has `chores`.

mod choice;
mod chores;
mod copies;
mod entries;
mod leap;
mod room;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use consensus::{Link, Owner};

pub(crate) use self::choice::are_needlessly_crowded;
pub(crate) use self::room::Rooms;
use crate::arbiters::Arbiters;
use crate::machine::{Replicated, Voter};
use crate::propose::Outbox;
use crate::routes::Routes;

/// The owner of the catalog's log.
pub(crate) struct Steward {
    pub link: Arc<Link>,
    pub routes: Arc<Routes>,
    pub arbiters: Arc<Arbiters>,
    pub outbox: Arc<Outbox>,
    pub rooms: Arc<Rooms>,
    /// Whether this peer has taken a seat before version 3 was final.
    pub could_not_leap: AtomicBool,
}

impl Owner<Replicated> for Steward {
    fn seated(self: Arc<Self>, voter: &Arc<Voter>) {
        self.could_not_leap
            .fetch_or(voter.replica.read(|state| state.common.gate.floor < format::V3), Relaxed);
        voter.spawn(self.clone().write_entries(voter.clone(), self.outbox.open_inbox()));
        voter.spawn(self.clone().tend(voter.clone()));
        voter.spawn(self.rooms.clone().survey(voter.clone()));
        self.arbiters.seated(voter);
    }

    async fn may_decide(&self, voter: &Voter) -> bool {
        self.arbiters.may_decide(voter).await && self.leap(voter).await
    }

    async fn look_for_voters(&self) {
        self.routes.look_for_voters().await;
    }

    async fn mend_files(&self) -> io::Result<()> {
        self.arbiters.mend_stored_panels().await
    }
}
