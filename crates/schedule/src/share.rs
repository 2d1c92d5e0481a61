//! Which parts of a large scan go to their mirrors from the start.
//!
//! Only ten of a group's 14 members hold a family, and some hold two that a scan reads. A round ends when the busiest has
//! ended, so parts leave that one for as long as their mirrors would still end sooner. See journal/sharing-a-scan.md.

use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

/// A part takes its mirrors so many times as long as its holders: it is decrypted, and is a task by itself.
const DEARER: f64 = 1.4;

/// Some rows that either of two teams can read.
pub struct Part<P> {
    /// For each member of the team.
    work: Duration,
    /// Who reads it if it stays.
    usual: Vec<P>,
    /// Empty if it has to stay.
    mirrors: Vec<P>,
}

impl<P: Copy> Part<P> {
    /// `teams` has the holder and the mirror of each family. A part stays if one of them is out, and that mirror then reads
    /// for that holder anyway.
    pub fn new(
        work: Duration,
        teams: impl Iterator<Item = (P, Option<P>)>,
        is_out: impl Fn(P) -> bool,
        may_take: impl Fn(P) -> bool,
    ) -> Self {
        let teams = Vec::from_iter(teams);
        let usual =
            teams.iter().filter_map(|&(holder, mirror)| if is_out(holder) { mirror } else { Some(holder) });
        let taker = |&(holder, mirror): &(P, Option<P>)| {
            mirror.filter(|&it| !is_out(holder) && !is_out(it) && may_take(it))
        };
        let mirrors = teams.iter().map(taker).collect::<Option<_>>().unwrap_or_default();
        Part { work, usual: usual.collect(), mirrors }
    }
}

/// A peer's work, and the places of the parts that it reads unless they move.
#[derive(Default)]
struct Burden(Duration, Vec<usize>);

/// For each part, whether it goes to its mirrors.
pub fn share<P: Copy + Ord>(parts: &[Part<P>]) -> Vec<bool> {
    let mut peers = BTreeMap::<P, Burden>::new();
    for (place, part) in parts.iter().enumerate() {
        for &peer in &part.usual {
            let Burden(work, places) = peers.entry(peer).or_default();
            *work += part.work;
            places.push(place);
        }
    }
    let mut is_moved = vec![false; parts.len()];
    let mut busiest = BinaryHeap::from_iter(peers.iter().map(|(&peer, burden)| (burden.0, peer)));
    while let Some((most, peer)) = busiest.pop() {
        // An entry is out of date if its peer's work has changed since.
        let Some(Burden(_, places)) = peers.get(&peer).filter(|it| it.0 == most) else { continue };
        let end_at_mirrors = |&place: &usize| {
            let Part { work, mirrors, .. } = &parts[place];
            let before = mirrors.iter().map(|it| peers.get(it).map_or(Duration::ZERO, |it| it.0)).max()?;
            Some((before + work.mul_f64(DEARER), place))
        };
        let soonest = places.iter().filter(|&&place| !is_moved[place]).filter_map(end_at_mirrors).min();
        let Some((_, place)) = soonest.filter(|&(end, _)| end < most) else { continue };
        is_moved[place] = true;
        let Part { work, usual, mirrors } = &parts[place];
        usual.iter().for_each(|&peer| peers.entry(peer).or_default().0 -= *work);
        mirrors.iter().for_each(|&peer| peers.entry(peer).or_default().0 += work.mul_f64(DEARER));
        busiest.extend(usual.iter().chain(mirrors).map(|peer| (peers[peer].0, *peer)));
    }
    is_moved
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Peers 0 and 1 hold eight parts of 10 ms each, of one family. Peer 2 mirrors them all. Gives how many leave each.
    fn moved(out: &[u8], is_filled: bool) -> [usize; 2] {
        let part = |place: u8| {
            let teams = [(place / 8, Some(2))].into_iter();
            Part::new(Duration::from_millis(10), teams, |peer| out.contains(&peer), |_| is_filled)
        };
        let moved = share(&Vec::from_iter((0..16).map(part)));
        [&moved[..8], &moved[8..]].map(|of_one| of_one.iter().filter(|&&it| it).count())
    }

    #[test]
    fn parts_move_while_the_mirror_would_end_sooner() {
        assert_eq!(moved(&[], true), [2, 2]);
    }

    #[test]
    fn none_moves_to_a_mirror_that_is_out_or_empty_or_has_a_holders_work_already() {
        assert_eq!([moved(&[2], true), moved(&[], false), moved(&[0], true)], [[0, 0]; 3]);
    }

    #[test]
    fn a_part_moves_only_if_its_whole_team_has_room() {
        let part = |teams: [(u8, Option<u8>); 2]| {
            Part::new(Duration::from_millis(10), teams.into_iter(), |_| false, |_| true)
        };
        let of_busy = |mirror| part([(0, Some(2)), (1, mirror)]);
        let at_3 = || part([(3, None), (4, None)]);
        let parts = [of_busy(Some(3)), of_busy(None), of_busy(Some(5)), at_3(), at_3()];
        assert_eq!(share(&parts), [false, false, true, false, false]);
    }
}
