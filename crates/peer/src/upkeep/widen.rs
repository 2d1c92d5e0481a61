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
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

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

    /// The first peer of each cell that is up does this, until it finds no narrow name.
    pub(super) async fn widen_names(self) {
        let mut pause = FIRST_PAUSE;
        let is_first =
            |view: &View| view.peers_of(view.cell()).find(|it| it.up).is_some_and(|it| it.id == self.id());
        self.0.catalog.placed().await;
        while !is_first(&self.0.catalog.view()) || self.widen_once().await > 0 {
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// Returns how many narrow names it has met.
    async fn widen_once(&self) -> usize {
        let (mut cursor, mut met, mut widened) = (None, 0, 0);
        loop {
            let view = self.0.catalog.view();
            let (narrow, next) = view.narrow_names(cursor);
            let names = self.agreed_names(&view, &narrow).await;
            let agreed = names.len();
            if agreed > 0
                && matches!(
                    self.0.catalog.propose(Command::Widen(names)).await,
                    Ok((_, catalog::Outcome::Done))
                )
            {
                widened += agreed;
            }
            (cursor, met) = (next, met + narrow.len());
            if cursor.is_none() {
                break;
            }
            sleep(BETWEEN_STEPS).await;
        }
        if widened > 0 {
            tracing::info!(
                widened,
                left = met - widened,
                "stripes that version 2 folded have got wider names"
            );
        }
        met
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
