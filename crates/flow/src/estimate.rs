//! How long each peer takes to answer a ping, and how long peers usually do.
//!
//! A ping is answered by a peer's I/O thread, so long work does not look like a stall: busy is not broken. A peer is
//! slow only among the others. When many are slow the cause is load, or this peer's own link, and there is nobody
//! better to ask. Pings that are still unanswered count toward what is usual, so that is known at once.
//!
//! Most peers ping too few others to know what is usual, and those only once they have waited. So the timeout also allows
//! for the [`Lag`](crate::Lag) of this peer, of those that have answered it, and of its whole cell. Only peers that answer
//! report a lag, so silent ones add none, however many they are.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::{CROWDED, CellLag, Load, STRAGGLERS};

const LEAST_TIMEOUT: Duration = Duration::from_millis(20);
const MOST_TIMEOUT: Duration = Duration::from_secs(2);
/// A timeout is this many usual round trips.
const MARGIN: u32 = 3;
/// It is also this many usual lags. A call waits at both ends, and the unlucky wait longer.
const LAGS: u32 = 4;
/// For how long the cell's lag counts, if its detector falls silent.
const CELL_MEMORY: Duration = Duration::from_secs(10);
/// A round trip or a disk is unusual only if no more than one peer in so many has as slow a one.
const UNUSUAL: usize = 5;
/// Long queues mean overload only at more than one peer in so many. The stand-ins of a few stragglers are fewer.
const CROWD: usize = 3;
/// No link is slow at less, since doing without a peer for long costs more than hedging one stall.
const LEAST_SLOW: Duration = Duration::from_millis(80);
/// A healthy disk keeps a scan of cold data waiting for up to this long, and so may a healthy machine its short work.
const LEAST_SLOW_WAIT: Duration = Duration::from_millis(500);
/// For how long an answer says something of its peer.
const MEMORY: Duration = Duration::from_secs(4);
/// For how long a report of a queue does. A queue empties at once when its queries are cancelled.
const FRESH: Duration = Duration::from_millis(250);
/// An unanswered ping that is older is taken for a fault, and not for load.
const RECENT: Duration = Duration::from_secs(1);
/// A dial is three round trips and two signatures.
const DIAL_TRIPS: u32 = 4;
/// A relay asks what is usual for each of hundreds of answers.
const REFRESH: Duration = Duration::from_millis(1);

/// What one peer has seen of all the others lately.
pub struct Estimates<P> {
    peers: BTreeMap<P, Record>,
    own_lag: Duration,
    cell_lag: Option<(CellLag<P>, Instant)>,
    usual: Option<(Usual, Instant)>,
    pruned: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    /// When the ping or dial that is under way began, and how many round trips it should take.
    asked: Option<(Instant, u32)>,
    heard: Option<Instant>,
    latest: Option<Answer>,
    slowest: Option<Answer>,
    /// The round trip before the latest.
    earlier: Duration,
}

#[derive(Clone, Copy)]
struct Answer {
    when: Instant,
    round_trip: Duration,
    /// See [`Estimate::distance`].
    distance: Duration,
    load: Load,
}

/// One peer, now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    /// For how long a ping has gone unanswered, with nothing else coming either.
    pub silence: Duration,
    /// What its latest ping took.
    pub round_trip: Duration,
    /// The least that its latest few did. A relay's own burst of requests lengthens some of them, and a slow link all.
    pub distance: Duration,
    /// The least that its next reply will take: its latest round trip, or the age of a ping that is under way.
    pub lag: Duration,
    pub load: Load,
    /// When any byte last came from it.
    pub heard: Option<Instant>,
}

/// What peers are measured against.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usual {
    /// How long a ping may go unanswered.
    pub timeout: Duration,
    /// How long a healthy peer may wait for a core, here or in much of the cell. It is zero while peers are prompt.
    pub lag: Duration,
    /// The queues and the disk that more than a few peers have reached.
    pub load: Load,
    /// Like `load.short`, but of all that have answered lately. A round soon pings only the few that it waits for.
    pub short_wait: Duration,
    /// The [`Estimate::distance`] that more than a few peers have reached.
    pub distance: Duration,
}

