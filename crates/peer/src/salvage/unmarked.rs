//! Giving editions and batches to the [`Unmarked`] rows of a survey, so that `plan` can take them like any others.
//!
//! - **No value is wrong.** In one history columns and labels only grow. So a definition from after the rows decodes them. An earlier
//!   one does if all ten slices have no column or label that it lacks. A stand-in looks at each slice whose holder is out.
//! - **No append is taken twice.** Of the pieces with the same symbols one is taken, and none if a stripe has those symbols.
//!
//! An upgraded peer notes the definitions and its stripes' tables, and a recovery notes the definitions that it kept.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{GAP, Recovered, View};
use futures::{StreamExt, stream};
use layout::{DATA, Digest, Slot, Snapshot, StripeId, Table, TableId};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use store::{BatchId, Definition, Provenance, SealedAppend, Traces, Unmarked};

use super::survey::{Holders, Survey};
use crate::Peer;

const CHECKS_AT_ONCE: usize = 8;
/// Each of its laps has ten peers read a fragment in turn.
const LONGEST_CHECK: Duration = Duration::from_secs(120);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Examine {
    wanted: BTreeSet<Unmarked>,
    tables: BTreeMap<StripeId, TableId>,
    offered: Vec<Definition>,
    /// Asks for the digests in the stripes that may have taken appends since then.
    sealed_since: Option<Snapshot>,
}

#[derive(Serialize, Deserialize)]
struct Examined {
    traces: BTreeMap<Unmarked, Traces>,
    /// Of the wanted fragments, as far as this peer has noted them.
    tables: BTreeMap<StripeId, TableId>,
    sealed: Vec<(Digest, SealedAppend)>,
}

impl Request for Examine {
    type Reply = Examined;
    const NAME: &'static str = "peer.examine_unmarked";
}

type Answers = BTreeMap<PeerId, Examined>;

/// A definition that decodes some rows as far as their holders can tell.
struct Fit<'a> {
    table: &'a Table,
    /// Those who have answered.
    holders: BTreeMap<Slot, PeerId>,
    /// Whether a slot without a holder may have a label that the definition lacks.
    may_lack_labels: bool,
}

/// The first of the `offered` definitions that fits. The later ones of its history have no more labels.
fn fit<'a>(
    view: &View,
    offered: &'a [Definition],
    answers: &Answers,
    rows: Unmarked,
    holders: &Holders,
) -> Option<Fit<'a>> {
    let told =
        |(&peer, &slot): (&PeerId, &Slot)| Some((slot, (peer, answers.get(&peer)?.traces.get(&rows)?)));
    let traces = BTreeMap::from_iter(holders.iter().filter_map(told));
    let written = traces.values().next()?.1.written;
    let fits = |&(place, Definition { snapshot, .. }): &(usize, &Definition)| {
        // Each recovery leaps to another multiple of `GAP`.
        let is_one_history = snapshot.0 / GAP == written.0 / GAP
            || *snapshot == view.snapshot() && *snapshot >= written && !view.has_lost(written);
        is_one_history
            && (*snapshot >= written || traces.len() >= DATA)
            && traces.values().all(|(_, it)| it.fits.get(place) == Some(&true))
    };
    let (_, Definition { snapshot, table }) = offered.iter().enumerate().find(fits)?;
    let shows_labels = |slot| table.schema.columns().iter().any(|it| table.shows_labels(slot, it));
    let is_hidden = |slot| !traces.contains_key(&slot) && shows_labels(slot);
    let may_lack_labels = *snapshot < written && Slot::all().any(is_hidden);
    let holders = traces.into_iter().map(|(slot, (peer, _))| (slot, peer)).collect();
    Some(Fit { table, holders, may_lack_labels })
}

