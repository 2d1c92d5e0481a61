//! The cluster and its clock. Peers take turns to run for a step, and between steps the network delivers and
//! the clients and faults act. All of it happens on one thread, in an order that only the seed decides.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, select};
use futures::stream::{FuturesUnordered, StreamExt};
use layout::PARITY;
use net::PeerId;
use parking_lot::Mutex;
use peer::{Config, Peer, Settings};

use crate::Mode;
use crate::clocks::Clocks;
use crate::dice::Dice;
use crate::disk::{Disk, Image};
use crate::history::History;
use crate::process::Process;
use crate::wires::{Port, Wires};

pub type Millis = u64;

pub const SCRUB: Millis = 6000;
pub const TOKEN: &str = "simulated";
/// The step after one in which nothing arrived. It saves time, and delays the next message by this at most.
pub const IDLE_STEP: Millis = 4;

pub struct Site {
    pub config: Config,
    pub disk: Disk,
    pub process: Option<Process>,
    /// When the last process to end got its first view, or else when it ended.
    pub last_placed: Millis,
}

pub struct World {
    pub dice: Dice,
    pub wires: Arc<Mutex<Wires>>,
    pub history: RefCell<History>,
    /// Only in a run in which rows expire.
    pub clocks: Option<Clocks>,
    /// How long the trash is kept, in a run in which slips are made.
    pub trash_period: Option<Millis>,
    /// See [`crate::writers`].
    pub has_writers: bool,
    pub takes_turns: bool,
    /// See [`crate::passed_over`].
    pub has_garbage: bool,
    /// Whether the column has been added.
    pub has_drops: Cell<bool>,
    sites: Vec<RefCell<Site>>,
    /// How many of the sites are in use. The rest are for newcomers.
    enrolled: Cell<u32>,
    now: Cell<Millis>,
    sleepers: RefCell<BTreeMap<Millis, Vec<oneshot::Sender<()>>>>,
}

/// Everything is hurried, so that a few seconds see stripes sealed, peers given up and fragments deleted.
pub fn settings(dice: &Dice, peers: u32) -> Settings {
    let catalog = catalog::Settings {
        expected_peers: peers,
        cell_size: 15,
        stripe_rows: dice.pick(&[150, 600, 3000]),
        voter_grace_ms: dice.pick(&[1500, 4000, 10_000]),
        rewrite_ms: dice.pick(&[3000, SCRUB]),
        ..Default::default()
    };
    Settings {
        catalog,
        grace_ms: dice.pick(&[3000, 3000, 8000]),
        zone_grace_ms: 10_000,
        stripe_age_ms: dice.pick(&[3000, 10_000]),
        linger_ms: dice.pick(&[0, 500, 5000]),
        scrub_ms: SCRUB,
        post_from_appends_s: dice.pick(&[0, 15]),
        ..Settings::default()
    }
}

/// What a cluster is made of.
pub struct Design {
    pub peers: u32,
    /// How many more may join.
    pub newcomers: u32,
    pub settings: Settings,
    pub clocks: Option<Clocks>,
}

impl World {
    pub fn new(seed: u64, Mode { large, alter, trash, writers, give_up, turns, .. }: Mode) -> World {
        let dice = Dice::new(seed);
        // Thirty make two cells, and so queries with relays.
        let peers = dice.pick(&[14, 14, 14, 15, 15, 16, 16, 17, 18, 18, 18, 30]);
        // Only a cluster of several cells has feeders.
        let peers = if large || give_up || turns { 30 } else { peers };
        let mut settings = settings(&dice, peers);
        // Most seeds fold each stripe at once. The others keep a few loose, or all.
        settings.loose_stripes = [0, 0, 4, 0, 0, u32::MAX][seed as usize % 6];
        settings.mirrors = [1, 2, 1, 2, 0][seed as usize % 5];
        if turns {
            settings.vote_turn_ms = dice.pick(&[10_000, 26_000]);
        }
        let clocks = (alter || trash).then(|| {
            settings.expiry_delay_ms = dice.pick(&[0, 0, 3000]);
            settings.trash_ms = if trash { dice.pick(&[4000, 12_000]) } else { settings.expiry_delay_ms };
            Clocks::draw(&dice, peers, crate::table::PACE)
        });
        if writers {
            // What the trash must keep would go within the run.
            (settings.expiry_delay_ms, settings.trash_ms) = (0, dice.pick(&[0, 4000]));
        }
        let world = World::of(seed, dice, Design { peers, newcomers: PARITY as u32, settings, clocks });
        World {
            trash_period: trash.then_some(settings.trash_ms),
            has_writers: writers,
            takes_turns: turns,
            has_garbage: seed % 4 == 3,
            ..world
        }
    }

    pub fn of(seed: u64, dice: Dice, Design { peers, newcomers, settings, clocks }: Design) -> World {
        tracing::info!(peers, ?settings);
        let root_verifier = peer::scram::verifier(TOKEN);
        let site = |id: u32| {
            let config = Config {
                id: PeerId(id),
                cluster: seed,
                listen: id.to_string(),
                advertise: None,
                seeds: (0..14).map(|seed| (PeerId(seed), seed.to_string())).collect(),
                founding: peer::Founding::AtOnce,
                domain: id.to_string(),
                zone: None,
                credentials: None,
                root_token: peer::fingerprint(TOKEN),
                root_verifier,
                settings,
            };
            RefCell::new(Site {
                config,
                disk: Disk::holding(Image::new(), dice.fork()),
                process: None,
                last_placed: 0,
            })
        };
        let sites = (0..peers + newcomers).map(site).collect();
        let wires = Arc::new(Mutex::new(Wires::new(dice.fork())));
        let (has_drops, now, sleepers) = Default::default();
        let history = RefCell::new(History { least_stay: settings.expiry_delay_ms, ..History::default() });
        World {
            dice,
            wires,
            history,
            clocks,
            trash_period: None,
            has_writers: false,
            takes_turns: false,
            has_garbage: false,
            has_drops,
            sites,
            enrolled: Cell::new(peers),
            now,
            sleepers,
        }
    }

