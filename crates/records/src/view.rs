//! The catalog as one cell sees it at one snapshot: the tables and peers of all cells, and its own groups
//! and stripes. A view is immutable, and shares its memory with the views before it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use imbl::{OrdMap, OrdSet};
use layout::log::{Leader, Process, TermEnds};
use layout::{GroupId, Slot, Snapshot, SqlView, StripeId, Table, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::dates::{Dates, Past};
use crate::lookups::Contents;
use crate::rollups::Chain;
use crate::stripes::Stripes;
use crate::volumes::Folded;
use crate::{CellId, Group, PeerInfo, Rollup, RollupId, Stripe, StripeRef, seats};

/// The part that every peer follows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Common {
    pub tables: OrdMap<TableId, Arc<Table>>,
    /// The look-up tables that have rows.
    pub lookups: OrdMap<TableId, Contents>,
    pub sql_views: OrdMap<TableId, Arc<SqlView>>,
    pub past: Past,
    /// Of each table and view.
    pub dates: OrdMap<TableId, Dates>,
    pub rollups: OrdMap<RollupId, Arc<Rollup>>,
    pub retentions: OrdMap<TableId, crate::Retention>,
    pub peers: OrdMap<PeerId, Arc<PeerInfo>>,
    pub cells: OrdMap<CellId, OrdSet<PeerId>>,
    pub access: crate::Access,
    pub lost: crate::Breaks,
    /// The last entry that each kept.
    #[serde(default)]
    pub cuts: Vec<layout::log::EntryId>,
    #[serde(default)]
    pub salvage: Option<crate::Salvage>,
    #[serde(default)]
    pub trash: OrdMap<TableId, crate::Trashed>,
    #[serde(default)]
    pub clock: crate::Clock,
    #[serde(default)]
    pub gate: format::Gate,
    /// Worked out from `cells` and where the peers are, and forgotten when those change.
    #[serde(skip)]
    pub lines: Arc<OnceLock<crate::feeders::Lines>>,
    /// Likewise.
    #[serde(skip)]
    pub geography: Arc<OnceLock<crate::Geography>>,
}

/// The part that only one cell follows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub groups: OrdMap<GroupId, Group>,
    pub stripes: Stripes,
    /// The stripes that are not among those.
    #[serde(default)]
    pub(crate) folded: Folded,
    pub chains: OrdMap<RollupId, Chain>,
    /// See [`crate::Cuts::stripes`]. They are those of the last salvage.
    #[serde(default)]
    pub cut: OrdSet<(layout::StripeName, Snapshot)>,
    /// The groups that were open then, with their floors.
    #[serde(default)]
    pub floors_at_cut: OrdMap<GroupId, Snapshot>,
    /// The serial numbers that lost entries may have given to its stripes, beside those of the open [`crate::Salvage`].
    #[serde(default)]
    pub lost_serials: Vec<Range<u64>>,
    /// The snapshot that each `recover` kept, with the least id of a stripe that began after it.
    #[serde(default)]
    pub first_lost: Vec<(Snapshot, StripeId)>,
    /// See [`View::has_salvaged`].
    #[serde(default)]
    pub salvaged: OrdSet<StripeId>,
    /// By their copies.
    #[serde(default)]
    pub tails: OrdMap<StripeId, Arc<crate::Tail>>,
}

impl Holdings {
    pub(crate) fn stripe(&self, id: StripeId) -> Option<StripeRef<'_>> {
        self.stripes.get(id).map(StripeRef::Loose).or_else(|| self.folded.get(id).map(StripeRef::Folded))
    }
}

/// The default is the empty view at snapshot 0, which a peer has until it has been placed in a cell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    pub(crate) snapshot: Snapshot,
    /// Who wrote the entry at `snapshot`. With it the voters can tell whether they still have that entry.
    pub(crate) leader: Option<Leader>,
    /// See [`layout::log::EntryId::process`].
    pub(crate) process: Process,
    /// And who wrote the entries before it.
    pub(crate) term_ends: TermEnds,
    pub(crate) cell: CellId,
    pub(crate) common: Common,
    pub(crate) holdings: Holdings,
}

