//! A cell's warden calls the roll of its peers, records who is up and who stays slow, and decides where stripes should be.
//!
//! There is no election. Every command that a warden proposes is safe coming from anyone, so two wardens cost a few
//! messages, and none costs time. A peer that nobody has called for a while starts calling; it stops when a more
//! senior peer calls it, or when it cannot reach the catalog or most of its cell.

mod attendance;
mod plan;
mod roll;
mod stragglers;
mod vitals;

use std::time::Duration;

use catalog::{Command, seniority};
use host::vital;
use net::{Net, PeerId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use self::attendance::Attendance;
use self::plan::Planner;
use self::roll::{Roll, RollCall};
use self::stragglers::Stragglers;
use self::vitals::Readings;
use crate::Peer;

const ROUND: Duration = Duration::from_secs(1);
/// A peer waits this long for a call before it takes over, and a `STAGGER` more each time its rank doubles. So few
/// start at once, and yet someone soon does, however many of the first are dead.
const VACANCY: Duration = Duration::from_millis(2500);
const STAGGER: Duration = Duration::from_millis(400);
/// A new warden must first connect to each peer. In a large cell the stagger allows for that, or many would do so at once.
const FIRST_CALL: Duration = Duration::from_millis(10);
/// A warden gives up after so many rounds in a row in which most were silent.
const UNHEARD_ROUNDS: u32 = 5;

/// In one round.
const MOST_REGROUPINGS: usize = 16;

/// In how many rounds a peer that answers is called once. On a machine of many peers, the calls' packets would otherwise
/// be most of what they cost at rest.
fn spacing(net: &Net) -> u32 {
    if net.is_large() { 4 } else { 1 }
}

/// When this peer was last called by anyone, and by a more senior peer.
#[derive(Clone, Copy)]
struct Called {
    by_any: Instant,
    by_senior: Instant,
}

impl Peer {
    pub(crate) fn start_warden(&self) {
        let (me, now) = (self.0.config.id, Instant::now());
        let (sender, called) = watch::channel(Called { by_any: now, by_senior: now });
        let readings = self.start_probing();
        let told = readings.clone();
        self.0.net.serve(move |warden: PeerId, RollCall| {
            sender.send_modify(|called| {
                called.by_any = Instant::now();
                called.by_senior =
                    if seniority(warden) < seniority(me) { called.by_any } else { called.by_senior };
            });
            std::future::ready(told.borrow().vitals())
        });
        tokio::spawn(vital(self.clone().stand_by(called, readings)));
    }

    async fn stand_by(self, called: watch::Receiver<Called>, readings: watch::Receiver<Readings>) {
        self.0.catalog.placed().await;
        let (mut since, me) = (Instant::now(), seniority(self.0.config.id));
        loop {
            let view = self.0.catalog.view();
            let cell: Vec<_> = view.peers_of(view.cell()).map(|peer| seniority(peer.id)).collect();
            let vacancy = VACANCY + ROUND * (spacing(&self.0.net) - 1);
            drop(view);
            let rank = cell.iter().filter(|&&other| other < me).count();
            let stagger = STAGGER.max(FIRST_CALL * cell.len() as u32).max(self.0.net.patience() * 2);
            let wait = vacancy + stagger * (rank + 1).ilog2();
            let vacant = || since.max(called.borrow().by_any) + wait;
            if Instant::now() < vacant() {
                sleep_until(vacant()).await;
            } else {
                self.watch_over_cell(&called, &readings).await;
                since = Instant::now();
            }
        }
    }

    /// Returns when another peer should do it.
    async fn watch_over_cell(&self, called: &watch::Receiver<Called>, readings: &watch::Receiver<Readings>) {
        let (settings, began) = (self.0.config.settings, Instant::now());
        let rounds = |millis| (u128::from(millis) / ROUND.as_millis()) as u32;
        let mut attendance = Attendance::new(rounds(settings.grace_ms));
        let mut stragglers =
            Stragglers::new(rounds(settings.slow_ms), stragglers::marked(&self.0.catalog.view()));
        let mut planner = Planner::new(Duration::from_millis(settings.stripe_age_ms));
        let (mut roll, mut unheard, me) = (Roll::default(), 0, self.0.config.id);
        let mut proposing: Option<tokio::task::JoinHandle<bool>> = None;
        while called.borrow().by_senior <= began && self.0.catalog.view().peer(self.0.config.id).is_some() {
            let next = Instant::now() + ROUND;
            let view = self.0.catalog.view();
            let cell: Vec<_> = view.peers_of(view.cell()).map(|peer| peer.id).collect();
            let mut answers = roll
                .call(&self.0.net, cell.iter().copied().filter(|&id| id != me), spacing(&self.0.net), next)
                .await;
            answers.insert(me, readings.borrow().vitals());
            let view = self.0.catalog.view();
            let present = cell.iter().filter_map(|id| Some((view.peer(*id)?, answers.contains_key(id))));
            let Some(mut commands) = attendance.record(present) else {
                unheard += 1;
                if unheard == UNHEARD_ROUNDS {
                    return;
                }
                sleep_until(next).await;
                continue;
            };
            unheard = 0;
            stragglers.record(&Vec::from_iter(answers));
            // The roll goes on while the catalog is slow, or others would take over and be no quicker.
            if let Some(decided) = proposing.take_if(|proposals| proposals.is_finished())
                && !decided.await.unwrap_or(false)
            {
                return;
            }
            if proposing.is_none() {
                let mut leaving = attendance.leaving(&view);
                commands.extend(stragglers.judge(&view, &mut leaving));
                commands.extend(planner.plan(&view, &leaving, Instant::now()));
                proposing =
                    Some(tokio::spawn(self.clone().carry_out(commands, leaving, attendance.unsteady())));
            }
            sleep_until(next).await;
        }
    }

    /// Proposes `commands`, and then what placement makes of the views that follow. Returns whether all were decided.
    async fn carry_out(self, commands: Vec<Command>, leaving: Vec<PeerId>, unsteady: Vec<PeerId>) -> bool {
        let view = || self.0.catalog.view();
        let mut decided = self.propose_all(commands).await;
        // One at a time, since each changes who is the least loaded.
        for _ in 0..MOST_REGROUPINGS {
            let Some(command) = view().regroup(&leaving).filter(|_| decided) else { break };
            decided = self.propose_all(vec![command]).await;
        }
        let mut moves = plan::moves(&view(), &leaving);
        moves.extend(view().relief(&unsteady));
        decided && self.propose_all(moves).await
    }
}
