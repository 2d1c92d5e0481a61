//! Bringing a log that is older than this program serves to its newest version, in one entry.
//!
//! Until then no peer takes a view (see `feed`), so no client is served. The leader writes nothing else first, since the next one
//! could not tell that from the old log. So it does not wait for the arbiters, who may have to join. The entry changes no row.
//! Older programs could not decode the entry. They are kept out before it by `net::versions`, and after it by the floor.

use std::time::UNIX_EPOCH;

use layout::Snapshot;
use records::{Command, Proposal};

use super::Steward;
use crate::machine::Voter;

impl Steward {
    /// By the entries that this voter has applied so far.
    fn awaits_migration(&self, voter: &Voter) -> bool {
        !self.link.net.program().serves(voter.replica.read(|state| state.common.gate))
    }

    /// Whether no migration is due any longer.
    pub(super) async fn migrate(&self, voter: &Voter) -> bool {
        if !self.awaits_migration(voter) {
            return true;
        }
        let _alone = self.migrating.lock().await;
        // A new leader may have yet to apply the entry that raised the floor, and older programs may then be among its voters.
        if !self.leads_and_has_applied_all(voter).await {
            return false;
        } else if !self.awaits_migration(voter) {
            return true;
        }
        let (host, net) = (&self.link.host, &self.link.net);
        net.keep_out_older_programs();
        let to = net.program().newest;
        let old_end = self.end_of_old_log(voter).unwrap_or(Snapshot(voter.log_end()));
        let since_1970 = host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        tracing::info!(%to, %old_end, "migrating the catalog");
        let migrate = Command::Migrate { to, old_end, since_1970, chance: host.random() };
        voter.write(&[Proposal::new(0, old_end, migrate)]).await.is_some()
    }
}
