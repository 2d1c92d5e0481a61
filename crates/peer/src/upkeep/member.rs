//! The loop that finds this peer's chores and runs a few at a time, the most endangered stripes first.
//! Among those it acquires the newest first, since most queries are about them, and seals and deletes the oldest first.
//!
//! A stripe has one chore at a time. So a fragment is never reported while it is being deleted.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{GroupId, HOUR, StripeId};
use recovery::Standing;
use tokio::time::{Instant, sleep_until};

use super::chore::Chore;
use super::intake::{Gaps, Known};
use super::perform::{ChoreError, REPAIRS_AT_ONCE};
use super::staged::Abandoned;
use crate::Peer;
use crate::turns::{STRIPES_IN_A_TURN, in_turns};

/// Views change with every commit, and are looked at no more often than this.
const PACE: Duration = Duration::from_millis(30);
/// Past so many tasks, those that are due are lined up at this pace, and not anew after each that ends.
const FEW_TASKS: usize = 128;
const LINE_UP: Duration = Duration::from_millis(100);
/// The pace slows by as much again for each so many.
const MANY_TASKS: usize = 4096;
/// A query does without a peer that lacks so many fragments of its first day or later ones. A few it fetches from stand-ins by itself.
const MANY_LACKING: usize = 32;
const FIRST_RETRY: Duration = Duration::from_millis(250);
const LAST_RETRY: Duration = Duration::from_secs(4);

/// The kind of chore whose stripes are reported together. Those that become due meanwhile wait for the next report.
const ARRIVALS: usize = 3;

/// A chore's kind, and how many of that kind may run at once.
fn allowance(chore: Chore) -> (usize, usize) {
    match chore {
        Chore::Acquire => (0, REPAIRS_AT_ONCE),
        Chore::Seal => (1, 2),
        Chore::Close
        | Chore::CloseEarly
        | Chore::ReportSealed
        | Chore::ReportForgotten(_)
        | Chore::Discard => (2, 64),
        Chore::ReportArrived => (ARRIVALS, 256),
    }
}

struct Task {
    chore: Chore,
    due: Instant,
    retry: Duration,
    running: bool,
    /// Of a `Discard`: whether the slot's member has yet to say that it holds the fragment.
    to_hand_over: bool,
    /// Whether the view had the stripe. One that it lacked may only have been too new for it.
    is_listed: bool,
    /// Of an `Acquire`: the day of the stripe's latest row. A stripe without times counts as the earliest.
    last_day: Option<i64>,
    /// The stripe's, in the present view.
    group: Option<GroupId>,
}

type Finished = (Vec<StripeId>, Result<(), ChoreError>);

pub(super) struct Member {
    peer: Peer,
    view: Arc<View>,
    tasks: BTreeMap<StripeId, Task>,
    running: FuturesUnordered<BoxFuture<'static, Finished>>,
    /// For each kind of chore, how many are running, and the stripes that were due, the most endangered last.
    kinds: [(usize, Vec<StripeId>); 4],
    lined_up: Instant,
    standing: Standing,
    /// Of the peer's memory.
    budget: usize,
}

impl Member {
    pub fn new(peer: Peer) -> Member {
        let (view, tasks, running, kinds) = Default::default();
        let (standing, budget) = (Standing::Unvouched, peer.0.host.memory().usage().budget);
        Member { peer, view, tasks, running, kinds, lined_up: Instant::now(), standing, budget }
    }

