//! One machine of one core, and what ails it when.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use crate::clock::{Signal, now, sleep_until};
use crate::permits::Permits;
use crate::random::Random;
use crate::settings::Settings;
use crate::world::PEERS;

/// A scan gives way after so long.
const QUANTUM: f64 = 3.0;
/// The benchmark's faults begin with its first timed query, and change so often.
const FIRST_FAULT: f64 = 7e3;
const TURN: f64 = 30e3;

#[derive(Clone, Copy, PartialEq)]
pub enum Ail {
    Well,
    /// Prompt, but so many times slower.
    Starved(f64),
    Frozen,
    Disk,
    Link,
    Dead,
    Refilling,
}

/// From when, until when, and what.
type Spell = (f64, f64, Ail);

pub struct Machine {
    speed: f64,
    /// Each lasts until the next begins.
    spells: Vec<(f64, Ail)>,
    /// When it will have dealt with its small messages, and with all.
    io_until: [Cell<f64>; 2],
    /// Messages that have interrupted the running scan.
    debt: Cell<f64>,
    core: Permits,
    /// For large tasks, and for large rebuilds.
    pub permits: Permits,
    pub turns: Permits,
    /// Since when each scan that has not begun has waited.
    waiting: RefCell<Vec<f64>>,
    /// When the queries of its scans are due, begun or not.
    scans: RefCell<Vec<f64>>,
    scan_ended: Signal,
    /// Each with the query whose scans it leaves out.
    meters: RefCell<Vec<(f64, Weak<Cell<f64>>)>>,
    pub cpu: Cell<f64>,
}

/// A time is in a list until this is dropped, which it signals.
struct Listed<'a>(&'a RefCell<Vec<f64>>, f64, &'a Signal);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let mut list = self.0.borrow_mut();
        let place = list.iter().position(|&time| time == self.1).expect("it was listed");
        list.remove(place);
        self.2.notify();
    }
}

impl Machine {
    pub fn new(speed: f64, mut spells: Vec<Spell>) -> Machine {
        spells.sort_by(|a, b| a.0.total_cmp(&b.0));
        let changes = spells.iter().flat_map(|&(from, to, ail)| [(from, ail), (to, Ail::Well)]);
        let spells =
            [(f64::MIN, Ail::Well)].into_iter().chain(changes).chain([(f64::MAX, Ail::Well)]).collect();
        let (core, permits, turns) = (Permits::new(1), Permits::new(6), Permits::new(2));
        let (io_until, debt, waiting, scans, scan_ended, meters, cpu) = <_>::default();
        Machine {
            speed,
            spells,
            io_until,
            debt,
            core,
            permits,
            turns,
            waiting,
            scans,
            scan_ended,
            meters,
            cpu,
        }
    }

    /// Short work, which goes ahead of scans. It returns when that will have ended.
    pub fn io(&self, work: f64) -> f64 {
        self.cpu.update(|spent| spent + work);
        self.debt.update(|debt| debt + work);
        let [small, all] = &self.io_until;
        let is_crowded = all.get() > small.get().max(now());
        all.set(self.after(now().max(all.get()), work));
        if work > 0.5 {
            return all.get();
        }
        // A small message takes turns with the large ones that came before it.
        small.set(
            self.after(now().max(small.get()), if is_crowded { 2.0 * work } else { work }).min(all.get()),
        );
        small.get()
    }

    pub async fn scan(&self, mut work: f64, due: f64) {
        let (mut waiting, _scan) = (Some(self.list(&self.waiting, now())), self.list(&self.scans, due));
        while work > 0.0 {
            let _core = self.core.take(due).await;
            waiting.take();
            while work > 0.0 && !self.core.is_wanted_before(due) {
                let (part, began) = (work.min(QUANTUM), now());
                work -= part;
                self.cpu.update(|spent| spent + part);
                self.debt.set(0.0);
                let slower = if self.ail().1 == Ail::Disk { 20.0 } else { 1.0 };
                sleep_until(self.after(now().max(self.io_until[1].get()), part * slower)).await;
                while self.debt.get() > 0.0 {
                    sleep_until(self.after(now(), self.debt.take())).await;
                }
                let meters = self.meters.borrow();
                let of_others = meters.iter().filter(|it| it.0 != due).filter_map(|it| it.1.upgrade());
                of_others.for_each(|meter| meter.update(|time| time + now() - began));
            }
        }
    }

