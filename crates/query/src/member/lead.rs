//! The two-phase route: one slice of a share, led by the holder of the keys.
//!
//! The lead has the filters' holders narrow a bitmap, numbers the groups of the rows that are left,
//! and has the measures' holders aggregate under those numbers. Every step is a call that can be
//! made again elsewhere, so a stalled holder costs one step and not the task.

use std::sync::Arc;
use std::time::Duration;

use aggregate::{Accumulator, Ask, Grouper, Job, Keys, Measure, Partial, Reply, States};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use host::Priority;
use layout::{FamilySet, Table};
use net::{Health, PeerId, Request};
use pack::{Packed, Selection};
use parking_lot::Mutex;

use super::source::{Source, read_by};
use super::steps as step;
use crate::error::{Failure, unable};
use crate::failover::first_of;
use crate::plan::{self, Steps, Tally, Test};
use crate::protocol::{Done, Effort, Filter, Fold, Portion, Prepare, Rows, Size, Task, Trim};
use crate::{Node, memory, partials};

/// The relay notices a peer that is out far sooner. This is for one that only the lead cannot reach.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

impl Task {
    pub(super) async fn run(
        &self,
        node: &Node,
        relay: PeerId,
        job: &Arc<Job>,
        ask: &Arc<Ask>,
    ) -> Result<Done<Reply>, Failure> {
        let work = async {
            if self.portion.size == Size::Large {
                memory::to_begin(node).await?;
            }
            let table = node.table(&self.portion.share.scan, relay).await?;
            self.portion.check(&table, job.expressions(), &job.ranges)?;
            let steps = Steps::new(job, self.portion.needs(&table));
            // A holder that lacks its fragments would have to be sent what a stand-in can use where it is.
            if self.portion.is_awaited_from(node.net.me(), &table, steps.anchor) {
                node.reader.local(&self.portion.share.scan, relay).await?;
            }
            let lead = Lead { node, task: self, job, ask, table, effort: Mutex::default() };
            Ok(Done { value: lead.partial(&steps).await?, effort: lead.effort.into_inner() })
        };
        partials::answer(node, self.portion.name(job), &self.portion.origin, job, ask, work).await
    }
}

struct Lead<'a> {
    node: &'a Node,
    task: &'a Task,
    job: &'a Arc<Job>,
    ask: &'a Arc<Ask>,
    table: Arc<Table>,
    effort: Mutex<Effort>,
}

/// As in [`Fold::numbers`].
type Numbers = Option<Arc<Vec<Packed>>>;

/// What the lead makes of the selected rows by itself.
struct Numbered {
    keys: Keys,
    groups: usize,
    numbers: Numbers,
    states: Vec<States>,
}