    pub async fn run(mut self) {
        self.peer.set_aside_doubtful().await;
        let store = self.peer.0.store.clone();
        let (mut views, mut damage) = (self.peer.0.catalog.watch(), store.damaged());
        let mut misses = store.missed();
        let (mut damaged, mut missed) = (*damage.borrow(), *misses.borrow());
        let (mut tidying, mut warming) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut looking = FuturesUnordered::new();
        let mut settling = std::pin::pin!(self.peer.clone().settle_earlier_pieces());
        let (mut abandoned, mut is_settled) = (Abandoned::default(), false);
        let (mut looked, mut tick) = (Instant::now(), Instant::now());
        loop {
            let new_view = async {
                sleep_until(looked + PACE).await;
                views.changed().await
            };
            tokio::select! {
                biased;
                () = sleep_until(tick) => {
                    tick = self.peer.0.host.next_tick();
                    self.follow().await;
                    self.review_newcomers().await;
                    self.end_lingering();
                    self.peer.0.net.set_refilling(self.last_day_lacking());
                    self.peer.drop_doomed(&self.view);
                    let commands = abandoned.sweep(&store, &self.view, Instant::now());
                    if tidying.is_empty() {
                        let can_tell = is_settled && !self.view.lists_elsewhere(self.peer.id());
                        let has_all = can_tell && self.has_all();
                        tidying.push(self.peer.clone().tidy(commands, has_all));
                    }
                }
                () = &mut settling, if !is_settled => {
                    self.follow().await;
                    is_settled = true;
                }
                Ok(()) = misses.changed() => {
                    missed = *misses.borrow_and_update();
                    settling.set(self.peer.clone().settle_earlier_pieces());
                    is_settled = false;
                }
                Some(()) = tidying.next() => {}
                Some(()) = looking.next() => {}
                Some(()) = warming.next() => {}
                Some((stripes, outcome)) = self.running.next() => {
                    stripes.into_iter().for_each(|stripe| self.finished(stripe, &outcome));
                }
                Ok(()) = damage.changed() => {
                    damaged = *damage.borrow_and_update();
                    self.review_damage().await;
                    // It may be the whole disk.
                    if looking.is_empty() {
                        looking.push(store.notice_missing());
                    }
                }
                Ok(()) = new_view => {
                    looked = Instant::now();
                    self.follow().await;
                    if warming.is_empty() {
                        warming.push(store.warm());
                    }
                }
            }
            if is_settled {
                self.peer.0.intake.set(Known { gaps: self.gaps(), damaged, missed });
            }
            self.start_due();
        }
    }

    /// Whether the peer has all that the catalog gives it. A fragment that is only moving to it does not count, since
    /// that may be waiting for the log to be erased.
    pub fn has_all(&self) -> bool {
        self.tasks.iter().all(|(&id, task)| task.chore == Chore::Acquire && self.is_newcomer(id))
    }

    /// The last day from which on the peer lacks many of its own fragments.
    fn last_day_lacking(&self) -> Option<i64> {
        let mut lacking =
            Vec::from_iter(self.tasks.iter().filter_map(|(&id, task)| Some((task.last_day?, id))));
        lacking.sort_unstable();
        let mut own = lacking.into_iter().rev().filter(|&(_, id)| !self.is_newcomer(id));
        own.nth(MANY_LACKING - 1).map(|(day, _)| day)
    }

    fn is_newcomer(&self, id: StripeId) -> bool {
        self.view.stripe(id).is_some_and(|it| self.peer.slot_in(&self.view, it.group).is_none())
    }

    pub fn gaps(&self) -> Gaps {
        let to_close = self.tasks.iter().filter(|(_, task)| task.chore == Chore::Close);
        to_close
            .filter_map(|(&id, _)| self.view.stripe(id))
            .map(|stripe| (stripe.group, stripe.table))
            .collect()
    }

