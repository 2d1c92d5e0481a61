//! Who gets which slot.
//!
//! Invariant 1 rests on one rule here: a peer that was given one slot of some rows is given no other, until it has
//! erased them as a [last resort](super::last_resort).
//! Among the peers that the rule allows, a slot goes to the emptiest failure domain, then to a zone that it does not strain, then to
//! a peer that keeps its usual slot, then to whoever does the [`Lineage`] the least harm, then to the least load.
//! Nothing but the repair of a lost fragment may make a group
//! more crowded than it need be, and such a group is thinned out when it can be.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::Slot;
use net::PeerId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::domains::Excess;
use super::lineage::{Fit, Lineage, Lineages};
use crate::records::clashes;
use crate::zones::areas;
use crate::{Condition, Group, Members, PeerInfo, Stripe, Target, View, WIDTH, seats};

/// What a candidate's zone, named or guessed, says of giving it a slot. Less is better.
#[derive(Clone, Copy, Default)]
struct Standing {
    strain: usize,
    /// How many of the zone's peers have just fallen silent.
    silent: usize,
    /// Between equals, machines and then zones get slots in proportion to how many such equals they have. So the peers that are left
    /// for the last home are as well spread as those of the first.
    claim: Reverse<(usize, usize)>,
}

pub(super) fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