impl Lead<'_> {
    async fn partial(&self, steps: &Steps) -> Result<Partial, Failure> {
        let job = self.job;
        let rows = self.select(steps).await?;
        if step::count(&rows) == 0 {
            return Ok(Partial::default());
        }

        let (near, far): (Vec<&Tally>, Vec<&Tally>) =
            steps.tallies.iter().partition(|tally| tally.only.is_none() && self.is_best_for(tally.families));
        let measures = near.iter().flat_map(|tally| tally.measures.clone()).collect();
        let fold = |numbers: Numbers, groups| {
            try_join_all(far.iter().map(|tally| self.fold(tally, &rows, numbers.clone(), groups)))
        };
        let tallied = async {
            let number = self.number(rows.clone(), measures, !far.is_empty());
            if job.keys.is_empty() {
                return tokio::try_join!(number, fold(None, 1));
            }
            let numbered = number.await?;
            let folded = fold(numbered.numbers.clone(), numbered.groups).await?;
            Ok::<_, Failure>((numbered, folded))
        };
        let prepared = join_all(far.iter().map(|tally| self.prepare(tally, &rows)));
        let (numbered, folded) = tokio::select! {
            biased;
            tallied = tallied => tallied?,
            never = prepared.then(|_| std::future::pending()) => never,
        };

        let places = near.iter().chain(&far).flat_map(|tally| &tally.places);
        let mut states: Vec<_> =
            places.zip(numbered.states.into_iter().chain(folded.into_iter().flatten())).collect();
        states.sort_by_key(|(place, _)| *place);
        Ok(Partial::new(numbered.keys, states.into_iter().map(|(_, states)| states).collect()))
    }

    /// The rows that pass the job's whole filter.
    async fn select(&self, steps: &Steps) -> Result<Rows, Failure> {
        let Portion { share, size, .. } = &self.task.portion;
        let is_ragged = share.cuts.iter().any(|cut| cut.ragged);
        let safe = async {
            // Only a member has the directories, and a test over several families may go outside.
            let first = steps.safe.first().filter(|test| test.families.len() <= 1);
            let mut rows = self.filter(None, first.unwrap_or(&Test::default())).await?;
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
            let (mut rows, rejected) = tokio::try_join!(safe, self.trim(false))?;
            step::reject(&mut Arc::make_mut(&mut rows)[..], &rejected);
            rows
        };
        for test in &steps.risky {
            rows = self.filter(Some(rows), test).await?;
        }
        Ok(rows)
    }

    async fn trim(&self, invert: bool) -> Result<Vec<Selection>, Failure> {
        let families = self.task.portion.needs(&self.table).families_of(self.table.schema.time());
        self.call(families, |portion| Trim { portion, invert }).await
    }

    async fn filter(&self, rows: Option<Rows>, test: &Test) -> Result<Rows, Failure> {
        if let Some(rows) = rows.as_ref().filter(|rows| step::count(rows) == 0) {
            return Ok(rows.clone());
        }
        let request = |portion| Filter { portion, rows: rows.clone(), test: test.clone() };
        Ok(Arc::new(self.call(test.families, request).await?))
    }

    /// Numbers the rows' groups, and takes `measures` in the same pass.
    async fn number(&self, rows: Rows, measures: Vec<Measure>, send: bool) -> Result<Numbered, Failure> {
        let (job, ask) = (self.job.clone(), self.ask.clone());
        let portion = &self.task.portion;
        let columns = portion.needs(&self.table).columns(job.keys.iter().chain(step::arguments(&measures)));
        let memory = self.node.host.memory().clone();
        let number = move |source: &Source, rows: Rows| {
            let keyed = !job.keys.is_empty();
            let mut grouper = Grouper::for_ask(&job, &ask, &source.table)?;
            let mut accumulators = step::accumulators(&measures, &source.table)?;
            let mut packed = vec![Packed::default(); rows.len()];
            let (wanted, mut numbers) =
                (read_by(job.keys.iter().chain(step::arguments(&measures))), Vec::new());
            for (stripe, lines) in rows.iter().enumerate().filter(|(_, lines)| !lines.is_empty()) {
                numbers.clear();
                source.batches(stripe, lines, &wanted, |batch| {
                    let start = if send { numbers.len() } else { 0 };
                    numbers.truncate(start);
                    if keyed {
                        grouper.number(batch, &mut numbers)?;
                    }
                    for accumulator in &mut accumulators {
                        accumulator.update(batch, keyed.then(|| &numbers[start..]), grouper.len())?;
                    }
                    Ok(())
                })?;
                if keyed && send {
                    packed[stripe] = Packed::encode_narrow(&numbers);
                }
                let states: usize = accumulators.iter().map(Accumulator::bytes).sum();
                memory::to_grow(&memory, grouper.bytes() + states, stripe + 1)?;
            }
            let groups = grouper.len();
            let states = accumulators.into_iter().map(|accumulator| accumulator.finish(groups)).collect();
            Ok(Numbered { keys: grouper.finish()?, groups, numbers: keyed.then(|| Arc::new(packed)), states })
        };
        let done = portion.with_columns(self.node, self.table.clone(), columns, rows, number).await?;
        self.effort.lock().add(done.effort);
        Ok(done.value)
    }

    /// Only for rows that are dense enough for the stand-in to keep. If it fails, the fold finds that out for itself.
    async fn prepare(&self, tally: &Tally, rows: &Rows) {
        let (portion, families) = (&self.task.portion, tally.families);
        let holder = |family| self.table.schema.diagonal().holder(family, portion.slice);
        let lacks_holder = families.iter().any(|family| portion.avoid.contains(holder(family)));
        if portion.size == Size::Large && lacks_holder && tally.only.is_none() && !self.job.keys.is_empty() {
            let dense = |lines| if rebuild::is_kept(lines) { lines.clone() } else { Selection::default() };
            let rows: Rows = Arc::new(rows.iter().map(dense).collect());
            let request = |portion| Prepare { portion, rows: rows.clone(), measures: tally.measures.clone() };
            _ = self.call(families, request).await;
        }
    }

    async fn fold(
        &self,
        tally: &Tally,
        rows: &Rows,
        mut numbers: Numbers,
        groups: usize,
    ) -> Result<Vec<States>, Failure> {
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
        let measures = &tally.measures;
        let _room = memory::to_receive(self.node, measures, groups, rows.len())?;
        let request = |portion| Fold {
            portion,
            rows: rows.clone(),
            numbers: numbers.clone(),
            groups,
            measures: measures.clone(),
        };
        let states = self.call(tally.families, request).await?;
        if states.len() == measures.len() {
            Ok(states)
        } else {
            Err(unable("a fold returned other measures"))
        }
    }

    fn candidates(&self, families: FamilySet) -> Vec<PeerId> {
        let Task { portion, spread, .. } = self.task;
        let mut peers = plan::candidates(self.node, &self.table, portion, families, *spread);
        if families.is_empty() {
            peers.sort_by_key(|&peer| peer != self.node.net.me());
        }
        peers
    }

    fn is_best_for(&self, families: FamilySet) -> bool {
        self.candidates(families).first() == Some(&self.node.net.me())
    }

    /// Runs a step at the best place for `families` that answers.
    async fn call<R, T>(&self, families: FamilySet, request: impl Fn(Portion) -> R) -> Result<T, Failure>
    where
        R: Request<Reply = Result<Done<T>, Failure>>,
    {
        let (portion, net) = (&self.task.portion, &self.node.net);
        let (meter, candidates) = (self.node.meter(&portion.origin), self.candidates(families));
        let ask = |peer, out: &[PeerId]| {
            let call = net.call_metered(peer, request(portion.without(out)), &meter);
            async { call.await? }
        };
        let given_up = async |peer| loop {
            tokio::time::sleep(net.stretched(GIVE_UP_AFTER)).await;
            net.ping(peer, Duration::ZERO);
            if net.unanswered(peer) >= GIVE_UP_AFTER
                && net.health(peer) != Health::Up
                && !portion.origin.options.no_hedges
            {
                break;
            }
        };
        let done = first_of(&candidates, ask, given_up).await.map_err(|failure| match failure {
            Failure::Unable => plan::failure_of_all(self.node, &candidates, families),
            failure => failure,
        })?;
        self.effort.lock().add(done.effort);
        Ok(done.value)
    }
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
