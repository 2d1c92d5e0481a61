//! Which peers may be restarted together.
//!
//! A batch takes two at most from each group and from the voters, so two more losses fail no query. It takes no more than a
//! twelfth of a cell, and leaves it a whole home where it can. Appends then need no detour, whose rows would be copied back.
//!
//! This is colouring a graph. Each machine goes into the first batch that has room for it, the hardest to place first. A peer is in
//! a few groups however large the cluster is, so the number of batches does not grow with it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use layout::PARITY;
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::panel::Panel;
use crate::{Members, View, WIDTH, seniority};

const MOST_BATCHES: usize = 20;
/// The losses that a batch leaves room for.
const SPARE: usize = 2;
/// Queries rebuild what a batch has stored, so its share of a cell is kept to one in so many.
const SHARES: usize = 12;

/// A group, as one cell tells of it to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupOutline {
    pub members: Members,
    pub stripes: usize,
    pub is_home: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Batches {
    pub batches: Vec<Vec<PeerId>>,
    /// These may not be restarted yet, since others are out.
    pub held_back: Vec<PeerId>,
    /// Whether some machine's peers are in different batches.
    pub splits_machines: bool,
}

impl View {
    pub fn group_outlines(&self) -> Vec<GroupOutline> {
        let stripes = |group| self.cohorts_in(group).map(|cohort| cohort.tally.stripes).sum();
        let groups = self.groups();
        groups
            .map(|it| GroupOutline {
                members: it.members,
                stripes: stripes(it.id),
                is_home: it.parent.is_none(),
            })
            .collect()
    }

    /// Deals `peers` into batches. `groups` are those of all cells. Those who are `out` do not answer or lack fragments, and get a
    /// batch too, since they may be back by then.
    pub fn restart_batches(
        &self,
        peers: &BTreeSet<PeerId>,
        groups: &[GroupOutline],
        voters: &[PeerId],
        out: &BTreeSet<PeerId>,
    ) -> Batches {
        let rules = Rules::of(self, groups, voters, out);
        let mut machines = BTreeMap::<_, Vec<PeerId>>::new();
        peers.iter().for_each(|&peer| machines.entry(self.domain(peer)).or_default().push(peer));
        let machines = Vec::from_iter(machines.into_values());
        let singly = Vec::from_iter(peers.iter().map(|&peer| vec![peer]));
        let last_resort = rules.deal(&singly, false);
        let is_as_good =
            |plan: &Batches| plan.batches.len() <= MOST_BATCHES && plan.held_back == last_resort.held_back;
        let better = [(&machines, true), (&machines, false), (&singly, true)];
        let better = better
            .into_iter()
            .map(|(units, spares_a_home)| rules.deal(units, spares_a_home))
            .find(is_as_good);
        let plan = better.unwrap_or(last_resort);
        let machines_in =
            |batch: &Vec<PeerId>| BTreeSet::from_iter(batch.iter().map(|&it| self.domain(it))).len();
        let parts: usize = plan.batches.iter().chain([&plan.held_back]).map(machines_in).sum();
        Batches { splits_machines: parts > machines.len(), ..plan }
    }
}

/// Some peers, of which a batch may take only so many.
struct Limit {
    most: usize,
    /// If they are one of several homes, the limits of all their cell's homes.
    homes: std::ops::Range<usize>,
}

#[derive(Default)]
struct Rules {
    limits: Vec<Limit>,
    /// The limits that each peer counts against.
    of_peer: BTreeMap<PeerId, Vec<usize>>,
}

impl Rules {
    fn of(view: &View, groups: &[GroupOutline], voters: &[PeerId], out: &BTreeSet<PeerId>) -> Rules {
        let mut rules = Rules::default();
        let room = |peers: &[PeerId], losses: usize| {
            losses.saturating_sub(SPARE + peers.iter().filter(|peer| out.contains(peer)).count())
        };
        rules.add(voters, room(voters, PARITY), 0..0);
        let panel = Panel::wanted(&view.common);
        let arbiters = Vec::from_iter(panel.0.iter().map(|arbiter| arbiter.id));
        rules.add(&arbiters, room(&arbiters, panel.spare()), 0..0);
        for cell in view.cells() {
            let peers = Vec::from_iter(view.peers_of(cell).map(|peer| peer.id));
            // A cell that is too small to spare anyone for appends must still be restarted somehow.
            let beside_appends = room(&peers, peers.len().saturating_sub(WIDTH)).max(1);
            rules.add(&peers, peers.len().div_ceil(SHARES).max(PARITY).min(beside_appends), 0..0);
            let here = groups.iter().filter(|group| peers.binary_search(&group.members[0]).is_ok());
            let (homes, others): (Vec<_>, Vec<_>) = here.partition(|group| group.is_home);
            let first = rules.limits.len();
            let several = if homes.len() > 1 { first..first + homes.len() } else { 0..0 };
            homes.iter().for_each(|it| rules.add(&it.members, room(&it.members, PARITY), several.clone()));
            others.iter().for_each(|it| rules.add(&it.members, room(&it.members, PARITY), 0..0));
        }
        rules
    }

    fn add(&mut self, peers: &[PeerId], most: usize, homes: std::ops::Range<usize>) {
        peers.iter().for_each(|&peer| self.of_peer.entry(peer).or_default().push(self.limits.len()));
        self.limits.push(Limit { most, homes });
    }

    /// Once for each of the peers that counts against it.
    fn limits_of(&self, unit: &[PeerId]) -> Vec<usize> {
        unit.iter().filter_map(|peer| self.of_peer.get(peer)).flatten().copied().collect()
    }

    /// The peers of a unit stay together.
    fn deal(&self, units: &[Vec<PeerId>], spares_a_home: bool) -> Batches {
        let mut units = Vec::from_iter(units.iter().map(|unit| (unit, self.limits_of(unit))));
        units.sort_by_cached_key(|(unit, limits)| {
            let tight = limits.iter().filter(|&&limit| self.limits[limit].most < SPARE).count();
            (Reverse((tight, limits.len())), seniority(unit[0]))
        });
        // For each batch, how much of each limit it has used.
        let (mut plan, mut uses) = (Batches::default(), Vec::<Vec<usize>>::new());
        for (unit, limits) in units {
            uses.resize_with(plan.batches.len() + 1, || vec![0; self.limits.len()]);
            match uses.iter_mut().position(|used| self.take(used, &limits, spares_a_home)) {
                Some(batch) if batch < plan.batches.len() => plan.batches[batch].extend(unit),
                Some(_) => plan.batches.push(unit.clone()),
                None => plan.held_back.extend(unit),
            }
        }
        plan.batches.iter_mut().chain([&mut plan.held_back]).for_each(|peers| peers.sort_unstable());
        plan
    }

    /// Adds `limits` to what a batch has `used`, if it has the room.
    fn take(&self, used: &mut [usize], limits: &[usize], spares_a_home: bool) -> bool {
        limits.iter().for_each(|&limit| used[limit] += 1);
        let holds = |&limit: &usize| {
            let Limit { most, homes } = &self.limits[limit];
            used[limit] <= *most && (!spares_a_home || homes.is_empty() || used[homes.clone()].contains(&0))
        };
        let fits = limits.iter().all(holds);
        limits.iter().for_each(|&limit| used[limit] -= usize::from(!fits));
        fits
    }
}
