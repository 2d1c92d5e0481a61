//! Salvage: bringing the rows that `recover` gave up into the trash.
//!
//! The recovered catalog has never heard of those rows, but they are on the members' disks. While a [`Salvage`] is open, no
//! member deletes anything that the lost entries may have named. One peer of each cell looks through the disks and proposes
//! its [`Finds`]. They become ordinary closed stripes of a new table in the trash, and never of the table that they were
//! appended to. A salvage lasts until every peer has been searched, so those that were off may add to it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use layout::log::EntryId;
use layout::{AppendId, Entry, GroupId, Slot, Snapshot, StripeId, StripeName, Summary, Table, TableId};
use net::PeerId;
use recovery::{Loss, Phase};
use serde::{Deserialize, Serialize};

use crate::{Cause, CellId, Common, Floor, Members, Stripe, View};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Salvage {
    /// The first snapshot after the last recovery, or that at which the catalog heard of the alarm for lost commits.
    pub since: Snapshot,
    /// At least this much time has passed since.
    pub age: Duration,
    /// The serial numbers that lost entries may have given to stripes.
    pub(crate) serials: Vec<Range<u64>>,
    /// Each table that was made for the trash, with the one that its rows were appended to.
    pub(crate) tables: OrdMap<TableId, TableId>,
    /// When each cell last reported, and what it left.
    pub(crate) cells: OrdMap<CellId, (Snapshot, Remainder)>,
}

/// What a search has not brought into the trash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remainder {
    /// Whether it found more than fits into one command.
    pub has_more: bool,
    pub silent_peers: u64,
    /// No peer that answered has the columns and labels that they were encoded with.
    pub undecodable_rows: u64,
    /// They are in sealed stripes of which fewer than ten fragments were found, or too few peers answer to give them a group.
    pub unreadable_rows: u64,
}

/// The outcome of one search of a cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finds {
    pub cell: CellId,
    /// The snapshot of the proposer's view. They are refused if the cell has reported since, so no row is added twice.
    pub seen: Snapshot,
    /// Definitions that decode the rows, under the ids that they had.
    pub tables: Vec<Arc<Table>>,
    pub finds: Vec<Find>,
    pub remainder: Remainder,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Find {
    /// A place in [`Finds::tables`].
    pub table: usize,
    /// At least ten of them have the rows.
    pub members: Members,
    /// Others who have had a slot of the rows.
    pub past: Vec<(PeerId, Slot)>,
    pub rows: Found,
}

/// `entries` are the given-up appends, for the members that had not sealed them yet. They are empty if nobody knows them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    /// A stripe that began and was sealed in the lost end. It keeps its id.
    Stripe { name: StripeName, summary: Summary, entries: Vec<Entry> },
    /// A kept stripe that was sealed with more appends. Its members copy it: see [`Tail`].
    Tail { name: StripeName, summary: Summary, entries: Vec<Entry> },
    /// Pieces that were in no sealed stripe. Each has a receipt of its commit, or is from before there were receipts.
    Appends(Vec<(AppendId, Summary)>),
    /// Such pieces without a receipt. They are kept apart, as [`crate::Cause::Uncertain`].
    Uncertain(Vec<(AppendId, Summary)>),
    /// A stripe that an earlier search made of those, whose report has been lost too.
    UncertainStripe { name: StripeName, summary: Summary, entries: Vec<Entry> },
}

impl Found {
    pub(crate) fn cause(&self) -> Cause {
        match self {
            Found::Stripe { .. } | Found::Tail { .. } | Found::Appends(_) => Cause::GivenUp,
            Found::Uncertain(_) | Found::UncertainStripe { .. } => Cause::Uncertain,
        }
    }

    /// The id that the rows keep. Others get a new one.
    pub fn kept_id(&self) -> Option<StripeId> {
        match self {
            Found::Stripe { name, .. } | Found::UncertainStripe { name, .. } => Some(name.id),
            Found::Tail { .. } | Found::Appends(_) | Found::Uncertain(_) => None,
        }
    }
}

/// What a salvaged stripe is a copy of: a kept stripe, which is hidden in the copy, and the appends that followed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tail {
    pub kept: StripeName,
    pub entries: Vec<Entry>,
}

/// Where recoveries have cut the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    /// The last entry that each kept.
    pub entries: BTreeSet<EntryId>,
    /// Stripes that were open then, as they were kept, with the snapshots of their last appends.
    pub stripes: BTreeSet<(StripeName, Snapshot)>,
    /// For each entry and cell, the least id of a stripe that began after it. A folded stripe's record does not tell.
    pub first_lost: BTreeSet<(EntryId, StripeId)>,
}

