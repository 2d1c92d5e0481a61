//! One cell's part of a round.
//!
//! The relay names, from committed state, the stripes that the snapshot sees. A rollup answers for what it can, and
//! [`scan`] reads the rest. Each part of a stripe goes one way only, so every row is counted once (invariant 6).

mod branches;
mod buckets;
mod calls;
mod census;
mod coded;
mod deleted;
mod deputies;
mod dispatch;
mod merging;
mod narrow;
mod news;
mod paces;
mod places;
mod prepare;
mod retained;
mod retry;
mod roll_call;
mod rolled;
mod scan;
mod sharing;
mod sought;
mod tasks;
mod times;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catalog::{Stripe, View};
use futures::FutureExt;
use futures::future::{Either, ready, select};
use host::Account;
use layout::{GroupId, Snapshot, StripeName, Summary, Table};
use net::{PeerId, Request};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::branches::Branches;
use self::census::Asked;
pub use self::coded::is_linear;
use self::deleted::Deleted;
pub(crate) use self::deputies::{Duties, deputies};
use self::prepare::{Part, Plan};
pub(crate) use self::retained::horizon;
pub(crate) use self::sought::{Sought, Stretch};
use self::times::RuledOut;
use crate::Node;
use crate::error::{Failure, LostRange, unable};
use crate::merge::Gathered;
use crate::plan::{Bounds, SMALL_STEP, Span, Steps};
use crate::protocol::{Aim, Origin, Round};
use crate::rollups::Candidate;
use crate::traffic::Traffic;

const BACKOFF: Duration = Duration::from_millis(25);

/// The first retry is at once.
async fn back_off(tries: u32) {
    tokio::time::sleep(BACKOFF * ((1 << tries) - 1)).await;
}

/// A stripe that the snapshot sees.
#[derive(Clone)]
pub(crate) struct Wanted {
    pub name: StripeName,
    /// Where it was when the round began.
    pub group: GroupId,
    /// See [`Stripe::moves`].
    pub moves: u32,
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
        Some(Wanted {
            name,
            group: stripe.group,
            moves: stripe.moves,
            summary: stripe.summary,
            since,
            hole: None,
            uncoded: false,
        })
    }

    /// Where a rollup leaves edges, the holders are waited for anyway. A few whole stripes besides cost them less than
    /// fourteen more calls would cost the relay.
    pub fn leave_few_to_tasks(rest: &mut [Wanted]) {
        let whole = rest.iter().filter(|stripe| stripe.hole.is_none());
        let are_few = whole.map(|stripe| stripe.summary.weight).sum::<u64>() < SMALL_STEP;
        if are_few && rest.iter().any(|stripe| stripe.hole.is_some()) {
            rest.iter_mut().for_each(|stripe| stripe.uncoded = true);
        }
    }
}

impl Round {
    pub async fn run(self, node: &Node, root: PeerId) -> <Self as Request>::Reply {
        let _following = node.catalog.follow_closely();
        // Roots ask a cell's feeders one after another, and would wait for each that cannot catch up.
        if node.catalog.view().snapshot() < self.needed_view() && node.catalog.is_cut_off() {
            return Err(unable("the relay is cut off from the catalog"));
        }
        // A deputy whose news fell short pulls from the feeder that asks it.
        let view = node.catalog.view();
        let feeder = view.feeders(view.cell()).contains(&root).then_some(root);
        drop(view);
        self.relay_or_hand_on(node, &node.catalog.view_at(self.needed_view(), feeder).await?, root).await
    }

    /// For another relay, when the first has had it for so long.
    pub fn repeated_after(&self, waited: Duration) -> Round {
        let mut round = Round { is_repeated: true, ..self.clone() };
        round.origin.claim.age += waited;
        round
    }

    fn account(&self) -> Account {
        Account { query: self.origin.claim.query, round: self.origin.round }
    }

    /// How new a relay's view must be.
    pub fn needed_view(&self) -> Snapshot {
        self.snapshot.max(self.altered)
    }

