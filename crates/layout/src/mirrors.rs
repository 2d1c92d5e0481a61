//! Which slots keep further copies of a slice, so that no query has to wait for its holder (invariant 2).
//!
//! A *mirror* of one family of a slice is at a slot that stores that family's parity. Such a slot may decode the whole
//! family anyway, so a mirror shows it nothing new. Nor does that slot have another family of the slice, as its holder
//! or as a mirror, so it is still true that no disk has two families of one row.
//!
//! The first mirrors of a slice's families form a *team*, and so do the second. Of any two in a team, at least one may
//! see the other's family, as with the holders. So a team can do a task by itself.
//!
//! The table is never stored, and a peer takes only the mirrors that its own table gives it. So it may change.

use std::sync::OnceLock;

use code::{DATA, PARITY, Slice, WIDTH};

use crate::{Diagonal, Digest, Family, MAX_FAMILIES, Slot, SlotSet, StripeId};

/// Stripes fall into so many classes, each with its own teams, so that a holder's work falls on several peers.
pub const CLASSES: usize = PARITY;
/// A slice has at most so many mirrors. Their *ranks* begin at 0.
pub const MOST_MIRRORS: usize = 2;

/// It is the same for every query and every slice.
pub fn class_of(stripe: StripeId) -> usize {
    Digest::EMPTY.mix(stripe.0).0 as usize % CLASSES
}

/// By family.
type Team = [Option<Slot>; MAX_FAMILIES];
type Teams = [[[Team; MOST_MIRRORS]; DATA]; CLASSES];

impl Diagonal {
    /// Where the mirror of this `rank` is. `None` if the families leave it no slot, as two always do.
    pub fn mirror(self, class: usize, slice: Slice, family: Family, rank: usize) -> Option<Slot> {
        static TEAMS: [OnceLock<Box<Teams>>; MAX_FAMILIES + 1] =
            [const { OnceLock::new() }; MAX_FAMILIES + 1];
        let teams = TEAMS[self.families()].get_or_init(|| Box::new(self.choose_teams()));
        teams[class][usize::from(slice.0)].get(rank)?[usize::from(family.0)]
    }

    /// What `slot` mirrors of a stripe of this class, with each mirror's rank.
    pub fn mirrored_at(self, class: usize, slot: Slot) -> impl Iterator<Item = (Family, Slice, usize)> {
        let families = self.all().iter().filter(move |&family| self.may_decode(slot, family));
        families.flat_map(|family| Slice::all().map(move |slice| (family, slice))).filter_map(
            move |(family, slice)| {
                let rank =
                    (0..MOST_MIRRORS).find(|&rank| self.mirror(class, slice, family, rank) == Some(slot));
                Some((family, slice, rank?))
            },
        )
    }

    /// Takes the best team for each slice and class in turn, and goes over them again once it knows the others.
    fn choose_teams(self) -> Teams {
        const PASSES: usize = 3;
        let mut teams: Teams = Default::default();
        let mut load = Load::default();
        for rank in 0..MOST_MIRRORS {
            let turns = Slice::all().flat_map(|slice| (0..CLASSES).map(move |class| (slice, class)));
            let with_choices = |(slice, class): (Slice, usize)| {
                (slice, class, self.largest_teams(slice, &teams[class][usize::from(slice.0)][..rank]))
            };
            let turns = Vec::from_iter(turns.map(with_choices));
            for (slice, class, choices) in turns.iter().cycle().take(PASSES * turns.len()) {
                let (earlier, rest) = teams[*class][usize::from(slice.0)].split_at_mut(rank);
                load.count(*slice, *class, &rest[0], -1);
                let cost =
                    |team: &&Team| load.cost(*slice, *class, team) + self.leadless(*slice, team, earlier);
                rest[0] = *choices.iter().min_by_key(cost).expect("the empty team is always sound");
                load.count(*slice, *class, &rest[0], 1);
            }
        }
        teams
    }

    /// The sound teams with the most members, beside the holders and the `earlier` teams.
    fn largest_teams(self, slice: Slice, earlier: &[Team]) -> Vec<Team> {
        let holders = self.all().iter().map(|family| self.holder(family, slice));
        let taken: SlotSet = holders.chain(earlier.iter().flatten().flatten().copied()).collect();
        let mut teams = vec![Team::default()];
        for family in self.all().iter() {
            let may_mirror = |&slot: &Slot| self.may_decode(slot, family) && !taken.contains(slot);
            let slots = Vec::from_iter(self.parity_slots(family).into_iter().filter(may_mirror));
            for at in 0..teams.len() {
                let team = teams[at];
                let fits = |&&slot: &&Slot| {
                    members(&team)
                        .all(|other| other.1 != slot && self.have_lead(slice, other, (family, slot)))
                };
                teams.extend(slots.iter().filter(fits).map(|&slot| {
                    let mut team = team;
                    team[usize::from(family.0)] = Some(slot);
                    team
                }));
            }
        }
        let most = teams.iter().map(|team| members(team).count()).max();
        teams.retain(|team| Some(members(team).count()) == most);
        teams
    }

    fn have_lead(self, slice: Slice, a: (Family, Slot), b: (Family, Slot)) -> bool {
        self.sees(a.1, slice).contains(b.0) || self.sees(b.1, slice).contains(a.0)
    }

    /// With how many holders and earlier mirrors the team's members could not do a task without a third peer.
    fn leadless(self, slice: Slice, team: &Team, earlier: &[Team]) -> i32 {
        let holders = self.all().iter().map(|family| (family, self.holder(family, slice)));
        let others = holders.chain(earlier.iter().flat_map(members));
        let pairs = others.flat_map(|other| members(team).map(move |member| (member, other)));
        pairs.filter(|&(a, b)| !self.have_lead(slice, a, b)).count() as i32 * LEADLESS
    }
}

