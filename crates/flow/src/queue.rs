//! A peer's one queue of work.
//!
//! Scans run in order of when their queries are *due*: when the query began, plus a multiple of its cost. So the least
//! work goes first, every peer takes the same queries in the same order, and none is starved, since a query that has
//! waited long enough is due before any newcomer. A query that proves costlier than it claimed falls back as it runs.
//! So do all the queries of a busy token: see `shares`.
//!
//! The queue has no bound of its own. Every job has a caller waiting for it, and a query is refused while the peers'
//! queues are long ([`Load::admits`]).

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::shares::Shares;

/// A query is due after this many times its cost. So a long one gets at least one part in so many of a busy core.
const SLACK: u32 = 12;
/// A cost that proves too low by this factor is raised by it. Smaller steps would have like queries take turns, and all end late.
const RAISE: u32 = 4;
/// A busy token's queries are due so much later.
const GIVING_WAY: Duration = Duration::from_secs(10);
/// For how long what a query has spent is remembered between its jobs.
const MEMORY: Duration = Duration::from_secs(2);

/// Who goes first when there is more work than cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Short work that a client waits for. Long work cannot shut it out.
    Urgent,
    /// Longer work that goes before any scan, such as a large append's.
    Normal,
    Scan(Claim),
    /// Work that nobody waits for.
    Background,
    /// Nobody waits for it either, but it must go on while other programs keep the machine busy.
    Repair,
}

/// A scan's place in the queue. Clocks differ, so it has an age and not a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub query: u64,
    pub age: Duration,
    /// A guess at the most work that the query has for any one peer.
    pub cost: Duration,
}

/// Work of different tiers runs on different threads, so that one never has to wait for another to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    Short,
    Long,
    Background,
    Repair,
}

/// What a peer says of itself when it answers a ping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// How long the oldest job of each tier has waited.
    pub short: Duration,
    pub long: Duration,
    /// How long slow reads have lately kept it waiting.
    pub disk: Duration,
    /// See [`Lag`](crate::Lag).
    pub lag: Duration,
    /// It lacks many of its own fragments, and is busy repairing them.
    pub is_refilling: bool,
    /// If so, it lacks only few with rows of this day since 1970, or of a later one.
    pub whole_from_day: Option<u16>,
    /// It has nearly all its mirrors of the sealed stripes that end on this day since 1970, or on a later one.
    pub mirrored_from_day: Option<u16>,
}

impl Priority {
    pub fn tier(self) -> Tier {
        match self {
            Priority::Urgent => Tier::Short,
            Priority::Normal | Priority::Scan(_) => Tier::Long,
            Priority::Background => Tier::Background,
            Priority::Repair => Tier::Repair,
        }
    }
}

impl Tier {
    pub const ALL: [Tier; 4] = [Tier::Short, Tier::Long, Tier::Background, Tier::Repair];
}

/// Jobs in order of arrival, each with when it came.
type Jobs<T> = VecDeque<(Instant, T)>;

pub struct Queue<T> {
    /// By tier: all but the scans.
    plain: [Jobs<T>; Tier::ALL.len()],
    scans: BTreeMap<u64, Account<T>>,
    shares: Shares,
}

struct Account<T> {
    began: Instant,
    cost: Duration,
    spent: Duration,
    used: Instant,
    jobs: Jobs<T>,
}

impl<T> Account<T> {
    fn due(&self, gives_way: bool) -> Instant {
        self.began + self.cost * SLACK + GIVING_WAY * u32::from(gives_way)
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { plain: Default::default(), scans: BTreeMap::new(), shares: Shares::default() }
    }
}

impl<T> Queue<T> {
    /// The priority with which to push a job of this query. Even the short work of a busy token's heavy query counts as a scan.
    pub fn priority_for(&self, query: u64, wanted: Priority) -> Priority {
        match wanted {
            Priority::Urgent if self.gives_way(query) && self.shares.is_heavy(query) => {
                Priority::Scan(Claim { query, ..Claim::default() })
            }
            wanted => wanted,
        }
    }

    pub fn gives_way(&self, query: u64) -> bool {
        self.shares.is_of_a_busy_token(query)
    }

    /// Whether the scan that is due first is one to which others may have to give way.
    pub fn is_next_scan_favoured(&self) -> bool {
        self.first_scan().is_some_and(|(query, _)| !self.gives_way(query))
    }

