//! Drives a [`Round`] in simulated time, as `query::relay::dispatch` does among real peers.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use schedule::{Action, BatchId, Event, Outlook, Round};

use crate::clock::{Handle, Signal, all, first, now, sleep, sleep_until, spawn};
use crate::machine::{Ail, Machine};
use crate::member::REQUEST;
use crate::permits::Permits;
use crate::settings::duration;
use crate::task::{Query, Task};
use crate::world::PEERS;

/// In MB.
const PARKED: f64 = 0.03;

/// The outcome of a call to a lead. Places are those of the tasks that it covers.
enum Heard {
    Answered(BatchId, Vec<usize>),
    /// And those that were given up.
    HandedIn(BatchId, Vec<usize>, Vec<usize>),
    Declined(BatchId, f64),
}

pub struct Relay {
    query: Rc<Query>,
    peer: usize,
    is_first_round: bool,
    began: f64,
    heard: RefCell<VecDeque<Heard>>,
    changed: Signal,
    /// What the leads of the batches that have ended said.
    shortages: RefCell<Vec<f64>>,
}

/// A batch at its lead.
struct Batch {
    id: BatchId,
    tasks: Vec<Task>,
    /// The places of those that it has finished and not handed in.
    finished: RefCell<Vec<usize>>,
    /// The places of those that have not begun.
    waiting: RefCell<Vec<usize>>,
    has_given_up: Cell<bool>,
    /// How many of its hand-ins are on their way.
    collects: Cell<usize>,
    changed: Signal,
    has_ended: Cell<bool>,
}

impl Relay {
    /// Returns the tasks as they were done.
    pub async fn run(
        query: Rc<Query>,
        peer: usize,
        tasks: Vec<Task>,
        members: Range<usize>,
        round: usize,
    ) -> Vec<Task> {
        let (heard, changed, shortages) = <_>::default();
        let relay = Rc::new(Relay {
            query,
            peer,
            is_first_round: round == 0,
            began: now(),
            heard,
            changed,
            shortages,
        });
        let (set, age) = (&relay.query.world.set, || duration(now() - relay.began));
        let mut outlook = relay.outlook(members.clone());
        let rule =
            if round == 0 { set.rule() } else { set.rule().for_later_round(duration(relay.query.work)) };
        let mut round = Round::new(&*relay.query, rule);
        let mut events = VecDeque::from([Event::Seen(outlook.clone()), Event::Begin(tasks)]);
        let pings = members.filter(|_| relay.is_first_round).map(|peer| relay.clone().ping(peer));
        let _pings = spawn(all(Vec::from_iter(pings)));
        let mut open: BTreeMap<BatchId, (Rc<Batch>, Vec<Handle<()>>)> = BTreeMap::new();
        let (mut counted, mut next_look) = (Vec::new(), now() + 4.0);
        loop {
            while let Some(event) = events.pop_front() {
                for action in round.step(age(), event) {
                    match action {
                        Action::Send { batch: id, tasks, may_decline, is_repeated, .. } => {
                            let batch = Rc::new(Batch {
                                id,
                                waiting: Vec::from_iter(0..tasks.len()).into(),
                                tasks,
                                has_given_up: false.into(),
                                collects: 0.into(),
                                changed: <_>::default(),
                                finished: <_>::default(),
                                has_ended: false.into(),
                            });
                            open.insert(
                                id,
                                (
                                    batch.clone(),
                                    vec![spawn(relay.clone().call(batch, may_decline, is_repeated))],
                                ),
                            );
                        }
                        Action::Collect { batch, gives_up, .. } => {
                            let (batch, calls) = open.get_mut(&batch).expect("it was sent");
                            calls.push(spawn(relay.clone().collect(batch.clone(), gives_up)));
                        }
                        Action::Retry { batch, failed, .. } => events.push_back(Event::Retried {
                            batch,
                            tasks: failed.iter().map(|it| it.0).collect(),
                        }),
                        Action::Cancel(batch) => drop(open.remove(&batch)),
                        Action::Count(tasks) => counted.extend(tasks),
                        Action::Finish(_) => return counted,
                    }
                }
            }
            let due = round.wake_at().map_or(f64::MAX, |at| relay.began + at.as_secs_f64() * 1e3 + 1e-3);
            first(relay.changed.until(|| !relay.heard.borrow().is_empty()), sleep_until(due.min(next_look)))
                .await;
            let reply = |id, places: &[usize]| Vec::from_iter(places.iter().map(|&at| open[&id].0.tasks[at]));
            events.extend(relay.heard.take().into_iter().filter_map(|heard| match heard {
                Heard::Answered(id, _) | Heard::HandedIn(id, ..) if !open.contains_key(&id) => None,
                Heard::Answered(batch, done) => {
                    let undone =
                        (0..open[&batch].0.tasks.len()).filter(|at| !done.contains(at)).map(|at| (at, ()));
                    Some(Event::Answered { batch, reply: reply(batch, &done), undone: undone.collect() })
                }
                Heard::HandedIn(batch, done, given_up) => {
                    Some(Event::HandedIn { batch, reply: reply(batch, &done), done, given_up })
                }
                Heard::Declined(batch, lacking) => Some(Event::Declined { batch, lacking }),
            }));
            if now() >= next_look {
                next_look = now() + 4.0 + (now() - relay.began) / 16.0;
                (outlook.silent, outlook.out) = (relay.silent(), relay.out().collect());
                let mut shortages = relay.shortages.borrow_mut();
                shortages.sort_by(f64::total_cmp);
                outlook.shortage = duration(shortages.get(shortages.len() / 2).copied().unwrap_or(0.0));
                events.push_back(Event::Seen(outlook.clone()));
            }
            events.push_back(Event::Tick);
        }
    }

