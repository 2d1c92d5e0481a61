//! A cell's warden calls the roll of its peers, records who is up and who stays slow, and decides where stripes should be.
//!
//! There is no election. Every command that a warden proposes is safe coming from anyone, so two wardens cost a few
//! messages, and none costs time. A peer that nobody has called for a while starts calling; it stops when a peer
//! with a lower id calls it, or when it cannot reach the catalog or most of its cell.

mod attendance;
mod plan;
mod stragglers;
mod vitals;

use std::time::Duration;

use catalog::{Command, View};
use futures::future::join_all;
use host::vital;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use self::attendance::Attendance;
use self::plan::Planner;
use self::stragglers::Stragglers;
use self::vitals::{Readings, Vitals};
use crate::Peer;

const ROUND: Duration = Duration::from_secs(1);
/// A peer waits this long for a call before it takes over, and a `STAGGER` more each time its rank doubles. So few
/// start at once, and yet someone soon does, however many of the first are dead.
const VACANCY: Duration = Duration::from_millis(2500);
const STAGGER: Duration = Duration::from_millis(400);

#[derive(Serialize, Deserialize)]
struct RollCall;

impl Request for RollCall {
    type Reply = Vitals;
    const NAME: &'static str = "roll call";
}

/// When this peer was last called by anyone, and by a peer with a lower id.
#[derive(Clone, Copy)]
struct Called {
    by_any: Instant,
    by_lower: Instant,
}

impl Peer {
    pub(crate) fn start_warden(&self) {
        let (me, now) = (self.0.config.id, Instant::now());
        let (sender, called) = watch::channel(Called { by_any: now, by_lower: now });
        let readings = self.start_probing();
        let told = readings.clone();
        self.0.net.serve(move |warden: PeerId, RollCall| {
            sender.send_modify(|called| {
                called.by_any = Instant::now();
                called.by_lower = if warden < me { called.by_any } else { called.by_lower };
            });
            std::future::ready(told.borrow().vitals())
        });
        tokio::spawn(vital(self.clone().stand_by(called, readings)));
    }

    async fn stand_by(self, called: watch::Receiver<Called>, readings: watch::Receiver<Readings>) {
        let mut since = Instant::now();
        loop {
            let (view, me) = (self.0.catalog.view(), self.0.config.id);
            let rank = view.peers_of(view.cell()).take_while(|peer| peer.id < me).count();
            let vacant = since.max(called.borrow().by_any) + VACANCY + STAGGER * (rank + 1).ilog2();
            if Instant::now() < vacant {
                sleep_until(vacant).await;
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
        let mut proposing: Option<tokio::task::JoinHandle<bool>> = None;
        while called.borrow().by_lower <= began && self.0.catalog.view().peer(self.0.config.id).is_some() {
            let next = Instant::now() + ROUND;
            let own = readings.borrow().vitals();
            let roll = self.call_roll(&self.0.catalog.view(), own).await;
            let view = self.0.catalog.view();
            let present = roll.iter().filter_map(|&(id, vitals)| Some((view.peer(id)?, vitals.is_some())));
            let Some(mut commands) = attendance.record(present) else { return };
            stragglers.record(&Vec::from_iter(roll.iter().filter_map(|&(id, vitals)| Some((id, vitals?)))));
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
                let without = attendance.unsteady();
                if view.relief(&without).is_some() {
                    commands.push(Command::Relieve { cell: view.cell(), without });
                }
                let peer = self.clone();
                proposing = Some(tokio::spawn(async move { peer.propose_all(commands).await }));
            }
            sleep_until(next).await;
        }
    }

    async fn call_roll(&self, view: &View, own: Vitals) -> Vec<(PeerId, Option<Vitals>)> {
        let call = async |id| match id == self.0.config.id {
            true => (id, Some(own)),
            false => (id, timeout(ROUND, self.0.net.call(id, RollCall)).await.ok().and_then(Result::ok)),
        };
        join_all(view.peers_of(view.cell()).map(|peer| call(peer.id))).await
    }
}
