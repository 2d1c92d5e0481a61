//! Having the whole appends that a blackout left without a commit put into the trash, as uncertain. See [`recovery::Sorting`].
//!
//! A member that withholds such a piece asks its cell's searcher, once the voters have vouched or it is being drained.
//! The searcher surveys the cell,
//! and reports even if it takes nothing, since that makes the catalog refuse any earlier survey.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{CellId, Command, Finds, Found, Outcome, View};
use format::{Kind, V4, files};
use futures::StreamExt;
use host::Priority;
use layout::{AppendId, Snapshot};
use net::{PeerId, Request};
use parking_lot::Mutex;
use recovery::{Sight, Sorted, Sorting, Standing};
use serde::{Deserialize, Serialize};
use store::{Inventory, Loose};
use tokio::time::{sleep, timeout};

use super::receipts::Fates;
use super::survey::{Holders, Survey};
use super::{plan, searcher};
use crate::Peer;

/// The offset of the last leap from before which this peer has no piece to be sorted. A piece's birth cannot tell, since the catalog
/// uses the places of forgotten entries again. Without the file a restart only has more pieces sorted.
const FILE: Kind<u64> = Kind::first("recovery/sorted", 23);
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_mins(5);

#[derive(Default)]
pub(crate) struct Apart {
    sorting: Mutex<Sorting>,
    /// What the `FILE` says, once it has been read.
    settled: Mutex<Option<u64>>,
    /// As the searcher: the last outcome, and whose pieces it covers. The lock makes one survey serve all who wait.
    last: tokio::sync::Mutex<Option<(Report, BTreeSet<PeerId>)>>,
}

/// A [`Sorted`].
#[derive(Clone, Serialize, Deserialize)]
struct Report {
    blackout: Snapshot,
    snapshot: Snapshot,
    awaited: BTreeSet<AppendId>,
}

/// Asks for an outcome that is later than this snapshot.
#[derive(Clone, Serialize, Deserialize)]
struct Sort(CellId, Snapshot);

impl Request for Sort {
    type Reply = Option<Report>;
    const NAME: &'static str = "peer.sort_pieces";
}

/// It is answered by a view that has this snapshot.
#[derive(Clone, Serialize, Deserialize)]
struct OfferPieces(CellId, Snapshot);

impl Request for OfferPieces {
    /// All its pieces, since they show which attempts were retried, and those that it keeps for the outcome.
    type Reply = Option<(Inventory, BTreeSet<AppendId>)>;
    const NAME: &'static str = "peer.offer_pieces";
}

/// A `recover` does not end the wait for an earlier blackout's sorting, so its leap counts too.
fn sight(view: &View) -> Sight {
    Sight { snapshot: view.snapshot(), blackout: view.common().lost.last_leap() }
}

/// What a survey that could not tell may be waiting for.
fn states(view: &View) -> impl PartialEq + use<> {
    let peers = view.peers_of(view.cell()).map(|peer| (peer.id, peer.up, peer.draining));
    (sight(view).blackout, Vec::from_iter(peers))
}

fn batches_in(finds: &Finds, survey: &Survey) -> Vec<(AppendId, u64)> {
    let appends = finds.finds.iter().flat_map(|find| match &find.rows {
        Found::Uncertain(appends) => &appends[..],
        _ => &[],
    });
    let batch_of = |append| Some((append, survey.pieces.get(&append)?.0.provenance.as_ref()?.batch.0));
    appends.filter_map(|&(append, _)| batch_of(append)).collect()
}

impl Peer {
    fn owes_a_sorting(&self, view: &View) -> bool {
        let settled = *self.0.apart.settled.lock();
        view.gate().floor >= V4 && settled.is_none_or(|it| view.common().lost.has_blackout_since(it))
    }

    fn is_to_be_sorted(&self, view: &View, piece: &Loose) -> bool {
        self.owes_a_sorting(view)
            && CellId::of_group(piece.group) == view.cell()
            && (view.phase().seeks_forgotten() || !view.salvages_piece(piece.group, piece.born))
            && self.0.doubt.suspects(view, piece.append)
            && !self.0.doubt.is_outlived(view, piece)
    }

    pub(crate) fn is_unsorted(&self, view: &View, piece: &Loose) -> bool {
        self.is_to_be_sorted(view, piece) && self.0.apart.sorting.lock().awaits(sight(view), piece.append)
    }

    pub(super) fn unsorted_pieces(&self, view: &View) -> Vec<Loose> {
        self.0.store.loose_pieces().into_iter().filter(|piece| self.is_unsorted(view, piece)).collect()
    }

    pub(super) async fn have_pieces_sorted(self) {
        let (host, mut views) = (&self.0.host, self.0.catalog.watch());
        let disk = host.disk().clone();
        let read =
            move || files::parse(&files::read_bytes(&*disk, FILE.name).ok()?, FILE).ok()?.records.pop();
        let settled = host.blocking(read).await;
        *self.0.apart.settled.lock() = Some(settled.unwrap_or(0));
        self.0.catalog.placed().await;
        while views.wait_for(|view| self.owes_a_sorting(view)).await.is_ok() {
            let (offset, disk) = (self.await_sorting().await, host.disk().clone());
            *self.0.apart.settled.lock() = Some(offset);
            if let Err(error) = host.blocking(move || files::replace(&*disk, FILE, [&offset])).await {
                tracing::debug!(%error, "cannot note that the pieces of a blackout are sorted");
            }
        }
    }

