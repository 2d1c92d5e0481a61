//! Seeing a round's tasks through, while peers stall and die and stripes move.
//!
//! Each lead is sent its tasks in one batch. If a peer that the batch relies on is found to be out, the same tasks are
//! dealt out again without it, and once more if it comes back. Of two sets of the same tasks one is dropped whole, so
//! every task is counted once (invariant 6).
//!
//! A slice of a stripe is the same rows in whichever group the stripe is. So a task that fails is asked again by itself,
//! of the groups that have its stripes by then, and the other tasks keep their work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use layout::{PARITY, Slot, SlotSet};
use net::PeerId;
use rebuild::Scan;
use tokio::time::{Instant, sleep};

use super::tasks::Pending;
use super::watch::Watch;
use super::{Relay, back_off};
use crate::error::{Failure, unable};
use crate::merge::Gathered;
use crate::plan;
use crate::protocol::{Batch, Dealt, Finished, Portion, Size};

/// How many times a task is asked again, after every peer that could lead it has failed.
const RETRIES: u32 = 3;
/// A task is cut into so many when it has proved long, or has failed more than once.
const CHUNKS: usize = 8;
/// One stand-in rebuilds a few rows of so many stripes sooner than four could be asked.
const FEW_STRIPES: usize = 64;
/// How long a task waits for peers that are silent, if no other may take their place.
const SILENCE: Duration = Duration::from_secs(2);

pub(super) struct Dispatch<'a> {
    relay: &'a Relay<'a>,
    watch: &'a Watch<'a>,
}

/// What one lead is sent.
#[derive(Default)]
struct Assigned {
    tasks: Vec<Pending>,
    /// The peers that the tasks rely on and that were not out when they were dealt, the lead first.
    needs: Vec<PeerId>,
    /// The holders that they do without.
    bypassed: BTreeSet<PeerId>,
}

impl<'a> Dispatch<'a> {
    pub async fn all(relay: &Relay<'_>, tasks: Vec<Pending>, watch: &Watch<'_>) -> Result<Gathered, Failure> {
        let dispatch = Dispatch { relay, watch };
        tokio::select! {
            biased;
            gathered = dispatch.deal(tasks) => gathered.inspect(|_| watch.end(relay.node)),
            refusal = watch.run() => Err(refusal),
        }
    }

