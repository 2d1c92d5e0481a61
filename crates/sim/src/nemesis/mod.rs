//! The faults. Any number of peers may crash, freeze or be cut off at once, but only four may have lost data.
//!
//! A peer stops counting among those four on the word of the cluster's own status, as it would for an operator.
//! Each fault mends what it broke, and faults overlap freely.

mod deaf;
mod given_up;
mod harm;
mod lost_log;
mod old_logs;
mod zones;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use catalog::VOTERS;
use futures::future::{join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use net::PeerId;
use peer::Status;

use self::harm::{BLOWS, Blow, LOSSES};
use crate::dice::Dice;
use crate::disk::Image;
use crate::wires::Condition;
use crate::world::{Millis, World};

const MOST_LOSSES: u64 = 4;
/// Longer than voters that have restarted wait for a silent one.
const OUTWAITED: Range<Millis> = 13_000..22_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Pause,
    Partition,
    /// Some links all over the cluster are cut.
    Fray,
    SlowLinks,
    SlowMachine,
    Reset,
    FullDisk,
    Rot,
    Blackout,
    /// Four disks are lost the moment after an acknowledgement.
    Ambush,
    /// A bare quorum of the voters commits. Then some of it forgets, and all the rest lose power.
    Amnesia,
    /// Likewise, but some who remember stay on, so that there may be a quorum without the others.
    Desertion,
    /// Four disks are lost while fragments move.
    Drain,
}

pub struct Nemesis<'a> {
    world: &'a World,
    dice: Dice,
    backups: RefCell<BTreeMap<PeerId, Vec<Image>>>,
    /// The peers that have lost data, each with its impairment in the history.
    losses: RefCell<BTreeMap<PeerId, usize>>,
    /// Those of them that never stop counting, since status cannot know of rot that nothing has read yet.
    rotten: RefCell<BTreeSet<PeerId>>,
    /// The leader first, as the last status had them.
    voters: RefCell<Vec<PeerId>>,
}

impl<'a> Nemesis<'a> {
    pub fn new(world: &'a World) -> Self {
        let voters = RefCell::new(world.peers().take(VOTERS).collect());
        let (backups, losses, rotten) = Default::default();
        Nemesis { world, dice: world.dice.fork(), backups, losses, rotten, voters }
    }

    /// Returns once every fault is mended. A run has only some kinds, or the loud ones would drown the rest.
    pub async fn rage(&self, until: Millis) {
        use Fault::*;
        let common = [Crash, Crash, Pause, Partition, Fray, SlowLinks, SlowMachine, Reset, FullDisk, Rot];
        let kinds = common.into_iter().chain([Blackout, Ambush, Amnesia, Desertion, Drain]);
        let (kinds, gap) = (self.dice.some(self.dice.roll(2..8), kinds), self.dice.pick(&[2500, 5000, 9000]));
        let (mut faults, mut at) = (FuturesUnordered::new(), self.dice.roll(300..3000));
        while self.world.now() + at < until {
            let fault = self.dice.pick(&kinds);
            faults.push(async move {
                self.world.sleep(at).await;
                self.inflict(fault).await;
            });
            at += self.dice.roll(0..gap);
        }
        let faults = async { while faults.next().await.is_some() {} };
        join(faults, self.watch(until)).await;
    }

    /// Crashes while the cluster is being founded.
    pub async fn stumble(&self) {
        self.world.sleep(self.dice.scale(2500)).await;
        self.strike_all(&self.victims(self.dice.scale(15)), &BLOWS[..3], || self.dice.scale(2000)).await;
    }

    /// Returns once they answer again, or should long have.
    pub async fn cut_power(&self, victims: &[PeerId]) {
        tracing::warn!(?victims, "the power fails");
        self.strike_all(victims, &[Blow::PowerLoss], || self.dice.scale(4000)).await;
    }

