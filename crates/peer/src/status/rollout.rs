//! The batches in which peers may be restarted, by the groups of all cells and by who is out now.

use std::collections::BTreeSet;

use catalog::{Batches, VOTERS};
use host::Priority;
use net::PeerId;
use serde::{Deserialize, Serialize};

use super::Whereabouts;
use crate::membership::Directory;
use crate::{Error, Peer};

#[derive(Debug, Serialize, Deserialize)]
pub struct Rollout {
    pub batches: Vec<Vec<Whereabouts>>,
    /// Restarting one of these now would leave no room for two more losses.
    pub held_back: Vec<Whereabouts>,
    /// Whether some machine's peers are in different batches.
    pub splits_machines: bool,
}

impl Peer {
    /// For the peers or machines of these names, or else for all.
    pub async fn plan_rollout(&self, names: Vec<String>) -> Result<Rollout, Error> {
        let (status, view, surveys) = self.survey_all().await?;
        let voters = self.0.catalog.voters();
        if !status.catalog.writable || voters.len() < VOTERS {
            return Err(Error::NoQuorum);
        }
        let plan = move || {
            let mut peers =
                BTreeSet::from_iter(view.peers().filter(|_| names.is_empty()).map(|peer| peer.id));
            let directory = Directory::of(&view);
            for name in &names {
                let unknown = || Error::BadRequest(format!("there is no peer or machine {name:?}"));
                peers.extend(directory.find(name).ok_or_else(unknown)?);
            }
            let stopping = view.peers().filter(|peer| peer.stopping).map(|peer| peer.id);
            let out = surveys.iter().flat_map(|survey| &survey.unsound).copied().chain(stopping).collect();
            let groups = Vec::from_iter(surveys.into_iter().flat_map(|survey| survey.groups));
            let Batches { batches, held_back, splits_machines } =
                view.restart_batches(&peers, &groups, &voters, &out);
            let locate = |peers: Vec<PeerId>| {
                peers.into_iter().filter_map(|id| view.peer(id)).map(Whereabouts::of).collect()
            };
            Ok(Rollout {
                batches: batches.into_iter().map(locate).collect(),
                held_back: locate(held_back),
                splits_machines,
            })
        };
        self.0.host.compute(Priority::Normal, plan).await
    }
}
