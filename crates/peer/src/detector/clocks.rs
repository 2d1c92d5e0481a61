//! The time, as a cell's machines tell it, and the ticks that record it. No I/O.
//!
//! No single clock is believed, not even the detector's own. The time that is expected is that of the last tick, and as much
//! more as monotonic clocks have counted since. The wall clocks move it only if most of them are later, or most are earlier.
//! Such a move is a jump, unless a delay on the way explains it. See [`catalog::Clock`] for what a jump does.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CellId, Clock, PeerInfo, Tick, View};
use net::PeerId;

/// The time that is expected lags by as long as the last tick took to be committed and heard of.
pub(super) const MOST_DELAY: Duration = Duration::from_secs(2);
/// Less than the hour of a wrong time zone, and more than a restart of all peers takes.
const MOST_LEAD: Duration = Duration::from_mins(30);
/// A first reading is never believed if it is later than this after `init`.
const TO_FOUND: Duration = Duration::from_hours(24);
/// Between ticks. If all peers stop, the time since the last tick is not counted. In a shorter gap, clocks that are being
/// slewed by a twelfth would gain less than `MOST_DELAY`.
const USUAL_GAP: Duration = Duration::from_secs(30);
/// After a start, so that the trash grows older even if the peers never run for long.
const FIRST_GAP: Duration = Duration::from_secs(5);
/// So many ticks at least fall into the time for which the trash is kept.
const LEAST_TICKS: u32 = 8;

/// A time in microseconds, as far as it is known.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Bounds {
    pub least: Option<i64>,
    pub most: Option<i64>,
}

/// The latest time that the clocks of over half of the cell's failure domains have reached, and the earliest that over half
/// have not passed. A domain that is silent counts against both, for as long as it is in the cell: were those that are
/// down left out, an outage would make any two wrong clocks a majority.
pub(super) fn agreed_time(view: &View, clock: impl Fn(PeerId) -> Bounds) -> Bounds {
    time_of(&Vec::from_iter(view.peers_of(view.cell())), view.peers(), clock)
}

fn time_of<'a>(
    cell: &[&PeerInfo],
    mut cluster: impl Iterator<Item = &'a PeerInfo>,
    clock: impl Fn(PeerId) -> Bounds,
) -> Bounds {
    // A cell on one machine has one clock. That is believed only if the cluster has no other.
    let is_beside = |peer: &PeerInfo| cell.first().is_some_and(|first| peer.domain == first.domain);
    if cell.iter().copied().all(is_beside) && !cluster.all(is_beside) {
        return Bounds::default();
    }
    let clocks = || cell.iter().map(|peer| (peer.domain.as_str(), clock(peer.id)));
    let least = reached_by_most(clocks().map(|(domain, time)| (domain, time.least)));
    let most = reached_by_most(clocks().map(|(domain, time)| (domain, time.most.map(std::cmp::Reverse))));
    Bounds { least, most: most.map(|time| time.0) }
}

/// A domain has the earliest of its peers' times.
pub(super) fn reached_by_most<D: Ord, T: Ord + Copy>(
    clocks: impl Iterator<Item = (D, Option<T>)>,
) -> Option<T> {
    let mut by_domain: BTreeMap<D, Option<T>> = BTreeMap::new();
    for (domain, clock) in clocks {
        let earliest = by_domain.entry(domain).or_default();
        *earliest = earliest.iter().copied().chain(clock).min();
    }
    let mut times: Vec<Option<T>> = by_domain.into_values().collect();
    times.sort_unstable();
    times[times.len().checked_sub(1)? / 2]
}

/// All that a detector knows of the time in one round.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub clock: Clock,
    pub agreed: Bounds,
    /// At least this much has passed since the last tick.
    pub passed: Duration,
    /// Whether that tick is the first that most peers have heard of since they started.
    pub is_first: bool,
    /// Whether most wall clocks have kept pace with their monotonic ones since the tick before it.
    pub is_steady: bool,
    /// See [`host::Host::wall_clock_pace`].
    pub pace: u32,
    /// See [`crate::Settings::planned_at`].
    pub planned: Option<i64>,
    pub trash_period: Duration,
}