impl Cuts {
    #[must_use]
    pub fn union(mut self, mut other: Cuts) -> Cuts {
        self.entries.append(&mut other.entries);
        self.stripes.extend(other.stripes);
        self.first_lost.extend(other.first_lost);
        self
    }

    /// Without what it says of ids in other histories, which may have an entry at the same place.
    #[must_use]
    pub fn at(&self, cut: EntryId) -> Cuts {
        Cuts {
            first_lost: self.first_lost.iter().copied().filter(|(at, _)| *at == cut).collect(),
            ..self.clone()
        }
    }

    pub(crate) fn first_lost_in(&self, cell: CellId, cut: Snapshot) -> Option<StripeId> {
        let ids = self.first_lost.iter().filter(|(at, _)| at.index == cut.0).map(|&(_, id)| id);
        ids.filter(|&id| CellId::of_stripe(id) == cell).min()
    }
}

impl Salvage {
    /// A search by an older view may miss what has been found since.
    pub fn last_report(&self, cell: CellId) -> Snapshot {
        self.cells.get(&cell).map_or(self.since, |&(at, _)| at)
    }

    /// `None` until the cell has been searched since the last recovery.
    pub fn remainder(&self, cell: CellId) -> Option<Remainder> {
        Some(self.cells.get(&cell)?.1)
    }
}

impl Remainder {
    /// Of a cell that has not reported.
    pub(crate) const UNKNOWN: Remainder =
        Remainder { has_more: true, silent_peers: 0, undecodable_rows: 0, unreadable_rows: 0 };

    /// Whether the counts cover all that the cell's peers have.
    pub fn is_searched(&self) -> bool {
        !self.has_more && self.silent_peers == 0
    }

    /// Rows need ten holders. So with fewer silent peers, one that answered has them, and they were found or counted.
    fn may_hide_rows(self) -> bool {
        self.silent_peers >= layout::DATA as u64 || !Remainder { silent_peers: 0, ..self }.is_nothing()
    }

    pub fn is_nothing(&self) -> bool {
        *self == Remainder::default()
    }
}

impl Common {
    pub fn phase(&self) -> Phase {
        let is_confirmed = !self.clock.is_recovered;
        let Some(salvage) = &self.salvage else {
            return if is_confirmed { Phase::Normal } else { Phase::Held };
        };
        // `recover` opens its salvage at the snapshot where it resumes, and the alarm opens one later.
        let cause = match self.lost.last() {
            Some(lost) if salvage.since <= lost.end => Loss::GivenUp,
            _ if salvage.serials.is_empty() => Loss::Forgotten,
            _ => Loss::Both,
        };
        Phase::Searching { cause, is_confirmed }
    }

    /// Whether the alarm is open, or a search that has yet to hear from every peer.
    pub(crate) fn is_loss_unsettled(&self) -> bool {
        self.phase().is_alarmed() || self.remainders().any(|left| !left.is_searched())
    }

    /// Whether somebody who has `seen` this snapshot may not know all that the open salvage finds, or cannot restore.
    pub fn has_searched_since(&self, seen: Snapshot) -> bool {
        let has_news = |salvage: &Salvage| {
            salvage.since > seen || salvage.cells.values().any(|&(reported, _)| reported > seen)
        };
        self.is_loss_unsettled() || self.salvage.as_ref().is_some_and(has_news)
    }

    /// What the open salvage has left, in each cell that has peers.
    pub fn remainders(&self) -> impl Iterator<Item = Remainder> {
        let cells = self.cells.iter().filter(|(_, peers)| !peers.is_empty());
        cells.filter_map(|(&cell, _)| {
            Some(self.salvage.as_ref()?.remainder(cell).unwrap_or(Remainder::UNKNOWN))
        })
    }
}

impl View {
    pub fn phase(&self) -> Phase {
        self.common.phase()
    }

    /// When the catalog heard of the alarm for lost commits, if that is open. Whoever raised it may have no vote, or be gone.
    pub fn alarmed_at(&self) -> Option<Snapshot> {
        self.salvage().filter(|_| self.phase().is_alarmed()).map(|salvage| salvage.since)
    }

    pub fn salvage(&self) -> Option<&Salvage> {
        self.common.salvage.as_ref()
    }

    /// How many of the stripe's appends were kept, if any others that a member has of it are still to be salvaged.
    pub fn salvages_after(&self, id: StripeId) -> Option<u32> {
        let salvage = self.salvage().filter(|_| CellId::of_stripe(id) == self.cell)?;
        let kept = match self.stripe(id) {
            Some(stripe) => {
                let is_sought = self.phase().follows_recover() && self.was_cut(&stripe);
                (is_sought || self.may_have_a_forgotten_tail(&stripe)).then_some(stripe.appends)
            }
            None => {
                let mut lost = salvage.serials.iter().chain(&self.holdings.lost_serials);
                lost.any(|lost| lost.contains(&CellId::serial_of(id))).then_some(0)
            }
        };
        kept.filter(|_| !self.has_salvaged(id))
    }

