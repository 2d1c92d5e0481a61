//! Cuts what the coded route and the rollups leave of a group's stripes into tasks, and guesses what each costs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use aggregate::Kind;
use catalog::{Group, View};
use expr::{Expr, ValueType};
use layout::{CLASSES, FamilySet, PARITY, Slice, SlotSet, StripeName, WIDTH};
use net::PeerId;
use rebuild::{Encoded, Scan};

use super::branches::Way;
use super::coded::Linear;
use super::{Relay, Wanted};
use crate::Route;
use crate::error::Failure;
use crate::failover::Shortages;
use crate::plan::{Cut, Grain, Needs, SMALL_STEP, Share, Steps, share_of};
use crate::protocol::{Avoided, Portion, Size, Task};

/// About how many rows one task scans. Smaller tasks repeat their keys; larger ones leave cores idle.
pub(super) const TASK_LINES: u64 = 1 << 22;
/// The same where most rows may bring a new key, so that a larger table would only outgrow the caches.
const WIDE_TASK_LINES: u64 = 1 << 20;
/// A task is not cut shorter than this just to give another core some work.
const LEAST_TASK_LINES: u64 = 1 << 17;
/// What a holder spends on a stripe before its first row.
const FOR_A_STRIPE: Duration = Duration::from_micros(30);
/// An index, or an end of the window, is taken to leave one line in so many.
const NARROWED: u64 = 16;

/// A task, and what has become of it so far.
#[derive(Clone)]
pub(super) struct Pending {
    pub task: Task,
    /// See [`Dealt::is_cut`](crate::protocol::Dealt::is_cut).
    pub is_cut: bool,
    /// It goes to its mirrors, unless one of them is out, has failed or is shunned: see [`super::sharing`].
    pub is_shared: bool,
    pub way: Way,
    /// The leads that have failed since the last retry.
    pub failed: Vec<PeerId>,
    /// The peers that had it when it was hedged.
    pub shunned: Vec<PeerId>,
    /// About how long it takes its holders, for each of its stripes.
    pub cost: Duration,
    pub retries: u32,
    pub shortages: Shortages,
}

/// A round's tasks.
#[derive(Default)]
pub(super) struct Tasks {
    pub pending: Vec<Pending>,
    /// For every member of their groups, how long its part should take.
    pub work: BTreeMap<PeerId, Duration>,
}

/// A group's stripes, with the job if the coded route takes some of them.
pub(super) type Stripes<'a> = (&'a Group, Vec<Wanted>, Option<&'a Linear>);

impl Tasks {
    /// Members are taken to have as many cores as the relay. See journal/one-machine.md.
    pub fn of(relay: &Relay, groups: &[Stripes]) -> Tasks {
        let lines = groups
            .iter()
            .flat_map(|(_, wanted, linear)| wanted.iter().map(|it| relay.lines_left(it, *linear)));
        let members = BTreeSet::from_iter(groups.iter().flat_map(|(group, ..)| group.members));
        let cores = if relay.may_fill_a_table() { 1 } else { relay.node.host.cores() };
        let (mut tasks, for_a_core) = (Tasks::default(), lines_for_a_core(lines.sum(), members.len(), cores));
        groups.iter().for_each(|stripes| tasks.add(relay, stripes, for_a_core));
        tasks
    }

