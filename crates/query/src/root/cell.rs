//! Gets one cell's answer to a round, from whichever of its relays can give it.
//!
//! Another relay is asked if the last is silent, if it loses a [`Trial`], or if it calls rows lost that another can reach.
//! Each relay's reply is the whole of the cell's part, and exactly one is used (invariant 6).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use flow::timing::STALL;
use flow::{Move, Trial};
use futures::future::Fuse;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use net::{Health, Meter, PeerId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::relays;
use super::waits::Waits;
use crate::Node;
use crate::error::Failure;
use crate::failover::first_of;
use crate::merge::Gathered;
use crate::protocol::{Aim, Round};

/// How many of a cell's peers are tried as its relay, before the root does that job itself.
const RELAYS: usize = 4;
/// A root whose own link is slow, or just was, finds everyone slow and would hedge nobody. So it has another peer relay.
const MOST_TIMEOUT: Duration = Duration::from_millis(400);
/// Ten members are quick to say that they are there. Only a relay that will find the same loss waits long, for silent ones.
const SECOND_OPINION: Duration = Duration::from_secs(2);

/// A relay, and what it has gathered.
type Answer = Result<(PeerId, Gathered), Failure>;

pub(super) struct Asking<'a> {
    node: &'a Node,
    view: &'a Arc<View>,
    round: &'a Round,
    waits: &'a Waits,
    meter: Meter,
    /// The relays that have been given the round, in order.
    asked: Mutex<Vec<PeerId>>,
}

impl<'a> Asking<'a> {
    pub fn new(node: &'a Node, view: &'a Arc<View>, round: &'a Round, waits: &'a Waits) -> Self {
        Asking { node, view, round, waits, meter: Meter::default(), asked: Mutex::default() }
    }

    /// A relay calls a stripe lost if it cannot reach ten members, and its own links may be to blame. So the round is put
    /// to another, as long as there is one that can.
    pub async fn answer(&self, mut relays: Vec<PeerId>) -> Result<Gathered, Failure> {
        let (&Asking { node, view, round, .. }, me) = (self, self.node.net.me());
        let is_shunned = |relay| node.standings.lock().shuns(&relay, Instant::now().into_std());
        // A query without hedges goes round no peer that is only slow, and so not round its root.
        let is_quick = node.net.timeout() < MOST_TIMEOUT || round.origin.options.no_hedges;
        let is_fit = is_quick && node.net.health(me) == Health::Up && !is_shunned(me);
        relays.retain(|&relay| is_fit || relay != me);
        relays.truncate(RELAYS);
        relays.extend((!relays.contains(&me)).then_some(me));
        // Where there is one cell, each root is its own relay, and saves a hop.
        let is_only_cell = view.cells().len() == 1 && view.cell() == round.cell;
        let (mut asked, mut gathered) = if is_only_cell && round.ask.page() == 0 && is_fit {
            self.asked.lock().push(me);
            self.or_a_rival(async { Ok((me, round.relay(node, view).await?)) }, &relays).await?
        } else {
            relays.sort_by_cached_key(|&relay| (node.net.health(relay) != Health::Up, is_shunned(relay)));
            self.or_a_rival(self.ask_first_of(&relays), &relays).await?
        };
        self.waits.answered(round.cell, [self.asked.lock()[0], asked]);
        node.standings.lock().note_answer();
        if !gathered.lost.is_empty() {
            relays.extend(relays::spares(node, view, round.cell, &relays));
        }
        while !gathered.lost.is_empty() {
            relays.retain(|&relay| relay != asked);
            let Some(better) = self.relay_that_lacks_nothing(&relays).await? else {
                break;
            };
            relays.sort_by_key(|&relay| relay != better);
            (asked, gathered) = self.ask_first_of(&relays).await?;
        }
        gathered.report.network_bytes += self.meter.total();
        Ok(gathered)
    }

    async fn ask_first_of(&self, relays: &[PeerId]) -> Answer {
        first_of(relays, |relay, _| self.ask(relay), |relay| self.node.net.stalled(relay)).await
    }

    async fn ask(&self, relay: PeerId) -> Answer {
        let is_repeated = !self.asked.lock().is_empty();
        self.asked.lock().push(relay);
        let round = if is_repeated { &self.round.repeated_after(self.waits.elapsed()) } else { self.round };
        Ok((relay, self.put(relay, round).await?))
    }

    async fn put(&self, relay: PeerId, round: &Round) -> Result<Gathered, Failure> {
        let node = self.node;
        match relay == node.net.me() {
            true => round.relay(node, &node.catalog.cell_view(round.cell, round.needed_view()).await?).await,
            false => node.net.call_metered(relay, round.clone(), &self.meter).await?,
        }
    }

