//! What an operator plans for: a whole zone that is out, and restarts in good order.

use futures::future::join_all;
use net::PeerId;
use peer::Peer;

use super::Nemesis;
use super::harm::Blow;
use crate::wires::Condition;
use crate::world::Millis;

/// As a real process allows.
const HAND_OVER_LIMIT: Millis = 20_000;

impl Nemesis<'_> {
    /// They lose power or are cut off together, often for longer than any grace.
    pub async fn lose_zone(&self, zone: &[PeerId]) {
        let (span, is_cut) = (self.dice.roll(2000..15_000), self.dice.one_in(2));
        tracing::warn!(?zone, span, is_cut, "a zone is out");
        if is_cut {
            self.impairing(zone, self.worsen(self.links_of(zone), Condition { cuts: 1, delay: 0 }, span))
                .await;
        } else {
            self.strike_all(zone, &[Blow::PowerLoss], || span).await;
        }
    }

    pub async fn restart_in_order(&self, batch: &[PeerId]) {
        tracing::warn!(?batch, "these are told to stop");
        let restart = async |peer| {
            let hand_over = |peer: Peer| async move { peer.hand_over_duties().await };
            self.world.request(peer, HAND_OVER_LIMIT, hand_over).await;
            self.strike_all(&[peer], &[Blow::Kill], || self.dice.roll(100..2000)).await;
        };
        self.impairing(batch, join_all(batch.iter().copied().map(restart))).await;
    }

    /// With no regard for batches, or for other faults.
    pub async fn restart_at_random(&self, until: Millis) {
        while self.world.now() < until {
            self.restart_in_order(&self.victims(self.dice.pick(&[1, 3, 7, 13, 60]))).await;
            self.world.sleep(self.dice.scale(3000)).await;
        }
    }
}
