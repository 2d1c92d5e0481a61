//! Homes, detours and successors, and moving stripes among them.
//!
//! Groups stay few because one that fits is always reused, a detour's stripes are folded back to their home,
//! and a closed group is dropped when its last stripe has left. A home that some of its stripes may not enter gets
//! a successor that they may, as soon as there are the peers for one.

use layout::{GroupId, Slot, Snapshot, StripeId};
use net::PeerId;

use super::{Decision, State};
use crate::change::CellChange;
use crate::placement::Target;
use crate::{CellId, Group, Members, Outcome, Refusal, View, WIDTH};

/// Beyond this many open detours in a cell, a new one closes the oldest.
const MOST_DETOURS: usize = 32;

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

    fn create_group(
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

    /// Forms homes until the cell's peers have as many slots as the settings ask.
    pub(super) fn form_homes(&mut self, cell: CellId) {
        loop {
            let view = self.view(cell);
            let slots = view.peers_of(cell).count() * self.settings.groups_per_peer.max(1) as usize;
            let homes = view.groups().filter(|group| group.parent.is_none()).count();
            match (homes * WIDTH < slots).then(|| view.new_home(self.serial)).flatten() {
                Some(members) => self.create_group(cell, members, None, true),
                None => return,
            };
        }
    }

    pub(super) fn detour(&mut self, id: GroupId, without: &[PeerId], held: &[(PeerId, Slot)]) -> Decision {
        let view = self.view(CellId::of_group(id));
        let home = self.group(self.group(id)?.home())?.clone();
        if let Some(group) = view.writable(without, held).min_by_key(|group| group.home() != home.id) {
            return Ok(Outcome::Group(group.id));
        }
        let members = view.detour(&home, without, held).ok_or(Refusal::TooFewPeers)?;
        let detours: Vec<_> = view.groups().filter(|group| group.open && group.parent.is_some()).collect();
        if detours.len() >= MOST_DETOURS {
            self.close_detour(detours[0].id)?;
        }
        Ok(Outcome::Group(self.create_group(view.cell, members, Some(home.id), true)))
    }

    pub(super) fn close_detour(&mut self, id: GroupId) -> Decision {
        self.group(id)?.parent.ok_or(Refusal::Outdated)?;
        self.update_group(id, |group| group.open = false)?;
        for table in self.common.tables.clone().keys() {
            if let Some(&stripe) = self.filling.get(&(id, *table)) {
                self.close_stripe(stripe)?;
            }
        }
        self.drop_if_spent(id);
        Ok(Outcome::Done)
    }

    pub(super) fn succeed(&mut self, id: GroupId, without: &[PeerId]) -> Decision {
        let view = self.view(CellId::of_group(id));
        let home = self.group(self.group(id)?.home())?.clone();
        let Some(members) = view.successor(&home, without) else {
            return home.fits(without, &[]).then_some(Outcome::Group(home.id)).ok_or(Refusal::TooFewPeers);
        };
        self.replace_home(&view, &home, members)
    }

    pub(super) fn relieve(&mut self, cell: CellId, without: &[PeerId]) -> Decision {
        self.holdings.get(&cell).ok_or(Refusal::Outdated)?;
        let view = self.view(cell);
        let (home, members) = view.relief(without).ok_or(Refusal::Outdated)?;
        self.replace_home(&view, home, members)
    }

    fn replace_home(&mut self, view: &View, home: &Group, members: Members) -> Decision {
        let successor = self.create_group(view.cell, members, None, true);
        for group in view.groups().filter(|group| group.home() == home.id) {
            self.update_group(group.id, |group| group.parent = Some(successor))?;
        }
        self.change_cell(view.cell, CellChange::ChainsInherited { from: home.id, by: successor });
        self.close_detour(home.id)?;
        Ok(Outcome::Group(successor))
    }

    pub(super) fn start_move(&mut self, id: StripeId, without: &[PeerId]) -> Decision {
        let stripe = self.stripe(id)?.clone();
        // Even if there are too few peers for a successor, there may be a group for this one stripe.
        if !self.group(self.group(stripe.group)?.home())?.fits(without, &[]) {
            let _ = self.succeed(stripe.group, without);
        }
        let view = self.view(CellId::of_stripe(id));
        let target = match view.best_target(&stripe, without) {
            (Target::Existing(group), _) => group,
            (Target::New(members), left_out) => {
                let better = view.side_group(&stripe, &left_out);
                let members = better.filter(|it| view.is_as_spread(it, &members)).unwrap_or(members);
                let home = self.group(stripe.group)?.home();
                self.create_group(view.cell, members, Some(home), false)
            }
        };
        let moving_to = (target != stripe.group).then_some(target);
        if moving_to != stripe.moving_to {
            self.close_stripe(id)?;
            self.change_cell(view.cell, CellChange::Moving(id, moving_to));
            stripe.moving_to.into_iter().for_each(|abandoned| self.drop_if_spent(abandoned));
        }
        self.end_move(id)?;
        Ok(Outcome::Group(target))
    }

    /// Switches the stripe to the group that it is moving to, if it waits for nobody.
    pub(super) fn end_move(&mut self, id: StripeId) -> Decision {
        let (cell, stripe) = (CellId::of_stripe(id), self.stripe(id)?);
        if self.view(cell).has_arrived(stripe) {
            let source = stripe.group;
            self.change_cell(cell, CellChange::Moved(id));
            self.drop_if_spent(source);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn drop_if_spent(&mut self, id: GroupId) {
        let cell = CellId::of_group(id);
        let mut stripes = self.holdings[&cell].stripes.values();
        if self.group(id).is_ok_and(|group| !group.open)
            && !stripes.any(|stripe| stripe.group == id || stripe.moving_to == Some(id))
        {
            self.change_cell(cell, CellChange::GroupDropped(id));
        }
    }
}