    /// Notes that a job of this query, other than a scan, has run for `spent`.
    pub fn charge_short(&mut self, query: u64, spent: Duration, now: Instant) {
        self.shares.charge(query, spent, now);
    }

    pub fn push(&mut self, priority: Priority, job: T, now: Instant) {
        let Priority::Scan(Claim { query, age, cost }) = priority else {
            return self.plain[priority.tier() as usize].push_back((now, job));
        };
        self.scans.retain(|_, account| !account.jobs.is_empty() || now - account.used < MEMORY);
        let account = self.scans.entry(query).or_insert_with(|| Account {
            began: now.checked_sub(age).unwrap_or(now),
            cost: cost.clamp(Duration::from_millis(1), Duration::from_secs(u32::MAX.into())),
            spent: Duration::ZERO,
            used: now,
            jobs: Jobs::new(),
        });
        account.used = now;
        account.jobs.push_back((now, job));
    }

    /// The next job of a tier, and its query if it is a scan.
    pub fn pop(&mut self, tier: Tier) -> Option<(T, Option<u64>)> {
        match self.plain[tier as usize].pop_front() {
            Some((_, job)) => Some((job, None)),
            None if tier == Tier::Long => self.pop_scan_of(|_| true).map(|(job, query)| (job, Some(query))),
            None => None,
        }
    }

    /// The next scan of any `wanted` query, with that query.
    pub fn pop_scan_of(&mut self, wanted: impl Fn(u64) -> bool) -> Option<(T, u64)> {
        let (query, _) = self.first_scan_of(wanted)?;
        self.scans.get_mut(&query)?.jobs.pop_front().map(|(_, job)| (job, query))
    }

    /// The scan that is due first.
    pub fn next_scan(&self) -> Option<&T> {
        self.scans.get(&self.first_scan()?.0)?.jobs.front().map(|(_, job)| job)
    }

    /// Notes that a scan has run for `spent` more. Says whether other work should now go before it.
    pub fn charge(&mut self, query: u64, spent: Duration, now: Instant) -> bool {
        self.shares.charge(query, spent, now);
        let due = self.scans.get_mut(&query).map_or(now, |account| {
            (account.spent, account.used) = (account.spent + spent, now);
            while account.cost * RAISE < account.spent {
                account.cost *= RAISE;
            }
            account.due(self.shares.is_of_a_busy_token(query))
        });
        !self.plain[Tier::Long as usize].is_empty() || self.first_scan().is_some_and(|(_, first)| first < due)
    }

    pub fn len(&self, tier: Tier) -> usize {
        self.jobs(tier).map(Jobs::len).sum()
    }

    /// How long the oldest job of a tier has waited.
    pub fn wait(&self, tier: Tier, now: Instant) -> Duration {
        self.jobs(tier).filter_map(Jobs::front).map(|(came, _)| now - *came).max().unwrap_or_default()
    }

    /// If this query's scans would go ahead of a busy token's, how long the oldest of the other long jobs has waited.
    pub fn wait_if_favoured(&self, query: u64, now: Instant) -> Option<Duration> {
        let others = self.scans.iter().filter(|&(&other, _)| !self.gives_way(other)).map(|(_, it)| &it.jobs);
        let oldest = others.chain([&self.plain[Tier::Long as usize]]).filter_map(Jobs::front);
        let wait = || oldest.map(|(came, _)| now - *came).max().unwrap_or_default();
        self.shares.is_beside_a_busy_token(query).then(wait)
    }

    fn jobs(&self, tier: Tier) -> impl Iterator<Item = &Jobs<T>> {
        let scans = (tier == Tier::Long).then(|| self.scans.values().map(|account| &account.jobs));
        scans.into_iter().flatten().chain([&self.plain[tier as usize]])
    }

    fn first_scan(&self) -> Option<(u64, Instant)> {
        self.first_scan_of(|_| true)
    }

