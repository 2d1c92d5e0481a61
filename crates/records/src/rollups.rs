//! The record of rollups and their builds. The catalog knows which stripes a build covers, and nothing of
//! what it computes.
//!
//! A cell's builds of one rollup form a *chain*, which one home keeps and its successor inherits. No stripe is in two
//! builds of a chain, and every stripe in it is closed. Where a stripe is, or moves to, makes no difference.
//! A build goes on listing a stripe that has expired, until it is *trimmed* of that stripe's cells.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use layout::{Digest, GroupId, PARITY, Snapshot, Summary, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::{Group, Run, Stripe, StripeRef, View, WIDTH, runs};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RollupId(pub u64);

/// Random, so that two attempts at a build never share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BuildId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollup {
    pub id: RollupId,
    pub table: TableId,
    pub name: String,
    pub definition: Vec<u8>,
    /// Why it is no longer built. The builds that it has are still good.
    pub abandoned: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub id: BuildId,
    /// The peer that made it, and so has the first turn at the next.
    pub builder: PeerId,
    /// Its stripes.
    pub runs: Vec<Run>,
    /// How many those were when it was made.
    pub stripes: usize,
    /// Of all its stripes together.
    pub summary: Summary,
    /// The first snapshot that sees all its rows.
    pub last: Snapshot,
    pub sheets: Vec<SheetSize>,
    /// Whether expired cells have been cut from it. It still has their keys.
    pub trimmed: bool,
}

/// What it costs to read a build.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SheetSize {
    /// The keys that earlier builds lack.
    pub names: u32,
    pub lines: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    pub home: GroupId,
    /// In the order in which they were made, and never empty.
    pub builds: Vec<Arc<Build>>,
    /// The runs of all its builds, joined. Worked out when they are first asked for.
    #[serde(skip)]
    pub(crate) covered: Arc<OnceLock<Vec<Run>>>,
}

impl Chain {
    pub(crate) fn new(home: GroupId, builds: Vec<Arc<Build>>) -> Chain {
        Chain { home, builds, covered: Arc::default() }
    }
}

/// In order.
pub(crate) fn runs_of<'a>(builds: impl IntoIterator<Item = &'a Arc<Build>>) -> Vec<Run> {
    runs::sorted(builds.into_iter().flat_map(|build| &build.runs))
}

/// Puts one build or none in the place of some of a chain's: a new build, a merge, a trim, or a fresh start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rechain {
    /// The home that has the new build. Only a fresh start may name another than the chain's.
    pub group: GroupId,
    pub rollup: RollupId,
    /// The snapshot of the view in which this was worked out.
    pub seen: Snapshot,
    /// Of the chain's builds in that view. If they have changed, nothing is done.
    pub digest: Digest,
    pub replace: Range<usize>,
    pub build: Option<Arc<Build>>,
}

impl View {
    pub fn rollups(&self) -> impl Iterator<Item = &Rollup> {
        self.common.rollups.values().map(Arc::as_ref)
    }

    pub fn home_of(&self, stripe: &Stripe) -> GroupId {
        self.holdings.groups[&stripe.group].home()
    }

    /// In the order in which they were made.
    pub fn chain(&self, rollup: RollupId) -> &[Arc<Build>] {
        self.holdings.chains.get(&rollup).map_or(&[], |chain| &chain.builds)
    }

    pub(crate) fn chain_digest(&self, rollup: RollupId) -> Digest {
        self.chain(rollup).iter().fold(Digest::EMPTY, |digest, build| digest.mix(build.id.0))
    }

    /// The change that puts `build`, which `group` has, in the place of some builds of the chain as it is in this view. It
    /// joins the build's runs where it can.
    pub fn rechain(
        &self,
        group: GroupId,
        rollup: RollupId,
        replace: Range<usize>,
        mut build: Option<Build>,
    ) -> Rechain {
        if let Some((build, known)) = build.as_mut().zip(self.common.rollups.get(&rollup)) {
            let kept = self.chain(rollup).iter().enumerate().filter(|(place, _)| !replace.contains(place));
            let others = runs_of(kept.map(|(_, build)| build));
            build.runs = self.join_runs(known.table, runs::sorted(build.runs.iter()), &others);
        }
        let (seen, digest) = (self.snapshot, self.chain_digest(rollup));
        Rechain { group, rollup, seen, digest, replace, build: build.map(Arc::new) }
    }

    /// The home that keeps the rollup's chain, or should begin it. New chains are dealt round the homes that can be read.
    pub fn keeper(&self, rollup: RollupId) -> Option<&Group> {
        if let Some(chain) = self.holdings.chains.get(&rollup) {
            return self.group(chain.home);
        }
        let homes: Vec<&Group> = self.homes().filter(|home| self.has_ten_up(home)).collect();
        homes.get((rollup.0 as usize).checked_rem(homes.len())?).copied()
    }

    pub fn has_ten_up(&self, group: &Group) -> bool {
        group.members.iter().filter(|&&peer| self.is_up(peer)).count() >= WIDTH - PARITY
    }

    /// This cell's stripes that are ready to be rolled up, and have been neither that nor passed over. The newest comes first.
    pub fn unrolled<'a>(&'a self, rollup: &Rollup) -> impl Iterator<Item = StripeRef<'a>> + use<'a> {
        let (table, wanted) = (rollup.table, rollup.abandoned.is_none());
        let covered = self.holdings.chains.get(&rollup.id).map_or(&[][..], |chain| {
            chain.covered.get_or_init(|| self.join_runs(table, runs_of(&chain.builds), &[]))
        });
        let horizon = self.retention(table).map_or(i64::MIN, crate::Retention::horizon);
        let gaps =
            Vec::from_iter(runs::gaps_of_both(covered, self.passed_runs(rollup.id)).filter(|_| wanted));
        let stripes = gaps.into_iter().rev().flat_map(move |ids| self.newest_among(table, ids));
        stripes.filter(move |stripe| stripe.closed && !stripe.lies_before(horizon))
    }

    /// How many of a build's stripes have not been deleted.
    pub fn stripes_left(&self, table: TableId, build: &Build) -> usize {
        build.runs.iter().map(|run| self.count_among(table, run.ids())).sum()
    }

    /// How many of this cell's stripes wait for a rollup, counted once for each.
    pub fn pending_rollups(&self) -> usize {
        self.rollups().map(|rollup| self.unrolled(rollup).count()).sum()
    }
}
