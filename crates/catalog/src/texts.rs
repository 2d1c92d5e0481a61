//! Reading the texts in the trash, which only the voters hold.

use std::sync::Arc;
use std::time::Duration;

use consensus::Link;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Priority;
use layout::Snapshot;
use net::{Request, timing};
use records::{TextListing, WantedTexts};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::machine::Seat;

/// One more voter is asked after each such time without an answer.
const STAGGER: Duration = Duration::from_millis(50);

#[derive(Clone, Serialize, Deserialize)]
struct ListTexts {
    at_least: Snapshot,
    wanted: WantedTexts,
}

impl Request for ListTexts {
    /// `None` from a peer that has no vote, or is behind.
    type Reply = Option<TextListing>;
    const NAME: &'static str = "catalog.list_texts";
}

pub(crate) fn serve(link: &Link, seat: Arc<Seat>) {
    let host = link.host.clone();
    link.net.serve(move |_, ListTexts { at_least, wanted }| {
        let (voter, host) = (seat.voter(), host.clone());
        async move {
            let texts =
                voter?.replica.read(|state| (state.snapshot >= at_least).then(|| state.texts().clone()))?;
            if texts.bytes() == 0 {
                return Some(TextListing::default());
            }
            Some(host.compute(Priority::Urgent, move || texts.list(&wanted)).await)
        }
    });
}

/// Goes on until a voter has answered.
pub(crate) async fn list(link: &Link, at_least: Snapshot, wanted: WantedTexts) -> TextListing {
    let request = &ListTexts { at_least, wanted };
    loop {
        let mut voters = link.roster().map(|roster| roster.voters.clone()).unwrap_or_default();
        voters.sort_by_cached_key(|&voter| (voter != link.me(), link.net.health(voter)));
        let ask = |(turn, voter)| async move {
            if turn > 0 {
                sleep(STAGGER * turn).await;
            }
            link.net.within(timing::ANSWER, link.net.call(voter, request.clone())).await?.ok()?
        };
        let mut calls = FuturesUnordered::from_iter((0..).zip(voters).map(ask));
        while let Some(reply) = calls.next().await {
            if let Some(listing) = reply {
                return listing;
            }
        }
        sleep(STAGGER).await;
    }
}
