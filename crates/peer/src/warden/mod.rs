//! A cell's warden calls the roll of its peers, records who is up, and decides where stripes should be.
//!
//! There is no election. Every command that a warden proposes is safe coming from anyone, so two wardens cost a few
//! messages, and none costs time. A peer that nobody has called for a while starts calling; it stops when a peer
//! with a lower id calls it, or when it cannot reach the catalog or most of its cell.

mod attendance;
mod plan;

use std::time::Duration;

use catalog::View;
use futures::future::join_all;
use host::vital;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use self::attendance::Attendance;
use self::plan::Planner;
use crate::Peer;

const ROUND: Duration = Duration::from_secs(1);
/// A peer waits this long for a call before it takes over, and a `STAGGER` more each time its rank doubles. So few
/// start at once, and yet someone soon does, however many of the first are dead.
const VACANCY: Duration = Duration::from_millis(2500);
const STAGGER: Duration = Duration::from_millis(400);

#[derive(Serialize, Deserialize)]
struct RollCall;

impl Request for RollCall {
    type Reply = ();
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
        self.0.net.serve(move |warden: PeerId, RollCall| {
            sender.send_modify(|called| {
                called.by_any = Instant::now();
                called.by_lower = if warden < me { called.by_any } else { called.by_lower };
            });
            async {}
        });
        tokio::spawn(vital(self.clone().stand_by(called)));
    }

    async fn stand_by(self, called: watch::Receiver<Called>) {
        let mut since = Instant::now();
        loop {
            let (view, me) = (self.0.catalog.view(), self.0.config.id);
            let rank = view.peers_of(view.cell()).take_while(|peer| peer.id < me).count();
            let vacant = since.max(called.borrow().by_any) + VACANCY + STAGGER * (rank + 1).ilog2();
            if Instant::now() < vacant {
                sleep_until(vacant).await;
            } else {
                self.watch_over_cell(&called).await;
                since = Instant::now();
            }
        }
    }

    /// Returns when another peer should do it.
    async fn watch_over_cell(&self, called: &watch::Receiver<Called>) {
        let (settings, began) = (self.0.config.settings, Instant::now());
        let grace = Duration::from_millis(settings.grace_ms);
        let mut attendance = Attendance::new((grace.as_millis() / ROUND.as_millis()) as u32);
        let mut planner = Planner::new(Duration::from_millis(settings.stripe_age_ms));
        let mut proposing: Option<tokio::task::JoinHandle<bool>> = None;
        while called.borrow().by_lower <= began && self.0.catalog.view().peer(self.0.config.id).is_some() {
            let next = Instant::now() + ROUND;
            let roll = self.call_roll(&self.0.catalog.view()).await;
            let view = self.0.catalog.view();
            let roll = roll.iter().filter_map(|&(id, here)| Some((view.peer(id)?, here)));
            let Some(mut commands) = attendance.record(roll) else { return };
            // The roll goes on while the catalog is slow, or others would take over and be no quicker.
            if let Some(decided) = proposing.take_if(|proposals| proposals.is_finished())
                && !decided.await.unwrap_or(false)
            {
                return;
            }
            if proposing.is_none() {
                commands.extend(planner.plan(&view, &attendance.leaving(&view), Instant::now()));
                let peer = self.clone();
                proposing = Some(tokio::spawn(async move { peer.propose_all(commands).await }));
            }
            sleep_until(next).await;
        }
    }

    async fn call_roll(&self, view: &View) -> Vec<(PeerId, bool)> {
        let (net, me) = (&self.0.net, self.0.config.id);
        let call =
            |id| async move { (id, id == me || timeout(ROUND, net.call(id, RollCall)).await == Ok(Ok(()))) };
        join_all(view.peers_of(view.cell()).map(|peer| call(peer.id))).await
    }
}
