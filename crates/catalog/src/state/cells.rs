//! Peers joining and leaving, and how they are dealt into cells.
//!
//! A peer never changes its cell. So newcomers wait and are dealt together: placed one by one as they came,
//! a cell would be the peers of a few machines, and its groups could not span 14 failure domains.

use std::collections::BTreeSet;
use std::sync::Arc;

use net::PeerId;
use serde::{Deserialize, Serialize};

use super::{Decision, State};
use crate::change::CommonChange;
use crate::{CellId, Condition, Outcome, PeerInfo, Refusal, WIDTH};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub address: String,
    pub domain: String,
}

impl State {
    pub(super) fn join(&mut self, id: PeerId, applicant: Applicant) -> Decision {
        if self.common.access.is_revoked(id) {
            return Err(Refusal::Outdated);
        }
        if !self.common.peers.contains_key(&id) {
            self.waiting.insert(id, applicant);
            return Ok(Outcome::Done);
        }
        self.update_peer(id, |peer| {
            (peer.address, peer.domain, peer.up) = (applicant.address, applicant.domain, true);
        })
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
            let (cell, eligible) = (peer.cell, peer.is_eligible());
            self.change_common(CommonChange::Peer(Arc::new(peer)));
            if eligible {
                self.form_homes(cell);
            }
        }
        Ok(Outcome::Done)
    }

    pub(super) fn remove_peer(&mut self, id: PeerId) -> Decision {
        if let Some(peer) = self.common.peers.get(&id) {
            if self.view(peer.cell).groups().any(|group| group.members.contains(&id)) {
                return Err(Refusal::StillMember);
            }
            self.change_common(CommonChange::PeerRemoved(id));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn arrange(&mut self) -> Decision {
        let quotas = self.quotas();
        let mut waiting: Vec<_> = std::mem::take(&mut self.waiting).into_iter().collect();
        waiting.sort_by(|(_, a), (_, b)| a.domain.cmp(&b.domain));
        // Each cell's turns come at even intervals, so it gets its share of every domain.
        let mut turns: Vec<(u64, u64, CellId)> = (0..)
            .zip(&quotas)
            .flat_map(|(cell, &quota)| (0..quota).map(move |turn| (2 * turn + 1, quota, CellId(cell))))
            .collect();
        turns.sort_by(|a, b| (a.0 * b.1).cmp(&(b.0 * a.1)));
        for ((id, Applicant { address, domain }), (_, _, cell)) in waiting.into_iter().zip(turns) {
            let peer = PeerInfo {
                id,
                address,
                cell,
                domain,
                up: true,
                draining: false,
                condition: Condition::Sound,
            };
            self.change_common(CommonChange::Peer(Arc::new(peer)));
        }
        self.common.cells.clone().keys().for_each(|&cell| self.form_homes(cell));
        Ok(Outcome::Done)
    }

    /// How many of the waiting peers each cell gets, new cells included.
    fn quotas(&self) -> Vec<u64> {
        let mut sizes: Vec<usize> = self.common.cells.values().map(|peers| peers.len()).collect();
        let (waiting, cell_size) = (self.waiting.len(), (self.settings.cell_size as usize).max(WIDTH));
        let wanted = (self.common.peers.len() + waiting + cell_size / 2) / cell_size;
        let domains: BTreeSet<_> = self.waiting.values().map(|applicant| &applicant.domain).collect();
        // Newcomers from a few machines would make a poor cell, unless they are the first.
        let possible = if domains.len() >= WIDTH || sizes.is_empty() { waiting / WIDTH } else { 0 };
        let old = sizes.len();
        sizes.resize(wanted.clamp(old, old + possible).max(1), 0);

        let mut quotas = vec![0; sizes.len()];
        for _ in 0..waiting {
            let neediest =
                (0..sizes.len()).min_by_key(|&cell| (cell < old || sizes[cell] >= WIDTH, sizes[cell]));
            let cell = neediest.expect("there is a cell");
            sizes[cell] += 1;
            quotas[cell] += 1;
        }
        quotas
    }
}
