//! One attempt at one group's stripes: the cheapest exact route for each part of them.

use std::pin::pin;
use std::sync::Arc;

use aggregate::Partial;
use catalog::{Group, Stripe};
use code::DATA;
use futures::future::maybe_done;
use futures::stream::FuturesUnordered;
use layout::{PARITY, Slice, SlotSet, Snapshot, StripeName, Summary};
use net::Meter;
use rebuild::Scan;
use tokio::time::timeout;

use crate::ballot::{Shortfall, first_ten};
use crate::coded::{Linear, Sum};
use crate::error::Failure;
use crate::gathered::Gathered;
use crate::relay::Relay;
use crate::report::Decoding;
use crate::share::{Cut, Grain, Share, Span, contains, is_whole_hours, share_of};
use crate::step::{Portion, SMALL_STEP};
use crate::steps::Needs;
use crate::{Report, Route};

/// About how many rows one task scans. Smaller tasks cost messages and repeat their keys; larger
/// ones leave cores idle, and lose more work to a stall.
const TASK_LINES: u64 = 1 << 20;
/// Tasks that take longer may be waiting for members that are gone, which the roll call finds out sooner.
const ROLL_CALL_PATIENCES: u32 = 10;

/// A stripe that the snapshot sees.
#[derive(Clone)]
pub(crate) struct Wanted {
    pub name: StripeName,
    pub summary: Summary,
    /// See [`Stripe::unchanged_since`].
    pub since: Snapshot,
    /// What a rollup answers for.
    pub hole: Option<Span>,
    /// Even what the coded route could take of it goes to the tasks.
    pub uncoded: bool,
}

impl Wanted {
    pub fn at(stripe: &Stripe, snapshot: Snapshot) -> Option<Wanted> {
        let (name, since) = (stripe.name_at(snapshot)?, stripe.unchanged_since(snapshot));
        Some(Wanted { name, summary: stripe.summary, since, hole: None, uncoded: false })
    }

    /// Where a rollup leaves edges, the holders are waited for anyway. A few whole stripes besides cost them less than
    /// fourteen more calls would cost the relay.
    pub fn leave_few_to_tasks(rest: &mut [Wanted]) {
        let whole = rest.iter().filter(|stripe| stripe.hole.is_none());
        let are_few = whole.map(|stripe| stripe.summary.weight).sum::<u64>() < SMALL_STEP as u64;
        if are_few && rest.iter().any(|stripe| stripe.hole.is_some()) {
            rest.iter_mut().for_each(|stripe| stripe.uncoded = true);
        }
    }
}

pub(crate) enum Setback {
    /// Fewer than ten members hold all the stripes.
    Short(Shortfall),
    Failed(Failure),
}

impl<T: Into<Failure>> From<T> for Setback {
    fn from(failure: T) -> Self {
        Setback::Failed(failure.into())
    }
}

/// Tasks that begin when they are first polled.
struct Tasks<F> {
    running: FuturesUnordered<F>,
    /// Ten holders are each asked about every stripe, so their replies can stand for the roll call.
    call_the_roll: bool,
}

pub(crate) struct Attempt<'a> {
    relay: &'a Relay<'a>,
    group: &'a Group,
    linear: Option<Linear>,
    tries: u32,
}

impl<'a> Attempt<'a> {
    pub fn new(relay: &'a Relay<'a>, group: &'a Group, tries: u32) -> Self {
        let round = relay.round;
        let linear =
            Linear::of(&round.job, &relay.table.schema).filter(|_| round.options.allows(Route::Coded));
        Attempt { relay, group, linear, tries }
    }

