//! A cell's failure detector sends its peers heartbeats, records who is up and who stays slow, and decides where stripes
//! should be, when they expire and when they are purged.
//!
//! There is no election. Every command that a detector proposes is safe coming from anyone, so two detectors cost a few
//! messages, and none costs time. A peer that nobody has called for a while starts calling; it stops when a more
//! senior peer calls it, or when it cannot reach the catalog or enough of its cell.

mod clocks;
mod expiry;
mod heartbeat;
mod liveness;
mod opinions;
mod plan;
mod present;
mod probes;
pub(crate) mod purge;
mod relief;
mod stopwatch;
mod stragglers;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::{Command, View, seniority};
use host::vital;
use layout::Snapshot;
use net::PeerId;
use parking_lot::Mutex;
use store::StoreError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use self::clocks::Reading;
use self::heartbeat::{Answer, Heartbeat, Heartbeats};
use self::liveness::{DOWN_AFTER, Liveness};
use self::plan::Planner;
pub use self::present::Began;
use self::probes::Readings;
use self::purge::Purger;
use self::stopwatch::{Lap, Stopwatch};
use self::stragglers::Stragglers;
use crate::Peer;

const ROUND: Duration = Duration::from_secs(1);
/// A peer waits this long for a call before it takes over, and a `STAGGER` more each time its rank doubles. So few
/// start at once, and yet someone soon does, however many of the first are dead.
const VACANCY: Duration = Duration::from_millis(2500);
const STAGGER: Duration = Duration::from_millis(400);
/// A new detector must first connect to each peer. In a large cell the stagger allows for that, or many would do so at once.
const FIRST_CALL: Duration = Duration::from_millis(10);
/// A detector gives up after so many rounds in a row in which it heard too few to repair anything.
const UNHEARD_ROUNDS: u32 = 5;
/// In rounds. No peer that stands by sleeps for longer, in a cell of any usual size.
const LONGEST_NAP: u32 = 20;
/// With more lag the detector's waits grow in step, up to so many times.
const HARMLESS_LAG: Duration = Duration::from_millis(100);
const MOST_STRETCH: f32 = 8.0;

/// In one round.
const MOST_REGROUPINGS: usize = 16;

/// When this peer was last called by anyone, and by a more senior peer.
#[derive(Clone, Copy)]
struct Called {
    by_any: Instant,
    by_senior: Instant,
}

/// What a peer keeps from one turn as the detector to the next, so that no wait begins anew each time the duty changes hands.
struct Waits {
    liveness: Arc<Mutex<Liveness>>,
    planner: Planner,
    purger: Purger,
}

/// What a peer measures for its answers to heartbeats.
#[derive(Clone)]
struct Gauges {
    readings: watch::Receiver<Readings>,
    stopwatch: Stopwatch,
}

fn rounds(time: Duration) -> u32 {
    (time.as_millis() / ROUND.as_millis()) as u32
}

impl Peer {
    pub(crate) fn start_detector(&self) {
        let (me, now) = (self.0.config.id, Instant::now());
        let (sender, called) = watch::channel(Called { by_any: now, by_senior: now });
        let gauges = Gauges { readings: self.start_probing(), stopwatch: self.start_stopwatch() };
        let settings = self.0.config.settings;
        let [grace, zone_grace] =
            [settings.grace_ms, settings.zone_grace_ms].map(|ms| rounds(Duration::from_millis(ms)));
        let waits = Waits {
            liveness: Arc::new(Mutex::new(Liveness::new(grace).with_zone_grace(zone_grace))),
            planner: Planner::new(Duration::from_millis(settings.stripe_age_ms)),
            purger: Purger::new(&settings),
        };
        let (told, peer, liveness) = (gauges.clone(), self.clone(), waits.liveness.clone());
        self.0.net.serve(move |detector: PeerId, Heartbeat { is_new, lag }| {
            peer.0.net.hear_of_cell(lag);
            peer.0.catalog.was_called_by(detector);
            sender.send_modify(|called| {
                called.by_any = Instant::now();
                called.by_senior =
                    if seniority(detector) < seniority(me) { called.by_any } else { called.by_senior };
            });
            let debts = if is_new { liveness.lock().debts() } else { Vec::new() };
            std::future::ready(Answer { debts, ..peer.answer_heartbeat(&told) })
        });
        self.serve_clock();
        let catalog = self.0.catalog.clone();
        self.0.net.serve_reach(move |peer| catalog.view().peer(peer).is_some());
        tokio::spawn(vital(self.clone().stand_by(called, gauges, waits)));
    }

