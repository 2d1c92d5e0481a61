//! Homes, detours and successors, and moving stripes among them.
//!
//! The proposer has chosen the members. What is checked here is what safety rests on, whatever the policy: a group is
//! 14 distinct peers of one cell, none of them drained, and no move gives a peer a second slot of a stripe.

use layout::{GroupId, Snapshot, StripeId, TableId};
use net::PeerId;

use super::{Decision, State};
use crate::change::CellChange;
use crate::records::clashes;
use crate::view::Holdings;
use crate::{CellId, Group, Members, Outcome, Purpose, Refusal, Stripe, Target, seats};

impl State {
    pub(super) fn group(&self, id: GroupId) -> Result<&Group, Refusal> {
        let holdings = self.holdings.get(&CellId::of_group(id));
        holdings.and_then(|holdings| holdings.groups.get(&id)).ok_or(Refusal::Outdated)
    }

    pub(super) fn update_group(&mut self, id: GroupId, update: impl FnOnce(&mut Group)) -> Decision {
        let mut group = self.group(id)?.clone();
        update(&mut group);
        if group != *self.group(id)? {
            self.change_cell(CellId::of_group(id), CellChange::Group(Box::new(group)));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn create_group(
        &mut self,
        cell: CellId,
        members: Members,
        parent: Option<GroupId>,
        open: bool,
    ) -> GroupId {
        let id = GroupId(cell.id(self.next_serial()));
        let group = Group { id, members, parent, open, floor: Snapshot(0) };
        self.change_cell(cell, CellChange::Group(Box::new(group)));
        id
    }

    /// `None` unless they are 14 distinct peers of one cell.
    pub(super) fn common_cell(&self, members: &Members) -> Option<CellId> {
        let cell = |peer| self.common.peers.get(peer).map(|peer| peer.cell);
        let fits = |(place, peer)| cell(peer) == cell(&members[0]) && !members[..place].contains(peer);
        cell(&members[0]).filter(|_| members.iter().enumerate().all(fits))
    }

    /// The cell of these peers, if they can be a group.
    pub(super) fn cell_of(&self, members: &Members) -> Result<CellId, Refusal> {
        let view = self.view(self.common_cell(members).ok_or(Refusal::UnsafeMembers)?);
        if members.iter().any(|&peer| view.is_drained(peer)) {
            return Err(Refusal::Outdated);
        }
        Ok(view.cell)
    }

    pub(super) fn form_group(
        &mut self,
        members: Members,
        purpose: Purpose,
        newest: Option<GroupId>,
    ) -> Decision {
        let view = self.view(self.cell_of(&members)?);
        if view.groups().any(|group| group.open && Some(group.id) > newest) {
            return Err(Refusal::Outdated);
        }
        let home = |id| view.homes().find(|home| home.id == id).map(|home| home.id).ok_or(Refusal::Outdated);
        Ok(Outcome::Group(match purpose {
            Purpose::Home => self.create_group(view.cell, members, None, true),
            Purpose::Detour(id) => self.create_group(view.cell, members, Some(home(id)?), true),
            Purpose::Successor(id) => self.replace_home(home(id)?, members)?,
        }))
    }

    pub(super) fn close_detour(&mut self, id: GroupId) -> Decision {
        self.group(id)?.parent.ok_or(Refusal::Outdated)?;
        self.update_group(id, |group| group.open = false)?;
        let open = self.filling.range((id, TableId(0), false)..=(id, TableId(u64::MAX), true));
        for stripe in Vec::from_iter(open.map(|(_, &stripe)| stripe)) {
            self.close_stripe(stripe)?;
        }
        self.drop_if_spent(id);
        Ok(Outcome::Done)
    }

    fn replace_home(&mut self, home: GroupId, members: Members) -> Result<GroupId, Refusal> {
        let view = self.view(CellId::of_group(home));
        let successor = self.create_group(view.cell, members, None, true);
        for group in view.groups().filter(|group| group.home() == home) {
            self.update_group(group.id, |group| group.parent = Some(successor))?;
        }
        self.change_cell(view.cell, CellChange::ChainsInherited { from: home, by: successor });
        self.close_detour(home)?;
        Ok(successor)
    }

    pub(super) fn start_move(&mut self, id: StripeId, moves: u32, to: Target) -> Decision {
        let stripe = self.stripe(id)?.clone();
        if stripe.moves != moves {
            return Err(Refusal::Outdated);
        }
        let target = self.resolve(&stripe, to)?;
        let moving_to = (target != stripe.group).then_some(target);
        if moving_to != stripe.moving_to {
            self.close_stripe(id)?;
            self.change_cell(CellId::of_stripe(id), CellChange::Moving(id, moving_to));
            stripe.moving_to.into_iter().for_each(|abandoned| self.drop_if_spent(abandoned));
        }
        self.end_move(id)?;
        Ok(Outcome::Group(target))
    }

    pub(super) fn vacate(&mut self, id: StripeId, peer: PeerId, moves: u32) -> Decision {
        let (cell, stripe) = (CellId::of_stripe(id), self.stripe(id)?);
        if stripe.moves != moves || self.view(cell).is_seated(&stripe, peer) {
            return Err(Refusal::Outdated);
        }
        self.change_cell(cell, CellChange::Vacated(id, peer));
        Ok(Outcome::Done)
    }

    /// The group that `to` stands for, if the stripe may go there.
    fn resolve(&mut self, stripe: &Stripe, to: Target) -> Result<GroupId, Refusal> {
        let members = match to {
            Target::Existing(group) => self.group(group)?.members,
            Target::New(members) => members,
        };
        let view = self.view(CellId::of_stripe(stripe.id));
        let holders = view.holders(stripe);
        if self.cell_of(&members)? != view.cell || seats(&members).any(|seat| clashes(&holders, seat)) {
            return Err(Refusal::UnsafeMembers);
        }
        let home = view.home_of(stripe);
        let same = view.groups().find(|group| group.members == members && group.home() == home);
        Ok(match (to, same) {
            (Target::Existing(group), _) => group,
            (_, Some(group)) => group.id,
            (_, None) => self.create_group(view.cell, members, Some(home), false),
        })
    }

    /// Switches the stripe to the group that it is moving to, if it waits for nobody.
    pub(super) fn end_move(&mut self, id: StripeId) -> Decision {
        let (cell, stripe) = (CellId::of_stripe(id), self.stripe(id)?);
        if self.view(cell).has_arrived(&stripe) {
            let source = stripe.group;
            self.change_cell(cell, CellChange::Moved(id));
            self.drop_if_spent(source);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn drop_if_spent(&mut self, id: GroupId) {
        let cell = CellId::of_group(id);
        let Holdings { stripes, folded, .. } = &self.holdings[&cell];
        if self.group(id).is_ok_and(|group| !group.open)
            && !stripes.uses(id)
            && folded.piles().all(|(_, pile)| pile.group != id)
        {
            self.change_cell(cell, CellChange::GroupDropped(id));
        }
    }
}
