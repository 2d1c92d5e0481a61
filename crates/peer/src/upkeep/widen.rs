//! Asking the members for the names that version 2 cut down to a byte (see `records::volumes::narrow`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Command, View};
use futures::future::join_all;
use layout::{DATA, StripeId, StripeName};
use net::{PeerId, Request, timing};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Peer;

const BETWEEN_STEPS: Duration = Duration::from_millis(20);
/// Queries of a narrow stripe wait, and then fail, so it is asked for again soon.
const BETWEEN_TRIES: Duration = Duration::from_secs(1);
const AT_ONCE: usize = 1024;

#[derive(Serialize, Deserialize)]
struct TellNames(Vec<StripeId>);

impl Request for TellNames {
    /// The short names of those that it has sealed.
    type Reply = BTreeSet<StripeName>;
    const NAME: &'static str = "peer.tell_names";
}

impl Peer {
    pub(super) fn serve_names(&self) {
        let store = self.0.store.clone();
        self.0.net.serve(move |_, TellNames(ids)| {
            std::future::ready(
                ids.into_iter().filter_map(|id| Some(store.sealed_name(id)?.short())).collect(),
            )
        });
    }

    /// The first peer of each cell that is up does this. A `recover` may bring narrow names back.
    pub(super) async fn widen_names(self) {
        let (mut views, mut done_for) = (self.0.catalog.watch(), None);
        let history = |view: &View| Some((view.cell(), view.recovered_at()));
        loop {
            let is_due = views.wait_for(|view| done_for != history(view) && self.is_to_widen(view));
            let Ok(began) = is_due.await.map(|view| history(&view)) else { return };
            let mut left = self.widen_all().await;
            while !left.is_empty() && self.is_to_widen(&self.0.catalog.view()) {
                sleep(BETWEEN_TRIES).await;
                for names in std::mem::take(&mut left).chunks(AT_ONCE) {
                    left.extend(self.widen(names.to_vec()).await);
                }
            }
            if left.is_empty() {
                done_for = began;
            }
        }
    }

    fn is_to_widen(&self, view: &View) -> bool {
        view.peers_of(view.cell()).find(|it| it.up).is_some_and(|it| it.id == self.id())
    }

    /// Returns the names that are still narrow.
    async fn widen_all(&self) -> Vec<StripeName> {
        let (mut cursor, mut met, mut left) = (None, 0, Vec::new());
        loop {
            let (narrow, next) = self.0.catalog.view().narrow_names(cursor);
            (cursor, met) = (next, met + narrow.len());
            for names in narrow.chunks(AT_ONCE) {
                left.extend(self.widen(names.to_vec()).await);
            }
            if cursor.is_none() {
                break;
            }
            sleep(BETWEEN_STEPS).await;
        }
        if met > 0 {
            tracing::info!(
                widened = met - left.len(),
                left = left.len(),
                "stripes that version 2 folded have got wider names"
            );
        }
        left
    }

    /// Returns those that are still narrow.
    async fn widen(&self, mut names: Vec<StripeName>) -> Vec<StripeName> {
        let catalog = &self.0.catalog;
        let is_narrow =
            |view: &View, name: &StripeName| view.stripe(name.id).is_some_and(|it| it.name().is_narrow());
        let view = catalog.view();
        names.retain(|name| is_narrow(&view, name));
        let agreed = self.agreed_names(&view, &names).await;
        if !agreed.is_empty()
            && let Ok((snapshot, _)) = catalog.propose(Command::Widen(agreed)).await
            && let Ok(view) = catalog.view_at(snapshot, None).await
        {
            names.retain(|name| is_narrow(&view, name));
        }
        names
    }

    /// For each of these stripes, the name that ten of its members give.
    pub(crate) async fn agreed_names(&self, view: &View, stripes: &[StripeName]) -> Vec<StripeName> {
        let (net, mut asked) = (&self.0.net, BTreeMap::<PeerId, BTreeSet<_>>::new());
        for id in stripes.iter().map(|name| name.id) {
            let group = view.stripe(id).and_then(|stripe| view.group(stripe.group));
            group.iter().flat_map(|it| it.members).for_each(|it| _ = asked.entry(it).or_default().insert(id));
        }
        let ask = async |(member, ids): (PeerId, BTreeSet<_>)| {
            let call = net.call(member, TellNames(ids.iter().copied().collect()));
            let names = net.within(timing::ANSWER_FOR_STATUS, call).await?.ok()?;
            Some(names.into_iter().filter(move |name| ids.contains(&name.id)))
        };
        asked.retain(|&member, _| view.is_up(member));
        let mut votes = BTreeMap::<StripeName, usize>::new();
        for name in join_all(asked.into_iter().map(ask)).await.into_iter().flatten().flatten() {
            *votes.entry(name).or_default() += 1;
        }
        votes.into_iter().filter(|&(_, members)| members >= DATA).map(|(name, _)| name).collect()
    }
}
