//! Placement policy: which cell a peer joins, who is in which group, and where a stripe goes.
//!
//! Everything here is a pure function of a view, run by whoever proposes, and ends in a [`Command`] that names the
//! outcome in full. Voters never run it. So the policy may change from one build to the next, and a poor or stale
//! decision costs only time: `state` refuses any that would be unsafe.

mod balance;
mod budget;
mod cells;
mod domains;
mod last_resort;
mod lineage;
mod loads;
mod members;
mod zones;

use layout::{GroupId, Slot};
use net::PeerId;

pub(crate) use self::budget::{BEGUN_IN_A_ROUND, MOST_MOVING};
use self::domains::Excess;
use self::lineage::Lineages;
pub use self::loads::Loads;
use crate::{Command, Group, Members, Purpose, Settings, Stripe, Target, View};

impl View {
    /// The next change to the cell's homes, if any is due. Propose it, and ask the view that follows.
    pub fn regroup(&self, leaving: &[PeerId], settings: &Settings) -> Option<Command> {
        self.homes().find_map(|home| self.succeed(home, leaving)).or_else(|| self.add_home(settings))
    }

    /// Replaces `home`: to do without these peers, to take in stripes that it has left behind, or to span more failure
    /// domains or zones.
    pub fn succeed(&self, home: &Group, without: &[PeerId]) -> Option<Command> {
        let left_behind = self.groups().any(|group| group.parent == Some(home.id) && !group.open);
        let is_due = left_behind || !home.fits(without, &[]) || self.excess(&home.members) > Excess::NONE;
        let members = is_due.then(|| self.successor(home, without))??;
        Some(self.form(members, Purpose::Successor(home.id)))
    }

    fn add_home(&self, settings: &Settings) -> Option<Command> {
        let eligible = self.peers_of(self.cell).filter(|peer| peer.is_eligible()).count();
        (self.homes().count() < self.homes_wanted(eligible, settings)).then(|| self.new_home())?
    }

    /// Forms a home of the peers that are in the fewest.
    pub fn new_home(&self) -> Option<Command> {
        let salt = self.newest_group().map_or(0, |group| group.0);
        Some(self.form(self.home_members(salt)?, Purpose::Home))
    }

    /// Forms a group that is as like `home` as may be, and whose members are all up and not in `without`. Nobody in
    /// `held`, who got pieces of the same rows before, has another slot in it.
    pub fn detour(&self, home: &Group, without: &[PeerId], held: &[(PeerId, Slot)]) -> Option<Command> {
        Some(self.form(self.detour_members(home, without, held)?, Purpose::Detour(home.id)))
    }

    /// Sends the stripe to a group with as few of `without` as may be, its home if it can, or ends its move. With
    /// nobody to leave out, this folds a detour. `None` if it is where it should be, or on its way there.
    pub fn relocate(&self, stripe: &Stripe, without: &[PeerId]) -> Option<Command> {
        let to = self.destination(stripe, without, &mut Lineages::default());
        self.needs_redirecting(stripe, to).then(|| stripe.move_to(to))
    }

    fn destination(&self, stripe: &Stripe, without: &[PeerId], lineages: &mut Lineages) -> Target {
        match self.best_target(stripe, without) {
            (Target::New(members), left_out) => {
                let better = self.side_group(stripe, &left_out, lineages);
                Target::New(better.filter(|it| self.is_as_spread(it, &members)).unwrap_or(members))
            }
            (existing, _) => existing,
        }
    }

    fn needs_redirecting(&self, stripe: &Stripe, to: Target) -> bool {
        to != Target::Existing(stripe.moving_to.unwrap_or(stripe.group)) || self.has_arrived(stripe)
    }

    fn form(&self, members: Members, purpose: Purpose) -> Command {
        Command::FormGroup { members, purpose, newest: self.newest_group() }
    }

    fn newest_group(&self) -> Option<GroupId> {
        self.groups().map(|group| group.id).max()
    }
}

impl Stripe {
    pub fn move_to(&self, to: Target) -> Command {
        Command::Move { stripe: self.id, moves: self.moves, to }
    }
}