impl Reading {
    fn micros(&self, time: Duration) -> i64 {
        (time * self.pace).as_micros() as i64
    }

    /// How long after `init` a first reading is believed. The trash makes up for an error that small.
    fn slack(&self) -> i64 {
        self.micros(self.trash_period.clamp(MOST_LEAD, TO_FOUND))
    }

    fn expected(&self) -> Option<i64> {
        Some(self.clock.time?.saturating_add(self.micros(self.passed)))
    }

    /// The time by which rows may expire. A jump that no tick has recorded yet does not count either.
    pub fn sure_time(&self) -> Option<i64> {
        let time = self.agreed.least?.min(self.expected()?.saturating_add(self.micros(MOST_DELAY)));
        self.clock.hold().is_none().then_some(time.saturating_sub(self.clock.lead.max(0)))
    }

    /// The time that the next tick records, and by how much it has jumped.
    fn time(&self, is_keeper: bool) -> (Option<i64>, i64) {
        let Bounds { least, most } = self.agreed;
        let Some(expected) = self.expected() else {
            // While some are silent, a few clocks that are behind can be the least. The rest would then seem to jump.
            let is_clear =
                least.zip(most).is_some_and(|(least, most)| most - least <= self.micros(MOST_LEAD));
            let time = least.filter(|_| is_clear || self.passed >= USUAL_GAP);
            let jump = time.zip(self.planned).map(|(time, planned)| time.saturating_sub(planned));
            return (time, jump.filter(|&jump| jump > self.slack()).unwrap_or(0));
        };
        let time = expected.max(least.unwrap_or(i64::MIN)).min(most.unwrap_or(i64::MAX));
        let jump = time - expected;
        // A lead may include the wait between `init` and the founding, which clocks that are put right do not give back.
        let slack = self.slack();
        if jump < 0
            && self.clock.lead > slack
            && self.planned.is_some_and(|planned| time.saturating_sub(planned) <= slack)
        {
            return (Some(time), jump.min(-self.clock.lead));
        }
        // If the clocks that the last tick read have not been set since, that tick was merely slow to arrive.
        let most_delay = if self.is_steady && is_keeper { 2 * USUAL_GAP } else { MOST_DELAY };
        let is_delay = (-self.micros(MOST_DELAY)..=self.micros(most_delay)).contains(&jump);
        (Some(time), if is_delay { 0 } else { jump })
    }

    /// `least_age` is the age at which the trash is purged.
    pub fn tick(&self, view: &View, least_age: Duration) -> Option<Tick> {
        let for_the_trash = (least_age / LEAST_TICKS).min(if self.is_first { FIRST_GAP } else { USUAL_GAP });
        self.tick_after(if view.has_trash() { for_the_trash } else { USUAL_GAP }, view.cell())
    }

    fn tick_after(&self, gap: Duration, cell: CellId) -> Option<Tick> {
        let is_keeper = cell == self.clock.keeper;
        let (time, jump) = self.time(is_keeper);
        let wait = match is_keeper {
            // A cell that cannot tell the time lets any other go first.
            _ if self.agreed.least.is_none() => 3 * (gap + MOST_DELAY),
            true => gap,
            // Were two cells with different times to take turns, the clocks would seem to jump at every tick.
            false => 2 * (gap + MOST_DELAY),
        };
        let is_due =
            self.passed >= wait || time.is_some() != self.clock.time.is_some() || is_keeper && jump != 0;
        // While a tick was overdue the catalog took no changes, so nothing could be brought back from the trash.
        let passed = self.passed.min(wait + MOST_DELAY);
        let most_lead = self.micros(MOST_LEAD) as u64;
        is_due.then_some(Tick { after: self.clock.ticked, cell, passed, time, jump, most_lead })
    }
}

