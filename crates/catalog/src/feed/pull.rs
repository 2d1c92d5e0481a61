//! Asking for changes, and answering: a voter from its state, for any cell, and any peer from its view.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use consensus::marks::{self, Among};
use layout::Snapshot;
use layout::log::EntryId;
use net::{PeerId, Request};
use records::{CellId, Update, View};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout_at};

use super::{FED_POLLS, Feed, LONG_POLL};
use crate::machine::Voter;
use crate::routes::SLOW_FEEDERS;
use crate::views::Place;

/// How long a query waits for one peer's changes before it asks another too.
const HEDGE: Duration = Duration::from_millis(10);
/// The same for a whole view.
const WHOLE_HEDGE: Duration = Duration::from_millis(200);
/// A voter hears of a commit well within this, unless the leader has stalled.
const NOTICE_OVERDUE: Duration = Duration::from_millis(5);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pull {
    pub cell: CellId,
    /// What the asker has.
    pub since: Snapshot,
    /// The entry at that snapshot.
    pub last: Option<EntryId>,
    /// What it waits for.
    pub until: Snapshot,
    /// Whether `until` is known to be committed, and somebody needs it.
    pub urgent: bool,
}

impl Pull {
    /// Asks for what comes after `view`. Another cell's changes cannot be laid on it, so that takes a whole view.
    pub(super) fn next(view: &View, cell: CellId) -> Pull {
        let (snapshot, last) = (view.snapshot(), view.last());
        match view.cell() == cell {
            true => Pull { cell, since: snapshot, last, until: Snapshot(snapshot.0 + 1), urgent: false },
            false => {
                Pull { cell, since: Snapshot(0), last: None, until: snapshot.max(Snapshot(1)), urgent: false }
            }
        }
    }
}

impl Request for Pull {
    type Reply = Update;
    const NAME: &'static str = "catalog.pull";
}

/// The pull that a fed peer always has waiting at a feeder. Pings for its sake were a third of an idle peer's calls.
#[derive(Serialize, Deserialize)]
pub(super) struct Follow(pub Pull);

impl Request for Follow {
    type Reply = Update;
    const NAME: &'static str = "catalog.follow";
    const IS_HELD: bool = true;
}

fn update_from_log(voter: &Voter, cell: CellId, since: Snapshot) -> Update {
    voter.replica.read_with_history(|applied, history| {
        let whole = || applied.state.view(cell).reached_by(applied.id(), applied.term_ends.clone());
        history
            .update(cell, since, applied.state.snapshot, applied.ends_since(since))
            .unwrap_or_else(|| Update::Whole(Arc::new(whole())))
    })
}