    /// Moves to the newest view. This joins every committed piece to its stripe.
    pub async fn follow(&mut self) {
        let earlier = std::mem::replace(&mut self.view, self.peer.0.catalog.view());
        if self.view.recovered_at() != earlier.recovered_at() {
            self.peer.0.forgotten_slots.lock().extend(self.view.forgotten_since(&earlier, self.peer.id()));
        }
        let changed = match earlier.snapshot().0 {
            0 => self.view.stripes_concerning(self.peer.id()).map(|stripe| stripe.id).collect(),
            _ => self.view.stripes_changed_since(&earlier),
        };
        for (turn, changed) in changed.chunks(STRIPES_IN_A_TURN).enumerate() {
            if turn > 0 {
                tokio::task::yield_now().await;
            }
            if (self.view.cell(), self.view.recovered_at()) == (earlier.cell(), earlier.recovered_at()) {
                let store = &self.peer.0.store;
                let gone =
                    changed.iter().filter(|&&id| store.has_any_of(id) && self.view.stripe(id).is_none());
                gone.filter_map(|&id| earlier.stripe(id))
                    .for_each(|stripe| store.note_deleted(stripe.name()));
            }
            self.peer.note_commits(&earlier, &self.view, changed);
        }
        self.review_all(&changed).await;
        let salvage = |view: &View| {
            (
                view.salvage().map(|salvage| salvage.since),
                view.is_searching(view.cell()),
                view.tails().count(),
            )
        };
        let stood = std::mem::replace(&mut self.standing, self.peer.standing(&self.view));
        if earlier.snapshot().0 == 0
            || earlier.cell() != self.view.cell()
            || stood != self.standing
            || salvage(&earlier) != salvage(&self.view)
        {
            self.review_store().await;
        }
    }

    /// A reader may join pieces, or another peer hand a fragment over, just as the stripe goes. No later view speaks of it.
    async fn review_newcomers(&mut self) {
        if self.view.snapshot().0 > 0 {
            self.review_all(&Vec::from_iter(self.peer.0.store.take_newcomers())).await;
        }
    }

    /// A reader may have joined pieces by a newer view, to a stripe that this loop's view does not have yet.
    pub async fn review_damage(&mut self) {
        self.follow().await;
        self.review_store().await;
    }

    async fn review_store(&mut self) {
        if self.view.snapshot().0 > 0 {
            self.review_all(&Vec::from_iter(self.peer.0.store.stripes())).await;
        }
    }

    async fn review_all(&mut self, ids: &[StripeId]) {
        in_turns(ids.iter().copied(), |id| self.review(id)).await;
    }

    fn review(&mut self, id: StripeId) {
        let chore =
            self.peer.chore(&self.view, id).or_else(|| self.is_outgrown(id).then_some(Chore::CloseEarly));
        let (summary, group) = self.view.stripe(id).map(|stripe| (stripe.summary, stripe.group)).unzip();
        let is_listed = summary.is_some();
        let is_same = |task: &Task| (Some(task.chore), task.is_listed) == (chore, is_listed);
        if let Some(task) = self.tasks.get_mut(&id).filter(|task| task.running || is_same(task)) {
            task.group = group;
            return;
        }
        self.tasks.remove(&id);
        match (chore, is_listed) {
            (Some(Chore::Discard), false) => self.peer.0.spare_stripes.lock().insert(id),
            _ => self.peer.0.spare_stripes.lock().remove(&id),
        };
        if let Some(chore) = chore {
            let (due, to_hand_over) = (Instant::now(), chore == Chore::Discard && is_listed);
            let last_day = summary
                .filter(|_| chore == Chore::Acquire)
                .map(|summary| summary.time.map_or(i64::MIN, |(_, last)| last.div_euclid(24 * HOUR)));
            let (retry, running) = (FIRST_RETRY, false);
            self.tasks
                .insert(id, Task { chore, due, retry, running, to_hand_over, is_listed, last_day, group });
        }
    }

    /// Whether this peer is a member of the open stripe, and has no memory for more of it.
    fn is_outgrown(&self, id: StripeId) -> bool {
        let Some(stripe) = self.view.stripe(id).filter(|stripe| !stripe.closed) else { return false };
        let columns = self.view.table_by_id(stripe.table).map_or(0, |table| table.schema.columns().len());
        self.peer.0.config.settings.catalog.outgrows(self.budget, columns, &stripe.summary, stripe.appends)
            && self.peer.slot_in(&self.view, stripe.group).is_some()
    }

    fn end_lingering(&mut self) {
        let unwanted = std::mem::take(&mut *self.peer.0.unwanted_stripes.lock());
        for id in unwanted {
            if let Some(task) = self.tasks.get_mut(&id).filter(|task| task.chore == Chore::Discard) {
                self.peer.0.store.was_read(id);
                task.due = Instant::now();
            }
        }
    }

