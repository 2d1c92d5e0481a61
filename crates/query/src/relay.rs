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
use crate::error::{Failure, LostRange};
use crate::gathered::Gathered;
use crate::group::{Attempt, Setback, Wanted};
use crate::rollups::Candidate;
use crate::share::{Bounds, overlaps};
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
        let relay = Relay::new(node, self, view, table);

        let mut groups: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
        for stripe in view.stripes(table.id) {
            let in_window = |window| stripe.summary.time.is_some_and(|time| overlaps(window, time));
            if relay.bounds.time.is_none_or(in_window)
                && let Some(name) = stripe.name_at(self.snapshot)
            {
                groups.entry(stripe.group).or_default().push(Wanted { name, summary: stripe.summary });
            }
        }
        let members = groups.keys().filter_map(|&group| view.group(group)).flat_map(|group| group.members);
        let peers_asked = members.collect::<BTreeSet<_>>().len() as u64;

        let mut gathered = relay.ask(view, groups.into_iter().collect(), 0).await?;
        gathered.merge(node).await?;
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
        }
    }

    pub fn ask<'s>(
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
        let shortfall = match Attempt::new(self, view, group, &wanted, tries).run(&wanted).await {
            Ok(gathered) => return Ok(gathered),
            Err(Setback::Failed(failure)) if failure.is_final() || tries >= RETRIES => return Err(failure),
            Err(Setback::Failed(_)) => {
                back_off(tries).await;
                None
            }
            Err(Setback::Short(shortfall)) => Some(shortfall),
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