impl Feed {
    /// Takes for ever if nobody has the snapshot.
    pub async fn catch_up(&self, until: Snapshot, hint: Option<PeerId>) -> Arc<View> {
        self.doubted.notify_waiters();
        let pull = async {
            loop {
                // Every request that reaches a peer which has just started or thawed comes here, and each reply is large.
                let _turn = self.pulling.lock().await;
                let (cell, view) = (self.views.cell().await, self.views.view());
                let hint = hint
                    .filter(|&id| id != self.link.me() && view.peer(id).is_some_and(|it| it.cell == cell));
                let sources = || {
                    let (own, mut upstreams) =
                        (self.seat.voter().map(|_| self.link.me()), self.routes.go_betweens());
                    if upstreams.is_empty() {
                        upstreams = self.routes.own_voters();
                        upstreams.retain(|&voter| voter != self.link.me());
                    }
                    // Whoever has just told this peer of the snapshot is awake, while its own log waits for the leader.
                    upstreams.sort_by_cached_key(|&peer| Reverse(self.link.net.estimate(peer).heard));
                    let mut sources: Vec<_> = hint.into_iter().chain(upstreams).collect();
                    own.into_iter().for_each(|own| sources.insert(sources.len().min(1), own));
                    sources
                };
                let pull = Pull { until, urgent: true, ..Pull::next(&view, cell) };
                let hedge = self.link.hedge_after(if pull.since.0 == 0 { WHOLE_HEDGE } else { HEDGE });
                let update = tokio::select! {
                    biased;
                    update = self.link.hedged(sources, hedge, pull.clone()) => update,
                    update = self.pull_past_slow_feeders(pull.clone()), if pull.since.0 > 0 => update,
                };
                if self.may_take(&update).await {
                    self.views.absorb(cell, update, &self.link);
                } else {
                    sleep(consensus::RETRY).await;
                }
                self.views.halt_if_forked().await;
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            biased;
            view = self.views.reaches(until) => view,
            never = pull => never,
            never = self.routes.doubt_feeders() => never,
        }
    }

    /// Feeders that are slow, or that get no changes themselves, are not silent. A whole view never comes this way, since
    /// all peers that start together want one.
    async fn pull_past_slow_feeders(&self, pull: Pull) -> Update {
        self.link.net.outlast(SLOW_FEEDERS).await;
        let other_voters = || {
            let (feeders, voters) = (self.routes.go_betweens(), self.routes.own_voters().into_iter());
            self.link.by_health(voters.filter(|voter| !feeders.is_empty() && !feeders.contains(voter)))
        };
        self.link.hedged(other_voters, self.link.hedge_after(WHOLE_HEDGE), pull).await
    }

    pub async fn fetch_view(&self, cell: CellId, until: Snapshot) -> Option<Arc<View>> {
        let pull = Pull { cell, since: Snapshot(0), last: None, until, urgent: true };
        match self.link.hedged(|| self.link.voters_by_health(), WHOLE_HEDGE, pull).await {
            Update::Whole(view) => Some(view),
            Update::Changes { .. } => None,
        }
    }

    pub(super) async fn answer_pull(self: Arc<Self>, asker: PeerId, pull: Pull) -> Option<Update> {
        let Pull { cell, since, last, until, urgent } = pull;
        self.views.check_unforked().ok()?;
        let voter = self.seat.voter();
        if let (Some(voter), Some(last)) = (&voter, last) {
            self.seat.check_view(voter, last);
        }
        let update = async {
            match &voter {
                Some(voter) => {
                    voter.replica.reaches(until).await;
                    self.await_migration(voter).await;
                    Some(update_from_log(voter, cell, since))
                }
                None => self.update_from_view(cell, since, until).await,
            }
        };
        let hurry = async {
            match &voter {
                Some(voter) if urgent => {
                    sleep(NOTICE_OVERDUE).await;
                    voter.learn_of_commit(marks::settle(&self.link, Among::Majority, None).await).await;
                }
                None if urgent && self.routes.feeders().is_empty() => drop(self.catch_up(until, None).await),
                _ => {}
            }
            std::future::pending().await
        };
        let held = if voter.is_none() && !urgent { LONG_POLL * FED_POLLS } else { LONG_POLL };
        let waited = timeout_at(self.link.host.next_tick() + held - host::TICK, async {
            tokio::select! {
                biased;
                update = update => update,
                never = hurry => never,
            }
        });
        match waited.await {
            Ok(Some(Update::Changes { to, .. })) if to == since => {}
            Ok(update @ Some(Update::Changes { to, .. })) if cell == self.views.view().cell() => {
                self.note_follower(asker, to);
                return update;
            }
            Ok(update) => return update,
            Err(_) => {}
        }
        // "Nothing new" is said only by one who would know.
        let informed = match &voter {
            Some(voter) => voter.is_in_touch(),
            None => self.confirmed.lock().is_some_and(|when| when.elapsed() < LONG_POLL * 2),
        };
        let ends = voter.map_or_else(
            || self.views.view().ends_since(since),
            |it| it.replica.read_with_history(|applied, _| applied.ends_since(since)),
        );
        (informed && !urgent).then(|| Update::Changes { since, to: since, ends, changes: Vec::new() })
    }

    /// The asker would not take an earlier view.
    async fn await_migration(&self, voter: &Voter) {
        let program = self.link.net.program();
        while let Some(old) =
            voter.replica.read(|it| (!program.serves(it.common.gate)).then_some(it.snapshot))
        {
            voter.replica.reaches(Snapshot(old.0 + 1)).await;
        }
    }

    async fn update_from_view(&self, cell: CellId, since: Snapshot, until: Snapshot) -> Option<Update> {
        // A voter that is still rejoining would hold its followers for nothing.
        let feeds = |place: &Place| place.feeders.iter().any(|&(feeder, _)| feeder == self.link.me());
        let expected = self.views.place.borrow().as_ref().map_or(!self.seat.is_member(), feeds);
        if self.views.view().snapshot().0 == 0 && !expected || self.views.cell().await != cell {
            return None;
        }
        self.views.reaches(until).await;
        let history = self.views.history.lock();
        let view = Some(self.views.view()).filter(|view| view.cell() == cell)?;
        Some(
            history
                .update(cell, since, view.snapshot(), view.ends_since(since))
                .unwrap_or(Update::Whole(view)),
        )
    }
}