    fn deal(&self, tasks: Vec<Pending>) -> BoxFuture<'_, Result<Gathered, Failure>> {
        let deal = async move {
            let mut batches: BTreeMap<PeerId, Assigned> = BTreeMap::new();
            let mut known = BTreeMap::new();
            let assign = |task: Pending| {
                let scan = &task.task.portion.share.scan;
                self.assign(*known.entry(scan.group).or_insert_with(|| self.those_out(scan)), task)
            };
            for (lead, task) in tasks.into_iter().flat_map(assign) {
                let others = self.partners(&task);
                let batch = batches.entry(lead).or_default();
                for peer in [lead].into_iter().chain(others) {
                    if !self.watch.is_out(peer) && !batch.needs.contains(&peer) {
                        batch.needs.push(peer);
                    }
                }
                let portion = &task.task.portion;
                let holders = self.relay.holders(portion).iter().map(|slot| portion.share.scan.member(slot));
                batch
                    .bypassed
                    .extend(holders.filter(|&peer| self.watch.is_out(peer) && !task.failed.contains(&peer)));
                batch.tasks.push(task);
            }
            let races: FuturesUnordered<_> =
                batches.into_iter().map(|(lead, batch)| self.race(lead, batch)).collect();
            Gathered::all(races, self.relay.node).await
        };
        deal.boxed()
    }

    fn those_out(&self, scan: &Scan) -> SlotSet {
        let is_out = |peer| self.watch.is_out(peer) || self.relay.node.net.is_down(peer);
        Slot::all().filter(|&slot| is_out(scan.member(slot))).collect()
    }

    /// Gives a task a lead, and tells it whom to avoid.
    fn assign(&self, out: SlotSet, pending: Pending) -> Vec<(PeerId, Pending)> {
        let portion = &pending.task.portion;
        let out =
            out.union(pending.failed.iter().filter_map(|&peer| portion.share.scan.slot_of(peer)).collect());
        let anew =
            |pending| self.without(out, pending).into_iter().map(|part| (self.first_lead(&part), part));
        let Some(earlier) = self.relay.round.earlier.as_ref().filter(|_| pending.failed.is_empty()) else {
            return anew(pending).collect();
        };
        // The lead that did it for an earlier round has its result, and needs nobody else.
        let mut assigned = Vec::new();
        let dealt = |it: &Pending| earlier.get(&it.task.portion.key()).copied().unwrap_or_default();
        for mut part in if dealt(&pending).is_cut { pending.by_stand_in() } else { vec![pending] } {
            part.task.portion.avoid = dealt(&part).avoid;
            let Relay { node, table, .. } = self.relay;
            let steps = self.relay.steps(&part.task.portion);
            let lead = plan::usual_lead(table, &part.task.portion, steps)
                .unwrap_or_else(|| plan::leads(node, table, &part.task, steps)[0]);
            if self.watch.is_out(lead) || node.net.is_down(lead) {
                assigned.extend(anew(part));
            } else {
                part.task.portion.avoid = part.task.portion.avoid.union(out);
                assigned.push((lead, part));
            }
        }
        assigned
    }

    /// A large task that needs stand-ins is shared among them.
    fn without(&self, avoid: SlotSet, mut pending: Pending) -> Vec<Pending> {
        pending.task.portion.avoid = avoid;
        let (Relay { round, table, .. }, portion) = (self.relay, &pending.task.portion);
        let lacks_holder =
            !avoid.is_empty() && self.relay.holders(portion).iter().any(|it| avoid.contains(it));
        let is_worth_sharing = || match portion.size {
            Size::Small => pending.stripes() > FEW_STRIPES,
            Size::Large | Size::Costly => portion.rebuilds_much(table, &round.job),
        };
        if lacks_holder && is_worth_sharing() { pending.by_stand_in() } else { vec![pending] }
    }

    /// The task must already avoid the members that are out or have failed.
    fn first_lead(&self, pending: &Pending) -> PeerId {
        let portion = &pending.task.portion;
        plan::usual_lead(self.relay.table, portion, self.relay.steps(portion))
            .unwrap_or_else(|| self.leads(pending)[0])
    }

    /// A blind relay is sent all of a task's groups, so it comes after a lead that is merely slow.
    fn leads(&self, pending: &Pending) -> Vec<PeerId> {
        let (Relay { node, table, .. }, task) = (self.relay, &pending.task);
        let steps = self.relay.steps(&task.portion);
        let mut leads = plan::leads(node, table, task, steps);
        leads.sort_by_cached_key(|&lead| {
            let is_blind = plan::is_blind_lead(table, &task.portion, steps, lead);
            (pending.failed.contains(&lead), self.is_gone(lead), is_blind, self.watch.is_out(lead))
        });
        leads
    }

    /// Whether it is dead or has long been silent.
    fn is_gone(&self, peer: PeerId) -> bool {
        let net = &self.relay.node.net;
        net.is_down(peer) || self.watch.is_out(peer) && net.unanswered(peer) >= net.stretched(SILENCE)
    }

    /// The peers that a task's lead will ask.
    fn partners(&self, pending: &Pending) -> Vec<PeerId> {
        let (Relay { node, table, .. }, task) = (self.relay, &pending.task);
        let first = |families| plan::first_place(node, table, task, families);
        self.relay.families(&task.portion).map(first).collect()
    }

    async fn race(&self, lead: PeerId, batch: Assigned) -> Result<Gathered, Failure> {
        let (Assigned { tasks, needs, bypassed }, watch) = (batch, self.watch);
        let needs: Arc<[PeerId]> = needs.into();
        let lacks_one = || needs.iter().any(|&peer| watch.is_out(peer));
        let reply = {
            let mut call = self.call(lead, &tasks, needs.clone()).boxed();
            loop {
                tokio::select! {
                    biased;
                    reply = &mut call => break reply,
                    () = watch.until(|| lacks_one() || bypassed.iter().any(|&peer| !watch.is_out(peer))) => {}
                }
                let mut hedge = self.deal(tasks.clone());
                // Tasks that wait in vain would keep their lead's permits, and those of a holder that is back would go
                // on rebuilding. The lead still has the ones that it has finished.
                let waits_in_vain = !watch.is_small() && needs.iter().any(|&peer| watch.is_broken(peer));
                if !lacks_one() || waits_in_vain && !watch.is_out(lead) {
                    drop(call);
                    return hedge.await;
                }
                tokio::select! {
                    biased;
                    reply = &mut call => match reply {
                        Err(failure) if !failure.ends_the_query() => return hedge.await,
                        reply => break reply,
                    },
                    () = watch.until(|| !lacks_one()) => {}
                    hedged = &mut hedge => match hedged {
                        Err(failure) if !matches!(failure, Failure::Data(_) | Failure::Dropped) => break call.await,
                        hedged => return hedged,
                    },
                }
            }
        };
        let Finished { mut gathered, undone, .. } = match reply {
            Err(failure) if failure.ends_the_query() => return Err(failure),
            Err(failure) => {
                let undone = (0..tasks.len()).map(|place| (place, failure.clone())).collect();
                Finished { undone, ..Finished::default() }
            }
            Ok(finished) => finished,
        };
        if !undone.is_empty() {
            let again = self.after_failures(lead, tasks, undone).await?;
            gathered.add(self.deal(again).await?, self.relay.node).await?;
        }
        Ok(gathered)
    }

    async fn call(&self, lead: PeerId, tasks: &[Pending], needs: Arc<[PeerId]>) -> Result<Finished, Failure> {
        let Relay { node, round, .. } = self.relay;
        let mut origin = round.origin;
        origin.claim.age += self.relay.began.elapsed();
        origin.claim.cost = self.watch.most_work();
        let began = Instant::now();
        let stranded = async {
            loop {
                sleep(SILENCE / 4).await;
                if began.elapsed() >= SILENCE / 2 && !origin.options.background && !origin.options.no_hedges {
                    tasks.iter().for_each(|it| node.links.check(&node.net, &it.task.portion.share.scan));
                }
                if tasks.iter().any(|task| self.has_no_meeting_place(task)) {
                    return Failure::NoMeetingPlace;
                }
                // No member has it any more, and the lead would wait for every silent one before it said so.
                if tasks.iter().any(|task| self.needs_a_deleted_stripe(task)) {
                    return Failure::Unable;
                }
                // Nothing hedges a lead that was out already when it was chosen.
                let has_other_lead = |task| !self.is_gone(self.leads(task)[0]);
                if !needs.contains(&lead) && self.is_gone(lead) && tasks.iter().any(has_other_lead) {
                    return Failure::Unable;
                }
            }
        };
        let mut sent: Vec<_> = tasks.iter().map(|pending| pending.task.clone()).collect();
        sent.iter_mut().for_each(|task| task.portion.origin = origin);
        let portions = || tasks.iter().map(|pending| &pending.task.portion);

        let open = self.watch.open(needs.clone());
        portions().for_each(|it| *self.relay.uncounted.lock().entry(it.share.scan.group).or_default() += 1);
        let batch = Batch {
            job: round.job.clone(),
            ask: round.ask.clone(),
            tasks: sent,
            leads: self.watch.members(),
        };
        let reply = tokio::select! {
            biased;
            reply = node.net.call(lead, batch) => reply,
            failure = stranded => return Err(failure),
        };
        open.answered();
        tracing::trace!(query = origin.claim.query, round = origin.round, %lead, took = ?began.elapsed(), "a batch ended");
        let mut finished = reply??;
        self.relay.traffic.lock().add(std::mem::take(&mut finished.traffic));
        // No reply tells of the steps of a task that failed, nor of the calls by which a stand-in served another peer.
        let is_told =
            |it: &&Portion| !finished.gathered.avoided.contains_key(&it.key()) || !self.passes_calls_on(it);
        for portion in portions().filter(|_| finished.undone.is_empty()).filter(is_told) {
            self.relay.uncounted.lock().entry(portion.share.scan.group).and_modify(|tasks| *tasks -= 1);
        }
        // A holder that came back has its results under the names of the parts, though it rebuilt nothing.
        let is_done = |place| finished.undone.iter().all(|(undone, _)| *undone != place);
        for (_, Pending { task, .. }) in tasks.iter().enumerate().filter(|(at, it)| it.is_cut && is_done(*at))
        {
            finished
                .gathered
                .avoided
                .insert(task.portion.key(), Dealt { avoid: task.portion.avoid, is_cut: true });
        }
        Ok(finished)
    }

    /// Whether a stand-in may rebuild for another peer, or by way of other members. As a rule it does the step itself.
    fn passes_calls_on(&self, portion: &Portion) -> bool {
        let diagonal = self.relay.table.schema.diagonal();
        let has_stand_in = |family| {
            let mut slots = diagonal.parity_slots(family).into_iter();
            slots.any(|slot| diagonal.may_decode(slot, family) && !portion.avoid.contains(slot))
        };
        self.relay.families(portion).any(|families| families.len() > 1 || !families.iter().all(has_stand_in))
    }

    fn needs_a_deleted_stripe(&self, Pending { task, .. }: &Pending) -> bool {
        self.relay.deleted.lock().any_of(&self.relay.node.catalog.view(), &task.portion.share.scan.stripes)
    }

    /// Whether the group can be read, but all who may do one of the task's steps have long been silent. A frozen peer,
    /// unlike a dead one, fails no call.
    fn has_no_meeting_place(&self, Pending { task, .. }: &Pending) -> bool {
        let (Relay { node, table, .. }, portion) = (self.relay, &task.portion);
        let is_gone = |peer: &&PeerId| self.watch.is_out(**peer) && self.is_gone(**peer);
        let places = |families| plan::candidates(node, table, portion, families, task.spread);
        (1..=PARITY).contains(&portion.share.scan.members.iter().filter(is_gone).count())
            && self
                .relay
                .steps(portion)
                .inseparable()
                .any(|families| places(families).iter().all(|peer| is_gone(&peer)))
    }

    /// The tasks that stand for those which `lead` did not do.
    async fn after_failures(
        &self,
        lead: PeerId,
        tasks: Vec<Pending>,
        undone: Vec<(usize, Failure)>,
    ) -> Result<Vec<Pending>, Failure> {
        let mut tasks: Vec<Option<Pending>> = tasks.into_iter().map(Some).collect();
        let (mut again, mut stuck) = (Vec::new(), Vec::new());
        for (place, failure) in undone {
            let task = tasks.get_mut(place).and_then(Option::take);
            let mut task = task.ok_or_else(|| unable("a lead named a task that it was not given"))?;
            match task.shortages.judge(failure) {
                Failure::NotBegun => again.push(task),
                Failure::Lengthy { stripes } if task.stripes() > 1 => {
                    task.task.portion.size = Size::Costly;
                    again.extend(task.in_chunks((stripes / CHUNKS).clamp(1, task.stripes() - 1)));
                }
                failure if failure.ends_the_query() => return Err(failure),
                failure if failure.is_final() => stuck.push((task, failure)),
                _ => {
                    task.failed.push(lead);
                    let leads = self.leads(&task);
                    if task.failed.contains(&leads[0]) {
                        let anchor = self.relay.steps(&task.task.portion).anchor;
                        stuck.push((task, plan::failure_of_all(self.relay.node, &leads, anchor)));
                    } else {
                        again.push(task);
                    }
                }
            }
        }
        if let Some((task, failure)) = stuck.iter().max_by_key(|(task, _)| task.retries) {
            if task.retries == RETRIES {
                return Err(failure.clone());
            }
            back_off(task.retries).await;
        }
        // A long query outlives many groups, so even a task that did not fail follows its stripes.
        let view = if stuck.is_empty() {
            self.relay.present_view().await?
        } else {
            self.relay.latest_view().await?
        };
        for (mut task, _) in stuck {
            (task.retries, task.failed) = (task.retries + 1, Vec::new());
            // Members may lack different stripes, so that none can lead them all.
            again.extend(task.in_chunks(task.stripes().div_ceil(CHUNKS.pow(task.retries - 1))));
        }
        let followed: Result<Vec<_>, _> = again.into_iter().map(|task| task.follow(&view)).collect();
        Ok(followed?.into_iter().flatten().collect())
    }
}
