//! Second opinions on peers that the detector does not hear.
//!
//! Its own links may be the broken ones. It would then mark sound peers down, and their cell could form no group. So a silent peer
//! counts as present if most of some others reach it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use layout::PARITY;
use net::{Net, PeerId};
use tokio::time::Instant;

/// Most of so many have sound links.
const ASKED: usize = 2 * PARITY + 1;

/// Those of the `silent` that most of the `others` reach. It takes a round at most.
pub(super) async fn reached_by_most(net: &Net, silent: &[PeerId], others: &[PeerId]) -> BTreeSet<PeerId> {
    if silent.is_empty() || others.len() <= PARITY {
        return BTreeSet::new();
    }
    let began = Instant::now().into_std();
    silent.iter().for_each(|&peer| net.ping(peer, Duration::ZERO));
    // Neighbouring ids share a machine.
    let asked = others.iter().step_by((others.len() / ASKED).max(1)).take(ASKED);
    let replies = join_all(asked.map(|&peer| net.reached_by(peer, silent))).await;
    let ayes = |peer: &PeerId| replies.iter().flatten().filter(|reached| reached.contains(peer)).count();
    // One that answers this peer's pings, and no heartbeat, hangs at its start.
    let is_cut_off = |peer: &PeerId| net.estimate(*peer).heard < Some(began);
    silent.iter().copied().filter(|peer| is_cut_off(peer) && ayes(peer) * 2 > replies.len()).collect()
}