fn members(team: &Team) -> impl Iterator<Item = (Family, Slot)> {
    (0..).map(Family).zip(team).filter_map(|(family, slot)| Some((family, (*slot)?)))
}

/// What a pair without a lead, and each mirror of the same slice, weigh against the other counts of a [`Load`].
/// See journal/mirrors.md.
const LEADLESS: i32 = 3;
const SAME_SLICE: i32 = 8;

/// How many mirrors each slot has been given so far.
#[derive(Default)]
struct Load {
    /// Families differ in size, so each is spread by itself.
    of_family: [[i32; WIDTH]; MAX_FAMILIES],
    of_class: [[i32; WIDTH]; CLASSES],
    /// All of these get work at once when their holder is out.
    of_slice: [[[i32; WIDTH]; MAX_FAMILIES]; DATA],
}

impl Load {
    fn count(&mut self, slice: Slice, class: usize, team: &Team, by: i32) {
        for (family, slot) in members(team).map(|(family, slot)| (usize::from(family.0), usize::from(slot.0)))
        {
            self.of_family[family][slot] += by;
            self.of_class[class][slot] += by;
            self.of_slice[usize::from(slice.0)][family][slot] += by;
        }
    }

    fn cost(&self, slice: Slice, class: usize, team: &Team) -> i32 {
        let cost = |(family, slot): (usize, usize)| {
            self.of_family[family][slot]
                + self.of_class[class][slot]
                + SAME_SLICE * self.of_slice[usize::from(slice.0)][family][slot]
        };
        members(team).map(|(family, slot)| cost((family.0.into(), slot.0.into()))).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cases() -> impl Iterator<Item = (Diagonal, usize, Slice)> {
        let classes = |diagonal| (0..CLASSES).map(move |class| (diagonal, class));
        let slices = |(diagonal, class)| Slice::all().map(move |slice| (diagonal, class, slice));
        (2..=MAX_FAMILIES).map(Diagonal::new).flat_map(classes).flat_map(slices)
    }

    fn team(diagonal: Diagonal, class: usize, slice: Slice, rank: usize) -> Vec<(Family, Slot)> {
        let member = |family| Some((family, diagonal.mirror(class, slice, family, rank)?));
        diagonal.all().iter().filter_map(member).collect()
    }

    #[test]
    fn a_mirror_is_beside_its_parity_and_no_slot_has_two_families_of_a_row() {
        for (diagonal, class, slice) in cases() {
            let mut taken: SlotSet = diagonal.all().iter().map(|it| diagonal.holder(it, slice)).collect();
            for (family, slot) in (0..MOST_MIRRORS).flat_map(|rank| team(diagonal, class, slice, rank)) {
                assert!(diagonal.may_decode(slot, family) && diagonal.sees(slot, slice).contains(family));
                assert!(!taken.contains(slot), "{diagonal:?} has {slice:?} twice at {slot:?}");
                taken.insert(slot);
            }
        }
    }

    #[test]
    fn any_two_of_a_team_have_a_lead() {
        for ((diagonal, class, slice), rank) in cases().flat_map(|case| [(case, 0), (case, 1)]) {
            let team = team(diagonal, class, slice, rank);
            for (&(a, at_a), &(b, at_b)) in team.iter().flat_map(|a| team.iter().map(move |b| (a, b))) {
                assert!(diagonal.sees(at_a, slice).contains(b) || diagonal.sees(at_b, slice).contains(a));
            }
        }
    }

    #[test]
    fn two_families_have_no_mirrors_and_three_to_six_have_whole_teams() {
        for (diagonal, class, slice) in cases() {
            let [first, second] = [0, 1].map(|rank| team(diagonal, class, slice, rank).len());
            match diagonal.families() {
                2 => assert_eq!([first, second], [0, 0]),
                3 => assert_eq!([first, second], [3, 3]),
                families @ 4..=6 => assert_eq!(first, families),
                _ => assert_ne!(first, 0),
            }
            assert_eq!(team(diagonal, class, slice, MOST_MIRRORS), []);
        }
    }

    #[test]
    fn a_slot_knows_what_it_mirrors() {
        for (diagonal, class, slice) in cases() {
            for rank in 0..MOST_MIRRORS {
                let of_slot = |slot| {
                    let here =
                        diagonal.mirrored_at(class, slot).filter(move |it| (it.1, it.2) == (slice, rank));
                    here.map(move |it| (it.0, slot))
                };
                let mut found = Vec::from_iter(Slot::all().flat_map(of_slot));
                found.sort();
                assert_eq!(found, team(diagonal, class, slice, rank));
            }
        }
    }

    #[test]
    fn a_holders_work_falls_on_several_mirrors_and_a_family_on_all_its_parity_slots() {
        for diagonal in (3..=5).map(Diagonal::new) {
            for family in diagonal.all().iter() {
                let of_slice =
                    |slice| (0..CLASSES).filter_map(move |it| diagonal.mirror(it, slice, family, 0));
                assert!(Slice::all().all(|slice| SlotSet::from_iter(of_slice(slice)).len() >= 2));
                for slot in diagonal.parity_slots(family) {
                    let mirrors = Slice::all().flat_map(of_slice).filter(|&it| it == slot).count();
                    assert!((8..=12).contains(&mirrors), "{slot:?} has {mirrors} of the 40 of {family:?}");
                }
            }
        }
    }
}
