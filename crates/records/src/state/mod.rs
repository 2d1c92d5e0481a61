//! The state machine: commands in, changes and outcomes out.
//!
//! It knows nothing of placement policy, Raft, the network or the time, and every map in it is ordered and persistent. So all
//! voters come to the same state, and a copy for a view or a checkpoint costs a few pointers.

mod appends;
mod arrivals;
mod cells;
mod clock;
mod forgotten;
mod former_producers;
mod free;
mod gate;
mod groups;
mod last_appends;
mod late;
mod leaps;
mod moves;
mod order;
mod parts;
mod producers;
mod recent;
mod recovery;
mod replace;
mod restores;
mod retention;
mod rollups;
mod salvage;
mod sql_views;
#[cfg(test)]
mod tests;
mod texts;
mod trash;
mod unfinished;
mod upgrade;
mod volumes;

use std::sync::Arc;

use imbl::OrdMap;
use layout::log::ClusterId;
use layout::{ColumnId, Family, GroupId, Labels, Schema, Snapshot, StripeId, Table, TableId, Type};
use net::PeerId;
use serde::{Deserialize, Serialize};

use self::arrivals::Arrivals;
use self::cells::Applicant;
pub use self::gate::UpgradeStep;
use self::order::Touched;
pub use self::parts::Part;
use self::producers::Producers;
use self::recent::Recent;
pub use self::volumes::Sealed;
use crate::change::{CellChange, Change, CommonChange};
use crate::command::{Proposal, Receipt};
use crate::dates::{Dates, FreedNames};
use crate::view::{Common, Holdings};
use crate::{AccessChange, CellId, Command, Condition, Outcome, Panels, Refusal, Settings, View};

/// Every peer holds all the tables' definitions, and gets them in one message. A usual one has 1 KiB.
const MOST_TABLE_BYTES: usize = 16 << 20;

type Decision = Result<Outcome, Refusal>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub cluster: ClusterId,
    pub snapshot: Snapshot,
    pub settings: Settings,
    pub common: Common,
    holdings: OrdMap<CellId, Holdings>,
    /// Peers that have joined and have no cell yet.
    pub waiting: OrdMap<PeerId, Applicant>,
    /// The voters and the learners, as of this entry.
    pub seated: Vec<PeerId>,
    pub panels: Arc<Panels>,
    /// The open stripes, by group, table and [`crate::Commit::outlasts`].
    filling: OrdMap<(GroupId, TableId, bool), StripeId>,
    /// Of every table, since it may be given a retention later.
    arrivals: OrdMap<TableId, Arc<Arrivals>>,
    producers: Producers,
    recent: Recent,
    touched: Touched,
    freed_names: FreedNames,
    /// The snapshot of the newest append whose stripe has been folded, or has expired and been forgotten.
    newest_deleted: Snapshot,
    /// The last serial number given to a table, group or stripe.
    serial: u64,
    /// The last that each cell has given to a stripe, if it counts its own.
    #[serde(default)]
    stripe_serials: OrdMap<CellId, u64>,
    /// When each table that has been in the trash came back.
    #[serde(default)]
    restored: OrdMap<TableId, Snapshot>,
    /// When a change of each subject was last refused because it may have been late.
    #[serde(default)]
    refused_once: Touched,
    #[serde(default)]
    last_appends: last_appends::LastAppends,
    /// They are stored only as [`Part`]s.
    #[serde(skip)]
    former_producers: former_producers::FormerProducers,
    /// Likewise.
    #[serde(skip)]
    texts: crate::Texts,
    /// The changes that [`State::take_changes`] has yet to hand out.
    #[serde(skip)]
    changes: Vec<Change>,
    /// The producers' room in the entry that is being applied.
    #[serde(skip)]
    producer_room: u64,
}

impl State {
    pub fn new(cluster: ClusterId, settings: Settings) -> State {
        State { cluster, settings, ..State::default() }
    }

    pub fn view(&self, cell: CellId) -> View {
        let holdings = self.holdings.get(&cell).cloned().unwrap_or_default();
        View { snapshot: self.snapshot, cell, common: self.common.clone(), holdings, ..View::default() }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        // With its places in the indexes.
        const STRIPE: usize = 360;
        const ENTRY: usize = 12;
        const RECORD: usize = 128;
        let stripes: usize = self.holdings.values().map(|holdings| holdings.stripes.len()).sum();
        let open = self.holdings.values().flat_map(|holdings| holdings.stripes.unsealed());
        let entries: usize = open.map(|stripe| stripe.appends as usize).sum();
        let records = self.common.peers.len() + self.recent.len();
        let folded: usize = self.holdings.values().map(|holdings| holdings.folded.bytes()).sum();
        // Their room counts neither the gaps in their map nor their names' rounding.
        let producers = self.producer_bytes() / 4 * 5;
        folded + stripes * STRIPE + entries * ENTRY + records * RECORD + producers + self.texts.bytes()
    }

