//! One cell's part of a round.
//!
//! The relay names, from committed state, the stripes that the snapshot sees, and gives each to
//! exactly one group. A group's replies are used only if all its work succeeded. Otherwise they are
//! thrown away whole, and its stripes are asked for again or named as lost (invariant 6). That is the
//! last resort: a task that fails is first asked again by itself, in `pursuit`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Ask, Job};
use catalog::{CellId, View};
use code::DATA;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use layout::{GroupId, SlotSet, Snapshot, Table};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};

use crate::ballot::Shortfall;
use crate::error::{Failure, LostRange, unable};
use crate::gathered::Gathered;
use crate::group::{Attempt, Setback, Wanted};
use crate::rollups::{Candidate, Cover};
use crate::share::{Bounds, overlaps};
use crate::steps::{Needs, Steps, fits};
use crate::{Node, Options, QueryId};

/// How often a group is asked again when ten members are there and the work fails all the same.
const RETRIES: u32 = 4;
const BACKOFF: Duration = Duration::from_millis(25);

/// The first retry is at once.
pub(crate) async fn back_off(tries: u32) {
    tokio::time::sleep(BACKOFF * ((1 << tries) - 1)).await;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    pub query: QueryId,
    pub snapshot: Snapshot,
    pub options: Options,
    pub job: Arc<Job>,
    pub ask: Arc<Ask>,
    /// An earlier round of this job has found enough of every stripe within reach.
    pub is_repeat: bool,
}

impl Request for Round {
    type Reply = Result<Gathered, Failure>;
    const NAME: &'static str = "query.round";
}

/// The peers of a cell that the catalog believes to be up.
pub(crate) fn peers_of(view: &View, cell: CellId) -> impl Iterator<Item = PeerId> {
    view.peers_of(cell).filter(|peer| peer.up).map(|peer| peer.id)
}

impl Round {
    pub async fn run(self, node: &Node, _root: PeerId) -> <Self as Request>::Reply {
        self.relay(node, &node.catalog.view_at(self.snapshot, None).await?).await
    }

    pub async fn relay(&self, node: &Node, view: &Arc<View>) -> Result<Gathered, Failure> {
        assert!(view.snapshot() >= self.snapshot, "a relay's view must not be behind the query");
        let table = view.table_by_id(self.job.table).ok_or(Failure::Dropped)?;
        if !fits(table, self.job.expressions(), &self.job.ranges) {
            return Err(unable("a job does not fit its table"));
        }
        let _page = if self.ask.page() > 0 { node.pages.acquire().await.ok() } else { None };
        let relay = Relay::new(node, self, view, table);

        let mut homes: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
        let mut groups = BTreeSet::new();
        for stripe in view.stripes(table.id) {
            let in_window = |window| stripe.summary.time.is_some_and(|time| overlaps(window, time));
            if relay.bounds.time.is_none_or(in_window)
                && let Some(wanted) = Wanted::at(stripe, self.snapshot)
            {
                homes.entry(view.home_of(stripe)).or_default().push(wanted);
                groups.insert(stripe.group);
            }
        }
        let members =
            groups.into_iter().filter_map(|group| view.group(group)).flat_map(|group| group.members);
        let peers_asked = members.collect::<BTreeSet<_>>().len() as u64;

        let homes = homes.into_iter().map(|(home, wanted)| relay.ask_home(view, home, wanted));
        let mut gathered = Gathered::all(homes.collect(), node).await?;
        gathered.merge(node).await?;
        gathered.replies.iter_mut().for_each(|reply| reply.thin(view.cells().len()));
        gathered.lost = LostRange::coalesce(gathered.lost);
        gathered.report.peers_asked = peers_asked;
        Ok(gathered)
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
    pub cell: CellId,
    pub bounds: Bounds,
    /// The rollups that could serve the job.
    pub rollups: Vec<Candidate>,
    /// Without and with [`Needs::hourly`].
    pub steps: [Steps; 2],
}

impl<'a> Relay<'a> {
    pub fn new(node: &'a Node, round: &'a Round, view: &View, table: &'a Arc<Table>) -> Self {
        Relay {
            node,
            round,
            table,
            cell: view.cell(),
            bounds: round.bounds(table),
            rollups: Candidate::all(view, table, round),
            steps: [false, true]
                .map(|hourly| Steps::new(&round.job, Needs { schema: &table.schema, hourly })),
        }
    }