    pub fn now(&self) -> Millis {
        self.now.get()
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> + use<> {
        (0..self.enrolled.get()).map(PeerId)
    }

    pub fn any_peer(&self) -> PeerId {
        PeerId(self.dice.roll(0..self.enrolled.get().into()) as u32)
    }

    pub fn running(&self) -> Vec<PeerId> {
        self.peers().filter(|&peer| self.site(peer).process.is_some()).collect()
    }

    pub fn any_running(&self) -> PeerId {
        self.dice.pick(&self.running())
    }

    pub fn site(&self, peer: PeerId) -> RefMut<'_, Site> {
        self.sites[peer.0 as usize].borrow_mut()
    }

    /// Does nothing if the peer runs.
    pub fn start(&self, peer: PeerId) {
        let Site { config, disk, process, .. } = &mut *self.site(peer);
        self.wires.lock().power_on(peer);
        process.get_or_insert_with(|| {
            let port = Port { wires: self.wires.clone(), peer, powered: Arc::new(AtomicBool::new(true)) };
            let dice = self.dice.fork();
            let clock = self.clocks.as_ref().map_or_else(|| Clocks::any(&dice), |it| it.of(peer, self.now()));
            Process::start(config.clone(), disk.clone(), port, dice, clock, self.now())
        });
    }

    /// Starts a peer that the cluster has never known.
    pub fn enrol(&self) {
        self.start(PeerId(self.enrolled.replace(self.enrolled.get() + 1)));
    }

    /// The machine stays up, so unsynced writes are kept and connections are closed.
    pub fn kill(&self, peer: PeerId) {
        let mut site = self.site(peer);
        site.disk.defuse();
        if let Some(process) = site.process.take() {
            site.last_placed = process.placed.unwrap_or(self.now());
        }
        self.wires.lock().unplug(peer, true);
    }

    pub fn cut_power(&self, peer: PeerId) {
        let remains = self.site(peer).disk.after_power_loss();
        self.swap_disk(peer, remains);
    }

    /// Cuts the power first.
    pub fn swap_disk(&self, peer: PeerId, image: Image) {
        self.kill(peer);
        self.wires.lock().unplug(peer, false);
        self.site(peer).disk = Disk::holding(image, self.dice.fork());
    }

    pub async fn sleep(&self, span: Millis) {
        let (wake, woken) = oneshot::channel();
        self.sleepers.borrow_mut().entry(self.now() + span).or_default().push(wake);
        _ = woken.await;
    }

    pub async fn within<T>(&self, limit: Millis, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), pin!(self.sleep(limit))).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }

    /// A client's request. `None` if the peer is down, dies, or takes over `patience`; it may then still be
    /// carried out.
    pub async fn request<F>(
        &self,
        peer: PeerId,
        patience: Millis,
        request: impl FnOnce(Peer) -> F,
    ) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut task = self.site(peer).process.as_ref()?.serve(request)?;
        let reply = self.within(patience, &mut task).await;
        // The peer may or may not notice that its client has hung up.
        if reply.is_none() && self.dice.one_in(2) {
            task.abort();
        }
        reply?.ok()?
    }

    pub fn run<T>(&self, script: impl Future<Output = T>) -> T {
        // This polls the script only when something has woken it.
        let mut script: FuturesUnordered<_> = [script].into_iter().collect();
        loop {
            if let Poll::Ready(done) = script.next().poll_unpin(&mut Context::from_waker(Waker::noop())) {
                return done.expect("the script is there until it ends");
            }
            self.step();
        }
    }

    fn step(&self) {
        let from = self.now();
        let to = from + if self.wires.lock().deliver(from) { 1 } else { IDLE_STEP };
        for peer in self.peers() {
            let powered = self.site(peer).process.as_mut().is_none_or(|process| {
                let _span = tracing::error_span!("peer", %peer).entered();
                let _charged = crate::allocator::charge_to(Some(peer));
                process.step(from, to);
                process.powered.load(Relaxed)
            });
            if !powered {
                self.cut_power(peer);
            }
            // That breaks a promise. But only if it starts afresh, as a real one does, can clients see what was lost.
            if self.site(peer).process.as_ref().is_some_and(Process::has_forked) {
                self.history.borrow_mut().fork.get_or_insert((peer, from));
                self.kill(peer);
                self.start(peer);
            }
            if self.site(peer).process.as_ref().is_some_and(Process::follows_a_restore) {
                self.kill(peer);
                self.start(peer);
            }
        }
        self.now.set(to);
        crate::log::set_time(to);
        let mut sleepers = self.sleepers.borrow_mut();
        while let Some(due) = sleepers.first_entry().filter(|due| *due.key() <= to) {
            due.remove().into_iter().for_each(|wake| _ = wake.send(()));
        }
    }
}
