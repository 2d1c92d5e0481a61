//! Which stripes to close, when to rebalance, and which groups to retire. No I/O.
//!
//! It remembers only how long things have been as they are. A new detector starts those clocks again, which costs time.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Command, Settings, Stripe, View};
use layout::{GroupId, StripeId};
use net::PeerId;
use tokio::time::Instant;

/// A stripe of a fair size that has had no append for this long is probably the end of a load.
const IDLE: Duration = Duration::from_secs(10);
const FAIR_ROWS: u64 = 10_000;
/// A detour costs every query as much as a home. It is closed once its home is whole and it has been idle for this long.
const FOLD_AFTER: Duration = Duration::from_secs(3);
/// Loads that are uneven are left for this long, in which appends may even them out for nothing.
const REBALANCE_AFTER: Duration = Duration::from_secs(10);
/// Open in a cell at once.
const MOST_DETOURS: usize = 32;

#[derive(Clone, Copy)]
struct Growth {
    opened: Instant,
    grew: Instant,
    appends: u32,
}

pub(super) struct Planner {
    stripe_age: Duration,
    open: BTreeMap<StripeId, Growth>,
    /// Since when each open detour's home has been whole.
    needless: BTreeMap<GroupId, Instant>,
    /// Since when there has been rebalancing to do.
    uneven: Option<Instant>,
}

impl Planner {
    pub fn new(stripe_age: Duration) -> Planner {
        Planner { stripe_age, open: BTreeMap::new(), needless: BTreeMap::new(), uneven: None }
    }

    pub fn plan(&mut self, view: &View, leaving: &[PeerId], now: Instant) -> Vec<Command> {
        // Rebalancing waits for the end of a rollout, in which the cell has enough to do.
        if view.peers_of(view.cell()).any(|peer| peer.stopping && !leaving.contains(&peer.id)) {
            self.uneven = None;
        }
        let mut commands = self.close_stripes(view, now);
        commands.extend(self.retire_groups(view, &spared(view, leaving), now));
        commands
    }

    /// Nobody in `unsteady` is given more.
    pub fn rebalance(
        &mut self,
        view: &View,
        unsteady: &[PeerId],
        settings: &Settings,
        now: Instant,
    ) -> Vec<Command> {
        let steps = view.rebalance(unsteady, settings);
        if steps.is_empty() {
            self.uneven.take_if(|_| !view.has_moves_to_await());
            return steps;
        }
        if now - *self.uneven.get_or_insert(now) >= REBALANCE_AFTER { steps } else { Vec::new() }
    }

    fn close_stripes(&mut self, view: &View, now: Instant) -> Vec<Command> {
        let (earlier, mut commands) = (std::mem::take(&mut self.open), Vec::new());
        for &Stripe { id, appends, summary, .. } in view.open_stripes() {
            let growth = match earlier.get(&id) {
                Some(&growth) if growth.appends == appends => growth,
                growth => Growth { opened: growth.map_or(now, |growth| growth.opened), grew: now, appends },
            };
            if now - growth.opened >= self.stripe_age
                || (now - growth.grew >= IDLE && summary.rows >= FAIR_ROWS)
            {
                commands.push(Command::CloseStripe { stripe: id });
            }
            self.open.insert(id, growth);
        }
        commands
    }

    fn retire_groups(&mut self, view: &View, leaving: &[PeerId], now: Instant) -> Vec<Command> {
        let whole: Vec<GroupId> = view.writable(leaving, &[]).map(|group| group.id).collect();
        let (earlier, mut commands) = (std::mem::take(&mut self.needless), Vec::new());
        for group in view.groups().filter(|group| group.open) {
            let home = view.group(group.home()).unwrap_or(group);
            let is_spread = view.is_as_spread(&group.members, &home.members);
            match (group.parent, group.fits(leaving, &[]) && is_spread) {
                (Some(_), false) => commands.push(Command::CloseGroup { group: group.id }),
                (Some(home), true) if whole.contains(&home) => {
                    let since = earlier.get(&group.id).copied().unwrap_or(now);
                    self.needless.insert(group.id, since);
                    let is_its = |id: &StripeId| view.stripe(*id).is_some_and(|it| it.group == group.id);
                    let grew = self.open.iter().filter(|(id, _)| is_its(id)).map(|(_, growth)| growth.grew);
                    if now - grew.fold(since, Instant::max) >= FOLD_AFTER {
                        commands.push(Command::CloseGroup { group: group.id });
                    }
                }
                _ => {}
            }
        }
        // The oldest come first.
        let detours = || view.groups().filter(|group| group.open && group.parent.is_some());
        let surplus = detours().count().saturating_sub(MOST_DETOURS);
        commands.extend(detours().take(surplus).map(|group| Command::CloseGroup { group: group.id }));
        commands
    }
}

/// Those of `leaving` that the cell can do without. Nothing is moved off a draining peer while appends need it.
pub(super) fn spared(view: &View, leaving: &[PeerId]) -> Vec<PeerId> {
    leaving.iter().copied().filter(|&peer| !view.is_needed_though_draining(peer)).collect()
}
