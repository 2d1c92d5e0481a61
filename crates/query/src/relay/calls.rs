//! A relay's calls to a lead, each of which ends in an event for the scheduler.

use std::sync::Arc;
use std::time::Duration;

use layout::PARITY;
use net::PeerId;
use schedule::{BatchId, Event};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

use super::Relay;
use super::places::Places;
use super::tasks::Pending;
use crate::error::{Failure, unable};
use crate::member::Ticket;
use crate::member::head::Branch;
use crate::merge::Gathered;
use crate::plan;
use crate::protocol::{Batch, Dealt, Finished, HandIn, HandedIn, NumberedBatch, Outcome, Portion};

/// How often a call that is open looks whether it can still end.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A batch as it was sent.
#[derive(Clone)]
pub(super) struct Call<'a> {
    pub places: Places<'a>,
    pub batch: BatchId,
    /// See [`NumberedBatch::number`]. Leads before version 5 are sent none.
    pub number: Option<u64>,
    pub lead: PeerId,
    pub tasks: Arc<[Pending]>,
    /// Each request to hand in holds it for reading.
    pub collecting: Arc<RwLock<()>>,
}

impl<'a> Call<'a> {
    pub async fn send(self, may_decline: bool, is_repeated: bool) -> Event<Places<'a>> {
        let (batch, began, origin) = (self.batch, Instant::now(), self.places.relay.round.origin);
        let ask = async {
            let outcome = self.ask(may_decline, is_repeated).await?;
            // The reply may have overtaken the tasks that it lists as undone because they were handed in, or given up.
            if matches!(&outcome, Outcome::Finished(it, _) | Outcome::Parked(it, _) if !it.undone.is_empty())
            {
                drop(self.collecting.write().await);
            }
            Ok(outcome)
        };
        let outcome = tokio::select! {
            biased;
            outcome = ask => outcome,
            failure = self.until_stranded() => Err(failure),
            // A step may fetch from any member, and a stand-in from ten. So all of the group's tasks are told anew whom to avoid.
            () = self.places.watch.until_cut_off(|peer| self.may_ask(peer)) => Err(Failure::NotBegun),
        };
        tracing::trace!(query = origin.claim.query, round = origin.round, lead = %self.lead, took = ?began.elapsed(), "a batch ended");
        match outcome {
            Ok(Outcome::Declined { lacking }) => {
                self.note_told(|_| true);
                Event::Declined { batch, lacking: f64::from(lacking) / 100.0 }
            }
            Ok(Outcome::Finished(finished, shortage)) => {
                self.places.watch.note_shortage(shortage);
                self.answered(*finished)
            }
            Ok(Outcome::Parked(mut finished, shortage)) => {
                self.places.watch.note_shortage(shortage);
                let ticket = Ticket { lead: self.lead, number: self.number.expect("only those are parked") };
                let is_done = |place| finished.undone.iter().all(|(undone, _)| *undone != place);
                let done =
                    (0..self.tasks.len()).filter(|&place| is_done(place)).map(|it| self.tasks[it].clone());
                self.places.tickets.expect("it was allowed to park").issue(
                    ticket,
                    done.collect(),
                    &mut finished.gathered,
                );
                self.answered(*finished)
            }
            Err(failure) if failure.ends_the_query() => Event::GaveUp { batch, failure },
            Err(failure) => {
                // It says nothing of the leads that a head has failed.
                let failure = if self.onward_leads().is_some() { Failure::NotBegun } else { failure };
                let undone = (0..self.tasks.len()).map(|place| (place, failure.clone())).collect();
                Event::Answered { batch, reply: Gathered::default(), undone }
            }
        }
    }

    /// A lead that does not answer has handed in nothing.
    pub async fn collect(self, gives_up: bool) -> Event<Places<'a>> {
        let request = HandIn { number: self.number.expect("only a numbered batch is collected"), gives_up };
        if self.onward_leads().is_some() {
            // A head then answers in the batch's own reply.
            _ = self.places.relay.node.net.call(self.lead, request).await;
            return std::future::pending().await;
        }
        let _collecting = self.collecting.read().await;
        let HandedIn { mut gathered, done, given_up } =
            match self.places.relay.node.net.call(self.lead, request).await {
                Ok(Ok(handed_in)) if self.has_places(handed_in.done.union(&handed_in.given_up)) => handed_in,
                _ => HandedIn::default(),
            };
        self.note_places(&mut gathered, |place| done.contains(&place));
        Event::HandedIn {
            batch: self.batch,
            reply: gathered,
            done: done.into_iter().collect(),
            given_up: given_up.into_iter().collect(),
        }
    }

    async fn ask(&self, may_decline: bool, is_repeated: bool) -> Result<Outcome, Failure> {
        let (Places { relay, watch, tickets }, net) = (self.places, &self.places.relay.node.net);
        let mut origin = relay.round.origin;
        origin.claim.age += relay.began.elapsed();
        origin.claim.cost = watch.most_work();
        let mut tasks: Vec<_> = self.tasks.iter().map(|pending| pending.task.clone()).collect();
        tasks.iter_mut().for_each(|task| task.portion.origin = origin);
        if let Some((leads, number)) = self.onward_leads().zip(self.number) {
            let (job, ask, tasks) =
                (relay.round.job.clone(), relay.round.ask.clone(), leads.into_iter().zip(tasks).collect());
            let finished =
                net.call(self.lead, Branch { number, job, ask, tasks, leads: watch.members() }).await??;
            return self.checked(Outcome::Finished(Box::new(finished), Duration::ZERO), false, false);
        }
        self.portions().for_each(|it| *relay.uncounted.lock().entry(it.share.scan.group).or_default() += 1);
        let batch = Batch {
            job: relay.round.job.clone(),
            ask: relay.round.ask.clone(),
            tasks,
            leads: watch.members(),
        };
        let may_park = tickets.is_some() && self.lead != net.me();
        let outcome = match self.number {
            Some(number) => {
                net.call(self.lead, NumberedBatch { number, may_decline, is_repeated, may_park, batch })
                    .await??
            }
            None => Outcome::Finished(Box::new(net.call(self.lead, batch).await??), Duration::ZERO),
        };
        self.checked(outcome, may_decline, may_park)
    }

    /// Each task's lead, if the batch goes to a head.
    fn onward_leads(&self) -> Option<Vec<PeerId>> {
        self.tasks.iter().map(|it| it.way.onward()).collect()
    }

    fn checked(&self, outcome: Outcome, may_decline: bool, may_park: bool) -> Result<Outcome, Failure> {
        let is_sound = match &outcome {
            Outcome::Finished(finished, _) => self.has_places(finished.undone.iter().map(|(place, _)| place)),
            Outcome::Parked(finished, _) => {
                may_park && self.has_places(finished.undone.iter().map(|it| &it.0))
            }
            Outcome::Declined { .. } => may_decline,
        };
        if is_sound { Ok(outcome) } else { Err(unable("a lead's reply does not fit its batch")) }
    }

    fn answered(&self, Finished { mut gathered, undone, traffic }: Finished) -> Event<Places<'a>> {
        self.places.relay.traffic.lock().add(traffic);
        // No reply tells of the steps of a task that failed, nor of the calls by which a stand-in served another peer.
        if undone.iter().all(|(_, failure)| matches!(failure, Failure::NotBegun)) {
            self.note_told(|it| !gathered.avoided.contains_key(&it.key()) || !self.passes_calls_on(it));
        }
        self.note_places(&mut gathered, |place| undone.iter().all(|(undone, _)| *undone != place));
        Event::Answered { batch: self.batch, reply: gathered, undone }
    }

    pub fn portions(&self) -> impl Iterator<Item = &Portion> {
        self.tasks.iter().map(|pending| &pending.task.portion)
    }

    fn may_ask(&self, peer: PeerId) -> bool {
        self.portions().any(|it| it.share.scan.slot_of(peer).is_some_and(|slot| !it.avoid.contains(slot)))
    }

    fn has_places<'p>(&self, places: impl IntoIterator<Item = &'p usize>) -> bool {
        places.into_iter().all(|&place| place < self.tasks.len())
    }

    /// Notes the tasks whose traffic is all known. Nobody asks after a head's, which would take the calls that it has spared.
    fn note_told(&self, is_told: impl Fn(&Portion) -> bool) {
        if self.onward_leads().is_some() {
            return;
        }
        for portion in self.portions().filter(|it| is_told(it)) {
            self.places
                .relay
                .uncounted
                .lock()
                .entry(portion.share.scan.group)
                .and_modify(|tasks| *tasks -= 1);
        }
    }

    /// Tells later rounds where the results are of those tasks that were cut, or were done without a holder.
    fn note_places(&self, gathered: &mut Gathered, is_done: impl Fn(usize) -> bool) {
        let Relay { round, table, .. } = self.places.relay;
        for (_, Pending { task, is_cut, .. }) in self.tasks.iter().enumerate().filter(|(at, _)| is_done(*at))
        {
            let (portion, avoid) = (&task.portion, task.portion.avoid);
            if *is_cut || !avoid.is_empty() && portion.rebuilds_much(table, &round.job) {
                gathered.avoided.insert(portion.key(), Dealt { avoid, is_cut: *is_cut });
            }
        }
    }

    async fn until_stranded(&self) -> Failure {
        let (Places { watch, .. }, tasks) = (self.places, &self.tasks);
        let was_out = watch.is_out(self.lead);
        loop {
            sleep(LOOK_EVERY).await;
            if tasks.iter().any(|task| self.has_no_meeting_place(task)) {
                return Failure::NoMeetingPlace;
            }
            // No member has it any more, and the lead would wait for every silent one before it said so.
            if tasks.iter().any(|task| self.needs_a_deleted_stripe(task)) {
                return Failure::Unable;
            }
            // A batch gets no rivals for a lead that was out already when it was chosen.
            let has_other_lead = |task| !watch.is_gone(self.places.leads(task)[0]);
            if was_out && watch.is_gone(self.lead) && tasks.iter().any(has_other_lead) {
                return Failure::Unable;
            }
        }
    }

    /// Whether a stand-in may rebuild for another peer, or by way of other members. As a rule it does the step itself.
    fn passes_calls_on(&self, portion: &Portion) -> bool {
        let diagonal = self.places.relay.table.schema.diagonal();
        let has_stand_in = |family| {
            let mut slots = diagonal.parity_slots(family).into_iter();
            slots.any(|slot| diagonal.may_decode(slot, family) && !portion.avoid.contains(slot))
        };
        self.places
            .relay
            .families(portion)
            .any(|families| families.len() > 1 || !families.iter().all(has_stand_in))
    }

    fn needs_a_deleted_stripe(&self, Pending { task, .. }: &Pending) -> bool {
        self.places
            .relay
            .deleted
            .lock()
            .any_of(&self.places.relay.node.catalog.view(), &task.portion.share.scan.stripes)
    }

    /// Whether the group can be read, but all who may do one of the task's steps have long been silent. A frozen peer,
    /// unlike a dead one, fails no call.
    fn has_no_meeting_place(&self, Pending { task, .. }: &Pending) -> bool {
        let (Relay { node, table, .. }, portion) = (self.places.relay, &task.portion);
        let is_gone = |peer: &&PeerId| self.places.watch.is_gone(**peer);
        let places = |families| plan::candidates(node, table, portion, families, task.spread);
        (1..=PARITY).contains(&portion.share.scan.members.iter().filter(is_gone).count())
            && self
                .places
                .relay
                .steps(portion)
                .inseparable()
                .any(|families| places(families).iter().all(|peer| is_gone(&peer)))
    }
}
