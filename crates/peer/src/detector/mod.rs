//! A cell's failure detector sends its peers heartbeats, records who is up and who stays slow, and decides where stripes
//! should be and when they expire.
//!
//! There is no election. Every command that a detector proposes is safe coming from anyone, so two detectors cost a few
//! messages, and none costs time. A peer that nobody has called for a while starts calling; it stops when a more
//! senior peer calls it, or when it cannot reach the catalog or enough of its cell.

mod expiry;
mod heartbeat;
mod liveness;
mod plan;
mod probes;
mod stragglers;

use std::sync::Arc;
use std::time::Duration;

use catalog::{Command, seniority};
use host::vital;
use net::PeerId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use self::expiry::Expiry;
use self::heartbeat::{Answer, Heartbeat, Heartbeats};
use self::liveness::Liveness;
use self::plan::Planner;
use self::probes::Readings;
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
    expiry: Expiry,
}

fn rounds(time: Duration) -> u32 {
    (time.as_millis() / ROUND.as_millis()) as u32
}

impl Peer {
    pub(crate) fn start_detector(&self) {
        let (me, now) = (self.0.config.id, Instant::now());
        let (sender, called) = watch::channel(Called { by_any: now, by_senior: now });
        let readings = self.start_probing();
        let settings = self.0.config.settings;
        let waits = Waits {
            liveness: Arc::new(Mutex::new(Liveness::new(rounds(Duration::from_millis(settings.grace_ms))))),
            planner: Planner::new(Duration::from_millis(settings.stripe_age_ms)),
            expiry: Expiry::new(Duration::from_millis(settings.expiry_delay_ms)),
        };
        let (told, host, liveness) = (readings.clone(), self.0.host.clone(), waits.liveness.clone());
        let catalog = self.0.catalog.clone();
        self.0.net.serve(move |detector: PeerId, Heartbeat { is_new }| {
            catalog.was_called_by(detector);
            sender.send_modify(|called| {
                called.by_any = Instant::now();
                called.by_senior =
                    if seniority(detector) < seniority(me) { called.by_any } else { called.by_senior };
            });
            let debts = if is_new { liveness.lock().debts() } else { Vec::new() };
            std::future::ready(Answer { debts, ..Answer::new(told.borrow().timings(), host.wall_clock()) })
        });
        tokio::spawn(vital(self.clone().stand_by(called, readings, waits)));
    }

    async fn stand_by(
        self,
        called: watch::Receiver<Called>,
        readings: watch::Receiver<Readings>,
        mut waits: Waits,
    ) {
        self.0.catalog.placed().await;
        let (mut since, me) = (Instant::now(), seniority(self.0.config.id));
        let mut counted = since;
        loop {
            let view = self.0.catalog.view();
            let passed = rounds(counted.elapsed());
            counted += ROUND * passed;
            // A peer that was frozen has seen nothing.
            waits.liveness.lock().follow(view.peers_of(view.cell()), passed.min(LONGEST_NAP));
            let cell: Vec<_> = view.peers_of(view.cell()).map(|peer| seniority(peer.id)).collect();
            drop(view);
            let rank = cell.iter().filter(|&&other| other < me).count();
            let stagger = STAGGER.max(FIRST_CALL * cell.len() as u32);
            let wait = VACANCY + stagger * (rank + 1).ilog2();
            let vacant = || since.max(called.borrow().by_any) + wait;
            if Instant::now() < vacant() {
                sleep_until(vacant()).await;
            } else {
                self.watch_over_cell(&called, &readings, &mut waits).await;
                (since, counted) = (Instant::now(), Instant::now());
            }
        }
    }

    /// Returns when another peer should do it.
    async fn watch_over_cell(
        &self,
        called: &watch::Receiver<Called>,
        readings: &watch::Receiver<Readings>,
        Waits { liveness, planner, expiry }: &mut Waits,
    ) {
        let (settings, began) = (self.0.config.settings, Instant::now());
        let mut stragglers = Stragglers::new(
            rounds(Duration::from_millis(settings.slow_ms)),
            stragglers::marked(&self.0.catalog.view()),
        );
        let (mut heartbeats, mut unheard, me) = (Heartbeats::default(), 0, self.0.config.id);
        let mut proposing: Option<tokio::task::JoinHandle<bool>> = None;
        let watched = self.0.catalog.view().cell();
        let belongs = || self.0.catalog.view().peer(me).is_some_and(|me| me.cell == watched);
        while called.borrow().by_senior <= began && belongs() {
            let next = Instant::now() + ROUND;
            let view = self.0.catalog.view();
            let cell: Vec<_> = view.peers_of(view.cell()).map(|peer| peer.id).collect();
            let mut answers =
                heartbeats.call(&self.0.net, cell.iter().copied().filter(|&id| id != me), next).await;
            answers.insert(me, Answer::new(readings.borrow().timings(), self.0.host.wall_clock()));
            let view = self.0.catalog.view();
            let present = cell.iter().filter_map(|id| Some((view.peer(*id)?, answers.contains_key(id))));
            let debts = answers.values().flat_map(|answer| &answer.debts);
            for &(peer, debt) in debts.filter(|(peer, _)| !view.is_up(*peer) && !answers.contains_key(peer)) {
                liveness.lock().inherit(peer, debt);
            }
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
                let unsteady = liveness.lock().unsteady();
                commands.extend(planner.rebalance(&view, &unsteady, &settings.catalog, Instant::now()));
                let time = expiry::agreed_time(&view, |peer| Some(answers.get(&peer)?.clock));
                commands.extend(expiry.plan(&view, time, Instant::now()));
                proposing = Some(tokio::spawn(self.clone().carry_out(commands, leaving)));
            }
            sleep_until(next).await;
        }
    }

    /// Proposes `commands`, and then what placement makes of the views that follow. Returns whether all were decided.
    async fn carry_out(self, commands: Vec<Command>, leaving: Vec<PeerId>) -> bool {
        let (view, settings) = (|| self.0.catalog.view(), &self.0.config.settings.catalog);
        let mut decided = self.propose_all(commands).await;
        let leaving = plan::spared(&view(), &leaving);
        // One at a time, since each changes who is the least loaded.
        for _ in 0..MOST_REGROUPINGS {
            let Some(command) = view().regroup(&leaving, settings).filter(|_| decided) else { break };
            decided = self.propose_all(vec![command]).await;
        }
        decided && self.propose_all(plan::moves(&view(), &leaving)).await
    }
}
