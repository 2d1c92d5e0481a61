//! Requests that do not say when they were sent, and so may be late.
//!
//! What cannot be undone is refused unless it says so. The interface lets drops, retentions and appends come without a date.
//! So their age is guessed from their connection, and the catalog refuses once those that may be late. A connection's first
//! request may have waited in a proxy or a queue. It counts as a minute old, or as of any age if its harm would go unnoticed.

use std::collections::VecDeque;
use std::time::Duration;

use catalog::{Command, Outcome, Undated, View};
use layout::Snapshot;
use parking_lot::Mutex;
use sql::{Alteration, Statement, Store, Target, TrashOrder};
use tokio::time::Instant;

use crate::access::Asked;
use crate::{Error, Peer};

/// Longer than a statement's usual time limit. A longer one would have more live clients send a request twice.
const LONGEST_DELAY: Duration = Duration::from_secs(60);

/// The snapshots that this peer had heard of, at each tick back to the last that is [`LONGEST_DELAY`] old.
#[derive(Default)]
pub(crate) struct Heard(Mutex<VecDeque<(Instant, Snapshot)>>);

impl Heard {
    pub fn note(&self, snapshot: Snapshot) {
        let mut ticks = self.0.lock();
        ticks.push_back((Instant::now(), snapshot));
        while ticks.get(1).is_some_and(|(at, _)| at.elapsed() >= LONGEST_DELAY) {
            ticks.pop_front();
        }
    }

    fn long_ago(&self) -> Snapshot {
        let oldest = self.0.lock().front().copied();
        oldest.filter(|(at, _)| at.elapsed() >= LONGEST_DELAY).map_or(Snapshot(0), |(_, snapshot)| snapshot)
    }
}

impl Peer {
    /// The snapshot that the first statement on a connection counts as sent after. For later ones see [`Self::heard_of`].
    pub fn heard_of_long_ago(&self) -> Snapshot {
        self.0.heard.long_ago()
    }

    /// Has the catalog look at what was done between the two snapshots.
    pub(crate) async fn vet(
        &self,
        change: Undated,
        sent_after: Snapshot,
        arrived: Asked,
    ) -> Result<(), Error> {
        if sent_after >= arrived.at {
            return Ok(());
        }
        match self.change(arrived, Command::Vet { change, sent_after }).await? {
            (_, Outcome::Done) => Ok(()),
            _ => Err(Error::MayBeLate),
        }
    }
}

/// Whether it deletes rows for good, or lets that begin.
pub(crate) fn is_final(statement: &Statement) -> bool {
    match statement {
        Statement::DropTable { purge, .. } => *purge,
        Statement::Trash(order) => !matches!(order, TrashOrder::Undrop { .. }),
        _ => false,
    }
}

/// What a statement's connection tells of its age.
#[derive(Clone, Copy, Debug)]
pub enum Sent {
    /// After a reply that its sender got at this snapshot.
    After(Snapshot),
    /// It may have waited before its connection was opened. Holds [`Peer::heard_of_long_ago`] as of the opening.
    First(Snapshot),
}

impl Sent {
    /// The snapshot that an append or an `INSERT` counts as sent after.
    pub fn date_of_rows(self) -> Snapshot {
        match self {
            Self::After(snapshot) => snapshot,
            // Nothing takes rows back, so they count as of any age.
            Self::First(_) => Snapshot(0),
        }
    }

    /// The snapshot that the change counts as sent after.
    pub(crate) fn date_of(self, change: &Undated) -> Snapshot {
        match (self, change) {
            // It hides rows without an error, so nobody may notice while the trash has them.
            (Self::First(_), Undated::SetRetention { .. }) => Snapshot(0),
            (Self::After(snapshot) | Self::First(snapshot), _) => snapshot,
        }
    }
}

/// `None` for a statement that could undo nothing.
pub(crate) fn undated(statement: &Statement, view: &View) -> Option<Undated> {
    let addition = |relation: Option<&String>, rollup: Option<&String>, to| Undated::Addition {
        relation: relation.cloned(),
        rollup: rollup.cloned(),
        to,
    };
    Some(match statement {
        Statement::DropTable { name, cascade, .. } => {
            Undated::DropTable { table: view.table(name)?.id, cascade: *cascade }
        }
        Statement::DropView { name, .. } => Undated::DropView(view.sql_view(name)?.id),
        Statement::AlterTable { name, change: Alteration::Retention(period), .. } => {
            Undated::SetRetention { table: view.table(name)?.id, period: (*period)? }
        }
        Statement::CreateView { view, or_replace: true } => Undated::ReplaceView(Box::new(view.clone())),
        Statement::CreateView { view, .. } => {
            addition(Some(&view.name), None, view.reads.iter().map(|&(id, _)| id).collect())
        }
        Statement::CreateTable { name, .. }
        | Statement::Store(Store { target: Target::New { name, .. }, .. }) => {
            addition(Some(name), None, Vec::new())
        }
        Statement::CreateRollup { name, job, .. } => addition(None, Some(name), vec![job.table]),
        Statement::AlterTable { name, .. } => addition(None, None, vec![view.table(name)?.id]),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_first_request_counts_as_a_minute_old_and_as_older_at_a_peer_that_has_just_started() {
        let heard = Heard::default();
        for second in 0..200u64 {
            heard.note(Snapshot(1000 + second));
            assert_eq!(heard.long_ago().0, second.checked_sub(60).map_or(0, |then| 1000 + then));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(heard.0.lock().len(), 61);
    }
}
