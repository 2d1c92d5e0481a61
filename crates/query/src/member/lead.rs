//! The two-phase route: one slice of a share, led by the holder of its keys or of a measure.
//!
//! The lead has the filters' holders narrow a bitmap, the keys' holder number the groups of the rows that are left, and
//! the measures' holders aggregate under those numbers. Every step is a call that can be made again elsewhere, so a
//! stalled holder costs one step and not the task.
//!
//! Keys and states meet here, and may be single rows' values. So the relay chooses a lead that may see their families:
//! see [`plan::leads`]. If none is left, it does the task [`apart`](super::apart).

use std::sync::Arc;
use std::time::Duration;

use aggregate::{Ask, Job, Partial, Reply, Scanned, Screening, States};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use host::Priority;
use layout::{FamilySet, Table};
use net::{Health, PeerId, Request};
use pack::{Packed, Selection};
use parking_lot::Mutex;

use super::bound::Top;
use super::either::Sides;
use super::portion::Found;
use super::screen::{Aim, Screen, Screened};
use super::steps as step;
use super::timed::Timed;
use crate::error::{Failure, unable};
use crate::failover::first_of;
use crate::plan::{self, Reach, Steps, Tally, Test};
use crate::protocol::{
    Done, Effort, Filter, Fold, Number, Numbered, Numbers, Portion, Prepare, Rows, Size, Task, Trim,
};
use crate::{Node, memory, partials};

/// The relay notices a peer that is out far sooner. This is for one that only the lead cannot reach.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);
/// A small step is cheap to rebuild, so it is given up once nothing at all has come from its peer for so long.
const SILENCE_IN_A_SMALL_STEP: Duration = Duration::from_millis(80);
/// The lead looks so many times during such a silence.
const LOOKS: u32 = 2;

impl Task {
    /// Whether it has been done already, for an earlier round or before a hedge.
    pub(super) fn is_kept(&self, node: &Node, job: &Job, ask: &Ask) -> bool {
        node.partials.has(self.portion.name(job), ask)
    }

    pub(super) async fn run(
        &self,
        node: &Node,
        relay: PeerId,
        job: &Arc<Job>,
        ask: &Arc<Ask>,
        is_one_of_many: bool,
    ) -> Result<Done<Reply>, Failure> {
        let found = self.portion.find_here(node, relay).await;
        if found.as_ref().is_some_and(|it| step::count(&it.rows) == 0)
            && !Scanned::default().may_be_dealt(ask)
        {
            return Ok(Done { value: Scanned::default().answer(job, ask)?, effort: Effort::default() });
        }
        let work = async |ask: Arc<Ask>| {
            if self.portion.size == Size::Large {
                memory::to_begin(node).await?;
            }
            let (mut lead, steps) = Lead::new(node, self, job, relay).await?;
            (lead.found, lead.is_one_of_many) = (found.clone(), is_one_of_many);
            let value = if !plan::is_blind_lead(&lead.table, &self.portion, &steps, node.net.me()) {
                // A holder that lacks its fragments would have to be sent what a stand-in can use where it is.
                if found.is_none() && self.portion.is_awaited_from(node.net.me(), &lead.table, steps.anchor) {
                    node.reader.local(&self.portion.share.scan, relay).await?;
                }
                lead.partial(&steps, &ask).await?
            } else if relay == node.net.me() {
                Box::pin(lead.assemble(&steps)).await?.into()
            } else {
                return Err(unable("a lead was given a task that it is blind to"));
            };
            let effort = lead.effort.into_inner();
            // All of a job's parts read the same rows.
            Ok(Done {
                value,
                effort: Effort { rows: if self.portion.part == 0 { effort.rows } else { 0 }, ..effort },
            })
        };
        let name = self.portion.name(job);
        let _turn = node.partials.turn(name, &self.portion, ask).await;
        let work = |ask| node.partials.unless_lengthy(name, &self.portion, work(ask));
        partials::answer(node, name, &self.portion.origin, job, ask, work).await
    }
}

pub(super) struct Lead<'a> {
    pub node: &'a Node,
    pub task: &'a Task,
    pub job: &'a Arc<Job>,
    pub table: Arc<Table>,
    /// See [`Portion::find_here`].
    found: Option<Found>,
    pub effort: Mutex<Effort>,
    /// A peer that is to be given a step only if nobody else can do it.
    pub last_resort: Option<PeerId>,
    /// The round has over [`plan::FEW_MEMBERS`], so its relay is slow to notice a peer that stalls, or does not watch it at all.
    is_one_of_many: bool,
}

