//! A run in a cluster of zones. Zones go out one at a time, and all peers are restarted in batches, and clients of the other peers must
//! hardly notice either. Then peers are restarted among all other faults, through which the usual promises must hold.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::future::{join, join_all, join4};
use net::PeerId;
use peer::Peer;

use crate::clients::{PATIENCE, order_at};
use crate::dice::Dice;
use crate::history::{Ask, History, Send};
use crate::nemesis::Nemesis;
use crate::table::Question;
use crate::world::{Design, Millis, World, settings};

/// More than a stripe can lose, and the first zone has as many of the first voters.
const PEERS_A_ZONE: u32 = 5;
const WRITERS: usize = 6;
const MOST_BATCHES: usize = 20;
const LONGEST_PAUSE: Millis = 5000;

/// Peers fill the zones in this `order`.
fn zone_of(peer: PeerId, order: &[PeerId]) -> String {
    format!("zone-{}", order.iter().take_while(|&&other| other != peer).count() / PEERS_A_ZONE as usize)
}

impl World {
    pub fn of_zones(seed: u64) -> World {
        let dice = Dice::new(seed);
        let (zones, cells) = dice.pick(&[(7, 1), (7, 1), (12, 2)]);
        let peers = zones * PEERS_A_ZONE;
        let mut settings = settings(&dice, peers);
        settings.catalog.cell_size = peers / cells;
        World::of(seed, dice, Design { peers, newcomers: 0, settings, clocks: None })
    }

    pub async fn play_with_zones(&self) {
        let nemesis = Nemesis::new(self);
        let outcome = async {
            let mut order = Vec::from_iter(self.peers());
            let are_named_later = self.dice.one_in(2);
            for peer in self.peers().filter(|_| !are_named_later) {
                self.site(peer).config.zone = zone_of(peer, &order).parse().ok();
            }
            self.found().await?;
            let founded = self.whole().await?;
            self.switch(None, self.now() + 3000).await;
            if are_named_later {
                // By chance a zone hardly ever has five of a group's members, and no fragment would have to move.
                if self.dice.one_in(2) {
                    order.sort_by_cached_key(|&peer| !self.has_had_pieces(peer));
                }
                self.name_zones(&order).await?;
            }
            for member in [order[0], self.any_peer()] {
                self.spread().await?;
                let zone = Vec::from_iter(
                    self.peers().filter(|&peer| zone_of(peer, &order) == zone_of(member, &order)),
                );
                self.unnoticed(nemesis.lose_zone(&zone)).await;
            }
            self.spread().await?;
            self.unnoticed(self.roll_out(&nemesis)).await?;
            let until = self.now() + 10_000;
            let clients = join(self.switch(Some("north"), until), self.analyst(until));
            join(clients, join(nemesis.rage(until), nemesis.restart_at_random(until))).await;
            self.heal(&nemesis).await?;
            self.read_back(founded).await
        };
        let stuck = outcome.await.err();
        self.history.borrow_mut().stuck = stuck;
    }

    fn has_had_pieces(&self, peer: PeerId) -> bool {
        self.site(peer).disk.sizes().keys().any(|file| file.starts_with("definitions/"))
    }

    async fn name_zones(&self, order: &[PeerId]) -> Result<(), String> {
        let name = async || {
            let zones =
                BTreeMap::from_iter(self.peers().map(|peer| (peer.to_string(), zone_of(peer, order))));
            let name = |peer: Peer| async move { peer.set_zones(order_at(&peer).await?, zones).await };
            self.request(self.any_peer(), PATIENCE, name).await?.ok().map(drop)
        };
        self.eventually("the zones are named", name).await
    }

    /// Waits as an operator would, for the word of the status.
    async fn spread(&self) -> Result<(), String> {
        self.whole().await?;
        let spread = async || {
            let zones = self.status(self.any_peer()).await?.zones;
            (!zones.is_empty() && zones.iter().all(|zone| zone.can_be_lost)).then_some(())
        };
        self.eventually("any zone can be lost", spread).await
    }

