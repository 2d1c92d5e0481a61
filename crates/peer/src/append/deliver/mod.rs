//! Gets an append's 14 pieces synced in one group, trying further groups while earlier ones are held up.
//!
//! An attempt in trouble is not abandoned, since its member may yet answer. A group that exists already is tried
//! at once. A new detour, which costs a stripe and a move later, waits a moment unless the member is known to be
//! gone. One delivery never sends anybody two different slots, and `slots` keeps apart those of different deliveries.

mod confirm;
mod disown;
mod draw;
mod lags;
mod outage;
mod post;
mod receive;
mod send;
mod slots;
mod turns;

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{Command, Condition, Group, Members, View, seats};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{AppendId, DATA, GroupId, PARITY, Slot, SlotSet, Snapshot, TableId, WIDTH};
use net::PeerId;
use store::{Parcel, Staged};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use self::confirm::Route;
pub(super) use self::disown::may_list;
use self::draw::Draw;
pub(super) use self::draw::Draws;
use self::outage::Neighbours;
pub(super) use self::post::Post;
#[cfg(test)]
pub(super) use self::post::{Deliver, Mail};
use self::receive::Answer;
pub(super) use self::receive::Piece;
#[cfg(test)]
pub(super) use self::receive::{Put, PutWithReceipts};
pub(super) use self::send::Sender;
use self::send::{Cargo, News, Reply};
pub(crate) use self::slots::Slots;
use self::slots::Tag;
pub(super) use self::turns::Turns;
#[cfg(test)]
pub(super) use self::turns::{AwaitTurn, BYTES_UNASKED};
use super::Producer;
use crate::{Error, Peer};

/// An older delivery looks round less often, so that a backlog does not burn the time it waits for.
const TICK: Duration = Duration::from_millis(25);
/// But several times within [`WITHOUT_HOPE`], or one brief silence would end it.
const LONGEST_TICK: Duration = Duration::from_millis(500);
/// Watching a member takes pings, which cost as much as its piece. Most have been synced by now.
const UNWATCHED: Duration = Duration::from_millis(40);
/// Most silences are over by then.
const BEFORE_DETOUR: Duration = Duration::from_millis(100);
const BETWEEN_DETOURS: Duration = Duration::from_millis(250);
/// How long to go on with no attempt whose members are all alive, and how long at all.
const WITHOUT_HOPE: Duration = Duration::from_secs(2);
const LONGEST: Duration = Duration::from_secs(25);
/// In place of [`WITHOUT_HOPE`] while a detour is asked for. The same fault may have cut the way to the leader or a feeder.
const AWAITING_A_DETOUR: Duration = Duration::from_secs(6);
/// A peer that was heard of within this of a delivery's start is not pinged for its zone's sake.
const LATELY: Duration = Duration::from_millis(500);
const MOST_ATTEMPTS: usize = 8;
/// A postman refuses the first at once if it knows that a member is held up.
const MOST_BY_POST: usize = 2;

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub group: GroupId,
    pub append: AppendId,
    pub born: Snapshot,
    members: Members,
    route: Route,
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

    fn is_overdue(&self) -> bool {
        self.tenth_took.is_some_and(|tenth| self.started.elapsed() > lags::HARMLESS.max(tenth * lags::SLOWER))
    }
}

pub(super) struct Delivery<'a> {
    peer: &'a Peer,
    table: TableId,
    producer: &'a Producer,
    pieces: [Parcel; WIDTH],
    provenance: store::Provenance,
    tag: Tag,
    attempts: &'a mut Vec<Attempt>,
    /// Each with its attempt's number.
    answers: mpsc::UnboundedReceiver<(usize, Slot, News)>,
    to_answers: mpsc::UnboundedSender<(usize, Slot, News)>,
    /// Each ends with whether the catalog has decided on it, which the view then shows.
    detours: FuturesUnordered<BoxFuture<'a, bool>>,
    /// Who has been sent which slot.
    held: Vec<(PeerId, Slot)>,
    failed: Vec<PeerId>,
    /// Those that a postman has given up on.
    held_up: Vec<PeerId>,
    /// Those that it has pinged, to learn whether their zones are out.
    scouted: BTreeSet<PeerId>,
    /// Until an attempt has gone directly.
    may_post: bool,
    met_full_disk: bool,
    /// A member has said that the producer's sequence is committed.
    pub is_repeated: bool,
    started: Instant,
    /// When an attempt was last seen going well, and when last with all its members alive.
    untroubled: Instant,
    hopeful: Instant,
    /// `None` while a proposal is under way.
    next_detour: Option<Instant>,
}

