//! Knowing which pieces were committed, without the catalog.
//!
//! A member notes a [`Receipt`] when the feed puts an append into a stripe of its group, and a writer when its commit is answered.
//! The client waits for no sync of either. A search asks all peers for them, and so learns each append's [`Fate`].
//! A piece without one waits for the peers that have not told theirs, since one of them may be its writer.
//! After a power cut the last second's commits may have none, so an append without one is *uncertain*, and is never just dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catalog::{Cause, Stripe, View};
use format::V4;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use layout::log::EntryId;
use layout::{AppendId, DATA, Entry, GroupId, PARITY, Snapshot, StripeId};
use net::{PeerId, Request, timing};
use recovery::Standing;
use serde::{Deserialize, Serialize};
use store::{Receipt, Source, Spared};
use tokio::time::{sleep, sleep_until};

use super::survey::{Survey, up_in_cell};
use crate::Peer;

const RETRY: Duration = Duration::from_secs(10);
/// A write without a sync takes microseconds. After this long, members are asked to write the writer's receipt too.
const USUAL_WRITE: Duration = Duration::from_millis(100);

/// What all the receipts of one append say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Fate {
    /// The catalog has an entry that put it into a stripe. So it is in a table or in the trash, or it was purged.
    pub is_listed: bool,
    pub is_committed: bool,
    was_set_apart: bool,
    /// A member has listed it among a stripe's spent pieces. That list may have been synced before any receipt.
    was_sealed: bool,
}

impl Fate {
    /// Whether a search has taken it as uncertain, and still nothing shows a commit.
    pub fn is_apart(self) -> bool {
        self.was_set_apart && !self.is_committed
    }
}

/// Whether the view's history surely has the receipt's entry.
fn has_entry(view: &View, receipt: &Receipt) -> bool {
    let entry = EntryId { index: receipt.snapshot.0, ..receipt.heard };
    let Some(last) = view.last().filter(|_| entry.index <= receipt.heard.index) else { return false };
    // A recovery forgets who wrote the entries before it, but for the last that it kept.
    let is_kept_by = |cut: &EntryId| cut.writer() == entry.writer() && entry.index <= cut.index;
    !view.has_lost(receipt.snapshot)
        && (view.term_ends().has(last, entry) || view.common().cuts.iter().any(is_kept_by))
}

/// What the peers of a cell have told of some appends.
#[derive(Default)]
pub(super) struct Fates {
    of: BTreeMap<AppendId, Fate>,
    /// No receipts were kept before this. `None` if none are yet.
    since: Option<Snapshot>,
    /// The peers, of any cell, that have not told and are not gone for good.
    untold: BTreeSet<PeerId>,
}

/// The answers of the peers that were asked for receipts.
#[derive(Default)]
pub(super) struct Gathered {
    told: Vec<Told>,
    untold: BTreeSet<PeerId>,
}

/// What stands for a whole stripe of uncertain rows in a receipt. It outlasts all that names the stripe's appends.
fn mark_of(stripe: StripeId) -> AppendId {
    AppendId(stripe.0)
}

/// The removal of a dead peer may be waiting for the salvage to end.
pub(super) fn may_yet_tell(view: &View) -> impl Iterator<Item = &catalog::PeerInfo> {
    view.peers().filter(|peer| peer.up || !peer.draining)
}

impl Fates {
    /// `view` must be newer than the receipts.
    pub fn judge(view: &View, survey: &Survey, Gathered { told, untold }: Gathered) -> Fates {
        let since = told.iter().filter_map(|it| it.since).min().filter(|_| view.gate().floor >= V4);
        let mut of = BTreeMap::<_, Fate>::new();
        for receipt in told.iter().flat_map(|it| &it.receipts).filter(|_| view.gate().floor >= V4) {
            let fate = of.entry(receipt.append).or_default();
            fate.is_listed |= has_entry(view, receipt);
            match receipt.source {
                Source::Reply | Source::Feed => fate.is_committed = true,
                Source::SetApart => fate.was_set_apart = true,
            }
        }
        let sealed = survey.spent.iter().filter(|(name, _)| name.id != StripeId(0)).flat_map(|it| it.1);
        for (entry, _) in sealed.filter(|it| survey.pieces.contains_key(&it.0.append)) {
            of.entry(entry.append).or_default().was_sealed = true;
        }
        Fates { of, since, untold }
    }

    /// Whether a search has made the stripe of uncertain rows, and some still are. `entries` are empty if nobody knows them.
    pub fn is_stripe_apart(&self, stripe: StripeId, entries: &[Entry]) -> bool {
        let mut fates = entries.iter().map(|entry| self.of(entry.append));
        match self.of(mark_of(stripe)).was_set_apart {
            true => entries.is_empty() || fates.any(|fate| !fate.is_committed),
            false => fates.any(Fate::is_apart),
        }
    }

