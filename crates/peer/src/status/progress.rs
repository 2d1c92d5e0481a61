//! How far the peers are with their mirrors and with their listeners' records, found by asking, one cell at a time.
//! A peer that is down counts for nothing. One that is only silent counts for one mirror that is pending, and as unheard.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use catalog::{CellId, View};
use futures::future::join_all;
use net::{PeerId, Request};
use rebuild::Coverage;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::PATIENCE;
use crate::Peer;

/// A listener with records that it could not commit in time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Behind {
    pub peer: String,
    pub protocol: String,
    pub listen: String,
    pub table: String,
    /// Up to 16 of those that sent the records.
    pub senders: Vec<String>,
    pub records: u64,
    /// Of the peer's disk.
    pub bytes: u64,
    /// When the oldest came, since 1970, by that peer's clock.
    pub since_seconds: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListenerStatus {
    pub behind: Vec<Behind>,
    /// How many peers have not told. Any of them may be behind too.
    pub unheard: usize,
    pub unheard_peers: Vec<String>,
}

pub(crate) type Backlogs = OnceLock<Box<dyn Fn() -> (Vec<Behind>, bool) + Send + Sync>>;

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    mirrors: Coverage,
    behind: Vec<Behind>,
    heard: BTreeSet<PeerId>,
}

impl FromIterator<Progress> for Progress {
    fn from_iter<I: IntoIterator<Item = Progress>>(parts: I) -> Self {
        parts.into_iter().fold(Self::default(), |mut all, part| {
            all.behind.extend(part.behind);
            all.heard.extend(part.heard);
            Self { mirrors: [all.mirrors, part.mirrors].into_iter().sum(), ..all }
        })
    }
}

/// Of the whole cell if one is named, and otherwise the peer's own.
#[derive(Serialize, Deserialize)]
struct HowFar(Option<CellId>);

impl Request for HowFar {
    type Reply = Progress;
    const NAME: &'static str = "peer.how_far";
}

impl Peer {
    /// They also say whether that is all: until then the peer counts as unheard. Only the first call counts.
    pub fn learn_of_backlogs_from(
        &self,
        listeners: impl Fn() -> (Vec<Behind>, bool) + Send + Sync + 'static,
    ) {
        _ = self.0.backlogs.set(Box::new(listeners));
    }

    pub(super) fn serve_progress(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, HowFar(cell)| {
            let peer = peer.clone();
            async move {
                match cell {
                    Some(cell) => peer.progress_of_cell(&peer.0.catalog.view(), cell).await,
                    None => peer.own_progress(),
                }
            }
        });
    }

    fn own_progress(&self) -> Progress {
        let (behind, is_all) = self.0.backlogs.get().map(|backlogs| backlogs()).unwrap_or_default();
        Progress {
            mirrors: self.0.reader.coverage(),
            behind,
            heard: is_all.then(|| self.id()).into_iter().collect(),
        }
    }

    pub(super) async fn progress(&self, view: &View) -> (Coverage, ListenerStatus) {
        let of_cell = async |cell| match self.spokesmen(view, cell).first() {
            Some(&spokesman) if cell != view.cell() => self.ask_progress(spokesman, Some(cell)).await,
            _ => self.progress_of_cell(view, cell).await,
        };
        let Progress { mirrors, behind, heard } = match view.gate().active >= format::V5 {
            true => join_all(view.cells().map(of_cell)).await.into_iter().collect(),
            false => self.own_progress(),
        };
        let mirrors = if view.gate().floor < format::V5 { Coverage::default() } else { mirrors };
        let silent = view.peers().filter(|peer| !heard.contains(&peer.id));
        let unheard_peers = Vec::from_iter(silent.map(|peer| peer.id.to_string()));
        (mirrors, ListenerStatus { behind, unheard: unheard_peers.len(), unheard_peers })
    }

    async fn progress_of_cell(&self, view: &View, cell: CellId) -> Progress {
        let peers = view.peers_of(cell).filter(|peer| peer.up);
        join_all(peers.map(|peer| self.ask_progress(peer.id, None))).await.into_iter().collect()
    }

    async fn ask_progress(&self, peer: PeerId, cell: Option<CellId>) -> Progress {
        let patience = if cell.is_some() { 2 * PATIENCE } else { PATIENCE };
        let reply = timeout(patience, self.0.net.call(peer, HowFar(cell))).await;
        let silent =
            || Progress { mirrors: Coverage { pending: 1, ..Coverage::default() }, ..Progress::default() };
        reply.ok().and_then(Result::ok).unwrap_or_else(silent)
    }
}
