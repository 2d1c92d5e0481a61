//! Peers joining and leaving.

use std::sync::Arc;

use net::PeerId;
use serde::{Deserialize, Serialize};

use super::{Decision, State};
use crate::change::CommonChange;
use crate::{CellId, Condition, FailureZone, Outcome, PeerInfo, Refusal};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Applicant {
    pub address: String,
    pub domain: String,
    pub cell: Option<CellId>,
    #[serde(default)]
    pub program: Option<format::Program>,
    #[serde(default)]
    pub zone: Option<FailureZone>,
}

impl State {
    pub(super) fn join(&mut self, id: PeerId, applicant: Applicant) -> Decision {
        if self.common.access.is_revoked(id) {
            return Err(Refusal::Outdated);
        }
        self.check_program(id, applicant.program)?;
        if !self.common.peers.contains_key(&id) {
            self.waiting.insert(id, applicant);
            return Ok(Outcome::Done);
        }
        self.update_peer(id, |peer| {
            (peer.address, peer.domain, peer.up) = (applicant.address, applicant.domain, true);
            peer.program = applicant.program;
            (peer.zone, peer.stopping) = (peer.zone.take().or(applicant.zone), false);
        })
    }

    pub(super) fn set_zones(&mut self, zones: Vec<(FailureZone, Vec<PeerId>)>) -> Decision {
        for (zone, peers) in zones {
            for id in peers {
                _ = self.update_peer(id, |peer| peer.zone = Some(zone.clone()));
            }
        }
        Ok(Outcome::Done)
    }

    pub(super) fn set_draining(&mut self, id: PeerId, draining: bool) -> Decision {
        if let Some(peer) = self.common.peers.get(&id).filter(|peer| draining && !peer.draining) {
            let staying = self.common.peers.values().filter(|it| it.cell == peer.cell && !it.draining);
            if staying.count() <= crate::WIDTH {
                return Err(Refusal::TooFewPeers);
            }
        }
        self.update_peer(id, |peer| (peer.draining, peer.drained) = (draining, peer.drained && draining))
    }

    pub(super) fn end_drain(&mut self, id: PeerId, silent: &[PeerId]) -> Decision {
        let peer = self.common.peers.get(&id).filter(|peer| peer.draining).ok_or(Refusal::Outdated)?;
        self.check_is_spare(peer, silent)?;
        if self.common.access.is_revoked(id) {
            return Ok(Outcome::Done);
        }
        self.update_peer(id, |peer| peer.drained = true)
    }

    fn check_is_spare(&self, peer: &PeerInfo, silent: &[PeerId]) -> Result<(), Refusal> {
        let view = self.view(peer.cell);
        if view.has_seat(peer.id) {
            Err(Refusal::StillMember)
        } else if view.is_needed(peer.id, silent) {
            Err(Refusal::TooFewPeers)
        } else {
            Ok(())
        }
    }

    pub(super) fn update_peer(&mut self, id: PeerId, update: impl FnOnce(&mut PeerInfo)) -> Decision {
        let old = self
            .common
            .peers
            .get(&id)
            .filter(|_| !self.common.access.is_revoked(id))
            .ok_or(Refusal::Outdated)?;
        let mut peer = PeerInfo::clone(old);
        update(&mut peer);
        if peer != **old {
            self.change_common(CommonChange::Peer(Arc::new(peer)));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn remove_peer(&mut self, id: PeerId, silent: &[PeerId]) -> Decision {
        if let Some(peer) = self.common.peers.get(&id) {
            self.check_is_spare(peer, silent)?;
            if self.seated.contains(&id) {
                return Err(Refusal::StillVotes);
            }
            self.change_common(CommonChange::PeerRemoved(id));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn admit(&mut self, peers: Vec<(PeerId, CellId)>) -> Decision {
        for (id, cell) in peers {
            if let Some(Applicant { address, domain, program, zone, .. }) = self.waiting.remove(&id) {
                let (draining, drained, condition) = (false, false, Condition::Sound);
                let peer = PeerInfo {
                    id,
                    address,
                    cell,
                    domain,
                    up: true,
                    draining,
                    drained,
                    condition,
                    program,
                    zone,
                    stopping: false,
                };
                self.change_common(CommonChange::Peer(Arc::new(peer)));
            }
        }
        Ok(Outcome::Done)
    }
}