impl<'a> Lead<'a> {
    pub async fn new(
        node: &'a Node,
        task: &'a Task,
        job: &'a Arc<Job>,
        relay: PeerId,
    ) -> Result<(Self, Steps), Failure> {
        let (portion, table) = (&task.portion, node.table(&task.portion.share.scan, relay).await?);
        portion.check(&table, job.expressions(), &job.ranges)?;
        let steps = Steps::of_parts(job, portion.needs(&table)).into_iter().nth(portion.part.into());
        let steps = steps.ok_or_else(|| unable("a task names a part that its job lacks"))?;
        Ok((
            Lead {
                node,
                task,
                job,
                table,
                found: None,
                effort: Mutex::default(),
                last_resort: None,
                is_one_of_many: false,
            },
            steps,
        ))
    }

    async fn partial(&self, steps: &Steps, ask: &Ask) -> Result<Scanned, Failure> {
        let rows = self.select(steps).await?;
        if step::count(&rows) == 0 {
            return Ok(Scanned::default());
        }
        tokio::select! {
            biased;
            scanned = self.tally(steps, ask, &rows) => scanned,
            never = self.prepare(steps, ask, &rows).then(|()| std::future::pending()) => never,
        }
    }

    async fn tally(&self, steps: &Steps, ask: &Ask, rows: &Rows) -> Result<Scanned, Failure> {
        let job = self.job;
        let numbers_here = self.is_best_for(steps.keys) || !self.sees(steps.keys);
        let is_near = |tally: &&Tally| match numbers_here {
            _ if tally.only.is_some() => false,
            true => self.is_best_for(tally.families),
            false => steps.keys.contains_all(tally.families),
        };
        let (near, far): (Vec<&Tally>, Vec<&Tally>) = steps.tallies.iter().partition(is_near);
        let number = |portion| Number {
            portion,
            rows: rows.clone(),
            keys: job.keys.clone(),
            may_repeat: ask.lets_keys_repeat(job),
            measures: near.iter().flat_map(|tally| tally.measures.clone()).collect(),
            for_fold: !far.is_empty(),
        };
        let fold = async |rows: Rows, numbers: Numbers, groups| {
            try_join_all(far.iter().map(|tally| self.fold(tally, &rows, numbers.clone(), groups))).await
        };
        let partial = |numbered: Numbered, folded: Vec<Vec<States>>| {
            if numbered.states.len() != near.iter().map(|tally| tally.places.len()).sum::<usize>() {
                return Err(unable("a numbering returned other measures"));
            }
            let places = near.iter().chain(&far).flat_map(|tally| &tally.places);
            let mut states: Vec<_> = job.measures.iter().map(|_| None).collect();
            for (&place, taken) in places.zip(numbered.states.into_iter().chain(folded.into_iter().flatten()))
            {
                states[place] = Some(taken);
            }
            Ok(Partial::of_some(numbered.keys, states))
        };

        match self.may_screen(steps, ask, rows) {
            Some(Screening::Only(pools)) => {
                let task = self.task.portion.name(job);
                let request =
                    |portion| Screen { task, number: number(portion), aim: Aim::Only(pools.clone()) };
                let Screened { rows: read, numbered, unread } =
                    Box::pin(self.at_keys(numbers_here, steps.keys, request, Screen::run)).await?;
                let folded = match numbered.keys.len() {
                    0 => return Ok(Scanned::of_pools(Partial::default(), unread)),
                    groups => fold(read, numbered.numbers.clone(), groups).await?,
                };
                return Ok(Scanned::of_pools(partial(numbered, folded)?, unread));
            }
            Some(Screening::Bounding { measure, nulls_first, depth }) => {
                let top = Top { measure, nulls_first, depth, numbers_here, is_beside: far.is_empty() };
                if let Some((partial, unread)) = Box::pin(self.bound(top, steps, rows)).await? {
                    return Ok(Scanned::bounded(partial, unread, ask));
                }
            }
            None => {}
        }

        let number = self.at_keys(numbers_here, steps.keys, number, Number::run);
        let (numbered, folded) = if job.keys.is_empty() {
            tokio::try_join!(number, fold(rows.clone(), None, 1))?
        } else {
            let numbered = number.await?;
            let folded = fold(rows.clone(), numbered.numbers.clone(), numbered.keys.len()).await?;
            (numbered, folded)
        };
        Ok(partial(numbered, folded)?.into())
    }

