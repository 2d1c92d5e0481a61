//! Reads stripes: the coded route takes what it can, and tasks take the rest.
//!
//! An answer must not be given from a stripe with fewer than ten fragments within reach, even if those few would do. The
//! coded route shows that there are ten. So do tasks that met ten members with every stripe. For any other stripes, all 14
//! are asked whether they have them.

use std::collections::BTreeMap;
use std::ops::Range;

use catalog::{Group, View};
use code::DATA;
use futures::stream::FuturesUnordered;
use layout::{GroupId, SlotSet, Summary};
use rebuild::Scan;
use tokio::sync::watch;
use tokio::time::timeout;

use super::coded::Linear;
use super::dispatch::Dispatch;
use super::tasks::Tasks;
use super::watch::Watch;
use super::{Relay, Wanted};
use crate::Route;
use crate::error::Failure;
use crate::merge::Gathered;
use crate::plan::{Cut, Share, contains, is_whole_hours};

/// Tasks that take so many times their work and the timeout may be waiting for members that are gone.
const OVERDUE: u32 = 10;

/// Why a scan ends before all its parts have.
enum Stop {
    Lost(Box<Gathered>),
    Failed(Failure),
}

impl Relay<'_> {
    /// Reads stripes, in the groups where `view` has them.
    pub async fn scan(&self, view: &View, wanted: Vec<Wanted>) -> Result<Gathered, Failure> {
        let Relay { node, round, table, .. } = *self;
        let mut by_group: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
        for stripe in wanted {
            let group = view.stripe(stripe.name.id).ok_or(Failure::Dropped)?.group;
            by_group.entry(group).or_default().push(stripe);
        }
        let linear =
            Linear::of(&round.job, &table.schema).filter(|_| round.origin.options.allows(Route::Coded));
        let (mut tasks, mut groups) = (Tasks::default(), Vec::new());
        for (group, wanted) in by_group {
            let group = view.group(group).expect("a stripe's group is in the same view");
            let linear = linear.as_ref().filter(|_| !wanted.iter().all(|stripe| stripe.uncoded));
            groups.push((group, tasks.add(self, group, &wanted, linear), wanted, linear));
        }
        let watch = Watch::begin(&node.net, round, tasks.work)?;
        let overdue = (node.net.timeout() + watch.most_work()) * OVERDUE;

        // Set when the tasks have ended: to their witnesses, if they succeeded.
        let ended = watch::Sender::<Option<Option<BTreeMap<u32, SlotSet>>>>::default();
        let run_tasks = async {
            let mut outcome = Dispatch::all(self, tasks.pending, &watch).await;
            ended.send_replace(Some(outcome.as_mut().ok().map(|done| std::mem::take(&mut done.witnesses))));
            // A task that fails for want of members says less than they do, so wait for them.
            match outcome {
                Err(failure) if failure.ends_the_query() => Err(Stop::Failed(failure)),
                outcome => Ok(outcome),
            }
        };
        let is_witnessed = async |sets: Option<Range<u32>>| {
            if sets.is_none() && !round.is_repeat {
                return false;
            }
            _ = timeout(overdue, ended.subscribe().wait_for(Option::is_some)).await;
            let Some(Some(witnesses)) = &*ended.borrow() else { return false };
            let has_ten = |set| witnesses.get(&set).is_some_and(|slots| slots.len() >= DATA);
            round.is_repeat || sets.is_some_and(|mut sets| sets.all(has_ten))
        };
        let is_witnessed = &is_witnessed;
        let sums = groups.into_iter().map(|(group, sets, wanted, linear)| async move {
            if linear.is_none() && is_witnessed(sets).await {
                return Ok(Gathered::default());
            }
            self.sum(group, wanted, linear, 0).await
        });
        let sums: FuturesUnordered<_> = sums.collect();
        let sums = async {
            match Gathered::all(sums, node).await.map_err(Stop::Failed)? {
                summed if summed.lost.is_empty() => Ok(summed),
                summed => Err(Stop::Lost(Box::new(summed))),
            }
        };
        match tokio::try_join!(run_tasks, sums) {
            Ok((scanned, mut gathered)) => gathered.add(scanned?, node).await.map(|()| gathered),
            Err(Stop::Lost(gathered)) => Ok(*gathered),
            Err(Stop::Failed(failure)) => Err(failure),
        }
    }

    pub(super) fn cut(&self, stripe: &Wanted) -> Cut {
        let hole = stripe.hole;
        let Summary { time, untimed, hourly, .. } = stripe.summary;
        let cuts = |window| hole.is_some() || untimed || time.is_some_and(|time| !contains(window, time));
        // The hole of such a window is whole hours too.
        let cuts_a_zone = |window| cuts(window) && !(hourly && is_whole_hours(window));
        Cut { ragged: self.bounds.time.is_some_and(cuts_a_zone), hole }
    }

    pub(super) fn share(&self, group: &Group, stripes: &[&Wanted], linear: Option<&Linear>) -> Share {
        let scan = Scan {
            table: self.table.id,
            group: group.id,
            members: group.members,
            stripes: stripes.iter().map(|stripe| stripe.name).collect(),
            // Members' views lag. Told the query's own snapshot, each would first have to ask for the catalog's news.
            snapshot: stripes.iter().map(|stripe| stripe.since).max().unwrap_or_default(),
            altered: self.table.schema.altered(),
        };
        Share {
            scan,
            cuts: stripes.iter().map(|stripe| self.cut(stripe)).collect(),
            bounds: self.bounds.clone(),
            coded: linear.map(|linear| linear.grain),
        }
    }
}
