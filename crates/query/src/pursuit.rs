//! Seeing one task through, while its peers die and its stripes move.
//!
//! A slice of a stripe is the same rows in whichever group the stripe is. So a task that fails is
//! asked again of the groups that have its stripes by then, and the other tasks keep their work. One
//! that turns out to be long goes on in short legs, so that a death costs a leg. A stripe leaves the
//! list only with the one reply that covers it (invariant 6).

use std::sync::Arc;

use catalog::{Members, View};
use layout::{Slot, SlotSet};
use net::{Health, Meter, PeerId};
use rebuild::Scan;

use crate::error::Failure;
use crate::gathered::Gathered;
use crate::relay::{Relay, back_off};
use crate::share::Share;
use crate::step::Portion;
use crate::steps::Steps;
use crate::task::Task;
use crate::{Report, Route, place};

/// How many times in a row a task may fail, before the whole group's roll is called again.
const SETBACKS: u32 = 3;
/// A leg is this share of what a step got through before it was found [`Failure::Lengthy`]. It is
/// then over before anyone loses patience and hedges it.
const LEGS: usize = 8;

impl Relay<'_> {
    /// See [`place::candidates`] for `spread`.
    pub async fn pursue(&self, whole: Portion, steps: &Steps, spread: usize) -> Result<Gathered, Failure> {
        // Places in the whole share. A leg always covers the first few.
        let mut left: Vec<usize> = (0..whole.share.cuts.len()).collect();
        let (mut longest, mut setbacks) = (left.len(), 0);
        let (mut leg, mut gathered) = (whole.clone(), Gathered::default());
        loop {
            let (covered, is_whole) = (leg.share.cuts.len(), Arc::ptr_eq(&leg.share, &whole.share));
            match self.task(leg, steps, spread + setbacks as usize).await {
                Ok(done) => {
                    let witnesses = if is_whole { done.witnesses } else { SlotSet::default() };
                    gathered.add(Gathered { witnesses, ..done }, self.node).await?;
                    left.drain(..covered);
                    setbacks = 0;
                }
                Err(Failure::Lengthy { stripes }) if covered > 1 => {
                    longest = (stripes / LEGS).clamp(1, covered - 1)
                }
                Err(failure) if failure.ends_the_query() => {
                    return Err(failure);
                }
                Err(Failure::Moved) if setbacks == SETBACKS => return Err(Failure::Unable),
                Err(failure) if setbacks == SETBACKS => return Err(failure),
                Err(_) => {
                    back_off(setbacks).await;
                    setbacks += 1;
                }
            }
            if left.is_empty() {
                return Ok(gathered);
            }
            let view = match setbacks {
                0 => self.node.catalog.cell_view(self.cell, self.round.snapshot).await?,
                _ => self.latest_view().await?,
            };
            let share = next_leg(&whole.share, &view, &mut left, longest)?;
            let avoid = self.to_avoid(&share.scan.members, setbacks);
            let costly = longest < whole.share.cuts.len();
            leg = Portion { share: Arc::new(share), avoid, costly, ..whole.clone() };
        }
    }

    /// The members that this relay knows to be out, which saves every lead finding out for itself. After a
    /// failure it may be wrong, and says nothing.
    pub fn to_avoid(&self, members: &Members, failures: u32) -> SlotSet {
        if failures > 0 || self.round.options.no_hedges {
            return SlotSet::default();
        }
        let out = Slot::all().zip(members).filter(|&(_, &peer)| self.node.net.health(peer) != Health::Up);
        out.map(|(slot, _)| slot).collect()
    }

    async fn task(&self, portion: Portion, steps: &Steps, spread: usize) -> Result<Gathered, Failure> {
        let Relay { node, round, table, .. } = self;
        let meter = Meter::default();
        let mut leads = place::candidates(node, table, &portion, steps.anchor, spread);
        let name = portion.large.then(|| portion.name(round.query, &round.job));
        let keeper = name.and_then(|name| node.keepers.get(name));
        leads.sort_by_key(|&lead| Some(lead) != keeper);
        let ask = |lead, out: &[PeerId]| {
            let portion = portion.without(out);
            let task =
                Task { query: round.query, job: round.job.clone(), ask: round.ask.clone(), portion, spread };
            let call = node.net.call_metered(lead, task, &meter);
            async move { Ok((lead, call.await??)) }
        };
        let (lead, done) = place::run_at(node, &portion, steps.anchor, leads, ask).await?;
        if let Some(name) = name.filter(|_| done.effort.rebuilt && !round.ask.is_last()) {
            node.keepers.note(name, lead);
        }
        let mut report = Report::default();
        report.count(if done.effort.rebuilt { Route::Rebuilt } else { Route::TwoPhase }, done.effort.rows);
        report.network_bytes = done.effort.network_bytes + meter.total();
        report.tasks = 1;
        Ok(Gathered { witnesses: done.effort.witnesses, ..Gathered::of(done.value, report) })
    }
}

/// Up to `longest` stripes that `view` has in one group. It moves them to the front of `left`.
fn next_leg(whole: &Share, view: &View, left: &mut [usize], longest: usize) -> Result<Share, Failure> {
    let group_of = |&place: &usize| view.stripe(whole.scan.stripes[place].id).map(|stripe| stripe.group);
    left.sort_by_cached_key(group_of);
    let group = group_of(&left[0]).and_then(|group| view.group(group)).ok_or(Failure::Dropped)?;
    let places = left.iter().take(longest).take_while(|place| group_of(place) == Some(group.id));
    let (stripes, cuts) = places.map(|&place| (whole.scan.stripes[place], whole.cuts[place])).unzip();
    let scan = Scan { group: group.id, members: group.members, stripes, ..whole.scan };
    Ok(Share { scan, cuts, bounds: whole.bounds.clone(), coded: whole.coded })
}
