//! Keeping an operator's changes of one thing in the order in which they were asked for.
//!
//! A change whose sender has given up may still be on its way, for any length of time. So each is born at a snapshot that
//! was read from the voters while its sender waited, and is refused for good if another has dealt with the same thing
//! since. Whatever was answered before it was sent is in that snapshot, and so is never in its way.
//!
//! A change that finds everything as it wants it counts too: sending one again is how an operator settles the first.

use imbl::OrdMap;
use layout::{Snapshot, SqlView, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use super::{Decision, State};
use crate::{AccessChange, Command, Outcome, Purged, Refusal};

/// Far more than are changed while one change is on its way.
pub(super) const MOST_SUBJECTS: usize = 4096;

/// What a change deals with.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Subject {
    /// Of a table or a view.
    Name(String),
    Retention(TableId),
    Rollup(String),
    Token(String),
    Peer(PeerId),
    /// All that a drop takes along: a table's retention, columns and rollups, and the views that read it.
    Parts(TableId),
    Trash(Purged),
    Hold,
    Gate,
    Zones,
}

/// When each subject was last dealt with.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Touched {
    at: OrdMap<Subject, Snapshot>,
    /// Any other may have been dealt with until this snapshot.
    forgotten: Snapshot,
}

impl Touched {
    pub fn last(&self, subject: &Subject) -> Snapshot {
        self.noted(subject).unwrap_or(self.forgotten)
    }

    pub fn noted(&self, subject: &Subject) -> Option<Snapshot> {
        self.at.get(subject).copied()
    }

    pub fn note(&mut self, subject: Subject, now: Snapshot) {
        self.at.insert(subject, now);
        if self.at.len() > MOST_SUBJECTS
            && let Some((oldest, &at)) = self.at.iter().min_by_key(|(_, at)| **at)
        {
            self.forgotten = at;
            self.at = self.at.without(oldest);
        }
    }
}

impl State {
    pub(super) fn decide_in_order(&mut self, command: Command, born: Snapshot) -> Decision {
        let subject = self.subject_of(&command);
        let is_latest = subject.as_ref().is_none_or(|subject| self.touched.last(subject) <= born);
        if is_latest && !self.is_of_a_later_table(&command, born) && !self.drops_later_work(&command, born) {
            for subject in subject.into_iter().chain(self.also_dealt_with(&command)) {
                self.touched.note(subject, self.snapshot);
            }
            return self.decide(command, born);
        }
        // Many may ask for the same at once. One that would change nothing gets its usual answer.
        let mut trial = self.clone();
        let decision = trial.decide(command, born);
        if trial.changes.len() == self.changes.len() { decision } else { Err(Refusal::Overtaken) }
    }

    /// Its peer may have looked a name up later, and found the next table of that name.
    fn is_of_a_later_table(&self, command: &Command, born: Snapshot) -> bool {
        let is_later = |table| self.common.dates.get(table).is_some_and(|dates| dates.made > born);
        match command {
            Command::SetRetention { table, .. }
            | Command::AddColumn { table, .. }
            | Command::CreateRollup { table, .. } => is_later(table),
            Command::CreateView { view, .. } | Command::OverwriteView(view) => {
                view.reads.iter().any(|(table, _)| is_later(table))
            }
            _ => false,
        }
    }

    /// A drop also undoes what was done to its table, and what was built on it.
    fn drops_later_work(&self, command: &Command, born: Snapshot) -> bool {
        let (Command::DropTable { table: id, .. }
        | Command::Discard { table: id, .. }
        | Command::DiscardView { view: id, .. }
        | Command::DropView { view: id, .. }) = *command
        else {
            return false;
        };
        self.dependents(id).into_iter().chain([id]).any(|it| self.touched.last(&Subject::Parts(it)) > born)
    }

    /// What a change deals with beside its own subject.
    fn also_dealt_with(&self, command: &Command) -> Vec<Subject> {
        let (views, rollups) = (&self.common.sql_views, &self.common.rollups);
        let of_view = |view: &SqlView| {
            let read = view.reads.iter().map(|&(table, _)| Subject::Parts(table));
            Vec::from_iter(read.chain([Subject::Name(view.name.clone())]))
        };
        match command {
            Command::SetRetention { table, .. }
            | Command::AddColumn { table, .. }
            | Command::CreateRollup { table, is_default: false, .. } => vec![Subject::Parts(*table)],
            Command::RetireRollup { rollup, .. } | Command::DropRollup { rollup } => {
                Vec::from_iter(rollups.get(rollup).map(|it| Subject::Parts(it.table)))
            }
            Command::OverwriteView(view) | Command::CreateView { view, .. } => {
                let former = views.values().filter(|it| it.name == view.name);
                former.flat_map(|it| of_view(it)).chain(of_view(view)).collect()
            }
            Command::DropTable { table: id, cascade, .. }
            | Command::Discard { table: id, cascade }
            | Command::DiscardView { view: id, cascade }
            | Command::DropView { view: id, cascade } => {
                let cascaded = self.dependents(*id).into_iter().filter(|_| *cascade);
                cascaded.chain([*id]).filter_map(|id| views.get(&id)).flat_map(|it| of_view(it)).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn no_such_relation(&self, name: &str) -> Decision {
        if self.has_relation(name) { Err(Refusal::Overtaken) } else { Ok(Outcome::Done) }
    }

    pub(super) fn no_such_rollup(&self, name: &str) -> Decision {
        let is_taken = self.common.rollups.values().any(|rollup| rollup.name == name);
        if is_taken { Err(Refusal::Overtaken) } else { Ok(Outcome::Done) }
    }

    fn subject_of(&self, command: &Command) -> Option<Subject> {
        let common = &self.common;
        Some(match command {
            Command::CreateTable { name, .. }
            | Command::Undrop { name, .. }
            | Command::HasRelation { name }
            | Command::NoSuchRelation { name } => Subject::Name(name.clone()),
            Command::DropTable { table, .. } | Command::Discard { table, .. } => {
                Subject::Name(common.tables.get(table)?.name.clone())
            }
            Command::BeginDraft { table } => Subject::Name(crate::draft_name(*table)),
            Command::Replace { table, .. } => Subject::Name(common.tables.get(table)?.name.clone()),
            Command::OverwriteView(view) | Command::CreateView { view, .. } => {
                Subject::Name(view.name.clone())
            }
            Command::DiscardView { view, .. } | Command::DropView { view, .. } => {
                Subject::Name(common.sql_views.get(view)?.name.clone())
            }
            Command::SetRetention { table, .. } => Subject::Retention(*table),
            Command::CreateRollup { name, .. } | Command::NoSuchRollup { name } => {
                Subject::Rollup(name.clone())
            }
            Command::RetireRollup { rollup, .. } | Command::DropRollup { rollup } => {
                Subject::Rollup(common.rollups.get(rollup)?.name.clone())
            }
            Command::Access(AccessChange::Grant { name, .. } | AccessChange::RevokeToken { name }) => {
                Subject::Token(name.clone())
            }
            Command::SetDraining { peer, .. } | Command::Remove { peer, .. } => Subject::Peer(*peer),
            Command::Upgrade(_) => Subject::Gate,
            Command::SetZones(_) => Subject::Zones,
            _ => return None,
        })
    }
}
