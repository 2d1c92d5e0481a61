//! What the catalog does on a peer that runs Raft: the leader turns proposals into `entries`, and every voter has `chores`.

mod arrivals;
mod choice;
mod chores;
mod copies;
mod entries;
mod leap;
mod migrate;
mod room;
mod turns;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use consensus::{Link, Owner};
use net::PeerId;

pub(crate) use self::choice::are_needlessly_crowded;
pub(crate) use self::room::Rooms;
use crate::arbiters::Arbiters;
use crate::machine::{Replicated, Voter};
use crate::propose::Outbox;
use crate::revocations::Revocations;
use crate::routes::Routes;

/// The owner of the catalog's log.
pub(crate) struct Steward {
    pub link: Arc<Link>,
    pub routes: Arc<Routes>,
    pub arbiters: Arc<Arbiters>,
    pub outbox: Arc<Outbox>,
    pub revocations: Arc<Revocations>,
    pub rooms: Arc<Rooms>,
    /// Held by the one who migrates for all who wait for that.
    pub migrating: tokio::sync::Mutex<()>,
    pub last_term_of_copy: Option<u64>,
    pub vote_turn: Duration,
}

impl Steward {
    /// Writes what must come before any other entry, and says whether that is done.
    async fn open_log(&self, voter: &Voter) -> bool {
        self.migrate(voter).await && self.leap_past_restore(voter).await
    }

    /// Comes before an entry that older programs cannot decode, since the log's tail may make it needless.
    async fn leads_and_has_applied_all(&self, voter: &Voter) -> bool {
        let applied = voter.replica.reaches(layout::Snapshot(voter.log_end()));
        voter.leads() && self.link.within(net::timing::DECISION, applied).await.is_ok()
    }
}

impl Owner<Replicated> for Steward {
    fn seated(self: Arc<Self>, voter: &Arc<Voter>) {
        voter.spawn(self.clone().write_entries(voter.clone(), self.outbox.open_inbox()));
        voter.spawn(self.clone().tend(voter.clone()));
        voter.spawn(self.rooms.clone().survey(voter.clone()));
        self.arbiters.seated(voter);
    }

    async fn may_decide(&self, voter: &Voter) -> bool {
        self.open_log(voter).await && self.arbiters.may_decide(voter).await && self.leap(voter).await
    }

    async fn look_for_voters(&self) {
        self.routes.look_for_voters().await;
    }

    fn told_of_recoveries(&self, state: Option<&Replicated>) -> BTreeSet<PeerId> {
        let mut peers = BTreeSet::from_iter(self.routes.seeds());
        for panels in self.arbiters.stored_panels().iter().chain(state.map(|it| &it.0.panels)) {
            panels.arbiters().for_each(|it| self.link.net.suggest(it.id, it.address.clone()));
            peers.extend(panels.ids());
        }
        peers
    }

    async fn mend_files(&self) -> io::Result<()> {
        self.arbiters.mend_stored_panels().await
    }
}
