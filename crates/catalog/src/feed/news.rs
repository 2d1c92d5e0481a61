//! Sending changes ahead of a request that needs them.
//!
//! A fed peer's view is up to a second old, and a query names appends that are newer. Each member would pull them from its
//! relay: a round trip before any work, and two more packets for the relay's one core. So the relay sends them unasked, in the
//! write that has its request. It only guesses what a member has. One that gets too little pulls, as anyone may.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use net::{PeerId, Request};
use records::{CellId, Update};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Feed;

/// A fed peer skips a pull if it was sent news this recently.
pub(super) const FRESH: Duration = Duration::from_millis(500);
/// So it has all that any peer had this long ago.
const MOST_LAG: Duration = host::TICK.saturating_add(FRESH).saturating_add(Duration::from_millis(100));
/// More is sent only to those who ask for it, since many of the others may have it.
const MOST_BYTES: usize = 32 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct News {
    cell: CellId,
    since: Snapshot,
    to: Snapshot,
    /// An [`Update`], which is encoded once for many peers.
    update: Bytes,
}

impl Request for News {
    /// What the receiver has now.
    type Reply = Snapshot;
    const NAME: &'static str = "catalog.news";
}

impl Feed {
    /// Brings each peer of this one's cell to the snapshot that it needs. The calls are made at the first poll, so they are
    /// ahead of any that are begun later. It takes for ever if a peer is frozen.
    pub async fn send_news(&self, needs: impl IntoIterator<Item = (PeerId, Snapshot)>) {
        let mut calls: FuturesUnordered<_> = (self.news_for(needs).into_iter())
            .map(|(peer, news)| async move { (peer, self.link.call(peer, news).await) })
            .collect();
        while let Some((peer, has)) = calls.next().await {
            has.into_iter().for_each(|has| self.note_follower(peer, has));
        }
    }

    fn news_for(&self, needs: impl IntoIterator<Item = (PeerId, Snapshot)>) -> Vec<(PeerId, News)> {
        let history = self.views.history.lock();
        let (view, followers) = (self.views.view(), self.followers.lock());
        let (cell, to, all_have) = (view.cell(), view.snapshot(), self.views.timeline.before(MOST_LAG));
        // Where there are no feeders nobody rests, and the changes are on their way already.
        if view.feeders(cell).is_empty() {
            return Vec::new();
        }
        let encode = |since| {
            let update =
                postcard::to_stdvec(&history.update(cell, since, to, view.ends_since(since))?).ok()?;
            (update.len() <= MOST_BYTES).then(|| Bytes::from(update))
        };
        let mut encoded = BTreeMap::new();
        let news = |(peer, needed): (PeerId, Snapshot)| {
            let since = followers.get(&peer).map_or(all_have, |&has| has.max(all_have));
            (since < needed && peer != self.link.me()).then_some(())?;
            let update = encoded.entry(since).or_insert_with(|| encode(since)).clone()?;
            Some((peer, News { cell, since, to, update }))
        };
        needs.into_iter().filter_map(news).collect()
    }

    pub(super) fn note_follower(&self, peer: PeerId, has: Snapshot) {
        self.followers.lock().insert(peer, has);
    }

    pub(super) async fn take_news(self: Arc<Self>, _: PeerId, news: News) -> Option<Snapshot> {
        if (news.since..news.to).contains(&self.views.view().snapshot()) {
            let update: Update = postcard::from_bytes(&news.update).ok()?;
            self.views.absorb(news.cell, update, &self.link);
            *self.told.lock() = Some(Instant::now());
        }
        Some(self.views.view().snapshot())
    }
}