impl<'a> Delivery<'a> {
    pub(super) fn new(
        peer: &'a Peer,
        table: TableId,
        producer: &'a Producer,
        pieces: [Parcel; WIDTH],
        provenance: store::Provenance,
        rows: u64,
        attempts: &'a mut Vec<Attempt>,
    ) -> Self {
        let (now, (to_answers, answers)) = (Instant::now(), mpsc::unbounded_channel());
        Self {
            peer,
            table,
            producer,
            pieces,
            provenance,
            tag: Tag::new(table, producer, &peer.0.host),
            attempts,
            answers,
            to_answers,
            detours: FuturesUnordered::new(),
            held: Vec::new(),
            failed: Vec::new(),
            held_up: Vec::new(),
            scouted: BTreeSet::new(),
            may_post: peer.0.writer.draws.count(rows, &peer.0.config.settings),
            met_full_disk: false,
            is_repeated: false,
            started: now,
            untroubled: now,
            hopeful: now,
            next_detour: Some(now),
        }
    }

    /// The next attempt whose 14 pieces are all synced, or `None` when it is time to give up.
    pub(super) async fn synced(&mut self) -> Option<Attempt> {
        self.hopeful = Instant::now();
        loop {
            self.reconsider();
            if self.hopeful.elapsed() > self.patience() || self.started.elapsed() > LONGEST {
                return None;
            }
            let age = self.started.elapsed();
            // Nobody can be found silent sooner, and most appends end without a look.
            let mut tick =
                std::pin::pin!(sleep(UNWATCHED.saturating_sub(age) + (age / 8).clamp(TICK, LONGEST_TICK)));
            loop {
                let (attempt, slot, news) = tokio::select! {
                    biased;
                    Some(news) = self.answers.recv() => news,
                    Some(decided) = self.detours.next() => {
                        let pause = if decided { Duration::ZERO } else { BETWEEN_DETOURS };
                        self.next_detour = Some(Instant::now() + pause);
                        break;
                    }
                    () = &mut tick => break,
                };
                let attempt = &mut self.attempts[attempt];
                match news {
                    News::HeldUp(slots) => {
                        attempt.over = true;
                        self.held_up.extend(slots.iter().map(|slot| attempt.members[usize::from(slot.0)]));
                        break;
                    }
                    News::Ended(Answer::Synced) => {
                        attempt.synced.insert(slot);
                        if attempt.synced.len() == DATA {
                            attempt.tenth_took = Some(attempt.started.elapsed());
                        } else if attempt.synced.len() == WIDTH {
                            attempt.over = true;
                            return Some(*attempt);
                        }
                    }
                    // Its call has run out of time too, which says nothing against the member.
                    News::Ended(Answer::Failed) if self.started.elapsed() >= LONGEST => return None,
                    News::Ended(answer @ (Answer::Failed | Answer::Full)) => {
                        self.met_full_disk |= answer == Answer::Full;
                        attempt.over = true;
                        self.failed.push(attempt.members[usize::from(slot.0)]);
                        break;
                    }
                    News::Ended(Answer::Repeated) => {
                        self.is_repeated = true;
                        return None;
                    }
                }
            }
        }
    }

    /// A detour that has just been decided gets a look too.
    fn patience(&self) -> Duration {
        let awaits_a_detour = self.next_detour.is_none_or(|next| next.elapsed() < 2 * LONGEST_TICK);
        if awaits_a_detour { AWAITING_A_DETOUR } else { WITHOUT_HOPE }
    }