    pub async fn run(mut self, wanted: &[Wanted]) -> Result<Gathered, Setback> {
        let Relay { node, round, .. } = self.relay;
        self.linear.take_if(|_| wanted.iter().all(|stripe| stripe.uncoded));
        let stripes: Vec<(&Wanted, Cut)> = wanted.iter().map(|stripe| (stripe, self.cut(stripe))).collect();
        let Tasks { running, call_the_roll } = self.tasks(&stripes);
        let mut tasks = pin!(maybe_done(Gathered::all(running, node)));
        // Most of a short query's time is its relay's, making calls. So the roll call is made only if it is needed.
        if self.linear.is_none() && self.tries == 0 && (call_the_roll || round.is_repeat) {
            _ = timeout(node.net.silence_borne() * ROLL_CALL_PATIENCES, &mut tasks).await;
            if let Some(Ok(gathered)) = tasks.as_mut().output_mut()
                && (round.is_repeat || call_the_roll && gathered.witnesses.len() >= DATA)
            {
                return Ok(std::mem::take(gathered));
            }
        }
        // A task that fails for want of members says less than the roll call does, so wait for that.
        let tasks = async {
            (&mut tasks).await;
            match tasks.take_output().expect("they have ended") {
                Err(failure) if failure.ends_the_query() => Err(failure.into()),
                outcome => Ok(outcome),
            }
        };
        let (mut gathered, tasks) = tokio::try_join!(self.sum(&stripes), tasks)?;
        gathered.add(tasks?, node).await?;
        Ok(gathered)
    }

    fn cut(&self, stripe: &Wanted) -> Cut {
        let hole = stripe.hole;
        let Summary { time, untimed, hourly, .. } = stripe.summary;
        let cuts = |window| hole.is_some() || untimed || time.is_some_and(|time| !contains(window, time));
        // A hole is whole hours too.
        let cuts_a_zone = |window| cuts(window) && !(hourly && is_whole_hours(window));
        Cut { ragged: self.relay.bounds.time.is_some_and(cuts_a_zone), hole }
    }

    fn share(&self, stripes: &[(&Wanted, Cut)]) -> Share {
        let scan = Scan {
            table: self.relay.table.id,
            group: self.group.id,
            members: self.group.members,
            stripes: stripes.iter().map(|(stripe, _)| stripe.name).collect(),
            // Members' views lag. Told the query's own snapshot, each would first have to ask for the catalog's news.
            snapshot: stripes.iter().map(|(stripe, _)| stripe.since).max().unwrap_or_default(),
        };
        Share {
            scan,
            cuts: stripes.iter().map(|(_, cut)| *cut).collect(),
            bounds: self.relay.bounds.clone(),
            coded: self.linear.as_ref().map(|linear| linear.grain),
        }
    }

    /// The coded route, or the roll call if the job is not linear.
    async fn sum(&self, stripes: &[(&Wanted, Cut)]) -> Result<Gathered, Setback> {
        let Relay { node, round, table, .. } = self.relay;
        let (question, meter) =
            (Sum::new(self.share(stripes), &round.job, self.linear.as_ref()), Meter::default());
        let votes = first_ten(node, self.group.id, &self.group.members, &question, &meter).await;
        let votes = votes.map_err(Setback::Short)?;
        let mut report = Report::default();
        report.network_bytes = meter.total();
        if self.linear.is_none() {
            return Ok(Gathered { report, ..Gathered::default() });
        }
        let (partial, rows): (Partial, _) = question.decode(&votes, &round.job, table)?;
        let families = question.lanes.iter().map(|lane| table.schema.column(lane.column).family);
        let parity: SlotSet =
            families.flat_map(|family| table.schema.diagonal().parity_slots(family)).collect();
        report.count(Route::Coded, rows);
        report.note(Decoding {
            group: self.group.id,
            rollup: None,
            stripes: stripes.len(),
            decoded: votes.decoded(),
            parity: votes.decoded().iter().filter(|&slot| parity.contains(slot)).collect(),
            checked: votes.checked(),
        });
        Ok(Gathered::of(partial.answer(&round.job, &round.ask)?, report))
    }