    /// A view of another cell, or of another history than the snapshot's, would simply lack the round's stripes.
    fn check(&self, view: &View) -> Result<(), Failure> {
        if view.cell() != self.cell {
            return Err(unable("the relay follows another cell"));
        }
        if view.has_lost(self.snapshot) { Err(Failure::Dropped) } else { Ok(()) }
    }

    pub async fn relay(&self, node: &Node, view: &Arc<View>) -> Result<Gathered, Failure> {
        let (mut view, began, Origin { claim, round, .. }) = (view.clone(), Instant::now(), self.origin);
        loop {
            match self.account().scope(Box::pin(self.gather(node, &view))).await? {
                ControlFlow::Break(gathered) => {
                    tracing::trace!(query = claim.query, round, took = ?began.elapsed(), "a round was relayed");
                    return Ok(gathered);
                }
                ControlFlow::Continue(later) => view = later,
            }
        }
    }

    /// It may ask to begin again with a later view.
    async fn gather(
        &self,
        node: &Node,
        view: &Arc<View>,
    ) -> Result<ControlFlow<Gathered, Arc<View>>, Failure> {
        assert!(view.snapshot() >= self.needed_view(), "a relay's view must not be behind the query");
        self.check(view)?;
        let table = view.readable_table(self.job.table).ok_or(Failure::Dropped)?;
        let is_later_page = self.ask.page() > 0 && self.aim == Aim::Read;
        let _page = if is_later_page { node.pages.acquire().await.ok() } else { None };

        let (mut gathered, mut groups, mut traffic) =
            (Gathered::default(), BTreeSet::new(), Traffic::default());
        let (began, mut uncounted) = (Instant::now(), BTreeSet::new());
        for Part { round, plan, sought } in self.prepare(node, view, table).await? {
            let relay = Relay::planned(node, &round, view, table, plan, sought.ruled_out.clone());
            if sought.has_narrow_names {
                match Box::pin(relay.await_wide_names(view, &sought)).await? {
                    ControlFlow::Continue(later) => return Ok(ControlFlow::Continue(later)),
                    ControlFlow::Break(lost) => gathered.lost.extend(lost),
                }
                continue;
            }
            relay.branches.get_or_init(|| Branches::of(&relay, view, &sought));
            groups.extend(sought.lists.iter().map(|list| list.group));
            gathered.add(relay.with_news(view, &sought, relay.answer(view, &sought)).await?, node).await?;
            traffic.add(relay.traffic.into_inner());
            uncounted.extend(relay.uncounted.into_inner().into_iter().filter(|it| it.1 > 0).map(|it| it.0));
        }
        let members_of = |groups: &BTreeSet<GroupId>| {
            BTreeSet::from_iter(
                groups.iter().filter_map(|&group| view.group(group)).flat_map(|it| it.members),
            )
        };
        let peers_asked = members_of(&groups).len() as u64;

        gathered.merge(node).await?;
        gathered.replies.iter_mut().for_each(|reply| reply.thin(view.cells().len()));
        gathered.lost = LostRange::coalesce(gathered.lost);
        let is_worth_asking = self.is_repeated || !uncounted.is_empty();
        if is_worth_asking && gathered.lost.is_empty() && !self.origin.options.background {
            let mut members = members_of(if self.is_repeated { &groups } else { &uncounted });
            members.insert(node.net.me());
            traffic.add(node.traffic_among(&members, began.elapsed()).await);
        }
        traffic.add(node.traffic());
        (gathered.report.peers_asked, gathered.report.network_bytes) = (peers_asked, traffic.total());
        if self.origin.options.trace {
            gathered.report.name_members(view);
        }
        Ok(ControlFlow::Break(gathered))
    }

    fn bounds(&self, table: &Table) -> Bounds {
        let ranges = || self.job.ranges.iter().copied();
        let time = ranges().find(|range| Some(range.column) == table.schema.time());
        let index = ranges().filter(|range| table.schema.index().contains(&range.column)).collect();
        Bounds { time: time.map(|range| (range.lo, range.hi)), index }
    }
}