impl View {
    /// The groups that can take an append now: open, all up, and fitting as in [`Group::fits`]. If there is
    /// none, propose a [`View::detour`].
    pub fn writable<'a>(
        &'a self,
        without: &[PeerId],
        held: &[(PeerId, Slot)],
    ) -> impl Iterator<Item = &'a Group> {
        self.groups().filter(move |group| group.open && group.fits(without, held) && self.is_whole(group))
    }

    /// Whether all its members may be given more.
    pub fn is_whole(&self, group: &Group) -> bool {
        group.members.iter().all(|&peer| self.is_eligible(peer))
    }

    /// Whether the stripe cannot do without all of these peers, because all who could take some slot have held others.
    pub fn is_stranded(&self, stripe: &Stripe, without: &[PeerId]) -> bool {
        !self.holdings.groups[&stripe.group].fits(without, &[]) && self.target(stripe, without).is_none()
    }

    /// Whether the homes lack peers only because some are away. Nobody knows then which slots will stay vacant, so
    /// newcomers are given one only if there is no other way.
    pub(super) fn is_short(&self) -> bool {
        let side_by_side =
            |counts: fn(&&PeerInfo) -> bool| self.peers_of(self.cell).filter(counts).count() / WIDTH;
        side_by_side(|peer| peer.is_eligible())
            < side_by_side(|peer| peer.is_willing()).min(self.homes().count())
    }

    pub fn is_eligible(&self, peer: PeerId) -> bool {
        self.peer(peer).is_some_and(|peer| peer.is_eligible()) || self.is_needed_though_draining(peer)
    }

    /// Whether a peer could take appends, and the cell has no 14 others for them, or none on 14 machines where that is demanded.
    /// Those who are `silent` count as down.
    pub fn is_needed(&self, peer: PeerId, silent: &[PeerId]) -> bool {
        let others = self.peers_of(self.cell).filter(|it| it.id != peer && !silent.contains(&it.id));
        let others = Vec::from_iter(others.filter(|it| it.is_eligible()).map(|it| it.domain.as_str()));
        let adds_a_machine = |peer: &PeerInfo| {
            self.gate().floor >= format::V3
                && !others.contains(&peer.domain.as_str())
                && tally(others.iter()).len() < WIDTH
                && self.has_machines_enough()
        };
        self.peer(peer)
            .filter(|peer| peer.up && peer.condition == Condition::Sound && !peer.drained)
            .is_some_and(|peer| others.len() < WIDTH || adds_a_machine(peer))
    }

    /// Such a peer still takes appends, and its drain waits.
    pub fn is_needed_though_draining(&self, peer: PeerId) -> bool {
        self.peer(peer).is_some_and(|peer| peer.draining) && self.is_needed(peer, &[])
    }

    /// For planning only: a view in which these peers are given no more.
    pub fn as_if_full(&self, peers: &[PeerId]) -> View {
        let mut view = self.clone();
        for peer in peers.iter().filter_map(|&peer| self.peer(peer)) {
            let full = PeerInfo { condition: Condition::Full, ..peer.clone() };
            view.apply(&crate::Change::Common(crate::CommonChange::Peer(full.into())));
        }
        view
    }

    pub fn has_seat(&self, peer: PeerId) -> bool {
        self.groups().any(|group| group.members.contains(&peer))
    }

    /// Whether a draining peer has no seat left, and is to get none. That holds for good once its drain has ended.
    pub(crate) fn is_drained(&self, peer: PeerId) -> bool {
        self.peer(peer).is_some_and(|peer| peer.draining)
            && !self.has_seat(peer)
            && !self.is_needed(peer, &[])
    }

    /// The members of a new home.
    pub(super) fn home_members(&self, salt: u64) -> Option<Members> {
        self.fill([None; WIDTH], &[], &[], &Lineage::of(self, None), salt)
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
        // Each append that waits asks again and again, and a lineage takes a pass over all cohorts.
        let outsiders =
            self.peers_of(self.cell).map(|peer| peer.id).filter(|peer| !home.members.contains(peer));
        let mut able =
            outsiders.chain(home.members).filter(|peer| !without.contains(peer) && self.is_eligible(*peer));
        able.nth(WIDTH - 1)?;
        self.variant(home, &without, held, &Lineage::of(self, Some(home)))
            .filter(|members| self.is_as_spread(members, &home.members))
    }

    /// The members of the successor of `home`. If it can be, it is one that all the stripes of `home` and of
    /// its detours may move to.
    pub(crate) fn successor(&self, home: &Group, without: &[PeerId]) -> Option<Members> {
        let lineage = Lineage::of(self, Some(home));
        let mended = Group { members: self.mend(home, without, &lineage), ..home.clone() };
        self.variant(&mended, without, &[], &lineage)
            .filter(|members| *members != home.members && self.is_as_spread(members, &home.members))
    }

    /// `home` with each torn member's slot given back to a peer that has had only that one, if there is any.
    fn mend(&self, home: &Group, without: &[PeerId], lineage: &Lineage) -> Members {
        let (mut members, zoning) = (home.members, self.zoning());
        for (torn, slot) in seats(&home.members).filter(|&(peer, slot)| lineage.fit(peer, slot) != Fit::Own) {
            let crowd =
                |peer| (self.neighbours(&members, torn, peer), zoning.strain_beside(&members, torn, peer));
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
        // One that is being rebalanced keeps its course for as long as it can.
        let next_home = stripe.moving_to.filter(|&id| self.homes().any(|home| home.id == id));
        let first_choices = [next_home, Some(current.home()), Some(current.id), stripe.moving_to];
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
            if excess == Excess::NONE {
                return Some(target);
            } else if best.as_ref().is_none_or(|&(least, _)| excess < least) {
                best = Some((excess, target));
            }
        }
        let (excess, target) = best?;
        (excess.pairs <= self.excess(&current.members).pairs || is_repair()).then_some(target)
    }

    /// Better members than those of [`Target::New`], at the price of a pass over all cohorts.
    pub(crate) fn side_group(
        &self,
        stripe: &Stripe,
        without: &[PeerId],
        lineages: &mut Lineages,
    ) -> Option<Members> {
        let (current, held) = self.history(stripe);
        let home = current.home();
        self.variant(
            current,
            without,
            &held,
            lineages.entry(home).or_insert_with(|| Lineage::of(self, self.group(home))),
        )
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
            if excess == Excess::NONE {
                break;
            }
            let mut kept = members.map(Some);
            kept[slot] = None;
            members = fill(kept).filter(|thinned| self.excess(thinned) < excess).unwrap_or(members);
        }
        Some(members)
    }

    /// How many homes each peer is in, if any.
    pub(crate) fn homes_of_peers(&self) -> BTreeMap<PeerId, u32> {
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
        let load = self.homes_of_peers();
        let mut crowds = BTreeMap::<&str, u32>::new();
        for member in members.iter().flatten().filter_map(|&id| self.peer(id)) {
            *crowds.entry(&member.domain).or_default() += 1;
        }
        let mut candidates: Vec<(&PeerInfo, u32)> = self
            .peers_of(self.cell)
            .filter(|peer| {
                self.is_eligible(peer.id) && !without.contains(&peer.id) && !members.contains(&Some(peer.id))
            })
            .map(|peer| (peer, crowds.get(peer.domain.as_str()).copied().unwrap_or(0)))
            .collect();
        // Large domains go first, or their peers would be left over at the end, with too few others to make a group.
        let kind = |peer: &PeerInfo| (load.get(&peer.id).copied(), self.domain(peer.id));
        let alike = tally(candidates.iter().map(|(peer, _)| kind(peer)));
        candidates.sort_by_cached_key(|(peer, _)| {
            (kind(peer).0, Reverse(alike[&kind(peer)]), xxh3_64_with_seed(&peer.id.0.to_le_bytes(), salt))
        });
        // A new home is there to put idle peers to use, whatever slots they have had.
        let (is_new, is_short) = (members.iter().all(Option::is_none), self.is_short());
        let (zoning, areas) = (self.zoning(), areas(&Vec::from_iter(self.peers_of(self.cell))));
        let mut seated = tally(members.iter().flatten().filter_map(|peer| areas.get(peer)));
        let equals = tally(candidates.iter().map(|(peer, _)| (load.get(&peer.id), areas.get(&peer.id))));
        // Their zone may be out as a whole, and the catalog has yet to hear of it.
        let silent = without.iter().filter(|&&peer| self.is_eligible(peer));
        let silent = tally(silent.filter_map(|peer| areas.get(peer)));
        let standing = |peer: &PeerInfo, seated: &BTreeMap<_, usize>| {
            let Some(area) = areas.get(&peer.id) else { return Standing::default() };
            let others = seated.get(&area).copied().unwrap_or(0);
            let share = equals[&(load.get(&peer.id), Some(area))] * 1000 / (2 * others + 1);
            Standing {
                strain: zoning.strain(peer.zone.as_ref(), others),
                silent: silent.get(area).copied().unwrap_or(0),
                claim: Reverse((alike[&kind(peer)], share)),
            }
        };
        let mut standings = Vec::from_iter(candidates.iter().map(|(peer, _)| standing(peer, &seated)));
        let rank = |&(peer, crowd): &(&PeerInfo, u32), Standing { strain, silent, claim }, slot| {
            let load = load.get(&peer.id).copied();
            // One who has had this slot of these rows is of no use for another, so it goes first.
            let first = (crowd, strain, !held.contains(&(peer.id, slot)), is_new && load.is_some());
            let harm = (lineage.is_foreign(peer.id, slot), lineage.harm(peer.id, slot));
            let is_unusual = !lineage.is_usual(peer.id, slot);
            (first, harm, is_unusual && is_short, silent, load, is_unusual, claim)
        };
        while members.contains(&None) {
            let vacant = Slot::all().filter(|slot| members[usize::from(slot.0)].is_none());
            let offers = vacant.flat_map(|slot| (0..candidates.len()).map(move |place| (place, slot)));
            let allowed = offers.filter(|&(place, slot)| !clashes(held, (candidates[place].0.id, slot)));
            let (best, slot) =
                allowed.min_by_key(|&(place, slot)| rank(&candidates[place], standings[place], slot))?;
            let (chosen, _) = candidates.remove(best);
            standings.remove(best);
            let area = areas.get(&chosen.id).inspect(|&area| *seated.entry(area).or_default() += 1);
            for ((peer, crowd), its_standing) in candidates.iter_mut().zip(&mut standings) {
                *crowd += u32::from(peer.domain == chosen.domain);
                if areas.get(&peer.id) == area {
                    *its_standing = standing(peer, &seated);
                }
            }
            members[usize::from(slot.0)] = Some(chosen.id);
        }
        Some(members.map(|peer| peer.expect("every slot was filled")))
    }
}