/// The rows that lack an edition, with their holders.
fn unmarked(survey: &Survey) -> impl Iterator<Item = (Unmarked, &Holders)> {
    let pieces = survey.pieces.iter().filter(|(_, (piece, _))| piece.provenance.is_none());
    let fragments = survey.fragments.iter().filter(|(_, (fragment, _))| fragment.edition.is_none());
    let pieces = pieces.map(|(&append, (_, holders))| (Unmarked::Piece(append), holders));
    pieces.chain(fragments.map(|(&name, (_, holders))| (Unmarked::Fragment(name), holders)))
}

/// Stand-ins have found no unknown label in the `checked` rows.
fn mark(
    view: &View,
    survey: &mut Survey,
    Examine { offered, tables, .. }: &Examine,
    answers: &Answers,
    checked: &BTreeSet<Unmarked>,
) {
    let edition_of = |rows, holders: &Holders| {
        let fit = fit(view, offered, answers, rows, holders)?;
        (!fit.may_lack_labels || checked.contains(&rows)).then(|| fit.table.edition())
    };
    for (&name, (fragment, holders)) in &mut survey.fragments {
        let found = || edition_of(Unmarked::Fragment(name), holders);
        fragment.edition = fragment.edition.take().or_else(found);
    }
    let awaited = view.peers_of(view.cell()).filter(|peer| peer.up || !peer.draining);
    let silent = awaited.filter(|peer| !answers.contains_key(&peer.id)).count();
    let entries = view.unsealed_stripes().filter_map(|stripe| stripe.entries(0)).flatten();
    let listed = BTreeSet::from_iter(entries.map(|entry| entry.append));
    let (mut appends, mut seen) = (Vec::from_iter(survey.pieces.keys().copied()), BTreeSet::new());
    appends.sort_by_key(|append| Reverse((listed.contains(append), survey.pieces[append].1.len())));
    // A salvaged stripe's table is a new one, and does not say where its rows were sent.
    let table_of = |it: &SealedAppend| {
        view.stripe(it.stripe)
            .filter(|it| Some(it.first) < view.recovered_at())
            .map(|it| it.table)
            .or(tables.get(&it.stripe).copied())
    };
    let mut sealed = BTreeMap::<Digest, BTreeSet<SealedAppend>>::new();
    for &(digest, append) in answers.values().flat_map(|it| &it.sealed) {
        sealed.entry(digest).or_default().insert(append);
    }
    for append in appends {
        let rows = Unmarked::Piece(append);
        let traces = answers.values().find_map(|it| it.traces.get(&rows));
        let Some(&Traces { table, written, digests: Some(digests), .. }) = traces else { continue };
        // The others may be retries, or appends of the same rows. So they stay counted as undecodable.
        if !seen.insert((table, digests)) {
            continue;
        }
        // One slot has too few bits of the rows to tell them from others, and any ten have all.
        let mut sealers = BTreeMap::<SealedAppend, usize>::new();
        digests
            .iter()
            .filter_map(|it| sealed.get(it))
            .flatten()
            .for_each(|&it| *sealers.entry(it).or_default() += 1);
        sealers
            .retain(|it, slots| *slots + silent >= DATA && table_of(it).is_none_or(|other| other == table));
        let is_this_one = |(it, &slots): (&SealedAppend, &usize)| {
            slots >= DATA && table_of(it).is_some() && written < it.snapshot
        };
        if sealers.iter().any(is_this_one) {
            survey.pieces.remove(&append);
        } else if let Some((piece, holders)) =
            survey.pieces.get_mut(&append).filter(|_| sealers.is_empty() && silent < DATA)
        {
            let batch = BatchId(digests.iter().fold(Digest(table.0), |all, it| all.mix(it.0)).0);
            let edition = edition_of(rows, holders);
            piece.provenance = edition.map(|edition| Provenance { batch, edition: Arc::new(edition) });
        }
    }
}

