//! What a round does about each event, and as time passes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::races::{Batch, Cause, Origin, Races, Stage, fingerprint};
use crate::rule::{LITTLE, Progress};
use crate::{Action, BatchId, Event, Outlook, Placed, Rule, Work};

/// A batch that costs more holds permits at its lead, which its rivals may need, and is too dear to do twice on a whim.
const SMALL: Duration = Duration::from_millis(20);

/// To the other team and back. Then a hedge lets the task wait at both.
const MOST_MOVES: u8 = 2;

/// Times are from the round's start.
pub struct Round<W: Work> {
    work: W,
    rule: Rule,
    outlook: Outlook<W::Peer>,
    races: Races<W>,
    progress: Progress,
    /// Whether any batch can have been late yet.
    is_watchful: bool,
    made: u32,
    now: Duration,
}

impl<W: Work> Round<W> {
    pub fn new(work: W, rule: Rule) -> Self {
        let (outlook, progress, made, now) = <_>::default();
        Round { work, rule, outlook, races: Races::new(), progress, is_watchful: false, made, now }
    }

    pub fn step(&mut self, now: Duration, event: Event<W>) -> Vec<Action<W>> {
        self.now = now;
        // Other events may be followed at once by the reply of a batch that seems late.
        let looks = matches!(event, Event::Tick | Event::Seen(_));
        match event {
            Event::Begin(tasks) => self.begin(tasks),
            Event::Seen(outlook) => {
                let has_changed = outlook.out != self.outlook.out;
                self.outlook = outlook;
                if has_changed {
                    self.for_each_batch(Self::look_at_needs);
                }
            }
            Event::Tick => {}
            Event::Answered { batch, .. }
            | Event::HandedIn { batch, .. }
            | Event::Declined { batch, .. }
            | Event::Retried { batch, .. }
            | Event::GaveUp { batch, .. }
                if !self.races.batches.contains_key(&batch) => {}
            Event::Answered { batch, reply, undone } => self.answered(batch, reply, undone),
            Event::HandedIn { batch, reply, done, given_up } => {
                self.handed_in(batch, reply, &done, &given_up)
            }
            Event::Declined { batch, lacking } => self.declined(batch, lacking),
            Event::Retried { batch, tasks } => self.replace(batch, tasks, self.races.batches[&batch].origin),
            Event::GaveUp { batch, failure } => self.gave_up(batch, failure),
        }
        self.progress.note(&self.rule, self.races.unfinished(), now);
        self.is_watchful |=
            self.rule.hedges && (self.progress.have_most_ended() || !self.outlook.silent.is_empty());
        if looks && self.is_watchful {
            self.for_each_batch(Self::look_at_time);
        }
        std::mem::take(&mut self.races.actions)
    }

    /// When [`Event::Tick`] is next due, if nothing else happens.
    pub fn wake_at(&self) -> Option<Duration> {
        let batches = self.races.batches.keys().take_while(|_| self.is_watchful);
        batches.filter_map(|&id| self.due(id)).min()
    }

    /// The peers that the open batches rely on, some of them more than once.
    pub fn awaited(&self) -> impl Iterator<Item = W::Peer> {
        self.races.batches.values().flat_map(|batch| batch.needs.iter().copied())
    }

    fn begin(&mut self, tasks: Vec<W::Task>) {
        self.races.begin_side(None, fingerprint(&self.work, &tasks));
        self.deal(tasks, None, false);
        self.progress = Progress::of(self.races.unfinished());
        self.races.settle(&self.work, None);
    }