    /// The queues are those that the first pings find.
    fn outlook(&self, members: Range<usize>) -> Outlook<usize> {
        let world = &self.query.world;
        let mut queues = Vec::from_iter(world.peers[members].iter().map(Machine::queue));
        queues.sort_by(|a, b| b.total_cmp(a));
        let crowding = queues[4];
        let round_trip = duration(10f64.max(3.0 * world.set.delay));
        Outlook {
            silent: self.silent(),
            out: self.out().collect(),
            crowding: duration(crowding),
            shortage: duration(0.0),
            round_trip,
        }
    }

    fn silent(&self) -> BTreeSet<usize> {
        let is_silent = |(since, ail): (f64, Ail)| {
            matches!(ail, Ail::Frozen | Ail::Link) && now() - since.max(self.began) > 100.0
        };
        (0..PEERS).filter(|&peer| is_silent(self.query.world.peers[peer].ail())).collect()
    }

    /// The relay is taken to know a peer's state after about as long as its pings take to show it, and never to err.
    fn out(&self) -> impl Iterator<Item = usize> {
        let is_out = |peer: &Machine| match peer.ail() {
            (_, Ail::Well | Ail::Starved(_)) => false,
            (_, Ail::Dead | Ail::Refilling) => true,
            (since, Ail::Disk | Ail::Link) => now() - since > 2e3 || now() - since.max(self.began) > 300.0,
            (since, Ail::Frozen) => {
                self.began - since > 400.0
                    || now() - since.max(self.began) > 100.0 + (self.query.work / 2.0).min(100.0)
            }
        };
        self.query.world.peers.iter().enumerate().filter(move |(_, it)| is_out(it)).map(|(peer, _)| peer)
    }

    /// A lead's ping shares a packet with its batch.
    async fn ping(self: Rc<Self>, peer: usize) {
        if peer % 14 >= 10 {
            self.query.world.send(self.peer, peer, REQUEST, false).await;
        }
        self.query.world.send(peer, self.peer, 0.0, false).await;
    }

