//! How long each table keeps its rows, as every peer notes it on disk.
//!
//! A recovery may give up the entry that made a retention longer, and the old one would then delete kept rows at once.
//! So it asks the peers what they had heard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use layout::{Snapshot, TableId};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::node::Node;
use crate::state::State;
use crate::{View, files};

const FILE: &str = "periods";
const ASK_LIMIT: Duration = Duration::from_secs(3);

/// As of one snapshot. A table in which nothing expires has `Duration::MAX`, unless it never had a retention.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Periods {
    snapshot: Snapshot,
    by_table: BTreeMap<TableId, Duration>,
}

impl Periods {
    fn of(view: &View) -> Periods {
        let periods = view.retentions().map(|(table, it)| (table, it.in_force().unwrap_or(Duration::MAX)));
        Periods { snapshot: view.snapshot, by_table: periods.collect() }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TellPeriods;

impl Request for TellPeriods {
    /// By the peer's disk, and by its view.
    type Reply = [Periods; 2];
    const NAME: &'static str = "catalog.tell_periods";
}

impl Node {
    pub async fn keep_periods(self: Arc<Self>) {
        let (mut views, mut saved) = (self.feed.watch(), self.saved_periods().await);
        loop {
            // A period that has changed and changed back is news too: a recovery may keep only the first change.
            let is_news = |view: &Arc<View>| {
                let by_table = Periods::of(view).by_table;
                let may_have_changed = !by_table.is_empty() && self.feed.periods_since() > saved.snapshot;
                view.snapshot > saved.snapshot && (by_table != saved.by_table || may_have_changed)
            };
            let Ok(periods) = views.wait_for(is_news).await.map(|view| Periods::of(&view)) else { return };
            let disk = self.host.disk().clone();
            match self.host.blocking(move || files::replace(&*disk, FILE, [&periods]).map(|_| periods)).await
            {
                Ok(periods) => saved = periods,
                Err(error) => {
                    tracing::warn!(%error, "cannot save the tables' retentions");
                    sleep(files::WRITE_AGAIN).await;
                }
            }
        }
    }

    async fn saved_periods(&self) -> Periods {
        let disk = self.host.disk().clone();
        self.host.blocking(move || files::read(&*disk, FILE).ok()?.pop()).await.unwrap_or_default()
    }

    pub async fn answer_tell_periods(self: Arc<Self>, _: PeerId, _: TellPeriods) -> Option<[Periods; 2]> {
        Some([self.saved_periods().await, Periods::of(&self.feed.view())])
    }

    /// The tables whose retention one of `peers` knows to have become longer after the `kept` state.
    pub async fn lengthened_since(
        &self,
        kept: &State,
        peers: impl Iterator<Item = PeerId>,
    ) -> BTreeSet<TableId> {
        let replies = join_all(peers.map(|peer| self.within(ASK_LIMIT, self.call(peer, TellPeriods)))).await;
        let later =
            replies.into_iter().flatten().flatten().flatten().filter(|it| it.snapshot > kept.snapshot);
        let period = |table| kept.common.retentions.get(&table)?.period;
        let longer = later
            .flat_map(|it| it.by_table)
            .filter(|&(table, new)| period(table).is_some_and(|old| new > old));
        longer.map(|(table, _)| table).collect()
    }
}
