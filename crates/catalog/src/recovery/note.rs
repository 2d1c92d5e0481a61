//! What every peer notes of the catalog's orders to delete: each table's floor, which tables are left, and where each recovery cut the log.
//!
//! A recovery may go on from a log that lacks such an order, and the deleted stripes would then be listed for good. So it
//! asks the peers what they have noted. The note lies outside `catalog/`, since it must last as long as the fragments do.
//!
//! A wrong note would take rows away. So a floor or a purge counts only if the history in which it was noted shares the last
//! kept entry, or that entry's writer. A cut counts only for a log that has the very entry at which it was made.
//!
//! A history that a restore has abandoned shares that entry too, and its deleted rows are back. But a stripe outlasts four deletions,
//! and each member notes before it deletes. So a deletion is repeated only if more than four peers have noted it.
//! A peer replaces such a note as soon as it has a view of the restored catalog, and until then its cuts need five too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use format::{Kind, files, v22};
use futures::{StreamExt, stream};
use layout::log::{EntryId, TermEnds};
use layout::{PARITY, Snapshot, TableId};
use net::{PeerId, Request};
use records::{Cuts, Floor, State, View};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Recovery;

const FILE: Kind<Note> = Kind::first("recovery/note", 23);
/// Catalog 22 had the floors here. They serve a recovery that is run before the upgraded peers have had a view.
const OLD_FILE: Kind<v22::Periods> = Kind::first("periods", v22::VERSION);
/// As of the note or later.
const LOOKUPS: Kind<Lookups> = Kind::first("recovery/lookups", 23);
const ASK_LIMIT: Duration = Duration::from_secs(3);
/// A disk that is too full for the note must still be able to delete.
const WRITE_LIMIT: Duration = Duration::from_secs(3);

/// As of one snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Note {
    snapshot: Snapshot,
    /// The entries that led to it.
    history: Option<(EntryId, TermEnds)>,
    floors: BTreeMap<TableId, Floor>,
    /// Those that have not been purged. Catalog 22 did not note them.
    tables: Option<BTreeSet<TableId>>,
    cuts: Cuts,
}

/// What was deleted in a lost end.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Deleted {
    floors: Vec<(TableId, Floor)>,
    /// Of the tables at the kept entry, in use or in the trash.
    purged: Vec<TableId>,
}

impl Deleted {
    /// What more peers have noted than a stripe can do without. Each of `notes` is one peer's.
    fn beyond_repair(notes: Vec<Deleted>) -> Deleted {
        let (mut floors, mut purges) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
        for mut note in notes {
            note.floors.sort_by_key(|(_, floor)| (floor.time, floor.expired_by));
            for (table, furthest) in BTreeMap::from_iter(note.floors) {
                floors.entry(table).or_default().push(furthest);
            }
            BTreeSet::from_iter(note.purged).into_iter().for_each(|it| *purges.entry(it).or_default() += 1);
        }
        let reached = |(table, mut floors): (TableId, Vec<Floor>)| {
            floors.sort_by_key(|floor| (floor.time, floor.expired_by));
            Some((table, floors.into_iter().nth_back(PARITY)?))
        };
        Deleted {
            floors: floors.into_iter().filter_map(reached).collect(),
            purged: purges.into_iter().filter(|&(_, peers)| peers > PARITY).map(|(table, _)| table).collect(),
        }
    }

    /// Makes the recovered `state` forget the same. A floor holds only for a table that still has its time column.
    pub fn repeat_in(mut self, state: &mut State) {
        let stored = |id| state.common.tables.get(&id).or(state.common.trash.get(&id).map(|it| &it.table));
        self.floors.retain(|&(table, _)| stored(table).is_some_and(|it| it.schema.time().is_some()));
        self.floors.into_iter().for_each(|(table, floor)| state.keep_floor(table, floor));
        self.purged.into_iter().for_each(|table| state.keep_purged(table));
    }
}

impl FromIterator<Deleted> for Deleted {
    fn from_iter<I: IntoIterator<Item = Deleted>>(parts: I) -> Deleted {
        let (floors, purged): (Vec<_>, Vec<_>) = parts.into_iter().map(|it| (it.floors, it.purged)).unzip();
        Deleted { floors: floors.concat(), purged: purged.concat() }
    }
}