    /// Adds a task for each slice of each run of the stripes, and each part of the job.
    fn add(&mut self, relay: &Relay, &(group, ref wanted, linear): &Stripes, for_a_core: u64) {
        let lines = |stripe: &&Wanted| relay.lines_left(stripe, linear);
        let left: Vec<&Wanted> = wanted.iter().filter(|stripe| lines(stripe) > 0).collect();
        let by_hour = relay.goes_by_hour(&left, left.iter().map(lines).sum());
        // A stripe always goes to the same stand-in, so that what has been rebuilt is found again. A scan of several
        // tasks is cut that way whoever is out, so that a stall changes none of them. Others are cut when it comes.
        let task_lines = relay.task_lines();
        let classes = if left.iter().map(lines).sum::<u64>() > 3 * task_lines { PARITY } else { 1 };
        let mut alike: BTreeMap<(bool, usize), Vec<&Wanted>> = BTreeMap::new();
        for &stripe in &left {
            let class = rebuild::stand_in_of(stripe.name.id) % classes;
            alike.entry((by_hour && stripe.summary.hourly, class)).or_default().push(stripe);
        }
        for (&(hourly, class), stripes) in &alike {
            for run in even_parts(stripes, task_lines.min(for_a_core), lines) {
                let (share, lines) =
                    (Encoded::new(relay.share(group, run, linear)), run.iter().map(lines).sum());
                let cost = relay.cost(lines, run.len());
                let size = if lines < SMALL_STEP { Size::Small } else { Size::Large };
                group.members.iter().for_each(|&peer| _ = self.work.entry(peer).or_default());
                let parts = 0..relay.steps[usize::from(hourly)].len() as u8;
                for (part, slice) in parts.flat_map(|part| Slice::all().map(move |slice| (part, slice))) {
                    let (origin, share, avoid) = (relay.round.origin, share.clone(), SlotSet::EMPTY);
                    let portion = Portion { origin, share, slice, hourly, part, avoid, size };
                    let holders = relay.holders(&portion);
                    for slot in holders.iter() {
                        *self.work.entry(portion.share.scan.member(slot)).or_default() +=
                            cost / holders.len() as u32;
                    }
                    let spread = if classes > 1 { class } else { slice.0.into() };
                    let task = Task { portion, spread };
                    self.pending.push(Pending {
                        task,
                        is_cut: false,
                        is_shared: false,
                        way: Way::Any,
                        failed: Vec::new(),
                        shunned: Vec::new(),
                        cost: cost / run.len() as u32,
                        retries: 0,
                        shortages: <_>::default(),
                    });
                }
            }
        }
    }
}

impl Relay<'_> {
    /// Guesses from their types how many values the keys have, and the measures that list theirs. A wrong guess costs
    /// only time: a task that outgrows its memory is asked again in chunks. Every round must guess alike.
    pub(super) fn task_lines(&self) -> u64 {
        let (job, schema) = (&self.round.job, &self.table.schema);
        let is_hour = |expr: &Expr| Needs { schema, hourly: true }.columns([expr]).is_empty();
        let is_label = |id| !self.table.labels.of(id).is_empty();
        let width = |expr: &Expr| match expr.ty {
            _ if is_hour(expr) => 0,
            ValueType::Boolean => 0,
            ValueType::Varchar if expr.columns().into_iter().all(is_label) => 0,
            ValueType::SmallInt | ValueType::Int | ValueType::Date | ValueType::Timestamp => 1,
            _ => 2,
        };
        let lists_values = |kind| matches!(kind, Kind::Distinct | Kind::Frequencies | Kind::Frequent);
        let listed = job.measures.iter().filter(|measure| lists_values(measure.kind));
        let values = job.keys.iter().chain(listed.filter_map(|measure| measure.argument.as_ref()));
        let is_narrow = values.map(width).sum::<usize>() <= 1;
        // Columns that travel are held for the whole of a step.
        let are_in_place = self.round.origin.options.allows(Route::TwoPhase)
            && self.steps[1].iter().flat_map(Steps::families).all(|families| families.len() <= 1);
        if is_narrow && are_in_place { TASK_LINES } else { WIDE_TASK_LINES }
    }

    /// Whether a task may spend most of its time on a table with a cell for each key. More tasks would only fill more tables.
    fn may_fill_a_table(&self) -> bool {
        let is_in_one_place =
            |steps: &Steps| steps.tallies.iter().all(|it| steps.keys.contains_all(it.families));
        matches!(&self.round.job.keys[..], [key] if key.ty == ValueType::Int && key.as_column().is_some())
            && self.bounds.index.is_empty()
            && self.steps[1].iter().all(is_in_one_place)
    }

    /// Whether the stripes whose directories tell every row's hour get tasks that do without the time column.
    fn goes_by_hour(&self, stripes: &[&Wanted], lines: u64) -> bool {
        let (job, exact) = (&self.round.job, Needs { schema: &self.table.schema, hourly: false });
        let moves_no_column = exact.families(&job.keys).len() <= 1
            && job.expressions().all(|expression| exact.families([expression]).len() <= 1);
        // Reading a few more times costs less than a second set of tasks.
        let joins_others =
            lines < SMALL_STEP && moves_no_column && stripes.iter().any(|it| !it.summary.hourly);
        Needs { hourly: true, ..exact }.spares_time(job) && !joins_others
    }

    pub(super) fn steps(&self, portion: &Portion) -> &Steps {
        &self.steps[usize::from(portion.hourly)][usize::from(portion.part)]
    }

    /// What each of a task's steps reads.
    pub(super) fn families(&self, portion: &Portion) -> impl Iterator<Item = FamilySet> {
        let time = self.table.schema.time().filter(|_| portion.share.cuts.iter().any(|cut| cut.ragged));
        let trimmed = portion.needs(self.table).families_of(time);
        self.steps(portion).families().chain([trimmed]).filter(|families| !families.is_empty())
    }

    pub(super) fn holders(&self, portion: &Portion) -> SlotSet {
        let families = self.families(portion).fold(FamilySet::default(), FamilySet::union);
        families.iter().map(|family| self.table.schema.diagonal().holder(family, portion.slice)).collect()
    }

    /// Only its order of magnitude matters: the queue corrects it by what the work really takes.
    fn cost(&self, lines: u64, stripes: usize) -> Duration {
        let (job, steps) = (&self.round.job, &self.steps[0][0]);
        let tests: usize =
            steps.safe.iter().chain(&steps.risky).map(|test| test.ranges.len() + test.filters.len()).sum();
        let folds = 12 * usize::from(!job.keys.is_empty()) + 3 * job.measures.len();
        let for_many_keys = if self.round.ask.is_for_leaders() { 16 } else { 0 };
        let nanos = for_many_keys + if tests == 0 { folds } else { 2 + folds / 4 };
        let lines = if self.bounds.index.is_empty() { lines } else { lines / NARROWED };
        Duration::from_nanos(lines * nanos as u64) + FOR_A_STRIPE * stripes as u32
    }

    /// About how many of a stripe's lines are left to the tasks. Zero only if none can be.
    fn lines_left(&self, stripe: &Wanted, linear: Option<&Linear>) -> u64 {
        let (lines, cut) = (stripe.summary.weight, self.cut(stripe));
        let within = |span| share_of(lines, stripe.summary.time, span);
        match linear {
            Some(linear) if linear.grain == Grain::Hour && !stripe.summary.hourly => lines,
            _ if cut.hole.is_some() => within(self.bounds.time).saturating_sub(within(cut.hole)) + 1,
            Some(_) if self.bounds.index.is_empty() => u64::from(cut.ragged) * (lines / NARROWED + 1),
            // Late rows stretch a stripe over a day, so a short window meets many stripes and little of each.
            _ => within(self.bounds.time).max(lines.div_ceil(NARROWED)),
        }
    }
}

