//! Putting what a cell has found of the given-up rows into the trash. See [`crate::Salvage`].
//!
//! Rows join only a table that is still in the trash. Once it has been restored or purged, later finds get another, so no
//! answer ever changes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use layout::{AppendId, Digest, Entry, GroupId, Slot, SlotSet, StripeName, Summary, Table, TableId};

use super::recovery::MOVES_GAP;
use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::lookups::{Contents, lookup_width};
use crate::{Cause, CellId, Find, Finds, Found, Members, Outcome, Refusal, Stripe, Tail, Trashed, View};

/// A stripe that has yet to be given its table and its group.
struct Rows {
    name: StripeName,
    summary: Summary,
    /// All its appends, or none if its members do not join them from pieces.
    entries: Vec<Entry>,
    tail: Option<Tail>,
}

impl State {
    pub(super) fn salvage(&mut self, Finds { cell, seen, tables, finds, remainder }: Finds) -> Decision {
        let mut salvage = self.common.salvage.clone().ok_or(Refusal::Outdated)?;
        let view = self.view(cell);
        let last_report = salvage.last_report(cell);
        if seen < last_report || !finds.iter().all(|find| find.table < tables.len() && self.fits(&view, find))
        {
            return Err(Refusal::Outdated);
        }
        for Find { table, members, past, rows } in finds {
            let (definition, group, cause) = (&tables[table], self.group_of(cell, members), rows.cause());
            for Rows { name, summary, entries, tail } in self.stripes_for(&view, definition, rows) {
                let table = self.trash_rows(&salvage, definition, cause, summary.rows);
                salvage.tables.insert(table, definition.id);
                self.note_find(table, &summary);
                let stripe = Stripe {
                    id: name.id,
                    table,
                    group,
                    moving_to: None,
                    // As for a kept stripe: no report from the lost end counts, and it is never read at a lost snapshot.
                    moves: MOVES_GAP * self.common.lost.len() as u32,
                    closed: true,
                    summary,
                    first: self.snapshot,
                    last: self.snapshot,
                    appends: name.appends,
                    digest: name.digest,
                    sealed: Slot::all().filter(|_| entries.is_empty()).collect(),
                    arrived: SlotSet::EMPTY,
                    past: past.clone(),
                    keeps_name: true,
                    entries: (!entries.is_empty()).then(|| Box::new(entries.into_iter().collect())),
                };
                self.change_cell(cell, CellChange::Salvaged(Arc::new(stripe), tail.map(Arc::new)));
            }
        }
        salvage.cells.insert(cell, (self.snapshot, remainder));
        self.change_common(CommonChange::Salvage(Some(Box::new(salvage))));
        self.free_remnants();
        Ok(Outcome::Done)
    }

    /// Rows that are found late get a whole period in the trash, and no earlier purge takes them. A later retention must know their times.
    fn note_find(&mut self, table: TableId, summary: &Summary) {
        if !self.spares_needed_rows() {
            return;
        }
        self.note_arrival(table, summary.time.map(|(first, last)| first..last.saturating_add(1)).as_slice());
        let trashed = &self.common.trash[&table];
        if trashed.at < self.snapshot {
            self.put_in_trash(Trashed { at: self.snapshot, age: Duration::ZERO, ..trashed.clone() });
        }
    }

    /// Comes just before the floor rises to `floor`. Version 2 noted no times of its finds, which keep their names and so are never folded.
    pub(super) fn note_earlier_finds(&mut self, floor: format::Version) {
        if self.spares_needed_rows() || floor < format::V3 {
            return;
        }
        let mut finds = BTreeMap::<_, Vec<_>>::new();
        let stripes = self.holdings.values().flat_map(|holdings| holdings.stripes.iter());
        for stripe in stripes.filter(|it| it.came_at_once()) {
            let times =
                stripe.summary.time.map(|(first, last)| (first..last.saturating_add(1), stripe.first));
            finds.entry(stripe.table).or_default().extend(times);
        }
        for (table, rows) in finds {
            let trashed = self.common.trash.get(&table).and_then(|it| it.retention.as_ref());
            let horizon = self.common.retentions.get(&table).or(trashed).map_or(i64::MIN, |it| it.horizon());
            Arc::make_mut(self.arrivals.entry(table).or_default()).note_earlier(rows, horizon);
        }
        // The stripes that a horizon has passed may be gone, so any table that came from the trash since a recovery counts.
        let recovered = self.common.lost.first().map(|lost| lost.end);
        for (table, since) in self.restored.clone() {
            if recovered.is_some_and(|recovered| recovered <= since)
                && let Some(mut retention) = self.common.retentions.get(&table).cloned()
            {
                retention.outlive_unknown(since);
                _ = self.put_retention(table, retention);
            }
        }
    }

