//! How long each table keeps its rows, and how far they have been deleted, as every peer notes it on disk.
//!
//! A recovery may give up the entry that made a retention longer, and the old one would then delete kept rows at once.
//! It may also give up an entry on whose word members have deleted rows, which would then count as lost.
//! So it asks the peers what they had heard.
//!
//! A wrong period only holds a retention, but a wrong floor would delete rows. So a floor counts only if the history
//! in which it was noted surely has the last kept entry. Its table is then the kept one, and the kept rows under it expired there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use format::{Kind, Undecodable, carry, files, recast, v22};
use futures::future::join_all;
use layout::log::{EntryId, TermEnds};
use layout::{Snapshot, TableId};
use net::{PeerId, Request};
use records::{Floor, State, View};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Recovery;

const FILE: Kind<Periods> = Kind { name: "periods", version: 23, upgrade: Periods::upgrade };
const ASK_LIMIT: Duration = Duration::from_secs(3);

/// As of one snapshot. A table in which nothing expires has `Duration::MAX`, unless it never had a retention.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Periods {
    snapshot: Snapshot,
    /// The entries that led to the floors, if there are any.
    history: Option<(EntryId, TermEnds)>,
    floors: BTreeMap<TableId, Floor>,
    by_table: BTreeMap<TableId, Duration>,
}

impl Periods {
    fn upgrade(version: u32, payload: &[u8]) -> Result<Periods, Undecodable> {
        let v22::Periods { snapshot, history, floors, by_table } = v22::read(version, payload)?;
        let (snapshot, floors, by_table) = carry((snapshot, floors, by_table))?;
        Ok(Periods { snapshot, history: recast(history)?, floors, by_table })
    }

    fn of(view: &View) -> Periods {
        let periods = view.retentions().map(|(table, it)| (table, it.in_force().unwrap_or(Duration::MAX)));
        let deleted = view.retentions().filter(|(_, it)| it.floor > i64::MIN);
        let floors = BTreeMap::from_iter(
            deleted.map(|(table, it)| (table, Floor { time: it.floor, expired_by: it.expired_by })),
        );
        let history = view.last().filter(|_| !floors.is_empty()).map(|last| (last, view.term_ends().clone()));
        Periods { snapshot: view.snapshot(), history, floors, by_table: periods.collect() }
    }