impl Pending {
    pub fn stripes(&self) -> usize {
        self.task.portion.share.cuts.len()
    }

    pub fn in_chunks(&self, stripes: usize) -> Vec<Pending> {
        self.split(|place, _| place / stripes).map(|(_, part)| part).collect()
    }

    /// A task of one stripe, in at most so many parts.
    pub fn in_sections(&self, most: usize) -> Vec<Pending> {
        let whole = &self.task.portion.share;
        let [cut] = whole.cuts[..] else { unreachable!("a task of several stripes is cut between them") };
        let sections = cut.section.cut(most);
        let cost = self.cost / sections.len() as u32;
        let part = |section| {
            let mut part = Pending { cost, ..self.clone() };
            part.task.portion.share =
                Encoded::new(Share { cuts: vec![Cut { section, ..cut }], ..Share::clone(whole) });
            part
        };
        sections.map(part).collect()
    }

    pub fn by_stand_in(&self) -> Vec<Pending> {
        self.clone().set_apart(|_| true).0
    }

    /// A task for each class of its stripes that `is_apart`, and one for all the others.
    pub fn set_apart(self, is_apart: impl Fn(usize) -> bool) -> (Vec<Pending>, Option<Pending>) {
        if !(0..CLASSES).any(&is_apart) {
            return (Vec::new(), Some(self));
        }
        let (mut apart, mut rest) = (Vec::new(), None);
        for (class, part) in
            self.split(|_, name| Some(rebuild::stand_in_of(name.id)).filter(|&it| is_apart(it)))
        {
            match class {
                Some(spread) => {
                    apart.push(Pending { task: Task { spread, ..part.task }, is_cut: true, ..part })
                }
                None => rest = Some(part),
            }
        }
        (apart, rest)
    }