impl Estimate {
    /// Whether it is neither silent nor slow, whatever is usual.
    pub fn is_prompt(&self) -> bool {
        self.lag <= LEAST_TIMEOUT && self.load.disk.max(self.load.short) <= LEAST_SLOW_WAIT
    }

    /// How much longer than others it is waited for, because it has more to do on crowded cores. Whoever took over from it
    /// would fall as far behind. Among prompt peers one that lags is a straggler, and gets nothing.
    pub fn allowance(&self, usual: &Usual) -> Duration {
        let behind =
            if usual.lag < CROWDED { Duration::ZERO } else { self.load.lag.saturating_sub(usual.lag) };
        (behind * LAGS).min(MOST_TIMEOUT)
    }

    /// One that is known to be far away is given the time that it needs.
    pub fn is_silent(&self, usual: &Usual) -> bool {
        self.silence > usual.timeout.max((self.round_trip * 2).min(MOST_TIMEOUT)) + self.allowance(usual)
    }

    pub fn has_slow_link(&self, usual: &Usual) -> bool {
        self.lag > usual.timeout.max(LEAST_SLOW) + self.allowance(usual)
    }

    /// Whether it is always slow to answer. A busy relay's timeout follows its slowest pings, and may be longer than that.
    fn is_distant(&self, usual: &Usual) -> bool {
        self.distance > (usual.distance * MARGIN).max(LEAST_SLOW + usual.lag) + self.allowance(usual)
    }

    /// Whether a query should do without it, however long it could wait for a silent peer.
    pub fn is_unfit(&self, usual: &Usual) -> bool {
        self.is_distant(usual) || self.has_slow_machine(usual) || self.load.is_refilling
    }

    /// Whether its disk, or its queue of short work, keeps it waiting far longer than the others' do.
    pub fn has_slow_machine(&self, usual: &Usual) -> bool {
        let is_slow = |wait, usual: Duration| wait > (usual * MARGIN).max(LEAST_SLOW_WAIT);
        // Short work waits for a core longer than the I/O thread does.
        is_slow(self.load.disk, usual.load.disk)
            || is_slow(self.load.short, usual.short_wait.max(usual.lag * 2))
    }
}

impl<P> Default for Estimates<P> {
    fn default() -> Self {
        Self { peers: BTreeMap::new(), own_lag: Duration::ZERO, cell_lag: None, usual: None, pruned: None }
    }
}

impl<P: Ord + Copy> Estimates<P> {
    /// Says whether a ping should be sent: not if one is under way, or was answered within `gap`.
    pub fn ping(&mut self, peer: P, gap: Duration, now: Instant) -> bool {
        let record = self.peers.entry(peer).or_default();
        let is_due = record.asked.is_none() && record.latest.is_none_or(|latest| now - latest.when >= gap);
        if is_due {
            record.asked = Some((now, 1));
        }
        is_due
    }

    pub fn dial(&mut self, peer: P, now: Instant) {
        self.peers.insert(peer, Record { asked: Some((now, DIAL_TRIPS)), ..Record::default() });
    }

    pub fn heard(&mut self, peer: P, now: Instant) {
        self.peers.entry(peer).or_default().heard = Some(now);
    }

    /// The ping or the dial has been answered. Says whether to ask again at once: one slow answer may only mean that
    /// either end was frozen.
    pub fn answered(&mut self, peer: P, load: Load, now: Instant) -> bool {
        let record = self.peers.entry(peer).or_default();
        let Some((asked, trips)) = record.asked.take() else { return false };
        let round_trip = (now - asked) / trips;
        let before = record.latest.map_or(Duration::ZERO, |before| before.round_trip);
        let distance = round_trip.min(before).min(std::mem::replace(&mut record.earlier, before));
        let answer = Answer { when: now, round_trip, distance, load };
        let is_outdone =
            |slowest: Answer| answer.round_trip > slowest.round_trip || now - slowest.when > RECENT;
        if record.slowest.is_none_or(is_outdone) {
            record.slowest = Some(answer);
        }
        record.latest = Some(answer);
        answer.round_trip > LEAST_SLOW.max(before * MARGIN)
    }