    /// Why it has given up.
    pub(super) fn into_refusal(self) -> Error {
        let view = self.peer.0.catalog.view();
        tracing::debug!(
            took = ?self.started.elapsed(),
            out = ?self.out(&view),
            failed = ?self.failed,
            attempts = ?Vec::from_iter(self.attempts.iter().map(|it| (it.members, it.synced.len()))),
            "an append found no group"
        );
        if self.was_crowded_out() {
            Error::Overloaded
        } else if self.met_full_disk {
            Error::DisksFull
        } else {
            Error::TooFewPeers
        }
    }

    /// Whether the time ran out on an attempt whose members are all there, and so were only slow.
    fn was_crowded_out(&self) -> bool {
        let view = self.peer.0.catalog.view();
        // A disk that hangs is not just slow. In time its peer says that it is failing.
        let works = |member| view.peer(member).is_some_and(|peer| peer.condition != Condition::Full);
        let waited = |attempt: &Attempt| !attempt.over && attempt.awaited().all(works);
        self.started.elapsed() >= LONGEST
            && self.hopeful.elapsed() <= WITHOUT_HOPE
            && self.attempts.iter().any(waited)
    }

    /// Starts another attempt, or asks for a detour, unless an attempt is going well.
    fn reconsider(&mut self) {
        let view = self.peer.0.catalog.view();
        let mut overdue = self.peer.0.writer.sender.laggards(&view);
        overdue.extend(&self.held_up);
        if self.is_patient() {
            overdue.clear();
        }
        if self.is_going_well(&overdue) || self.attempts.len() >= MOST_ATTEMPTS {
            return;
        }
        // Finding each of a slow machine's peers slow in turn would use up the attempts, and the spares.
        if !self.attempts.is_empty() && !overdue.is_empty() {
            overdue.extend(view.dispensable_neighbours(&overdue, |peer| self.is_out(&view, peer)));
        }
        let parts = &self.peer.0;
        let (draw, is_new) = parts.writer.draws.get(&view, &parts.config.settings, &parts.host);
        let Draw { loads, lot, .. } = &*draw;
        let untried =
            Vec::from_iter(view.writable(&[], &self.held).filter(|group| self.may_try(&view, group)));
        let preferred = loads.choose(*lot, untried.iter().copied());
        let Neighbours { doubted, presumed_out } = self.neighbours_of_trouble(&view, preferred);
        overdue.extend(&presumed_out);
        let is_well =
            |group: &&Group| !group.members.iter().any(|it| overdue.contains(it) || self.is_out(&view, *it));
        // As a rule the first choice is well, and nobody else's health need be looked at.
        let first_choice = preferred.filter(is_well);
        let Some(group) =
            first_choice.or_else(|| loads.choose(*lot, untried.iter().copied().filter(is_well)))
        else {
            return self.go_round(&view, &draw, &overdue, !presumed_out.is_empty());
        };
        if is_new && self.attempts.is_empty() {
            let is_passed_by = |home: &&Group| !untried.iter().any(|it| it.home() == home.id && is_well(it));
            let starved =
                loads.choose(*lot, view.homes()).filter(|it| loads.is_behind(it)).filter(is_passed_by);
            // For later appends, so that a lasting delay does not leave a home's other members empty.
            if let Some(detour) = starved.and_then(|home| self.detour(&view, home, &overdue)) {
                let peer = self.peer.clone();
                tokio::spawn(async move { peer.propose_all(vec![detour]).await });
            }
        }
        self.start_once_scouted(group, &view, &doubted);
    }

    fn start_once_scouted(&mut self, group: &Group, view: &View, doubted: &[PeerId]) {
        let must_wait = match self.binds_last_spares(view, group) {
            true => self.scout(group, &group.members, self.untroubled, Duration::ZERO),
            false => self.scout(group, doubted, self.started, LATELY),
        };
        if !must_wait {
            self.start(group, view);
        }
    }

    /// Whether a further attempt would leave too few peers without a slot to go round four more. It may be the last
    /// that can be made, so all of its members must have answered since the trouble began.
    fn binds_last_spares(&self, view: &View, group: &Group) -> bool {
        let is_free = |peer: &PeerId| self.held.iter().all(|(holder, _)| holder != peer);
        let spares = view.peers_of(view.cell()).map(|peer| peer.id);
        let mut spares =
            spares.filter(|it| is_free(it) && !group.members.contains(it) && !self.is_out(view, *it));
        !self.held.is_empty() && group.members.iter().any(is_free) && spares.nth(PARITY - 1).is_none()
    }