    /// Reads a rollup if one helps, and the stripes for the rest. If it cannot be read, the stripes
    /// answer for everything.
    async fn ask_home(&self, view: &View, home: GroupId, wanted: Vec<Wanted>) -> Result<Gathered, Failure> {
        let home = view.group(home).expect("a stripe's home is in the same view");
        if let Some(cover) = Cover::best(self, view, home, &wanted) {
            let mut rest: Vec<_> = wanted.iter().filter_map(|stripe| cover.rest_of(stripe)).collect();
            Wanted::leave_few_to_tasks(&mut rest);
            match tokio::try_join!(cover.read(self, home), self.scan(view, rest).map(Ok)) {
                Ok((mut gathered, rest)) => {
                    gathered.add(rest?, self.node).await?;
                    return Ok(gathered);
                }
                Err(failure) if failure.is_final() => return Err(failure),
                Err(_) => {}
            }
        }
        self.scan(view, wanted).await
    }

    /// Reads stripes, in the groups where `view` has them.
    pub async fn scan(&self, view: &View, wanted: Vec<Wanted>) -> Result<Gathered, Failure> {
        let mut groups: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
        for stripe in wanted {
            groups
                .entry(view.stripe(stripe.name.id).ok_or(Failure::Dropped)?.group)
                .or_default()
                .push(stripe);
        }
        self.ask(view, groups.into_iter().collect(), 0).await
    }

    fn ask<'s>(
        &'s self,
        view: &'s View,
        shares: Vec<(GroupId, Vec<Wanted>)>,
        tries: u32,
    ) -> BoxFuture<'s, Result<Gathered, Failure>> {
        let ask = |(group, wanted)| self.ask_group(view, group, wanted, tries);
        let groups: FuturesUnordered<_> = shares.into_iter().map(ask).collect();
        Gathered::all(groups, self.node).boxed()
    }

    async fn ask_group(
        &self,
        view: &View,
        id: GroupId,
        wanted: Vec<Wanted>,
        tries: u32,
    ) -> Result<Gathered, Failure> {
        let group = view.group(id).expect("a stripe's group is in the same view");
        let shortfall = match Attempt::new(self, group, tries).run(&wanted).await {
            Ok(gathered) => return Ok(gathered),
            Err(Setback::Failed(failure)) if failure.is_final() || tries >= RETRIES => return Err(failure),
            Err(Setback::Failed(_)) => {
                back_off(tries).await;
                None
            }
            Err(Setback::Short(shortfall)) => Some(shortfall).filter(|shortfall| !shortfall.outdated),
        };
        self.ask_again(id, wanted, shortfall, tries).await
    }

    /// Follows the stripes that have moved meanwhile. If members lack different stripes, each stripe
    /// may still have its ten, so those with the same holders are asked for by themselves.
    async fn ask_again(
        &self,
        group: GroupId,
        wanted: Vec<Wanted>,
        shortfall: Option<Shortfall>,
        tries: u32,
    ) -> Result<Gathered, Failure> {
        let view = self.latest_view().await?;
        let mut shares: BTreeMap<(GroupId, Option<SlotSet>), Vec<Wanted>> = BTreeMap::new();
        let mut lost = Vec::new();
        for stripe in wanted {
            let now_in = view.stripe(stripe.name.id).ok_or(Failure::Dropped)?.group;
            let holders =
                shortfall.as_ref().filter(|_| now_in == group).map(|short| short.holders(stripe.name.id));
            match holders {
                Some(holders) if holders.len() < DATA => lost.extend(self.ranges(&stripe, holders)),
                _ if tries > RETRIES => return Err(Failure::Unable),
                _ => shares.entry((now_in, holders)).or_default().push(stripe),
            }
        }
        let shares = shares.into_iter().map(|((group, _), wanted)| (group, wanted)).collect();
        let mut gathered = self.ask(&view, shares, tries + 1).await?;
        gathered.lost.extend(lost);
        Ok(gathered)
    }

    /// With no quorum nothing can move, and lost ranges should be named all the same.
    pub async fn latest_view(&self) -> Result<Arc<View>, Failure> {
        let catalog = &self.node.catalog;
        let now = catalog.latest().await.unwrap_or(self.round.snapshot).max(self.round.snapshot);
        Ok(catalog.cell_view(self.cell, now).await?)
    }

    fn ranges(&self, stripe: &Wanted, holders: SlotSet) -> impl Iterator<Item = LostRange> {
        let untimed = stripe.summary.untimed && self.bounds.time.is_none();
        let spans = stripe.summary.time.map(Some).into_iter().chain(untimed.then_some(None));
        spans.map(move |time| LostRange {
            table: self.table.name.clone(),
            time,
            reachable: holders.len() as u8,
        })
    }
}