/// Notices clocks that gain too little between two ticks for that to be told from a delay.
#[derive(Default)]
pub(super) struct Drift {
    /// The least by which they have been ahead of [`host::Host::unadjusted_time`], with the gains that ticks have recorded.
    offset: Option<i64>,
    /// [`Clock::lead`] with this detector's last tick. Any more is a gain that another detector has recorded.
    lead: i64,
}

impl Drift {
    /// Makes a jump of what they have gained, once that adds up to more than a delay.
    pub fn count_in(&mut self, mut tick: Tick, reading: &Reading, unadjusted: Duration) -> Tick {
        let offset = |time: Option<i64>| Some(time?.saturating_sub(reading.micros(unadjusted)));
        let (least, most) = (offset(reading.agreed.least), offset(reading.agreed.most));
        let before = self.offset.filter(|_| tick.jump == 0 && tick.cell == reading.clock.keeper);
        let recorded = reading.clock.lead.saturating_sub(self.lead).max(0);
        let before = before.map(|before| before.saturating_add(recorded));
        let gained = least.zip(before).map_or(0, |(now, before)| now.saturating_sub(before));
        self.offset = if gained <= reading.micros(MOST_DELAY) {
            before.into_iter().chain(most).min()
        } else {
            // More than this would have been a jump to all, so it is this machine that has stood still.
            tick.jump = gained.min(reading.micros(USUAL_GAP));
            least
        };
        self.lead = reading.clock.lead.saturating_add(tick.jump);
        tick
    }
}

#[cfg(test)]
mod tests {
    use layout::{HOUR, MINUTE};

    use super::*;

    #[test]
    fn a_time_counts_once_most_machines_have_reached_it() {
        let time = |clocks: &[(&str, Option<u32>)]| reached_by_most(clocks.iter().copied());
        assert_eq!(time(&[("a", Some(10)), ("b", Some(999)), ("c", Some(11))]), Some(11));
        assert_eq!(time(&[("a", Some(10)), ("b", Some(0)), ("c", Some(11))]), Some(10));
        assert_eq!(time(&[("a", Some(10)), ("b", Some(999))]), Some(10));
        // Many peers on one machine are one clock.
        let crowded = [("a", Some(999)), ("a", Some(999)), ("a", Some(999)), ("b", Some(10)), ("c", Some(9))];
        assert_eq!(time(&crowded), Some(10));
        // A wrong clock is no majority of those who happen to answer.
        assert_eq!(time(&[("a", Some(999)), ("b", None), ("c", None)]), None);
        assert_eq!(time(&[("a", Some(999)), ("b", Some(10)), ("b", None), ("c", None)]), Some(10));
    }

    #[test]
    fn machines_that_are_down_still_outvote_wrong_clocks() {
        let peer = |id: u32| {
            let (address, cell, condition) = Default::default();
            let (domain, up) = (id.to_string(), id < 3);
            PeerInfo {
                id: PeerId(id),
                address,
                cell,
                domain,
                up,
                draining: false,
                drained: false,
                condition,
                program: None,
                zone: None,
                stopping: false,
            }
        };
        let peers = Vec::from_iter((0..14).map(peer));
        let clock = |peer: PeerId| {
            let time = [999, 999, 10].get(peer.0 as usize).copied();
            Bounds { least: time, most: time }
        };
        assert_eq!(time_of(&Vec::from_iter(&peers), peers.iter(), clock), Bounds::default());
    }

    /// One minute after a tick at the time 0.
    fn reading(least: Option<i64>, most: Option<i64>) -> Reading {
        let clock = Clock::default();
        let mut reading = Reading {
            clock,
            agreed: Bounds { least, most },
            passed: Duration::from_mins(1),
            is_first: false,
            is_steady: false,
            pace: 1,
            planned: None,
            trash_period: TO_FOUND,
        };
        reading.clock.time = Some(0);
        reading
    }

