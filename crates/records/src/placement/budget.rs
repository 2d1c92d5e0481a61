//! Which stripes begin to move now, out of one budget for the whole fleet. See `journal/budget-of-moves.md`.
//!
//! Every voter holds each moving stripe in full, and applies every command about it. So the budget is the fleet's, and each
//! cell has an equal share. Within a cell each group with stripes to move has an equal part of that share, so moves that
//! cannot end hold up no other group's.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use layout::{GroupId, PARITY, StripeId};
use net::PeerId;

use super::lineage::Lineages;
use crate::{Cohort, Command, Group, Target, View};

/// The moves that the fleet begins in one round of its failure detectors, which takes a second or more.
pub(crate) const BEGUN_IN_A_ROUND: usize = 2048;
/// The moves that are under way in the fleet, and in any one cell.
const FLEET_AT_ONCE: usize = 32_768;
const CELL_AT_ONCE: usize = 2048;
/// Groups whose moves are stuck keep the parts that they had, so a cell can pass its share. The voters stop the fleet here.
pub(crate) const MOST_MOVING: usize = 2 * FLEET_AT_ONCE;
/// A newcomer works on two fragments at a time.
const LEAST_PART: usize = 2;

/// The cohorts of one group that are moving or should be, each with its destination.
#[derive(Default)]
struct Backlog<'a> {
    cohorts: Vec<(Cohort<'a>, Target)>,
    moving: usize,
}

impl View {
    /// How many moves this cell may begin in one round.
    pub fn moves_in_a_round(&self) -> usize {
        BEGUN_IN_A_ROUND.div_ceil(self.cells().len().max(1))
    }

    /// One round's commands that move stripes off those who are `leaving`, and fold closed groups into their homes.
    /// The stripes with the fewest fragments come first, and the newest among those.
    pub fn next_moves(&self, leaving: &[PeerId]) -> Vec<Command> {
        let mut backlogs = self.backlogs(leaving);
        backlogs.sort_by_cached_key(|(group, backlog)| (Reverse(self.danger(group)), backlog.moving));
        let share = CELL_AT_ONCE.min(FLEET_AT_ONCE / self.cells().len().max(1));
        let part = LEAST_PART.max(share / backlogs.len().max(1));
        let (mut left, mut commands) = (self.moves_in_a_round(), Vec::new());
        for (_, Backlog { cohorts, moving }) in backlogs {
            // Taking stripes out of a volume costs the same for one as for many, so a group waits until it has room for many.
            let room = if moving <= part / 2 { part - moving } else { 0 };
            let (waiting, under_way): (Vec<_>, Vec<_>) =
                cohorts.into_iter().partition(|(cohort, _)| cohort.moving_to.is_none());
            for (cohorts, most) in [(under_way, usize::MAX), (waiting, room)] {
                for ((_, to), stripes) in cohorts.iter().zip(self.newest_due(&cohorts, most.min(left))) {
                    left -= stripes.len();
                    commands.extend(self.move_all(stripes, *to));
                }
            }
        }
        commands
    }

    /// The newest of all their stripes that need a command, by cohort. One cohort after another would not do: a table's old
    /// stripes may be lost, and would then fill the room for good before another table's new ones had moved.
    fn newest_due(&self, cohorts: &[(Cohort, Target)], most: usize) -> Vec<Vec<(StripeId, u32)>> {
        let mut chosen = vec![Vec::new(); cohorts.len()];
        // The merge reads a volume of each cohort, even if nothing is taken.
        let due = cohorts.iter().enumerate().filter(|_| most > 0).map(|(place, &(cohort, to))| {
            let stripes = cohort.stripes().filter(move |stripe| self.needs_redirecting(stripe, to));
            stripes.map(move |stripe| (stripe.id, stripe.moves, place))
        });
        for (id, moves, place) in due.kmerge_by(|one, other| one > other).take(most) {
            chosen[place].push((id, moves));
        }
        chosen
    }

    fn backlogs(&self, leaving: &[PeerId]) -> Vec<(&Group, Backlog<'_>)> {
        let mut backlogs = BTreeMap::<GroupId, Backlog>::new();
        let mut lineages = Lineages::default();
        let mut destination = crate::by_placement(|stripe| self.destination(stripe, leaving, &mut lineages));
        for cohort in self.cohorts() {
            let (group, is_moving) = (&self.holdings.groups[&cohort.group], cohort.moving_to.is_some());
            if !is_moving && group.open && group.fits(leaving, &[]) {
                continue;
            }
            let to = destination(cohort);
            if is_moving || to != Target::Existing(group.id) {
                let backlog = backlogs.entry(group.id).or_default();
                backlog.cohorts.push((cohort, to));
                backlog.moving += if is_moving { cohort.tally.stripes } else { 0 };
            }
        }
        backlogs.into_iter().map(|(id, backlog)| (&self.holdings.groups[&id], backlog)).collect()
    }

    /// How many members are down. `None` if so many that nothing can be rebuilt now, which must not keep others waiting.
    pub fn danger(&self, group: &Group) -> Option<usize> {
        Some(group.members.iter().filter(|&&member| !self.is_up(member)).count())
            .filter(|&down| down <= PARITY)
    }

    fn move_all(&self, stripes: Vec<(StripeId, u32)>, to: Target) -> Vec<Command> {
        if self.gate().floor >= format::V5 && !stripes.is_empty() {
            return vec![Command::MoveMany { stripes, to }];
        }
        stripes.into_iter().map(|(stripe, moves)| Command::Move { stripe, moves, to }).collect()
    }

    /// Tells the catalog that `peer` has its fragments of these stripes, in the groups that they are moving to.
    pub fn report_arrivals(&self, peer: PeerId, ids: &[StripeId]) -> Vec<Command> {
        let stripes = ids.iter().filter_map(|&id| self.stripe(id));
        let stripes = Vec::from_iter(stripes.filter_map(|it| Some((it.id, it.moving_to?, it.moves))));
        if self.gate().floor >= format::V5 && !stripes.is_empty() {
            return vec![Command::HoldsMany { peer, stripes }];
        }
        stripes
            .into_iter()
            .map(|(stripe, group, moves)| Command::Holds { stripe, group, peer, moves })
            .collect()
    }
}
