//! Knowing which pieces were committed, without the catalog.
//!
//! A member notes a [`Receipt`] when the feed puts an append into a stripe of its group, and a writer when its commit is answered.
//! The client waits for no sync of either. A search asks all peers for them, and so learns each append's [`Fate`].
//! After a power cut the last second's commits may have none, so an append without one is *uncertain*, and is never just dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{Cause, Stripe, View};
use format::V4;
use futures::StreamExt;
use layout::log::EntryId;
use layout::{AppendId, Entry, Snapshot, StripeId};
use net::Request;
use recovery::Standing;
use serde::{Deserialize, Serialize};
use store::{Receipt, Source, Spared};
use tokio::time::{sleep, sleep_until};

use super::survey::{Survey, up_in_cell};
use crate::Peer;

const RETRY: Duration = Duration::from_secs(10);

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
}

impl Fates {
    /// `view` must be newer than the receipts.
    pub fn judge(view: &View, survey: &Survey, told: Vec<Told>) -> Fates {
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
        Fates { of, since }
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

fn receipt(view: &View, append: AppendId, snapshot: Snapshot, source: Source) -> Option<Receipt> {
    let heard = view.ends_since(snapshot).first().copied().or(view.last())?;
    Some(Receipt { append, snapshot, heard, source })
}

/// Those of the stripe's appends from number `from` on.
fn receipts_in<'a>(view: &'a View, stripe: &'a Stripe, from: usize) -> impl Iterator<Item = Receipt> + 'a {
    let is_apart = view.trashed(stripe.table).is_some_and(|it| it.cause == Cause::Uncertain);
    let source = if is_apart { Source::SetApart } else { Source::Feed };
    stripe.entries(from).into_iter().flatten().filter_map(move |Entry { append, snapshot }| {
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

    /// For this peer's own commit, which the members may not hear of before all of them stop.
    pub(crate) async fn note_reply(&self, append: AppendId, snapshot: Snapshot) {
        let view = self.0.catalog.view();
        let receipt = receipt(&view, append, snapshot, Source::Reply).filter(|_| view.gate().floor >= V4);
        drop(view);
        if let Some(receipt) = receipt {
            self.0.store.write_receipt(receipt).await;
        }
    }

    /// Syncs a receipt of no append. It raises the alarm if the voters forget what this view has.
    pub(super) async fn note_view(&self, view: &View) {
        if view.gate().floor >= V4 {
            self.0.store.note_receipts(receipt(view, AppendId(0), view.snapshot(), Source::Feed));
            self.sync_receipts().await;
        }
    }

    pub(crate) async fn sync_receipts(&self) {
        if let Err(error) = self.0.store.sync_receipts().await {
            tracing::debug!(%error, "cannot sync receipts");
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
                self.sync_receipts().await;
            }
        };
        futures::future::join(begin, sync).await;
    }

    /// While a search may come, it spares what that may need of appends whose pieces are elsewhere or sealed.
    pub(super) async fn forget_old_receipts(&self) {
        let view = self.0.catalog.view();
        let may_be_searched = view.phase().is_searching() || self.standing(&view) != Standing::Member;
        let others = move |it: &Receipt| {
            let is_sought = it.source == Source::SetApart || view.has_lost(it.snapshot);
            // The feed may have stopped before any member heard of it.
            let is_unheard = it.source == Source::Reply && it.snapshot > view.snapshot();
            is_unheard || may_be_searched && is_sought
        };
        let spared = Spared { of_earlier_processes: may_be_searched, others };
        if let Err(error) = self.0.store.forget_receipts(spared).await {
            tracing::debug!(%error, "cannot forget old receipts");
        }
    }

    pub(super) fn serve_receipts(&self) {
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
    pub(super) async fn gather_receipts(&self, view: &View, survey: &Survey) -> Option<Vec<Told>> {
        let sealed = survey.fragments.keys().filter_map(|name| survey.spent.get(name)).flatten();
        let appends = BTreeSet::from_iter(survey.pieces.keys().copied().chain(sealed.map(|it| it.0.append)));
        if view.gate().floor < V4 || appends.is_empty() {
            return Some(Vec::new());
        }
        let peers = up_in_cell(view).chain(self.0.strangers.borrow().iter().copied()).collect();
        let (mut answers, mut told) = (self.ask_peers(peers, TellReceipts(Arc::new(appends))), Vec::new());
        while let Some((peer, answer)) = answers.next().await {
            if answer.is_none() && survey.answered.contains(&peer) {
                return None;
            }
            told.extend(answer);
        }
        Some(told)
    }
}