    pub fn producer_bytes(&self) -> usize {
        (self.producers.bytes() + self.former_producers.bytes()) as usize
    }

    /// Applies the proposals of one log entry, which all take effect at `snapshot`.
    pub fn apply(&mut self, snapshot: Snapshot, proposals: Vec<Proposal>) -> Vec<Receipt> {
        assert!(snapshot >= self.snapshot, "snapshots never go backward");
        self.snapshot = snapshot;
        self.producer_room = match proposals.last() {
            Some(&Proposal { command: Command::LimitProducers { bytes }, .. }) => bytes,
            _ => self.settings.producer_bytes,
        };
        let apply = |proposal: Proposal| {
            let (born, (decided, outcome)) = (proposal.born, self.apply_once(proposal));
            (decided, outcome.map(|outcome| self.for_a_view_at(born, outcome)))
        };
        proposals.into_iter().map(apply).collect()
    }

    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    fn apply_once(&mut self, Proposal { id, born, again, command }: Proposal) -> Receipt {
        let remembered = matches!(
            command,
            Command::Commit(_)
                | Command::CommitWithExpired { .. }
                | Command::Discard { .. }
                | Command::ForgetFormerProducers { .. }
                | Command::CreateTable { .. }
                | Command::CreateRollup { .. }
                | Command::DropRollup { .. }
                | Command::DropTable { .. }
                | Command::Undrop { .. }
                | Command::BeginTable { .. }
                | Command::HasRelation { .. }
                | Command::BeginDraft { .. }
                | Command::Replace { .. }
                | Command::Purge { .. }
                | Command::ResumeExpiry
                | Command::AddColumn { .. }
                | Command::NoSuchRelation { .. }
                | Command::NoSuchRollup { .. }
                | Command::SetRetention { .. }
                | Command::CreateView { .. }
                | Command::DropView { .. }
                | Command::DiscardView { .. }
                | Command::OverwriteView(_)
                | Command::RetireRollup { .. }
                | Command::ForgetProducers { .. }
                | Command::SetDraining { .. }
                | Command::SetZones(_)
                | Command::Remove { .. }
                | Command::Upgrade(_)
                | Command::Access(_)
                | Command::Redeem { .. }
                | Command::Vet { .. }
        );
        // A producer's own record tells a second delivery, until a later sequence replaces it or its table is dropped.
        let sequenced = command.as_commit().is_some_and(|commit| commit.producer.is_some());
        if remembered && let Some(receipt) = self.recent.recall(id, born) {
            return receipt;
        }
        if sequenced
            && let Some(commit) = command.as_commit()
            && (self.producers.may_have_forgotten(commit.table, born)
                || again && !self.common.tables.contains_key(&commit.table))
        {
            return (self.snapshot, None);
        }
        if again
            && let Some(commit) = command.as_commit()
            && let Some(verdict) = self.recall_overtaken(commit)
        {
            return (self.snapshot, verdict);
        }
        let outcome = self.decide_in_order(command, born).unwrap_or_else(Outcome::Refused);
        // These leave no record, and their reasons can pass before another delivery comes.
        let may_pass = matches!(
            outcome,
            Outcome::Refused(
                Refusal::ForeignProducer
                    | Refusal::TooMany
                    | Refusal::ClosedTimes
                    | Refusal::VoterFull
                    | Refusal::MayBeLate
                    | Refusal::SequenceOfDroppedTable { .. }
                    | Refusal::NoteOfDroppedTable { .. }
                    | Refusal::Miscounted
            )
        );
        if remembered && (!sequenced || may_pass) {
            self.recent.remember(id, self.snapshot, outcome);
        }
        (self.snapshot, Some(outcome))
    }

