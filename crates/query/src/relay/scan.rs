//! Reads stripes: the coded route takes what it can, and tasks take the rest.
//!
//! Tasks fail or hang if their group has lost too many members. They cannot tell which stripes are lost, so all 14 are
//! then asked what they have.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catalog::{Group, View};
use futures::stream::FuturesUnordered;
use layout::{GroupId, Summary};
use rebuild::Scan;
use tokio::sync::watch;
use tokio::time::timeout;

use super::coded::Linear;
use super::tasks::{Stripes, Tasks};
use super::watch::Watch;
use super::{Relay, Wanted};
use crate::Route;
use crate::error::Failure;
use crate::merge::Gathered;
use crate::plan::{Cut, Section, Share, contains, is_whole_hours};

/// Tasks that take so many times their work, and this much more, may be waiting for members that are gone.
const OVERDUE: u32 = 10;
const LEAST_OVERDUE: Duration = Duration::from_secs(1);

/// Why a scan ends before all its parts have.
enum Stop {
    Lost(Box<Gathered>),
    Failed(Failure),
}

impl Relay<'_> {
    /// Reads stripes that were found in `view`.
    pub async fn scan(&self, view: &View, wanted: Vec<Wanted>) -> Result<Gathered, Failure> {
        let Relay { node, round, table, .. } = *self;
        let mut by_group: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
        for stripe in wanted {
            by_group.entry(stripe.group).or_default().push(stripe);
        }
        let linear =
            Linear::of(&round.job, &table.schema).filter(|_| round.origin.options.allows(Route::Coded));
        let mut groups: Vec<Stripes> = Vec::new();
        for (group, wanted) in by_group {
            let group = view.group(group).expect("a stripe's group is in the same view");
            let linear = linear.as_ref().filter(|_| !wanted.iter().all(|stripe| stripe.uncoded));
            groups.push((group, wanted, linear));
        }
        let tasks = Tasks::of(self, &groups);
        let watch = Watch::begin(
            node,
            round,
            &tasks,
            self.branches(),
            self.bounds.time,
            self.is_under_way.load(Relaxed),
        )?;
        let overdue = node.net.stretched(LEAST_OVERDUE) + watch.most_work() * OVERDUE;

        // Set when the tasks have ended, to whether they succeeded.
        let ended = watch::Sender::<Option<bool>>::default();
        let run_tasks = async {
            let outcome = match self.shared_with_mirrors(view, tasks.pending, &watch).await {
                Ok(tasks) => self.have_done(tasks, &watch).await,
                Err(refusal) => Err(refusal),
            };
            ended.send_replace(Some(outcome.is_ok()));
            // A task that fails for want of members says less than they do, so wait for them.
            match outcome {
                Err(failure) if failure.ends_the_query() => Err(Stop::Failed(failure)),
                outcome => Ok(outcome),
            }
        };
        let tasks_succeed = &async || {
            _ = timeout(overdue, ended.subscribe().wait_for(Option::is_some)).await;
            *ended.borrow() == Some(true)
        };
        let sums = groups.into_iter().map(|(group, wanted, linear)| async move {
            if linear.is_none() && tasks_succeed().await {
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
        let Summary { time, untimed, hourly, rows, .. } = stripe.summary;
        let cuts = |window| hole.is_some() || untimed || time.is_some_and(|time| !contains(window, time));
        // The hole of such a window is whole hours too.
        let cuts_a_zone = |window| cuts(window) && !(hourly && is_whole_hours(window));
        let section = Some(Section::all_of(rows))
            .filter(|all| all.may_be_cut() && self.node.net.gate().active >= format::V5)
            .unwrap_or_default();
        Cut { ragged: self.bounds.time.is_some_and(cuts_a_zone), hole, section }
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
