//! Gives parts of a large scan to their mirrors from the start, so that no member has far more work than the others.
//!
//! A part is one class of a task's stripes. It goes only to peers that have just said, in answer to a ping, that they have
//! their mirrors. If one of them is out or late all the same, the part goes back to its holders.
//!
//! Only scans of several families are shared, whose tasks hold little. Those need most members anyway, and some for two
//! families. Others lost more by their further tasks and peers than they gained. See journal/sharing-a-scan.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::View;
use layout::{CLASSES, FamilySet, HOUR, Slot, SlotSet, class_of};
use net::PeerId;
use rebuild::Scan;
use schedule::Part;
use tokio::time::{Instant, sleep};

use super::Relay;
use super::tasks::{Pending, TASK_LINES};
use super::watch::Watch;
use crate::error::Failure;
use crate::protocol::Portion;
use crate::{Route, plan};

/// If no member has so much work, the wait for the pings would take what sharing gains.
const WORTH_SHARING: Duration = Duration::from_millis(150);
/// A part with less than one in so many of that is not worth a task.
const LEAST_PART: u32 = 32;
/// The relay does not wait for the last member in so many, nor for longer than that share of the most work.
const UNAWAITED: u32 = 8;
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Some stripes of one class.
#[derive(Clone, Copy)]
struct Class {
    stripes: u32,
    /// The earliest day since 1970 on which one of them ends. `None` if one is not sealed, and so has no mirror.
    day: Option<i64>,
}

impl Relay<'_> {
    /// Tasks for the same rows. It fails to refuse a query that has just begun.
    pub(super) async fn shared_with_mirrors(
        &self,
        view: &View,
        tasks: Vec<Pending>,
        watch: &Watch<'_>,
    ) -> Result<Vec<Pending>, Failure> {
        let divisor = self.round.origin.options.fetch_divisor.map_or(1, |it| it.get().into());
        let worth = WORTH_SHARING / divisor;
        // Where cores are short, more tasks would only take more of them.
        let pays = watch.most_work() >= worth && self.node.net.usual().lag / divisor < flow::CROWDED;
        if !pays || !tasks.first().is_some_and(|it| self.may_share(&it.task.portion)) {
            return Ok(tasks);
        }
        let members = BTreeSet::from_iter(tasks.iter().flat_map(|it| it.task.portion.share.scan.members));
        let ready = self.mirrored_from(&members, watch).await?;
        let mut parts = Vec::new();
        // The slices of the same stripes follow each other.
        for alike in tasks.chunk_by(|a, b| a.task.portion.key().0 == b.task.portion.key().0) {
            let classes = classes(view, &alike[0].task.portion.share.scan);
            for (pending, at) in alike.iter().flat_map(|it| (0..CLASSES).map(move |at| (it, at))) {
                let (portion, Class { stripes, day }) = (&pending.task.portion, classes[at]);
                let (work, member) = (pending.cost * stripes, |slot| portion.share.scan.member(slot));
                let team = |(holder, mirror): (Slot, Option<Slot>)| (member(holder), mirror.map(member));
                let is_ready = |peer| ready.get(&peer).zip(day).is_some_and(|(&from, day)| from <= day);
                let may_take = |peer| work >= worth / LEAST_PART && is_ready(peer);
                parts.push(Part::new(
                    work,
                    self.teams(portion, at).map(team),
                    |it| watch.is_out(it),
                    may_take,
                ));
            }
        }
        let moved = schedule::share(&parts);
        let cut = |(pending, moved): (Pending, &[bool])| {
            let (shared, rest) = pending.set_apart(|class| moved[class]);
            rest.into_iter().chain(shared.into_iter().map(|it| Pending { is_shared: true, ..it }))
        };
        let mut tasks = Vec::from_iter(tasks.into_iter().zip(moved.chunks(CLASSES)).flat_map(cut));
        // A lead begins with its own, which are the longest.
        tasks.sort_by_key(|it| it.is_shared);
        Ok(tasks)
    }

    /// What a shared task is to do without, if some members are `out`. Its holders are among those unless a mirror is.
    pub(super) fn avoided_if_shared(&self, portion: &Portion, out: SlotSet) -> SlotSet {
        let teams = || self.teams(portion, class_of(portion.key().0));
        let are_mirrors_fit = teams().all(|(_, mirror)| mirror.is_some_and(|slot| !out.contains(slot)));
        if are_mirrors_fit { out.union(teams().map(|(holder, _)| holder).collect()) } else { out }
    }

    /// A later round goes to the leads of the first.
    fn may_share(&self, portion: &Portion) -> bool {
        let (Relay { node, round, table, .. }, options) = (self, self.round.origin.options);
        round.earlier.is_none()
            && !options.no_hedges
            && !options.background
            && options.allows(Route::TwoPhase)
            && plan::prefers_mirrors(node, table)
            && self.task_lines() == TASK_LINES
            && portion.mostly_waits(table, &round.job, &round.ask)
    }

    /// The holder and the first mirror of each family that is read for more than the window's edges.
    fn teams(&self, portion: &Portion, class: usize) -> impl Iterator<Item = (Slot, Option<Slot>)> + use<> {
        let (diagonal, slice) = (self.table.schema.diagonal(), portion.slice);
        let families = self.steps(portion).families().fold(FamilySet::default(), FamilySet::union);
        families.iter().map(move |it| (diagonal.holder(it, slice), diagonal.mirror(class, slice, it, 0)))
    }

    /// Waits for most members to answer a ping. Gives the [`flow::Load::mirrored_from_day`] of those that have one.
    async fn mirrored_from(
        &self,
        members: &BTreeSet<PeerId>,
        watch: &Watch<'_>,
    ) -> Result<BTreeMap<PeerId, i64>, Failure> {
        let (net, until) =
            (&self.node.net, Instant::now() + watch.most_work().max(WORTH_SHARING) / UNAWAITED);
        members.iter().for_each(|&peer| net.ping(peer, Duration::ZERO));
        let has_answered = |peer: &&PeerId| net.unanswered(**peer).is_zero();
        loop {
            sleep(LOOK_EVERY).await;
            let awaited = members.iter().filter(|peer| !has_answered(peer) && !watch.is_out(**peer));
            if awaited.count() <= members.len() / UNAWAITED as usize || Instant::now() >= until {
                break;
            }
        }
        watch.look(std::iter::empty())?;
        let day = |&peer: &PeerId| Some((peer, net.estimate(peer).load.mirrored_from_day?.into()));
        Ok(members.iter().filter(has_answered).filter_map(day).collect())
    }
}

fn classes(view: &View, scan: &Scan) -> [Class; CLASSES] {
    let mut classes = [Class { stripes: 0, day: Some(i64::MAX) }; CLASSES];
    for name in &scan.stripes {
        let time = view.stripe(name.id).filter(|it| it.is_sealed()).map(|it| it.summary.time);
        // One with no time is never too old for mirrors.
        let day = time.map(|time| time.map_or(i64::MAX, |(_, last)| last.div_euclid(24 * HOUR)));
        let class = &mut classes[class_of(name.id)];
        *class = Class { stripes: class.stripes + 1, day: class.day.min(day) };
    }
    classes
}
