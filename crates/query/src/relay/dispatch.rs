//! Drives a round's [`schedule::Round`]: its actions become calls, and their outcomes become its events.
//!
//! Nothing is decided here. Nor does it matter which peer runs it, or whether it is given all of a cell's tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use schedule::{Action, BatchId, Event, Round, Rule};
use tokio::time::{Instant, sleep_until};

use super::Relay;
use super::calls::Call;
use super::merging::Tickets;
use super::places::Places;
use super::tasks::Pending;
use super::watch::Watch;
use crate::error::Failure;
use crate::merge::Gathered;

/// A round that takes so long is logged.
const WORTH_A_LINE: Duration = Duration::from_millis(100);

pub(super) struct Dispatch<'a> {
    places: Places<'a>,
    rule: Rule,
    round: Round<Places<'a>>,
    began: Instant,
    next_look: Instant,
    /// When a reply last counted, or the roll was last called.
    quiet_since: Instant,
    /// `None` comes of one that was cancelled.
    running: FuturesUnordered<BoxFuture<'a, Option<Event<Places<'a>>>>>,
    open: BTreeMap<BatchId, (Call<'a>, Vec<AbortHandle>)>,
    gathered: Gathered,
    /// When the first hedge was offered, how many were, and how many offers and moves were declined.
    hedges: (Option<Duration>, usize, usize),
    /// How many tasks their leads have given up.
    moved: usize,
}

impl<'a> Dispatch<'a> {
    pub async fn all(
        relay: &'a Relay<'a>,
        tasks: Vec<Pending>,
        watch: &'a Watch<'a>,
        tickets: Option<&'a Tickets>,
    ) -> Result<Gathered, Failure> {
        let mut dispatch = Dispatch::new(Places { relay, watch, tickets });
        dispatch.round.step(Duration::ZERO, Event::Seen(watch.outlook()));
        let mut event = Event::Begin(tasks);
        loop {
            for action in dispatch.round.step(dispatch.began.elapsed(), event) {
                match action {
                    Action::Count(mut reply) => {
                        tickets.iter().for_each(|tickets| tickets.count(&mut reply));
                        dispatch.gathered.add(reply, relay.node).await?;
                        dispatch.quiet_since = Instant::now();
                    }
                    Action::Finish(outcome) => {
                        return outcome.map(|()| dispatch.end()).map_err(Failure::for_good);
                    }
                    action => dispatch.act(action),
                }
            }
            event = dispatch.next_event().await?;
        }
    }

    fn new(places: Places<'a>) -> Self {
        let (Relay { node, round, .. }, began) = (places.relay, Instant::now());
        let (options, can_ask_leads) = (round.origin.options, node.net.gate().active >= format::V5);
        let rule =
            Rule { hedges: !options.no_hedges && !options.background, can_ask_leads, ..Rule::default() };
        let rule =
            if round.earlier.is_some() { rule.for_later_round(places.watch.most_work()) } else { rule };
        let (next_look, (running, open, gathered, hedges)) =
            (began + places.watch.look_again_after(), <_>::default());
        Dispatch {
            places,
            rule,
            round: Round::new(places, rule),
            began,
            next_look,
            quiet_since: began,
            running,
            open,
            gathered,
            hedges,
            moved: 0,
        }
    }

    fn act(&mut self, action: Action<Places<'a>>) {
        let places = self.places;
        match action {
            Action::Send { batch, lead, tasks, may_decline, is_repeated } => {
                let number = self.rule.can_ask_leads.then(|| places.relay.node.host.random());
                let call =
                    Call { places, batch, number, lead, tasks: tasks.into(), collecting: <_>::default() };
                self.open.insert(batch, (call.clone(), Vec::new()));
                self.begin(batch, call.send(may_decline, is_repeated));
                self.hedges.0 = self.hedges.0.or(is_repeated.then(|| self.began.elapsed()));
                self.hedges.1 += usize::from(is_repeated);
            }
            Action::Collect { batch, gives_up, .. } => {
                self.begin(batch, self.open[&batch].0.clone().collect(gives_up))
            }
            Action::Retry { batch, lead, failed } => {
                let event = move |outcome| match outcome {
                    Ok(tasks) => Event::Retried { batch, tasks },
                    Err(failure) => Event::GaveUp { batch, failure },
                };
                self.begin(batch, places.after_failures(lead, failed).map(event));
            }
            Action::Cancel(batch) => {
                self.open.remove(&batch).iter().flat_map(|it| &it.1).for_each(AbortHandle::abort)
            }
            Action::Count(_) | Action::Finish(_) => unreachable!("the loop sees to these"),
        }
    }

    fn begin(&mut self, batch: BatchId, work: impl Future<Output = Event<Places<'a>>> + Send + 'a) {
        let (work, handle) = abortable(work);
        self.open.get_mut(&batch).expect("the batch has been sent").1.push(handle);
        self.running.push(work.map(Result::ok).boxed());
    }

    /// Fails to refuse a query that has just begun, or if every peer would find the same fault.
    async fn next_event(&mut self) -> Result<Event<Places<'a>>, Failure> {
        let wake_at = self.round.wake_at().map_or(self.next_look, |at| self.next_look.min(self.began + at));
        let wake = async {
            sleep_until(wake_at).await;
            // Answers that lie unread must not count as missing.
            tokio::task::yield_now().await;
        };
        let mut outcomes = (&mut self.running).filter_map(std::future::ready);
        let outcome = tokio::select! {
            biased;
            Some(event) = outcomes.next() => Some(event),
            () = wake => None,
        };
        match outcome {
            Some(Event::GaveUp { failure: failure @ (Failure::Data(_) | Failure::Dropped), .. }) => {
                Err(failure)
            }
            Some(event) => {
                self.hedges.2 += usize::from(matches!(event, Event::Declined { .. }));
                if let Event::HandedIn { given_up, .. } = &event {
                    self.moved += given_up.len();
                }
                Ok(event)
            }
            None => {
                let watch = self.places.watch;
                if Instant::now() >= self.next_look {
                    watch.look(self.round.awaited())?;
                    let open = self.open.values().flat_map(|(call, _)| call.portions());
                    let scans = open.map(|portion| &portion.share.scan);
                    if self.rule.hedges && watch.call_the_roll(self.quiet_since.elapsed(), scans) {
                        self.quiet_since = Instant::now();
                    }
                    self.next_look = Instant::now() + watch.look_again_after();
                }
                Ok(Event::Seen(watch.outlook()))
            }
        }
    }

    fn end(self) -> Gathered {
        let (Places { relay, watch, .. }, (hedged_at, offered, declined)) = (self.places, self.hedges);
        if self.began.elapsed() >= WORTH_A_LINE {
            let (origin, ms, work) =
                (relay.round.origin, self.began.elapsed().as_millis(), watch.most_work());
            let (query, round, outlook) = (origin.claim.query, origin.round, watch.outlook());
            tracing::debug!(
                query,
                round,
                ms,
                ?work,
                ?hedged_at,
                offered,
                declined,
                moved = self.moved,
                ?outlook,
                "a round ended"
            );
        }
        self.gathered
    }
}