pub(crate) struct Relay<'a> {
    pub node: &'a Node,
    pub round: &'a Round,
    pub table: &'a Arc<Table>,
    pub bounds: Bounds,
    ruled_out: Arc<RuledOut>,
    /// The rollups that could serve the job.
    pub rollups: Vec<Candidate>,
    /// Without and with [`Needs::hourly`](crate::plan::Needs::hourly).
    steps: [Vec<Steps>; 2],
    began: Instant,
    /// Unset for work that is not a round.
    branches: OnceLock<Branches>,
    deleted: Mutex<Deleted>,
    /// A wave of its stripes has been read, so it is not to be refused as new work.
    is_under_way: AtomicBool,
    /// Some of its tasks are not small.
    traffic: Mutex<Traffic>,
    /// How many tasks of each group have been sent whose replies have not told of all their traffic.
    uncounted: Mutex<BTreeMap<GroupId, usize>>,
}

impl<'a> Relay<'a> {
    pub fn new(node: &'a Node, round: &'a Round, view: &View, table: &'a Arc<Table>) -> Self {
        Self::planned(node, round, view, table, Plan::of(round, view, table), Arc::default())
    }

    fn planned(
        node: &'a Node,
        round: &'a Round,
        view: &View,
        table: &'a Arc<Table>,
        Plan { bounds, rollups, steps }: Plan,
        ruled_out: Arc<RuledOut>,
    ) -> Self {
        Relay {
            node,
            round,
            table,
            bounds,
            ruled_out,
            rollups,
            steps,
            began: Instant::now(),
            branches: OnceLock::new(),
            deleted: Mutex::new(Deleted::since(view)),
            is_under_way: AtomicBool::new(false),
            traffic: Mutex::default(),
            uncounted: Mutex::default(),
        }
    }

    fn branches(&self) -> &Branches {
        self.branches.get_or_init(Branches::default)
    }

    /// A lost range ends it at once, but an answer waits to hear that there is none.
    async fn answer(&self, view: &View, sought: &Sought) -> Result<Gathered, Failure> {
        if self.round.aim != Aim::Read {
            return Ok(Gathered {
                lost: self.census(view, sought, &mut Asked::new()).await?,
                ..Gathered::default()
            });
        }
        if self.round.earlier.is_some() {
            return self.read(view, sought).await;
        }
        // Calls that the census can do without are left open meanwhile. Cancelling one costs a packet.
        let mut asked = Asked::new();
        let Origin { claim, round, .. } = self.round.origin;
        let census = self.census(view, sought, &mut asked).inspect(|_| {
            tracing::trace!(query = claim.query, round, took = ?self.began.elapsed(), "a census ended");
        });
        let (census, read) = (pin!(census), pin!(self.read(view, sought)));
        let (lost, read) = match select(census, read).await {
            Either::Left((lost, read)) => (lost?, Either::Left(read)),
            Either::Right((Err(failure), _)) if failure.ends_the_query() => return Err(failure),
            Either::Right((read, census)) => (census.await?, Either::Right(ready(read))),
        };
        if lost.is_empty() { read.await } else { Ok(Gathered { lost, ..Gathered::default() }) }
    }

    async fn present_view(&self) -> Result<Arc<View>, Failure> {
        self.view_at(self.round.snapshot).await
    }

    /// With no quorum nothing can move, and lost ranges should be named all the same.
    async fn latest_view(&self) -> Result<Arc<View>, Failure> {
        let catalog = &self.node.catalog;
        let now = catalog.perhaps_latest().await.unwrap_or(self.round.snapshot).max(self.round.snapshot);
        self.view_at(now).await
    }

    async fn view_at(&self, snapshot: Snapshot) -> Result<Arc<View>, Failure> {
        let view = self.node.catalog.cell_view(self.round.cell, snapshot).await?;
        self.round.check(&view).map(|()| view)
    }
}