    pub fn note_own_lag(&mut self, lag: Duration) {
        self.own_lag = lag;
    }

    pub fn hear_of_cell(&mut self, lag: CellLag<P>, now: Instant) {
        (self.cell_lag, self.usual) = (Some((lag, now)), None);
    }

    /// Its connection has ended, so no answer will come.
    pub fn forget(&mut self, peer: P) {
        self.peers.remove(&peer);
    }

    /// For how long a ping or a dial has been under way.
    pub fn unanswered(&self, peer: P, now: Instant) -> Option<Duration> {
        self.peers.get(&peer)?.asked.map(|(asked, _)| now - asked)
    }

    /// How many peers have left a ping or a dial unanswered for so long.
    pub fn overdue(&self, limit: Duration, now: Instant) -> usize {
        self.peers
            .values()
            .filter(|record| record.asked.is_some_and(|(asked, _)| now - asked >= limit))
            .count()
    }

    pub fn of(&self, peer: P, now: Instant) -> Estimate {
        let record = self.peers.get(&peer).copied().unwrap_or_default();
        let latest = record.latest.filter(|latest| now - latest.when < MEMORY);
        let round_trip = latest.map_or(Duration::ZERO, |latest| latest.round_trip);
        let (waited, silence) = record.asked.map_or_else(Default::default, |(asked, trips)| {
            ((now - asked) / trips, (now - asked.max(record.heard.unwrap_or(asked))) / trips)
        });
        let mut load = latest.map(|latest| latest.load).unwrap_or_default();
        let told = self.cell_lag(now).and_then(|cell| cell.busiest.iter().find(|(busy, _)| *busy == peer));
        load.lag = told.map_or(load.lag, |&(_, lag)| lag.max(load.lag));
        let distance = latest.map_or(Duration::ZERO, |latest| latest.distance);
        Estimate { silence, round_trip, distance, lag: round_trip.max(waited), load, heard: record.heard }
    }

    fn cell_lag(&self, now: Instant) -> Option<&CellLag<P>> {
        self.cell_lag.as_ref().filter(|(_, when)| now - *when < CELL_MEMORY).map(|(cell, _)| cell)
    }

    pub fn usual(&mut self, now: Instant) -> Usual {
        if let Some((usual, _)) = self.usual.filter(|&(usual, when)| now - when < REFRESH.max(usual.lag / 4))
        {
            return usual;
        }
        let is_within = |when: Instant, span| now - when < span;
        if self.pruned.is_none_or(|pruned| !is_within(pruned, RECENT)) {
            self.pruned = Some(now);
            self.peers.retain(|_, record| {
                record.asked.is_some() || record.heard.is_some_and(|heard| is_within(heard, MEMORY))
            });
        }
        let round_trip = |record: &Record| {
            let waited = record.asked.filter(|&(asked, _)| is_within(asked, RECENT));
            let slowest = record.slowest.filter(|slowest| is_within(slowest.when, MEMORY));
            waited.map(|(asked, trips)| (now - asked) / trips).max(slowest.map(|slowest| slowest.round_trip))
        };
        let answers = |span| {
            self.peers.values().filter_map(|record| record.latest).filter(move |it| is_within(it.when, span))
        };
        let reported = |span, part: fn(Load) -> Duration| answers(span).map(move |it| part(it.load));
        let round_trip = reached(self.peers.values().filter_map(round_trip), UNUSUAL);
        let lag = usual_of(reported(RECENT, |load| load.lag)).max(self.own_lag);
        let lag = self.cell_lag(now).map_or(lag, |cell| cell.usual.max(lag)).min(MOST_TIMEOUT);
        let usual = Usual {
            timeout: (round_trip * MARGIN).max(lag * LAGS).clamp(LEAST_TIMEOUT, MOST_TIMEOUT),
            lag,
            load: Load {
                short: reached(reported(FRESH, |load| load.short), CROWD),
                long: reached(reported(FRESH, |load| load.long), CROWD),
                disk: reached(reported(MEMORY, |load| load.disk), UNUSUAL),
                ..Load::default()
            },
            short_wait: reached(reported(MEMORY, |load| load.short), UNUSUAL),
            distance: reached(answers(MEMORY).map(|it| it.distance), UNUSUAL),
        };
        self.usual.insert((usual, now)).0
    }
}