impl Note {
    fn of(view: &View) -> Note {
        let history = view.last().map(|last| (last, view.term_ends().clone()));
        let tables =
            Some(view.tables().chain(view.trash().map(|it| &it.table)).map(|table| table.id).collect());
        Note { snapshot: view.snapshot(), history, floors: view.floors(), tables, cuts: view.cuts() }
    }

    fn of_old(v22::Periods { snapshot, history, floors, .. }: v22::Periods) -> Option<Note> {
        let (snapshot, history, floors) = format::carry((snapshot, history, floors)).ok()?;
        Some(Note { snapshot, history, floors, ..Note::default() })
    }

    fn is_behind(&self, view: &View) -> bool {
        view.snapshot() > self.snapshot && (view.floors() != self.floors || view.cuts() != self.cuts)
    }

    fn deleted_after(self, TellDeleted { kept, trash }: &TellDeleted) -> Deleted {
        let shares_history = self.history.is_some_and(|(last, ends)| ends.has(last, *kept))
            || self.cuts.entries.iter().any(|cut| cut.writer() == kept.writer() && cut.index >= kept.index);
        if !shares_history || self.snapshot.0 <= kept.index {
            return Deleted::default();
        }
        let is_gone = |table: &TableId| self.tables.as_ref().is_some_and(|left| !left.contains(table));
        Deleted {
            purged: trash.iter().copied().filter(is_gone).collect(),
            floors: Vec::from_iter(self.floors),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TellDeleted {
    kept: EntryId,
    /// The tables that may have been purged since.
    trash: Vec<TableId>,
}

impl Request for TellDeleted {
    type Reply = Deleted;
    const NAME: &'static str = "catalog.tell_deleted";
}

/// A look-up table's id also goes when it is replaced and that version is purged. Its name and its views must then stay.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TellDroppedLookups {
    kept: EntryId,
    tables: BTreeMap<TableId, String>,
}

impl Request for TellDroppedLookups {
    type Reply = Vec<TableId>;
    const NAME: &'static str = "catalog.tell_dropped_lookups";
}

/// The look-up tables in use or in the trash.
#[derive(PartialEq, Serialize, Deserialize)]
struct Lookups {
    names: BTreeSet<String>,
    /// The tables that they have replaced, directly or not. It lacks none that was replaced after `since`.
    replaced: BTreeSet<TableId>,
    since: Snapshot,
}

fn lookups_of(view: &View) -> Lookups {
    let tables = view.tables().chain(view.trash().map(|it| &it.table));
    let tables = Vec::from_iter(tables.filter(|table| table.schema.is_lookup()));
    let (replaced, since) =
        view.replaced_by(tables.iter().filter(|it| !records::is_draft(it)).map(|it| it.id));
    Lookups { names: tables.iter().map(|table| table.name.clone()).collect(), replaced, since }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TellCuts;

impl Request for TellCuts {
    type Reply = Cuts;
    const NAME: &'static str = "catalog.tell_cuts";
}

impl Recovery {
    /// Whether the note is from before the last restore, and the view is from after it and does not show the note's last entry.
    pub(super) fn is_abandoned(&self, note: &Note, view: &View) -> bool {
        let is_restored = |entry: EntryId| self.link.net.incarnation().has_term(entry.leader.term);
        note.history.as_ref().zip(view.last()).is_some_and(|(&(noted, _), last)| {
            !is_restored(noted) && is_restored(last) && !view.term_ends().has(last, noted)
        })
    }

    /// See [`crate::Catalog::outlive_abandoned_notes`].
    pub async fn outlive_abandoned_note(&self) {
        _ = self.note.subscribe().wait_for(|note| !self.is_abandoned(note, &self.views.view())).await;
    }

    pub async fn keep_note(self: Arc<Self>) {
        let disk = self.link.host.disk().clone();
        self.link.host.blocking(move || files::hold_place(&*disk, FILE.name)).await;
        let (mut views, mut wanted) = (self.views.watch(), self.note_wanted.subscribe());
        loop {
            let saved = self.note.borrow().clone();
            tokio::select! {
                biased;
                _ = views.wait_for(|view| saved.is_behind(view) || self.is_abandoned(&saved, view)) => {}
                _ = wanted.wait_for(|&wanted| wanted > saved.snapshot) => {}
            }
            let (view, disk) = (self.views.view(), self.link.host.disk().clone());
            let is_abandoned = self.is_abandoned(&saved, &view);
            let write = move || {
                if is_abandoned {
                    super::cuts::forget_all_but(&*disk, &view)?;
                }
                let (note, lookups) = (Note::of(&view), [lookups_of(&view)]);
                if !files::read(&*disk, LOOKUPS).is_ok_and(|saved| saved == lookups) {
                    files::replace(&*disk, LOOKUPS, &lookups)?;
                }
                files::replace(&*disk, FILE, [&note]).map(|_| note)
            };
            match self.link.host.blocking(write).await {
                Ok(note) => drop(self.note.send_replace(note)),
                Err(error) => {
                    tracing::warn!(%error, "cannot note how far rows have been deleted");
                    sleep(files::WRITE_AGAIN).await;
                }
            }
        }
    }

    /// See [`crate::Catalog::note_deletions`].
    pub async fn await_note(&self) {
        let view = self.views.view();
        self.note_wanted.send_modify(|wanted| *wanted = view.snapshot().max(*wanted));
        let is_noted = |note: &Note| note.snapshot >= view.snapshot() && !self.is_abandoned(note, &view);
        _ = timeout(WRITE_LIMIT, self.note.subscribe().wait_for(is_noted)).await;
    }

    /// Fails if the file is another version's, which must not be written over. A file that cannot be read counts as lost.
    pub async fn load_note(&self) -> std::io::Result<()> {
        let disk = self.link.host.disk().clone();
        let check = move || {
            let bytes = |name| files::read_bytes(&*disk, name).unwrap_or_default();
            files::parse(&bytes(OLD_FILE.name), OLD_FILE).and(files::parse(&bytes(FILE.name), FILE))
        };
        self.note.send_replace(self.link.host.blocking(check).await?.records.pop().unwrap_or_default());
        Ok(())
    }

    pub(super) async fn read<T: serde::de::DeserializeOwned + Send + 'static>(
        &self,
        file: Kind<T>,
    ) -> Option<T> {
        let disk = self.link.host.disk().clone();
        self.link.host.blocking(move || files::read(&*disk, file).ok()?.pop()).await
    }

    /// By its disk, and by its view.
    async fn own_notes(&self) -> impl Iterator<Item = Note> {
        let saved = match self.read(FILE).await {
            None => self.read(OLD_FILE).await.and_then(Note::of_old),
            saved => saved,
        };
        let view = self.views.view();
        saved.filter(|note| !self.is_abandoned(note, &view)).into_iter().chain([Note::of(&view)])
    }

    pub async fn tell_deleted(self: Arc<Self>, _: PeerId, asked: TellDeleted) -> Option<Deleted> {
        Some(self.own_notes().await.map(|note| note.deleted_after(&asked)).collect())
    }

    pub async fn tell_dropped_lookups(
        self: Arc<Self>,
        _: PeerId,
        asked: TellDroppedLookups,
    ) -> Option<Vec<TableId>> {
        let (note, Lookups { names, replaced, since }) = (self.read(FILE).await?, self.read(LOOKUPS).await?);
        let is_dropped = |(id, name): &(TableId, String)| {
            !names.contains(name) || since.0 <= asked.kept.index && !replaced.contains(id)
        };
        let trash = asked.tables.into_iter().filter(is_dropped).map(|(id, _)| id).collect();
        Some(note.deleted_after(&TellDeleted { kept: asked.kept, trash }).purged)
    }

    pub async fn tell_cuts(self: Arc<Self>, _: PeerId, _: TellCuts) -> Option<Cuts> {
        Some(self.own_notes().await.map(|note| note.cuts).fold(Cuts::default(), Cuts::union))
    }

    /// Asks `peers`, and all others that the search for logs has reached.
    pub(super) async fn ask_all<R: Request + Clone + Sync>(
        &self,
        peers: impl Iterator<Item = PeerId>,
        request: R,
    ) -> Vec<R::Reply> {
        let replies = self.replies_of(self.and_connected(peers), request).await;
        replies.into_iter().map(|(_, reply)| reply).collect()
    }

    pub(super) fn and_connected(&self, peers: impl Iterator<Item = PeerId>) -> impl Iterator<Item = PeerId> {
        peers.chain(Vec::from_iter(self.link.net.connected().into_iter().map(|(peer, _)| peer)))
    }

    pub(super) async fn replies_of<R: Request + Clone + Sync>(
        &self,
        peers: impl Iterator<Item = PeerId>,
        request: R,
    ) -> Vec<(PeerId, R::Reply)> {
        let request = &request;
        let ask = |peer| async move {
            Some((peer, self.link.within(ASK_LIMIT, self.link.call(peer, request.clone())).await.ok()??))
        };
        let replies = stream::iter(BTreeSet::from_iter(peers)).map(ask);
        let replies: Vec<_> = replies.buffer_unordered(super::search::MOST_AT_ONCE).collect().await;
        replies.into_iter().flatten().collect()
    }

    /// `kept` is the last entry of `state`.
    pub async fn noted_deletions(
        &self,
        state: &State,
        kept: EntryId,
        peers: impl Iterator<Item = PeerId> + Clone,
    ) -> Deleted {
        let (lookups, logs): (Vec<_>, Vec<_>) =
            state.common.tables.values().partition(|it| it.schema.is_lookup());
        let trash = state.common.trash.keys().copied().chain(logs.iter().map(|it| it.id)).collect();
        let tables = BTreeMap::from_iter(lookups.iter().map(|it| (it.id, it.name.clone())));
        let mut notes = self.ask_all(peers.clone(), TellDeleted { kept, trash }).await;
        if !tables.is_empty() {
            let dropped = self.ask_all(peers, TellDroppedLookups { kept, tables }).await;
            notes.extend(dropped.into_iter().map(|purged| Deleted { purged, floors: Vec::new() }));
        }
        Deleted::beyond_repair(notes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layout::log::{Leader, Process};

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(FILE);
        format::shape::check(LOOKUPS);
        format::shape::check(super::super::cuts::FILE);
    }

    #[test]
    fn a_deletion_is_repeated_only_as_far_as_five_peers_have_noted_it() {
        let repeated = |times: &[i64]| {
            // By its disk and by its view.
            let twice = |&time: &i64| Deleted {
                floors: vec![(TableId(1), Floor { time, expired_by: Duration::ZERO }); 2],
                purged: vec![TableId(2); 2],
            };
            let deleted = Deleted::beyond_repair(times.iter().map(twice).collect());
            (Vec::from_iter(deleted.floors.iter().map(|(_, floor)| floor.time)), deleted.purged)
        };
        assert_eq!(repeated(&[9, 9, 9, 9]), (vec![], vec![]));
        assert_eq!(repeated(&[9, 3, 9, 5, 9, 9]), (vec![5], vec![TableId(2)]));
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
        let note = Note {
            snapshot: Snapshot(30),
            history: Some((last, ends)),
            floors,
            tables: Some([TableId(1), TableId(2)].into()),
            ..Note::default()
        };
        let counts_in = |note: Note, kept| {
            let deleted = note.deleted_after(&TellDeleted { kept, trash: vec![TableId(2), TableId(3)] });
            assert_eq!(deleted.purged, vec![TableId(3); deleted.floors.len()]);
            !deleted.floors.is_empty()
        };
        let counts = |kept| counts_in(note.clone(), kept);
        assert!(counts(entry(2, 15, 2)) && counts(entry(3, 25, 3)));
        assert!(!counts(entry(2, 25, 2)), "the kept log went on where the note's had another leader");
        assert!(!counts(entry(3, 25, 4)), "the same voter won the same term after a restore");
        assert!(!counts(entry(1, 5, 1)), "the note does not go back so far");
        assert!(!counts(entry(3, 31, 3)), "the note is older");

        let cuts = Cuts { entries: [entry(1, 8, 1)].into_iter().collect(), ..Cuts::default() };
        let counts = |kept| counts_in(Note { cuts: cuts.clone(), ..note.clone() }, kept);
        assert!(counts(entry(1, 5, 1)), "a second recovery goes back to before the first");
        assert!(!counts(entry(1, 5, 9)) && !counts(entry(1, 9, 1)));
    }
}
