//! The operator's way out when the voters cannot know that they have every commit, and so refuse.
//!
//! The best log among those who answer becomes the catalog, with this peer as its only voter until the leader
//! has enlisted others. Terms, snapshots and ids leap ahead, so none that was given out is used again.

use std::time::Duration;

use layout::Snapshot;
use net::PeerId;
use openraft::impls::leader_id_adv::LeaderId;
use serde::Serialize;

use super::LogId;
use super::image::{Checkpoint, Image};
use super::survey::best;
use crate::node::Node;

/// More entries, terms and ids than a lost end of the log can have had: two months of the busiest log.
const GAP: u64 = 1 << 30;
/// Long enough for voters that can come back by themselves to have done so.
const LAST_CHANCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize)]
pub struct Overruled {
    /// The peer whose log was taken.
    pub source: PeerId,
    /// Appends acknowledged after this snapshot, if there were any, are lost.
    pub kept: Snapshot,
    /// The voters that were given up.
    pub silent: Vec<PeerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverruleError {
    #[error("the catalog has a majority, so there is nothing to recover")]
    NotNeeded,
    #[error("no peer that answers has a copy of the catalog; start more of the voters")]
    NoLog,
}

impl Node {
    pub async fn overrule(&self) -> Result<Overruled, OverruleError> {
        if self.within(LAST_CHANCE, self.read_mark()).await.is_ok() {
            return Err(OverruleError::NotNeeded);
        }
        self.survey(self.seeds()).await;
        self.roster().ok_or(OverruleError::NoLog)?;
        let heard = self.survey_members(self.seeds()).await;
        let (source, ledger, vote) = best(&heard).ok_or(OverruleError::NoLog)?;
        let silent =
            ledger.voters.iter().flatten().filter(|voter| !heard.contains_key(voter)).copied().collect();
        let Image { mut checkpoint, entries, .. } =
            self.fetch_image(source).await.ok_or(OverruleError::NoLog)?;
        let replayed = self.host.blocking(move || {
            entries
                .into_iter()
                .try_for_each(|entry| checkpoint.apply(entry).map(drop))
                .map(|()| checkpoint.state)
        });
        let mut state = replayed.await.map_err(|_| OverruleError::NoLog)?;
        let kept = state.snapshot;
        state.take_changes();
        // An earlier overrule may have been lost too, and its roster must not outrank this one.
        let known = self.roster().map_or(0, |roster| roster.index);
        state.skip(GAP + known.saturating_sub(kept.0));
        let last =
            LogId::new(LeaderId { term: vote.leader_id.term + GAP, node_id: self.me().0 }, state.snapshot.0);
        let alone = [(self.me(), self.net.address().to_owned())].into();
        tracing::warn!(%source, %kept, ?silent, "restarting the catalog on the operator's word");
        let image = Image::new(None, Checkpoint::first(last, alone, state), Vec::new());
        self.seat.orders.send(image).await.map_err(|_| OverruleError::NoLog)?;
        Ok(Overruled { source, kept, silent })
    }
}