    /// Without its history, and without the floors unless that has `kept`.
    fn for_recovery_from(mut self, kept: EntryId) -> Periods {
        if !self.history.take().is_some_and(|(last, ends)| ends.has(last, kept)) {
            self.floors.clear();
        }
        self
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TellPeriods {
    kept: EntryId,
}

impl Request for TellPeriods {
    /// By the peer's disk, and by its view.
    type Reply = [Periods; 2];
    const NAME: &'static str = "catalog.tell_periods";
}

impl Recovery {
    pub async fn keep_periods(self: Arc<Self>) {
        let (mut views, mut saved) = (self.views.watch(), self.saved_periods().await);
        loop {
            // A period that has changed and changed back is news too: a recovery may keep only the first change.
            let is_news = |view: &Arc<View>| {
                let Periods { by_table, floors, .. } = Periods::of(view);
                let may_have_changed = !by_table.is_empty() && self.views.periods_since() > saved.snapshot;
                view.snapshot() > saved.snapshot
                    && (by_table != saved.by_table || floors != saved.floors || may_have_changed)
            };
            let Ok(periods) = views.wait_for(is_news).await.map(|view| Periods::of(&view)) else { return };
            let disk = self.link.host.disk().clone();
            match self
                .link
                .host
                .blocking(move || files::replace(&*disk, FILE, [&periods]).map(|_| periods))
                .await
            {
                Ok(periods) => saved = periods,
                Err(error) => {
                    tracing::warn!(%error, "cannot save the tables' retentions");
                    sleep(files::WRITE_AGAIN).await;
                }
            }
        }
    }

    /// Fails if the file is another version's, which must not be written over. A file that cannot be read counts as lost.
    pub async fn check_saved_periods(&self) -> std::io::Result<()> {
        let disk = self.link.host.disk().clone();
        let check = move || files::parse(&files::read_bytes(&*disk, FILE.name).unwrap_or_default(), FILE);
        self.link.host.blocking(check).await.map(drop)
    }

    async fn saved_periods(&self) -> Periods {
        let disk = self.link.host.disk().clone();
        self.link.host.blocking(move || files::read(&*disk, FILE).ok()?.pop()).await.unwrap_or_default()
    }

    pub async fn answer_tell_periods(
        self: Arc<Self>,
        _: PeerId,
        TellPeriods { kept }: TellPeriods,
    ) -> Option<[Periods; 2]> {
        Some(
            [self.saved_periods().await, Periods::of(&self.views.view())]
                .map(|it| it.for_recovery_from(kept)),
        )
    }

    /// What `peers` have noted after the `kept` entry.
    pub async fn noted_since(&self, kept: EntryId, peers: impl Iterator<Item = PeerId>) -> Noted {
        let replies = join_all(
            peers.map(|peer| self.link.within(ASK_LIMIT, self.link.call(peer, TellPeriods { kept }))),
        )
        .await;
        let notes = replies.into_iter().flatten().flatten().flatten();
        Noted(notes.filter(|it| it.snapshot.0 > kept.index).collect())
    }
}

pub(crate) struct Noted(Vec<Periods>);

impl Noted {
    /// The tables whose retention is known to have become longer than in the `kept` state.
    pub fn lengthened(&self, kept: &State) -> BTreeSet<TableId> {
        let period = |table| kept.common.retentions.get(table)?.period;
        let periods = self.0.iter().flat_map(|it| &it.by_table);
        let longer = periods.filter(|&(table, &new)| period(table).is_some_and(|old| new > old));
        longer.map(|(&table, _)| table).collect()
    }

    /// The furthest of each table that has its time column in the `kept` state.
    pub fn floors(&self, kept: &State) -> BTreeMap<TableId, Floor> {
        let mut furthest = BTreeMap::new();
        for (&table, &floor) in self.0.iter().flat_map(|it| &it.floors) {
            let known: &mut Floor = furthest.entry(table).or_insert(floor);
            if floor.time > known.time {
                *known = floor;
            }
        }
        furthest
            .retain(|table, _| kept.common.tables.get(table).is_some_and(|it| it.schema.time().is_some()));
        furthest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layout::log::{Leader, Process};

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(FILE);
        format::shape::check_upgrade::<v22::Periods, _>(v22::VERSION, FILE);
    }

    #[test]
    fn a_floor_counts_only_if_its_history_surely_has_the_kept_entry() {
        let entry = |term, index, process| EntryId {
            leader: Leader { term, peer: 0 },
            index,
            process: Process(process),
        };
        let (mut ends, last) = (TermEnds::default(), entry(3, 30, 3));
        ends.advance(entry(1, 10, 1), entry(2, 11, 2));
        ends.advance(entry(2, 20, 2), entry(3, 21, 3));
        let floors = BTreeMap::from([(TableId(1), Floor { time: 5, expired_by: Duration::ZERO })]);
        let note = Periods { history: Some((last, ends)), floors, ..Periods::default() };
        let counts = |kept| !note.clone().for_recovery_from(kept).floors.is_empty();
        assert!(counts(entry(2, 15, 2)) && counts(entry(3, 25, 3)));
        assert!(!counts(entry(2, 25, 2)), "the kept log went on where the note's had another leader");
        assert!(!counts(entry(3, 25, 4)), "the same voter won the same term after a restore");
        assert!(!counts(entry(1, 5, 1)), "the note does not go back so far");
        assert!(!counts(entry(3, 31, 3)), "the note is older");
    }
}
