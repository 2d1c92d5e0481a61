//! Rebalancing: every long query waits for the fullest peer.
//!
//! Appends even out what they can (`loads`). For the rest there are two moves. A full peer hands one of its slots
//! to a light one, which copies one fragment of each stripe. Failing that, whole stripes go from a
//! full home to a lighter one, which copies 14.
//!
//! Nothing needs either, so both wait until the cell has no other moves, and neither spends the peers that repair needs.
//! They neither move nor wait for a stripe that [is only searched](View::is_only_searched), of which too little may be left to move.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;

use layout::PARITY;
use net::PeerId;
use xxhash_rust::xxh3::xxh3_64;

use super::Loads;
use super::lineage::{Fit, Lineage};
use crate::{Command, Group, PeerInfo, Purpose, Settings, Stripe, StripeRef, Target, View, seats};

/// At a time.
const MOST_MOVES: usize = 128;

impl View {
    /// The next steps towards even loads. Nobody in `without` is given anything.
    pub fn rebalance(&self, without: &[PeerId], settings: &Settings) -> Vec<Command> {
        if self.has_moves_to_await() {
            return Vec::new();
        }
        let loads = self.loads(settings);
        if let Some(successor) = self.hand_over_slot(without, &loads, false) {
            return vec![successor];
        }
        // One who is away may yet return or be replaced, which is far cheaper than what follows.
        if self.is_short() {
            return Vec::new();
        }
        match self.shift_stripes(without, loads) {
            moves if moves.is_empty() => {
                Vec::from_iter(self.hand_over_slot(without, &self.loads(settings), true))
            }
            moves => moves,
        }
    }

    pub fn has_moves_to_await(&self) -> bool {
        self.moving_stripes().any(|stripe| !self.is_only_searched(stripe))
    }

    /// Whether the closed group lasts only for as long as a search.
    fn is_left_to_a_search(&self, group: &Group) -> bool {
        let mut stripes = self.cohorts_in(group.id).flat_map(|cohort| cohort.stripes()).peekable();
        self.salvage().is_some() && stripes.peek().is_some() && stripes.all(|it| self.is_only_searched(&it))
    }

    /// A peer that stores two slots has to check every piece. So one that has a slot already is given another only as
    /// the `last_resort`, for a peer that is too full.
    fn hand_over_slot(&self, without: &[PeerId], loads: &Loads, last_resort: bool) -> Option<Command> {
        if self.groups().any(|group| !group.open && !self.is_left_to_a_search(group)) {
            return None;
        }
        let takers: Vec<&PeerInfo> = self
            .peers_of(self.cell)
            .filter(|peer| peer.is_eligible() && !without.contains(&peer.id))
            .collect();
        let least = takers.iter().map(|peer| loads.of_peer(peer.id)).min()?;
        let (mut offers, is_short, zoning) = (Vec::new(), self.is_short(), self.zoning());
        for home in self.homes().filter(|home| self.is_whole(home)) {
            let margin = |taker_has| if taker_has == 0 { 0 } else { taker_has + loads.tolerance() };
            let gains = |giver, taker_has| loads.of_peer(giver) > loads.of(home.id) + margin(taker_has);
            if !home.members.iter().any(|&giver| gains(giver, least)) {
                continue;
            }
            let lineage = Lineage::of(self, Some(home));
            let mut cohorts = self.cohorts().filter(|it| self.holdings.groups[&it.group].home() == home.id);
            let has_spares = crate::by_placement(|stripe| self.spares(stripe, &[]) > PARITY);
            let worst = if cohorts.all(has_spares) { Fit::Fresh } else { Fit::Own };
            for (giver, slot) in seats(&home.members) {
                let crowd = |peer| {
                    (
                        self.neighbours(&home.members, giver, peer),
                        zoning.strain_beside(&home.members, giver, peer),
                    )
                };
                let outsiders = takers.iter().map(|taker| taker.id).filter(|it| !home.members.contains(it));
                for taker in outsiders.filter(|&taker| gains(giver, loads.of_peer(taker))) {
                    let (fit, is_foreign) = (lineage.fit(taker, slot), lineage.is_foreign(taker, slot));
                    let may_change = match loads.of_peer(taker) {
                        0 => !is_short,
                        _ => last_resort && loads.is_too_full(giver),
                    };
                    // If some of the stripes may not follow, the others can still be shifted to a new home beside it.
                    let purpose = match fit {
                        _ if crowd(taker) > crowd(giver) => continue,
                        _ if fit <= worst && (lineage.is_usual(taker, slot) || may_change) => {
                            Purpose::Successor(home.id)
                        }
                        Fit::WouldTear
                            if last_resort && loads.of_peer(taker) == 0 && loads.is_too_full(giver) =>
                        {
                            Purpose::Home
                        }
                        _ => continue,
                    };
                    let rank = (
                        purpose == Purpose::Home,
                        is_foreign,
                        Reverse(loads.of_peer(giver)),
                        fit,
                        loads.of_peer(taker),
                    );
                    offers.push((rank, home, slot, taker, purpose));
                }
            }
        }
        let (_, home, slot, taker, purpose) = offers.into_iter().min_by_key(|offer| offer.0)?;
        let mut members = home.members;
        members[usize::from(slot.0)] = taker;
        Some(self.form(members, purpose))
    }