    fn decide(&mut self, command: Command, born: Snapshot) -> Decision {
        match command {
            Command::CreateTable { name, schema } => self.create_table(name, *schema),
            Command::AddColumn { table, name, ty, family, has_more_room } => {
                self.add_column(table, name, ty, family, crate::lookups::lookup_limit(!has_more_room))
            }
            Command::BeginDraft { table } => self.begin_draft(table),
            Command::Replace { table, draft, rows } => self.replace(table, draft, rows),
            Command::DropTable { table, cascade, to_trash: true } => {
                self.keeping_views(|state| state.drop_table(table, cascade, true))
            }
            Command::DropTable { table, cascade, to_trash: false } => self.drop_table(table, cascade, false),
            Command::Discard { table, cascade } => self.discard(table, cascade),
            Command::Undrop { table, name } => self.undrop(table, name, born),
            Command::Purge { what, seen } => self.purge(what, seen),
            Command::Salvage(finds) => self.salvage(*finds),
            Command::Reserve { cell, stripes } => self.reserve(cell, stripes),
            Command::NoteForgotten => self.note_forgotten(),
            Command::Tick(tick) => self.tick(tick),
            Command::ResumeExpiry => self.resume_expiry(born),
            Command::CreateView { view, or_replace } => {
                self.keeping_views(|state| state.create_view(*view, or_replace))
            }
            Command::OverwriteView(view) => self.create_view(*view, true),
            Command::DropView { view, cascade } => self.keeping_views(|state| state.drop_view(view, cascade)),
            Command::DiscardView { view, cascade } => self.drop_view(view, cascade),
            Command::AdmitLabels { table, column, labels } => self.admit_labels(table, column, labels),
            Command::CreateRollup { table, name, definition, .. } => {
                self.create_rollup(table, name, definition)
            }
            Command::DropRollup { rollup } => self.drop_rollups(|other| other.id == rollup),
            Command::RetireRollup { rollup, statement } => self.retire_rollup(rollup, statement),
            Command::AbandonRollup { rollup, why } => self.abandon_rollup(rollup, why),
            Command::PassOver { rollup, stripe, why } => self.pass_over_stripe(rollup, stripe, why),
            Command::Rechain(change) => self.rechain(change),
            Command::SetRetention { table, period, restores } => self.set_retention(table, period, restores),
            Command::Expire { table, period, horizon, seen } => self.expire(table, period, horizon, seen),
            Command::DeleteExpired { table, floor, stripes, seen } => {
                self.delete_expired(table, floor, stripes, seen)
            }
            Command::Join { peer, address, domain, cell, program, zone } => {
                self.join(peer, Applicant { address, domain, cell, program, zone })
            }
            Command::Upgrade(step) => self.move_gate(step),
            Command::Migrate { to, old_end, since_1970, chance } => {
                self.migrate(to, old_end, since_1970, chance)
            }
            Command::Access(change) => self.change_access(change),
            Command::Redeem { lot, .. } => Ok(Outcome::Redeemed(lot)),
            Command::Vet { change, sent_after } => self.vet(change, sent_after, born),
            Command::NoSuchRelation { name } => self.no_such_relation(&name),
            Command::NoSuchRollup { name } => self.no_such_rollup(&name),
            Command::Admit(peers) => self.admit(peers),
            Command::SetUp { peer, up } => self.update_peer(peer, |peer| peer.up = up),
            Command::SetZones(zones) => self.set_zones(zones),
            Command::SetStopping { peer } => self.update_peer(peer, |peer| peer.stopping = true),
            Command::SetDraining { peer, draining } => self.set_draining(peer, draining),
            Command::EndDrain { peer, silent } => self.end_drain(peer, &silent),
            Command::SetFull { peer, full } => self.update_peer(peer, |peer| peer.set(Condition::Full, full)),
            Command::SetSlow { peer, slow } => self.update_peer(peer, |peer| peer.set(Condition::Slow, slow)),
            Command::Leap { after, since_1970, chance } => {
                self.leap(after, self.snapshot, since_1970, chance);
                Ok(Outcome::Done)
            }
            Command::LeapPast { number, old_end, since_1970, chance } => {
                self.leap_past(format::V4, number, old_end, since_1970, chance);
                Ok(Outcome::Done)
            }
            Command::LeapPastInto { to, number, old_end, since_1970, chance } => {
                self.leap_past(to, number, old_end, since_1970, chance);
                Ok(Outcome::Done)
            }
            Command::SetPanels(panels) => self.set_panels(panels),
            Command::Remove { peer, silent } => self.remove_peer(peer, &silent),
            Command::Commit(commit) => match commit.request.and_then(|request| request.creates) {
                Some(creation) => self.finish_table(commit, creation),
                None => self.commit(commit, None),
            },
            Command::CommitWithExpired { commit, horizons } => self.commit(commit, Some(horizons)),
            Command::BeginTable { name, schema } => self.begin_table(name, *schema),
            Command::HasRelation { name } => {
                self.has_relation(&name).then_some(Outcome::Done).ok_or(Refusal::Overtaken)
            }
            Command::ForgetProducers { table, prefix } => self.forget_producers(table, &prefix, born),
            Command::ForgetFormerProducers { table, prefix } => {
                self.forget_former_producers(&table, &prefix, born)
            }
            Command::Fence { table, producer, generation, author } => {
                self.fence(table, &producer, generation, author)
            }
            Command::CloseStripe { stripe } => self.close_stripe(stripe),
            Command::RaiseFloor { group, floor } => self.raise_floor(group, floor),
            Command::Holds { stripe, group, peer, moves } => self.holds(stripe, group, peer, moves),
            Command::HasHeld { stripe, peer, slot } => self.has_held(stripe, peer, slot),
            Command::Vacate { stripe, peer, moves } => self.vacate(stripe, peer, moves),
            Command::FormGroup { members, purpose, newest } => self.form_group(members, purpose, newest),
            Command::CloseGroup { group } => self.close_detour(group),
            Command::Move { stripe, moves, to } => self.start_move(stripe, moves, to),
            Command::MoveMany { stripes, to } => self.start_moves(stripes, to),
            Command::HoldsMany { peer, stripes } => self.holds_many(peer, stripes),
            Command::LimitProducers { .. } => Ok(Outcome::Done),
            Command::Widen(names) => self.widen(names),
            Command::Fold { table, stripes, in_a_volume } => self.fold(table, stripes, in_a_volume),
        }
    }