    /// The rows that pass the job's whole filter.
    pub async fn select(&self, steps: &Steps) -> Result<Rows, Failure> {
        let Portion { share, size, .. } = &self.task.portion;
        let is_ragged = self
            .found
            .as_ref()
            .map_or_else(|| share.cuts.iter().any(|cut| cut.ragged), |found| found.has_edges);
        let safe = async {
            // Only a member has the directories, and a test over several families may go outside.
            let first = steps.safe.first().filter(|test| test.families.len() <= 1);
            let mut rows = match self.found.as_ref().filter(|_| first.is_none()) {
                Some(Found { rows, .. }) => {
                    self.effort.lock().rows += step::count(rows) as u64;
                    rows.clone()
                }
                None => self.filter(None, first.unwrap_or(&Test::default())).await?,
            };
            for test in &steps.safe[usize::from(first.is_some())..] {
                rows = self.filter(Some(rows), test).await?;
            }
            Ok(rows)
        };
        let mut rows = if !is_ragged {
            safe.await?
        } else if steps.safe.is_empty() && *size == Size::Small {
            // The time's holder visits the same zones anyway, and there is no test to do meanwhile.
            Arc::new(self.trim(true).await?)
        } else {
            let (mut rows, rejected) = if *size == Size::Small {
                tokio::try_join!(safe, self.trim(false))?
            } else {
                // Late rows put an edge into most tasks, but a narrow filter seldom leaves any of its rows.
                let rows = safe.await?;
                let rejected =
                    if self.may_be_at_edges(&rows).await { self.trim(false).await? } else { Vec::new() };
                (rows, rejected)
            };
            step::reject(&mut Arc::make_mut(&mut rows)[..], &rejected);
            rows
        };
        for test in &steps.risky {
            rows = self.filter(Some(rows), test).await?;
        }
        Ok(rows)
    }

    /// Whether the times of some of `rows` may have to be looked at.
    async fn may_be_at_edges(&self, rows: &Rows) -> bool {
        let (portion, rows) = (self.task.portion.clone(), rows.clone());
        if step::count(&rows) == 0 {
            return false;
        }
        let Ok(local) = self.node.reader.local(&portion.share.scan, self.node.net.me()).await else {
            return true;
        };
        let meet = move || {
            let meets = |(edge, lines): (Selection, &Selection)| edge.meets(lines);
            portion
                .derive(&local, &[Reach::Edge])
                .map_or(true, |edges| edges.into_iter().zip(rows.iter()).any(meets))
        };
        self.node.host.compute(Priority::Urgent, meet).await
    }

    async fn trim(&self, invert: bool) -> Result<Vec<Selection>, Failure> {
        let families = self.task.portion.needs(&self.table).families_of(self.table.schema.time());
        self.call(families, |portion| Trim { portion, invert }).await
    }

    pub async fn filter(&self, rows: Option<Rows>, test: &Test) -> Result<Rows, Failure> {
        if let Some(rows) = rows.as_ref().filter(|rows| step::count(rows) == 0) {
            return Ok(rows.clone());
        }
        if let Some(rows) = &rows
            && let Some(sides) = Sides::of(test, self.task.portion.needs(&self.table))
        {
            return self.filter_sides(rows.clone(), &sides).await;
        }
        let request = |portion| Filter { portion, rows: rows.clone(), test: test.clone() };
        Ok(Arc::new(self.call(test.families, request).await?))
    }

