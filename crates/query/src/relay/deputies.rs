//! A feeder that is relaying already, or has been slow at it, hands a new round to one of its *deputies*.
//!
//! A round is hundreds of calls on its relay's one I/O thread, so three feeders would be the limit of a whole cell. Roots
//! still ask only the feeders. Those know who is busy, and can send a deputy the catalog's news in the write that has the round.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use catalog::View;
use futures::FutureExt;
use host::Account;
use net::{Health, Meter, PeerId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::paces::Paces;
use crate::Node;
use crate::error::Failure;
use crate::failover::first_of;
use crate::merge::Gathered;
use crate::protocol::{Aim, Round};

/// Of each feeder.
const DEPUTIES: usize = 3;

#[derive(Default)]
pub(crate) struct Duties {
    /// The rounds that roots have given this peer, and who relays each.
    open: Mutex<BTreeMap<Account, PeerId>>,
    paces: Mutex<Paces>,
}

struct Duty<'a>(&'a Duties, Account);

impl Drop for Duty<'_> {
    fn drop(&mut self) {
        self.0.open.lock().remove(&self.1);
    }
}

impl Duties {
    fn rounds_of(&self, relay: PeerId) -> usize {
        self.open.lock().values().filter(|&&other| other == relay).count()
    }
}

/// The deputies of all the feeders of the view's cell, dealt to those in turn. Voters have other work.
pub(crate) fn deputies(view: &View, voters: &[PeerId]) -> Vec<PeerId> {
    let feeders = view.feeders(view.cell());
    let others = view.peers_of(view.cell()).filter(|peer| peer.up && !peer.stopping).map(|peer| peer.id);
    let mut others = Vec::from_iter(others.filter(|peer| !feeders.contains(peer) && !voters.contains(peer)));
    // The failure detector is at the front of this order, and the feeders are at its end.
    others.sort_by_cached_key(|&peer| std::cmp::Reverse(catalog::seniority(peer)));
    others.truncate(feeders.len() * DEPUTIES);
    others
}

impl Round {
    /// Relays it for `root`, here or at a deputy.
    pub(super) async fn relay_or_hand_on(
        &self,
        node: &Node,
        view: &Arc<View>,
        root: PeerId,
    ) -> Result<Gathered, Failure> {
        let (me, account, duties) = (node.net.me(), self.account(), &node.duties);
        let on_duty = duties.open.lock().get(&account).copied();
        let (relay, duty) = match self.aim {
            // The root wants to know how the peer fares that has the round.
            Aim::Census => (on_duty.unwrap_or(me), None),
            Aim::Read if on_duty.is_none() => {
                let relay = self.soonest(node, view, root);
                duties.open.lock().insert(account, relay);
                (relay, Some(Duty(duties, account)))
            }
            Aim::Read | Aim::SecondOpinion => (me, None),
        };
        let began = Instant::now();
        let gathered =
            if relay == me { self.relay(node, view).await? } else { self.hand_on(node, view, relay).await? };
        if duty.is_some() && !self.origin.options.background {
            duties.paces.lock().note(relay, began.elapsed(), Instant::now());
        }
        Ok(gathered)
    }

    /// Takes the round back if the deputy stalls or fails.
    async fn hand_on(&self, node: &Node, view: &Arc<View>, relay: PeerId) -> Result<Gathered, Failure> {
        let (me, account, duties) = (node.net.me(), self.account(), &node.duties);
        let (meter, began) = (&Meter::default(), Instant::now());
        let ask = |relay, _: &[PeerId]| async move {
            if relay != me {
                return node.net.call_metered(relay, self.clone(), meter).await?;
            }
            duties.open.lock().entry(account).and_modify(|on_duty| *on_duty = me);
            self.repeated_after(began.elapsed()).relay(node, view).await
        };
        let (relays, _offered) = ([relay, me], node.maps.offer(&self.job));
        let mut gathered = tokio::select! {
            biased;
            never = node.catalog.send_news([(relay, self.needed_view())]).then(|()| pending()) => never,
            gathered = Box::pin(first_of(&relays, ask, |relay| node.net.stalled(relay))) => gathered?,
        };
        gathered.report.network_bytes += meter.total();
        Ok(gathered)
    }

    /// A round stays here if the root has chosen this very peer for it: as a second relay, or for a later page. So does one
    /// that comes from a feeder of this cell, which may have handed it on already.
    fn soonest(&self, node: &Node, view: &View, root: PeerId) -> PeerId {
        let me = node.net.me();
        if self.is_repeated || self.ask.page() > 0 || view.cell() != self.cell {
            return me;
        }
        let feeders = view.feeders(self.cell);
        let Some(place) = feeders.iter().position(|&it| it == me).filter(|_| !feeders.contains(&root)) else {
            return me;
        };
        let own = deputies(view, &node.catalog.voters()).into_iter().skip(place).step_by(feeders.len());
        let fit = own.filter(|&deputy| node.net.health(deputy) == Health::Up);
        let relays = Vec::from_iter([me].into_iter().chain(fit).map(|it| (it, node.duties.rounds_of(it))));
        node.duties.paces.lock().soonest(&relays, Instant::now()).unwrap_or(me)
    }
}