    /// Makes a batch for each lead. Those of the first deal have no `origin`.
    fn deal(&mut self, tasks: Vec<W::Task>, origin: Option<Origin>, has_moved: bool) {
        let out = &self.outlook.out;
        let mut by_lead: BTreeMap<W::Peer, (Vec<_>, Vec<_>)> = BTreeMap::new();
        for Placed { task, lead, partners } in tasks.into_iter().flat_map(|task| self.work.place(task, out)) {
            let (tasks, needs) = by_lead.entry(lead).or_default();
            for peer in [lead].into_iter().chain(partners) {
                if !out.contains(&peer) && !needs.contains(&peer) {
                    needs.push(peer);
                }
            }
            tasks.push(Some(task));
        }
        for (lead, (tasks, needs)) in by_lead {
            let id = BatchId(self.made);
            self.made += 1;
            let origin = origin.unwrap_or(Origin {
                against: None,
                first: id,
                dealt: Duration::ZERO,
                moves_left: MOST_MOVES,
            });
            let (stage, (rivalry, spent, has_recovered, is_relieved)) = (Stage::Sent, <_>::default());
            self.races.open(
                id,
                Batch {
                    lead,
                    tasks,
                    needs,
                    origin,
                    stage,
                    rivalry,
                    spent,
                    has_recovered,
                    has_moved,
                    is_relieved,
                },
            );
            match self.races.is_hedge(id) {
                true if !self.rule.can_ask_leads => self.put_off(id, 1.0),
                is_hedge => self.send(id, is_hedge || has_moved),
            }
        }
    }

    fn send(&mut self, id: BatchId, may_decline: bool) {
        let (tasks, batch) = (self.tasks(id).cloned().collect(), self.races.batch(id));
        batch.stage = Stage::Sent;
        let (lead, is_repeated) = (batch.lead, may_decline && !batch.has_moved);
        self.races.actions.push(Action::Send { batch: id, lead, tasks, may_decline, is_repeated });
    }

    /// Nobody else has tasks that have moved, so those cannot be put off.
    fn declined(&mut self, id: BatchId, lacking: f64) {
        if !std::mem::take(&mut self.races.batch(id).has_moved) {
            return self.put_off(id, lacking);
        }
        self.races.drop_rivals(id);
        if lacking <= LITTLE {
            self.send(id, false);
            return self.look_at_needs(id);
        }
        let origin = Origin { moves_left: 0, ..self.races.batches[&id].origin };
        self.replace(id, self.for_other_team(id), origin);
    }

    fn put_off(&mut self, id: BatchId, lacking: f64) {
        self.races.drop_rivals(id);
        let crowding = self.outlook.crowding.max(self.outlook.shortage);
        let price = self.rule.price(lacking, self.cost(id), self.now, crowding);
        self.races.batch(id).stage = Stage::PutOff(self.now + price);
        self.look_at_needs(id);
    }

    fn answered(&mut self, id: BatchId, reply: W::Reply, undone: Vec<(usize, W::Failure)>) {
        let batch = self.races.batch(id);
        let undone = BTreeMap::from_iter(undone);
        let is_all_undone =
            (0..batch.tasks.len()).all(|at| batch.tasks[at].is_none() || undone.contains_key(&at));
        if is_all_undone && batch.rivalry.is_some() {
            return self.races.give_way(&self.work, id);
        }
        let (lead, places) = (batch.lead, 0..batch.tasks.len());
        self.races.drop_rivals(id);
        self.count(id, reply, places.filter(|place| !undone.contains_key(place)));
        let batch = self.races.batch(id);
        batch.stage = Stage::Retrying;
        let still_open = |(place, failure): (usize, _)| Some((batch.tasks.get(place)?.clone()?, failure));
        match Vec::from_iter(undone.into_iter().filter_map(still_open)) {
            failed if failed.is_empty() => self.races.close(&self.work, id),
            failed => self.races.actions.push(Action::Retry { batch: id, lead, failed }),
        }
    }

