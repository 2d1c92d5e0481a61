//! Gets an append's 14 pieces synced in one group, trying further groups while earlier ones lag.
//!
//! An attempt in trouble is not abandoned, since its member may yet answer. A group that exists already is tried
//! as soon as a member stalls. A new detour, which costs a stripe and a move later, waits a moment longer unless
//! the member is known to be gone. Nobody is ever sent two different slots.

use std::time::Duration;

use catalog::{Command, Group, Members, View, seats};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{AppendId, GroupId, Slot, SlotSet, Snapshot, TableId, WIDTH};
use net::{Health, PeerId};
use store::{Parcel, Staged};
use tokio::time::{Instant, sleep};

use super::choice::{self, Lots};
use crate::Peer;

/// An older delivery looks round less often, so that a backlog does not burn the time it waits for.
const TICK: Duration = Duration::from_millis(25);
/// Most stalls are over within five times the patience, which is 100 ms while pings are prompt.
const MOST_BEFORE_DETOUR: Duration = Duration::from_secs(1);
/// In a large cluster another group means 14 handshakes, and a stripe for every query to call on. Those would turn one
/// crowded machine's pause into pauses of many, so it is sat out for this long.
const BORNE_IF_LARGE: Duration = Duration::from_millis(300);
const BORNE_IF_CROWDED: Duration = Duration::from_secs(8);
const BETWEEN_DETOURS: Duration = Duration::from_millis(250);
/// How long to go on with no attempt whose members are all alive, and how long at all.
const WITHOUT_HOPE: Duration = Duration::from_secs(2);
const IN_ALL: Duration = Duration::from_secs(25);
const MAX_ATTEMPTS: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub group: GroupId,
    pub append: AppendId,
    pub born: Snapshot,
    members: Members,
    started: Instant,
    synced: SlotSet,
    tenth_took: Option<Duration>,
    /// A member failed, or the attempt has been handed out for its commit.
    over: bool,
}

impl Attempt {
    fn awaited(&self) -> impl Iterator<Item = PeerId> {
        seats(&self.members).filter(|&(_, slot)| !self.synced.contains(slot)).map(|(peer, _)| peer)
    }
}

enum Event {
    Put {
        attempt: usize,
        member: PeerId,
        slot: Slot,
        synced: bool,
    },
    /// Whether the catalog has a group for the append, which the view then shows.
    Detour(bool),
}

pub(super) struct Delivery<'a> {
    peer: &'a Peer,
    table: TableId,
    pieces: [Parcel; WIDTH],
    lots: Lots,
    attempts: Vec<Attempt>,
    events: FuturesUnordered<BoxFuture<'a, Event>>,
    /// Who has, or may have from an earlier try of the client's, which slot.
    held: Vec<(PeerId, Slot)>,
    failed: Vec<PeerId>,
    started: Instant,
    /// When an attempt was last seen going well, and when last with all its members alive.
    untroubled: Instant,
    hopeful: Instant,
    /// `None` while a proposal is under way.
    next_detour: Option<Instant>,
    detour_refused: bool,
}

impl<'a> Delivery<'a> {
    pub(super) fn new(peer: &'a Peer, table: TableId, pieces: [Parcel; WIDTH], lots: Lots) -> Self {
        let now = Instant::now();
        Self {
            peer,
            table,
            pieces,
            lots,
            attempts: Vec::new(),
            events: FuturesUnordered::new(),
            held: Vec::new(),
            failed: Vec::new(),
            started: now,
            untroubled: now,
            hopeful: now,
            next_detour: Some(now),
            detour_refused: false,
        }
    }

    /// The next attempt whose 14 pieces are all synced, or `None` when it is time to give up.
    pub(super) async fn synced(&mut self) -> Option<Attempt> {
        self.hopeful = Instant::now();
        loop {
            self.reconsider();
            let without_hope = self.peer.0.net.stretched(WITHOUT_HOPE);
            if self.hopeful.elapsed() > without_hope || self.started.elapsed() > IN_ALL {
                return None;
            }
            let mut tick = std::pin::pin!(sleep(TICK.max(self.started.elapsed() / 8)));
            loop {
                let event = tokio::select! {
                    biased;
                    Some(event) = self.events.next() => event,
                    () = &mut tick => break,
                };
                match event {
                    Event::Put { attempt, slot, synced: true, .. } => {
                        let attempt = &mut self.attempts[attempt];
                        attempt.synced.insert(slot);
                        if attempt.synced.len() == layout::DATA {
                            attempt.tenth_took = Some(attempt.started.elapsed());
                        } else if attempt.synced.len() == WIDTH {
                            attempt.over = true;
                            self.peer.0.writer.laggards.lock().note_attempt(attempt.started.elapsed());
                            return Some(*attempt);
                        }
                    }
                    Event::Put { attempt, member, synced: false, .. } => {
                        self.attempts[attempt].over = true;
                        self.failed.push(member);
                        break;
                    }
                    Event::Detour(found) => {
                        self.next_detour =
                            Some(Instant::now() + if found { Duration::ZERO } else { BETWEEN_DETOURS });
                        self.detour_refused = !found;
                        break;
                    }
                }
            }
        }
    }