    fn change_common(&mut self, change: CommonChange) {
        self.common.apply(&change);
        self.changes.push(Change::Common(change));
    }

    fn change_cell(&mut self, cell: CellId, change: CellChange) {
        self.holdings.entry(cell).or_default().apply(&change);
        self.changes.push(Change::Cell(cell, change));
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn change_access(&mut self, change: AccessChange) -> Decision {
        self.common.access.check(&change)?;
        if let AccessChange::RevokePeer(peer) = change {
            self.waiting.remove(&peer);
            // It may be revoked before it has ever joined.
            let _ = self.update_peer(peer, |peer| (peer.up, peer.draining) = (false, true));
        }
        self.change_common(CommonChange::Access(change));
        Ok(Outcome::Done)
    }

    fn has_relation(&self, name: &str) -> bool {
        self.common.tables.values().any(|table| table.name == name)
            || self.common.sql_views.values().any(|view| view.name == name)
    }

    fn create_table(&mut self, name: String, schema: Schema) -> Decision {
        if self.has_relation(&name) {
            return Err(Refusal::TableExists);
        }
        let id = self.next_table_id();
        self.put_table(Table { id, name, schema, labels: Labels::default() })?;
        self.define_since(id, self.snapshot);
        Ok(Outcome::Table(id))
    }

    fn put_table(&mut self, table: Table) -> Result<(), Refusal> {
        self.check_room_for(&table)?;
        self.change_common(CommonChange::Table(Arc::new(table)));
        Ok(())
    }

    fn check_room_for(&self, table: &Table) -> Result<(), Refusal> {
        let others = self.common.tables.values().filter(|other| other.id != table.id);
        let others: usize = others.map(|other| other.definition_bytes()).sum();
        let trash: usize = self.common.trash.values().map(crate::Trashed::bytes).sum();
        if others + trash + table.definition_bytes() > MOST_TABLE_BYTES {
            return Err(Refusal::TooMany);
        }
        Ok(())
    }

    fn define_since(&mut self, id: TableId, since: Snapshot) {
        self.change_common(CommonChange::Dates(id, Dates { since, made: self.snapshot, added: Vec::new() }));
    }

    fn add_column(&mut self, table: TableId, name: String, ty: Type, family: Family, limit: u64) -> Decision {
        let known = self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        let schema =
            known.schema.with_column(name, ty, family, self.snapshot).map_err(|_| Refusal::Outdated)?;
        let (altered, contents) =
            (Table { schema, ..Table::clone(known) }, self.lookup_with_column(table, ty, limit)?);
        let mut dates = self.common.dates[&table].clone();
        if self.common.gate.floor >= format::V3 {
            dates.note_other_changes_of(known);
        }
        self.put_table(altered)?;
        if let Some(contents) = contents {
            self.change_common(CommonChange::Lookup(table, contents));
        }
        // If `recover` gives this entry up, no stripe that it keeps may have been sealed with the column. Nobody could
        // rebuild those lanes, and the next column would get their number.
        self.close_stripes_of(table)?;
        dates.added.push(self.snapshot);
        self.change_common(CommonChange::Dates(table, dates));
        Ok(Outcome::Done)
    }

    fn close_stripes_of(&mut self, table: TableId) -> Result<(), Refusal> {
        let open = self.filling.iter().filter(|((_, of, _), _)| *of == table);
        for stripe in Vec::from_iter(open.map(|(_, &stripe)| stripe)) {
            self.close_stripe(stripe)?;
        }
        Ok(())
    }

    fn admit_labels(&mut self, table: TableId, column: ColumnId, mut labels: Vec<String>) -> Decision {
        let known = self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        known.schema.columns().get(usize::from(column.0)).ok_or(Refusal::Outdated)?;
        let mut room = self.common.room_for_labels(table);
        labels.retain(|label| known.labels.id(column, label).is_none() && Labels::charge(label, &mut room));
        if !labels.is_empty() {
            self.change_common(CommonChange::Labels { table, column, labels });
        }
        Ok(Outcome::Done)
    }
}