    /// Does a step that reads the `keys`: `here`, with `run`, or else at their best place.
    pub async fn at_keys<R, T, F>(
        &self,
        here: bool,
        keys: FamilySet,
        request: impl Fn(Portion) -> R,
        run: impl FnOnce(R, &'a Node, PeerId) -> F,
    ) -> Result<T, Failure>
    where
        R: Request<Reply = Result<Done<T>, Failure>>,
        F: Future<Output = R::Reply>,
    {
        if !here {
            return self.call(keys, request).await;
        }
        let _timed = Timed::begin(&self.task.portion, R::NAME, self.node.net.me());
        let done = run(request(self.task.portion.clone()), self.node, self.node.net.me()).await?;
        self.effort.lock().add(done.effort);
        Ok(done.value)
    }

    /// Has stand-ins begin on what later steps will need. That is only for rows which are dense enough for them to keep.
    /// If it fails, the step finds that out for itself.
    async fn prepare(&self, steps: &Steps, ask: &Ask, rows: &Rows) {
        let portion = &self.task.portion;
        if portion.size != Size::Large || portion.avoid.is_empty() || self.job.keys.is_empty() {
            return;
        }
        if portion.is_at_a_mirror(self.node, &self.table, self.job) {
            return;
        }
        let far =
            steps.tallies.iter().filter(|it| it.only.is_none() && !steps.keys.contains_all(it.families));
        let measures = far.map(|tally| (tally.families, step::arguments(&tally.measures).cloned().collect()));
        // Otherwise the keys are the next step anyway.
        let keys = self.may_screen(steps, ask, rows).map(|_| (steps.keys, self.job.keys.clone()));
        // What is fetched from a holder is not kept, and would travel twice.
        let is_rebuilt = |(families, _): &(FamilySet, _)| {
            families.len() == 1 && portion.lacks_holder(&self.table, *families)
        };
        let later: Vec<(_, Vec<_>)> = measures.chain(keys).filter(is_rebuilt).collect();
        let prepare = async |(families, expressions): (FamilySet, Vec<_>)| {
            let dense = |lines| if rebuild::is_kept(lines) { lines.clone() } else { Selection::default() };
            let rows: Rows = Arc::new(rows.iter().map(dense).collect());
            let request = |portion| Prepare { portion, rows: rows.clone(), expressions: expressions.clone() };
            _ = self.call(families, request).await;
        };
        join_all(later.into_iter().map(prepare)).await;
    }

    /// The request for a tally of those `rows` that pass its `FILTER`.
    pub async fn fold_of(
        &self,
        tally: &Tally,
        rows: &Rows,
        mut numbers: Numbers,
        groups: usize,
    ) -> Result<impl Fn(Portion) -> Fold + use<>, Failure> {
        let mut rows = rows.clone();
        if let Some(only) = &tally.only {
            let test = Test::of(only, self.task.portion.needs(&self.table));
            let passed = self.filter(Some(rows.clone()), &test).await?;
            let all = std::mem::replace(&mut rows, passed.clone());
            if let Some(of_all) = numbers {
                let narrow = move || Arc::new(numbers_of(&passed, &all, &of_all));
                numbers = Some(
                    self.node.host.compute(Priority::Scan(self.task.portion.origin.claim), narrow).await,
                );
            }
        }
        let measures = tally.measures.clone();
        Ok(move |portion| Fold {
            portion,
            rows: rows.clone(),
            numbers: numbers.clone(),
            groups,
            measures: measures.clone(),
        })
    }

    pub async fn fold(
        &self,
        tally: &Tally,
        rows: &Rows,
        numbers: Numbers,
        groups: usize,
    ) -> Result<Vec<States>, Failure> {
        let (measures, request) = (&tally.measures, self.fold_of(tally, rows, numbers, groups).await?);
        let _room = memory::to_receive(self.node, measures, groups, rows.len())?;
        let states = self.call(tally.families, request).await?;
        if states.len() == measures.len() {
            Ok(states)
        } else {
            Err(unable("a fold returned other measures"))
        }
    }

    pub fn candidates(&self, families: FamilySet) -> Vec<PeerId> {
        let Task { portion, spread, .. } = self.task;
        let mut peers = plan::candidates(self.node, &self.table, portion, families, *spread);
        if families.is_empty() {
            peers.sort_by_key(|&peer| peer != self.node.net.me());
        }
        if let Some(peer) = self.last_resort {
            put_off(&mut peers, peer, |other| self.node.net.health(other).is_silent());
        }
        peers
    }

    fn sees(&self, families: FamilySet) -> bool {
        let Portion { share, slice, .. } = &self.task.portion;
        rebuild::sees(&self.table, &share.scan, self.node.net.me(), *slice).contains_all(families)
    }

    fn is_best_for(&self, families: FamilySet) -> bool {
        self.candidates(families).first() == Some(&self.node.net.me())
    }

    /// Runs a step at the best place for `families` that answers.
    pub async fn call<R, T>(&self, families: FamilySet, request: impl Fn(Portion) -> R) -> Result<T, Failure>
    where
        R: Request<Reply = Result<Done<T>, Failure>>,
    {
        self.call_one_of(&self.candidates(families), families, request).await
    }

    pub async fn call_one_of<R, T>(
        &self,
        candidates: &[PeerId],
        families: FamilySet,
        request: impl Fn(Portion) -> R,
    ) -> Result<T, Failure>
    where
        R: Request<Reply = Result<Done<T>, Failure>>,
    {
        let (portion, net) = (&self.task.portion, &self.node.net);
        let ask = |peer, out: &[PeerId]| {
            let call = net.call(peer, request(portion.without(out)));
            async move {
                let _timed = Timed::begin(portion, R::NAME, peer);
                call.await?
            }
        };
        let given_up = |peer| self.until_out_of_reach(peer);
        let done = tokio::select! {
            biased;
            done = first_of(candidates, ask, given_up) => done,
            () = self.until_cut_off(candidates) => return Err(unable("the lead reaches too few of the members")),
        };
        let done = done.map_err(|failure| match failure {
            Failure::Unable => plan::failure_of_all(self.node, candidates, families),
            failure => failure,
        })?;
        self.effort.lock().add(done.effort);
        Ok(done.value)
    }

    /// Resolves once a step's best place and over four members have long been silent. The relay may well reach them, and another
    /// lead too. This one would try them in turn, and then wait until its connections broke.
    async fn until_cut_off(&self, candidates: &[PeerId]) {
        let (Portion { origin, share, .. }, net) = (&self.task.portion, &self.node.net);
        let is_silent = |peer: &PeerId| net.health(*peer).is_silent();
        loop {
            tokio::time::sleep(GIVE_UP_AFTER / 8).await;
            if origin.options.no_hedges || !candidates.first().is_some_and(is_silent) {
                continue;
            }
            share.scan.members.iter().for_each(|&peer| net.ping(peer, GIVE_UP_AFTER / LOOKS));
            let is_lost =
                |peer: &&PeerId| is_silent(peer) && net.unanswered(**peer) >= net.stretched(GIVE_UP_AFTER);
            if share.scan.members.iter().filter(is_lost).count() > layout::PARITY {
                return;
            }
        }
    }

    async fn until_out_of_reach(&self, peer: PeerId) {
        let (Portion { origin, size, .. }, net) = (&self.task.portion, &self.node.net);
        if origin.options.no_hedges || peer == net.me() {
            return std::future::pending().await;
        }
        let is_urgent = *size == Size::Small && !origin.options.background;
        if is_urgent && self.is_one_of_many {
            return net.stalled(peer).await;
        }
        let least = if is_urgent { SILENCE_IN_A_SMALL_STEP } else { GIVE_UP_AFTER };
        // A silence that earlier steps have borne is not borne again.
        let mut borne = if net.unanswered(peer) >= GIVE_UP_AFTER { SILENCE_IN_A_SMALL_STEP } else { least };
        loop {
            tokio::time::sleep(borne / LOOKS).await;
            // If this process was held up, the answer may lie unread.
            tokio::task::yield_now().await;
            borne = net.usual().sure_after(least);
            let is_overdue = net.estimate(peer).silence >= borne || net.unanswered(peer) >= GIVE_UP_AFTER;
            if is_overdue && net.health(peer) != Health::Up {
                return;
            }
            net.ping(peer, borne / LOOKS / 2);
        }
    }
}

/// Moves `peer` behind all the others that may answer.
fn put_off(peers: &mut [PeerId], peer: PeerId, is_silent: impl Fn(PeerId) -> bool) {
    let Some(place) = peers.iter().position(|&other| other == peer) else { return };
    let last = peers[place..].iter().rposition(|&other| !is_silent(other)).unwrap_or(0);
    peers[place..=place + last].rotate_left(1);
}

/// The group numbers of `some` rows, from those of `all`.
fn numbers_of(some: &[Selection], all: &[Selection], numbers: &[Packed]) -> Vec<Packed> {
    let stripes = some.iter().zip(all).zip(numbers);
    let narrow = |((some, all), numbers): ((&Selection, &Selection), &Packed)| {
        let mut kept = Vec::new();
        if !some.is_empty() {
            numbers.select(&Selection::from_words(some.among(all), numbers.len()), &mut kept);
        }
        Packed::encode(&kept)
    };
    stripes.map(narrow).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_last_resort_comes_after_every_peer_that_may_answer() {
        let order = |peer, silent: &[_]| {
            let mut peers = [1, 2, 3, 4, 5].map(PeerId);
            put_off(&mut peers, PeerId(peer), |other| silent.contains(&other.0));
            peers.map(|peer| peer.0)
        };
        assert_eq!(order(2, &[]), [1, 3, 4, 5, 2]);
        assert_eq!(order(1, &[2, 5]), [2, 3, 4, 1, 5]);
        assert_eq!(order(4, &[3, 4, 5]), [1, 2, 3, 4, 5]);
        assert_eq!(order(9, &[]), [1, 2, 3, 4, 5]);
    }
}
