//! Which snapshot was the latest some time ago, which a peer that was paused since cannot know by itself.
//!
//! Only spans of time are sent, so no two clocks are compared. The question's own way makes the answer later.

use std::sync::Arc;
use std::time::Duration;

use consensus::Link;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use net::{Request, timing};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::machine::Seat;

const PROMPT: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct LookBack {
    span: Duration,
}

#[derive(Serialize, Deserialize)]
struct Seen {
    applied: Snapshot,
    began_with: Snapshot,
    /// No client hears of a change before the leader has applied it.
    leads: bool,
}

impl Request for LookBack {
    /// `None` from a peer that has no vote.
    type Reply = Option<Seen>;
    const NAME: &'static str = "catalog.look_back";
}

pub(crate) fn serve(link: &Link, seat: Arc<Seat>) {
    link.net.serve(move |_, LookBack { span }| {
        let seen = seat.voter().map(|voter| {
            let timeline = &voter.replica.timeline;
            Seen { applied: timeline.before(span), began_with: timeline.first(), leads: voter.leads() }
        });
        std::future::ready(seen)
    });
}

/// The most that a voter had applied at `then`, or that this peer had `heard` of. It is too little if those that knew better
/// are silent. If none had the catalog then, it is what the leader has begun with since.
pub(crate) async fn latest_at(link: &Link, then: Instant, heard: Snapshot) -> Snapshot {
    let voters = link.roster().map(|roster| roster.voters.clone()).unwrap_or_default();
    let ask_once = async |voter| {
        link.net
            .within(timing::ANSWER, link.net.call(voter, LookBack { span: then.elapsed() }))
            .await?
            .ok()?
    };
    // A voter that was held up has counted back from a later time.
    let ask = async |voter| {
        let (sent, first) = (Instant::now(), ask_once(voter).await?);
        if sent.elapsed() < PROMPT { Some(first) } else { ask_once(voter).await }
    };
    let (mut calls, mut latest) = (FuturesUnordered::from_iter(voters.into_iter().map(ask)), Snapshot(0));
    let mut at_the_start = Snapshot(0);
    while let Some(reply) = calls.next().await {
        let Some(Seen { applied, began_with, leads }) = reply else { continue };
        latest = latest.max(applied);
        at_the_start = if leads { began_with } else { at_the_start };
        if leads && latest > Snapshot(0) {
            break;
        }
    }
    Some(latest.max(heard)).filter(|&known| known > Snapshot(0)).unwrap_or(at_the_start)
}