    fn first_scan_of(&self, wanted: impl Fn(u64) -> bool) -> Option<(u64, Instant)> {
        let waiting =
            self.scans.iter().filter(|&(&query, account)| !account.jobs.is_empty() && wanted(query));
        waiting
            .map(|(&query, account)| (query, account.due(self.gives_way(query))))
            .min_by_key(|&(_, due)| due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{epoch, ms};

    fn scan(query: u64, age: u64, cost: u64) -> Priority {
        Priority::Scan(Claim { query, age: ms(age), cost: ms(cost) })
    }

    #[test]
    fn appends_go_first_and_then_the_least_work_unless_more_has_waited_long() {
        let (mut queue, now) = (Queue::default(), epoch() + ms(10_000));
        queue.push(scan(1, 0, 500), "heavy", now);
        queue.push(scan(2, 0, 10), "light", now);
        queue.push(scan(3, 6_000, 500), "heavy and old", now);
        queue.push(Priority::Normal, "append", now);
        queue.push(Priority::Background, "repair", now);
        assert_eq!((queue.len(Tier::Long), queue.wait(Tier::Long, now + ms(7))), (4, ms(7)));
        let order: Vec<_> = std::iter::from_fn(|| queue.pop(Tier::Long)).map(|(job, _)| job).collect();
        assert_eq!(order, ["append", "heavy and old", "light", "heavy"]);
    }

    #[test]
    fn a_scan_that_claimed_too_little_gives_way_once_that_shows() {
        let (mut queue, now) = (Queue::default(), epoch());
        queue.push(scan(1, 0, 10), (), now);
        queue.push(scan(2, 0, 50), (), now);
        assert_eq!(queue.pop(Tier::Long), Some(((), Some(1))));
        assert!(!queue.charge(1, ms(150), now + ms(150)));
        assert!(queue.charge(1, ms(30), now + ms(180)));
    }

    #[test]
    fn a_busy_tokens_old_query_and_its_short_steps_go_after_another_tokens_scan() {
        let [analyst, viewer] = [1, 2].map(|token| crate::TokenTag(token).query_id(0));
        let (mut queue, now) = (Queue::default(), epoch() + ms(10_000));
        queue.charge_short(analyst, ms(900), now - ms(200));
        queue.charge_short(analyst, ms(100), now - ms(100));
        assert_eq!(queue.priority_for(analyst, Priority::Urgent), Priority::Urgent);
        queue.charge_short(viewer, ms(1), now);
        queue.push(scan(analyst, 5_000, 20), "old", now);
        queue.push(queue.priority_for(analyst, Priority::Urgent), "its merge", now);
        queue.push(scan(viewer, 0, 50), "panel", now + ms(2_900));
        let waits = [viewer, analyst, 0].map(|query| queue.wait_if_favoured(query, now + ms(3_000)));
        assert_eq!(waits, [Some(ms(100)), None, None], "the busy token's backlog refuses only itself");
        let order: Vec<_> = std::iter::from_fn(|| queue.pop(Tier::Long)).map(|(job, _)| job).collect();
        assert_eq!(order, ["panel", "old", "its merge"]);
    }

    /// One core, in steps of a millisecond. Returns how long each admitted query took, and how many were refused.
    fn one_core(every: u64, cost: impl Fn(u64) -> u64) -> (Vec<(u64, u64)>, usize) {
        let (mut queue, start, mut took, mut refused) = (Queue::default(), epoch(), Vec::new(), 0);
        for tick in 0..60_000 {
            let now = start + ms(tick);
            let load = Load { long: queue.wait(Tier::Long, now), ..Load::default() };
            if tick % every == 0 && load.admits(false) {
                let cost = cost(tick / every);
                (1..=cost)
                    .for_each(|step| queue.push(scan(tick, 0, cost), (step == cost).then_some(cost), now));
            } else if tick % every == 0 {
                refused += 1;
            }
            if let Some((last, Some(query))) = queue.pop(Tier::Long) {
                queue.charge(query, ms(1), now);
                took.extend(last.map(|cost| (cost, tick + 1 - query)));
            }
        }
        (took, refused)
    }

    #[test]
    fn a_busy_core_keeps_light_queries_quick_and_an_overloaded_one_keeps_its_throughput() {
        let mix = |query| if query % 5 == 0 { 300 } else { 10 };
        let (took, refused) = one_core(80, mix);
        assert_eq!(refused, 0);
        assert!(took.iter().all(|&(cost, took)| took <= cost * 2), "{took:?}");

        let (took, refused) = one_core(23, mix);
        assert!(refused > 0 && took.iter().map(|&(cost, _)| cost).sum::<u64>() > 57_000);
        assert!(took.iter().all(|&(_, took)| took < 9_000), "{took:?}");
    }
}
