//! Where a step may run, best place first.
//!
//! A step runs only at a peer that is blind to none of its families (invariant 1). The holder comes
//! first, then its mirrors, and then the family's other parity slots, which can stand in for it.

use aggregate::Job;
use layout::{ColumnId, Family, FamilySet, Slot, Table};
use net::{Health, PeerId};

use super::Steps;
use crate::Node;
use crate::error::Failure;
use crate::protocol::{Portion, Task};

/// An expression over all families but one has too few places in its group to survive any four
/// losses, so this many peers from outside the group may stand in.
const OUTSIDERS: usize = 5;

impl Portion {
    /// Whether it is to be done without the holder of one of these `families`.
    pub fn lacks_holder(&self, table: &Table, families: FamilySet) -> bool {
        families.iter().any(|family| self.avoid.contains(table.schema.diagonal().holder(family, self.slice)))
    }

    /// Whether more of it is done without its holders than the times at the window's edges.
    pub fn rebuilds_much(&self, table: &Table, job: &Job) -> bool {
        self.lacks_holder(table, self.needs(table).families_of(self.columns(table, job)))
    }

    /// Those that are read for more than the window's edges.
    pub fn columns(&self, table: &Table, job: &Job) -> Vec<ColumnId> {
        let tested =
            job.ranges.iter().map(|range| range.column).filter(|&id| Some(id) != table.schema.time());
        self.needs(table).columns(job.expressions()).into_iter().chain(tested).collect()
    }
}

/// Whether steps go to a table's mirrors before its other stand-ins. Relays and leads must agree on that.
pub(crate) fn prefers_mirrors(node: &Node, table: &Table) -> bool {
    table.schema.diagonal().families() > 2 && node.reader.mirrors() > 0
}

/// `spread` varies the choice among equals, so that rebuilding falls on all the survivors. Of a family's parity slots
/// it names the first to ask, whoever else is out: see [`rebuild::stand_in_of`].
pub(crate) fn candidates(
    node: &Node,
    table: &Table,
    portion: &Portion,
    families: FamilySet,
    spread: usize,
) -> Vec<PeerId> {
    let (scan, slice, diagonal) = (&portion.share.scan, portion.slice, table.schema.diagonal());
    let avoid = portion.avoid_for(table, families);
    let excepted = families == diagonal.all();
    // A task that needs mirrors has been cut by class, unless it reads only a few rows there.
    let class =
        scan.stripes.first().filter(|_| prefers_mirrors(node, table)).map(|it| layout::class_of(it.id));
    let is_mirror =
        |slot, family, rank| class.and_then(|it| diagonal.mirror(it, slice, family, rank)) == Some(slot);
    let cost = |slot, family: Family| match () {
        () if diagonal.holder(family, slice) == slot => 0,
        () if is_mirror(slot, family, 0) => 4,
        () if is_mirror(slot, family, 1) => 5,
        () if diagonal.may_decode(slot, family) => 6,
        () => 9,
    };
    let mut slots: Vec<(u8, Slot)> = Slot::all()
        .filter(|&slot| excepted || diagonal.sees(slot, slice).contains_all(families))
        .map(|slot| (families.iter().map(|family| cost(slot, family)).sum(), slot))
        .collect();
    let first = families.iter().next();
    slots.sort_by_key(|&(cost, slot)| (cost, first.map(|family| diagonal.position(family, slot))));
    for equals in slots.chunk_by_mut(|a, b| a.0 == b.0) {
        let are_stand_ins = first.is_some_and(|family| diagonal.may_decode(equals[0].1, family));
        equals.rotate_left((spread + if are_stand_ins { 0 } else { slice.0.into() }) % equals.len());
    }
    // If all are to be avoided, one that is only slow is the best.
    slots.sort_by_cached_key(|&(_, slot)| {
        avoid.contains(slot).then(|| node.net.health(scan.member(slot)).is_silent())
    });
    let mut peers: Vec<PeerId> = slots.iter().map(|(_, slot)| scan.members[usize::from(slot.0)]).collect();

    if families.len() > 1 && !excepted {
        let view = node.catalog.view();
        let fit = |peer: &PeerId| {
            !scan.members.contains(peer)
                && node.net.health(*peer) == Health::Up
                && rebuild::sees(table, scan, *peer, slice).contains_all(families)
        };
        let outsiders = view.peers_of(view.cell()).filter(|peer| peer.up).map(|peer| peer.id);
        let members = slots.partition_point(|&(_, slot)| !avoid.contains(slot));
        peers.splice(members..members, outsiders.filter(fit).take(OUTSIDERS));
    }
    peers
}

