//! Who is to give up the slot that it once had of a stripe, so that repair can give it another.
//!
//! A peer that keeps nothing of a stripe holds no part of a record, whatever it was once shown. But one that kept a
//! secret copy could join two slots, so this is done only where a stripe would otherwise stay degraded or hold up a drain, and for one peer at a time.

use net::PeerId;

use crate::{Members, Stripe, Target, View};

impl View {
    /// The former holder whom the stripe needs most, of those that have `erased` it. `None` while repair can do without.
    pub fn last_resort(
        &self,
        stripe: &Stripe,
        leaving: &[PeerId],
        erased: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        let group = &self.holdings.groups[&stripe.group];
        // One that is only slow still serves its fragment, and is to stay.
        let is_lost =
            |id: &PeerId| self.peer(*id).is_none_or(|peer| !peer.up || peer.is_full() || peer.draining);
        let lost = Vec::from_iter(leaving.iter().copied().filter(is_lost));
        let down = group.members.iter().filter(|&&peer| !self.is_up(peer)).count();
        if down > layout::PARITY || group.fits(&lost, &[]) && !self.is_fragile(group) {
            return None;
        }
        let harm = |stripe: &Stripe| {
            let members: Members = match self.best_target(stripe, &lost).0 {
                Target::Existing(group) => self.holdings.groups[&group].members,
                Target::New(members) => members,
            };
            (members.iter().filter(|peer| lost.contains(peer)).count(), self.excess(&members))
        };
        let idle = self.former_holders(stripe).filter(|&peer| !leaving.contains(&peer) && erased(peer));
        let without = |peer| {
            let past = stripe.past.iter().copied().filter(|&(holder, _)| holder != peer).collect();
            (harm(&Stripe { past, ..stripe.clone() }), peer)
        };
        let ((vacant, excess), peer) = idle.map(without).min()?;
        let (vacant_as_it_is, excess_as_it_is) = harm(stripe);
        ((vacant, excess.pairs) < (vacant_as_it_is, excess_as_it_is.pairs)).then_some(peer)
    }

    /// The peers that have had a slot of the stripe, have none now, and may be given more.
    pub fn former_holders(&self, stripe: &Stripe) -> impl Iterator<Item = PeerId> {
        let past = stripe.past.iter().map(|&(peer, _)| peer);
        past.filter(|&peer| self.is_eligible(peer) && !self.is_seated(stripe, peer))
    }

    /// Whether the peer is in the stripe's group, or in the one that it is moving to.
    pub fn is_seated(&self, stripe: &Stripe, peer: PeerId) -> bool {
        let mut groups = stripe.moving_to.into_iter().chain([stripe.group]);
        groups.any(|group| self.holdings.groups[&group].members.contains(&peer))
    }
}