    /// Only trouble counts of which the catalog has not heard.
    fn neighbours_of_trouble(&self, view: &View, preferred: Option<&Group>) -> Neighbours {
        let awaited = self.attempts.iter().filter(|attempt| !attempt.over).flat_map(Attempt::awaited);
        let others = preferred.into_iter().flat_map(|group| &group.members).chain(&self.scouted).copied();
        let silent = awaited.chain(others).filter(|&peer| view.is_eligible(peer) && self.is_silent(peer));
        let told = self.failed.iter().chain(&self.held_up).copied().filter(|&peer| view.is_eligible(peer));
        let cell = view.peers_of(view.cell()).map(|peer| (peer.id, peer.zone.as_ref()));
        Neighbours::of(&silent.chain(told).collect(), cell)
    }

    /// Pings the group's `doubted` members, unless they have been heard of `since`, less a `margin`. Says whether to wait for that.
    fn scout(&mut self, group: &Group, doubted: &[PeerId], since: Instant, margin: Duration) -> bool {
        let (net, since) = (&self.peer.0.net, since.into_std());
        let is_unheard = |peer| net.estimate(peer).heard.is_none_or(|heard| heard + margin < since);
        let unheard =
            Vec::from_iter(group.members.into_iter().filter(|&it| doubted.contains(&it) && is_unheard(it)));
        if unheard.is_empty() || self.started.elapsed() > WITHOUT_HOPE {
            return false;
        }
        unheard.iter().for_each(|&peer| net.ping(peer, Duration::ZERO));
        self.scouted.extend(unheard);
        self.hopeful = Instant::now();
        true
    }

    fn is_going_well(&mut self, overdue: &[PeerId]) -> bool {
        let now = Instant::now();
        for attempt in self.attempts.iter().filter(|attempt| !attempt.over) {
            if !attempt.awaited().any(|member| self.is_silent(member)) {
                self.hopeful = now;
                if !(attempt.is_overdue() && attempt.awaited().any(|member| overdue.contains(&member))) {
                    self.untroubled = now;
                    return true;
                }
            }
        }
        false
    }

    /// No group is free of trouble. That may pass, unless it is a zone's outage. So it tries the least troubled all the same, and
    /// then a detour.
    fn go_round(&mut self, view: &View, Draw { loads, lot, .. }: &Draw, overdue: &[PeerId], is_outage: bool) {
        let first_tried = self.attempts.first().and_then(|first| view.group(first.group));
        let group = first_tried
            .or_else(|| loads.choose(*lot, view.writable(&[], &self.held)))
            .or_else(|| loads.choose(*lot, view.homes()));
        let Some(home) = group.and_then(|group| view.group(group.home())) else { return };
        let detour = self.detour(view, home, overdue);
        let is_certain = !self.failed.is_empty() || !view.is_whole(home);
        if !(is_certain || is_outage) || detour.is_none() {
            // The home comes last even so, since the catalog may think a member gone that is back.
            let whole = view.writable(&self.failed, &self.held).filter(|group| group.home() == home.id);
            let out_of =
                |group: &Group| group.members.iter().filter(|&&peer| self.is_out(view, peer)).count();
            let mut groups: Vec<_> = whole
                .chain([home])
                .filter(|it| it.fits(&self.failed, &self.held) && !view.is_fragile(it))
                .filter(|it| out_of(it) == 0 || !self.binds_last_spares(view, it))
                .collect();
            groups.sort_by_key(|group| out_of(group));
            if let Some(group) =
                groups.first().filter(|group| self.may_try(view, group)).map(|&it| it.clone())
            {
                self.start_once_scouted(&group, view, &[]);
            }
        }
        let now = Instant::now();
        if let Some(detour) = detour.filter(|_| is_certain || now >= self.untroubled + BEFORE_DETOUR)
            && self.next_detour.take_if(|next| now >= *next).is_some()
        {
            self.propose(detour);
        }
    }

