//! How much each home and each peer holds, how many homes that calls for, and which of them an append should go to.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::{GroupId, TableId};
use net::PeerId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Cohort, Group, Settings, Stripe, View, WIDTH};

/// A query pays for each home with calls, and gains by sharing its scan, so the best number grows as the root of the
/// data. The second home comes at so many full stripes.
const STRIPES_FOR_TWO: u64 = 4;
/// Once each peer holds so many full stripes, it is given several homes. Then a lost peer's work spreads over more
/// survivors, and the calls are cheap beside the scan. They come all at once, so that they all hold the same days.
const STRIPES_FOR_SEVERAL: u64 = 96;
/// Each further one makes it likelier that five losses fall in one group.
const MOST_FOR_A_PEER: u64 = 4;
/// Loads that differ by less than this part of the mean count as even.
const TOLERANCE: u64 = 10;
/// In choosing a home, its fullest member counts so many times as much as its own load.
const MEMBER_FACTOR: u64 = 8;
/// A home may be passed by until it holds so many stripes fewer than the typical one.
const STRIPES_BEHIND: u64 = 2;

/// In symbols, which stand for bytes and for the work of a scan. A stripe counts for the home where it will end up.
pub struct Loads {
    homes: BTreeMap<GroupId, u64>,
    /// Only those who are in a home.
    peers: BTreeMap<PeerId, u64>,
    /// The homes that take appends, the fullest first. There are others only if the data or the cell has shrunk.
    in_use: Vec<GroupId>,
    largest_stripe: u64,
    rows: u64,
    /// Appends tell loads apart only by whole multiples of this.
    grain: u64,
}

impl View {
    pub fn loads(&self, settings: &Settings) -> Loads {
        // An empty home counts a little, for what it will be given.
        let homes = self.homes().map(|home| (home.id, 1)).collect();
        let mut loads =
            Loads { homes, peers: BTreeMap::new(), in_use: Vec::new(), largest_stripe: 0, rows: 0, grain: 1 };
        for Cohort { table, group, moving_to, tally, heaviest, .. } in self.cohorts() {
            let home = self.holdings.groups[&moving_to.unwrap_or(group)].home();
            *loads.homes.entry(home).or_default() += tally.weight * self.columns(table);
            loads.largest_stripe = loads.largest_stripe.max(heaviest * self.columns(table));
            loads.rows += tally.rows;
        }
        for home in self.homes() {
            home.members
                .iter()
                .for_each(|&peer| *loads.peers.entry(peer).or_default() += loads.homes[&home.id]);
            loads.in_use.push(home.id);
        }
        let willing = self.peers_of(self.cell).filter(|peer| peer.is_willing()).count();
        loads.in_use.sort_by_key(|home| Reverse(loads.homes[home]));
        loads.in_use.truncate(self.homes_wanted(willing, settings));
        loads
    }

    /// Of one fragment.
    pub(super) fn size(&self, stripe: &Stripe) -> u64 {
        stripe.summary.weight * self.columns(stripe.table)
    }

    fn columns(&self, table: TableId) -> u64 {
        self.stored_table(table).map_or(1, |table| table.schema.columns().len() as u64)
    }

    /// How many homes the cell's data calls for, among so many peers.
    pub(super) fn homes_wanted(&self, peers: usize, settings: &Settings) -> usize {
        let stripes =
            self.cohorts().map(|cohort| cohort.tally.rows).sum::<u64>() / settings.stripe_rows.max(1);
        let side_by_side = (peers / WIDTH).max(1) as u64;
        let homes = match stripes / side_by_side {
            ..STRIPES_FOR_SEVERAL => side_by_side.min(1 + (stripes / STRIPES_FOR_TWO).isqrt()),
            // Further homes of the same few peers would spread nothing.
            _ => side_by_side * (side_by_side / 2).clamp(1, MOST_FOR_A_PEER),
        };
        homes as usize
    }
}