    /// Starts another attempt, or asks for a detour, unless an attempt is going well.
    fn reconsider(&mut self) {
        let (now, net) = (Instant::now(), &self.peer.0.net);
        for attempt in self.attempts.iter().filter(|attempt| !attempt.over) {
            let worst = attempt.awaited().map(|member| net.health(member)).max().unwrap_or(Health::Up);
            if !worst.is_silent() {
                self.hopeful = now;
            }
            if worst == Health::Up {
                let lags = attempt.tenth_took.is_some_and(|tenth| {
                    let awaited: Vec<_> = attempt.awaited().collect();
                    self.peer.0.writer.laggards.lock().judge(&awaited, now - attempt.started, tenth)
                });
                if !lags {
                    self.untroubled = now;
                    return;
                }
            }
        }
        let view = self.peer.0.catalog.view();
        let borne = if net.is_crowded() { BORNE_IF_CROWDED } else { BORNE_IF_LARGE };
        if let Some(last) = self.attempts.last().filter(|last| net.is_large() && !last.over)
            && now < self.untroubled.max(last.started) + borne
            && last.awaited().all(|member| net.health(member) != Health::Down)
        {
            return;
        }
        let drawn = self.lots.map(|lot| choice::home(&view, lot));
        let Some(home) = drawn[0].filter(|_| self.attempts.len() < MAX_ATTEMPTS) else {
            return;
        };
        if self.held.is_empty() {
            self.held.extend(seats(&home.members));
        }
        let mut without = self.unwell(&view, home.members.iter().copied());
        if !without.is_empty() || !self.attempts.is_empty() {
            without = self.unwell(&view, view.peers_of(view.cell()).map(|peer| peer.id));
        }
        let cell = view.peers_of(view.cell()).count();
        if net.is_crowded() && self.attempts.is_empty() {
            // Any other group has as many who are slow.
            without.retain(|&peer| net.health(peer) == Health::Down);
        } else if cell < without.len() + WIDTH || self.detour_refused {
            // Those who are merely slow are needed after all.
            without.retain(|&peer| self.is_out(&view, peer));
        }
        let untried =
            |group: &&Group| self.attempts.iter().all(|attempt| attempt.over || attempt.group != group.id);
        // Where one peer has just gone silent its whole machine may have, and finding that out takes a wait for each.
        let silent = without.iter().filter(|&&peer| view.is_up(peer) && net.health(peer).is_silent());
        let doubted: Vec<_> = silent.map(|&peer| view.domain(peer)).collect();
        let is_doubted = |group: &Group| {
            !doubted.is_empty() && group.members.iter().any(|&it| doubted.contains(&view.domain(it)))
        };
        let rank = |group: &Group| drawn.iter().flatten().take_while(|home| home.id != group.home()).count();
        let nearness = |group: &&Group| (group.id != home.id, is_doubted(group), rank(group));
        if let Some(group) = view.writable(&without, &self.held).filter(untried).min_by_key(nearness).cloned()
        {
            return self.start(&group, view.snapshot());
        }

        let gone = |&member: &PeerId| self.failed.contains(&member) || net.health(member) == Health::Down;
        let written_off =
            |member: &PeerId| gone(member) || !view.peer(*member).is_some_and(|it| it.is_eligible());
        let certain = home.members.iter().any(written_off) || !self.failed.is_empty();
        let possible = cell >= without.len() + WIDTH;
        // The home is worth a try while its trouble may pass, and as a last resort.
        let try_home = (!certain || !possible || self.detour_refused)
            && !home.members.iter().any(gone)
            && home.fits(&[], &self.held)
            && untried(&home);
        if try_home {
            self.start(home, view.snapshot());
        }
        let due = certain || now >= self.untroubled + (net.patience() * 5).min(MOST_BEFORE_DETOUR);
        if possible && due && self.next_detour.take_if(|next| now >= *next).is_some() {
            self.propose_detour(view.detour(home, &without, &self.held));
        }
    }

    fn unwell(&self, view: &View, peers: impl Iterator<Item = PeerId>) -> Vec<PeerId> {
        let laggards = self.peer.0.writer.laggards.lock();
        let is_slow = |peer| self.peer.0.net.health(peer) == Health::Late || laggards.is_shunned(peer);
        peers.filter(|&peer| self.is_out(view, peer) || is_slow(peer)).collect()
    }

    fn is_out(&self, view: &View, peer: PeerId) -> bool {
        !view.peer(peer).is_some_and(|peer| peer.is_eligible())
            || self.peer.0.net.health(peer).is_silent()
            || self.failed.contains(&peer)
    }

    fn start(&mut self, group: &Group, born: Snapshot) {
        assert!(group.fits(&[], &self.held), "a peer would get a second slot of the same rows");
        let (parts, attempt) = (&*self.peer.0, self.attempts.len());
        let append = AppendId(parts.host.random());
        let pieces = self.pieces.clone().map(|piece| Staged {
            append,
            table: self.table,
            group: group.id,
            born,
            piece,
        });
        let receipts = self.peer.send_pieces(&group.members, pieces, attempt == 0);
        for ((member, slot), receipt) in seats(&group.members).zip(receipts) {
            let event = async move {
                let reply = receipt.await;
                if reply == Ok(false) {
                    parts.writer.laggards.lock().shun(member);
                }
                Event::Put { attempt, member, slot, synced: reply == Ok(true) }
            };
            self.events.push(event.boxed());
            if !self.held.contains(&(member, slot)) {
                self.held.push((member, slot));
            }
        }
        parts.metrics.append_hedges.inc_by(u64::from(attempt > 0));
        self.attempts.push(Attempt {
            group: group.id,
            append,
            born,
            members: group.members,
            started: Instant::now(),
            synced: SlotSet::default(),
            tenth_took: None,
            over: false,
        });
    }

    fn propose_detour(&mut self, detour: Option<Command>) {
        let catalog = &self.peer.0.catalog;
        let event = async move {
            let Some(detour) = detour else { return Event::Detour(false) };
            let Ok((snapshot, _)) = catalog.propose(detour).await else { return Event::Detour(false) };
            // If it was refused, another writer's came first, and may do.
            Event::Detour(catalog.view_at(snapshot, None).await.is_ok())
        };
        self.events.push(event.boxed());
    }
}