    fn answer_heartbeat(&self, gauges: &Gauges) -> Answer {
        let asked = Instant::now();
        Answer {
            timings: gauges.readings.borrow().timings(),
            lag: self.0.net.load().lag,
            // An earlier time cannot be serialised.
            clock: self.0.host.wall_clock().max(std::time::UNIX_EPOCH),
            lap: gauges.stopwatch.read(&self.0.host),
            is_full: matches!(self.0.store.trouble(), Some(StoreError::Full)),
            debts: Vec::new(),
            call: Some((asked, Instant::now())),
        }
    }

    async fn stand_by(self, called: watch::Receiver<Called>, gauges: Gauges, mut waits: Waits) {
        self.0.catalog.placed().await;
        let (mut since, me) = (Instant::now(), seniority(self.0.config.id));
        let mut counted = since;
        loop {
            let view = self.0.catalog.view();
            let passed = rounds(counted.elapsed());
            counted += ROUND * passed;
            waits.liveness.lock().note_outages(view.away_with_their_zones());
            // A peer that was frozen has seen nothing.
            waits.liveness.lock().follow(view.peers_of(view.cell()), passed.min(LONGEST_NAP));
            let cell: Vec<_> = view.peers_of(view.cell()).map(|peer| seniority(peer.id)).collect();
            drop(view);
            let rank = cell.iter().filter(|&&other| other < me).count();
            let stagger = STAGGER.max(FIRST_CALL * cell.len() as u32);
            let vacancy = VACANCY + if heartbeat::has_rests(cell.len()) { ROUND } else { Duration::ZERO };
            let wait = self.among_lagging_peers(vacancy + stagger * (rank + 1).ilog2());
            let vacant = || since.max(called.borrow().by_any) + wait;
            if Instant::now() < vacant() {
                sleep_until(vacant()).await;
            } else {
                self.watch_over_cell(&called, &gauges, &mut waits).await;
                (since, counted) = (Instant::now(), Instant::now());
            }
        }
    }

    /// Returns when another peer should do it.
    async fn watch_over_cell(
        &self,
        called: &watch::Receiver<Called>,
        gauges: &Gauges,
        Waits { liveness, planner, purger }: &mut Waits,
    ) {
        let (settings, began) = (self.0.config.settings, Instant::now());
        let mut stragglers = Stragglers::new(
            rounds(Duration::from_millis(settings.slow_ms)),
            stragglers::marked(&self.0.catalog.view()),
        );
        let (mut heartbeats, mut unheard, me) = (Heartbeats::default(), 0, self.0.config.id);
        let mut proposing: Option<tokio::task::JoinHandle<bool>> = None;
        let (mut heard, mut missed) = (Vec::new(), Vec::new());
        let (mut drift, mut fullness) = (clocks::Drift::default(), relief::Fullness::default());
        let watched = self.0.catalog.view().cell();
        let belongs = || self.0.catalog.view().peer(me).is_some_and(|me| me.cell == watched);
        while called.borrow().by_senior <= began && belongs() {
            let next = Instant::now() + ROUND;
            let view = self.0.catalog.view();
            let cell: Vec<_> = view.peers_of(view.cell()).map(|peer| peer.id).collect();
            let doubted = heartbeats.unheard(&self.0.net, &missed, self.among_lagging_peers(ROUND) - ROUND);
            let (mut answers, reached) = tokio::join!(
                biased;
                heartbeats.call(&self.0.net, &cell, next),
                opinions::reached_by_most(&self.0.net, &doubted, &heard),
            );
            let others = cell.iter().filter(|&&peer| peer != me && view.is_up(peer));
            (heard, missed) = others.partition(|peer| answers.contains_key(peer));
            answers.insert(me, self.answer_heartbeat(gauges));
            let view = self.0.catalog.view();
            let borne = self.among_lagging_peers(ROUND * DOWN_AFTER) - ROUND * DOWN_AFTER;
            let here = &heartbeats.present(&self.0.net, &view, &answers, borne) | &reached;
            // Too few clocks have been read. Those whom it does not reach get a detector of their own.
            if !reached.is_empty() && missed.len() > answers.len() {
                sleep_until(next).await;
                continue;
            }
            let present = cell.iter().filter_map(|id| Some((view.peer(*id)?, here.contains(id))));
            let debts = answers.values().flat_map(|answer| &answer.debts);
            for &(peer, debt) in debts.filter(|(peer, _)| !view.is_up(*peer) && !answers.contains_key(peer)) {
                liveness.lock().inherit(peer, debt);
            }
            liveness.lock().note_outages(view.away_with_their_zones());
            let Some(mut commands) = liveness.lock().record(present) else {
                unheard = if answers.len() < layout::DATA { unheard + 1 } else { 0 };
                if unheard == UNHEARD_ROUNDS {
                    return;
                }
                sleep_until(next).await;
                continue;
            };
            unheard = 0;
            stragglers.record(&Vec::from_iter(answers.iter().map(|(&peer, answer)| (peer, answer.timings))));
            // The heartbeats go on while the catalog is slow, or others would take over and be no quicker.
            if let Some(decided) = proposing.take_if(|proposals| proposals.is_finished())
                && !decided.await.unwrap_or(false)
            {
                return;
            }
            if proposing.is_none() {
                let mut leaving = liveness.lock().leaving(&view);
                commands.extend(stragglers.judge(&view, &mut leaving));
                commands.extend(planner.plan(&view, &leaving, Instant::now()));
                commands.extend(view.fold(settings.loose_stripes as usize));
                let unsteady = liveness.lock().unsteady();
                commands.extend(planner.rebalance(&view, &unsteady, &settings.catalog, Instant::now()));
                let reading = self.read_clocks(&view, &answers);
                let lacks_room =
                    purge::lacks_room(&view, |peer| answers.get(&peer).is_some_and(|it| it.is_full));
                let (tick, now) =
                    (reading.tick(&view, purger.least_age(lacks_room)), self.0.host.unadjusted_time());
                commands.extend(tick.map(|tick| Command::Tick(drift.count_in(tick, &reading, now))));
                commands.extend(reading.sure_time().into_iter().flat_map(|time| expiry::plan(&view, time)));
                commands.extend(purger.plan(&view, lacks_room));
                fullness.note(answers.iter().filter(|it| it.1.is_full).map(|it| *it.0), Instant::now());
                let relief = fullness.relief(liveness.lock().were_full());
                let carrying_out = self.clone().carry_out(view.recovered_at(), commands, leaving, relief);
                proposing = Some(tokio::spawn(carrying_out));
            }
            sleep_until(next).await;
        }
    }