    /// Cuts off some voters, often the leader, until `check` has run at another peer. The other voters restart
    /// meanwhile, some with lost disks, so that the two kinds make four.
    pub async fn strand_voters<T>(&self, check: impl AsyncFn(PeerId) -> T) -> T {
        let (world, dice) = (self.world, &self.dice);
        if let Some(status) = world.status(world.any_running()).await {
            self.note_voters(&status);
        }
        self.back_up();
        world.sleep(dice.scale(2000)).await;
        let mut voters = self.voters.borrow().clone();
        voters.rotate_left(dice.pick(&[0, 0, 1]));
        let (stranded, others) = voters.split_at(dice.roll(1..MOST_LOSSES + 1) as usize);
        let (lost, sound) = others.split_at(MOST_LOSSES as usize - stranded.len());
        let restarting = dice.some(dice.roll(1..6), sound.iter().copied());
        tracing::warn!(?stranded, ?lost, ?restarting, "voters are stranded");
        let rest: Vec<_> = world.running().into_iter().filter(|peer| !stranded.contains(peer)).collect();
        let links = stranded.iter().flat_map(|&one| rest.iter().flat_map(move |&it| [(one, it), (it, one)]));
        let mut outcome = None;
        let meanwhile = async {
            join(self.strike_all(lost, &LOSSES, || dice.scale(2000)), self.cut_power(&restarting)).await;
            outcome = Some(check(dice.pick(&rest)).await);
        };
        let cut = self.worsen_until(links.collect(), Condition { cuts: 1, delay: 0 }, meanwhile);
        self.impairing(stranded, cut).await;
        outcome.expect("the cut lasts until the check has run")
    }

    fn note_voters(&self, status: &Status) {
        let named = |name: &String| self.world.peers().find(|peer| peer.to_string() == *name);
        let mut voters: Vec<_> = status.catalog.voters.iter().filter_map(named).collect();
        voters.sort_by_key(|voter| Some(voter.to_string()) != status.catalog.leader);
        self.voters.replace(voters);
    }

    /// Ends these peers for good.
    pub fn destroy(&self, victims: &[PeerId]) {
        tracing::warn!(?victims, "destroyed");
        for &peer in victims {
            self.impair(peer);
            self.world.swap_disk(peer, Image::new());
        }
    }

    /// Takes the cluster's word that all is whole again, once any rot must have been scrubbed out.
    pub fn forgive(&self) {
        self.losses.borrow_mut().clear();
        let now = self.world.now();
        let impairments = &mut self.world.history.borrow_mut().impairments;
        impairments.iter_mut().for_each(|(_, time)| time.end = time.end.min(now));
    }

    pub fn has_rotted(&self) -> bool {
        !self.rotten.borrow().is_empty()
    }

    async fn watch(&self, until: Millis) {
        while self.world.now() < until {
            self.back_up();
            let lost = self.losses.borrow().clone();
            if let Some(status) = self.world.status(self.world.any_peer()).await {
                self.note_voters(&status);
                if status.stripes.degraded == 0 && status.catalog.complete {
                    let mut losses = self.losses.borrow_mut();
                    let repaired = losses.extract_if(.., |peer, loss| {
                        lost.get(peer) == Some(loss) && !self.rotten.borrow().contains(peer)
                    });
                    repaired.for_each(|(_, loss)| self.relieve(loss));
                }
            }
            self.world.sleep(1000).await;
        }
    }

    fn back_up(&self) {
        for peer in self.world.peers() {
            let image = self.world.site(peer).disk.after_power_loss();
            self.backups.borrow_mut().entry(peer).or_default().push(image);
        }
    }

    /// Half of the time they are voters, and then often the leader.
    fn victims(&self, count: u64) -> Vec<PeerId> {
        let voters = self.voters.borrow().clone();
        match self.dice.roll(0..4) {
            0 => voters.into_iter().take(count as usize).collect(),
            1 => self.dice.some(count, voters),
            _ => self.dice.some(count, self.world.peers()),
        }
    }

    fn span(&self) -> Millis {
        if self.dice.one_in(3) { self.dice.scale(2000) } else { self.dice.roll(500..9000) }
    }

