//! Chooses who does each task: its holders, or else their mirrors, or else stand-ins.

use std::collections::BTreeSet;
use std::time::Duration;

use layout::{Digest, Slot, SlotSet};
use net::PeerId;
use schedule::{Placed, Work};

use super::Relay;
use super::branches::Way;
use super::merging::Tickets;
use super::tasks::Pending;
use super::watch::Watch;
use crate::error::Failure;
use crate::merge::Gathered;
use crate::plan;
use crate::protocol::Size;

/// One stand-in rebuilds a few rows of so many stripes sooner than four could be asked.
const FEW_STRIPES: usize = 64;

/// A round's tasks, as the scheduler and its calls see them.
#[derive(Clone, Copy)]
pub(super) struct Places<'a> {
    pub relay: &'a Relay<'a>,
    pub watch: &'a Watch<'a>,
    /// Without them, no reply may be parked.
    pub tickets: Option<&'a Tickets>,
}

impl Work for Places<'_> {
    type Peer = PeerId;
    type Task = Pending;
    type Reply = Gathered;
    type Failure = Failure;

    fn place(&self, pending: Pending, out: &BTreeSet<PeerId>) -> Vec<Placed<Self>> {
        let scan = &pending.task.portion.share.scan;
        let is_avoided =
            |peer| out.contains(&peer) || pending.failed.contains(&peer) || pending.shunned.contains(&peer);
        let avoid = Slot::all().filter(|&slot| is_avoided(scan.member(slot))).collect();
        let is_shared = pending.is_shared && pending.failed.is_empty() && pending.retries == 0;
        let avoid =
            if is_shared { self.relay.avoided_if_shared(&pending.task.portion, avoid) } else { avoid };
        let placed = |(lead, task): (PeerId, Pending)| {
            // A batch goes one way only, so a head's own tasks go with its branch's whatever their size.
            let goes_by = |head: &PeerId| {
                task.way == Way::Any
                    && !out.contains(head)
                    && (task.task.portion.size == Size::Small || lead == *head)
            };
            match self.relay.branches().head_of(lead).filter(goes_by) {
                Some(head) => Placed {
                    partners: Vec::new(),
                    lead: head,
                    task: Pending { way: Way::Onward(lead), ..task },
                },
                None => Placed {
                    partners: self.partners(&task),
                    lead,
                    task: Pending { way: Way::Direct, ..task },
                },
            }
        };
        self.assign(avoid, pending).into_iter().map(placed).collect()
    }

    fn for_other_team(&self, pending: &Pending) -> Pending {
        // It may be the head that is late.
        if pending.way != Way::Direct {
            return pending.clone();
        }
        let mut shunned = self.partners(pending);
        shunned.push(self.first_lead(pending));
        Pending { shunned, ..pending.clone() }
    }

    fn may_move(&self, pending: &Pending) -> bool {
        pending.way == Way::Direct
            && pending.task.portion.size != Size::Small
            && plan::prefers_mirrors(self.relay.node, self.relay.table)
    }

    fn fingerprint(&self, pending: &Pending) -> u64 {
        let portion = &pending.task.portion;
        let stripes = portion.share.scan.stripes.iter().zip(&portion.share.cuts);
        let stripes = stripes.map(|(name, cut)| cut.section.fingerprint(name.id));
        let of_slice = Digest::EMPTY.mix(portion.slice.0.into()).mix(portion.part.into()).0;
        stripes.fold(0, u64::wrapping_add).wrapping_mul(of_slice | 1)
    }

    fn cost(&self, pending: &Pending) -> Duration {
        pending.cost * pending.stripes() as u32
    }
}

impl Places<'_> {
    /// Gives a task a lead, and tells it whom to avoid.
    fn assign(&self, out: SlotSet, pending: Pending) -> Vec<(PeerId, Pending)> {
        let anew =
            |pending| self.without(out, pending).into_iter().map(|part| (self.first_lead(&part), part));
        let is_first_try = pending.failed.is_empty() && pending.shunned.is_empty();
        let Some(earlier) = self.relay.round.earlier.as_ref().filter(|_| is_first_try) else {
            return anew(pending).collect();
        };
        // The lead that did it for an earlier round has its result, and needs nobody else.
        let mut assigned = Vec::new();
        let dealt = |it: &Pending| earlier.get(&it.task.portion.key()).copied().unwrap_or_default();
        for mut part in pending.cut_as(earlier) {
            part.task.portion.avoid = dealt(&part).avoid;
            let Relay { node, table, .. } = self.relay;
            let steps = self.relay.steps(&part.task.portion);
            let lead = plan::usual_lead(table, &part.task.portion, steps)
                .unwrap_or_else(|| plan::leads(node, table, &part.task, steps)[0]);
            if self.watch.is_out(lead) {
                assigned.extend(anew(part));
            } else {
                part.task.portion.avoid = part.task.portion.avoid.union(out);
                assigned.push((lead, part));
            }
        }
        assigned
    }

    /// A task that needs mirrors is shared among them, and so is a large one among stand-ins.
    fn without(&self, avoid: SlotSet, mut pending: Pending) -> Vec<Pending> {
        pending.task.portion.avoid = avoid;
        let (Relay { node, round, table, .. }, portion) = (self.relay, &pending.task.portion);
        let lacks_holder =
            !avoid.is_empty() && self.relay.holders(portion).iter().any(|it| avoid.contains(it));
        let is_worth_sharing = || match portion.size {
            Size::Small => {
                pending.stripes() > FEW_STRIPES
                    || plan::prefers_mirrors(node, table) && portion.rebuilds_much(table, &round.job)
            }
            Size::Large | Size::Costly => portion.rebuilds_much(table, &round.job),
        };
        if lacks_holder && is_worth_sharing() { pending.by_stand_in() } else { vec![pending] }
    }

    /// The task must already avoid the members that are out or have failed.
    fn first_lead(&self, pending: &Pending) -> PeerId {
        let portion = &pending.task.portion;
        plan::usual_lead(self.relay.table, portion, self.relay.steps(portion))
            .unwrap_or_else(|| self.leads(pending)[0])
    }

    /// A blind relay is sent all of a task's groups, so it comes after a lead that is merely slow.
    pub fn leads(&self, pending: &Pending) -> Vec<PeerId> {
        let (Relay { node, table, .. }, task) = (self.relay, &pending.task);
        let steps = self.relay.steps(&task.portion);
        let mut leads = plan::leads(node, table, task, steps);
        leads.sort_by_cached_key(|&lead| {
            let is_blind = plan::is_blind_lead(table, &task.portion, steps, lead);
            let is_gone = self.watch.is_gone(lead) || self.watch.is_cut_off(lead);
            (pending.failed.contains(&lead), is_gone, is_blind, self.watch.is_out(lead))
        });
        leads
    }

    /// The peers that a task's lead will ask.
    fn partners(&self, pending: &Pending) -> Vec<PeerId> {
        let (Relay { node, table, .. }, task) = (self.relay, &pending.task);
        let first = |families| plan::first_place(node, table, task, families);
        self.relay.families(&task.portion).map(first).collect()
    }
}