    fn was_cut(&self, stripe: &Stripe) -> bool {
        self.holdings.cut.contains(&(stripe.name(), stripe.last))
    }

    /// Whether a member has reported further appends of it since the last recovery, which no salvage has taken.
    pub fn may_have_a_forgotten_tail(&self, stripe: &Stripe) -> bool {
        Some(stripe.last) > self.recovered_at() && self.was_cut(stripe) && !self.has_salvaged(stripe.id)
    }

    /// Whether lost entries may have given this id to a stripe, so that the catalog gives it to none.
    pub fn is_reserved(&self, id: StripeId) -> bool {
        self.holdings.lost_serials.iter().any(|lost| lost.contains(&CellId::serial_of(id)))
    }

    /// Whether a search may yet find given-up appends in this stripe's files. They may be newer than its kept rows, and
    /// they are found only while the catalog lists it.
    pub fn awaits_search(&self, id: StripeId) -> bool {
        self.salvages_after(id).is_some() && self.is_searching(self.cell)
    }

    /// Whether its rows have been purged, and it is listed only for given-up ones that its files may have. Members may have
    /// deleted it in the lost end, and nothing is lost by that.
    pub fn is_only_searched(&self, stripe: &crate::Stripe) -> bool {
        let is_dropped = || self.table_by_id(stripe.table).is_none() && self.trashed(stripe.table).is_none();
        let has_expired = || self.floors().get(&stripe.table).is_some_and(|it| stripe.lies_before(it.time));
        self.awaits_search(stripe.id) && (is_dropped() || has_expired())
    }

    /// Whether the cell's disks may have given-up rows that are not in the trash.
    pub fn is_searching(&self, cell: CellId) -> bool {
        self.salvage().is_some_and(|salvage| salvage.remainder(cell).is_none_or(|left| left.may_hide_rows()))
    }

    /// Whether members make a salvaged stripe from this one's files, which they must then keep even if it has been deleted.
    pub fn is_copied(&self, id: StripeId) -> bool {
        self.tails().any(|tail| tail.kept.id == id)
    }

    /// Whether a salvage is open, and a lost entry may have committed a piece that was born then.
    pub fn salvages_piece(&self, group: GroupId, born: Snapshot) -> bool {
        let was_undecided = self.holdings.floors_at_cut.get(&group).is_some_and(|&floor| floor <= born);
        self.salvage().is_some_and(|salvage| born < salvage.since)
            && CellId::of_group(group) == self.cell
            && (was_undecided || self.has_lost(born) || self.phase().seeks_forgotten())
    }

    /// Whether the open salvage has taken what was given up of this stripe, or one since the last recovery has taken its tail.
    pub fn has_salvaged(&self, id: StripeId) -> bool {
        self.holdings.salvaged.contains(&id)
    }

    pub fn tail(&self, copy: StripeId) -> Option<&Tail> {
        self.holdings.tails.get(&copy).map(Arc::as_ref)
    }

    pub fn tails(&self) -> impl Iterator<Item = &Tail> {
        self.holdings.tails.values().map(Arc::as_ref)
    }

    pub fn cuts(&self) -> Cuts {
        let entry_at = |kept: Snapshot| self.common.cuts.iter().copied().find(|cut| cut.index == kept.0);
        let first_lost =
            self.holdings.first_lost.iter().filter_map(|&(kept, id)| Some((entry_at(kept)?, id)));
        Cuts {
            first_lost: first_lost.collect(),
            entries: self.common.cuts.iter().copied().collect(),
            stripes: self.holdings.cut.iter().copied().collect(),
        }
    }

    /// The table's rows before this time have been purged as expired.
    pub fn purged_before(&self, table: TableId) -> i64 {
        let trashed = || self.common.trash.get(&table)?.retention.as_ref();
        self.retention(table).or_else(trashed).map_or(i64::MIN, |it| it.floor)
    }

    /// Of the tables from which anything may have been deleted.
    pub fn floors(&self) -> BTreeMap<TableId, Floor> {
        let trashed = self.trash().filter_map(|it| Some((it.table.id, it.retention.as_ref()?)));
        let deleted = self.retentions().chain(trashed).filter(|(_, it)| it.floor > i64::MIN);
        deleted.map(|(table, it)| (table, Floor { time: it.floor, expired_by: it.expired_by })).collect()
    }
}
