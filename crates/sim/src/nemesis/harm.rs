//! The single harms that faults are made of, and the record of who is impaired by them.

use futures::future::join_all;
use net::PeerId;

use super::{MOST_LOSSES, Nemesis};
use crate::disk::Image;
use crate::wires::{Condition, Link};
use crate::world::Millis;

/// How long the others may take to notice that a peer answers again.
const CONVALESCENCE: Millis = 1500;

/// What a peer comes back with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blow {
    Kill,
    PowerLoss,
    /// The power fails between two of its next changes to the disk.
    PowerLossWhileWriting,
    OldDisk,
    EmptyDisk,
    /// A copy of another peer's disk, alone or laid over its own.
    CopiedDisk,
}

pub const BLOWS: [Blow; 6] = [
    Blow::Kill,
    Blow::PowerLoss,
    Blow::PowerLossWhileWriting,
    Blow::OldDisk,
    Blow::EmptyDisk,
    Blow::CopiedDisk,
];
pub const LOSSES: [Blow; 3] = [Blow::OldDisk, Blow::EmptyDisk, Blow::CopiedDisk];

impl Nemesis<'_> {
    pub(super) async fn strike_all(&self, victims: &[PeerId], blows: &[Blow], downtime: impl Fn() -> Millis) {
        let strikes = victims.iter().map(|&peer| self.strike(peer, self.dice.pick(blows), downtime()));
        self.impairing(victims, join_all(strikes)).await;
    }

    async fn strike(&self, peer: PeerId, blow: Blow, downtime: Millis) {
        let (world, dice) = (self.world, &self.dice);
        let blow = if LOSSES.contains(&blow) && !self.may_lose(peer) { Blow::PowerLoss } else { blow };
        tracing::warn!(%peer, ?blow, downtime);
        match blow {
            Blow::Kill => world.kill(peer),
            Blow::PowerLoss => world.cut_power(peer),
            Blow::PowerLossWhileWriting => {
                let powered = world.site(peer).process.as_ref().map(|process| process.powered.clone());
                powered.into_iter().for_each(|it| world.site(peer).disk.cut_power_after(dice.scale(20), it));
                world.sleep(600).await;
                world.cut_power(peer);
            }
            Blow::OldDisk => {
                let backups = &self.backups.borrow()[&peer];
                let age = dice.scale(backups.len() as u64 + 1) as usize;
                world.swap_disk(peer, backups[backups.len() - 1 - age].clone());
            }
            Blow::EmptyDisk => world.swap_disk(peer, Image::new()),
            Blow::CopiedDisk => {
                let own = dice.one_in(2).then(|| world.site(peer).disk.after_power_loss());
                let copy = world.site(world.any_peer()).disk.after_power_loss();
                world.swap_disk(peer, own.into_iter().flatten().chain(copy).collect());
            }
        }
        world.sleep(downtime).await;
        tracing::warn!(%peer, "starts");
        world.start(peer);
    }

    pub(super) fn rot(&self, peer: PeerId) {
        if self.may_lose(peer) {
            self.rotten.borrow_mut().insert(peer);
            (0..=self.dice.scale(8)).for_each(|_| self.world.site(peer).disk.rot());
        }
    }

    fn may_lose(&self, peer: PeerId) -> bool {
        let mut losses = self.losses.borrow_mut();
        let allowed = losses.contains_key(&peer) || losses.len() < MOST_LOSSES as usize;
        if allowed && let Some(earlier) = losses.insert(peer, self.impair(peer)) {
            self.relieve(earlier);
        }
        allowed
    }

    pub(super) async fn pause_until(&self, victims: &[PeerId], end: impl Future) {
        let set = |peer, change: fn(u32) -> u32| {
            self.world.site(peer).process.iter_mut().for_each(|it| it.pauses = change(it.pauses));
        };
        victims.iter().for_each(|&peer| set(peer, |pauses| pauses + 1));
        end.await;
        victims.iter().for_each(|&peer| set(peer, |pauses| pauses.saturating_sub(1)));
    }

    pub(super) async fn slow_down(&self, victims: &[PeerId], span: Millis) {
        let set = |peer, by| self.world.site(peer).process.iter().for_each(|process| process.slow_down(by));
        victims.iter().for_each(|&peer| set(peer, 20 + self.dice.scale(2000)));
        self.world.sleep(span).await;
        victims.iter().for_each(|&peer| set(peer, 0));
    }

    pub(super) async fn fill_disks(&self, victims: &[PeerId], span: Millis) {
        let disks: Vec<_> = victims.iter().map(|&peer| self.world.site(peer).disk.clone()).collect();
        disks.iter().for_each(|disk| disk.set_full(true));
        self.world.sleep(span).await;
        disks.iter().for_each(|disk| disk.set_full(false));
    }

    /// Those between the victims and the rest: outward, inward or both.
    pub(super) fn links_of(&self, victims: &[PeerId]) -> Vec<Link> {
        let ways = self.dice.pick(&[0..1, 1..2, 0..2]);
        let others = self.world.peers().filter(|peer| !victims.contains(peer));
        let pairs = others.flat_map(|other| victims.iter().map(move |&it| [(it, other), (other, it)]));
        pairs.flat_map(|both| both[ways.clone()].to_vec()).collect()
    }

    pub(super) async fn worsen(&self, links: Vec<Link>, by: Condition, span: Millis) {
        self.worsen_until(links, by, self.world.sleep(span)).await;
    }

    pub(super) async fn worsen_until(&self, links: Vec<Link>, by: Condition, end: impl Future) {
        links.iter().for_each(|&link| self.world.wires.lock().worsen(link, by));
        end.await;
        let back = Condition { cuts: -by.cuts, delay: -by.delay };
        links.iter().for_each(|&link| self.world.wires.lock().worsen(link, back));
    }

    /// Records the victims as impaired from now until, after `fault`, they have answered again for a while.
    pub(super) async fn impairing(&self, victims: &[PeerId], fault: impl Future) {
        let impairments: Vec<_> = victims.iter().map(|&peer| (peer, self.impair(peer))).collect();
        fault.await;
        let recover = async |(peer, impairment)| {
            let answers = async {
                while !self.world.execute(peer, "SELECT 1").await {
                    self.world.sleep(500).await;
                }
            };
            // A peer that never answers again is for the end of the run to report.
            if self.world.within(30_000, answers).await.is_some() {
                self.relieve(impairment);
            }
        };
        join_all(impairments.into_iter().map(recover)).await;
    }

    pub fn impair(&self, peer: PeerId) -> usize {
        let impairments = &mut self.world.history.borrow_mut().impairments;
        impairments.push((peer, self.world.now()..Millis::MAX));
        impairments.len() - 1
    }

    pub(super) fn relieve(&self, impairment: usize) {
        self.world.history.borrow_mut().impairments[impairment].1.end = self.world.now() + CONVALESCENCE;
    }
}