/// The holder, if there is just one and it is not to be avoided. It is then the first of the [`candidates`].
fn usual_place(table: &Table, portion: &Portion, families: FamilySet) -> Option<PeerId> {
    let family = families.iter().next().filter(|_| families.len() == 1)?;
    let holder = table.schema.diagonal().holder(family, portion.slice);
    (!portion.avoid_for(table, families).contains(holder)).then(|| portion.share.scan.member(holder))
}

/// The first of the [`candidates`]. A relay asks this a thousand times for one dashboard.
pub(crate) fn first_place(node: &Node, table: &Table, task: &Task, families: FamilySet) -> PeerId {
    usual_place(table, &task.portion, families)
        .unwrap_or_else(|| candidates(node, table, &task.portion, families, task.spread)[0])
}

/// The first of the [`leads`], if that is a holder which is not to be avoided.
pub(crate) fn usual_lead(table: &Table, portion: &Portion, steps: &Steps) -> Option<PeerId> {
    let tallied = steps.tallies.iter().map(|tally| tally.families).filter(|families| !families.is_empty());
    let mut places = [steps.anchor].into_iter().chain(tallied).map(|it| usual_place(table, portion, it));
    places.find(|place| place.is_none_or(|peer| !is_blind_lead(table, portion, steps, peer)))?
}

/// Who may lead a task, best first: one that does a step of it anyway, and may see all that it will be shown.
///
/// As few as one member may see that much, and any four can be lost. So the last is the relay that asks this, which is the
/// only one that may be blind: it has the keys and the measures taken apart.
pub(crate) fn leads(node: &Node, table: &Table, task: &Task, steps: &Steps) -> Vec<PeerId> {
    let Task { portion, spread, .. } = task;
    let places = |families| candidates(node, table, portion, families, *spread);
    let mut leads = places(steps.anchor);
    if !steps.anchor.contains_all(steps.shown) {
        let for_tallies = steps.tallies.iter().filter(|tally| !tally.families.is_empty());
        let for_anchor = std::mem::take(&mut leads).into_iter().take(1);
        let working = for_anchor.chain(for_tallies.map(|tally| places(tally.families)[0]));
        for peer in working.chain(places(steps.shown)) {
            if !leads.contains(&peer) && !is_blind_lead(table, portion, steps, peer) {
                leads.push(peer);
            }
        }
        leads.sort_by_cached_key(|peer| portion.avoided().any(|avoided| avoided == *peer));
    }
    let has_few_places = steps.shown.len() > 1 && steps.shown != table.schema.diagonal().all();
    if has_few_places && !leads.contains(&node.net.me()) {
        leads.push(node.net.me());
    }
    leads
}

/// Whether `peer`, as the lead, would be shown keys or aggregates of a family that it is blind to. Keys that name every
/// family are the exception to invariant 1.
pub(crate) fn is_blind_lead(table: &Table, portion: &Portion, steps: &Steps, peer: PeerId) -> bool {
    steps.shown != table.schema.diagonal().all()
        && !rebuild::sees(table, &portion.share.scan, peer, portion.slice).contains_all(steps.shown)
}

/// What it means that every one of the `candidates` for a step over `families` has failed.
pub(crate) fn failure_of_all(node: &Node, candidates: &[PeerId], families: FamilySet) -> Failure {
    let are_silent = candidates.iter().all(|&peer| node.net.health(peer).is_silent());
    if families.len() > 1 && are_silent { Failure::NoMeetingPlace } else { Failure::Unable }
}