    /// Its parts as they were done for an `earlier` round.
    pub fn cut_as(self, earlier: &Avoided) -> impl Iterator<Item = Pending> + use<> {
        let (Portion { share, slice, part, .. }, mut was_cut) = (&self.task.portion, [None; CLASSES]);
        for name in share.scan.stripes.iter().take_while(|_| !earlier.is_empty()) {
            let dealt = || earlier.get(&(name.id, *slice, *part)).is_some_and(|it| it.is_cut);
            was_cut[rebuild::stand_in_of(name.id)].get_or_insert_with(dealt);
        }
        let (apart, rest) = self.set_apart(|class| was_cut[class] == Some(true));
        rest.into_iter().chain(apart)
    }

    /// The same rows, in the groups where `view` has them.
    pub fn follow(&self, view: &View) -> Result<Vec<Pending>, Failure> {
        let moved = |(group, mut part): (Option<_>, Pending)| {
            let group = group.and_then(|group| view.group(group)).ok_or(Failure::Dropped)?;
            if group.id != part.task.portion.share.scan.group {
                let mut share = Share::clone(&part.task.portion.share);
                (share.scan.group, share.scan.members) = (group.id, group.members);
                // Its new members may have no mirrors of it yet.
                (part.task.portion.share, part.is_shared) = (Encoded::new(share), false);
            }
            Ok(part)
        };
        self.split(|_, name| view.stripe(name.id).map(|stripe| stripe.group)).map(moved).collect()
    }

    /// A task for the stripes of each key.
    fn split<K: Ord>(&self, key: impl Fn(usize, &StripeName) -> K) -> impl Iterator<Item = (K, Pending)> {
        let whole = &self.task.portion.share;
        let mut parts: BTreeMap<K, Vec<usize>> = BTreeMap::new();
        for (place, name) in whole.scan.stripes.iter().enumerate() {
            parts.entry(key(place, name)).or_default().push(place);
        }
        parts.into_iter().map(move |(key, places)| {
            let mut part = self.clone();
            if places.len() < self.stripes() {
                let (stripes, cuts) =
                    places.iter().map(|&at| (whole.scan.stripes[at], whole.cuts[at])).unzip();
                let scan = Scan { stripes, ..whole.scan };
                let share = Share { scan, cuts, bounds: whole.bounds.clone(), coded: whole.coded };
                part.task.portion.share = Encoded::new(share);
            }
            (key, part)
        })
    }
}

/// How long tasks may be, if groups with so many `lines` together are to keep all their members' `cores` busy.
fn lines_for_a_core(lines: u64, members: usize, cores: usize) -> u64 {
    match (lines * WIDTH as u64).checked_div((members * cores) as u64) {
        Some(lines) if cores > 1 => lines.max(LEAST_TASK_LINES),
        _ => u64::MAX,
    }
}

/// Runs of `items` whose weights are about equal, and as near to `aim` as can be.
fn even_parts<T>(items: &[T], aim: u64, weight: impl Fn(&T) -> u64) -> impl Iterator<Item = &[T]> {
    let total: u64 = items.iter().map(&weight).sum();
    let each = total.div_ceil(((total + aim / 2) / aim).max(1));
    let mut filled = 0;
    items.split_inclusive(move |item| {
        filled += weight(item);
        let full = filled >= each;
        filled %= each;
        full
    })
}

#[cfg(test)]
#[test]
fn a_scan_is_cut_further_only_for_cores_that_would_idle() {
    let tasks_of_a_group = |stripes: usize, groups: u64, members, cores| {
        let for_a_core = lines_for_a_core(stripes as u64 * 25_000 * groups, members, cores);
        even_parts(&vec![25_000; stripes], TASK_LINES.min(for_a_core), |&lines| lines).count()
    };
    assert_eq!([1, 2, 3].map(|cores| tasks_of_a_group(200, 2, 28, cores)), [1, 2, 3]);
    // Each of these members is in four groups.
    assert_eq!([1, 4, 8].map(|cores| tasks_of_a_group(120, 40, 140, cores)), [1, 1, 2]);
    assert_eq!(tasks_of_a_group(6, 2, 28, 4), 1);
}