    /// About how many of a stripe's lines are left to the tasks. Zero only if none can be.
    fn lines_left(&self, stripe: &Wanted, cut: Cut) -> u64 {
        let lines = stripe.summary.weight;
        let within = |span| share_of(lines, stripe.summary.time, span);
        match &self.linear {
            Some(linear) if linear.grain == Grain::Hour && !stripe.summary.hourly => lines,
            _ if cut.hole.is_some() => within(self.relay.bounds.time).saturating_sub(within(cut.hole)) + 1,
            Some(_) if self.relay.bounds.index.is_empty() => {
                if cut.ragged {
                    lines / 16 + 1
                } else {
                    0
                }
            }
            _ => lines,
        }
    }

    /// Cuts the stripes into parts of about the same size, with a task for each slice of each.
    fn tasks(
        &self,
        stripes: &[(&Wanted, Cut)],
    ) -> Tasks<impl Future<Output = Result<Gathered, Failure>> + use<'a>> {
        let Relay { round, table, .. } = self.relay;
        let by_hour = Needs { schema: &table.schema, hourly: true }.spares_time(&round.job);
        let avoid = self.relay.to_avoid(&self.group.members, self.tries);
        let (tasks, in_all, mut call_the_roll) = (FuturesUnordered::new(), stripes.len(), false);
        for hourly in [false, true] {
            let left = |&(stripe, cut): &(&Wanted, Cut)| self.lines_left(stripe, cut);
            let alike =
                |stripe: &&(&Wanted, Cut)| (by_hour && stripe.0.summary.hourly) == hourly && left(stripe) > 0;
            let stripes: Vec<_> = stripes.iter().filter(alike).copied().collect();
            let steps = &self.relay.steps[usize::from(hourly)];
            let lacks_holder = |&slice: &Slice| {
                steps
                    .families()
                    .iter()
                    .any(|family| avoid.contains(table.schema.diagonal().holder(family, slice)))
            };
            let (orphans, held): (Vec<Slice>, Vec<Slice>) = Slice::all().partition(lacks_holder);
            let start = |part: &[(&Wanted, Cut)], slices: &[Slice], spread: usize| {
                let share = Arc::new(self.share(part));
                let large = part.iter().map(left).sum::<u64>() >= SMALL_STEP as u64;
                for &slice in slices {
                    let portion = Portion {
                        share: share.clone(),
                        slice,
                        hourly,
                        avoid,
                        costly: false,
                        large,
                        options: round.options,
                    };
                    tasks.push(self.relay.pursue(portion, steps, spread + self.tries as usize));
                }
            };
            // A stripe always goes to the same stand-in, whatever the query, so that what has been rebuilt is found
            // again. A long scan is cut that way whoever is out, so that a stall changes none of its tasks: hedges then
            // find the same caches, and later rounds the same partial results.
            let is_long = stripes.iter().map(left).sum::<u64>() > TASK_LINES;
            let by_stand_in: [Vec<_>; PARITY] = std::array::from_fn(|stand_in| {
                stripes
                    .iter()
                    .filter(|(stripe, _)| rebuild::stand_in_of(stripe.name.id) == stand_in)
                    .copied()
                    .collect()
            });
            // Orphans take longest, so they go first.
            for slices in [&orphans[..], if is_long { &held } else { &[] }] {
                for (stand_in, stripes) in by_stand_in.iter().enumerate().filter(|_| !slices.is_empty()) {
                    even_parts(stripes, left).for_each(|part| start(part, slices, stand_in));
                }
            }
            if !is_long && !stripes.is_empty() {
                start(&stripes, &held, 0);
                call_the_roll = stripes.len() == in_all && orphans.is_empty();
            }
        }
        Tasks { running: tasks, call_the_roll }
    }
}

/// Runs of `items` whose weights are about equal, and as near to [`TASK_LINES`] as can be.
fn even_parts<T>(items: &[T], weight: impl Fn(&T) -> u64) -> impl Iterator<Item = &[T]> {
    let total: u64 = items.iter().map(&weight).sum();
    let each = total.div_ceil(((total + TASK_LINES / 2) / TASK_LINES).max(1));
    let mut filled = 0;
    items.split_inclusive(move |item| {
        filled += weight(item);
        let full = filled >= each;
        filled %= each;
        full
    })
}
