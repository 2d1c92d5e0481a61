//! Commits, producers, and the life of a stripe from its first append until all 14 have sealed it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use layout::{Entry, GroupId, Snapshot, StripeId, Table, TableId, Type};
use net::PeerId;

use super::producers::{Producer, reply_again};
use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::command::Verdict;
use crate::lookups::{Contents, MAX_LOOKUP_ROWS, lookup_limit, lookup_width};
use crate::stripes::limits::Capacity;
use crate::{Author, Behind, CellId, Commit, Generation, Outcome, Pieces, Refusal, Role, Stripe, StripeRef};

/// So few producers fit into what a full disk leaves for the catalog, also if all voters share it.
const FEW_PRODUCERS_BYTES: u64 = 256 << 10;

impl State {
    pub(super) fn capacity(&self, columns: usize) -> Capacity {
        Capacity { settings: self.settings, floor: self.common.gate.floor, columns }
    }

    pub(super) fn stripe(&self, id: StripeId) -> Result<StripeRef<'_>, Refusal> {
        let holdings = self.holdings.get(&CellId::of_stripe(id));
        holdings.and_then(|holdings| holdings.stripe(id)).ok_or(Refusal::Outdated)
    }

    /// What became of the earlier deliveries of a commit whose producer has gone on since it was born, and so has a
    /// record that no longer tells. `None` if they certainly added nothing.
    ///
    /// A writer's view lags, so a sequence that was stale all along can look like this too. The stripes know which it
    /// is, until they are sealed, folded or deleted.
    pub(super) fn recall_overtaken(&self, commit: &Commit) -> Option<Verdict> {
        let (name, sequence) = commit.producer.as_ref()?;
        let latest = self.producers.get(commit.table, name)?;
        if latest.sequence <= *sequence || latest.snapshot <= commit.born {
            return None;
        }
        let holdings = self.holdings.get(&CellId::of_group(commit.group))?;
        let suspects = || {
            holdings.stripes.grown_since(commit.table, commit.born).filter(|stripe| {
                (stripe.group == commit.group || stripe.moves > 0) && stripe.first <= latest.snapshot
            })
        };
        let unsealed = suspects().filter_map(|stripe| stripe.entries.as_ref());
        let mut entries = unsealed.flat_map(|entries| entries.no_older_than(commit.born));
        match entries.find(|entry| entry.append == commit.append) {
            Some(Entry { snapshot, .. }) => {
                let (rows, behind) = (commit.summary.rows, self.behind(commit, snapshot));
                Some(Some(reply_again(snapshot, rows, behind, self.pieces_of(commit))))
            }
            None => {
                (commit.born < self.newest_deleted || suspects().any(|it| it.is_sealed())).then_some(None)
            }
        }
    }

    /// By the horizon that the table has at `snapshot`, or by the one that is due, since a horizon moves only to pass rows.
    fn behind(&self, commit: &Commit, snapshot: Snapshot) -> Option<Behind> {
        let retention = self.common.retentions.get(&commit.table)?;
        let horizon = retention.horizon_for(snapshot, None).unwrap_or(Some(retention.floor));
        let horizon = horizon.max(self.common.due_horizon(commit.table))?;
        (commit.summary.time?.0 < horizon).then_some(Behind { horizon, rows: commit.request?.expired })
    }

    /// The retry of a producer's append may have no rows to count, so the count that is stored must be exact.
    fn check_count(&self, commit: &Commit, counted_by: Option<RangeInclusive<i64>>) -> Result<(), Refusal> {
        let is_stored = commit.producer.is_some() && self.common.gate.floor >= format::V4;
        let Some(behind) = self.behind(commit, self.snapshot).filter(|_| is_stored) else { return Ok(()) };
        let horizons = counted_by.unwrap_or(i64::MIN..=commit.no_rows_in.end);
        horizons.contains(&behind.horizon).then_some(()).ok_or(Refusal::Miscounted)
    }

    pub(super) fn commit(&mut self, commit: Commit, counted_by: Option<RangeInclusive<i64>>) -> Decision {
        let Commit { table, group, append, born, summary, lookup_bytes, outlasts, author, digest, .. } =
            commit;
        let Commit { times, no_rows_in, producer, .. } = &commit;
        let columns = self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?.schema.columns().len();
        let generation = commit.request.and_then(|request| request.generation);
        let mut new_producer = None;
        if let Some((name, sequence)) = producer {
            match self.producers.get(table, name) {
                Some(known) => {
                    self.may_use(known, author)?;
                    let latest = known.sequence;
                    if known.has_appended() && latest >= *sequence {
                        let is_retry = latest == *sequence && known.has_rows_of(&commit);
                        return is_retry
                            .then(|| self.reply_to_retry(known, group))
                            .ok_or(Refusal::StaleSequence { latest });
                    }
                    if generation.unwrap_or_default().number < known.fenced().generation.number {
                        return Err(Refusal::StaleGeneration);
                    }
                }
                None => new_producer = Some(name.as_str()),
            }
        }
        let (snapshot, rows, behind) = (self.snapshot, summary.rows, self.behind(&commit, self.snapshot));
        // Only now, because this may be the second delivery of a commit that came before the revocation.
        self.check_author(table, author, new_producer, rows)?;
        self.check_not_of_a_former_table(&commit)?;
        if rows > 0 {
            if !self.group(group).is_ok_and(|group| group.open && group.floor <= born) {
                return Err(Refusal::GroupClosed);
            }
            // An earlier delivery may have been refused for good, while the table was in the trash.
            if self.restored.get(&table).is_some_and(|&restored| born < restored) {
                return Err(Refusal::GroupClosed);
            }
            self.check_times(table, no_rows_in)?;
            self.check_count(&commit, counted_by)?;
            self.vet_append(&commit)?;
            self.grow_lookup(table, rows, lookup_bytes, lookup_limit(commit.request.is_none()))?;
            let capacity = self.capacity(columns);
            if let Some(&filling) = self.filling.get(&(group, table, outlasts))
                && let Stripe { summary: so_far, appends, .. } = *self.stripe(filling)?
                && capacity.would_overflow(&so_far, appends, &summary)
            {
                self.close_stripe(filling)?;
            }
            let cell = CellId::of_group(group);
            let stripe = self.filling.get(&(group, table, outlasts)).copied().unwrap_or_else(|| {
                let stripe = self.next_stripe(cell);
                self.filling.insert((group, table, outlasts), stripe);
                stripe
            });
            self.note_arrival(table, times);
            self.keep_late_rows(table, summary.time.map(|(minute, _)| minute.max(no_rows_in.end)))?;
            let entry = Entry { append, snapshot };
            self.change_cell(cell, CellChange::Appended { stripe, table, group, entry, summary });
            let grown = self.stripe(stripe)?;
            if capacity.is_full(&grown.summary, grown.appends) {
                self.close_stripe(stripe)?;
            }
        }
        if let Some((name, sequence)) = producer {
            let (sequence, body) = (*sequence, commit.request.and_then(|request| request.body));
            let (generation, pieces) = (generation.map(Arc::new), self.pieces_of(&commit));
            let latest =
                Producer { sequence, snapshot, rows, author, digest, body, behind, generation, pieces };
            self.producers.record(table, name, latest);
        }
        Ok(Outcome::Committed { snapshot, rows, behind })
    }

    /// A writer takes a [`Outcome::Committed`] with its own entry's snapshot for a receipt of its pieces.
    fn reply_to_retry(&self, known: &Producer, group: GroupId) -> Outcome {
        let has_pieces = self.common.gate.floor >= format::V4 && self.group(group).is_ok();
        match known.reply() {
            Outcome::Committed { snapshot, rows, behind } if has_pieces && snapshot == self.snapshot => {
                Outcome::CommittedAlongside { rows, behind }
            }
            reply => reply,
        }
    }

    /// The writer of a retry needs them for its receipts.
    fn pieces_of(&self, &Commit { group, append, summary, .. }: &Commit) -> Option<Pieces> {
        (summary.rows > 0 && self.common.gate.floor >= format::V5).then_some(Pieces { group, append })
    }

    /// Whether the author's token is valid, and there is room for its new producer, which brings so many rows.
    fn check_author(
        &self,
        table: TableId,
        author: Author,
        new_producer: Option<&str>,
        rows: u64,
    ) -> Result<(), Refusal> {
        let role = self.common.access.role_of(author).ok_or(Refusal::Revoked)?;
        let Some(name) = new_producer else { return Ok(()) };
        if self.common.gate.floor >= format::V3
            && let Some(known) = self.shares_producers_with(table).and_then(|it| self.producers.get(it, name))
        {
            self.may_use(known, author)?;
        }
        let rationed = (role != Role::Admin).then_some(author);
        if !self.producers.has_room(table, name, rationed, self.producer_room, self.former_producers.bytes())
        {
            return Err(Refusal::TooMany);
        }
        // Full disks refuse rows, and so new producers. One that brings none would still take room from the catalog.
        if rows == 0
            && self.producers.bytes() > FEW_PRODUCERS_BYTES
            && self.seated.iter().filter_map(|voter| self.common.peers.get(voter)).any(|it| it.is_full())
        {
            return Err(Refusal::VoterFull);
        }
        Ok(())
    }

    /// A generation never falls, so a second or a late delivery changes nothing.
    pub(super) fn fence(&mut self, table: TableId, name: &str, number: u64, author: Author) -> Decision {
        self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        let known = self.producers.get(table, name).cloned();
        self.check_author(table, author, (known.is_none() && number > 0).then_some(name), 0)?;
        let mut producer = known.unwrap_or_else(|| Producer::without_appends(author));
        self.may_use(&producer, author)?;
        let earlier = producer.fenced().generation;
        if number > earlier.number {
            producer.generation = Some(Arc::new(Generation { number, ..earlier }));
            self.producers.record(table, name, producer.clone());
        }
        if producer.has_lost_its_place() {
            return Err(Refusal::PlaceLost);
        }
        Ok(Outcome::Fenced(producer.fenced()))
    }

    /// A peer may use any name: it asks so whether a client's rows are committed.
    fn may_use(&self, producer: &Producer, author: Author) -> Result<(), Refusal> {
        let is_valid = |author| self.common.access.role_of(author).is_some();
        if author == producer.author || author == Author::Peer {
            Ok(())
        } else if !is_valid(author) {
            Err(Refusal::Revoked)
        } else if is_valid(producer.author) {
            Err(Refusal::ForeignProducer)
        } else {
            Ok(())
        }
    }

    fn grow_lookup(&mut self, table: TableId, rows: u64, text_bytes: u64, limit: u64) -> Result<(), Refusal> {
        let Some(lookup) = self.common.tables.get(&table).filter(|it| it.schema.is_lookup()) else {
            return Ok(());
        };
        let width: u64 = lookup.schema.columns().iter().map(|column| lookup_width(column.ty)).sum();
        let added = rows * width + text_bytes;
        let bytes = added + self.common.lookups.get(&table).map_or(0, |contents| contents.bytes);
        if bytes > limit || self.rows_of_lookup(table) + rows > MAX_LOOKUP_ROWS {
            return Err(Refusal::LookupFull);
        }
        self.change_common(CommonChange::Lookup(table, Contents { bytes, last_append: self.snapshot }));
        Ok(())
    }

    pub(super) fn rows_of_lookup(&self, table: TableId) -> u64 {
        let cohorts = self.holdings.values().flat_map(|holdings| holdings.stripes.cohorts_of(table));
        cohorts.map(|cohort| cohort.tally.rows).sum()
    }

    /// A new column takes room in the rows that are there. `None` for a log, and for a look-up table without rows.
    pub(super) fn lookup_with_column(
        &self,
        table: TableId,
        ty: Type,
        limit: u64,
    ) -> Result<Option<Contents>, Refusal> {
        let Some(&contents) = self.common.lookups.get(&table) else { return Ok(None) };
        let bytes = contents.bytes + self.rows_of_lookup(table) * lookup_width(ty);
        if bytes > limit { Err(Refusal::LookupFull) } else { Ok(Some(Contents { bytes, ..contents })) }
    }

    pub(super) fn forget_producers(&mut self, table: TableId, prefix: &str, born: Snapshot) -> Decision {
        let name = &self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?.name;
        let former = self.former_producers.forget(name, prefix, born);
        let only_former = former.iter().filter(|name| self.producers.get(table, name).is_none()).count();
        let forgotten = self.producers.forget(table, prefix, born, self.snapshot, self.common.gate);
        if forgotten > 0 {
            self.mark_forgetting(table);
        }
        Ok(Outcome::Forgot(forgotten + only_former as u64))
    }

    /// Begins another [era](crate::View::era_of_producers) if the table has ever had producers forgotten. Version 2 did not,
    /// so this is also done when the floor rises, and for a table that may have been in the trash then.
    pub(super) fn mark_forgetting(&mut self, id: TableId) {
        if self.common.gate.floor >= format::V3 && self.producers.may_have_forgotten(id, Snapshot(0)) {
            let table = &self.common.tables[&id];
            let table = Table { schema: table.schema.touched_at(self.snapshot), ..Table::clone(table) };
            self.change_common(CommonChange::Table(table.into()));
        }
    }

    pub(super) fn close_stripe(&mut self, id: StripeId) -> Decision {
        let Stripe { group, table, closed, .. } = *self.stripe(id)?;
        if !closed {
            let outlasts = self.filling.get(&(group, table, true)) == Some(&id);
            self.filling.remove(&(group, table, outlasts));
            self.change_cell(CellId::of_stripe(id), CellChange::Closed(id));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn raise_floor(&mut self, id: GroupId, floor: Snapshot) -> Decision {
        let floor = floor.min(self.snapshot);
        self.update_group(id, |group| group.floor = group.floor.max(floor))
    }

    pub(super) fn holds(&mut self, id: StripeId, group: GroupId, peer: PeerId, moves: u32) -> Decision {
        let slot = self.group(group)?.slot_of(peer).ok_or(Refusal::Outdated)?;
        let stripe = self.stripe(id)?;
        let arriving = stripe.moving_to == Some(group) && stripe.moves == moves;
        if !stripe.closed || !(arriving || stripe.group == group) {
            return Err(Refusal::Outdated);
        }
        let mut slots = if arriving { stripe.arrived } else { stripe.sealed };
        if !slots.contains(slot) {
            slots.insert(slot);
            let change =
                if arriving { CellChange::Arrived(id, slots) } else { CellChange::Sealed(id, slots) };
            self.change_cell(CellId::of_stripe(id), change);
        }
        if arriving { self.end_move(id) } else { Ok(Outcome::Done) }
    }
}
