//! How the catalog treats a request without a date while its floor is under 4. Released logs need it for their replay.
//!
//! The request's peer names a snapshot that it was sent after. If the request would undo something that was done since, and
//! harm is at stake, the catalog refuses it once. A copy that arrives after the refusal is obeyed.

use layout::{Snapshot, SqlView, TableId};

use super::order::Subject;
use super::{Decision, State};
use crate::{Commit, Outcome, Purged, Refusal, Undated};

impl State {
    /// The change itself follows as a command that is born at `arrived`, so `order` guards it from there on.
    pub(super) fn vet(&mut self, change: Undated, sent_after: Snapshot, arrived: Snapshot) -> Decision {
        if let Undated::Addition { relation, rollup, to } = change {
            let relation = relation.filter(|name| !self.has_relation(name)).map(Subject::Name);
            let rollup = rollup.filter(|name| self.no_such_rollup(name).is_ok()).map(Subject::Rollup);
            let is_late = relation.iter().chain(&rollup).any(|it| self.touched.last(it) > sent_after)
                || to.iter().any(|&table| self.remade(table, sent_after).is_some());
            return if is_late { Err(Refusal::MayBeLate) } else { Ok(Outcome::Done) };
        }
        match self.undone_by(&change, sent_after) {
            Some((subject, undone)) => match self.refused_once.noted(&subject).filter(|&at| at >= undone) {
                Some(refused) if refused <= arrived => Ok(Outcome::Done),
                // It was on its way before the refusal, and so is no answer to that.
                Some(_) => Err(Refusal::MayBeLate),
                None => {
                    self.refused_once.note(subject, self.snapshot);
                    Err(Refusal::MayBeLate)
                }
            },
            None => Ok(Outcome::Done),
        }
    }

    /// What the change deals with, and the latest change since `sent_after` that it would do harm to undo.
    fn undone_by(&self, change: &Undated, sent_after: Snapshot) -> Option<(Subject, Snapshot)> {
        let common = &self.common;
        let touched = |subject: &Subject| Some(self.touched.last(subject)).filter(|&at| at > sent_after);
        let named = |name: &String| touched(&Subject::Name(name.clone()));
        let asked_for_again = |id, name| named(name).filter(|&at| at > common.dates[id].made);
        match change {
            Undated::DropTable { table: id, cascade } => {
                let (name, views) = (&common.tables.get(id)?.name, self.dependents(*id));
                if !cascade && !views.is_empty() {
                    return None;
                }
                let parts = views.into_iter().chain([*id]).map(|it| touched(&Subject::Parts(it)));
                let changes = parts.chain([asked_for_again(id, name), self.remade(*id, sent_after)]);
                // A replacement is a change and rows at once.
                let replaced = common.versions_of(*id).map(|version| version.at).max();
                let replaced = replaced.filter(|&at| at > sent_after && common.gate.floor >= format::V3);
                Some((Subject::Parts(*id), self.latest_before_rows(changes, &[*id]).max(replaced)?))
            }
            Undated::SetRetention { table, period } => {
                let now = common.retentions.get(table).and_then(|retention| retention.period);
                if now.is_some_and(|now| now <= *period) {
                    return None;
                }
                // Replacing a retention does harm without rows too, since the rows to come would expire early.
                let subject = Subject::Retention(*table);
                let undone = touched(&subject)
                    .or_else(|| self.latest_before_rows([self.remade(*table, sent_after)], &[*table]));
                Some((subject, undone?))
            }
            Undated::ReplaceView(view) => {
                let old = common.sql_views.values().find(|old| old.name == view.name);
                if old.is_some_and(|old| old.query == view.query) {
                    return None;
                }
                let tables = self.tables_under(old.map(|old| &**old).into_iter().chain([&**view]));
                Some((
                    Subject::Name(view.name.clone()),
                    self.latest_before_rows([named(&view.name)], &tables)?,
                ))
            }
            Undated::DropView(id) => {
                let (view, dates) = (common.sql_views.get(id)?, common.dates.get(id)?);
                let is_first =
                    dates.since < dates.made && self.freed_names.free_since(&view.name) <= sent_after;
                let change = if is_first { asked_for_again(id, &view.name) } else { named(&view.name) };
                let tables = self.tables_under([&**view]);
                Some((Subject::Name(view.name.clone()), self.latest_before_rows([change], &tables)?))
            }
            Undated::Purge(what) => {
                Some((Subject::Trash(*what), self.last_trashed(*what).filter(|&at| at > sent_after)?))
            }
            Undated::ResumeExpiry => {
                let held_at = common.clock.hold().map(|_| common.clock.held_at);
                Some((Subject::Hold, held_at.filter(|&at| at > sent_after)?))
            }
            Undated::Addition { .. } => None,
        }
    }