    /// What comes after rivals have begun is of no use. If the batch wins all the same, those tasks are asked again. But a
    /// batch that has given tasks up cannot win, so its hedge begins anew.
    fn handed_in(&mut self, id: BatchId, reply: W::Reply, done: &[usize], given_up: &[usize]) {
        let batch = self.races.batch(id);
        let hedges = match (batch.stage, batch.rivalry) {
            (Stage::Collecting(_), _) => true,
            (Stage::Sent, None) => false,
            (Stage::Sent, Some(Cause::Late)) if !given_up.is_empty() => true,
            _ => return,
        };
        self.races.drop_rivals(id);
        self.count(id, reply, done.iter().copied());
        let batch = self.races.batch(id);
        let moving = Vec::from_iter(given_up.iter().filter_map(|&place| batch.tasks[place].take()));
        let origin =
            Origin { dealt: self.now, moves_left: batch.origin.moves_left.saturating_sub(1), ..batch.origin };
        self.deal(moving.iter().map(|task| self.work.for_other_team(task)).collect(), Some(origin), true);
        if self.tasks(id).next().is_none() {
            self.races.close(&self.work, id);
        } else if hedges {
            self.hedge(id);
        }
    }

    fn count(&mut self, id: BatchId, reply: W::Reply, places: impl Iterator<Item = usize>) {
        let tasks = &mut self.races.batch(id).tasks;
        let done = Vec::from_iter(places.map(|place| tasks[place].take().expect("a task must count once")));
        self.races.count(id, (!done.is_empty()).then_some(reply), fingerprint(&self.work, &done));
    }

    /// The batch that a rival was against is still under way, and may do better.
    fn gave_up(&mut self, id: BatchId, failure: W::Failure) {
        let Some(against) = self.races.batch(id).origin.against else { return self.races.fail(failure) };
        let batch = self.races.batch(against);
        batch.spent.extend(batch.rivalry);
        self.races.drop_rivals(against);
    }

    fn replace(&mut self, id: BatchId, tasks: Vec<W::Task>, origin: Origin) {
        self.deal(tasks, Some(origin), false);
        self.races.close(&self.work, id);
    }

    fn hedge(&mut self, id: BatchId) {
        self.race(id, Cause::Late, self.for_other_team(id));
    }

    fn for_other_team(&self, id: BatchId) -> Vec<W::Task> {
        self.tasks(id).map(|task| self.work.for_other_team(task)).collect()
    }

    fn race(&mut self, id: BatchId, cause: Cause, tasks: Vec<W::Task>) {
        self.races.begin_side(Some(id), fingerprint(&self.work, self.tasks(id)));
        let batch = self.races.batch(id);
        (batch.stage, batch.rivalry) = (Stage::Sent, Some(cause));
        let origin = Origin { against: Some(id), dealt: self.now, ..batch.origin };
        self.deal(tasks, Some(origin), false);
    }

    fn look_at_needs(&mut self, id: BatchId) {
        let (out, batch) = (&self.outlook.out, &self.races.batches[&id]);
        let lacks_one = batch.needs.iter().any(|peer| out.contains(peer));
        if !lacks_one {
            // Only once, or a peer that comes and goes would have its rivals begin anew for ever.
            if batch.rivalry == Some(Cause::Out) && !batch.has_recovered {
                self.races.drop_rivals(id);
                self.races.batch(id).has_recovered = true;
            }
            return;
        }
        // The lead would wait in vain, and keep its permits. It still has the tasks that it has finished.
        let waits_in_vain = !out.contains(&batch.lead) && self.cost(id) > SMALL;
        let (origin, tasks) = (Origin { dealt: self.now, ..batch.origin }, self.tasks(id).cloned().collect());
        // Rebuilding for one peer is cheaper than for a whole team.
        if self.races.has_rival_put_off(id) {
            self.races.drop_rivals(id);
        }
        let batch = &self.races.batches[&id];
        match (batch.stage, batch.rivalry) {
            (Stage::Retrying, _) => {}
            (Stage::PutOff(_), _) => self.replace(id, tasks, origin),
            (_, Some(_)) if waits_in_vain => self.races.give_way(&self.work, id),
            (_, Some(_)) => self.races.batch(id).rivalry = Some(Cause::Out),
            (_, None) if batch.spent.contains(&Cause::Out) => {}
            (_, None) if waits_in_vain => self.replace(id, tasks, origin),
            (_, None) => self.race(id, Cause::Out, tasks),
        }
    }