    /// Whether a peer that has not told may have the append's only receipt.
    pub fn is_open(&self, append: AppendId, born: Snapshot) -> bool {
        !self.untold.is_empty() && self.is_uncertain(append, born) && !self.of(append).was_set_apart
    }

    pub fn of(&self, append: AppendId) -> Fate {
        self.of.get(&append).copied().unwrap_or_default()
    }

    pub fn listed(&self) -> impl Iterator<Item = AppendId> {
        self.of.iter().filter(|(_, fate)| fate.is_listed).map(|(&append, _)| append)
    }

    /// Whether there are receipts, and were none yet when a piece was born.
    pub fn began_after(&self, born: Snapshot) -> bool {
        self.since.is_some_and(|since| born < since)
    }

    /// A piece from before there were receipts is not: it counts as given up, as it did then.
    pub fn is_uncertain(&self, append: AppendId, born: Snapshot) -> bool {
        let Fate { is_committed, was_set_apart, was_sealed, .. } = self.of(append);
        !is_committed && (was_set_apart || !was_sealed && self.since.is_some_and(|since| since <= born))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct TellReceipts(Arc<BTreeSet<AppendId>>);

#[derive(Serialize, Deserialize)]
pub(super) struct Told {
    since: Option<Snapshot>,
    receipts: Vec<Receipt>,
}

impl Request for TellReceipts {
    type Reply = Told;
    const NAME: &'static str = "peer.tell_receipts";
}

/// A writer's receipt, for a member to write in its place.
#[derive(Serialize, Deserialize)]
struct WriteReceipt(Receipt);

impl Request for WriteReceipt {
    type Reply = bool;
    const NAME: &'static str = "peer.write_receipt";
}

fn receipt(view: &View, append: AppendId, snapshot: Snapshot, source: Source) -> Option<Receipt> {
    let heard = view.ends_since(snapshot).first().copied().or(view.last())?;
    Some(Receipt { append, snapshot, heard, source })
}

/// Those of the stripe's appends from number `from` on.
fn receipts_in<'a>(view: &'a View, stripe: &'a Stripe, from: usize) -> impl Iterator<Item = Receipt> + 'a {
    let is_apart = view.trashed(stripe.table).is_some_and(|it| it.cause == Cause::Uncertain);
    let source = if is_apart { Source::SetApart } else { Source::Feed };
    let mark = is_apart.then(|| Entry { append: mark_of(stripe.id), snapshot: stripe.first });
    stripe.entries(from).into_iter().flatten().chain(mark).filter_map(move |Entry { append, snapshot }| {
        // A salvaged stripe's appends keep the snapshots of a lost history.
        receipt(view, append, snapshot.max(stripe.first).min(stripe.last), source)
    })
}

impl Peer {
    /// For the stripes that have `changed` between two views. It comes before they are sealed, after which no view lists their appends.
    pub(crate) fn note_commits(&self, earlier: &View, view: &View, changed: &[StripeId]) {
        let stripes = changed.iter().filter_map(|&id| view.stripe(id));
        let own = stripes.filter(|it| view.gate().floor >= V4 && self.slot_in(view, it.group).is_some());
        let mut receipts = Vec::new();
        for stripe in own {
            let known = earlier.stripe(stripe.id).map_or(0, |it| it.appends as usize);
            receipts.extend(receipts_in(view, &stripe, known));
        }
        self.0.store.note_receipts(receipts);
    }

    /// For this peer's own commit, which the members may not hear of before all of them stop. Returns once the receipt would
    /// outlast that, here or at a member. If neither can write it, the append is committed all the same.
    pub(crate) async fn note_reply(&self, group: GroupId, append: AppendId, snapshot: Snapshot) {
        let view = self.0.catalog.view();
        let receipt = receipt(&view, append, snapshot, Source::Reply).filter(|_| view.gate().floor >= V4);
        drop(view);
        let Some(receipt) = receipt else { return };
        let is_slow = &self.0.writer.has_slow_receipts;
        let patience = if is_slow.load(Relaxed) { Duration::ZERO } else { USUAL_WRITE };
        let is_written = tokio::select! {
            biased;
            is_written = self.0.store.write_receipt(receipt) => is_written,
            () = async { sleep(patience).await; self.have_written(group, receipt).await } => {
                return is_slow.store(true, Relaxed);
            }
        };
        is_slow.store(false, Relaxed);
        if !is_written {
            self.have_written(group, receipt).await;
        }
    }

    pub(super) async fn keep_receipts(self) {
        let (store, mut views) = (&self.0.store, self.0.catalog.watch());
        let first = views.wait_for(|view| view.gate().floor >= V4 && view.snapshot().0 > 0).await;
        let Ok(since) = first.map(|view| view.snapshot()) else { return };
        let begin = async {
            while let Err(error) = store.begin_receipts(since).await {
                tracing::debug!(%error, "cannot note since when there are receipts");
                sleep(RETRY).await;
            }
        };
        let sync = async {
            loop {
                sleep_until(self.0.host.next_tick()).await;
                if let Err(error) = store.sync_receipts().await {
                    tracing::debug!(%error, "cannot sync receipts");
                }
            }
        };
        futures::future::join(begin, sync).await;
    }

    /// While a search may come, it spares what that may need of appends whose pieces are elsewhere or sealed.
    pub(super) async fn forget_old_receipts(&self) {
        // While the catalog is down, a recovery may be about to come, and no member may have heard of this peer's last commits.
        let has_replies = !self.0.store.receipts(|it| it.source == Source::Reply).await.is_empty();
        if has_replies && self.fresh_view().await.is_err() {
            return;
        }
        let view = self.0.catalog.view();
        let may_be_searched = view.phase().is_searching() || self.standing(&view) != Standing::Member;
        let others = move |it: &Receipt| {
            let is_sought = it.source == Source::SetApart || view.has_lost(it.snapshot);
            // The feed may have stopped before any member heard of it.
            let is_unheard = it.source == Source::Reply && it.snapshot > view.snapshot();
            let is_mark = it.source == Source::SetApart && view.stripe(StripeId(it.append.0)).is_some();
            is_unheard || is_mark || may_be_searched && is_sought
        };
        let spared = Spared { of_earlier_processes: may_be_searched, others };
        if let Err(error) = self.0.store.forget_receipts(spared).await {
            tracing::debug!(%error, "cannot forget old receipts");
        }
    }

    /// Returns once one of five members has written it, or none will.
    async fn have_written(&self, group: GroupId, receipt: Receipt) {
        let (net, members) = (&self.0.net, self.0.catalog.view().group(group).map(|it| it.members));
        let others = members.into_iter().flatten().filter(|&member| member != self.id()).take(PARITY + 1);
        let tell = |member| net.within(timing::ANSWER, net.call(member, WriteReceipt(receipt)));
        FuturesUnordered::from_iter(others.map(tell)).any(|it| ready(matches!(it, Some(Ok(true))))).await;
    }

    pub(super) fn serve_receipts(&self) {
        let store = self.0.store.clone();
        self.0.net.serve(move |_, WriteReceipt(receipt)| {
            let store = store.clone();
            async move { store.write_receipt(receipt).await }
        });
        let store = self.0.store.clone();
        self.0.net.serve(move |_, TellReceipts(appends)| {
            let store = store.clone();
            async move {
                let receipts = store.receipts(move |it| appends.contains(&it.append)).await;
                Told { since: store.receipts_since().await, receipts }
            }
        });
    }

    /// Asks of all that a search may take. `None` if a peer that was surveyed does not answer, since rows would seem uncertain for that.
    pub(super) async fn gather_receipts(&self, view: &View, survey: &Survey) -> Option<Gathered> {
        let sealed = survey.fragments.keys().filter_map(|name| survey.spent.get(name)).flatten();
        let marks = survey.fragments.keys().map(|name| mark_of(name.id));
        let appends = BTreeSet::from_iter(
            survey.pieces.keys().copied().chain(sealed.map(|it| it.0.append)).chain(marks),
        );
        if view.gate().floor < V4 || appends.is_empty() {
            return Some(Gathered::default());
        }
        let mut gathered =
            Gathered { told: Vec::new(), untold: may_yet_tell(view).map(|it| it.id).collect() };
        let near = BTreeSet::from_iter(up_in_cell(view).chain(self.0.strangers.borrow().iter().copied()));
        if !self.ask_for_receipts(near.clone(), appends, &mut gathered).await.is_disjoint(&survey.answered) {
            return None;
        }
        // A recovery puts a writer that had changed its cell back into the other.
        let known = BTreeSet::from_iter(gathered.told.iter().flat_map(|it| &it.receipts).map(|it| it.append));
        let unknown = survey.pieces.iter().filter(|(append, (piece, holders))| {
            holders.len() >= DATA && !known.contains(append) && view.salvages_piece(piece.group, piece.born)
        });
        let unknown = BTreeSet::from_iter(unknown.map(|(&append, _)| append));
        let far = view.peers().filter(|peer| peer.up && !unknown.is_empty() && !near.contains(&peer.id));
        self.ask_for_receipts(far.map(|peer| peer.id).collect(), unknown, &mut gathered).await;
        Some(gathered)
    }

    /// Returns the peers that have not answered.
    async fn ask_for_receipts(
        &self,
        mut peers: BTreeSet<PeerId>,
        appends: BTreeSet<AppendId>,
        gathered: &mut Gathered,
    ) -> BTreeSet<PeerId> {
        let mut answers = self.ask_peers(peers.clone(), TellReceipts(Arc::new(appends)));
        while let Some((peer, answer)) = answers.next().await {
            let Some(told) = answer else { continue };
            peers.remove(&peer);
            gathered.untold.remove(&peer);
            gathered.told.push(told);
        }
        peers
    }
}