    /// A wait that grows while the peers that do answer wait long for their cores. Silence alone never lengthens it, or a
    /// large loss would show late.
    fn among_lagging_peers(&self, wait: Duration) -> Duration {
        wait.mul_f32(self.0.net.usual().lag.div_duration_f32(HARMLESS_LAG).clamp(1.0, MOST_STRETCH)).max(wait)
    }

    fn read_clocks(&self, view: &View, answers: &BTreeMap<PeerId, Answer>) -> Reading {
        let (clock, now, pace) = (*view.clock(), Instant::now(), self.0.host.wall_clock_pace());
        let agreed = clocks::agreed_time(view, |peer| {
            answers.get(&peer).map(|it| it.clock_at(now, pace)).unwrap_or_default()
        });
        let passed = |answer: &Answer| {
            let lap = answer.lap.filter(|lap| lap.tick == clock.ticked)?;
            Some(lap.passed + (now - answer.call?.1))
        };
        // One monotonic clock that runs fast is not believed either.
        let passed = clocks::reached_by_most(answers.iter().map(|(peer, answer)| (peer, passed(answer))));
        let most = |says: fn(&Lap) -> bool| {
            answers.values().filter_map(|answer| answer.lap).filter(says).count() * 2 > answers.len()
        };
        let (is_first, is_steady) = (most(|lap| lap.is_first), most(|lap| lap.is_steady));
        let planned =
            self.0.config.settings.planned_at.and_then(|it| i64::try_from(it).ok()?.checked_mul(1_000_000));
        // If the cluster has been sure of an earlier time, then `init` ran on a clock that was ahead, and no lead is measured from it.
        let planned = planned.filter(|&planned| clock.sure_time().is_none_or(|sure| planned <= sure));
        let trash_period = Duration::from_millis(self.0.config.settings.trash_ms);
        Reading {
            clock,
            agreed,
            passed: passed.unwrap_or_default(),
            is_first,
            is_steady,
            pace,
            planned,
            trash_period,
        }
    }

    /// Proposes `commands`, and then what placement makes of the views that follow. Returns whether all were decided.
    /// It ends at any `recover` after the one that it was `planned_after`, which may have given up the reasons for `leaving`.
    async fn carry_out(
        self,
        planned_after: Option<Snapshot>,
        commands: Vec<Command>,
        leaving: Vec<PeerId>,
        relief: relief::Relief,
    ) -> bool {
        let (view, settings) = (|| self.0.catalog.view(), &self.0.config.settings.catalog);
        let propose = async |commands| {
            view().recovered_at() == planned_after
                && self.propose_all(commands).await
                && view().recovered_at() == planned_after
        };
        let mut decided = propose(commands).await;
        let leaving = plan::spared(&view(), &leaving);
        let view = || relief.view(view(), &leaving);
        // One at a time, since each changes who is the least loaded.
        for _ in 0..MOST_REGROUPINGS {
            let Some(command) = view().regroup(&leaving, settings).filter(|_| decided) else { break };
            decided = propose(vec![command]).await;
        }
        decided
            && propose(view().next_moves(&leaving)).await
            && propose(self.vacate_slots(&view(), &leaving).await).await
    }
}
