//! Keeping an operator's changes of one thing in the order in which they were asked for.
//!
//! A change whose sender has given up may still be on its way, for any length of time. So each is born at a snapshot that
//! was read from the voters while its sender waited, and is refused for good if another has dealt with the same thing
//! since. Whatever was answered before it was sent is in that snapshot, and so is never in its way.
//!
//! A change that finds everything as it wants it counts too: sending one again is how an operator settles the first.

use imbl::OrdMap;
use layout::{Snapshot, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use super::{Decision, State};
use crate::{AccessChange, Command, Refusal};

/// Far more than are changed while one change is on its way.
pub(super) const MOST_SUBJECTS: usize = 4096;

/// What a change deals with.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    /// Of a table or a view.
    Name(String),
    Retention(TableId),
    Rollup(String),
    Token(String),
    Peer(PeerId),
}

/// When each subject was last dealt with.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Touched {
    at: OrdMap<Subject, Snapshot>,
    /// Any other may have been dealt with until this snapshot.
    forgotten: Snapshot,
}

impl Touched {
    fn last(&self, subject: &Subject) -> Snapshot {
        self.at.get(subject).copied().unwrap_or(self.forgotten)
    }

    fn note(&mut self, subject: Subject, now: Snapshot) {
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
        let Some(subject) = self.subject_of(&command) else { return self.decide(command, born) };
        // Its peer may have looked the name up later, and found the next table of that name.
        let is_of_a_later_table = matches!(&subject, Subject::Retention(table)
            if self.common.dates.get(table).is_some_and(|dates| dates.made > born));
        if self.touched.last(&subject) <= born && !is_of_a_later_table {
            self.touched.note(subject, self.snapshot);
            return self.decide(command, born);
        }
        // Many may ask for the same at once. One that would change nothing gets its usual answer.
        let mut trial = self.clone();
        let decision = trial.decide(command, born);
        if trial.changes.len() == self.changes.len() { decision } else { Err(Refusal::Overtaken) }
    }

    fn subject_of(&self, command: &Command) -> Option<Subject> {
        let common = &self.common;
        Some(match command {
            Command::CreateTable { name, .. } => Subject::Name(name.clone()),
            Command::DropTable { table, .. } => Subject::Name(common.tables.get(table)?.name.clone()),
            Command::CreateView { view, .. } => Subject::Name(view.name.clone()),
            Command::DropView { view, .. } => Subject::Name(common.sql_views.get(view)?.name.clone()),
            Command::SetRetention { table, .. } => Subject::Retention(*table),
            Command::CreateRollup { name, .. } => Subject::Rollup(name.clone()),
            Command::DropRollup { rollup } => Subject::Rollup(common.rollups.get(rollup)?.name.clone()),
            Command::Access(AccessChange::Grant { name, .. } | AccessChange::RevokeToken { name }) => {
                Subject::Token(name.clone())
            }
            Command::SetDraining { peer, .. } | Command::Remove { peer } => Subject::Peer(*peer),
            _ => return None,
        })
    }
}