    /// The `first` answer, unless a rival has a whole one sooner. A rival that fails or refuses changes nothing.
    async fn or_a_rival(&self, first: impl Future<Output = Answer>, relays: &[PeerId]) -> Answer {
        let options = self.round.origin.options;
        if options.no_hedges || options.background {
            return first.await;
        }
        let is_whole = |answer: &Answer| answer.as_ref().is_ok_and(|(_, gathered)| gathered.lost.is_empty());
        let (mut first, mut rivals) = (pin!(first), FuturesUnordered::new());
        let mut winner = Box::pin(self.winner_of_a_trial(relays, Duration::ZERO));
        let answer = loop {
            tokio::select! {
                biased;
                answer = &mut first => break answer,
                Some(answer) = rivals.next() => if is_whole(&answer) {
                    return answer;
                },
                rival = &mut winner => {
                    rivals.push(self.ask(rival));
                    winner.set(self.winner_of_a_trial(relays, self.waits.elapsed()));
                }
            }
        };
        drop(winner);
        // The first relay has at last given up the members that its rival reaches.
        if !is_whole(&answer) && !answer.as_ref().is_err_and(Failure::ends_the_query) {
            while let Some(answer) = rivals.next().await {
                if is_whole(&answer) {
                    return answer;
                }
            }
        }
        answer
    }

    /// Resolves once a rival has beaten the relay that was asked last, which was `since` the round began.
    async fn winner_of_a_trial(&self, relays: &[PeerId], since: Duration) -> PeerId {
        let (&Asking { node, waits, .. }, mut trial) = (self, Trial::Trusted { since });
        let (mut own, mut rivals) = (pin!(Fuse::terminated()), pin!(Fuse::terminated()));
        let mut tried = None;
        loop {
            let is_due = async {
                let due = |field: &_| {
                    trial.due(field, node.net.usual().lag, node.standings.lock().has_budget(field))
                };
                waits.until(due).await;
            };
            // `Fuse` is pending once it has ended.
            tokio::select! {
                biased;
                census = &mut own => if Result::is_ok(&census) {
                    rivals.set(Fuse::terminated());
                    trial.acquit(waits.elapsed());
                },
                quickest = &mut rivals => match quickest {
                    Some((rival, took)) => trial.note_rival(rival, took, waits.elapsed()),
                    None => trial.acquit(waits.elapsed()),
                },
                () = is_due => match trial.advance(waits.elapsed()) {
                    Move::CheckRelay => {
                        tried = self.asked.lock().last().copied();
                        own.set(Box::pin(self.census(tried.expect("one has been asked"))).fuse());
                    }
                    Move::CheckRivals => rivals.set(Box::pin(self.quickest_rival(relays)).fuse()),
                    // It was silent, and the next relay has been asked meanwhile.
                    Move::Ask(_) if self.asked.lock().last() != tried.as_ref() => {}
                    Move::Ask(rival) => {
                        let (beaten, now) = (tried.expect("it was checked"), Instant::now().into_std());
                        tracing::debug!(query = self.round.origin.claim.query, %beaten, %rival, "a second relay is asked");
                        node.standings.lock().note_beaten(beaten, &waits.field(), now);
                        return rival;
                    }
                },
            }
        }
    }

    /// How long `relay` took to find ten fragments of all the round's stripes.
    async fn census(&self, relay: PeerId) -> Result<(PeerId, Duration), Failure> {
        let (began, census) = (Instant::now(), Round { aim: Aim::Census, ..self.round.clone() });
        let gathered = self.put(relay, &census).await?;
        if gathered.lost.is_empty() { Ok((relay, began.elapsed())) } else { Err(Failure::Unable) }
    }

    /// The root is no rival in another cell, whose whole view it would have to fetch.
    async fn quickest_rival(&self, relays: &[PeerId]) -> Option<(PeerId, Duration)> {
        let Asking { node, view, round, .. } = *self;
        let mut rivals = [relays, &relays::spares(node, view, round.cell, relays)].concat();
        rivals.retain(|&it| {
            !self.asked.lock().contains(&it) && (it != node.net.me() || view.cell() == round.cell)
        });
        rivals.sort_by_cached_key(|&rival| node.net.health(rival));
        let given_up = |rival| timeout(node.net.stretched(STALL), node.net.stalled(rival));
        node.net
            .within(SECOND_OPINION, first_of(&rivals, |rival, _| self.census(rival), given_up))
            .await?
            .ok()
    }

    /// The first of `relays` to find ten fragments of all the round's stripes. It fails if one knows that they were deleted,
    /// which a relay that is cut off from the catalog takes for a loss.
    async fn relay_that_lacks_nothing(&self, relays: &[PeerId]) -> Result<Option<PeerId>, Failure> {
        let census = &Round { aim: Aim::SecondOpinion, ..self.round.clone() };
        let ask = |&relay: &PeerId| async move { (relay, self.put(relay, census).await) };
        let mut replies: FuturesUnordered<_> = relays.iter().map(ask).collect();
        let first = async {
            loop {
                match replies.next().await? {
                    (relay, Ok(gathered)) if gathered.lost.is_empty() => return Some(Ok(relay)),
                    (_, Err(Failure::Dropped)) => return Some(Err(Failure::Dropped)),
                    _ => {}
                }
            }
        };
        self.node.net.within(SECOND_OPINION, first).await.flatten().transpose()
    }
}