    fn look_at_time(&mut self, id: BatchId) {
        if self.due(id).is_none_or(|due| due > self.now) {
            return;
        }
        let batch = &self.races.batches[&id];
        match batch.stage {
            Stage::PutOff(_) => self.send(id, false),
            Stage::Sent if self.hedge_due(id).is_none_or(|due| due > self.now) => self.collect(id),
            Stage::Sent if self.may_relieve(id) || batch.tasks.len() > 1 && self.may_ask_lead(id) => {
                self.races.batch(id).stage = Stage::Collecting(self.now + self.outlook.round_trip);
                self.collect(id);
            }
            _ => self.hedge(id),
        }
    }

    fn collect(&mut self, id: BatchId) {
        let gives_up = self.may_move(id) && self.races.batches[&id].origin.moves_left > 0;
        let batch = self.races.batch(id);
        batch.is_relieved = true;
        let lead = batch.lead;
        self.races.actions.push(Action::Collect { batch: id, lead, gives_up });
    }

    fn may_ask_lead(&self, id: BatchId) -> bool {
        self.rule.can_ask_leads && !self.outlook.silent.contains(&self.races.batches[&id].lead)
    }

    fn may_move(&self, id: BatchId) -> bool {
        self.rule.moves && self.rule.can_ask_leads && self.tasks(id).any(|task| self.work.may_move(task))
    }

    /// Whether its lead may have tasks to give up.
    fn may_relieve(&self, id: BatchId) -> bool {
        let batch = &self.races.batches[&id];
        !batch.is_relieved && batch.origin.moves_left > 0 && self.may_move(id) && self.may_ask_lead(id)
    }

    /// When the batch next needs looking at.
    fn due(&self, id: BatchId) -> Option<Duration> {
        let batch = &self.races.batches[&id];
        match batch.stage {
            Stage::PutOff(until) => Some(if self.races.is_hedge(id) { until } else { self.now }),
            Stage::Collecting(until) => Some(until),
            Stage::Sent if batch.rivalry.is_none() && !batch.spent.contains(&Cause::Late) => {
                let to_move =
                    self.progress.due(&self.rule, batch.origin.dealt).filter(|_| self.may_relieve(id));
                to_move.into_iter().chain(self.hedge_due(id)).min().filter(|_| !self.races.is_hedge(id))
            }
            Stage::Sent | Stage::Retrying => None,
        }
    }

    fn hedge_due(&self, id: BatchId) -> Option<Duration> {
        let batch = &self.races.batches[&id];
        // Busy peers miss pings often. A large batch would be done twice for that, so it waits until the peer is out.
        if batch.needs.iter().any(|peer| self.outlook.silent.contains(peer)) && self.cost(id) <= SMALL {
            return Some(self.now);
        }
        let late = self.progress.due(&self.rule, batch.origin.dealt)?;
        let braked = late + self.progress.brake(&self.rule, self.outlook.shortage, self.may_move(id));
        Some(braked.max(batch.origin.dealt + self.rule.for_calls(self.outlook.round_trip)))
    }

    /// Each may close others, or open some.
    fn for_each_batch(&mut self, look: impl Fn(&mut Self, BatchId)) {
        for id in Vec::from_iter(self.races.batches.keys().copied()) {
            if self.races.batches.contains_key(&id) {
                look(self, id);
            }
        }
    }

    /// Those of the batch that are not counted.
    fn tasks(&self, id: BatchId) -> impl Iterator<Item = &W::Task> {
        self.races.batches[&id].tasks.iter().flatten()
    }

    fn cost(&self, id: BatchId) -> Duration {
        self.tasks(id).map(|task| self.work.cost(task)).sum()
    }
}