    fn fits(&self, view: &View, find: &Find) -> bool {
        // A peer that is being drained gets no new seat, unless it has the rows already.
        let cell = if self.spares_needed_rows() {
            self.common_cell(&find.members)
        } else {
            self.cell_of(&find.members).ok()
        };
        let has_group = view.groups().any(|group| group.members == find.members)
            || cell == Some(view.cell) && view.homes().next().is_some();
        has_group
            && (find.rows.cause() == Cause::GivenUp || self.common.gate.floor >= format::V4)
            && match find.rows {
                Found::Stripe { name, .. } | Found::UncertainStripe { name, .. } => {
                    view.salvages_after(name.id) == Some(0)
                }
                Found::Tail { name, .. } => view.salvages_after(name.id) > Some(0),
                Found::Appends(_) | Found::Uncertain(_) => true,
            }
    }

    fn group_of(&mut self, cell: CellId, members: Members) -> GroupId {
        let view = self.view(cell);
        let known = view.groups().filter(|group| group.members == members).max_by_key(|group| group.open);
        let home =
            view.homes().max_by_key(|home| home.members.iter().zip(members).filter(|(a, b)| *a == b).count());
        known.map_or_else(|| self.create_group(cell, members, home.map(|it| it.id), false), |group| group.id)
    }

    fn stripes_for(&mut self, view: &View, definition: &Table, found: Found) -> Vec<Rows> {
        match found {
            Found::Stripe { name, summary, entries } | Found::UncertainStripe { name, summary, entries } => {
                vec![Rows { name, summary, entries, tail: None }]
            }
            Found::Tail { name, summary, entries } => {
                let tail = view.stripe(name.id).map(|kept| Tail { kept: kept.name(), entries });
                let name = StripeName { id: self.next_stripe(view.cell), ..name };
                vec![Rows { name, summary, entries: Vec::new(), tail }]
            }
            Found::Appends(appends) | Found::Uncertain(appends) => {
                self.join_appends(view.cell, definition.schema.columns().len(), appends)
            }
        }
    }

    fn join_appends(&mut self, cell: CellId, columns: usize, appends: Vec<(AppendId, Summary)>) -> Vec<Rows> {
        let (mut stripes, capacity) = (Vec::<Rows>::new(), self.capacity(columns));
        for (append, summary) in appends {
            let takes_it = |last: &mut Rows| {
                !capacity.is_full(&last.summary, last.name.appends)
                    && !capacity.would_overflow(&last.summary, last.name.appends, &summary)
            };
            let mut rows = stripes.pop_if(takes_it).unwrap_or_else(|| {
                let name = StripeName { id: self.next_stripe(cell), appends: 0, digest: Digest::EMPTY };
                Rows { name, summary: Summary::default(), entries: Vec::new(), tail: None }
            });
            let entry = Entry { append, snapshot: self.snapshot };
            rows.name = rows.name.then(entry);
            rows.summary.merge(&summary);
            rows.entries.push(entry);
            stripes.push(rows);
        }
        stripes
    }

    /// Finds or makes the table in the trash for so many more rows that `definition` decodes.
    fn trash_rows(
        &mut self,
        salvage: &crate::Salvage,
        definition: &Table,
        cause: Cause,
        rows: u64,
    ) -> TableId {
        let edition = definition.edition();
        let earlier = salvage.tables.iter().filter(|&(_, &source)| source == definition.id);
        let mut earlier = earlier.filter_map(|(id, _)| self.common.trash.get(id));
        let agrees = |table: &Table| table.decodes(&edition) || definition.decodes(&table.edition());
        let known = earlier.find(|it| it.cause == cause && agrees(&it.table)).cloned();
        let id = known.as_ref().map_or_else(|| self.next_table_id(), |known| known.table.id);
        // The members' definition has the name from before an `UNDROP ... AS`. But a forgotten table's id may be another's.
        let same = self.common.tables.get(&definition.id).filter(|_| !self.common.phase().seeks_forgotten());
        let name = &same.map_or(definition, Arc::as_ref).name;
        let table = match &known {
            Some(known) if known.table.decodes(&edition) && !known.table.schema.is_lookup() => return id,
            Some(known) if known.table.decodes(&edition) => known.table.clone(),
            _ => Arc::new(Table {
                id,
                name: name.clone(),
                schema: definition.schema.altered_at(self.snapshot),
                ..definition.clone()
            }),
        };
        let width: u64 = table.schema.columns().iter().map(|column| lookup_width(column.ty)).sum();
        let bytes =
            rows * width + known.as_ref().and_then(|it| it.lookup).map_or(0, |contents| contents.bytes);
        let lookup = table.schema.is_lookup().then_some(Contents { bytes, last_append: self.snapshot });
        let trashed = known.unwrap_or_else(|| Trashed::new(table.clone(), cause, salvage.since));
        self.put_in_trash(Trashed { table, lookup, ..trashed });
        id
    }
}