    /// Each move lowers the fullest peer that it touches, so they come to an end.
    fn shift_stripes(&self, without: &[PeerId], mut loads: Loads) -> Vec<Command> {
        let mut moves = Vec::new();
        let givers = || self.homes().filter(|home| self.is_whole(home));
        let takers = || givers().filter(|home| home.fits(without, &[]));
        let mut pairs: Vec<_> = givers().flat_map(|from| takers().map(move |to| (from, to))).collect();
        let is_beside = |from: &Group, to: &Group| {
            from.members.iter().zip(to.members).filter(|(a, b)| *a != b).count() == 1
        };
        let excesses = BTreeMap::from_iter(givers().map(|home| (home.id, self.excess(&home.members))));
        pairs.retain(|(from, to)| {
            (loads.is_in_use(to) || is_beside(from, to)) && excesses[&to.id] <= excesses[&from.id]
        });
        let mut unmoved = BTreeMap::new();
        while moves.len() < MOST_MOVES.min(self.moves_in_a_round()) {
            let gains =
                pairs.iter().enumerate().filter_map(|(pair, (from, to))| Some((loads.gain(from, to)?, pair)));
            let Some(((_, gap), pair)) = gains.max() else { break };
            let (from, to) = pairs[pair];
            let stripes: &mut Vec<_> = unmoved.entry(from.id).or_insert_with(|| self.shuffled(from));
            let mut verdicts = BTreeMap::new();
            let fits = |(stripe, cohort): &(StripeRef, usize)| {
                2 * self.size(stripe) <= gap
                    && *verdicts.entry(*cohort).or_insert_with(|| self.may_shift(stripe, to))
            };
            match stripes.iter().position(fits).map(|place| stripes.remove(place).0) {
                Some(stripe) => {
                    loads.shift(self.size(&stripe), from, to);
                    moves.push(stripe.move_to(Target::Existing(to.id)));
                }
                None => _ = pairs.swap_remove(pair),
            }
        }
        moves
    }

    /// The group's sealed stripes, each with the number of its cohort. They are in no order of time, so that each day's rows
    /// end up as even as the whole. Of a year of folded ones it draws some hundreds.
    fn shuffled(&self, group: &Group) -> Vec<(StripeRef<'_>, usize)> {
        let folded = self.holdings.folded.some_in(group.id, self.snapshot.0);
        let folded = folded.map(|(stripe, pile)| (StripeRef::Folded(stripe), usize::MAX - pile.0 as usize));
        let loose = self.holdings.stripes.cohorts_in(group.id).zip(0..);
        let numbered = loose.flat_map(|(it, number)| it.stripes().zip(repeat(number))).chain(folded);
        let mut stripes = Vec::from_iter(
            numbered.filter(|(stripe, _)| stripe.is_sealed() && !self.is_only_searched(stripe)),
        );
        stripes.sort_by_cached_key(|(stripe, _)| xxh3_64(&stripe.id.0.to_le_bytes()));
        stripes
    }

    /// Whether it gives nobody a second slot, and leaves enough peers who have had none to repair any four.
    fn may_shift(&self, stripe: &Stripe, to: &Group) -> bool {
        to.fits(&[], &self.holders(stripe)) && self.spares(stripe, &to.members) >= PARITY
    }

    /// How many peers besides `others` have had no slot of the stripe. They can repair any slot, and no others can.
    fn spares(&self, stripe: &Stripe, others: &[PeerId]) -> usize {
        let spent =
            BTreeSet::from_iter(self.holders(stripe).iter().map(|(peer, _)| peer).chain(others).copied());
        self.peers_of(self.cell).filter(|peer| peer.is_eligible() && !spent.contains(&peer.id)).count()
    }
}