impl View {
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot
    }

    pub fn common(&self) -> &Common {
        &self.common
    }

    /// Whether `recover` has given up this snapshot, if it was ever given out.
    pub fn has_lost(&self, snapshot: Snapshot) -> bool {
        self.common.lost.iter().any(|lost| lost.contains(&snapshot))
    }

    /// What clients call a snapshot that is not after this view's.
    pub fn number_of(&self, snapshot: Snapshot) -> u64 {
        self.common.lost.number_of(snapshot)
    }

    /// What clients call [`Self::recovered_at`], or 0. A recovery after a restore may have the place of one that was undone.
    pub fn number_of_recovery(&self) -> u64 {
        self.recovered_at().map_or(0, |snapshot| self.number_of(snapshot))
    }

    /// The first snapshot after the last `recover`.
    pub fn recovered_at(&self) -> Option<Snapshot> {
        self.common.lost.last().map(|lost| lost.end)
    }

    pub fn gate(&self) -> format::Gate {
        self.common.gate
    }

    pub fn access(&self) -> &crate::Access {
        &self.common.access
    }

    pub fn table(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables().find(|table| table.name == name)
    }

    pub fn table_by_id(&self, id: TableId) -> Option<&Arc<Table>> {
        self.common.tables.get(&id)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.common.tables.values()
    }

    pub fn sql_view(&self, name: &str) -> Option<&Arc<SqlView>> {
        self.sql_views().find(|view| view.name == name)
    }

    pub fn sql_views(&self) -> impl Iterator<Item = &Arc<SqlView>> {
        self.common.sql_views.values()
    }

    pub fn peer(&self, id: PeerId) -> Option<&PeerInfo> {
        self.common.peers.get(&id).map(Arc::as_ref)
    }

    /// The peers of all cells, by id.
    pub fn peers(&self) -> impl ExactSizeIterator<Item = &PeerInfo> {
        self.common.peers.values().map(Arc::as_ref)
    }

    pub fn is_up(&self, id: PeerId) -> bool {
        self.peer(id).is_some_and(|peer| peer.up)
    }

    /// The cell whose groups and stripes this view has. It says nothing of any other's, and for a moment it need not be
    /// the cell that the view lists this peer in.
    pub fn cell(&self) -> CellId {
        self.cell
    }

    /// Whether it lists the peer in another cell than its own, and so cannot tell what that peer should hold.
    pub fn lists_elsewhere(&self, peer: PeerId) -> bool {
        self.peer(peer).is_some_and(|peer| peer.cell != self.cell)
    }

    pub fn cells(&self) -> impl ExactSizeIterator<Item = CellId> + '_ {
        self.common.cells.keys().copied()
    }

    /// By id.
    pub fn peers_of(&self, cell: CellId) -> impl Iterator<Item = &PeerInfo> {
        self.common.cells.get(&cell).into_iter().flatten().filter_map(|&id| self.peer(id))
    }

    pub fn groups(&self) -> impl ExactSizeIterator<Item = &Group> {
        self.holdings.groups.values()
    }

    pub fn homes(&self) -> impl Iterator<Item = &Group> {
        self.groups().filter(|group| group.parent.is_none())
    }

    pub fn group(&self, id: GroupId) -> Option<&Group> {
        self.holdings.groups.get(&id)
    }

    /// This cell's stripes of all tables: the folded ones, and then the others by id. What runs often should ask an index
    /// instead: see `stripes`.
    pub fn all_stripes(&self) -> impl ExactSizeIterator<Item = StripeRef<'_>> {
        let Holdings { stripes, folded, .. } = &self.holdings;
        let mut all = folded.iter().map(StripeRef::Folded).chain(stripes.iter().map(StripeRef::Loose));
        (0..folded.len() + stripes.len()).map(move |_| all.next().expect("they have been counted"))
    }

    pub fn folded_stripes(&self) -> usize {
        self.holdings.folded.len()
    }

    /// How many more rows the table has in this cell than the records of its stripes say, since folding rounds them.
    pub fn uncounted_rows(&self, table: TableId) -> i64 {
        self.holdings.folded.uncounted_rows(table)
    }

    /// The most rows that some of the table's stripes may have, whose records add up to `counted`. Folding rounds those.
    pub fn most_rows(&self, table: TableId, counted: u64) -> u64 {
        self.holdings.folded.most_rows(table, counted)
    }

    /// `None` only if it is gone, or too new for this view, or of another cell.
    pub fn stripe(&self, id: StripeId) -> Option<StripeRef<'_>> {
        self.holdings.stripe(id)
    }

    /// All who have been given a slot of the stripe.
    pub fn holders(&self, stripe: &Stripe) -> Vec<(PeerId, Slot)> {
        seats(&self.holdings.groups[&stripe.group].members).chain(stripe.past.iter().copied()).collect()
    }

    /// The slots that `earlier` had given `peer`, of stripes that `recover` has kept, and that it has made this view forget.
    pub fn forgotten_since(&self, earlier: &View, peer: PeerId) -> Vec<(StripeId, Slot)> {
        let forgotten = |stripe: StripeRef| {
            let (_, slot) = earlier.holders(&stripe).into_iter().find(|&(holder, _)| holder == peer)?;
            self.has_forgotten(&*self.stripe(stripe.id)?, peer, slot).then_some((stripe.id, slot))
        };
        earlier.all_stripes().filter_map(forgotten).collect()
    }

    /// Whether a peer that has this slot of the stripe, and is not in its group, is not known to have had it.
    pub fn has_forgotten(&self, stripe: &Stripe, peer: PeerId, slot: Slot) -> bool {
        self.holdings.groups[&stripe.group].slot_of(peer).is_none() && !stripe.past.contains(&(peer, slot))
    }

    /// Whether its move waits for nobody. It does not wait for a member that keeps its slot and is down, or whose disk is
    /// full or failing, since that one owes the stripe the same fragment in either group.
    pub(crate) fn has_arrived(&self, stripe: &Stripe) -> bool {
        stripe.moving_to.is_some_and(|target| {
            let [from, to] = [stripe.group, target].map(|id| &self.holdings.groups[&id].members);
            let works = |peer| self.peer(peer).is_some_and(|peer| peer.up && !peer.is_full());
            let excused = |old, new| old == new && !works(old);
            seats(from).zip(to).all(|((old, slot), &new)| stripe.arrived.contains(slot) || excused(old, new))
        })
    }

    /// The stripes that are new, different or gone since an earlier view. The cost follows the changes.
    pub fn stripes_changed_since(&self, earlier: &View) -> Vec<StripeId> {
        let (before, now) = (&earlier.holdings, &self.holdings);
        let mut changed = now.stripes.changed_since(&before.stripes);
        if (earlier.cell, earlier.recovered_at()) == (self.cell, self.recovered_at()) {
            changed.extend(now.folded.changed_since(&before.folded));
        } else {
            [before, now].iter().for_each(|it| changed.extend(it.folded.changed_since(&Folded::default())));
        }
        changed.sort_unstable();
        changed.dedup();
        changed
    }
}
