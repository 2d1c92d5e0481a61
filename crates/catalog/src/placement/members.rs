//! Who gets which slot.
//!
//! Invariant 1 rests on one rule here: a peer that was given one slot of some rows is never given another.
//! Among the peers that the rule allows, a slot goes to the emptiest failure domain, then to whoever
//! does its [`Lineage`] the least harm, then to the least load. Nothing but the repair of a lost fragment may make a group
//! more crowded than it need be, and such a group is thinned out when it can be.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::Slot;
use net::PeerId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lineage::{Fit, Lineage};
use crate::records::clashes;
use crate::{Group, Members, PeerInfo, Stripe, Target, View, WIDTH, seats};

impl View {
    /// The groups that can take an append now: open, all up, and fitting as in [`Group::fits`]. If there is
    /// none, propose a [`View::detour`].
    pub fn writable<'a>(
        &'a self,
        without: &'a [PeerId],
        held: &'a [(PeerId, Slot)],
    ) -> impl Iterator<Item = &'a Group> {
        let whole = |group: &Group| group.members.iter().all(|&peer| self.is_eligible(peer));
        self.groups().filter(move |group| group.open && group.fits(without, held) && whole(group))
    }

    /// Whether the stripe cannot do without all of these peers, because all who could take some slot have held others.
    pub fn is_stranded(&self, stripe: &Stripe, without: &[PeerId]) -> bool {
        !self.holdings.groups[&stripe.group].fits(without, &[]) && self.target(stripe, without).is_none()
    }

    fn is_eligible(&self, peer: PeerId) -> bool {
        self.peer(peer).is_some_and(|peer| peer.is_eligible())
    }

    /// The members of a new home.
    pub(crate) fn new_home(&self, salt: u64) -> Option<Members> {
        self.fill([None; WIDTH], &[], &[], &Lineage::default(), salt)
    }

    /// The members of a detour that differs from `home` only where it must.
    pub(super) fn detour_members(
        &self,
        home: &Group,
        without: &[PeerId],
        held: &[(PeerId, Slot)],
    ) -> Option<Members> {
        let down = home.members.iter().filter(|&&peer| !self.is_eligible(peer));
        let without: Vec<PeerId> = without.iter().chain(down).copied().collect();
        self.variant(home, &without, held, &Lineage::of(self, home))
            .filter(|members| self.is_as_spread(members, &home.members))
    }

    /// The members of the successor of `home`. If it can be, it is one that all the stripes of `home` and of
    /// its detours may move to.
    pub(crate) fn successor(&self, home: &Group, without: &[PeerId]) -> Option<Members> {
        let lineage = Lineage::of(self, home);
        let mended = Group { members: self.mend(home, without, &lineage), ..home.clone() };
        self.variant(&mended, without, &[], &lineage)
            .filter(|members| *members != home.members && self.is_as_spread(members, &home.members))
    }

    /// `home` with each torn member's slot given back to a peer that has had only that one, if there is any.
    fn mend(&self, home: &Group, without: &[PeerId], lineage: &Lineage) -> Members {
        let mut members = home.members;
        for (torn, slot) in seats(&home.members).filter(|&(peer, slot)| lineage.fit(peer, slot) != Fit::Own) {
            let crowd = |peer| self.neighbours(&members, torn, peer);
            let owners = self.peers_of(self.cell).map(|peer| peer.id).filter(|&peer| {
                lineage.fit(peer, slot) == Fit::Own
                    && self.is_eligible(peer)
                    && !without.contains(&peer)
                    && crowd(peer) <= crowd(torn)
            });
            members[usize::from(slot.0)] =
                owners.min_by_key(|&peer| lineage.harm(peer, slot)).unwrap_or(torn);
        }
        members
    }

    /// Where the stripe should be, and whom that leaves out. A stranded stripe keeps the members that it cannot
    /// replace. Those that are down are replaced first, since the others still serve their fragments.
    pub(crate) fn best_target(&self, stripe: &Stripe, without: &[PeerId]) -> (Target, Vec<PeerId>) {
        if let Some(target) = self.target(stripe, without) {
            return (target, without.to_vec());
        }
        let current = &self.holdings.groups[&stripe.group];
        let (mut members, mut left_out): (Vec<_>, Vec<_>) =
            without.iter().partition(|peer| current.members.contains(peer));
        members.sort_by_key(|&peer| self.is_up(peer));
        for member in members {
            left_out.push(member);
            if self.target(stripe, &left_out).is_none() {
                left_out.pop();
            }
        }
        (self.target(stripe, &left_out).unwrap_or(Target::Existing(current.id)), left_out)
    }

    /// Where the stripe can do without all of them, and is the least crowded: at home, or else where it is or is heading,
    /// or else as near as may be.
    fn target(&self, stripe: &Stripe, without: &[PeerId]) -> Option<Target> {
        let (current, held) = self.history(stripe);
        let newcomers_up = |group: &Group| {
            group.members.iter().all(|peer| current.members.contains(peer) || self.is_eligible(*peer))
        };
        let near = |group: &Group| {
            let mut pairs = current.members.iter().zip(group.members);
            pairs.all(|(&old, new)| old == new || without.contains(&old))
        };
        let first_choices = [Some(current.home()), Some(current.id), stripe.moving_to];
        let first_choices = first_choices.into_iter().flatten().map(|id| &self.holdings.groups[&id]);
        let existing = first_choices
            .chain(self.groups().filter(|group| near(group)))
            .filter(|group| group.fits(without, &held) && newcomers_up(group))
            .map(|group| (self.excess(&group.members), Target::Existing(group.id)));
        let new = std::iter::once_with(|| self.variant(current, without, &held, &Lineage::default()));
        let new = new.flatten().map(|members| (self.excess(&members), Target::New(members)));
        // A fragment beside another is better than none, but worse than one on a peer that is only slow or leaving.
        let is_repair = || current.members.iter().all(|peer| !without.contains(peer) || !self.is_up(*peer));
        let mut best = None;
        for (excess, target) in existing.chain(new) {
            if excess == 0 {
                return Some(target);
            } else if best.as_ref().is_none_or(|&(least, _)| excess < least) {
                best = Some((excess, target));
            }
        }
        let (excess, target) = best?;
        (excess <= self.excess(&current.members) || is_repair()).then_some(target)
    }

    /// Better members than those of [`Target::New`], at the price of a pass over all stripes.
    pub(crate) fn side_group(&self, stripe: &Stripe, without: &[PeerId]) -> Option<Members> {
        let (current, held) = self.history(stripe);
        self.variant(current, without, &held, &Lineage::of(self, &self.holdings.groups[&current.home()]))
    }

    /// A stripe's group, and all who have had a slot of it.
    fn history(&self, stripe: &Stripe) -> (&Group, Vec<(PeerId, Slot)>) {
        (&self.holdings.groups[&stripe.group], self.holders(stripe))
    }

    /// `group` with others in the slots of those who are left out, who hold another slot, or who crowd it needlessly.
    fn variant(
        &self,
        group: &Group,
        without: &[PeerId],
        held: &[(PeerId, Slot)],
        lineage: &Lineage,
    ) -> Option<Members> {
        let mut kept = [None; WIDTH];
        for (place, seat) in kept.iter_mut().zip(seats(&group.members)) {
            *place = (!without.contains(&seat.0) && !clashes(held, seat)).then_some(seat.0);
        }
        let held: Vec<_> = held.iter().copied().chain(seats(&group.members)).collect();
        let fill = |kept| self.fill(kept, without, &held, lineage, group.id.0);
        let mut members = fill(kept)?;
        for slot in 0..WIDTH {
            let excess = self.excess(&members);
            if excess == 0 {
                break;
            }
            let mut kept = members.map(Some);
            kept[slot] = None;
            members = fill(kept).filter(|thinned| self.excess(thinned) < excess).unwrap_or(members);
        }
        Some(members)
    }

    /// How many homes each peer is in, if any.
    pub(crate) fn loads(&self) -> BTreeMap<PeerId, u32> {
        let mut loads = BTreeMap::new();
        for &peer in self.groups().filter(|group| group.parent.is_none()).flat_map(|group| &group.members) {
            *loads.entry(peer).or_default() += 1;
        }
        loads
    }

    fn fill(
        &self,
        mut members: [Option<PeerId>; WIDTH],
        without: &[PeerId],
        held: &[(PeerId, Slot)],
        lineage: &Lineage,
        salt: u64,
    ) -> Option<Members> {
        let load = self.loads();
        let mut crowds = BTreeMap::<&str, u32>::new();
        for member in members.iter().flatten().filter_map(|&id| self.peer(id)) {
            *crowds.entry(&member.domain).or_default() += 1;
        }
        let mut candidates: Vec<(&PeerInfo, u32)> = self
            .peers_of(self.cell)
            .filter(|peer| {
                peer.is_eligible() && !without.contains(&peer.id) && !members.contains(&Some(peer.id))
            })
            .map(|peer| (peer, crowds.get(peer.domain.as_str()).copied().unwrap_or(0)))
            .collect();
        // Large domains go first, or their peers would be left over at the end, with too few others to make a group.
        let mut alike = BTreeMap::<_, u32>::new();
        let kind = |peer: &PeerInfo| (load.get(&peer.id).copied(), self.domain(peer.id));
        candidates.iter().for_each(|(peer, _)| *alike.entry(kind(peer)).or_default() += 1);
        candidates.sort_by_cached_key(|(peer, _)| {
            (kind(peer).0, Reverse(alike[&kind(peer)]), xxh3_64_with_seed(&peer.id.0.to_le_bytes(), salt))
        });
        for (member, slot) in members.iter_mut().zip(Slot::all()).filter(|(member, _)| member.is_none()) {
            let allowed =
                candidates.iter().enumerate().filter(|(_, (peer, _))| !clashes(held, (peer.id, slot)));
            // One who has had this slot is of no use for another, so it goes first.
            let (best, _) = allowed.min_by_key(|(_, (peer, crowd))| {
                (*crowd, !held.contains(&(peer.id, slot)), lineage.harm(peer.id, slot))
            })?;
            let (chosen, _) = candidates.remove(best);
            candidates
                .iter_mut()
                .filter(|(peer, _)| peer.domain == chosen.domain)
                .for_each(|(_, crowd)| *crowd += 1);
            *member = Some(chosen.id);
        }
        Some(members.map(|peer| peer.expect("every slot was filled")))
    }
}
