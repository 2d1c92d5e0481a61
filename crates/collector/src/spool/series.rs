//! Asks the catalog what a [`Route`] needs to know, and keeps where a listener's last orderly stop has left its series.

use std::collections::BTreeMap;

use format::Kind;
use layout::Table;
use peer::{Envelope, Error, Generation, Note};

use super::route::{Append, Claim, Fate, Found, Route, Search};
use super::{Lane, Name, Spool};
use crate::saved::{self, SavedFile};

/// See [`super::route::Claim::new`]. It stays true on any copy of the disk.
pub const LEFT_AT: Kind<Name> = Kind::first("left-at", 1);

impl Spool {
    /// What went to a dropped table of this name is stored too.
    pub(super) async fn note_of(&self, table: &Table, series: u64) -> Result<Note, Error> {
        self.peer.note_by_name(table, self.peer.producer_of_listener(series)).await
    }

    /// Appends no rows. `false` if the sequence is taken, unless that was done with this `token`.
    pub async fn take(&self, table: &Table, append: Append, token: u64) -> Result<bool, Error> {
        self.peer.take_sequence(table, &self.envelope(append), token).await
    }

    /// A route of this process's own for what is missing of so many `records` from `first` on. `None` if nothing is.
    pub async fn take_over(
        &self,
        table: &Table,
        first: Name,
        records: u64,
        token: u64,
    ) -> Result<Option<Route>, Error> {
        let mut search = Search::new(first, records);
        loop {
            match search.read(self.note_of(table, search.series).await?) {
                Found::AllStored => return Ok(None),
                Found::Sequel => {}
                Found::MustEnd(append) => _ = self.take(table, append, token).await?,
                Found::Unclaimed(Claim { append, route }) => {
                    if self.take(table, append, token).await? {
                        return Ok(Some(route));
                    }
                }
            }
        }
    }

    /// Those of these `attempts` that will never be committed. Nobody may be sending them any more.
    ///
    /// A note says the same of an attempt that a recovery has given up, whose records nobody has left to send again. So after any
    /// recovery, an attempt has failed only if another has stored its records.
    pub(super) async fn failed_of(&self, table: &Table, attempts: &[Name]) -> Result<Vec<Name>, Error> {
        let (mut notes, mut failed) = (BTreeMap::new(), Vec::new());
        for &attempt in attempts {
            loop {
                let note = match notes.get(&attempt.series) {
                    Some(&note) => note,
                    None => self.note_of(table, attempt.series).await?,
                };
                notes.insert(attempt.series, note);
                match Fate::of(attempt, note) {
                    Fate::Committed => {}
                    Fate::Never if self.peer.recovered_at() == 0 => failed.push(attempt),
                    Fate::Never | Fate::Unknown => {
                        failed.extend(self.is_superseded(table, attempt).await?.then_some(attempt));
                    }
                    Fate::MustEnd(append) => {
                        self.take(table, append, self.peer.host().random()).await?;
                        notes.remove(&attempt.series);
                        continue;
                    }
                }
                break;
            }
        }
        Ok(failed)
    }

    /// Whether a sequel has stored the first record of this `attempt`.
    async fn is_superseded(&self, table: &Table, attempt: Name) -> Result<bool, Error> {
        let mut search = Search::new(attempt, 1);
        loop {
            match search.read(self.note_of(table, search.series).await?) {
                Found::AllStored => return Ok(true),
                Found::Sequel => {}
                Found::MustEnd(_) | Found::Unclaimed(_) => return Ok(false),
            }
        }
    }

    pub fn envelope(&self, Append { name, note }: Append) -> Envelope {
        let producer = Some((self.peer.producer_of_listener(name.series), name.sequence));
        Envelope { producer, generation: Some(Generation { number: 0, note }), ..Envelope::default() }
    }
}

impl Lane {
    /// Call it only when the lane can get no more records.
    pub async fn save_its_end(&self, file: &SavedFile) {
        let end = self.backlog.borrow().end();
        if let Some((end, writer)) = end.zip(file.writer()) {
            writer.replace(saved::first_record(LEFT_AT, &end));
            file.settle().await;
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_end_of_a_run_keeps_its_shape() {
        format::shape::check(super::LEFT_AT);
    }
}