    /// When the latest of what a purge would delete went into the trash. Rows that expired only because time passed do not
    /// count: more of them may come every second, so a purge would be refused however often it was sent.
    fn last_trashed(&self, what: Purged) -> Option<Snapshot> {
        let common = &self.common;
        match what {
            Purged::Table(id) => Some(common.trash.get(&id)?.at),
            Purged::Expired(id) => common
                .retentions
                .get(&id)?
                .trash
                .iter()
                .filter(|rows| rows.is_sudden)
                .map(|rows| rows.at)
                .max(),
            Purged::Unsalvaged => Some(common.salvage.as_ref()?.since),
            Purged::Texts => None,
            Purged::All => common
                .parts_of_trash(self.snapshot, false)
                .into_iter()
                .filter_map(|part| self.last_trashed(part))
                .max(),
        }
    }

    /// When the table was made, if its name has stood for something else since `sent_after`.
    fn remade(&self, id: TableId, sent_after: Snapshot) -> Option<Snapshot> {
        let name = &self.common.tables.get(&id)?.name;
        (self.freed_names.free_since(name) > sent_after).then(|| self.common.dates[&id].made)
    }

    /// The latest of the changes after which one of the tables has taken rows.
    fn latest_before_rows(
        &self,
        changes: impl IntoIterator<Item = Option<Snapshot>>,
        tables: &[TableId],
    ) -> Option<Snapshot> {
        let mut changes = changes.into_iter().flatten().peekable();
        changes.peek()?;
        let cohorts = self.holdings.values().flat_map(|it| it.stripes.cohorts().chain(it.folded.cohorts()));
        let last_rows = cohorts.filter(|it| tables.contains(&it.table)).map(crate::Cohort::last).max()?;
        changes.filter(|&at| at <= last_rows).max()
    }

    /// All that the views read, also through other views.
    fn tables_under<'a>(&'a self, views: impl IntoIterator<Item = &'a SqlView>) -> Vec<TableId> {
        let (mut unread, mut found) = (Vec::from_iter(views), Vec::new());
        while let Some(view) = unread.pop() {
            for (id, _) in &view.reads {
                if !found.contains(id) {
                    found.push(*id);
                    unread.extend(self.common.sql_views.get(id).map(|view| &**view));
                }
            }
        }
        found
    }

    /// Refuses, once, what may be a copy of its producer's append to a table of the same name that has been dropped since.
    pub(super) fn vet_append(&mut self, commit: &Commit) -> Result<(), Refusal> {
        let sent_after = commit.request.and_then(|request| request.sent_after);
        let Some(((name, sequence), sent_after)) = commit.producer.as_ref().zip(sent_after) else {
            return Ok(());
        };
        // A producer that is sending all its appends again has shown by the one before that it means the new table.
        if self
            .producers
            .get(commit.table, name)
            .is_some_and(|known| known.has_appended() && known.sequence + 1 == *sequence)
        {
            return Ok(());
        }
        let table = &self.common.tables[&commit.table].name;
        let Some(original) = self.last_appends.original_of(table, commit, sent_after) else {
            return Ok(());
        };
        let refused = *original.copy_refused.get_or_insert(self.snapshot);
        if refused <= commit.born { Ok(()) } else { Err(Refusal::MayBeLate) }
    }
}