impl Loads {
    /// The lighter of two that `lot` draws from the best kind of `groups`. Always taking the lightest would give one home
    /// all the rows of some hours, and every query about those hours would wait for it.
    ///
    /// A home that is not drawn changes nothing by being left out, so writers with one lot agree though they know of
    /// different troubles.
    ///
    /// A detour is second best, unless its home has fallen behind.
    pub fn choose<'a>(&self, lot: u64, groups: impl Iterator<Item = &'a Group>) -> Option<&'a Group> {
        let mut groups: Vec<&Group> = groups.collect();
        groups.sort_by_key(|group| (group.home(), group.parent));
        groups.dedup_by_key(|group| group.home());
        let kind = |group: &Group| (!self.is_in_use(group), group.parent.is_some() && !self.is_behind(group));
        let best = groups.iter().map(|group| kind(group)).min()?;
        groups.retain(|group| kind(group) == best);
        let draw = |lot: u64| {
            groups.iter().copied().max_by_key(|it| xxh3_64_with_seed(&it.home().0.to_le_bytes(), lot))
        };
        let burden = |group: &&Group| {
            (MEMBER_FACTOR * self.fullest(group.members.iter()) + self.of(group.home()))
                / ((MEMBER_FACTOR + 1) * self.grain)
        };
        [draw(lot)?, draw(!lot)?].into_iter().min_by_key(burden)
    }

    /// For writers who share so many lots. With few, they stay with a home until it has filled a stripe, and so agree
    /// though their views are of different ages.
    pub fn for_lots(self, lots: u64) -> Loads {
        Loads { grain: (self.largest_stripe / lots).max(1), ..self }
    }

    /// Leaves out the stripes that are filling. Otherwise their own weight would drive writers to another home, and
    /// leave them part full.
    pub fn without_open_stripes(mut self, view: &View) -> Loads {
        for stripe in view.open_stripes() {
            let home = view.holdings.groups[&stripe.moving_to.unwrap_or(stripe.group)].home();
            let (size, members) = (view.size(stripe), view.homes().filter(|it| it.id == home));
            self.homes.entry(home).and_modify(|load| *load -= size);
            for &peer in members.flat_map(|home| &home.members) {
                self.peers.entry(peer).and_modify(|load| *load -= size);
            }
        }
        self
    }

    /// Of the whole cell.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Whether the group's home holds so much less than others that appends should no longer pass it by.
    pub fn is_behind(&self, group: &Group) -> bool {
        let typical =
            self.in_use.get(self.in_use.len().saturating_sub(1) / 2).map_or(0, |&home| self.of(home));
        self.is_in_use(group) && self.of(group.home()) + STRIPES_BEHIND * self.largest_stripe < typical
    }

    pub(super) fn is_in_use(&self, home: &Group) -> bool {
        self.in_use.contains(&home.home())
    }

    /// By how much the fullest peer that a move would relieve is fuller than any that it would burden, if that is
    /// worth a move. It comes after that peer's load, so that the greatest is the most urgent.
    pub(super) fn gain(&self, from: &Group, to: &Group) -> Option<(u64, u64)> {
        let only_in = |one: &Group, other: &Group| {
            self.fullest(one.members.iter().filter(|peer| !other.members.contains(peer)))
        };
        let (relieved, burdened) = (only_in(from, to), only_in(to, from));
        Some((relieved, relieved.checked_sub(burdened).filter(|&gap| gap > self.tolerance())?))
    }

    /// Of the peers that are in a home.
    fn mean(&self) -> u64 {
        self.peers.values().sum::<u64>() / self.peers.len().max(1) as u64
    }

    pub(super) fn is_too_full(&self, peer: PeerId) -> bool {
        self.of_peer(peer) > self.mean() + self.tolerance() * 3 / 2
    }

    pub(super) fn tolerance(&self) -> u64 {
        self.mean() / TOLERANCE
    }

    pub(super) fn of_peer(&self, peer: PeerId) -> u64 {
        self.peers.get(&peer).copied().unwrap_or(0)
    }

    pub(super) fn shift(&mut self, size: u64, from: &Group, to: &Group) {
        from.members.iter().for_each(|peer| *self.peers.entry(*peer).or_default() -= size);
        to.members.iter().for_each(|peer| *self.peers.entry(*peer).or_default() += size);
    }

    pub(super) fn of(&self, home: GroupId) -> u64 {
        self.homes.get(&home).copied().unwrap_or(0)
    }

    fn fullest<'a>(&self, peers: impl Iterator<Item = &'a PeerId>) -> u64 {
        peers.map(|&peer| self.of_peer(peer)).max().unwrap_or(0)
    }
}
