//! One cell: 140 machines, their 40 groups, and the network between them.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use crate::clock::{now, sleep_until};
use crate::machine::{Ail, Machine, spells};
use crate::permits::Permits;
use crate::random::Random;
use crate::settings::Settings;

pub const PEERS: usize = 140;
pub const GROUPS: usize = 40;
/// Where each of three families begins among the 14 slots.
const ROTATION: [usize; 3] = [0, 4, 9];
const CATALOGS_LEADER: usize = 75;

/// A peer, a group, its classes of stripes, a kind of query, a family and a slice.
pub type Kept = [usize; 6];

pub struct World {
    pub set: Settings,
    pub peers: Vec<Machine>,
    /// A peer has one slot, in four groups.
    pub members: Vec<[usize; 14]>,
    /// Each group's rows over the mean.
    pub weights: Vec<f64>,
    pub random: Random,
    /// Until when each path is dark.
    dark: RefCell<HashMap<(usize, usize), f64>>,
    /// The share that a stand-in has kept of what it rebuilt.
    pub stash: RefCell<HashMap<Kept, f64>>,
    /// Two queries that need the same rebuild share it.
    pub claims: RefCell<HashMap<Kept, Rc<Permits>>>,
    /// Each round that a peer relays holds a clone of that peer's.
    pub duties: Vec<Rc<()>>,
    pub messages: Cell<f64>,
    pub megabytes: Cell<f64>,
}

impl World {
    pub fn new(set: Settings, seed: u64, end: f64) -> World {
        let random = Random::new(seed);
        let mut members = vec![[0; 14]; GROUPS];
        for groups in members.chunks_mut(10) {
            for slot in 0..14 {
                let mut rest = Vec::from_iter(0..10);
                groups
                    .iter_mut()
                    .for_each(|it| it[slot] = rest.swap_remove(random.below(rest.len())) * 14 + slot);
            }
        }
        let weights = Vec::from_iter((0..GROUPS).map(|_| random.factor(0.08)));
        let machine = |(peer, spells)| {
            let stolen = if random.unit() < set.robbed { random.between(0.33, 0.58) } else { 0.02 };
            // Appends and upkeep take a share of every core.
            let left = if peer == CATALOGS_LEADER { 0.72 } else { 0.92 };
            Machine::new(random.factor(set.uneven) * (1.0 - stolen) * left, spells)
        };
        let peers = spells(&set, seed, end).into_iter().enumerate().map(machine).collect();
        let (dark, stash, claims, messages, megabytes) = <_>::default();
        let duties = (0..PEERS).map(|_| Rc::new(())).collect();
        World { set, peers, members, weights, random, dark, stash, claims, duties, messages, megabytes }
    }

    /// Positions from 10 on are parity.
    pub fn holder(&self, group: usize, family: usize, position: usize) -> usize {
        self.members[group][(position + ROTATION[family]) % 14]
    }

    /// Each is at a parity slot of the family that holds no other family of the slice.
    pub fn mirrors(
        &self,
        group: usize,
        family: usize,
        slice: usize,
        class: usize,
    ) -> impl Iterator<Item = usize> {
        let slots = (10..14).map(|at| (at + ROTATION[family]) % 14);
        let slots =
            Vec::from_iter(slots.filter(|&slot| ROTATION.iter().all(|turn| (slice + turn) % 14 != slot)));
        let members = self.members[group];
        (0..self.set.mirrors as usize).map(move |nth| members[slots[(group + class + nth) % slots.len()]])
    }

    pub async fn io(&self, peer: usize, work: f64) {
        sleep_until(self.peers[peer].io(work)).await
    }

    /// Only a step's large messages darken a path. A small message goes round a dark one after 250 ms.
    pub async fn send(&self, from: usize, to: usize, mb: f64, may_darken: bool) {
        if from == to {
            return;
        }
        let set = &self.set;
        self.messages.update(|sent| sent + 1.0);
        self.megabytes.update(|sent| sent + mb);
        let mut at = self.peers[from].io(set.message + mb * set.byte * 0.5) + set.delay + mb / 0.08;
        if [from, to].iter().any(|&peer| self.peers[peer].ail().1 == Ail::Link) {
            at += 100.0 + mb / 0.00125;
        }
        let path = (from.min(to), from.max(to));
        if self.random.unit() < set.stalls * (0.02 + if may_darken { mb } else { 0.0 }) {
            self.dark.borrow_mut().retain(|_, until| *until > now());
            self.dark.borrow_mut().insert(path, at + 1100.0);
        }
        if let Some(&until) = self.dark.borrow().get(&path) {
            at = at.max(if mb < 0.05 { until.min(at + 250.0) } else { until });
        }
        sleep_until(at).await;
        self.io(to, set.message + mb * set.byte).await;
    }
}