    fn linger(&self) -> Duration {
        Duration::from_millis(self.peer.0.config.settings.linger_ms)
    }

    fn line_up(&mut self, now: Instant) {
        let is_few = self.tasks.len() <= FEW_TASKS;
        let (mut due, mut dangers) = (Vec::new(), BTreeMap::new());
        for (&id, task) in self.tasks.iter().filter(|(_, task)| !task.running && task.due <= now) {
            let (kind, most) = allowance(task.chore);
            if !is_few || self.kinds[kind].0 < most {
                let danger = || self.view.danger(self.view.group(task.group?)?);
                let danger = *dangers.entry(task.group).or_insert_with(danger);
                due.push((danger, task.last_day.map(|day| (day, id)), Reverse(id), kind));
            }
        }
        due.sort_unstable();
        self.kinds.iter_mut().for_each(|(_, line)| line.clear());
        due.into_iter().for_each(|(.., Reverse(id), kind)| self.kinds[kind].1.push(id));
        self.lined_up = now;
    }

    fn start_due(&mut self) {
        let (now, linger) = (Instant::now(), self.linger());
        let pace = LINE_UP * (self.tasks.len() / MANY_TASKS + 1) as u32;
        if self.tasks.len() <= FEW_TASKS || self.running.is_empty() || now - self.lined_up >= pace {
            self.line_up(now);
        }
        let (mut arrivals, is_reporting) = (Vec::new(), self.kinds[ARRIVALS].0 > 0);
        let kinds = self.kinds.iter_mut().enumerate();
        for (kind, (busy, line)) in kinds.filter(|&(kind, _)| kind != ARRIVALS || !is_reporting) {
            while let Some(id) = line.pop() {
                let is_due =
                    |task: &&mut Task| !task.running && task.due <= now && allowance(task.chore).0 == kind;
                let Some(task) = self.tasks.get_mut(&id).filter(is_due) else { continue };
                if *busy >= allowance(task.chore).1 {
                    line.push(id);
                    break;
                } else if task.chore == Chore::Discard
                    && !task.to_hand_over
                    && self.view.stripe(id).is_some()
                    && self.peer.0.store.was_read(id)
                {
                    task.due = now + linger;
                } else {
                    (*busy, task.running) = (*busy + 1, true);
                    if kind == ARRIVALS {
                        arrivals.push(id);
                        continue;
                    }
                    let (peer, view) = (self.peer.clone(), self.view.clone());
                    let work = match task.to_hand_over {
                        true => async move { peer.hand_over(&view, id).await }.boxed(),
                        false => peer.perform(view, id, task.chore).boxed(),
                    };
                    self.running.push(work.map(move |outcome| (vec![id], outcome)).boxed());
                }
            }
        }
        if !arrivals.is_empty() {
            let (peer, view) = (self.peer.clone(), self.view.clone());
            self.running.push(Box::pin(async move {
                let outcome = peer.report_arrivals(&view, &arrivals).await;
                (arrivals, outcome)
            }));
        }
    }

    /// If the same chore is still needed it waits, whether it failed or the view has yet to show its effect.
    fn finished(&mut self, id: StripeId, outcome: &Result<(), ChoreError>) {
        let linger = self.linger();
        let task = self.tasks.get_mut(&id).expect("a running task stays listed");
        if let Err(error) = outcome {
            tracing::debug!(stripe = %id, chore = ?task.chore, %error, "a chore failed, and will be tried again");
        }
        self.kinds[allowance(task.chore).0].0 -= 1;
        (task.running, task.due) = (false, Instant::now() + task.retry);
        task.retry = LAST_RETRY.min(task.retry * 2);
        if task.to_hand_over && outcome.is_ok() {
            task.to_hand_over = false;
            self.peer.0.spare_stripes.lock().insert(id);
            // A query that was planned before a move may still come for the old copy. None comes for a dropped table.
            if self.view.stripe(id).is_some() {
                self.peer.0.store.was_read(id);
                task.due = Instant::now() + linger;
            }
        }
        self.review(id);
    }
}