impl Peer {
    pub(super) fn serve_unmarked(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, request| peer.clone().examine(request));
    }

    async fn examine(self, Examine { wanted, tables, offered, sealed_since }: Examine) -> Examined {
        let (store, view) = (&self.0.store, self.0.catalog.view());
        let noted = store.noted_tables().await;
        let noted = wanted.iter().filter_map(|rows| match rows {
            Unmarked::Fragment(name) => Some((name.id, *noted.get(&name.id)?)),
            Unmarked::Piece(_) => None,
        });
        let mut stripes = store.stripes();
        stripes.retain(|&id| {
            let is_sought = view.salvages_after(id).is_some();
            sealed_since.is_some_and(|since| is_sought || view.stripe(id).is_none_or(|it| it.last >= since))
        });
        let (noted, sealed) = (noted.collect(), store.sealed_appends(stripes).await);
        Examined { traces: store.traces(wanted, tables, offered).await, tables: noted, sealed }
    }

    pub(super) async fn mark_unmarked(&self, view: &View, survey: &mut Survey) {
        let names =
            Vec::from_iter(survey.fragments.values().filter(|it| it.0.edition.is_none()).map(|it| it.0.name));
        let mut request = Examine { wanted: unmarked(survey).map(|it| it.0).collect(), ..Examine::default() };
        // The snapshots of forgotten commits have been used again, and so tell no history.
        if request.wanted.is_empty() || view.phase().seeks_forgotten() {
            return;
        }
        let ask = async |request: Examine| {
            let answers: Vec<_> = self.ask_cell(view, request).collect().await;
            Answers::from_iter(answers.into_iter().filter_map(|(peer, answer)| Some((peer, answer?))))
        };
        let (answers, mut tables) = (ask(request.clone()).await, BTreeSet::new());
        for Examined { traces, tables: mut noted, .. } in answers.into_values() {
            request.tables.append(&mut noted);
            tables.extend(traces.values().map(|it| it.table));
            request.sealed_since = traces.values().map(|it| it.written).chain(request.sealed_since).min();
        }
        request.tables.extend(names.iter().filter_map(|name| Some((name.id, view.stripe(name.id)?.table))));
        tables.extend(request.tables.values());
        request.offered = self.definitions_of(view, tables).await;
        // Of equal ones in one history, the latest tells the most.
        request.offered.sort_by_key(|it| (it.table.id, Reverse(it.snapshot)));
        request.offered.dedup_by_key(|it| (it.snapshot.0 / GAP, it.table.clone()));
        let answers = ask(request.clone()).await;
        let checked = self.check_hidden_labels(view, survey, &request.offered, &answers).await;
        mark(view, survey, &request, &answers, &checked);
        request.offered.into_iter().for_each(|definition| survey.add_definition(definition));
    }

    /// The rows whose hidden slices have no label that their definition lacks. A later search tries those that fail.
    async fn check_hidden_labels(
        &self,
        view: &View,
        survey: &Survey,
        offered: &[Definition],
        answers: &Answers,
    ) -> BTreeSet<Unmarked> {
        let mut checks = Vec::new();
        for (rows, holders) in unmarked(survey).filter(|_| view.gate().active >= format::V4) {
            let Some(fit) = fit(view, offered, answers, rows, holders).filter(|it| it.may_lack_labels) else {
                continue;
            };
            checks.push(async move {
                let check = self.0.reader.has_hidden_labels_of(fit.table, rows, &fit.holders);
                (rows, tokio::time::timeout(LONGEST_CHECK, check).await)
            });
        }
        let (mut checks, mut checked) =
            (stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE), BTreeSet::new());
        // A frozen holder would hold up all the others too.
        while let Some((rows, Ok(verdict))) = checks.next().await {
            checked.extend((verdict == Some(true)).then_some(rows));
        }
        checked
    }

    /// For a recovery that goes back to before the upgrade. What fails is tried again at the next start.
    pub(super) async fn note_unmarked(self) -> Option<()> {
        let mut views = self.0.catalog.watch();
        let has_old_table = |view: &Arc<View>| {
            let mut oldest = view.tables().take(1).chain(view.trash().take(1).map(|it| &it.table));
            oldest.any(|it| it.schema.is_of_first_release())
        };
        drop(views.wait_for(has_old_table).await.ok()?);
        // The first view after a blackout may be that of a checkpoint.
        let view = loop {
            match self.fresh_view().await {
                Ok(view) => break view,
                Err(_) => tokio::time::sleep(net::timing::ANSWER).await,
            }
        };
        let stored = view.tables().chain(view.trash().map(|it| &it.table));
        let old = BTreeSet::from_iter(stored.filter(|it| it.schema.is_of_first_release()).map(|it| it.id));
        old.iter().for_each(|&table| self.0.definitions.want_at(table, (view.snapshot(), self.id())));
        let tables = self.0.store.stripes().into_iter().filter_map(|id| Some((id, view.stripe(id)?.table)));
        let noted = self.0.store.note_tables(tables.filter(|(_, table)| old.contains(table)).collect()).await;
        noted.inspect_err(|error| tracing::warn!(%error, "cannot note the tables of old stripes")).ok()
    }

    /// The recovered catalog gives the lost labels' numbers to other strings, and does not say from which on.
    pub(crate) async fn note_kept_definitions(&self, Recovered { kept, tables, .. }: &Recovered) {
        let _alone = self.0.definitions.writing.lock().await;
        for table in tables.iter().filter(|it| it.schema.is_of_first_release()) {
            let definition = Definition { snapshot: *kept, table: table.clone() };
            if let Err(error) = self.0.store.keep_definition(definition, *kept).await {
                tracing::warn!(%error, "cannot note a definition that was kept");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use layout::{AppendId, GroupId, Schema, Type};
    use store::FoundPiece;

    use super::*;

    /// The batches of two pieces of table 1 that differ only in their last five slots. The first one's rows are sealed in that table.
    fn batches(sealed_in: Option<u64>) -> Vec<Option<BatchId>> {
        let columns = ["a", "b"].map(|name| (name.to_owned(), Type::Int, true));
        let schema = Schema::new(columns.into(), None, Vec::new()).unwrap();
        let table = Arc::new(Table { id: TableId(1), name: "t".into(), schema, labels: Default::default() });
        let digests =
            |n: u64| std::array::from_fn(|slot| Digest(slot as u64 + if slot < 9 { 0 } else { 100 * n }));
        let (mut survey, mut answers, born) = (Survey::default(), Answers::new(), Snapshot(1));
        let holders = Holders::from_iter(Slot::all().map(|slot| (PeerId(slot.0.into()), slot)));
        for (&peer, slot) in &holders {
            let traces =
                |n| Traces { table: table.id, written: born, digests: Some(digests(n)), fits: vec![true] };
            let traces = [1, 2].map(|n| (Unmarked::Piece(AppendId(n)), traces(n))).into();
            let place = SealedAppend { stripe: StripeId(1), zone: 0, snapshot: Snapshot(2) };
            let sealed = vec![(digests(1)[usize::from(slot.0)], place)];
            answers.insert(peer, Examined { traces, tables: BTreeMap::new(), sealed });
        }
        let piece = FoundPiece {
            slot: Slot(0),
            group: GroupId(1),
            born,
            provenance: None,
            summary: Default::default(),
        };
        survey.pieces = [1, 2].map(|n| (AppendId(n), (piece.clone(), holders.clone()))).into();
        let tables = sealed_in.map(|table| (StripeId(1), TableId(table))).into_iter().collect();
        let request =
            Examine { tables, offered: vec![Definition { snapshot: born, table }], ..Examine::default() };
        mark(&View::default(), &mut survey, &request, &answers, &BTreeSet::new());
        survey.pieces.into_values().map(|(piece, _)| Some(piece.provenance?.batch)).collect()
    }

    #[test]
    fn a_piece_is_a_copy_only_by_all_its_symbols_and_its_table() {
        assert!(matches!(batches(Some(2))[..], [Some(first), Some(second)] if first != second));
        assert!(matches!(batches(Some(1))[..], [Some(_)]));
        assert!(matches!(batches(None)[..], [None, Some(_)]));
    }
}