    #[test]
    fn the_clocks_have_jumped_only_if_most_of_them_have() {
        let jump =
            |least, most| reading(least, most).tick_after(9 * USUAL_GAP, CellId(0)).map(|tick| tick.jump);
        assert_eq!(jump(Some(MINUTE + 9), Some(MINUTE + 99)), None);
        assert_eq!(jump(Some(-HOUR), Some(HOUR)), None, "some are silent, and some wrong either way");
        assert_eq!(jump(None, None), None);
        assert_eq!(jump(Some(HOUR), None), Some(59 * MINUTE));
        assert_eq!(jump(None, Some(-HOUR)), Some(-61 * MINUTE));
    }

    #[test]
    fn an_outage_of_the_catalog_is_neither_a_jump_nor_time_in_the_trash() {
        let after_an_hour = Reading { passed: Duration::from_hours(1), ..reading(Some(HOUR), Some(HOUR)) };
        let tick = after_an_hour.tick_after(USUAL_GAP, CellId(0)).unwrap();
        assert_eq!((tick.passed, tick.jump), (USUAL_GAP + MOST_DELAY, 0));
    }

    #[test]
    fn small_gains_add_up_to_a_lead_and_noise_does_not() {
        let lead = |error_ms: fn(i64) -> i64| {
            let (mut drift, tick) =
                (Drift::default(), reading(Some(MINUTE), None).tick_after(USUAL_GAP, CellId(0)));
            let jump = |round: i64| {
                let time = round * MINUTE + error_ms(round) * 1000;
                let reading = reading(Some(time - 9000), Some(time + 9000));
                drift.count_in(tick.unwrap(), &reading, Duration::from_mins(round as u64)).jump
            };
            (0..=3000).map(jump).sum::<i64>()
        };
        assert!((49 * MINUTE..=50 * MINUTE).contains(&lead(|round| round * 1000)));
        assert_eq!(lead(|round| round % 3 * 900), 0);
    }

    #[test]
    fn a_jump_that_another_detector_has_recorded_is_not_counted_again() {
        let jump = |gained: i64, recorded: i64| {
            let (mut drift, before) = (Drift::default(), reading(Some(MINUTE), Some(MINUTE)));
            let tick = before.tick_after(USUAL_GAP, CellId(0)).unwrap();
            drift.count_in(tick, &before, Duration::from_mins(1));
            let mut after = reading(Some(2 * MINUTE + gained), Some(2 * MINUTE + gained));
            after.clock.lead = recorded;
            drift.count_in(tick, &after, Duration::from_mins(2)).jump
        };
        assert_eq!([jump(HOUR, HOUR), jump(MINUTE / 6, MINUTE / 6)], [0, 0]);
        assert_eq!([jump(HOUR + MINUTE / 6, HOUR), jump(MINUTE / 6, 0)], [MINUTE / 6; 2]);
        assert_eq!(jump(0, -HOUR), 0, "a lead also shrinks while the clocks stay as they are");
    }

    #[test]
    fn a_tick_that_was_slow_to_arrive_is_no_jump() {
        let later = reading(Some(MINUTE + MINUTE / 6), None);
        let jump =
            |is_steady| Reading { is_steady, ..later }.tick_after(USUAL_GAP, CellId(0)).map(|tick| tick.jump);
        assert_eq!([true, false].map(jump), [Some(0), Some(MINUTE / 6)]);
    }

    #[test]
    fn a_cell_whose_clocks_have_jumped_expires_nothing_early_and_leaves_the_ticks_to_the_keeper() {
        let jumped = reading(Some(HOUR), Some(HOUR));
        assert_eq!(jumped.sure_time(), Some(MINUTE + MOST_DELAY.as_micros() as i64));
        assert_eq!(jumped.tick_after(USUAL_GAP, CellId(1)), None);
        assert!(jumped.tick_after(USUAL_GAP / 4, CellId(1)).is_some(), "the keeper is overdue");
    }
}
