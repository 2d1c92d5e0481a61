//! The catalog as the rest of a peer sees it. For now it is not replicated: each peer has its own state.

use std::sync::Arc;

use host::Host;
use layout::Snapshot;
use net::{Net, PeerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::command::Proposal;
use crate::state::State;
use crate::{CellId, Command, Config, Outcome, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    /// A proposal may or may not have taken effect.
    #[error("a majority of the catalog's voters cannot be reached; try again")]
    NoQuorum,
    /// The proposal was not sent.
    #[error("too many proposals are waiting for the catalog; try again later")]
    Overloaded,
}

#[derive(Clone)]
pub struct Catalog(Arc<(Host, Mutex<State>, watch::Sender<Arc<View>>)>);

impl Catalog {
    pub async fn start(config: Config, host: Host, _net: Net) -> std::io::Result<Catalog> {
        Ok(Catalog(Arc::new((host, Mutex::new(State::new(config.settings)), watch::Sender::default()))))
    }

    pub async fn latest(&self) -> Result<Snapshot, CatalogError> {
        Ok(self.view().snapshot)
    }

    pub fn view(&self) -> Arc<View> {
        self.0.2.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<View>> {
        self.0.2.subscribe()
    }

    pub async fn view_at(
        &self,
        snapshot: Snapshot,
        _hint: Option<PeerId>,
    ) -> Result<Arc<View>, CatalogError> {
        Some(self.view()).filter(|view| view.snapshot >= snapshot).ok_or(CatalogError::NoQuorum)
    }

    pub async fn cell_view(&self, cell: CellId, _snapshot: Snapshot) -> Result<Arc<View>, CatalogError> {
        Ok(Arc::new(self.0.1.lock().view(cell)))
    }

    pub async fn propose(&self, command: Command) -> Result<(Snapshot, Outcome), CatalogError> {
        let mut state = self.0.1.lock();
        let born = state.snapshot;
        let verdict =
            state.apply(Snapshot(born.0 + 1), vec![Proposal { id: self.0.0.random(), born, command }])[0];
        let mut view = View::clone(&self.view());
        state.take_changes().iter().for_each(|change| view.apply(change));
        view.snapshot = state.snapshot;
        self.0.2.send_replace(Arc::new(view));
        Ok((state.snapshot, verdict.ok_or(CatalogError::NoQuorum)?))
    }

    pub async fn robust(&self) -> bool {
        false
    }

    pub fn voters(&self) -> Vec<PeerId> {
        Vec::new()
    }

    pub fn leader(&self) -> Option<PeerId> {
        None
    }
}