/// The longest of some peers' `times` that is not unusual.
pub(crate) fn usual_of(times: impl Iterator<Item = Duration>) -> Duration {
    reached(times, UNUSUAL)
}

/// The longest of `times`, once one in so many are set aside, and at least the stragglers. Zero if none is left.
pub(crate) fn reached(times: impl Iterator<Item = Duration>, one_in: usize) -> Duration {
    let mut times = Vec::from_iter(times);
    let n = STRAGGLERS.max(times.len() / one_in);
    if n < times.len() { *times.select_nth_unstable_by(n, |a, b| b.cmp(a)).1 } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{epoch, ms};

    /// Fourteen peers that were all pinged at the returned time.
    fn pinged() -> (Estimates<u32>, Instant) {
        let (mut estimates, start) = (Estimates::default(), epoch());
        (0..14).for_each(|peer| assert!(estimates.ping(peer, Duration::ZERO, start)));
        (estimates, start)
    }

    fn answer(estimates: &mut Estimates<u32>, peers: std::ops::Range<u32>, load: Load, now: Instant) {
        for peer in peers {
            estimates.heard(peer, now);
            estimates.answered(peer, load, now);
        }
    }

    fn silent(estimates: &mut Estimates<u32>, now: Instant) -> Vec<u32> {
        let usual = estimates.usual(now);
        (0..14).filter(|&peer| estimates.of(peer, now).is_silent(&usual)).collect()
    }

    #[test]
    fn four_who_do_not_answer_are_silent_at_the_least_timeout() {
        let (mut estimates, start) = pinged();
        answer(&mut estimates, 4..14, Load::default(), start + ms(1));
        assert_eq!(silent(&mut estimates, start + ms(19)), []);
        assert_eq!(silent(&mut estimates, start + ms(21)), [0, 1, 2, 3]);
    }

    #[test]
    fn a_peer_is_distant_from_its_third_slow_answer_in_a_row_until_a_quick_one_unless_many_are() {
        for (slow, expected) in [(1, [0, 0, 1, 1, 0]), (5, [0; 5])] {
            let (mut estimates, mut now) = pinged();
            let distant = [200, 200, 200, 200, 10].map(|took| {
                answer(&mut estimates, slow..14, Load::default(), now + ms(10));
                answer(&mut estimates, 0..slow, Load::default(), now + ms(took));
                now += ms(500);
                (0..14).for_each(|peer| assert!(estimates.ping(peer, Duration::ZERO, now)));
                let usual = estimates.usual(now);
                (0..14).filter(|&peer| estimates.of(peer, now).is_distant(&usual)).count()
            });
            assert_eq!(distant, expected);
        }
    }

    #[test]
    fn when_all_are_slow_none_is_until_that_has_lasted() {
        let (mut estimates, start) = pinged();
        assert_eq!(silent(&mut estimates, start + ms(500)), []);
        assert_eq!(silent(&mut estimates, start + ms(1_100)).len(), 14);

        let (mut estimates, start) = pinged();
        answer(&mut estimates, 1..14, Load::default(), start + ms(600));
        assert_eq!(silent(&mut estimates, start + ms(1_700)), []);
        assert_eq!(silent(&mut estimates, start + ms(1_900)), [0]);
        assert_eq!(estimates.usual(start + ms(600) + MEMORY).timeout, LEAST_TIMEOUT);
    }

    #[test]
    fn a_lone_ping_is_given_the_time_that_the_cell_needs_until_that_is_prompt_again() {
        let (mut estimates, start) = (Estimates::default(), epoch());
        estimates.hear_of_cell(CellLag { usual: ms(100), busiest: Vec::new() }, start);
        assert!(estimates.ping(0, Duration::ZERO, start));
        assert_eq!(silent(&mut estimates, start + ms(390)), []);
        estimates.hear_of_cell(CellLag::default(), start + ms(391));
        assert_eq!(silent(&mut estimates, start + ms(392)), [0]);
    }

    #[test]
    fn a_peer_that_lags_more_than_its_cell_is_waited_for_only_if_that_is_crowded() {
        for (others, expected) in [(20, &[1][..]), (1, &[0, 1])] {
            let (mut estimates, start) = (Estimates::default(), epoch());
            let lags = (0..14).map(|peer| (peer, ms(if peer == 0 { 200 } else { others })));
            estimates.hear_of_cell(CellLag::of(lags.collect()), start);
            assert!(estimates.ping(0, Duration::ZERO, start) && estimates.ping(1, Duration::ZERO, start));
            assert_eq!(silent(&mut estimates, start + ms(500)), expected);
        }
    }

    #[test]
    fn the_lag_of_a_few_lengthens_no_timeout_and_that_of_more_does() {
        for (lagging, timeout) in [(4, LEAST_TIMEOUT), (5, ms(400))] {
            let (mut estimates, now) = pinged();
            answer(&mut estimates, 0..lagging, Load { lag: ms(100), ..Load::default() }, now);
            answer(&mut estimates, lagging..14, Load::default(), now);
            assert_eq!(estimates.usual(now).timeout, timeout);
        }
    }

    #[test]
    fn a_slow_answer_is_checked_once_and_a_prompt_one_clears_it() {
        let (mut estimates, start) = pinged();
        answer(&mut estimates, 1..14, Load::default(), start + ms(1));
        let mut now = start + ms(200);
        assert!(estimates.answered(0, Load::default(), now));
        for (took, is_slow) in [(200, true), (1, false)] {
            assert!(estimates.ping(0, Duration::ZERO, now));
            now += ms(took);
            assert_eq!(silent(&mut estimates, now), []);
            estimates.heard(0, now);
            assert!(!estimates.answered(0, Load::default(), now));
            assert_eq!(estimates.of(0, now).has_slow_link(&estimates.usual(now)), is_slow);
        }
    }

    #[test]
    fn long_queues_refuse_a_query_only_while_the_news_is_fresh() {
        let (mut estimates, now) = pinged();
        answer(&mut estimates, 0..14, Load { short: ms(900), ..Load::default() }, now);
        assert!(!estimates.usual(now + ms(100)).load.admits(true));
        assert!(estimates.usual(now + FRESH).load.admits(true));
    }

    #[test]
    fn the_long_queues_of_a_few_groups_refuse_no_query() {
        for (busy, is_admitted) in [(36, true), (70, false)] {
            let (mut estimates, now) = (Estimates::default(), epoch());
            (0..140).for_each(|peer| assert!(estimates.ping(peer, Duration::ZERO, now)));
            answer(&mut estimates, 0..busy, Load { long: ms(9_000), ..Load::default() }, now);
            answer(&mut estimates, busy..140, Load::default(), now);
            assert_eq!(estimates.usual(now).load.admits(false), is_admitted);
        }
    }

    #[test]
    fn a_disk_is_slow_only_among_quicker_ones() {
        for (slow, is_straggler) in [(4, true), (5, false)] {
            let (mut estimates, now) = pinged();
            answer(&mut estimates, 0..slow, Load { disk: ms(900), ..Load::default() }, now);
            answer(&mut estimates, slow..14, Load::default(), now);
            assert_eq!(estimates.of(0, now).has_slow_machine(&estimates.usual(now)), is_straggler);
        }
    }

    #[test]
    fn so_is_a_queue_of_short_work_and_one_of_scans_never_is() {
        let short = Load { short: ms(900), ..Load::default() };
        let long = Load { long: ms(9_000), ..Load::default() };
        for (load, slow, is_straggler) in [(short, 4, true), (short, 5, false), (long, 1, false)] {
            let (mut estimates, start) = pinged();
            answer(&mut estimates, 0..slow, load, start);
            answer(&mut estimates, slow..14, Load::default(), start);
            for now in [start, start + FRESH * 2] {
                assert_eq!(estimates.of(0, now).has_slow_machine(&estimates.usual(now)), is_straggler);
            }
        }
    }
}