    async fn roll_out(&self, nemesis: &Nemesis<'_>) -> Result<(), String> {
        let mut left = Vec::from_iter(self.peers());
        for _ in 0..MOST_BATCHES {
            let batch = self.batches(&left).await?.remove(0);
            nemesis.restart_in_order(&batch).await;
            left.retain(|peer| !batch.contains(peer));
            if left.is_empty() {
                return Ok(());
            }
        }
        Err(format!("{left:?} are left after {MOST_BATCHES} batches"))
    }

    async fn batches(&self, only: &[PeerId]) -> Result<Vec<Vec<PeerId>>, String> {
        let plan = async || {
            let only = Vec::from_iter(only.iter().map(PeerId::to_string));
            let plan = |peer: Peer| async move { peer.plan_rollout(only).await };
            self.request(self.any_peer(), PATIENCE, plan).await?.ok().filter(|plan| plan.held_back.is_empty())
        };
        let batches = self.eventually("no peer is held back", plan).await?.batches;
        let ids = |batch: &Vec<peer::Whereabouts>| {
            Vec::from_iter(self.peers().filter(|peer| batch.iter().any(|it| it.id == peer.to_string())))
        };
        Ok(batches.iter().map(ids).collect())
    }

    /// Asks and appends throughout `event`, at the peers that it spares.
    async fn unnoticed<T>(&self, event: impl Future<Output = T>) -> T {
        let (began, is_over) = (self.now(), Cell::new(false));
        let spared = || {
            let impaired = self.history.borrow().impaired_during(&(self.now()..self.now()));
            self.dice.pick(&Vec::from_iter(self.peers().filter(|peer| !impaired.contains(peer))))
        };
        let ask = async || {
            while !is_over.get() {
                let question = Question::draw(&self.dice, self.now());
                self.ask(spared(), Ask { question, snapshot: None, routing: Default::default() }).await;
                self.sleep(self.dice.roll(10..1000)).await;
            }
        };
        let append = async || {
            while !is_over.get() {
                self.append(spared(), Send { batch: self.new_batch(None), superseded: false }).await;
                self.sleep(self.dice.roll(10..600)).await;
            }
        };
        let event = async { (event.await, is_over.set(true)).0 };
        let (outcome, ..) = join4(event, ask(), ask(), join_all((0..WRITERS).map(|_| append()))).await;
        self.history.borrow_mut().planned_for.push(began..self.now());
        outcome
    }
}

/// While a zone is out or a batch restarts, every query at another peer is answered, and nothing pauses for long.
pub fn unnoticed(history: &History) -> Option<String> {
    history.planned_for.iter().find_map(|span| {
        let mut queries = history.queries.iter().filter(|query| span.contains(&query.time.start));
        let failed = queries.find(|query| {
            (query.success().is_none() || query.time.end - query.time.start > LONGEST_PAUSE)
                && !history.impaired_during(&query.time).contains(&query.peer)
        });
        let acks = history.acks().map(|(append, _)| append.time.end).filter(|time| span.contains(time));
        let times = Vec::from_iter([span.start].into_iter().chain(acks).chain([span.end]));
        let pause = times.windows(2).find(|pair| pair[1] - pair[0] > LONGEST_PAUSE);
        let failed =
            failed.map(|it| format!("a query at {} in {:?} ms got {:?}", it.peer, it.time, it.error()));
        let mut appends = history.appends.iter().filter(|it| span.contains(&it.time.start));
        let slow = appends.find(|it| {
            it.time.end - it.time.start > LONGEST_PAUSE
                && !history.impaired_during(&it.time).contains(&it.peer)
        });
        failed
            .or(slow.map(|it| {
                format!("an append at {} took {:?} ms, and got {:?}", it.peer, it.time, it.error())
            }))
            .or(pause.map(|pause| format!("no append was acknowledged in {pause:?} ms")))
    })
}
