//! A lost entry may have finalized an upgrade, and peers may have written its formats since. So a recovery asks for their floors.

use std::sync::Arc;

use format::Version;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};

use super::Recovery;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TellFloor;

impl Request for TellFloor {
    type Reply = Version;
    const NAME: &'static str = "catalog.tell_floor";
}

impl Recovery {
    pub async fn tell_floor(self: Arc<Self>, _: PeerId, _: TellFloor) -> Option<Version> {
        self.gate.saved.borrow().map(|gate| gate.floor)
    }

    /// No peer with a floor beyond this program can have answered in earnest, since it would have refused the connection.
    pub async fn highest_floor(&self, peers: impl Iterator<Item = PeerId>) -> Option<Version> {
        let floors = self.ask_all(peers.chain([self.link.me()]), TellFloor).await;
        floors.into_iter().filter(|&floor| floor <= self.link.net.program().newest).max()
    }
}