    /// Returns the offset of a view by which no piece is left to be sorted.
    async fn await_sorting(&self) -> u64 {
        let (catalog, mut views, mut pause) = (&self.0.catalog, self.0.catalog.watch(), FIRST_PAUSE);
        loop {
            let view = catalog.view();
            let (pieces, is_sought) = (self.unsorted_pieces(&view), view.phase().seeks_forgotten());
            // The search for forgotten commits takes all pieces from before it.
            if pieces.is_empty()
                || is_sought && view.salvage().is_some_and(|it| it.since > sight(&view).blackout)
            {
                return view.common().lost.offset();
            }
            // A drain must not wait for a voter that is gone.
            let is_leaving = view.peer(self.id()).is_some_and(|it| it.draining);
            let may_ask = !is_sought && (is_leaving || self.standing(&view) == Standing::Member);
            let is_due = may_ask && pieces.iter().any(|it| it.is_withheld);
            let before = states(&view);
            drop(view);
            let has_told = is_due && self.ask_for_sorting().await.is_some_and(|awaited| awaited == 0);
            sleep(FIRST_PAUSE).await;
            if is_due && !has_told {
                let has_changed = timeout(pause, views.wait_for(|view| states(view) != before)).await.is_ok();
                pause = if has_changed { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 3 / 2) };
            }
        }
    }

    /// Returns how many appends are still awaited.
    async fn ask_for_sorting(&self) -> Option<usize> {
        let view = self.fresh_view().await.ok()?;
        let (searcher, request) = (searcher(&view, view.cell())?, Sort(view.cell(), view.snapshot()));
        let Report { blackout, snapshot, awaited } =
            self.ask_peers([searcher].into(), request).next().await?.1??;
        let count = awaited.len();
        self.0.apart.sorting.lock().accept(Sorted { sight: Sight { snapshot, blackout }, awaited });
        Some(count)
    }

    pub(super) fn serve_sorting(&self) {
        let peer = self.clone();
        self.0.net.serve(move |from, request| peer.clone().offer_pieces(from, request));
        let peer = self.clone();
        self.0.net.serve(move |from, request| {
            // Others may be waiting for the same survey.
            let sorting = tokio::spawn(peer.clone().sort_for(from, request));
            async move { sorting.await.ok()? }
        });
    }

    async fn offer_pieces(
        self,
        from: PeerId,
        OfferPieces(cell, snapshot): OfferPieces,
    ) -> Option<(Inventory, BTreeSet<AppendId>)> {
        let view = self.0.catalog.view_at(snapshot, Some(from)).await.ok()?;
        // Its lists of sealed pieces may be of commits for which it is about to raise the alarm.
        (view.cell() == cell && self.has_reported_losses() && self.0.apart.settled.lock().is_some())
            .then_some(())?;
        let (is_awaited, mut held) =
            (self.0.apart.sorting.lock().offer(snapshot), self.0.store.loose_pieces());
        held.retain(|piece| self.is_to_be_sorted(&view, piece) && is_awaited(sight(&view), piece.append));
        let found = self.0.store.inventory(Snapshot(u64::MAX), false, |_| None).await;
        Some((found, held.iter().map(|piece| piece.append).collect()))
    }

    async fn sort_for(self, from: PeerId, Sort(cell, after): Sort) -> Option<Report> {
        let mut last = self.0.apart.last.lock().await;
        let serves = |(report, answered): &(Report, BTreeSet<PeerId>)| {
            report.snapshot > after && answered.contains(&from)
        };
        if !last.as_ref().is_some_and(serves) {
            *last = self.sort_cell(cell).await;
        }
        last.as_ref().filter(|it| serves(it)).map(|(report, _)| report.clone())
    }

    /// Also returns the peers that answered.
    async fn sort_cell(&self, cell: CellId) -> Option<(Report, BTreeSet<PeerId>)> {
        let view = self.fresh_view().await.ok()?;
        (view.cell() == cell && !view.phase().seeks_forgotten()).then_some(())?;
        let (mut survey, mut held) = (Survey::default(), BTreeMap::<_, Holders>::new());
        let mut offers = self.ask_cell(&view, OfferPieces(cell, view.snapshot()));
        while let Some((peer, offer)) = offers.next().await {
            let Some((found, kept)) = offer.flatten() else { continue };
            for (append, piece) in found.pieces.iter().filter(|(append, _)| kept.contains(append)) {
                held.entry(*append).or_default().insert(peer, piece.slot);
            }
            survey.add(peer, found);
        }
        for definition in self.definitions_of(&view, survey.tables()).await {
            survey.add_definition(definition);
        }
        let receipts = self.gather_receipts(&view, &survey).await?;
        let (latest, answered) = (self.fresh_view().await.ok()?, survey.answered.clone());
        let (blackout, view) = (sight(&view).blackout, Arc::clone(&view));
        let plan = move || {
            let survey = Survey { fates: Fates::judge(&latest, &survey, receipts), ..survey };
            let (finds, awaited) = plan::uncertain(&view, &survey, &held);
            (batches_in(&finds, &survey), finds, awaited)
        };
        let (batches, finds, awaited) = self.0.host.compute(Priority::Background, plan).await;
        let stripes = finds.finds.len();
        let command = Command::SetApart { finds: Box::new(finds), batches };
        let (snapshot, outcome) = self.0.catalog.propose(command).await.ok()?;
        (outcome == Outcome::Done).then_some(())?;
        if stripes > 0 {
            tracing::info!(stripes, "appends that a blackout cut short are in the trash, as uncertain");
        }
        Some((Report { blackout, snapshot, awaited }, answered))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(super::FILE);
    }
}