    async fn inflict(&self, fault: Fault) {
        let (world, dice, span) = (self.world, &self.dice, self.span());
        let victims = self.victims(dice.pick(&[1, 1, 1, 2, 2, 3, 4, 4, 5, 7]));
        tracing::warn!(?fault, ?victims, span);
        let cut = Condition { cuts: 1, delay: 0 };
        match fault {
            Fault::Crash => self.strike_all(&victims, &BLOWS, || self.span()).await,
            Fault::Pause => self.impairing(&victims, self.pause_until(&victims, world.sleep(span))).await,
            Fault::Partition => {
                self.impairing(&victims, self.worsen(self.links_of(&victims), cut, span)).await
            }
            Fault::Fray => {
                let links: Vec<_> =
                    (0..dice.scale(60)).map(|_| (world.any_peer(), world.any_peer())).collect();
                let ends: Vec<_> = links.iter().flat_map(|&(from, to)| [from, to]).collect();
                self.impairing(&ends, self.worsen(links, cut, span)).await;
            }
            Fault::SlowLinks => {
                let slow = Condition { cuts: 0, delay: 10 + dice.scale(2000) as i64 };
                self.impairing(&victims, self.worsen(self.links_of(&victims), slow, span)).await;
            }
            Fault::SlowMachine => self.impairing(&victims, self.slow_down(&victims, span)).await,
            Fault::Reset => {
                let reset = async { victims.iter().for_each(|&peer| world.wires.lock().reset(peer)) };
                self.impairing(&victims, reset).await;
            }
            Fault::FullDisk => self.impairing(&victims, self.fill_disks(&victims, span)).await,
            Fault::Rot => victims.iter().for_each(|&peer| self.rot(peer)),
            Fault::Blackout => {
                let everyone = dice.some(u64::MAX, world.peers());
                self.strike_all(&everyone, &BLOWS[1..], || dice.scale(4000)).await;
            }
            Fault::Ambush => self.ambush(victims[0]).await,
            Fault::Amnesia => self.amnesia(u64::MAX, &[3000..6000, OUTWAITED]).await,
            Fault::Desertion => self.amnesia(dice.roll(3..10), &[OUTWAITED]).await,
            Fault::Drain => self.drain(&victims, span).await,
        }
    }

    async fn ambush(&self, straggler: PeerId) {
        let ambush = async {
            self.world.sleep(self.dice.scale(300)).await;
            self.next_ack().await;
            let (straggler, four) = ([straggler], self.victims(MOST_LOSSES));
            let losses = self.strike_all(&four, &LOSSES, || self.span());
            join(losses, self.strike_all(&straggler, &[Blow::PowerLoss], || self.span())).await;
        };
        join(self.impairing(&[straggler], self.slow_down(&[straggler], 1000)), ambush).await;
    }

    /// So many of those who remember are `absent`, each for one of the `downtimes`.
    async fn amnesia(&self, absent: u64, downtimes: &[Range<Millis>]) {
        let (dice, voters) = (&self.dice, self.voters.borrow().clone());
        let (quorum, ignorant) = voters.split_at(voters.len().min(VOTERS - MOST_LOSSES as usize));
        let links: Vec<_> =
            quorum.iter().flat_map(|&from| ignorant.iter().map(move |&to| (from, to))).collect();
        self.back_up();
        let forget = async {
            self.worsen_until(links, Condition { cuts: 1, delay: 0 }, self.next_ack()).await;
            let forgetful = dice.some(dice.roll(0..MOST_LOSSES + 1), quorum.iter().copied());
            let mindful = quorum.iter().copied().filter(|peer| !forgetful.contains(peer));
            let absent = dice.some(absent, mindful);
            let forget = self.strike_all(&forgetful, &[Blow::OldDisk], || dice.scale(500));
            join(forget, self.strike_all(&absent, &[Blow::PowerLoss], || dice.roll(dice.pick(downtimes))))
                .await;
        };
        self.impairing(&voters, forget).await;
    }

    async fn drain(&self, leaving: &[PeerId], span: Millis) {
        let world = self.world;
        join_all(leaving.iter().map(|&peer| world.drain(world.any_peer(), peer, true))).await;
        self.next_move().await;
        world.sleep(self.dice.scale(1000)).await;
        self.strike_all(&self.victims(MOST_LOSSES), &LOSSES, || self.span()).await;
        world.sleep(span / 2).await;
        join_all(leaving.iter().map(|&peer| world.drain(world.any_peer(), peer, false))).await;
    }

    /// A move takes a moment, and a blow at a random time would seldom fall within it.
    async fn next_move(&self) {
        let (world, limit) = (self.world, self.world.now() + 2000);
        let moving = async || world.status(world.any_peer()).await.is_some_and(|it| it.stripes.moving > 0);
        while world.now() < limit && !moving().await {
            world.sleep(50).await;
        }
    }

    /// Gives up after a while, since other faults may have stopped all appends.
    async fn next_ack(&self) {
        let acks = || self.world.history.borrow().acks().count();
        let (before, limit) = (acks(), self.world.now() + 2000);
        while acks() == before && self.world.now() < limit {
            self.world.sleep(1).await;
        }
    }
}