    fn list<'a>(&'a self, list: &'a RefCell<Vec<f64>>, time: f64) -> Listed<'a> {
        list.borrow_mut().push(time);
        Listed(list, time, &self.scan_ended)
    }

    /// Counts for how long other queries scan here from now on.
    pub fn meter(&self, due: f64) -> Rc<Cell<f64>> {
        let (meter, mut meters) = (Rc::default(), self.meters.borrow_mut());
        meters.retain(|it| it.1.strong_count() > 0);
        meters.push((due, Rc::downgrade(&meter)));
        meter
    }

    /// Resolves once no other query has a scan here that is due before this time.
    pub async fn until_free(&self, own: f64, before: f64) {
        self.scan_ended.until(|| self.scans.borrow().iter().all(|&due| due == own || due > before)).await
    }

    /// How long its oldest scan has waited, as it says in its answer to a ping.
    pub fn queue(&self) -> f64 {
        self.waiting.borrow().first().map_or(0.0, |since| now() - since)
    }

    pub fn backlog(&self) -> f64 {
        self.io_until[1].get() - now()
    }

    /// Since when, and what.
    pub fn ail(&self) -> (f64, Ail) {
        self.spells[self.spell(now())]
    }

    fn spell(&self, at: f64) -> usize {
        self.spells.partition_point(|it| it.0 <= at) - 1
    }

    /// When `work` that begins `at` some time will have ended.
    fn after(&self, mut at: f64, mut work: f64) -> f64 {
        loop {
            let spell = self.spell(at);
            let speed = match self.spells[spell].1 {
                Ail::Frozen | Ail::Dead => 0.0,
                Ail::Starved(factor) => self.speed / factor,
                _ => self.speed,
            };
            let end = self.spells[spell + 1].0;
            if speed > 0.0 && at + work / speed <= end {
                return at + work / speed;
            }
            (work, at) = (work - (end - at) * speed, end);
        }
    }
}

/// For each machine, what ails it before the `end`: the benchmark's faults, and those that any machines have.
pub fn spells(set: &Settings, seed: u64, end: f64) -> Vec<Vec<Spell>> {
    let (random, mut spells) = (Random::new(!seed), vec![Vec::<Spell>::new(); PEERS]);
    let mut add = |peer: usize, from: f64, to: f64, ail| {
        if spells[peer].iter().all(|it| it.1 <= from || to <= it.0) {
            spells[peer].push((from, to, ail));
        }
    };
    for turn in 0..(end / TURN).ceil() as usize {
        let from = FIRST_FAULT + turn as f64 * TURN;
        if turn % 2 == 0 && random.unit() < set.deaths {
            let (peer, at) = (random.below(PEERS), from + random.between(0.0, TURN));
            add(peer, at, at + 60e3, Ail::Dead);
            if random.unit() < 0.5 {
                add(peer, at + 60e3, at + 120e3, Ail::Refilling);
            }
        }
        for spell in (0..2).filter(|&spell| random.unit() < set.slow - spell as f64) {
            let (peer, mut at, until) = (random.below(PEERS), from, from + TURN);
            match (turn + spell + seed as usize) % 3 {
                0 => add(peer, from, until, Ail::Disk),
                1 => add(peer, from, until, Ail::Link),
                _ => {
                    while at < until {
                        let thaw = until.min(at + random.between(1e3, 10e3));
                        add(peer, at, thaw, Ail::Frozen);
                        at = thaw + random.between(200.0, 2e3);
                    }
                }
            }
        }
    }
    let times = |a_second: f64| {
        let next = |at: &f64| Some(at + random.exponential(1e3 / a_second));
        Vec::from_iter(std::iter::successors(next(&-TURN), next).take_while(|&at| at < end))
    };
    for at in times(set.starved) {
        add(random.below(PEERS), at, at + TURN, Ail::Starved(random.between(3.0, 8.0)));
    }
    for at in times(set.pauses) {
        add(random.below(PEERS), at, at + 10.0 + random.exponential(set.pause), Ail::Frozen);
    }
    spells
}