    /// A lead runs two of its large tasks at a time, and four that are rebuilt.
    async fn call(self: Rc<Self>, batch: Rc<Batch>, may_decline: bool, is_repeated: bool) {
        let (query, world, tasks) = (&self.query, &self.query.world, &batch.tasks);
        world.peers[self.peer].io(world.set.message * 0.25 * tasks.len() as f64);
        world.send(self.peer, tasks[0].lead, REQUEST * (1.4 + tasks.len() as f64), false).await;
        let lacking = tasks.iter().filter(|_| may_decline).map(|task| query.lacking(task)).sum::<f64>();
        if lacking > 0.0 {
            world.send(tasks[0].lead, self.peer, 0.0, false).await;
            return self.hear(Heard::Declined(batch.id, lacking / tasks.len() as f64));
        }
        let machine = &world.peers[tasks[0].lead];
        if is_repeated && !query.is_small() && world.set.gives_way > 0.0 {
            let turn = machine.until_free(query.due, query.due + 36.0 * query.work);
            first(turn, sleep(now() - self.began)).await;
        }
        let others = machine.meter(query.due);
        let windows = Rc::new([
            Permits::new(if query.is_small() || query.kind.steps.len() > 1 { 6 } else { 2 }),
            Permits::new(4),
        ]);
        let lead = |(place, &task): (usize, &Task)| {
            let (query, windows, batch) = (query.clone(), windows.clone(), batch.clone());
            async move {
                let is_rebuilt = query.kind.steps.iter().any(|step| !query.has_copy(&task, step.0));
                let permits = (!query.is_small() && !query.has_result(&task))
                    .then(|| &query.world.peers[task.lead].permits);
                let turn = async {
                    let window = windows[usize::from(is_rebuilt)].take(0.0).await;
                    Some((
                        window,
                        if let Some(permits) = permits { Some(permits.take(query.due).await) } else { None },
                    ))
                };
                let given_up = async {
                    batch.changed.until(|| batch.has_given_up.get()).await;
                    None
                };
                let Some(_turn) = first(turn, given_up).await.filter(|_| !batch.has_given_up.get()) else {
                    return;
                };
                batch.waiting.borrow_mut().retain(|&other| other != place);
                query.lead(task).await;
                batch.finished.borrow_mut().push(place);
            }
        };
        all(tasks.iter().enumerate().map(lead)).await;
        batch.has_ended.set(true);
        let done = self.hand_in(&batch).await;
        batch.changed.until(|| batch.collects.get() == 0).await;
        self.shortages.borrow_mut().push(others.get() * world.set.shortage);
        self.hear(Heard::Answered(batch.id, done));
    }

    async fn collect(self: Rc<Self>, batch: Rc<Batch>, gives_up: bool) {
        self.query.world.send(self.peer, batch.tasks[0].lead, 0.0, false).await;
        if !batch.has_ended.get() {
            let given_up = if gives_up { batch.waiting.take() } else { Vec::new() };
            batch.has_given_up.update(|has| has || gives_up);
            batch.collects.update(|open| open + 1);
            batch.changed.notify();
            self.hear(Heard::HandedIn(batch.id, self.hand_in(&batch).await, given_up));
            batch.collects.update(|open| open - 1);
            batch.changed.notify();
        }
    }

    async fn hand_in(&self, batch: &Batch) -> Vec<usize> {
        let (world, done) = (&self.query.world, batch.finished.take());
        let mb = if self.is_first_round && !done.is_empty() { self.query.kind.reply } else { 0.002 };
        let (from, mb) = self.merged(batch.tasks[0].lead, mb).await;
        world.send(from, self.peer, mb, false).await;
        world.io(self.peer, mb * 3.0).await;
        done
    }

    /// A large reply is parked, and goes by way of a lead that merges eleven, unless that one is late.
    /// Gives who sends the relay how much for it.
    async fn merged(&self, lead: usize, mb: f64) -> (usize, f64) {
        let (world, merger) = (&self.query.world, lead / 11 * 11);
        let merged = async {
            world.send(lead, merger, mb, false).await;
            world.io(merger, mb * 3.0).await;
            (merger, mb / 8.0)
        };
        let late = async {
            sleep_until(now() + 150.0).await;
            (lead, mb)
        };
        if mb > PARKED { first(merged, late).await } else { (lead, mb) }
    }

    fn hear(&self, heard: Heard) {
        self.heard.borrow_mut().push_back(heard);
        self.changed.notify();
    }
}
