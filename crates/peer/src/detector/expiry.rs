//! Which rows to let expire, and when to delete them. No I/O.
//!
//! No single clock is believed, not even the detector's own. The time is one that most of the cell's machines have reached.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use catalog::{Command, PeerInfo, Retention, View};
use layout::{HOUR, MINUTE, TableId};
use net::PeerId;
use tokio::time::Instant;

/// A horizon moves by whole days, hours, minutes or seconds. So it seldom cuts a zone, or a rollup's bucket.
const STEPS: [i64; 4] = [24 * HOUR, HOUR, MINUTE, MINUTE / 60];
/// It takes the longest of those steps that fits so many times into the period.
const LEAST_STEPS: i64 = 24;
/// In one round, so that commits are not kept waiting.
const MOST_DELETIONS: usize = 1024;

/// The latest time that the clocks of over half of the cell's failure domains have reached, in microseconds. A domain
/// has the earliest of its peers' clocks. One that is silent has reached nothing, for as long as it is in the cell: were
/// those that are down left out, an outage would make any two wrong clocks a majority.
pub(super) fn agreed_time(view: &View, clock: impl Fn(PeerId) -> Option<SystemTime>) -> Option<i64> {
    time_of(&Vec::from_iter(view.peers_of(view.cell())), view.peers(), clock)
}

fn time_of<'a>(
    cell: &[&PeerInfo],
    mut cluster: impl Iterator<Item = &'a PeerInfo>,
    clock: impl Fn(PeerId) -> Option<SystemTime>,
) -> Option<i64> {
    let cell = || cell.iter().copied();
    // A cell on one machine has one clock. That is believed only if the cluster has no other.
    let first = cell().next()?;
    let is_beside = |peer: &PeerInfo| peer.domain == first.domain;
    if cell().all(is_beside) && !cluster.all(is_beside) {
        return None;
    }
    let time = reached_by_most(cell().map(|peer| (peer.domain.as_str(), clock(peer.id))))?;
    time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_micros().try_into().ok()
}

fn reached_by_most<'a, T: Ord + Copy>(clocks: impl Iterator<Item = (&'a str, Option<T>)>) -> Option<T> {
    let mut by_domain: BTreeMap<&str, Option<T>> = BTreeMap::new();
    for (domain, clock) in clocks {
        let earliest = by_domain.entry(domain).or_default();
        *earliest = earliest.iter().copied().chain(clock).min();
    }
    let mut times: Vec<Option<T>> = by_domain.into_values().collect();
    times.sort_unstable();
    times[times.len().checked_sub(1)? / 2]
}

/// The horizon that a table should have by `time`.
fn due_horizon(period: Duration, time: i64) -> i64 {
    let period = i64::try_from(period.as_micros()).unwrap_or(i64::MAX);
    let step = STEPS.into_iter().find(|step| step * LEAST_STEPS <= period).unwrap_or(STEPS[3]);
    (time - period).div_euclid(step).saturating_mul(step)
}

/// Remembers only since when it has known each horizon. A new detector starts again, which costs time.
pub(super) struct Expiry {
    delay: Duration,
    /// The horizons that the floor has yet to follow, oldest first.
    seen: BTreeMap<TableId, VecDeque<(i64, Instant)>>,
}

impl Expiry {
    /// Rows are deleted `delay` after they have expired.
    pub fn new(delay: Duration) -> Expiry {
        Expiry { delay, seen: BTreeMap::new() }
    }

    pub fn plan(&mut self, view: &View, time: Option<i64>, now: Instant) -> Vec<Command> {
        self.seen.retain(|&table, _| view.retention(table).is_some());
        let mut commands = Vec::new();
        for (table, retention) in view.retentions() {
            commands.extend(time.and_then(|time| expire(view, table, retention, time)));
            let floor = self.due_floor(table, retention, now);
            let expired = view.stripes(table).filter(|stripe| stripe.lies_before(floor));
            let stripes: Vec<_> = expired.map(|stripe| stripe.id).take(MOST_DELETIONS).collect();
            if floor > retention.floor || !stripes.is_empty() {
                commands.push(Command::DeleteExpired { table, floor, stripes });
            }
        }
        commands
    }

    fn due_floor(&mut self, table: TableId, retention: &Retention, now: Instant) -> i64 {
        let (seen, horizon) = (self.seen.entry(table).or_default(), retention.horizon());
        // A `recover` can take a horizon back.
        seen.retain(|&(time, _)| retention.floor < time && time <= horizon);
        if seen.back().map_or(retention.floor, |&(time, _)| time) < horizon {
            seen.push_back((horizon, now));
        }
        let due = seen.iter().rfind(|&&(_, since)| now - since >= self.delay);
        due.map_or(retention.floor, |&(time, _)| time)
    }
}

/// A horizon moves only to pass some rows, so a table with none so old costs the log nothing.
fn expire(view: &View, table: TableId, retention: &Retention, time: i64) -> Option<Command> {
    let period = retention.in_force()?;
    let horizon = due_horizon(period, time);
    let passes_rows = view.stripes(table).any(|stripe| stripe.has_rows_between(retention.horizon(), horizon));
    passes_rows.then_some(Command::Expire { table, period, horizon })
}

#[cfg(test)]
mod tests {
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
            PeerInfo { id: PeerId(id), address, cell, domain, up, draining: false, drained: false, condition }
        };
        let peers = Vec::from_iter((0..14).map(peer));
        let clock = |peer: PeerId| {
            Some(
                SystemTime::UNIX_EPOCH + Duration::from_micros([999, 999, 10].get(peer.0 as usize).copied()?),
            )
        };
        assert_eq!(time_of(&Vec::from_iter(&peers), peers.iter(), clock), None);
    }

    #[test]
    fn rows_are_kept_for_their_period_and_at_most_a_24th_longer() {
        let time = 1_800_000_123_456_789;
        for seconds in [24, 1439, 1440, 86_399, 86_400, 7 * 86_400, 24 * 86_400, 36_600 * 86_400] {
            let (period, kept) =
                (seconds * 1_000_000, time - due_horizon(Duration::from_secs(seconds as u64), time));
            assert!((period..=period + period / LEAST_STEPS).contains(&kept), "{seconds} s");
        }
    }
}