    /// One that leaves out the overdue too, if there are the peers for it.
    fn detour(&self, view: &View, home: &Group, overdue: &[PeerId]) -> Option<Command> {
        let out = self.out(view);
        // If the first attempt has bound the spares, the members of the home whose places they took must stand in.
        let tried = self.attempts.first().map(|first| Group { members: first.members, ..home.clone() });
        let tried = tried.filter(|tried| tried.members != home.members);
        let all = [&out, overdue].concat();
        let choices = [(home, &all), (home, &out)].into_iter().chain(tried.iter().map(|tried| (tried, &out)));
        choices.filter(|(_, without)| !home.fits(without, &self.held)).find_map(|(like, without)| {
            let exists = view.writable(without, &self.held).any(|group| group.home() == home.id);
            view.detour(like, without, &self.held).filter(|_| !exists)
        })
    }

    fn may_try(&self, view: &View, group: &Group) -> bool {
        !view.is_fragile(group)
            && self.attempts.iter().all(|attempt| attempt.over || attempt.group != group.id)
    }

    fn is_silent(&self, peer: PeerId) -> bool {
        !self.is_patient() && self.peer.0.net.health(peer).is_silent()
    }

    fn is_patient(&self) -> bool {
        self.started.elapsed() < Duration::from_millis(self.peer.0.config.settings.append_patience_ms)
    }

    fn out(&self, view: &View) -> Vec<PeerId> {
        view.peers_of(view.cell()).map(|peer| peer.id).filter(|&peer| self.is_out(view, peer)).collect()
    }

    fn is_out(&self, view: &View, peer: PeerId) -> bool {
        !view.is_eligible(peer) || self.is_silent(peer) || self.failed.contains(&peer)
    }

    fn start(&mut self, group: &Group, view: &View) {
        assert!(!view.is_fragile(group), "one machine would get two pieces");
        assert!(group.fits(&[], &self.held), "a peer would get a second slot of the same rows");
        let (parts, attempt, born) = (&*self.peer.0, self.attempts.len(), view.snapshot());
        let append = self.tag.new_attempt(&parts.host);
        let pieces = self.pieces.clone().map(|piece| {
            let provenance = Some(self.provenance.clone());
            let staged = Staged { append, table: self.table, group: group.id, born, provenance, piece };
            Piece { staged, producer: self.producer.clone() }
        });
        let may_post = self.may_post
            && attempt < MOST_BY_POST
            && parts.writer.post.is_prompt(group, &parts.writer.sender.laggards(view))
            && !group.members.iter().any(|member| self.held_up.contains(member));
        let mail = may_post.then(|| parts.writer.post.mail(group.members, &pieces, &parts.host)).flatten();
        self.may_post = mail.is_some();
        let route = match mail {
            Some(_) => Route::ByPost,
            None if pieces.iter().any(|piece| piece.bytes() >= Piece::BATCHING.size) => Route::Alone,
            None => Route::InBatches,
        };
        if let Some(mail) = mail {
            let delivery = self.to_answers.clone();
            parts.writer.post.send(group, mail, move |slot, news| _ = delivery.send((attempt, slot, news)));
        } else {
            for ((member, slot), piece) in seats(&group.members).zip(pieces) {
                let delivery = self.to_answers.clone();
                let reply = Reply { attempt, slot, answer: Answer::Failed, delivery };
                parts.writer.sender.send(member, piece, reply);
            }
        }
        for seat in seats(&group.members) {
            if !self.held.contains(&seat) {
                self.held.push(seat);
            }
        }
        parts.metrics.append_hedges.inc_by(u64::from(attempt > 0));
        self.attempts.push(Attempt {
            group: group.id,
            append,
            born,
            members: group.members,
            route,
            started: Instant::now(),
            synced: SlotSet::default(),
            tenth_took: None,
            over: false,
        });
    }

    fn propose(&mut self, detour: Command) {
        let catalog = &self.peer.0.catalog;
        let decided = async move {
            let Ok((snapshot, _)) = catalog.propose(detour).await else { return false };
            // If it was refused, another writer's came first, and may do.
            catalog.view_at(snapshot, None).await.is_ok()
        };
        self.detours.push(decided.boxed());
    }
}
