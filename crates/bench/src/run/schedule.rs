//! Who is hit when. It follows from the seed, so every machine works out the same and needs to be told nothing.
//!
//! Victims are drawn with no regard to their role or their data.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};

use super::{Settings, Slow};
use crate::logs::Random;
use crate::report::FaultKind;

const SLOW_SPELL: Duration = Duration::from_secs(30);
/// Twenty times Larchmont's 0.5%.
const DEATHS_A_PEER_AN_HOUR: f64 = 0.1;
/// For a peer to be started again before it can be hit anew.
const REVIVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq)]
pub struct Blow {
    /// From the first query on.
    pub time: Range<Duration>,
    pub peer: usize,
    pub kind: FaultKind,
    /// For the lengths of freezes.
    pub seed: u64,
}

/// The blows of a rough run, in order, without end.
pub struct Schedule {
    random: Random,
    /// Until when each peer is slow or dead, and so not chosen again.
    taken_until: Vec<Duration>,
    slow_at_once: usize,
    kinds: VecDeque<Slow>,
    spells_begun: usize,
    outage: Duration,
    next_death: Duration,
    wipe: bool,
}

impl Schedule {
    /// `spared` are never hit.
    pub fn new(settings: &Settings, seed: u64, peers: usize, spared: &[usize]) -> Schedule {
        let mut random = Random::seed_from_u64(seed);
        let mut kinds = VecDeque::from(settings.slow.clone());
        kinds.rotate_left(settings.seed as usize % kinds.len());
        let mut schedule = Schedule {
            taken_until: vec![Duration::ZERO; peers],
            slow_at_once: (peers as f64 * settings.slow_percent / 100.0).ceil() as usize,
            kinds,
            spells_begun: 0,
            outage: Duration::from_secs(settings.outage.into()),
            next_death: Duration::MAX,
            wipe: random.random(),
            random,
        };
        spared.iter().for_each(|&peer| schedule.taken_until[peer] = Duration::MAX);
        if !schedule.outage.is_zero() {
            schedule.next_death = schedule.between_deaths().mul_f64(schedule.random.random_range(0.0..0.5));
        }
        schedule
    }

    fn between_deaths(&self) -> Duration {
        let hours = 1.0 / (DEATHS_A_PEER_AN_HOUR * self.taken_until.len() as f64);
        self.outage.min(Duration::from_secs_f64(hours * 3_600.0))
    }

    fn next_turn(&mut self) -> Option<(Range<Duration>, FaultKind)> {
        let round = self.spells_begun.checked_div(self.slow_at_once);
        match round.map(|round| (round, SLOW_SPELL * round as u32)) {
            Some((round, at)) if at <= self.next_death => {
                let kind = self.kinds[(round + self.spells_begun % self.slow_at_once) % self.kinds.len()];
                self.spells_begun += 1;
                let kind = match kind {
                    Slow::Frozen => FaultKind::Frozen,
                    Slow::Disk => FaultKind::SlowDisk,
                    Slow::Link => FaultKind::SlowLink,
                };
                Some((at..at + SLOW_SPELL, kind))
            }
            _ if self.outage.is_zero() => None,
            _ => {
                let at = self.next_death;
                (self.next_death, self.wipe) = (at + self.between_deaths(), !self.wipe);
                Some((
                    at..at + self.outage,
                    if self.wipe { FaultKind::KilledAndWiped } else { FaultKind::Killed },
                ))
            }
        }
    }
}

impl Iterator for Schedule {
    type Item = Blow;

    fn next(&mut self) -> Option<Blow> {
        while self.taken_until.iter().any(|&until| until != Duration::MAX) {
            let (time, kind) = self.next_turn()?;
            let free: Vec<usize> =
                (0..self.taken_until.len()).filter(|&peer| self.taken_until[peer] <= time.start).collect();
            if !free.is_empty() {
                let peer = free[self.random.random_range(0..free.len())];
                let dies = matches!(kind, FaultKind::Killed | FaultKind::KilledAndWiped);
                self.taken_until[peer] = if dies { time.end + REVIVAL } else { time.end };
                return Some(Blow { time, peer, kind, seed: self.random.random() });
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn a_fleet_gets_its_share_of_blows_and_no_peer_two_at_once() {
        let flags = ["bench", "--rough", "--slow=frozen"];
        let matches = Settings::augment_args(Command::new("bench")).get_matches_from(flags);
        let schedule = Schedule::new(
            &Settings::from_arg_matches(&matches).unwrap(),
            1,
            9_000,
            &Vec::from_iter(8_000..9_000),
        );
        let blows: Vec<Blow> = schedule.take_while(|blow| blow.time.start.as_secs() < 360).collect();
        let count = |kind| blows.iter().filter(|blow| blow.kind == kind).count();
        let counts = [FaultKind::Frozen, FaultKind::Killed, FaultKind::KilledAndWiped].map(count);
        assert_eq!(counts, [12 * 90, 45, 45]);
        for (place, blow) in blows.iter().enumerate() {
            let apart = |later: &Blow| later.peer != blow.peer || later.time.start >= blow.time.end;
            assert!(blow.peer < 8_000 && blows[place + 1..].iter().all(apart), "{blow:?}");
        }
    }
}
